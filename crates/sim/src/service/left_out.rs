//! The oracle does not miss what a job says that it leaves out. So here each such file must have had a cause.

use std::time::Duration;

use xorcast_catalog::{Job, State};
use xorcast_model::{NodeId, Window};
use xorcast_vault::margin;

use super::Service;
use super::oracle::with_files;
use super::plot::TABLE;

/// How long the scheduler may go on distrusting a box that is back.
const DISTRUST_MAX: Duration = Duration::from_secs(30);

impl Service<'_> {
    pub(super) fn check_left_out(&self, state: &State, job: &Job, window: Window) -> Result<(), String> {
        let left_out = job.pin.gaps.left_out_of(TABLE);
        if left_out.is_empty() {
            return Ok(());
        } else if job.schedule.is_none() || !job.is_provisional() {
            return Err("leaves input out, though it is final or was run by hand".into());
        }
        let (grid, faults) = (&self.world.scenario.grid, self.world.faults.borrow());
        let is_struck = |node: NodeId| {
            let is_just_back = faults.last_relieved.get(&node).is_some_and(|at| at.elapsed() <= DISTRUST_MAX);
            faults.now.contains(&node) || faults.disk_lost.contains(&node) || is_just_back
        };
        let mut listed = with_files(state).input().listed_files(TABLE, window);
        listed.retain(|(file, _)| file.added_at < job.pin.position && left_out.has(file));
        for (file, objects) in &listed {
            self.world.history.count("files left out");
            let is_hindered = |objects: &[_]| objects.iter().any(|it| margin(it, is_struck) < 0);
            // A segment goes whole if one of its files is hindered, and others cannot be named.
            let is_with_others =
                left_out.segments.contains(&file.segment) && grid.nodes_on(file.segment).any(is_struck);
            if !is_hindered(objects) && !is_with_others {
                return Err(format!("leaves out {}, though boxes that are sound can give it", file.name));
            }
        }
        Ok(())
    }
}
