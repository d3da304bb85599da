//! Every version of a lookup table comes to outlast the loss of its segment.

use tokio::time::{Instant, sleep};
use xorcast_catalog::{File, input};
use xorcast_model::{Grid, NodeId, Object, SegmentId};
use xorcast_net::sim::Network;
use xorcast_vault::{Purpose, margin};

use super::{Cluster, MINUTE, S, WINDOW};

async fn listed(cluster: &Cluster) -> Object {
    let versions = cluster.nodes[0].catalog.lookup_versions("m".into(), Instant::now() + MINUTE).await;
    versions.unwrap().pop_last().unwrap().1.files.remove(0).objects.remove(0)
}

/// As release 0.4.0 did.
async fn load_on_one_segment(cluster: &Cluster) -> Object {
    let object = cluster.put(Purpose::Input { window: WINDOW }).await;
    let (node, segment) = (NodeId(0), SegmentId(0));
    let file = File { node, segment, name: "m".into(), content: object.digest, rows: 1, objects: vec![object.clone()] };
    cluster.nodes[0].create_table("test", "m lookup".into()).await.unwrap();
    let load = input::Command::LoadLookup {
        table: "m".into(),
        set_aside_rows: None,
        files: vec![file],
        seen: cluster.position().await,
        by: Default::default(),
    };
    cluster.nodes[0].catalog.propose(load.into(), Instant::now() + MINUTE).await.unwrap();
    object
}

#[tokio::test(start_paused = true)]
async fn small_segments_can_read_a_version_that_a_large_one_loaded() {
    let mut grid = Grid::uniform(2, 10);
    grid.members.retain(|node, _| node.0 < 14);
    let cluster = Cluster::on(Network::new(grid, 0), 1).await;
    assert!(load_on_one_segment(&cluster).await.placement.k > 4);
    sleep(2 * MINUTE).await;
    let new = cluster.nodes[0].vault.put_lookup(super::chunks(), WINDOW, None).await.unwrap();
    assert_eq!([listed(&cluster).await, new].map(|object| margin(&object, |node| node.0 < 10)), [2, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_version_that_lies_on_one_segment_gets_far_shards_and_keeps_them() {
    let cluster = Cluster::of(3, 5, S).await;
    assert!(margin(&load_on_one_segment(&cluster).await, |node| node.0 < 5) < 0);
    sleep(2 * MINUTE).await;
    let spread = listed(&cluster).await;
    assert_eq!(margin(&spread, |node| node.0 < 5), 2);

    let far = spread.placement.keepers.last().unwrap().node;
    cluster.kill(far.0.into());
    sleep(5 * MINUTE).await;
    assert_eq!(listed(&cluster).await, spread, "a short outage moves nothing");
    sleep(15 * MINUTE).await;
    let repaired = listed(&cluster).await;
    assert_eq!(margin(&repaired, |node| node.0 < 5 || node == far), 2);

    (0..5).for_each(|node| cluster.kill(node));
    let reader = &cluster.nodes[if far.0 == 5 { 6 } else { 5 }];
    assert_eq!(reader.vault.fetch_all(xorcast_net::Class::Repair, &repaired).await.unwrap(), super::chunks());
}
