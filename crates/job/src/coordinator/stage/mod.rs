//! Runs a stage until every token has a result. `machine` makes all the decisions, and this file carries them out.

mod machine;
mod pace;
mod storing;
#[cfg(test)]
mod tests;
mod waves;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval};
use xorcast_model::engine::{StageInfo, TokenRange};
use xorcast_model::{JobError, NodeId, Scratch};
use xorcast_net::{Class, Incarnation, Lateness, Link, Watches};

use self::machine::{Action, Event, Finished, Machine, Peers, Settings};
pub(super) use self::waves::reducers;
use super::bets::Room;
use super::ledger::{Kept, TaskId};
use super::outline::Outlined;
use super::prepare::{Known, Shape, keep, no_reducers, open_ledger, prepare};
use super::registry::Phase;
use super::suspension::Headway;
use super::timeline::Timeline;
use crate::JobSpec;
use crate::batches::Batches;
use crate::census::is_sparse;
use crate::protocol::*;
use crate::worker::Shared;

/// How often the machine looks at the boxes' health and at the tasks' times.
const TICK: Duration = Duration::from_millis(50);
/// A suspension loses the waves under way, but smaller ones spend more on their pulls. See journal/short-turns.md.
const WAVES_PER_TURN_MIN: u32 = 16;

/// One try at a stage, which lasts until its end or a suspension.
pub struct Try<'a> {
    pub outlined: Arc<Outlined>,
    pub covered: &'a [TokenRange],
    pub starts_small: bool,
    /// Set if the stage is to fail when one key does not fit.
    pub room: Option<Room>,
    /// Is kept up to date.
    pub headway: &'a watch::Sender<Headway>,
    pub remains: &'a mut Remains,
}

/// What a try leaves for the next. Results would otherwise cross the air again after every suspension.
#[derive(Default)]
pub struct Remains(Option<Machine>, Known);

/// The outputs for all tokens that are not `covered`, in token order.
pub async fn run(
    worker: &Arc<Shared>,
    job: &JobSpec,
    info: &StageInfo,
    Try { outlined, covered, starts_small, room, headway, remains: Remains(slot, known) }: Try<'_>,
    scratch: &Scratch,
    timeline: &mut Timeline<'_>,
) -> Outcome<Vec<Kept>> {
    let link = &worker.env.link;
    let (outlined, stage) = (worker.registry.publish(outlined.clone()), StageRef::new(outlined.key(), link.id()));
    let mut reports = worker.registry.open_inbox(stage.key);
    timeline.enter(Phase::Map);
    let began = Instant::now();
    known.results = slot.as_ref().map(|it| it.ledger.settled_tokens()).unwrap_or_default();
    let prepared = prepare(link, stage, &outlined, true, known).await?;
    for (cell, prepared) in prepared.iter().enumerate().filter(|(_, it)| it.counted_bytes > 0) {
        known.censuses.entry(cell).or_insert_with(|| prepared.census.clone());
    }

    timeline.enter(Phase::Plan);
    let mut left_out = Vec::new();
    for (outline, prepared) in outlined.cells.iter().zip(&prepared) {
        outline.nodes(prepared.ready).into_iter().for_each(|node| link.note_prompt(node));
        left_out.extend(outline.nodes(outline.members_where(|_| true) & !prepared.ready));
    }
    left_out.iter().filter(|&&node| link.is_up(node)).for_each(|&node| link.note_late(node, Lateness::Slight));
    let batches: Vec<_> = outlined.cells.iter().map(Batches::of).collect();
    let ready: Vec<_> = prepared.iter().map(|cell| cell.ready).collect();
    let reducers: Vec<_> = ready.iter().zip(&batches).map(|(&ready, it)| reducers(it, ready).count_ones()).collect();
    if reducers.iter().all(|&count| count == 0) {
        return Err(no_reducers(left_out, prepared.iter().find_map(|cell| cell.excuse.as_ref())));
    }
    let boxes = reducers.iter().sum::<u32>().into();
    if room.is_some_and(|room| room.has_hot_token(prepared.iter().map(|cell| &cell.census), boxes)) {
        return Err(Failure::Job(JobError::Query("one value of the key has too many rows".into())));
    }
    let output_bytes = prepared.iter().map(|cell| cell.census.bytes()).sum();
    let maps_once = info.combines || is_sparse(output_bytes, outlined.input_bytes());
    let shape = if info.writes_output { Shape::OneForEachTask } else { Shape::Tokens };
    let settled = slot.take().map(|it| it.ledger.into_settled()).unwrap_or_default();
    let (ledger, adopted) = open_ledger(settled, prepared, &reducers, &batches, shape, covered, scratch)?;
    timeline.count("tasks_adopted", adopted as u64);
    if !left_out.is_empty() {
        timeline.note("left_out", left_out, "not ready when the shuffle began".to_owned());
    }

    let attempt = worker.registry.next_attempt(link, stage.key);
    let wave_bytes_max = job.turn_max.map_or(u64::MAX, |turn| bytes_in(turn / WAVES_PER_TURN_MIN, link, &outlined));
    let settings = Settings {
        stage,
        attempt,
        shuffle: job.shuffle,
        maps_once,
        writes_output: info.writes_output,
        starts_small,
        wave_bytes_max,
    };
    let machine = slot.insert(Machine::new(settings, outlined.cells.iter().cloned().zip(batches).zip(ready), ledger));
    let mut driver = Driver {
        worker,
        settings,
        timeline,
        watches: Watches::default(),
        calls: Default::default(),
        stores: Default::default(),
        stalls: Arc::default(),
    };
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        while let Some(action) = machine.poll(began.elapsed(), link)? {
            driver.carry_out(action);
        }
        if machine.is_done() {
            return Ok(slot.take().expect("inserted above").into_results());
        }
        headway.send_replace(Headway { adopted, finished: machine.finished, running: machine.ledger.running_count() });
        let event = tokio::select! { biased;
            Some((node, ended)) = reports.recv() => match ended.wave.attempt == attempt {
                true => task_ended(node, ended, scratch)?,
                false => continue,
            },
            Some(event) = driver.calls.next() => event,
            Some(event) = driver.stores.next() => event,
            _ = ticks.tick() => Event::Tick,
        };
        machine.handle(event, began.elapsed(), link)?;
    }
}

/// What the thinnest of the stage's segments carries in that time.
fn bytes_in(time: Duration, link: &Link, outlined: &Outlined) -> u64 {
    let rates = outlined.cells.iter().filter_map(|it| link.share_bits_per_second(link.grid().segment_of(it.node(0))?));
    rates.min().map_or(u64::MAX, |rate| (rate as f64 / 8.0 * time.as_secs_f64()) as u64)
}

fn task_ended(node: NodeId, TaskEnded { wave, outcome, .. }: TaskEnded, scratch: &Scratch) -> Outcome<Event> {
    let outcome = match outcome {
        Ok(TaskResult { ranges, output, traffic }) => Ok(Finished { ranges, kept: keep(output, scratch)?, traffic }),
        Err(failure) => Err(failure),
    };
    Ok(Event::TaskEnded(TaskId { wave: wave.number, node }, outcome))
}

struct Driver<'a, 'j> {
    worker: &'a Shared,
    settings: Settings,
    timeline: &'a mut Timeline<'j>,
    watches: Watches,
    calls: FuturesUnordered<BoxFuture<'static, Event>>,
    stores: FuturesUnordered<BoxFuture<'static, Event>>,
    /// Of delegates, so far.
    stalls: Arc<AtomicU32>,
}

impl Driver<'_, '_> {
    fn carry_out(&mut self, action: Action) {
        match action {
            Action::BeginWave(delegate, order) => {
                let (wave, link, stalls) = (order.id.number, self.worker.env.link.clone(), self.stalls.clone());
                let beginning = async move { ask_delegate(&link, delegate, &BeginWave(order), &stalls).await };
                self.calls.push(beginning.map(move |it| Event::WaveBegan(wave, it)).boxed());
            }
            Action::EndWave(delegates, end) => {
                let (link, stalls) = (self.worker.env.link.clone(), self.stalls.clone());
                let ending =
                    async move { Event::WaveEnded(end.wave.number, end_wave(&link, delegates, &end, &stalls).await) };
                self.calls.push(ending.boxed());
            }
            Action::Probe(task) => {
                let probe = self.ask(task.node, Close { wave: self.settings.wave_id(task.wave), lagging: 0 });
                let link = self.worker.env.link.clone();
                let exists = move |answer: Outcome<bool>| answer.unwrap_or_else(|_| link.may_have_stalled(task.node));
                self.calls.push(probe.map(move |it| Event::Probed { task, exists: exists(it) }).boxed());
            }
            Action::Cancel(task) => {
                let cancel = self.ask(task.node, Cancel(self.settings.wave_id(task.wave)));
                self.worker.spawn(self.worker.env.link.unless_hung(cancel));
            }
            Action::Store { part, node, ranges } => {
                let store = self.ask(node, Store { stage: self.settings.stage, ranges });
                self.stores.push(store.map(move |outcome| Event::Stored { part, outcome }).boxed());
            }
            Action::AbandonStores => self.stores.clear(),
            Action::NoteLate(node, lateness) => self.worker.env.link.note_late(node, lateness),
            Action::Watch(nodes) => self.watches.set(&self.worker.env.link, &nodes),
            Action::Enter(phase) => self.timeline.enter(phase),
            Action::Note { kind, nodes, detail } => self.timeline.note(kind, nodes, detail),
            Action::Count(name, count) => self.timeline.count(name, count),
            Action::CountTask(traffic) => self.timeline.add_tasks(1, &traffic),
            Action::CountWave(Load { sent_bytes, delivered_bytes }) => {
                self.timeline.add_bytes("shuffle_sent", sent_bytes);
                self.timeline.add_bytes("shuffle_delivered", delivered_bytes);
            }
        }
    }

    fn ask<R: Request + Sync>(&self, node: NodeId, request: R) -> impl Future<Output = Outcome<R::Reply>> + use<R> {
        let link = self.worker.env.link.clone();
        async move { call(&link, node, Class::Control, &request).await }
    }
}

impl Peers for Link {
    fn is_up(&self, node: NodeId) -> bool {
        self.is_up(node)
    }

    fn may_have_stalled(&self, node: NodeId) -> bool {
        self.may_have_stalled(node)
    }

    fn keeps_pace(&self, node: NodeId) -> bool {
        self.keeps_pace(node)
    }

    fn is_avoided(&self, node: NodeId) -> bool {
        self.is_avoided(node)
    }

    fn may_hedge(&self, node: NodeId) -> bool {
        self.may_hedge(node)
    }

    fn incarnation(&self, node: NodeId) -> Option<Incarnation> {
        self.incarnation(node)
    }

    fn airtime(&self, node: NodeId, bytes: u64) -> Duration {
        self.airtime(self.grid().segment_of(node), bytes)
    }

    fn transfer_time(&self, node: NodeId, bytes: u64) -> Duration {
        self.transfer_time(node, bytes)
    }
}

async fn ask_delegate<R: Request + Sync>(
    link: &Link,
    node: NodeId,
    request: &R,
    stalls: &AtomicU32,
) -> Outcome<R::Reply> {
    let reply = link.unless_stalled(stalls.load(Relaxed), call(link, node, Class::Control, request)).await;
    reply.unwrap_or_else(|| {
        stalls.fetch_add(1, Relaxed);
        link.note_late(node, Lateness::Severe);
        Err(Failure::stalled())
    })
}

/// Asks each of the members in turn, until one has ended the wave.
async fn end_wave(link: &Link, delegates: Vec<NodeId>, end: &EndWave, stalls: &AtomicU32) -> Drained {
    for delegate in delegates {
        while link.may_have_stalled(delegate) {
            tokio::time::sleep(TICK).await;
        }
        if link.is_up(delegate)
            && let Ok(drained) = ask_delegate(link, delegate, end, stalls).await
        {
            return drained;
        }
    }
    Drained { absent: end.invited, lagging: 0 }
}
