//! The automatic choice of r, on whole boxes and a simulated network.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep};
use xorcast_model::engine::Resources;
use xorcast_model::{Cpu, Design, Grid, NodeId, Scratch, Window};
use xorcast_net::sim::Network;
use xorcast_node::api::{Explain, Submit};
use xorcast_node::{Delivery, LogConfig, Node, Parts, Policy};
use xorcast_store::MemoryDisk;
use xorcast_toy::{Row, Toy};

const BOXES: u16 = 6;
const WAIT: Duration = Duration::from_secs(600);

async fn start(policy: Policy) -> (Network, Vec<Node>) {
    let network = Network::new(Grid::uniform(1, BOXES), 0);
    let boot = |id: u16| {
        Node::start(Parts {
            link: network.attach(NodeId(id)),
            disk: MemoryDisk::new(id.into()).mount(),
            cpu: Cpu::simulated(),
            engine: Arc::new(Toy::default()),
            resources: Resources { scratch: Scratch::unlimited(), working_bytes_max: 1 << 20 },
            policy: Policy { faults_max: 2, ..policy },
            clock: Arc::new(|| 1_800_000_000_000),
            log: LogConfig::new(2, id.into()),
        })
    };
    let nodes: Vec<_> = join_all((0..BOXES).map(boot)).await.into_iter().map(Result::unwrap).collect();
    nodes[0].create_table("test", "t".into()).await.unwrap();
    (network, nodes)
}

/// Each box delivers a file, a job groups them, and the leader has time to think. Returns the designs that the files got.
async fn pass_window(nodes: &[Node], index: i64, name: &str) -> Vec<Design> {
    let window = Window { start_unix_s: index * 900 };
    let rows: Vec<Row> = (0..300_000u32).map(|i| (i % 1000, u64::from(i))).collect();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, xorcast_toy::file(&rows)).unwrap();
    for node in nodes {
        let delivery = Delivery { name: name.into(), path: file.path().into(), content: None };
        node.ingest("test", "t", Some(window), vec![delivery]).await.unwrap();
    }
    let files = nodes[0].catalog.files("t".into(), window, None, 100, Instant::now() + WAIT).await.unwrap();
    let (job_id, windows) = (format!("{index}{name}"), vec![window.to_string()]);
    let request = Submit { job_id: job_id.clone(), sql: "group t".into(), windows, ..Submit::default() };
    nodes[0].submit("test", request).await.unwrap();
    nodes[0].job(&job_id, WAIT).await.unwrap();
    let output = nodes[0].output(&job_id, 0).await.unwrap().pieces.try_collect::<Vec<_>>().await.unwrap().concat();
    assert!(output == xorcast_toy::reference("group", &rows.repeat(files.len())));
    sleep(Duration::from_secs(5)).await;
    let designs = files.iter().flat_map(|file| &file.objects).map(|object| object.placement.cell.design);
    designs.collect::<BTreeSet<_>>().into_iter().collect()
}

async fn explain(node: &Node) -> String {
    node.explain(Explain { sql: "group t".into(), windows: Vec::new() }).await.unwrap().text
}

#[tokio::test(start_paused = true)]
async fn a_small_budget_lowers_r_between_windows_and_outlives_the_leader() {
    let (_network, mut nodes) = start(Policy { flash_gb_per_day: Some(1), ..Policy::default() }).await;
    let (first, lower) = ([Design::Subsets { r: 3 }], [Design::Subsets { r: 2 }]);
    assert_eq!(pass_window(&nodes, 0, "a").await, first);
    let notes = nodes[1].audit(None, 10).await.unwrap();
    assert!(notes.iter().any(|it| it.what.contains("00:30Z, segment 0 takes subsets, r=2")), "{notes:?}");

    let leader = nodes[0].catalog.leader().borrow().unwrap();
    nodes.remove(leader.0.into()).shut_down();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(pass_window(&nodes, 1, "a").await, first);
    assert_eq!(pass_window(&nodes, 2, "a").await, lower);
    assert_eq!(pass_window(&nodes, 1, "late").await, first);
    let text = explain(&nodes[0]).await;
    assert!(text.contains("6 boxes, subsets, r=2") && text.contains("automatic"), "{text}");
}

#[tokio::test(start_paused = true)]
async fn a_fixed_r_stays_and_the_operator_is_told_that_it_breaks_the_budget() {
    let (_network, nodes) = start(Policy { r: Some(4), flash_gb_per_day: Some(1), ..Policy::default() }).await;
    for index in 0..3 {
        assert_eq!(pass_window(&nodes, index, "a").await, [Design::Subsets { r: 4 }]);
    }
    let text = explain(&nodes[0]).await;
    assert!(text.contains("fixed") && text.contains("OVER the budget of 1 GB"), "{text}");
}
