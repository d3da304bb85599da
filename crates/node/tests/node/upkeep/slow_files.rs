//! Files whose first objects wait long for the log to list them.

use tokio::time::sleep;
use xorcast_catalog::{Delivery, Source};
use xorcast_model::{Grid, ObjectId};
use xorcast_net::sim::Network;
use xorcast_node::api::{Acknowledged, SetRetention};
use xorcast_node::{Digests, ErrorKind, Result};

use super::{Cluster, MINUTE, SECOND, WINDOW};

async fn thin_cluster() -> Cluster {
    Cluster::on(Network::with_rate(Grid::uniform(1, 5), 0, 2_000_000), 2).await
}

/// It takes over a minute.
async fn ingest_large_file(cluster: &Cluster) -> Result<Acknowledged> {
    let rows = Vec::from_iter((0..1_600_000).map(|i| (i % 1000, i.into())));
    crate::ingest(&cluster.nodes[0], WINDOW, "a", &rows).await
}

async fn lose_first_object(cluster: &Cluster, nodes: std::ops::Range<usize>) -> ObjectId {
    let id = loop {
        let mut ids = cluster.nodes[0].vault.packs().into_iter().map(|pack| pack.id);
        match ids.find(|&id| cluster.nodes.iter().all(|node| node.vault.has(id))) {
            Some(id) => break id,
            None => sleep(SECOND).await,
        }
    };
    for node in nodes {
        let pack = cluster.disks[node].files().into_iter().find(|it| it.name.contains(&format!("{:016x}", id.0)));
        cluster.disks[node].mount().remove(&pack.unwrap().name).await.unwrap();
        assert!(!cluster.nodes[node].vault.scrub(id).await);
    }
    id
}

#[tokio::test(start_paused = true)]
async fn frequent_sweeps_spare_a_file_that_is_still_being_stored() {
    let cluster = thin_cluster().await;
    cluster.nodes[0].create_table("test", "brief 5".into()).await.unwrap();
    cluster.nodes[0].set_retention("test", SetRetention { table: "brief".into(), retention_s: 10 }).await.unwrap();
    sleep(2 * MINUTE).await;
    assert!(ingest_large_file(&cluster).await.unwrap().is_new);
}

#[tokio::test(start_paused = true)]
async fn packs_that_are_lost_meanwhile_are_made_up_for_before_the_acknowledgement() {
    let cluster = thin_cluster().await;
    let (outcome, id) = tokio::join!(ingest_large_file(&cluster), lose_first_object(&cluster, 1..3));
    assert!(outcome.unwrap().is_new);
    assert!(cluster.nodes.iter().all(|node| node.vault.has(id)));
}

#[tokio::test(start_paused = true)]
async fn a_file_that_has_lost_an_object_is_not_acknowledged_and_can_be_sent_again() {
    let cluster = thin_cluster().await;
    let (outcome, _) = tokio::join!(ingest_large_file(&cluster), lose_first_object(&cluster, 0..5));
    assert_eq!(outcome.unwrap_err().kind, ErrorKind::Unavailable);
    assert!(ingest_large_file(&cluster).await.unwrap().is_new);
    assert_eq!(cluster.redundancy().await.exposed, 0);
}

/// A second push may reuse the objects that it found listed, and be paused until those have moved and been swept.
#[tokio::test(start_paused = true)]
async fn objects_that_were_swept_do_not_take_the_place_of_a_file_that_is_only_short() {
    let cluster = Cluster::start().await;
    crate::ingest(&cluster.nodes[0], WINDOW, "a", &[(1, 1)]).await.unwrap();
    let node = cluster.nodes[0].clone();
    let source = || Source::new(node.link.id(), Source::INGEST);
    let listed = async || node.catalog.file("t".into(), WINDOW, source(), "a".into(), node.catalog.deadline()).await;
    let mut file = listed().await.unwrap().unwrap();
    let kept = file.objects[0].id;
    file.objects[0].id.0 += 1;
    let delivery = Delivery { sha256: Digests::of(&b"1,1\n"[..]).unwrap().sha256, ..cluster.push_of(file).await };
    for keeper in [1, 2] {
        let pack = cluster.disks[keeper].files().into_iter().find(|it| it.name.contains(&format!("{:016x}", kept.0)));
        cluster.disks[keeper].mount().remove(&pack.unwrap().name).await.unwrap();
    }
    let table = node.ingester().table_info("t".into()).await.unwrap();
    let error = node.ingester().list(&table, delivery).await.unwrap_err();
    assert_eq!(listed().await.unwrap().unwrap().objects[0].id, kept, "{error}");
    assert!(error.to_string().contains("send it again"), "{error}");
}
