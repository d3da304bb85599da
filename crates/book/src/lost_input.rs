//! Final results that late input had outdated in a lost history. Their windows' receipts agree with what is left, and no
//! job need have read that input, so only this shows that it is missing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_input::{Position, Rule};
use xorcast_model::{Digest, Window, cbor};

use crate::ranges::ALL_TIME;
use crate::series::Series;
use crate::{Caution, Command, Job, Standing, State, window_after};

/// Before cluster version 4, every box is sent a schedule's whole list, which has only the newest.
const RESULTS_MAX: usize = 4_000;
/// From then on it is sent the pages that have changed.
const PAGE_WINDOWS: i64 = 1_024;

/// A schedule's final results that were outdated at some position.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct OutdatedResults {
    #[n(0)]
    schedule: String,
    #[n(1)]
    at: Position,
    #[n(2)]
    pub revisions: BTreeMap<Window, u32>,
    /// The windows of which it tells, if not all.
    #[n(3)]
    page: Option<Range<Window>>,
    /// By their bounds, the pages that it has taken in, each with its position.
    #[n(4)]
    taken_pages: Option<BTreeMap<(Window, Window), Position>>,
}

impl OutdatedResults {
    pub(crate) fn subject_and_position(&self) -> (Digest, Position) {
        let subject = match &self.page {
            Some(page) => cbor::encode(&(&self.schedule, "outdated", page)),
            None => cbor::encode(&(&self.schedule, "outdated")),
        };
        (Digest::of(&subject), self.at)
    }

    fn known_at(&self, window: Window) -> Position {
        let pages = self.taken_pages.iter().flatten().filter(|&(&(start, end), _)| (start..end).contains(&window));
        pages.map(|(_, &at)| at).fold(self.at, Position::max)
    }

    /// They come in any order, and for each window the last holds. Gives the windows that it has news of.
    pub fn take_in(&mut self, other: Self) -> BTreeSet<Window> {
        let named = self.revisions.range(other.page.clone().unwrap_or(ALL_TIME)).chain(&other.revisions);
        let windows = BTreeSet::from_iter(named.map(|(&it, _)| it).filter(|&it| self.known_at(it) < other.at));
        for &window in &windows {
            match other.revisions.get(&window) {
                Some(&revision) => self.revisions.insert(window, revision),
                None => self.revisions.remove(&window),
            };
        }
        let at = match other.page {
            Some(page) => self.taken_pages.get_or_insert_default().entry((page.start, page.end)).or_default(),
            None => &mut self.at,
        };
        *at = other.at.max(*at);
        self.schedule = other.schedule;
        windows
    }
}

impl Series {
    fn page_of(&self, window: Window) -> Range<Window> {
        let length_s = PAGE_WINDOWS * i64::from(self.window_s.max(1));
        let start = window_after(window, -window.start_unix_s.rem_euclid(length_s));
        start..window_after(start, length_s)
    }

    fn was_judged_since(&self, position: Position) -> bool {
        let entries = self.feed.range(0..self.feed_entries).rev().map(|(_, entry)| *entry);
        entries.take_while(|it| it.at > position).any(|it| it.standing.is_some())
    }

    /// Newest first.
    fn outdated_in(&self, range: Range<Window>) -> impl Iterator<Item = (Window, u32)> {
        let slots = self.unsettled_in(range).rev().filter(|(_, slot)| slot.told == Standing::Outdated);
        slots
            .filter_map(|(window, slot)| Some((window, slot.result.as_ref().filter(|it| !it.is_provisional)?.revision)))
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
        self.series.iter().filter(|(_, it)| it.was_judged_since(position)).map(|(name, _)| name.clone()).collect()
    }

    /// What boxes must be sent that have `noted` this so far.
    pub fn news_of_outdated_results(&self, schedule: &str, noted: &OutdatedResults) -> Vec<OutdatedResults> {
        let Some(series) = self.series.get(schedule) else { return Vec::new() };
        if !self.rules().has(Rule::OrderedRecovery) {
            let whole = self.outdated_results(schedule, None);
            return Vec::from_iter((whole.revisions != noted.revisions).then_some(whole));
        }
        let now = BTreeMap::from_iter(series.outdated_in(ALL_TIME));
        let changed = now.keys().merge(noted.revisions.keys()).filter(|&it| now.get(it) != noted.revisions.get(it));
        changed.map(|&it| series.page_of(it)).dedup().map(|it| self.outdated_results(schedule, Some(it))).collect()
    }

    fn outdated_results(&self, schedule: &str, page: Option<Range<Window>>) -> OutdatedResults {
        let revisions = self.series[schedule].outdated_in(page.clone().unwrap_or(ALL_TIME)).take(RESULTS_MAX).collect();
        OutdatedResults { schedule: schedule.to_owned(), at: self.position, revisions, page, taken_pages: None }
    }

    /// By schedule, the pages with a final result that reads a window of this command's files. Roll-ups follow those.
    pub fn pages_reached_by(&self, command: &Command) -> Vec<(String, Range<Window>)> {
        let Command::Input(input) = command.change() else { return Vec::new() };
        let Some((table, windows)) = input.filled_windows().filter(|_| self.rules().has(Rule::OrderedRecovery)) else {
            return Vec::new();
        };
        let mut pages = Vec::new();
        for (name, runs) in self.readers_of(table, &windows) {
            let series = &self.series[&name];
            for mut run in runs {
                while let Some((window, _)) = series.slots_in(run.clone()).find(|(_, it)| it.last_final.is_some()) {
                    let page = series.page_of(window);
                    run.start = page.end.max(window_after(window, 1));
                    pages.push((name.clone(), page));
                }
            }
        }
        pages.dedup();
        pages
    }

    /// Unless it is as it was at the position at which it was last `noted`.
    pub fn page_of_outdated_results(
        &self,
        (schedule, page): (String, Range<Window>),
        noted: Option<Position>,
    ) -> Option<OutdatedResults> {
        let has_news = noted.is_none_or(|at| self.series[&schedule].was_judged_since(at));
        has_news.then(|| self.outdated_results(&schedule, Some(page)))
    }

    pub(crate) fn lacks_lost_input(&self, job: &Job) -> bool {
        let revision =
            |(name, window)| self.last_changes.as_ref()?.outdated_results.get::<str>(name)?.revisions.get(&window);
        job.slot().and_then(revision) == Some(&job.revision)
    }

    /// See [`crate::SincePin::has_uncounted_rows`].
    pub(crate) fn uncounted(&self, has_any: bool) -> Option<bool> {
        (has_any && self.rules().has(Rule::OrderedRecovery)).then_some(true)
    }

    pub(crate) fn recall_outdated(&mut self, lost: OutdatedResults) {
        let name = lost.schedule.clone();
        let mut known = self.last_changes.get_or_insert_default().outdated_results.remove(&name).unwrap_or_default();
        let windows = known.take_in(lost);
        // Results come back after the cautions.
        known.revisions.retain(|&window, revision| {
            !windows.contains(&window) || self.result(&name, window).is_none_or(|it| it.revision <= *revision)
        });
        self.last_changes.get_or_insert_default().outdated_results.insert(name.clone(), known);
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
