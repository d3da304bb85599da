//! The segments that one thread simulates, and what it shares with the other threads.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use xorcast_model::{NodeId, SegmentId, Window};

use super::MainJob;
use super::faults::Harm;
use super::figures::Counts;
use super::lockstep::{Lockstep, News};
use super::meters::Meters;
use super::runs::Run;

#[derive(Clone)]
pub struct Part {
    pub index: usize,
    pub whole: Arc<Whole>,
}

pub struct Whole {
    pub job: MainJob,
    pub meters: Meters,
    pub lockstep: Lockstep,
    pub board: Mutex<Board>,
    /// All that any box has worked out.
    pub results: Mutex<FxHashSet<Run>>,
}

/// Times count from the start of the run. Only news may steer it.
#[derive(Default)]
pub struct Board {
    pub plan: Option<News<Plan>>,
    /// By term, with the voters.
    pub leaders: BTreeMap<u128, News<(NodeId, BTreeSet<NodeId>)>>,
    /// The client has its last result, or has given up.
    pub end: Option<News<()>>,
    pub struck_at: BTreeMap<NodeId, Duration>,
    pub running_jobs: BTreeSet<String>,
    pub counts: Counts,
}

#[derive(Clone)]
pub struct Plan {
    pub window_s: u32,
    /// The last one.
    pub window: Window,
    /// No fault is aimed at it. It is in the first part.
    pub client: NodeId,
    pub harms: BTreeMap<NodeId, Harm>,
    pub starved: BTreeSet<SegmentId>,
}

impl Part {
    pub fn has(&self, segment: SegmentId) -> bool {
        self.whole.lockstep.part_of(segment) == self.index
    }
}

impl fmt::Debug for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "part {} of {:?}", self.index, self.whole.job)
    }
}

impl Board {
    /// The leader before had not been struck.
    pub fn needless_changes(&self) -> usize {
        let is_needless = |(before, next): &(&News<(NodeId, _)>, &News<_>)| {
            self.struck_at.get(&before.what.0).is_none_or(|&at| at > next.at)
        };
        self.leaders.values().zip(self.leaders.values().skip(1)).filter(is_needless).count()
    }
}
