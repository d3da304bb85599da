//! The cluster and the network conditions that a seed stands for.

use std::fmt;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use xorcast_model::{Grid, Member, NodeId, SegmentId};
use xorcast_net::sim::Conditions;
use xorcast_node::{DesignKind, Policy};

use crate::main_job::Part;

/// One seed in this many has the full grid.
const FULL_GRID_EVERY: u64 = 250;
/// It shares no factor with the above, so that the full grid meets every regime.
const AMNESIA_EVERY: u64 = 7;

/// How far the faults go, and so what the cluster owes its clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Regime {
    /// At most s boxes are ever faulty, in any way. No job may fail, or wait for them.
    Within,
    /// Any box may be away for a while, even all at once, but at most s stay down or lose their disks. Jobs may fail
    /// meanwhile, and must commit afterwards.
    Storm,
    /// More than s boxes stay down or are wiped. Jobs may fail, but nothing may be wrong, and none may hang.
    Beyond,
    /// The voters, and others, return with old or empty disks. The log must refuse to go on until an operator says so,
    /// and no job ID may then give a second output.
    Amnesia,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub regime: Regime,
    pub grid: Grid,
    pub policy: Policy,
    pub bits_per_second: u64,
    pub conditions: Conditions,
    pub sync_latency: RangeInclusive<Duration>,
    pub round_trip_between_segments: Duration,
    pub cpu_cost: Duration,
    /// Tiny budgets make boxes spill.
    pub memory_bytes: usize,
    /// The share of boxes whose map output differs, as during an upgrade.
    pub other_release_share: f64,
    pub compaction_entries: u64,
    pub replace_voters_after: Duration,
    pub windows: u32,
    /// Collectors and a schedule take the place of clients that ingest and submit.
    pub is_service: bool,
    /// With it, processor time is charged, and files have their real sizes.
    pub main_job: Option<Part>,
}

impl Scenario {
    pub fn from_seed(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let is_full = seed % FULL_GRID_EVERY == FULL_GRID_EVERY - 1;
        let grid = if is_full { Grid::uniform(16, 25) } else { small_grid(rng) };
        let most = Policy::default_faults_max(&grid);
        let faults_max = if is_full || rng.random_bool(0.5) { most } else { rng.random_range(0..=most) };
        let r = pick(rng, &[None, None, Some(1), Some(2), Some(3), Some(3), Some(4)]);
        let design = r.and(pick(rng, &[None, Some(DesignKind::Subsets), Some(DesignKind::Resolvable)]));
        let flash_copies = seed.is_multiple_of(2).then_some(xorcast_node::FlashCopies::All);
        let policy = Policy { faults_max, r, design, flash_copies, ..Policy::default() };
        let micros = |rng: &mut SmallRng, choices| Duration::from_micros(pick(rng, choices));
        let regime = pick(rng, &[Regime::Within, Regime::Within, Regime::Storm, Regime::Storm, Regime::Beyond]);
        Self {
            seed,
            regime: if seed % AMNESIA_EVERY == AMNESIA_EVERY - 1 { Regime::Amnesia } else { regime },
            policy: if policy.validate(&grid).is_ok() { policy } else { Policy { design: None, ..policy } },
            grid,
            bits_per_second: if is_full { 200_000_000 } else { pick(rng, &[20_000_000, 200_000_000]) },
            conditions: Conditions {
                loss: pick(rng, &[0.0, 0.0, 0.01, 0.03, 0.1]),
                duplication: pick(rng, &[0.0, 0.0, 0.05]),
                corruption: pick(rng, &[0.0, 0.0, 0.01]),
                delay: micros(rng, &[0, 200, 2_000, 10_000]),
                jitter: micros(rng, &[0, 0, 1_000, 10_000]),
            },
            sync_latency: exactly(micros(rng, &[0, 2_000, 20_000])),
            round_trip_between_segments: Duration::ZERO,
            cpu_cost: micros(rng, &[0, 1_000, 5_000, 20_000]),
            memory_bytes: pick(rng, &[256 << 20, 256 << 20, 256 << 20, 4 << 10]),
            other_release_share: pick(rng, &[0.0, 0.0, 0.0, 0.3]),
            compaction_entries: pick(rng, &[3, 20, 2_000]),
            replace_voters_after: Duration::from_secs(pick(rng, &[1, 3, 20])),
            windows: if is_full { 1 } else { rng.random_range(1..=3) },
            is_service: false,
            main_job: None,
        }
    }

    pub fn s(&self) -> usize {
        self.policy.faults_max.into()
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sizes: Vec<_> = self.grid.segments().into_iter().map(|it| self.grid.nodes_on(it).count()).collect();
        let Policy { faults_max, r, design, .. } = self.policy;
        let (seed, regime, loss) = (self.seed, self.regime, self.conditions.loss);
        write!(f, "seed {seed}: {regime:?}, segments of {sizes:?}, s = {faults_max}, r = {r:?} {design:?}, loss {loss}")
    }
}

pub(crate) fn exactly(time: Duration) -> RangeInclusive<Duration> {
    time..=time
}

pub(crate) fn pick<T: Copy>(rng: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}

/// Uneven segments: mostly small ones, and now and then enough boxes for s = 12, or more than fit in one cell.
fn small_grid(rng: &mut SmallRng) -> Grid {
    let sizes: Vec<u16> = match rng.random_range(0..40) {
        0 => vec![rng.random_range(25..=36)],
        1 | 2 => vec![rng.random_range(10..=16), rng.random_range(15..=16)],
        3..12 => vec![rng.random_range(2..=10)],
        _ => (0..rng.random_range(2..=3)).map(|_| rng.random_range(1..=7)).collect(),
    };
    let segments = (0..).zip(sizes).flat_map(|(segment, size)| (0..size).map(move |_| SegmentId(segment)));
    let member = |(node, segment)| (node, Member { name: NodeId::to_string(&node), segment });
    Grid { members: (0..).map(NodeId).zip(segments).map(member).collect() }
}
