//! The API's side of schedules: setting them, and reading their results. The `schedule` crate runs them.

mod changes;
mod empty_cells;
mod history;
mod missing;
mod normal;
mod one_result;
mod reach;
mod result_columns;
mod result_fetches;
mod result_notes;
pub(crate) mod result_rows;
mod result_tables;
mod results;
mod share_column;
mod troubles;
mod watch;

use std::collections::BTreeSet;

use xorcast_catalog::{
    Command, DEFAULT_RETENTION_S, JobOptions, Rank, RankedSchedule, Reach, Schedule, ScheduleChange, schedule_behind,
    window_after,
};
use xorcast_model::Window;
use xorcast_model::engine::OutputFormat;

pub(crate) use self::missing::Tallies;
pub(crate) use self::result_columns::KnownColumns;
pub(crate) use self::result_tables::StoredResults;
use crate::jobs::DEFAULT_DEADLINE;
use crate::{Error, ErrorKind, Node, Result, api, warnings};

const NAME_BYTES_MAX: usize = 100;
/// Late rows revise the newest two.
const KEPT_WINDOWS_MIN: u64 = 2;
const DEFAULT_GRACE_S: f64 = 3.0;
/// The scheduler looks at them all, for every window.
const READ_WINDOWS_MAX: u64 = 10_000;

pub(crate) fn serve(node: &Node) {
    watch::serve::<results::Wanted>(node);
    watch::serve::<changes::Feed>(node);
    result_tables::serve(node);
}

impl Node {
    /// A schedule of the same name keeps the settings that are left out. Windows that have a result keep their query.
    pub async fn set_schedule(&self, who: &str, request: api::SetSchedule) -> Result<api::Schedule> {
        let api::SetSchedule {
            name,
            sql,
            format,
            from,
            grace_s,
            deadline_s,
            key_column,
            count_column,
            expected_column,
            priority,
            every_s,
            lookback_s,
            lookahead_s,
            forecasts,
            handles_gaps,
            keep_s,
            alert,
        } = request;
        let is_plain = |c: char| c.is_alphanumeric() || "-_".contains(c);
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.chars().all(is_plain) {
            return Err(Error::invalid(format!("a schedule's name is 1 to {NAME_BYTES_MAX} letters, digits, - and _")));
        }
        let seen = self.catalog.position(self.deadline()).await?;
        let all = self.catalog.ranked_schedules(self.deadline()).await?;
        let earlier = all.iter().find(|it| it.name == name).cloned();
        if let Some(twin) = all.iter().find(|it| earlier.is_none() && it.name.to_lowercase() == name.to_lowercase()) {
            let twin = &twin.name;
            return Err(Error::invalid(format!(
                "there is a schedule {twin:?}, and SQL does not tell names apart by letter case"
            )));
        }
        let kept = earlier.as_ref().map(|it| &it.schedule);
        let format = format.or(kept.map(|it| it.format)).unwrap_or_default();
        if deadline_s.is_some_and(|it| !(0.001..=86_400.0).contains(&it)) {
            return Err(Error::invalid("the deadline must be above 0, and at most 86,400 s"));
        }
        let deadline_ms = deadline_s.map(|it| (it * 1e3).round() as u32).or(kept.and_then(|it| it.deadline_ms));
        if grace_s.zip(deadline_ms).is_some_and(|(grace_s, deadline_ms)| grace_s * 1e3 >= deadline_ms.into()) {
            return Err(Error::invalid("the grace must end before the deadline"));
        }
        let grace_s = grace_s.or(kept.map(|it| f64::from(it.grace_ms) / 1e3));
        let every_s = every_s.or(earlier.as_ref().and_then(|it| it.reach.step_s.and(Some(it.schedule.window_s))));
        let grace_s = Some(grace_s.unwrap_or(DEFAULT_GRACE_S)).filter(|it| (0.0..=86_400.0).contains(it));
        let grace_ms =
            (grace_s.ok_or_else(|| Error::invalid("the grace must be from 0 to 86,400 s"))? * 1e3).round() as u32;
        let (plan, results) = self.plan_sql(&sql, format).await?;
        let tables: BTreeSet<_> = plan.tables.into_iter().collect();
        let asked = reach::Stated { lookback_s, lookahead_s };
        let (window_s, _) =
            self.window_lengths(&tables, every_s, [lookback_s, lookahead_s].map(|it| it.unwrap_or(0))).await?;
        let reach = self.reach(&sql, window_s, asked, earlier.as_ref()).await?;
        let reach = reach::with_forecasts(reach, forecasts, earlier.as_ref())?;
        let beyond_s = [reach.lookback_s, reach.lookahead_s.unwrap_or(0)];
        let (window_s, step_s) = self.window_lengths(&tables, every_s, beyond_s).await?;
        let results = result_notes::to_keep(results);
        let handled_gaps = self.handled_gaps(handles_gaps, (&sql, &tables), earlier.as_ref())?;
        let reach = Reach { step_s: Some(step_s).filter(|&it| it != window_s), results, handled_gaps, ..reach };
        let header = match format {
            OutputFormat::Csv => plan.output_header,
            OutputFormat::Parquet => self.plan_sql(&sql, OutputFormat::Csv).await?.0.output_header,
        };
        let named = [key_column, count_column, expected_column];
        let coverage = self.coverage(named, kept.and_then(|it| it.coverage.clone()), &header, &plan.key_origins)?;
        let from = match (from, &earlier) {
            (Some(from), _) => from.parse().map_err(Error::invalid)?,
            (None, Some(earlier)) => earlier.schedule.from,
            (None, None) => Window::containing(self.grid_unix_ms().await? / 1000, window_s),
        };
        // A window of several begins with the first of them.
        let from = match reach.step_s {
            Some(_) => Window::containing(window_after(from, i64::from(window_s) - 1).start_unix_s, window_s),
            None => from,
        };
        let keep_s = keep_s.or(kept.and_then(|it| it.keep_s)).filter(|&it| it > 0);
        if keep_s.is_some_and(|it| it < KEPT_WINDOWS_MIN * u64::from(window_s)) {
            let least_s = KEPT_WINDOWS_MIN * u64::from(window_s);
            return Err(Error::invalid(format!("--keep must be at least {least_s} s, or 0 to keep results for ever")));
        }
        let options = JobOptions {
            s: self.policy.faults_max.into(),
            deadline_ms: DEFAULT_DEADLINE.as_millis() as u64,
            ..JobOptions::default()
        };
        let (asked, alert) = (alert, kept.and_then(|it| it.alert.clone()));
        let mut schedule =
            Schedule { sql, tables, format, options, from, window_s, grace_ms, coverage, deadline_ms, keep_s, alert };
        schedule.alert = warnings::alert_of(self, asked, &schedule, &header, &plan.result_columns)?;
        let rank =
            Rank { priority: priority.or(earlier.as_ref().map(|it| it.rank.priority)).unwrap_or(0), ..Rank::default() };
        let set = RankedSchedule { name: name.clone(), schedule: schedule.clone(), rank, reach: reach.clone() };
        let before = match &earlier {
            Some(earlier) if result_notes::has_zones(&plan.result_columns) => self.own_columns(earlier, &all).await?,
            _ => Vec::new(),
        };
        let (columns, by) = (result_notes::forms_for_readers(&plan.result_columns, &before), self.stamp(who));
        let change = ScheduleChange::Set { name, schedule, priority, reach, columns, by };
        self.check_chains(&set, &all).await?;
        self.propose(Command::Schedules(change).as_of(seen)).await?;
        Ok(view(set, None))
    }

    /// Cancels its running jobs. Its results stay.
    pub async fn remove_schedule(&self, who: &str, name: String) -> Result<()> {
        self.propose_unless_overtaken(Command::Schedules(ScheduleChange::Remove { name, by: self.stamp(who) }))
            .await
            .map(drop)
    }

    /// In the order in which they go.
    pub async fn schedules(&self) -> Result<Vec<api::Schedule>> {
        let schedules = self.catalog.ranked_schedules(self.deadline()).await?;
        let stuck = self.catalog.stuck_windows(self.deadline()).await?;
        let view = |it: &RankedSchedule| api::Schedule {
            not_live: self.live_obstacle(it, &schedules),
            ..view(it.clone(), stuck.get(&it.name))
        };
        Ok(schedules.iter().map(view).collect())
    }

    /// Returns once the log has the request. Whichever box leads then runs the windows.
    pub async fn backfill(
        &self,
        who: &str,
        api::Backfill { name, from, to, accept_fewer_rows }: api::Backfill,
    ) -> Result<api::Backfilled> {
        let from: Window = from.parse().map_err(Error::invalid)?;
        let to: Option<Window> = to.map(|to| to.parse()).transpose().map_err(Error::invalid)?;
        if to.is_some_and(|to| to <= from) {
            return Err(Error::invalid("a backfill's end is not part of it, and must be later than its start"));
        }
        let seen = self.catalog.position(self.deadline()).await?;
        let window_s = self.find_schedule(&name).await?.ok_or_else(|| no_schedule(&name))?.schedule.window_s;
        let open = Window::containing(self.grid_unix_ms().await? / 1000, window_s);
        let (from, to) = (Window::containing(from.start_unix_s, window_s), to.map_or(open, |to| to.min(open)));
        let plan = self
            .catalog
            .backfill_plan(name.clone(), from, to, accept_fewer_rows.then_some(true), self.deadline())
            .await?;
        let plan = plan.ok_or_else(|| no_schedule(&name))?;
        let texts = |windows: &BTreeSet<Window>| windows.iter().map(Window::to_string).collect();
        let answer = api::Backfilled {
            windows: texts(&plan.windows),
            provisional_windows: texts(&plan.provisional),
            expired_windows: texts(&plan.expired),
            short_windows: texts(&plan.short),
        };
        if !plan.windows.is_empty() {
            let change = ScheduleChange::Backfill { name, windows: plan.windows, by: self.stamp(who) };
            self.propose(Command::Schedules(change).as_of(seen)).await?;
        }
        Ok(answer)
    }

    async fn find_schedule(&self, name: &str) -> Result<Option<RankedSchedule>> {
        Ok(self.catalog.ranked_schedules(self.deadline()).await?.into_iter().find(|it| it.name == name))
    }

    /// That of the schedule's windows, and that of its tables' shortest.
    async fn window_lengths(
        &self,
        tables: &BTreeSet<String>,
        every_s: Option<u32>,
        beyond_s: [u32; 2],
    ) -> Result<(u32, u32)> {
        let (mut lengths, mut retention_s) = (BTreeSet::new(), u64::MAX);
        for name in tables {
            if let Some(source) = schedule_behind(name) {
                lengths.insert(self.find_schedule(source).await?.ok_or_else(|| no_schedule(source))?.schedule.window_s);
                continue;
            }
            let table = self.table(name).await?;
            let info = self.table_info(table.definition).await?;
            if !info.is_lookup {
                lengths.insert(info.window_s);
                retention_s = retention_s.min(table.retention_s.unwrap_or(DEFAULT_RETENTION_S));
            }
        }
        let step_s =
            *lengths.first().ok_or_else(|| Error::invalid("a scheduled query must read a table that has windows"))?;
        let window_s = every_s.or((lengths.len() == 1).then_some(step_s)).ok_or_else(|| {
            Error::invalid("the tables of a scheduled query must have the same window_seconds, or it needs --every")
        })?;
        if let Some(length) = lengths.iter().find(|&&it| {
            window_s == 0 || !window_s.is_multiple_of(it) || beyond_s.iter().any(|seconds| !seconds.is_multiple_of(it))
        }) {
            let reason = format!(
                "--every, --lookback and --lookahead must be whole windows, and a table here has windows of {length} s"
            );
            return Err(Error::invalid(reason));
        }
        let read_s = u64::from(window_s) + beyond_s.into_iter().map(u64::from).sum::<u64>();
        if read_s / u64::from(step_s) > READ_WINDOWS_MAX {
            return Err(Error::invalid(format!(
                "a scheduled job may read {READ_WINDOWS_MAX} windows of a table at most"
            )));
        }
        if read_s > step_s.into() && read_s > retention_s {
            return Err(Error::invalid(format!(
                "each job would read {read_s} s of input that is kept for {retention_s} s: raise the table's retention, or read a schedule's results"
            )));
        }
        Ok((window_s, step_s))
    }
}

fn no_schedule(name: &str) -> Error {
    Error::new(ErrorKind::NotFound, format!("there is no schedule {name:?}"))
}

fn view(RankedSchedule { name, schedule, rank, reach }: RankedSchedule, stuck: Option<&Window>) -> api::Schedule {
    let alert = warnings::options_of(&schedule);
    let expected_column = schedule.coverage.as_ref().and_then(|it| it.expected.clone());
    let (key_column, count_column) = schedule.coverage.map(|it| (it.key, it.count)).unzip();
    api::Schedule {
        name,
        sql: schedule.sql,
        tables: schedule.tables.into_iter().collect(),
        format: schedule.format,
        from: schedule.from.to_string(),
        window_s: schedule.window_s,
        grace_s: f64::from(schedule.grace_ms) / 1e3,
        deadline_s: schedule.deadline_ms.map(|it| f64::from(it) / 1e3),
        key_column,
        count_column,
        expected_column,
        priority: rank.priority,
        lookback_s: reach.lookback_s,
        lookahead_s: reach.lookahead_s.unwrap_or(0),
        forecasts: reach.forecast_s().is_some(),
        handles_gaps: reach.handled_gaps.map(Vec::from_iter),
        keep_s: schedule.keep_s,
        not_live: None,
        alert,
        stuck_window: stuck.map(Window::to_string),
    }
}
