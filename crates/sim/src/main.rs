//! Runs many seeds on all cores, or replays one.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::{Parser, Subcommand};
use rayon::prelude::*;
use tracing_subscriber::fmt::format::Writer;
use xorcast_sim::{
    Emphasis, MainJob, Outcome, Scenario, island_scenario, run, run_in_storm, run_on_islands, run_streams,
    storm_scenario, streams_scenario,
};

/// A large grid runs a fifth faster with it.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates clusters under faults, and checks every promise. RAYON_NUM_THREADS limits the cores.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// How many seeds to run
    #[arg(long, default_value_t = 1_000)]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Replay this one seed, and print its events. RUST_LOG adds the boxes' own logs
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// Run clusters in service, with collectors, receipts, a schedule and retention
    #[arg(long, group = "kind")]
    service: bool,
    /// The same on wider grids, where each window's rounds meet withdrawals, late rows, failovers and faults
    #[arg(long, group = "kind")]
    rounds: bool,
    /// Run a schedule through storms that strike whole segments, and check its deadline
    #[arg(long, group = "kind")]
    storms: bool,
    /// Part a grid into islands or cut its power, and check live results
    #[arg(long, group = "kind")]
    islands: bool,
    /// Write streams to boxes that are struck, and check every final result
    #[arg(long, group = "kind")]
    streams: bool,
    /// Run a schedule while every box is slow, and queries flood in
    #[arg(long, group = "kind")]
    overload: bool,
    /// Let three segments return from a storm with a backlog, and check the window that is open then
    #[arg(long, group = "kind")]
    backlog: bool,
    /// The time that each fsync takes, or a range to draw it from [default: by the seed]
    #[arg(long, value_name = "MIN[-MAX]", value_delimiter = '-')]
    fsync_ms: Vec<u64>,
    /// The round trip between segments
    #[arg(long, value_name = "MS", default_value_t = 0)]
    delay_ms: u64,
}

#[derive(Subcommand)]
enum Command {
    /// Time one window of the main job, with processor time charged and files of their real sizes
    MainJob {
        #[command(flatten)]
        job: MainJob,
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
}

type Run = fn(&Scenario) -> Outcome;

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(Command::MainJob { job, seed }) = &arguments.command {
        return time_main_job(job, *seed);
    }
    let (draw, run): (fn(u64) -> Scenario, Run) = match arguments {
        Arguments { storms: true, .. } => (storm_scenario, run_in_storm),
        Arguments { islands: true, .. } => (island_scenario, run_on_islands),
        Arguments { streams: true, .. } => (streams_scenario, run_streams),
        Arguments { overload: true, .. } => (xorcast_sim::overload_scenario, xorcast_sim::run_overloaded),
        Arguments { backlog: true, .. } => (xorcast_sim::backlog_scenario, xorcast_sim::run_with_backlog),
        Arguments { rounds: true, .. } => {
            (Scenario::for_rounds, |it| xorcast_sim::run_in_service(it, Emphasis::Rounds))
        }
        Arguments { service: true, .. } => (Scenario::in_service, run),
        _ => (Scenario::from_seed, run),
    };
    let draw = |seed| {
        let (scenario, times) = (draw(seed), || arguments.fsync_ms.iter().copied().map(Duration::from_millis));
        let given = times().min().zip(times().max()).map(|(least, most)| least..=most);
        Scenario {
            sync_latency: given.unwrap_or(scenario.sync_latency.clone()),
            round_trip_between_segments: Duration::from_millis(arguments.delay_ms),
            ..scenario
        }
    };
    let passed = match arguments.seed {
        Some(seed) => replay(&draw(seed), run),
        None => sweep(draw, run, arguments.from, arguments.seeds),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn simulated_time(line: &mut Writer) -> std::fmt::Result {
    thread_local!(static FIRST_LINE_AT: tokio::time::Instant = tokio::time::Instant::now());
    write!(line, "{:9.3}", FIRST_LINE_AT.with(|it| it.elapsed()).as_secs_f64())
}

fn print_events() {
    let filter = tracing_subscriber::EnvFilter::builder()
        .parse_lossy(format!("xorcast_sim=info,{}", std::env::var("RUST_LOG").unwrap_or_default()));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_timer(simulated_time as fn(&mut Writer) -> _)
        .with_level(false)
        .with_target(false)
        .init();
}

fn time_main_job(job: &MainJob, seed: u64) -> ExitCode {
    print_events();
    let began = Instant::now();
    let (outcome, figures) = xorcast_sim::run_main_job(job, seed);
    println!("{figures}{} s simulated in {} s", outcome.simulated.as_secs(), began.elapsed().as_secs());
    println!("{}", outcome.violation.as_ref().map_or("every result is right".into(), ToString::to_string));
    if outcome.violation.is_none() && figures.final_result.is_some() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(scenario: &Scenario, run: Run) -> bool {
    print_events();
    let outcome = run(scenario);
    println!("{scenario}\n{}", outcome.violation.as_ref().map_or("passed".into(), ToString::to_string));
    outcome.violation.is_none()
}

fn sweep(draw: impl Fn(u64) -> Scenario + Sync, run: Run, from: u64, seeds: u64) -> bool {
    let began = Instant::now();
    let run_one = |seed| {
        let scenario = draw(seed);
        let mut outcome = Outcome { events: Vec::new(), ..run(&scenario) };
        outcome.violation.as_ref().inspect(|violation| println!("FAILED {scenario}\n  {violation}"));
        outcome.counts.insert(format!("runs: {:?}", scenario.regime), 1);
        outcome.counts.insert("runs with 400 boxes".into(), (scenario.grid.members.len() == 400).into());
        outcome
    };
    let outcomes: Vec<_> = (from..from + seeds).par_bridge().map(run_one).collect();
    let mut counts = BTreeMap::<&str, u64>::new();
    for (what, count) in outcomes.iter().flat_map(|outcome| &outcome.counts) {
        *counts.entry(what).or_default() += count;
    }
    counts.iter().for_each(|(what, count)| println!("{count:9}  {what}"));
    let failed = outcomes.iter().filter(|outcome| outcome.violation.is_some()).count();
    let hours = outcomes.iter().map(|outcome| outcome.simulated).sum::<Duration>().as_secs_f64() / 3600.0;
    println!("{seeds} seeds, {failed} failed; {hours:.1} hours simulated in {} s", began.elapsed().as_secs());
    if failed > 0 {
        println!("replay one with --seed N in place of --seeds and --from");
    }
    failed == 0
}
