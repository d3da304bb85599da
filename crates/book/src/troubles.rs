//! What keeps a schedule's windows from having a right and final result, and will not pass without an operator.

use std::collections::BTreeMap;
use std::mem::discriminant;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_input::{Feed, Rule, Source};
use xorcast_model::{JobError, Window};

use crate::ranges::ALL_TIME;
use crate::{Gaps, Job, JobState, RankedSchedule, SCHEDULER, SincePin, State, schedule_behind, window_after};

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Trouble {
    #[n(0)]
    pub schedule: String,
    #[n(1)]
    pub window: Window,
    #[n(2)]
    pub kind: TroubleKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum TroubleKind {
    /// Its last job, which had the SQL of its result, if it has one.
    #[n(0)]
    Failed(#[n(0)] String),
    /// Its last job, which would have made it final.
    #[n(1)]
    Cancelled(#[n(0)] String),
    #[n(2)]
    ConflictingRows(#[n(0)] u64),
    /// A table or lookup version of its query has gone or changed.
    #[n(3)]
    QueryIsGone,
    /// A new result would lack rows that this one has.
    #[n(4)]
    InputIsGone,
    /// With the table's window that has none, which a leader of 0.8.0 does not say.
    #[n(5)]
    Sourceless(#[n(0)] String, #[n(1)] Option<Window>),
    #[n(6)]
    Expired(#[n(0)] Window),
    /// The source owes a window from before its first receipt.
    #[n(7)]
    Newcomer(#[n(0)] Source, #[n(1)] Window),
    /// Its result is void, and a new one would lack something else.
    #[n(8)]
    Void(#[n(0)] Box<Gaps>),
    #[n(20)]
    DoubtedLookup(#[n(0)] String),
    /// See [`State::is_schedule_outdated`].
    #[n(21)]
    Outdated,
    /// Its result was outdated by input that a forced recovery has lost.
    #[n(22)]
    LateInputIsLost,
    /// It is outdated, since a forced recovery has lost the making of this table.
    #[n(23)]
    TableIsLost(#[n(0)] String),
    /// A roll-up would read this schedule's result of that window, which is no longer kept.
    #[n(24)]
    ExpiredResult(#[n(0)] String, #[n(1)] Window),
    /// Its result is final with them, as it is from before cluster version 3.
    #[n(30)]
    EarlierConflicts(#[n(0)] u64),
}

type Feeds<'a> = BTreeMap<&'a String, BTreeMap<Source, Feed>>;

impl State {
    /// For each schedule, the first window with each kind of trouble. A source that is merely behind is in [`Self::feeds`].
    pub fn troubles(&self) -> Vec<Trouble> {
        let lost =
            |(name, window): (&String, _)| Trouble { schedule: name.clone(), window, kind: self.lost_change_of(name) };
        self.schedules.values().flat_map(|of| self.troubles_of(of)).chain(self.lost_schedules().map(lost)).collect()
    }

    fn troubles_of(&self, of: &RankedSchedule) -> Vec<Trouble> {
        let series = &self.series[&of.name];
        let sources =
            |table| self.feeds(table, Window { start_unix_s: 0 }).into_iter().map(|it| (it.source.clone(), it));
        let feeds = Feeds::from_iter(series.tables.iter().map(|table| (table, sources(table).collect())));
        let suspects = series.kept_slots_in(ALL_TIME).filter_map(|(window, slot)| {
            let result = slot.result.as_ref()?;
            let is_flawed = result.is_provisional || result.conflicting_rows.is_some();
            let is_flawed = is_flawed && self.can_be_mended(of, window);
            (is_flawed || !series.settled.contains(window)).then(|| (window, result.clone(), is_flawed))
        });
        let all = suspects.flat_map(|(window, summary, is_flawed)| {
            let result = self.jobs.at(summary.position);
            let is_earlier = self.rules().has(Rule::Conflicts) && result.pin.gaps.conflicting_rows.is_none();
            let kind = if is_earlier { TroubleKind::EarlierConflicts } else { TroubleKind::ConflictingRows };
            let conflicts = summary.conflicting_rows.filter(|_| is_flawed).map(kind);
            let kinds = conflicts.into_iter().chain(self.obstacle(of, window, &result, &feeds));
            kinds.map(move |kind| Trouble { schedule: of.name.clone(), window, kind })
        });
        let unsettled = series.unsettled_in(ALL_TIME);
        let without_result = unsettled.filter(|(_, slot)| slot.result.is_none()).filter_map(|(window, _)| {
            Some(Trouble { schedule: of.name.clone(), window, kind: self.obstacle_to_first_result(of, window)? })
        });
        let outdated =
            Trouble { schedule: of.name.clone(), window: of.schedule.from, kind: self.lost_change_of(&of.name) };
        let all = self.is_schedule_outdated(&of.name).then_some(outdated).into_iter().chain(all);
        let all = all.merge_by(without_result, |a, b| a.window < b.window);
        all.merge_by(self.missing_load(of), |a, b| a.window < b.window).unique_by(|it| discriminant(&it.kind)).collect()
    }

    fn lost_change_of(&self, schedule: &str) -> TroubleKind {
        self.lost_table_of(schedule).cloned().map_or(TroubleKind::Outdated, TroubleKind::TableIsLost)
    }

    /// Such a window has no job that could show it.
    fn missing_load(&self, of: &RankedSchedule) -> Option<Trouble> {
        of.schedule.tables.iter().find_map(|table| {
            let gap = self.input.gap_between_loads(table, of.schedule.from..ALL_TIME.end)?;
            let window = Window::containing(gap.start_unix_s, of.schedule.window_s);
            Some(Trouble { schedule: of.name.clone(), window, kind: TroubleKind::Sourceless(table.clone(), Some(gap)) })
        })
    }

    /// The scheduler tries again by itself after any other ending.
    fn obstacle_to_first_result(&self, of: &RankedSchedule, window: Window) -> Option<TroubleKind> {
        let last = self.revisions(&of.name, window).next()?;
        let kind = match &last.state {
            JobState::Failed(it) if matches!(it.error, JobError::Query(_)) => TroubleKind::Failed,
            JobState::Cancelled(it) if it.by.who != SCHEDULER => TroubleKind::Cancelled,
            _ => return None,
        };
        (self.has_present_query(of, &last) && !self.cannot_be_backfilled(of, window)).then(|| kind(last.id.clone()))
    }

    /// A result that is only short or doubtful is history once its readings have expired. A void one is not.
    fn can_be_mended(&self, of: &RankedSchedule, window: Window) -> bool {
        let own = window..window_after(window, of.schedule.window_s.into());
        self.series[&of.name].tables.iter().any(|table| {
            self.input.kept_windows(table, own.clone()).next().is_some() || self.input.is_lost(table, window)
        })
    }

    /// Why no final result will take this one's place.
    fn obstacle(&self, of: &RankedSchedule, window: Window, result: &Job, feeds: &Feeds) -> Option<TroubleKind> {
        let (last, can_run_again) = (self.revisions(&of.name, window).next()?, self.can_run_again(result));
        if matches!(last.state, JobState::Failed(_)) && last.sql == result.sql && !self.cannot_be_backfilled(of, window)
        {
            return Some(TroubleKind::Failed(last.id.clone()));
        }
        if self.is_stuck(of, window) {
            return Some(if can_run_again { TroubleKind::InputIsGone } else { TroubleKind::QueryIsGone });
        }
        let SincePin { is_void, later_rows, .. } = self.since_pin(result);
        if let Some(kind) = self.expired_result_below(result, is_void).filter(|_| is_void || later_rows > 0) {
            return Some(kind);
        }
        let lacks_kept_rows = later_rows > 0 && self.can_be_mended(of, window);
        if !is_void && !result.is_provisional() && !lacks_kept_rows {
            return (self.lacks_lost_input(result) && self.can_be_mended(of, window))
                .then_some(TroubleKind::LateInputIsLost);
        }
        let tables = result.pin.tables.keys().cloned().collect();
        let gaps = match can_run_again {
            true => self.gaps_in(&tables, &result.windows, result.pin.range.as_ref(), true),
            false => self.gaps_of_backfill(of, window),
        };
        if let Some(&expired) = gaps.expired.first() {
            let is_lost = result.pin.reads.keys().any(|table| self.input.is_lost(table, expired));
            let is_refilled_in_part = !result.pin.gaps.expired.is_empty() && self.can_be_mended(of, window);
            (is_void || is_lost || is_refilled_in_part || lacks_kept_rows).then_some(TroubleKind::Expired(expired))
        } else if let Some(table) = gaps.sourceless.first() {
            let mut read = self.windows_of(result, table).into_iter();
            let gap = read.find(|&it| self.input.wholeness(table, it, true).is_sourceless);
            Some(TroubleKind::Sourceless(table.clone(), gap))
        } else if let Some(table) = gaps.doubted_tables.iter().flatten().next() {
            // From then on, the table is named once for all its schedules.
            (!self.rules().has(Rule::ConfirmedTables)).then(|| TroubleKind::DoubtedLookup(table.clone()))
        } else if gaps.is_empty() {
            let was_given_up = matches!(&last.state, JobState::Cancelled(it) if it.by.who != SCHEDULER);
            was_given_up.then(|| TroubleKind::Cancelled(last.id.clone()))
        } else {
            // A roll-up follows the results below it, which have their own troubles.
            let is_unexplained = is_void && gaps.results.values().all(|it| it.provisional.is_empty());
            self.newcomer(&gaps, feeds).or_else(|| is_unexplained.then(|| TroubleKind::Void(Box::new(gaps))))
        }
    }

    /// As in [`Self::can_be_mended`], only a void result matters once the readings have gone too.
    fn expired_result_below(&self, roll_up: &Job, is_void: bool) -> Option<TroubleKind> {
        roll_up.pin.results.iter().filter(|_| self.rules().has(Rule::JudgedResults)).find_map(|(table, pinned)| {
            let below = schedule_behind(table)?;
            let &(window, _) = pinned.read.iter().find(|(window, _)| self.has_expired(below, *window))?;
            let has_readings = || roll_up.pin.range.as_ref().is_some_and(|it| self.has_readings_behind(below, it));
            (is_void || has_readings()).then(|| TroubleKind::ExpiredResult(below.to_owned(), window))
        })
    }

    /// Nothing is owed for the time before any source had begun.
    fn newcomer(&self, gaps: &Gaps, feeds: &Feeds) -> Option<TroubleKind> {
        gaps.shortfalls.iter().find_map(|it| {
            let (feeds, window) = (feeds.get(&it.table)?, self.input.window(&it.table, it.window));
            let (source, _) = it.sources.iter().find(|(source, shortfall)| {
                feeds.get(source).is_some_and(|feed| feed.is_before_its_time(it.window, shortfall))
            })?;
            let had_another =
                window.is_vouched_for || (window.has_files && !self.input.given_up(&it.table, it.window).is_empty());
            had_another.then(|| TroubleKind::Newcomer(source.clone(), it.window))
        })
    }
}
