//! The `xorcast` program: a box, a segment's emulator, and the commands that drive them.

/// Takes the place of the standard one in all modules below, since messages quote users' text.
macro_rules! eprintln {
    ($($words:tt)*) => { crate::exit::remark(format_args!($($words)*)) };
}

mod backup;
mod bench;
mod client;
mod cluster;
mod collect;
mod commands;
mod config;
mod deploy;
mod exit;
mod files;
mod follow;
mod generate;
mod heap;
mod host;
mod input;
mod progress;
mod sandbox;
mod task;
mod terminal;
mod tls;

use std::process::ExitCode;
use std::sync::LazyLock;

use anyhow::Result;
use clap::{Parser, Subcommand};
use commands::{
    audit, cluster as cluster_command, demo, ingest, job, reference, run, schedule, serve, sql, submit, table,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

static VERSION: LazyLock<String> = LazyLock::new(|| xorcast_query::engine().version());

/// A batch SQL engine for edge boxes on slow broadcast segments, with a coded shuffle.
#[derive(Parser)]
#[command(version = VERSION.as_str(), after_help = exit::CODES)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run the main job on made-up readings, kill a box on the way, and show what coding saved
    Demo(demo::Args),
    /// Start a local cluster, ingest, run one job, and stop the cluster again
    Run(run::Args),
    /// Run a job in this one process, without a network
    Reference(reference::Args),
    /// Start, stop, watch and break a cluster that stays up
    #[command(subcommand)]
    Cluster(cluster_command::Command),
    /// Create, alter, drop and list tables
    #[command(subcommand)]
    Table(table::Command),
    /// Hand files to a box, and wait until they are acknowledged
    Ingest(ingest::IngestArgs),
    /// Add history, corrections or forecasts, whole or not at all
    Load(commands::load::Args),
    /// Pass an MQTT broker's messages to the box on this machine
    Collect(collect::Args),
    /// Run a job, wait for its commit, and write its output
    Submit(submit::Args),
    /// Run a query and print its answer
    Sql(sql::Args),
    /// Write a table's readings to a folder, as Parquet
    Export(commands::export::Args),
    /// Show how a query would run
    Explain(job::ExplainArgs),
    /// List, show, fetch and cancel jobs
    #[command(subcommand)]
    Job(job::Command),
    /// Run a query after every window, and fetch its newest result
    #[command(subcommand)]
    Schedule(schedule::Command),
    /// Show what is firing, and say where warnings are sent
    #[command(subcommand)]
    Warning(commands::warning::Command),
    /// Show who did what, and reproduce a job from its pinned input
    #[command(subcommand)]
    Audit(audit::Command),
    /// Copy a running grid's tables, schedules and results to a folder or a bucket
    Backup(backup::BackupArgs),
    /// Put a backup into a new, empty grid
    Restore(backup::RestoreArgs),
    /// Tell a grid what it cannot know after a restore or a forced recovery
    Confirm(backup::ConfirmArgs),
    /// Show the leader, and which boxes are up
    Status(cluster_command::StatusArgs),
    /// Check every box, the log, the copies, the sources and the schedules, and say what to mend
    Doctor(commands::ClusterArg),
    /// Time jobs on a cluster of their own, with faults, and check every answer
    Bench(Box<bench::Args>),
    /// Run one box
    Node(serve::NodeArgs),
    /// Run the emulator of one segment
    Emulator(serve::EmulatorArgs),
    /// Keep a process slow, for `cluster fault slow`
    #[command(hide = true)]
    Throttle { process: String },
    /// Plan SQL for a box, within limits
    #[command(hide = true)]
    Trial { lane: sandbox::Lane },
}

fn main() -> ExitCode {
    // The S3 client brings a second provider, so rustls cannot choose by itself.
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but the link and the API use it already")]
    let provider = tokio_rustls::rustls::crypto::ring::default_provider();
    _ = provider.install_default();
    match execute(Cli::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => exit::report(&error),
    }
}

fn execute(command: Command) -> Result<()> {
    cluster::process::bind_to_parent()?;
    // One socket for each of a thousand boxes is more than the usual soft limit. If it cannot rise, small grids work.
    let files = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
    let enrol = || xorcast_model::precedence::enrol(0);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().on_thread_start(enrol).build()?;
    let outcome = runtime.block_on(async {
        match command {
            Command::Demo(args) => exit::interruptible(demo::demo(args)).await,
            Command::Bench(args) => exit::interruptible(bench::bench(*args)).await,
            Command::Run(args) => exit::interruptible(run::run(args)).await,
            Command::Reference(args) => exit::interruptible(reference::reference(args)).await,
            Command::Cluster(command) => cluster_command::execute(command).await,
            Command::Table(command) => table::execute(command).await,
            Command::Ingest(args) => ingest::ingest(args).await,
            Command::Load(args) => commands::load::load(args).await,
            Command::Collect(args) => collect::collect(args).await,
            Command::Submit(args) => exit::interruptible(submit::submit(args)).await,
            Command::Export(args) => exit::interruptible(commands::export::export(args)).await,
            Command::Sql(args) => sql::sql(args).await,
            Command::Explain(args) => job::explain(args).await,
            Command::Job(command) => exit::interruptible(job::execute(command)).await,
            Command::Schedule(command) => exit::interruptible(schedule::execute(command)).await,
            Command::Warning(command) => commands::warning::execute(command).await,
            Command::Audit(command) => exit::interruptible(audit::execute(command)).await,
            Command::Backup(args) => exit::interruptible(backup::backup(args)).await,
            Command::Confirm(args) => exit::interruptible(backup::confirm(args)).await,
            Command::Restore(args) => exit::interruptible(backup::restore(args)).await,
            Command::Status(args) => cluster_command::status(args).await,
            Command::Doctor(cluster) => deploy::doctor::doctor(cluster).await,
            Command::Node(args) => serve::node(args).await,
            Command::Emulator(args) => serve::emulator(args).await,
            Command::Throttle { process } => serde_json::from_str::<cluster::process::Process>(&process)?.throttle(),
            Command::Trial { lane } => sandbox::serve(lane),
        }
    });
    runtime.shutdown_background();
    outcome
}
