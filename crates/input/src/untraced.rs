//! An imported table whose windows expired without a trace. Any old one that has no files may have had some.

use std::collections::BTreeMap;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_model::Window;

use crate::table::TableData;
use crate::window_after;

/// In the year 2200.
const FAR_AHEAD_UNIX_MS: i64 = 7_258_118_400_000;

#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub struct Untraced {
    #[n(0)]
    pub made_unix_ms: i64,
    /// The shortest that it had.
    #[n(1)]
    pub retention_s: u64,
    /// Expiry has left a trace since this time. If the import does not know one, the next `Command::Age` gives it.
    #[n(2)]
    pub until_unix_ms: Option<i64>,
}

/// With the table's runs of windows that are known to have expired.
pub(crate) type Undated = (Untraced, BTreeMap<Window, Window>);

impl TableData {
    pub(crate) fn presume_expired(&mut self, untraced: Untraced) {
        let traced = self.expired_runs.clone();
        let kept = self
            .windows
            .iter()
            .filter(|(_, facts)| facts.changed_at > 0)
            .map(|(&window, _)| window)
            .collect_vec()
            .into_iter();
        let (step_s, end) = (i64::from(self.table.window_s), self.window_at(FAR_AHEAD_UNIX_MS));
        let firsts = [Window::EARLIEST].into_iter().chain(kept.clone().map(|it| window_after(it, step_s)));
        let gaps = firsts.zip(kept.map(|it| window_after(it, -step_s)).chain([end])).collect_vec();
        self.expired_runs = joined(gaps, &traced);
        self.untraced = Some((untraced, traced));
        untraced.until_unix_ms.into_iter().for_each(|unix_ms| self.date_untraced(unix_ms));
    }

    /// Takes back what cannot have expired by this time.
    pub(crate) fn date_untraced(&mut self, unix_ms: i64) {
        let Some((Untraced { made_unix_ms, retention_s, .. }, traced)) = self.untraced.take() else { return };
        let cutoff_unix_ms = unix_ms.saturating_sub_unsigned(retention_s.saturating_mul(1000));
        let end = self.window_at(cutoff_unix_ms.max(0));
        let runs = self.expired_runs.iter().filter(|_| cutoff_unix_ms > made_unix_ms);
        self.expired_runs = joined(runs.map(|(&first, &last)| (first, last.min(end))).collect(), &traced);
    }

    fn window_at(&self, unix_ms: i64) -> Window {
        Window::containing(unix_ms / 1000, self.table.window_s)
    }
}

fn joined(runs: Vec<(Window, Window)>, others: &BTreeMap<Window, Window>) -> BTreeMap<Window, Window> {
    let all = runs.into_iter().chain(others.clone()).filter(|(first, last)| first <= last).sorted();
    all.coalesce(|a, b| if b.0 <= a.1 { Ok((a.0, a.1.max(b.1))) } else { Err((a, b)) }).collect()
}
