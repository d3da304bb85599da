//! Changes of leader, and scheduled jobs. They are read from the boxes' logs.

use std::collections::BTreeSet;
use std::fmt;
use std::iter::Sum;
use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use xorcast_model::SegmentId;

use super::logs;
use crate::cluster::Cluster;

const TERM_BEGINS: &str = "xorcast_node::runner: leading";
const TERM_ENDS: &str = "xorcast_node::runner: no longer leading";
const JOB_IS_PINNED: &str = "xorcast_schedule::submitter: scheduled job=\"";
/// A leader may be killed before it has said that it pinned a job, which its successor then runs.
const JOB_RUNS: &str = "xorcast_node::commit: running job=\"";

/// On some boxes, in some time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Churn {
    pub new_terms: usize,
    /// Terms that ended on a box which no fault had struck.
    pub unprovoked_changes: usize,
    pub jobs: BTreeSet<String>,
}

impl Churn {
    /// `struck_unix_s` says when a box was first struck.
    pub fn of(
        cluster: &Cluster,
        segment: SegmentId,
        unix_s: Range<f64>,
        struck_unix_s: impl Fn(&str) -> Option<f64>,
    ) -> Result<Self> {
        let nodes = cluster.state.nodes.iter().filter(|node| node.segment == segment);
        let read = |name: &String| Ok(Self::in_log(&logs::read(cluster, name)?, &unix_s, struck_unix_s(name)));
        nodes.map(|node| read(&node.name)).sum()
    }

    fn in_log(log: &str, unix_s: &Range<f64>, struck_unix_s: Option<f64>) -> Self {
        let mut churn = Self::default();
        for (at, message) in logs::entries(log, unix_s) {
            let is_sound = struck_unix_s.is_none_or(|struck| at < struck);
            churn.new_terms += usize::from(message.starts_with(TERM_BEGINS));
            churn.unprovoked_changes += usize::from(message.starts_with(TERM_ENDS) && is_sound);
            let id_after = |prefix| Some(message.strip_prefix(prefix)?.split_once('"')?.0.to_owned());
            churn.jobs.extend(id_after(JOB_IS_PINNED).or(id_after(JOB_RUNS).filter(|id| id.contains('@'))));
        }
        churn
    }

    /// If it is that of all boxes.
    pub fn figures(&self) -> [(&'static str, f64); 2] {
        [("terms", 1.0 + self.new_terms as f64), ("unprovoked_leader_changes", self.unprovoked_changes as f64)]
    }
}

impl Sum for Churn {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |all, part| Self {
            new_terms: all.new_terms + part.new_terms,
            unprovoked_changes: all.unprovoked_changes + part.unprovoked_changes,
            jobs: &all.jobs | &part.jobs,
        })
    }
}

impl fmt::Display for Churn {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { new_terms, unprovoked_changes, jobs } = self;
        write!(f, "new terms {new_terms}, unprovoked changes of leader {unprovoked_changes}, jobs {}", jobs.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_term_that_ends_before_its_box_is_struck_ends_unprovoked() {
        let messages = [TERM_BEGINS, TERM_ENDS, TERM_BEGINS, TERM_ENDS, TERM_BEGINS, TERM_ENDS];
        let line = |(second, message)| format!("1970-01-01T00:00:0{second}.500000Z  INFO {message}\n");
        let log = String::from_iter(messages.into_iter().enumerate().map(line));
        let churn = Churn::in_log(&log, &(2.0..9.0), Some(5.0));
        assert_eq!((churn.new_terms, churn.unprovoked_changes), (2, 1));
    }

    #[test]
    fn a_scheduled_job_counts_though_only_a_later_leader_tells_of_it() {
        let line = |id| format!("1970-01-01T00:00:01.000000Z  INFO {JOB_RUNS}{id}\" attempt=1\n");
        let churn = Churn::in_log(&["load@1", "by-hand"].map(line).concat(), &(0.0..9.0), None);
        assert_eq!(Vec::from_iter(churn.jobs), ["load@1"]);
    }
}
