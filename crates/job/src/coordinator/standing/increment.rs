//! Has every share take in some new files. It carries out what `attempts` decides.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{AbortHandle, BoxFuture, OptionFuture, Shared as SharedFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, MissedTickBehavior, interval};
use xorcast_coding::members_of;
use xorcast_model::engine::Slots;
use xorcast_model::{JobError, NodeId, Shuffle};
use xorcast_net::{Class, Link};

use super::attempts::{Assignment, Attempt, Attempts, Tolerance};
use super::shares::Share;
use crate::batches::Dealing;
use crate::coordinator::outline::Outlined;
use crate::coordinator::registry::Phase;
use crate::coordinator::stage::end_wave;
use crate::coordinator::timeline::Timeline;
use crate::protocol::*;
use crate::worker::Shared;

const TICK: Duration = Duration::from_millis(20);
/// A job's stand-in costs a little air that is idle by then. A round has time, and moving a share for good costs all its rows.
/// So does a stand-in that must reduce a share whole.
const JOB_TOLERANCE: Tolerance = Tolerance { factor: 1.5, grace: Duration::from_millis(100) };
const ROUND_TOLERANCE: Tolerance = Tolerance { factor: 3.0, grace: Duration::from_secs(1) };
/// With more new input for each share, a stand-in, or an owner that has no part in the wave, costs seconds of air. Slow pings
/// alone then decide neither.
const PINGED_BYTES_MAX: u64 = 3 << 20;
/// For each cell. One may be faulty.
const DELEGATES: usize = 2;

pub struct Increment<'a> {
    pub worker: &'a Shared,
    /// Of the new files.
    pub outlined: Arc<Outlined>,
    pub history: &'a Outlined,
    pub is_round: bool,
    /// Otherwise a share that its owner cannot do is given up.
    pub has_stand_ins: bool,
    /// A wave in each cell brings the owners their own cell's rows. Without one, they have overheard them or pull them.
    pub shuffle: Option<Shuffle>,
    pub maps_once: bool,
    pub are_results_large: bool,
    pub oldest_generation: u32,
}

enum Event {
    Ended(Attempt, WaveId, Outcome<Updated>),
    Straggles(Attempt),
}

type Wave = SharedFuture<BoxFuture<'static, Load>>;

impl Increment<'_> {
    /// For each share, the box that has done it and its task, unless none could.
    pub async fn run(
        &self,
        shares: &[Share],
        timeline: &mut Timeline<'_>,
    ) -> Outcome<Vec<Option<(NodeId, WaveId, Updated)>>> {
        let (link, began) = (&self.worker.env.link, Instant::now());
        let _published = self.worker.registry.publish(self.outlined.clone());
        let stage = StageRef { key: self.outlined.key(), coordinator: link.id() };
        let attempt = self.worker.registry.next_attempt(link, stage.key);
        timeline.enter(Phase::Shuffle);
        let introductions =
            Vec::from_iter((0..self.outlined.cells.len()).map(|cell| self.introduce(cell).boxed().shared()));
        let waves = self.waves(shares, stage, attempt);
        let is_patient = self.is_round || self.are_results_large;
        let tolerance = if is_patient { ROUND_TOLERANCE } else { JOB_TOLERANCE };
        let mut attempts =
            Attempts::new(shares.iter().map(|share| self.assignment(share)).collect(), self.has_stand_ins, tolerance);
        let mut updates: Vec<_> = shares.iter().map(|_| None).collect();
        let (mut events, mut handles) = (FuturesUnordered::new(), BTreeMap::<usize, Vec<AbortHandle>>::new());
        let (mut ticks, mut number) = (interval(TICK), self.outlined.cells.len() as u32);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (new_bytes, past_bytes) = (self.outlined.input_bytes(), self.history.input_bytes());
        // A stand-in has no part in a wave, and would pull all of its rows.
        let pings = !is_patient && !self.is_large(shares) && self.shuffle.is_none();
        loop {
            let keeps_pace = |node| if pings { link.keeps_pace(node) } else { link.is_up(node) };
            for attempt_at in attempts.begin(began.elapsed(), keeps_pace) {
                let (Attempt { share: index, node }, id) = (attempt_at, WaveId { attempt, number });
                let (share, wave) =
                    (&shares[index], waves.get(&index).filter(|_| node == shares[index].owner).cloned());
                if node != share.owner {
                    timeline.count("tasks_moved", 1);
                    timeline.note("straggler", vec![share.owner], format!("{} stands in", link.grid().name(node)));
                }
                let own_cell = self.outlined.cells.iter().position(|cell| cell.member(node).is_some());
                let introduction = own_cell.map(|cell| introductions[cell].clone());
                let request = Update {
                    stage,
                    id,
                    wave: wave.as_ref().map(|&(wave, _)| wave),
                    ranges: share.ranges.clone(),
                    follows: if node == share.owner { share.tasks.clone() } else { Vec::new() },
                    oldest_generation: self.oldest_generation,
                    reduce: self.reduce(share),
                    early_slots: self.early_slots(),
                    new_bytes: (share.bytes as f64 * new_bytes as f64 / past_bytes.max(1) as f64) as u64,
                    past_bytes: share.bytes,
                    maps_once: self.maps_once,
                    stragglers: attempts.stragglers().iter().copied().collect(),
                };
                let caller = link.clone();
                let work = async move {
                    OptionFuture::from(introduction).await;
                    OptionFuture::from(wave.map(|(_, wave)| wave)).await;
                    Event::Ended(attempt_at, id, call(&caller, node, Class::Control, &request).await)
                };
                let watch = pings.then(|| link.straggles(node).map(move |()| Event::Straggles(attempt_at)).boxed());
                for (event, handle) in [work.boxed()].into_iter().chain(watch).map(abortable) {
                    events.push(event);
                    handles.entry(index).or_default().push(handle);
                }
                number += 1;
            }
            if attempts.is_over() {
                break;
            }
            let event = tokio::select! { biased;
                Some(event) = events.next() => event.ok(),
                _ = ticks.tick() => {
                    attempts.late(began.elapsed()).into_iter().for_each(|node| _ = attempts.hedge(node));
                    None
                }
            };
            match event {
                Some(Event::Straggles(Attempt { node, .. })) => _ = attempts.hedge(node),
                Some(Event::Ended(ended, id, Ok(updated))) if attempts.succeed(ended, began.elapsed()) => {
                    handles.remove(&ended.share).into_iter().flatten().for_each(|handle| handle.abort());
                    timeline.add_task(&updated.traffic);
                    updates[ended.share] = Some((ended.node, id, updated));
                }
                Some(Event::Ended(_, _, Err(failure @ Failure::Job(JobError::Query(_))))) => return Err(failure),
                Some(Event::Ended(ended, _, Err(failure))) if attempts.is_open(ended.share) => {
                    match failure {
                        // What this box could not get, a stand-in could not either.
                        Failure::Job(_) if self.outlined.cells[0].dealing == Dealing::Overheard => {
                            attempts.give_up(ended.share)
                        }
                        failure => {
                            timeline.note(
                                "task_failed",
                                vec![ended.node],
                                failure.into_job_error(ended.node).to_string(),
                            );
                            attempts.fail(ended);
                        }
                    }
                }
                _ => {}
            }
        }
        for load in BTreeMap::from_iter(waves.into_values()).values().filter_map(SharedFuture::peek) {
            timeline.add_bytes("shuffle_sent", load.sent_bytes);
            timeline.add_bytes("shuffle_delivered", load.delivered_bytes);
        }
        Ok(updates)
    }

    /// Has the cell told of the stage by multicast. Sent to each box, it would fill the coordinator's segment just when
    /// all wait for that. A member that does not hear asks for it.
    fn introduce(&self, cell: usize) -> impl Future<Output = ()> + Send + use<> {
        let (link, outline) = (self.worker.env.link.clone(), &self.outlined.cells[cell]);
        let (spec, manifest) = (self.outlined.spec.clone(), self.outlined.manifests[cell].clone());
        let request = IntroduceToCell(Introduce { coordinator: link.id(), spec, cell: cell as u16, manifest });
        // The first boxes of a segment are the likeliest to be voters, with other work to do.
        let members = outline.nodes(outline.members_where(|node| link.keeps_pace(node)));
        async move {
            let ask = async |&delegate| {
                tokio::select! { biased;
                    outcome = call(&link, delegate, Class::Control, &request) => outcome.is_ok(),
                    () = link.straggles(delegate) => false,
                }
            };
            FuturesUnordered::from_iter(members.iter().rev().take(DELEGATES).map(ask)).any(std::future::ready).await;
        }
    }

    /// New rows of the slots that the history has too are mostly late ones, and few.
    fn early_slots(&self) -> Slots {
        let is_overheard = self.outlined.cells[0].dealing == Dealing::Overheard;
        let standing =
            self.history.standing.iter().filter(|it| it.has_slots && is_overheard && !self.are_results_large);
        standing.flat_map(|it| &it.layer_slots).fold(0, |all, slots| all | slots)
    }

    fn is_large(&self, shares: &[Share]) -> bool {
        self.outlined.input_bytes() > PINGED_BYTES_MAX * shares.len() as u64
    }

    fn assignment(&self, share: &Share) -> Assignment {
        let home = self.history.cells.iter().find(|cell| cell.member(share.owner).is_some());
        let neighbours = home.map(|home| home.cell.members.clone()).unwrap_or_default();
        Assignment { owner: share.owner, neighbours, bytes: share.bytes }
    }

    fn reduce(&self, share: &Share) -> Reduce {
        match (self.are_results_large, self.is_round) {
            (true, true) => Reduce::Nothing,
            (true, false) => Reduce::Whole,
            (false, _) => Reduce::Touched { and: if share.results.is_some() { 0 } else { Slots::MAX } },
        }
    }

    /// By share, the wave that brings its owner's rows. Each begins when it is first awaited.
    fn waves(&self, shares: &[Share], stage: StageRef, attempt: u32) -> BTreeMap<usize, (WaveId, Wave)> {
        let (link, mut waves) = (&self.worker.env.link, BTreeMap::new());
        let Some(shuffle) = self.shuffle else { return waves };
        let is_usable = |node| if self.is_large(shares) { link.is_up(node) } else { link.keeps_pace(node) };
        let usable: Vec<_> = self.outlined.cells.iter().map(|cell| cell.members_where(is_usable)).collect();
        let growth = self.outlined.input_bytes() as f64 / self.history.input_bytes().max(1) as f64;
        for (cell, outline) in (0..).zip(&self.outlined.cells).filter(|(_, outline)| outline.input_bytes > 0) {
            let mut tasks = BTreeMap::new();
            for (index, share) in shares.iter().enumerate().filter(|(index, _)| !waves.contains_key(index)) {
                let bytes = (share.bytes as f64 * growth) as u64;
                let member = outline.member(share.owner).filter(|&member| usable[usize::from(cell)] >> member & 1 == 1);
                if let Some(member) = member.filter(|_| bytes <= SCHEDULED_TASK_BYTES_MAX) {
                    let ranges = share.ranges.clone();
                    tasks.entry(member).or_insert((index, TaskOrder { member, ranges, bytes, is_scheduled: true }));
                }
            }
            let (indexes, tasks): (Vec<_>, Vec<_>) = tasks.into_values().unzip();
            let (id, usable) = (WaveId { attempt, number: cell.into() }, usable.clone());
            let delegates = members_of(usable[usize::from(cell)]).map(|member| outline.node(member)).collect();
            let order = WaveOrder { stage, id, cell, shuffle, usable, maps_once: false, is_first: true, tasks };
            let wave = exchange(link.clone(), delegates, order).boxed().shared();
            waves.extend(indexes.into_iter().map(|index| (index, (id, wave.clone()))));
        }
        waves
    }
}

/// If it fails, the owners pull their rows.
async fn exchange(link: Link, mut delegates: Vec<NodeId>, order: WaveOrder) -> Load {
    // The first boxes of a segment are the likeliest to be voters, with other work to do.
    delegates.reverse();
    let invited = order.usable[usize::from(order.cell)];
    let end = EndWave { stage: order.stage, wave: order.id, cell: order.cell, invited, senders: invited };
    let Some(&delegate) = delegates.first() else { return Load::default() };
    let summary = call(&link, delegate, Class::Control, &BeginWave(order)).await;
    let senders = summary.as_ref().map_or(invited, |summary| summary.ready);
    end_wave(&link, delegates, &EndWave { senders, ..end }).await;
    summary.map(|summary| summary.load).unwrap_or_default()
}
