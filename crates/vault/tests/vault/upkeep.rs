//! Audit, scrub, restore and sweep.

use std::time::Duration;

use xorcast_model::{NodeId, Object};
use xorcast_vault::{PackInfo, Protection, Purpose, Vault, margin, packs_of};

use crate::cluster::{Cluster, INPUT, chunks, id, keepers, settle, times};

#[tokio::test(start_paused = true)]
async fn empty_old_and_damaged_disks_are_found_and_refilled() {
    let mut cluster = Cluster::start(1, 12, 5, 3).await;
    let old = cluster.disks[2].snapshot();
    let object = cluster.vaults[0].put(chunks(1, 30), INPUT).await.unwrap();
    let name = cluster.disks[0].files().remove(0).name;
    cluster.disks[1].wipe();
    cluster.disks[2].roll_back(&old);
    cluster.disks[3].corrupt(&name, Some(15));
    cluster.disks[4].corrupt(&name, Some(5000));
    let disk = cluster.disks[5].mount();
    disk.put(&name, disk.read_at(&name, 0, 5000).await.unwrap()).await.unwrap();
    for node in 1..=5 {
        cluster.restart(node).await;
    }
    cluster.kill([6]);
    settle().await;
    assert!(!cluster.vaults[4].scrub(object.id).await && cluster.vaults[7].scrub(object.id).await);
    let audit = cluster.vaults[0].audit(packs_of(&object)).await;
    assert_eq!(audit.lost, (1..=5).map(|node| (object.id, id(node))).collect());
    assert_eq!(audit.silent, [id(6)].into());

    let is_lost = |node| audit.lost.contains(&(object.id, node));
    assert_eq!(margin(&object, is_lost), 1);
    assert_eq!(cluster.vaults[11].restore(&object, Protection::Shards, is_lost).await.unwrap(), object);
    assert_eq!(cluster.vaults[0].audit(packs_of(&object)).await.lost, [].into());
    cluster.kill(7..11);
    assert_eq!(cluster.read(1, &object).await, chunks(1, 30));
}

#[tokio::test(start_paused = true)]
async fn lost_boxes_are_made_up_for_elsewhere_or_by_a_lower_k() {
    for segments in [1, 2] {
        let cluster = Cluster::start(segments, 25, 12, 3).await;
        let object = cluster.vaults[0].put(chunks(1, 100), INPUT).await.unwrap();
        cluster.kill(0..6);
        settle().await;
        let is_lost = |node: NodeId| node.0 < 6;
        let restored = cluster
            .vaults
            .last()
            .unwrap()
            .restore_by_keeper(&object, Protection::Shards, None, cluster.config.s, &(0..6).map(id).collect())
            .await
            .unwrap();
        assert_eq!((restored.digest, restored.id == object.id), (object.digest, segments == 2));
        assert_eq!(restored.placement.first_slot, object.placement.first_slot);
        assert!(margin(&restored, is_lost) >= 12);
        assert!(times(cluster.airtime(0).repair, object.bytes) < [2.1, 1.5][usize::from(segments) - 1]);
        assert_eq!(cluster.read(23, &object).await, chunks(1, 100));
        cluster.kill(6..18);
        assert_eq!(cluster.read(23, &restored).await, chunks(1, 100));
    }
}

#[tokio::test(start_paused = true)]
async fn racing_restores_never_list_one_shard_twice() {
    let cluster = Cluster::start(2, 6, 3, 1).await;
    let object = cluster.vaults[0].put(chunks(1, 10), INPUT).await.unwrap();
    cluster.kill(0..2);
    settle().await;
    let restores =
        cluster.vaults[2..6].iter().map(|vault| vault.restore(&object, Protection::Shards, |node| node.0 < 2));
    for restored in futures::future::join_all(restores).await {
        let restored = restored.unwrap();
        assert!(margin(&restored, |_| false) >= 3);
        assert!(itertools::Itertools::all_unique(&mut restored.placement.keepers.iter().map(|keeper| keeper.shard)));
        assert_eq!(cluster.vaults[2].audit(packs_of(&restored)).await.lost, [].into());
    }
}

#[tokio::test(start_paused = true)]
async fn output_regains_its_copies_and_its_second_segment() {
    let cluster = Cluster::start(3, 8, 2, 2).await;
    let object = cluster.vaults[0].put(chunks(1, 50), Purpose::Output).await.unwrap();
    let segments =
        |object: &Object| keepers(object).iter().map(|node| node / 8).collect::<std::collections::BTreeSet<_>>();
    for lost_segment in segments(&object) {
        let is_lost = |node: NodeId| usize::from(node.0 / 8) == lost_segment;
        let lost = (0..24).map(id).filter(|&node| is_lost(node));
        lost.clone().for_each(|node| cluster.network.cut(node));
        settle().await;
        let restorer = keepers(&object).into_iter().find(|&node| !is_lost(id(node))).unwrap();
        let restored = cluster.vaults[restorer].restore(&object, Protection::Copies, is_lost).await.unwrap();
        assert!(keepers(&restored).len() >= 3 && segments(&restored).len() == 2);
        assert!(keepers(&restored).iter().all(|&node| cluster.vaults[node].read_held(&restored, 49).is_some()));
        lost.for_each(|node| cluster.network.heal(node));
    }
}

#[tokio::test(start_paused = true)]
async fn a_sweep_takes_only_what_has_long_been_unreferenced_and_the_log_condemns() {
    const GRACE: Duration = Duration::from_secs(600);
    let cluster = Cluster::start(1, 1, 0, 1).await;
    let vault = &cluster.vaults[0];
    let put = async || vault.put(chunks(1, 2), INPUT).await.unwrap().id;
    let (listed, orphan, listed_just_now, replaced) = (put().await, put().await, put().await, put().await);
    let sweep = async |vault: &Vault, referenced: &[_]| {
        let condemn =
            async |packs: Vec<PackInfo>| packs.iter().map(|pack| pack.id).filter(|&id| id != listed_just_now).collect();
        vault.sweep(|pack| referenced.contains(&pack.id), GRACE, condemn).await
    };
    assert_eq!(sweep(vault, &[listed, replaced]).await, 0);
    tokio::time::sleep(GRACE).await;
    assert!(sweep(vault, &[listed]).await > 0);
    assert_eq!([listed, orphan, listed_just_now, replaced].map(|id| vault.has(id)), [true, false, true, true]);
    tokio::time::sleep(GRACE).await;
    sweep(vault, &[listed]).await;
    assert!(!vault.has(replaced) && cluster.disks[0].files().len() == 2);
}

#[tokio::test(start_paused = true)]
async fn only_packs_that_keepers_still_have_confirm_an_object() {
    for (purpose, protection) in [(INPUT, Protection::Shards), (Purpose::Output, Protection::Copies)] {
        let mut cluster = Cluster::start(1, 8, 3, 2).await;
        let object = cluster.vaults[0].put(chunks(1, 30), purpose).await.unwrap();
        let (objects, others) = (std::slice::from_ref(&object), Vec::from_iter(keepers(&object).split_off(&1)));
        let beyond_need = margin(&object, |_| false) as usize - 3;
        cluster.kill(others[..3].to_vec());
        assert!(cluster.vaults[0].is_confirmed(objects, protection, None).await, "boxes that are down are excused");
        cluster.kill(others.clone());
        let is_readable = margin(&object, |node| node != id(0)) >= 0;
        assert_eq!(cluster.vaults[0].is_confirmed(objects, protection, None).await, is_readable);
        for (i, &node) in others.iter().enumerate() {
            if i <= beyond_need {
                cluster.disks[node].wipe();
            }
            cluster.restart(node).await;
        }
        settle().await;
        assert!(!cluster.vaults[0].is_confirmed(objects, protection, None).await);
    }
}
