//! How the column `missing_share` is worked out for a result. That is fixed at its commit, so the column never changes.

use std::collections::BTreeSet;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_input::Rule;
use xorcast_model::Window;

use crate::{
    BASELINE_WINDOWS, Baseline, Bundle, Bundled, COUNTED_BYTES_MAX, Coverage, Edition, Evidence, Job, Moves, Peers,
    State, schedule_behind, window_after,
};

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(flat)]
pub enum Yardstick {
    /// The same for every row.
    #[n(0)]
    Overall(#[n(0)] Option<f64>),
    /// Earlier results go by the seconds back to their windows, and their revisions, so that most yardsticks are equal.
    #[n(1)]
    ByKey {
        #[n(0)]
        coverage: Coverage,
        #[n(1)]
        evidence: Evidence,
        /// Those of the same query.
        #[n(2)]
        alike: Vec<(i64, u32)>,
        #[n(3)]
        others: Vec<(i64, u32)>,
        /// See [`Peers::span_lookups`]. Only cluster version 2 has it.
        #[n(4)]
        span_lookups: Option<bool>,
        #[n(5)]
        moves: Option<Moves>,
    },
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Yardsticks {
    /// In the order of the results, each with the number of them that have it.
    #[n(0)]
    pub runs: Vec<(usize, Option<Yardstick>)>,
    /// The results whose keys must be counted, as far as they are kept.
    #[n(1)]
    pub bundles: Vec<Bundle>,
}

impl Yardstick {
    pub fn edition(own: Window, (back_s, revision): (i64, u32)) -> Edition {
        (window_after(own, -back_s), revision)
    }
}

impl State {
    /// For a scheduled job that is about to commit. `None` if its shares are unknown.
    pub fn yardstick(&self, id: &str) -> Option<Yardstick> {
        let job = self.job(id)?;
        let (name, window) = job.slot()?;
        let coverage = self.schedules.get(name).and_then(|it| it.schedule.coverage.clone());
        if let Some(coverage) = coverage.clone().filter(|it| it.expected.is_some()) {
            let (evidence, alike, others) = (Evidence::of_stated(&job), Vec::new(), Vec::new());
            return Some(Yardstick::ByKey { coverage, evidence, alike, others, span_lookups: None, moves: None });
        }
        // Old windows run newest first. To have no results before it yet does not make a result's keys new.
        let earlier =
            self.schedules.get(name).into_iter().flat_map(|of| self.scheduled_windows(of, Window::EARLIEST..window));
        if earlier.take(BASELINE_WINDOWS).map(|it| self.result(name, it).is_some()).max() == Some(false) {
            return None;
        }
        let baselines = self.baselines(id);
        let Some(coverage) = coverage else { return Some(Yardstick::Overall(baselines.share_of_rows(&job))) };
        let baselines = baselines.for_column();
        let peers =
            if self.rules().has(Rule::JudgedResults) { baselines.peers(&job) } else { baselines.peers_by(&job, false) };
        let knows_moves = self.rules().has(Rule::KnownShares);
        let moves = baselines.moves(&job, &peers, &coverage).filter(|_| knows_moves);
        let Peers { evidence, alike, others, span_lookups } = peers;
        let relative = |all: &[&Baseline]| {
            all.iter()
                .filter_map(|(it, _)| Some((window.start_unix_s - it.slot()?.1.start_unix_s, it.revision)))
                .collect()
        };
        let span_lookups = (span_lookups && !knows_moves).then_some(true);
        let (alike, others) = (relative(&alike), relative(&others));
        Some(Yardstick::ByKey { coverage, evidence, alike, others, span_lookups, moves })
    }

    /// After a scheduled job has committed.
    pub(crate) fn note_yardstick(&mut self, name: &str, window: Window, job: &Job) {
        let yardstick =
            job.committed().and_then(|it| it.yardstick.as_deref()).filter(|_| self.rules().has(Rule::JudgedResults));
        let Some(Yardstick::ByKey { alike, others, .. }) = yardstick else { return };
        for (earlier, _) in alike.iter().chain(others).map(|&it| Yardstick::edition(window, it)) {
            if self.slot(name, earlier).is_some_and(|it| it.last_judged < Some(window)) {
                self.series_mut(name).slots.get_or_default(earlier).last_judged = Some(window);
            }
        }
    }

    /// Those of the `expired` windows by which kept results are judged, or may yet be.
    pub(crate) fn judges_among(&self, name: &str, expired: &BTreeSet<Window>) -> BTreeSet<Window> {
        if !self.rules().has(Rule::JudgedResults) {
            return BTreeSet::new();
        }
        let slots = || expired.iter().rev().filter_map(|&window| Some((window, self.slot(name, window)?)));
        let has_keys = self.schedules.get(name).is_some_and(|it| it.schedule.coverage.is_some());
        let results = || slots().filter(|(_, slot)| has_keys && slot.result.is_some());
        let last_whole =
            results().find(|(_, slot)| slot.last_final.is_some_and(|it| self.jobs.at(it).pin.given_up.is_empty()));
        let named = slots().filter(|(_, slot)| slot.last_judged.is_some_and(|it| !self.has_expired(name, it)));
        let peaks = self.peak_windows(name).into_iter().filter(|it| has_keys && expired.contains(it));
        named.chain(results().take(BASELINE_WINDOWS)).chain(last_whole).map(|(window, _)| window).chain(peaks).collect()
    }

    /// Each result comes with whether its reader has it as provisional. A final one is then void, and its share is unknown.
    pub fn yardsticks(&self, table: &str, results: &[(Edition, bool)]) -> Option<Yardsticks> {
        let (name, mut counted) = (schedule_behind(table)?, BTreeSet::new());
        let of_result = |&(own @ (window, revision), is_provisional): &(Edition, bool)| {
            let job = self.jobs.at(self.slot(name, window)?.position_of(revision)?);
            let yardstick = job.committed()?.yardstick.clone().filter(|_| is_provisional == job.is_provisional())?;
            if let Yardstick::ByKey { alike, others, .. } = &*yardstick {
                job.output_bytes().filter(|&bytes| bytes <= COUNTED_BYTES_MAX)?;
                counted.extend(alike.iter().chain(others).map(|&it| Yardstick::edition(window, it)).chain([own]));
            }
            Some(*yardstick)
        };
        let runs = results.iter().map(of_result).dedup_with_count().collect();
        // A forced recovery may have lost one.
        let is_kept = |&(window, revision): &Edition| {
            self.stores_outputs_of(name, window)
                && self.slot(name, window).is_some_and(|it| it.position_of(revision).is_some())
        };
        let bundled = |(window, revision)| Bundled {
            window,
            revision,
            member: 0,
            is_provisional: false,
            dropped_columns: Vec::new(),
        };
        Some(Yardsticks { runs, bundles: self.bundles(name, counted.into_iter().filter(is_kept).map(bundled))? })
    }
}
