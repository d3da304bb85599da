//! Gives a pin the digest of what it read. It had only totals.

use xorcast_input::{Content, Input, Reading, TableId};
use xorcast_model::Digest;

use crate::state::queries::readings_range;
use crate::state::{Job, State};

/// No table has it.
const DROPPED: TableId = TableId::MAX;

/// It equals no input, so such a job is never current.
pub fn unknown_reading(job: &Job, table: &str, id: TableId) -> Reading {
    let totals = job.pin.tables[table];
    let read = Content { totals: totals.into(), digest: Digest::of(b"unknown") };
    Reading { table: id, position: job.pin.position, read, rows_known: totals.rows, set_aside_rows: 0 }
}

impl State {
    /// Also says whether the job read files that the log has never had.
    pub(super) fn converted_reading(&self, job: &Job, table: &str, input: &Input) -> (Reading, bool) {
        let (pinned, left_out) = (job.pin.tables[table], &job.pin.gaps.left_out);
        let windows = self.windows_read(table, &job.windows, readings_range(&job.id, &job.pin.range));
        let data = self.windowed(table).filter(|data| data.table.created_at < job.pin.position);
        let mut reading = unknown_reading(job, table, data.map_or(DROPPED, |data| data.table.created_at));

        // The old rules could tell rows that had merely come again from later ones.
        let all_rows = input.since_pin(table, &Reading { rows_known: 0, ..reading }, &windows, left_out).later_rows;
        reading.rows_known = all_rows.saturating_sub(self.rows_since_pin(job, table));
        let Some(data) = data else { return (reading, false) };

        let has_changed =
            windows.iter().filter_map(|it| data.windows.get(it)).any(|it| it.changed_at >= job.pin.position);
        let now = input.read(table, &windows, left_out, self.position).map(|it| it.read).unwrap_or_default();
        let files = input.unsealed().expect("earlier releases had no manifests");
        let then = if has_changed { files.files_as_of(table, &windows, job.pin.position, left_out).1 } else { now };
        let is_lost = windows.iter().any(|&window| self.has_lost_input(table, window));
        let is_all_there = (then.totals.files, then.totals.rows) == (pinned.files, pinned.rows)
            && (!is_lost || then.totals.bytes == pinned.bytes);
        // A window that has expired counts as empty, both in its own digest and in those of the jobs that read it.
        // One that was lost too may have had other files, which a final result must not be taken to lack.
        let has_expired =
            windows.iter().any(|&window| data.tombstones.has_had(window)) && (!is_lost || job.is_provisional());
        // A job that is known to be wrong must be followed by another, even if the same files count again.
        if (is_all_there || has_expired) && !(self.has_withdrawn_input(job) && then.digest == now.digest) {
            reading.read.digest = then.digest;
        }
        (reading, !is_all_there && !has_expired)
    }
}
