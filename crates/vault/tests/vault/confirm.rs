//! Only what keepers say now counts as stored.

use xorcast_model::{Grid, Keeper, Object, ObjectId, Output, OutputPart};
use xorcast_net::sim::Network;
use xorcast_vault::{Look, Protection, Purpose, packs_of};

use crate::cluster::{Cluster, INPUT, chunks, id, keepers, settle};

#[tokio::test(start_paused = true)]
async fn damage_is_remembered_over_a_restart_until_it_is_mended() {
    let mut cluster = Cluster::start(1, 5, 2, 2).await;
    let object = cluster.vaults[0].put(chunks(1, 30), INPUT).await.unwrap();
    let restart_and_audit = async |cluster: &mut Cluster| {
        settle().await;
        cluster.restart(1).await;
        settle().await;
        cluster.vaults[0].audit(packs_of(&object)).await.lost
    };
    assert!(cluster.disks[1].corrupt(&cluster.disks[1].files()[0].name, Some(5000)));
    assert!(!cluster.vaults[1].scrub(object.id).await);
    assert_eq!(restart_and_audit(&mut cluster).await, [(object.id, id(1))].into());
    cluster.vaults[0].restore(&object, Protection::Shards, |node| node == id(1)).await.unwrap();
    assert_eq!(restart_and_audit(&mut cluster).await, [].into());
}

#[tokio::test(start_paused = true)]
async fn a_repair_does_not_list_a_box_whose_disk_has_become_read_only() {
    let cluster = Cluster::start(2, 5, 2, 2).await;
    let object = cluster.vaults[0].put(chunks(1, 30), INPUT).await.unwrap();
    cluster.disks[1].set_read_only(true);
    assert!(!cluster.vaults[0].roll_call(Look::Disk).await.contains_key(&id(1)));
    let restored = cluster.vaults[0].restore(&object, Protection::Shards, |node| node == id(1)).await.unwrap();
    assert!(!keepers(&restored).contains(&1));
}

#[tokio::test(start_paused = true)]
async fn a_disk_is_failing_from_a_failed_write_until_the_next_good_one() {
    let cluster = Cluster::start(1, 5, 1, 2).await;
    for is_read_only in [true, false] {
        cluster.disks[1].set_read_only(is_read_only);
        cluster.vaults[0].put(chunks(1, 30), INPUT).await.unwrap();
        settle().await;
        assert_eq!(cluster.vaults[1].disk_is_failing(), is_read_only);
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_audit_on_a_thin_link_hears_every_box() {
    // With 40, even one round of questions takes longer than a box is waited for on a quick link.
    for boxes in [14, 40] {
        let cluster = Cluster::on(Network::with_rate(Grid::uniform(1, boxes as u16), 0, 1_000_000), 2, 2, 0).await;
        let packs_on = |node| (0..8192).map(move |it| (ObjectId(u64::MAX - it), Keeper { node: id(node), shard: 0 }));
        let audit = cluster.vaults[0].audit((0..boxes).flat_map(packs_on)).await;
        assert_eq!((audit.silent.len(), audit.lost.len()), (0, boxes * 8192));
    }
}

#[tokio::test(start_paused = true)]
async fn an_output_gets_the_copies_of_its_jobs_s_where_the_boxes_s_is_lower() {
    let cluster = Cluster::start(1, 7, 1, 2).await;
    let object = cluster.vaults[0].put(chunks(1, 3), Purpose::Output).await.unwrap();
    let mut output = Output { parts: vec![OutputPart { object, bytes: 1 }] };
    cluster.vaults[0].secure_output(&mut output, 5).await.unwrap();
    let object = &output.parts[0].object;
    assert!(keepers(object).into_iter().filter(|&node| cluster.vaults[node].has(object.id)).count() > 5);
}

#[tokio::test(start_paused = true)]
async fn a_put_does_not_confirm_a_part_for_the_next_output_that_shares_it() {
    let cluster = Cluster::start(1, 7, 2, 2).await;
    let object = cluster.vaults[0].put(chunks(1, 3), Purpose::Output).await.unwrap();
    let mut output = Output { parts: vec![OutputPart { object: object.clone(), bytes: 1 }] };
    cluster.vaults[0].secure_output(&mut output, 2).await.unwrap();
    keepers(&object).into_iter().filter(|&node| node != 0).for_each(|node| cluster.disks[node].wipe());
    cluster.vaults[0].secure_output(&mut output, 2).await.unwrap();
    let object = &output.parts[0].object;
    assert!(keepers(object).into_iter().filter(|&node| !cluster.disks[node].files().is_empty()).count() > 2);
}

#[tokio::test(start_paused = true)]
async fn input_that_was_swept_on_its_way_to_the_log_is_not_stored_but_silence_is_excused() {
    let mut cluster = Cluster::start(1, 5, 2, 2).await;
    let objects: [Object; 1] = [cluster.vaults[0].put(chunks(1, 30), INPUT).await.unwrap()];
    cluster.kill(3..5);
    assert!(cluster.vaults[0].is_still_stored(&objects, None).await);
    for node in 1..5 {
        cluster.disks[node].wipe();
        cluster.restart(node).await;
    }
    settle().await;
    assert!(!cluster.vaults[0].is_still_stored(&objects, None).await);
}

#[tokio::test(start_paused = true)]
async fn a_keeper_with_a_lower_s_repairs_to_that_of_the_box_that_asks() {
    for (purpose, protection) in [(INPUT, Protection::Shards), (Purpose::Output, Protection::Copies)] {
        let mut cluster = Cluster::start(5, 2, 1, 2).await;
        let object = cluster.vaults[0].put(chunks(1, 10), purpose).await.unwrap();
        let asker = (0..10).find(|node| !keepers(&object).contains(node)).unwrap();
        cluster.config.s = 4;
        cluster.restart(asker).await;
        settle().await;
        let vault = &cluster.vaults[asker];
        assert!(!vault.is_protected(&object, protection, |_| false));
        let restored = vault.restore_by_keeper(&object, protection, None, 4, &[].into()).await.unwrap();
        assert!(vault.is_protected(&restored, protection, |_| false));
    }
}
