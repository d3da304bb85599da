//! The promise: whatever happened during a put, any s later losses leave every acknowledged chunk readable.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use xorcast_model::Object;
use xorcast_net::Class;
use xorcast_net::sim::Conditions;
use xorcast_store::DiskImage;
use xorcast_vault::{Far, Protection, Purpose, margin};

use crate::cluster::{Cluster, INPUT, chunks, id, keepers, settle};

/// Cuts the power of all boxes, and brings them back with every disk as it was in `images`, but for `lost`.
async fn reboot_without(cluster: &mut Cluster, images: &[DiskImage], lost: &[usize]) {
    for (node, image) in images.iter().enumerate() {
        if lost.contains(&node) {
            cluster.disks[node].wipe()
        } else {
            cluster.disks[node].roll_back(image)
        }
        cluster.restart(node).await;
    }
}

fn images(cluster: &Cluster) -> Vec<DiskImage> {
    cluster.disks.iter().map(|disk| disk.snapshot()).collect()
}

async fn is_readable(cluster: &Cluster, object: &Object, chunks: &[Bytes]) -> bool {
    let read = cluster.vaults[0].fetch_all(Class::Repair, object).await;
    read.inspect(|read| assert_eq!(read, chunks)).is_ok()
}

#[tokio::test(start_paused = true)]
async fn every_set_of_boxes_within_the_margin_can_be_lost_and_the_margin_is_exact() {
    for (segments, boxes, s, r, dead) in
        [(1, 9, 3, 2, 0), (1, 9, 3, 3, 2), (3, 3, 4, 2, 0), (1, 6, 1, 3, 0), (2, 4, 0, 1, 1)]
    {
        for purpose in [INPUT, Purpose::Output] {
            let mut cluster = Cluster::start(segments, boxes, s, r).await;
            cluster.kill(1..=dead);
            let chunks = chunks(1, 12);
            let object = cluster.vaults[0].put(chunks.clone(), purpose).await.unwrap();
            let (images, margin) = (images(&cluster), margin(&object, |_| false) as usize);
            assert!(margin >= s.into());
            let mut fatal_sizes = Vec::new();
            for lost in
                [margin, margin + 1].into_iter().flat_map(|count| keepers(&object).into_iter().combinations(count))
            {
                let unlisted = (0..images.len()).filter(|node| !keepers(&object).contains(node));
                reboot_without(&mut cluster, &images, &unlisted.chain(lost.clone()).collect_vec()).await;
                if !is_readable(&cluster, &object, &chunks).await {
                    fatal_sizes.push(lost.len());
                    break;
                }
            }
            assert_eq!(fatal_sizes, [margin + 1], "{segments}x{boxes}, s={s}, r={r}, {purpose:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn puts_amid_random_faults_succeed_and_survive_a_power_cut_and_s_more_losses() {
    for seed in 0..200 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let &(segments, boxes, s) =
            [(1, 25, 12), (2, 25, 12), (4, 8, 12), (2, 4, 3), (1, 3, 1)].choose(&mut rng).unwrap();
        let mut cluster = Cluster::seeded(segments, boxes, s, rng.random_range(1..=5), seed).await;
        let jitter = Duration::from_millis(rng.random_range(0..3));
        cluster.network.set_conditions(Conditions {
            loss: rng.random_range(0.0..0.05),
            jitter,
            ..Conditions::default()
        });
        let count = cluster.vaults.len();
        let (chunks, purpose) = (chunks(seed, 20), *[INPUT, INPUT, Purpose::Output].choose(&mut rng).unwrap());
        let faulty = (1..count).choose_multiple(&mut rng, s.into());
        let strike = async {
            for &node in &faulty {
                match rng.random_range(0..5) {
                    0 => cluster.kill([node]),
                    1 => cluster.network.cut(id(node)),
                    2 => cluster.disks[node].set_capacity(Some(0)),
                    3 => cluster.disks[node].set_sync_latency(Duration::from_millis(rng.random_range(0..5000))),
                    _ => tokio::time::sleep(Duration::from_millis(rng.random_range(0..10))).await,
                }
            }
        };
        let (object, ()) = tokio::join!(cluster.vaults[0].put(chunks.clone(), purpose), strike);
        let object = object.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        let images = images(&cluster);
        faulty.iter().for_each(|&node| cluster.network.heal(id(node)));
        // The worst losses begin with the holders of one chunk.
        let chunk = rng.random_range(0..20);
        let is_holder = |&node: &usize| cluster.vaults[node].read_held(&object, chunk).is_some();
        let order = keepers(&object).into_iter().sorted_by_cached_key(|node| (!is_holder(node), rng.random::<u8>()));
        let lost = order.take(s.into()).collect_vec();
        reboot_without(&mut cluster, &images, &lost).await;
        settle().await;
        assert!(is_readable(&cluster, &object, &chunks).await, "seed {seed}");
        cluster.kill(0..count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lookup_table_outlasts_the_segment_that_loaded_it() {
    let cluster = Cluster::start(3, 5, 2, 2).await;
    let window = xorcast_model::Window { start_unix_s: 0 };
    let object = cluster.vaults[0].put_lookup(chunks(1, 30), window, None).await.unwrap();
    cluster.kill(0..5);
    assert_eq!(cluster.vaults[7].fetch_all(Class::Repair, &object).await.unwrap(), chunks(1, 30));
}

#[tokio::test(start_paused = true)]
async fn a_volume_that_would_no_longer_outlast_a_segment_is_spread_again() {
    let cluster = Cluster::start(5, 4, 1, 2).await;
    let vault = &cluster.vaults[0];
    let object = vault.put_volume(chunks(1, 30)).await.unwrap();
    let lost = BTreeSet::from_iter(keepers(&object).into_iter().filter(|&node| node >= 16).take(3).map(id));
    let is_lost = |node| lost.contains(&node);
    assert!(margin(&object, is_lost) >= 1 && vault.is_unspread(&object, Some(Far::Volume), is_lost));
    cluster.kill(lost.iter().map(|node| usize::from(node.0)));
    settle().await;
    let restored = vault.restore_by_keeper(&object, Protection::Shards, Some(Far::Volume), 1, &lost).await.unwrap();
    for segment in 0..5 {
        assert!(margin(&restored, |node| is_lost(node) || node.0 / 4 == segment) >= 0, "without segment {segment}");
    }
    cluster.kill(4..8);
    assert_eq!(vault.fetch_all(Class::Repair, &restored).await.unwrap(), chunks(1, 30));
}
