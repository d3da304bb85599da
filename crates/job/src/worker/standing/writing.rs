//! A box writes one range of the output, from the results that the cells have kept.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::Instant;
use xorcast_model::engine::Mapped;
use xorcast_model::{NodeId, wire};
use xorcast_net::Class;

use crate::attempts::{Volley, ask_any};
use crate::protocol::*;
use crate::worker::stage::StageState;
use crate::worker::{Shared, task};

const MAPPED_BYTES_MAX: usize = 4 << 20;

/// Each bundle's rows come from one box, whole.
pub async fn write_part(worker: Arc<Shared>, request: WritePart) -> Outcome<Written> {
    let (WritePart { introduction, range, bundles }, asked_at) = (request, Instant::now());
    let (stage, link) = (worker.adopt_stage(introduction.coordinator, &introduction.spec)?, &worker.env.link);
    let (pulls, cpu) = (Volley::new(bundles.len()), &stage.env.cpu);
    let pull = async |(bundle, holders): &(BundleId, Vec<NodeId>)| {
        let request = PullBundle { stage: StageRef::new(stage.key, introduction.coordinator), bundle: *bundle, range };
        let pulled = ask_any(
            link,
            holders.clone(),
            || pulls.until_few_lag(Duration::ZERO),
            |node| call(link, node, Class::Plain, &request),
        );
        let (_, stream) = pulled.await?.ok_or_else(|| Failure::of_box("a cell's results cannot be had"))?;
        pulls.note_answer();
        let scratch = stage.env.resources.scratch.clone();
        Ok(cpu.brief(move || scratch.keep(stream)).await?)
    };
    let (streams, _) = tokio::try_join!(biased; try_join_all(bundles.iter().map(pull)), stage.engine())?;
    let results = task::reduce(&worker, &stage, vec![range], streams).await?;
    let before_puts = asked_at.elapsed();
    match task::hand_in(&stage, results).await? {
        TaskOutput::Stored(stored) => Ok(Written { stored, before_puts }),
        _ => Err(Failure::of_box("the stage writes no output")),
    }
}

pub async fn map_bundle(worker: Arc<Shared>, MapBundle { introduction, bundle }: MapBundle) -> Outcome<()> {
    mapped(&worker, &*worker.adopt_stage(introduction.coordinator, &introduction.spec)?, bundle).await.map(drop)
}

async fn mapped(worker: &Shared, stage: &StageState, bundle: BundleId) -> Outcome<Vec<Arc<dyn Mapped>>> {
    let content = worker.caches.bundles.content(bundle)?;
    let once = stage.mapped_bundles.lock().entry(bundle).or_default().clone();
    let mapper = stage.engine().await?.clone();
    let map = move || {
        let chunks = wire::decode_compressed::<Bundle>(&content)?.into_values().flat_map(SlotResults::into_values);
        let chunks = Vec::from_iter(chunks.flatten().map(|chunk| chunk.content).filter(|it| !it.is_empty()));
        let maps = chunks.iter().map(Bytes::len).sum::<usize>().div_ceil(MAPPED_BYTES_MAX).max(1);
        let map = |some: &[Bytes]| Ok(mapper.map(0, some)?);
        chunks.chunks(chunks.len().div_ceil(maps).max(1)).map(map).collect::<Outcome<Vec<_>>>()
    };
    once.get_or_try_init(|| stage.env.cpu.heavy(map)).await.cloned()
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
