//! Release 0.3.0 left no trace of a pushed table's expired windows. If such a table has outlived a retention, any window
//! before its oldest may have had rows.

use xorcast_model::Window;

use super::tables::TableData;
use super::{State, window_after};
use crate::DEFAULT_RETENTION_S;

impl TableData {
    fn expire_before(&mut self, end: Window) {
        self.tombstones.adopt(Window::EARLIEST..=window_after(end, -i64::from(self.window_s.max(1))), []);
    }
}

impl State {
    pub(super) fn adopt_untraced_expiry(&mut self) {
        let is_pushed = |data: &TableData| !data.table.is_lookup && !data.ledger.has_spool();
        let untraced = self.tables.iter().filter(|(_, data)| self.is_from_marks(&data.table) && is_pushed(data));
        for (name, recorded) in Vec::from_iter(untraced.map(|(name, data)| (name.clone(), data.recorded()))) {
            match recorded {
                None => _ = self.additions.emptied.insert(name),
                Some((oldest, _)) if self.has_outlived_retention(&name, i64::MIN) => {
                    self.tables.get_mut(&name).expect("it was just found").expire_before(oldest);
                }
                Some(_) => {}
            }
        }
    }

    /// In a table without windows, any that closed a retention ago may have had rows.
    pub(super) fn date_untraced_expiry(&mut self, now_unix_ms: i64) {
        for name in std::mem::take(&mut self.additions.emptied) {
            if self.tables.get(&name).is_some_and(|it| self.is_from_marks(&it.table))
                && self.has_outlived_retention(&name, now_unix_ms)
            {
                let data = self.tables.get_mut(&name).expect("it was just found");
                let start_unix_s =
                    (now_unix_ms / 1000).saturating_sub_unsigned(data.table.retention_s.unwrap_or(DEFAULT_RETENTION_S));
                let end = Window::containing(start_unix_s.max(0), data.window_s.max(1));
                data.expire_before(data.recorded().map_or(end, |(oldest, _)| oldest.min(end)));
            }
        }
    }

    /// The audit trail tells when it was made, and which retentions it has had.
    fn has_outlived_retention(&self, table: &str, now_unix_ms: i64) -> bool {
        let data = &self.tables[table];
        let Some(made) = self.audit.iter().find(|it| it.position == data.table.created_at) else { return true };
        let has_passed = |unix_ms: i64, retention_s: u64| {
            unix_ms.saturating_sub_unsigned(retention_s.saturating_mul(1000)) > made.by.unix_ms
        };
        let (mut retention_s, prefix) = (DEFAULT_RETENTION_S, format!("set the retention of table {table:?} to "));
        for entry in self.audit.iter().filter(|it| it.position > made.position) {
            if has_passed(entry.by.unix_ms, retention_s) {
                return true;
            } else if let Some(set) = entry.what.strip_prefix(&prefix) {
                retention_s = set.trim_end_matches(" s").parse().unwrap_or(DEFAULT_RETENTION_S);
            }
        }
        let dates = data.windows.values().map(|files| files.keep_from_unix_ms);
        dates.chain([now_unix_ms]).any(|unix_ms| has_passed(unix_ms, retention_s))
    }
}
