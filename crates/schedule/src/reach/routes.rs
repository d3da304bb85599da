//! Names the poor segments, from how much longer than in calm times a sample took on each route. It owns no clock and no socket.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use xorcast_model::SegmentId;

/// Below this, a busy box would be taken for a poor route.
const POOR_TIME_MIN: Duration = Duration::from_millis(250);
/// Times the usual. Where all routes are slow alike, it would not help to do without some.
const POOR_FACTOR: u32 = 8;
const COUNTED_TIME_MAX: Duration = Duration::from_secs(10);
/// A route is bad if it was slow in two of so many soundings.
const SOUNDINGS_KEPT: usize = 3;
/// For a sample that did not come back.
pub const NEVER: Duration = Duration::MAX;

/// Its ends, the lower first.
type Route = [SegmentId; 2];

/// What one sounding found.
#[derive(Clone, Debug, Default)]
pub struct Routes {
    times: BTreeMap<Route, Duration>,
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

    pub fn forget(&mut self, segment: SegmentId) {
        self.times.retain(|pair, _| !pair.contains(&segment));
    }

    fn slow(&self) -> impl Iterator<Item = Route> {
        let mut times = Vec::from_iter(self.times.values().copied().filter(|&it| it != NEVER));
        times.sort_unstable();
        // One poor segment of three spoils two routes of three.
        let limit = POOR_TIME_MIN.max(times.get(times.len() / 4).map_or(Duration::ZERO, |&usual| usual * POOR_FACTOR));
        self.times.iter().filter(move |(_, took)| **took > limit).map(|(&route, _)| route)
    }
}

/// What the last few soundings say together. One alone proves nothing: any box may stall, and a sample may pass a lossy
/// route by luck.
#[derive(Default)]
pub struct Verdict {
    /// Newest first.
    soundings: VecDeque<Routes>,
    /// A few segments without which no route is bad.
    pub poor: BTreeSet<SegmentId>,
}

fn touches(route: &Route, segments: &BTreeSet<SegmentId>) -> bool {
    route.iter().any(|it| segments.contains(it))
}

impl Verdict {
    pub fn note(&mut self, routes: Routes, own: SegmentId) {
        self.soundings.truncate(SOUNDINGS_KEPT - 1);
        self.soundings.push_front(routes);
        self.poor = self.blame(own);
    }

    /// Whether the last sounding found a slow route that the next should confirm or clear.
    pub fn is_in_doubt(&self) -> bool {
        self.soundings.iter().take(1).flat_map(Routes::slow).any(|it| !touches(&it, &self.poor))
    }

    /// Of its routes to those that are not `poor`. A sample may pass a lossy uplink by luck, but seldom as quickly as a sound one.
    fn total_time(&self, segment: SegmentId, poor: &BTreeSet<SegmentId>) -> Duration {
        let own = self.times().filter(|(route, _)| route.contains(&segment) && !touches(route, poor));
        own.map(|(_, took)| took.min(COUNTED_TIME_MAX)).sum()
    }

    fn times(&self) -> impl Iterator<Item = (Route, Duration)> {
        self.soundings.iter().flat_map(|it| &it.times).map(|(&route, &took)| (route, took))
    }

    /// Of two that are as much to blame, it is not `own`.
    fn blame(&self, own: SegmentId) -> BTreeSet<SegmentId> {
        let mut slow_times = BTreeMap::from_iter(self.times().map(|(route, _)| (route, 0)));
        self.soundings.iter().flat_map(Routes::slow).for_each(|it| *slow_times.entry(it).or_default() += 1);
        // A poor segment stays so until two soundings in a row have found nothing against it.
        let is_bad = |route: &Route| slow_times[route] > 1 || touches(route, &self.poor);
        let mut bad = BTreeSet::from_iter(self.soundings.iter().take(2).flat_map(Routes::slow).filter(is_bad));
        let mut poor = BTreeSet::new();
        loop {
            let guilt = |&segment: &SegmentId| {
                let routes = slow_times.iter().filter(|(route, _)| route.contains(&segment) && !touches(route, &poor));
                // Nothing is heard of the route between two poor segments, so slow routes alone would not tell them from the others.
                let good = routes.clone().filter(|(_, times)| **times == 0).count();
                let slow: usize = routes.map(|(_, times)| times).sum();
                (Reverse(good), slow, self.poor.contains(&segment), segment != own, self.total_time(segment, &poor))
            };
            let Some(worst) = BTreeSet::from_iter(bad.iter().flatten().copied()).into_iter().max_by_key(guilt) else {
                // Behind a lossy uplink, one lucky route makes all other segments look worse than its two ends.
                let segments = BTreeSet::from_iter(slow_times.keys().flatten()).len();
                return if 2 * poor.len() > segments + 1 && !poor.contains(&own) { [own].into() } else { poor };
            };
            bad.retain(|route| !route.contains(&worst));
            poor.insert(worst);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As segment 0 sees it.
    fn poor_after(soundings: &[&Routes]) -> Vec<u16> {
        let mut verdict = Verdict::default();
        soundings.iter().for_each(|&it| verdict.note(it.clone(), SegmentId(0)));
        verdict.poor.into_iter().map(|it| it.0).collect()
    }

    fn poor(segments: u16, took_ms: impl Fn(u16, u16) -> Option<u64>) -> Vec<u16> {
        poor_after(&[&sounding(segments, took_ms); 2])
    }

    fn sounding(segments: u16, took_ms: impl Fn(u16, u16) -> Option<u64>) -> Routes {
        let mut routes = Routes::default();
        for (from, to) in (0..segments).flat_map(|a| (0..segments).map(move |b| (a, b))).filter(|(a, b)| a != b) {
            routes.note(SegmentId(from), SegmentId(to), took_ms(from, to).map_or(NEVER, Duration::from_millis));
        }
        routes
    }

    #[test]
    fn it_takes_two_soundings_to_blame_a_segment_and_two_to_clear_it() {
        let [calm, one, other] = &[9, 2, 3].map(|bad| sounding(5, |a, b| (a != bad && b != bad).then_some(9)));
        assert!(poor_after(&[one]).is_empty() && poor_after(&[one, calm, calm, other]).is_empty());
        assert_eq!(poor_after(&[one, calm, one, calm]), [2]);
        assert!(poor_after(&[one, one, calm, calm]).is_empty());
    }

    #[test]
    fn luck_between_two_poor_segments_does_not_put_the_blame_on_a_sound_one() {
        let took_ms = |a: u16, b: u16| match (a.min(b), a.max(b)) {
            (1, 4) => Some(300),
            (4, 5) | (_, 4) => Some(200),
            (_, 5) => None,
            _ => Some(9),
        };
        assert_eq!(poor(6, took_ms), [4, 5]);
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
        assert_eq!(poor_after(&[&routes; 2]), [2, 3]);
    }

    #[test]
    fn one_lucky_sample_does_not_put_the_blame_on_most_segments() {
        let mut routes = Routes::default();
        for to in 1..12 {
            routes.note(SegmentId(0), SegmentId(to), if to == 9 { Duration::from_millis(30) } else { NEVER });
        }
        assert_eq!(poor_after(&[&routes; 2]), [0]);
    }

    #[test]
    fn neither_a_slow_backbone_nor_one_slow_box_makes_a_segment_poor() {
        assert!(poor(6, |a, _| Some(600 + 50 * u64::from(a))).is_empty());
        assert!(poor(6, |from, _| (from != 3).then_some(9)).is_empty());
    }
}
