//! The options of `xorcast bench`, and the presets that stand for some of them.

use std::ffi::OsString;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, ValueEnum};
use serde::Serialize;
use xorcast_workload::{Filing, Shape};

use super::streams::Ack;
use crate::cluster::{Fault, GridArgs};
use crate::commands::ShuffleArg;
use crate::generate::{Recipe, Workload, count};

/// 120 GB of CSV over 400 boxes.
const ROWS_PER_BOX: u64 = 5_050_000;
const FULL_GRID: &str = "--segments 16 --nodes-per-segment 25";
const QUARTER_GRID: &str = "--segments 4 --nodes-per-segment 25";
const LARGE_GRID: &str = "--segments 80 --nodes-per-segment 25 --rows 5.2e8";
const STANDING: &str = "--clock standing --faults 12 --repeats 20";
const THIN_AND_SPARSE: &str = "--mbps 20 --period 60 --file-gap 5 --last-gap 15 --repeats 10";
const TWELVE_FAULTS: &str = "--faults 12 --repeats 10";

#[derive(Clone, Debug, Parser)]
#[command(name = "xorcast bench", args_override_self = true)]
pub struct Args {
    /// Each stands for other options, which later presets and the command line override
    #[arg(long, value_delimiter = ',')]
    pub preset: Vec<Preset>,
    /// A folder with input/, schema.sql, job.sql and, if it is known, expected.csv [default: make the input]
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// Another query than the workload's own
    #[arg(long, value_name = "FILE")]
    pub sql: Option<PathBuf>,
    /// The right answer's digest [default: that of expected.csv, or else of a reference run]
    #[arg(long, value_name = "HEX")]
    pub expect_sha256: Option<String>,
    /// Time nothing, but check the provisional results that a run on several machines left in this JSON. Give all of its input
    #[arg(long, value_name = "FILE", conflicts_with = "cluster")]
    pub check: Option<PathBuf>,
    #[arg(long, value_enum, default_value_t)]
    pub workload: Workload,
    /// Rows to make [default: 5.05e6 for each box]
    #[arg(long, value_parser = count)]
    pub rows: Option<u64>,
    /// Read each meter this often, and have so many times more meters. It must divide 900
    #[arg(long, value_name = "SECONDS", default_value_t = 1)]
    pub period: usize,
    /// metro, local, scattered or uneven
    #[arg(long, default_value_t)]
    pub shape: Shape,
    /// Make all but the last minute as Parquet, in a seventh of the space
    #[arg(long)]
    pub compact: bool,
    /// Make a file for every so many seconds. It must divide 900
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    pub file_seconds: usize,
    /// On the ingest clock: spread this share of each file's rows over the day before
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    pub late_share: f64,
    /// This share of all rows comes in the last file, and corrects readings of every minute
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    pub corrections_share: f64,
    /// This share of the meters moves to another feeder half way through the window
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    pub switched_share: f64,
    /// For the input and the faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, value_enum, default_value_t)]
    pub clock: Clock,
    /// On the standing and ingest clocks: between a box's files
    #[arg(long, value_name = "SECONDS", default_value_t = 3.0, value_parser = seconds)]
    pub file_gap: f64,
    /// On the standing clock: between the last file but one and the close
    #[arg(long, value_name = "SECONDS", default_value_t = 12.0, value_parser = seconds)]
    pub last_gap: f64,
    /// On the standing clock: the cluster starts again, empty, before a machine's boxes would store more than this
    #[arg(long, value_name = "GB", default_value_t = 10.0)]
    pub disk_gb: f64,
    /// Timed runs of each shuffle, or windows
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    pub repeats: u16,
    /// One or both
    #[arg(long, value_delimiter = ',', default_value = "coded", action = clap::ArgAction::Set)]
    pub shuffle: Vec<ShuffleArg>,
    /// Boxes to strike in each run, after the last acknowledgement. They stay faulty until the commit
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub faults: usize,
    /// Dealt in turn
    #[arg(long, value_name = "KINDS", value_delimiter = ',', default_value = "kill,pause,slow,cut", value_parser = harm)]
    pub fault_kinds: Vec<Fault>,
    /// Faults fall within this time [default: that of the quickest run so far, after an extra one without faults.
    /// On the standing clock, 0.5 s from each box's own acknowledgement]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub fault_span: Option<f64>,
    /// Strike only boxes of the segment with the most input
    #[arg(long)]
    pub busiest: bool,
    /// On the standing clock: strike only boxes with these names
    #[arg(long, value_name = "NAMES", value_delimiter = ',', conflicts_with = "busiest")]
    pub among: Vec<String>,
    /// On the standing and paced clocks: make the leader one of the faulty boxes
    #[arg(long)]
    pub strike_leader: bool,
    /// The same only in these windows, of which the first is 1
    #[arg(long, value_name = "WINDOWS", value_delimiter = ',')]
    pub strike_leader_in: Vec<usize>,
    /// On the standing and paced clocks: starve this many segments of processor time. The draw spares the leader's
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub starve_segments: usize,
    /// Starve these segments, which count towards --starve-segments
    #[arg(long, value_name = "SEGMENTS", value_delimiter = ',')]
    pub starve: Vec<u16>,
    /// Starve the leader's segment, which counts likewise
    #[arg(long)]
    pub starve_leader: bool,
    /// Starve only in these windows, of which the first is 1 [default: all]
    #[arg(long, value_name = "WINDOWS", value_delimiter = ',', action = clap::ArgAction::Set)]
    pub starve_in: Vec<usize>,
    /// What a starved segment has of a usual one's processor time
    #[arg(long, value_name = "FRACTION", default_value_t = 0.333, value_parser = share)]
    pub starve_share: f64,
    /// Begin to starve this long before the close, but 2 s at least [default: as the window opens]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub starve_ahead: Option<f64>,
    /// On the standing clock: strike before each box's last two files. Times the provisional result, then the final one
    #[arg(long)]
    pub early_faults: bool,
    /// With --early-faults: the boxes come back in this many groups, each after a result with the group before it
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub returns: u16,
    /// On the standing clock: set this many more schedules, of other aggregates by feeder and minute
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub further_schedules: u8,
    /// On the standing clock: submit this many such queries by hand, in turn, once every schedule has its result
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub further_queries: u8,
    #[arg(long, value_enum, default_value_t)]
    pub further_kind: FurtherKind,
    /// On the paced, storm and streams clocks: the length of a window, which is 900 on the first. --rows stays that of 15 minutes
    #[arg(long, value_name = "SECONDS", default_value_t = 120, default_value_if("clock", "paced", "900"))]
    #[arg(value_parser = clap::value_parser!(u16).range(10..=900))]
    pub window_seconds: u16,
    /// On the storm clock: half of these segments are cut off, the leader's too, and the others dark. One more loses 80% on its uplink
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    pub storm_segments: u16,
    /// On the storm clock: the schedule's
    #[arg(long, value_name = "SECONDS", default_value_t = 15.0, value_parser = seconds)]
    pub deadline: f64,
    /// On the streams clock: from one write of a box to its next. It must divide 60
    #[arg(long, value_name = "SECONDS", default_value_t = 1)]
    pub write_seconds: usize,
    /// On the streams clock: who has the rows when a write is answered
    #[arg(long, value_enum, default_value_t)]
    pub ack: Ack,
    /// Kill and restart every box after the untimed ingest. Jobs then find their input as they would an old window
    #[arg(long)]
    pub power_cut: bool,
    /// Where to write every figure
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// Where to keep the boxes' logs and, on the standing clock, each job's timeline
    #[arg(long, value_name = "DIR")]
    pub logs: Option<PathBuf>,
    /// A folder from `cluster init --hosts`, whose configuration to use. The boxes' data goes under TMPDIR all the same
    #[arg(long, value_name = "D", requires = "only_segment")]
    pub cluster: Option<PathBuf>,
    /// This machine's segments. The same command must run on the other machines, with theirs
    #[arg(long, value_name = "I", value_delimiter = ',', requires = "cluster")]
    pub only_segment: Vec<u16>,
    #[command(flatten)]
    pub grid: GridArgs,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Clock {
    /// From when each box is handed its last file, the others being acknowledged
    #[default]
    Warm,
    /// From when all files are handed over, on a new cluster each time
    Cold,
    /// From the submission, all files being acknowledged
    Placed,
    /// From a window's close to its result, through spools and a schedule. Each repeat is a window
    Standing,
    /// The same at the true pace: consecutive windows of one table by the wall clock, with a file every --file-seconds
    Paced,
    /// Only the cost of taking files in, through spools and into windows of 15 minutes. Each repeat has a new cluster
    Ingest,
    /// Consecutive windows of one table by the wall clock: a calm one, one with a storm for each repeat, and the return
    Storm,
    /// By the wall clock: a window of writes for each repeat, and then as many with the same rows as files
    Streams,
}

#[derive(Clone, Copy, Debug, Default, ValueEnum)]
pub enum FurtherKind {
    /// The other two in turn
    #[default]
    Both,
    /// They count each reading once, as the main job does
    Deduplicating,
    /// They take raw rows, so they could combine before a shuffle
    Combining,
}

impl FurtherKind {
    /// Which of the workload's further queries comes in this place.
    pub fn query(self, place: usize) -> usize {
        match self {
            Self::Both => place,
            Self::Deduplicating => 2 * place,
            Self::Combining => 2 * place + 1,
        }
    }
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Preset {
    /// The main job on 16 x 25 boxes, 12 of them faulty. Add --segments 4 for a quarter of the grid
    Main,
    /// As main, with the cold clock
    Cold,
    /// As main, with no locality
    Scattered,
    /// As main, with -r 1
    Uncoded,
    /// One segment at r=3, coded and plain
    CodingGain,
    /// As main, without faults
    NoFaults,
    /// As main, without faults, with 1% frame loss
    Lossy,
    /// 4 x 4 boxes of one core, 8e7 rows, s=2, cold
    SmallCold,
    /// 1.2 GB on one 100 Mbit/s segment of 16 boxes. Add -r
    Terasort,
    /// One segment with ten times its data
    Tenfold,
    /// 1,000 boxes and an almost empty job
    Thousand,
    /// As main, with every fault on the busiest segment
    Busiest,
    /// The main job as a schedule on 16 x 25 boxes, from the close: 20 windows with 12 faults each
    Standing,
    /// As standing, with the leader among the 12
    StandingLeader,
    /// As standing, with every fault on the busiest segment
    StandingBusiest,
    /// As standing, with no locality
    StandingScattered,
    /// As standing, on 4 x 25 boxes at 20 Mbit/s
    StandingNarrow,
    /// As standing, on 4 x 25 boxes, with another dozen faulty from before each close. Add --segments 16 for the full grid
    OrdinaryDay,
    /// As standing, on 4 x 25 boxes without faults, with a file every 10 s. Add --file-seconds 60 --file-gap 3 to compare
    SmallFiles,
    /// The ingest on 4 x 25 boxes, with 1% of the rows spread over the day before. Add --late-share 0 to compare
    LateRows,
    /// As standing, on 4 x 25 boxes without faults, with nine further schedules. Add --further-schedules 0 to compare
    TenSchedules,
    /// As standing, on 4 x 25 boxes at 20 Mbit/s, with 1.7 million meters that are read once a minute: 10 windows
    Fleet,
    /// As fleet, on 80 x 25 boxes, with 35 million meters and 60 faults. It takes 20 machines or more
    Large,
    /// The fleet's load on 12 x 25 boxes by the wall clock, with three segments struck for three windows
    Storm,
    /// The storm on 80 x 25 boxes, with 13 segments struck
    LargeStorm,
    /// Only the links and disks of the field, for use after another preset: 60 ms between segments, 0.5% loss, fsyncs of 10 to 100 ms
    FieldLinks,
    /// The main job's rows on 4 x 25 boxes, written each second with ack=box, against a file a minute
    Streams,
    /// The fleet's rows, written every 5 s with ack=grid, against a file a minute
    FleetStreams,
}

impl Preset {
    fn options(self) -> &'static [&'static str] {
        match self {
            Self::Main => &[FULL_GRID, TWELVE_FAULTS],
            Self::Cold => &[FULL_GRID, TWELVE_FAULTS, "--clock cold"],
            Self::Scattered => &[FULL_GRID, TWELVE_FAULTS, "--shape scattered"],
            Self::Uncoded => &[FULL_GRID, TWELVE_FAULTS, "-r 1"],
            Self::CodingGain => &["--segments 1 --nodes-per-segment 25 -r 3 --clock placed --shuffle coded,plain"],
            Self::NoFaults => &[FULL_GRID, "--repeats 10"],
            Self::Lossy => &[FULL_GRID, "--repeats 10 --loss 0.01"],
            Self::SmallCold => &["--segments 4 --nodes-per-segment 4 --rows 8e7 -s 2 --threads 1 --clock cold"],
            Self::Terasort => {
                &["--workload terasort --rows 12e6 --segments 1 --nodes-per-segment 16 --mbps 100 -s 0 --clock placed"]
            }
            Self::Tenfold => &["--segments 1 --nodes-per-segment 25 --rows 1.2625e9 --compact"],
            Self::Thousand => &["--segments 40 --nodes-per-segment 25 --rows 1e6 --clock placed"],
            Self::Busiest => &[FULL_GRID, TWELVE_FAULTS, "--busiest"],
            Self::Standing => &[FULL_GRID, STANDING],
            Self::StandingLeader => &[FULL_GRID, STANDING, "--repeats 5 --strike-leader"],
            Self::StandingBusiest => &[FULL_GRID, STANDING, "--repeats 5 --busiest"],
            Self::StandingScattered => &[FULL_GRID, STANDING, "--repeats 5 --shape scattered"],
            Self::StandingNarrow => &[QUARTER_GRID, STANDING, "--repeats 3 --mbps 20 --file-gap 20 --last-gap 60"],
            Self::OrdinaryDay => &[QUARTER_GRID, STANDING, "--early-faults"],
            Self::SmallFiles => {
                &[QUARTER_GRID, "--clock standing --repeats 5 --file-seconds 10 --file-gap 1 --last-gap 10"]
            }
            Self::TenSchedules => &[QUARTER_GRID, "--clock standing --repeats 3 --further-schedules 9"],
            Self::Fleet => &[QUARTER_GRID, STANDING, THIN_AND_SPARSE, "--rows 2.6e7"],
            Self::Large => &[LARGE_GRID, STANDING, THIN_AND_SPARSE, "--faults 60"],
            Self::LargeStorm => &[LARGE_GRID, "--clock storm --mbps 20 --period 60 --storm-segments 13"],
            Self::FieldLinks => &["--delay-ms 60 --loss 0.005 --fsync-ms 10-100"],
            Self::Storm => &["--segments 12 --nodes-per-segment 25 --clock storm --mbps 20 --period 60 --rows 7.8e7"],
            Self::Streams => &[QUARTER_GRID, "--clock streams --ack box --repeats 2"],
            Self::FleetStreams => {
                &[QUARTER_GRID, THIN_AND_SPARSE, "--rows 2.6e7 --clock streams --write-seconds 5 --repeats 2"]
            }
            Self::LateRows => &[QUARTER_GRID, "--clock ingest --repeats 1 --late-share 0.01"],
        }
    }
}

impl Args {
    /// Reads the command line again, after the presets' options.
    pub fn with_preset(self) -> Self {
        if self.preset.is_empty() {
            return self;
        }
        let preset = self.preset.iter().flat_map(|it| it.options()).flat_map(|options| options.split(' '));
        let before = ["xorcast bench"].into_iter().chain(preset).map(OsString::from);
        Self::parse_from(before.chain(std::env::args_os().skip(2)))
    }

    pub fn starves(&self) -> bool {
        self.starve_segments > 0 || !self.starve.is_empty() || self.starve_leader
    }

    pub fn filing(&self) -> Filing {
        let Self { period: period_s, file_seconds: file_s, late_share, corrections_share, switched_share, .. } = *self;
        Filing { period_s, file_s, late_share, corrections_share, switched_share, ..Filing::default() }
    }

    /// This machine's, unless it has them all.
    pub fn own_boxes(&self) -> Option<Range<usize>> {
        let (first, last) = (self.only_segment.iter().min()?, self.only_segment.iter().max()?);
        let first_box = |segment: u16| usize::from(segment) * usize::from(self.grid.size().1);
        Some(first_box(*first)..first_box(last + 1))
    }

    /// For these boxes, or else for all.
    pub fn recipe(&self, filing: Filing, boxes: Option<Range<usize>>) -> Result<Recipe> {
        let rows = self.rows.unwrap_or(ROWS_PER_BOX * self.grid.grid()?.members.len() as u64);
        let Self { workload, shape, seed, compact: is_compact, .. } = *self;
        Ok(Recipe { workload, size: self.grid.size(), rows, shape, seed, boxes, is_compact, filing })
    }

    pub fn seed_of_run(&self, run: usize) -> u64 {
        self.seed.wrapping_mul(1 << 16).wrapping_add(run as u64)
    }
}

fn seconds(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|seconds| (0.0..=1e6).contains(seconds)).ok_or("must be from 0 to 1,000,000 seconds")
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.01..=1.0).contains(share)).ok_or("must be from 0.01 to 1")
}

fn harm(text: &str) -> Result<Fault, &'static str> {
    match Fault::from_str(text, false) {
        Ok(fault @ (Fault::Kill | Fault::Pause | Fault::Slow | Fault::Cut | Fault::Wipe)) => Ok(fault),
        _ => Err("choose from kill, pause, slow, cut and wipe"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_preset_parses_and_yields_to_the_command_line() {
        for preset in Preset::value_variants() {
            let options = preset.options().iter().flat_map(|options| options.split(' '));
            let args =
                Args::parse_from(["bench"].into_iter().chain(options).chain(["--segments", "3", "--shuffle", "plain"]));
            assert_eq!((args.grid.segments, args.shuffle.len()), (Some(3), 1));
        }
    }
}
