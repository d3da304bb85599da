//! Follows a change of input to the results that it reaches, and tells of those in each schedule's feed.
//!
//! Whether a result is current is always worked out, by `staleness`. This only keeps track of where that need not be done.
//! So an entry that reaches many results can leave most of them to later entries: only the feed waits for those.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_input::{Rule, Touched};
use xorcast_model::{Digest, Window, cbor};

use crate::command::{Verdict, changed};
use crate::ranges::{ALL_TIME, LATEST};
use crate::result_tables::results_table;
use crate::series::{Entry, Series};
use crate::staleness::Comparison;
use crate::{Job, PAGE_ITEMS_MAX, Refusal, Standing, State, schedule_behind, window_after};

/// Input may be touched and stay the same. So each commit also looks at this many of its schedule's unsettled windows.
const TIDIED_PER_COMMIT: usize = 2;
/// One entry reviews results of this weight, and leaves the rest to later ones: 1,800 of a single window, or 45 that look
/// back over four weeks of quarter hours.
const ALLOWANCE: usize = 1 << 17;

/// A place in one schedule's feed. The default is its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Cursor {
    #[n(0)]
    entries: u64,
    /// Of the last of them, which tells this feed from any other, and from one that a forced recovery gave up.
    #[n(1)]
    check: u64,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Change {
    #[n(0)]
    pub job_id: String,
    #[n(1)]
    pub window: Window,
    #[n(2)]
    pub is_provisional: bool,
    #[n(3)]
    pub committed_unix_ms: i64,
    /// `None` for its commit, and otherwise how it has come to stand since.
    #[n(4)]
    pub standing: Option<Standing>,
    /// After it. A leader of release 0.6.0 gives neither this nor the next.
    #[n(5)]
    pub cursor: Option<Cursor>,
    /// Whether an earlier job of its window has committed.
    #[n(6)]
    pub is_revision: Option<bool>,
    /// It only tells that a table has become unconfirmed or been confirmed, and the result was current before that.
    #[n(7)]
    pub is_of_confirmation: Option<bool>,
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Changes {
    #[n(0)]
    pub changes: Vec<Change>,
    /// After the last of them.
    #[n(1)]
    pub cursor: Cursor,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.entries, self.check)
    }
}

impl FromStr for Cursor {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = |(entries, check): (&str, &str)| {
            Some(Self { entries: entries.parse().ok()?, check: u64::from_str_radix(check, 16).ok()? })
        };
        text.split_once('-').and_then(parse).ok_or_else(|| format!("{text:?} is not a cursor"))
    }
}

/// Which results to compare with their input again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Review {
    /// Files come by the thousand, and only the first makes a result outdated. One that cannot run again may become void.
    Current,
    All,
}

/// Some windows of a schedule that a change has reached.
struct Reached {
    name: String,
    windows: BTreeSet<Window>,
    /// Their places in [`Spread::reached`].
    readers: Vec<usize>,
}

/// All that a change reaches. What many paths lead to is there once.
#[derive(Default)]
struct Spread {
    reached: Vec<Reached>,
    /// By name, windows and `circling`.
    indexes: BTreeMap<(String, BTreeSet<Window>, Vec<String>), usize>,
    /// Two schedules that have changed places have each read the other. These are such ones on the way here.
    circling: Vec<String>,
}

/// The reviews after one change.
struct Round {
    review: Review,
    done: BTreeSet<(usize, Review)>,
    /// By query, whether it can run again.
    can_follow: BTreeMap<Digest, bool>,
}

enum News {
    Told(Standing),
    /// It may turn out to be anything, so its readers are reviewed too.
    PutOff,
}

impl State {
    /// What follows the cursor in a schedule's feed, oldest first. `None` if there never was such a schedule.
    pub fn changes(&self, schedule: &str, after: Cursor, limit: usize) -> Result<Option<Changes>, Refusal> {
        let Some(series) = self.series.get(schedule) else { return Ok(None) };
        let first = usize::try_from(after.entries)
            .ok()
            .filter(|&it| it <= series.feed_entries && self.cursor(series, it) == after);
        let first = first.ok_or_else(|| {
            Refusal::Invalid(format!("cursor {after} is not one of schedule {schedule:?}, or went in a forced recovery: start again without a cursor"))
        })?;
        let end = series.feed_entries.min(first + limit.min(PAGE_ITEMS_MAX));
        let change = |index: usize, Entry { job: position, standing, is_of_confirmation, .. }| {
            let job = self.jobs.at(position);
            let (window, committed_unix_ms) = (job.slot()?.1, job.committed()?.unix_ms);
            let is_earlier_result =
                |&(_, other): &(_, _)| other < position && self.jobs.at(other).committed().is_some();
            Some(Change {
                cursor: Some(self.cursor(series, index + 1)),
                is_revision: Some(series.slot(window).jobs.iter().any(is_earlier_result)),
                job_id: job.id.clone(),
                window,
                is_provisional: job.is_provisional(),
                committed_unix_ms,
                standing,
                is_of_confirmation,
            })
        };
        let changes = series.feed.range(first..end).filter_map(|(index, entry)| change(index, *entry)).collect();
        Ok(Some(Changes { changes, cursor: self.cursor(series, end) }))
    }

    /// Whether the feed no longer ends at this cursor.
    pub fn has_changes(&self, schedule: &str, after: Cursor) -> bool {
        self.series.get(schedule).map_or(0, |series| series.feed_entries as u64) != after.entries
    }

    fn cursor(&self, series: &Series, entries: usize) -> Cursor {
        let Some(last) = entries.checked_sub(1).and_then(|index| series.feed.get(&index).map(|it| *it)) else {
            return Cursor::default();
        };
        let job = self.jobs.at(last.job);
        let digest = Digest::of(&cbor::encode(&(last, &job.id, job.submitted.unix_ms)));
        Cursor { entries: entries as u64, check: u128::from_le_bytes(digest.0) as u64 }
    }

    pub(crate) fn note_touched(&mut self, touched: Touched, review: Review) {
        // A roll-up is compared with the help of what has settled, so all is unsettled first.
        let (mut spread, mut first) = (Spread::default(), Vec::new());
        for (table, windows) in &touched {
            first.extend(self.unsettle_readers(table, windows, &mut spread));
        }
        if !first.is_empty() {
            let mut round = Round { review, done: BTreeSet::new(), can_follow: BTreeMap::new() };
            self.with_findings(|state| state.review_reached(&first, &spread.reached, &mut round));
        }
    }

    /// Each before its readers. Many paths may lead to one, and it comes again only once the review has widened.
    fn review_reached(&mut self, indexes: &[usize], all: &[Reached], round: &mut Round) {
        for &index in indexes {
            if round.done.insert((index, round.review)) {
                let Reached { name, windows, readers } = &all[index];
                windows.iter().for_each(|&window| self.review_if_due(name, window, round));
                self.review_reached(readers, all, round);
            }
        }
    }

    fn review_if_due(&mut self, name: &str, window: Window, Round { review, can_follow, .. }: &mut Round) {
        self.look_for_lost_input(name, window);
        let slot = self.series[name].slot(window);
        let mut is_stranded = || {
            slot.result.as_ref().is_some_and(|result| {
                !*can_follow.entry(result.query).or_insert_with(|| self.can_run_again(&self.jobs.at(result.position)))
            })
        };
        // No commit follows when a load vouches for an empty window again.
        let may_revive = self.rules().has(Rule::JudgedResults)
            && slot.told == Standing::Void
            && slot.result.as_ref().is_some_and(|it| it.rows == 0);
        let is_due = *review == Review::All || slot.told == Standing::Current || may_revive || is_stranded();
        drop(slot);
        if is_due && matches!(self.review_or_put_off(name, window), Some(News::Told(Standing::Void) | News::PutOff)) {
            *review = Review::All;
        }
    }

    pub(crate) fn note_commit(&mut self, name: &str, window: Window, job: &Job) {
        if self.choose_result(name, window, job) {
            self.forget_findings_on(job);
            let (at, series) = (self.position, self.series_mut(name));
            let slot = series.slot_mut(window);
            (slot.told, slot.told_before_doubt) = (Standing::Current, None);
            if let Some(job) = slot.result.as_ref().map(|result| result.position) {
                series.tell(Entry { at, job, standing: None, is_of_confirmation: None });
            }
            self.note_touched([(results_table(name), [window].into())].into(), Review::Current);
        }
        let series = &self.series[name];
        let next = series.tidied_to.map_or(Window::EARLIEST, |it| window_after(it, 1));
        let in_turn = series.unsettled_in(next..LATEST).map(|(window, _)| window).take(TIDIED_PER_COMMIT).collect_vec();
        self.series_mut(name).tidied_to = in_turn.get(TIDIED_PER_COMMIT - 1).copied();
        self.review(name, in_turn.into_iter().chain([window]).collect());
    }

    /// After something has come or gone that their queries may refer to. A roll-up that cannot follow a revision is void.
    pub(crate) fn review_roll_ups(&mut self) {
        for (name, series) in
            self.series.clone().iter().filter(|(_, it)| it.tables.iter().any(|table| schedule_behind(table).is_some()))
        {
            let behind = series.unsettled_in(ALL_TIME).filter(|(_, slot)| slot.told != Standing::Current);
            self.review(name, behind.map(|(window, _)| window).collect());
        }
    }

    /// Compares every unsettled result with its input.
    pub fn settle_all(&mut self) {
        for (name, series) in self.series.clone().iter() {
            self.review(name, series.unsettled_in(ALL_TIME).map(|(window, _)| window).collect());
        }
    }

    /// By schedule, the runs of windows whose jobs may have read these of a table.
    pub(crate) fn readers_of(&self, table: &str, windows: &BTreeSet<Window>) -> Vec<(String, Vec<Range<Window>>)> {
        let runs = |series: &Series| {
            let each = windows.iter().map(|&window| series.readers(window..window_after(window, 1)));
            each.coalesce(|a, b| if b.start <= a.end { Ok(a.start..b.end) } else { Err((a, b)) }).collect()
        };
        self.series
            .iter()
            .filter(|(_, series)| series.tables.contains(table))
            .map(|(name, series)| (name.clone(), runs(series)))
            .collect()
    }

    /// Gives the places in `spread` of the results that read these windows themselves.
    fn unsettle_readers(&mut self, table: &str, windows: &BTreeSet<Window>, spread: &mut Spread) -> Vec<usize> {
        let mut indexes = Vec::new();
        for (name, runs) in self.readers_of(table, windows) {
            let slots = runs.iter().flat_map(|run| self.series[&name].slots_in(run.clone()));
            let slots =
                slots.filter(|(_, it)| it.result.is_some() || (it.lost_revision > 0 && self.may_lack_results()));
            let own = BTreeSet::from_iter(slots.map(|(window, _)| window));
            if own.is_empty() || spread.circling.contains(&name) {
                continue;
            }
            let series = self.series_mut(&name);
            runs.into_iter().for_each(|run| series.settled.remove(run));
            let key = (name, own, spread.circling.clone());
            if !spread.indexes.contains_key(&key) {
                let (name, windows, circling) = key.clone();
                spread.circling.extend(self.schedules_below(&name).contains(&*name).then(|| name.clone()));
                let readers = self.unsettle_readers(&results_table(&name), &windows, spread);
                spread.circling = circling;
                spread.indexes.insert(key.clone(), spread.reached.len());
                spread.reached.push(Reached { name, windows, readers });
            }
            indexes.push(spread.indexes[&key]);
        }
        indexes
    }

    pub(crate) fn review(&mut self, name: &str, mut windows: BTreeSet<Window>) {
        self.with_findings(|state| {
            windows.retain(|&window| state.review_or_put_off(name, window).is_some());
            state.note_touched([(results_table(name), windows)].into(), Review::All);
        });
    }

    /// The reviews that `work` sets off share one allowance.
    pub(crate) fn as_one_entry<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        self.allowance = self.rules().has(Rule::BoundedEntries).then_some(ALLOWANCE);
        let answer = work(self);
        self.allowance = None;
        answer
    }

    /// Whether [`crate::Command::Review`] has anything to do.
    pub fn has_unreviewed_results(&self) -> bool {
        self.series.values().any(|it| it.unreviewed.is_some() || it.retells_before.is_some())
    }

    /// Their readers were put off with them, so nothing spreads from here.
    pub(crate) fn resume_reviews(&mut self) -> Verdict {
        let names = self.series.iter().filter(|(_, it)| it.unreviewed.is_some()).map(|(name, _)| name.clone());
        let names = names.sorted_by_cached_key(|name| self.weight_of_a_result(name));
        let has_any = self.has_unreviewed_results();
        self.with_findings(|state| {
            for name in names {
                while state.allowance != Some(0)
                    && let Some(window) = state.series_mut(&name).take_unreviewed()
                {
                    state.review_or_put_off(&name, window);
                }
            }
        });
        self.resume_retelling();
        changed(has_any)
    }

    fn review_or_put_off(&mut self, name: &str, window: Window) -> Option<News> {
        if self.allowance == Some(0) {
            self.slot(name, window)?.result.as_ref()?;
            let series = self.series_mut(name);
            series.settled.remove(window..window_after(window, 1));
            series.put_off_review(window);
            return Some(News::PutOff);
        }
        self.allowance = self.allowance.map(|left| left.saturating_sub(self.weight_of_a_result(name)));
        self.review_one(name, window).map(News::Told)
    }

    /// Gives what it added to the feed.
    fn review_one(&mut self, name: &str, window: Window) -> Option<Standing> {
        let result = self.result(name, window)?.into_owned();
        let standing = Standing::from(Comparison::new(self).filed(&result).since);
        let is_settled = standing == Standing::Current && self.needs_no_other(name, window, &result);
        let is_news = self.tell_standing(name, window, &result, standing);
        let series = self.series_mut(name);
        series.slot_mut(window);
        if is_settled {
            series.settle(window);
        }
        is_news.then_some(standing)
    }

    /// Of a current result, until its input is touched. A provisional one may become final without that, as when a source
    /// is stopped, unless it reads only results or some of its readings have expired.
    fn needs_no_other(&self, name: &str, window: Window, result: &Job) -> bool {
        let (slot, readings) = (self.series[name].slot(window), &result.pin.reads);
        let has_expired = || readings.keys().any(|table| self.input.window(table, result.span().start).is_expired);
        // A void result below may have become good again, with no new revision.
        let could_be_final = || {
            let tables = result.pin.tables.keys().cloned().collect();
            self.rules().has(Rule::JudgedResults)
                && self.gaps_in(&tables, &result.windows, result.pin.range.as_ref(), true).is_empty()
        };
        let was_in_doubt = result.pin.gaps.doubted_tables.is_some() && self.rules().has(Rule::OrderedRecovery);
        slot.jobs.last().is_some_and(|&(_, last)| last == result.pin.position)
            && slot.backfilled_at < Some(result.pin.position)
            && (!result.is_provisional()
                || has_expired()
                || (readings.is_empty()
                    && !result.pin.gaps.leaves_out_more_than(&Default::default())
                    && !was_in_doubt
                    && !could_be_final()))
    }
}
