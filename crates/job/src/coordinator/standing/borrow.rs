//! Lets a job reduce the rows that another series keeps, so that queries with one key share one shuffle.
//!
//! A borrower changes nothing of the lender's. It works on a copy of the shares, and the owners reduce their rows with its plan.

use std::sync::Arc;

use xorcast_model::engine::{Lender, Plan, Reuse, Source, StageInfo, Step, TokenRange};
use xorcast_model::{Digest, wire};

use super::{Candidate, Standing, bytes_of, is_worth_adding};
use crate::Series;
use crate::coordinator::ledger::Kept;
use crate::coordinator::{Run, prepare};
use crate::protocol::*;

/// Another series' stage, whose history is all part of this job's input.
pub(in crate::coordinator) struct Loan {
    series: Digest,
    standing: Standing,
    spec: StandingSpec,
    history_bytes: u64,
    new: Manifest,
}

impl Run<'_> {
    /// The plan that starts from a lender's rows, if there is one. From then on the boxes are told to plan likewise.
    /// A round that finds a lender frees what its own series keeps.
    pub(in crate::coordinator) async fn borrowing(
        &mut self,
        plan: &Arc<dyn Plan>,
    ) -> Outcome<Option<(Arc<dyn Plan>, Loan)>> {
        let own = self.job.series.as_ref().map(|series| series.name);
        // Rounds make for a sooner result, so the first schedule never gives them up.
        let prefers_own = match own {
            Some(_) if self.is_round => !self.env.cpu.is_background(),
            Some(series) => !self.worker.standing_stages(series).await.is_empty(),
            None => false,
        };
        if prefers_own {
            return Ok(None);
        }
        // The job that goes first may be the lender's, which adds the last files.
        self.until_resumed().await;
        let others = self.worker.standings.known.lock().clone().into_iter();
        for ((series, _), standing) in others.filter(|((series, _), _)| Some(*series) != own) {
            let Some(history) = &standing.history else { continue };
            let StageSpec { query, info, sides, standing: spec, .. } = wire::decode_compressed(&history.spec)?;
            let Some(loan) = spec.and_then(|spec| self.loan(series, standing, spec, &info)) else { continue };
            let (planner, lender) = (plan.clone(), Lender { query, info });
            let replan = move || {
                let plan = planner.borrowing(&lender)?;
                let Ok(Step::Run(first)) = plan.next_step(&[]) else { return None };
                Some((plan, first, lender))
            };
            let Some((plan, first, lender)) = self.env.cpu.brief(replan).await else { continue };
            let shared = lender.info.sides.iter().zip(&sides).filter(|(source, _)| first.sides.contains(source));
            let (sources, digests): (Vec<Source>, Vec<_>) =
                shared.map(|(it, side)| (it.clone(), side.digest())).unzip();
            if self.sides(&sources).await?.iter().map(Side::digest).eq(digests) {
                self.lender = Some(lender);
                if let Some(own) = own.filter(|_| self.is_round) {
                    for key in self.worker.standings.retain(|series| *series != own) {
                        self.worker.spawn(self.worker.tell_all(Release::Ended(key)));
                    }
                }
                return Ok(Some((plan, loan)));
            }
        }
        Ok(None)
    }

    fn loan(&self, series: Digest, standing: Standing, spec: StandingSpec, info: &StageInfo) -> Option<Loan> {
        let [source @ Source::Table(_)] = &info.inputs[..] else { return None };
        let entry = |object| Entry { input: 0, layer: 0, object, lacking: 0 };
        let input = self.datasets.get(source)?.objects.iter().cloned().map(entry).collect();
        let (history, new) = standing.shares.split(&input)?;
        // The lender's own rounds will catch up. But a job would shuffle what is new whole, where it might have combined it.
        let is_near = bytes_of(&new) <= bytes_of(&history) && is_worth_adding(&history, &new);
        let loan = Loan { series, standing, spec, history_bytes: bytes_of(&history), new };
        (!history.is_empty() && (is_near || self.is_round)).then_some(loan)
    }

    /// The results for the lender's shares. The ordinary stage must do any that are lost.
    pub(in crate::coordinator) async fn borrow(
        &mut self,
        Loan { series, mut standing, spec, history_bytes, new }: Loan,
        info: &StageInfo,
        sides: &[Side],
    ) -> Outcome<Vec<(Vec<TokenRange>, Kept)>> {
        let stage = Candidate {
            series: Series {
                name: series,
                topics: Default::default(),
                origins: standing.origins,
                always_overhears: false,
                is_hurried: false,
            },
            reuse: Reuse { fingerprint: standing.fingerprint, has_slots: spec.has_slots, is_map_light: true },
            plan: None,
            info,
            sides,
            inputs: &new,
            zone_rules: self.env.engine.zone_rules(),
        };
        standing.shares.forget_results();
        self.timeline.add_bytes("reused", history_bytes);
        let outputs = self.update(&stage, &mut standing, &new).await?.outputs;
        outputs.into_iter().map(|(ranges, output)| Ok((ranges, prepare::keep(output, &self.scratch)?))).collect()
    }
}
