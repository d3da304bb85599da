//! Measures the link under the traffic of a job: `cargo run --release -p xorcast-net --example traffic -- --help`.
//!
//! All figures are for segment 0. "useful" is payload as a share of what the segment could carry meanwhile, and
//! "peak" is the airtime of the busiest 100 ms. Control latency is the round trip of a small call.

mod patterns;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::process::Stdio;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use futures::StreamExt;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use patterns::{Pattern, RUN, Report, Run, SINK};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep};
use xorcast_model::{Grid, NodeId, SegmentId, wire};
use xorcast_net::sim::{Conditions, Network};
use xorcast_net::{
    Class, EmulatorControl, KeyRing, Link, Medium, NetworkConfig, SPRAY_BYTES_MAX, SegmentTraffic, run_emulator,
};

#[derive(Parser)]
struct Options {
    /// By default, all that the grid allows.
    patterns: Vec<Pattern>,
    #[arg(long, default_value_t = 4)]
    segments: u16,
    #[arg(long, default_value_t = 25)]
    boxes: u16,
    /// Our share of each segment.
    #[arg(long, default_value_t = 200)]
    mbps: u64,
    /// What the wire carries, if that is not the share.
    #[arg(long)]
    wire_mbps: Option<u64>,
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    /// Useful megabytes for each pattern.
    #[arg(long, default_value_t = 50)]
    megabytes: usize,
    /// These boxes run for 10 ms in every 100. They answer calls, but start none.
    #[arg(long, value_delimiter = ',')]
    slow: Vec<u16>,
    /// Use the in-memory network and simulated time, in place of processes and emulators.
    #[arg(long, conflicts_with = "namespaces")]
    simulate: bool,
    /// Use real UDP. Box i runs in the network namespace NAME-i, with the address 10.200.SEGMENT.(10 + PLACE).
    /// Start this program in the namespace whose number is half of BOXES.
    #[arg(long, value_name = "NAME")]
    namespaces: Option<String>,
    /// Be one box or emulator, with the configuration on standard input.
    #[arg(long, hide = true)]
    child: Option<u16>,
    #[arg(long, hide = true)]
    emulator: bool,
}

/// By the number of their box or segment.
type Children = BTreeMap<u16, Child>;

enum Rig {
    Simulated(Network),
    Processes { control: Option<EmulatorControl>, boxes: Children, emulators: Children },
}

impl Rig {
    async fn traffic(&self) -> Result<SegmentTraffic> {
        Ok(match self {
            Self::Simulated(network) => network.traffic(SegmentId(0)),
            Self::Processes { control: Some(control), .. } => control.traffic(SegmentId(0)).await?,
            Self::Processes { control: None, .. } => SegmentTraffic::default(),
        })
    }

    /// Of the boxes, and of the emulators.
    fn cpu_seconds(&self) -> [f64; 2] {
        let Self::Processes { boxes, emulators, .. } = self else { return [0.0; 2] };
        let of_thread = |thread: std::fs::DirEntry| -> Option<f64> {
            std::fs::read_to_string(thread.path().join("schedstat")).ok()?.split(' ').next()?.parse().ok()
        };
        let threads = |child: &Child| std::fs::read_dir(format!("/proc/{}/task", child.id()?)).ok();
        [boxes, emulators]
            .map(|all| all.values().filter_map(threads).flatten().flatten().filter_map(of_thread).sum::<f64>() / 1e9)
    }

    fn set_paused(&self, node: u16, paused: bool) {
        match self {
            Self::Simulated(network) if paused => network.pause(NodeId(node)),
            Self::Simulated(network) => network.resume(NodeId(node)),
            Self::Processes { boxes, .. } => {
                let pid = Pid::from_raw(boxes[&node].id().expect("the box runs") as i32);
                kill(pid, if paused { Signal::SIGSTOP } else { Signal::SIGCONT }).expect("the box is our child");
            }
        }
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().start_paused(options.simulate).build()?;
    match options.child {
        Some(number) => runtime.block_on(be_child(number, options.emulator)),
        None => runtime.block_on(lead(&options)),
    }
}

/// Runs until the parent closes our standard input.
async fn be_child(number: u16, is_emulator: bool) -> Result<()> {
    let mut input = tokio::io::stdin();
    let mut setup = vec![0; input.read_u32().await? as usize];
    input.read_exact(&mut setup).await?;
    let (config, keys): (NetworkConfig, KeyRing) = serde_json::from_slice(&setup)?;
    if is_emulator {
        tokio::spawn(run_emulator(config, SegmentId(number)));
    } else {
        patterns::serve(&Link::open(&config, &keys, NodeId(number)).await?);
    }
    _ = input.read_u8().await;
    Ok(())
}

/// Starts the grid. The link that it returns is the middle box of segment 0, which gives the orders.
async fn start(options: &Options) -> Result<(Rig, Link)> {
    let grid = Grid::uniform(options.segments, options.boxes);
    let (share, wire) = (options.mbps * 1_000_000, options.wire_mbps.unwrap_or(options.mbps) * 1_000_000);
    let leader = NodeId(options.boxes / 2);
    if options.simulate {
        let network = Network::with_share(grid.clone(), 1, wire, share);
        network.set_conditions(Conditions { loss: options.loss, ..Conditions::default() });
        let links: Vec<_> = grid.nodes().map(|node| network.attach(node)).inspect(patterns::serve).collect();
        return Ok((Rig::Simulated(network), links[usize::from(leader.0)].clone()));
    }
    let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1);
    let mut config = NetworkConfig::emulated_on(&grid, wire, options.loss, host.into(), 7400);
    for segment in &mut config.segments {
        segment.share_bits_per_second = share;
        if options.namespaces.is_some() {
            segment.medium = Medium::Udp { group: SocketAddrV4::new([239, 200, 0, segment.id.0 as u8].into(), 7401) };
        }
    }
    for own in &mut config.boxes {
        let address = [10, 200, own.segment.0 as u8, (10 + own.id.0 % options.boxes) as u8];
        own.address = options.namespaces.as_ref().map(|_| SocketAddrV4::new(address.into(), 7400));
    }
    let keys = KeyRing::generate();
    let setup = serde_json::to_vec(&(&config, &keys))?;
    let spawn = async |number: u16, role: &[&str]| -> Result<Child> {
        let mut command = Command::new(std::env::current_exe()?);
        if let Some(name) = &options.namespaces {
            command = Command::new("ip");
            command.args(["netns", "exec", &format!("{name}-{number}")]).arg(std::env::current_exe()?);
        }
        let mut child =
            command.arg(format!("--child={number}")).args(role).stdin(Stdio::piped()).kill_on_drop(true).spawn()?;
        let input = child.stdin.as_mut().expect("it was piped");
        input.write_all(&[&(setup.len() as u32).to_be_bytes()[..], &setup].concat()).await?;
        Ok(child)
    };
    let (mut boxes, mut emulators) = (Children::new(), Children::new());
    for segment in (0..options.segments).filter(|_| options.namespaces.is_none()) {
        emulators.insert(segment, spawn(segment, &["--emulator"]).await?);
    }
    for node in grid.nodes().filter(|&node| node != leader) {
        boxes.insert(node.0, spawn(node.0, &[]).await?);
    }
    let link = Link::open(&config, &keys, leader).await?;
    patterns::serve(&link);
    let control = options.namespaces.is_none().then(|| EmulatorControl::new(&config));
    Ok((Rig::Processes { control, boxes, emulators }, link))
}

async fn lead(options: &Options) -> Result<()> {
    let (rig, link) = start(options).await?;
    sleep(Duration::from_secs(2)).await;
    link.health().wait_for(|health| health.down.is_empty()).await?;
    sleep(Duration::from_secs(1)).await;
    println!(
        "pattern     useful  airtime    peak  drops  control p50/p99 ms  failed  alarms  cores: boxes emulators  MB sent"
    );
    let is_possible = |pattern: &&Pattern| options.segments > 1 || (**pattern as u8) < Pattern::PullOne as u8;
    let all: Vec<_> = Pattern::value_variants().iter().filter(is_possible).copied().collect();
    for &pattern in if options.patterns.is_empty() { &all } else { &options.patterns } {
        let throttle = async {
            loop {
                options.slow.iter().for_each(|&node| rig.set_paused(node, true));
                sleep(Duration::from_millis(89)).await;
                options.slow.iter().for_each(|&node| rig.set_paused(node, false));
                sleep(Duration::from_millis(9)).await;
            }
        };
        tokio::select! { biased; measured = measure(options, &rig, &link, pattern) => measured?, () = throttle => {} }
    }
    Ok(())
}

async fn measure(options: &Options, rig: &Rig, link: &Link, pattern: Pattern) -> Result<()> {
    let (mut workers, bytes) = (patterns::workers(link, pattern), options.megabytes * 1_000_000);
    let invited = workers.len();
    workers.retain(|node| pattern == Pattern::Idle || !options.slow.contains(&node.0));
    let useful_bytes = if pattern == Pattern::Idle { 0 } else { bytes * workers.len() / invited };
    let bytes_per_second = options.wire_mbps.unwrap_or(u64::MAX).min(options.mbps) as f64 * 125_000.0;

    let (cpu_before, before, started) = (rig.cpu_seconds(), rig.traffic().await?, Instant::now());
    let (mut latencies, mut peak) = (Vec::new(), 0f64);
    let ping = async {
        loop {
            let sent = Instant::now();
            _ = link.call(NodeId(link.id().0 + 1), SINK, Class::Control, Bytes::from_static(&[0; 100])).await;
            latencies.push(sent.elapsed().as_secs_f64() * 1e3);
            sleep(Duration::from_millis(10)).await;
        }
    };
    let sample = async {
        let mut last = (started, before.bytes);
        loop {
            sleep(Duration::from_millis(100)).await;
            let Ok(traffic) = rig.traffic().await else { continue };
            peak = peak.max((traffic.bytes - last.1) as f64 / last.0.elapsed().as_secs_f64());
            last = (Instant::now(), traffic.bytes);
        }
    };
    let work = link.multicall(&workers, RUN, Class::Control, wire::encode(&Run { pattern, bytes })).collect::<Vec<_>>();
    let replies =
        tokio::select! { biased; replies = work => replies, _ = ping => unreachable!(), _ = sample => unreachable!() };
    let (seconds, after, cpu_after) = (started.elapsed().as_secs_f64(), rig.traffic().await?, rig.cpu_seconds());

    let reports = replies.into_iter().map(|(_, reply)| Ok(wire::decode(&reply?)?)).collect::<Result<Vec<Report>>>()?;
    let (drops, is_spray) = (
        after.queue_drops - before.queue_drops,
        matches!(pattern, Pattern::SprayOne | Pattern::SprayAll | Pattern::Shuffle),
    );
    let unrepaired_bytes = if is_spray { drops as f64 * SPRAY_BYTES_MAX as f64 } else { 0.0 };
    latencies.sort_by(f64::total_cmp);
    let percent = |bytes: f64| 100.0 * bytes / seconds / bytes_per_second;
    println!(
        "{:<10} {:>6.1}% {:>7.1}% {:>6.0}% {:>6} {:>12.0} /{:>4.0}  {:>7} {:>7} {:>13.2} {:>9.2} {:>8.2}",
        format!("{pattern:?}"),
        percent(useful_bytes as f64 - unrepaired_bytes),
        percent((after.bytes - before.bytes) as f64),
        percent(peak * seconds),
        drops,
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
        reports.iter().map(|report| report.failed_calls).sum::<usize>(),
        reports.iter().filter(|report| report.alarmed).count(),
        (cpu_after[0] - cpu_before[0]) / seconds,
        (cpu_after[1] - cpu_before[1]) / seconds,
        reports.iter().map(|report| report.airtime_bytes).sum::<u64>() as f64 / 1e6,
    );
    Ok(())
}
