//! Ingest and jobs under load and faults.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Command, JobOptions, QUERY_ID_PREFIX, Stamp, Submission};
use xorcast_model::{Cpu, Grid, MemoryBudget, NodeId, Scratch, Window};
use xorcast_net::sim::Network;
use xorcast_node::api::{Acknowledged, Job, JobState, Submit};
use xorcast_node::{ErrorKind, Node, Parts, Result};
use xorcast_toy::Row;

use crate::{output, parts, start_all};

const WINDOW: Window = Window { start_unix_s: 0 };
const WAIT: Duration = Duration::from_secs(600);

async fn start(scratch_bytes: usize) -> (Network, Vec<Node>) {
    let network = Network::new(Grid::uniform(1, 5), 0);
    let with_scratch = |id| {
        let mut parts = parts(&network, id, 2);
        parts.resources.scratch = Scratch::new(MemoryBudget::new(scratch_bytes), std::env::temp_dir());
        parts
    };
    let nodes = start_all(&network, with_scratch).await;
    (network, nodes)
}

fn rows(count: u32) -> Vec<Row> {
    (0..count).map(|i| (i % 1000, u64::from(i).wrapping_mul(0x9e37_79b9_7f4a_7c15))).collect()
}

async fn ingest(node: &Node, name: &str, rows: &[Row]) -> Result<Acknowledged> {
    crate::ingest(node, WINDOW, name, rows).await
}

async fn run(node: &Node, id: &str, sql: &str) -> Result<Job> {
    let request = Submit { job_id: id.into(), sql: sql.into(), windows: vec![WINDOW.to_string()], ..Submit::default() };
    node.submit("test", request).await?;
    node.job(id, WAIT).await
}

#[tokio::test(start_paused = true)]
async fn a_file_far_larger_than_memory_comes_back_from_any_offset() {
    let (_network, nodes) = start(1 << 20).await;
    let rows = rows(800_000);
    assert_eq!(ingest(&nodes[1], "large", &rows).await.unwrap().rows, 800_000);
    let job = run(&nodes[2], "j", "sort t").await.unwrap();
    let expected = xorcast_toy::reference("sort", &rows);
    assert_eq!(job.output_bytes, Some(expected.len() as u64));
    for offset in [0, 1, expected.len() / 2, expected.len() - 1, expected.len()] {
        assert!(output(&nodes[3], "j", offset).await == expected[offset..], "from {offset}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_readers_costs_the_airtime_of_one_for_each_box() {
    // Too many boxes for all to hold the output.
    let network = Network::new(Grid::uniform(1, 12), 0);
    let nodes = start_all(&network, |id| parts(&network, id, 2)).await;
    ingest(&nodes[1], "a", &rows(20_000)).await.unwrap();
    run(&nodes[2], "j", "sort t").await.unwrap();
    let expected = xorcast_toy::reference("sort", &rows(20_000));
    let airtime = || network.traffic(xorcast_model::SegmentId(0)).by_class.output;
    let before = airtime();
    for _ in 0..2 {
        let readers = nodes.iter().cycle().take(100).map(|node| output(node, "j", 0));
        assert!(join_all(readers).await.iter().all(|read| *read == expected));
    }
    let bytes = (airtime() - before) as usize;
    assert!((1..nodes.len() * expected.len()).contains(&bytes), "{bytes} for an output of {}", expected.len());
}

#[tokio::test(start_paused = true)]
async fn of_racing_deliveries_under_one_name_only_one_content_counts() {
    let (_network, nodes) = start(usize::MAX).await;
    let contents = [rows(100), rows(200), rows(100), rows(200)];
    let verdicts = join_all(contents.iter().map(|rows| ingest(&nodes[0], "a", rows))).await;
    let taken: Vec<_> = contents.iter().zip(&verdicts).filter(|(_, verdict)| verdict.is_ok()).map(|it| it.0).collect();
    assert!(taken.len() == 2 && taken[0] == taken[1]);
    run(&nodes[0], "j", "group t").await.unwrap();
    assert_eq!(output(&nodes[0], "j", 0).await, xorcast_toy::reference("group", taken[0]));
}

#[tokio::test(start_paused = true)]
async fn more_jobs_than_places_all_end_and_leave_nothing_on_the_boxes() {
    let (_network, nodes) = start(usize::MAX).await;
    ingest(&nodes[0], "a", &rows(2000)).await.unwrap();
    let verbs = ["fail", "group", "rekey", "combine", "sort"];
    let jobs = join_all(nodes.iter().zip(verbs).map(async |(node, verb)| run(node, verb, &format!("{verb} t")).await));
    assert_eq!(jobs.await[0].as_ref().unwrap().state, JobState::Failed);
    for verb in &verbs[1..] {
        assert_eq!(output(&nodes[0], verb, 0).await, xorcast_toy::reference(verb, &rows(2000)));
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(nodes.iter().all(|node| node.worker.stages_kept() == 0));
}

#[tokio::test(start_paused = true)]
async fn a_box_that_is_cut_off_says_so_even_if_it_led() {
    let (network, nodes) = start(usize::MAX).await;
    ingest(&nodes[0], "a", &rows(100)).await.unwrap();
    let leader = nodes[0].catalog.leader().borrow().unwrap();
    network.cut(leader);
    let (cut, other) = (&nodes[usize::from(leader.0)], &nodes[usize::from(leader.0 + 1) % 5]);
    assert_eq!(ingest(cut, "b", &rows(50)).await.unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(run(cut, "j", "sort t").await.unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(run(other, "j", "group t").await.unwrap().state, JobState::Committed);
    assert_eq!(cut.job("j", Duration::ZERO).await.unwrap_err().kind, ErrorKind::Unavailable);
    network.heal(leader);
    assert_eq!(output(cut, "j", 0).await, xorcast_toy::reference("group", &rows(100)));
}

#[tokio::test(start_paused = true)]
async fn ingest_sits_out_a_short_silence_whenever_it_begins() {
    let (network, nodes) = start(usize::MAX).await;
    let rows = rows(20_000);
    for after_ms in [0, 2, 5, 10, 20, 50] {
        let silence = async {
            tokio::time::sleep(Duration::from_millis(after_ms)).await;
            network.cut(NodeId(4));
            tokio::time::sleep(Duration::from_secs(4)).await;
            network.heal(NodeId(4));
        };
        let name = after_ms.to_string();
        assert!(tokio::join!(ingest(&nodes[4], &name, &rows), silence).0.unwrap().is_new);
        tokio::time::sleep(Duration::from_secs(10)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_is_too_long_for_the_log_fails_its_job() {
    let network = Network::new(Grid::uniform(1, 5), 0);
    let with_short_entries = |id| {
        let mut parts = parts(&network, id, 2);
        parts.log.command_bytes_max = 300;
        parts
    };
    let nodes = start_all(&network, with_short_entries).await;
    ingest(&nodes[1], "a", &rows(100)).await.unwrap();
    let job = run(&nodes[2], "j", "sort t").await.unwrap();
    assert_eq!(job.state, JobState::Failed);
    assert!(job.reason.unwrap().contains("cannot be committed"));
}

/// Its ID starts with `a` if a box holds its client's connection, and otherwise with `d`.
async fn start_query(node: &Node, kind: char, age_s: i64) -> String {
    let submission = Submission {
        id: format!("{QUERY_ID_PREFIX}{kind}{:031x}", 1),
        sql: "sort t".into(),
        windows: [WINDOW].into(),
        tables: ["t".into()].into(),
        options: JobOptions { s: 2, deadline_ms: 60_000, ..JobOptions::default() },
        provisional: true,
        by: Stamp { who: "test".into(), unix_ms: -1000 * age_s },
        ..Submission::default()
    };
    node.catalog.propose(Command::Submit(submission.clone()), Instant::now() + WAIT).await.unwrap();
    submission.id
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_takes_up_an_old_or_attached_query_only_if_a_client_asks_for_it() {
    for (kind, age_s, is_asked_for, end) in [
        ('d', 900, false, JobState::Failed),
        ('d', 900, true, JobState::Committed),
        ('d', 60, false, JobState::Committed),
        ('a', 0, false, JobState::Failed),
        ('a', 0, true, JobState::Committed),
    ] {
        let (network, nodes) = start(1 << 20).await;
        ingest(&nodes[1], "a", &rows(100)).await.unwrap();
        let leader = nodes[0].catalog.leader().borrow().unwrap();
        let client = &nodes[usize::from(leader.0 == 0)];
        let id = start_query(client, kind, age_s).await;
        network.pause(leader);
        if is_asked_for {
            client.job(&id, WAIT).await.unwrap();
        }
        sleep(Duration::from_secs(90)).await;
        assert_eq!(client.job(&id, Duration::ZERO).await.unwrap().state, end, "{kind}, {age_s} s old");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_query_ends_once_no_box_waits_for_it_unless_it_is_detached() {
    for (kind, is_waited_for, end) in
        [('a', false, JobState::Failed), ('a', true, JobState::Running), ('d', false, JobState::Running)]
    {
        let (network, cpu) = (Network::new(Grid::uniform(1, 5), 0), Cpu::simulated());
        let nodes = start_all(&network, |id| Parts { cpu: cpu.clone(), ..parts(&network, id, 2) }).await;
        ingest(&nodes[1], "a", &rows(100)).await.unwrap();
        cpu.set_simulated_costs(Duration::ZERO, WAIT);
        let (id, time) = (start_query(&nodes[4], kind, 0).await, Duration::from_secs(90));
        if is_waited_for {
            nodes[4].job(&id, time).await.unwrap();
        } else {
            sleep(time).await;
        }
        assert_eq!(nodes[0].job(&id, Duration::ZERO).await.unwrap().state, end, "{kind}");
    }
}
