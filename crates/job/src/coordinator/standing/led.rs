//! What a coordinator remembers of the standing stages that it leads. It only saves bytes, so a successor does without.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use xorcast_model::engine::{StageId, StageInfo};
use xorcast_model::{Digest, NodeId, SegmentId};
use xorcast_net::Class;

use super::borrow::Borrowed;
use crate::contents::Contents;
use crate::coordinator::{Run, bets};
use crate::protocol::*;
use crate::worker::Standing;

/// A box that has no charter asks so many that hold input, and goes by the first half to answer.
const BOXES_ASKED: usize = 6;
const ANSWER_WAIT_MAX: Duration = Duration::from_millis(500);
const FETCH_WAIT_MAX: Duration = Duration::from_secs(5);

/// A series and a stage.
pub type StandingId = (Digest, StageId);

#[derive(Default)]
pub struct Led {
    stages: Mutex<BTreeMap<StandingId, Arc<LedStage>>>,
    /// The series whose charters it has looked for.
    inherited: Mutex<BTreeSet<Digest>>,
    /// `None` until it is told.
    wanted: Mutex<Option<BTreeSet<Digest>>>,
    /// By the series that borrows.
    pub(super) borrowed: Mutex<BTreeMap<Digest, Borrowed>>,
}

pub struct LedStage {
    pub standing: Arc<Standing>,
    /// Until an order has been carried out.
    pub is_new: AtomicBool,
    /// The objects of the last input that each segment has confirmed. An order lists only those beyond them.
    pub told: Mutex<BTreeMap<SegmentId, Vec<Contents>>>,
    /// The segments that the last job had. Any other was out of reach then, and may still be.
    pub in_reach: Mutex<Option<BTreeSet<SegmentId>>>,
    /// After the last round.
    pub share_bytes: Mutex<Vec<u64>>,
    /// Of each crew's results, as a round has left them.
    pub samples: Mutex<BTreeMap<u16, Vec<Bytes>>>,
}

impl LedStage {
    pub fn new(standing: Arc<Standing>, is_new: bool) -> Arc<Self> {
        let (told, in_reach, share_bytes, samples) = Default::default();
        Arc::new(Self { standing, is_new: is_new.into(), told, in_reach, share_bytes, samples })
    }

    pub fn sizes(&self) -> bets::Shares {
        let Notes { result_bytes, are_results_large, .. } = *self.standing.notes.lock();
        let result_bytes = (!are_results_large).then(|| result_bytes.unwrap_or(0));
        bets::Shares { bytes: self.share_bytes.lock().clone(), result_bytes }
    }
}

impl Led {
    /// Returns the charters that the boxes may forget.
    pub fn retain(&self, wanted: &BTreeSet<Digest>) -> Vec<CharterId> {
        *self.wanted.lock() = Some(wanted.clone());
        self.borrowed.lock().retain(|series, _| wanted.contains(series));
        self.inherited.lock().retain(|series| wanted.contains(series));
        let mut stages = self.stages.lock();
        let spare = stages.extract_if(.., |(series, _), led| !wanted.contains(series) && Arc::strong_count(led) == 1);
        spare.map(|(_, led)| led.standing.id).collect()
    }

    pub fn clear(&self) {
        self.stages.lock().clear();
        self.inherited.lock().clear();
        self.borrowed.lock().clear();
        *self.wanted.lock() = None;
    }

    pub(super) fn is_wanted(&self, series: Digest) -> bool {
        self.wanted.lock().as_ref().is_none_or(|wanted| wanted.contains(&series))
    }

    pub(super) fn all(&self) -> BTreeMap<StandingId, Arc<LedStage>> {
        self.stages.lock().clone()
    }

    pub(super) fn stages_of(&self, series: Digest) -> Vec<StageId> {
        self.stages.lock().keys().filter(|id| id.0 == series).map(|id| id.1).collect()
    }

    /// Gives the one that it had before.
    pub(super) fn insert(&self, led: Arc<LedStage>) -> Option<Arc<LedStage>> {
        self.stages.lock().insert((led.standing.charter.series, led.standing.charter.stage), led)
    }
}

impl Run<'_> {
    pub(super) fn led_stage(&self, info: &StageInfo) -> Option<Arc<LedStage>> {
        let id = (self.job.series.as_ref()?.name, info.id);
        self.worker.led.stages.lock().get(&id).filter(|it| self.worker.standings.get(it.standing.id).is_ok()).cloned()
    }

    /// Has the boxes forget these stages.
    pub(super) fn give_up(&self, is_meant: impl Fn(&StandingId) -> bool) {
        for (_, led) in self.worker.led.stages.lock().extract_if(.., |id, _| is_meant(id)) {
            self.worker.spawn(self.worker.tell_all(Release::Ended(led.standing.id)));
        }
    }

    /// Goes on with the charters of earlier coordinators. This box has them, unless it is new or its segment has no input.
    pub(super) async fn inherit(&self, series: Digest) {
        let (worker, link) = (self.worker, &self.env.link);
        if worker.led.inherited.lock().contains(&series) || !worker.led.is_wanted(series) {
            return;
        }
        if worker.standings.of_series(series).is_empty() {
            let cells = self.datasets.values().flat_map(|it| &it.objects).map(|it| &it.placement.cell.members).dedup();
            let cells = Vec::from_iter(cells.unique().take(BOXES_ASKED));
            let is_other = |&node: &NodeId| node != link.id() && link.keeps_pace(node);
            let of_cell = |members: &&Vec<NodeId>| {
                Vec::from_iter(members.iter().copied().filter(is_other).take(BOXES_ASKED.div_ceil(cells.len())))
            };
            let asked = Vec::from_iter(cells.iter().flat_map(of_cell).unique());
            let answers = multicall(link, &asked, Class::Control, &WhichCharters(series)).take(asked.len().div_ceil(2));
            let answers: Vec<_> = answers.take_until(sleep(ANSWER_WAIT_MAX.mul_f64(link.slowness()))).collect().await;
            let holders =
                answers.into_iter().flat_map(|(node, ids)| ids.into_iter().flatten().map(move |id| (id, node)));
            for (id, holders) in holders
                .sorted()
                .chunk_by(|it| it.0)
                .into_iter()
                .map(|(id, it)| (id, it.map(|it| it.1).collect()))
                .collect_vec()
            {
                drop(timeout(FETCH_WAIT_MAX, worker.standing_from(id, holders)).await);
            }
        }
        if worker.led.inherited.lock().insert(series) {
            for standing in worker.standings.of_series(series) {
                let id = (series, standing.charter.stage);
                worker.led.stages.lock().entry(id).or_insert_with(|| LedStage::new(standing, false));
            }
        }
    }
}
