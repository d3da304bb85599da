//! Nothing counts as lost while it can be read, or once it no longer counts.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Asker, Intake, Stamp, Whom, input};
use xorcast_model::NodeId;
use xorcast_net::Class;
use xorcast_node::api::WriteOff;
use xorcast_vault::{Purpose, margin};

use super::{Cluster, MINUTE, S, WINDOW};

pub fn write_off(segment: u16, accept_loss: bool) -> WriteOff {
    WriteOff { table: "t".into(), segment, accept_loss, ..WriteOff::default() }
}

impl Cluster {
    /// A file of the last segment, which is left with too few shards and one whole copy.
    async fn one_copy_left() -> Self {
        let cluster = Self::of(3, 8, S).await;
        let chunks = vec![Bytes::from_static(&[7; 9_000])];
        let object = cluster.nodes[23].vault.put(chunks, Purpose::Input { window: WINDOW }).await.unwrap();
        cluster.list("a", &object).await.unwrap();
        let holder = (16..24).find(|&it| cluster.nodes[it].vault.read_held(&object, 0).is_some()).unwrap();
        (16..24).filter(|&it| it != holder).for_each(|node| cluster.kill(node));
        assert!(margin(&object, |node| usize::from(node.0) != holder) < 0);
        sleep(Duration::from_secs(8)).await;
        cluster
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_whole_on_a_box_is_not_written_off() {
    let cluster = Cluster::one_copy_left().await;
    assert_eq!(cluster.nodes[0].write_off("test", write_off(0, true)).await.unwrap(), Default::default());
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_whole_on_a_box_is_called_short_and_repaired() {
    let cluster = Cluster::one_copy_left().await;
    let found = cluster.redundancy().await;
    assert_eq!((found.exposed, found.unreadable, found.margin), (1, 0, 0));
    sleep(2 * MINUTE).await;
    (16..24).for_each(|node| cluster.kill(node));
    cluster.nodes[0].vault.fetch_all(Class::Repair, &cluster.listed().await).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_write_off_that_comes_through_several_boxes_gives_each_the_counts() {
    let cluster = Cluster::of(3, 5, S).await;
    let object = cluster.nodes[14].vault.put(super::chunks(), Purpose::Input { window: WINDOW }).await.unwrap();
    cluster.list("a", &object).await.unwrap();
    (10..15).for_each(|node| cluster.kill(node));
    sleep(Duration::from_secs(8)).await;
    let asks = cluster.nodes[..4].iter().zip(0..).map(async |(node, turn)| {
        sleep(Duration::from_millis(200) * turn).await;
        node.write_off("test", write_off(0, true)).await.unwrap().files
    });
    assert_eq!(futures::future::join_all(asks).await, [1; 4]);
}

#[tokio::test(start_paused = true)]
async fn a_write_off_whose_client_has_gone_does_nothing_after_a_later_request() {
    let cluster = Cluster::of(3, 5, S).await;
    let object = cluster.nodes[14].vault.put(super::chunks(), Purpose::Input { window: WINDOW }).await.unwrap();
    cluster.list("a", &object).await.unwrap();
    (10..15).for_each(|node| cluster.kill(node));
    sleep(Duration::from_secs(8)).await;
    let (node, deadline) = (&cluster.nodes[0], Instant::now() + MINUTE);
    let stale = Asker::new(Some(node.catalog.position(deadline).await.unwrap()));
    let later = input::Command::SetRetention { table: "t".into(), retention_s: None, by: Stamp::default() };
    Asker::new(None).serve(node.catalog.propose(later.into(), deadline)).await.unwrap();
    let refusal = stale.serve(node.write_off("test", write_off(0, true))).await.unwrap_err();
    assert!(refusal.to_string().contains("came in between"), "{refusal}");
    assert_eq!(node.write_off("test", write_off(0, true)).await.unwrap().files, 1);
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_an_answered_write_off_takes_no_file_that_is_out_of_reach_when_it_wakes() {
    let cluster = Cluster::of(3, 5, S).await;
    let object = cluster.nodes[14].vault.put(super::chunks(), Purpose::Input { window: WINDOW }).await.unwrap();
    cluster.list("a", &object).await.unwrap();
    let node = &cluster.nodes[0];
    let position = node.catalog.position(Instant::now() + MINUTE).await.unwrap();
    let ask = || Asker::new(Some(position)).serve(node.write_off("test", write_off(0, true)));
    assert_eq!(ask().await.unwrap().files, 0);
    (10..15).for_each(|node| cluster.kill(node));
    sleep(Duration::from_secs(8)).await;
    let refusal = ask().await.unwrap_err();
    assert!(refusal.to_string().contains("came in between"), "{refusal}");
    assert_eq!(node.write_off("test", write_off(0, true)).await.unwrap().files, 1);
}

#[tokio::test(start_paused = true)]
async fn a_withdrawn_file_is_not_called_lost() {
    let cluster = Cluster::start().await;
    let mut object = cluster.put(Purpose::Input { window: WINDOW }).await;
    object.id.0 += 1;
    cluster.list("never stored", &object).await.unwrap();
    assert_eq!(cluster.redundancy().await.lost, 1);
    let (whom, file) = (Whom::Box(NodeId(0)), "never stored".into());
    let intake = Intake::Withdraw { whom, window: WINDOW, file, by: Stamp::default() };
    let command = input::Command::Intake { table: "t".into(), intake };
    cluster.nodes[0].catalog.propose(command.into(), Instant::now() + MINUTE).await.unwrap();
    assert_eq!(cluster.redundancy().await.exposed, 0);
}

/// Seed 1492 of the service simulation. It was never given up, and no other box could read it.
#[tokio::test(start_paused = true)]
async fn an_object_that_only_an_unlisted_box_has_is_repaired_by_that_box() {
    let mut cluster = Cluster::of(8, 1, 1).await;
    let mut object = cluster.nodes[7].vault.put(super::chunks(), Purpose::Output).await.unwrap();
    let has_none = |&node: &usize| !cluster.nodes[node].vault.has(object.id);
    let listed = (1..7).rfind(has_none).unwrap();
    for node in &cluster.nodes[..7] {
        node.vault.sweep(|_| false, Duration::ZERO, async |_| vec![object.id]).await;
    }
    object.placement.keepers.retain(|it| it.node != NodeId(7));
    object.placement.keepers.truncate(1);
    object.placement.keepers[0].node = NodeId(listed as u16);
    cluster.list("a", &object).await.unwrap();
    cluster.restart(listed).await;
    sleep(3 * MINUTE).await;
    cluster.nodes[0].vault.fetch_all(Class::Repair, &cluster.listed().await).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_spread_file_is_written_off_with_a_segment_that_it_cannot_do_without() {
    let cluster = Cluster::of(3, 5, S).await;
    let mut object = cluster.nodes[0].vault.put_volume(super::chunks()).await.unwrap();
    let placement = &mut object.placement;
    let (there, elsewhere): (Vec<_>, Vec<_>) = placement.keepers.drain(..).partition(|it| it.node.0 >= 10);
    placement.keepers = [&elsewhere[..usize::from(placement.k) - 1], &there[..1]].concat();
    cluster.list("a", &object).await.unwrap();
    (10..15).for_each(|node| cluster.kill(node));
    sleep(Duration::from_secs(8)).await;
    assert_eq!(cluster.nodes[0].write_off("test", write_off(2, true)).await.unwrap().files, 1);
}

#[tokio::test(start_paused = true)]
async fn a_file_is_written_off_with_the_segment_that_it_has_moved_to() {
    let cluster = Cluster::of(3, 5, S).await;
    let object = cluster.nodes[14].vault.put(super::chunks(), Purpose::Input { window: WINDOW }).await.unwrap();
    cluster.list("a", &object).await.unwrap();
    (10..15).for_each(|node| cluster.kill(node));
    sleep(Duration::from_secs(8)).await;
    assert_eq!(cluster.nodes[0].write_off("test", write_off(1, true)).await.unwrap().files, 0);
    assert_eq!(cluster.nodes[0].write_off("test", write_off(2, true)).await.unwrap().files, 1);
    assert_eq!(cluster.redundancy().await.exposed, 0);
}
