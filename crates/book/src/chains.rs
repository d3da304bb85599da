//! Schedules that read the results of others. A chain has far more paths than schedules, so each walk meets a table once.

use std::collections::BTreeSet;

use crate::{State, effort, schedule_behind};

/// These tables, and all that are read by the schedules behind them.
fn tables_behind<'a>(
    tables: impl IntoIterator<Item = &'a String>,
    read_by: impl Fn(&str) -> Option<&'a BTreeSet<String>>,
) -> BTreeSet<&'a String> {
    let (mut ahead, mut seen) = (Vec::from_iter(tables), BTreeSet::new());
    while let Some(table) = ahead.pop() {
        if seen.insert(table) {
            ahead.extend(schedule_behind(table).and_then(&read_by).into_iter().flatten());
        }
    }
    seen
}

impl State {
    /// The tables that a schedule's present SQL reads, be it through other schedules.
    pub(crate) fn tables_read_through(&self, name: &str) -> BTreeSet<&String> {
        let read_by = |name: &str| Some(&self.schedules.get(name)?.schedule.tables);
        tables_behind(read_by(name).into_iter().flatten(), read_by)
    }

    /// The schedules whose results any of its queries has read, be it through others. Two that have changed places have
    /// each read the other, so it may be among them.
    pub(crate) fn schedules_below(&self, name: &str) -> BTreeSet<&str> {
        let read_by = |name: &str| Some(&self.series.get(name)?.tables);
        let tables = tables_behind(read_by(name).into_iter().flatten(), read_by);
        tables.into_iter().filter_map(|table| schedule_behind(table)).collect()
    }

    /// What it takes to compare one of a schedule's results with its input, in windows passed, once the results that it
    /// shares with its neighbours are known. An entry's allowance goes by this, so it is a rule.
    pub fn weight_of_a_result(&self, name: &str) -> usize {
        const OF_READINGS: usize = 8;
        let weight = |name: &str| {
            let series = self.series.get(name)?;
            let span_s = series.window_s.saturating_add(series.lookback_s);
            let span_s = span_s.saturating_add(series.lookahead_s.unwrap_or(0));
            let of_table = |table: &String| match schedule_behind(table) {
                Some(below) => Some(span_s.checked_div(self.series.get(below)?.window_s)? as usize),
                None => Some(span_s.checked_div(self.input.window_s(table))? as usize * OF_READINGS),
            };
            Some(effort::OF_A_JOB + series.tables.iter().filter_map(of_table).sum::<usize>())
        };
        self.schedules_below(name).into_iter().chain([name]).filter_map(weight).sum::<usize>().max(1)
    }

    /// The same for pinning and committing one. That also passes every result which reads it.
    pub fn weight_of_a_commit(&self, name: &str) -> usize {
        let readers = self.series.iter().filter(|(reader, _)| self.schedules_below(reader).contains(name));
        let reached = readers.map(|(_, it)| it.lookback_s.checked_div(it.window_s).unwrap_or(0) as usize + 1);
        self.weight_of_a_result(name) + reached.sum::<usize>()
    }
}
