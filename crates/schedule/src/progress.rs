//! How a window's last files came in, for one line in the leader's log.

use std::collections::{BTreeSet, VecDeque};

use itertools::Itertools;
use xorcast_model::NodeId;
use xorcast_net::Link;

const NAMED_MAX: usize = 12;

/// Times are in milliseconds from the close.
#[derive(Default)]
pub(crate) struct Progress {
    pub owing: BTreeSet<NodeId>,
    at_ms: i64,
    /// At the first look, and whenever the number has halved.
    counts: Vec<(usize, i64)>,
    /// The last that ceased to owe, and whether they were up then.
    last: VecDeque<(NodeId, bool, i64)>,
}

impl Progress {
    pub fn note(&mut self, owing: BTreeSet<NodeId>, link: &Link, at_ms: i64) {
        self.last.extend(self.owing.difference(&owing).map(|&node| (node, link.is_up(node), at_ms)));
        self.last.drain(..self.last.len().saturating_sub(NAMED_MAX));
        if self.counts.last().is_none_or(|&(count, _)| count > 0 && 2 * owing.len() <= count) {
            self.counts.push((owing.len(), at_ms));
        }
        (self.owing, self.at_ms) = (owing, at_ms);
    }

    /// The `slow` ones were not waited for.
    pub fn describe(&self, link: &Link, slow: &BTreeSet<NodeId>) -> String {
        let grid = link.grid();
        let why = match &self.owing {
            none if none.is_empty() => "no box that is up owes anything".to_owned(),
            owing => {
                let cause = if owing.is_subset(slow) { "are slow, and not delivering" } else { "have had their grace" };
                let names = owing.iter().take(NAMED_MAX).map(|&it| grid.name(it)).join(", ");
                format!("{} boxes {cause} ({names})", owing.len())
            }
        };
        let counts = self.counts.iter().map(|(count, at_ms)| format!("{count} at {at_ms}")).join(", ");
        let told = |&(node, is_up, at_ms): &(NodeId, bool, i64)| {
            format!("{} {} {at_ms}", grid.name(node), if is_up { "at" } else { "went down at" })
        };
        let last = self.last.iter().map(told).join(", ");
        format!("{} ms after the close, {why}. Boxes that owed: {counts}. The last were: {last}", self.at_ms)
    }
}
