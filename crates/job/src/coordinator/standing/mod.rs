//! Standing execution: a scheduled job's stage is run in rounds while its window is open, and the job only does the rest.
//!
//! A round and a job give each segment the same order: "have your shares' results for this input". The segments keep rows and
//! results by their content, and do only what they have not done before. So the coordinator holds nothing that another box
//! could not, and only the job's own input defines its answer. Tokens that no segment could do go to the ordinary stage.

mod borrow;
mod founding;
mod judging;
mod led;
mod orders;
mod reports;
mod sources;
mod spreading;
mod writers;

use std::sync::Arc;

use futures::future::OptionFuture;
use xorcast_model::engine::{Plan, Reuse, STAGE_SEMANTICS, Source, StageInfo, Step, TokenRange};
use xorcast_model::{Digest, wire};

pub(super) use self::borrow::Loan;
pub use self::led::Led;
use self::led::LedStage;
use self::orders::{Call, Reaped};
use self::reports::Reports;
use self::sources::Sources;
use self::spreading::Located;
use self::writers::Writers;
use super::Run;
use super::buckets::is_exact_cover;
use super::ledger::Kept;
use crate::Series;
use crate::protocol::*;
use crate::worker::kept_bytes_max;

/// A stage whose plan or side inputs keep changing gains nothing from rounds.
const FRESH_STARTS_MAX: u32 = 4;
/// Of all that the coordinator would have to take. One box finishes a job only if its results are about half of this.
const RESULT_BYTES_MAX: u64 = 16 << 20;
/// A share with fewer bytes of rows is reduced in about a hundredth of a second.
const HEAVY_BYTES_MIN: u64 = 256 << 10;

/// A stage that could stand, with all its input.
pub(super) struct Candidate<'a> {
    pub series: Series,
    pub reuse: Reuse,
    pub plan: &'a Arc<dyn Plan>,
    pub info: &'a StageInfo,
    pub sides: &'a [Side],
    pub inputs: &'a Manifest,
}

impl Run<'_> {
    /// The same for two stages only if they make the same of the same rows.
    fn key_of(&self, series: Digest, fingerprint: Digest, info: &StageInfo, sides: &[Side]) -> Digest {
        let sides = Vec::from_iter(sides.iter().map(Side::digest));
        Digest::of(&wire::encode(&(series, STAGE_SEMANTICS, self.env.engine.zone_rules(), fingerprint, info, sides)))
    }

    /// Of the rows of one box's shares.
    fn share_bytes_max(&self) -> u64 {
        kept_bytes_max(self.env.resources.scratch.budget().limit_bytes()) as u64
    }

    fn is_cramped(&self, led: &LedStage, sources: &Sources) -> bool {
        founding::is_cramped(&self.env.link, &led.standing.charter, sources, self.share_bytes_max())
    }

    /// The stage's charter, which is drawn up now if there is none that fits. `None` if that would be in vain.
    async fn charter_for(&mut self, stage: &Candidate<'_>, sources: &Sources) -> Outcome<Option<Arc<LedStage>>> {
        let (key, known) = (
            self.key_of(stage.series.name, stage.reuse.fingerprint, stage.info, stage.sides),
            self.led_stage(stage.info),
        );
        let has_few_origins = |it: &LedStage| {
            let (rounds, missed) =
                (it.standing.notes.lock().rounds, founding::missed_bytes(&it.standing.charter, sources));
            // Most of the input would cross to other segments, uncoded. That costs more than all that has been done so far.
            let is_outgrown = 2 * missed > sources.bytes() || self.is_cramped(it, sources);
            let is_early = rounds <= 1 && !stage.series.is_hurried && missed > 0;
            is_outgrown || self.is_round && (is_early || stage.series.origins >= 2 * it.standing.charter.origins)
        };
        let is_fit = |it: &&Arc<LedStage>| it.standing.charter.standing.key == key && !has_few_origins(it);
        if let Some(fit) = known.as_ref().filter(is_fit) {
            return Ok(Some(fit.clone()));
        }
        // Boxes that deliver for the first time are no sign that the next start will be in vain too.
        let fresh_starts =
            known.as_ref().map_or(0, |it| it.standing.charter.fresh_starts + u32::from(!has_few_origins(it)));
        if fresh_starts > FRESH_STARTS_MAX || !self.is_round && !self.worker.led.is_wanted(stage.series.name) {
            return Ok(None);
        }
        self.found(stage, key, known, fresh_starts).await
    }

    /// The results that a job can take from the stage's shares. The ordinary stage must do all other tokens.
    pub(super) async fn reuse(&mut self, stage: &Candidate<'_>) -> Outcome<Vec<(Vec<TokenRange>, Kept)>> {
        let Some(sources) = self.sources(stage.inputs).await else { return Ok(Vec::new()) };
        // Shares would not keep that much, and the ordinary stage reduces one wave while it sends the next.
        let told = self.led_stage(stage.info).filter(|it| !self.is_cramped(it, &sources));
        if told.is_none() && sources.bytes_per_box_max(&self.env.link) > self.share_bytes_max() {
            return Ok(Vec::new());
        }
        let Some(led) = self.charter_for(stage, &sources).await? else { return Ok(Vec::new()) };
        let notes = *led.standing.notes.lock();
        self.timeline.add_rounds(notes.rounds, notes.load);
        let crews = led.standing.charter.crews.len();
        let may_print = notes.result_bytes.is_none() && stage.info.bets.prints != 0;
        let writer = self.writer_for(stage.plan, stage.info, notes.result_bytes.unwrap_or(u64::MAX >> 16), crews).await;
        let (began, reports, stay) = (self.timeline.began, Reports::default(), writer.is_some());
        let call = || Call {
            reduce: if notes.are_results_large || may_print { Reduce::Whole } else { Reduce::Changed },
            returned_bytes_max: if stay { 0 } else { u64::MAX },
            reports: reports.clone(),
            ..Call::of(&stage.series, began)
        };
        let mut writers = writer.map(|it| Writers::new(self, (stage.plan.clone(), it), led.clone(), reports.clone()));
        let mut reaped = tokio::select! { biased;
            reaped = self.order(&led, &sources, call()) => reaped?,
            Some(never) = OptionFuture::from(writers.as_mut().map(Writers::gather)) => match never {},
        };
        if reaped.has_failed
            && sources.have_gone_dark(&self.env.link)
            && let Some(sources) = self.sources(stage.inputs).await
        {
            reaped = self.order(&led, &sources, call()).await?;
        }
        let bytes = reaped.bundles.iter().map(|it| it.summary.bytes).sum();
        let writers = match writers {
            _ if !reaped.outputs.is_empty() => None,
            Some(writers) if writers.count() > 0 => Some(writers),
            _ => (self.writer_for(stage.plan, stage.info, bytes, reaped.bundles.len()).await)
                .map(|it| Writers::new(self, (stage.plan.clone(), it), led.clone(), reports)),
        };
        self.use_results(&led, stage, writers, reaped).await
    }

    /// The whole output if it can be written from where the results are. Otherwise the results themselves.
    async fn use_results(
        &mut self,
        led: &LedStage,
        &Candidate { info, sides, inputs, .. }: &Candidate<'_>,
        writers: Option<Writers>,
        Reaped { mut bundles, mut outputs, .. }: Reaped,
    ) -> Outcome<Vec<(Vec<TokenRange>, Kept)>> {
        if let Some(writers) = writers {
            let covered = Vec::from_iter(bundles.iter().flat_map(|it| &it.ranges).copied());
            if !is_exact_cover(covered.clone()) {
                let rest = self.run_rest(info, sides, inputs, &covered).await?;
                let ranges = super::buckets::subtract(TokenRange::ALL, &itertools::sorted(covered).collect::<Vec<_>>());
                match self.bundle_here(led, &rest, &ranges).await? {
                    Some(located) => bundles.push(located),
                    None => {
                        outputs = rest
                            .into_iter()
                            .zip([ranges].into_iter().chain(std::iter::repeat(Vec::new())))
                            .map(|(a, b)| (b, a))
                            .collect()
                    }
                }
            }
            if outputs.is_empty()
                && let Some(written) = self.write(writers, &bundles).await?
            {
                return Ok(vec![(vec![TokenRange::ALL], Kept::Output(written))]);
            }
        }
        outputs.extend(self.fetch_bundles(&bundles).await?);
        Ok(outputs)
    }

    /// Results of the ordinary stage, where writers can pull them like any crew's. `None` if they are text already.
    async fn bundle_here(&self, led: &LedStage, results: &[Kept], ranges: &[TokenRange]) -> Outcome<Option<Located>> {
        let (mut chunks, mut conflicting_rows) = (Vec::new(), 0);
        for kept in results {
            match kept {
                Kept::Inline { chunks: blobs, conflicting_rows: conflicts, .. } => {
                    conflicting_rows += conflicts;
                    chunks.extend(blobs.iter().map(|blob| blob.read_all()).collect::<Result<Vec<_>, _>>()?);
                }
                Kept::Stored(StoredParts { parts, conflicting_rows: conflicts, frames }) if frames.is_empty() => {
                    conflicting_rows += conflicts;
                    for part in parts {
                        chunks.extend(self.env.vault.fetch_all(xorcast_net::Class::Output, &part.object).await?);
                    }
                }
                _ => return Ok(None),
            }
        }
        let chunk = |content: bytes::Bytes| WeighedChunk { weight: content.len() as u64, content, conflicting_rows: 0 };
        let conflicts = WeighedChunk { conflicting_rows, ..chunk(Default::default()) };
        let results = SlotResults::from([(0, chunks.into_iter().map(chunk).chain([conflicts]).collect())]);
        let summary = self.worker.keep_results(led.standing.id, self.job.key, &Bundle::from([(0, results)]));
        Ok(Some(Located { summary, delegate: self.env.link.id(), content: None, ranges: ranges.to_vec() }))
    }

    /// Brings the stage's shares up to the input so far. Gives their results if it has them all, and the next stage can stand too.
    pub(super) async fn round(&mut self, stage: &Candidate<'_>) -> Outcome<Option<Vec<Kept>>> {
        let Some(sources) = self.sources(stage.inputs).await else { return Ok(None) };
        let Some(led) = self.charter_for(stage, &sources).await? else { return Ok(None) };
        if stage.series.is_sample {
            return self.proclaim(&led, sources, Call::of(&stage.series, self.timeline.began)).await.map(|()| None);
        }
        let reduce = if led.standing.notes.lock().are_results_large { Reduce::Nothing } else { Reduce::Changed };
        let call = Call { reduce, returned_bytes_max: 0, ..Call::of(&stage.series, self.timeline.began) };
        let reports = call.reports.clone();
        let Reaped { bundles, load, result_bytes, share_bytes, are_too_large, has_failed, .. } =
            self.order(&led, &sources, call).await?;
        let Charter { standing, maps_once, crews, .. } = &led.standing.charter;
        // Any new row makes all of a share's results stale, so each round would reduce every row so far, in vain.
        let is_in_vain = !standing.has_slots && !maps_once && share_bytes.iter().any(|&it| it >= HEAVY_BYTES_MIN);
        let is_too_much = result_bytes > RESULT_BYTES_MAX
            && self.writer_for(stage.plan, stage.info, result_bytes, crews.len()).await.is_none();
        *led.share_bytes.lock() = share_bytes;
        let samples = reports.so_far().into_iter().map(|(crew, it)| (crew, it.summary.sample));
        led.samples.lock().extend(samples.filter(|it| !it.1.is_empty()));
        {
            let notes = &mut *led.standing.notes.lock();
            (notes.rounds, notes.load, notes.result_bytes) = (notes.rounds + 1, notes.load + load, Some(result_bytes));
            notes.are_results_large |= are_too_large || is_in_vain || is_too_much;
        }
        if has_failed {
            return Err(Failure::of_box("some shares could not take their rows in"));
        }
        let (plan, finished) =
            (stage.plan.clone(), [&self.steps.finished[..], &[(stage.info.id, result_bytes)]].concat());
        let next = self.env.cpu.planning(move || plan.next_step(&finished)).await?;
        let may_go_on = matches!(next, Step::Run(next) if next.may_stand());
        if !may_go_on || !is_exact_cover(bundles.iter().flat_map(|it| &it.ranges).copied().collect()) {
            return Ok(None);
        }
        let fetched = self.fetch_bundles(&bundles).await?;
        Ok((fetched.len() == bundles.len()).then(|| fetched.into_iter().map(|(_, kept)| kept).collect()))
    }

    /// `None` if no segment can speak for some of the input.
    async fn sources(&self, inputs: &Manifest) -> Option<Sources> {
        Sources::after_stalls(&self.env.link, inputs, &self.job.shunned).await
    }
}

impl Candidate<'_> {
    fn topics(&self) -> Vec<(u16, Digest)> {
        let topic = |(input, source): (u16, &Source)| match source {
            Source::Table(table) if self.reuse.is_map_light => Some((input, *self.series.topics.get(table)?)),
            _ => None,
        };
        (0..).zip(&self.info.inputs).filter_map(topic).collect()
    }
}
