//! Setting, removing and backfilling schedules.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use xorcast_input::Stamp;
use xorcast_model::Window;

use crate::command::{Verdict, changed, check_name};
use crate::ranges::ALL_TIME;
use crate::requests::Subject;
use crate::result_tables::results_table;
use crate::{
    Cancelled, JobState, Rank, RankedSchedule, Reach, Refusal, Schedule, ScheduleChange, State, schedule_behind,
};

impl State {
    pub fn schedules(&self) -> BTreeMap<String, Schedule> {
        self.schedules.values().map(|it| (it.name.clone(), it.schedule.clone())).collect()
    }

    pub fn schedule(&self, name: &str) -> Option<&RankedSchedule> {
        self.schedules.get(name)
    }

    /// In the order in which they go.
    pub fn ranked_schedules(&self) -> Vec<RankedSchedule> {
        let mut schedules = Vec::from_iter(self.schedules.values().cloned());
        schedules.sort_by_key(|it| (Reverse(it.rank.priority), it.rank.made_at));
        schedules
    }

    /// The schedules that read this one's results, each with the columns that it was planned on.
    pub(crate) fn readers(&self, name: &str) -> impl Iterator<Item = (&String, &Vec<String>)> {
        let table = results_table(name);
        self.schedules.iter().filter_map(move |(reader, it)| Some((reader, it.reach.results.get(&table)?)))
    }

    /// A setting that a forced recovery repeats comes with the rank that it gave.
    pub(crate) fn change_schedules(&mut self, change: ScheduleChange, lost_rank: Option<Rank>) -> Verdict {
        let (by, what, subject) = match change {
            ScheduleChange::Submit { seen, .. } if seen < self.plans_changed_at => return changed(false),
            ScheduleChange::Submit { submission, .. } => return self.submit(submission),
            ScheduleChange::Set { name, schedule, priority, reach, columns, by } => {
                let earlier = self.schedules.get(&name);
                let new = Rank { priority: 0, made_at: self.position, made_unix_ms: Some(by.unix_ms) };
                let rank = lost_rank.or(earlier.map(|it| it.rank)).unwrap_or(new);
                let rank = Rank { priority: priority.unwrap_or(rank.priority), ..rank };
                let set = RankedSchedule { name: name.clone(), schedule, rank, reach };
                self.check_fit(&set, &columns)?;
                if earlier == Some(&set) {
                    return changed(false);
                }
                self.put_schedule(set);
                (by, format!("set schedule {name:?}"), Subject::Schedule(name))
            }
            ScheduleChange::Remove { name, by } => {
                if let Some((reader, _)) = self.readers(&name).next() {
                    return Err(Refusal::Invalid(format!("schedule {reader:?} reads the results of {name:?}")));
                }
                if self.schedules.remove(&name).is_none() {
                    return changed(false);
                }
                self.stop_schedule(&name, &by)?;
                (by, format!("removed schedule {name:?}"), Subject::Schedule(name))
            }
            ScheduleChange::Backfill { name, windows, by } => {
                let (Some(first), Some(last), Some(of)) = (windows.first(), windows.last(), self.schedules.get(&name))
                else {
                    return Err(Refusal::Invalid(format!("schedule {name:?} has nothing to backfill")));
                };
                self.check_makes_no_circle(&name, &of.reach)?;
                let (now, series) = (self.position, self.series_mut(&name));
                windows.iter().for_each(|&window| series.slot_mut(window).backfilled_at = Some(now));
                (by, format!("backfilled schedule {name:?}, windows {first} to {last}"), Subject::Backfills(name))
            }
        };
        self.plans_changed_at = self.position;
        self.review_roll_ups();
        self.revisions.raise(subject, self.position);
        self.record(by, what);
        changed(true)
    }

    pub(crate) fn put_schedule(&mut self, set: RankedSchedule) {
        // What a lookback lacks depends on where the schedule below it starts.
        if self.schedules.get(&set.name).is_none_or(|earlier| earlier.schedule.from != set.schedule.from) {
            let (table, from) = (results_table(&set.name), set.schedule.from);
            for (reader, series) in self.series.clone().iter().filter(|(_, series)| series.tables.contains(&table)) {
                let slots = series.slots_in(Window::EARLIEST..series.readers(from..from).end);
                for (window, _) in slots.filter(|(_, slot)| slot.result.as_ref().is_some_and(|it| it.is_provisional)) {
                    self.series_mut(reader).slot_mut(window);
                }
            }
        }
        let series = self.series_mut(&set.name);
        series.window_s = set.schedule.window_s;
        series.lookback_s = series.lookback_s.max(set.reach.lookback_s);
        series.note_lookahead(set.reach.lookahead_s.unwrap_or(0));
        series.tables.extend(set.schedule.tables.iter().cloned());
        self.schedules.insert(set.name.clone(), set);
    }

    /// A schedule reads only the results of those made before it, so no revision can lead back to its own cause.
    fn check_fit(&self, set: &RankedSchedule, columns: &[String]) -> Result<(), Refusal> {
        let RankedSchedule { name, schedule: Schedule { window_s, .. }, rank, reach } = set;
        let refuse = |reason: String| Err(Refusal::Invalid(reason));
        check_name("a schedule's name", name)?;
        if *window_s == 0 || reach.step_s == Some(0) {
            return refuse("a window cannot last 0 seconds".into());
        }
        if let Some(table) =
            set.schedule.tables.iter().find(|&it| schedule_behind(it).is_none() && self.input.table_id(it).is_none())
        {
            return Err(Refusal::NoTable(table.clone()));
        }
        let is_earlier = |source: &str| self.schedules.get(source).is_some_and(|it| it.rank.made_at < rank.made_at);
        if let Some(later) = reach.results.keys().filter_map(|it| schedule_behind(it)).find(|it| !is_earlier(it)) {
            return refuse(format!(
                "schedule {name:?} can read only schedules that were made before it, and {later:?} was not"
            ));
        }
        self.check_makes_no_circle(name, reach)?;
        self.check_keeps_enough(set)?;
        let length_s = self.series.get(name).map_or(0, |series| series.window_s);
        for (reader, needed) in self.readers(name) {
            let lost = needed.iter().find(|column| !columns.contains(column)).map(|column| format!("column {column}"));
            if let Some(what) = lost.or((length_s != *window_s).then(|| "length of its windows".to_owned())) {
                return refuse(format!("schedule {reader:?} reads the results of {name:?}, and needs the {what}"));
            }
        }
        // The jobs of a window are its revisions, and each would cover another time.
        let is_other = |it: Window| length_s > 0 || it != Window::containing(it.start_unix_s, *window_s);
        if length_s != *window_s && self.windows_run(name).any(is_other) {
            return refuse(format!("schedule {name:?} has results for windows of another length: use a new name"));
        }
        Ok(())
    }

    /// A result must be kept until the last job that reads it is due.
    fn check_keeps_enough(&self, set: &RankedSchedule) -> Result<(), Refusal> {
        let others = || self.schedules.values().filter(|it| it.name != set.name);
        for (source, reader) in others().flat_map(|other| [(other, set), (set, other)]) {
            let needed_s = u64::from(reader.schedule.window_s) + u64::from(reader.reach.lookback_s);
            if reader.reach.results.contains_key(&results_table(&source.name))
                && source.schedule.keep_s.is_some_and(|keep_s| keep_s < needed_s)
            {
                return Err(Refusal::Invalid(format!(
                    "schedule {:?} reads {needed_s} s of the results of {:?}, which must keep them at least that long",
                    reader.name, source.name
                )));
            }
        }
        Ok(())
    }

    /// No schedule behind its tables of results may read its own, if only by the query that a window keeps.
    fn check_makes_no_circle(&self, name: &str, reach: &Reach) -> Result<(), Refusal> {
        let (mut ahead, mut seen) =
            (Vec::from_iter(reach.results.keys().filter_map(|it| schedule_behind(it))), BTreeSet::new());
        while let Some(reader) = ahead.pop() {
            let tables = self.series.get(reader).filter(|_| seen.insert(reader)).into_iter().flat_map(|it| &it.tables);
            ahead.extend(tables.filter_map(|table| schedule_behind(table).filter(|_| self.still_reads(reader, table))));
            if ahead.contains(&name) {
                return Err(Refusal::Invalid(format!(
                    "windows of schedule {reader:?} still read the results of {name:?}, so each would revise the other: \
                     backfill {reader:?}, or use a new name"
                )));
            }
        }
        Ok(())
    }

    fn still_reads(&self, reader: &str, table: &str) -> bool {
        self.schedules.get(reader).is_some_and(|it| it.schedule.tables.contains(table))
            || self
                .running_jobs()
                .any(|job| job.schedule.as_deref() == Some(reader) && job.pin.results.contains_key(table))
            || !self.kept_queries(reader, |job, _| job.pin.results.contains_key(table)).is_empty()
    }

    fn stop_schedule(&mut self, name: &str, by: &Stamp) -> Result<(), Refusal> {
        let series = self.series_mut(name);
        for (window, slot) in series.clone().unsettled_in(ALL_TIME).filter(|(_, slot)| slot.backfilled_at.is_some()) {
            series.slot_mut(window).backfilled_at = None;
            if slot.jobs.is_empty() && slot.lost_revision == 0 {
                series.slots.remove(&window);
            }
        }
        let running = self.running_jobs().filter(|job| job.schedule.as_deref() == Some(name));
        for id in Vec::from_iter(running.map(|job| job.id.clone())) {
            self.end_job(&id, None, JobState::Cancelled(Cancelled { by: by.clone() }))?;
        }
        Ok(())
    }
}
