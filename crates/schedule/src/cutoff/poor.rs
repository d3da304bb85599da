//! Which segments are poor, from what the boxes say is overdue. It owns no clock and no socket.
//!
//! Polls get lost on sound segments too, and faults that follow each other leave as many waits as faults that come at once.
//! So the waits of the last seconds only make a segment a *suspect*. It is poor once the waits of one moment prove that, at
//! question after question. Stalls in quick succession look the same, so a poor segment that passes its trials is *acquitted*.
//!
//! Waits on one route alone accuse both of its ends. So no segment is blamed for them until the other end has reached a third.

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
/// In a row, for an acquittal. Each earlier one doubles them, since a thin uplink passes while it carries nothing.
const PASSES_MIN: u32 = 2;
const ACQUITTALS_MEMORY: Duration = Duration::from_secs(60);
/// Between two questions. After more, the boxes have forgotten how the trial went that the first began.
const TRIAL_GAP_MAX: Duration = Duration::from_millis(1_400);

pub(super) type Answers = BTreeMap<NodeId, Option<Waits>>;

#[derive(Default)]
pub(super) struct Complaints {
    last: BTreeMap<NodeId, (Instant, Waits)>,
    silent_at: BTreeMap<NodeId, Instant>,
    asked_at: Option<Instant>,
    trials: Trials,
    doubts_taken: usize,
    /// Those whose waits lie on one route, while its other end has yet to be tried.
    undecided: BTreeSet<SegmentId>,
    /// The trials of such ends: for the next question, those that the last one began, and those that it has the outcome of.
    cross_trials: [Trials; 3],
    /// When each last passed one.
    cleared_at: BTreeMap<SegmentId, Instant>,
    suspects: BTreeSet<SegmentId>,
    proofs: Spells,
    /// The poor ones, and when each was last proven so.
    proven_at: BTreeMap<SegmentId, Instant>,
    /// The boxes that had nothing overdue at the last question.
    content: BTreeSet<NodeId>,
    follows_a_trial: bool,
    /// Of the poor ones that the last question found well.
    passes: BTreeMap<SegmentId, u32>,
    acquittals: Vec<(SegmentId, Instant)>,
}

impl Complaints {
    /// That a segment seems down to some boxes is news only of one that `is_steady` for the asker.
    pub fn note(&mut self, answers: Answers, is_steady: impl Fn(NodeId) -> bool, now: Instant) {
        let is_content = |(&node, waits): (&NodeId, &Option<Waits>)| waits.as_ref()?.now.is_empty().then_some(node);
        self.content = answers.iter().filter_map(is_content).collect();
        self.follows_a_trial = self.asked_at.is_some_and(|at| now - at < TRIAL_GAP_MAX);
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
        self.cross_trials.rotate_right(1);
        self.cross_trials[0].clear();
        trials.extend(self.cross_trials[1].clone());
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
        let cover = match (cover_up_to(Overdue::Unanswered), is_cut_off_due.then(|| cover_up_to(Overdue::Unfinished))) {
            // Of two segments that are as busy, each waits for the other.
            (Cover::Few(lossy), Some(Cover::Few(late))) if 2 * late.union(&lossy).count() < view.segments_alive() => {
                Cover::Few(&late | &lossy)
            }
            (lossy, _) => lossy,
        };
        self.undecided.clear();
        let Cover::Few(named) = cover else { return cover };
        self.clear_ends(view);
        for ([segment, end], thirds) in view.undecided(&named, &self.waits(mildest(is_cut_off_due), false)) {
            if !self.cleared_at.contains_key(&end) && !self.proven_at.contains_key(&segment) {
                self.undecided.insert(segment);
                self.cross_trials[0].insert(end, thirds);
            }
        }
        Cover::Few(&named - &self.undecided)
    }

    fn clear_ends(&mut self, view: &View) {
        let Some(now) = self.asked_at else { return };
        // A box that was silent at the last question has made no trial.
        let waits = &self.waits(Overdue::Unanswered, true) | &self.waits(Overdue::Unanswered, false);
        self.cleared_at.retain(|_, at| now - *at < MEMORY);
        for (&end, thirds) in self.cross_trials[2].iter().filter(|_| self.follows_a_trial) {
            // A lossy uplink passes now and then, and the next trial is under way by then.
            _ = if view.fails_with(end, thirds, &waits) {
                self.cleared_at.remove(&end)
            } else {
                self.cleared_at.insert(end, now)
            };
        }
    }

    /// Gives the poor segments.
    pub fn judge(&mut self, view: &View, suspects: &Cover, is_cut_off_due: bool, now: Instant) -> BTreeSet<SegmentId> {
        self.proven_at.retain(|_, at| now - *at < MEMORY && *suspects != Cover::Own);
        self.suspects = match suspects {
            Cover::Few(few) => few.iter().chain(self.proven_at.keys()).chain(&self.undecided).copied().collect(),
            Cover::Own | Cover::MostAreLate => BTreeSet::new(),
        };
        self.suspects.iter().for_each(|&it| _ = self.trials.entry(it).or_insert(vec![view.own]));
        let waits = self.waits(mildest(is_cut_off_due), true);
        let proven = view.proven_among(&self.suspects, &waits);
        tracing::debug!(asker = view.own.0, ?suspects, ?proven, is_cut_off_due, "asked what is overdue");
        self.proofs.note(&proven, now);
        let lasting = &self.proofs.lasting(PATIENCE, now) - &self.undecided;
        let poor =
            Vec::from_iter(proven.into_iter().filter(|it| lasting.contains(it) || self.proven_at.contains_key(it)));
        self.proven_at.extend(poor.into_iter().map(|it| (it, now)));
        self.acquit(view, now);
        self.proven_at.keys().copied().collect()
    }

    /// A segment passes if over three quarters of its boxes that are up have answered, and had nothing overdue.
    fn acquit(&mut self, view: &View, now: Instant) {
        let is_well = |&(&segment, &proven_at): &(&SegmentId, &Instant)| {
            let up = || view.grid.nodes_on(segment).filter(|it| !view.dead.contains(it));
            proven_at < now && 4 * up().filter(|it| self.content.contains(it)).count() > 3 * up().count()
        };
        let passes =
            |it| self.passes.get(it).filter(|_| self.follows_a_trial).unwrap_or(&0) + u32::from(self.follows_a_trial);
        self.passes = self.proven_at.iter().filter(is_well).map(|(it, _)| (*it, passes(it))).collect();
        self.acquittals.retain(|it| now - it.1 < ACQUITTALS_MEMORY);
        let earlier = |segment| self.acquittals.iter().filter(|it| it.0 == segment).count();
        let acquitted = Vec::from_iter(self.passes.extract_if(.., |&it, passes| *passes >= PASSES_MIN << earlier(it)));
        for (segment, _) in acquitted {
            self.proven_at.remove(&segment);
            self.acquittals.push((segment, now));
        }
    }

    pub fn just_proven(&self) -> BTreeSet<SegmentId> {
        &self.proofs.bad() - &self.undecided
    }

    pub fn has_open_case(&self) -> bool {
        !self.passes.is_empty() || self.suspects.iter().any(|it| !self.proven_at.contains_key(it))
    }

    pub fn is_unsteady(&self, now: Instant) -> bool {
        self.proofs.false_alarms(now).count() > FALSE_ALARMS_MAX
    }
}

fn mildest(is_cut_off_due: bool) -> Overdue {
    if is_cut_off_due { Overdue::Unfinished } else { Overdue::Unanswered }
}

#[cfg(test)]
mod tests;
