//! What an operator's word does, and what it must not do.

use std::time::Duration;

use futures::future::join_all;
use xorcast_catalog::{Command, Config, Owner, QUERY_ID_PREFIX, Role, Submission};
use xorcast_model::{Keeper, NodeId, Object, ObjectId};

use crate::harness::*;
use crate::identity::{HOLDERS, VOTERS, output};

#[tokio::test(start_paused = true)]
async fn a_recovery_that_is_tried_while_most_voters_are_down_leaves_nothing() {
    for (boxes, wiped, late) in [(7, &VOTERS[..1], &VOTERS[1..]), (12, &VOTERS[..1], &VOTERS[1..]), (12, &[], &VOTERS)]
    {
        let mut cluster = Cluster::up(1, boxes, Config::new(1, 1)).await;
        cluster.crash(&cluster.nodes());
        wiped.iter().for_each(|node| cluster.disks[node].wipe());
        cluster.start(&Vec::from_iter(cluster.nodes().into_iter().filter(|node| !late.contains(node))));
        cluster.client().force_recovery(within(10)).await.unwrap_err();
        assert!(cluster.reason().contains("the log waits"), "{boxes} boxes: {}", cluster.reason());
        cluster.start(late);
        assert_eq!(cluster.tables().await.unwrap(), ["first"], "{boxes} boxes");
    }
}

/// The founders are empty boxes that no longer vote.
async fn with_two_founders_replaced_and_wiped(boxes: u16) -> Cluster {
    let mut cluster = Cluster::up(1, boxes, Config::new(1, 1)).await;
    for node in &VOTERS[..2] {
        cluster.crash(&[*node]);
        wait(40).await;
    }
    cluster.reimage(&VOTERS[..2], None);
    wait(15).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn boxes_that_are_cut_off_start_no_second_log() {
    let cluster = with_two_founders_replaced_and_wiped(8).await;
    cluster.network.partition(&VOTERS[..2]);
    wait(10).await;
    let cut_off = &cluster.running[&VOTERS[0]];
    let reason = cut_off.status().obstacle.unwrap().describe(&cluster.network.grid());
    cut_off.force_recovery(within(10)).await.unwrap_err();
    assert!(!reason.contains("recover"), "{reason}");
    cluster.network.partition(&[]);
    wait(20).await;
    assert_eq!(cluster.tables().await.unwrap(), ["first"]);
}

#[tokio::test(start_paused = true)]
async fn empty_founders_do_not_stand_in_for_the_voters_that_replaced_them() {
    let mut cluster = with_two_founders_replaced_and_wiped(12).await;
    let voters = Vec::from_iter(cluster.client().status().voters);
    cluster.crash(&cluster.nodes());
    cluster.start(&Vec::from_iter(cluster.nodes().into_iter().filter(|node| !voters.contains(node))));
    cluster.client().force_recovery(within(10)).await.unwrap_err();
    cluster.start(&voters);
    assert_eq!(cluster.tables().await.unwrap(), ["first"]);
}

#[tokio::test(start_paused = true)]
async fn a_founding_without_the_first_voters_can_be_repeated_with_them() {
    let mut cluster = Cluster::new(1, 12, Config::new(1, 1));
    cluster.start(&cluster.nodes()[3..]);
    let refusal = cluster.client().found(None, within(10)).await.unwrap_err().to_string();
    cluster.start(&VOTERS);
    cluster.client().found(None, within(10)).await.unwrap();
    cluster.write("first").await.unwrap();
    assert!(refusal.contains("n000, n001, n002"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn the_last_voter_goes_on_with_new_ones_after_the_others_are_revoked() {
    let mut cluster = Cluster::of_eight().await;
    cluster.commit("job", "first").await;
    cluster.revoke(&VOTERS[..2]);
    wait(10).await;
    let reason = cluster.reason();
    cluster.force().await;
    assert!(reason.contains("cluster recover"), "{reason}");
    assert_eq!(cluster.tables().await.unwrap(), ["first"]);
    cluster.assert_first_output_stands().await;
    assert_eq!(cluster.with_role(Role::Follower).len(), 2);
}

#[tokio::test(start_paused = true)]
async fn new_voters_are_named_only_by_an_election_that_is_won() {
    for after_ms in 0..40 {
        let mut cluster = Cluster::up(1, 8, Config::new(1, after_ms)).await;
        cluster.revoke(&VOTERS[..2]);
        wait(1).await;
        _ = tokio::time::timeout(Duration::from_millis(after_ms), cluster.client().force_recovery(within(10))).await;
        cluster.crash(&[NodeId(3), NodeId(4)]);
        wait(after_ms % 2 * 15).await;
        cluster.restart_at(200_000_000);
        cluster.force().await;
        assert_eq!(cluster.tables().await.unwrap(), ["first"], "after {after_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_former_voter_with_the_only_log_is_recovered_from() {
    let mut cluster = Cluster::up(3, 3, Config::new(1, 1)).await;
    let away = [6, 7, 8].map(NodeId);
    cluster.crash(&away);
    wait(40).await;
    let stand_in = NodeId(1);
    cluster.running[&cluster.leader()].lead().await.hand_over(stand_in).await;
    wait(2).await;
    assert_eq!(cluster.leader(), stand_in);
    cluster.start(&away);
    wait(20).await;
    let voters = Vec::from_iter(cluster.client().status().voters);
    assert!(!voters.contains(&stand_in));
    cluster.reimage(&voters, None);
    wait(10).await;
    let reason = cluster.reason();
    cluster.force().await;
    assert_eq!(cluster.tables().await.unwrap(), ["first"]);
    assert!(reason.contains("cluster recover"), "{reason}");
}

#[tokio::test(start_paused = true)]
async fn a_start_that_lacks_voters_says_so_and_can_be_forced() {
    let mut cluster = Cluster::up(1, 8, Config::new(2, 1)).await;
    cluster.crash(&cluster.nodes());
    cluster.start(&cluster.nodes()[2..]);
    wait(10).await;
    let reason = cluster.reason();
    assert!(reason.contains("n000, n001") && reason.contains("cluster recover"), "{reason}");
    cluster.force().await;
    assert_eq!(cluster.tables().await.unwrap(), ["first"]);
}

/// Nothing tells dead voters from ones that are cut off with a commit which a restarted voter has forgotten.
#[tokio::test(start_paused = true)]
async fn known_issue_with_s_voters_dead_one_more_restart_leaves_no_leader() {
    let mut cluster = Cluster::up(1, 8, Config::new(2, 1)).await;
    let followers = cluster.with_role(Role::Follower);
    cluster.crash(&followers[..3]);
    cluster.start(&followers[..1]);
    wait(120).await;
    assert!(cluster.tables().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_far_voter_counts_after_a_power_cut_though_its_leader_dies_before_admitting_it() {
    let mut cluster = Cluster::up(2, 6, Config::new(3, 1)).await;
    cluster.write("first").await.unwrap();
    for node in (7..12).map(NodeId) {
        cluster.revoke(&[node]);
        wait(40).await;
    }
    cluster.network.set_round_trip_between_segments(std::time::Duration::from_millis(300));
    let all = cluster.nodes();
    cluster.crash(&all);
    cluster.start(&all);
    while cluster.with_role(Role::Leader).is_empty() {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    let leader = cluster.leader();
    assert!(leader.0 < 6);
    cluster.crash(&[0, 1, 2].map(|step| NodeId((leader.0 + step) % 6)));
    wait(20).await;
    assert_eq!(cluster.tables().await.unwrap(), ["first"]);
}

/// Repair moves the output of "job" to these boxes, under this ID.
async fn move_output(cluster: &Cluster, id: u64, nodes: [u16; 2]) -> Object {
    let old = listed_output(cluster).await;
    let mut new = Object { id: ObjectId(id), ..old.clone() };
    new.placement.keepers = nodes.map(|node| Keeper { node: NodeId(node), shard: 0 }).into();
    let command = Command::ReplaceObject { owner: Owner::Output { job: "job".into() }, old, new: new.clone() };
    cluster.running[&cluster.leader()].lead().await.propose(command).await.unwrap();
    wait(1).await;
    new
}

async fn listed_output(cluster: &Cluster) -> Object {
    let job = cluster.client().job("job".into(), within(10)).await.unwrap().unwrap();
    job.output().unwrap().parts[0].object.clone()
}

#[tokio::test(start_paused = true)]
async fn a_recovery_from_old_disks_finds_an_output_where_repair_has_moved_it() {
    for id in [1, 2] {
        let mut cluster = Cluster::of_eight().await;
        cluster.commit("job", "first").await;
        let images = cluster.images();
        let moved = move_output(&cluster, id, [4, 5]).await;
        cluster.reimage(&VOTERS, Some(&images));
        cluster.revoke(&HOLDERS);
        wait(10).await;
        cluster.force().await;
        assert_eq!(listed_output(&cluster).await, moved);
    }
}

#[tokio::test(start_paused = true)]
async fn former_holders_do_not_hide_the_present_ones_whichever_hand_in_first() {
    for (id, late) in [(1, HOLDERS), (1, [4, 5].map(NodeId)), (2, HOLDERS)] {
        let mut cluster = Cluster::of_eight().await;
        cluster.commit("job", "first").await;
        let moved = move_output(&cluster, id, [4, 5]).await;
        cluster.crash(&late);
        cluster.reimage(&VOTERS, None);
        wait(1).await;
        cluster.force().await;
        cluster.start(&late);
        wait(5).await;
        let listed = listed_output(&cluster).await;
        assert!(
            listed.id == moved.id && moved.placement.keepers.iter().all(|it| listed.placement.keepers.contains(it))
        );
    }
}

/// Jobs "0", "1" and so on, with this much SQL each.
async fn with_long_jobs(jobs: usize, sql_bytes: usize) -> Cluster {
    let cluster = Cluster::of_eight().await;
    let lead = cluster.running[&cluster.leader()].lead().await;
    for id in (0..jobs).map(|it| it.to_string()) {
        let submission = Submission { id: id.clone(), sql: "-".repeat(sql_bytes), ..Submission::default() };
        lead.propose(Command::Submit(submission)).await.unwrap();
        let (output, stats) = (output(&id), Default::default());
        lead.propose(Command::Commit { job: id, attempt: 1, output, stats, unix_ms: 0, yardstick: None })
            .await
            .unwrap();
    }
    wait(60).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_recovered_log_serves_only_once_all_is_handed_in_however_long_that_takes() {
    for (jobs, sql_bytes, bits_per_second) in [(150, 30_000, 1_000_000), (40, 270_000, 200_000_000)] {
        let mut cluster = with_long_jobs(jobs, sql_bytes).await;
        cluster.crash(&VOTERS);
        VOTERS.iter().for_each(|node| cluster.disks[node].wipe());
        cluster.restart_at(bits_per_second);
        cluster.client().force_recovery(within(30)).await.unwrap();
        wait(15).await;
        let reason = cluster.reason();
        let lead = futures::future::select_all(VOTERS.map(|node| Box::pin(cluster.running[&node].lead()))).await.0;
        assert!(lead.state(|state| (0..jobs).all(|id| state.job(&id.to_string()).is_some())));
        assert!(bits_per_second > 1_000_000 || reason.contains("n006"), "{reason}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_box_that_returns_late_is_not_told_that_the_outputs_which_it_holds_are_unlisted() {
    let mut cluster = with_long_jobs(3, 10).await;
    cluster.crash(&HOLDERS);
    cluster.reimage(&VOTERS, None);
    wait(1).await;
    cluster.force().await;
    cluster.start(&HOLDERS);
    let asks = HOLDERS.map(|node| cluster.running[&node].unlisted(vec![ObjectId(1)], within(10)));
    assert_eq!(join_all(asks).await, [Ok(Vec::new()), Ok(Vec::new())]);
}

#[tokio::test(start_paused = true)]
async fn a_witness_with_a_torn_file_brings_back_no_forgotten_query() {
    let mut cluster = Cluster::of_eight().await;
    let id = format!("{QUERY_ID_PREFIX}{:032x}", 1);
    cluster.commit(&id, "first").await;
    cluster.disks[&HOLDERS[0]].mount().append("catalog/witness", "torn".into()).await.unwrap();
    cluster.disks[&HOLDERS[0]].mount().sync("catalog/witness").await.unwrap();
    cluster.crash(&HOLDERS[..1]);
    cluster.client().propose(Command::ForgetQueries { ids: vec![id.clone()] }, within(5)).await.unwrap();
    cluster.start(&HOLDERS[..1]);
    wait(10).await;
    assert_eq!(cluster.client().job(id, within(5)).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn witnesses_whose_disks_have_become_read_only_still_keep_an_id_from_being_used_again() {
    let mut cluster = Cluster::of_eight().await;
    cluster.commit("job", "first").await;
    HOLDERS.iter().for_each(|node| cluster.disks[node].set_read_only(true));
    cluster.reimage(&cluster.nodes()[..6], None);
    wait(1).await;
    cluster.force().await;
    assert_ne!(cluster.run("job", "second").await, Ok(output("second")));
    cluster.write("second").await.unwrap();
}
