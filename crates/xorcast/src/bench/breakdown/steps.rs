//! When a segment finished each step after a close. A box tells of one in a line of its log that has the field `step`.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use xorcast_model::SegmentId;

use crate::bench::clock::Close;
use crate::bench::logs;
use crate::cluster::Cluster;

pub const ACKNOWLEDGED: &str = "files acknowledged";
pub const REDUCED: &str = "order is reduced";
pub const HEARD: &str = "client has heard";
/// A segment gives itself an order once it has overheard its last files.
const OVERHEARD: (&str, &str) = ("ahead: order has come", "files overheard");
const AGAIN: &str = ", the last time";

/// Seconds from the close, by name. A step that was taken more than once has its last time under a second name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Steps(pub BTreeMap<String, f64>);

impl Steps {
    pub fn of(cluster: &Cluster, segment: SegmentId, close: Close, end_s: f64) -> Result<Self> {
        let (mut steps, unix_s) = (Vec::new(), close.unix_s as f64);
        for node in cluster.state.nodes.iter().filter(|node| node.segment == segment) {
            steps.extend(in_log(&logs::read(cluster, &node.name)?, unix_s..unix_s + end_s));
        }
        Ok(Self::from_iter(steps))
    }
}

impl FromIterator<(String, f64)> for Steps {
    fn from_iter<I: IntoIterator<Item = (String, f64)>>(all: I) -> Self {
        let (mut all, mut steps) = (Vec::from_iter(all), BTreeMap::new());
        all.sort_by(|a, b| a.1.total_cmp(&b.1));
        for (name, at_s) in all {
            steps.insert(if steps.contains_key(&name) { name + AGAIN } else { name }, at_s);
        }
        Self(steps)
    }
}

/// Named by the line's message and its step. Those of rounds belong to no close.
fn in_log(log: &str, unix_s: Range<f64>) -> Vec<(String, f64)> {
    let step = |(at, line): (f64, &str)| {
        let (step, _) = line.split_once(" step=\"")?.1.split_once('"')?;
        let words = line.split_once(": ")?.1.split(' ').take_while(|word| !word.contains('='));
        let ahead = line.contains("is_ahead=true").then_some("ahead:");
        let name = Vec::from_iter(ahead.into_iter().chain(words).chain([step])).join(" ");
        let name = if name == OVERHEARD.0 { OVERHEARD.1.into() } else { name };
        (!line.contains("is_round=true")).then_some((name, at - unix_s.start))
    };
    logs::entries(log, &unix_s).filter_map(step).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_of_rounds_and_of_other_times_are_left_out_and_repeats_are_told_apart() {
        let kinds = [(false, false), (true, false), (false, true), (false, false), (false, false), (false, false)];
        let line = |(second, (is_round, is_ahead))| {
            format!(
                "1970-01-01T00:00:0{second}.500000Z DEBUG xorcast_job::cell: order node=n001 \
                 task.is_round={is_round} terms.is_ahead={is_ahead} step=\"is reduced\"\n"
            )
        };
        let steps = Steps::from_iter(in_log(&String::from_iter(kinds.into_iter().enumerate().map(line)), 1.0..9.0));
        let expected = [(format!("ahead: {REDUCED}"), 1.5), (REDUCED.into(), 2.5), (format!("{REDUCED}{AGAIN}"), 4.5)];
        assert_eq!(steps.0, expected.into());
    }
}
