//! `xorcast cluster` and `xorcast status`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::json;
use xorcast_node::api::{BoxStatus, Status};

use super::ClusterArg;
use crate::cluster::process::Lifetime;
use crate::cluster::{self, Cluster, Fault, GridArgs, founding};
use crate::config::CONFIG_FILE;
use crate::deploy::{inventory, upgrade};
use crate::exit::{bad_input, print, print_lines};

#[derive(Subcommand)]
pub enum Command {
    /// Start a cluster on this machine, or restart the one in D. Returns once it can take jobs
    Up {
        #[command(flatten)]
        cluster: ClusterArg,
        /// Start only these segments, because other machines run the rest
        #[arg(long, value_name = "I", value_delimiter = ',')]
        only_segment: Vec<u16>,
        #[command(flatten)]
        grid: GridArgs,
    },
    /// Stop all of the cluster's processes on this machine, and keep its data
    Down(ClusterArg),
    /// Print the emulators' own counters, as JSON
    Traffic(ClusterArg),
    /// Break or mend boxes, or the uplinks of segments
    Fault {
        #[command(flatten)]
        cluster: ClusterArg,
        action: Fault,
        #[arg(required = true, value_name = "NODE|SEGMENT")]
        nodes: Vec<String>,
    },
    /// Start the log of a new grid of real boxes, once three quarters of them run. A second time it refuses
    Found(ClusterArg),
    /// Go on from the newest log in reach, when `status` says that the log waits or is halted
    Recover {
        #[command(flatten)]
        cluster: ClusterArg,
        /// Files and jobs that this log lacks are lost, but for the results that boxes still hold
        #[arg(long, required = true)]
        accept_loss: bool,
    },
    /// Show each box's release, or end the way back to the one before
    Upgrade(upgrade::UpgradeArgs),
    /// Write the configuration and credentials of a grid that spans machines, and start nothing
    Init(InitArgs),
    #[command(flatten)]
    Deploy(crate::deploy::commands::Command),
}

#[derive(Args)]
pub struct InitArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The machines that run the emulated segments, in turn: HOST or HOST:FIRST_PORT
    #[arg(long, value_name = "HOST", value_delimiter = ',', required_unless_present = "inventory")]
    hosts: Vec<String>,
    /// Real boxes, as CSV with the columns name, address, segment and mbps
    #[arg(long, value_name = "FILE", conflicts_with_all = ["hosts", "segments", "nodes_per_segment", "loss", "delay_ms", "fsync_ms"])]
    inventory: Option<PathBuf>,
    #[command(flatten)]
    grid: GridArgs,
}

#[derive(Args)]
pub struct StatusArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    #[arg(long)]
    json: bool,
}

pub async fn execute(command: Command) -> Result<()> {
    match command {
        Command::Up { cluster, only_segment, grid } => {
            let up = Cluster::up(&cluster.dir, &grid, &only_segment, Lifetime::Detached).await?;
            let (boxes, s) = (up.state.nodes.len(), up.config.policy.faults_max);
            print(format_args!("{boxes} boxes are up, with s = {s}. The first answers at {}", up.state.nodes[0].api))
        }
        Command::Down(cluster) => Cluster::open(&cluster.dir)?.down(),
        Command::Traffic(cluster) => {
            let mut segments = Vec::new();
            for (segment, traffic) in Cluster::open(&cluster.dir)?.traffic().await? {
                let mut counters = serde_json::to_value(traffic)?;
                counters["segment"] = segment.0.into();
                segments.push(counters);
            }
            print_lines(format_args!("{:#}", json!({ "segments": segments })))
        }
        Command::Fault { cluster, action, nodes } => Cluster::open(&cluster.dir)?.fault(action, &nodes).await,
        Command::Found(cluster) => {
            founding::found(&cluster.dir, &cluster.client()?).await?;
            print("The cluster's log has started.")
        }
        Command::Recover { cluster, .. } => founding::recover(&cluster.client()?).await,
        Command::Upgrade(args) => upgrade::execute(args).await,
        Command::Init(args) => init(args),
        Command::Deploy(command) => crate::deploy::commands::execute(command).await,
    }
}

fn init(InitArgs { cluster, hosts, inventory, grid }: InitArgs) -> Result<()> {
    if grid.block_multicast || grid.segment_delay_ms.is_some() {
        return Err(bad_input("give --block-multicast and --segment-delay-ms to `xorcast cluster up` or `bench`"));
    }
    let (dir, _lock) = cluster::lock(&cluster.dir)?;
    if dir.join(CONFIG_FILE).exists() {
        return Err(bad_input(format!("{} already holds a cluster", dir.display())));
    }
    let Some(inventory) = inventory else {
        let segments = grid.segments.or(u16::try_from(hosts.len()).ok());
        let config = GridArgs { segments, ..grid }.create_emulated(&dir, &hosts)?;
        let segments = config.network.segments.len();
        return print(format_args!(
            "Copy {} to each machine, and start its share of the {segments} segments there with `xorcast cluster up --only-segment`.",
            dir.display()
        ));
    };
    let share = grid.mbps.map(|_| grid.bits_per_second()).transpose()?;
    grid.create(&dir, inventory::read(&inventory, share)?)?;
    print(format_args!(
        "Give each box its own file from {}/boxes, as /etc/xorcast/box.toml. Once they run, do `xorcast cluster found`.",
        dir.display()
    ))
}

pub async fn status(args: StatusArgs) -> Result<()> {
    let status: Status = args.cluster.client()?.get("/v1/status", &()).await?;
    if args.json {
        return print_lines(serde_json::to_string_pretty(&status)?);
    }
    let voters = || status.boxes.iter().filter(|it| it.is_voter);
    print(format_args!(
        "As {} sees it: the leader is {}, {} of {} voters are up, and jobs may ask for s up to {}.",
        status.name,
        status.leader.as_deref().unwrap_or("unknown"),
        voters().filter(|it| it.is_up).count(),
        voters().count(),
        status.faults_max
    ))?;
    status.log_obstacle.iter().try_for_each(|obstacle| print(format_args!("Nothing can commit: {obstacle}.")))?;
    if let Some(seconds) = status.adrift_s {
        print(format_args!(
            "It has done without the log for {seconds} s. `xorcast schedule live` gives figures for what it can reach."
        ))?;
    }
    let mut segments = BTreeMap::<u16, Vec<&BoxStatus>>::new();
    status.boxes.iter().for_each(|it| segments.entry(it.segment).or_default().push(it));
    for (segment, boxes) in segments {
        let named = |label: &str, is_named: fn(&BoxStatus) -> bool| {
            let names: Vec<_> = boxes.iter().filter(|it| is_named(it)).map(|it| it.name.as_str()).collect();
            if names.is_empty() { String::new() } else { format!("; {label}: {}", names.join(" ")) }
        };
        let (down, lossy) = (named("down", |it| !it.is_up), named("losing packets", |it| it.loses_packets));
        let up = boxes.iter().filter(|it| it.is_up).count();
        print(format_args!("segment {segment}: {up} of {} boxes up{down}{lossy}", boxes.len()))?;
    }
    Ok(())
}
