//! Which windows loads vouch for: those with their rows, and those of a time that a loader has stated. Any other may be
//! that of a file which never came.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_model::Window;

use crate::beginnings::FinalTimes;
use crate::debts::Debt;
use crate::source::{SourceFacts, Standing};
use crate::table::TableData;
use crate::times::{ALL_TIME, Times, common, time_of};
use crate::window::Voucher;
use crate::{Input, PAGE_ITEMS_MAX, Position, Refusal, Rule, Rules, Source, Verdict, changed, starts, window_after};

/// Past the present and the last loaded window. The word cannot be taken back, and would make the future final and empty.
const AHEAD_S_MAX: i64 = 86_400;
/// Whose results one command has judged anew: four years of quarter hours.
pub(crate) const TOUCHED_WINDOWS_MAX: usize = 140_000;

/// It outlives the windows' expiry.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Coverage {
    /// The windows with loaded rows. Rows that were written off were right, unlike those that were withdrawn.
    #[n(0)]
    pub loaded: Times,
    /// A loader has said that nothing is missing in them.
    #[n(1)]
    pub stated: Times,
    /// The gaps that an operator has given up, by the source that they named.
    #[n(2)]
    pub lost: BTreeMap<Source, Times>,
    #[n(3)]
    pub debts: Vec<Debt>,
    /// The last that a load has paid, by which to know that load again.
    #[n(4)]
    pub replaced: Vec<Debt>,
    /// Stretches between loaded windows in which a collector was out, less the windows that have had all receipts since.
    /// From version 4 on, like the rest.
    #[n(5)]
    outages: Option<Times>,
    /// Files from before this load may have paid debts without a note of it.
    #[n(6)]
    pub payers_noted_from: Option<Position>,
    /// They had a collector's rows and a final result before the first receipt, and so before they could be gaps.
    #[n(7)]
    pub collected: Option<Times>,
    #[n(8)]
    pub finals: Option<Vec<FinalTimes>>,
}

impl Coverage {
    fn vouches_for(&self, window: Window) -> bool {
        (self.loaded.contains(&window) || self.stated.contains(&window)) && self.owed_for(window).next().is_none()
    }

    /// The sources whose loads the window does without.
    fn given_up(&self, window: Window) -> impl Iterator<Item = &Source> {
        let gaps = self.lost.iter().filter(move |(_, times)| times.contains(&window) && !self.vouches_for(window));
        let debts = self.debts.iter().filter(move |it| it.lost.contains(&window));
        gaps.map(|(source, _)| source).chain(debts.map(|it| &it.source))
    }

    fn has_word_on(&self, window: Window) -> bool {
        let is_excused =
            || self.given_up(window).next().is_some() || self.collected.iter().any(|it| it.contains(&window));
        self.vouches_for(window) || (is_excused() && self.owed_for(window).next().is_none())
    }

    /// What has a word although it may have no rows.
    fn words(&self) -> impl Iterator<Item = &Times> {
        let lost = self.lost.values().chain(self.debts.iter().map(|it| &it.lost));
        [&self.stated].into_iter().chain(lost).chain(&self.collected)
    }

    fn hull(&self) -> Option<Range<Window>> {
        let debts = self.debts.iter().flat_map(|it| [&it.owed, &it.lost]);
        let hulls = [&self.loaded, &self.stated].into_iter().chain(debts).filter_map(Times::hull);
        hulls.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
    }

    /// The part of a range that has neither loaded rows nor a word.
    pub fn gaps(&self, range: Range<Window>) -> Times {
        let mut gaps = Times::from_iter([range.clone()]);
        self.words().chain([&self.loaded]).for_each(|it| gaps.take_out(it.within(range.clone())));
        gaps
    }
}

fn has_collected_before(facts: &SourceFacts, window: Window) -> bool {
    facts.receipts.is_some_and(|(first, _)| first < window)
}

impl TableData {
    pub fn has_had_loads(&self) -> bool {
        self.coverage.is_some() || self.has_had_older_loads()
    }

    pub fn coverage_mut(&mut self) -> &mut Coverage {
        self.coverage.get_or_insert_default()
    }

    pub fn is_owed_receipts(&self) -> bool {
        self.sources.values().any(SourceFacts::is_owed)
    }

    /// The time that needs a word on loads. Where sources owe receipts, it ends with their first: to excuse them for the
    /// time before says nothing of the loads.
    pub fn history(&self) -> Range<Window> {
        let Some(hull) = self.coverage.as_ref().and_then(|it| it.hull()) else { return ALL_TIME.start..ALL_TIME.start };
        hull.start..self.first_receipt().unwrap_or(hull.end)
    }

    /// Whether it lies in that time, or between loads that fill an outage of the collectors.
    fn needs_word_on_loads(&self, window: Window) -> bool {
        self.history().contains(&window)
            || self.coverage.iter().flat_map(|it| &it.outages).any(|it| it.contains(&window))
    }

    /// The times in a range that need such a word, and have none.
    fn gaps_in(&self, coverage: &Coverage, range: Range<Window>) -> Times {
        let outages = coverage.outages.iter().flat_map(|it| it.within(range.clone()));
        let mut gaps = coverage.gaps(common(&range, &self.history()));
        outages.for_each(|it| gaps.add(coverage.gaps(it).runs()));
        gaps
    }

    /// Call it once these times have been loaded, or emptied.
    pub fn note_outages_beside(&mut self, changed: &Times, now: Position) {
        let has_no_receipt = |run: &Range<Window>| {
            self.windows.range(run.clone()).flat_map(|it| it.1.vouchers.values()).all(|it| *it == Voucher::Operator)
        };
        let stretches = self.stretches_beside(changed);
        let found = stretches.runs().filter(|it| has_no_receipt(it) || self.is_awaited_throughout(it)).collect();
        // Earlier ones were gaps already.
        let collected = self.first_receipt().unwrap_or(ALL_TIME.end)..ALL_TIME.end;
        for run in self.add_outages(found).within(collected) {
            self.lost_covers.get_or_insert_default().insert((self.table.created_at, run.start), (run.end, now));
            self.touch([run]);
        }
    }

    fn never_expired_in(&self, run: Range<Window>) -> Times {
        let (mut times, window_s) = (Times::from_iter([run.clone()]), self.table.window_s);
        let expired = self.expiries.0.range(run).filter(|(_, it)| it.had_begun);
        times.take_out(expired.map(|(&window, _)| time_of(window, window_s)));
        times.take_out(self.expired_runs.iter().map(|(&first, &last)| first..time_of(last, window_s).end));
        times
    }

    /// Of loads that an earlier version took. The outages that were excused have had their final results.
    pub fn note_earlier_outages(&mut self) {
        let stretches = self.coverage.as_ref().map(|it| self.stretches_beside(&it.loaded)).unwrap_or_default();
        self.add_outages(stretches.runs().filter(|it| self.is_awaited_throughout(it)).collect());
    }

    pub fn has_unexamined_loads(&self) -> bool {
        self.coverage.as_ref().is_some_and(|it| it.outages.is_none() && !it.loaded.is_empty())
    }

    /// The unloaded times between loaded ones that touch these.
    fn stretches_beside(&self, times: &Times) -> Times {
        let Some(Coverage { loaded, .. }) = self.coverage.as_deref() else { return Times::default() };
        let around = |edge: Window| {
            Some(loaded.within(ALL_TIME.start..edge).next_back()?.end..loaded.within(edge..ALL_TIME.end).next()?.start)
        };
        times.runs().flat_map(|it| [it.start, it.end]).filter_map(around).collect()
    }

    /// Whether one collector owes all of a stretch, and the loaded windows at both its ends. Those are not final, so
    /// corrections on both sides of a box that was excused long ago make no gap.
    fn is_awaited_throughout(&self, stretch: &Range<Window>) -> bool {
        let ends = [window_after(stretch.start, -i64::from(self.table.window_s)), stretch.end];
        self.sources.iter().any(|(source, facts)| {
            facts.is_owed()
                && has_collected_before(facts, stretch.start)
                && ends.iter().all(|&it| self.voucher(source, it).is_none())
                && self.windows.range(stretch.clone()).all(|(_, it)| it.vouchers.get(source).is_none())
        })
    }

    /// Gives those that are new. An expired window's receipts are forgotten, and its result can never be run again.
    fn add_outages(&mut self, stretches: Times) -> Times {
        let mut found = Times::default();
        stretches.runs().for_each(|it| found.add(self.never_expired_in(it).runs()));
        let outages = self.coverage_mut().outages.get_or_insert_default();
        found.take_out(outages.runs());
        outages.add(found.runs());
        found
    }

    /// Call it once a receipt has been noted.
    pub fn end_outage_for(&mut self, window: Window) {
        let is_out = |(source, facts): (&Source, &SourceFacts)| {
            let was_owed = matches!(facts.standing, Standing::Stopped { owed_before } if window < owed_before);
            (facts.is_owed() || was_owed)
                && has_collected_before(facts, window)
                && self.voucher(source, window) != Some(Voucher::Receipt)
        };
        if self.coverage.iter().flat_map(|it| &it.outages).any(|it| it.contains(&window))
            && !self.sources.iter().any(is_out)
        {
            let time = time_of(window, self.table.window_s);
            self.coverage_mut().outages.iter_mut().for_each(|it| it.take_out([time.clone()]));
        }
    }

    pub fn is_loaded(&self, window: Window) -> bool {
        self.coverage.as_ref().map_or_else(|| self.seems_loaded(window), |it| it.vouches_for(window))
    }

    pub fn has_word_on_loads(&self, window: Window) -> bool {
        match &self.coverage {
            Some(coverage) => coverage.has_word_on(window),
            None => self.seems_loaded(window) || self.older_given_up_loaders(window).next().is_some(),
        }
    }

    pub fn given_up_loaders(&self, window: Window) -> impl Iterator<Item = &Source> {
        self.coverage.iter().flat_map(move |it| it.given_up(window)).chain(self.older_given_up_loaders(window))
    }

    /// For each word that gave up loads, a window of it in a range. It may have no record, and a query must still name the loss.
    pub fn windows_of_lost_loads(&self, range: Range<Window>) -> impl Iterator<Item = Window> {
        let range = self.first_window_from(range.start)..range.end;
        let first = move |coverage: &Coverage, lost: &Times, is_gap| {
            let mut times = Times::from_iter(lost.within(range.clone()));
            if is_gap {
                times.take_out(coverage.loaded.within(range.clone()).chain(coverage.stated.within(range.clone())));
            }
            times.first().map(|it| it.start)
        };
        let words = self.coverage.iter().flat_map(|it| {
            it.lost
                .values()
                .map(move |lost| (it, lost, true))
                .chain(it.debts.iter().map(move |debt| (it, &debt.lost, false)))
        });
        words.filter_map(move |(coverage, lost, is_gap)| first(coverage, lost, is_gap))
    }

    /// Whether loads, or an operator in their place, vouch for a window that no source owes.
    pub fn is_covered(&self, window: Window) -> bool {
        self.has_had_loads() && !self.is_owed_receipts() && self.has_word_on_loads(window)
    }

    pub fn lacks_load(&self, window: Window) -> bool {
        let is_left_to_loads = || match self.coverage {
            Some(_) => !self.is_owed_receipts() || self.needs_word_on_loads(window),
            None => self.seems_left_to_loads(window),
        };
        self.has_had_loads() && is_left_to_loads() && !self.has_word_on_loads(window)
    }

    pub fn is_sourceless(&self, window: Window, rules: Rules) -> bool {
        match (rules.has(Rule::LoadSpans), self.is_owed_receipts()) {
            (true, true) => self.lacks_load(window) && !self.is_expired(window),
            (true, false) => !self.is_covered(window),
            (false, is_owed) => !is_owed && !self.is_in_load_of_version_1(window),
        }
    }

    /// A loader's word that nothing is missing in the windows that lie wholly inside a span.
    pub fn vouch_for_span(&mut self, span: Range<Window>, unix_ms: i64, rules: Rules) -> Verdict {
        let window_s = self.table.window_s;
        let span = self.first_window_from(span.start)..Window::containing(span.end.start_unix_s, window_s);
        let last = self.windows.iter().rfind(|(_, it)| it.is_loaded).map_or(Window::EARLIEST, |it| *it.0);
        let present = window_after(last, window_s.into()).max(Window { start_unix_s: unix_ms / 1000 });
        if span.is_empty() {
            return Err(Refusal::Invalid("no whole window lies between these times".into()));
        } else if span.end > window_after(present, AHEAD_S_MAX) {
            return Err(Refusal::Invalid(format!("{} is over a day after both now and the last loaded row", span.end)));
        }
        if rules.has(Rule::LoadDebts) {
            self.coverage_mut().stated.add([span.clone()]);
            self.coverage_mut().pay_for(&span);
            self.touch([span]);
        } else {
            self.note_older_span(span);
        }
        changed(true)
    }

    /// An operator's word that a source's loads will not come: for one window, or for what is missing now `before` a time.
    pub fn give_up_loads(&mut self, source: &Source, only: Option<Window>, before: Window) -> bool {
        let window_s = self.table.window_s;
        let is_on_calendar = only.is_none_or(|it| it == Window::containing(it.start_unix_s, window_s));
        let Some(coverage) = self.coverage.as_ref().filter(|_| is_on_calendar) else { return false };
        let range = only.map_or(ALL_TIME.start..before, |it| time_of(it, window_s));
        let mut gaps = Times::default();
        if self.only_loads_come_from(source) {
            gaps = if only.is_some() { coverage.gaps(range.clone()) } else { self.gaps_in(coverage, range.clone()) };
            coverage.debts.iter().for_each(|it| gaps.take_out(it.owed.runs()));
        }
        // The same word excuses a collector, and must not mean two things.
        let collects = self.sources.get(source).is_some_and(|it| it.is_owed() || it.receipts.is_some());
        let mut given_up = self.coverage_mut().give_up_debts(|it| !collects && it.source == *source, &range);
        if !gaps.is_empty() {
            self.coverage_mut().lost.entry(source.clone()).or_default().add(gaps.runs());
            given_up.add(gaps.runs());
        }
        self.note_given_up(source, only, &given_up)
    }

    /// A window that was named gets its result at once. Gives whether there was anything.
    pub fn note_given_up(&mut self, source: &Source, only: Option<Window>, given_up: &Times) -> bool {
        if let Some(window) = only.filter(|it| !given_up.is_empty() && !self.windows.contains_key(it)) {
            self.renew(window, true);
            // It stands in for no receipt.
            if !self.sources.get(source).is_some_and(SourceFacts::is_owed) {
                self.window_mut(window).vouchers.insert(source.clone(), Voucher::Operator);
            }
        }
        self.touch(given_up.runs());
        !given_up.is_empty()
    }

    /// To excuse any other source gives up no gap between loads.
    pub fn only_loads_come_from(&self, source: &Source) -> bool {
        let facts = self.sources.get(source).filter(|_| source.node.is_none());
        facts.is_some_and(|it| it.own_files > 0 && !it.has_held_files && !it.is_owed())
    }

    pub fn first_window_from(&self, time: Window) -> Window {
        Window::containing(window_after(time, i64::from(self.table.window_s) - 1).start_unix_s, self.table.window_s)
    }

    /// Has the results of these times judged anew.
    pub fn touch(&mut self, times: impl IntoIterator<Item = Range<Window>>) {
        let window_s = self.table.window_s;
        let windows = times.into_iter().flat_map(|it| starts(it.start, it.end, &it, window_s));
        self.touched.extend(windows.take(TOUCHED_WINDOWS_MAX));
    }

    /// The newest window in a range that has a word on loads, though it may have no record. None precedes one that has expired.
    pub fn last_covered(&self, range: Range<Window>) -> Option<Window> {
        let Some(coverage) = self.coverage.as_ref() else { return self.last_seemingly_covered(range) };
        let first_kept = *self.windows.keys().next()?;
        let start = self.after_expired(first_kept).unwrap_or(coverage.hull()?.start);
        let newest = |times: &Times| {
            let runs = times.within(range.start.max(start)..range.end).rev();
            let mut windows = runs.flat_map(|it| starts(it.start, it.end, &it, self.table.window_s));
            windows.find(|&it| coverage.has_word_on(it) && !self.is_expired(it))
        };
        match self.is_owed_receipts() {
            // Its sources owe any other.
            true => coverage.finals.iter().flatten().filter_map(|it| newest(&it.times)).max(),
            false => coverage.words().filter_map(newest).max(),
        }
    }

    /// The start of the empty stretch that ends at this kept window, if an expired one lies before it.
    pub fn after_expired(&self, window: Window) -> Option<Window> {
        let expired = self.expiries.0.range(..window).rfind(|(_, expiry)| expiry.had_begun);
        expired.map(|(&it, _)| window_after(it, self.table.window_s.into()))
    }

    /// The times in a range that lack a load, or are in debt. What precedes expired windows is past mending.
    fn unloaded(&self, coverage: &Coverage, range: Range<Window>) -> Times {
        let range = self.first_window_from(range.start)..range.end;
        let start =
            self.windows.keys().next().map_or(ALL_TIME.end, |&it| self.after_expired(it).unwrap_or(range.start));
        let range = range.start.max(start)..range.end;
        let mut times = self.gaps_in(coverage, range.clone());
        coverage.debts.iter().for_each(|it| times.add(it.owed.within(range.clone())));
        times
    }

    /// The first window in a range that may be that of a file which never came, if a query need only say so. It stays
    /// one when its neighbours have expired.
    pub fn first_gap(&self, range: Range<Window>) -> Option<Window> {
        let Some(coverage) = &self.coverage else { return self.first_seeming_gap(range) };
        let gaps = self.gaps_in(coverage, self.first_window_from(range.start)..range.end);
        gaps.runs().map(|it| it.start).find(|&it| !self.is_in_debt(it))
    }
}

impl Input {
    /// Whether a window is a gap between loads, in a table that has a spool or has had a receipt.
    pub fn lacks_load_beside_collectors(&self, table: &str, window: Window) -> bool {
        let is_gap = |data: &TableData| data.needs_word_on_loads(window) && data.lacks_load(window);
        let is_own = |data: &TableData| data.first_window_from(window) == window && !data.is_in_debt(window);
        self.data(table).is_some_and(|it| it.expects_receipts() && is_gap(it) && is_own(it) && !it.is_expired(window))
    }

    /// The first window in a range that lies between loads and that nobody vouches for, or that is in debt.
    pub fn gap_between_loads(&self, table: &str, range: Range<Window>) -> Option<Window> {
        let data = self.fed_by_loads(table)?;
        match &data.coverage {
            Some(coverage) => data.unloaded(coverage, range).first().map(|it| it.start),
            None => data.first_seeming_gap_between_loads(range),
        }
    }

    /// All such stretches. The newest come first.
    pub fn gaps_of_loads(&self, table: &str) -> Vec<Range<Window>> {
        let Some(data) = self.fed_by_loads(table) else { return Vec::new() };
        let gaps = match &data.coverage {
            Some(coverage) => data.unloaded(coverage, ALL_TIME).runs().collect_vec(),
            None => data.seeming_gaps(),
        };
        gaps.into_iter().rev().take(PAGE_ITEMS_MAX).collect()
    }

    pub(crate) fn fed_by_loads(&self, table: &str) -> Option<&TableData> {
        self.data(table).filter(|it| self.rules.has(Rule::LoadSpans) && it.has_had_loads())
    }
}
