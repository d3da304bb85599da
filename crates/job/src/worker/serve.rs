//! A box as a source of map output. These answers depend on no wave, so any box can give them at any time.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::oneshot;
use tokio::time::timeout;
use xorcast_model::engine::{EngineError, SLOTS, Token};
use xorcast_model::motion::{self, Motion};

use super::Shared;
use super::seal::Seal;
use super::stage::StageState;
use crate::batches::Servers;
use crate::census::{Census, Tally, is_sparse};
use crate::protocol::*;

/// The input behind one page of a stream that is expected to be large, and of one that is not.
const LARGE_PAGE_INPUT_BYTES_MAX: u64 = 4 << 20;
const PAGE_INPUT_BYTES_MAX: u64 = 256 << 20;
/// One unit of input may give any amount of output.
const REPLY_BYTES_MAX: usize = xorcast_net::MESSAGE_BYTES_MAX / 2;
const EARLIER_TASKS_GRACE: Duration = Duration::from_secs(3);

/// Maps and counts this box's share of the batches. It maps the others that it holds while the first wave is planned.
pub async fn prepare(worker: Arc<Shared>, request: Prepare) -> Outcome<Prepared> {
    let stage = match worker.prepared_stage(&request)? {
        Some(stage) => stage,
        None => worker.stage(request.stage).await?,
    };
    let Prepare { cell, usable, manifest, .. } = request;
    let input = stage.input(cell, Some(manifest)).await?;
    input.check_fit()?;
    let (member, batches) = (stage.own_member(cell)?, stage.batches(cell));
    if !request.counts {
        return Ok(Prepared { ready: 1 << member, ..Default::default() });
    }
    let share = batches.share(member, Servers { usable, avoided: 0, turn: None });
    let (counted, mut rest): (Vec<_>, Vec<_>) = share.into_iter().partition(|&batch| batches.is_held_by(batch, member));
    let held: Vec<_> = batches.all().filter(|&batch| batches.is_held_by(batch, member)).collect();
    let input_bytes = input.units(&counted).iter().map(|unit| unit.bytes).sum();

    // The delegate may stop waiting for this box, which should still be ready for a later wave.
    let (ahead, (tell, told)) = (stage.clone(), oneshot::channel());
    stage.spawn(Motion::default().carry(async move {
        let census = count(&ahead, cell, &counted).await;
        let has_waves = !ahead.spec.info.combines && ahead.spec.standing.is_none();
        if has_waves && census.as_ref().is_ok_and(|it| !is_sparse(it.bytes(), input_bytes)) {
            rest.extend(held);
        }
        drop(tell.send(census));
        ahead.map_batches(cell, &rest).await
    }));
    let census = told.await.map_err(|_| Failure::of_box("the stage has ended"))??;
    settle_earlier_tasks(&worker, &stage).await;
    let is_news = |result: &&TaskResult| request.known_results.binary_search(&result.ranges[0].first).is_err();
    let finished = stage.finished.lock().iter().filter(is_news).cloned().collect();
    let census = if request.knows_census { Census::default() } else { census };
    Ok(Prepared { ready: 1 << member, census, counted_bytes: input_bytes, finished, excuse: None })
}

/// An earlier coordinator's tasks have had airtime, and new ones would share the air with them. So they get the time that their
/// rows need, and are adopted.
async fn settle_earlier_tasks(worker: &Shared, stage: &StageState) {
    let twins = Vec::from_iter(worker.stages.lock().values().filter(|it| it.is_twin_of(stage)).map(|it| it.key));
    let (link, keys) = (&worker.env.link, [&twins[..], &[stage.key]].concat());
    let wait = EARLIER_TASKS_GRACE + link.airtime(link.grid().segment_of(link.id()), worker.waves.task_bytes(&keys));
    let settling = async {
        worker.waves.close_all(&keys).await;
        stage.working.write().await
    };
    drop(motion::bounded(timeout(wait, settling)).await);
    worker.drop_stages(|it| twins.contains(&it.key));
}

async fn count(stage: &StageState, cell: u16, batches: &[u32]) -> Outcome<Census> {
    let mapped = stage.map_batches(cell, batches).await?;
    // A standing stage deals whole blocks, since the later minutes of a key will be where its first was.
    let block = if stage.spec.standing.as_ref().is_some_and(|it| it.has_slots) { SLOTS as Token - 1 } else { 0 };
    let count = move || {
        let mut tally = Tally::default();
        mapped
            .units
            .iter()
            .try_for_each(|unit| unit.output.weigh(&mut |token, bytes| tally.add(token | block, bytes.into())))?;
        Ok::<_, EngineError>(tally.into_census())
    };
    Ok(stage.env.cpu.brief(count).await?)
}

pub async fn pull(worker: Arc<Shared>, request: Pull) -> Outcome<Page> {
    let Pull { cell, ranges, parts, first_unit, first_byte, .. } = request;
    let stage = worker.stage(request.stage).await?;
    let input = stage.input(cell, None).await?;
    if !request.insists {
        input.check_fit()?;
    }
    let batches = match request.selection {
        Selection::List(batches) => batches,
        Selection::Share(servers) => stage.batches(cell).share(stage.own_member(cell)?, servers),
    };
    let mut units = Vec::from_iter(input.units(&batches).into_iter().skip(first_unit as usize));
    let mut room = if request.is_large { LARGE_PAGE_INPUT_BYTES_MAX } else { PAGE_INPUT_BYTES_MAX };
    let fitting = units.iter().take_while(|unit| room.checked_sub(unit.bytes).inspect(|&left| room = left).is_some());
    let on_page = fitting.count().max(1);
    let next_unit = (on_page < units.len()).then_some(first_unit + on_page as u32);
    units.truncate(on_page);

    let (output, seal) = (stage.map(input, units).await?, Seal::new(stage.key, cell, &ranges));
    let cut = move || {
        let mut stream = output.page(&ranges, &parts)?;
        seal.close(first_unit, &mut stream, 0);
        stream.drain(..stream.len().min(first_byte as usize));
        let is_partial = stream.len() > REPLY_BYTES_MAX;
        if is_partial {
            stream.truncate(REPLY_BYTES_MAX);
            stream.shrink_to_fit();
        }
        Ok(Page { stream: stream.into(), slots: output.slots(), next_unit, is_partial })
    };
    stage.env.cpu.brief(cut).await
}

pub async fn repair(worker: Arc<Shared>, request: Repair) -> Outcome<Bytes> {
    let Repair { cell, ranges, pieces, .. } = request;
    let stage = worker.stage(request.stage).await?;
    let mut batches: Vec<_> = pieces.iter().map(|&(batch, ..)| batch).collect();
    batches.dedup();
    let (outputs, seal) = (stage.map_each(cell, &batches).await?, Seal::new(stage.key, cell, &ranges));
    let cut = move || {
        let (mut sealed, mut reply) = (Vec::new(), Vec::new());
        for of_one_batch in pieces.chunk_by(|a, b| a.0 == b.0) {
            let batch = of_one_batch[0].0;
            sealed.clear();
            outputs[&batch].stream(&ranges, &mut sealed)?;
            seal.close(batch, &mut sealed, 0);
            for &(_, offset, bytes) in of_one_batch {
                let piece = sealed.get(offset as usize..offset as usize + bytes as usize);
                reply.extend_from_slice(piece.ok_or_else(|| Failure::of_box("this box's stream is shorter"))?);
            }
        }
        Ok(reply.into())
    };
    stage.env.cpu.brief(cut).await
}
