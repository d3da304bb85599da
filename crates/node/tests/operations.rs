//! Ingest and jobs on whole boxes, without HTTP. Times are simulated.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use xorcast_model::engine::Resources;
use xorcast_model::{Cpu, Grid, MemoryBudget, NodeId, Scratch, Window};
use xorcast_net::sim::Network;
use xorcast_node::api::{Acknowledged, Job, JobState, Submit};
use xorcast_node::{Delivery, ErrorKind, LogConfig, Node, Parts, Policy, Result};
use xorcast_store::MemoryDisk;
use xorcast_toy::{Row, Toy};

const WINDOW: Window = Window { start_unix_s: 0 };
const WAIT: Duration = Duration::from_secs(600);

async fn start(scratch_bytes: usize) -> (Network, Vec<Node>) {
    let network = Network::new(Grid::uniform(1, 5), 0);
    let boot = |id: u16| {
        let scratch = Scratch::new(MemoryBudget::new(scratch_bytes), std::env::temp_dir());
        Node::start(Parts {
            link: network.attach(NodeId(id)),
            disk: MemoryDisk::new(id.into()).mount(),
            cpu: Cpu::simulated(),
            engine: Arc::new(Toy::default()),
            resources: Resources { scratch, working_bytes_max: 1 << 20 },
            policy: Policy { faults_max: 2, r: Some(2), ..Policy::default() },
            clock: Arc::new(|| 0),
            log: LogConfig::new(2, id.into()),
        })
    };
    let nodes: Vec<_> = join_all((0..5).map(boot)).await.into_iter().map(Result::unwrap).collect();
    nodes[0].create_table("test", "t".into()).await.unwrap();
    (network, nodes)
}

fn rows(count: u32) -> Vec<Row> {
    (0..count).map(|i| (i % 1000, u64::from(i).wrapping_mul(0x9e37_79b9_7f4a_7c15))).collect()
}

async fn ingest(node: &Node, name: &str, rows: &[Row]) -> Result<Acknowledged> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, xorcast_toy::file(rows)).unwrap();
    let delivery = Delivery { name: name.into(), path: file.path().into(), content: None };
    Ok(node.ingest("test", "t", Some(WINDOW), vec![delivery]).await?.remove(0))
}

async fn run(node: &Node, id: &str, sql: &str) -> Result<Job> {
    let request = Submit { job_id: id.into(), sql: sql.into(), windows: vec![WINDOW.to_string()], ..Submit::default() };
    node.submit("test", request).await?;
    node.job(id, WAIT).await
}

async fn output(node: &Node, id: &str, offset: usize) -> Vec<u8> {
    node.output(id, offset as u64).await.unwrap().pieces.try_collect::<Vec<_>>().await.unwrap().concat()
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
    assert!(nodes.iter().all(|node| node.worker.counters().stages == 0));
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
