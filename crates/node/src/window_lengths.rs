//! A job reads the windows with the same starts of all its tables. Where their lengths differ, those may be other times.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_catalog::window_after;
use xorcast_model::Window;

use crate::{Error, Node, Result};

/// In seconds, by table.
pub(crate) type Lengths = BTreeMap<String, u32>;

fn starts(window: Window, window_s: u32) -> bool {
    Window::containing(window.start_unix_s, window_s) == window
}

/// Each table must be read for all the time that another is.
pub(crate) fn check_named(lengths: &Lengths, named: &BTreeSet<Window>) -> Result<()> {
    for &window in named.iter().filter(|&&it| it != Window::UNTIMED) {
        let longest_s = lengths.values().copied().filter(|&it| starts(window, it)).max().unwrap_or(0);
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

pub(crate) fn check_from(lengths: &Lengths, table: &str, from: Window) -> Result<()> {
    let window_s = lengths[table];
    if starts(from, window_s) || lengths.values().all(|&it| it == window_s) {
        return Ok(());
    }
    Err(partly_read(table, window_s, Window::containing(from.start_unix_s, window_s)))
}

fn partly_read(table: &str, window_s: u32, unread: Window) -> Error {
    Error::invalid(format!(
        "table {table:?} has windows of {window_s} s, unlike the others, and {unread} would not be read: give a range \
         from a time that starts a window of each"
    ))
}

impl Node {
    pub(crate) async fn check_lengths(
        &self,
        tables: &[String],
        named: &BTreeSet<Window>,
        from: Option<Window>,
    ) -> Result<()> {
        if tables.len() < 2 {
            return Ok(());
        }
        let all = self.catalog.tables(self.deadline()).await?.into_iter();
        let lengths = Lengths::from_iter(
            all.filter(|it| !it.is_lookup && tables.contains(&it.name)).map(|it| (it.name, it.window_s)),
        );
        match from {
            Some(from) => lengths.keys().try_for_each(|table| check_from(&lengths, table, from)),
            None => check_named(&lengths, named),
        }
    }
}
