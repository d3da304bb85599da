//! The machine, driven by hand: one cell of eight boxes, and a bucket for each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use proptest::prelude::*;
use xorcast_model::engine::TokenRange;
use xorcast_model::{Cell, Design, Digest, JobError, NodeId, Shuffle};
use xorcast_net::Incarnation;

use super::machine::*;
use crate::batches::{Batches, CellOutline, Dealing};
use crate::coordinator::buckets::Bucket;
use crate::coordinator::ledger::{Kept, Ledger, TaskId};
use crate::protocol::*;

const BOXES: u16 = 8;
const BUCKET_BYTES: u64 = 30_000;

#[derive(Default)]
struct Boxes {
    is_budget_spent: bool,
    down: BTreeSet<NodeId>,
    may_all_have_stalled: bool,
    avoided: BTreeSet<NodeId>,
    stalling: BTreeSet<NodeId>,
    watched: BTreeSet<NodeId>,
    restarted: BTreeSet<NodeId>,
}

impl Peers for Boxes {
    fn is_up(&self, node: NodeId) -> bool {
        !self.down.contains(&node)
    }

    fn may_have_stalled(&self, node: NodeId) -> bool {
        self.may_all_have_stalled && !self.is_up(node)
    }

    fn keeps_pace(&self, node: NodeId) -> bool {
        !(self.stalling.contains(&node) && self.watched.contains(&node))
    }

    fn transfer_time(&self, _: NodeId, _: u64) -> Duration {
        Duration::ZERO
    }

    fn is_avoided(&self, node: NodeId) -> bool {
        self.avoided.contains(&node)
    }

    fn may_hedge(&self, _: NodeId) -> bool {
        !self.is_budget_spent
    }

    fn incarnation(&self, node: NodeId) -> Option<Incarnation> {
        Some(Incarnation(self.restarted.contains(&node).into()))
    }

    fn airtime(&self, _: NodeId, _: u64) -> Duration {
        Duration::ZERO
    }
}

struct Rig {
    machine: Machine,
    boxes: Boxes,
    now: Duration,
    /// Of every task that has been ordered.
    ranges: BTreeMap<TaskId, Vec<TokenRange>>,
    /// What the machine has asked of the boxes.
    calls: Vec<Action>,
}

impl Rig {
    /// The first wave has been ordered.
    fn new() -> Self {
        let cell = Cell { members: (0..BOXES).map(NodeId).collect(), design: Design::Subsets { r: 2 } };
        let (key, input_bytes) = (Digest::of(b"stage"), BUCKET_BYTES * u64::from(BOXES));
        let outline = CellOutline { cell, dealing: Dealing::Whole, kept: vec![0xff], input_bytes, is_shunned: false };
        let range = |first| TokenRange { first, last: if first + 1 == u32::from(BOXES) { u32::MAX } else { first } };
        let buckets = (0..BOXES.into()).map(|first| Bucket::new(range(first), BUCKET_BYTES, 0)).collect();
        let stage = StageRef::new(key, NodeId(0));
        let settings = Settings {
            stage,
            attempt: 0,
            shuffle: Shuffle::Coded,
            maps_once: false,
            writes_output: false,
            starts_small: false,
            wave_bytes_max: u64::MAX,
        };
        let cells = [((outline.clone(), Batches::of(&outline)), 0xff)].into_iter();
        let machine = Machine::new(settings, cells, Ledger::new(1, buckets, Vec::new()));
        let (boxes, now, ranges, calls) = Default::default();
        let mut rig = Self { machine, boxes, now, ranges, calls };
        rig.poll().unwrap();
        rig
    }

    /// The first wave is over, and every box has its task.
    fn shuffled() -> Self {
        let mut rig = Self::new();
        rig.shuffle(0);
        rig
    }

    fn poll(&mut self) -> Outcome<()> {
        while let Some(action) = self.machine.poll(self.now, &self.boxes)? {
            match &action {
                Action::NoteLate(node, _) => _ = self.boxes.avoided.insert(*node),
                Action::Watch(nodes) => self.boxes.watched.clone_from(nodes),
                Action::BeginWave(_, order) => {
                    let id = |it: &TaskOrder| task(order.id.number, it.member.into());
                    self.ranges.extend(order.tasks.iter().map(|it| (id(it), it.ranges.clone())));
                    self.calls.push(action);
                }
                Action::EndWave(..) | Action::Probe(_) | Action::Cancel(_) | Action::Store { .. } => {
                    self.calls.push(action)
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn try_handle(&mut self, event: Event) -> Outcome<()> {
        self.machine.handle(event, self.now, &self.boxes)?;
        self.poll()
    }

    /// Gives the calls that the event leads to.
    fn handle(&mut self, event: Event) -> Vec<Action> {
        self.calls.clear();
        self.try_handle(event).unwrap();
        std::mem::take(&mut self.calls)
    }

    fn tick_at(&mut self, ms: u64) -> Vec<Action> {
        self.now = Duration::from_millis(ms);
        self.handle(Event::Tick)
    }

    fn shuffle(&mut self, wave: u32) {
        self.handle(began(wave, 0xff));
        self.handle(Event::WaveEnded(wave, Drained::default()));
    }

    fn finished(&self, id: TaskId, kept: Kept) -> Event {
        Event::TaskEnded(id, Ok(Finished { ranges: self.ranges[&id].clone(), kept, traffic: TaskTraffic::default() }))
    }

    fn finish(&mut self, id: TaskId) -> Vec<Action> {
        self.handle(self.finished(id, Kept::Inline { chunks: Vec::new(), weight: 0, conflicting_rows: 0 }))
    }

    fn finish_all_but(&mut self, node: u16) {
        (0..BOXES).filter(|&it| it != node).for_each(|it| _ = self.finish(task(0, it)));
    }

    /// The one task of the wave that `calls` begin, which must take over all of `from` on another box.
    fn heir(&self, calls: &[Action], from: TaskId) -> TaskId {
        let begun = calls.iter().find_map(|it| if let Action::BeginWave(_, order) = it { Some(order) } else { None });
        let WaveOrder { id, tasks, .. } = begun.unwrap_or_else(|| panic!("no wave in {calls:?}"));
        let heir = task(id.number, tasks[0].member.into());
        assert!(tasks.len() == 1 && tasks[0].ranges == self.ranges[&from] && heir.node != from.node, "{tasks:?}");
        heir
    }
}

fn task(wave: u32, node: u16) -> TaskId {
    TaskId { wave, node: NodeId(node) }
}

fn began(wave: u32, ready: u32) -> Event {
    Event::WaveBegan(wave, Ok(WaveSummary { ready, ..Default::default() }))
}

fn held(id: TaskId) -> Kept {
    Kept::Held(Held { node: id.node, bytes: BUCKET_BYTES, task_bytes: BUCKET_BYTES })
}

#[test]
fn without_faults_one_wave_does_it() {
    let mut rig = Rig::shuffled();
    rig.finish_all_but(7);
    assert!(!rig.machine.is_done() && rig.finish(task(0, 7)).is_empty() && rig.machine.is_done());
    assert_eq!(rig.machine.into_results().len(), 8);
}

#[test]
fn a_member_that_misses_its_wave_loses_its_task_to_the_next() {
    let mut rig = Rig::new();
    let calls = rig.handle(began(0, 0x7f));
    assert!(matches!(&calls[0], Action::EndWave(_, end) if end.senders == 0x7f), "{calls:?}");
    rig.heir(&calls, task(0, 7));
}

#[test]
fn a_wave_whose_delegate_is_lost_is_ended_by_another() {
    let mut rig = Rig::new();
    let Action::BeginWave(delegate, _) = rig.calls[0] else { panic!("{:?}", rig.calls) };
    let calls = rig.handle(Event::WaveBegan(0, Err(Failure::of_box("down"))));
    let [Action::EndWave(delegates, end)] = &calls[..] else { panic!("{calls:?}") };
    assert_eq!((delegates.len(), delegates.last(), end.senders), (8, Some(&delegate), 0xff));
}

#[test]
fn the_task_of_a_box_that_is_down_moves_at_the_next_tick() {
    let mut rig = Rig::shuffled();
    rig.boxes.down.insert(NodeId(3));
    let calls = rig.tick_at(1);
    rig.heir(&calls, task(0, 3));
}

#[test]
fn a_segment_that_seems_down_for_a_moment_keeps_its_tasks() {
    let mut rig = Rig::shuffled();
    (rig.boxes.down, rig.boxes.may_all_have_stalled) = ((0..BOXES).map(NodeId).collect(), true);
    assert!(rig.tick_at(1).is_empty() && rig.tick_at(3_000).is_empty());
    rig.boxes.down.clear();
    rig.finish_all_but(7);
    assert!(rig.finish(task(0, 7)).is_empty() && rig.machine.is_done());
}

#[test]
fn a_task_that_lags_its_peers_is_hedged_and_the_loser_is_cancelled() {
    for original_wins in [true, false] {
        let mut rig = Rig::shuffled();
        rig.tick_at(100);
        rig.finish_all_but(5);
        assert!(rig.tick_at(300).is_empty());
        let calls = rig.tick_at(400);
        let (original, hedge) = (task(0, 5), rig.heir(&calls, task(0, 5)));
        let (winner, loser) = if original_wins { (original, hedge) } else { (hedge, original) };
        assert!(matches!(rig.finish(winner)[..], [Action::Cancel(it)] if it == loser));
        rig.finish(loser);
        assert_eq!(rig.machine.into_results().len(), 8);
    }
}

#[test]
fn a_late_task_waits_for_the_budget_and_one_whose_box_is_down_does_not() {
    for is_down in [false, true] {
        let mut rig = Rig::shuffled();
        rig.boxes.is_budget_spent = true;
        rig.finish_all_but(5);
        assert!(rig.tick_at(1_000).is_empty());
        rig.boxes.is_budget_spent = is_down;
        rig.boxes.down.extend(is_down.then_some(NodeId(5)));
        let calls = rig.tick_at(1_001);
        rig.heir(&calls, task(0, 5));
    }
}

#[test]
fn only_the_last_boxes_are_pinged_and_one_that_stalls_is_hedged_before_its_time_is_up() {
    let mut rig = Rig::shuffled();
    rig.boxes.stalling.insert(NodeId(5));
    assert!(rig.tick_at(100).is_empty() && rig.boxes.watched.is_empty());
    rig.finish_all_but(5);
    assert!(rig.tick_at(101).is_empty() && rig.boxes.watched == [NodeId(5)].into());
    let calls = rig.tick_at(102);
    rig.heir(&calls, task(0, 5));
}

#[test]
fn tasks_that_are_all_slow_are_only_probed() {
    let calls = Rig::shuffled().tick_at(600_000);
    assert!(calls.len() == 8 && calls.iter().all(|it| matches!(it, Action::Probe(_))), "{calls:?}");
}

#[test]
fn a_box_that_has_restarted_is_probed_at_once_and_its_lost_task_is_dealt_again() {
    let mut rig = Rig::shuffled();
    rig.boxes.restarted.insert(NodeId(2));
    assert!(matches!(rig.tick_at(1)[..], [Action::Probe(it)] if it == task(0, 2)));
    rig.handle(Event::Probed { task: task(0, 2), exists: false });
    let calls = rig.tick_at(2);
    rig.heir(&calls, task(0, 2));
}

#[test]
fn a_held_result_is_stored_last_and_reduced_again_if_that_fails_or_stalls() {
    for stalls in [true, false] {
        let mut rig = Rig::shuffled();
        assert!(rig.handle(rig.finished(task(0, 4), held(task(0, 4)))).is_empty());
        (0..7).filter(|&it| it != 4).for_each(|it| assert!(rig.finish(task(0, it)).is_empty()));
        let [Action::Store { part, node: NodeId(4), .. }] = rig.finish(task(0, 7))[..] else { panic!("no store") };
        assert!(rig.tick_at(2_000).is_empty());
        let calls = match stalls {
            true => rig.tick_at(4_000),
            false => rig.handle(Event::Stored { part, outcome: Err(Failure::of_box("full")) }),
        };
        rig.finish(rig.heir(&calls, task(0, 4)));
        assert!(rig.machine.is_done());
    }
}

#[test]
fn an_error_in_the_query_ends_the_attempt_at_once_and_missing_input_after_three_tries() {
    let unavailable = JobError::Unavailable { reason: String::new(), nodes: Vec::new() };
    for (error, tries) in [(JobError::Query("overflow".to_owned()), 1), (unavailable, 3)] {
        let (mut rig, mut failing) = (Rig::shuffled(), task(0, 1));
        let failed = |id| Event::TaskEnded(id, Err(Failure::Job(error.clone())));
        for _ in 1..tries {
            rig.handle(failed(failing));
            rig.tick_at(0);
            failing = *rig.ranges.keys().last().unwrap();
            rig.shuffle(failing.wave);
        }
        assert!(matches!(rig.try_handle(failed(failing)), Err(Failure::Job(it)) if it == error));
    }
}

proptest! {
    /// Each step answers some call, well or badly, or ends some task, or lets time pass. Then all goes well.
    #[test]
    fn any_order_of_answers_and_faults_ends_with_every_token_once(
        steps in prop::collection::vec((0..6u8, any::<u32>()), 0..40),
    ) {
        let mut rig = Rig::new();
        let mut reported = BTreeSet::new();
        for (step, pick) in steps.into_iter().chain([(0, 0), (2, 0), (4, 0)].repeat(200)) {
            let running: Vec<_> = rig.ranges.keys().copied().filter(|it| !reported.contains(it)).collect();
            let (is_bad, index) = (step % 2 == 1, pick as usize);
            let event = match step / 2 {
                0 if !rig.calls.is_empty() => match rig.calls.remove(index % rig.calls.len()) {
                    Action::BeginWave(_, order) => began(order.id.number, if is_bad { pick & 0xff } else { 0xff }),
                    Action::EndWave(_, end) => {
                        Event::WaveEnded(end.wave.number, Drained { absent: if is_bad { pick & 0xff } else { 0 }, lagging: 0 })
                    }
                    Action::Probe(task) => Event::Probed { task, exists: !is_bad },
                    Action::Store { part, .. } if is_bad => Event::Stored { part, outcome: Err(Failure::of_box("full")) },
                    Action::Store { part, .. } => Event::Stored { part, outcome: Ok(Default::default()) },
                    _ => continue,
                },
                1 if !running.is_empty() => {
                    let id = running[index % running.len()];
                    reported.insert(id);
                    if is_bad { Event::TaskEnded(id, Err(Failure::of_box("lost"))) } else { rig.finished(id, held(id)) }
                }
                _ => {
                    rig.now += Duration::from_millis(u64::from(pick % 1_000));
                    Event::Tick
                }
            };
            prop_assert!(rig.try_handle(event).is_ok());
        }
        prop_assert!(rig.machine.is_done());
        // It asserts the cover.
        rig.machine.into_results();
    }
}
