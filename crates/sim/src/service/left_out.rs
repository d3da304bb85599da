//! The oracle does not miss what a job says that it leaves out. So here each such file must have had a cause.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;
use xorcast_catalog::{Job, ListedFile, Role, State};
use xorcast_model::{NodeId, Window};
use xorcast_vault::margin;

use super::Service;
use super::oracle::with_files;
use super::plot::TABLE;

/// How long the scheduler may go on distrusting a box that is back.
pub const DISTRUST_MAX: Duration = Duration::from_secs(30);

impl Service<'_> {
    pub(super) fn check_left_out(&self, state: &State, job: &Job, window: Window) -> Result<(), String> {
        let left_out = job.pin.gaps.left_out_of(TABLE);
        if left_out.is_empty() {
            return Ok(());
        } else if job.schedule.is_none() || !job.is_provisional() {
            return Err("leaves input out, though it is final or was run by hand".into());
        }
        let (grid, faults) = (&self.world.scenario.grid, self.world.faults.borrow());
        let is_recent = |at: &Instant| at.elapsed() <= DISTRUST_MAX;
        let leaders = self.world.with_role(Role::Leader);
        let is_struck = |node: NodeId| {
            // Either side of a partition may have the log, and it is the other one that cannot be read.
            let parts_it = |side: &BTreeSet<_>| leaders.iter().any(|it| side.contains(it) != side.contains(&node));
            faults.partitions.iter().any(|(side, ended)| ended.as_ref().is_none_or(is_recent) && parts_it(side))
                || faults.now.contains(&node) && faults.partition().is_none_or(|side| !side.contains(&node))
                || faults.disk_lost.contains(&node)
                || faults.last_relieved.get(&node).is_some_and(is_recent)
        };
        let is_hindered = |objects: &[_]| objects.iter().any(|it| margin(it, is_struck) < 0);
        // A lost file that is sent again gets other objects, perhaps after the scheduler has judged it.
        let was_hindered = |file: &ListedFile| {
            let is_it = |it: &ListedFile| (it.node, &it.name) == (file.node, &file.name);
            self.oracle.borrow().recent_states.iter().any(|(_, state)| {
                let listed = with_files(state).input().listed_files(TABLE, window);
                listed.iter().any(|(it, objects)| is_it(it) && is_hindered(objects))
            })
        };
        let mut listed = with_files(state).input().listed_files(TABLE, window);
        listed.retain(|(file, _)| file.added_at < job.pin.position && left_out.has(file));
        for (file, objects) in &listed {
            self.world.history.count("files left out");
            // A segment goes whole if one of its files is hindered, and others cannot be named.
            let is_with_others =
                left_out.segments.contains(&file.segment) && grid.nodes_on(file.segment).any(is_struck);
            if !is_hindered(objects) && !is_with_others && !was_hindered(file) {
                return Err(format!("leaves out {}, though boxes that are sound can give it", file.name));
            }
        }
        Ok(())
    }
}
