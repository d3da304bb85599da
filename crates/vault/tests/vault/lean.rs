//! Copies in memory: what they save, and that nothing but speed rests on them.

use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use xorcast_coding::Layout;
use xorcast_model::{Design, Digest, MemoryBudget, Object, Scratch, Window};
use xorcast_vault::{Freshness, HeldReader, Protection, margin};

use crate::cluster::{Cluster, MEMORY_BYTES, chunks, id, settle, times};

pub async fn put_fresh(cluster: &Cluster, chunks: &[Bytes]) -> Object {
    let fresh = Freshness { topic: Digest::of(b"topic"), open_for: Duration::from_secs(900) };
    cluster.vaults[0]
        .put_input(chunks.to_vec(), "", Window { start_unix_s: 0 }, None, Some(fresh), false)
        .await
        .unwrap()
}

/// Asserts that every holder of the object's design reads its chunks by itself.
fn assert_held(cluster: &Cluster, object: &Object, chunks: &[Bytes]) {
    let layout = Layout::of(&object.placement.cell).unwrap();
    for (chunk, content) in (0..).zip(chunks) {
        for member in
            xorcast_coding::members_of(layout.holders(layout.batch_of_slot(object.placement.first_slot + chunk)))
        {
            let reader = HeldReader::new(cluster.vaults[usize::from(member)].clone());
            assert_eq!(reader.read(object, chunk).as_ref(), Some(content));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_copy_is_written_and_jobs_are_told_who_has_lost_the_others() {
    let (mut cluster, chunks) = (Cluster::start(1, 25, 12, 5).await, chunks(1, 110));
    let object = put_fresh(&cluster, &chunks).await;
    let stored = times(cluster.stored_bytes(), object.bytes);
    assert!((3.4..3.55).contains(&stored), "one copy and 24 tenths, not {stored}");
    assert_held(&cluster, &object, &chunks);
    assert_eq!(cluster.vaults[3].as_held(vec![object.clone()]).await, [(object.clone(), 0)]);

    cluster.restart(4).await;
    // A box whose disk takes no spill has to drop its copies.
    let scratch = Scratch::new(MemoryBudget::new(0), "/no/such/folder".into());
    cluster.vaults[9].yield_memory_to(&scratch);
    scratch.budget().reclaim(usize::MAX);
    settle().await;
    cluster.network.cut(id(11));
    assert_eq!(cluster.vaults[3].as_held(vec![object.clone()]).await, [(object.clone(), 1 << 4 | 1 << 9)]);
    cluster.network.heal(id(11));

    for node in 0..25 {
        cluster.restart(node).await;
    }
    settle().await;
    let (cold, lacking) = cluster.vaults[3].as_held(vec![object.clone()]).await.remove(0);
    assert_eq!((cold.placement.cell.design, lacking), (Design::Subsets { r: 1 }, 0));
    assert_held(&cluster, &cold, &chunks);
    assert_eq!(cluster.read(7, &object).await, chunks);
    assert!(cluster.vaults[0].is_confirmed(&[object], Protection::Shards, None).await);
}

#[tokio::test(start_paused = true)]
async fn boxes_that_run_short_of_memory_still_hold_every_copy() {
    let (cluster, before, after) = (Cluster::start(1, 9, 3, 3).await, chunks(1, 40), chunks(2, 40));
    let (first, scratch) = (put_fresh(&cluster, &before).await, Scratch::unlimited());
    cluster.vaults.iter().for_each(|vault| vault.yield_memory_to(&scratch));
    let spilled = times(scratch.budget().reclaim(usize::MAX) as u64, first.bytes);
    assert!((2.0..=3.0).contains(&spilled), "three copies, unless a holder has the one in a pack, not {spilled}");
    assert_eq!(scratch.budget().reclaim(usize::MAX), 0);
    scratch.budget().set_full(true);
    let second = put_fresh(&cluster, &after).await;
    assert_eq!(scratch.budget().reclaim(usize::MAX), 0);
    for (object, chunks) in [(first, before), (second, after)] {
        assert_held(&cluster, &object, &chunks);
        assert_eq!(cluster.vaults[3].as_held(vec![object.clone()]).await, [(object, 0)]);
    }
}

#[tokio::test(start_paused = true)]
async fn voters_write_only_shards_where_they_are_few() {
    for (voters, expected) in [(3, 3.3..3.4), (4, 3.4..3.55)] {
        let (mut cluster, chunks) = (Cluster::start(1, 25, 12, 5).await, chunks(1, 250));
        cluster.vaults.iter().for_each(|vault| vault.note_voters((0..voters).map(id)));
        let object = put_fresh(&cluster, &chunks).await;
        let stored = times(cluster.stored_bytes(), object.bytes);
        assert!(expected.contains(&stored), "{stored} with {voters} voters");
        assert_held(&cluster, &object, &chunks);
        for node in 0..25 {
            cluster.restart(node).await;
        }
        cluster.kill(13..25);
        settle().await;
        assert_eq!(cluster.read(0, &object).await, chunks);
    }
}

#[tokio::test(start_paused = true)]
async fn copies_that_find_no_room_in_memory_are_written() {
    let mut cluster = Cluster::start(1, 9, 3, 3).await;
    let (small, large) = (chunks(1, 40), chunks(2, 4 * MEMORY_BYTES / 5_000));
    let (first, second) = (put_fresh(&cluster, &small).await, put_fresh(&cluster, &large).await);
    assert_held(&cluster, &first, &small);
    for node in 0..9 {
        cluster.restart(node).await;
    }
    settle().await;
    assert_held(&cluster, &second, &large);
    assert_eq!(cluster.vaults[0].as_held(vec![second.clone()]).await, [(second, 0)]);
}

#[tokio::test(start_paused = true)]
async fn the_margin_never_counts_a_copy_in_memory() {
    let (mut cluster, chunks) = (Cluster::start(1, 8, 3, 3).await, chunks(1, 1));
    let object = put_fresh(&cluster, &chunks).await;
    let images = cluster.disks.iter().map(|disk| disk.snapshot()).collect_vec();
    let mut checked = 0;
    for lost in (0..8).powerset() {
        let left = margin(&object, |node| lost.contains(&usize::from(node.0)));
        assert_eq!(left, 8 - lost.len() as i32 - i32::from(object.placement.k));
        if left == 0 {
            for (node, image) in images.iter().enumerate() {
                if lost.contains(&node) {
                    cluster.disks[node].wipe()
                } else {
                    cluster.disks[node].roll_back(image)
                }
                cluster.restart(node).await;
            }
            assert_eq!(cluster.read(0, &object).await, chunks, "without {lost:?}");
            checked += 1;
        }
    }
    assert!(checked > 0);
}

#[tokio::test(start_paused = true)]
async fn an_excerpt_reads_its_own_chunks_and_its_repair_mends_the_others_too() {
    let (mut cluster, chunks) = (Cluster::start(1, 9, 3, 3).await, chunks(1, 12));
    let whole =
        cluster.vaults[0].put_input(chunks.clone(), "", Window { start_unix_s: 0 }, None, None, false).await.unwrap();
    let excerpt = |range: std::ops::Range<usize>| {
        let bytes = chunks[range.clone()].iter().map(|chunk| chunk.len() as u64).sum();
        whole.excerpt(range.start as u32, range.len() as u32, bytes)
    };
    let (first, second) = (excerpt(0..5), excerpt(5..12));
    assert_eq!(cluster.read(4, &second).await, chunks[5..]);
    assert!(cluster.vaults[4].fetch(&first, &[5]).await.is_err());
    let mut cold = second.clone();
    cold.placement.cell.design = Design::Subsets { r: 1 };
    assert_held(&cluster, &cold, &chunks[5..]);

    let margin = margin(&whole, |_| false) as usize;
    for node in 0..margin {
        cluster.disks[node].wipe();
        cluster.restart(node).await;
    }
    settle().await;
    let is_lost = |node: xorcast_model::NodeId| usize::from(node.0) < margin;
    assert_eq!(cluster.vaults[8].restore(&first, Protection::Shards, is_lost).await.unwrap(), first);
    cluster.kill(9 - margin..9);
    assert_eq!(cluster.read(0, &second).await, chunks[5..]);
}
