//! Which segments a storm strikes, and how.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use serde::Serialize;
use xorcast_model::SegmentId;
use xorcast_net::{BoxConfig, EmulatorControl};

use crate::bench::Args;
use crate::cluster::{Cluster, Fault};

const UPLINK_LOSS_PERCENT: u8 = 80;

#[derive(Clone, Default, Serialize)]
pub struct Weather {
    /// The leader's is the first.
    pub cut_off: Vec<SegmentId>,
    dark: Vec<SegmentId>,
    lossy: Vec<SegmentId>,
}

impl Weather {
    pub fn draw(args: &Args, nodes: &[BoxConfig], leader: Option<&str>) -> Result<Self> {
        let mut segments = Vec::from_iter(BTreeSet::from_iter(nodes.iter().map(|node| node.segment)));
        let struck = usize::from(args.storm_segments);
        ensure!(2 * (struck + 1) < segments.len(), "a storm must spare most segments: lower --storm-segments");
        segments.shuffle(&mut StdRng::seed_from_u64(args.seed));
        let leading = nodes.iter().find(|node| Some(node.name.as_str()) == leader).map(|node| node.segment);
        segments.sort_by_key(|&segment| Some(segment) != leading);
        let (cut_off, dark) = segments[..struck].split_at(struck.div_ceil(2));
        Ok(Self { cut_off: cut_off.into(), dark: dark.into(), lossy: vec![segments[struck]] })
    }

    /// The struck segments may still be behind, but none is an island.
    pub fn on_the_mend(&self) -> Self {
        Self { lossy: [&self.cut_off[..], &self.dark, &self.lossy].concat(), ..Self::default() }
    }

    pub fn spares(&self, segment: SegmentId) -> bool {
        [&self.cut_off, &self.dark, &self.lossy].iter().all(|struck| !struck.contains(&segment))
    }

    pub async fn begin(&self, cluster: &mut Cluster) -> Result<()> {
        self.set(cluster, [100, UPLINK_LOSS_PERCENT], Fault::Kill).await
    }

    pub async fn end(&self, cluster: &mut Cluster) -> Result<()> {
        self.set(cluster, [0, 0], Fault::Restart).await
    }

    async fn set(&self, cluster: &mut Cluster, loss_percents: [u8; 2], of_dark_boxes: Fault) -> Result<()> {
        let control = EmulatorControl::new(&cluster.config.network);
        for (segments, percent) in [&self.cut_off, &self.lossy].into_iter().zip(loss_percents) {
            for segment in cluster.state.emulators.iter().map(|it| it.segment).filter(|it| segments.contains(it)) {
                control.set_uplink_loss(segment, percent).await?;
            }
        }
        let dark = cluster.state.nodes.iter().filter(|node| self.dark.contains(&node.segment));
        cluster.fault(of_dark_boxes, &Vec::from_iter(dark.map(|node| node.name.clone()))).await
    }
}
