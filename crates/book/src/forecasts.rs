//! A schedule may read forecasts: the rows of its tables that lie after its window's close, as they are when it runs. They
//! owe nothing, and a later forecast outdates nothing. So a pin keeps them apart, and every other rule sees a job without a lookahead.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use minicbor::{Decode, Encode};
use xorcast_input::{Content, File, Reading, Rule, Shortfall};
use xorcast_model::Window;

use crate::{Job, Pin, Refusal, State, Submission, WithFiles, window_after};

/// From cluster version 3 on.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Forecasts {
    /// It begins where the job's own range ends.
    #[n(0)]
    pub range: Range<Window>,
    /// For each table of readings.
    #[n(1)]
    pub reads: BTreeMap<String, Reading>,
}

/// Some windows of a table, as a job read them.
pub(crate) struct Read {
    pub table: String,
    pub reading: Reading,
    pub windows: BTreeSet<Window>,
    pub is_forecast: bool,
}

impl Forecasts {
    fn seconds(&self) -> i64 {
        self.range.end.start_unix_s - self.range.start.start_unix_s
    }
}

impl State {
    /// A window's range with all the forecasts that its job may read.
    pub fn with_forecasts(&self, name: &str, window: Window, range: Option<&Range<Window>>) -> Option<Range<Window>> {
        let range = range?;
        let kept_s = self.result(name, window).and_then(|it| it.pin.forecasts.as_ref().map(|it| it.seconds()));
        Some(range.start..window_after(range.end, kept_s.max(self.forecast_s(name)).unwrap_or(0)))
    }

    fn forecast_s(&self, name: &str) -> Option<i64> {
        self.schedules.get(name)?.reach.forecast_s().map(i64::from)
    }

    /// A window keeps how far it reads, with the rest of its query, until a backfill.
    pub(crate) fn pin_forecasts(&self, pin: &mut Pin, submission: &Submission) -> Result<(), Refusal> {
        let Submission { schedule: Some(name), range: Some(own), windows, sql, .. } = submission else { return Ok(()) };
        let result = windows.last().and_then(|&window| Some((window, self.result(name, window)?)));
        let is_present = self.schedules.get(name).is_some_and(|it| it.schedule.sql == *sql);
        let is_kept = |(window, job): &(Window, std::borrow::Cow<Job>)| {
            job.sql == *sql && !(is_present && self.backfilled_at(name, *window) > Some(job.pin.position))
        };
        let seconds = match result.filter(is_kept) {
            Some((_, job)) => job.pin.forecasts.as_ref().map(|it| it.seconds()),
            None => self.forecast_s(name),
        };
        let Some(range) = seconds.map(|it| own.end..window_after(own.end, it)) else { return Ok(()) };
        let mut reads = BTreeMap::new();
        for (table, own) in &pin.reads {
            let windows = self.forecast_windows(table, &range);
            let reading = self.input.read(table, &windows, pin.gaps.left_out_of(table), self.position)?;
            pin.tables.insert(table.clone(), [own.read, reading.read].into_iter().sum::<Content>().totals);
            reads.insert(table.clone(), reading);
        }
        pin.forecasts = Some(Box::new(Forecasts { range, reads }));
        pin.gaps.doubts = self.doubts_of_forecasts(pin);
        Ok(())
    }

    /// What keeps a job that had doubts about its forecasts from being final if it runs again. A later doubt outdates nothing.
    pub fn lasting_doubts(&self, job: &Job) -> Option<Vec<String>> {
        job.pin.gaps.doubts.as_ref().and_then(|_| self.doubts_of_forecasts(&job.pin))
    }

    /// A window that owes nothing can still have a file in doubt. This names the first of each table.
    fn doubts_of_forecasts(&self, pin: &Pin) -> Option<Vec<String>> {
        let forecasts = pin.forecasts.as_ref().filter(|_| self.rules().has(Rule::PinnedDoubts))?;
        let first_of = |table: &String| {
            self.input.kept_windows(table, forecasts.range.clone()).find_map(|window| {
                let (source, doubt) = self.input.doubts(table, window).into_iter().next()?;
                let shortfall = Shortfall { doubts: vec![doubt], ..Shortfall::default() };
                Some(format!("for {window} of table {table:?}, {source} {shortfall}"))
            })
        };
        Some(Vec::from_iter(forecasts.reads.keys().filter_map(first_of))).filter(|it| !it.is_empty())
    }

    /// All that a job read of tables of readings, with its forecasts.
    pub(crate) fn all_read_by(&self, job: &Job) -> impl Iterator<Item = Read> {
        let own = job.pin.reads.iter().map(|(table, &reading)| Read {
            table: table.clone(),
            reading,
            windows: self.windows_of(job, table),
            is_forecast: false,
        });
        own.chain(self.forecasts_read_by(job))
    }

    fn forecasts_read_by(&self, job: &Job) -> impl Iterator<Item = Read> {
        job.pin.forecasts.iter().flat_map(move |it| {
            it.reads.iter().map(move |(table, &reading)| Read {
                table: table.clone(),
                reading,
                windows: self.forecast_windows(table, &it.range),
                is_forecast: true,
            })
        })
    }

    pub(crate) fn forecasts_since_pin(&self, job: &Job) -> impl Iterator<Item = xorcast_input::SincePin> {
        self.forecasts_read_by(job).map(|Read { table, reading, windows, .. }| {
            self.input.since_pin(&table, &reading, &windows, job.pin.gaps.left_out_of(&table))
        })
    }

    /// That does outdate it.
    pub(crate) fn holds_withdrawn_forecast(&self, job: &Job) -> bool {
        self.forecasts_since_pin(job).any(|it| it.has_withdrawn_input)
    }

    fn forecast_windows(&self, table: &str, range: &Range<Window>) -> BTreeSet<Window> {
        self.windows_read(table, &BTreeSet::new(), Some(range))
    }
}

impl WithFiles<'_> {
    /// `None` if they have expired.
    pub(crate) fn forecast_files(&self, job: &Job, table: &str) -> Option<Vec<File>> {
        let Some(forecasts) = &job.pin.forecasts else { return Some(Vec::new()) };
        let windows = self.forecast_windows(table, &forecasts.range);
        self.files.files_read(table, forecasts.reads.get(table)?, &windows, job.pin.gaps.left_out_of(table))
    }
}
