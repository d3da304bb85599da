//! Names a few segments without which nothing is overdue. It owns no clock and no socket.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use xorcast_model::{Grid, NodeId, SegmentId};
use xorcast_net::Trials;

/// A large segment's waits may need the boxes of several small ones to be disjoint.
const TRIED_ROUTES_MAX: usize = 3;

/// Two boxes with an overdue message between them, so one of them is at fault, or their route. A box that has not
/// answered stands at both ends.
pub(super) type Wait = [NodeId; 2];
/// From one segment to another.
pub(super) type Route = [SegmentId; 2];
type Routes = BTreeMap<Route, Vec<Wait>>;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Cover {
    Few(BTreeSet<SegmentId>),
    /// It is the asker that is badly joined to the rest.
    Own,
    /// To do without some would not help.
    MostAreLate,
}

/// The grid as the box that has asked sees it.
pub(super) struct View<'a> {
    pub grid: &'a Grid,
    pub own: SegmentId,
    /// They are down, and have not come and gone. Nobody waits for them.
    pub dead: BTreeSet<NodeId>,
    /// They were down so lately that waits for them are still remembered.
    pub returned: BTreeSet<NodeId>,
    pub faults_max: usize,
}

impl View<'_> {
    pub fn segments_alive(&self) -> usize {
        self.alive().len()
    }

    fn alive(&self) -> BTreeSet<SegmentId> {
        let alive = self.grid.members.iter().filter(|(node, _)| !self.dead.contains(node));
        alive.map(|(_, member)| member.segment).collect()
    }

    /// Each segment that has waits of its own to explain is added to `trials`, with its worst routes.
    pub fn cover(&self, waits: &BTreeSet<Wait>, trials: &mut Trials) -> Cover {
        let routes = self.routes(waits);
        if self.waits_alone(&routes) {
            return Cover::Own;
        }
        let mut weights = BTreeMap::from_iter(routes.iter().map(|(&route, waits)| (route, disjoint(waits))));
        let mut named = BTreeSet::new();
        while let Some((is_proven, worst)) = self.worst(&weights, &routes) {
            named.extend(is_proven.then_some(worst));
            let far = weights.iter().filter(|(route, _)| route[0] == worst && route[1] != worst);
            // Of equal ones, each segment takes others.
            let far = far.sorted_by_key(|&(&[_, to], weight)| (Reverse(weight), to == self.own, to < worst));
            let mut tried = Vec::from_iter(far.map(|(route, _)| route[1]).take(TRIED_ROUTES_MAX));
            tried.extend((is_proven && tried.is_empty()).then_some(self.own));
            trials.extend((!tried.is_empty()).then_some((worst, tried)));
            weights.retain(|route, _| !route.contains(&worst));
        }
        if self.are_most_late(&named, waits) { Cover::MostAreLate } else { Cover::Few(named) }
    }

    /// Those of the suspects that these waits prove poor, without any wait for another of them.
    pub fn proven_among(&self, suspects: &BTreeSet<SegmentId>, waits: &BTreeSet<Wait>) -> BTreeSet<SegmentId> {
        let routes = self.routes(waits);
        let is_proven =
            |&segment: &SegmentId| self.is_proven(segment, &routes, |to| to == segment || !suspects.contains(&to));
        suspects.iter().copied().filter(is_proven).collect()
    }

    /// Those of the `named` whose waits all lie on one route, so that its other end may be at fault. Each comes with that end,
    /// and with third segments for it to call.
    pub fn undecided(&self, named: &BTreeSet<SegmentId>, waits: &BTreeSet<Wait>) -> Vec<(Route, Vec<SegmentId>)> {
        let routes = self.routes(waits);
        let partners = |from| routes.keys().filter(move |it| it[0] == from && it[1] != from).map(|it| it[1]);
        let case = |&segment: &SegmentId| {
            let end = partners(segment).exactly_one().ok()?;
            let thirds = self.alive().into_iter().filter(|it| *it != end && !named.contains(it));
            let thirds =
                thirds.sorted_by_key(|&it| (partners(it).count(), it < end)).take(TRIED_ROUTES_MAX).collect_vec();
            let is_silent = self.is_proven(segment, &routes, |to| to == segment);
            (!thirds.is_empty() && !is_silent).then_some(([segment, end], thirds))
        };
        named.iter().filter_map(case).collect()
    }

    /// Whether the segment has failed in its calls to these, or to answer.
    pub fn fails_with(&self, segment: SegmentId, called: &[SegmentId], waits: &BTreeSet<Wait>) -> bool {
        self.is_proven(segment, &self.routes(waits), |to| to == segment || called.contains(&to))
    }

    /// The waits of the living, each way round, with the first segment's box first.
    fn routes(&self, waits: &BTreeSet<Wait>) -> Routes {
        let (mut routes, waits) =
            (Routes::new(), waits.iter().filter(|wait| !wait.iter().any(|it| self.dead.contains(it))));
        for [a, b] in BTreeSet::from_iter(waits.flat_map(|&[a, b]| [[a, b], [b, a]])) {
            if let Some(ends) = self.grid.segment_of(a).zip(self.grid.segment_of(b)) {
                routes.entry(ends.into()).or_default().push([a, b]);
            }
        }
        routes
    }

    /// Whether the asker's segment waits for more than s boxes, on most segments, that no other waits for.
    fn waits_alone(&self, routes: &Routes) -> bool {
        let far_ends = |is_from_here: bool| {
            let far = routes.iter().filter(|([from, to], _)| from != to && *to != self.own);
            let chosen = far.filter(|(route, _)| (route[0] == self.own) == is_from_here);
            BTreeSet::from_iter(chosen.flat_map(|(_, waits)| waits).map(|wait| wait[1]))
        };
        let boxes = &far_ends(true) - &far_ends(false);
        let segments = BTreeSet::from_iter(boxes.iter().map(|&it| self.grid.segment_of(it)));
        boxes.len() > self.faults_max && 2 * segments.len() > self.segments_alive()
    }

    /// Of the other segments, that with most waits, and whether those prove it poor.
    fn worst(&self, weights: &BTreeMap<Route, usize>, routes: &Routes) -> Option<(bool, SegmentId)> {
        let mut guilts = BTreeMap::<_, usize>::new();
        for (route, weight) in weights.iter().filter(|(route, _)| route[0] != self.own) {
            *guilts.entry(route[0]).or_default() += weight;
        }
        let most = *guilts.values().max()?;
        let judge = |segment| (self.is_proven(segment, routes, |to| weights.contains_key(&[segment, to])), segment);
        guilts.into_iter().filter(|it| it.1 == most).map(|it| judge(it.0)).max()
    }

    /// No s faulty boxes could explain its dead and its waits for the segments that `count`, or each of its boxes has its own.
    fn is_proven(&self, segment: SegmentId, routes: &Routes, count: impl Fn(SegmentId) -> bool) -> bool {
        let own = routes.range([segment, SegmentId(0)]..=[segment, SegmentId(u16::MAX)]).filter(|it| count(it.0[1]));
        // A box that is silent or was down is at fault itself, and says nothing against those that wait for it.
        let is_silent = |node: NodeId| {
            let silent = self.grid.segment_of(node).and_then(|it| routes.get(&[it, it]));
            silent.is_some_and(|waits| waits.contains(&[node, node]))
        };
        let is_telling = |&[node, other]: &Wait| node == other || !(is_silent(other) || self.returned.contains(&other));
        let waits = Vec::from_iter(own.flat_map(|it| it.1).copied().filter(is_telling));
        let (late, boxes) = (disjoint(&waits), self.grid.nodes_on(segment).count());
        let dead = self.grid.nodes_on(segment).filter(|it| self.dead.contains(it)).count();
        late > self.faults_max
            || (late + dead > self.faults_max.min(boxes.saturating_sub(1)) && 2 * late > boxes - dead)
    }

    /// Most segments are named, or most boxes of the rest wait for each other.
    fn are_most_late(&self, named: &BTreeSet<SegmentId>, waits: &BTreeSet<Wait>) -> bool {
        let is_left = |node: &NodeId| {
            !self.dead.contains(node) && self.grid.segment_of(*node).is_some_and(|it| !named.contains(&it))
        };
        let mut waiting = BTreeSet::new();
        for wait in waits.iter().filter(|it| it.iter().all(is_left)) {
            if !wait.iter().any(|it| waiting.contains(it)) {
                waiting.extend(*wait);
            }
        }
        let left = self.grid.nodes().filter(is_left).count();
        2 * named.len() > self.segments_alive() || waiting.len() > (2 * self.faults_max).max(left / 2)
    }
}

/// The most of these waits of which no two share a box. No fewer faulty boxes could have caused them all.
fn disjoint(waits: &[Wait]) -> usize {
    type Partners = BTreeMap<NodeId, Vec<NodeId>>;
    fn pair(node: NodeId, all: &Partners, pairs: &mut BTreeMap<NodeId, NodeId>, seen: &mut BTreeSet<NodeId>) -> bool {
        all[&node].iter().any(|&other| {
            let is_free = seen.insert(other) && pairs.get(&other).copied().is_none_or(|it| pair(it, all, pairs, seen));
            pairs.extend(is_free.then_some((other, node)));
            is_free
        })
    }
    let (mut all, mut pairs) = (Partners::new(), BTreeMap::new());
    waits.iter().for_each(|&[node, other]| all.entry(node).or_default().push(other));
    all.keys().filter(|&&node| pair(node, &all, &mut pairs, &mut BTreeSet::new())).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOXES: u16 = 5;
    const FAULTS_MAX: usize = 2;

    /// As segment 0 sees it. `is_late` takes two boxes of different segments.
    fn cover_of_boxes(segments: u16, is_late: impl Fn(u16, u16) -> bool) -> Cover {
        let pairs = (0..segments * BOXES).flat_map(|a| (0..segments * BOXES).map(move |b| (a, b)));
        let waits = pairs.filter(|&(a, b)| a / BOXES != b / BOXES && is_late(a, b)).map(|(a, b)| [a, b].map(NodeId));
        let grid = &Grid::uniform(segments, BOXES);
        View { grid, own: SegmentId(0), dead: [].into(), returned: [].into(), faults_max: FAULTS_MAX }
            .cover(&waits.collect(), &mut [].into())
    }

    fn cover_of_uplinks(segments: u16, bad: &[u16]) -> Cover {
        cover_of_boxes(segments, |a, b| bad.contains(&(a / BOXES)) || bad.contains(&(b / BOXES)))
    }

    fn few(segments: &[u16]) -> Cover {
        Cover::Few(segments.iter().copied().map(SegmentId).collect())
    }

    #[test]
    fn a_bad_uplink_costs_its_own_segment_though_every_other_waits_too() {
        assert_eq!(cover_of_uplinks(2, &[1]), few(&[1]));
        assert_eq!(cover_of_uplinks(3, &[2]), few(&[2]));
        assert_eq!(cover_of_uplinks(12, &[4, 5, 9]), few(&[4, 5, 9]));
        assert_eq!(cover_of_uplinks(12, &[0]), Cover::Own);
    }

    #[test]
    fn a_bad_route_costs_one_of_its_ends_and_never_the_askers() {
        assert_eq!(cover_of_boxes(4, |a, b| (a / BOXES, b / BOXES) == (2, 3)), few(&[3]));
        assert_eq!(cover_of_boxes(4, |a, b| (a / BOXES, b / BOXES) == (1, 0)), few(&[1]));
    }

    #[test]
    fn no_s_boxes_get_a_segment_named_whatever_they_say_or_fail_to_do() {
        for (first, second) in (0..3 * BOXES).flat_map(|a| (0..a).map(move |b| (a, b))) {
            let is_faulty = |node| node == first || node == second;
            let cover = cover_of_boxes(3, |a, b| is_faulty(a) || is_faulty(b));
            assert!(cover == few(&[]) || (cover == Cover::Own && second < BOXES), "{first} and {second}: {cover:?}");
        }
    }

    #[test]
    fn a_faulty_box_does_not_draw_the_blame_for_a_bad_uplink_to_its_own_segment() {
        assert_eq!(cover_of_boxes(6, |a, b| [a, b].into_iter().any(|it| it == 7 || it / BOXES == 4)), few(&[4]));
    }

    #[test]
    fn an_asker_that_is_slow_by_itself_names_nobody() {
        assert_eq!(cover_of_boxes(6, |a, _| a == 0), Cover::Own);
    }

    #[test]
    fn dead_boxes_count_against_a_segment_only_if_most_of_the_living_are_late() {
        let cover = |dead: std::ops::Range<u16>| {
            let (grid, dead) = (&Grid::uniform(3, BOXES), dead.map(NodeId).collect());
            let view = View { grid, own: SegmentId(0), dead, returned: [].into(), faults_max: FAULTS_MAX };
            view.cover(&[[0, 10], [5, 10]].map(|it| it.map(NodeId)).into(), &mut [].into())
        };
        assert_eq!([11..13, 11..15, 10..15].map(cover), [few(&[]), few(&[2]), few(&[])]);
    }

    #[test]
    fn a_silent_box_elsewhere_does_not_complete_the_proof_against_a_small_segment() {
        let view =
            View { grid: &Grid::uniform(3, 2), own: SegmentId(2), dead: [].into(), returned: [].into(), faults_max: 2 };
        let waits = [[0, 3], [1, 5], [2, 5], [3, 3], [4, 3], [5, 5]].map(|it| it.map(NodeId));
        assert_eq!(view.cover(&waits.into(), &mut [].into()), few(&[]));
    }

    #[test]
    fn nor_do_the_waits_of_boxes_that_were_just_cut_off() {
        let (grid, returned) = (&Grid::uniform(2, 3), [1, 4].map(NodeId).into());
        let view = View { grid, own: SegmentId(0), dead: [].into(), returned, faults_max: 2 };
        let waits = [[1, 4], [1, 5], [2, 4], [2, 5], [3, 1], [4, 0]].map(|it| it.map(NodeId));
        assert_eq!(view.cover(&waits.into(), &mut [].into()), few(&[]));
    }

    #[test]
    fn nothing_is_named_if_most_are_late() {
        assert_eq!(cover_of_uplinks(6, &[1, 2, 3, 4]), Cover::MostAreLate);
        assert!(!matches!(cover_of_boxes(6, |_, _| true), Cover::Few(_)));
    }
}
