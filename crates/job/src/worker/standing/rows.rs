//! Gets a layer's rows: as some box overheard them, from a wave, or else from the boxes that hold its batches.
//!
//! A share takes each layer from one of these, whole.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::oneshot;
use xorcast_model::engine::{Slots, TokenRange};
use xorcast_model::{Blob, NodeId, SegmentId};

use super::exchange::{PATIENCE, rows_come_along};
use super::layers::OwnLayer;
use super::parcels::{Parcel, Rows};
use super::state::Standing;
use crate::attempts::{Volley, ask_segment};
use crate::contents::Contents;
use crate::protocol::*;
use crate::worker::gather::{Gatherer, Wanted};
use crate::worker::imports::by_task;
use crate::worker::map::MapOutput;
use crate::worker::stage::StageState;
use crate::worker::wave::Received;
use crate::worker::{Shared, task};

/// Of one segment. Their holders keep the map output of each in memory.
const LAYERS_AT_ONCE: usize = 4;
/// Further layers are pulled from their holders, in pages.
const REPLY_BYTES_MAX: usize = 4 << 20;
/// Before a box is pinged while a result waits, beyond the airtime of what the whole crew pulls.
const URGENT_PATIENCE: Duration = Duration::from_millis(15);

/// Gets rows for one share.
pub struct Taker<'a> {
    pub worker: &'a Arc<Shared>,
    pub standing: &'a Standing,
    pub share: ShareId,
    pub is_urgent: bool,
    pub stragglers: &'a [NodeId],
}

type Taken = (Contents, Rows, TaskTraffic);

impl Taker<'_> {
    /// It may leave out a layer that has no rows in these slots.
    pub async fn take(&self, layers: Vec<(SegmentId, Vec<Contents>)>, slots: Slots) -> Outcome<Vec<Taken>> {
        let own = self.worker.segment()?;
        let pulls = Volley::new(layers.iter().filter(|it| it.0 != own).count());
        let takes = layers.into_iter().map(|(segment, names)| self.take_from(segment, names, slots, &pulls));
        Ok(try_join_all(Vec::from_iter(takes)).await?.into_iter().flatten().collect())
    }

    async fn take_from(
        &self,
        segment: SegmentId,
        names: Vec<Contents>,
        slots: Slots,
        pulls: &Volley,
    ) -> Outcome<Vec<Taken>> {
        let is_own = segment == self.worker.segment()?;
        let own = |&name: &Contents| self.standing.layerings.borrow().own(name).filter(|_| is_own);
        let Some(layers) = names.iter().map(own).collect::<Option<Vec<_>>>() else {
            return self.pull(segment, names, slots, pulls).await;
        };
        let takes = Vec::from_iter(layers.iter().map(|layer| self.take_own(layer)));
        stream::iter(takes).buffer_unordered(LAYERS_AT_ONCE).try_collect().await
    }

    async fn take_own(&self, layer: &OwnLayer) -> Outcome<Taken> {
        let Some(output) = self.worker.overheard(self.standing, layer).await else {
            let stage = self.worker.layer_stage(layer).await?;
            return self.gather(layer.name, &stage, self.worker.env.link.id()).await;
        };
        let stream = cut(self.standing, output, vec![self.standing.ranges(self.share)?.clone()]).await?.remove(0);
        let traffic = TaskTraffic { held: stream.len() as u64, ..Default::default() };
        Ok((layer.name, self.shelve(layer.name, [Ok(stream)]).await?, traffic))
    }

    async fn pull(
        &self,
        segment: SegmentId,
        layers: Vec<Contents>,
        slots: Slots,
        pulls: &Volley,
    ) -> Outcome<Vec<Taken>> {
        let (link, count) = (&self.worker.env.link, layers.len());
        let request = PullLayers { charter: self.standing.id, share: self.share, layers, slots };
        let patience = self.crew_airtime()? + if self.is_urgent { URGENT_PATIENCE } else { PATIENCE };
        let lags = |node| pulls.until_few_lag(patience).then(move |()| link.straggles(node)).boxed();
        let (server, portions) = ask_segment(link, segment, &request, lags, Some).await?;
        pulls.note_answer();
        if portions.len() != count {
            return Err(Failure::of_box("an answer is for other layers"));
        }
        let take = async |(name, portion)| match portion {
            Portion::Rows(stream) => {
                let traffic = TaskTraffic { pulled_across: stream.len() as u64, ..Default::default() };
                Ok(Some((name, self.shelve(name, [Ok(stream)]).await?, traffic)))
            }
            Portion::Elsewhere(slots) => {
                self.standing.learn(|known| known.narrow(name, slots));
                Ok(None)
            }
            Portion::Held(spec) => self.gather(name, &self.worker.adopt_stage(server, &spec)?, server).await.map(Some),
        };
        let takes = Vec::from_iter(request.layers.iter().copied().zip(portions).map(take));
        let taken: Vec<_> = stream::iter(takes).buffer_unordered(LAYERS_AT_ONCE).try_collect().await?;
        Ok(taken.into_iter().flatten().collect())
    }

    /// Of what the whole crew pulls from other segments, if their newest layers are like this segment's.
    fn crew_airtime(&self) -> Outcome<Duration> {
        let (crew, own, known) =
            (self.standing.crew(self.share.crew)?, self.worker.segment()?, self.standing.layerings.borrow());
        let newest = known.latest(own).1.last().and_then(|&name| known.own(name)).map_or(0, |it| it.bytes);
        let bytes = newest as f64 * crew.foreign_bytes as f64 / crew.input_bytes.max(newest).max(1) as f64;
        let link = &self.worker.env.link;
        let pulled_bytes = if rows_come_along(link, self.standing, crew, newest) { 0 } else { 2 * bytes as u64 };
        Ok(link.airtime(Some(own), pulled_bytes))
    }

    async fn gather(&self, name: Contents, stage: &Arc<StageState>, informant: NodeId) -> Outcome<Taken> {
        let no_wave = async |lacking, _: &mut _| Ok((Vec::new(), lacking));
        self.gather_with(name, stage, informant, no_wave).await
    }

    async fn gather_with(
        &self,
        name: Contents,
        stage: &Arc<StageState>,
        informant: NodeId,
        decode: impl AsyncFnOnce(Vec<u32>, &mut TaskTraffic) -> Outcome<(Vec<Blob>, Vec<u32>)>,
    ) -> Outcome<Taken> {
        let (crew, ranges) = (self.standing.crew(self.share.crew)?, self.standing.ranges(self.share)?.clone());
        let input_bytes = stage.spec.cells.iter().map(|cell| cell.input_bytes).sum();
        let bytes = bytes_for_share(crew, self.share.number, input_bytes);
        let wanted = Wanted {
            ranges,
            bytes,
            is_urgent: self.is_urgent,
            ..wanted_of(self.standing, stage, informant, self.stragglers)
        };
        let mut traffic = TaskTraffic::default();
        let streams =
            task::collect(stage, &Gatherer::new(stage, &wanted), wanted.own_cell, decode, &mut traffic).await?;
        Ok((name, self.shelve(name, streams.into_iter().map(|it| it.read_all())).await?, traffic))
    }

    async fn shelve(
        &self,
        name: Contents,
        streams: impl IntoIterator<Item = std::io::Result<Bytes>> + Send + 'static,
    ) -> Outcome<Rows> {
        let (env, ShareId { crew, number }) = (&self.standing.planner.env, self.share);
        let scratch = env.resources.scratch.for_job();
        let parcel = env.cpu.brief(move || Parcel::of_share(streams, &scratch)).await?;
        let rows = parcel.part(0).expect("it has one");
        self.worker.caches.parcels.put((self.standing.id, crew, name, Some(number)), parcel);
        Ok(rows)
    }
}

/// An estimate, for a layer of the crew's own segment.
pub fn bytes_for_share(crew: &Crew, number: u16, layer_bytes: u64) -> u64 {
    let share = crew.shares[usize::from(number)].bytes as f64 / crew.input_bytes.max(1) as f64;
    (layer_bytes as f64 * share.min(1.0)) as u64
}

/// A holder that does not know the layer asks the `informant`.
fn wanted_of(standing: &Standing, stage: &StageState, informant: NodeId, stragglers: &[NodeId]) -> Wanted {
    let (link, cells) = (&stage.env.link, &stage.spec.cells);
    let is_usable = |node| link.keeps_pace(node) && !stragglers.contains(&node);
    Wanted {
        stage: StageRef::new(stage.key, informant),
        usable: cells.iter().map(|cell| cell.members_where(is_usable)).collect(),
        own_cell: cells.iter().position(|cell| cell.member(link.id()).is_some()).map(|cell| cell as u16),
        maps_once: standing.charter.maps_once,
        ranges: Vec::new(),
        parts: Vec::new(),
        bytes: 0,
        is_urgent: false,
        cell_bytes: 0,
    }
}

async fn cut(standing: &Standing, output: MapOutput, shares: Vec<Vec<TokenRange>>) -> Outcome<Vec<Bytes>> {
    let cut = move || shares.iter().map(|ranges| Ok(output.page(ranges, &[])?.into())).collect();
    standing.planner.env.cpu.brief(cut).await
}

/// One stream for each of these shares, from a layer of this box's segment. The box then knows the layer's slots.
pub async fn for_crew(
    worker: &Arc<Shared>,
    standing: &Standing,
    layer: &OwnLayer,
    shares: &[Share],
) -> Outcome<Vec<Bytes>> {
    let shares = Vec::from_iter(shares.iter().map(|share| share.ranges.clone()));
    if let Some(output) = worker.overheard(standing, layer).await {
        standing.learn(|known| known.narrow(layer.name, output.slots()));
        return cut(standing, output, shares).await;
    }
    let (stage, parts) = (worker.layer_stage(layer).await?, shares.iter().map(|it| it.len() as u32).collect());
    let wanted = Wanted { ranges: shares.concat(), parts, ..wanted_of(standing, &stage, worker.env.link.id(), &[]) };
    let gatherer = Gatherer::new(&stage, &wanted);
    let pages = try_join_all((0..stage.spec.cells.len() as u16).map(|cell| gatherer.whole_cell(cell))).await?.concat();
    standing.learn(|known| known.narrow(layer.name, gatherer.slots_seen()));
    let streams = stage.env.cpu.brief(move || by_task(&pages, shares.len())).await?;
    Ok(streams.into_iter().map(Bytes::from).collect())
}

pub async fn serve(
    worker: Arc<Shared>,
    PullLayers { charter, share, layers, slots }: PullLayers,
) -> Outcome<Vec<Portion>> {
    let (standing, mut portions, mut bytes) = (worker.standings.get(charter)?, Vec::new(), 0);
    for name in layers {
        let (layer, has) = { (standing.layerings.borrow().own(name), standing.layerings.borrow().slots(name)) };
        let layer = layer.ok_or_else(|| Failure::of_box("the box does not know a layer"))?;
        if has & slots == 0 {
            portions.push(Portion::Elsewhere(has));
        } else if bytes < REPLY_BYTES_MAX
            && let Some(output) = worker.overheard(&standing, &layer).await
            && let stream = cut(&standing, output, vec![standing.ranges(share)?.clone()]).await?.remove(0)
            && stream.len() <= REPLY_BYTES_MAX
        {
            bytes += stream.len();
            portions.push(Portion::Rows(stream));
        } else {
            portions.push(Portion::Held(layer.sent.spec.clone()));
        }
    }
    Ok(portions)
}

/// A member's task in a layer's wave. If it fails, the owner pulls the layer when it needs it.
pub async fn take_from_wave(
    worker: &Arc<Shared>,
    stage: &Arc<StageState>,
    order: &WaveOrder,
    member: u8,
    received: oneshot::Receiver<Received>,
) -> Option<()> {
    let _working = stage.working.read().await;
    let (standing, segment) = (worker.standings.get(stage.charter()?).ok()?, worker.segment().ok()?);
    // The rows are gathered from all cells, so they are named by all.
    let cells = (0..).zip(&stage.spec.cells).filter(|(cell, it)| *cell == order.cell || it.input_bytes > 0);
    let inputs = try_join_all(Vec::from_iter(cells.map(|(cell, _)| stage.input(cell, None)))).await.ok()?;
    let name = inputs.iter().map(|it| it.contents()).sum();
    standing.learn(|known| known.note_wave(name));
    let task = order.tasks.iter().find(|task| task.member == member)?;
    let crew = standing.crew_of(segment)?;
    let number = standing.crew(crew).ok()?.shares.iter().position(|share| share.ranges == task.ranges)?;
    let share = ShareId { crew, number: number as u16 };
    let decode = async |lacking, traffic: &mut TaskTraffic| {
        let received = received.await.map_err(|_| Failure::of_box("the wave was abandoned"))?;
        task::take_decoded(stage, order, task, received, lacking, traffic).await
    };
    let taker = Taker { worker, standing: &standing, share, is_urgent: false, stragglers: &[] };
    let (.., traffic) = taker.gather_with(name, stage, order.stage.coordinator, decode).await.ok()?;
    standing.traffic.lock().entry(share).and_modify(|it| *it = *it + traffic).or_insert(traffic);
    Some(())
}
