//! The crews' results as their delegates report them. How soon each did says which segments have air and processors to spare.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use xorcast_model::NodeId;

use crate::lag::rest_lag_from;
use crate::protocol::*;

#[derive(Clone)]
pub struct Report {
    pub delegate: NodeId,
    pub summary: BundleSummary,
    pub at: Instant,
}

/// By crew.
pub type Reported = BTreeMap<u16, Report>;

#[derive(Clone, Default)]
pub struct Reports(Arc<watch::Sender<Reported>>);

impl Reports {
    pub fn note(&self, crew: Option<u16>, delegate: NodeId, reduced: &Reduced) {
        let is_whole = reduced.fates.iter().all(|it| matches!(it, Fate::Bundled));
        if let Some((crew, summary)) = crew.zip(reduced.bundle.clone()).filter(|_| is_whole) {
            self.0.send_modify(|all| _ = all.insert(crew, Report { delegate, summary, at: Instant::now() }));
        }
    }

    pub fn so_far(&self) -> Reported {
        self.0.borrow().clone()
    }

    pub async fn until(&self, are_enough: impl Fn(&Reported) -> bool) {
        _ = self.0.subscribe().wait_for(are_enough).await.map(drop);
    }

    pub async fn until_rest_lag(&self, crews: usize, grace: Duration) {
        self.until(|all| lagging_from(all, crews, grace).is_some()).await;
        let from = lagging_from(&self.0.borrow(), crews, grace);
        sleep_until(from.unwrap_or_else(Instant::now)).await;
    }
}

/// A crew that reports later has taken clearly longer than three quarters of them. `None` until so many have.
pub fn lagging_from(all: &Reported, crews: usize, grace: Duration) -> Option<Instant> {
    let times = Vec::from_iter(all.values().map(|it| it.at).sorted());
    let most = *times.get((crews * 3).div_ceil(4).checked_sub(1)?)?;
    // What all have waited for, such as a late segment's rows, says nothing of any.
    Some(rest_lag_from(times[0], most, grace))
}
