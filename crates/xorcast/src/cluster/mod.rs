//! A cluster of processes on this machine: one for each box, and an emulator for each segment.
//!
//! No daemon watches over them. All that a later command needs is in the cluster's folder.

mod fault;
pub mod founding;
pub mod process;
mod shape;
mod starve;
mod state;
mod temporary;

use std::fs::{self, File};
use std::net::{SocketAddr, TcpListener};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use xorcast_model::SegmentId;
use xorcast_net::{Airtime, EmulatorControl, SegmentTraffic};
use xorcast_node::api::Status;

pub use self::fault::Fault;
use self::process::{Lifetime, Process};
pub use self::shape::{GridArgs, ROUND_TRIP_MS_MAX};
pub use self::starve::Starvation;
use self::state::EmulatorState;
pub use self::state::{NodeState, State};
pub use self::temporary::TemporaryCluster;
use crate::client::Client;
use crate::commands::serve::{DEFAULT_LOG_FILTER, LOG_FILTER_VARIABLE};
use crate::config::{CONFIG_FILE, Config};
use crate::exit::{bad_file, bad_input};

const LOGS_FOLDER: &str = "logs";
/// A temporary cluster's boxes also log the steps of a close, which a benchmark reads.
const STEPS_LOG_FILTER: &str = "xorcast_job::worker::standing::cell=debug,step=debug";
const START_WAIT_MAX: Duration = Duration::from_secs(120);
const START_POLL: Duration = Duration::from_millis(20);
const DEAD_END_POLL: Duration = Duration::from_secs(4);
const PROBES_AT_ONCE: usize = 32;

/// While one exists, other commands that would change the cluster's processes wait.
pub struct Cluster {
    dir: PathBuf,
    pub config: Config,
    pub state: State,
    lifetime: Lifetime,
    _lock: File,
}

/// Makes the folder if need be, and takes its lock.
pub fn lock(dir: &Path) -> Result<(PathBuf, File)> {
    let dir = fs::create_dir_all(dir).and_then(|()| fs::canonicalize(dir)).map_err(bad_file(dir))?;
    let lock = File::open(&dir).map_err(bad_file(&dir))?;
    lock.lock().map_err(bad_file(&dir))?;
    Ok((dir, lock))
}

impl Cluster {
    pub fn open(dir: &Path) -> Result<Self> {
        State::load(dir)?;
        let (dir, _lock) = lock(dir)?;
        let (config, state) = (Config::load(&dir.join(CONFIG_FILE))?, State::load(&dir)?);
        Ok(Self { dir, config, state, lifetime: Lifetime::Detached, _lock })
    }

    /// Starts or restarts the cluster in `dir`, and returns once it can take jobs. With `only_segments`, other
    /// machines run the rest.
    pub async fn up(dir: &Path, grid: &GridArgs, only_segments: &[u16], lifetime: Lifetime) -> Result<Self> {
        let (dir, _lock) = lock(dir)?;
        let mut config = match dir.join(CONFIG_FILE) {
            path if path.exists() => Config::load(&path)?,
            _ if only_segments.is_empty() => grid.create_emulated(&dir, &[])?,
            _ => return Err(bad_input("--only-segment needs a folder made by `xorcast cluster init --hosts`")),
        };
        if !config.is_emulated() {
            return Err(bad_input("this is a grid of real boxes: run `xorcast node` on each of them"));
        }
        for &segment in only_segments {
            config.network.segment(SegmentId(segment)).map_err(bad_input)?;
        }
        grid.amend(&mut config)?;
        let state = if State::exists(&dir) { State::load(&dir)? } else { State::new(Vec::new()) };
        if config.predates_founding() && State::exists(&dir) {
            founding::mark_founded(&dir)?;
        }
        let mut cluster = Self { dir, config, state, lifetime, _lock };
        cluster.down()?;
        match cluster.start(grid, only_segments).await {
            Ok(()) => Ok(cluster),
            // The operator's remedy needs the boxes.
            Err(error) => match cluster.log_obstacle(|_| true).await {
                Some(obstacle) if lifetime == Lifetime::Detached => bail!("the boxes run, but {obstacle}"),
                _ => cluster.down().and(Err(error)),
            },
        }
    }

    /// Boxes have no clean way to stop: all that they acknowledged is on disk, so a kill is the tested path.
    pub fn down(&mut self) -> Result<()> {
        process::kill_all(self.state.processes())?;
        self.state.emulators.clear();
        for node in &mut self.state.nodes {
            node.set_process(None);
            node.throttle = None;
        }
        self.state.save(&self.dir)
    }

    pub fn client(&self) -> Result<Client> {
        Client::open(&self.dir)
    }

    /// The counters of the emulators that run on this machine.
    pub async fn traffic(&self) -> Result<Vec<(SegmentId, SegmentTraffic)>> {
        if self.state.emulators.is_empty() {
            bail!("no emulator of this cluster runs on this machine");
        }
        let control = &EmulatorControl::new(&self.config.network);
        let read = async |&EmulatorState { segment, .. }| {
            let traffic = control.traffic(segment).await;
            Ok((segment, traffic.with_context(|| format!("the emulator of segment {} is silent", segment.0))?))
        };
        futures::future::try_join_all(self.state.emulators.iter().map(read)).await
    }

    /// What each of those emulators has carried, by class.
    pub async fn airtime(&self) -> Result<Vec<Airtime>> {
        Ok(self.traffic().await?.into_iter().map(|(_, traffic)| traffic.by_class).collect())
    }

    pub async fn total_airtime(&self) -> Result<Airtime> {
        Ok(self.airtime().await?.into_iter().sum())
    }

    async fn start(&mut self, grid: &GridArgs, only_segments: &[u16]) -> Result<()> {
        let is_here = |segment: SegmentId| only_segments.is_empty() || only_segments.contains(&segment.0);
        let earlier = std::mem::take(&mut self.state.nodes);
        for config in self.config.network.boxes.iter().filter(|config| is_here(config.segment)) {
            let mut node = NodeState::new(config.name.clone(), config.segment, String::new(), &self.config);
            if let Some(earlier) = earlier.iter().find(|node| node.name == config.name) {
                (node.api, node.postgres) = (earlier.api.clone(), earlier.postgres.clone());
            }
            self.state.nodes.push(node);
        }
        fs::create_dir_all(self.dir.join(LOGS_FOLDER))?;
        for segment in self.config.network.segments.iter().map(|segment| segment.id).filter(|&id| is_here(id)) {
            let configure = |command: &mut std::process::Command| {
                command.args(["emulator", "--segment", &segment.0.to_string(), "--config"]).arg(self.config.path());
            };
            let process = Process::spawn(configure, &self.log_path(&emulator_name(segment)), self.lifetime)?;
            self.state.emulators.push(EmulatorState { segment, process });
        }
        self.impair_segments(grid).await?;
        self.start_nodes(&(0..self.state.nodes.len()).collect::<Vec<_>>())?;
        tokio::select! {
            ready = self.wait_until_ready() => ready?,
            Err(error) = self.found_if_new() => return Err(error),
            obstacle = self.dead_end(), if only_segments.is_empty() => bail!(obstacle),
        }
        founding::mark_founded(&self.dir)
    }

    /// Another machine's copy of the folder may be quicker, and its boxes may take a while to come.
    async fn found_if_new(&self) -> Result<()> {
        self.wait_for(&(0..self.state.nodes.len()).collect::<Vec<_>>(), "/health").await?;
        let client = self.client()?;
        while !founding::is_founded(&self.dir) {
            if let Err(error) = founding::found(&self.dir, &client).await {
                error.downcast::<xorcast_node::Error>()?;
                sleep(START_POLL).await;
            }
        }
        Ok(())
    }

    /// Resolves if every box runs, and the log still needs an operator a while later.
    async fn dead_end(&self) -> String {
        let is_stuck = |status: &Status| status.log_needs_operator && status.boxes.iter().all(|it| it.is_up);
        let mut earlier = None;
        loop {
            sleep(DEAD_END_POLL).await;
            let now = self.log_obstacle(is_stuck).await.filter(|_| founding::is_founded(&self.dir));
            if let Some(obstacle) = std::mem::replace(&mut earlier, now.clone()).and(now) {
                return obstacle;
            }
        }
    }

    async fn log_obstacle(&self, counts: impl Fn(&Status) -> bool) -> Option<String> {
        let status: Status = self.client().ok()?.get_from(self.state.nodes.first()?, "/v1/status").await.ok()?;
        Some(status).filter(counts)?.log_obstacle
    }

    pub async fn wait_until_ready(&self) -> Result<()> {
        self.wait_for(&(0..self.state.nodes.len()).collect::<Vec<_>>(), "/ready").await
    }

    fn start_nodes(&mut self, positions: &[usize]) -> Result<()> {
        let started = positions.iter().try_for_each(|&position| self.start_node(position));
        self.state.save(&self.dir).and(started)
    }

    /// The box gets its sockets already bound, so that their addresses are known and no one else can take them.
    fn start_node(&mut self, position: usize) -> Result<()> {
        let node = &self.state.nodes[position];
        let listen = |earlier: &str, otherwise| {
            let addresses: Vec<SocketAddr> = earlier.parse().into_iter().chain([otherwise]).collect();
            TcpListener::bind(&addresses[..]).context("cannot listen on loopback")
        };
        let listener = listen(node.api.trim_start_matches("http://"), self.config.api_address(&node.name))?;
        let postgres_listener = listen(&node.postgres, self.config.postgres_address(&node.name))?;
        let (api, postgres) =
            (format!("http://{}", listener.local_addr()?), postgres_listener.local_addr()?.to_string());
        let threads = self.config.node.threads.unwrap_or_else(|| threads_for_each_of(self.state.nodes.len()));
        let configure = |command: &mut std::process::Command| {
            command.args(["node", "--name", &node.name, "--config"]).arg(self.config.path());
            command.args(["--threads", &threads.to_string(), "--api-on-stdin"]).stdin(OwnedFd::from(listener));
            command.arg("--postgres-on-stdout").stdout(OwnedFd::from(postgres_listener));
            if self.lifetime == Lifetime::WithParent {
                let filter = std::env::var(LOG_FILTER_VARIABLE).unwrap_or(DEFAULT_LOG_FILTER.into());
                command.env(LOG_FILTER_VARIABLE, format!("{filter},{STEPS_LOG_FILTER}"));
            }
        };
        let process = Process::spawn(configure, &self.log_path(&node.name), self.lifetime)?;
        let node = &mut self.state.nodes[position];
        (node.api, node.postgres) = (api, postgres);
        node.set_process(Some(process));
        Ok(())
    }

    /// Waits until each of these boxes answers `probe` with success.
    async fn wait_for(&self, positions: &[usize], probe: &str) -> Result<()> {
        let (client, deadline) = (&self.client()?, Instant::now() + START_WAIT_MAX);
        let wait = async |node: &NodeState| loop {
            let Err(error) = client.probe(node, probe).await else { return Ok(()) };
            let emulators = self.state.emulators.iter().map(|it| (emulator_name(it.segment), Some(&it.process)));
            for (name, process) in emulators.chain([(node.name.clone(), node.process())]) {
                if !process.is_some_and(Process::is_alive) {
                    let log = fs::read_to_string(self.log_path(&name)).unwrap_or_default();
                    bail!("{name} stopped while starting: {}", log.lines().last().unwrap_or("its log is empty"));
                }
            }
            if Instant::now() > deadline {
                bail!("the cluster is not ready after {START_WAIT_MAX:?}: {error}");
            }
            sleep(START_POLL).await;
        };
        let waits = stream::iter(positions).map(|&position| wait(&self.state.nodes[position]));
        waits.buffer_unordered(PROBES_AT_ONCE).try_collect().await
    }

    pub fn log_path(&self, name: &str) -> PathBuf {
        self.dir.join(LOGS_FOLDER).join(format!("{name}.log"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if self.lifetime == Lifetime::WithParent {
            // What is left, the kernel kills when this process ends.
            _ = self.down();
        }
    }
}

fn emulator_name(segment: SegmentId) -> String {
    format!("emulator-{}", segment.0)
}

/// Boxes are uneven, so each may use more than its share of the machine.
fn threads_for_each_of(boxes: usize) -> usize {
    (4 * crate::host::cores()).div_ceil(boxes).clamp(1, 4)
}
