//! The standing stages that a box knows, and how it learns of them from other boxes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, watch};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use xorcast_model::engine::{Slots, TokenRange};
use xorcast_model::motion::{self, Motion};
use xorcast_model::{Digest, MemoryBudget, NodeId, Reservation, SegmentId, wire};
use xorcast_net::Class;

use super::closing::{self, Hearing};
use super::layers::{Layerings, OwnLayer};
use crate::attempts::{Attempt, Race};
use crate::contents::Contents;
use crate::protocol::*;
use crate::worker::Shared;
use crate::worker::stage::{Progress, StageState};

/// Three windows of each of many schedules. Beyond this, the one that would end first goes.
const STANDINGS_MAX: usize = 192;
/// After each order, so that nothing goes while a job is at work on it.
const LASTS_MIN: Duration = Duration::from_secs(120);
const LASTS_MAX: Duration = Duration::from_secs(4 * 86_400);
const BORROWERS_MAX: usize = 32;
const ANSWERS_MAX: usize = 8;
const DELIVERY_TIME_MAX: Duration = Duration::from_secs(20);
/// For a new charter to come down its tree of segments. Then the coordinator is asked.
const PASSING_TIME_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Standings {
    by_charter: Mutex<BTreeMap<CharterId, Arc<Standing>>>,
    /// Many requests may find a charter unknown at once. One asks for it.
    recalling: Turns<CharterId>,
    recalls: Motion,
    adopted: Notify,
}

pub struct Standing {
    pub id: CharterId,
    pub charter: Charter,
    encoded: Bytes,
    /// It has the query, and stops with the standing stage.
    pub planner: Arc<StageState>,
    pub notes: Mutex<Notes>,
    ends_at: Mutex<Instant>,
    pub(super) layerings: watch::Sender<Layerings>,
    pub(super) hearing: watch::Sender<Hearing>,
    /// Newest first, each with its key.
    borrowers: Mutex<VecDeque<(Digest, Arc<StageState>)>>,
    /// What waves have brought since each share's last update.
    pub(super) traffic: Mutex<BTreeMap<ShareId, TaskTraffic>>,
    /// Orders that cut layers take turns, and so do those that fetch the same rows.
    pub(super) cutting: tokio::sync::Mutex<()>,
    pub(super) asking: Turns<(u16, SegmentId)>,
    /// So do a crew's rounds.
    pub(super) rounds: Turns<u16>,
    /// Taken while a crew reduces ahead of the pin.
    pub(super) ahead: Turns<u16>,
    /// By crew.
    orders: Mutex<BTreeMap<Option<u16>, watch::Sender<Orders>>>,
    /// How often this box has been asked to bring some named input.
    pub(super) named_brings: AtomicU64,
    pub(super) updates: Answers<Updated>,
    pub(super) reduces: Answers<Reduced>,
}

#[derive(Clone, Default)]
struct Orders {
    rounds: u64,
    jobs: u64,
    /// Those whose input the last one has.
    segments: Vec<SegmentId>,
}

/// For the same crew.
pub(super) struct LaterOrders {
    before: Orders,
    now: watch::Receiver<Orders>,
}

impl LaterOrders {
    pub fn have_a_round(&self) -> bool {
        self.now.borrow().rounds > self.before.rounds
    }

    /// Resolves with a job's order, or one that leaves out a segment. To go on asking that one would keep it down.
    pub async fn until_one_overrides(&self) {
        let Orders { jobs, segments, .. } = &self.before;
        let overrides = |it: &Orders| it.jobs > *jobs || segments.iter().any(|segment| !it.segments.contains(segment));
        _ = self.now.clone().wait_for(overrides).await.map(drop);
    }
}

/// A lock for each key.
pub struct Turns<K>(Mutex<BTreeMap<K, Arc<tokio::sync::Mutex<()>>>>);

impl<K> Default for Turns<K> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord> Turns<K> {
    pub fn take(&self, key: K) -> impl Future<Output = tokio::sync::OwnedMutexGuard<()>> + use<K> {
        let mut all = self.0.lock();
        all.retain(|_, lock| Arc::strong_count(lock) > 1);
        all.entry(key).or_default().clone().lock_owned()
    }

    pub fn is_taken(&self, key: &K) -> bool {
        self.0.lock().get(key).is_some_and(|lock| Arc::strong_count(lock) > 1)
    }
}

/// The newest, each under a digest of its question, so that whoever asks again gets the first one's answer.
pub struct Answers<T>(Mutex<VecDeque<KeptAnswer<T>>>);

struct KeptAnswer<T> {
    question: Digest,
    answer: Arc<OnceCell<T>>,
    /// With its bytes.
    room: Option<(Reservation, usize)>,
}

impl<T> Answers<T> {
    pub fn to(&self, question: Digest) -> Arc<OnceCell<T>> {
        let mut all = self.0.lock();
        if let Some(kept) = all.iter().find(|it| it.question == question) {
            return kept.answer.clone();
        }
        all.truncate(ANSWERS_MAX - 1);
        all.push_front(KeptAnswer { question, answer: Arc::default(), room: None });
        all[0].answer.clone()
    }

    /// For one that is finished. It stays only while the budget has room for it.
    pub fn charge(&self, question: Digest, bytes: usize, budget: &MemoryBudget) {
        let Some(room) = budget.try_reserve(bytes) else { return self.forget(question) };
        if let Some(kept) = self.0.lock().iter_mut().find(|it| it.question == question) {
            kept.room = Some((room, bytes));
        }
    }

    pub fn forget(&self, question: Digest) {
        self.0.lock().retain(|it| it.question != question);
    }

    /// Gives the bytes that they were charged.
    fn forget_finished(&self) -> usize {
        let mut all = self.0.lock();
        let bytes = all.iter().filter_map(|it| it.room.as_ref()).map(|it| it.1).sum();
        all.retain(|it| !it.answer.initialized());
        bytes
    }
}

impl Standings {
    /// They only spare a second asker the work, so nothing is cheaper to lose.
    pub(super) fn evict_answers(&self, bytes: usize) -> usize {
        self.all().iter().fold(0, |freed, it| if freed < bytes { freed + it.updates.forget_finished() } else { freed })
    }

    pub fn all(&self) -> Vec<Arc<Standing>> {
        self.by_charter.lock().values().cloned().collect()
    }

    pub fn get(&self, id: CharterId) -> Outcome<Arc<Standing>> {
        self.by_charter.lock().get(&id).cloned().ok_or_else(|| Failure::of_box("the box lacks the stage's charter"))
    }

    pub(super) async fn get_within(&self, id: CharterId, time: Duration) -> Outcome<Arc<Standing>> {
        let deadline = Instant::now() + time;
        loop {
            let (adopted, standing) = (self.adopted.notified(), self.get(id));
            if standing.is_ok() || motion::bounded(timeout_at(deadline, adopted)).await.is_err() {
                return standing;
            }
        }
    }

    /// The newest for each of its stages.
    pub fn of_series(&self, series: Digest) -> Vec<Arc<Standing>> {
        let all = self.all().into_iter().filter(|it| it.charter.series == series);
        all.sorted_by_key(|it| it.charter.generation).rev().unique_by(|it| it.charter.stage).collect()
    }
}

impl Standing {
    pub fn crew(&self, crew: u16) -> Outcome<&Crew> {
        self.charter.crews.get(usize::from(crew)).ok_or_else(|| Failure::of_box("there is no such crew"))
    }

    pub(super) fn crew_of(&self, segment: SegmentId) -> Option<u16> {
        (0..).zip(&self.charter.crews).find(|it| it.1.segment == segment).map(|it| it.0)
    }

    pub fn ranges(&self, ShareId { crew, number }: ShareId) -> Outcome<&Vec<TokenRange>> {
        let share = self.crew(crew)?.shares.get(usize::from(number));
        Ok(&share.ok_or_else(|| Failure::of_box("there is no such share"))?.ranges)
    }

    pub(in crate::worker) fn layer_by_stage(&self, key: Digest) -> Option<Arc<OwnLayer>> {
        self.layerings.borrow().own_layers().find(|layer| layer.stage == key).cloned()
    }

    pub(super) fn learn<T>(&self, change: impl FnOnce(&mut Layerings) -> T) -> T {
        let mut outcome = None;
        self.layerings.send_modify(|layerings| outcome = Some(change(layerings)));
        outcome.expect("it has just run")
    }

    pub(in crate::worker) fn forget_job(&self, job: Digest) {
        self.borrowers.lock().retain(|(_, planner)| planner.spec.job != job);
        // They may name results that were stored under the job, and go with it.
        self.updates.forget_finished();
    }

    /// A borrower's order says nothing about the charter's own work.
    pub(super) fn note_order(&self, Order { task, input, crew, terms, .. }: &Order) -> LaterOrders {
        let mut all = self.orders.lock();
        let orders = all.entry(*crew).or_default();
        if task.plan == self.charter.standing.key {
            orders.send_modify(|it| {
                *(if task.is_round { &mut it.rounds } else { &mut it.jobs }) += 1;
                it.segments = if terms.is_ahead { Vec::new() } else { input.keys().copied().collect() };
            });
        }
        LaterOrders { before: orders.borrow().clone(), now: orders.subscribe() }
    }

    pub fn keep_for(&self, time: Duration) {
        let mut ends_at = self.ends_at.lock();
        *ends_at = (*ends_at).max(Instant::now() + time.clamp(LASTS_MIN, LASTS_MAX));
    }
}

impl Shared {
    pub fn segment(&self) -> Outcome<SegmentId> {
        self.env.link.grid().segment_of(self.env.link.id()).ok_or_else(|| Failure::of_box("the box has left the grid"))
    }

    /// Those of its segment that are up, itself among them.
    pub(super) fn neighbours(&self) -> Outcome<Vec<NodeId>> {
        let link = &self.env.link;
        Ok(link.grid().nodes_on(self.segment()?).filter(|&node| link.is_up(node)).collect())
    }

    /// Lets a multicast go on that nobody waits for.
    pub(super) fn see_out(&self, replies: impl Stream + Send + 'static) {
        self.spawn(timeout(DELIVERY_TIME_MAX, replies.count()));
    }

    /// The same as the registry does for the stages that this box coordinates.
    pub(in crate::worker) fn describe_layer(&self, Describe { stage, part }: &Describe) -> Option<Bytes> {
        let layer = self.standings.all().iter().find_map(|standing| standing.layer_by_stage(*stage))?;
        match *part {
            StagePart::Nothing => Some(Bytes::new()),
            StagePart::Spec => Some(layer.sent.spec.clone()),
            StagePart::Manifest(cell) => layer.sent.manifests.get(usize::from(cell)).cloned(),
        }
    }

    pub fn adopt_charter(self: &Arc<Self>, encoded: Bytes) -> Outcome<Arc<Standing>> {
        let id = Digest::of(&encoded);
        if let Ok(known) = self.standings.get(id) {
            return Ok(known);
        }
        let charter: Charter = wire::decode_compressed(&encoded)?;
        let standing = Arc::new(Standing {
            id,
            planner: Arc::new(self.lone_stage(wire::decode_compressed(&charter.spec)?)?),
            charter,
            encoded,
            notes: Mutex::default(),
            ends_at: Mutex::new(Instant::now() + LASTS_MIN),
            layerings: watch::Sender::default(),
            hearing: watch::Sender::default(),
            borrowers: Mutex::default(),
            traffic: Mutex::default(),
            cutting: Default::default(),
            asking: Turns::default(),
            rounds: Turns::default(),
            ahead: Turns::default(),
            orders: Mutex::default(),
            named_brings: AtomicU64::default(),
            updates: Answers(Mutex::default()),
            reduces: Answers(Mutex::default()),
        });
        let all = self.standings.all();
        let spare = all.iter().min_by_key(|it| *it.ends_at.lock()).filter(|_| all.len() >= STANDINGS_MAX);
        spare.inspect(|spare| self.drop_standings(|it| it.id == spare.id));
        let standing = self.standings.by_charter.lock().entry(id).or_insert(standing).clone();
        self.standings.adopted.notify_waiters();
        standing.planner.spawn(closing::run(self.clone(), standing.clone()));
        let (worker, kept) = (self.clone(), standing.clone());
        standing.planner.spawn(async move {
            // Now, so that files can be mapped as they are overheard.
            drop(kept.planner.engine().await);
            while let Some(end) = { Some(*kept.ends_at.lock()) }.filter(|&end| end > Instant::now()) {
                sleep_until(end).await;
            }
            worker.drop_standings(|it| it.id == id);
        });
        Ok(standing)
    }

    /// One that no other box asks for.
    fn lone_stage(&self, spec: StageSpec) -> Outcome<StageState> {
        let progress = Progress::new(&spec, &self.env.resources.scratch, Vec::new());
        let named = StageRef::new(Digest::default(), self.env.link.id());
        StageState::new(&self.env, named, spec, progress, self.caches.clone(), self.stop.child_token())
    }

    /// A stage that reduces with the task's plan, for its job and on its threads.
    pub(super) fn reducer(&self, standing: &Standing, task: &Task) -> Outcome<StageState> {
        let borrower = || standing.borrowers.lock().iter().find(|it| it.0 == task.plan).map(|it| it.1.clone());
        let planner = (task.plan == standing.charter.standing.key).then(|| standing.planner.clone()).or_else(borrower);
        let planner = planner.ok_or_else(|| Failure::of_box("the box lacks the borrower's plan"))?;
        let sides = planner.spec.info.sides.iter().map(|_| Side::Chunks(Vec::new())).collect();
        let spec = StageSpec { job: task.job, is_background: task.is_background, sides, ..planner.spec.clone() };
        Ok(self.lone_stage(spec)?.planned_by(planner))
    }

    pub(in crate::worker) fn drop_standings(&self, is_over: impl Fn(&Standing) -> bool) {
        let over = Vec::from_iter(self.standings.by_charter.lock().extract_if(.., |_, it| is_over(it)));
        for (id, standing) in &over {
            standing.planner.stop();
            self.drop_stages(|stage| stage.charter() == Some(*id));
        }
        if !over.is_empty() {
            self.tidy_caches(&self.stages.lock());
        }
    }

    /// If this box does not know it, it asks `source`.
    pub(super) async fn standing(self: &Arc<Self>, id: CharterId, source: NodeId) -> Outcome<Arc<Standing>> {
        self.standing_from(id, vec![source]).await
    }

    pub async fn standing_from(self: &Arc<Self>, id: CharterId, sources: Vec<NodeId>) -> Outcome<Arc<Standing>> {
        if let Ok(known) = self.standings.get(id) {
            return Ok(known);
        }
        let recall = async {
            let _turn = self.standings.recalling.take(id).await;
            match self.standings.get(id) {
                Ok(known) => Ok(known),
                Err(_) => self.recall_from(id, sources).await,
            }
        };
        self.standings.recalls.carry(recall).await
    }

    /// Learns what the first of these boxes to answer knows.
    pub(super) async fn recall_from(
        self: &Arc<Self>,
        id: CharterId,
        mut sources: Vec<NodeId>,
    ) -> Outcome<Arc<Standing>> {
        let (link, segment, known) = (&self.env.link, self.segment()?, self.standings.get(id));
        sources.retain(|&node| node != link.id());
        let last = sources.last().copied();
        let ask = |Attempt { node, .. }, _: &_| {
            let wants_layers = link.grid().segment_of(node) == Some(segment);
            let may_wait = !wants_layers && Some(node) != last;
            let request = Recall { id, wants_charter: known.is_err(), wants_layers, may_wait };
            async move {
                let asking = call(link, node, Class::Plain, &request);
                // The coordinator knows what a neighbour does, so one that stalls is not waited for.
                let reply = if wants_layers { link.unless_stalled(0, asking).await } else { Some(asking.await) };
                reply.ok_or_else(Failure::stalled)?
            }
        };
        let race = Race::in_turn(link, Vec::from_iter((!sources.is_empty()).then(|| sources.into())), true);
        let Some((_, recalled)) = race.run(ask).await?.done.pop().flatten() else { return known };
        let Recalled { charter, notes, layers, layerings, bundles } = recalled;
        let standing = match charter.filter(|it| Digest::of(it) == id) {
            Some(charter) => self.adopt_charter(charter).inspect(|it| *it.notes.lock() = notes)?,
            None => known?,
        };
        let layers: Vec<_> = layers.into_iter().map(OwnLayer::open).try_collect()?;
        standing.learn(|known| known.merge(segment, layers, layerings));
        bundles.into_iter().for_each(|bundle| self.caches.bundles.keep(bundle));
        Ok(standing)
    }

    pub(super) fn heed(&self, standing: &Standing, briefing: &Briefing) -> Outcome<()> {
        standing.keep_for(briefing.lasts);
        briefing.closes_in.inspect(|&time| standing.hearing.send_modify(|it| it.expect_close(time.min(LASTS_MAX))));
        briefing.notes.inspect(|&notes| *standing.notes.lock() = notes);
        let (Some(Borrower { key, spec }), mut borrowers) = (&briefing.borrower, standing.borrowers.lock()) else {
            return Ok(());
        };
        if borrowers.iter().all(|it| it.0 != *key) {
            borrowers.truncate(BORROWERS_MAX - 1);
            borrowers.push_front((*key, Arc::new(self.lone_stage(wire::decode_compressed(spec)?)?)));
        }
        Ok(())
    }
}

impl Announce {
    pub(super) fn of(standing: &Standing, briefing: &Briefing) -> Self {
        let charter = briefing.is_first.then(|| standing.encoded.clone());
        Self {
            id: standing.id,
            charter,
            briefing: briefing.clone(),
            new_layers: Vec::new(),
            layering: None,
            finality: Finality::Open,
            segments: None,
        }
    }
}

pub async fn hear(worker: Arc<Shared>, delegate: NodeId, request: Announce) -> Outcome<()> {
    let Announce { id, charter, briefing, new_layers, layering, finality, segments } = request;
    let standing = match charter {
        Some(charter) => worker.adopt_charter(charter)?,
        None => worker.standing(id, delegate).await?,
    };
    worker.heed(&standing, &briefing)?;
    segments.into_iter().for_each(|it| standing.hearing.send_modify(|hearing| hearing.expect_segments(it)));
    let Some(layering) = layering else { return Ok(()) };
    let layers: Vec<_> = new_layers.into_iter().map(OwnLayer::open).try_collect()?;
    if !layers.is_empty() && finality == Finality::Open {
        standing.updates.forget_finished();
    }
    if !worker.adopt_layering(&standing, layers, layering, finality)? {
        worker.recall_from(id, vec![delegate]).await?;
    }
    Ok(())
}

pub async fn recall(worker: &Shared, request: Recall) -> Outcome<Recalled> {
    let Recall { id, wants_charter, wants_layers, may_wait } = request;
    let wait = PASSING_TIME_MAX.mul_f64(worker.env.link.slowness()) * u32::from(may_wait);
    let standing = worker.standings.get_within(id, wait).await?;
    let (charter, notes) = (wants_charter.then(|| standing.encoded.clone()), *standing.notes.lock());
    if !wants_layers {
        return Ok(Recalled { charter, notes, ..Default::default() });
    }
    let known = standing.layerings.borrow();
    let layers = known.own_layers().map(|layer| layer.sent.clone()).collect();
    let layerings: Vec<(SegmentId, Vec<(Contents, Slots)>)> = known.newest();
    Ok(Recalled { charter, notes, layers, layerings, bundles: worker.caches.bundles.newest(id) })
}
