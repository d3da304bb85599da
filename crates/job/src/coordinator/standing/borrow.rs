//! Lets a job reduce the rows that another series keeps, so that queries with one key share one shuffle.
//!
//! A borrower gives the lender's order with its own plan. The cells keep a schedule's results as they do the lender's. Its rounds
//! follow the lender's, and reduce each slot once its rows have stopped coming.

use std::sync::Arc;

use xorcast_model::engine::{Lender, Plan, Source, StageInfo, Step, TokenRange};
use xorcast_model::{Digest, wire};

use super::led::{Led, LedStage, StandingId};
use super::orders::Call;
use super::sources::Sources;
use crate::Series;
use crate::batches::Dealing;
use crate::coordinator::ledger::Kept;
use crate::coordinator::{Run, Work, bets, outline};
use crate::protocol::*;

/// Another series' stage, whose input is mostly this job's.
pub(in crate::coordinator) struct Loan(Arc<LedStage>);

/// What a series has made of its lender's rows.
#[derive(Clone, Copy)]
pub(super) struct Borrowed {
    lender: StandingId,
    /// As in [`Borrower`].
    key: Digest,
    /// `None` if they are too large to keep.
    result_bytes: Option<u64>,
}

impl Led {
    pub fn lender_generation(&self, series: Digest) -> Option<u32> {
        let lender = self.borrowed.lock().get(&series).filter(|it| it.result_bytes.is_some())?.lender;
        Some(self.all().get(&lender)?.standing.notes.lock().rounds)
    }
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
            Some(_) if self.is_round => {
                !self.env.cpu.is_background() || self.job.series.iter().any(|it| it.reads_a_range)
            }
            Some(series) => {
                self.inherit(series).await;
                !self.worker.led.stages_of(series).is_empty()
            }
            None => false,
        };
        if prefers_own {
            return Ok(None);
        }
        // The job that goes first may be the lender's, which adds the last files.
        self.until_resumed().await;
        for (_, led) in self.worker.led.all().into_iter().filter(|((series, _), _)| Some(*series) != own) {
            if !self.is_near(&led) {
                continue;
            }
            let StageSpec { query, info, sides, .. } = wire::decode_compressed(&led.standing.charter.spec)?;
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
                self.give_up(|(series, _)| self.is_round && Some(*series) == own);
                return Ok(Some((plan, Loan(led))));
            }
        }
        Ok(None)
    }

    /// Whether the job's input and the lender's have most in common.
    fn is_near(&self, led: &LedStage) -> bool {
        let [source @ Source::Table(_)] = &led.standing.planner.spec.info.inputs[..] else { return false };
        let objects = self.datasets.get(source).into_iter().flat_map(|it| it.objects.iter().cloned());
        let entries = objects.map(|object| Entry { input: 0, object, lacking: 0 }).collect();
        let Some(all) = Sources::of(&self.env.link, &entries, &self.job.shunned) else { return false };
        let ((new, gone), told) = (all.beyond(led), led.told.lock().values().map(Vec::len).sum::<usize>());
        // The lender's own rounds will catch up. But a job would shuffle what is new whole, where it might have combined it.
        gone * 2 < told && (self.is_round || new.bytes() * 2 <= all.bytes())
    }

    /// The results for the lender's shares. The ordinary stage must do any that are lost. A round takes in no new files.
    pub(in crate::coordinator) async fn borrow(
        &mut self,
        Loan(led): Loan,
        plan: &Arc<dyn Plan>,
        info: &StageInfo,
        sides: &[Side],
        inputs: &Manifest,
    ) -> Outcome<Vec<(Vec<TokenRange>, Kept)>> {
        let Some(sources) = self.sources(inputs).await else { return Ok(Vec::new()) };
        let (planner, asked, own) = (plan.clone(), info.clone(), self.job.series.as_ref().map(|series| series.name));
        let reuse = own.zip(self.env.cpu.brief(move || own.and_then(|_| planner.reuse(&asked))).await);
        let Charter { series, stage, standing, .. } = led.standing.charter;
        let lasting = reuse.map(|(own, reuse)| {
            self.key_of(own, Digest::of(&wire::encode(&(led.standing.id, reuse.fingerprint))), info, sides)
        });
        let work = Work { job: lasting.unwrap_or(self.job.key), ..self.work_on(info, sides) };
        let spec = outline(self.env, work, &Manifest::new(), Some(standing), Dealing::Whole).spec;
        let key = lasting.unwrap_or_else(|| Digest::of(&spec));

        let keeper = reuse.filter(|it| standing.has_slots && it.1.has_slots).map(|it| it.0);
        let known =
            keeper.and_then(|own| self.worker.led.borrowed.lock().get(&own).copied()).filter(|it| it.key == key);
        let reduce = match known.map(|it| it.result_bytes) {
            Some(Some(_)) | None if self.is_round && keeper.is_some() => Reduce::Settled,
            _ if self.is_round => return Ok(Vec::new()),
            // Until there are some results, nothing says that they are small.
            Some(Some(1..)) => Reduce::Changed,
            _ => Reduce::Whole,
        };
        let call = Call {
            reduce,
            returned_bytes_max: if self.is_round { 0 } else { u64::MAX },
            borrower: Some(Borrower { key, spec }),
            is_as_told: self.is_round,
            ..Call::of(&Series::default(), self.timeline.began)
        };
        let mut reaped = self.order(&led, &sources, call).await?;
        if let Some(own) = keeper.filter(|_| reduce != Reduce::Whole) {
            let result_bytes = (!reaped.are_too_large).then_some(reaped.result_bytes);
            let sizes = bets::Shares { bytes: std::mem::take(&mut reaped.share_bytes), result_bytes };
            let result_bytes = result_bytes.filter(|_| !sizes.have_large_results(1));
            self.worker.led.borrowed.lock().insert(own, Borrowed { lender: (series, stage), key, result_bytes });
        }
        if !self.is_round {
            reaped.outputs.extend(self.fetch_bundles(&reaped.bundles).await?);
        }
        Ok(reaped.outputs)
    }
}
