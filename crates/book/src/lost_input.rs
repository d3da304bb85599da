//! Final results that late input had outdated in a lost history. Their windows' receipts agree with what is left, and no
//! job need have read that input, so only this shows that it is missing.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use xorcast_input::Position;
use xorcast_model::{Digest, Window, cbor};

use crate::ranges::ALL_TIME;
use crate::{Caution, Job, Standing, State};

/// The newest of a schedule. Every box is sent the whole list.
const RESULTS_MAX: usize = 4_000;

/// A schedule's final results that were outdated at some position.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct OutdatedResults {
    #[n(0)]
    schedule: String,
    #[n(1)]
    at: Position,
    #[n(2)]
    pub revisions: BTreeMap<Window, u32>,
}

impl OutdatedResults {
    pub(crate) fn subject_and_position(&self) -> (Digest, Position) {
        (Digest::of(&cbor::encode(&(&self.schedule, "outdated"))), self.at)
    }
}

impl From<OutdatedResults> for Caution {
    fn from(results: OutdatedResults) -> Self {
        Self { outdated: Some(results.into()), ..Self::default() }
    }
}

impl State {
    /// The schedules of which a result has come to stand otherwise after this position.
    pub fn schedules_judged_since(&self, position: Position) -> Vec<String> {
        let judged = self.series.iter().filter(|(_, series)| {
            let entries = series.feed.range(0..series.feed_entries).rev().map(|(_, entry)| *entry);
            entries.take_while(|it| it.at > position).any(|it| it.standing.is_some())
        });
        judged.map(|(name, _)| name.clone()).collect()
    }

    pub fn outdated_results(&self, schedule: &str) -> OutdatedResults {
        let slots = self.series.get(schedule).into_iter().flat_map(|it| it.unsettled_in(ALL_TIME).rev());
        let outdated = slots.filter(|(_, slot)| slot.told == Standing::Outdated).filter_map(|(window, slot)| {
            Some((window, slot.result.as_ref().filter(|it| !it.is_provisional)?.revision))
        });
        OutdatedResults {
            schedule: schedule.to_owned(),
            at: self.position,
            revisions: outdated.take(RESULTS_MAX).collect(),
        }
    }

    pub(crate) fn lacks_lost_input(&self, job: &Job) -> bool {
        let revision =
            |(name, window)| self.last_changes.as_ref()?.outdated_results.get::<str>(name)?.revisions.get(&window);
        job.slot().and_then(revision) == Some(&job.revision)
    }

    /// See [`crate::SincePin::has_uncounted_rows`].
    pub(crate) fn uncounted(&self, has_any: bool) -> Option<bool> {
        (has_any && self.rules().has(xorcast_input::Rule::OrderedRecovery)).then_some(true)
    }

    /// They come in any order, and the last holds.
    pub(crate) fn recall_outdated(&mut self, mut lost: OutdatedResults) {
        let (name, known) = (lost.schedule.clone(), &mut self.last_changes.get_or_insert_default().outdated_results);
        if known.get(&name).is_some_and(|it| it.at >= lost.at) {
            return;
        }
        let earlier = known.remove(&name);
        let windows = earlier.iter().chain([&lost]).flat_map(|it| it.revisions.keys().copied()).collect();
        // Results come back after the cautions.
        lost.revisions.retain(|&window, revision| self.result(&name, window).is_none_or(|it| it.revision <= *revision));
        self.last_changes.get_or_insert_default().outdated_results.insert(name.clone(), lost);
        for &window in &windows {
            if self.slot(&name, window).is_some() {
                self.series_mut(&name).slot_mut(window);
                self.look_for_lost_input(&name, window);
            }
        }
        self.review(&name, windows);
    }

    /// Once this log's own input outdates a result, that alone judges it. So a withdrawal can make it current again.
    pub(crate) fn look_for_lost_input(&mut self, name: &str, window: Window) {
        fn revisions<'a>(state: &'a mut State, name: &str) -> Option<&'a mut BTreeMap<Window, u32>> {
            Some(&mut state.last_changes.as_mut()?.outdated_results.get_mut(name)?.revisions)
        }
        if let Some(revision) = revisions(self, name).and_then(|it| it.remove(&window))
            && self.result(name, window).is_none_or(|it| it.revision != revision || !self.since_pin(&it).is_outdated)
            && let Some(revisions) = revisions(self, name)
        {
            revisions.insert(window, revision);
        }
    }
}
