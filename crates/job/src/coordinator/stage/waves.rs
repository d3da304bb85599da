//! Keeps every cell supplied with waves: who gets a task, who leads, and what follows from a wave's beginning and end.

use std::collections::{BTreeMap, BTreeSet};

use futures::FutureExt;
use tokio::time::Instant;
use xorcast_coding::{Mask, members_of};
use xorcast_model::{JobError, NodeId};
use xorcast_net::{Class, Link};

use super::{Event, StageRun};
use crate::batches::{Batches, CellOutline};
use crate::coordinator::bench::Offence;
use crate::coordinator::deal;
use crate::coordinator::desk::Phase;
use crate::coordinator::ledger::TaskId;
use crate::coordinator::prepare::no_reducers;
use crate::protocol::*;

/// While one wave is on the air, the next one builds its streams.
const WAVES_AT_ONCE: usize = 2;
const TASKS_PER_BOX_MAX: usize = 4;

pub struct CellRun {
    pub outline: CellOutline,
    batches: Batches,
    quota: u64,
    waves: u32,
    waves_under_way: usize,
    /// Waves begin one after another, so that every member sends them in the same order.
    is_beginning: bool,
    has_fallen_back: bool,
}

impl CellRun {
    pub fn new(outline: CellOutline, batches: Batches, bytes_per_reducer: u64) -> Self {
        let quota = deal::quota(&batches, bytes_per_reducer);
        Self { outline, batches, quota, waves: 0, waves_under_way: 0, is_beginning: false, has_fallen_back: false }
    }

    /// Its last waves are over, and few of its members still have tasks.
    pub fn is_idle(&self, busy: &BTreeSet<NodeId>) -> bool {
        let busy = self.outline.members_where(|node| busy.contains(&node)).count_ones() as usize;
        self.waves_under_way == 0 && busy <= self.outline.cell.members.len().div_ceil(4)
    }
}

/// Members that hold nothing would get all their rows without XOR, so they reduce only as a last resort.
pub fn reducers(batches: &Batches, usable: Mask) -> Mask {
    Some(usable & batches.layout.holding()).filter(|&holding| holding != 0).unwrap_or(usable)
}

impl StageRun<'_, '_> {
    /// The members of each cell that are up and not on the bench. If that leaves none at all, the bench is ignored.
    fn usable(&self) -> Vec<Mask> {
        let now = Instant::now();
        let members = |is_chosen: &dyn Fn(NodeId) -> bool| {
            self.cells.iter().map(|cell| cell.outline.members_where(is_chosen)).collect()
        };
        let fit: Vec<_> = members(&|node| self.link.is_up(node) && !self.bench.has(node, now));
        if fit.iter().any(|&mask| mask != 0) { fit } else { members(&|node| self.link.is_up(node)) }
    }

    pub(super) fn start_waves(&mut self) -> Outcome<()> {
        let usable = self.usable();
        let (able, unable): (Vec<_>, Vec<_>) =
            (0..self.cells.len() as u16).partition(|&cell| usable[usize::from(cell)] != 0);
        if able.is_empty() {
            return Err(no_reducers(
                self.cells.iter().flat_map(|cell| cell.outline.cell.members.clone()).collect(),
                None,
            ));
        }
        unable.into_iter().for_each(|cell| self.ledger.rehome(cell, &able));
        for &cell in &able {
            let run = &self.cells[usize::from(cell)];
            if !run.is_beginning && run.waves_under_way < WAVES_AT_ONCE && self.ledger.has_waiting(cell) {
                self.start_wave(cell, &usable);
            }
        }
        let is_shuffling = able.iter().any(|&cell| self.ledger.has_waiting(cell))
            || self.cells.iter().any(|cell| cell.waves_under_way > 0);
        self.timeline.enter(if is_shuffling { Phase::Shuffle } else { Phase::Reduce });
        Ok(())
    }

    /// Does nothing if too many reducers are still busy: a wave with few of them would gain little from XOR.
    fn start_wave(&mut self, cell: u16, usable: &[Mask]) {
        let (run, invited, wave) = (&self.cells[usize::from(cell)], usable[usize::from(cell)], self.waves);
        let mut backlogs = BTreeMap::<NodeId, usize>::new();
        self.ledger.running().for_each(|task| *backlogs.entry(task.node).or_default() += 1);
        let backlog = |member| backlogs.get(&run.outline.node(member)).copied().unwrap_or(0);
        let candidates = reducers(&run.batches, invited);
        let mut free: Vec<_> = members_of(candidates).filter(|&member| backlog(member) < TASKS_PER_BOX_MAX).collect();
        if free.len() * 4 < candidates.count_ones() as usize * 3 {
            return;
        }
        // The largest buckets are dealt first. Take turns at them, idlest first.
        let turn = (wave as usize * 7) % free.len();
        free.rotate_left(turn);
        free.sort_by_key(|&member| backlog(member).saturating_sub(WAVES_AT_ONCE));

        let waiting = self.ledger.waiting(cell);
        let dealt = match self.info.writes_output {
            true => waiting.iter().take(free.len()).map(|bucket| vec![bucket.number]).collect(),
            false => deal::deal(&waiting, free.len(), run.quota),
        };
        let start = |(&member, buckets)| {
            let task = TaskId { wave, node: run.outline.node(member) };
            self.incarnations.insert(task, self.link.incarnation(task.node));
            let (ranges, bytes) = self.ledger.start(task, buckets);
            TaskOrder { member, ranges, bytes, is_scheduled: !self.maps_once && bytes <= SCHEDULED_TASK_BYTES_MAX }
        };
        let tasks = free.iter().zip(dealt).map(start).collect();
        let order = WaveOrder {
            stage: self.stage,
            id: self.wave_id(wave),
            cell,
            shuffle: self.shuffle,
            usable: usable.to_vec(),
            maps_once: self.maps_once,
            is_first: run.waves == 0,
            tasks,
        };
        let end = EndWave { stage: self.stage, wave: order.id, cell, invited, senders: invited };
        let (link, lead) = (self.link.clone(), free[free.len() / 2]);
        let lead_node = run.outline.node(lead);
        let beginning = async move { call(&link, lead_node, Class::Control, &BeginWave(order)).await };
        self.events.push(beginning.map(move |outcome| Event::WaveBegan { end, lead, outcome }).boxed());
        self.waves += 1;
        let run = &mut self.cells[usize::from(cell)];
        (run.waves, run.waves_under_way, run.is_beginning) = (run.waves + 1, run.waves_under_way + 1, true);
        self.timeline.count("waves", 1);
    }

    /// If the lead was lost, the wave may have begun or not. Ending it finds out.
    pub(super) fn on_wave_began(&mut self, mut end: EndWave, lead: u8, outcome: Outcome<WaveSummary>) -> Outcome<()> {
        let run = &mut self.cells[usize::from(end.cell)];
        run.is_beginning = false;
        if run.waves == 1 {
            self.timeline
                .count("map_ms", std::mem::replace(&mut self.mapped_at, Instant::now()).elapsed().as_millis() as u64);
        }
        let mut leads: Vec<_> =
            [lead].into_iter().chain(members_of(end.invited).filter(|&other| other != lead)).collect();
        let mut cause = None;
        match outcome {
            Ok(WaveSummary { ready, load: Load { sent_bytes, delivered_bytes }, multicast_is_failing, excuse }) => {
                cause = excuse;
                if multicast_is_failing && !std::mem::replace(&mut run.has_fallen_back, true) {
                    self.timeline.count("multicast_fallbacks", 1);
                    let detail = "multicast does not arrive, so packets go by unicast and XOR saves nothing";
                    self.timeline.note("fallback", vec![run.outline.node(lead)], detail.to_owned());
                }
                end.senders = ready;
                let late = run.outline.nodes(end.invited & !ready);
                self.bench.add_late(&late, Instant::now());
                self.timeline.add_bytes("shuffle_sent", sent_bytes);
                self.timeline.add_bytes("shuffle_delivered", delivered_bytes);
                let (cell, wave) = (end.cell, end.wave.number);
                self.timeline.note(
                    "wave",
                    late,
                    format!("cell {cell}, wave {wave}: {sent_bytes} bytes deliver {delivered_bytes}"),
                );
            }
            Err(failure @ Failure::Job(JobError::Query(_))) => return Err(failure),
            Err(_) => {
                self.bench.add(run.outline.node(lead), Offence::Late, Instant::now());
                leads.rotate_left(1);
            }
        }
        let leads = leads.into_iter().map(|member| run.outline.node(member)).collect();
        self.fail_absent(&end, end.invited & !end.senders, cause)?;
        let link = self.link.clone();
        self.events.push(async move { Event::WaveEnded { drained: end_wave(&link, leads, &end).await, end } }.boxed());
        Ok(())
    }

    pub(super) fn on_wave_ended(&mut self, end: &EndWave, Drained { absent, lagging }: Drained) -> Outcome<()> {
        let lagging = self.cells[usize::from(end.cell)].outline.nodes(lagging);
        self.bench.add_late(&lagging, Instant::now());
        self.cells[usize::from(end.cell)].waves_under_way -= 1;
        self.ledger.close_wave(end.wave.number, Instant::now());
        self.timeline.note("wave_end", lagging, format!("cell {}, wave {}", end.cell, end.wave.number));
        self.fail_absent(end, absent, None)
    }

    fn fail_absent(&mut self, end: &EndWave, absent: Mask, cause: Option<String>) -> Outcome<()> {
        let reason = "boxes keep missing their waves".to_owned() + &cause.map_or(String::new(), |it| format!(": {it}"));
        for node in self.cells[usize::from(end.cell)].outline.nodes(absent) {
            self.fail(TaskId { wave: end.wave.number, node }, Failure::of_box(&reason))?;
        }
        Ok(())
    }
}

pub async fn end_wave(link: &Link, leads: Vec<NodeId>, end: &EndWave) -> Drained {
    for lead in leads.into_iter().filter(|&lead| link.is_up(lead)) {
        if let Ok(drained) = call(link, lead, Class::Control, end).await {
            return drained;
        }
    }
    Drained { absent: end.invited, lagging: 0 }
}
