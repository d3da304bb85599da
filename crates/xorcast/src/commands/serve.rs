//! The processes that stay up: `xorcast node` and `xorcast emulator`.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use axum::serve::ListenerExt;
use clap::Args;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;
use xorcast_model::engine::Resources;
use xorcast_model::{Cpu, MemoryBudget, Scratch, SegmentId, vital};
use xorcast_net::Link;
use xorcast_node::http::Tokens;
use xorcast_node::{LogConfig, Node, Parts};
use xorcast_store::{RealDisk, make_empty_folder, slow_down_syncs};

use crate::config::Config;
use crate::deploy::{BoxFile, Member, StartAgain, serve_http};
use crate::exit::{bad_file, bad_input};
use crate::heap;
use crate::host::{self, now_unix_ms};
use crate::sandbox::Children;

pub const LOG_FILTER_VARIABLE: &str = "XORCAST_LOG";
pub const DEFAULT_LOG_FILTER: &str = "warn,openraft=error,xorcast=info";
const SCRATCH_FOLDER: &str = "scratch";
const DEFAULT_THREADS_MAX: usize = 4;

#[derive(Args)]
pub struct NodeArgs {
    /// The box's own file, or the grid's configuration in the folder that holds its credentials
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A box's own file needs none
    #[arg(long)]
    name: Option<String>,
    /// Overrides the configuration
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Overrides the configuration
    #[arg(long, value_name = "DIR")]
    spool_dir: Option<PathBuf>,
    /// Overrides the configuration
    #[arg(long, value_name = "T", value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// Standard input is a listening socket, on which to serve the API
    #[arg(long, hide = true)]
    api_on_stdin: bool,
    /// Likewise standard output, for the PostgreSQL protocol
    #[arg(long, hide = true)]
    postgres_on_stdout: bool,
    /// Log one JSON object on each line
    #[arg(long)]
    json_logs: bool,
}

#[derive(Args)]
pub struct EmulatorArgs {
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[arg(long, value_name = "I")]
    segment: u16,
}

pub async fn node(args: NodeArgs) -> Result<()> {
    start_logging(args.json_logs);
    tokio::select! {
        stopped = run_node(args) => match stopped {
            Err(error) if error.is::<StartAgain>() => {
                tracing::info!("{error}");
                Err(start_again().into())
            }
            stopped => stopped,
        },
        () = vital::died() => bail!("a task that this box needs has met a bug: see the panic above"),
    }
}

/// Returns only if that fails.
fn start_again() -> io::Error {
    // After an upgrade the program has no file. The link still leads to it, but would rename the process.
    let file = std::env::current_exe().ok().filter(|file| file.exists()).unwrap_or_else(|| "/proc/self/exe".into());
    let mut args = std::env::args_os();
    Command::new(file).arg0(args.next().unwrap_or_default()).args(args).exec()
}

async fn run_node(args: NodeArgs) -> Result<()> {
    let file = BoxFile::find(&args.config, args.name.as_deref())?;
    let dir = std::path::absolute(&args.config)?.with_file_name("");
    let (config, name) = match &file {
        Some(file) => (file.config()?.in_folder(&dir), file.name.clone()),
        None => (Config::load(&args.config)?, args.name.unwrap_or_default()),
    };
    let id = config.network.grid().find(&name);
    let id = id.ok_or_else(|| bad_input(format!("{} has no box {name:?}", args.config.display())))?;
    let data_dir = args.data_dir.unwrap_or_else(|| config.data_dir(&name));
    let _lock = lock(&data_dir)?;
    let identity = file.as_ref().map_or_else(|| config.log_identity(), |file| Ok(file.log_identity()))?;
    // Before anything is written, since the folder may be of a release that this one does not know.
    let disk = Arc::new(RealDisk::open(&data_dir).map_err(unusable(&data_dir))?);
    xorcast_node::check_data_folder(&*disk, &LogConfig { identity, ..LogConfig::new(0, 0) }).await?;
    let (config, keys, member) = match file {
        Some(file) => {
            let member = Member::join(file, &data_dir).await?;
            let contents = member.contents()?;
            (contents.config.in_folder(&dir), contents.keys, Some(member))
        }
        None => (config.clone(), config.keys()?, None),
    };
    let listener = if args.api_on_stdin {
        TcpListener::from(std::io::stdin().as_fd().try_clone_to_owned()?)
    } else {
        let address = config.api_address(&name);
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?
    };
    listener.set_nonblocking(true)?;
    if let Some((least, most)) = config.node.fsync_ms {
        slow_down_syncs(Duration::from_millis(least.into())..=Duration::from_millis(most.into()));
    }
    let spool_dir = args.spool_dir.unwrap_or_else(|| config.spool_dir(&name));
    let cores = host::cores();
    let threads = args.threads.map(usize::from).or(config.node.threads).unwrap_or(cores.min(DEFAULT_THREADS_MAX));
    heap::suit_to(threads, config.node.memory_mib << 20);
    xorcast_model::precedence::enrol(0);
    let resources = resources(config.node.memory_mib << 20, &data_dir)?;
    heap::keep_within(config.node.memory_mib << 20, resources.scratch.budget().clone())?;
    let clock_offset_ms = 1000 * i64::from(config.node.clock_offset_s.unwrap_or(0));
    let parts = Parts {
        link: Link::open(&config.network, &keys, id).await.context("cannot join the network")?,
        disk,
        cpu: Cpu::with_threads(threads),
        engine: xorcast_query::engine_within(config.node.memory_mib << 20),
        resources,
        policy: config.policy,
        clock: Arc::new(move || now_unix_ms() + clock_offset_ms),
        log: LogConfig { identity, ..LogConfig::new(config.policy.faults_max.into(), rand::random()) },
        secret: rand::random(),
    };
    let node = Node::start_with(parts, Some(Arc::new(Children::new(config.node.memory_mib << 20)))).await?;
    node.watch_spool(spool_dir.clone()).map_err(unusable(&spool_dir))?;
    tracing::info!(name, api = %listener.local_addr()?, "started");
    let tokens = Tokens::new(&config.api.tokens);
    let router = xorcast_node::http::router(node.clone(), tokens.clone(), &data_dir)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    let postgres = xorcast_postgres::Server::new(node.clone(), tokens.clone());
    let serve_postgres = |tls| match postgres_listener(args.postgres_on_stdout, config.postgres_address(&name)) {
        Ok(listener) => _ = tokio::spawn(vital::task(postgres.serve(listener, tls))),
        // Another program may have that port. Readings and forecasts must not stop for it.
        Err(error) => tracing::error!(%error, "cannot serve the PostgreSQL protocol: see api.postgres_port"),
    };
    let serve = async {
        match member {
            Some(member) => member.serve(node.clone(), router, tokens, listener, serve_postgres).await,
            None => {
                serve_postgres(None);
                serve_http(listener.tap_io(|stream| _ = xorcast_node::http::tune(stream)), router).await
            }
        }
    };
    let told_to_stop = async {
        signal(SignalKind::terminate())?.recv().await;
        let kept = data_dir.join("streams");
        ensure!(node.streams().close().await, "{} has rows that the grid could not be given: keep it", kept.display());
        Ok(())
    };
    tokio::select! {
        stopped = serve => stopped,
        stopped = told_to_stop => stopped,
        reason = node.catalog.misfit() => {
            node.shut_down();
            Err(bad_input(reason))
        }
    }
}

fn postgres_listener(is_on_stdout: bool, address: SocketAddr) -> std::io::Result<tokio::net::TcpListener> {
    let listener = if is_on_stdout {
        TcpListener::from(std::io::stdout().as_fd().try_clone_to_owned()?)
    } else {
        TcpListener::bind(address)?
    };
    listener.set_nonblocking(true)?;
    tokio::net::TcpListener::from_std(listener)
}

pub async fn emulator(args: EmulatorArgs) -> Result<()> {
    start_logging(false);
    Ok(xorcast_net::run_emulator(Config::load(&args.config)?.network, SegmentId(args.segment)).await?)
}

/// Only a path that cannot be right is bad input, after which the service is not started again. A disk that is full,
/// read-only or failing may be mended.
fn unusable(folder: &Path) -> impl FnOnce(io::Error) -> anyhow::Error {
    move |error| match error.kind() {
        ErrorKind::NotADirectory | ErrorKind::AlreadyExists | ErrorKind::InvalidFilename => bad_file(folder)(error),
        _ => anyhow::Error::new(error).context(folder.display().to_string()),
    }
}

/// Two boxes on one folder would ruin its log.
fn lock(data_dir: &Path) -> Result<File> {
    let lock = fs::create_dir_all(data_dir).and_then(|()| File::open(data_dir)).map_err(unusable(data_dir))?;
    lock.try_lock().map_err(|_| bad_file(data_dir)("another box is running on this folder"))?;
    Ok(lock)
}

/// Of 512 MiB, 192 go to what jobs keep and 128 to a reduce. The rest is for the program, waves under way, the log and
/// the link.
fn resources(memory_bytes: usize, data_dir: &Path) -> Result<Resources> {
    let dir = data_dir.join(SCRATCH_FOLDER);
    make_empty_folder(&dir).map_err(unusable(&dir))?;
    let scratch = Scratch::new(MemoryBudget::new(memory_bytes / 16 * 6), dir);
    Ok(Resources { scratch, working_bytes_max: memory_bytes / 4, abandoned: Default::default() })
}

fn start_logging(as_json: bool) {
    let filter = EnvFilter::try_from_env(LOG_FILTER_VARIABLE).unwrap_or_else(|_| EnvFilter::new(DEFAULT_LOG_FILTER));
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_ansi(false).with_writer(std::io::stderr);
    // It would report a failed write with `eprintln!`, which panics on a full disk.
    let logs = logs.log_internal_errors(false);
    if as_json { logs.json().flatten_event(true).init() } else { logs.init() }
}
