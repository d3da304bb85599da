//! Keeps a changing set of boxes faulty: at even intervals the oldest fault ends, and another begins.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use serde::Serialize;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::bench::{Args, faults};
use crate::cluster::{Cluster, Fault};
use crate::host::now_unix_ms;

#[derive(Clone, Serialize)]
pub struct Strike {
    unix_ms: i64,
    fault: Fault,
    node: String,
}

pub struct Weather<'a> {
    args: &'a Args,
    interval: Duration,
    random: StdRng,
    in_force: VecDeque<Strike>,
    pub strikes: Vec<Strike>,
    /// Of the boxes as they were struck, since a kill takes the figure with it.
    resident_bytes_max: u64,
}

impl<'a> Weather<'a> {
    pub fn new(args: &'a Args, fault_s: f64) -> Self {
        let (interval, random) =
            (Duration::from_secs_f64(fault_s / args.faults.max(1) as f64), StdRng::seed_from_u64(args.seed));
        Self { args, interval, random, in_force: VecDeque::new(), strikes: Vec::new(), resident_bytes_max: 0 }
    }

    /// Returns with every box mended.
    pub async fn during<T>(&mut self, cluster: &mut Cluster, work: impl Future<Output = Result<T>>) -> Result<T> {
        let is_over = CancellationToken::new();
        let work = async { work.await.inspect(|_| is_over.cancel()) };
        let churn = async {
            loop {
                while self.in_force.len() < self.args.faults && self.strike(cluster).await? {}
                if is_over.run_until_cancelled(sleep(self.interval)).await.is_none() {
                    break;
                }
                self.mend_oldest(cluster).await?;
            }
            while !self.in_force.is_empty() {
                self.mend_oldest(cluster).await?;
            }
            Ok(())
        };
        Ok(tokio::try_join!(work, churn)?.0)
    }

    pub fn resident_bytes_max(&self, cluster: &Cluster) -> u64 {
        let usages = cluster.state.nodes.iter().filter_map(|node| node.process()?.usage());
        usages.map(|usage| usage.resident_bytes_peak).fold(self.resident_bytes_max, u64::max)
    }

    /// False if no box is left to strike.
    async fn strike(&mut self, cluster: &mut Cluster) -> Result<bool> {
        let healthy = cluster.state.nodes.iter().filter(|node| self.in_force.iter().all(|it| it.node != node.name));
        let Some(node) = healthy.choose(&mut self.random).map(|node| node.name.clone()) else { return Ok(false) };
        let fault = self.args.fault_kinds[self.strikes.len() % self.args.fault_kinds.len()];
        self.resident_bytes_max = self.resident_bytes_max(cluster);
        cluster.fault(fault, std::slice::from_ref(&node)).await?;
        let strike = Strike { unix_ms: now_unix_ms(), fault, node };
        self.in_force.push_back(strike.clone());
        self.strikes.push(strike);
        Ok(true)
    }

    async fn mend_oldest(&mut self, cluster: &mut Cluster) -> Result<()> {
        let Some(Strike { fault, node, .. }) = self.in_force.pop_front() else { return Ok(()) };
        cluster.fault(faults::remedy(fault), &[node]).await
    }
}
