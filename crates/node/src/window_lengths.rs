//! A job reads the windows with the same starts of all its tables. Where their lengths differ, those may be other times.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use xorcast_catalog::window_after;
use xorcast_model::Window;
use xorcast_model::engine::RESULTS_PREFIX;

use crate::{Error, Node, Result};

/// In seconds, by table.
pub(crate) type Lengths = BTreeMap<String, u32>;

fn starts(window: Window, window_s: u32) -> bool {
    Window::containing(window.start_unix_s, window_s) == window
}

/// Each table must be read for all the time that another is.
pub(crate) fn check_named(lengths: &Lengths, named: &BTreeSet<Window>) -> Result<()> {
    for &window in named.iter().filter(|&&it| it != Window::UNTIMED && !are_equal(lengths)) {
        let longest_s = lengths.values().copied().filter(|&it| starts(window, it)).max().unwrap_or(1);
        for (table, &window_s) in lengths {
            let times = (0..longest_s).step_by(window_s as usize).map(|after| window_after(window, after.into()));
            let mut needed = times.map(|it| Window::containing(it.start_unix_s, window_s));
            if let Some(unread) = needed.find(|it| !named.contains(it)) {
                return Err(partly_read(table, window_s, unread));
            }
        }
    }
    Ok(())
}

/// A range must not start or end inside one table's window, unless it does so in all.
pub(crate) fn check_edge(lengths: &Lengths, table: &str, edge: Window) -> Result<()> {
    let window_s = lengths[table];
    if starts(edge, window_s) || [i64::MIN, i64::MAX].contains(&edge.start_unix_s) || are_equal(lengths) {
        return Ok(());
    }
    Err(partly_read(table, window_s, Window::containing(edge.start_unix_s, window_s)))
}

fn are_equal(lengths: &Lengths) -> bool {
    lengths.values().min() == lengths.values().max()
}

fn partly_read(table: &str, window_s: u32, window: Window) -> Error {
    Error::invalid(format!(
        "table {table:?} has windows of {window_s} s, unlike the others, and the time of {window} would not be read in \
         all: give a range from and to times that start a window of each"
    ))
}

impl Node {
    pub(crate) async fn check_lengths(
        &self,
        tables: &[String],
        named: &BTreeSet<Window>,
        range: Option<&Range<Window>>,
    ) -> Result<()> {
        if tables.len() < 2 {
            return Ok(());
        }
        let (all, schedules) = self.catalog.definitions(self.deadline()).await?;
        let of_readings = all.into_iter().filter(|it| !it.is_lookup).map(|it| (it.name, it.window_s));
        let of_results = schedules.iter().map(|it| (format!("{RESULTS_PREFIX}{}", it.name), it.schedule.window_s));
        let lengths = Lengths::from_iter(of_readings.chain(of_results).filter(|(name, _)| tables.contains(name)));
        let check = |edge| lengths.keys().try_for_each(|table| check_edge(&lengths, table, edge));
        match range {
            Some(range) => check(range.start).and(check(range.end)),
            None => check_named(&lengths, named),
        }
    }
}
