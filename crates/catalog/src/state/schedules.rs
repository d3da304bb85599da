//! Schedules: named queries that run after every window.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use xorcast_model::Window;
use xorcast_model::engine::OutputFormat;

use super::tables::TableData;
use super::{
    Applied, Command, JobOptions, PAGE_ITEMS_MAX, Position, Refusal, Stamp, State, Submission, Verdict, changed,
    check_name,
};

/// A backfill looks this far back from its end for windows that have expired.
const EXPIRED_WINDOWS_SEARCHED_MAX: usize = 100_000;

/// A named query that runs after every window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    pub sql: String,
    pub tables: BTreeSet<String>,
    pub format: OutputFormat,
    pub options: JobOptions,
    /// The first window that it covers, and the length of each.
    pub from: Window,
    pub window_s: u32,
    /// How long after a window's close it waits for receipts.
    pub grace_ms: u32,
    pub coverage: Option<Coverage>,
}

/// The columns of a schedule's output by which results are compared, to judge what one lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    pub key: String,
    /// The number of input rows behind a row of output.
    pub count: String,
}

/// Decides which of two schedules goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rank {
    pub priority: i32,
    pub made_at: Position,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankedSchedule {
    pub name: String,
    pub schedule: Schedule,
    pub rank: Rank,
}

/// What schedules have gained since [`Schedule`] was first stored. An older snapshot has the default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ScheduleBook {
    ranks: BTreeMap<String, Rank>,
    /// When each window's last backfill was asked for. It is 0 once the schedule has been removed.
    backfills: BTreeMap<String, BTreeMap<Window, Position>>,
    changed_at: Position,
}

/// A stored format: add variants at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ScheduleChange {
    /// Gives a rank to each schedule that 0.3.0 made. So does every other change.
    Adopt,
    /// Without a priority, a schedule keeps the one that it has.
    Set { name: String, schedule: Schedule, priority: Option<i32>, by: Stamp },
    /// Also cancels its running jobs and its backfills.
    Remove { name: String, by: Stamp },
    /// The next job of each of these windows takes the schedule's present SQL and the present lookup tables.
    Backfill { name: String, windows: BTreeSet<Window>, by: Stamp },
    /// Does nothing if a schedule has changed since the state at `seen`, from which the submission was worked out.
    Submit { submission: Submission, seen: Position },
}

/// The windows in the range of a backfill.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackfillPlan {
    pub windows: BTreeSet<Window>,
    /// Those of `windows` whose new result would be provisional now.
    pub provisional: BTreeSet<Window>,
    /// The newest thousand at most. They cannot run again.
    pub expired: BTreeSet<Window>,
}

impl State {
    pub fn schedules(&self) -> BTreeMap<String, Schedule> {
        self.schedules.clone()
    }

    /// In the order in which they go.
    pub fn ranked_schedules(&self) -> Vec<RankedSchedule> {
        let ranked = |(name, schedule): (&String, &Schedule)| RankedSchedule {
            name: name.clone(),
            schedule: schedule.clone(),
            rank: self.schedule_book.ranks.get(name).copied().unwrap_or_default(),
        };
        let mut schedules: Vec<_> = self.schedules.iter().map(ranked).collect();
        schedules.sort_by_key(|it| (Reverse(it.rank.priority), it.rank.made_at));
        schedules
    }

    pub fn has_unranked_schedules(&self) -> bool {
        self.schedules.keys().any(|name| !self.schedule_book.ranks.contains_key(name))
    }

    /// When a backfill of this window was last asked for.
    pub fn backfilled_at(&self, schedule: &str, window: Window) -> Option<Position> {
        self.schedule_book.backfills.get(schedule)?.get(&window).copied()
    }

    /// The windows with files or receipts for which a schedule may owe a job, newest first. They start before `before`.
    pub fn scheduled_windows(&self, name: &str, before: Window) -> Vec<Window> {
        let Some(schedule) = self.schedules.get(name) else { return Vec::new() };
        let mut windows = BTreeMap::<Window, bool>::new();
        for (table, data) in &self.tables {
            for window in begun_windows(data, Window::EARLIEST..before).rev().take(PAGE_ITEMS_MAX) {
                *windows.entry(window).or_default() |= schedule.tables.contains(table);
            }
        }
        // A window keeps the tables that its first result read.
        windows.retain(|&window, is_read| {
            window >= schedule.from && (*is_read || self.revisions(name, window).next().is_some())
        });
        let backfills = self.schedule_book.backfills.get(name).into_iter().flatten();
        windows.extend(backfills.filter(|(window, _)| self.has_window(**window)).map(|(&window, _)| (window, true)));
        windows.into_keys().rev().collect()
    }

    /// The rows that a table has in a window, and when a file was last added or withdrawn there.
    pub fn window_change(&self, table: &str, window: Window) -> Option<(u64, Position)> {
        let files = self.tables.get(table)?.windows.get(&window).filter(|files| files.changed_at > 0)?;
        Some((files.totals.rows, files.changed_at))
    }

    pub fn has_lookup_version(&self, table: &str, version: Position) -> bool {
        self.tables.get(table).is_some_and(|data| data.versions.contains_key(&version))
    }

    /// Of the windows that start from `from` and before `to`. `None` if there is no such schedule.
    pub fn backfill_plan(&self, name: &str, from: Window, to: Window) -> Option<BackfillPlan> {
        let Schedule { tables, window_s, .. } = self.schedules.get(name)?;
        let inputs = || tables.iter().filter_map(|table| self.tables.get(table));
        let has_expired = |window: &Window| inputs().any(|data| data.tombstones.has(*window));
        let listed = inputs().flat_map(|data| begun_windows(data, from..to));
        let windows: BTreeSet<_> = listed.filter(|window| !has_expired(window)).collect();
        let provisional = windows.iter().copied().filter(|&it| !self.gaps(tables, &[it].into()).is_empty()).collect();
        let before = |window: &Window| Some(Window::containing(window.start_unix_s.checked_sub(1)?, *window_s));
        let range = std::iter::successors(before(&to), before).take_while(|&window| window >= from);
        let expired = range.take(EXPIRED_WINDOWS_SEARCHED_MAX).filter(has_expired).take(PAGE_ITEMS_MAX).collect();
        Some(BackfillPlan { windows, provisional, expired })
    }

    fn has_window(&self, window: Window) -> bool {
        self.tables.values().any(|data| data.windows.contains_key(&window))
    }

    pub(super) fn change_schedules(&mut self, change: ScheduleChange) -> Verdict {
        let did_adopt = self.adopt_schedules();
        let (by, what) = match change {
            ScheduleChange::Adopt => return changed(did_adopt),
            ScheduleChange::Submit { seen, .. } if seen < self.schedule_book.changed_at => return changed(false),
            ScheduleChange::Submit { submission, .. } => return self.execute(Command::Submit(submission)),
            ScheduleChange::Set { name, schedule, priority, by } => {
                let applied = self.set_schedule(name.clone(), Some(schedule))?;
                let new = Rank { priority: 0, made_at: self.position };
                let rank = self.schedule_book.ranks.entry(name.clone()).or_insert(new);
                if applied == Applied::Unchanged && priority.is_none_or(|priority| priority == rank.priority) {
                    return changed(false);
                }
                rank.priority = priority.unwrap_or(rank.priority);
                (by, was_set(&name))
            }
            ScheduleChange::Remove { name, by } => {
                if self.schedules.remove(&name).is_none() {
                    return changed(false);
                }
                self.stop_schedule(&name, &by)?;
                (by, was_removed(&name))
            }
            ScheduleChange::Backfill { name, windows, by } => {
                let (Some(first), Some(last), true) =
                    (windows.first(), windows.last(), self.schedules.contains_key(&name))
                else {
                    return Err(Refusal::Invalid(format!("schedule {name:?} has nothing to backfill")));
                };
                let what = format!("backfilled schedule {name:?}, windows {first} to {last}");
                let mut backfills = self.schedule_book.backfills.remove(&name).unwrap_or_default();
                backfills.retain(|&window, _| self.has_window(window));
                backfills.extend(windows.into_iter().map(|window| (window, self.position)));
                self.schedule_book.backfills.insert(name, backfills);
                (by, what)
            }
        };
        self.schedule_book.changed_at = self.position;
        self.record(by, what);
        changed(true)
    }

    fn stop_schedule(&mut self, name: &str, by: &Stamp) -> Result<(), Refusal> {
        self.schedule_book.ranks.remove(name);
        if let Some(mut backfills) = self.schedule_book.backfills.remove(name) {
            backfills.retain(|&window, _| self.revisions(name, window).any(|job| job.output().is_some()));
            backfills.values_mut().for_each(|asked_at| *asked_at = 0);
            self.schedule_book.backfills.insert(name.to_owned(), backfills);
        }
        let running = self.running_jobs().filter(|job| job.schedule.as_deref() == Some(name));
        for job in Vec::from_iter(running.map(|job| job.id.clone())) {
            self.execute(Command::Cancel { job, by: by.clone() })?;
        }
        Ok(())
    }

    /// 0.3.0 did not note when a schedule was made. The earliest trace since it was last removed stands for that: its
    /// line in the audit trail or, where the trail has forgotten that, its first job.
    fn adopt_schedules(&mut self) -> bool {
        let unranked = self.schedules.keys().filter(|name| !self.schedule_book.ranks.contains_key(*name));
        let adopt = |name: &String| {
            let lines = |what: String| self.audit.iter().filter(move |it| it.what == what).map(|it| it.position);
            let removed_at = lines(was_removed(name)).next_back().unwrap_or(0);
            let jobs = self.jobs.of_schedule(name, super::results::LATEST).map(|job| job.pin.position);
            let made_at = lines(was_set(name)).chain(jobs).filter(|&at| at > removed_at).min().unwrap_or(0);
            (name.clone(), Rank { priority: 0, made_at })
        };
        let adopted: Vec<_> = unranked.map(adopt).collect();
        let did_adopt = !adopted.is_empty();
        self.schedule_book.ranks.extend(adopted);
        did_adopt
    }

    pub(super) fn set_schedule(&mut self, name: String, schedule: Option<Schedule>) -> Verdict {
        check_name("a schedule's name", &name)?;
        match schedule {
            Some(Schedule { window_s: 0, .. }) => Err(Refusal::Invalid("a window cannot last 0 seconds".into())),
            Some(schedule) => changed(self.schedules.insert(name, schedule.clone()) != Some(schedule)),
            None => changed(self.schedules.remove(&name).is_some()),
        }
    }
}

fn begun_windows(data: &TableData, Range { start, end }: Range<Window>) -> impl DoubleEndedIterator<Item = Window> {
    let windows = data.windows.range(start..end.max(start));
    windows
        .filter(|(window, files)| files.changed_at > 0 || data.ledger.has_receipt(**window))
        .map(|(&window, _)| window)
}

fn was_set(name: &str) -> String {
    format!("set schedule {name:?}")
}

fn was_removed(name: &str) -> String {
    format!("removed schedule {name:?}")
}
