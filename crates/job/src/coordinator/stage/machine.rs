//! The coordinator of one stage, as a state machine. It owns no clock and no socket.
//!
//! ```text
//! Reducing --every token has a result--> Storing --all are stored--> Done
//!     ^                                     |
//!     +-----------some were lost------------+
//! ```

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use xorcast_coding::Mask;
use xorcast_model::engine::TokenRange;
use xorcast_model::{JobError, NodeId, Shuffle};
use xorcast_net::{Incarnation, Lateness};

use super::pace::Pace;
use super::storing::Storing;
use super::waves::{CellRun, Wave};
use crate::batches::{Batches, CellOutline};
use crate::coordinator::ledger::{Kept, Ledger, TaskId};
use crate::coordinator::registry::Phase;
use crate::protocol::*;

/// The attempt fails when one bucket has gathered this much blame. One box's fault weighs 1.
const BLAME_MAX: u32 = 40;
const BLAME_FOR_MISSING_DATA: u32 = 14;
const BLAME_FOR_MEMORY: u32 = 14;
/// With more, the grid is overloaded, and pings would only add to that.
const AVOIDED_WATCHED_MAX: usize = 32;

/// What is known of the boxes right now. It decides only how long the stage takes.
pub trait Peers {
    fn is_up(&self, node: NodeId) -> bool;
    /// It seems down with all of its segment, which may yet be back in a moment. Its tasks and keys stay where they are.
    fn may_have_stalled(&self, node: NodeId) -> bool;
    /// As far as pings show, which go only to the boxes that are [watched](Action::Watch).
    fn keeps_pace(&self, node: NodeId) -> bool;
    /// It has lately been late, so work should go to others.
    fn is_avoided(&self, node: NodeId) -> bool;
    /// Whether its work may be given to a second box now. If so, that counts against the budget.
    fn may_hedge(&self, node: NodeId) -> bool;
    fn incarnation(&self, node: NodeId) -> Option<Incarnation>;
    fn airtime(&self, node: NodeId, bytes: u64) -> Duration;
    /// The same, with all of its segment sending at once.
    fn transfer_time(&self, node: NodeId, bytes: u64) -> Duration;
}

#[derive(Clone, Copy)]
pub struct Settings {
    pub stage: StageRef,
    pub attempt: u32,
    pub shuffle: Shuffle,
    pub maps_once: bool,
    pub writes_output: bool,
    /// The first waves have the smallest tasks, so that a suspension loses little.
    pub starts_small: bool,
    /// Of all tasks of one wave.
    pub wave_bytes_max: u64,
}

impl Settings {
    pub fn wave_id(&self, number: u32) -> WaveId {
        WaveId { attempt: self.attempt, number }
    }
}

pub struct Finished {
    pub ranges: Vec<TokenRange>,
    pub kept: Kept,
    pub traffic: TaskTraffic,
}

pub enum Event {
    /// Time has passed, and the peers may have changed.
    Tick,
    WaveBegan(u32, Outcome<WaveSummary>),
    WaveEnded(u32, Drained),
    TaskEnded(TaskId, Outcome<Finished>),
    Probed {
        task: TaskId,
        exists: bool,
    },
    Stored {
        part: usize,
        outcome: Outcome<StoredParts>,
    },
}

#[derive(Debug)]
pub enum Action {
    /// Ask this delegate, and answer with [`Event::WaveBegan`].
    BeginWave(NodeId, WaveOrder),
    /// Ask these delegates in turn, and answer with [`Event::WaveEnded`].
    EndWave(Vec<NodeId>, EndWave),
    /// Close the task's wave on its box, and answer with [`Event::Probed`].
    Probe(TaskId),
    Cancel(TaskId),
    /// Answer with [`Event::Stored`].
    Store {
        part: usize,
        node: NodeId,
        ranges: Vec<TokenRange>,
    },
    /// Answer no earlier [`Action::Store`].
    AbandonStores,
    /// [`Peers`] must know of it by the next call.
    NoteLate(NodeId, Lateness),
    /// Ping these boxes, and no others.
    Watch(BTreeSet<NodeId>),
    // The rest are for the job's timeline.
    Enter(Phase),
    Note {
        kind: &'static str,
        nodes: Vec<NodeId>,
        detail: String,
    },
    Count(&'static str, u64),
    CountTask(TaskTraffic),
    CountWave(Load),
}

enum State {
    Reducing,
    Storing(Storing),
    Done,
}

/// Call [`Self::poll`] and carry out each action, until it gives none. Then, unless it [is done](Self::is_done), wait for
/// an event, [`Self::handle`] it, and poll again. `now` is the time since the map began. An error ends the attempt.
pub struct Machine {
    pub(super) settings: Settings,
    state: State,
    pub(super) ledger: Ledger,
    pub(super) pace: Pace,
    pub(super) cells: Vec<CellRun>,
    /// Those that are under way, by number.
    pub(super) waves: BTreeMap<u32, Wave>,
    pub(super) next_wave: u32,
    /// The map goes on behind the count, until the last cell's first wave has begun.
    pub(super) mapped_at: Duration,
    /// Tasks that counted, and results that were stored.
    pub(super) finished: usize,
    /// The most blame of each round of storing, added up.
    storing_blame: u32,
    /// Something has happened that may allow another wave.
    may_begin_waves: bool,
    pub(super) actions: VecDeque<Action>,
}

impl Machine {
    /// Each cell comes with the members that were ready in time for the count.
    pub fn new(
        settings: Settings,
        cells: impl Iterator<Item = ((CellOutline, Batches), Mask)>,
        ledger: Ledger,
    ) -> Self {
        let cell_run = |(cell, ((outline, batches), ready))| {
            let bytes = ledger.waiting(cell).iter().map(|bucket| bucket.bytes).sum();
            CellRun::new(outline, batches, ready, bytes, settings)
        };
        Self {
            settings,
            state: State::Reducing,
            cells: (0..).zip(cells).map(cell_run).collect(),
            ledger,
            pace: Pace::default(),
            waves: BTreeMap::new(),
            next_wave: 0,
            mapped_at: Duration::ZERO,
            finished: 0,
            storing_blame: 0,
            may_begin_waves: true,
            actions: VecDeque::new(),
        }
    }

    pub fn handle(&mut self, event: Event, now: Duration, peers: &impl Peers) -> Outcome<()> {
        // Tasks end in bursts, and a wave that began after the first of them would have too few reducers.
        self.may_begin_waves |= matches!(event, Event::Tick | Event::WaveBegan(..) | Event::WaveEnded(..));
        match (event, &mut self.state) {
            (Event::Tick, State::Storing(storing)) => storing.give_up_if_stalled(now, peers),
            (Event::Tick, _) => self.check_tasks(now, peers)?,
            (Event::WaveBegan(wave, outcome), _) => self.on_wave_began(wave, outcome, now)?,
            (Event::WaveEnded(wave, drained), _) => self.on_wave_ended(wave, drained, now)?,
            (Event::TaskEnded(task, Ok(finished)), _) => self.on_task_finished(task, finished, now),
            (Event::TaskEnded(task, Err(failure)), _) => self.on_task_failed(task, failure)?,
            (Event::Probed { task, exists: false }, _) => {
                self.fail(task, Failure::of_box("boxes keep losing their tasks"))?
            }
            (Event::Stored { part, outcome }, State::Storing(storing)) => {
                self.finished += usize::from(outcome.is_ok());
                storing.on_stored(part, outcome, now);
            }
            (Event::Probed { exists: true, .. } | Event::Stored { .. }, _) => {}
        }
        Ok(())
    }

    pub fn poll(&mut self, now: Duration, peers: &impl Peers) -> Outcome<Option<Action>> {
        while self.actions.is_empty() {
            match &mut self.state {
                State::Reducing if self.ledger.is_complete() => {
                    self.state = State::Storing(Storing::new(self.ledger.take_held(), self.storing_blame, now));
                    let phase = if self.settings.writes_output { Phase::Output } else { Phase::Reduce };
                    self.actions.push_back(Action::Enter(phase));
                }
                State::Reducing if std::mem::take(&mut self.may_begin_waves) => self.begin_waves(peers)?,
                State::Storing(storing) if storing.is_over() => self.end_storing()?,
                State::Storing(storing) => return Ok(storing.next_store(now)),
                State::Reducing | State::Done => break,
            }
        }
        Ok(self.actions.pop_front())
    }

    pub fn is_done(&self) -> bool {
        matches!(self.state, State::Done)
    }

    /// In token order.
    pub fn into_results(self) -> Vec<Kept> {
        self.ledger.into_results()
    }

    /// Moves work off boxes that are down, and hedges that of boxes that lag.
    fn check_tasks(&mut self, now: Duration, peers: &impl Peers) -> Outcome<()> {
        let mut down = BTreeSet::from_iter(self.ledger.running().map(|it| it.id.node).filter(|&it| !peers.is_up(it)));
        let stalled = BTreeSet::from_iter(down.extract_if(.., |&node| peers.may_have_stalled(node)));
        let lost: Vec<_> = self.ledger.running().map(|task| task.id).filter(|task| down.contains(&task.node)).collect();
        self.note_moved("down", lost.iter().map(|task| task.node).collect(), lost.len());
        for task in lost {
            self.fail(task, Failure::of_box("boxes keep going down"))?;
        }
        let idle = self.idle_cells();
        let late: BTreeSet<_> = (self.ledger.running())
            .filter(|task| !task.is_hedged && !stalled.contains(&task.id.node))
            .filter(|task| {
                self.pace.is_late(task, idle[usize::from(task.cell)], || self.ledger.hedges(task.id), now, peers)
            })
            .map(|task| task.id.node)
            .filter(|&node| peers.may_hedge(node))
            .collect();
        self.note_late(late.iter().copied(), Lateness::Severe);
        let hedged = late.iter().map(|&node| self.ledger.hedge(node)).sum();
        self.note_moved("straggler", late, hedged);
        self.actions.extend(self.pace.due_probes(now, peers).into_iter().map(Action::Probe));
        // A box that is avoided is watched too, so that it does not come back for the last wave while it is still slow.
        let members = self.cells.iter().flat_map(|cell| &cell.outline.cell.members).copied();
        let avoided = members.filter(|&node| peers.is_up(node) && peers.is_avoided(node));
        self.actions
            .push_back(Action::Watch(self.pace.last_boxes().chain(avoided.take(AVOIDED_WATCHED_MAX)).collect()));
        Ok(())
    }

    fn on_task_finished(&mut self, task: TaskId, Finished { ranges, kept, traffic }: Finished, now: Duration) {
        let Some(losers) = self.ledger.finish(task, ranges, kept) else { return self.pace.forget(task) };
        self.finished += 1;
        self.pace.finish(task, now);
        for loser in losers {
            self.pace.forget(loser);
            self.actions.push_back(Action::Cancel(loser));
        }
        self.actions.push_back(Action::CountTask(traffic));
    }

    fn on_task_failed(&mut self, task: TaskId, failure: Failure) -> Outcome<()> {
        self.note("task_failed", vec![task.node], failure.clone().into_job_error(task.node).to_string());
        if matches!(failure, Failure::Box(_)) {
            self.note_late([task.node], Lateness::Severe);
        }
        self.fail(task, failure)
    }

    /// A result that was lost before it was stored goes back to be reduced again.
    fn end_storing(&mut self) -> Outcome<()> {
        let State::Storing(storing) = std::mem::replace(&mut self.state, State::Done) else { return Ok(()) };
        let (mut nodes, mut lost, mut worst) = (BTreeSet::new(), 0, None::<(u32, JobError)>);
        for (part, outcome) in storing.into_outcomes() {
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
        (self.state, self.may_begin_waves) = (State::Reducing, true);
        self.actions.push_back(Action::AbandonStores);
        self.note_late(nodes.iter().copied(), Lateness::Severe);
        self.note_moved("result_lost", nodes, lost);
        self.storing_blame += blame;
        if self.storing_blame >= BLAME_MAX { Err(Failure::Job(error)) } else { Ok(()) }
    }

    pub(super) fn fail(&mut self, task: TaskId, failure: Failure) -> Outcome<()> {
        self.pace.forget(task);
        if self.ledger.fail(task, blame(&failure)?) >= BLAME_MAX {
            return Err(Failure::Job(failure.into_job_error(task.node)));
        }
        Ok(())
    }

    pub(super) fn note_late(&mut self, nodes: impl IntoIterator<Item = NodeId>, lateness: Lateness) {
        self.actions.extend(nodes.into_iter().map(|node| Action::NoteLate(node, lateness)));
    }

    pub(super) fn note(&mut self, kind: &'static str, nodes: Vec<NodeId>, detail: String) {
        self.actions.push_back(Action::Note { kind, nodes, detail });
    }

    fn note_moved(&mut self, kind: &'static str, nodes: BTreeSet<NodeId>, tasks: usize) {
        if tasks > 0 {
            self.actions.push_back(Action::Count("tasks_moved", tasks as u64));
            self.note(kind, nodes.into_iter().collect(), format!("{tasks} task(s) regrouped"));
        }
    }
}

/// An error in the query fails the job at once.
fn blame(failure: &Failure) -> Outcome<u32> {
    match failure {
        Failure::Job(JobError::Query(_)) => Err(failure.clone()),
        Failure::Job(JobError::Unavailable { .. }) => Ok(BLAME_FOR_MISSING_DATA),
        Failure::Memory(_) => Ok(BLAME_FOR_MEMORY),
        Failure::Box(_) => Ok(1),
    }
}
