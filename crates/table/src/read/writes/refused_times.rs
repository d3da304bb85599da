//! Finds the windows of a write's refused rows. A row with a bad value mostly has a good time, but the readers drop it whole.

use std::collections::BTreeMap;

use xorcast_model::Window;
use xorcast_model::writes::{Write, Written};

use crate::Table;

/// Reads the write again, as a table that minds nothing but the time. Rows whose time it cannot tell are left out.
pub fn by_window(table: &Table, write: &Write, written: &Written) -> BTreeMap<Window, u64> {
    let (rules, mut rows) = (table.options.intake_rules(), BTreeMap::<_, u64>::new());
    let timed = table.minding_only_times().read_rows(write).map(|it| it.sightings).unwrap_or_default();
    timed.iter().for_each(|it| *rows.entry(rules.window_of(it, table.window_s())).or_default() += 1);
    for good in &written.sightings {
        rows.entry(rules.window_of(good, table.window_s())).and_modify(|rows| *rows = rows.saturating_sub(1));
    }
    rows.retain(|_, rows| *rows > 0);
    // The two readings may differ about a local time.
    if rows.values().sum::<u64>() > written.refused_rows() { BTreeMap::new() } else { rows }
}
