//! Which segments are poor, from what the boxes say is overdue. It owns no clock and no socket.
//!
//! Polls get lost on sound segments too, and faults that follow each other leave as many waits as faults that come at once.
//! So the waits of the last seconds only make a segment a *suspect*. It is poor once the waits of one moment prove that, at
//! question after question.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use xorcast_model::{NodeId, SegmentId};
use xorcast_net::{Overdue, Trials, Waits};

use super::cover::{Cover, View, Wait};
use super::spells::Spells;

/// A box behind a bad uplink answers only now and then.
pub(super) const MEMORY: Duration = Duration::from_secs(8);
/// For which the proof must hold on a steady grid.
const PATIENCE: Duration = Duration::from_millis(500);
/// Trials of segments that are no suspects, for one question. On a large grid, most have some faulty box.
const DOUBTED_MAX: usize = 8;
/// With more, the grid is overloaded.
const FALSE_ALARMS_MAX: usize = 2;

pub(super) type Answers = BTreeMap<NodeId, Option<Waits>>;

#[derive(Default)]
pub(super) struct Complaints {
    last: BTreeMap<NodeId, (Instant, Waits)>,
    silent_at: BTreeMap<NodeId, Instant>,
    asked_at: Option<Instant>,
    trials: Trials,
    doubts_taken: usize,
    suspects: BTreeSet<SegmentId>,
    proofs: Spells,
    /// The poor ones, and when each was last proven so.
    proven_at: BTreeMap<SegmentId, Instant>,
}

impl Complaints {
    /// That a segment seems down to some boxes is news only of one that `is_steady` for the asker.
    pub fn note(&mut self, answers: Answers, is_steady: impl Fn(NodeId) -> bool, now: Instant) {
        for (node, mut answer) in answers {
            for overdue in answer.iter_mut().flat_map(|it| [&mut it.lately, &mut it.now]) {
                overdue.retain(|&(other, why)| why != Overdue::Unreached || is_steady(other));
            }
            match answer {
                Some(waits) => _ = self.last.insert(node, (now, waits)),
                None => _ = self.silent_at.insert(node, now),
            }
        }
        self.last.retain(|_, (at, waits)| now - *at < MEMORY && !(waits.lately.is_empty() && waits.now.is_empty()));
        self.silent_at.retain(|_, at| now - *at < MEMORY);
        self.asked_at = Some(now);
    }

    /// Every suspect has one. Segments whose waits a few faulty boxes could explain take turns.
    pub fn take_trials(&mut self) -> Trials {
        let (mut trials, doubted): (Trials, Trials) =
            std::mem::take(&mut self.trials).into_iter().partition(|it| self.suspects.contains(&it.0));
        self.doubts_taken = (self.doubts_taken + DOUBTED_MAX) % doubted.len().max(1);
        trials.extend(doubted.iter().cycle().skip(self.doubts_taken).take(DOUBTED_MAX).map(|it| (*it.0, it.1.clone())));
        trials
    }

    fn waits(&self, mildest: Overdue, are_present: bool) -> BTreeSet<Wait> {
        let counts = |at: Instant| !are_present || Some(at) == self.asked_at;
        let named = self.last.iter().filter(|it| counts(it.1.0)).flat_map(|(&node, (_, waits))| {
            let overdue = if are_present { &waits.now } else { &waits.lately };
            overdue.iter().filter(move |it| it.1 <= mildest).map(move |&(other, _)| [node, other])
        });
        named.chain(self.silent_at.iter().filter(|it| counts(*it.1)).map(|(&node, _)| [node; 2])).collect()
    }

    /// Until the cut-off only lost frames count. A segment that is merely busy would gain nothing by being passed over,
    /// and would have all its work left for the close.
    pub fn suspect(&mut self, view: &View, is_cut_off_due: bool) -> Cover {
        let mut cover_up_to = |mildest| view.cover(&self.waits(mildest, false), &mut self.trials);
        match (cover_up_to(Overdue::Unanswered), is_cut_off_due.then(|| cover_up_to(Overdue::Unfinished))) {
            // Of two segments that are as busy, each waits for the other.
            (Cover::Few(lossy), Some(Cover::Few(late))) if 2 * late.union(&lossy).count() < view.segments_alive() => {
                Cover::Few(&late | &lossy)
            }
            (lossy, _) => lossy,
        }
    }

    /// Gives the poor segments.
    pub fn judge(&mut self, view: &View, suspects: &Cover, is_cut_off_due: bool, now: Instant) -> BTreeSet<SegmentId> {
        self.proven_at.retain(|_, at| now - *at < MEMORY && *suspects != Cover::Own);
        self.suspects = match suspects {
            Cover::Few(few) => few.iter().chain(self.proven_at.keys()).copied().collect(),
            Cover::Own | Cover::MostAreLate => BTreeSet::new(),
        };
        self.suspects.iter().for_each(|&it| _ = self.trials.entry(it).or_insert(vec![view.own]));
        let waits = self.waits(if is_cut_off_due { Overdue::Unfinished } else { Overdue::Unanswered }, true);
        let proven = view.proven_among(&self.suspects, &waits);
        tracing::debug!(asker = view.own.0, ?suspects, ?proven, is_cut_off_due, "asked what is overdue");
        self.proofs.note(&proven, now);
        let lasting = self.proofs.lasting(PATIENCE, now);
        let poor =
            Vec::from_iter(proven.into_iter().filter(|it| lasting.contains(it) || self.proven_at.contains_key(it)));
        self.proven_at.extend(poor.into_iter().map(|it| (it, now)));
        self.proven_at.keys().copied().collect()
    }

    pub fn just_proven(&self) -> BTreeSet<SegmentId> {
        self.proofs.bad()
    }

    pub fn has_open_case(&self) -> bool {
        self.suspects.iter().any(|it| !self.proven_at.contains_key(it))
    }

    pub fn is_unsteady(&self, now: Instant) -> bool {
        self.proofs.false_alarms(now).count() > FALSE_ALARMS_MAX
    }
}

#[cfg(test)]
mod tests;
