//! Reading despite dead, slow and damaged boxes. Times are simulated.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;
use xorcast_model::{Digest, Object};
use xorcast_net::Class;
use xorcast_store::Disk;
use xorcast_vault::VaultError;

use crate::cluster::{Cluster, INPUT, chunks, id, settle, times};

fn holders(cluster: &Cluster, object: &Object, chunk: u32) -> Vec<usize> {
    (0..cluster.vaults.len()).filter(|&node| cluster.vaults[node].read_held(object, chunk).is_some()).collect()
}

#[tokio::test(start_paused = true)]
async fn any_box_reads_any_chunks_in_any_order() {
    let cluster = Cluster::start(2, 12, 5, 3).await;
    let chunks = chunks(1, 50);
    let object = cluster.vaults[0].put(chunks.clone(), INPUT).await.unwrap();
    for vault in &cluster.vaults {
        assert_eq!(vault.fetch(&object, &[49, 3, 49]).await.unwrap(), [49, 3, 49].map(|i| chunks[i].clone()));
    }
    assert_eq!(cluster.vaults[0].fetch(&object, &[50]).await, Err(VaultError::NoSuchChunk { index: 50, chunks: 50 }));
    let before = cluster.airtime(1).repair;
    assert_eq!(cluster.read(20, &object).await, chunks);
    assert!(times(cluster.airtime(1).repair - before, object.bytes) < 1.15);
}

#[tokio::test(start_paused = true)]
async fn many_small_rebuilds_share_their_calls() {
    let cluster = Cluster::start(1, 25, 12, 3).await;
    let mut lost = Vec::new();
    for seed in 0..100 {
        let chunks = chunks(seed, 40);
        let object = cluster.vaults[seed as usize % 25].put(chunks.clone(), INPUT).await.unwrap();
        let is_lost = |(index, _): &(u32, _)| holders(&cluster, &object, *index).iter().all(|&node| node < 12);
        lost.extend((0..).zip(chunks).filter(is_lost).map(|(index, chunk)| (object.clone(), index, chunk)));
    }
    cluster.kill(0..12);
    settle().await;
    let rebuilds =
        lost.iter().zip(cluster.vaults[12..].iter().cycle()).map(|((object, index, chunk), vault)| async move {
            assert_eq!(vault.fetch(object, &[*index]).await.unwrap(), std::slice::from_ref(chunk));
            chunk.len() as u64
        });
    let bytes = join_all(rebuilds).await.into_iter().sum();
    assert!(lost.len() > 300 && times(cluster.airtime(0).repair, bytes) < 1.1, "{:?} {bytes}", cluster.airtime(0));
}

#[tokio::test(start_paused = true)]
async fn slow_holders_are_passed_over_and_remembered() {
    let cluster = Cluster::start(2, 25, 12, 3).await;
    let object = cluster.vaults[0].put(chunks(1, 1), INPUT).await.unwrap();
    for node in holders(&cluster, &object, 0) {
        cluster.cpus[node].set_simulated_cost(Duration::from_secs(600));
    }
    for milliseconds_max in [2500, 50] {
        let started = Instant::now();
        assert_eq!(cluster.read(40, &object).await, chunks(1, 1));
        assert!(started.elapsed().as_millis() < milliseconds_max, "{:?}", started.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_holder_is_passed_over_only_within_the_budget_for_hedges() {
    let cluster = Cluster::start(2, 8, 3, 2).await;
    let object = cluster.vaults[0].put(chunks(1, 1), INPUT).await.unwrap();
    let holders = holders(&cluster, &object, 0);
    holders.iter().for_each(|&node| cluster.cpus[node].set_simulated_cost(Duration::from_secs(600)));
    (0..8).filter(|it| !holders.contains(it)).for_each(|node| _ = cluster.links[10].may_hedge(id(node)));
    let (before, reading) = (cluster.airtime(1).repair, async { cluster.read(10, &object).await });
    let early = async {
        tokio::time::sleep(Duration::from_millis(1900)).await;
        cluster.airtime(1).repair - before
    };
    let (read, early_bytes) = tokio::join!(reading, early);
    assert!(read == chunks(1, 1) && early_bytes < object.bytes / 2, "{early_bytes}");
}

#[tokio::test(start_paused = true)]
async fn damage_is_never_returned() {
    let mut cluster = Cluster::start(1, 8, 3, 2).await;
    let object = cluster.vaults[0].put(chunks(1, 1), INPUT).await.unwrap();
    let holders = holders(&cluster, &object, 0);
    for (&node, offset) in holders.iter().zip([20, 2000]) {
        assert!(cluster.disks[node].corrupt(&cluster.disks[node].files()[0].name, Some(offset)));
        cluster.restart(node).await;
        assert_eq!(cluster.vaults[node].read_held(&object, 0), None);
        assert!(!cluster.vaults[node].has(object.id));
    }
    settle().await;
    for node in 0..8 {
        assert_eq!(cluster.read(node, &object).await, chunks(1, 1));
    }
    let other = Object { digest: Digest::of(b"other"), ..object };
    assert!(cluster.vaults[0].fetch(&other, &[0]).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_reader_gives_what_single_reads_give_and_notices_damage_to_an_open_pack() {
    let cluster = Cluster::start(1, 8, 3, 2).await;
    let object = cluster.vaults[0].put(chunks(1, 40), INPUT).await.unwrap();
    let node = holders(&cluster, &object, 0)[0];
    let (vault, disk) = (&cluster.vaults[node], &cluster.disks[node]);
    let reader = xorcast_vault::HeldReader::new(vault.clone());
    assert!((0..41).all(|chunk| reader.read(&object, chunk) == vault.read_held(&object, chunk)));
    assert_eq!(reader.read(&Object { digest: Digest::of(b"other"), ..object.clone() }, 0), None);
    let (pack, chunk) = (disk.files().remove(0), reader.read(&object, 0).unwrap());
    let content = disk.mount().read(&pack.name).await.unwrap();
    assert!(disk.corrupt(&pack.name, content.windows(chunk.len()).position(|bytes| bytes == chunk)));
    assert_eq!(reader.read(&object, 0), None);
    assert!(!vault.has(object.id));
}

/// As if a box's memory had failed while it worked out its pack, so that its own checksums hold.
#[tokio::test(start_paused = true)]
async fn a_wrong_pack_with_good_checksums_is_left_out() {
    let right = chunks(1, 1);
    let wrong: Vec<u8> = right[0].iter().map(|byte| !byte).collect();
    let twin = Cluster::start(1, 8, 3, 1).await;
    let twin_object = twin.vaults[0].put(vec![wrong.into()], INPUT).await.unwrap();
    for bad in 0..8 {
        let mut cluster = Cluster::start(1, 8, 3, 1).await;
        let object = cluster.vaults[0].put(right.clone(), INPUT).await.unwrap();
        assert_eq!((object.id, &object.placement), (twin_object.id, &twin_object.placement));
        let holder = holders(&cluster, &object, 0)[0];
        let name = &twin.disks[bad].files()[0].name;
        let disk: &dyn Disk = &*cluster.disks[bad].mount();
        disk.put(name, twin.disks[bad].mount().read(name).await.unwrap()).await.unwrap();
        cluster.restart(bad).await;
        cluster.kill((holder != bad).then_some(holder));
        settle().await;
        assert_eq!(cluster.vaults[bad].read_held(&object, 0), None);
        for node in (0..8).filter(|&node| node != holder || node == bad) {
            assert_eq!(cluster.read(node, &object).await, right);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn beyond_the_margin_the_error_names_the_boxes() {
    let mut cluster = Cluster::start(1, 6, 2, 1).await;
    let object = cluster.vaults[0].put(chunks(1, 12), INPUT).await.unwrap();
    cluster.disks[3].wipe();
    cluster.restart(3).await;
    settle().await;
    cluster.kill(0..3);
    let Err(VaultError::Unavailable { reason, boxes }) = cluster.vaults[5].fetch_all(Class::Repair, &object).await
    else {
        panic!("two shards cannot give a chunk")
    };
    assert_eq!(boxes, [0, 1, 2, 3].map(id));
    assert!(reason.ends_with("not answering: n000, n001, n002; copy lost or damaged: n003"), "{reason}");
}
