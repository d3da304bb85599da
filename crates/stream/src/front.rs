//! How far a source's own rows have come. It owns no clock.
//!
//! The latest time of any row will not do: one meter's fast clock would close windows, and fill the gap that an outage has
//! left. So the *front* is the time that several meters have reached, or that of a row which has just been made.

use std::collections::BTreeMap;

use xorcast_catalog::input::Spans;
use xorcast_model::writes::Sighting;

/// Those with the smallest hashes stand for all.
const METERS_MAX: usize = 256;
/// One meter, and one in so many, may have a fast clock.
const METERS_PER_FAST_CLOCK: usize = 50;
/// A row that is no older than this, and not from the future, is taken at its word.
const FRESH_MS_MAX: i64 = 2_000;

#[derive(Default)]
pub(crate) struct Front {
    pub unix_ms: Option<i64>,
    meters: BTreeMap<u64, Meter>,
    fresh_unix_ms: Option<i64>,
    /// Time passes for the meters only while the source writes, so that an outage forgets none.
    active_ms: i64,
    last_write_unix_ms: Option<i64>,
    /// With when it was seen.
    lead: (i64, i64),
}

struct Meter {
    latest_unix_ms: i64,
    heard_at_ms: i64,
}

impl Front {
    /// Gives the times that a write covers. A meter is forgotten once the others have gone on without it for `memory_ms`.
    pub fn observe(&mut self, sightings: &[Sighting], now_unix_ms: i64, silence_ms: i64, memory_ms: i64) -> Spans {
        let last_unix_ms = self.last_write_unix_ms.replace(now_unix_ms).unwrap_or(now_unix_ms);
        self.active_ms += (now_unix_ms - last_unix_ms).clamp(0, silence_ms.min(memory_ms / 2));
        let (mut hash_max, is_fresh) = (u64::MAX, |unix_ms| (0..=FRESH_MS_MAX).contains(&(now_unix_ms - unix_ms)));
        for &Sighting { meter, unix_ms } in sightings {
            if is_fresh(unix_ms) {
                self.fresh_unix_ms = self.fresh_unix_ms.max(Some(unix_ms));
            }
            if meter <= hash_max {
                let known = self.meters.entry(meter).or_insert(Meter { latest_unix_ms: unix_ms, heard_at_ms: 0 });
                // A clock that was set right goes back.
                let stays = known.latest_unix_ms <= now_unix_ms || known.heard_at_ms == self.active_ms;
                known.latest_unix_ms = if stays { known.latest_unix_ms.max(unix_ms) } else { unix_ms };
                known.heard_at_ms = self.active_ms;
                if self.meters.len() > METERS_MAX {
                    hash_max = self.meters.pop_last().map_or(hash_max, |(hash, _)| hash - 1);
                }
            }
        }
        let lead_ms = sightings.iter().map(|it| it.unix_ms - now_unix_ms).fold(0, i64::max);
        if lead_ms >= self.lead.0 || self.active_ms - self.lead.1 > memory_ms {
            self.lead = (lead_ms, self.active_ms);
        }
        self.meters.retain(|_, meter| self.active_ms - meter.heard_at_ms <= memory_ms);
        let several = self.reached_by_several();
        self.unix_ms = several.max(self.fresh_unix_ms);

        // In a backlog, a fast clock's row may seem fresh. Its earlier rows must not bridge the way there.
        let counts = |&(unix_ms, _): &(i64, u64)| Some(unix_ms) <= several || is_fresh(unix_ms);
        let mut rows = Vec::from_iter(sightings.iter().map(|it| (it.unix_ms, it.meter)).filter(counts));
        rows.sort_unstable_by_key(|&(unix_ms, _)| unix_ms);
        // A fast clock's rows begin late in a write, and go on alone into a gap. A meter that is only the busiest begins on time.
        let opening = &rows[..rows.partition_point(|row| row.0 - rows[0].0 <= silence_ms)];
        let mut times = Vec::from_iter(several);
        for alone in rows.chunk_by(|earlier, later| earlier.1 == later.1) {
            let (from_unix_ms, meter) = alone[0];
            let is_trusted =
                alone[alone.len() - 1].0 - from_unix_ms <= silence_ms || opening.iter().any(|row| row.1 == meter);
            times.extend(alone.iter().map(|row| row.0).filter(|&unix_ms| is_trusted || is_fresh(unix_ms)));
        }
        times.dedup();
        times.sort_unstable();
        let mut spans = Spans::default();
        for run in times.chunk_by(|earlier, later| later - earlier <= silence_ms) {
            spans.add((run[0], run[run.len() - 1]), silence_ms);
        }
        spans
    }

    /// How far the fastest of the meters that are remembered is ahead.
    pub fn lead_ms(&self) -> i64 {
        self.lead.0
    }

    fn reached_by_several(&self) -> Option<i64> {
        let mut times = Vec::from_iter(self.meters.values().map(|meter| meter.latest_unix_ms));
        let place = times.len().checked_sub(1)?.saturating_sub(1 + times.len() / METERS_PER_FAST_CLOCK);
        Some(*times.select_nth_unstable(place).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: i64 = 3_600_000;

    fn write(front: &mut Front, rows: &[(u64, i64)], now_unix_ms: i64) -> Vec<(i64, i64)> {
        let sightings = Vec::from_iter(rows.iter().map(|&(meter, unix_ms)| Sighting { meter, unix_ms }));
        front.observe(&sightings, now_unix_ms, 10_000, 120_000).iter().collect()
    }

    #[test]
    fn a_fast_clock_covers_nothing_whether_its_rows_are_from_the_future_or_in_a_backlog() {
        for now_unix_ms in [5_000, 9 * HOUR_MS] {
            let front = &mut Front::default();
            assert_eq!(write(front, &[(1, 0), (2, HOUR_MS)], now_unix_ms), [(0, 0)]);
            assert_eq!(write(front, &[(2, HOUR_MS + 1_000)], now_unix_ms + HOUR_MS / 2), [(0, 0)]);
            assert_eq!(write(front, &[(1, 1_000)], now_unix_ms + HOUR_MS / 2), [(1_000, 1_000)]);
        }
    }

    #[test]
    fn a_few_fast_clocks_among_many_meters_do_not_move_the_front() {
        let hash = |meter: u64| meter.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let rows = Vec::from_iter((0..9_000).map(|meter| (hash(meter), if meter % 200 == 0 { HOUR_MS } else { 0 })));
        let front = &mut Front::default();
        assert_eq!(write(front, &rows, 2 * HOUR_MS), [(0, 0)]);
        assert_eq!(front.meters.len(), METERS_MAX);
    }

    #[test]
    fn one_meter_is_enough_if_its_row_is_fresh_or_the_others_are_long_gone() {
        let front = &mut Front::default();
        write(front, &[(1, 0), (2, 0)], 5_000);
        assert_eq!(write(front, &[(1, 6_000)], 6_100), [(0, 6_000)]);
        let mut late = (10..200).map(|second| write(front, &[(1, second * 1000)], second * 1000 + 5_000));
        assert_eq!((late.next(), late.last()), (Some(vec![(0, 0)]), Some(vec![(199_000, 199_000)])));
    }

    #[test]
    fn a_gap_inside_a_write_shows() {
        let rows = [(1, 30_000), (1, 0), (1, 10_000), (1, 20_001)];
        assert_eq!(write(&mut Front::default(), &rows, HOUR_MS), [(0, 10_000), (20_001, 30_000)]);
    }

    fn each_second(meter: u64, seconds: std::ops::RangeInclusive<i64>) -> impl Iterator<Item = (u64, i64)> {
        seconds.map(move |second| (meter, second * 1000))
    }

    #[test]
    fn a_fast_clock_does_not_bridge_a_gap_inside_a_write() {
        let right =
            [1, 2].into_iter().flat_map(|meter| each_second(meter, 50..=94).chain(each_second(meter, 125..=137)));
        let rows = Vec::from_iter(right.chain(each_second(3, 95..=139)));
        assert_eq!(write(&mut Front::default(), &rows, 137_000), [(50_000, 94_000), (125_000, 137_000)]);
    }

    #[test]
    fn meters_that_are_slow_or_take_turns_leave_no_gap() {
        let slow = Vec::from_iter(each_second(1, 0..=120).chain([(2, 0), (2, 60_000), (2, 120_000)]));
        let in_turn = Vec::from_iter((0..=15).map(|turn| (turn as u64 % 8, turn * 8_000)));
        for rows in [slow, in_turn] {
            assert_eq!(write(&mut Front::default(), &rows, 120_000), [(0, 120_000)]);
        }
    }
}
