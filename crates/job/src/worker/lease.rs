//! A box keeps a stage for as long as its coordinator says that it runs. One box asks that for its whole segment.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xorcast_model::{Digest, NodeId};
use xorcast_net::Class;

use super::Shared;
use super::stage::StageState;
use crate::protocol::*;

/// A stage is dropped when its coordinator has not vouched for it this long. Until then, a successor can take over
/// its finished work.
pub const LEASE: Duration = Duration::from_secs(20);
const LEASE_RENEWAL: Duration = Duration::from_secs(6);
const SILENCE_BEFORE_EVICTION: Duration = Duration::from_secs(1);
/// How long a coordinator's word is passed on, if it says that the stage runs and if not.
const YES_LASTS: Duration = Duration::from_secs(5);
const NO_LASTS: Duration = Duration::from_millis(500);

/// Whether the stage ran, and when that was heard.
type Verdict = Arc<tokio::sync::Mutex<Option<(bool, Instant)>>>;

/// By stage and coordinator.
#[derive(Default)]
pub struct Verdicts(Mutex<BTreeMap<(Digest, NodeId), Verdict>>);

fn is_fresh(&(runs, at): &(bool, Instant)) -> bool {
    at.elapsed() < if runs { YES_LASTS } else { NO_LASTS }
}

impl Shared {
    pub(super) async fn vouch(&self, stage: StageRef) -> bool {
        let verdict = {
            let mut all = self.verdicts.0.lock();
            all.retain(|_, it| {
                Arc::strong_count(it) > 1 || it.try_lock().is_ok_and(|it| it.as_ref().is_some_and(is_fresh))
            });
            all.entry((stage.key, stage.coordinator)).or_default().clone()
        };
        let mut verdict = verdict.lock().await;
        match verdict.filter(is_fresh) {
            Some((runs, _)) => runs,
            None => verdict.insert((check_running(&self.env.link, stage).await.is_ok(), Instant::now())).0,
        }
    }

    async fn is_running(&self, stage: StageRef) -> bool {
        let (link, grid) = (&self.env.link, self.env.link.grid());
        let segment = grid.segment_of(link.id()).filter(|&it| Some(it) != grid.segment_of(stage.coordinator));
        let speaker = segment.and_then(|it| grid.nodes_on(it).filter(|&node| link.is_up(node)).last());
        match link.unless_hung(call(link, speaker.unwrap_or(link.id()), Class::Control, &Vouch(stage))).await {
            Some(Ok(runs)) => runs,
            _ => self.vouch(stage).await,
        }
    }

    /// A box that was away when a job ended still has its map output, and the next job would spill beside it.
    pub(super) async fn drop_finished(self: Arc<Self>, stages: Vec<Digest>, coordinator: NodeId) {
        for stage in stages {
            if !self.is_running(StageRef::new(stage, coordinator)).await {
                self.drop_stages(|other| other.key == stage && other.lease().1.elapsed() > SILENCE_BEFORE_EVICTION);
            }
        }
    }

    /// A layer's stage has no coordinator, and begins again whenever it is needed.
    pub(super) async fn drop_when_idle(self: Arc<Self>, key: Digest) {
        loop {
            sleep(LEASE_RENEWAL).await;
            self.drop_stages(|it| it.key == key && it.is_idle_for(LEASE_RENEWAL));
        }
    }

    pub(super) async fn hold_lease(self: Arc<Self>, stage: Arc<StageState>) {
        let named = || StageRef::new(stage.key, stage.lease().0);
        // What woke a suspended stage may have been sent before its suspension.
        if self.suspensions.jobs().contains(&stage.spec.job) && check_running(&self.env.link, named()).await.is_err() {
            return self.suspend(|woken| woken.key == stage.key);
        }
        loop {
            sleep(LEASE_RENEWAL).await;
            let (coordinator, renewed_at) = stage.lease();
            if renewed_at.elapsed() < LEASE_RENEWAL {
                continue;
            } else if self.is_running(named()).await {
                stage.renew_lease(coordinator);
            } else if stage.lease().1 + LEASE < Instant::now() {
                self.drop_stages(|expired| expired.key == stage.key);
                return;
            }
        }
    }
}
