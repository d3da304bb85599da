//! Jobs that need a lookup table on every box.

use std::time::Duration;

use tokio::time::sleep;
use xorcast_model::engine::QueryTable;
use xorcast_model::*;
use xorcast_toy::Row;
use xorcast_vault::Purpose;

use crate::cluster::*;
use crate::hangs::Hang;

const FEW_ROWS: Setup = Setup { rows_per_box: 100, keys_per_segment: 20, ..SMALL };
const LOOKUP_ROWS: u32 = 100_000;

/// Few of its keys are in the table. Box 0 stores it, in several objects.
async fn version(cluster: &Cluster, salt: u64) -> (Vec<Row>, Vec<Object>) {
    let (rows, mut objects) =
        (Vec::from_iter((0..LOOKUP_ROWS).map(|key| (key, u64::from(key) % 7 + salt))), Vec::new());
    for part in rows.chunks(rows.len() / 4) {
        let purpose = Purpose::Input { window: Window { start_unix_s: 0 } };
        objects.push(cluster.boxes[0].vault.put(xorcast_toy::chunks(part), purpose).await.unwrap());
    }
    (rows, objects)
}

/// Returns the airtime on the other segment, as a multiple of the lookup's size.
async fn join(cluster: &mut Cluster, id: u8, (lookup, objects): &(Vec<Row>, Vec<Object>)) -> f64 {
    let mut job = cluster.job("group", Shuffle::Coded);
    (job.key, job.query.sql) = (Digest::of(&[id]), "group t m".to_owned());
    job.query.tables.push(QueryTable { name: "m".into(), definition: "m lookup".into(), bytes: 0 });
    job.tables.insert("m".into(), objects.clone());
    let airtime = |cluster: &Cluster| cluster.network.traffic(SegmentId(1)).bytes;
    let (before, joined) = (airtime(cluster), xorcast_toy::joined(&cluster.rows, lookup));
    let rows = std::mem::replace(&mut cluster.rows, joined);
    cluster.check(0, "group", job).await;
    cluster.rows = rows;
    (airtime(cluster) - before) as f64 / objects.iter().map(|object| object.bytes).sum::<u64>() as f64
}

#[tokio::test(start_paused = true)]
async fn each_version_enters_a_segment_once_and_is_multicast_once() {
    let mut cluster = Cluster::start(FEW_ROWS).await;
    let (old, new) = (version(&cluster, 0).await, version(&cluster, 1).await);
    for (id, lookup, copies_max) in [(0, &old, 2.6), (1, &old, 0.3), (2, &new, 2.6), (3, &old, 0.3)] {
        let copies = join(&mut cluster, id, lookup).await;
        assert!(copies < copies_max, "job {id}: {copies}");
    }
}

#[tokio::test(start_paused = true)]
async fn relays_that_hang_are_replaced() {
    for node in 8..16 {
        let mut cluster = Cluster::start(FEW_ROWS).await;
        let (lookup, began) = (version(&cluster, 0).await, tokio::time::Instant::now());
        cluster.hang(node, Hang::Pool(Work::Brief));
        join(&mut cluster, 0, &lookup).await;
        assert!(began.elapsed() < Duration::from_secs(20), "box {node}: {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn relays_that_die_are_replaced() {
    for (delay_ms, victims) in [(5, [8, 9, 10]), (40, [11, 12, 13]), (80, [14, 15, 1])] {
        let mut cluster = Cluster::start(FEW_ROWS).await;
        let (lookup, network) = (version(&cluster, 0).await, cluster.network.clone());
        tokio::join!(join(&mut cluster, 0, &lookup), async {
            sleep(Duration::from_millis(delay_ms)).await;
            victims.into_iter().for_each(|node| network.detach(NodeId(node)));
        });
    }
}
