//! Makes a job's output from results that have stayed in their cells. Boxes on many segments each write one range of it, so
//! no segment carries more than a part.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tokio::time::Instant;
use xorcast_model::engine::{Plan, StageInfo, Token, TokenRange};
use xorcast_model::{NodeId, wire};
use xorcast_net::Class;

use crate::attempts::{Attempt, Finish, Race, delegation};
use crate::batches::Dealing;
use crate::coordinator::ledger::Kept;
use crate::coordinator::outline::outline;
use crate::coordinator::{FETCHES_AT_ONCE, Phase, Run, prepare};
use crate::passing::output_purpose;
use crate::protocol::*;
use crate::results::Results;
use crate::worker::fetch_bundle;

/// A window's first results stay in their cells once they would take the coordinator's segment this long. It would carry them
/// three times, and writers cost a round trip.
const FIRST_AIRTIME_MAX: Duration = Duration::from_millis(60);
/// Nobody waits so much for others, and a revision that one box writes shares frames with the one before.
const CENTRAL_AIRTIME_MAX: Duration = Duration::from_millis(400);
const CENTRAL_BYTES_MAX: u64 = 5 << 20;
const CELLS_MIN: usize = 4;
const PART_BYTES_MIN: u64 = 64 << 10;
/// Each writer asks every cell, and each part's keepers go into the log.
const WRITERS_MAX: usize = 32;
const HOLDERS_NAMED: usize = 3;

/// A crew's results.
pub struct Located {
    pub summary: BundleSummary,
    /// It has them for sure, and the other members soon will.
    pub delegate: NodeId,
    pub members: Vec<NodeId>,
    /// If the delegate has sent them along.
    pub content: Option<Bytes>,
    /// Of the shares whose results they are.
    pub ranges: Vec<TokenRange>,
}

impl Run<'_> {
    /// The stage that writes the output from where the results are, if they are too much for the coordinator's segment.
    pub(super) async fn writer_for(
        &self,
        plan: &Arc<dyn Plan>,
        info: &StageInfo,
        bytes: u64,
        cells: usize,
    ) -> Option<StageInfo> {
        let (link, plan, info) = (&self.env.link, plan.clone(), info.clone());
        let is_first = self.job.earlier_output.is_empty() && self.preview.is_none();
        let airtime_max = if is_first { FIRST_AIRTIME_MAX } else { CENTRAL_AIRTIME_MAX };
        let is_much = bytes > CENTRAL_BYTES_MAX || link.airtime(link.grid().segment_of(link.id()), bytes) > airtime_max;
        (is_much && cells >= CELLS_MIN).then_some(())?;
        self.env.cpu.planning(move || plan.writer_after(&info)).await
    }

    /// Those that their cells have lost are left out. To ask for them again might only have them evict each other again.
    pub(super) async fn fetch_bundles(&self, bundles: &[Located]) -> Outcome<Vec<(Vec<TokenRange>, Kept)>> {
        let fetch = async |located: &Located| {
            let content = match located.content.clone() {
                None => fetch_bundle(&self.env.link, located.summary.id, self.holders(located)).await,
                content => content,
            };
            let (Some(content), scratch) = (content, self.scratch.clone()) else { return Ok(None) };
            let keep = move || {
                let slots =
                    wire::decode_compressed::<Bundle>(&content)?.into_values().flat_map(SlotResults::into_values);
                prepare::keep(TaskOutput::Inline(slots.flatten().collect()), &scratch)
            };
            Ok(Some((located.ranges.clone(), self.env.cpu.brief(keep).await?)))
        };
        let fetched = stream::iter(bundles.iter().map(fetch).collect_vec()).buffered(FETCHES_AT_ONCE);
        fetched.try_filter_map(|it| std::future::ready(Ok(it))).try_collect().await
    }

    fn holders(&self, located: &Located) -> Vec<NodeId> {
        [located.delegate].into_iter().chain(delegation(&self.env.link, &located.members).neighbours).unique().collect()
    }

    /// The whole output, unless something fails. The bundles must have all results.
    pub(super) async fn write(
        &mut self,
        plan: Arc<dyn Plan>,
        info: StageInfo,
        bundles: &[Located],
    ) -> Outcome<Option<StoredParts>> {
        self.timeline.enter(Phase::Output);
        let (env, link, summaries) = (self.env, &self.env.link, || bundles.iter().map(|it| &it.summary));
        let wanted = summaries().map(|it| it.bytes).sum::<u64>().div_ceil(PART_BYTES_MIN) as usize;
        // Each job starts at another cell, so that all take turns at keeping outputs.
        let turn = usize::from(u16::from_le_bytes([self.job.key.0[14], self.job.key.0[15]])) % bundles.len();
        let parts = wanted.clamp(1, WRITERS_MAX.min(bundles.len()));
        let writers = (0..parts).map(|part| &bundles[(turn + part * bundles.len() / parts) % bundles.len()]);
        let writers = writers.map(|it| self.holders(it)).collect_vec();

        let (sample, resources) = (summaries().flat_map(|it| it.sample.clone()).collect_vec(), env.resources.clone());
        let (mut header, writer) = (Results::new(self.scratch.clone()), info.clone());
        header.push_output(&plan.output_header())?;
        let splitters = env.cpu.planning(move || plan.splitters(&writer, &sample, parts, &resources)).await;
        let Ok(splitters) = splitters.inspect_err(|error| tracing::warn!(%error, "no splitters")) else {
            return Ok(None);
        };
        let sides = [Side::Chunks(splitters)];
        let outlined = outline(env, self.work_on(&info, &sides), &Manifest::new(), None, Dealing::Whole);
        let outlined = self.worker.registry.publish(Arc::new(outlined));

        let named = |it: &Located| (it.summary.id, self.holders(it).into_iter().take(HOLDERS_NAMED).collect());
        let sources = bundles.iter().map(named).collect_vec();
        let first_token = |part: usize| ((part as u64) << Token::BITS) / parts as u64;
        let introduction = Introduce { coordinator: link.id(), spec: outlined.spec.clone() };
        // Or each would have to ask for the stage when the first writer comes.
        for it in bundles.iter().filter(|it| writers.iter().all(|writer| writer[0] != it.delegate)) {
            let (link, node) = (link.clone(), it.delegate);
            let request = MapBundle { introduction: introduction.clone(), bundle: it.summary.id };
            let tell = async move { call(&link, node, Class::Control, &request).await };
            self.worker.spawn(self.ended.token().clone().run_until_cancelled_owned(tell));
        }
        let ask = |Attempt { work, node }, _: &_| {
            let request = WritePart {
                introduction: introduction.clone(),
                range: TokenRange { first: first_token(work) as Token, last: (first_token(work + 1) - 1) as Token },
                bundles: sources.clone(),
            };
            async move {
                let asked_at = Instant::now();
                let Written { stored, before_puts } = call(link, node, Class::Control, &request).await?;
                let began = asked_at + before_puts.min(asked_at.elapsed());
                stored.parts.iter().for_each(|part| env.vault.note_output_put(part.object.id, began));
                Ok(stored)
            }
        };
        let race = Race::in_turn(link, writers.into_iter().map(Into::into).collect(), true);
        let (mut all, Finish { done, mishaps }) =
            try_join(header.store(env, output_purpose(self.job.key)), race.run(ask)).await?;
        self.timeline.note_mishaps(&link.grid(), mishaps, "writers_moved");
        let Some(written) = done.into_iter().collect::<Option<Vec<_>>>() else { return Ok(None) };
        self.timeline.count("writers", parts as u64);
        all.extend(written.into_iter().flat_map(|(_, stored)| stored.parts));
        let conflicting_rows = summaries().map(|it| it.conflicting_rows).sum();
        Ok(Some(StoredParts { parts: all, conflicting_rows, ..Default::default() }))
    }
}
