//! A box writes one range of the output, from the results that the cells have kept.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::Instant;
use xorcast_model::engine::{Mapped, TokenRange};
use xorcast_model::{Blob, wire};
use xorcast_net::Class;
use xorcast_vault::Purpose;

use super::bundles;
use crate::attempts::{Volley, ask_any};
use crate::passing::output_purpose;
use crate::protocol::*;
use crate::results::Results;
use crate::worker::stage::StageState;
use crate::worker::{Shared, task};

const MAPPED_BYTES_MAX: usize = 4 << 20;
/// Every writer asks the last crew at the same moment, and their pings would only add to that.
const UNWATCHED_TIME: Duration = Duration::from_millis(50);

async fn introduced(worker: &Arc<Shared>, Introduce { stage, spec }: Introduce) -> Outcome<Arc<StageState>> {
    match spec {
        Some(spec) => worker.adopt_stage(stage.coordinator, &spec),
        None => worker.stage(stage).await,
    }
}

pub async fn write_part(worker: Arc<Shared>, request: WritePart) -> Outcome<Written> {
    let (WritePart { introduction, range, bundles, store }, asked_at) = (request, Instant::now());
    let (stage, count) = (introduced(&worker, introduction).await?, bundles.len());
    // The coordinator drops this request for the next, which needs the same rows.
    let streams = stage.detach(stage.motions.imports.carry(take_in(stage.clone(), range, bundles))).await;
    let (env, pulled) = (&stage.env, asked_at.elapsed());
    let Some(Storing { header, partner }) = store else { return Ok(Written::default()) };
    let streams = streams.ok_or_else(|| Failure::of_box("the stage has stopped"))??;
    if !stage.spec.info.writes_output {
        return Err(Failure::of_box("the stage writes no output"));
    }
    let mut text = Results::new(env.resources.scratch.clone());
    text.push_output(&header)?;
    text.append(task::reduce(&worker, &stage, vec![range], streams).await?);
    let (before_puts, bytes) = (asked_at.elapsed(), text.stored_bytes());
    let purpose = match (output_purpose(stage.spec.job), partner) {
        (Purpose::Output, Some(partner)) => Purpose::Part { partner },
        (purpose, _) => purpose,
    };
    let parts = text.store(env, purpose).await?;
    tracing::debug!(node = %env.link.id(), count, bytes, ?pulled, printed = ?before_puts, stored = ?asked_at.elapsed(), "written");
    Ok(Written { parts, before_puts })
}

/// Each bundle's rows come from one box, whole, and only once.
async fn take_in(stage: Arc<StageState>, range: TokenRange, bundles: Vec<BundleSource>) -> Outcome<Vec<Blob>> {
    let (link, cpu, named) = (&stage.env.link, &stage.env.cpu, StageRef::new(stage.key, stage.lease().0));
    let once = |it: &BundleSource| stage.pulled_bundles.lock().entry((it.id, range)).or_default().clone();
    let streams = Vec::from_iter(bundles.iter().map(once));
    let pulls = Volley::new(streams.iter().filter(|it| !it.initialized()).count());
    let pull = async |source: &BundleSource| {
        let ask = async |node| {
            call(link, node, Class::Plain, &PullBundle { stage: named, bundle: source.asked_of(node), range }).await
        };
        let boxes = source.relay.iter().chain(&source.holders).copied().collect();
        let pulled = ask_any(link, boxes, || pulls.until_few_lag(UNWATCHED_TIME), ask).await?;
        let (_, stream) = pulled.ok_or_else(|| Failure::of_box("a cell's results cannot be had"))?;
        let scratch = stage.env.resources.scratch.clone();
        Outcome::Ok(cpu.brief(move || scratch.keep(stream)).await?)
    };
    let take = async |(source, stream): (_, &Arc<tokio::sync::OnceCell<Blob>>)| {
        let is_awaited = !stream.initialized();
        let stream = stream.get_or_try_init(|| pull(source)).await?.clone();
        is_awaited.then(|| pulls.note_answer());
        Ok(stream)
    };
    let taken = try_join_all(Vec::from_iter(bundles.iter().zip(&streams).map(take)));
    Ok(tokio::try_join!(biased; taken, stage.engine())?.0)
}

pub async fn map_bundle(worker: Arc<Shared>, MapBundle { introduction, bundle }: MapBundle) -> Outcome<()> {
    mapped(&worker, &*introduced(&worker, introduction).await?, bundle).await.map(drop)
}

async fn mapped(
    worker: &Shared,
    stage: &StageState,
    AskedBundle { id, from }: AskedBundle,
) -> Outcome<Vec<Arc<dyn Mapped>>> {
    let content = async {
        match worker.caches.bundles.content(id) {
            Err(lacks) if !from.is_empty() => bundles::fetch(&worker.env.link, id, from, true).await.ok_or(lacks),
            content => content,
        }
    };
    let map = async || {
        let (content, mapper) = tokio::try_join!(biased; content, stage.engine())?;
        let mapper = mapper.clone();
        let map = move || {
            let chunks = wire::decode_compressed::<Bundle>(&content)?.into_values().flat_map(SlotResults::into_values);
            let chunks = Vec::from_iter(chunks.flatten().map(|chunk| chunk.content).filter(|it| !it.is_empty()));
            let maps = chunks.iter().map(Bytes::len).sum::<usize>().div_ceil(MAPPED_BYTES_MAX).max(1);
            let map = |some: &[Bytes]| Ok(mapper.map(0, some)?);
            chunks.chunks(chunks.len().div_ceil(maps).max(1)).map(map).collect::<Outcome<Vec<_>>>()
        };
        stage.env.cpu.heavy(map).await
    };
    let once = stage.mapped_bundles.lock().entry(id).or_default().clone();
    stage.motions.bundles.carry(once.get_or_try_init(map)).await.cloned()
}

pub async fn pull(worker: Arc<Shared>, PullBundle { stage, bundle, range }: PullBundle) -> Outcome<Bytes> {
    let stage = worker.stage(stage).await?;
    let (mapped, engine) = (mapped(&worker, &stage, bundle).await?, stage.engine().await?.clone());
    let cut = move || {
        let (mapped, mut stream) = (Vec::from_iter(mapped.iter().map(|it| &**it as &dyn Mapped)), Vec::new());
        if !mapped.is_empty() {
            engine.stream(&mapped, &[range], &mut stream)?;
        }
        Ok(stream.into())
    };
    stage.env.cpu.brief(cut).await
}
