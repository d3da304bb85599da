//! Whether a job is current: whether what it read is what its windows have now.
//!
//! Readings are compared by the digest of their content, and results by their windows and revisions. Neither depends on a
//! place in the log or on the order of events, and nothing is marked when input changes. Only a table's drop leaves a mark.

use std::sync::Arc;

use xorcast_input::{Position, Reading, Rule, WindowState};

use crate::findings::{Finding, Findings};
use crate::ranges::{ALL_TIME, Extent};
use crate::{Job, PinnedResults, SincePin, State};

impl SincePin {
    fn add(&mut self, other: Self) {
        self.later_rows = self.later_rows.saturating_add(other.later_rows);
        self.has_uncounted_rows = self.has_uncounted_rows.or(other.has_uncounted_rows);
        self.has_withdrawn_input |= other.has_withdrawn_input;
        self.has_revised_input |= other.has_revised_input;
        self.is_void |= other.is_void || other.has_withdrawn_input;
        self.is_outdated |= other != Self::default();
    }
}

impl State {
    pub fn since_pin(&self, job: &Job) -> SincePin {
        Comparison::new(self).of(job)
    }

    /// The same for the job that is filed here.
    pub(crate) fn since_pin_at(&self, position: Position) -> SincePin {
        Comparison::new(self).at(position).since
    }

    /// What readers are told. Nothing is known to have changed in an unconfirmed table, so no window runs again for that.
    pub fn told_since_pin(&self, job: &Job) -> SincePin {
        self.as_told(job, self.since_pin(job))
    }

    pub(crate) fn as_told(&self, job: &Job, since: SincePin) -> SincePin {
        SincePin { is_outdated: since.is_outdated || self.awaits_confirmation(job), ..since }
    }

    /// Whether a job with the same query, that left the same out, would now read something else. A roll-up would not until
    /// the schedule below it has run again.
    pub fn has_other_input(&self, job: &Job) -> bool {
        let has_other_files = |(table, pinned): (&String, &Reading)| {
            let windows = self.windows_of(job, table);
            !self.input.since_pin(table, pinned, &windows, job.pin.gaps.left_out_of(table)).is_current
        };
        job.pin.reads.iter().any(has_other_files)
            || self.holds_withdrawn_forecast(job)
            || !self.backdated_versions(job).is_empty()
            || job
                .pin
                .results
                .iter()
                .any(|(table, pinned)| self.results_beside(job, table, pinned).any(|it| it.is_revised))
    }

    /// Whether a later revision may have committed and been lost, and no operator has called its window whole since.
    pub(crate) fn may_have_lost_successor(&self, job: &Job) -> bool {
        job.slot().is_some_and(|(_, window)| {
            self.has_lost_revision_after(job)
                && job
                    .pin
                    .reads
                    .keys()
                    .any(|table| self.windows_of(job, table).range(window..).any(|&it| self.input.is_lost(table, it)))
        })
    }

    pub(crate) fn has_lost_revision_after(&self, job: &Job) -> bool {
        job.slot()
            .and_then(|(name, window)| self.slot(name, window))
            .is_some_and(|slot| slot.lost_revision > job.revision)
    }

    /// The results that a table has outdated, each with that noted in its pin. Its drop would take the evidence away.
    pub(crate) fn results_outdated_by(&self, table: &str) -> Vec<Job> {
        let readers =
            self.series.values().filter(|it| it.tables.contains(table) && self.rules().has(Rule::JudgedResults));
        let results = readers.flat_map(|it| it.unsettled_in(ALL_TIME)).filter_map(|(_, slot)| {
            let mut job = self.jobs.at(slot.result.as_ref()?.position).into_owned();
            let since = self.since_reading(&job, table, job.pin.reads.get(table)?);
            let SincePin { later_rows, has_uncounted_rows, .. } = since;
            let lasting = SincePin { is_outdated: true, later_rows, has_uncounted_rows, ..SincePin::default() };
            job.pin.carried.get_or_insert_default().add(lasting);
            // Withdrawals outlive their table, but say nothing of a result that read no row.
            let is_empty = self.rules().has(Rule::RememberedInput) && job.pin.reads[table].read.totals.rows == 0;
            (since.is_outdated && (!since.has_withdrawn_input || is_empty)).then_some(job)
        });
        results.collect()
    }

    fn since_reading(&self, job: &Job, table: &str, pinned: &Reading) -> SincePin {
        let windows = self.windows_of(job, table);
        let since = self.input.since_pin(table, pinned, &windows, job.pin.gaps.left_out_of(table));
        let is_outdated = match self.input.table_id(table) == Some(pinned.table) {
            true if since.is_current => false,
            true if since.has_withdrawn_input || job.is_provisional() || !self.rules().has(Rule::JudgedResults) => true,
            true => !self.input.has_only_lost_files(table, pinned, &windows),
            // A result outlives its table. Another of that name says something of it only by having other files.
            false => {
                let left_out = job.pin.gaps.left_out_of(table);
                // Of an expired window, the log knows no segments. One that a recovery has marked still has its files.
                let lacks_files = |it: WindowState| it.content.totals != it.stored;
                let has_expired = self.rules().has(Rule::JudgedResults)
                    && windows.iter().any(|&it| lacks_files(self.input.window(table, it)));
                let now = match has_expired {
                    true => self.input.content_of(table, &windows),
                    false => self
                        .input
                        .read(table, &windows, left_out.segments, self.position)
                        .map(|it| it.read)
                        .unwrap_or_default(),
                };
                now.totals.rows > 0 && now.digest != pinned.read.digest
            }
        };
        let later_rows = if is_outdated { since.later_rows } else { 0 };
        let is_void =
            job.schedule.is_some() && !job.is_provisional() && self.input.has_lost_cover(table, pinned, &windows);
        // Nothing tells new rows from lost ones that have come again.
        let has_grown = |&window: &_| self.input.grew_at(table, window) > pinned.position;
        SincePin {
            is_outdated,
            is_void,
            later_rows,
            has_uncounted_rows: job.pin.has_lost_readings.filter(|_| is_outdated && windows.iter().any(has_grown)),
            has_withdrawn_input: since.has_withdrawn_input,
            ..SincePin::default()
        }
    }

    /// For each window in the job's reach that has a result, but for those that it read and that have settled.
    fn results_beside<'a>(
        &'a self,
        job: &'a Job,
        table: &'a str,
        pinned: &'a PinnedResults,
    ) -> impl Iterator<Item = Beside> {
        let unreadable = job.pin.gaps.results.get(table).map(|it| &it.unreadable);
        let results = self.results_in(table, Extent { windows: &job.windows, range: job.pin.range.as_ref() });
        results.filter(move |it| unreadable.is_none_or(|windows| !windows.contains(&it.window))).filter_map(|now| {
            let Ok(index) = pinned.read.binary_search_by(|(window, _)| now.window.cmp(window)) else {
                return (!now.has_expired).then(|| Beside {
                    position: Some(now.result().position),
                    unread_rows: Some(now.result().rows),
                    is_revised: true,
                });
            };
            // After a forced recovery, the one that it read may be later than any that the log has.
            let revision = pinned.read[index].1;
            (revision != now.result().revision || !now.is_settled).then(|| Beside {
                position: now.slot.position_of(revision),
                unread_rows: None,
                is_revised: revision < now.result().revision,
            })
        })
    }
}

/// A window of another schedule, as one of its readers has it.
struct Beside {
    /// Of the result that was read, or else of the one that has come since.
    position: Option<Position>,
    /// If none was read, those behind the one that has come.
    unread_rows: Option<u64>,
    is_revised: bool,
}

/// Compares jobs with their input. Roll-ups share the results below them, so each of those is looked at once.
pub(crate) struct Comparison<'a> {
    state: &'a State,
    findings: Arc<Findings>,
    /// Jobs that come back from two lost histories could name each other.
    path: Vec<Position>,
}

impl<'a> Comparison<'a> {
    pub fn new(state: &'a State) -> Self {
        Self { state, findings: state.findings.0.clone().unwrap_or_default(), path: Vec::new() }
    }

    pub fn of(&mut self, job: &Job) -> SincePin {
        let (state, mut since, is_scheduled) = (self.state, SincePin::default(), job.schedule.is_some());
        since.add(job.pin.carried.unwrap_or_default());
        since.add(SincePin {
            is_void: state.may_have_lost_successor(job)
                || state.has_lost_backfill(job)
                || state.has_lost_results_below(job),
            has_uncounted_rows: state.uncounted(state.lacks_lost_input(job)),
            is_outdated: state.lacks_lost_input(job) || !state.backdated_versions(job).is_empty(),
            ..SincePin::default()
        });
        let has_withdrawn_input = state.may_hold_withdrawn_input(job) || state.holds_withdrawn_forecast(job);
        since.add(SincePin { has_withdrawn_input, ..SincePin::default() });
        for (table, pinned) in &job.pin.reads {
            since.add(state.since_reading(job, table, pinned));
        }
        let mut is_revised = false;
        for beside in job.pin.results.iter().flat_map(|(table, pinned)| state.results_beside(job, table, pinned)) {
            let below = beside.position.map(|position| self.at(position).since).unwrap_or_default();
            is_revised |= beside.is_revised;
            since.add(match beside.unread_rows {
                Some(rows) => SincePin {
                    later_rows: rows.saturating_add(below.later_rows),
                    has_uncounted_rows: below.has_uncounted_rows,
                    ..SincePin::default()
                },
                None => {
                    let is_left_behind = is_scheduled && below.is_void && !below.has_withdrawn_input;
                    SincePin { has_revised_input: is_left_behind, is_void: is_left_behind, ..below }
                }
            });
        }
        if is_revised {
            let is_void = is_scheduled && !state.can_run_again(job);
            since.add(SincePin { is_outdated: true, has_revised_input: is_scheduled, is_void, ..SincePin::default() });
        }
        since
    }

    /// Whether a result that lacked nothing may still be served as final.
    pub fn is_final(&mut self, position: Position) -> bool {
        let found = self.at(position);
        !found.is_provisional && !found.since.is_void
    }

    pub fn at(&mut self, position: Position) -> Arc<Finding> {
        self.findings.get(position).unwrap_or_else(|| self.find_out(&self.state.jobs.at(position)))
    }

    /// For a job as the log has it now.
    pub fn filed(&mut self, job: &Job) -> Arc<Finding> {
        self.findings.get(job.pin.position).unwrap_or_else(|| self.find_out(job))
    }

    fn find_out(&mut self, job: &Job) -> Arc<Finding> {
        if self.path.contains(&job.pin.position) {
            return Arc::default();
        }
        self.path.push(job.pin.position);
        let finding = Arc::new(Finding {
            since: self.of(job),
            is_provisional: job.is_provisional(),
            lacks_only_earlier_time: self.state.lacks_only_time_before_schedules(job, self),
            missing_boxes: job.pin.gaps.missing_boxes.clone(),
        });
        self.path.pop();
        self.findings.keep(job, finding.clone());
        finding
    }
}
