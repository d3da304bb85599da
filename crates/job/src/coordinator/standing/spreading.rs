//! Decides whether a job's results stay in their cells, for [writers](super::writers) to make the output, or else fetches them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use xorcast_model::engine::{Plan, StageInfo, TokenRange};
use xorcast_model::{NodeId, wire};
use xorcast_net::Link;

use super::writers::Writers;
use crate::attempts::delegation;
use crate::coordinator::ledger::Kept;
use crate::coordinator::{FETCHES_AT_ONCE, Phase, Run, prepare};
use crate::protocol::*;
use crate::worker::fetch_bundle;

/// A window's first results stay in their cells once they would take the coordinator's segment this long. It would carry them
/// three times, and writers cost a round trip.
const FIRST_AIRTIME_MAX: Duration = Duration::from_millis(60);
/// Nobody waits so much for others, and a revision that one box writes shares frames with the one before.
const CENTRAL_AIRTIME_MAX: Duration = Duration::from_millis(400);
const CENTRAL_BYTES_MAX: u64 = 5 << 20;
const CELLS_MIN: usize = 4;

/// A crew's results.
pub struct Located {
    pub summary: BundleSummary,
    /// It has them for sure, and its neighbours soon will.
    pub delegate: NodeId,
    /// If the delegate has sent them along.
    pub content: Option<Bytes>,
    /// Of the shares whose results they are.
    pub ranges: Vec<TokenRange>,
}

/// Whom to ask for the results that a delegate has reported, the surest first.
pub fn holders(link: &Link, delegate: NodeId) -> Vec<NodeId> {
    let grid = link.grid();
    let members =
        Vec::from_iter(grid.segment_of(delegate).into_iter().flat_map(|it| grid.nodes_on(it)).chain([delegate]));
    [delegate].into_iter().chain(delegation(link, &members).neighbours).unique().collect()
}

impl Run<'_> {
    /// Of results whose output the coordinator makes itself.
    pub(super) fn central_bytes_max(&self) -> u64 {
        let (link, is_first) = (&self.env.link, self.job.earlier_output.is_empty() && self.preview.is_none());
        let airtime_max = if is_first { FIRST_AIRTIME_MAX } else { CENTRAL_AIRTIME_MAX };
        let airtime = link.airtime(link.grid().segment_of(link.id()), CENTRAL_BYTES_MAX).max(airtime_max);
        (CENTRAL_BYTES_MAX as f64 * airtime_max.div_duration_f64(airtime)) as u64
    }

    /// The stage that writes the output from where the results are, if they are too much for the coordinator's segment.
    pub(super) async fn writer_for(
        &self,
        plan: &Arc<dyn Plan>,
        info: &StageInfo,
        bytes: u64,
        cells: usize,
    ) -> Option<StageInfo> {
        (bytes > self.central_bytes_max() && cells >= CELLS_MIN).then_some(())?;
        let (plan, info) = (plan.clone(), info.clone());
        self.env.cpu.planning(move || plan.writer_after(&info)).await
    }

    /// Those that their cells have lost are left out. To ask for them again might only have them evict each other again.
    pub(super) async fn fetch_bundles(&self, bundles: &[Located]) -> Outcome<Vec<(Vec<TokenRange>, Kept)>> {
        let fetch = async |located: &Located| {
            let content = match located.content.clone() {
                None => {
                    fetch_bundle(&self.env.link, located.summary.id, holders(&self.env.link, located.delegate), false)
                        .await
                }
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

    /// The whole output, unless something fails. The bundles must have all results.
    pub(super) async fn write(&mut self, mut writers: Writers, bundles: &[Located]) -> Outcome<Option<StoredParts>> {
        self.timeline.enter(Phase::Output);
        let parts = writers.write(&Vec::from_iter(bundles.iter().map(|it| (it.delegate, &it.summary)))).await?;
        parts.iter().for_each(|_| self.timeline.count("writers", writers.count() as u64));
        self.timeline.note_mishaps(&self.env.link.grid(), writers.mishaps, "writers_moved");
        let conflicting_rows = bundles.iter().map(|it| it.summary.conflicting_rows).sum();
        Ok(parts.map(|parts| StoredParts { parts, conflicting_rows, ..Default::default() }))
    }
}
