//! How far each of a source's meters has come. Those with the smallest hashes stand for all.

use std::collections::BTreeMap;

use xorcast_catalog::input::Spans;

use super::{Series, overlap_ms};

pub(super) const METERS_MAX: usize = 256;
/// One wrong clock has a key for each phase.
pub(super) const PHASES: usize = 3;

#[derive(Default)]
pub(super) struct Sample {
    meters: BTreeMap<u64, Meter>,
    pub writes: u64,
}

struct Meter {
    latest_unix_ms: i64,
    /// Between its last two rows.
    step_ms: Option<i64>,
    /// The last write that took it further.
    write: u64,
    /// How far the source had come when it was last heard.
    heard_unix_ms: i64,
    is_slow: bool,
}

/// A meter has come further.
pub(super) struct News {
    pub meter: u64,
    /// Of its first new row.
    pub unix_ms: i64,
    pub previous_write: u64,
}

/// A tenth of the meters, and more than one clock's if there are enough.
pub(super) fn quorum(meters: usize) -> usize {
    (meters / 10 + 1).max(meters.saturating_sub(2).clamp(2, PHASES + 1)).min(meters)
}

impl Sample {
    /// `all` is in order of hash.
    pub fn hear(&mut self, all: &[Series], edge_unix_ms: Option<i64>) -> Vec<News> {
        self.writes += 1;
        let mut news = Vec::from_iter(all.iter().take(METERS_MAX).filter_map(|it| self.note(it)));
        self.trim();
        news.retain(|it| self.meters.contains_key(&it.meter));
        let reached = self.reached().unwrap_or(i64::MIN);
        for meter in self.meters.values_mut().filter(|it| it.write == self.writes) {
            meter.heard_unix_ms = meter.latest_unix_ms.min(reached).max(edge_unix_ms.unwrap_or(i64::MIN));
        }
        news
    }

    fn note(&mut self, series: &Series) -> Option<News> {
        let new =
            Meter { latest_unix_ms: i64::MIN, step_ms: None, write: 0, heard_unix_ms: series.last(), is_slow: false };
        let meter = self.meters.entry(series.meter()).or_insert(new);
        let rows = &series.0[series.0.partition_point(|it| it.unix_ms <= meter.latest_unix_ms)..];
        let unix_ms = rows.first()?.unix_ms;
        let before = rows.iter().map(|it| it.unix_ms).rfind(|&it| it < series.last());
        meter.step_ms = before.or((meter.write > 0).then_some(meter.latest_unix_ms)).map(|it| series.last() - it);
        meter.latest_unix_ms = series.last();
        Some(News { meter: series.meter(), unix_ms, previous_write: std::mem::replace(&mut meter.write, self.writes) })
    }

    fn trim(&mut self) {
        while self.meters.len() > METERS_MAX {
            self.meters.pop_last();
        }
    }

    /// A clock that was set right goes back, and its meter starts afresh.
    pub fn forget_future(&mut self, series: &Series, now_unix_ms: i64) -> bool {
        let was_ahead = self.meters.get(&series.meter()).is_some_and(|it| it.latest_unix_ms > now_unix_ms);
        was_ahead && series.last() <= now_unix_ms && self.meters.remove(&series.meter()).is_some()
    }

    /// Forgets those that the source has gone on without, for `memory_ms` and three of their steps. Only the times in which
    /// it was `heard` count, so an outage forgets none. Gives whether there were any.
    pub fn forget(&mut self, all: &[Series], heard: &Spans, edge_unix_ms: i64, memory_ms: i64) -> bool {
        let Some(reached) = self.reached() else { return false };
        let is_gone = |meter: &Meter| {
            overlap_ms(heard, meter.heard_unix_ms, edge_unix_ms) > memory_ms.max(3 * meter.step_ms.unwrap_or(0))
        };
        let gone = self.meters.extract_if(.., |_, it| is_gone(it)).count();
        // A long write may have other keys for those places.
        if gone > self.meters.len() {
            let newest = all.iter().filter(|it| (reached..=edge_unix_ms).contains(&it.last()));
            newest.take(METERS_MAX).for_each(|series| _ = self.note(series));
            self.trim();
        }
        gone > 0
    }

    /// A meter is slow once a new row of it `is_late`, or its part of a write `is_shifted`, early at both ends. It stays so
    /// while it `is_behind`, as it is just after an outage.
    pub fn is_slow(&mut self, series: &Series, is_late: bool, is_behind: bool, is_shifted: bool) -> bool {
        match self.meters.get_mut(&series.meter()) {
            None => is_late || is_shifted,
            Some(meter) if meter.write < self.writes => meter.is_slow,
            Some(meter) => {
                meter.is_slow = is_behind && (meter.is_slow || is_shifted || (is_late && meter.step_ms.is_some()));
                meter.is_slow
            }
        }
    }

    /// About how many the sample stands for.
    pub fn all_meters(&self) -> u32 {
        let largest = self.meters.keys().next_back().filter(|_| self.meters.len() == METERS_MAX);
        (self.meters.len() as f64 * largest.map_or(1.0, |&hash| u64::MAX as f64 / hash as f64)) as u32
    }

    /// By a quorum.
    pub fn reached(&self) -> Option<i64> {
        self.reached_by(quorum(self.meters.len()))
    }

    /// The same, but the first rows that a box hears may be of any part of the source.
    pub fn passed(&self) -> Option<i64> {
        let (meters, newcomers) = (self.meters.len(), self.meters.values().filter(|it| it.step_ms.is_none()).count());
        match (meters, newcomers) {
            (1, 1) => None,
            _ if self.writes == 1 && newcomers == meters => self.reached_by(meters / 2 + 1),
            _ => self.reached(),
        }
    }

    /// To judge one meter's clock.
    pub fn votes_needed(&self) -> usize {
        quorum(self.meters.len()).min(self.meters.len().saturating_sub(1)).max(1)
    }

    fn reached_by(&self, meters: usize) -> Option<i64> {
        let mut times = Vec::from_iter(self.meters.values().map(|it| it.latest_unix_ms));
        let place = times.len().checked_sub(meters.max(1))?;
        Some(*times.select_nth_unstable(place).1)
    }
}
