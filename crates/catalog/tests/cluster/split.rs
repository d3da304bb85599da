//! A side of a split grid that keeps the log goes on taking input, for which it needs a box that does not vote.

use xorcast_catalog::{Command, Config, Result, Role, Stamp, Traits, input};
use xorcast_model::NodeId;

use crate::harness::*;

async fn with_a_table(segments: u16, boxes: u16, s: u16) -> Cluster {
    let cluster = Cluster::up(segments, boxes, Config::new(s, 1)).await;
    let (traits, by) = (Traits { is_lookup: true, ..Traits::default() }, Stamp::default());
    let create = input::Command::CreateTable { name: "lookup".into(), definition: "lookup".into(), traits, by };
    cluster.client().propose(create.into(), within(5)).await.unwrap();
    cluster
}

async fn send_input(cluster: &Cluster) -> Result<()> {
    let (table, files, by) = ("lookup".into(), Vec::new(), Stamp::default());
    let seen = cluster.client().position(within(5)).await?;
    let load = input::Command::LoadLookup { table, set_aside_rows: None, files, seen, by };
    cluster.client().propose(Command::Input(load), within(5)).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn half_of_a_grid_takes_input_all_through_its_change_of_voters() {
    for (boxes, s) in [(5, 2), (4, 2), (25, 12)] {
        let mut cluster = with_a_table(2, boxes, s).await;
        let lost = cluster.nodes().split_off(boxes.into());
        cluster.crash(&lost);
        for second in (0..120).step_by(5) {
            wait(5).await;
            assert_eq!(send_input(&cluster).await, Ok(()), "{boxes} boxes, after {second} s");
        }
        cluster.start(&lost);
        wait(600).await;
        let voters = cluster.client().status().voters;
        assert_eq!(voters.len(), usize::from(2 * s + 1));
        assert!(lost.iter().filter(|it| voters.contains(it)).count() >= s.into(), "{voters:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn known_issue_no_input_is_taken_for_20_s_after_the_last_witness_has_gone() {
    let mut cluster = with_a_table(1, 12, 2).await;
    cluster.crash(&Vec::from_iter((5..12).map(NodeId)));
    wait(10).await;
    assert!(send_input(&cluster).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_voter_gives_up_its_seat_when_the_last_witness_has_gone() {
    let mut cluster = with_a_table(1, 12, 2).await;
    let witnesses = Vec::from_iter((5..12).map(NodeId));
    cluster.crash(&witnesses);
    wait(120).await;
    send_input(&cluster).await.unwrap();
    assert_eq!(cluster.with_role(Role::Follower).len(), 3);
    cluster.start(&witnesses);
    wait(30).await;
    assert_eq!(cluster.client().status().voters.len(), 5);
}
