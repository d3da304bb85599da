//! Lets a job reduce the rows that another series keeps, so that queries with one key share one shuffle.
//!
//! A borrower changes nothing of the lender's. It works on a copy of the shares, and the owners reduce their rows with its plan.
//! A schedule keeps those results. Its rounds follow the lender's, and reduce each slot once its rows have stopped coming.

use std::collections::BTreeMap;
use std::sync::Arc;

use xorcast_model::engine::{Lender, Plan, Reuse, Slots, Source, StageInfo, Step, TokenRange};
use xorcast_model::{Digest, wire};

use super::judging::sizes_of;
use super::shares::{Share, Shares};
use super::{Candidate, Standing, StandingId, Standings, bytes_of, is_worth_adding};
use crate::Series;
use crate::coordinator::Run;
use crate::coordinator::ledger::Kept;
use crate::protocol::*;

/// A guess at how late rows come. A wrong one costs only time.
const UNSETTLED_MINUTES: u32 = 3;

/// Another series' stage, whose history is all part of this job's input.
pub(in crate::coordinator) struct Loan {
    lender: StandingId,
    standing: Standing,
    spec: StandingSpec,
    history_bytes: u64,
    new: Manifest,
}

/// What a series has made of its lender's rows.
#[derive(Clone)]
pub(super) struct Borrowed {
    lender: StandingId,
    /// Of the lender's key, and the borrower's plan and side inputs.
    fingerprint: Digest,
    /// The results reflect so many layers of the lender's history, which have this digest.
    layers: (usize, Digest),
    /// But not in these slots.
    put_off: Slots,
    /// `None` if they are too large to keep.
    results: Option<BTreeMap<Vec<TokenRange>, SlotResults>>,
}

impl Borrowed {
    fn of(lender: StandingId, fingerprint: Digest, shares: &Shares, put_off: Slots) -> Self {
        let (count, is_small) = (shares.layer_slots.len(), !sizes_of(shares).have_large_results(1));
        let results = |share: &Share| Some((share.ranges.clone(), share.results.clone()?.loose));
        let results = is_small.then(|| shares.all().iter().filter_map(results).collect());
        Self { lender, fingerprint, layers: (count, shares.digest_of_layers(count)), put_off, results }
    }

    /// `None` if the lender's history does not begin with what the results reflect.
    fn stale_slots(&self, shares: &Shares) -> Option<Slots> {
        let (count, digest) = self.layers;
        let later = shares.layer_slots.get(count..).filter(|_| shares.digest_of_layers(count) == digest)?;
        Some(later.iter().fold(self.put_off, |all, slots| all | slots))
    }
}

/// The slots that the next files will probably touch again: the newest minutes of the last ones.
fn unsettled_slots(shares: &Shares) -> Slots {
    shares.layer_slots.last().map_or(0, |slots| slots & !(slots >> UNSETTLED_MINUTES))
}

impl Standings {
    pub fn lender_generation(&self, series: Digest) -> Option<u32> {
        let lender = self.borrowed.lock().get(&series).filter(|it| it.results.is_some())?.lender;
        Some(self.known.lock().get(&lender)?.generation)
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
        for (id, standing) in others.filter(|((series, _), _)| Some(*series) != own) {
            let Some(history) = &standing.history else { continue };
            let StageSpec { query, info, sides, standing: spec, .. } = wire::decode_compressed(&history.spec)?;
            let Some(loan) = spec.and_then(|spec| self.loan(id, standing, spec, &info)) else { continue };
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
                    for key in self.worker.standings.give_up(|series| *series != own) {
                        self.worker.spawn(self.worker.tell_all(Release::Ended(key)));
                    }
                }
                return Ok(Some((plan, loan)));
            }
        }
        Ok(None)
    }

    fn loan(&self, lender: StandingId, standing: Standing, spec: StandingSpec, info: &StageInfo) -> Option<Loan> {
        let [source @ Source::Table(_)] = &info.inputs[..] else { return None };
        let entry = |object| Entry { input: 0, layer: 0, object, lacking: 0 };
        let input = self.datasets.get(source)?.objects.iter().cloned().map(entry).collect();
        let (history, new) = standing.shares.split(&input)?;
        // The lender's own rounds will catch up. But a job would shuffle what is new whole, where it might have combined it.
        let is_near = bytes_of(&new) <= bytes_of(&history) && is_worth_adding(&history, &new);
        let loan = Loan { lender, standing, spec, history_bytes: bytes_of(&history), new };
        (!history.is_empty() && (is_near || self.is_round)).then_some(loan)
    }

    /// The results for the lender's shares. The ordinary stage must do any that are lost. A round takes in no new files.
    pub(in crate::coordinator) async fn borrow(
        &mut self,
        Loan { lender, mut standing, spec, history_bytes, new }: Loan,
        plan: &Arc<dyn Plan>,
        info: &StageInfo,
        sides: &[Side],
    ) -> Outcome<Vec<(Vec<TokenRange>, Kept)>> {
        let new = if self.is_round { Manifest::new() } else { new };
        let (planner, asked, own) = (plan.clone(), info.clone(), self.job.series.as_ref().map(|series| series.name));
        let reuse = self.env.cpu.brief(move || own.and_then(|_| planner.reuse(&asked))).await;
        let mut stage = Candidate {
            series: Series {
                name: lender.0,
                topics: Default::default(),
                origins: standing.origins,
                always_overhears: false,
                is_hurried: false,
            },
            reuse: Reuse {
                fingerprint: reuse.as_ref().map_or(standing.fingerprint, |it| it.fingerprint),
                has_slots: spec.has_slots,
                is_map_light: true,
            },
            plan: None,
            borrower: None,
            info,
            sides,
            inputs: &new,
            zone_rules: self.env.engine.zone_rules(),
        };
        let fingerprint = Digest::of(&wire::encode(&(standing.key, stage.fingerprint())));
        stage.borrower = reuse.is_some().then_some(fingerprint);

        let keeper = own.filter(|_| spec.has_slots && reuse.is_some_and(|it| it.has_slots));
        let known = keeper.and_then(|own| self.worker.standings.borrowed.lock().get(&own).cloned());
        let known = known.filter(|it| it.fingerprint == fingerprint);
        let put_off = if self.is_round { unsettled_slots(&standing.shares) } else { 0 };
        match known.and_then(|it| Some((it.stale_slots(&standing.shares)?, it.results))) {
            // Until there are some results, nothing says that they are small.
            Some((stale, Some(results))) if self.is_round || results.values().any(|it| !it.is_empty()) => {
                standing.shares.replace_results(results, stale, put_off);
            }
            None if self.is_round && keeper.is_some() => standing.shares.replace_results(BTreeMap::new(), 0, put_off),
            _ if self.is_round => return Ok(Vec::new()),
            _ => standing.shares.forget_results(),
        }
        let is_by_slot = !standing.shares.are_results_large;
        self.timeline.add_bytes("reused", history_bytes);
        let outputs = self.update(&stage, &mut standing, &new).await?.outputs;
        if let Some(own) = keeper.filter(|_| is_by_slot && new.is_empty()) {
            self.worker
                .standings
                .borrowed
                .lock()
                .insert(own, Borrowed::of(lender, fingerprint, &standing.shares, put_off));
        }
        self.keep_outputs(&standing.shares, outputs)
    }
}
