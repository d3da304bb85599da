//! The service that a seed stands for: its windows, and who collects where.

use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use tokio::time::Instant;
use xorcast_catalog::Source;
use xorcast_model::{NodeId, Window};

use super::Emphasis;
use super::spool::ROOT;
use crate::Regime;
use crate::world::World;

pub const TABLE: &str = "meters";
pub const LOOKUP: &str = "feeders";
pub const SCHEDULE: &str = "load";
/// Some runs have this one too. It goes second, in the background.
pub const OTHER_SCHEDULE: &str = "other";
/// Some runs have one source of this name, which fails over to other boxes.
pub const NAMED: &str = "@x";
/// From this seed on, the table has `sources = 'announced'`.
const ANNOUNCED_FROM: u64 = 1_000_000_000_000;
/// A run's cost grows with its files.
const COLLECTORS_MAX: usize = 10;

pub struct Plot {
    pub emphasis: Emphasis,
    pub window_s: u32,
    pub windows: Vec<Window>,
    pub collectors: Vec<Collector>,
    /// Short enough for windows to expire during the run.
    pub retention_s: Option<u64>,
    /// How often collectors and operators do anything unusual, as a factor on each chance.
    pub mischief: f64,
    pub keys: u32,
    /// An operator removes the schedule at some time, and sets it again.
    pub removes_schedule: bool,
    pub is_announced: bool,
    /// Few enough to be outvoted.
    pub wild_clocks: Vec<NodeId>,
    origin: (Instant, i64),
}

#[derive(Clone, Debug)]
pub struct Collector {
    pub source: Source,
    /// Where it starts. A named one may move.
    pub node: NodeId,
    pub files_per_window: u32,
    /// It was down for a part of these windows, or not yet installed, and sends no receipt for them.
    pub outages: Vec<Window>,
    /// It makes its folder with its first file.
    pub is_installed_late: bool,
}

impl Collector {
    pub fn pushes(&self) -> bool {
        self.source.name == Source::INGEST
    }

    pub fn has_own_folder(&self) -> bool {
        !self.source.name.starts_with('.')
    }

    pub fn folder(&self) -> PathBuf {
        let table = Path::new(ROOT).join(TABLE);
        if self.source.name == Source::SPOOL { table } else { table.join(&self.source.name) }
    }
}

impl Plot {
    pub fn draw(world: &World<'_>, emphasis: Emphasis) -> Self {
        let is_for_rounds = emphasis == Emphasis::Rounds;
        let (window_s, mischief) =
            (world.pick(if is_for_rounds { &[6, 10] } else { &[3, 4, 6, 10] }), world.pick(&[0.0, 0.3, 1.0, 1.0, 2.0]));
        let first_unix_s = Window::containing(world.unix_ms() / 1000, window_s).start_unix_s + i64::from(window_s);
        let starts = (0..if window_s == 10 { 2 } else { world.pick(&[2, 3, 4]) })
            .map(|index| first_unix_s + index * i64::from(window_s));
        let windows: Vec<_> = starts.map(|start_unix_s| Window { start_unix_s }).collect();
        let mut boxes: Vec<_> = world.scenario.grid.nodes().collect();
        world.random(|rng| boxes.shuffle(rng));
        let wild_clocks = boxes[..world.pick(&[0, 0, 1, 2]).min((boxes.len() - 1) / 2)].to_vec();
        world.random(|rng| boxes.shuffle(rng));
        let (own, push) = (Source::SPOOL, Source::INGEST);
        let mixed: &[&[&str]] = &[&[own], &[own], &[own], &[], &[push], &[own, push], &["a", "b"], &[own, "a"]];
        let kinds = [mixed, mixed, mixed, &[&[own]], &[&[push], &[push], &[]]];
        let layouts = world.pick(&kinds);
        let mut sources = Vec::from_iter((world.chance(0.3) || is_for_rounds).then(|| (world.pick(&boxes), NAMED)));
        for &node in &boxes {
            sources.extend(world.pick(layouts).iter().map(|&name| (node, name)));
        }
        sources.extend(sources.is_empty().then_some((boxes[0], own)));
        let collector = |(node, name)| {
            let is_installed_late = world.chance(0.03 * mischief);
            let is_out = |window: &Window| is_installed_late && *window == windows[0] || world.chance(0.03 * mischief);
            let outages = windows.iter().copied().filter(is_out).collect();
            Collector {
                source: Source::new(node, name),
                node,
                files_per_window: world.random(|rng| rng.random_range(2..=window_s.max(8) / 2)),
                outages,
                is_installed_late,
            }
        };
        let collectors = sources.into_iter().take(COLLECTORS_MAX).map(collector).collect();
        let retention_s = world.chance(0.3).then(|| u64::from(window_s) * world.pick(&[2, 3]));
        let (keys, origin) = (world.pick(&[3, 100, 5_000]), (Instant::now(), world.unix_ms()));
        // Not drawn, so that the other seeds keep their runs.
        let removes_schedule = world.scenario.seed % 4 == 3 && world.scenario.regime == Regime::Within;
        let is_announced = world.scenario.seed >= ANNOUNCED_FROM;
        Self {
            emphasis,
            window_s,
            windows,
            collectors,
            retention_s,
            mischief,
            keys,
            removes_schedule,
            is_announced,
            wild_clocks,
            origin,
        }
    }

    pub fn window_length(&self) -> Duration {
        Duration::from_secs(self.window_s.into())
    }

    pub fn opening(&self, window: Window) -> Instant {
        self.origin.0 + Duration::from_millis((window.start_unix_s * 1000 - self.origin.1) as u64)
    }

    pub fn close(&self, window: Window) -> Instant {
        self.opening(window) + self.window_length()
    }
}
