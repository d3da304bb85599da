//! A whole segment stalls, and seems down for a moment.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::sleep;
use xorcast_job::Phase;
use xorcast_model::*;

use crate::cluster::*;
use crate::open::*;

const VAULT_READ: u8 = 34;
/// Too small for s, so each keeps shards on the others.
const NARROW: Setup = Setup { segments: 4, per_segment: 4, s: 6, bits_per_second: 20_000_000, ..SMALL };
const STALLED: SegmentId = SegmentId(3);

fn count_reads(cluster: &Cluster) -> Arc<AtomicUsize> {
    let reads = Arc::new(AtomicUsize::new(0));
    for node in cluster.network.grid().nodes() {
        cluster.network.intercept(node, |service, handler| {
            let reads = reads.clone();
            Arc::new(move |from, request| {
                reads.fetch_add(usize::from(service.0 == VAULT_READ), Relaxed);
                handler(from, request)
            })
        });
    }
    reads
}

async fn stall(cluster: &Cluster, ms: u64) {
    let grid = cluster.network.grid();
    grid.nodes_on(STALLED).for_each(|node| cluster.network.pause(node));
    sleep(Duration::from_millis(ms)).await;
    grid.nodes_on(STALLED).for_each(|node| cluster.network.resume(node));
}

#[tokio::test(start_paused = true)]
async fn no_rows_of_a_segment_that_stalls_during_the_shuffle_are_rebuilt() {
    for setup in [NARROW, Setup { per_segment: 8, s: 4, ..NARROW }] {
        let cluster = Cluster::start(setup).await;
        let reads = count_reads(&cluster);
        let stalling = async {
            cluster.reach("group", Phase::Shuffle).await;
            stall(&cluster, 1_600).await;
            sleep(Duration::from_millis(300)).await;
            reads.load(Relaxed)
        };
        assert_eq!(tokio::join!(stalling, cluster.run("group")).0, 0, "{} boxes", setup.per_segment);
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_has_stalled_at_the_pin_speaks_for_itself() {
    let mut open = Open::start(Setup { rows_per_box: ROWS_PER_FILE, ..NARROW }, "group").await;
    open.fill().await;
    let (spec, cluster) = (open.spec(), &open.cluster);
    let job = async {
        while !cluster.boxes[0].link.is_dark(STALLED) {
            sleep(Duration::from_millis(10)).await;
        }
        cluster.check(0, "group", spec).await
    };
    let ((), stats) = tokio::join!(stall(cluster, 1_600), job);
    assert_eq!([counted(&stats, "reused"), counted(&stats, "rebuilt")], [3 * 16 * ROWS_PER_FILE as u64 * 12, 0]);
}
