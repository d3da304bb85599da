//! Small packs that come together share a file, and are as safe there as alone.

use std::time::Duration;

use futures::future::join_all;
use xorcast_model::{Digest, Object, Window};
use xorcast_store::MemoryDisk;
use xorcast_vault::{Freshness, Look, Protection, packs_of};

use crate::cluster::{Cluster, chunks, id, settle};

const BOXES: usize = 25;

/// One file from every box at once. Box n's has `chunks(n, 3)`.
async fn burst(is_urgent: bool) -> (Cluster, Vec<Object>) {
    let cluster = Cluster::start(1, BOXES as u16, 12, 5).await;
    let fresh = Some(Freshness { topic: Digest::of(b"topic"), open_for: Duration::from_secs(900) });
    let put = async |n: usize| {
        cluster.vaults[n]
            .put_input(chunks(n as u64, 3), "", Window { start_unix_s: 0 }, None, fresh, is_urgent)
            .await
            .unwrap()
    };
    let objects = join_all((0..BOXES).map(put)).await;
    (cluster, objects)
}

fn pack_files(disk: &MemoryDisk) -> Vec<String> {
    disk.files().into_iter().map(|file| file.name).filter(|name| name.starts_with("packs/")).collect()
}

async fn restart_all(cluster: &mut Cluster) {
    for node in 0..BOXES {
        cluster.restart(node).await;
    }
    settle().await;
}

async fn sweep_all_but(cluster: &Cluster, kept: &[Object]) {
    for vault in &cluster.vaults {
        let is_kept = |pack: &xorcast_vault::PackInfo| kept.iter().any(|it| it.id == pack.id);
        vault.sweep(is_kept, Duration::ZERO, async |packs| packs.iter().map(|it| it.id).collect()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_small_files_takes_few_writes_and_survives_a_power_cut_and_s_losses() {
    let (mut cluster, objects) = burst(false).await;
    assert!(cluster.disks.iter().all(|disk| pack_files(disk).len() <= 4), "{:?}", pack_files(&cluster.disks[0]));
    restart_all(&mut cluster).await;
    assert!(objects.iter().all(|object| object.placement.keepers.len() == BOXES));
    assert!(cluster.vaults[0].is_confirmed(&objects, Protection::Shards, None).await);
    cluster.kill(13..BOXES);
    settle().await;
    for (n, object) in (0..).zip(&objects) {
        assert_eq!(cluster.read(0, object).await, chunks(n, 3));
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_a_result_waits_for_does_not_wait_for_company() {
    let (cluster, _) = burst(true).await;
    assert!(cluster.disks.iter().all(|disk| pack_files(disk).len() == BOXES));
}

#[tokio::test(start_paused = true)]
async fn a_few_lasting_packs_do_not_keep_the_space_of_the_others() {
    let (mut cluster, objects) = burst(false).await;
    let (before, lasting) = (cluster.stored_bytes(), &objects[10..12]);
    sweep_all_but(&cluster, lasting).await;
    assert!(cluster.stored_bytes() < before / 5);
    // The crash brings some bundles back, beside the files of the packs that have left them.
    restart_all(&mut cluster).await;
    sweep_all_but(&cluster, lasting).await;
    assert!(cluster.stored_bytes() < before / 5);
    assert!(cluster.vaults[0].is_confirmed(lasting, Protection::Shards, None).await);
    assert_eq!(cluster.read(0, &lasting[1]).await, chunks(11, 3));
    sweep_all_but(&cluster, &[]).await;
    assert!(cluster.disks.iter().all(|disk| pack_files(disk).is_empty()));
}

#[tokio::test(start_paused = true)]
async fn packs_of_a_bundle_that_is_gone_cut_or_damaged_are_missed_and_restored() {
    let (mut cluster, mut objects) = burst(false).await;
    let bundle_of =
        |node: usize| pack_files(&cluster.disks[node]).into_iter().find(|it| it.ends_with(".bundle")).unwrap();
    cluster.disks[1].mount().remove(&bundle_of(1)).await.unwrap();
    let last_byte = cluster.disks[2].mount().read(&bundle_of(2)).await.unwrap().len() as u64 - 1;
    cluster.disks[2].mount().keep_prefix(&bundle_of(2), last_byte).await.unwrap();
    assert!(cluster.disks[3].corrupt(&bundle_of(3), Some(15)));
    cluster.restart(3).await;
    settle().await;
    cluster.vaults[0].roll_call(Look::Disk).await;
    let lost = cluster.vaults[0].audit(objects.iter().flat_map(packs_of)).await.lost;
    let lost_on = |node| lost.iter().filter(|it| it.1 == id(node)).count();
    assert!(
        lost_on(1) > 1 && lost_on(2) == 1 && lost_on(3) > 1 && lost.len() == (1..4).map(lost_on).sum::<usize>(),
        "{lost:?}"
    );

    for object in &mut objects {
        let object_id = object.id;
        let is_lost = |node| lost.contains(&(object_id, node));
        *object = cluster.vaults[0].restore(object, Protection::Shards, is_lost).await.unwrap();
    }
    restart_all(&mut cluster).await;
    assert!(objects.iter().all(|object| object.placement.keepers.len() == BOXES));
    assert_eq!(cluster.vaults[0].audit(objects.iter().flat_map(packs_of)).await, Default::default());
}

#[tokio::test(start_paused = true)]
async fn a_scrub_finds_every_pack_that_a_damaged_header_would_cost_at_the_next_start() {
    let (mut cluster, objects) = burst(false).await;
    let bundle = pack_files(&cluster.disks[3]).into_iter().find(|it| it.ends_with(".bundle")).unwrap();
    assert!(cluster.disks[3].corrupt(&bundle, Some(15)));
    let are_sound = join_all(objects.iter().map(|it| cluster.vaults[3].scrub(it.id))).await;
    cluster.restart(3).await;
    assert_eq!(are_sound, Vec::from_iter(objects.iter().map(|it| cluster.vaults[3].has(it.id))));
    assert!(are_sound.contains(&false));
}
