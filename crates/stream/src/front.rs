//! How far a source's own rows have come, and which times they cover. It owns no clock.
//!
//! No single row is believed, since one wrong clock would close windows and fill the gap that an outage has left. A source has
//! passed what a quorum of its meters has passed. A row covers its time unless so many meters were missing then that no quorum
//! was left.

mod meter;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use xorcast_catalog::input::Spans;
use xorcast_model::Patience;
use xorcast_model::writes::Sighting;

use self::meter::Meter;

/// Those with the smallest hashes stand for all.
const METERS_MAX: usize = 256;
/// One wrong clock has a key for each phase.
const PHASES: usize = 3;
const DOUBTED_MAX: usize = 1_024;

#[derive(Default)]
pub(crate) struct Front {
    pub unix_ms: Option<i64>,
    meters: BTreeMap<u64, Meter>,
    /// The times of rows that cover nothing yet, in order. The front may still reach them.
    doubted: Vec<i64>,
    /// How long the source has been heard, by its rows' times. An outage adds nothing, and so forgets no meter.
    age_ms: i64,
    /// The front when that was last counted.
    aged_unix_ms: Option<i64>,
    /// The last write had only rows of the moment.
    was_live: bool,
    covered: Spans,
    /// Of any row.
    latest_unix_ms: Option<i64>,
}

impl Front {
    /// Gives the times that the source's rows are now known to cover.
    pub fn observe(&mut self, sightings: &[Sighting], now_unix_ms: i64, patience: Patience, window_s: u32) -> Spans {
        let silence_ms = patience.silence_ms();
        let lateness_ms = i64::from(patience.lateness_s.unwrap_or(0)) * 1000;
        let times = distinct(sightings.iter().map(|it| it.unix_ms).collect());
        self.latest_unix_ms = self.latest_unix_ms.max(times.last().copied());
        // A sender that takes boxes in turn shows each only some of its meters. Then the grid's clock bears a write out.
        let is_live = times.iter().all(|&it| (0..=silence_ms / 4).contains(&(now_unix_ms - it)));
        let stays_live = std::mem::replace(&mut self.was_live, is_live) && is_live;
        let mut covered = if stays_live { runs(&times, silence_ms).collect() } else { Vec::new() };

        let heard = self.hear(sightings, silence_ms);
        self.doubted =
            distinct([self.times_by_right_clocks(sightings, silence_ms), std::mem::take(&mut self.doubted)].concat());
        self.settle(silence_ms, &mut covered);
        let before_unix_ms = std::mem::replace(&mut self.aged_unix_ms, self.unix_ms).unwrap_or(i64::MIN);
        let front_unix_ms = self.unix_ms.unwrap_or(i64::MIN);
        covered.iter().for_each(|&span| _ = self.covered.add(span, silence_ms));
        let since = |unix_ms: i64| {
            let length =
                |(first, last): (i64, i64)| front_unix_ms.min(last + silence_ms).saturating_sub(first.max(unix_ms));
            let step_ms = front_unix_ms.saturating_sub(unix_ms).max(0);
            step_ms.min(silence_ms + self.covered.iter().map(|it| length(it).max(0)).sum::<i64>())
        };
        self.age_ms = self.meters.values().map(|it| it.heard_at_ms).fold(self.age_ms + since(before_unix_ms), i64::max);
        for (_, meter) in self.meters.iter_mut().filter(|(hash, _)| heard.binary_search(hash).is_ok()) {
            meter.heard_at_ms = self.age_ms - since(meter.latest_unix_ms.max(before_unix_ms));
        }
        let memory_ms = |it: &Meter| {
            lateness_ms
                + it.pace_ms()
                    .map_or(i64::from(window_s) * 1000 + silence_ms, |pace_ms| 3 * pace_ms)
                    .max(2 * silence_ms)
        };
        if self.meters.extract_if(.., |_, it| self.age_ms - it.heard_at_ms > memory_ms(it)).count() > 0 {
            // A long write may have other keys for the places that are now free.
            let is_recent = |it: &&Sighting| it.unix_ms >= front_unix_ms && !self.meters.contains_key(&it.meter);
            self.hear(
                &Vec::from_iter(
                    sightings.iter().filter(is_recent).filter(|it| Some(&it.meter) > heard.last()).copied(),
                ),
                silence_ms,
            );
            self.settle(silence_ms, &mut covered);
        }
        for meter in self.meters.values_mut() {
            covered.extend(self.unix_ms.into_iter().flat_map(|it| meter.borne_out_by(it, silence_ms)));
            meter.tidy(now_unix_ms);
        }
        self.limit_doubts(lateness_ms, silence_ms);
        covered.sort_unstable();
        let mut spans = Spans::default();
        covered.into_iter().for_each(|span| _ = spans.add(span, silence_ms));
        spans
    }

    /// How far some rows have been ahead of the clock.
    pub fn lead_ms(&self, now_unix_ms: i64) -> i64 {
        self.latest_unix_ms.map_or(0, |it| (it - now_unix_ms).max(0))
    }

    /// Gives the meters of the sample that have rows here, in order.
    fn hear(&mut self, sightings: &[Sighting], silence_ms: i64) -> Vec<u64> {
        let mut sample = BTreeMap::from_iter(self.meters.keys().map(|&hash| (hash, Vec::new())));
        let mut hash_max = u64::MAX;
        for &Sighting { meter, unix_ms } in sightings {
            if meter <= hash_max {
                sample.entry(meter).or_default().push(unix_ms);
                if sample.len() > METERS_MAX {
                    hash_max = sample.pop_last().map_or(hash_max, |(hash, _)| hash - 1);
                }
            }
        }
        self.meters.retain(|&hash, _| hash <= hash_max);
        sample.retain(|_, times| !times.is_empty());
        let mut firsts = Vec::from_iter(sample.values().filter_map(|times| times.iter().min().copied()));
        firsts.sort_unstable();
        let opening_unix_ms = self.unix_ms.or((firsts.len() > 1).then(|| firsts[(firsts.len() - 1) / 2]));
        let hear = |(hash, times)| {
            let times = distinct(times);
            let new = || Meter::new(self.age_ms, opening_unix_ms.map(|it| (times[0], it)));
            self.meters.entry(hash).or_insert_with(new).hear(&times, silence_ms);
            hash
        };
        sample.into_iter().map(hear).collect()
    }

    /// A wrong clock's rows would shorten a gap by up to a reading, in which no other meter is due yet.
    fn times_by_right_clocks(&self, sightings: &[Sighting], silence_ms: i64) -> Vec<i64> {
        let (front, is_plausible) = (self.passed(silence_ms), self.plausibility());
        let is_ahead = |it: &&Sighting| Some(it.unix_ms) > front && !is_plausible(&it.unix_ms);
        let fast = BTreeSet::from_iter(sightings.iter().filter(is_ahead).map(|it| it.meter));
        let is_slow = |it: &Sighting| match self.meters.get(&it.meter) {
            Some(meter) => {
                meter.pace_ms().is_some_and(|pace_ms| Some(meter.latest_unix_ms + pace_ms.max(silence_ms)) < front)
            }
            None => Some(it.unix_ms + silence_ms) < self.unix_ms,
        };
        sightings.iter().filter(|it| !fast.contains(&it.meter) && !is_slow(it)).map(|it| it.unix_ms).collect()
    }

    /// Tells whether a quorum was left at a time, without the meters that were missing.
    fn plausibility(&self) -> impl Fn(&i64) -> bool + use<> {
        let (mut starts, mut ends): (Vec<_>, Vec<_>) = self.meters.values().flat_map(Meter::absences).unzip();
        starts.sort_unstable();
        ends.sort_unstable();
        let spare = self.meters.len() - self.quorum();
        move |unix_ms| starts.partition_point(|it| it <= unix_ms) - ends.partition_point(|it| it < unix_ms) <= spare
    }

    fn settle(&mut self, silence_ms: i64, covered: &mut Vec<(i64, i64)>) {
        self.unix_ms = self.passed(silence_ms);
        // A meter that has come only once is never missing. It still shows where the source's rows begin and end.
        let spare = self.meters.len() - self.quorum();
        let first =
            self.nth(self.quorum().saturating_sub(1), Meter::first_unix_ms).map_or(i64::MAX, |it| it - silence_ms);
        let last = self.nth(spare, |it| it.latest_unix_ms).max(self.unix_ms).map_or(i64::MIN, |it| it + silence_ms);
        let is_plausible = &self.plausibility();
        let latest = self.meters.values().map(|it| it.latest_unix_ms);
        let plausible = distinct(self.doubted.iter().copied().chain(latest).filter(is_plausible).collect());
        let mut inside = runs(&plausible, silence_ms).filter(|&(begin, end)| begin <= last && first <= end);
        let Some((from, to)) = inside.next().map(|it| (it.0, inside.last().unwrap_or(it).1)) else { return };
        let believed = Vec::from_iter(self.doubted.extract_if(.., |it| (from..=to).contains(it) && is_plausible(it)));
        covered.extend(runs(&believed, silence_ms));
    }

    /// A tenth of the meters, and more than one clock's if there are enough.
    fn quorum(&self) -> usize {
        let meters = self.meters.len();
        (meters / 10 + 1).max(meters.saturating_sub(2).clamp(2, PHASES + 1)).min(meters)
    }

    fn passed(&self, silence_ms: i64) -> Option<i64> {
        let (meters, newcomers) = (self.meters.len(), self.meters.values().filter(|it| it.pace_ms().is_none()).count());
        if (meters, newcomers) == (1, 1) {
            return None;
        }
        // The first rows that a box hears may be of any part of the source, so then it takes most.
        let is_new = self.age_ms <= 2 * silence_ms && 2 * newcomers > meters;
        let quorum = self.quorum().max(if is_new { meters / 2 + 1 } else { 0 });
        let by_quorum = self.nth(meters - quorum, |it| it.latest_unix_ms);
        // A busy meter need not wait for slow ones, as long as none of them is due.
        let none_due = self.meters.values().map(Meter::owes_nothing_through).min()?;
        self.meters.values().map(|it| it.latest_unix_ms).filter(|&it| it <= none_due).max().max(by_quorum)
    }

    /// From the earliest.
    fn nth(&self, place: usize, time: impl Fn(&Meter) -> i64) -> Option<i64> {
        let mut times = Vec::from_iter(self.meters.values().map(time));
        (place < times.len()).then(|| *times.select_nth_unstable(place).1)
    }

    /// Forgetting one can only keep a window provisional.
    fn limit_doubts(&mut self, lateness_ms: i64, silence_ms: i64) {
        self.doubted.retain(|&it| Some(it + lateness_ms + silence_ms) >= self.unix_ms);
        if self.doubted.len() > DOUBTED_MAX {
            self.doubted.dedup_by_key(|it| it.div_euclid(silence_ms / 4 + 1));
            self.doubted.truncate(DOUBTED_MAX);
        }
        self.doubted.shrink_to(DOUBTED_MAX);
    }
}

fn distinct(mut times: Vec<i64>) -> Vec<i64> {
    times.sort_unstable();
    times.dedup();
    times
}

/// The first and the last of each run of times that has no gap.
fn runs(times: &[i64], silence_ms: i64) -> impl Iterator<Item = (i64, i64)> {
    times.chunk_by(move |earlier, later| later - earlier <= silence_ms).map(|run| (run[0], run[run.len() - 1]))
}
