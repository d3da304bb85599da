//! Runs a stage until its ledger is complete, and moves work off boxes that fail or lag.

mod waves;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, MissedTickBehavior, interval};
use xorcast_model::engine::{StageInfo, TokenRange};
use xorcast_model::{JobError, NodeId, Scratch, Shuffle};
use xorcast_net::{Class, Incarnation, Link};

pub(super) use self::waves::end_wave;
use self::waves::{CellRun, reducers};
use super::bench::{Bench, Offence};
use super::copies;
use super::desk::Phase;
use super::ledger::{Kept, Ledger, TaskId};
use super::outline::Outlined;
use super::prepare::{Shape, keep, no_reducers, open_ledger, prepare};
use super::timeline::Timeline;
use crate::JobSpec;
use crate::batches::{Batches, CellOutline};
use crate::census::is_sparse;
use crate::protocol::*;
use crate::worker::Shared;

const TICK: Duration = Duration::from_millis(50);
/// A task that has not reported for this long is asked whether it still exists.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// The attempt fails when one bucket has gathered this much blame. One box's fault weighs 1.
const BLAME_MAX: u32 = 40;
const BLAME_FOR_MISSING_DATA: u32 = 14;

enum Event {
    WaveBegan { end: EndWave, lead: u8, outcome: Outcome<WaveSummary> },
    WaveEnded { end: EndWave, drained: Drained },
    Probed { task: TaskId, exists: bool },
}

struct StageRun<'a, 'j> {
    worker: &'a Shared,
    link: &'a Link,
    info: &'a StageInfo,
    maps_once: bool,
    shuffle: Shuffle,
    scratch: &'a Scratch,
    timeline: &'a mut Timeline<'j>,
    stage: StageRef,
    attempt: u32,
    cells: Vec<CellRun>,
    ledger: Ledger,
    bench: Bench,
    waves: u32,
    /// The map goes on behind the count, until the last cell's first wave has begun.
    mapped_at: Instant,
    /// The most blame of each round of storing, added up.
    storing_blame: u32,
    probed_at: BTreeMap<TaskId, Instant>,
    /// Of each task's box, when the task began or was last probed.
    incarnations: BTreeMap<TaskId, Option<Incarnation>>,
    events: FuturesUnordered<BoxFuture<'static, Event>>,
}

/// The outputs for all tokens that are not `covered`, in token order.
pub async fn run(
    worker: &Arc<Shared>,
    job: &JobSpec,
    info: &StageInfo,
    outlined: Arc<Outlined>,
    covered: &[TokenRange],
    scratch: &Scratch,
    timeline: &mut Timeline<'_>,
) -> Outcome<Vec<Kept>> {
    let link = &worker.env.link;
    let (outlined, stage) =
        (worker.desk.publish(outlined.clone()), StageRef { key: outlined.key(), coordinator: link.id() });
    let mut reports = worker.desk.open_inbox(stage.key);
    timeline.enter(Phase::Map);
    let began = Instant::now();
    let prepared = prepare(link, stage, &outlined, true).await?;

    timeline.enter(Phase::Plan);
    let (mut bench, mut left_out) = (Bench::default(), Vec::new());
    for (outline, prepared) in outlined.cells.iter().zip(&prepared) {
        left_out.extend(outline.nodes(outline.members_where(|_| true) & !prepared.ready));
    }
    left_out.iter().for_each(|&node| bench.add(node, Offence::Uncounted, Instant::now()));
    let batches: Vec<_> = outlined.cells.iter().map(Batches::of).collect();
    let reducers: Vec<_> =
        prepared.iter().zip(&batches).map(|(cell, batches)| reducers(batches, cell.ready).count_ones()).collect();
    if reducers.iter().all(|&count| count == 0) {
        return Err(no_reducers(left_out, prepared.iter().find_map(|cell| cell.excuse.as_ref())));
    }
    let output_bytes = prepared.iter().map(|cell| cell.census.bytes()).sum();
    let maps_once = info.combines || is_sparse(output_bytes, outlined.input_bytes());
    let shape = match &outlined.standing {
        _ if info.writes_output => Shape::OneForEachTask,
        Some(standing) if standing.has_slots => Shape::Blocks,
        _ => Shape::Tokens,
    };
    let (ledger, adopted) = open_ledger(prepared, &reducers, &batches, shape, covered, scratch)?;
    timeline.count("tasks_adopted", adopted as u64);
    if !left_out.is_empty() {
        timeline.note("left_out", left_out, "not ready when the shuffle began".to_owned());
    }
    let cell_run = |((cell, outline), batches): ((u16, CellOutline), Batches)| {
        let bytes: u64 = ledger.waiting(cell).iter().map(|bucket| bucket.bytes).sum();
        CellRun::new(outline, batches, bytes / u64::from(reducers[usize::from(cell)].max(1)))
    };
    let cells = (0..).zip(outlined.cells.clone()).zip(batches).map(cell_run).collect();
    let mut run = StageRun {
        worker,
        link,
        info,
        maps_once,
        shuffle: job.shuffle,
        scratch,
        timeline,
        stage,
        attempt: worker.desk.next_attempt(link, stage.key),
        cells,
        ledger,
        bench,
        waves: 0,
        mapped_at: began,
        storing_blame: 0,
        probed_at: BTreeMap::new(),
        incarnations: BTreeMap::new(),
        events: FuturesUnordered::new(),
    };

    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        while !run.ledger.is_complete() {
            tokio::select! { biased;
                Some((node, ended)) = reports.recv() => run.on_report(node, ended)?,
                Some(event) = run.events.next() => run.on_event(event)?,
                _ = ticks.tick() => run.on_tick()?,
            }
        }
        run.store_held().await?;
        if run.ledger.is_complete() {
            return Ok(run.ledger.into_results());
        }
    }
}

impl StageRun<'_, '_> {
    /// A result that is lost before it is stored goes back to be reduced again.
    async fn store_held(&mut self) -> Outcome<()> {
        self.timeline.enter(if self.info.writes_output { Phase::Output } else { Phase::Reduce });
        let (mut nodes, mut lost, mut worst) = (BTreeSet::new(), 0, None::<(u32, JobError)>);
        for (part, outcome) in copies::make(self.link, self.stage, self.ledger.take_held(), self.storing_blame).await {
            let node = part.held.node;
            match outcome {
                Ok(stored) => self.ledger.add_stored(part, stored),
                Err(failure) => {
                    let blame = blame(&failure)?;
                    worst = worst.filter(|&(most, _)| most >= blame).or(Some((blame, failure.into_job_error(node))));
                    let cell = self.cells.iter().position(|cell| cell.outline.member(node).is_some());
                    self.ledger.reopen(part, cell.unwrap_or(0) as u16);
                    nodes.insert(node);
                    lost += 1;
                }
            }
        }
        let Some((blame, error)) = worst else { return Ok(()) };
        nodes.iter().for_each(|&node| self.bench.add(node, Offence::Slow, Instant::now()));
        self.note_moved("result_lost", nodes, lost);
        self.storing_blame += blame;
        if self.storing_blame >= BLAME_MAX { Err(Failure::Job(error)) } else { Ok(()) }
    }

    fn on_tick(&mut self) -> Outcome<()> {
        let now = Instant::now();
        let lost: Vec<_> = self.ledger.running().filter(|task| !self.link.is_up(task.node)).collect();
        self.note_moved("down", lost.iter().map(|task| task.node).collect(), lost.len());
        for task in lost {
            self.fail(task, Failure::of_box("boxes keep going down"))?;
        }
        let busy: BTreeSet<_> = self.ledger.running().map(|task| task.node).collect();
        let idle: Vec<_> = self.cells.iter().map(|cell| cell.is_idle(&busy)).collect();
        let late = self.ledger.late(now, |cell| idle[usize::from(cell)]);
        late.iter().for_each(|&node| self.bench.add(node, Offence::Slow, now));
        let overtaken = late.iter().map(|&node| self.ledger.overtake(node)).sum();
        self.note_moved("straggler", late, overtaken);
        self.probe(now);
        self.start_waves()
    }

    fn note_moved(&mut self, kind: &str, nodes: BTreeSet<NodeId>, tasks: usize) {
        if tasks > 0 {
            self.timeline.count("tasks_moved", tasks as u64);
            self.timeline.note(kind, nodes.into_iter().collect(), format!("{tasks} task(s) regrouped"));
        }
    }

    /// Finds tasks that were lost with a restart or whose report was. It also closes a wave that a box still has open.
    fn probe(&mut self, now: Instant) {
        for (task, closed_at) in self.ledger.closed() {
            // A box can be back before anyone has found it down.
            let incarnation = self.link.incarnation(task.node);
            let has_restarted = self.incarnations.insert(task, incarnation) != Some(incarnation);
            if has_restarted || self.probed_at.get(&task).unwrap_or(&closed_at).elapsed() >= PROBE_INTERVAL {
                self.probed_at.insert(task, now);
                let (link, close) = (self.link.clone(), Close { wave: self.wave_id(task.wave), lagging: 0 });
                let probe = async move { call(&link, task.node, Class::Control, &close).await.unwrap_or(false) };
                self.events.push(probe.map(move |exists| Event::Probed { task, exists }).boxed());
            }
        }
    }

    fn on_event(&mut self, event: Event) -> Outcome<()> {
        match event {
            Event::Probed { exists: true, .. } => Ok(()),
            Event::Probed { task, .. } => self.fail(task, Failure::of_box("boxes keep losing their tasks")),
            Event::WaveBegan { end, lead, outcome } => {
                self.on_wave_began(end, lead, outcome)?;
                self.start_waves()
            }
            Event::WaveEnded { end, drained } => {
                self.on_wave_ended(&end, drained)?;
                self.start_waves()
            }
        }
    }

    fn on_report(&mut self, node: NodeId, ended: TaskEnded) -> Outcome<()> {
        if ended.wave.attempt != self.attempt {
            return Ok(());
        }
        let task = TaskId { wave: ended.wave.number, node };
        let TaskResult { ranges, output, traffic } = match ended.outcome {
            Ok(result) => result,
            Err(failure) => {
                self.timeline.note("task_failed", vec![node], failure.clone().into_job_error(node).to_string());
                if matches!(failure, Failure::Box(_)) {
                    self.bench.add(node, Offence::Slow, Instant::now());
                }
                return self.fail(task, failure);
            }
        };
        let Some(losers) = self.ledger.finish(task, ranges, keep(output, self.scratch)?, Instant::now()) else {
            return Ok(());
        };
        losers.into_iter().for_each(|loser| self.cancel(loser));
        self.timeline.add_task(&traffic);
        Ok(())
    }

    fn fail(&mut self, task: TaskId, failure: Failure) -> Outcome<()> {
        if self.ledger.fail(task, blame(&failure)?) >= BLAME_MAX {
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
}

/// An error in the query fails the job at once.
fn blame(failure: &Failure) -> Outcome<u32> {
    match failure {
        Failure::Job(JobError::Query(_)) => Err(failure.clone()),
        Failure::Job(JobError::Unavailable { .. }) => Ok(BLAME_FOR_MISSING_DATA),
        Failure::Box(_) => Ok(1),
    }
}
