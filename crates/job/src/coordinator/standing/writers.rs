//! Has boxes on many segments each write one range of a job's output, so that no segment carries more than a part.
//!
//! The segments that are first to have their results do it, and take in the others' as those come. So the last crew leaves only
//! its own rows to fetch. The last request names all results, and it alone decides what a part holds.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use xorcast_model::engine::{Lender, Plan, Query, StageInfo, Token, TokenRange};
use xorcast_model::{Digest, Grid, NodeId, OutputPart, SegmentId};
use xorcast_net::Class;

use super::led::LedStage;
use super::reports::{Reported, Reports, lagging_from};
use super::spreading::holders;
use crate::Env;
use crate::attempts::{Assignment, Attempt, Finish, Race, Tolerance};
use crate::batches::Dealing;
use crate::coordinator::Run;
use crate::coordinator::outline::{Outlined, Work, outline};
use crate::protocol::*;
use crate::worker::Shared;

const PART_BYTES_MIN: u64 = 64 << 10;
/// Each writer asks every cell, and each part's keepers go into the log.
const WRITERS_MAX: usize = 32;
const HOLDERS_NAMED: usize = 3;
/// One faulty box makes a crew about this late, and the rest of its segment is as good as any.
const LAG_GRACE: Duration = Duration::from_millis(250);
/// A needless stand-in costs only air that is idle by then, and a part that the sweep removes.
const TOLERANCE: Tolerance = Tolerance { factor: 1.25, grace: Duration::from_millis(50) };
/// A lagging crew's results go through another box if that takes no longer. Otherwise its air, not its processors, sets the time.
const RELAYED_AIRTIME_MAX: Duration = Duration::from_millis(100);

pub struct Writers {
    worker: Arc<Shared>,
    env: Env,
    plan: Arc<dyn Plan>,
    info: StageInfo,
    job: Digest,
    query: Query,
    lender: Option<Lender>,
    shunned: BTreeSet<SegmentId>,
    ended: CancellationToken,
    led: Arc<LedStage>,
    reports: Reports,
    /// A smaller output has no writers.
    bytes_min: u64,
    stage: Option<Arc<Outlined>>,
    /// Who has each part.
    boxes: Vec<NodeId>,
    /// Those that have been sent the stage.
    introduced: Mutex<BTreeSet<NodeId>>,
    /// The results that the writers have been told of, and whom they ask.
    named: BTreeMap<BundleId, BundleSource>,
    pub mishaps: Vec<Mishap>,
}

fn parts_for(bytes: u64) -> usize {
    (bytes.div_ceil(PART_BYTES_MIN) as usize).clamp(1, WRITERS_MAX)
}

/// For each writer, the box that takes its far copies. They share no segment's air while there are enough, and lie far from their
/// writer in the grid's list, as neighbours there may share a storm.
fn partners(grid: &Grid, writers: &[NodeId], prompt: &[NodeId]) -> Vec<Option<NodeId>> {
    let all = grid.segments();
    let place = |node| grid.segment_of(node).and_then(|it| all.binary_search(&it).ok()).unwrap_or(0);
    let writers = Vec::from_iter(writers.iter().map(|&it| place(it)));
    let load = |at: usize| writers.iter().filter(|&&own| own == at).count();
    let mut partners = Vec::from_iter(prompt.iter().map(|&node| (load(place(node)), place(node), node)));
    let choose = |&own: &usize| {
        let turn = |at: usize| (at + 2 * all.len() - own - all.len() / 2 - 1) % all.len();
        let (load, _, node) = partners.iter_mut().filter(|it| it.1 != own).min_by_key(|it| (it.0, turn(it.1)))?;
        *load += 1;
        Some(*node)
    };
    writers.iter().map(choose).collect()
}

impl Writers {
    pub(super) fn new(
        run: &Run<'_>,
        (plan, info): (Arc<dyn Plan>, StageInfo),
        led: Arc<LedStage>,
        reports: Reports,
    ) -> Self {
        Self {
            worker: run.worker.clone(),
            env: run.env.clone(),
            plan,
            info,
            job: run.job.key,
            query: run.job.query.clone(),
            lender: run.lender.clone(),
            shunned: run.job.shunned.clone(),
            ended: run.ended.token().clone(),
            led,
            reports,
            bytes_min: run.central_bytes_max(),
            stage: None,
            boxes: Vec::new(),
            introduced: Mutex::default(),
            named: BTreeMap::new(),
            mishaps: Vec::new(),
        }
    }

    /// Runs beside the crews' orders, and may be dropped at any time.
    pub async fn gather(&mut self) -> Infallible {
        let (reports, crews) = (self.reports.clone(), self.crews());
        let expected_bytes =
            |all: &Reported| all.values().map(|it| it.summary.bytes).sum::<u64>() * crews as u64 / all.len() as u64;
        // Where a crew's keys are neighbours in the output, the ranges would be uneven without some of its rows.
        let sampled = BTreeSet::from_iter(self.led.samples.lock().keys().copied());
        let are_enough = |all: &Reported| {
            let unsampled = (0..crews as u16).filter(|it| !all.contains_key(it) && !sampled.contains(it)).count();
            2 * all.len() >= crews && all.len() >= parts_for(expected_bytes(all)) && unsampled <= crews / 8
        };
        tokio::select! { biased; () = reports.until(are_enough) => {}, () = reports.until_rest_lag(crews, self.grace()) => {} }
        let (all, mut samples) = (reports.so_far(), self.led.samples.lock().clone());
        samples.extend(all.iter().map(|(&crew, it)| (crew, it.summary.sample.clone())));
        let bytes = expected_bytes(&all);
        if bytes > self.bytes_min && self.appoint(samples.into_values().flatten().collect(), bytes, &[]).await {
            while let all = reports.so_far()
                && all.len() < crews
            {
                let mut new = Vec::from_iter(all.values().map(|it| (it.delegate, &it.summary)));
                new.retain(|it| !self.named.contains_key(&it.1.id));
                let bundles = self.name(&new);
                drop(self.ask(&bundles, |_| None).await);
                // Each step costs a call to every writer, so it waits for half of the rest.
                reports.until(|now| 2 * now.len() >= all.len() + crews).await;
            }
        }
        pending().await
    }

    /// The whole output, from each bundle and its delegate. `None` if that fails.
    pub async fn write(&mut self, bundles: &[(NodeId, &BundleSummary)]) -> Outcome<Option<Vec<OutputPart>>> {
        if self.stage.is_none() {
            let sample = bundles.iter().flat_map(|it| it.1.sample.clone()).collect();
            let delegates = Vec::from_iter(bundles.iter().map(|it| it.0));
            if !self.appoint(sample, bundles.iter().map(|it| it.1.bytes).sum(), &delegates).await {
                return Ok(None);
            }
        }
        let (bundles, header) = (self.name(bundles), self.plan.output_header());
        let partners = partners(&self.env.link.grid(), &self.boxes, &self.prompt());
        let store = |part| {
            let header = if part == 0 { header.clone() } else { Bytes::new() };
            Some(Storing { header, partner: partners[part] })
        };
        let written = self.ask(&bundles, store).await?;
        Ok(written.into_iter().collect::<Option<Vec<_>>>().map(|all| all.concat()))
    }

    pub fn count(&self) -> usize {
        self.boxes.len()
    }

    fn crews(&self) -> usize {
        self.led.standing.charter.crews.len()
    }

    fn grace(&self) -> Duration {
        LAG_GRACE.mul_f64(self.env.link.slowness())
    }

    /// The delegates that have reported without lagging, the first first.
    fn on_time(&self) -> Vec<NodeId> {
        let all = self.reports.so_far();
        let lagging_from = lagging_from(&all, self.crews(), self.grace());
        let on_time = all.values().filter(|it| lagging_from.is_none_or(|from| it.at <= from));
        on_time.sorted_by_key(|it| it.at).map(|it| it.delegate).collect()
    }

    /// Those of them that still keep pace, as far as writers and partners need them. That of the coordinator's busy segment comes last.
    fn prompt(&self) -> Vec<NodeId> {
        let (link, grid) = (&self.env.link, self.env.link.grid());
        let prompt = self.on_time().into_iter().filter(|&it| link.keeps_pace(it));
        let mut prompt = Vec::from_iter(prompt.unique_by(|&it| grid.segment_of(it)));
        if !self.boxes.is_empty() {
            prompt.truncate(2 * self.boxes.len() + 1);
        }
        // Each job starts at another cell, so that they take turns at keeping outputs.
        let turn = usize::from(u16::from_le_bytes([self.job.0[14], self.job.0[15]])) % prompt.len().max(1);
        prompt.rotate_left(turn);
        prompt.sort_by_key(|&it| grid.segment_of(it) == grid.segment_of(link.id()));
        prompt
    }

    /// Cuts the output into ranges, and gives each a writer. The `others` serve if no box is prompt.
    async fn appoint(&mut self, sample: Vec<Bytes>, bytes: u64, others: &[NodeId]) -> bool {
        let mut boxes = Some(self.prompt()).filter(|it| !it.is_empty()).unwrap_or_else(|| others.to_vec());
        boxes.truncate(parts_for(bytes));
        let (plan, info, parts, resources) =
            (self.plan.clone(), self.info.clone(), boxes.len(), self.env.resources.clone());
        if parts == 0 {
            return false;
        }
        let splitters = self.env.cpu.planning(move || plan.splitters(&info, &sample, parts, &resources)).await;
        let Ok(splitters) = splitters.inspect_err(|error| tracing::warn!(%error, "no splitters")) else { return false };
        let work = Work {
            job: self.job,
            query: &self.query,
            lender: self.lender.as_ref(),
            info: &self.info,
            sides: &[Side::Chunks(splitters)],
            shunned: &self.shunned,
        };
        let outlined = outline(&self.env, work, &Manifest::new(), None, Dealing::Whole);
        (self.stage, self.boxes) = (Some(self.worker.registry.publish(Arc::new(outlined))), boxes);
        tracing::debug!(parts, reported = self.reports.so_far().len(), "writers are appointed");
        true
    }

    fn introduce(&self, node: NodeId) -> Introduce {
        let stage = self.stage.as_ref().expect("the writers are appointed");
        let spec = self.introduced.lock().insert(node).then(|| stage.spec.clone());
        Introduce { stage: StageRef::new(stage.key(), self.env.link.id()), spec }
    }

    /// Whom the writers are to ask for each bundle. That box is told to get ready for them.
    fn name(&mut self, bundles: &[(NodeId, &BundleSummary)]) -> Vec<BundleSource> {
        let (link, grid, prompt) = (self.env.link.clone(), self.env.link.grid(), self.prompt());
        let relays = prompt.iter().copied().filter(|&it| grid.segment_of(it) != grid.segment_of(link.id()));
        let mut relays = relays.sorted_by_key(|it| self.boxes.contains(it)).cycle();
        let on_time = BTreeSet::from_iter(self.on_time().into_iter().map(|it| grid.segment_of(it)));
        let mut name = |&(delegate, summary): &(NodeId, &BundleSummary)| {
            if let Some(known) = self.named.get(&summary.id) {
                return known.clone();
            }
            let is_small = link.airtime(grid.segment_of(delegate), summary.bytes) <= RELAYED_AIRTIME_MAX;
            let relay = if is_small && !on_time.contains(&grid.segment_of(delegate)) { relays.next() } else { None };
            let holders = holders(&link, delegate).into_iter().take(HOLDERS_NAMED).collect();
            let (source, node) = (BundleSource { id: summary.id, relay, holders }, relay.unwrap_or(delegate));
            let (link, request) =
                (link.clone(), MapBundle { introduction: self.introduce(node), bundle: source.asked_of(node) });
            let tell = async move { call(&link, node, Class::Control, &request).await };
            self.worker.spawn(self.ended.clone().run_until_cancelled_owned(tell));
            self.named.entry(summary.id).or_insert(source).clone()
        };
        bundles.iter().map(&mut name).collect()
    }

    /// Has each writer take these results in, and `store` its part. One that fails or lags loses it to another prompt box.
    async fn ask(
        &mut self,
        bundles: &[BundleSource],
        store: impl Fn(usize) -> Option<Storing>,
    ) -> Outcome<Vec<Option<Vec<OutputPart>>>> {
        let (link, prompt, parts) = (&self.env.link, self.prompt(), self.boxes.len());
        let spares = prompt.iter().copied().filter(|it| !self.boxes.contains(it));
        let seconds = prompt.iter().chain(&self.boxes).filter_map(|&it| holders(link, it).get(1).copied());
        let neighbours = Vec::from_iter(spares.chain(seconds).chain(self.boxes.iter().copied()).unique());
        let assignments =
            self.boxes.iter().map(|&owner| Assignment { owner, neighbours: neighbours.clone(), bytes: 0 }).collect();
        let tolerance = Some(Tolerance { grace: TOLERANCE.grace.mul_f64(link.slowness()), ..TOLERANCE });
        let race = Race { link, assignments, has_stand_ins: true, tolerance, pings: true, is_input_alike: false };
        let first_token = |part: usize| ((part as u64) << Token::BITS) / parts as u64;
        let ask = |Attempt { work, node }, _: &_| {
            let range = TokenRange { first: first_token(work) as Token, last: (first_token(work + 1) - 1) as Token };
            let request =
                WritePart { introduction: self.introduce(node), range, bundles: bundles.to_vec(), store: store(work) };
            let vault = &self.env.vault;
            async move {
                let asked_at = Instant::now();
                let Written { parts, before_puts } = call(link, node, Class::Control, &request).await?;
                let began = asked_at + before_puts.min(asked_at.elapsed());
                parts.iter().for_each(|part| vault.note_output_put(part.object.id, began));
                Ok(parts)
            }
        };
        let Finish { done, mishaps } = race.run(ask).await?;
        self.mishaps.extend(mishaps);
        self.boxes.iter_mut().zip(&done).for_each(|(writer, done)| *writer = done.as_ref().map_or(*writer, |it| it.0));
        Ok(done.into_iter().map(|it| Some(it?.1)).collect())
    }
}
