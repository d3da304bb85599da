//! Entries and snapshots that take long to send.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, select_all};
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Catalog, Command, Config, Role, Submission};
use xorcast_model::NodeId;

use crate::collector;
use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn a_long_entry_crosses_a_thin_link_within_the_usual_deadline_and_changes_no_voter() {
    let cluster = Cluster::with_rate(1, 8, Config::new(2, 1), 1_000_000).founded().await;
    let (voters, lead) = (cluster.client().status().voters, cluster.running[&cluster.leader()].lead().await);
    cluster.client().propose(set("long", 2 << 20), cluster.client().deadline()).await.unwrap();
    cluster.client().propose(create_table("second"), within(60)).await.unwrap();
    wait(60).await;
    assert_eq!(cluster.client().status().voters, voters);
    assert!(futures::FutureExt::now_or_never(lead.lost()).is_none());
}

#[tokio::test(start_paused = true)]
async fn a_log_that_ends_in_a_long_entry_starts_on_a_thin_link() {
    let mut cluster = Cluster::up(1, 5, Config::new(2, 1)).await;
    let lead = cluster.running[&cluster.leader()].lead().await;
    cluster.crash(&cluster.with_role(Role::Follower));
    lead.propose(set("long", 1 << 20)).await.unwrap_err();
    cluster.restart_at(1_000_000);
    cluster.client().propose(create_table("second"), within(120)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn long_proposals_that_were_given_up_do_not_pile_up_in_the_log() {
    let cluster = Cluster::with_rate(1, 6, Config::new(2, 1), 1_000_000).founded().await;
    let leader = &cluster.running[&cluster.leader()];
    let impatient = |name| tokio::time::timeout_at(within(5), leader.propose(set(name, 500_000), within(5)));
    join_all((0..20).map(impatient)).await;
    cluster.client().propose(create_table("second"), within(60)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn short_proposals_that_were_given_up_do_not_pile_up_in_the_log() {
    for (segments, s) in [(1, 2), (5, 12)] {
        let cluster = Cluster::with_rate(segments, 6, Config::new(s, 1), 2_000_000).founded().await;
        let leader = &cluster.running[&cluster.leader()];
        let impatient = |name| tokio::time::timeout_at(within(2), leader.propose(set(name, 3_000), within(2)));
        join_all((0..1_000).map(impatient)).await;
        cluster.client().propose(create_table("second"), within(10)).await.unwrap();
    }
}

/// Each goes to 24 voters, so together they would fill the leader's segment for as long as they keep coming.
#[tokio::test(start_paused = true)]
async fn a_crowd_of_proposers_leaves_the_leader_its_lead_and_half_of_its_segment() {
    let cluster = Cluster::with_rate(25, 2, Config::new(12, 1), 20_000_000).founded().await;
    wait(30).await;
    let (lead, segment) = (cluster.running[&cluster.leader()].lead().await, cluster.segment_of_leader());
    let (until, before) = (within(20), cluster.network.traffic(segment));
    let insist = async |(name, catalog): (u32, &Catalog)| {
        let mut made = 0;
        while Instant::now() < until {
            made += u32::from(catalog.propose(set(format!("{name}.{made}"), 1_200), until).await.is_ok());
        }
        made
    };
    let made: u32 = join_all((0..640).zip(cluster.running.values().cycle()).map(insist)).await.into_iter().sum();
    let bytes = cluster.network.traffic(segment).bytes - before.bytes;
    assert!(lead.lost().now_or_never().is_none());
    assert!(bytes < 20 * 20_000_000 / 8 / 2 && made > 500, "{made} took {bytes} bytes");
}

/// The snapshot takes over a minute to send.
async fn with_a_large_snapshot_on_a_thin_link() -> Cluster {
    let mut cluster = Cluster::up(1, 6, Config { compaction_entries: 2, ..Config::new(1, 1) }).await;
    for name in 0..10 {
        cluster.client().propose(set(name, 1 << 20), within(10)).await.unwrap();
    }
    wait(5).await;
    cluster.restart_at(1_000_000);
    cluster.client().propose(create_table("second"), within(60)).await.unwrap();
    wait(15).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_dead_voter_is_replaced_however_long_the_snapshot_takes() {
    let mut cluster = with_a_large_snapshot_on_a_thin_link().await;
    let dead = cluster.with_role(Role::Follower)[0];
    cluster.crash(&[dead]);
    wait(180).await;
    assert!(!cluster.client().status().voters.contains(&dead));
}

#[tokio::test(start_paused = true)]
async fn a_spare_whose_snapshot_takes_over_a_minute_carries_the_log_when_a_second_voter_dies() {
    let mut cluster = with_a_large_snapshot_on_a_thin_link().await;
    let (leader, dead) = (cluster.leader(), cluster.with_role(Role::Follower)[0]);
    assert!(cluster.file_bytes(leader, "catalog/snapshot") > 60 * 1_000_000 / 8);
    cluster.crash(&[dead]);
    wait(180).await;
    cluster.crash(&[leader]);
    cluster.client().propose(create_table("third"), within(30)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_wiped_voter_resumes_its_snapshot_after_a_break_and_keeps_its_place() {
    let mut cluster = with_a_large_snapshot_on_a_thin_link().await;
    let wiped = cluster.with_role(Role::Follower)[0];
    cluster.reimage(&[wiped], None);
    wait(50).await;
    cluster.network.cut(wiped);
    wait(12).await;
    cluster.network.heal(wiped);
    wait(70).await;
    assert_eq!(cluster.running[&wiped].status().role, Role::Follower);
}

#[tokio::test(start_paused = true)]
async fn a_few_long_entries_are_compacted_like_many_short_ones() {
    let cluster = Cluster::up(1, 4, Config::new(1, 1)).await;
    for _ in 0..80 {
        // All but the first are refused, so the state stays small.
        _ = cluster.client().propose(set("long", 1 << 20), within(10)).await;
    }
    wait(2).await;
    assert!(cluster.file_bytes(NodeId(0), "catalog/log") < 32 << 20);
}

#[tokio::test(start_paused = true)]
async fn one_of_many_boxes_that_ask_for_a_long_input_gets_it_soon() {
    let cluster = Cluster::with_rate(3, 8, Config::new(1, 1), 2_000_000).founded().await;
    let (grid, lead) = (cluster.network.grid(), cluster.running[&cluster.leader()].lead().await);
    lead.propose(collector::create_readings()).await.unwrap();
    let files = grid.nodes().flat_map(|node| (0..120).map(move |minute| (node, minute)));
    join_all(files.map(|(node, minute)| lead.propose(collector::deliver(&grid, node, minute)))).await;
    let (tables, windows) = ([collector::TABLE.into()].into(), (0..120).map(collector::window_of).collect());
    let submission = Submission { id: "job".into(), tables, windows, provisional: true, ..Submission::default() };
    lead.propose(Command::Submit(submission)).await.unwrap();
    // As a client does when the first box is slow.
    let ask = |(catalog, turn): (&Catalog, u32)| {
        let (catalog, delay) = (catalog.clone(), sleep(Duration::from_millis(200) * turn));
        delay.then(async move |()| catalog.pinned_input("job".into(), within(60)).await).boxed()
    };
    wait(30).await;
    let far = cluster.running.iter().filter(|it| grid.segment_of(*it.0) != Some(cluster.segment_of_leader()));
    let began = Instant::now();
    let (input, ..) = select_all(far.map(|it| it.1).rev().zip(0..16).map(ask)).await;
    assert_eq!(input.unwrap().unwrap().files[collector::TABLE].len(), 24 * 120);
    assert!(began.elapsed() < Duration::from_secs(4), "{:?}", began.elapsed());
}
