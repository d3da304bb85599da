//! A job that has met two different values under one key and version is provisional. That shows only once it has run, so
//! it is the one gap that a pin gains at its commit.

use xorcast_input::{Rule, Rules};

use crate::{Gaps, Job, State};

impl Job {
    pub fn note_conflicts(&mut self, rows: u64, rules: Rules) {
        if rows > 0 && rules.has(Rule::Conflicts) {
            self.pin.gaps.conflicting_rows = Some(rows);
        }
    }

    /// Whether it is provisional for any other reason.
    pub fn lacks_input(&self) -> bool {
        match self.pin.gaps.conflicting_rows {
            Some(rows) => self.pin.gaps != Gaps { conflicting_rows: Some(rows), ..Gaps::default() },
            None => self.is_provisional(),
        }
    }
}

impl State {
    /// The same rows give the same conflicts, unless a table has been altered. Other forecasts outdate nothing, but may end them.
    pub fn may_settle_conflicts_of(&self, job: &Job) -> bool {
        job.pin.gaps.conflicting_rows.is_some()
            && (job.pin.tables.keys().any(|table| self.was_altered_since(table, job.pin.position))
                || self.forecasts_since_pin(job).any(|it| !it.is_current))
    }
}
