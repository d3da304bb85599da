//! The part of the machine that keeps every cell supplied with waves: who gets a task, who is the delegate, and what
//! follows from a wave's beginning and end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use xorcast_coding::{Mask, members_of};
use xorcast_model::{JobError, NodeId};
use xorcast_net::Lateness;

use super::machine::{Action, Machine, Peers, Settings};
use crate::batches::{Batches, CellOutline};
use crate::coordinator::deal;
use crate::coordinator::ledger::TaskId;
use crate::coordinator::prepare::no_reducers;
use crate::coordinator::registry::Phase;
use crate::protocol::*;

/// While one wave is on the air, the next one builds its streams.
const WAVES_AT_ONCE: usize = 2;
const TASKS_PER_BOX_MAX: usize = 4;
/// If a wave goes on without more members than this, they probably share a cause that will pass.
const LATE_ALONE_MAX: usize = 2;

pub struct CellRun {
    pub outline: CellOutline,
    batches: Batches,
    /// The members that were in time with their counts. The first waves do not wait for the others.
    ready: Mask,
    /// Of the next wave's tasks. It grows to the full one.
    quota: u64,
    full_quota: u64,
    tasks_per_box_max: usize,
    has_had_wave: bool,
    has_fallen_back: bool,
}

impl CellRun {
    pub fn new(outline: CellOutline, batches: Batches, ready: Mask, bytes: u64, settings: Settings) -> Self {
        let reducers = u64::from(reducers(&batches, ready).count_ones().max(1));
        let fitting = (settings.wave_bytes_max / reducers).max(deal::TASK_BYTES_MIN);
        let full_quota = deal::quota(&batches, bytes / reducers).min(fitting);
        let quota = if settings.starts_small { deal::TASK_BYTES_MIN } else { full_quota };
        // On a full segment a box's tasks tend to end together, so a suspension loses all that it has begun.
        let tasks_per_box_max = ((fitting / full_quota) as usize).saturating_mul(WAVES_AT_ONCE).min(TASKS_PER_BOX_MAX);
        Self {
            outline,
            batches,
            ready,
            quota,
            full_quota,
            tasks_per_box_max,
            has_had_wave: false,
            has_fallen_back: false,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Wave {
    cell: u16,
    invited: Mask,
    step: Step,
}

#[derive(Clone, Copy)]
enum Step {
    /// A cell's waves begin one after another, so that every member sends them in the same order.
    Beginning {
        delegate: u8,
    },
    Ending,
}

/// Members that hold nothing would get all their rows without XOR, so they reduce only as a last resort.
pub fn reducers(batches: &Batches, usable: Mask) -> Mask {
    Some(usable & batches.layout.holding()).filter(|&holding| holding != 0).unwrap_or(usable)
}

impl Machine {
    /// For each cell, whether its waves are over and few of its members still have tasks.
    pub(super) fn idle_cells(&self) -> Vec<bool> {
        let busy: BTreeSet<_> = self.ledger.running().map(|task| task.id.node).collect();
        let is_idle = |(cell, CellRun { outline, .. }): (u16, &CellRun)| {
            let busy = outline.members_where(|node| busy.contains(&node)).count_ones() as usize;
            self.waves_in(cell).next().is_none() && busy <= outline.cell.members.len().div_ceil(4)
        };
        (0..).zip(&self.cells).map(is_idle).collect()
    }

    fn waves_in(&self, cell: u16) -> impl Iterator<Item = &Wave> {
        self.waves.values().filter(move |wave| wave.cell == cell)
    }

    /// The members of each cell that are up and not avoided. If that leaves none at all, those that are up.
    fn usable(&self, peers: &impl Peers) -> Vec<Mask> {
        let members = |is_chosen: &dyn Fn(NodeId) -> bool| {
            self.cells.iter().map(|cell| cell.outline.members_where(is_chosen)).collect::<Vec<_>>()
        };
        let mut fit = members(&|node| peers.is_up(node) && !peers.is_avoided(node));
        if self.next_wave == 0 {
            fit.iter_mut().zip(&self.cells).for_each(|(fit, cell)| *fit &= cell.ready);
        }
        if fit.iter().any(|&mask| mask != 0) { fit } else { members(&|node| peers.is_up(node)) }
    }

    pub(super) fn begin_waves(&mut self, peers: &impl Peers) -> Outcome<()> {
        let usable = self.usable(peers);
        let (able, mut unable): (Vec<_>, Vec<_>) =
            (0..self.cells.len() as u16).partition(|&cell| usable[usize::from(cell)] != 0);
        let has_stalled = |it: &CellOutline| it.members_where(|node| peers.may_have_stalled(node)) != 0;
        unable.retain(|&cell| !has_stalled(&self.cells[usize::from(cell)].outline));
        if able.is_empty() && unable.len() < self.cells.len() {
            return Ok(());
        } else if able.is_empty() {
            let members = self.cells.iter().flat_map(|cell| cell.outline.cell.members.clone());
            return Err(no_reducers(members.collect(), None));
        }
        unable.into_iter().for_each(|cell| self.ledger.rehome(cell, &able));
        for &cell in &able {
            let is_beginning = self.waves_in(cell).any(|wave| matches!(wave.step, Step::Beginning { .. }));
            if !is_beginning && self.waves_in(cell).count() < WAVES_AT_ONCE && self.ledger.has_waiting(cell) {
                self.begin_wave(cell, &usable, peers);
            }
        }
        let is_shuffling = able.iter().any(|&cell| self.ledger.has_waiting(cell)) || !self.waves.is_empty();
        self.actions.push_back(Action::Enter(if is_shuffling { Phase::Shuffle } else { Phase::Reduce }));
        Ok(())
    }

    /// Does nothing if too many reducers are still busy: a wave with few of them would gain little from XOR.
    fn begin_wave(&mut self, cell: u16, usable: &[Mask], peers: &impl Peers) {
        let Settings { stage, shuffle, maps_once, writes_output, .. } = self.settings;
        let (run, invited, wave) = (&self.cells[usize::from(cell)], usable[usize::from(cell)], self.next_wave);
        let mut backlogs = BTreeMap::<NodeId, usize>::new();
        self.ledger.running().for_each(|task| *backlogs.entry(task.id.node).or_default() += 1);
        let backlog = |member| backlogs.get(&run.outline.node(member)).copied().unwrap_or(0);
        let candidates = reducers(&run.batches, invited);
        let mut free: Vec<_> =
            members_of(candidates).filter(|&member| backlog(member) < run.tasks_per_box_max).collect();
        if free.len() * 4 < candidates.count_ones() as usize * 3 {
            return;
        }
        // The largest buckets are dealt first. Take turns at them, idlest first.
        let turn = (wave as usize * 7) % free.len();
        free.rotate_left(turn);
        free.sort_by_key(|&member| backlog(member).saturating_sub(WAVES_AT_ONCE));

        let waiting = self.ledger.waiting(cell);
        let dealt = match writes_output {
            true => waiting.iter().take(free.len()).map(|bucket| vec![bucket.number]).collect(),
            false if maps_once => {
                deal::deal_for_pulls(&waiting, free.len(), run.quota, usable.iter().map(|it| it.count_ones()).sum())
            }
            false => deal::deal(&waiting, free.len(), run.quota),
        };
        let start = |(&member, buckets)| {
            let task = TaskId { wave, node: run.outline.node(member) };
            let (ranges, bytes) = self.ledger.start(task, buckets);
            self.pace.start(task, bytes, peers.incarnation(task.node));
            TaskOrder { member, ranges, bytes, is_scheduled: !maps_once && bytes <= SCHEDULED_TASK_BYTES_MAX }
        };
        let tasks = free.iter().zip(dealt).map(start).collect();
        let is_first = !run.has_had_wave;
        let (id, delegate) = (self.settings.wave_id(wave), free[free.len() / 2]);
        let order = WaveOrder { stage, id, cell, shuffle, usable: usable.to_vec(), maps_once, is_first, tasks };
        self.actions.extend([Action::BeginWave(run.outline.node(delegate), order), Action::Count("waves", 1)]);
        self.waves.insert(wave, Wave { cell, invited, step: Step::Beginning { delegate } });
        self.next_wave += 1;
        // At this rate, the tasks under way are about as large as all that have finished.
        let run = &mut self.cells[usize::from(cell)];
        run.quota = run.full_quota.min(run.quota + run.quota / TASKS_PER_BOX_MAX as u64);
    }

    /// If the delegate was lost, the wave may have begun or not. Ending it finds out.
    pub(super) fn on_wave_began(&mut self, number: u32, outcome: Outcome<WaveSummary>, now: Duration) -> Outcome<()> {
        let Some(&Wave { cell, invited, step: Step::Beginning { delegate } }) = self.waves.get(&number) else {
            return Ok(());
        };
        self.waves.insert(number, Wave { cell, invited, step: Step::Ending });
        let run = &mut self.cells[usize::from(cell)];
        if !std::mem::replace(&mut run.has_had_wave, true) {
            let mapping = now - std::mem::replace(&mut self.mapped_at, now);
            self.actions.push_back(Action::Count("map_ms", mapping.as_millis() as u64));
        }
        let (others, delegate) = (run.outline.nodes(invited & !(1 << delegate)), run.outline.node(delegate));
        let (senders, delegates) = match outcome {
            Ok(summary) => (self.take_summary(cell, number, invited, delegate, summary)?, [vec![delegate], others]),
            Err(failure @ Failure::Job(JobError::Query(_))) => return Err(failure),
            Err(_) => {
                self.note_late([delegate], Lateness::Costly);
                (invited, [others, vec![delegate]])
            }
        };
        let end = EndWave { stage: self.settings.stage, wave: self.settings.wave_id(number), cell, invited, senders };
        self.actions.push_back(Action::EndWave(delegates.concat(), end));
        Ok(())
    }

    /// Gives the members that take part.
    fn take_summary(
        &mut self,
        cell: u16,
        wave: u32,
        invited: Mask,
        delegate: NodeId,
        summary: WaveSummary,
    ) -> Outcome<Mask> {
        let WaveSummary { ready, load, multicast_is_failing, excuse } = summary;
        if multicast_is_failing && !std::mem::replace(&mut self.cells[usize::from(cell)].has_fallen_back, true) {
            self.actions.push_back(Action::Count("multicast_fallbacks", 1));
            let detail = "multicast does not arrive, so packets go by unicast and XOR saves nothing";
            self.note("fallback", vec![delegate], detail.to_owned());
        }
        let (late, Load { sent_bytes, delivered_bytes }) = (self.note_left_behind(cell, invited & !ready), load);
        self.actions.push_back(Action::CountWave(load));
        self.note("wave", late, format!("cell {cell}, wave {wave}: {sent_bytes} bytes deliver {delivered_bytes}"));
        self.fail_absent(cell, wave, invited & !ready, excuse).map(|()| ready)
    }

    pub(super) fn on_wave_ended(&mut self, number: u32, drained: Drained, now: Duration) -> Outcome<()> {
        let Some(Wave { cell, .. }) = self.waves.remove(&number) else { return Ok(()) };
        let lagging = self.note_left_behind(cell, drained.lagging);
        self.pace.close_wave(number, now);
        self.note("wave_end", lagging, format!("cell {cell}, wave {number}"));
        self.fail_absent(cell, number, drained.absent, None)
    }

    /// A wave went on without these.
    fn note_left_behind(&mut self, cell: u16, members: Mask) -> Vec<NodeId> {
        let nodes = self.cells[usize::from(cell)].outline.nodes(members);
        self.note_late(
            nodes.iter().copied(),
            if nodes.len() <= LATE_ALONE_MAX { Lateness::Severe } else { Lateness::Costly },
        );
        nodes
    }

    fn fail_absent(&mut self, cell: u16, wave: u32, absent: Mask, cause: Option<String>) -> Outcome<()> {
        let reason = "boxes keep missing their waves".to_owned() + &cause.map_or(String::new(), |it| format!(": {it}"));
        for node in self.cells[usize::from(cell)].outline.nodes(absent) {
            self.fail(TaskId { wave, node }, Failure::of_box(&reason))?;
        }
        Ok(())
    }
}
