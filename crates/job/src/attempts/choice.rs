//! Which box does each piece of work, and when another is asked as well. It owns no clock and no socket.
//!
//! Any attempt's result is right, so the first to come counts. Everything here decides only how long a job takes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use xorcast_model::NodeId;

const ATTEMPTS_MAX: usize = 4;
/// An attempt is judged against its cell's once this many in four of them have ended.
const ENDED_QUARTERS_MIN: usize = 3;
/// So few late owners are never taken for overload.
const LATE_OWNERS_MIN: usize = 2;
/// At a time, until most of the work has ended. Or one for eight pieces of work.
const EARLY_HEDGES_MIN: usize = 3;

pub struct Assignment {
    pub owner: NodeId,
    /// Who could stand in, the owner among them.
    pub neighbours: Vec<NodeId>,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Attempt {
    pub work: usize,
    pub node: NodeId,
}

/// How much later than its peers an attempt may be.
#[derive(Clone, Copy)]
pub struct Tolerance {
    pub factor: f64,
    pub grace: Duration,
}

enum Progress {
    /// Each attempt that has not failed, since when it runs, and whether it is still counted on.
    Open {
        running: Vec<(NodeId, Duration, bool)>,
        tried: Vec<NodeId>,
    },
    /// With the time that its owner took. A stand-in's says nothing of the other owners.
    Done(Duration),
    GivenUp,
}

impl Progress {
    fn is_unattended(&self) -> bool {
        matches!(self, Self::Open { running, .. } if running.iter().all(|it| !it.2))
    }
}

pub struct Attempts {
    works: Vec<(Assignment, Progress)>,
    /// Otherwise work that its owner cannot do is given up.
    has_stand_ins: bool,
    tolerance: Option<Tolerance>,
    stragglers: BTreeSet<NodeId>,
}

impl Attempts {
    pub fn new(assignments: Vec<Assignment>, has_stand_ins: bool, tolerance: Option<Tolerance>) -> Self {
        let open = |assigned| (assigned, Progress::Open { running: Vec::new(), tried: Vec::new() });
        Self {
            works: assignments.into_iter().map(open).collect(),
            has_stand_ins,
            tolerance,
            stragglers: BTreeSet::new(),
        }
    }

    pub fn is_over(&self) -> bool {
        !self.works.iter().any(|(_, progress)| matches!(progress, Progress::Open { .. }))
    }

    pub fn is_open(&self, work: usize) -> bool {
        matches!(self.works[work].1, Progress::Open { .. })
    }

    /// Otherwise nothing changes until an attempt ends, straggles or stalls.
    pub fn needs_clock(&self) -> bool {
        self.tolerance.is_some() || self.works.iter().any(|it| it.1.is_unattended())
    }

    pub fn stragglers(&self) -> &BTreeSet<NodeId> {
        &self.stragglers
    }

    /// The attempts to begin now: one for each piece of work on which none is counted any more, as far as the budget allows.
    /// `may_hedge` is [`xorcast_net::Link::may_hedge`].
    pub fn begin(
        &mut self,
        now: Duration,
        is_up: impl Fn(NodeId) -> bool,
        keeps_pace: impl Fn(NodeId) -> bool,
        may_hedge: impl Fn(NodeId) -> bool,
    ) -> Vec<Attempt> {
        let unattended: Vec<_> = (0..self.works.len()).filter(|&work| self.works[work].1.is_unattended()).collect();
        if unattended.is_empty() {
            return Vec::new();
        }
        let is_prompt = |node| !self.stragglers.contains(&node) && keeps_pace(node);
        let (mut loads, mut begun, are_most_late) = (self.loads(), Vec::new(), self.are_most_late(&is_up, is_prompt));
        let mut hedges_left = self.hedges_left(&is_up);
        for work in unattended {
            let (assigned, progress) = &mut self.works[work];
            let Progress::Open { running, tried } = progress else { continue };
            let is_free = |node: &NodeId| is_up(*node) && !tried.contains(node);
            let owner = Some(assigned.owner).filter(is_free);
            let late = owner.or_else(|| running.iter().rev().map(|it| it.0).find(|&it| is_up(it)));
            let may_stand_in = self.has_stand_ins
                && tried.iter().filter(|&&node| is_up(node)).count() < ATTEMPTS_MAX
                && !(late.is_some() && (are_most_late || hedges_left == 0));
            let stand_ins = assigned.neighbours.iter().copied().filter(|it| may_stand_in && is_free(it));
            let idlest = || {
                let fit = stand_ins.filter(|&node| late.is_none() || is_prompt(node));
                let idlest = fit.min_by_key(|&node| (!is_prompt(node), loads.get(&node).copied().unwrap_or(0)));
                idlest.filter(|_| late.is_none_or(&may_hedge))
            };
            match owner.filter(|&node| is_prompt(node)).or_else(idlest).or(owner) {
                Some(node) => {
                    if node != assigned.owner {
                        hedges_left -= usize::from(late.is_some());
                        *loads.entry(node).or_default() += assigned.bytes + 1;
                    }
                    running.push((node, now, is_prompt(node)));
                    tried.push(node);
                    begun.push(Attempt { work, node });
                }
                // With nobody else to ask, one that is late is still the quickest way.
                None if self.has_stand_ins && !running.is_empty() => {}
                None => *progress = Progress::GivenUp,
            }
        }
        begun
    }

    /// While most of the work is open, it fills the air and the processors, and that makes sound boxes straggle too.
    fn hedges_left(&self, is_up: impl Fn(NodeId) -> bool) -> usize {
        let (mut open, mut hedges) = (0, 0);
        for (assigned, progress) in &self.works {
            let Progress::Open { running, tried } = progress else { continue };
            let is_passed_over = !tried.is_empty() && !tried.contains(&assigned.owner) && is_up(assigned.owner);
            open += 1;
            hedges += (running.iter().filter(|it| is_up(it.0)).count() + usize::from(is_passed_over)).saturating_sub(1);
        }
        match (self.works.len() - open) * 4 >= self.works.len() * ENDED_QUARTERS_MIN {
            true => usize::MAX,
            false => EARLY_HEDGES_MIN.max(self.works.len() / 8).saturating_sub(hedges),
        }
    }

    /// The cause is then one that a stand-in would share.
    fn are_most_late(&self, is_up: impl Fn(NodeId) -> bool, is_prompt: impl Fn(NodeId) -> bool) -> bool {
        let open = self.works.iter().filter(|(_, progress)| matches!(progress, Progress::Open { .. }));
        let late = open.filter(|(assigned, _)| is_up(assigned.owner) && !is_prompt(assigned.owner)).count();
        late > LATE_OWNERS_MIN.max(self.works.len() / 2)
    }

    /// False if the work is no longer waited for.
    pub fn succeed(&mut self, Attempt { work, node }: Attempt, now: Duration) -> bool {
        let Progress::Open { running, .. } = &self.works[work].1 else { return false };
        let is_owners = node == self.works[work].0.owner;
        let began = running.iter().find(|it| it.0 == node && is_owners).map_or(now, |it| it.1);
        self.works[work].1 = Progress::Done(now - began);
        true
    }

    pub fn fail(&mut self, Attempt { work, node }: Attempt) {
        if let Progress::Open { running, .. } = &mut self.works[work].1 {
            running.retain(|it| it.0 != node);
        }
    }

    /// No other box would do better.
    pub fn give_up(&mut self, work: usize) {
        if self.is_open(work) {
            self.works[work].1 = Progress::GivenUp;
        }
    }

    /// Has others stand in for the box. Its attempts go on, and may still win.
    pub fn hedge(&mut self, node: NodeId) {
        for (_, progress) in &mut self.works {
            if let Progress::Open { running, .. } = progress {
                running.iter_mut().filter(|it| it.0 == node).for_each(|it| it.2 = false);
            }
        }
        self.stragglers.insert(node);
    }

    /// Owners that answer, but are far slower for their bytes than most of their cell. A stand-in has more to do than any of those.
    pub fn late(&self, now: Duration) -> Vec<NodeId> {
        let Some(Tolerance { factor, grace }) = self.tolerance else { return Vec::new() };
        let mut cells = BTreeMap::<_, (usize, Vec<(Duration, u64)>)>::new();
        for (assigned, progress) in &self.works {
            let (all, ended) = cells.entry(assigned.neighbours.first()).or_default();
            *all += 1;
            ended.extend(if let Progress::Done(took) = progress { Some((*took, assigned.bytes)) } else { None });
        }
        let is_late = |assigned: &Assignment, began: Duration| {
            let (all, ended) = &cells[&assigned.neighbours.first()];
            let slowest = ended.iter().map(|it| it.0).max().unwrap_or_default();
            let size = assigned.bytes as f64 / ended.iter().map(|it| it.1).max().unwrap_or(0).max(1) as f64;
            let allowed = slowest.mul_f64(factor * size.clamp(1.0, 1e3)) + grace;
            ended.len() * 4 >= all * ENDED_QUARTERS_MIN && now - began > allowed
        };
        let late_owner = |(assigned, progress): &(Assignment, Progress)| {
            let Progress::Open { running, .. } = progress else { return None };
            running.iter().find(|it| it.0 == assigned.owner && it.2 && is_late(assigned, it.1)).map(|it| it.0)
        };
        self.works.iter().filter_map(late_owner).collect()
    }

    fn loads(&self) -> BTreeMap<NodeId, u64> {
        let mut loads = BTreeMap::new();
        for (assigned, progress) in &self.works {
            if let Progress::Open { running, .. } = progress {
                let stand_ins = running.iter().map(|it| it.0).filter(|&node| node != assigned.owner);
                stand_ins
                    .chain([assigned.owner])
                    .for_each(|node| *loads.entry(node).or_default() += assigned.bytes + 1);
            }
        }
        loads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOLERANCE: Option<Tolerance> = Some(Tolerance { factor: 1.5, grace: Duration::from_millis(50) });

    fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    fn four_shares(has_stand_ins: bool) -> (Attempts, Vec<Attempt>) {
        let assigned = |owner| Assignment { owner: NodeId(owner), neighbours: (0..4).map(NodeId).collect(), bytes: 10 };
        let mut attempts = Attempts::new((0..4).map(assigned).collect(), has_stand_ins, TOLERANCE);
        let begun = attempts.begin(ms(0), |_| true, |_| true, |_| true);
        (attempts, begun)
    }

    #[test]
    fn an_owner_that_lags_its_cell_gets_an_idle_stand_in_and_may_still_win() {
        let (mut attempts, begun) = four_shares(true);
        assert!(begun[..3].iter().all(|&attempt| attempts.succeed(attempt, ms(100))));
        assert_eq!((attempts.late(ms(200)), attempts.late(ms(201))), (vec![], vec![NodeId(3)]));
        attempts.hedge(NodeId(3));
        let hedge = attempts.begin(ms(201), |_| true, |node| node != NodeId(0), |_| true);
        assert_eq!(hedge, [Attempt { work: 3, node: NodeId(1) }]);
        assert!(attempts.succeed(begun[3], ms(210)) && !attempts.succeed(hedge[0], ms(300)) && attempts.is_over());
    }

    #[test]
    fn a_stand_in_that_took_long_excuses_no_owner() {
        let (mut attempts, begun) = four_shares(true);
        attempts.fail(begun[0]);
        let stand_in = attempts.begin(ms(0), |_| true, |_| true, |_| true)[0];
        assert!(begun[1..3].iter().all(|&it| attempts.succeed(it, ms(100))) && attempts.succeed(stand_in, ms(200)));
        assert_eq!(attempts.late(ms(201)), [NodeId(3)]);
    }

    #[test]
    fn without_stand_ins_a_failed_share_is_given_up() {
        let (mut attempts, begun) = four_shares(false);
        attempts.fail(begun[0]);
        assert!(
            attempts.begin(ms(1), |_| true, |_| true, |_| true).is_empty()
                && !attempts.is_open(0)
                && attempts.is_open(1)
        );
    }

    fn whole_cell() -> Attempts {
        let assigned =
            |owner| Assignment { owner: NodeId(owner), neighbours: (0..24).map(NodeId).collect(), bytes: 10 };
        let mut attempts = Attempts::new((0..24).map(assigned).collect(), true, TOLERANCE);
        assert_eq!(attempts.begin(ms(0), |_| true, |_| true, |_| true).len(), 24);
        attempts
    }

    #[test]
    fn late_owners_get_stand_ins_only_within_the_budget() {
        let mut attempts = whole_cell();
        assert!((6..24).all(|work| attempts.succeed(Attempt { work, node: NodeId(work as u16) }, ms(1))));
        (0..6).for_each(|node| attempts.hedge(NodeId(node)));
        assert_eq!(attempts.begin(ms(1), |_| true, |_| true, |late| late.0 < 4).len(), 4);
        assert_eq!(attempts.begin(ms(2), |_| true, |_| true, |late| late.0 < 5).len(), 1);
        assert_eq!(attempts.begin(ms(3), |node| node != NodeId(5), |_| true, |_| false).len(), 1, "one is down");
    }

    #[test]
    fn while_most_owners_are_at_work_only_three_have_stand_ins_at_a_time() {
        let mut attempts = whole_cell();
        (0..12).for_each(|node| attempts.hedge(NodeId(node)));
        let begun = attempts.begin(ms(1), |_| true, |_| true, |_| true);
        assert_eq!((begun.len(), attempts.begin(ms(2), |_| true, |_| true, |_| true).len()), (3, 0));
        assert!(attempts.succeed(begun[0], ms(3)));
        assert_eq!(attempts.begin(ms(3), |_| true, |_| true, |_| true).len(), 1);
        assert_eq!(attempts.begin(ms(4), |node| node != NodeId(11), |_| true, |_| true).len(), 1, "one is down");
    }

    #[test]
    fn when_most_owners_are_late_only_those_that_are_down_get_a_stand_in() {
        let mut attempts = whole_cell();
        (0..24).for_each(|node| attempts.hedge(NodeId(node)));
        assert_eq!(attempts.begin(ms(1), |_| true, |_| false, |_| true), []);
        let begun = attempts.begin(ms(2), |node| node != NodeId(5), |_| false, |_| true);
        assert_eq!(Vec::from_iter(begun.iter().map(|it| it.work)), [5]);
        assert_eq!(attempts.begin(ms(3), |node| node != NodeId(5), |_| false, |_| true), []);
    }
}
