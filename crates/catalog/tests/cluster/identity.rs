//! One job ID has one output, however many disks are old or empty.

use std::collections::BTreeMap;

use xorcast_catalog::{
    Applied, Command, Config, Error, LogIdentity, Obstacle, QUERY_ID_PREFIX, Refusal, Role, Stamp, Submission, Traits,
    check_data_folder, input,
};
use xorcast_model::{Cell, Design, Digest, Grid, Keeper, NodeId, Object, ObjectId, Output, OutputPart, Placement};
use xorcast_store::DiskImage;

use crate::harness::*;

pub const VOTERS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
pub const HOLDERS: [NodeId; 2] = [NodeId(6), NodeId(7)];

pub fn output(content: &str) -> Output {
    let keepers = HOLDERS.map(|node| Keeper { node, shard: 0 }).into();
    let cell = Cell { members: HOLDERS.into(), design: Design::Subsets { r: 2 } };
    let placement = Placement { cell, first_slot: 0, k: 1, shards: 1, keepers };
    let object = Object {
        id: ObjectId(1),
        digest: Digest::of(content.as_bytes()),
        chunks: 1,
        bytes: 1,
        placement,
        excerpt: None,
    };
    Output { parts: vec![OutputPart { object, bytes: 1 }] }
}

impl Cluster {
    /// Three voters, and five more boxes.
    pub async fn of_eight() -> Self {
        Self::up(1, 8, Config::new(1, 1)).await
    }

    pub fn images(&self) -> BTreeMap<NodeId, DiskImage> {
        self.disks.iter().map(|(&node, disk)| (node, disk.snapshot())).collect()
    }

    /// They come back empty, unless there are `images`.
    pub fn reimage(&mut self, nodes: &[NodeId], images: Option<&BTreeMap<NodeId, DiskImage>>) {
        self.crash(nodes);
        for node in nodes {
            images.map_or_else(|| self.disks[node].wipe(), |images| self.disks[node].roll_back(&images[node]));
        }
        self.start(nodes);
    }

    /// Runs the job as a leader would, and gives the output that its ID then has.
    pub async fn run(&self, id: &str, content: &str) -> Result<Output, Error> {
        let submission = Submission { id: id.into(), sql: "SELECT 1".into(), ..Submission::default() };
        self.client().propose(Command::Submit(submission), within(10)).await?;
        let lead = self.running[&self.leader()].lead().await;
        lead.have_witnessed(id).await?;
        let (job, output, stats) = (id.into(), output(content), Default::default());
        let applied =
            lead.propose(Command::Commit { job, attempt: 1, output, stats, unix_ms: 0, yardstick: None }).await?;
        Ok(applied.into_job().unwrap().output().unwrap().clone())
    }

    pub async fn commit(&self, id: &str, content: &str) {
        assert_eq!(self.run(id, content).await, Ok(output(content)));
        wait(1).await;
    }

    /// Nothing is answered, and every box gives the same reason.
    pub async fn obstacle(&self) -> Obstacle {
        assert!(matches!(self.run("job", "second").await, Err(Error::Unavailable(_))));
        assert!(self.tables().await.is_err());
        let obstacle = self.client().status().obstacle.expect("it says why");
        self.running.values().for_each(|it| assert_eq!(it.status().obstacle.as_ref(), Some(&obstacle)));
        obstacle
    }

    pub async fn force(&self) {
        self.client().force_recovery(within(10)).await.unwrap();
    }

    pub async fn assert_first_output_stands(&self) {
        assert_eq!(self.run("job", "second").await, Ok(output("first")));
        self.commit("another", "another").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_is_founded_only_on_request_by_three_quarters_of_the_boxes_and_once() {
    let mut cluster = Cluster::new(1, 8, Config::new(1, 1));
    cluster.start(&cluster.nodes()[1..6]);
    assert!(cluster.client().found(None, within(5)).await.unwrap_err().to_string().contains("6 of the 8"));
    cluster.start(&cluster.nodes()[6..]);
    assert_eq!(cluster.obstacle().await, Obstacle::NotFounded);

    let [a, b] = [3, 4].map(|node| cluster.running[&NodeId(node)].found(Some(7), within(10)));
    assert_eq!(tokio::join!(a, b), (Ok(()), Ok(())), "one request, sent to two boxes");
    assert_eq!(cluster.write("first").await, Ok(Applied::Changed));
    assert!(matches!(cluster.client().found(Some(8), within(10)).await, Err(Error::Refused(_))));
}

#[tokio::test(start_paused = true)]
async fn a_founder_that_dies_at_any_moment_leaves_one_log() {
    for after_ms in 0..40 {
        let mut cluster = Cluster::new(1, 8, Config::new(1, after_ms));
        cluster.start(&cluster.nodes());
        wait(1).await;
        let founding = cluster.client().found(None, within(10));
        _ = tokio::time::timeout(std::time::Duration::from_millis(after_ms), founding).await;
        cluster.crash(&VOTERS[2..]);
        _ = cluster.client().found(None, within(10)).await;
        cluster.start(&VOTERS[2..]);
        assert_eq!(cluster.write("first").await, Ok(Applied::Changed), "after {after_ms} ms");
        wait(3).await;
        assert_eq!(cluster.with_role(Role::Follower).len(), 2, "after {after_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_witness_of_an_unknown_recovery_halts_the_one_under_way() {
    let mut cluster = Cluster::of_eight().await;
    for _ in 0..2 {
        cluster.reimage(&VOTERS, None);
        wait(1).await;
        cluster.force().await;
        cluster.write("first").await.unwrap();
    }
    cluster.commit("job", "first").await;
    cluster.crash(&HOLDERS);
    cluster.reimage(&cluster.nodes()[..6], None);
    wait(1).await;
    // A slow disk keeps the recovery waiting until the holders are back.
    cluster.disks[&NodeId(5)].set_sync_latency(std::time::Duration::from_secs(5));
    cluster.force().await;
    cluster.start(&HOLDERS);
    assert!(matches!(cluster.obstacle().await, Obstacle::Halted { .. }));
    cluster.force().await;
    wait(10).await;
    cluster.assert_first_output_stands().await;
}

#[tokio::test(start_paused = true)]
async fn wiped_boxes_form_no_log_and_a_forced_one_takes_back_the_results() {
    let mut cluster = Cluster::of_eight().await;
    cluster.commit("job", "first").await;
    cluster.crash(&HOLDERS);
    cluster.reimage(&cluster.nodes()[..6], None);
    assert_eq!(cluster.obstacle().await, Obstacle::NotFounded);
    cluster.start(&HOLDERS);
    assert_eq!(cluster.obstacle().await, Obstacle::Forgotten { witnesses: HOLDERS.into() });
    assert!(matches!(cluster.client().found(None, within(10)).await, Err(Error::Refused(_))));
    cluster.force().await;
    cluster.assert_first_output_stands().await;
}

#[tokio::test(start_paused = true)]
async fn one_voter_that_returns_to_wiped_ones_is_recovered_from_with_its_whole_log() {
    let mut cluster = Cluster::of_eight().await;
    cluster.commit("job", "first").await;
    cluster.crash(&[VOTERS[0], HOLDERS[0]]);
    cluster.reimage(&Vec::from_iter(cluster.running.keys().copied()), None);
    assert_eq!(cluster.obstacle().await, Obstacle::NotFounded);
    cluster.start(&[VOTERS[0], HOLDERS[0]]);
    assert_eq!(cluster.obstacle().await, Obstacle::TooFewLogs { logs: 1, voters: 3 });
    cluster.force().await;
    assert_eq!(cluster.tables().await.unwrap(), ["first"]);
    cluster.assert_first_output_stands().await;
}

#[tokio::test(start_paused = true)]
async fn voters_that_all_have_old_disks_wait_for_an_operator() {
    for (boxes, s, voters) in [(8, 1, 3), (2, 0, 1)] {
        let mut cluster = Cluster::up(1, boxes, Config::new(s, 1)).await;
        let images = cluster.images();
        cluster.write("second").await.unwrap();
        wait(3).await;
        cluster.reimage(&VOTERS[..voters], Some(&images));
        let witnesses = cluster.nodes()[voters..].iter().copied().collect();
        assert_eq!(cluster.obstacle().await, Obstacle::Forgotten { witnesses });
        cluster.force().await;
        cluster.crash(&cluster.nodes());
        cluster.start(&cluster.nodes());
        assert_eq!(cluster.tables().await.unwrap(), ["first"], "what was given up no longer counts");
    }
}

#[tokio::test(start_paused = true)]
async fn what_was_acknowledged_a_moment_before_a_power_cut_is_witnessed() {
    for (origin, full_disk) in [(7, None), (0, None), (7, Some(7)), (0, Some(3))] {
        let mut cluster = Cluster::of_eight().await;
        wait(5).await;
        let images = cluster.images();
        full_disk.inspect(|&node| cluster.disks[&NodeId(node)].set_capacity(Some(0)));
        cluster.running[&NodeId(origin)].propose(create_table("second"), within(10)).await.unwrap();
        cluster.crash(&cluster.nodes());
        cluster.start(&cluster.nodes()[3..]);
        cluster.reimage(&VOTERS, Some(&images));
        assert!(matches!(cluster.obstacle().await, Obstacle::Forgotten { .. }), "through box {origin}");
    }
}

#[tokio::test(start_paused = true)]
async fn with_only_the_voters_left_input_is_not_acknowledged_but_other_changes_are() {
    let mut cluster = Cluster::of_eight().await;
    cluster.crash(&cluster.nodes()[3..]);
    let (table, by) = (|| String::from("lookup"), Stamp::default);
    let create = input::Command::CreateTable {
        name: table(),
        definition: table(),
        traits: Traits { is_lookup: true, ..Traits::default() },
        by: by(),
    };
    cluster.client().propose(create.into(), within(5)).await.unwrap();
    let seen = cluster.client().position(within(5)).await.unwrap();
    let load = Command::Input(input::Command::LoadLookup {
        table: table(),
        set_aside_rows: None,
        files: Vec::new(),
        seen,
        by: by(),
    });
    assert!(matches!(cluster.client().propose(load.clone(), within(5)).await, Err(Error::Unavailable(_))));
    cluster.start(&HOLDERS[..1]);
    cluster.client().propose(load, within(5)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn old_disks_write_nothing_so_the_one_sound_voter_leads_when_it_returns() {
    let mut cluster = Cluster::up(1, 12, Config::new(2, 1)).await;
    let images = cluster.images();
    cluster.commit("job", "first").await;
    cluster.crash(&[NodeId(4)]);
    cluster.reimage(&cluster.nodes()[..4], Some(&images));
    assert!(matches!(cluster.obstacle().await, Obstacle::Forgotten { .. }));
    cluster.start(&[NodeId(4)]);
    cluster.assert_first_output_stands().await;
}

#[tokio::test(start_paused = true)]
async fn a_start_waits_for_three_quarters_of_all_boxes() {
    let mut cluster = Cluster::of_eight().await;
    cluster.crash(&cluster.nodes());
    cluster.start(&cluster.nodes()[..5]);
    assert_eq!(cluster.obstacle().await, Obstacle::TooFewBoxes { heard: 5, needed: 6 });
    cluster.start(&cluster.nodes()[5..6]);
    assert_eq!(cluster.tables().await.unwrap(), ["first"]);
}

#[tokio::test(start_paused = true)]
async fn a_late_witness_halts_a_log_that_has_grown_past_its_entry() {
    let mut cluster = Cluster::up(1, 8, Config { compaction_entries: 2, ..Config::new(1, 1) }).await;
    let images = cluster.images();
    cluster.commit("job", "first").await;
    cluster.crash(&HOLDERS);
    cluster.reimage(&cluster.nodes()[..6], Some(&images));
    for name in 0..20 {
        cluster.write(&name.to_string()).await.unwrap();
    }
    cluster.start(&HOLDERS[..1]);
    wait(2).await;
    assert_eq!(cluster.obstacle().await, Obstacle::Halted { witness: HOLDERS[0] });
    cluster.crash(&cluster.nodes());
    cluster.start(&cluster.nodes()[..6]);
    assert_eq!(cluster.obstacle().await, Obstacle::Halted { witness: HOLDERS[0] }, "even once the witness has gone");

    cluster.force().await;
    cluster.start(&HOLDERS);
    wait(2).await;
    assert_eq!(cluster.tables().await.unwrap().len(), 21);
    cluster.assert_first_output_stands().await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_has_forgotten_its_term_is_not_given_it_back_by_a_late_voter() {
    for seed in 0..20 {
        let mut cluster = Cluster::up(1, 12, Config::new(2, seed)).await;
        let images = cluster.images();
        cluster.crash(&cluster.nodes());
        cluster.start(&cluster.nodes());
        cluster.commit("job", "first").await;
        let late = [&cluster.with_role(Role::Follower)[..1], &HOLDERS].concat();
        cluster.crash(&late);
        cluster.reimage(&Vec::from_iter(cluster.running.keys().copied()), Some(&images));
        for name in 0..20 {
            cluster.write(&name.to_string()).await.unwrap();
        }
        cluster.start(&late);
        wait(2).await;
        assert!(matches!(cluster.obstacle().await, Obstacle::Halted { .. }), "seed {seed}");
        cluster.force().await;
        cluster.assert_first_output_stands().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_of_the_log_that_was_given_up_never_brings_it_back() {
    let mut cluster = Cluster::up(1, 8, Config { compaction_entries: 2, ..Config::new(1, 1) }).await;
    for name in 0..20 {
        cluster.write(&name.to_string()).await.unwrap();
    }
    cluster.crash(&VOTERS[..1]);
    cluster.reimage(&VOTERS[1..], None);
    wait(1).await;
    cluster.force().await;
    cluster.write("new").await.unwrap();
    cluster.start(&VOTERS[..1]);
    wait(5).await;
    assert_eq!(cluster.running[&VOTERS[0]].status().role, Role::Follower);
    let follower = cluster.with_role(Role::Follower)[1];
    cluster.crash(&[follower]);
    cluster.write("newer").await.unwrap();
    cluster.running[&cluster.leader()].lead().await.step_down().await;
    wait(1).await;
    assert_eq!(cluster.leader(), VOTERS[0]);
    assert_eq!(cluster.tables().await.unwrap(), ["new", "newer"]);
}

#[tokio::test(start_paused = true)]
async fn the_id_of_a_job_whose_holders_are_lost_too_is_not_used_again() {
    let mut cluster = Cluster::of_eight().await;
    cluster.commit("job", "first").await;
    cluster.reimage(&[&VOTERS[..], &HOLDERS].concat(), None);
    wait(1).await;
    cluster.force().await;
    assert_eq!(cluster.run("job", "second").await, Err(Refusal::JobIdTaken("job".into()).into()));
}

/// "job" and then so many more commit. All voters and all holders are wiped, and recovery is forced.
async fn after_losing_all(more: usize, prefix: &str) -> Cluster {
    let mut cluster = Cluster::of_eight().await;
    cluster.commit("job", "first").await;
    for number in 0..more {
        cluster.run(&format!("{prefix}{number:032x}"), "other").await.unwrap();
    }
    cluster.crash(&cluster.nodes());
    cluster.start(&cluster.nodes());
    cluster.reimage(&[&VOTERS[..], &HOLDERS].concat(), None);
    wait(1).await;
    cluster.force().await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn queries_do_not_make_the_witnesses_forget_a_job() {
    let cluster = after_losing_all(1_000, QUERY_ID_PREFIX).await;
    assert_eq!(cluster.run("job", "second").await, Err(Refusal::JobIdTaken("job".into()).into()));
}

#[tokio::test(start_paused = true)]
async fn an_old_id_is_not_used_again_although_the_voters_and_its_holders_are_all_wiped() {
    let cluster = after_losing_all(2_500, "job ").await;
    for id in ["job".to_owned(), format!("job {:032x}", 1_200), format!("job {:032x}", 2_499)] {
        assert_eq!(cluster.run(&id, "second").await, Err(Refusal::JobIdTaken(id).into()));
    }
}

#[tokio::test(start_paused = true)]
async fn an_id_is_used_again_while_every_box_that_answers_has_an_old_disk() {
    let mut cluster = Cluster::of_eight().await;
    let images = cluster.images();
    cluster.commit("job", "first").await;
    cluster.crash(&HOLDERS);
    cluster.reimage(&cluster.nodes()[..6], Some(&images));
    assert_eq!(cluster.run("job", "second").await, Ok(output("second")));
}

/// Nothing tells this from a long power cut.
#[tokio::test(start_paused = true)]
async fn known_issue_an_id_gets_a_second_output_if_every_box_returns_with_an_old_disk() {
    let mut cluster = Cluster::of_eight().await;
    let images = cluster.images();
    cluster.commit("job", "first").await;
    cluster.reimage(&cluster.nodes(), Some(&images));
    assert_eq!(cluster.client().ids_unknown_until(within(10)).await, Ok(None));
    assert_eq!(cluster.run("job", "second").await, Ok(output("second")));
}

#[tokio::test(start_paused = true)]
async fn a_quarter_of_the_boxes_are_too_few_witnesses_since_their_commit_could_be_forgotten_unnoticed() {
    let mut cluster = Cluster::up(1, 16, Config::new(1, 1)).await;
    let (images, nodes) = (cluster.images(), cluster.nodes());
    cluster.crash(&nodes[4..]);
    let lead = cluster.running[&cluster.leader()].lead().await;
    lead.propose(Command::Submit(Submission { id: "job".into(), ..Submission::default() })).await.unwrap();
    lead.have_witnessed("job").await.unwrap_err();
    let (job, stats) = ("job".into(), Default::default());
    let commit = Command::Commit { job, attempt: 1, output: output("first"), stats, unix_ms: 0, yardstick: None };
    lead.propose(commit).await.unwrap();
    cluster.crash(&nodes[3..4]);
    cluster.reimage(&VOTERS, Some(&images));
    cluster.start(&nodes[4..]);
    assert_eq!(cluster.run("job", "second").await, Ok(output("second")));
}

#[tokio::test(start_paused = true)]
async fn most_segments_commit_with_few_boxes_and_no_start_goes_on_without_them() {
    let mut grid = Grid::uniform(3, 25);
    grid.members.retain(|node, _| node.0 < 25 || node.0 % 25 < 4);
    let mut cluster = Cluster::on(grid, Config::new(1, 1), 200_000_000).founded().await;
    let (images, voters) = (cluster.images(), Vec::from_iter(cluster.client().status().voters));
    let (large, small): (Vec<_>, Vec<_>) = cluster.nodes().into_iter().partition(|it| it.0 < 25);
    cluster.crash(&large);
    wait(2).await;
    cluster.commit("job", "first").await;

    // Over three quarters of the boxes and every voter are up, and none of them has heard of the job.
    cluster.crash(&small);
    cluster.start(&large);
    cluster.reimage(&voters, Some(&images));
    assert_eq!(cluster.obstacle().await, Obstacle::TooFewBoxes { heard: 27, needed: 28 });
    cluster.start(&Vec::from_iter(small.into_iter().filter(|it| !voters.contains(it))));
    wait(5).await;
    assert!(matches!(cluster.obstacle().await, Obstacle::Forgotten { .. }));
}

#[tokio::test(start_paused = true)]
async fn holders_hear_of_a_commit_at_once_even_if_its_proposer_has_gone() {
    let mut cluster = Cluster::of_eight().await;
    wait(5).await;
    let mut lead = cluster.running[&cluster.leader()].lead().await;
    let has_committed = async {
        while lead.state(|state| state.job("job").is_none_or(|job| job.is_running())) {
            lead.changed().await;
        }
    };
    tokio::select! { biased;
        () = has_committed => {}
        _ = cluster.run("job", "first") => panic!("the state changes before the proposer is told"),
    }
    tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    cluster.reimage(&VOTERS, None);
    wait(1).await;
    cluster.force().await;
    cluster.assert_first_output_stands().await;
}

#[tokio::test(start_paused = true)]
async fn holders_learn_the_jobs_of_outputs_that_they_were_not_told_of() {
    let mut cluster = Cluster::of_eight().await;
    cluster.commit("job", "first").await;
    cluster.reimage(&HOLDERS, None);
    wait(40).await;
    cluster.reimage(&cluster.nodes()[..6], None);
    wait(1).await;
    cluster.force().await;
    cluster.assert_first_output_stands().await;
}

#[tokio::test(start_paused = true)]
async fn a_box_of_another_cluster_takes_no_part_and_a_data_folder_serves_only_its_own() {
    let mut cluster = Cluster::of_eight().await;
    let (own, other) = (cluster.config.identity, LogIdentity([1; 8]));
    let disk = cluster.disks[&HOLDERS[0]].clone();
    cluster.crash(&HOLDERS[..1]);
    check_data_folder(&*disk.mount(), own).await.unwrap();
    assert!(check_data_folder(&*disk.mount(), other).await.unwrap_err().to_string().contains("0101010101010101"));

    cluster.config.identity = other;
    cluster.reimage(&HOLDERS[1..], None);
    assert!(cluster.write("second").await.is_err());
    assert_eq!(cluster.running[&VOTERS[0]].tables(within(5)).await.unwrap().len(), 1);
    assert!(cluster.disks[&HOLDERS[1]].files().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_witness_writes_little_under_load_and_nothing_at_rest() {
    let cluster = Cluster::up(1, 20, Config::new(1, 1)).await;
    let written = || cluster.disks[&NodeId(10)].used_bytes();
    let before = written();
    for name in 0..1_000 {
        cluster.write(&name.to_string()).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    wait(10).await;
    let after = written();
    // A minute has twelve turns for each of twenty boxes, and a note takes some 30 bytes.
    assert!((200..600).contains(&(after - before)), "{before} bytes grew to {after}");
    wait(600).await;
    assert_eq!(written(), after);
}
