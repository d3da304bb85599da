//! Schedules: named queries that run after every window.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::Window;
use xorcast_model::engine::{OutputFormat, RESULTS_PREFIX};

use super::{
    Applied, Command, Job, JobOptions, Position, Refusal, Rules, Stamp, State, Submission, Verdict, changed,
    check_name, schedule_behind, window_after,
};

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
    pub reach: Reach,
}

/// What a schedule's jobs read, if that is not just one window of its tables.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    pub lookback_s: u32,
    /// The length of its tables' shortest windows, if that is not the schedule's.
    pub step_s: Option<u32>,
    /// The columns of each table of results, as they were when the schedule was set.
    pub results: BTreeMap<String, Vec<String>>,
}

/// What schedules have gained since [`Schedule`] was first stored. An older snapshot has the default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ScheduleBook {
    ranks: BTreeMap<String, Rank>,
    /// When each window's last backfill was asked for. It is 0 once the schedule has been removed.
    pub(super) backfills: BTreeMap<String, BTreeMap<Window, Position>>,
    changed_at: Position,
    reaches: BTreeMap<String, Reach>,
    /// When each window last got a result, for the schedules whose results another has ever read.
    pub revised_at: BTreeMap<String, BTreeMap<Window, Position>>,
}

/// A stored format: add variants at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ScheduleChange {
    /// Gives a rank to each schedule that 0.3.0 made. So does every other change.
    Adopt,
    /// Without a priority, a schedule keeps the one that it has. `columns` are those of its table of results.
    Set { name: String, schedule: Schedule, priority: Option<i32>, reach: Reach, columns: Vec<String>, by: Stamp },
    /// Also cancels its running jobs and its backfills.
    Remove { name: String, by: Stamp },
    /// The next job of each of these windows takes the schedule's present SQL and the present lookup tables.
    Backfill { name: String, windows: BTreeSet<Window>, by: Stamp },
    /// Does nothing if a schedule has changed since the state at `seen`, from which the submission was worked out.
    Submit { submission: Submission, seen: Position },
}

impl State {
    /// In the order in which they go.
    pub fn ranked_schedules(&self) -> Vec<RankedSchedule> {
        let ranked = |(name, schedule): (&String, &Schedule)| RankedSchedule {
            name: name.clone(),
            schedule: schedule.clone(),
            rank: self.schedule_book.ranks.get(name).copied().unwrap_or_default(),
            reach: self.schedule_book.reaches.get(name).cloned().unwrap_or_default(),
        };
        let mut schedules: Vec<_> = self.schedules.iter().map(ranked).collect();
        schedules.sort_by_key(|it| (Reverse(it.rank.priority), it.rank.made_at));
        schedules
    }

    pub fn has_unranked_schedules(&self) -> bool {
        self.schedules.keys().any(|name| !self.schedule_book.ranks.contains_key(name))
    }

    /// No earlier window of the schedule has input any more.
    fn oldest_window(&self, of: &RankedSchedule) -> Window {
        let oldest = self.tables.values().filter_map(|data| data.windows.keys().next()).min();
        let oldest = oldest.filter(|_| of.reach.results.is_empty());
        oldest.map_or(Window::EARLIEST, |&window| window_after(window, -i64::from(of.schedule.window_s)))
    }

    pub fn has_lookup_version(&self, table: &str, version: Position) -> bool {
        self.tables.get(table).is_some_and(|data| data.versions.contains_key(&version))
    }

    pub(super) fn lookback_s(&self, name: &str) -> u32 {
        self.schedule_book.reaches.get(name).map_or(0, |reach| reach.lookback_s)
    }

    fn ranked_schedule(&self, name: &str) -> Option<RankedSchedule> {
        self.ranked_schedules().into_iter().find(|it| it.name == name)
    }

    pub(super) fn note_result(&mut self, job: &Job) {
        let revised_at = job.schedule.as_ref().and_then(|name| self.schedule_book.revised_at.get_mut(name));
        revised_at.into_iter().for_each(|it| it.extend(job.windows.last().map(|&window| (window, self.position))));
    }

    /// The schedules that read this one's results, each with the columns that it was planned on.
    pub(super) fn readers(&self, name: &str) -> impl Iterator<Item = (&String, &Vec<String>)> {
        let table = format!("{RESULTS_PREFIX}{name}");
        self.schedule_book.reaches.iter().filter_map(move |(reader, reach)| Some((reader, reach.results.get(&table)?)))
    }

    /// A schedule reads only the results of those made before it, so no revision can lead back to its own cause.
    fn check_fit(&self, name: &str, schedule: &Schedule, reach: &Reach, columns: &[String]) -> Result<(), Refusal> {
        let (ranks, earlier) = (&self.schedule_book.ranks, self.ranked_schedule(name));
        let made_at = |name: &str| ranks.get(name).map_or(self.position, |rank| rank.made_at);
        let refuse = |reason: String| Err(Refusal::Invalid(reason));
        if let Some(later) =
            reach.results.keys().filter_map(|it| schedule_behind(it)).find(|it| made_at(it) >= made_at(name))
        {
            return refuse(format!(
                "schedule {name:?} can read only schedules that were made before it, and {later:?} was not"
            ));
        }
        self.check_makes_no_circle(name, reach)?;
        let changes_length = earlier.as_ref().is_some_and(|it| it.schedule.window_s != schedule.window_s);
        for (reader, needed) in self.readers(name) {
            let lost = needed.iter().find(|column| !columns.contains(column)).map(|column| format!("column {column}"));
            if let Some(what) = lost.or(changes_length.then(|| "length of its windows".to_owned())) {
                return refuse(format!("schedule {reader:?} reads the results of {name:?}, and needs the {what}"));
            }
        }
        // The jobs of a window are its revisions, and each would cover another time.
        let ranged = self.jobs.of_schedule(name, super::results::LATEST).next().and_then(|job| {
            let length_s = job.pin.range.as_ref()?.end.start_unix_s - job.windows.last()?.start_unix_s;
            Some(length_s != i64::from(schedule.window_s))
        });
        let has_run = self.windows_run(name).next().is_some();
        let is_other =
            match earlier.map(|it| it.schedule.window_s).or(self.additions.removed_lengths_s.get(name).copied()) {
                Some(length_s) if self.follows(Rules::Second) => length_s != schedule.window_s,
                Some(_) => reach.step_s.is_some() && changes_length,
                None => {
                    reach.step_s.is_some() || (self.follows(Rules::Second) && self.has_shorter_windows(name, schedule))
                }
            };
        if ranged.unwrap_or(has_run && is_other) {
            return refuse(format!("schedule {name:?} has results for windows of another length: use a new name"));
        }
        Ok(())
    }

    fn check_makes_no_circle(&self, name: &str, reach: &Reach) -> Result<(), Refusal> {
        self.reader_behind(reach.results.keys(), name).map_or(Ok(()), |reader| {
            Err(Refusal::Invalid(format!(
                "windows of schedule {reader:?} still read the results of {name:?}, so each would revise the other: \
                 backfill {reader:?}, or use a new name"
            )))
        })
    }

    /// For a schedule that an earlier release removed, and of which only the jobs are left.
    fn has_shorter_windows(&self, name: &str, schedule: &Schedule) -> bool {
        let starts = self.jobs.slots(name, Window::EARLIEST..super::results::LATEST).map(|(it, _)| it.start_unix_s);
        starts.dedup().tuple_windows().any(|(a, b)| b.abs_diff(a) < schedule.window_s.into())
    }

    fn set_reach(&mut self, name: &str, reach: Reach) -> bool {
        for source in reach.results.keys().filter_map(|table| schedule_behind(table)) {
            let committed = self.jobs.of_schedule(source, super::results::LATEST).filter(|job| job.output().is_some());
            let windows = || committed.filter_map(|job| Some((*job.windows.last()?, self.position))).collect();
            self.schedule_book.revised_at.entry(source.to_owned()).or_insert_with(windows);
        }
        self.note_results_read(name, reach.results.keys());
        self.schedule_book.reaches.insert(name.to_owned(), reach.clone()).unwrap_or_default() != reach
    }

    pub(super) fn change_schedules(&mut self, change: ScheduleChange) -> Verdict {
        let did_adopt = self.adopt_schedules();
        let (by, what) = match change {
            ScheduleChange::Adopt => return changed(did_adopt),
            ScheduleChange::Submit { seen, .. } if seen < self.schedule_book.changed_at => return changed(false),
            ScheduleChange::Submit { submission, .. } => return self.execute(Command::Submit(submission)),
            ScheduleChange::Set { name, schedule, priority, reach, columns, by } => {
                self.check_fit(&name, &schedule, &reach, &columns)?;
                let applied = self.set_schedule(name.clone(), Some(schedule))?;
                let is_same = !self.set_reach(&name, reach) && applied == Applied::Unchanged;
                let new = Rank { priority: 0, made_at: self.position };
                let rank = self.schedule_book.ranks.entry(name.clone()).or_insert(new);
                if is_same && priority.is_none_or(|priority| priority == rank.priority) {
                    return changed(false);
                }
                rank.priority = priority.unwrap_or(rank.priority);
                (by, was_set(&name))
            }
            ScheduleChange::Remove { name, by } => {
                if let Some((reader, _)) = self.readers(&name).next() {
                    return Err(Refusal::Invalid(format!("schedule {reader:?} reads the results of {name:?}")));
                }
                let Some(removed) = self.schedules.remove(&name) else { return changed(false) };
                if self.follows(Rules::Second) && self.windows_run(&name).next().is_some() {
                    self.additions.removed_lengths_s.insert(name.clone(), removed.window_s);
                }
                self.stop_schedule(&name, &by)?;
                (by, was_removed(&name))
            }
            ScheduleChange::Backfill { name, windows, by } => {
                let (Some(first), Some(last), Some(of)) =
                    (windows.first(), windows.last(), self.ranked_schedule(&name))
                else {
                    return Err(Refusal::Invalid(format!("schedule {name:?} has nothing to backfill")));
                };
                self.check_makes_no_circle(&name, &of.reach)?;
                let what = format!("{}, windows {first} to {last}", was_backfilled(&name));
                let mut backfills = self.schedule_book.backfills.remove(&name).unwrap_or_default();
                backfills = backfills.split_off(&self.oldest_window(&of));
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
        self.schedule_book.reaches.remove(name);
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

pub(super) fn was_set(name: &str) -> String {
    format!("set schedule {name:?}")
}

pub(super) fn was_backfilled(name: &str) -> String {
    format!("backfilled schedule {name:?}")
}

pub(super) fn was_removed(name: &str) -> String {
    format!("removed schedule {name:?}")
}
