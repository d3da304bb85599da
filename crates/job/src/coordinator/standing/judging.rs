//! Judges a standing stage's bets after each round.

use std::sync::Arc;

use xorcast_model::engine::{Plan, StageId, StageInfo};

use crate::coordinator::ledger::Kept;
use crate::coordinator::{Run, Tried};

impl Run<'_> {
    /// The plan without the bets that the series' standing stages do without.
    pub(in crate::coordinator) async fn as_rounds_left_it(&self, plan: Arc<dyn Plan>) -> Arc<dyn Plan> {
        let Some(series) = &self.job.series else { return plan };
        self.inherit(series.name).await;
        self.worker.led.stages_of(series.name).into_iter().fold(plan, |plan, id| plan.losing(id))
    }

    /// Whether rounds run the stage, or have.
    pub(in crate::coordinator) fn has_rounds(&self, info: &StageInfo) -> bool {
        let may_stand = self.job.series.is_some() && info.may_stand() && self.lender.is_none();
        may_stand && (self.is_round || self.led_stage(info).is_some())
    }

    /// The plan to go on with. A round also frees what the boxes keep of the stage.
    pub(in crate::coordinator) fn lose(
        &mut self,
        plan: Arc<dyn Plan>,
        info: &StageInfo,
        bet: StageId,
    ) -> Arc<dyn Plan> {
        if let Some(series) = self.job.series.as_ref().filter(|_| self.is_round || self.has_founded) {
            tracing::info!(?info.bets, bet, "the rounds start again with another key");
            self.give_up(|id| *id == (series.name, info.id));
        }
        self.steps.lost_bets.push(bet);
        plan.losing(bet)
    }

    /// A job only passes its outputs on.
    pub(in crate::coordinator) fn judge_round(&self, info: &StageInfo, outputs: Option<Vec<Kept>>) -> Tried {
        let Some(led) = self.led_stage(info).filter(|_| self.is_round) else { return Tried::Ran(outputs) };
        let (sizes, boxes) = (led.sizes(), self.env.link.grid().members.len() as u64);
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
            led.standing.notes.lock().are_results_large = true;
            return Tried::Ran(None);
        }
        Tried::Ran(outputs)
    }
}
