//! Who may lead on an operator's word, and with which voters. It goes by a survey alone, before anything is written.

use std::collections::BTreeSet;

use xorcast_model::{Grid, NodeId};

use crate::message::{Nomination, Report, Reports};
use crate::raft::election::three_quarters;
use crate::{Obstacle, quorum, voters};

#[derive(Debug, PartialEq)]
pub struct Succession {
    pub leader: NodeId,
    pub nomination: Option<Nomination>,
}

/// The box with the newest log. Among boxes without one, every caller chooses the same founder.
pub fn best<'a>(reports: &'a Reports, founders: &BTreeSet<NodeId>) -> Option<(NodeId, &'a Report)> {
    let able = reports.iter().filter(|(_, report)| !report.disk_is_failing).map(|(&node, report)| (node, report));
    able.max_by_key(|(node, report)| (report.last, votes(*node, report), founders.contains(node), *node))
}

fn votes(node: NodeId, report: &Report) -> bool {
    report.voters.iter().any(|voters| voters.contains(&node))
}

/// A voter that is merely away may have the whole log, or be serving it. So most voters must answer, or have left the
/// grid. A [`quorum`] of all boxes must answer before anything that was witnessed is given up, or voters are named: a log
/// that still runs among the rest can then commit no job.
pub fn plan(reports: &Reports, grid: &Grid, s: u16) -> Result<Succession, Obstacle> {
    let (founders, boxes, heard) = (voters::founders(grid, s), grid.members.len(), reports.len());
    let needed = quorum::needed_for_a_start(|it| reports.contains_key(it), grid, s);
    let too_few = Obstacle::TooFewBoxes { heard, needed: needed.unwrap_or(three_quarters(boxes)) };
    let Some((leader, report)) = best(reports, &founders).filter(|_| 2 * heard > boxes) else { return Err(too_few) };
    let is_present = |node: NodeId| reports.get(&node).is_some_and(|report| !report.disk_is_failing);
    let own = if report.last.is_some() { report.voters.clone() } else { vec![founders] };
    let can_elect = |voters: &BTreeSet<NodeId>| 2 * voters.iter().filter(|&&it| is_present(it)).count() > voters.len();
    let is_electable = own.iter().any(|voters| voters.contains(&leader)) && own.iter().all(can_elect);
    let witnessed = reports.values().filter_map(|report| report.witnessed).max();
    let gives_up = report.last < witnessed;
    if is_electable && report.last.is_some() && !gives_up {
        return Ok(Succession { leader, nomination: None });
    }
    if needed.is_some() {
        return Err(too_few);
    }
    if let Some((&node, _)) = reports.iter().find(|(_, it)| gives_up && it.disk_is_failing && it.last > report.last) {
        return Err(Obstacle::DiskFails { node });
    }
    let noted = reports.values().filter_map(|report| report.witnessed_voters.as_ref()).max();
    let noted = noted.filter(|(entry, _)| report.last < Some(*entry)).map(|(_, voters)| voters);
    for voters in noted.map_or_else(|| Vec::from_iter(&own), |voters| vec![voters]) {
        let is_away = |node: &NodeId| grid.members.contains_key(node) && !is_present(*node);
        let away: BTreeSet<_> = voters.iter().copied().filter(is_away).collect();
        if 2 * away.len() >= voters.len() {
            return Err(Obstacle::MostVotersAway { away });
        }
    }
    let voters = match &own[..] {
        _ if is_electable && report.last.is_some() => return Ok(Succession { leader, nomination: None }),
        [founders] if is_electable => founders.clone(),
        _ => {
            let current = own.into_iter().flatten().chain([leader]).collect();
            voters::choose(grid, s, &current, is_present).into_iter().chain([leader]).collect()
        }
    };
    Ok(Succession { leader, nomination: Some(Nomination { after: report.last, voters }) })
}
