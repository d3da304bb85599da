//! Keeps every cell supplied with waves until the ledger is complete, and moves work off boxes that fail or lag.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, MissedTickBehavior, interval};
use xorcast_coding::{Mask, members_of};
use xorcast_model::engine::StageInfo;
use xorcast_model::{Digest, JobError, NodeId, Scratch, Shuffle, wire};
use xorcast_net::{Class, Link};
use xxhash_rust::xxh3::xxh3_64;

use super::bench::Bench;
use super::deal::{self, SCHEDULED_TASK_BYTES_MAX};
use super::desk::Phase;
use super::journal::Journal;
use super::ledger::{Kept, Ledger, TaskId};
use super::outline::Outlined;
use super::prepare::{keep, no_reducers, open_ledger, prepare};
use crate::JobSpec;
use crate::batches::{Batches, CellOutline};
use crate::protocol::*;
use crate::worker::Shared;

const TICK: Duration = Duration::from_millis(50);
/// While one wave is on the air, the next one builds its streams.
const WAVES_AT_ONCE: usize = 2;
const TASKS_PER_BOX_MAX: usize = 3;
/// A task that has not reported for this long is asked whether it still exists.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const LEADS_TRIED_MAX: usize = 4;
/// The attempt fails when one bucket has gathered this much blame. One box's fault weighs 1.
const BLAME_MAX: u32 = 40;
const BLAME_FOR_MISSING_DATA: u32 = 14;
/// A box that reduces slowly sits out for longer than one that was late for a wave.
const LAGGARD_DOUBLINGS: u32 = 2;
/// So many tasks in a row that decode nothing show that multicast does not arrive.
const DEAF_TASKS_MAX: u32 = 3;

struct CellRun {
    outline: CellOutline,
    batches: Batches,
    quota: u64,
    waves_under_way: usize,
    deaf_tasks: u32,
}

enum Event {
    WaveEnded { cell: u16, wave: u32, invited: Mask, outcome: Outcome<WaveSummary> },
    Probed { task: TaskId, exists: bool },
}

struct StageRun<'a, 'j> {
    worker: &'a Shared,
    link: &'a Link,
    info: &'a StageInfo,
    shuffle: Shuffle,
    scratch: &'a Scratch,
    journal: &'a mut Journal<'j>,
    stage: StageRef,
    attempt: u32,
    cells: Vec<CellRun>,
    ledger: Ledger,
    bench: Bench,
    /// The cell of each wave so far.
    waves: Vec<u16>,
    probed_at: BTreeMap<TaskId, Instant>,
    events: FuturesUnordered<BoxFuture<'static, Event>>,
}

/// The tasks' outputs, in token order.
pub async fn run(
    worker: &Arc<Shared>,
    job: &JobSpec,
    info: &StageInfo,
    outlined: Outlined,
    scratch: &Scratch,
    journal: &mut Journal<'_>,
) -> Outcome<Vec<Kept>> {
    let link = &worker.env.link;
    let stage = StageRef { key: Digest::of(&outlined.spec), coordinator: link.id() };
    let mut inbox = worker.desk.open(stage.key, outlined.spec.clone(), outlined.manifests.clone());
    journal.enter(Phase::Map);
    let prepared = prepare(link, &outlined).await?;

    journal.enter(Phase::Plan);
    let (mut bench, mut left_out) = (Bench::default(), Vec::new());
    for (outline, prepared) in outlined.cells.iter().zip(&prepared) {
        left_out.extend(outline.nodes(outline.members_where(|_| true) & !prepared.ready));
    }
    left_out.iter().for_each(|&node| bench.add(node, 0, Instant::now()));
    let batches: Vec<_> = outlined.cells.iter().map(Batches::of).collect();
    let reducers: Vec<_> =
        prepared.iter().zip(&batches).map(|(cell, batches)| reducers(batches, cell.ready).count_ones()).collect();
    if reducers.iter().all(|&count| count == 0) {
        return Err(no_reducers(left_out));
    }
    let (ledger, adopted) = open_ledger(prepared, &reducers, &batches, info.writes_output, scratch)?;
    journal.count("tasks_adopted", adopted as u64);
    if !left_out.is_empty() {
        journal.note("left_out", left_out, "not ready when the shuffle began".to_owned());
    }
    let cell_run = |((cell, outline), batches): ((u16, CellOutline), Batches)| {
        let bytes: u64 = ledger.waiting(cell).iter().map(|(_, bytes)| bytes).sum();
        let quota = deal::quota(&batches, bytes / u64::from(reducers[usize::from(cell)].max(1)));
        CellRun { outline, batches, quota, waves_under_way: 0, deaf_tasks: 0 }
    };
    let cells = (0..).zip(outlined.cells).zip(batches).map(cell_run).collect();
    let attempt = (stage.key, link.id(), link.incarnation(link.id()), worker.desk.next_attempt());
    let mut run = StageRun {
        worker,
        link,
        info,
        shuffle: job.shuffle,
        scratch,
        journal,
        stage,
        attempt: xxh3_64(&wire::encode(&attempt)) as u32,
        cells,
        ledger,
        bench,
        waves: Vec::new(),
        probed_at: BTreeMap::new(),
        events: FuturesUnordered::new(),
    };

    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while !run.ledger.is_complete() {
        tokio::select! { biased;
            Some((node, ended)) = inbox.reports.recv() => run.on_report(node, ended)?,
            Some(event) = run.events.next() => run.on_event(event)?,
            _ = ticks.tick() => run.on_tick()?,
        }
    }
    Ok(run.ledger.into_results())
}

/// Members that hold nothing would get all their rows without XOR, so they reduce only as a last resort.
fn reducers(batches: &Batches, usable: Mask) -> Mask {
    Some(usable & batches.layout.holding()).filter(|&holding| holding != 0).unwrap_or(usable)
}

impl StageRun<'_, '_> {
    fn on_tick(&mut self) -> Outcome<()> {
        let now = Instant::now();
        let lost: Vec<_> = self.ledger.running().filter(|task| !self.link.is_up(task.node)).collect();
        self.note_moved("down", lost.iter().map(|task| task.node).collect(), lost.len());
        for task in lost {
            self.fail(task, Failure::of_box("boxes keep going down"))?;
        }
        let late = self.ledger.late(now);
        late.iter().for_each(|&node| self.bench.add(node, LAGGARD_DOUBLINGS, now));
        let overtaken = late.iter().map(|&node| self.ledger.overtake(node)).sum();
        self.note_moved("straggler", late, overtaken);
        self.probe(now);
        self.start_waves()
    }

    fn note_moved(&mut self, kind: &str, nodes: BTreeSet<NodeId>, tasks: usize) {
        if tasks > 0 {
            self.journal.count("tasks_moved", tasks as u64);
            self.journal.note(kind, nodes.into_iter().collect(), format!("{tasks} task(s) regrouped"));
        }
    }

    /// Finds tasks that were lost with a restart or whose report was. It also closes a wave that a box still has open.
    fn probe(&mut self, now: Instant) {
        for (task, closed_at) in self.ledger.closed() {
            if self.probed_at.get(&task).unwrap_or(&closed_at).elapsed() >= PROBE_INTERVAL {
                self.probed_at.insert(task, now);
                let (link, close) = (self.link.clone(), Close(self.wave_id(task.wave)));
                let probe = async move { call(&link, task.node, Class::Control, &close).await.unwrap_or(false) };
                self.events.push(probe.map(move |exists| Event::Probed { task, exists }).boxed());
            }
        }
    }

    fn on_event(&mut self, event: Event) -> Outcome<()> {
        match event {
            Event::Probed { exists: true, .. } => Ok(()),
            Event::Probed { task, .. } => self.fail(task, Failure::of_box("boxes keep losing their tasks")),
            Event::WaveEnded { cell, wave, invited, outcome } => {
                self.cells[usize::from(cell)].waves_under_way -= 1;
                self.on_wave_ended(cell, wave, invited, outcome)?;
                self.start_waves()
            }
        }
    }

    fn on_wave_ended(&mut self, cell: u16, wave: u32, invited: Mask, outcome: Outcome<WaveSummary>) -> Outcome<()> {
        let now = Instant::now();
        let summary = match outcome {
            Err(failure @ Failure::Job(JobError::Query(_))) => return Err(failure),
            outcome => outcome.unwrap_or_default(),
        };
        self.journal.add_bytes("shuffle_sent", summary.sent_bytes);
        self.journal.add_bytes("shuffle_delivered", summary.delivered_bytes);
        let detail = format!("cell {cell}: sent {} bytes to deliver {}", summary.sent_bytes, summary.delivered_bytes);
        let outline = &self.cells[usize::from(cell)].outline;
        outline.nodes(summary.late).into_iter().for_each(|node| self.bench.add(node, 0, now));
        let absent = outline.nodes(invited & !summary.ready);
        self.journal.note("wave", absent.clone(), detail);
        self.ledger.close_wave(wave, now);
        for node in absent {
            self.fail(TaskId { wave, node }, Failure::of_box("boxes keep missing their waves"))?;
        }
        Ok(())
    }

    fn on_report(&mut self, node: NodeId, ended: TaskEnded) -> Outcome<()> {
        if ended.wave.attempt != self.attempt {
            return Ok(());
        }
        let task = TaskId { wave: ended.wave.number, node };
        let TaskResult { ranges, output, traffic } = match ended.outcome {
            Ok(result) => result,
            Err(failure) => {
                self.journal.note("task_failed", vec![node], failure.clone().into_job_error(node).to_string());
                self.bench.add(node, LAGGARD_DOUBLINGS, Instant::now());
                return self.fail(task, failure);
            }
        };
        let Some(losers) = self.ledger.finish(task, ranges, keep(output, self.scratch)?, Instant::now()) else {
            return Ok(());
        };
        losers.into_iter().for_each(|loser| self.cancel(loser));
        self.journal.count("tasks", 1);
        self.journal.count("streams_rejected", traffic.streams_rejected);
        self.journal.add_bytes("held", traffic.held);
        self.journal.add_bytes("decoded", traffic.decoded);
        self.journal.add_bytes("repaired", traffic.repaired);
        self.journal.add_bytes("pulled_in_cell", traffic.pulled_in_cell);
        self.journal.add_bytes("cross_segment", traffic.pulled_across);

        let cell = &mut self.cells[usize::from(self.waves[task.wave as usize])];
        if cell.deaf_tasks < DEAF_TASKS_MAX && traffic.repaired > 0 {
            cell.deaf_tasks = if traffic.decoded * 10 < traffic.repaired { cell.deaf_tasks + 1 } else { 0 };
            if cell.deaf_tasks == DEAF_TASKS_MAX {
                self.journal.count("multicast_fallbacks", 1);
                self.journal.note(
                    "fallback",
                    vec![node],
                    "multicast does not arrive, so this cell uses unicast".to_owned(),
                );
            }
        }
        Ok(())
    }

    fn fail(&mut self, task: TaskId, failure: Failure) -> Outcome<()> {
        let blame = match failure {
            Failure::Job(JobError::Query(_)) => return Err(failure),
            Failure::Job(JobError::Unavailable { .. }) => BLAME_FOR_MISSING_DATA,
            Failure::Box(_) => 1,
        };
        if self.ledger.fail(task, blame) >= BLAME_MAX {
            Err(Failure::Job(failure.into_job_error(task.node)))
        } else {
            Ok(())
        }
    }

    fn cancel(&self, task: TaskId) {
        let (link, cancel) = (self.link.clone(), Cancel(self.wave_id(task.wave)));
        self.worker.spawn(async move { call(&link, task.node, Class::Control, &cancel).await });
    }

    fn wave_id(&self, number: u32) -> WaveId {
        WaveId { attempt: self.attempt, number }
    }

    /// The members of each cell that are up and not on the bench. If that leaves none at all, the bench is ignored.
    fn usable(&self) -> Vec<Mask> {
        let now = Instant::now();
        let members = |is_chosen: &dyn Fn(NodeId) -> bool| {
            self.cells.iter().map(|cell| cell.outline.members_where(is_chosen)).collect()
        };
        let fit: Vec<_> = members(&|node| self.link.is_up(node) && !self.bench.has(node, now));
        if fit.iter().any(|&mask| mask != 0) { fit } else { members(&|node| self.link.is_up(node)) }
    }

    fn start_waves(&mut self) -> Outcome<()> {
        let usable = self.usable();
        let (able, unable): (Vec<_>, Vec<_>) =
            (0..self.cells.len() as u16).partition(|&cell| usable[usize::from(cell)] != 0);
        if able.is_empty() {
            return Err(no_reducers(self.cells.iter().flat_map(|cell| cell.outline.cell.members.clone()).collect()));
        }
        unable.into_iter().for_each(|cell| self.ledger.rehome(cell, &able));
        for &cell in &able {
            while self.cells[usize::from(cell)].waves_under_way < WAVES_AT_ONCE && self.ledger.has_waiting(cell) {
                if !self.start_wave(cell, &usable) {
                    break;
                }
            }
        }
        let is_shuffling = able.iter().any(|&cell| self.ledger.has_waiting(cell))
            || self.cells.iter().any(|cell| cell.waves_under_way > 0);
        self.journal.enter(if is_shuffling { Phase::Shuffle } else { Phase::Reduce });
        Ok(())
    }

    /// False if too many reducers are still busy: a wave with few of them would gain little from XOR.
    fn start_wave(&mut self, cell: u16, usable: &[Mask]) -> bool {
        let (run, invited, wave) = (&self.cells[usize::from(cell)], usable[usize::from(cell)], self.waves.len() as u32);
        let mut backlogs = BTreeMap::<NodeId, usize>::new();
        self.ledger.running().for_each(|task| *backlogs.entry(task.node).or_default() += 1);
        let backlog = |member| backlogs.get(&run.outline.node(member)).copied().unwrap_or(0);
        let candidates = reducers(&run.batches, invited);
        let mut free: Vec<_> = members_of(candidates).filter(|&member| backlog(member) < TASKS_PER_BOX_MAX).collect();
        if free.len() * 4 < candidates.count_ones() as usize * 3 {
            return false;
        }
        // The largest buckets are dealt first. Take turns at them, idlest first.
        let turn = (wave as usize * 7) % free.len();
        free.rotate_left(turn);
        free.sort_by_key(|&member| backlog(member));

        let waiting = self.ledger.waiting(cell);
        let dealt = match self.info.writes_output {
            true => waiting.iter().take(free.len()).map(|&(bucket, _)| vec![bucket]).collect(),
            false => deal::deal(&waiting, free.len(), run.quota),
        };
        let may_schedule = !self.info.combines && run.deaf_tasks < DEAF_TASKS_MAX;
        let start = |(&member, buckets)| {
            let (ranges, bytes) = self.ledger.start(TaskId { wave, node: run.outline.node(member) }, buckets);
            TaskOrder { member, ranges, bytes, is_scheduled: may_schedule && bytes <= SCHEDULED_TASK_BYTES_MAX }
        };
        let tasks = free.iter().zip(dealt).map(start).collect();
        let order = WaveOrder {
            stage: self.stage,
            id: self.wave_id(wave),
            cell,
            shuffle: self.shuffle,
            usable: usable.to_vec(),
            tasks,
        };
        let leads = free
            .iter()
            .rev()
            .chain(free.iter().cycle())
            .take(LEADS_TRIED_MAX)
            .map(|&member| run.outline.node(member))
            .collect();
        let leading = lead_wave(self.link.clone(), leads, order);
        self.events.push(leading.map(move |outcome| Event::WaveEnded { cell, wave, invited, outcome }).boxed());
        self.waves.push(cell);
        self.cells[usize::from(cell)].waves_under_way += 1;
        self.journal.count("waves", 1);
        true
    }
}

async fn lead_wave(link: Link, leads: Vec<NodeId>, order: WaveOrder) -> Outcome<WaveSummary> {
    let mut request = RunWave { order, is_takeover: false };
    for lead in leads {
        match call(&link, lead, Class::Control, &request).await {
            Err(Failure::Box(_)) => request.is_takeover = true,
            outcome => return outcome,
        }
    }
    Err(Failure::of_box("no member could lead the wave"))
}
