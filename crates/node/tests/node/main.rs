//! Whole boxes with the toy engine, without sockets. Their network, disks and clock are simulated.

mod archive;
mod backfills;
mod backups;
mod bursts;
mod changes;
mod far_shards;
mod late_listings;
mod lowered_s;
mod monitoring;
mod new_leader;
mod operations;
mod placement;
mod priorities;
mod pushes;
mod requests;
mod reruns;
mod retention;
mod revisions;
mod schedules;
mod segments;
mod shares;
mod site;
mod sources;
mod spool_refusals;
mod spool_syncs;
mod upgrade;
mod upkeep;

use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::join_all;
use xorcast_model::engine::Resources;
use xorcast_model::{Cpu, NodeId, Scratch, Window};
use xorcast_net::sim::Network;
use xorcast_node::api::Acknowledged;
use xorcast_node::{Delivery, LogConfig, Node, Parts, Policy, Result};
use xorcast_store::MemoryDisk;
use xorcast_toy::{Row, Toy};

/// A box with an empty disk and r = 2.
fn parts(network: &Network, id: NodeId, s: u8) -> Parts {
    Parts {
        link: network.attach(id),
        disk: MemoryDisk::new(id.0.into()).mount(),
        cpu: Cpu::simulated(),
        engine: Arc::new(Toy::default()),
        resources: Resources {
            scratch: Scratch::unlimited(),
            working_bytes_max: 1 << 20,
            abandoned: Default::default(),
        },
        policy: Policy { faults_max: s, r: Some(2), ..Policy::default() },
        clock: Arc::new(|| 0),
        log: LogConfig::new(s.into(), id.0.into()),
        secret: rand::random(),
    }
}

/// Starts every box, and creates the table `t`.
async fn start_all(network: &Network, parts_of: impl Fn(NodeId) -> Parts) -> Vec<Node> {
    let nodes = join_all(network.grid().nodes().map(parts_of).map(Node::start)).await;
    let nodes: Vec<_> = nodes.into_iter().map(Result::unwrap).collect();
    nodes[0].found(None).await.unwrap();
    nodes[0].create_table("test", "t".into()).await.unwrap();
    nodes
}

async fn ingest(node: &Node, window: Window, name: &str, rows: &[Row]) -> Result<Acknowledged> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, xorcast_toy::file(rows)).unwrap();
    let delivery = Delivery { name: name.into(), path: file.path().into(), content: None };
    Ok(node.ingest("test", "t", Some(window), vec![delivery]).await?.remove(0))
}

async fn output(node: &Node, id: &str, offset: usize) -> Vec<u8> {
    node.output(id, offset as u64).await.unwrap().pieces.try_collect::<Vec<_>>().await.unwrap().concat()
}
