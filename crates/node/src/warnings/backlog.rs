//! What the log says of the boxes that a schedule's earlier results lack. `xorcast_warn::growing_windows` decides.

use std::collections::BTreeSet;

use xorcast_catalog::{Job, State, schedule_behind, window_after};
use xorcast_live::lacking_below;
use xorcast_model::{Grid, NodeId, Window};
use xorcast_warn::{Past, Terms, growing_windows};

use super::statements::chain;

pub(super) struct Backlog<'a> {
    state: &'a State,
    grid: &'a Grid,
    name: &'a str,
    window_s: u32,
    /// Those of readings, at any depth below it.
    tables: BTreeSet<String>,
}

impl<'a> Backlog<'a> {
    pub fn of(state: &'a State, grid: &'a Grid, name: &'a str) -> Self {
        let (all, of) = (state.ranked_schedules(), state.schedule(name));
        let below = of.into_iter().flat_map(|of| chain(of, &all)).flat_map(|it| &it.schedule.tables);
        let tables = below.filter(|it| schedule_behind(it).is_none() && state.input().expects_receipts(it)).cloned();
        Self { state, grid, name, window_s: of.map_or(1, |it| it.schedule.window_s), tables: tables.collect() }
    }

    /// Among those that a job looks back on, in this table of the schedule's results.
    pub fn growing_windows(&self, reader: &Job, table: &str, terms: &Terms) -> BTreeSet<Window> {
        let (Some(gaps), Some((_, own))) = (reader.pin.gaps.results.get(table), reader.slot()) else {
            return [].into();
        };
        let first = gaps.provisional.first().into_iter().chain(gaps.missing.first()).min().copied().unwrap_or(own);
        let (read, step_s) = (&reader.pin.results[table].read, i64::from(self.window_s));
        let lacking_in = |window| {
            let revision = read[read.binary_search_by(|it| Window::cmp(&window, &it.0)).ok()?].1;
            Some(lacking_below(self.state, self.state.revisions(self.name, window).find(|it| it.revision == revision)?))
        };
        let mut next_began = self.began(own);
        let past = |window| {
            let unread = match gaps.missing.contains(&window) {
                true => &self.owing(window) | &self.boxes_with_files(window),
                false => gaps.provisional.contains(&window).then(|| lacking_in(window)).flatten().unwrap_or_default(),
            };
            let mut jobs = self.state.revisions(self.name, window).filter(|it| it.output().is_some());
            let then = jobs.find(|it| next_began.is_none_or(|next| it.pin.position < next));
            let lacked = then.map_or_else(|| self.grid.nodes().collect(), |it| lacking_below(self.state, it));
            next_began = self.began(window).into_iter().chain(next_began).min();
            self.past(window, lacked, unread)
        };
        let windows = (1..).map(|back| window_after(own, -back * step_s)).take_while(|&it| it >= first);
        let away = self.owing(window_after(reader.own_end(), -step_s).max(own));
        growing_windows(windows.map(past), &away, self.window_s, terms.stale_after_ms)
    }

    /// Whether a job of the schedule itself looks back on readings that a box may be delivering.
    pub fn is_delivering(&self, reader: &Job, table: &str, terms: &Terms) -> bool {
        let lacking_in = |job: &Job, window: Window| {
            let span = window..window_after(window, self.window_s.into());
            let own = job.pin.gaps.shortfalls.iter().filter(|it| it.table == table && span.contains(&it.window));
            BTreeSet::from_iter(own.flat_map(|it| &it.sources).filter_map(|it| it.1.via))
        };
        let first = reader.pin.gaps.shortfalls.iter().filter(|it| it.table == table).map(|it| it.window).min();
        let (Some(first), Some((_, own))) = (first, reader.slot()) else { return false };
        let past = |window| {
            let then = self.state.revisions(self.name, window).filter(|it| it.output().is_some()).last();
            let lacked = then.map_or_else(|| self.grid.nodes().collect(), |it| lacking_in(&it, window));
            self.past(window, lacked, lacking_in(reader, window))
        };
        let step_s = i64::from(self.window_s);
        let windows = (1..).map(|back| window_after(own, -back * step_s));
        let windows = windows.take_while(|&it| window_after(it, step_s) > first);
        !growing_windows(windows.map(past), &self.owing(own), self.window_s, terms.stale_after_ms).is_empty()
    }

    fn past(&self, window: Window, lacked: BTreeSet<NodeId>, unread: BTreeSet<NodeId>) -> Past {
        let owing = self.owing(window);
        Past { window, lacked, unread, is_bare: owing.is_empty() && self.boxes_with_files(window).is_empty(), owing }
    }

    /// Where the log was when the window first ran.
    fn began(&self, window: Window) -> Option<u64> {
        self.state.revisions(self.name, window).last().map(|it| it.pin.position)
    }

    /// A window that has expired will not run again.
    fn kept(&self, window: Window) -> impl Iterator<Item = (&String, Window)> {
        let span = window..window_after(window, self.window_s.into());
        let all = self.tables.iter().flat_map(move |table| {
            self.state.windows_read(table, &[].into(), Some(&span)).into_iter().map(move |it| (table, it))
        });
        all.filter(|&(table, it)| !self.state.input().window(table, it).is_expired)
    }

    fn owing(&self, window: Window) -> BTreeSet<NodeId> {
        let shortfalls =
            self.kept(window).flat_map(|(table, it)| self.state.input().wholeness(table, it, true).shortfalls);
        shortfalls.filter_map(|it| it.1.via).collect()
    }

    fn boxes_with_files(&self, window: Window) -> BTreeSet<NodeId> {
        self.kept(window)
            .flat_map(|(table, it)| self.state.input().boxes_with_files(table, it..window_after(it, 1)))
            .collect()
    }
}
