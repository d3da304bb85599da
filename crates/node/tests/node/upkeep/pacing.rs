//! What a survey takes of the leader's segment.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_new_leaders_survey_keeps_to_its_share_of_the_air() {
    const BITS_PER_SECOND: u64 = 2_000_000;
    let cluster = Cluster::on(Network::with_rate(Grid::uniform(1, 12), 0, BITS_PER_SECOND), 1).await;
    let object = cluster.put(Purpose::Input { window: WINDOW }).await;
    for name in 0..20_u64 {
        // Keepers lack them all, so the answers are as long as they can be.
        let id = |index: u64| xorcast_model::ObjectId((name * 1000 + index).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let objects = Vec::from_iter((0..1000).map(|index| Object { id: id(index), ..object.clone() }));
        let (node, segment, content) = (NodeId(0), SegmentId(0), Digest::of(&name.to_le_bytes()));
        let file = File { node, segment, name: name.to_string(), content, rows: 1, objects };
        let intake = Intake::Deliver(cluster.push_of(file).await);
        let command = input::Command::Intake { table: "t".into(), intake }.into();
        cluster.nodes[0].catalog.propose(command, Instant::now() + MINUTE).await.unwrap();
    }
    cluster.nodes[cluster.leader()].catalog.lead().await.step_down().await;
    let carried = || cluster.network.traffic(SegmentId(0)).by_class[Class::Repair];
    let before = carried();
    sleep(20 * SECOND).await;
    let air_s = (carried() - before) as f64 * 8.0 / BITS_PER_SECOND as f64;
    assert!((1.0..4.0).contains(&air_s), "{air_s} s of 20");
}
