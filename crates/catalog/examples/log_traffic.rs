//! Measures what the log costs the leader's segment on a large grid of 20 Mbit/s, in simulated time.
//!
//! `log_traffic [SEGMENTS [SPREAD_MS [FILES]]]`: a minute's files are stored over SPREAD_MS, and receipts come with the first
//! of them. Each box has so many FILES in a window.

#[path = "../tests/cluster/collector.rs"]
mod collector;
#[path = "../tests/cluster/harness.rs"]
#[expect(dead_code)]
mod harness;

use std::time::Duration;

use collector::*;
use futures::future::{join, join_all};
use harness::*;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Catalog, Config};
use xorcast_model::NodeId;

const BYTES_PER_S: u64 = 2_500_000;

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let number = |place| std::env::args().nth(place).map(|word| word.parse::<u16>().expect("a number"));
    let (segments, spread) = (number(1).unwrap_or(80), Duration::from_millis(number(2).unwrap_or(1_000).into()));
    let files = i64::from(number(3).unwrap_or(15));
    let mut cluster = Cluster::with_rate(segments, 25, Config::new(12, 1), 8 * BYTES_PER_S).founded().await;
    cluster.network.set_round_trip_between_segments(Duration::from_millis(10));
    cluster.client().propose(create_readings(), within(60)).await.unwrap();
    wait(5).await;
    let grid = cluster.network.grid();
    let file = async |node: NodeId, catalog: &Catalog, minute| {
        sleep(spread.mul_f64(f64::from(node.0.wrapping_mul(40_503)) / 65_536.0)).await;
        catalog.propose(deliver(&grid, node, minute), within(300)).await.unwrap();
    };
    let minute = async |cluster: &Cluster, minute| {
        join_all(cluster.running.iter().map(|(&node, it)| file(node, it, minute))).await;
    };
    let close = async |cluster: &Cluster, first: i64| {
        let each = cluster.running.iter().map(async |(&node, it)| {
            let receipt = it.propose(receipt(node, first..first + files), within(300));
            join(receipt, file(node, it, first + files - 1)).await.0.unwrap();
        });
        join_all(each).await;
    };

    measure(&cluster, "10 s idle", wait(10)).await;
    measure(&cluster, "a minute's files", minute(&cluster, 0)).await;
    for number in 1..files - 1 {
        minute(&cluster, number).await;
    }
    wait(1).await;
    measure(&cluster, "last files and receipts", close(&cluster, 0)).await;
    let lead = cluster.running[&cluster.leader()].lead().await;
    assert!(lead.state(|state| state.input().has_met_receipts(TABLE, window_of(0))));
    measure(&cluster, "a job is witnessed", async { lead.have_witnessed("job").await.unwrap() }).await;
    let poll = async |(node, catalog): (&NodeId, &Catalog)| {
        sleep(Duration::from_millis(u64::from(node.0.wrapping_mul(40_503)) * 10_000 / 65_536)).await;
        catalog.unhurried().tables(within(300)).await.unwrap();
    };
    measure(&cluster, "each box polls once in 10 s", join_all(cluster.running.iter().map(poll))).await;

    for number in 15..14 + files {
        minute(&cluster, number).await;
    }
    cluster.crash(&[cluster.leader()]);
    cluster.crash(&Vec::from_iter(cluster.nodes().into_iter().filter(|node| node.0 % 34 == 33)));
    measure(&cluster, "the same close as the leader and 3% of the boxes die", close(&cluster, 15)).await;
    cluster.crash(&cluster.nodes());
}

/// The traffic includes what goes on anyway, and the 200 ms that follow.
async fn measure<T>(cluster: &Cluster, what: &str, work: impl Future<Output = T>) {
    let grid = cluster.network.grid();
    let traffic = || Vec::from_iter(grid.segments().into_iter().map(|it| cluster.network.traffic(it)));
    let (before, began) = (traffic(), Instant::now());
    work.await;
    let took = began.elapsed();
    sleep(Duration::from_millis(200)).await;
    let mut used =
        Vec::from_iter(traffic().iter().zip(before).map(|(it, old)| (it.bytes - old.bytes, it.frames - old.frames)));
    let (bytes, frames) = used.remove(grid.segment_of(cluster.leader()).unwrap().0.into());
    used.sort();
    println!(
        "{what}: {took:.2?}. The leader's segment: {} kB in {frames} frames, {} ms of air. Others: median {} kB, most {} kB",
        bytes / 1_000,
        bytes * 1_000 / BYTES_PER_S,
        used[used.len() / 2].0 / 1_000,
        used[used.len() - 1].0 / 1_000
    );
}
