//! What storing and rebuilding cost, on the simulated network of 200 Mbit/s segments. Times are simulated.

use futures::future::join_all;
use tokio::time::Instant;
use xorcast_model::Object;
use xorcast_vault::{Purpose, margin};

#[allow(dead_code)]
#[path = "../tests/vault/cluster.rs"]
mod cluster;
use cluster::{Cluster, INPUT, chunks, settle, times};

const CHUNKS_PER_FILE: usize = 110;

fn bulk_airtime(cluster: &Cluster, segments: u16) -> Vec<u64> {
    (0..segments).map(|segment| cluster.airtime(segment)).map(|airtime| airtime.total() - airtime.control).collect()
}

/// Every live box of the first segment stores one file, all at once.
async fn put(segments: u16, boxes: u16, s: u8, r: u8, dead: usize, purpose: Purpose) {
    let cluster = Cluster::start(segments, boxes, s, r).await;
    cluster.kill(0..dead);
    settle().await;
    let (started, origins) = (Instant::now(), &cluster.vaults[dead..boxes.into()]);
    let objects = join_all(origins.iter().map(|vault| vault.put(chunks(1, CHUNKS_PER_FILE), purpose))).await;
    let (objects, elapsed): (Vec<Object>, _) = (objects.into_iter().map(Result::unwrap).collect(), started.elapsed());
    let (bytes, airtime) = (objects.iter().map(|object| object.bytes).sum(), bulk_airtime(&cluster, segments));
    println!(
        "| {segments} x {boxes} | {dead} | {s} | {r} | {} | {} | {} | {:.2} | {:.3} | {:.2} | {:.2} |",
        objects[0].placement.k,
        objects.iter().map(|object| object.placement.keepers.len()).max().unwrap(),
        objects.iter().map(|object| margin(object, |_| false)).min().unwrap(),
        times(cluster.stored_bytes(), bytes),
        times(airtime[0], bytes),
        times(airtime[1..].iter().sum(), bytes),
        elapsed.as_secs_f64()
    );
    cluster.kill(0..cluster.vaults.len());
}

/// Twelve boxes of a cell die, and the other 13 rebuild every chunk that has no holder left, one fetch a chunk.
async fn rebuild() {
    let cluster = Cluster::start(1, 25, 12, 3).await;
    let mut lost = Vec::new();
    for file in 0..375 {
        let object = cluster.vaults[file % 25].put(chunks(file as u64, 40), INPUT).await.unwrap();
        let is_lost = |&chunk: &u32| cluster.vaults[12..].iter().all(|vault| vault.read_held(&object, chunk).is_none());
        lost.extend((0..object.chunks).filter(is_lost).map(|chunk| (object.clone(), chunk)));
    }
    cluster.kill(0..12);
    settle().await;
    let (started, before) = (Instant::now(), cluster.airtime(0).total());
    let fetches = lost.iter().zip(cluster.vaults[12..].iter().cycle());
    let fetches =
        fetches.map(async |((object, chunk), vault)| vault.fetch(object, &[*chunk]).await.unwrap()[0].len() as u64);
    let bytes = join_all(fetches).await.into_iter().sum();
    let airtime = times(cluster.airtime(0).total() - before, bytes);
    println!(
        "rebuilt {} chunks, {bytes} bytes, in {:.2?}, for {airtime:.3} times their size",
        lost.len(),
        started.elapsed()
    );
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let header = "| Grid | Dead | s | r | k | Keepers | Margin | Stored | Own segment | Others | Seconds |";
    println!("Input\n{header}");
    let inputs = [(2, 25, 12, 3, 0), (2, 25, 12, 5, 0), (2, 25, 12, 3, 3), (2, 25, 12, 3, 6), (2, 25, 12, 3, 7)];
    let more = [(2, 25, 12, 3, 12), (1, 25, 12, 3, 12), (4, 8, 12, 3, 0), (1, 12, 5, 3, 0), (2, 25, 0, 1, 0)];
    for (segments, boxes, s, r, dead) in inputs.into_iter().chain(more) {
        put(segments, boxes, s, r, dead, INPUT).await;
    }
    println!("Output\n{header}");
    for (segments, boxes, s) in [(2, 25, 12), (4, 8, 12), (2, 4, 3)] {
        put(segments, boxes, s, 3, 0, Purpose::Output).await;
    }
    rebuild().await;
}
