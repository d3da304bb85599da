//! Schedules: a named query that runs after every window, and again when the window's input changes.

mod admission;
mod close;
mod due;
mod history;
mod missing;
mod pace;
mod results;
mod rounds;
mod submitter;

use std::collections::BTreeSet;

use xorcast_catalog::{Command, Coverage, JobOptions, RankedSchedule, Schedule, ScheduleChange};
use xorcast_model::Window;
use xorcast_model::engine::OutputFormat;

pub(crate) use self::admission::{Queued, queue};
pub(crate) use self::missing::Tallies;
pub(crate) use self::submitter::run;
use crate::jobs::DEFAULT_DEADLINE;
use crate::{Error, ErrorKind, Node, Result, api};

const NAME_BYTES_MAX: usize = 100;
const DEFAULT_GRACE_S: f64 = 3.0;
/// Those that a forecaster reads, and that late rows mostly belong to.
const RECENT_WINDOWS: usize = 2;

impl Node {
    /// Replaces a schedule of the same name. Windows that have a result keep their query.
    pub async fn set_schedule(&self, who: &str, request: api::SetSchedule) -> Result<api::Schedule> {
        let api::SetSchedule { name, sql, format, from, grace_s, key_column, count_column, priority } = request;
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
        let earlier = self.find_schedule(&name).await?;
        let from = match (from, &earlier) {
            (Some(from), _) => from.parse().map_err(Error::invalid)?,
            (None, Some(earlier)) => earlier.schedule.from,
            (None, None) => Window::containing(self.grid_unix_ms().await? / 1000, window_s),
        };
        let deadline_ms = DEFAULT_DEADLINE.as_millis() as u64;
        let options = JobOptions { s: self.policy.faults_max.into(), deadline_ms, ..JobOptions::default() };
        let schedule = Schedule { sql, tables, format, options, from, window_s, grace_ms, coverage };
        let change =
            ScheduleChange::Set { name: name.clone(), schedule: schedule.clone(), priority, by: self.stamp(who) };
        self.propose(Command::Schedules(change)).await?;
        Ok(view(name, schedule, priority.or(earlier.map(|it| it.rank.priority)).unwrap_or(0)))
    }

    /// Cancels its running jobs. Its results stay.
    pub async fn remove_schedule(&self, who: &str, name: String) -> Result<()> {
        self.propose(Command::Schedules(ScheduleChange::Remove { name, by: self.stamp(who) })).await.map(drop)
    }

    /// In the order in which they go.
    pub async fn schedules(&self) -> Result<Vec<api::Schedule>> {
        let schedules = self.catalog.ranked_schedules(self.deadline()).await?;
        Ok(schedules.into_iter().map(|it| view(it.name, it.schedule, it.rank.priority)).collect())
    }

    /// Returns once the log has the request. Whichever box leads then runs the windows.
    pub async fn backfill(
        &self,
        who: &str,
        api::Backfill { name, from, to }: api::Backfill,
    ) -> Result<api::Backfilled> {
        let from: Window = from.parse().map_err(Error::invalid)?;
        let to: Option<Window> = to.map(|to| to.parse()).transpose().map_err(Error::invalid)?;
        if to.is_some_and(|to| to <= from) {
            return Err(Error::invalid("a backfill's end is not part of it, and must be later than its start"));
        }
        let window_s = self.find_schedule(&name).await?.ok_or_else(|| no_schedule(&name))?.schedule.window_s;
        let open = Window::containing(self.grid_unix_ms().await? / 1000, window_s);
        let to = to.map_or(open, |to| to.min(open));
        let plan = self.catalog.backfill_plan(name.clone(), from, to, self.deadline()).await?;
        let plan = plan.ok_or_else(|| no_schedule(&name))?;
        let texts = |windows: &BTreeSet<Window>| windows.iter().map(Window::to_string).collect();
        let answer = api::Backfilled {
            windows: texts(&plan.windows),
            provisional_windows: texts(&plan.provisional),
            expired_windows: texts(&plan.expired),
        };
        if !plan.windows.is_empty() {
            let change = ScheduleChange::Backfill { name, windows: plan.windows, by: self.stamp(who) };
            self.propose(Command::Schedules(change)).await?;
        }
        Ok(answer)
    }

    async fn find_schedule(&self, name: &str) -> Result<Option<RankedSchedule>> {
        Ok(self.catalog.ranked_schedules(self.deadline()).await?.into_iter().find(|it| it.name == name))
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

fn no_schedule(name: &str) -> Error {
    Error::new(ErrorKind::NotFound, format!("there is no schedule {name:?}"))
}

fn view(name: String, schedule: Schedule, priority: i32) -> api::Schedule {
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
        priority,
    }
}
