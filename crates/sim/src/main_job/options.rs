//! The grid, its load and its faults.

use std::str::FromStr;
use std::time::Duration;

use clap::Parser;
use xorcast_model::Grid;
use xorcast_net::sim::Conditions;
use xorcast_node::Policy;

use crate::scenario::exactly;
use crate::{Organ, Regime, Scenario};

/// By default each box has the mean load of the large grid, and a third of a core.
#[derive(Clone, Debug, Parser)]
pub struct MainJob {
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=1_000))]
    pub segments: u16,
    /// On each segment
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u16).range(2..=64))]
    pub boxes: u16,
    /// That a box hears on average. A file has about a row for each
    #[arg(long, default_value_t = 17_333)]
    pub meters: u32,
    /// From each box. Each has a minute's readings
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u32).range(1..=15))]
    pub files: u32,
    /// Seconds between files. With fewer than 60, a single window starts in 1970, as in `xorcast bench`
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=60))]
    pub file_gap: u32,
    /// One after another, each as long as its files take. The last is timed and struck
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=100))]
    pub windows: u32,
    /// Each box's share of a core
    #[arg(long, default_value_t = 0.33, value_parser = share)]
    pub cores: f64,
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..=10_000))]
    pub mbit: u64,
    /// 60 ms between segments and back, 0.5% loss, and fsyncs of 10 to 100 ms
    #[arg(long)]
    pub field_links: bool,
    /// Boxes that are killed, paused, slowed or cut off for good, within 0.5 s of their last acknowledgement. A number, or 3%
    #[arg(long, default_value = "0")]
    pub faults: Portion,
    /// Segments that a storm cuts off or darkens for good. A number, or 16%
    #[arg(long, default_value = "0")]
    pub leave_out: Portion,
    /// One more segment's uplink loses 80% of its frames
    #[arg(long)]
    pub lossy_uplink: bool,
    /// So many seconds before the close, those segments are struck
    #[arg(long, default_value_t = 1, value_name = "SECONDS")]
    pub storm_before: u32,
    /// Kill the leader like a faulty box, or else strike its segment with the storm
    #[arg(long)]
    pub strike_leader: bool,
    /// So many seconds before the close, the leader has a twentieth of its share for 2 s. That counts as no fault
    #[arg(long, value_name = "SECONDS", value_delimiter = ',')]
    pub stall_leader: Vec<u32>,
    /// One box on each of so many segments has 15% of its share from the close until it has delivered. That counts as no fault
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    pub laggards: u16,
    /// So many whole segments, not the leader's or the client's, have only part of their boxes' share. That counts as no fault
    #[arg(long, default_value_t = 0, value_name = "SEGMENTS")]
    pub starved: usize,
    /// That part
    #[arg(long, default_value_t = 0.33, value_parser = share)]
    pub starved_share: f64,
    /// Each segment has one about every so many seconds: it stalls, or its uplink chokes, for up to a second. That counts as no fault
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    pub hiccups: Option<u32>,
    /// On one box this never answers, while pings do: disk, brief, heavy, planning, decoding, scheduling, or a service's number
    #[arg(long, value_name = "WHAT")]
    pub hang: Option<Organ>,
    /// That box's place in a segment without the leader or the client, from its end [default: the leader itself]
    #[arg(long, value_name = "PLACE")]
    pub hang_on: Option<u16>,
    /// So many seconds before the close, it begins to hang
    #[arg(long, default_value_t = 1, value_name = "SECONDS")]
    pub hang_before: u32,
    /// Just before the last files, an operator withdraws one box's first
    #[arg(long)]
    pub withdraw: bool,
    /// One box's last file and receipt come so late
    #[arg(long, default_value_t = 0, value_name = "SECONDS")]
    pub late_by: u32,
    /// Collectors leave their files in spools, as in `xorcast bench`, and do not push them
    #[arg(long)]
    pub spools: bool,
    /// Only take the files in, to show what they cost by themselves
    #[arg(long)]
    pub no_schedule: bool,
    /// The schedule's [default: its own]
    #[arg(long, value_name = "SECONDS")]
    pub deadline: Option<f64>,
    /// Seconds after the close to wait for the final result
    #[arg(long, default_value_t = 120)]
    pub patience: u32,
    /// Each simulates some segments. A seed replays with the same number [default: one for 10 segments, and 8 at most]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    pub threads: Option<u16>,
}

#[derive(Clone, Copy, Debug)]
pub enum Portion {
    Count(usize),
    Percent(u8),
}

impl Portion {
    pub fn of(self, all: usize) -> usize {
        match self {
            Self::Count(count) => count,
            Self::Percent(percent) => (all * usize::from(percent) + 50) / 100,
        }
    }
}

impl FromStr for Portion {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.strip_suffix('%').map_or_else(|| text.parse().map(Self::Count), |it| it.parse().map(Self::Percent))
    }
}

fn share(text: &str) -> Result<f64, String> {
    text.parse().ok().filter(|it| (0.001..=64.0).contains(it)).ok_or_else(|| "give a number from 0.001 to 64".into())
}

impl MainJob {
    /// # Panics
    /// If the command line would refuse them.
    pub fn from_options(options: &str) -> Self {
        Self::try_parse_from(["main-job"].into_iter().chain(options.split_whitespace())).expect("they are valid")
    }

    pub(super) fn threads(&self) -> usize {
        self.threads.unwrap_or(self.segments.div_ceil(10).min(8)).min(self.segments).into()
    }

    pub(super) fn has_storm(&self) -> bool {
        self.lossy_uplink || self.leave_out.of(self.segments.into()) > 0
    }

    pub(crate) fn scenario(&self, seed: u64) -> Scenario {
        let (grid, ms) = (Grid::uniform(self.segments, self.boxes), Duration::from_millis);
        let (round_trip_between_segments, loss, sync_latency) = match self.field_links {
            true => (ms(60), 0.005, ms(10)..=ms(100)),
            false => (ms(0), 0.0, exactly(ms(0))),
        };
        Scenario {
            seed,
            regime: Regime::Storm,
            policy: Policy { faults_max: Policy::default_faults_max(&grid), ..Policy::default() },
            grid,
            bits_per_second: self.mbit * 1_000_000,
            conditions: Conditions { loss, ..Conditions::default() },
            sync_latency,
            round_trip_between_segments,
            cpu_cost: Duration::ZERO,
            // What holds rows on a box of 512 MiB.
            memory_bytes: 192 << 20,
            other_release_share: 0.0,
            compaction_entries: xorcast_catalog::Config::new(0, 0).compaction_entries,
            replace_voters_after: xorcast_catalog::Config::new(0, 0).replace_after,
            ..Scenario::from_seed(seed)
        }
    }
}
