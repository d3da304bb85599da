//! The automatic choice of r.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_model::{Design, Grid, Window};
use xorcast_net::sim::Network;
use xorcast_node::api::{Explain, Submit};
use xorcast_node::{Node, Parts, Policy};
use xorcast_toy::Row;

use crate::{ingest, output, parts, start_all};

const BOXES: u16 = 6;
const WAIT: Duration = Duration::from_secs(600);

async fn start(policy: Policy) -> (Network, Vec<Node>) {
    let network = Network::new(Grid::uniform(1, BOXES), 0);
    let (policy, clock) = (Policy { faults_max: 2, ..policy }, Arc::new(|| 1_800_000_000_000));
    let nodes = start_all(&network, |id| Parts { policy, clock: clock.clone(), ..parts(&network, id, 2) }).await;
    (network, nodes)
}

/// Each box delivers a file, a job groups them, and the leader has time to think. Returns the designs that the files got.
async fn pass_window(nodes: &[Node], index: i64, name: &str) -> Vec<Design> {
    let window = Window { start_unix_s: index * 900 };
    let mut rows: Vec<Row> = (0..300_000u32).map(|i| (i % 1000, u64::from(i))).collect();
    for node in nodes {
        // Equal files from two boxes would be in doubt.
        rows.rotate_left(if name == "late" { 100 } else { 1 });
        ingest(node, window, name, &rows).await.unwrap();
    }
    let files = nodes[0].catalog.files("t".into(), window, None, 100, Instant::now() + WAIT).await.unwrap();
    let (job_id, windows) = (format!("{index}{name}"), vec![window.to_string()]);
    let request = Submit { job_id: job_id.clone(), sql: "group t".into(), windows, ..Submit::default() };
    nodes[0].submit("test", request).await.unwrap();
    nodes[0].job(&job_id, WAIT).await.unwrap();
    assert!(output(&nodes[0], &job_id, 0).await == xorcast_toy::reference("group", &rows.repeat(files.len())));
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
