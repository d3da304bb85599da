//! Which segments are poor, from what the boxes have lately said is overdue. It owns no clock and no socket.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use xorcast_model::NodeId;
use xorcast_net::Overdue;

use super::cover::{Cover, Route, View};

/// A box behind a bad uplink answers only now and then.
pub(super) const MEMORY: Duration = Duration::from_secs(8);
/// For one question. On a large grid, most segments have some faulty box.
const DOUBTED_MAX: usize = 8;

pub(super) type Answers = BTreeMap<NodeId, Option<Vec<(NodeId, Overdue)>>>;

#[derive(Default)]
pub(super) struct Complaints {
    last: BTreeMap<NodeId, (Instant, Vec<(NodeId, Overdue)>)>,
    silent_at: BTreeMap<NodeId, Instant>,
    /// Routes with waits that a few faulty boxes could explain too.
    doubted: BTreeSet<Route>,
    doubts_taken: usize,
}

impl Complaints {
    /// That a segment seems down to some boxes is news only of one that `is_steady` for the asker.
    pub fn note(&mut self, answers: Answers, is_steady: impl Fn(NodeId) -> bool, now: Instant) {
        for (node, mut answer) in answers {
            answer.iter_mut().for_each(|it| it.retain(|&(other, why)| why != Overdue::Unreached || is_steady(other)));
            match answer {
                Some(overdue) => _ = self.last.insert(node, (now, overdue)),
                None => _ = self.silent_at.insert(node, now),
            }
        }
        self.last.retain(|_, (at, overdue)| now - *at < MEMORY && !overdue.is_empty());
        self.silent_at.retain(|_, at| now - *at < MEMORY);
    }

    /// They take turns.
    pub fn take_doubted(&mut self) -> Vec<Route> {
        let doubted = std::mem::take(&mut self.doubted);
        self.doubts_taken = (self.doubts_taken + DOUBTED_MAX) % doubted.len().max(1);
        doubted.iter().cycle().skip(self.doubts_taken).take(DOUBTED_MAX.min(doubted.len())).copied().collect()
    }

    /// Until the cut-off only lost frames count. A segment that is merely busy would gain nothing by being passed over,
    /// and would have all its work left for the close.
    pub fn judge(&mut self, view: &View, is_cut_off_due: bool) -> Cover {
        let mut cover_up_to = |mildest: Overdue| {
            let named = self.last.iter().flat_map(|(&node, (_, overdue))| {
                overdue.iter().filter(move |it| it.1 <= mildest).map(move |&(other, _)| [node, other])
            });
            let waits = named.chain(self.silent_at.keys().map(|&node| [node; 2])).collect();
            tracing::trace!(?mildest, ?waits, "waits");
            view.cover(&waits, &mut self.doubted)
        };
        match (cover_up_to(Overdue::Unanswered), is_cut_off_due.then(|| cover_up_to(Overdue::Unfinished))) {
            // Of two segments that are as busy, each waits for the other.
            (Cover::Few(lossy), Some(Cover::Few(late))) if 2 * late.union(&lossy).count() < view.segments_alive() => {
                Cover::Few(&late | &lossy)
            }
            (lossy, _) => lossy,
        }
    }
}

#[cfg(test)]
mod tests;
