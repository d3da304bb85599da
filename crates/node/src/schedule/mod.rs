//! Schedules: a named query that runs after every window, and again when the window's input changes.

mod due;
mod missing;
mod submitter;

use std::collections::BTreeSet;

use xorcast_catalog::{Command, Coverage, JobOptions, Schedule};
use xorcast_model::Window;
use xorcast_model::engine::OutputFormat;

pub(crate) use self::missing::Tallies;
pub(crate) use self::submitter::run;
use crate::jobs::DEFAULT_DEADLINE;
use crate::{Error, ErrorKind, Node, Result, api};

const NAME_BYTES_MAX: usize = 100;
const DEFAULT_GRACE_S: f64 = 3.0;

impl Node {
    /// Replaces a schedule of the same name. Windows that have a result keep it.
    pub async fn set_schedule(&self, who: &str, request: api::SetSchedule) -> Result<api::Schedule> {
        let api::SetSchedule { name, sql, format, from, grace_s, key_column, count_column } = request;
        let is_plain = |c: char| c.is_alphanumeric() || "-_".contains(c);
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.chars().all(is_plain) {
            return Err(Error::invalid(format!("a schedule's name is 1 to {NAME_BYTES_MAX} letters, digits, - and _")));
        }
        let grace_s = Some(grace_s.unwrap_or(DEFAULT_GRACE_S)).filter(|it| (0.0..=86_400.0).contains(it));
        let grace_ms = (grace_s.ok_or_else(|| Error::invalid("the grace must be from 0 to 86,400 s"))? * 1e3) as u32;
        let plan = self.plan(self.query(&sql, format).await?).await?;
        let tables: BTreeSet<_> = plan.tables().into_iter().collect();
        let window_s = self.common_window_s(&tables).await?;
        let coverage = match (key_column, count_column, format) {
            (None, None, _) => None,
            (Some(key), Some(count), OutputFormat::Csv) => Some(Coverage { key, count }),
            _ => return Err(Error::invalid("missing shares need a key column, a count column and CSV output")),
        };
        coverage.iter().try_for_each(|coverage| missing::tally(&plan.output_header(), coverage).map(drop))?;
        let earlier = self.catalog.schedules(self.deadline()).await?.remove(&name);
        let from = match (from, earlier) {
            (Some(from), _) => from.parse().map_err(Error::invalid)?,
            (None, Some(earlier)) => earlier.from,
            (None, None) => Window::containing(self.grid_unix_ms().await? / 1000, window_s),
        };
        let deadline_ms = DEFAULT_DEADLINE.as_millis() as u64;
        let options = JobOptions { s: self.policy.faults_max.into(), deadline_ms, ..JobOptions::default() };
        let schedule = Schedule { sql, tables, format, options, from, window_s, grace_ms, coverage };
        let command =
            Command::SetSchedule { name: name.clone(), schedule: Some(schedule.clone()), by: self.stamp(who) };
        self.propose(command).await.map(|_| view((name, schedule)))
    }

    /// Its results stay.
    pub async fn remove_schedule(&self, who: &str, name: String) -> Result<()> {
        self.propose(Command::SetSchedule { name, schedule: None, by: self.stamp(who) }).await.map(drop)
    }

    pub async fn schedules(&self) -> Result<Vec<api::Schedule>> {
        Ok(self.catalog.schedules(self.deadline()).await?.into_iter().map(view).collect())
    }

    /// The last result of `window`, or of the newest window that has one.
    pub async fn result(
        &self,
        schedule: &str,
        window: Option<Window>,
        provisional: bool,
    ) -> Result<api::ScheduleResult> {
        let job = self.catalog.results(schedule.to_owned(), window, !provisional, 1, self.deadline()).await?.pop();
        let Some(job) = job.filter(|job| window.is_none_or(|window| job.windows.contains(&window))) else {
            if !self.catalog.schedules(self.deadline()).await?.contains_key(schedule) {
                return Err(Error::new(ErrorKind::NotFound, format!("there is no schedule {schedule:?}")));
            }
            let kind = if provisional { "result" } else { "final result" };
            let of = window.map_or(String::new(), |window| format!(" for window {window}"));
            return Err(Error::new(ErrorKind::NotNow, format!("schedule {schedule:?} has no {kind}{of} yet")));
        };
        Ok(api::ScheduleResult { missing: self.missing_of(&job).await?, job: self.view(job) })
    }

    async fn common_window_s(&self, tables: &BTreeSet<String>) -> Result<u32> {
        let mut lengths = BTreeSet::new();
        for name in tables {
            let table = self.table_info(self.table(name).await?.definition).await?;
            lengths.extend((!table.is_lookup).then_some(table.window_s));
        }
        match Vec::from_iter(lengths)[..] {
            [window_s] => Ok(window_s),
            [] => Err(Error::invalid("a scheduled query must read a table that has windows")),
            _ => Err(Error::invalid("the tables of a scheduled query must have the same window_seconds")),
        }
    }
}

fn view((name, schedule): (String, Schedule)) -> api::Schedule {
    let (key_column, count_column) = schedule.coverage.map(|it| (it.key, it.count)).unzip();
    api::Schedule {
        name,
        sql: schedule.sql,
        tables: schedule.tables.into_iter().collect(),
        format: schedule.format,
        from: schedule.from.to_string(),
        window_s: schedule.window_s,
        grace_s: f64::from(schedule.grace_ms) / 1e3,
        key_column,
        count_column,
    }
}
