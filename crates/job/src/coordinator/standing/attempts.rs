//! Which box works on each share, and when another is asked as well. It owns no clock and no socket.
//!
//! Any attempt's result is right, so the first to come counts. Everything here decides only how long a job takes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use xorcast_model::NodeId;

const ATTEMPTS_MAX: usize = 4;
/// An attempt is judged against its cell's once this many in four of them have ended.
const ENDED_QUARTERS_MIN: usize = 3;

pub struct Assignment {
    pub owner: NodeId,
    /// Who could stand in, the owner among them.
    pub neighbours: Vec<NodeId>,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Attempt {
    pub share: usize,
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
    /// With the time that it took.
    Done(Duration),
    GivenUp,
}

pub struct Attempts {
    shares: Vec<(Assignment, Progress)>,
    /// Otherwise a share that its owner cannot do is given up.
    has_stand_ins: bool,
    tolerance: Tolerance,
    stragglers: BTreeSet<NodeId>,
}

impl Attempts {
    pub fn new(assignments: Vec<Assignment>, has_stand_ins: bool, tolerance: Tolerance) -> Self {
        let open = |assigned| (assigned, Progress::Open { running: Vec::new(), tried: Vec::new() });
        Self {
            shares: assignments.into_iter().map(open).collect(),
            has_stand_ins,
            tolerance,
            stragglers: BTreeSet::new(),
        }
    }

    pub fn is_over(&self) -> bool {
        !self.shares.iter().any(|(_, progress)| matches!(progress, Progress::Open { .. }))
    }

    pub fn is_open(&self, share: usize) -> bool {
        matches!(self.shares[share].1, Progress::Open { .. })
    }

    pub fn stragglers(&self) -> &BTreeSet<NodeId> {
        &self.stragglers
    }

    /// The attempts to begin now: one for each share on which none is counted any more.
    pub fn begin(&mut self, now: Duration, keeps_pace: impl Fn(NodeId) -> bool) -> Vec<Attempt> {
        let is_unattended =
            |progress: &Progress| matches!(progress, Progress::Open { running, .. } if running.iter().all(|it| !it.2));
        let unattended: Vec<_> = (0..self.shares.len()).filter(|&share| is_unattended(&self.shares[share].1)).collect();
        let (mut loads, mut begun) = (if unattended.is_empty() { BTreeMap::new() } else { self.loads() }, Vec::new());
        for share in unattended {
            let (assigned, progress) = &mut self.shares[share];
            let Progress::Open { running, tried } = progress else { continue };
            let is_fit = |node: &NodeId| !tried.contains(node) && !self.stragglers.contains(node) && keeps_pace(*node);
            let stand_ins =
                assigned.neighbours.iter().copied().filter(|_| self.has_stand_ins && tried.len() < ATTEMPTS_MAX);
            let idlest = || stand_ins.filter(is_fit).min_by_key(|node| loads.get(node).copied().unwrap_or(0));
            match Some(assigned.owner).filter(is_fit).or_else(idlest) {
                Some(node) => {
                    *loads.entry(node).or_default() += if node == assigned.owner { 0 } else { assigned.bytes + 1 };
                    running.push((node, now, true));
                    tried.push(node);
                    begun.push(Attempt { share, node });
                }
                // With nobody else to ask, one that is late is still the quickest way.
                None if self.has_stand_ins && !running.is_empty() => {}
                None => *progress = Progress::GivenUp,
            }
        }
        begun
    }

    /// False if the share is no longer waited for.
    pub fn succeed(&mut self, Attempt { share, node }: Attempt, now: Duration) -> bool {
        let Progress::Open { running, .. } = &self.shares[share].1 else { return false };
        let began = running.iter().find(|it| it.0 == node).map_or(now, |it| it.1);
        self.shares[share].1 = Progress::Done(now - began);
        true
    }

    pub fn fail(&mut self, Attempt { share, node }: Attempt) {
        if let Progress::Open { running, .. } = &mut self.shares[share].1 {
            running.retain(|it| it.0 != node);
        }
    }

    /// No other box would do better.
    pub fn give_up(&mut self, share: usize) {
        if self.is_open(share) {
            self.shares[share].1 = Progress::GivenUp;
        }
    }

    /// Has others stand in for the box. Its attempts go on, and may still win. False if it was a straggler already.
    pub fn hedge(&mut self, node: NodeId) -> bool {
        for (_, progress) in &mut self.shares {
            if let Progress::Open { running, .. } = progress {
                running.iter_mut().filter(|it| it.0 == node).for_each(|it| it.2 = false);
            }
        }
        self.stragglers.insert(node)
    }

    /// Owners that answer, but are far slower for their bytes than most of their cell. A stand-in has more to do than any of those.
    pub fn late(&self, now: Duration) -> Vec<NodeId> {
        let mut cells = BTreeMap::<_, (usize, Vec<(Duration, u64)>)>::new();
        for (assigned, progress) in &self.shares {
            let (all, ended) = cells.entry(assigned.neighbours.first()).or_default();
            *all += 1;
            ended.extend(if let Progress::Done(took) = progress { Some((*took, assigned.bytes)) } else { None });
        }
        let is_late = |assigned: &Assignment, began: Duration| {
            let (all, ended) = &cells[&assigned.neighbours.first()];
            let slowest = ended.iter().map(|it| it.0).max().unwrap_or_default();
            let size = assigned.bytes as f64 / ended.iter().map(|it| it.1).max().unwrap_or(0).max(1) as f64;
            let allowed = slowest.mul_f64(self.tolerance.factor * size.clamp(1.0, 1e3)) + self.tolerance.grace;
            ended.len() * 4 >= all * ENDED_QUARTERS_MIN && now - began > allowed
        };
        let late_owner = |(assigned, progress): &(Assignment, Progress)| {
            let Progress::Open { running, .. } = progress else { return None };
            running.iter().find(|it| it.0 == assigned.owner && it.2 && is_late(assigned, it.1)).map(|it| it.0)
        };
        self.shares.iter().filter_map(late_owner).collect()
    }

    fn loads(&self) -> BTreeMap<NodeId, u64> {
        let mut loads = BTreeMap::new();
        for (assigned, progress) in &self.shares {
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

    const TOLERANCE: Tolerance = Tolerance { factor: 1.5, grace: Duration::from_millis(50) };

    fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    fn four_shares(has_stand_ins: bool) -> (Attempts, Vec<Attempt>) {
        let assigned = |owner| Assignment { owner: NodeId(owner), neighbours: (0..4).map(NodeId).collect(), bytes: 10 };
        let mut attempts = Attempts::new((0..4).map(assigned).collect(), has_stand_ins, TOLERANCE);
        let begun = attempts.begin(ms(0), |_| true);
        (attempts, begun)
    }

    #[test]
    fn an_owner_that_lags_its_cell_gets_an_idle_stand_in_and_may_still_win() {
        let (mut attempts, begun) = four_shares(true);
        assert!(begun[..3].iter().all(|&attempt| attempts.succeed(attempt, ms(100))));
        assert_eq!((attempts.late(ms(200)), attempts.late(ms(201))), (vec![], vec![NodeId(3)]));
        assert!(attempts.hedge(NodeId(3)));
        let hedge = attempts.begin(ms(201), |node| node != NodeId(0));
        assert_eq!(hedge, [Attempt { share: 3, node: NodeId(1) }]);
        assert!(attempts.succeed(begun[3], ms(210)) && !attempts.succeed(hedge[0], ms(300)) && attempts.is_over());
    }

    #[test]
    fn without_stand_ins_a_failed_share_is_given_up() {
        let (mut attempts, begun) = four_shares(false);
        attempts.fail(begun[0]);
        assert!(attempts.begin(ms(1), |_| true).is_empty() && !attempts.is_open(0) && attempts.is_open(1));
    }
}
