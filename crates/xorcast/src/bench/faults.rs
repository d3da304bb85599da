//! Which boxes are struck in a run, how and when, and how they are mended. Every machine draws the same.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use xorcast_model::SegmentId;
use xorcast_node::api::Status;

use crate::client::Client;
use crate::cluster::{Cluster, Fault};

const MEND_WAIT_MAX: Duration = Duration::from_secs(60);
const MEND_POLL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Strike {
    /// After the last acknowledgement.
    pub at_s: f64,
    pub fault: Fault,
    pub node: String,
}

/// The boxes of all machines, or of one segment.
pub fn targets(cluster: &Cluster, segment: Option<SegmentId>) -> Vec<String> {
    let boxes = cluster.config.network.boxes.iter().filter(|it| segment.is_none_or(|segment| it.segment == segment));
    boxes.map(|it| it.name.clone()).collect()
}

/// `count` different boxes, in order of time.
pub fn draw(mut boxes: Vec<String>, kinds: &[Fault], count: usize, span_s: f64, seed: u64) -> Vec<Strike> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut kinds = kinds.to_vec();
    boxes.shuffle(&mut random);
    kinds.shuffle(&mut random);
    let strike = |(node, &fault)| Strike { at_s: random.random::<f64>() * span_s, fault, node };
    let mut strikes: Vec<_> = boxes.into_iter().zip(kinds.iter().cycle()).take(count).map(strike).collect();
    strikes.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    strikes
}

/// Ends those of the faults that are on this machine. Restarts come last, because they wait for their boxes.
pub async fn end(cluster: &mut Cluster, strikes: impl IntoIterator<Item = &Strike>) -> Result<()> {
    let mut remedies = BTreeMap::<Fault, Vec<String>>::new();
    for strike in strikes.into_iter().filter(|strike| cluster.state.position(&strike.node).is_ok()) {
        remedies.entry(remedy(strike.fault)).or_default().push(strike.node.clone());
    }
    for (remedy, nodes) in remedies {
        cluster.fault(remedy, &nodes).await?;
    }
    Ok(())
}

/// For all of this machine's boxes. Returns once the grid is up again.
pub async fn cut_power(cluster: &mut Cluster, client: &Client) -> Result<()> {
    let nodes = Vec::from_iter(cluster.state.nodes.iter().map(|node| node.name.clone()));
    cluster.fault(Fault::Kill, &nodes).await?;
    cluster.fault(Fault::Restart, &nodes).await?;
    wait_until_all_are_up(cluster, client).await
}

/// So that the next run starts as the first did.
pub async fn wait_until_all_are_up(cluster: &Cluster, client: &Client) -> Result<()> {
    cluster.wait_until_ready().await?;
    let deadline = Instant::now() + MEND_WAIT_MAX;
    while !client.get::<Status>("/v1/status", &()).await?.boxes.iter().all(|it| it.is_up) {
        ensure!(Instant::now() < deadline, "some boxes are still down {MEND_WAIT_MAX:?} after their faults ended");
        sleep(MEND_POLL).await;
    }
    Ok(())
}

fn remedy(fault: Fault) -> Fault {
    match fault {
        Fault::Pause => Fault::Resume,
        Fault::Slow | Fault::Cut => Fault::Heal,
        _ => Fault::Restart,
    }
}
