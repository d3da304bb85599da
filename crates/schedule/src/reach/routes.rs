//! Names the poor segments, from the time that a sample took on each route. It owns no clock and no socket.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use xorcast_model::SegmentId;

/// Below this, a busy box would be taken for a poor route.
const POOR_TIME_MIN: Duration = Duration::from_millis(250);
/// Times the usual. Where all routes are slow alike, it would not help to do without some.
const POOR_FACTOR: u32 = 8;
const COUNTED_TIME_MAX: Duration = Duration::from_secs(10);
/// For a sample that did not come back.
pub const NEVER: Duration = Duration::MAX;

#[derive(Debug, Default)]
pub struct Routes {
    /// For each pair of segments, the lower first.
    times: BTreeMap<[SegmentId; 2], Duration>,
}

impl Routes {
    /// A sample goes there and back, so the better of a route's two times counts. The worse may be one box's fault.
    pub fn note(&mut self, from: SegmentId, to: SegmentId, took: Duration) {
        let best = self.times.entry([from.min(to), from.max(to)]).or_insert(took);
        *best = took.min(*best);
    }

    pub fn reaches(&self, segment: SegmentId) -> bool {
        self.times.iter().any(|(pair, &took)| pair.contains(&segment) && took != NEVER)
    }

    /// Whether two segments other than this one are known to reach each other.
    pub fn work_beyond(&self, own: SegmentId) -> bool {
        self.times.iter().any(|(pair, &took)| !pair.contains(&own) && took != NEVER)
    }

    /// Of its routes to those that are not `poor`. A sample may pass a lossy uplink by luck, but seldom as quickly as a sound one.
    pub fn total_time(&self, segment: SegmentId, poor: &BTreeSet<SegmentId>) -> Duration {
        let routes =
            self.times.iter().filter(|(pair, _)| pair.contains(&segment) && !pair.iter().any(|it| poor.contains(it)));
        routes.map(|(_, &took)| took.min(COUNTED_TIME_MAX)).sum()
    }

    pub fn forget(&mut self, segment: SegmentId) {
        self.times.retain(|pair, _| !pair.contains(&segment));
    }

    /// A few segments without which all routes are good. Of two that are as much to blame, it is not `own`.
    pub fn poor_segments(&self, own: SegmentId) -> BTreeSet<SegmentId> {
        let mut times = Vec::from_iter(self.times.values().copied().filter(|&it| it != NEVER));
        times.sort_unstable();
        // One poor segment of three spoils two routes of three.
        let limit = POOR_TIME_MIN.max(times.get(times.len() / 4).map_or(Duration::ZERO, |&usual| usual * POOR_FACTOR));
        let mut bad = Vec::from_iter(self.times.iter().filter(|(_, took)| **took > limit).map(|(&pair, _)| pair));
        // Nothing is heard of the route between two poor segments, so their bad routes alone would not tell them from the others.
        let good =
            |segment| self.times.iter().filter(|(pair, took)| pair.contains(&segment) && **took <= limit).count();
        let mut poor = BTreeSet::new();
        loop {
            let mut blame = BTreeMap::<SegmentId, usize>::new();
            bad.iter().flatten().for_each(|&segment| *blame.entry(segment).or_default() += 1);
            let Some((worst, _)) = blame
                .into_iter()
                .max_by_key(|&(it, routes)| (Reverse(good(it)), routes, self.total_time(it, &poor), it != own))
            else {
                // Behind a lossy uplink, one lucky sample makes all other segments look worse than its two ends.
                let segments = BTreeSet::from_iter(self.times.keys().flatten()).len();
                return if 2 * poor.len() > segments + 1 && !poor.contains(&own) { [own].into() } else { poor };
            };
            bad.retain(|pair| !pair.contains(&worst));
            poor.insert(worst);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As segment 0 sees it.
    fn poor(segments: u16, took_ms: impl Fn(u16, u16) -> Option<u64>) -> Vec<u16> {
        let mut routes = Routes::default();
        for (from, to) in (0..segments).flat_map(|a| (0..segments).map(move |b| (a, b))).filter(|(a, b)| a != b) {
            routes.note(SegmentId(from), SegmentId(to), took_ms(from, to).map_or(NEVER, Duration::from_millis));
        }
        routes.poor_segments(SegmentId(0)).into_iter().map(|it| it.0).collect()
    }

    #[test]
    fn a_bad_uplink_is_blamed_on_its_segment_even_if_that_is_our_own() {
        for (segments, bad) in [(3, 0), (3, 2), (12, 0), (12, 5)] {
            assert_eq!(poor(segments, |a, b| Some(if a == bad || b == bad { 700 } else { 9 })), [bad]);
        }
    }

    #[test]
    fn a_lost_route_costs_one_of_its_ends() {
        assert_eq!(poor(4, |a, b| (a + b != 5).then_some(9)), [3]);
        assert_eq!(poor(4, |a, b| (a + b != 1).then_some(9)), [1]);
        assert_eq!(poor(2, |_, _| None), [1]);
    }

    #[test]
    fn of_the_ends_of_one_bad_route_that_with_the_slower_others_is_blamed() {
        assert_eq!(
            poor(4, |a, b| Some(if a + b == 5 {
                300
            } else if a == 2 || b == 2 {
                120
            } else {
                9
            })),
            [2]
        );
    }

    #[test]
    fn two_segments_that_send_no_report_are_not_outvoted() {
        let mut routes = Routes::default();
        for (from, to) in [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3)] {
            routes.note(SegmentId(from), SegmentId(to), if to == 1 { Duration::from_millis(9) } else { NEVER });
        }
        assert_eq!(routes.poor_segments(SegmentId(0)), [2, 3].map(SegmentId).into());
    }

    #[test]
    fn one_lucky_sample_does_not_put_the_blame_on_most_segments() {
        let mut routes = Routes::default();
        for to in 1..12 {
            routes.note(SegmentId(0), SegmentId(to), if to == 9 { Duration::from_millis(30) } else { NEVER });
        }
        assert_eq!(routes.poor_segments(SegmentId(0)), [SegmentId(0)].into());
    }

    #[test]
    fn neither_a_slow_backbone_nor_one_slow_box_makes_a_segment_poor() {
        assert!(poor(6, |a, _| Some(600 + 50 * u64::from(a))).is_empty());
        assert!(poor(6, |from, _| (from != 3).then_some(9)).is_empty());
    }
}
