//! Judges a standing stage's bets after each round.

use std::sync::Arc;

use xorcast_model::engine::{Plan, StageId, StageInfo};

use super::StandingId;
use super::shares::Shares;
use crate::coordinator::ledger::Kept;
use crate::coordinator::{Run, Tried, bets};
use crate::protocol::Release;

impl Run<'_> {
    fn standing_id(&self, info: &StageInfo) -> Option<StandingId> {
        Some((self.job.series.as_ref()?.name, info.id))
    }

    /// The plan without the bets that the series' standing stages do without.
    pub(in crate::coordinator) async fn as_rounds_left_it(&self, plan: Arc<dyn Plan>) -> Arc<dyn Plan> {
        let Some(series) = &self.job.series else { return plan };
        self.worker.standing_stages(series.name).await.into_iter().fold(plan, |plan, id| plan.losing(id))
    }

    /// Whether rounds run the stage, or have.
    pub(in crate::coordinator) async fn has_rounds(&self, info: &StageInfo) -> bool {
        let Some(id) = self.standing_id(info).filter(|_| info.may_stand() && self.lender.is_none()) else {
            return false;
        };
        self.is_round || self.worker.standing(id).await.is_some()
    }

    /// The plan to go on with. A round also frees what the boxes keep of the stage.
    pub(in crate::coordinator) fn lose(
        &mut self,
        plan: Arc<dyn Plan>,
        info: &StageInfo,
        bet: StageId,
    ) -> Arc<dyn Plan> {
        if let Some(id) = self.standing_id(info).filter(|_| self.is_round) {
            tracing::info!(?info.bets, bet, "the rounds start again with another key");
            if let Some(standing) = self.worker.standings.known.lock().remove(&id) {
                self.worker.spawn(self.worker.tell_all(Release::Ended(standing.key)));
            }
        }
        self.steps.lost_bets.push(bet);
        plan.losing(bet)
    }

    /// A job only passes its outputs on.
    pub(in crate::coordinator) fn judge_round(&self, info: &StageInfo, outputs: Option<Vec<Kept>>) -> Tried {
        let mut known = self.worker.standings.known.lock();
        let standing = self.standing_id(info).filter(|_| self.is_round).and_then(|id| known.get_mut(&id));
        let Some(standing) = standing else { return Tried::Ran(outputs) };
        let (sizes, boxes) = (sizes_of(&standing.shares), self.env.link.grid().members.len() as u64);
        // Another key means shuffling all rows so far again.
        let has_time = self.job.series.as_ref().is_some_and(|series| !series.is_hurried);
        if info.bets.small_results != 0 && sizes.have_large_results(self.room.growth) && has_time {
            return Tried::Lost(info.bets.small_results);
        }
        if info.bets.even_key != 0 && self.room.has_hot_share(&sizes, boxes) && has_time {
            return Tried::Lost(info.bets.even_key);
        }
        // Those that the tasks can print need never come here.
        if info.bets.prints != 0 && sizes.have_large_results(1) {
            standing.shares.forget_results();
            return Tried::Ran(None);
        }
        Tried::Ran(outputs)
    }
}

pub(super) fn sizes_of(shares: &Shares) -> bets::Shares {
    let result_bytes = (!shares.are_results_large).then(|| shares.result_bytes());
    bets::Shares { bytes: shares.all().iter().map(|share| share.bytes).collect(), result_bytes }
}
