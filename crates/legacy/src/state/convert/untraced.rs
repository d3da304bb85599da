//! Release 0.3.0 left no trace of a pushed table's expired windows, and they need not have expired in order.

use xorcast_input::import::Untraced;
use xorcast_model::Window;

use crate::DEFAULT_RETENTION_S;
use crate::state::State;
use crate::state::tables::TableData;

impl State {
    /// A job that read files of a window which has none from before its pin shows that the window has expired.
    pub(super) fn expire_what_jobs_miss(&mut self) {
        let mut gone = Vec::<(String, Window)>::new();
        for job in self.jobs.since(0).filter(|job| job.windows.len() == 1 && job.pin.range.is_none()) {
            for (table, &window) in job.pin.readings().map(|it| it.0).zip(job.windows.iter().cycle()) {
                let Some(data) = self.windowed(table).filter(|it| it.table.created_at < job.pin.position) else {
                    continue;
                };
                if self.is_before_ledgers(job.pin.position)
                    && job.pin.tables[table].files > 0
                    && data.first_listed_at(window).is_none_or(|at| at > job.pin.position)
                    && !data.tombstones.has_had(window)
                    && !self.has_lost_input(table, window)
                    && !self.has_withdrawn_input(&job)
                {
                    gone.push((table.clone(), window));
                }
            }
        }
        for (table, window) in gone {
            let data = self.tables.get_mut(&table).expect("it was just found");
            data.tombstones.add(window, data.window_s);
        }
    }

    /// The audit trail tells when the table was made, which retentions it had, and by when 0.3.0 had gone. A table with a
    /// spool needs none of this: its windows wait for receipts.
    pub(super) fn untraced(&self, data: &TableData) -> Option<Untraced> {
        if data.table.is_lookup || data.ledger.has_spool() || !self.is_from_marks(&data.table) {
            return None;
        }
        let made = self.audit.iter().find(|it| it.position == data.table.created_at);
        let prefix = format!("set the retention of table {:?} to ", data.table.name);
        let own =
            self.audit.iter().filter(|it| it.position > data.table.created_at && self.is_before_ledgers(it.position));
        let retentions = own.filter_map(|it| it.what.strip_prefix(&prefix)?.trim_end_matches(" s").parse().ok());
        let unaudited = data.table.retention_s.filter(|_| made.is_none());
        Some(Untraced {
            made_unix_ms: made.map_or(i64::MIN, |it| it.by.unix_ms),
            retention_s: retentions.chain(unaudited).fold(DEFAULT_RETENTION_S, u64::min),
            until_unix_ms: self
                .audit
                .iter()
                .filter(|it| !self.is_before_ledgers(it.position))
                .map(|it| it.by.unix_ms)
                .find(|&it| it > 0),
        })
    }
}
