//! A member that speaks to its cell for the coordinator. Any member can be the delegate at any time, or take over from another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join, join_all};
use futures::{Stream, StreamExt};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use xorcast_coding::Mask;
use xorcast_model::motion::{self, Motion};
use xorcast_model::{JobError, NodeId};
use xorcast_net::{Class, Cohort, Link, Tolerance};

use super::lengths::{self, mask_of};
use super::stage::StageState;
use super::{Shared, imports};
use crate::batches::CellOutline;
use crate::census::Tally;
use crate::protocol::*;

/// For maps and streams. A member that is left out costs a wave a few percent of its gain.
const ANSWERING: &[Tolerance] = &[
    Tolerance { awaited_percent: 50, factor: 2.0, grace: Duration::from_millis(200) },
    Tolerance { awaited_percent: 12, factor: 1.25, grace: Duration::from_millis(200) },
];
/// A sender that is given up on has its share repaired without XOR. That is cheap for a few. For many it would slow the
/// other senders in turn.
const SENDING: &[Tolerance] = &[
    Tolerance { awaited_percent: 50, factor: 2.0, grace: Duration::from_secs(3) },
    Tolerance { awaited_percent: 15, factor: 1.25, grace: Duration::from_millis(400) },
    Tolerance { awaited_percent: 9, factor: 1.05, grace: Duration::from_millis(200) },
];
/// While answers come more often than this, the last members need no pings.
const WATCH_DELAY: Duration = Duration::from_millis(20);
const DELIVERY_TIME_MAX: Duration = Duration::from_secs(5);

pub async fn prepare_cell(worker: Arc<Shared>, PrepareCell(request): PrepareCell) -> Outcome<Prepared> {
    let stage = worker.prepared_stage(&request)?.ok_or_else(|| Failure::of_box("the stage is not known here"))?;
    let (link, outline) = (&worker.env.link, stage.outline(request.cell));
    let asked = multicall(link, &outline.nodes(request.usable), request.class(), &request);
    let (answers, excuse) = answers_in_time(link, outline, request.usable, asked, ANSWERING).await?;

    let (mut tally, mut prepared) = (Tally::default(), Prepared { excuse, ..Default::default() });
    for answer in answers.into_values() {
        tally.add_census(&answer.census);
        prepared.counted_bytes = prepared.counted_bytes.saturating_add(answer.counted_bytes);
        prepared.ready |= answer.ready;
        prepared.finished.extend(answer.finished);
    }
    prepared.census = tally.into_census().scaled(prepared.counted_bytes, outline.input_bytes);
    Ok(prepared)
}

pub async fn begin_wave(worker: Arc<Shared>, BeginWave(order): BeginWave) -> Outcome<WaveSummary> {
    let (link, stage) = (&worker.env.link, worker.stage(order.stage).await?);
    let (outline, batches) = (stage.outline(order.cell), stage.batches(order.cell));
    let invited = order.usable[usize::from(order.cell)];
    let opening = multicall(link, &outline.nodes(invited), Class::Control, &order);
    let (offers, excuse) = answers_in_time(link, outline, invited, opening, ANSWERING).await?;
    let lengths = match lengths::assemble(batches, &order, &offers) {
        Some(lengths) => lengths,
        None => {
            let offering = mask_of(&offers);
            let asked = multicall(link, &outline.nodes(offering), Class::Control, &AllLengths(order.id));
            lengths::agree(batches, &order.tasks, answers_in_time(link, outline, offering, asked, ANSWERING).await?.0)
        }
    };
    let ready = lengths.ready;

    // From here the wave ends by itself, so that its work is not lost with the coordinator.
    let mut going = multicall(link, &outline.nodes(ready), Class::Control, &Go { wave: order.id, lengths });
    let (tell_load, load) = oneshot::channel();
    stage.spawn(timeout(DELIVERY_TIME_MAX, async move {
        while let Some((_, reply)) = going.next().await {
            if let Ok(load) = reply {
                _ = tell_load.send(load);
                break;
            }
        }
        going.count().await
    }));
    let end = EndWave { stage: order.stage, wave: order.id, cell: order.cell, invited, senders: ready };
    let (ending, (tell_end, ended)) = (stage.clone(), oneshot::channel());
    let motion = Motion::default();
    stage.endings.lock().insert(order.id, (motion.clone(), ended));
    let ending = async move { tell_end.send(drain_and_close(&ending, end, import_for(&ending, order, ready)).await) };
    stage.spawn(motion.scope(ending));

    let load = motion::bounded(load).await.unwrap_or_default();
    Ok(WaveSummary { ready, load, multicast_is_failing: link.multicast_is_failing(), excuse })
}

pub async fn end_wave(worker: Arc<Shared>, request: EndWave) -> Outcome<Drained> {
    let stage = worker.stage(request.stage).await?;
    let under_way = stage.endings.lock().remove(&request.wave);
    match under_way {
        Some((motion, ended)) => motion.carry(ended).await.map_err(|_| Failure::of_box("the stage is over"))?,
        None => drain_and_close(&stage, request, async {}).await,
    }
}

async fn import_for(stage: &StageState, order: WaveOrder, ready: Mask) {
    if !imports::pay_for_wave(stage, &order) || ready == 0 {
        return;
    }
    let (outline, tasks) = (stage.outline(order.cell), order.tasks.iter().filter(|task| ready >> task.member & 1 == 1));
    let request = Import {
        stage: order.stage,
        id: order.id,
        cells: (0..stage.spec.cells.len() as u16).filter(|&cell| cell != order.cell).collect(),
        receivers: tasks.clone().map(|task| outline.node(task.member)).collect(),
        foreign_bytes: imports::foreign_bytes(&order.tasks),
        tasks: tasks.map(|task| task.ranges.clone()).collect(),
        maps_once: order.maps_once,
    };
    if !request.tasks.is_empty() {
        imports::arrange(stage, &outline.nodes(ready), request).await;
    }
}

async fn drain_and_close(
    stage: &StageState,
    request: EndWave,
    importing: impl Future<Output = ()>,
) -> Outcome<Drained> {
    let (link, outline) = (&stage.env.link, stage.outline(request.cell));
    let draining = multicall(link, &outline.nodes(request.senders), Class::Control, &Drain(request.wave));
    let (has_part, _) = join(answers_in_time(link, outline, request.senders, draining, SENDING), importing).await.0?;
    let members =
        |answer| has_part.iter().filter(|&(_, &given)| given == answer).fold(0, |mask, (member, _)| mask | 1 << member);
    let (absent, lagging): (Mask, Mask) = (members(false), request.senders & !members(false) & !members(true));
    let closing =
        multicall(link, &outline.nodes(request.invited), Class::Control, &Close { wave: request.wave, lagging });
    stage.spawn(timeout(DELIVERY_TIME_MAX, closing.count()));
    Ok(Drained { absent, lagging })
}

/// Takes answers until all have come, or the rest lag their peers or straggle. Also gives the commonest failure.
async fn answers_in_time<T>(
    link: &Link,
    outline: &CellOutline,
    asked: Mask,
    replies: impl Stream<Item = (NodeId, Outcome<T>)> + Unpin,
    tolerances: &[Tolerance],
) -> Outcome<(BTreeMap<u8, T>, Option<String>)> {
    let answers = link.unless_hung(answers_by_peers(link, outline, asked, replies, tolerances)).await;
    answers.unwrap_or_else(|| Ok((BTreeMap::new(), Some("its work does not move".into()))))
}

async fn answers_by_peers<T>(
    link: &Link,
    outline: &CellOutline,
    asked: Mask,
    mut replies: impl Stream<Item = (NodeId, Outcome<T>)> + Unpin,
    tolerances: &[Tolerance],
) -> Outcome<(BTreeMap<u8, T>, Option<String>)> {
    let (began, mut excuses) = (Instant::now(), BTreeMap::<String, usize>::new());
    let (mut answers, mut awaited, mut cohort) = (BTreeMap::new(), asked, Cohort::new(asked.count_ones() as usize));
    let mut has_lacked_memory = false;
    loop {
        let out_of_time = OptionFuture::from(cohort.allowance(0, tolerances).map(|it| sleep_until(began + it)));
        let all_straggle = async {
            sleep(WATCH_DELAY).await;
            join_all(outline.nodes(awaited).into_iter().map(|node| link.straggles(node))).await
        };
        let reply = tokio::select! { biased;
            reply = replies.next() => reply,
            Some(()) = out_of_time => None,
            _ = all_straggle, if cohort.has_few_left() && !answers.is_empty() => None,
        };
        let Some((node, reply)) = reply else {
            return Ok((answers, excuses.into_iter().max_by_key(|&(_, count)| count).map(|(excuse, _)| excuse)));
        };
        let member = outline.member(node).expect("only members were asked");
        awaited &= !(1 << member);
        match reply {
            Ok(answer) => {
                answers.insert(member, answer);
                cohort.finish(began.elapsed(), 0);
            }
            Err(failure @ Failure::Job(JobError::Query(_))) => return Err(failure),
            Err(failure @ Failure::Memory(_)) if std::mem::replace(&mut has_lacked_memory, true) => {
                return Err(failure);
            }
            Err(
                Failure::Box(reason) | Failure::Memory(reason) | Failure::Job(JobError::Unavailable { reason, .. }),
            ) => {
                tracing::debug!(%node, reason, "a member is left out");
                *excuses.entry(reason).or_default() += 1;
                cohort.leave();
            }
        }
    }
}
