//! Standing execution: a scheduled job's stage is run in rounds while its window is open, and the job only adds the rest.
//!
//! ```text
//! input so far = history + new files
//!
//! each share's owner:  kept rows + new rows --reduce the touched slots--> results, copied to the coordinator
//! all other tokens:    the ordinary stage over the whole input, whose tasks become shares if this is a round
//! ```
//!
//! A one-off job is the case in which there are no shares. Only the job's own input defines its answer: shares are used
//! only if all of their history is part of it.

mod borrow;
mod increment;
mod judging;
mod shares;
mod spreading;
mod succession;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xorcast_model::engine::{Plan, Reuse, STAGE_SEMANTICS, Slots, Source, StageId, StageInfo, TokenRange};
use xorcast_model::{Digest, wire};

use self::borrow::Borrowed;
pub(super) use self::borrow::Loan;
use self::increment::Increment;
use self::shares::{Share, Shares};
use self::spreading::Located;
use self::succession::Inheritance;
use super::ledger::Kept;
use super::outline::{Outlined, Work, outline};
use super::{Run, prepare};
use crate::Series;
use crate::batches::Dealing;
use crate::census::is_sparse;
use crate::protocol::*;
use crate::worker::overheard_bytes_max;

/// A stage whose plan or side inputs keep changing gains nothing from rounds.
const FRESH_STARTS_MAX: u32 = 4;
/// What one increment brings each member of a cell. More would not fit in one wave.
const NEW_BYTES_PER_MEMBER_MAX: u64 = SCHEDULED_TASK_BYTES_MAX * 2 / 3;
/// What does not fit a wave goes without XOR, and then takes about this many times the airtime.
const HISTORY_PER_UNFITTING_BYTE: u64 = 4;

/// A series and a stage.
type StandingId = (Digest, StageId);

#[derive(Default)]
pub struct Standings {
    known: Mutex<BTreeMap<StandingId, Standing>>,
    /// By the series that borrows.
    borrowed: Mutex<BTreeMap<Digest, Borrowed>>,
    inheritance: Mutex<Arc<Inheritance>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Standing {
    /// The boxes file what they keep under this.
    key: Digest,
    /// Of the plan and the side inputs.
    fingerprint: Digest,
    /// How many boxes had delivered when the tokens were dealt.
    origins: usize,
    fresh_starts: u32,
    generation: u32,
    shares: Shares,
    maps_once: bool,
    /// See [`Terms::foreign_share`].
    foreign_share: Option<f64>,
    /// With those of earlier starts.
    rounds: u32,
    load: Load,
    /// The input that the shares reflect. It stays published, for boxes that lack some of their rows.
    #[serde(skip)]
    history: Option<Arc<Outlined>>,
}

impl Standings {
    /// Returns the keys that the boxes may forget.
    pub fn retain(&self, is_wanted: impl Fn(&Digest) -> bool) -> Vec<Digest> {
        self.borrowed.lock().retain(|series, _| is_wanted(series));
        self.give_up(is_wanted)
    }

    fn give_up(&self, is_wanted: impl Fn(&Digest) -> bool) -> Vec<Digest> {
        self.known
            .lock()
            .extract_if(.., |(series, _), _| !is_wanted(series))
            .map(|(_, standing)| standing.key)
            .collect()
    }

    pub fn clear(&self) {
        self.known.lock().clear();
        self.borrowed.lock().clear();
        *self.inheritance.lock() = Arc::default();
    }

    /// Whether a round would have work to do even without new files.
    pub fn has_lost_owner(&self, series: Digest, is_up: impl Fn(xorcast_model::NodeId) -> bool) -> bool {
        let all = self.known.lock();
        let mut stages = all.range((series, 0)..=(series, StageId::MAX));
        stages.any(|(_, standing)| standing.shares.all().iter().any(|share| !is_up(share.owner)))
    }
}

/// A stage that could stand, with all its input.
pub(super) struct Candidate<'a> {
    pub series: Series,
    pub reuse: Reuse,
    /// A borrower has none.
    pub plan: Option<&'a Arc<dyn Plan>>,
    /// See [`StandingSpec::borrower`].
    pub borrower: Option<Digest>,
    pub info: &'a StageInfo,
    pub sides: &'a [Side],
    pub inputs: &'a Manifest,
    /// An earlier coordinator may have had others.
    pub zone_rules: Option<&'a str>,
}

struct Updates {
    /// Those that are too large to keep.
    outputs: BTreeMap<Vec<TokenRange>, TaskOutput>,
    bundles: Vec<Located>,
    /// The slots in which the shares found new rows.
    touched: Slots,
}

impl Candidate<'_> {
    fn id(&self) -> StandingId {
        (self.series.name, self.info.id)
    }

    fn fingerprint(&self) -> Digest {
        let sides = Vec::from_iter(self.sides.iter().map(Side::digest));
        Digest::of(&wire::encode(&(STAGE_SEMANTICS, self.zone_rules, self.reuse.fingerprint, self.info, sides)))
    }
}

impl Run<'_> {
    /// The results that a job can take from the stage's shares. The ordinary stage must do all other tokens.
    pub(super) async fn reuse(&mut self, stage: &Candidate<'_>) -> Outcome<Vec<(Vec<TokenRange>, Kept)>> {
        let known = self.worker.standing(stage.id()).await;
        known.iter().for_each(|it| self.timeline.add_rounds(it.rounds, it.load));
        let Some(mut standing) = known.filter(|it| it.fingerprint == stage.fingerprint()) else {
            return Ok(Vec::new());
        };
        let Some((history, new)) = standing.shares.split(stage.inputs) else { return Ok(Vec::new()) };
        if !is_worth_adding(&history, &new) {
            return Ok(Vec::new());
        }
        let Updates { outputs, bundles, touched } = self.update(stage, &mut standing, &new).await?;
        self.timeline.add_bytes("reused", bytes_of(&history));
        let mut results = self.keep_outputs(&standing.shares, outputs)?;
        if !new.is_empty() {
            standing.shares.cover(&new, touched);
            let (remember, worker, id) =
                (self.remember(stage, standing, [history, new].concat()), self.worker.clone(), stage.id());
            // The output need not wait for this, and needs the air first.
            let ended = self.ended.token().clone().cancelled_owned();
            self.worker.spawn(join(remember, ended).then(move |_| worker.hand_out(id)));
        }
        if !bundles.is_empty() {
            results.extend(self.use_bundles(stage, bundles).await?);
        }
        Ok(results)
    }

    /// Brings the stage's shares up to the input so far, or as near as one wave allows. Gives their results, if they have
    /// all of them for all of the input.
    pub(super) async fn round(&mut self, stage: &Candidate<'_>) -> Outcome<Option<Vec<Kept>>> {
        let (known, load_before) = (self.worker.standing(stage.id()).await, self.timeline.load());
        let is_fit = |it: &&Standing| it.fingerprint == stage.fingerprint() && stage.series.origins < 2 * it.origins;
        let fit = known.as_ref().filter(is_fit).and_then(|it| Some((it.clone(), it.shares.split(stage.inputs)?)));
        let (mut standing, (history, all_new)) = match fit {
            Some(fit) => fit,
            None => {
                // Boxes that deliver for the first time are no sign that the next start will be in vain too.
                let in_vain = |it: &Standing| it.fresh_starts + u32::from(stage.series.origins < 2 * it.origins);
                let fresh_starts = known.as_ref().map_or(0, in_vain);
                if fresh_starts > FRESH_STARTS_MAX {
                    return Ok(None);
                }
                let standing = Standing {
                    key: Digest::of(&wire::encode(&(self.job.key, stage.info.id))),
                    fingerprint: stage.fingerprint(),
                    origins: stage.series.origins,
                    fresh_starts,
                    generation: 0,
                    shares: Shares::default(),
                    maps_once: stage.info.combines,
                    foreign_share: None,
                    rounds: known.as_ref().map_or(0, |it| it.rounds),
                    load: known.as_ref().map_or_else(Load::default, |it| it.load),
                    history: None,
                };
                let split = standing.shares.split(stage.inputs).expect("it has no history");
                (standing, split)
            }
        };
        let new = if history.is_empty() { all_new.clone() } else { fitting(all_new.clone()) };
        self.has_more |= new.len() < all_new.len();
        let mut touched = self.update(stage, &mut standing, &new).await?.touched;
        standing.shares.retain(|share| stage.series.is_hurried || self.env.link.is_up(share.owner));
        let so_far = [&history[..], &new].concat();
        if !standing.shares.is_whole() {
            let covered: Vec<_> = standing.shares.all().iter().flat_map(|share| share.ranges.clone()).collect();
            let spec = standing.spec(stage, None, true);
            let dealing = if standing.shares.all().is_empty() { Dealing::Sliced } else { Dealing::Whole };
            // A window's first files are too new to have lost their copies, and to ask takes a call to every box.
            let is_fresh = so_far.len() <= 2 * stage.series.origins;
            let held = if is_fresh { so_far.clone() } else { super::outline::as_held(self.env, &so_far).await };
            let outlined = outline(self.env, self.work(stage), &held, Some(spec), dealing);
            for kept in self.run_outlined(stage.info, outlined, &covered).await? {
                let Kept::Founded(founded) = kept else { unreachable!("a round's tasks keep their rows") };
                touched |= founded.touched;
                standing.shares.add(Share::of(founded, standing.generation));
            }
            standing.maps_once |= is_sparse(standing.shares.all().iter().map(|it| it.bytes).sum(), bytes_of(&so_far));
        }
        standing.shares.cover(&new, touched);
        standing.shares.settle();
        // Any new row makes all of a share's results stale, so each round would reduce every row so far, in vain.
        if !stage.reuse.has_slots && !standing.maps_once && standing.shares.are_heavy() {
            standing.shares.forget_results();
        }
        let load = self.timeline.load();
        standing.rounds += 1;
        standing.load.sent_bytes += load.sent_bytes - load_before.sent_bytes;
        standing.load.delivered_bytes += load.delivered_bytes - load_before.delivered_bytes;
        let outputs: Option<Vec<_>> = standing.shares.all().iter().map(Share::output).collect();
        if let Some(old) = known.filter(|old| old.key != standing.key) {
            self.worker.spawn(self.worker.tell_all(Release::Ended(old.key)));
        }
        self.remember(stage, standing, so_far).await;
        self.worker.clone().hand_out(stage.id()).await;
        let Some(outputs) = outputs.filter(|_| !self.has_more) else { return Ok(None) };
        outputs.into_iter().map(|output| prepare::keep(output, &self.scratch)).collect::<Outcome<_>>().map(Some)
    }

    /// For each share that has one: its output among these, or else the results that it has here.
    fn keep_outputs(
        &self,
        shares: &Shares,
        mut outputs: BTreeMap<Vec<TokenRange>, TaskOutput>,
    ) -> Outcome<Vec<(Vec<TokenRange>, Kept)>> {
        let output = |it: &Share| Some((it.ranges.clone(), outputs.remove(&it.ranges).or_else(|| it.output())?));
        let keep = |(ranges, output)| Ok((ranges, prepare::keep(output, &self.scratch)?));
        shares.all().iter().filter_map(output).map(keep).collect()
    }

    /// Drops the shares that could not be brought up to date.
    async fn update(&mut self, stage: &Candidate<'_>, standing: &mut Standing, new: &Manifest) -> Outcome<Updates> {
        let is_round = self.is_round;
        standing.generation += 1;
        let cells = standing.history.as_ref().map_or(0, |history| history.cells.len());
        let (is_bundling, mut bundles) =
            (self.keeps_results_in_cells(stage, &standing.shares, cells).await, Vec::new());
        // A job must hear from each cell that it still has its results.
        let is_current = |share: &Share| {
            new.is_empty() && share.stale_slots == 0 && (is_round || share.has_results_here() && !is_bundling)
        };
        let (mut current, mut stale): (Vec<_>, Vec<_>) = standing.shares.take().into_iter().partition(is_current);
        let (mut outputs, before) =
            (BTreeMap::new(), current.iter().chain(&stale).map(Share::result_count).sum::<u64>());
        let budget_bytes = self.env.resources.scratch.budget().limit_bytes();
        let spec = standing.history.as_ref().and_then(|history| history.standing.as_ref());
        let may_overhear = (!is_round || stage.series.always_overhears) && spec.is_some_and(|it| !it.topics.is_empty());
        let overhears = may_overhear && fits_overheard(new, overheard_bytes_max(budget_bytes));
        let (mut replaced, mut touched, mut traffic) = (0, 0, TaskTraffic::default());
        for dealing in [Dealing::Overheard, Dealing::Whole].into_iter().skip(usize::from(!overhears)) {
            let Some(history) = standing.history.as_ref().filter(|_| !stale.is_empty()) else { break };
            let spec = standing.spec(stage, Some(history.key()), is_round);
            let increment = Increment {
                worker: self.worker,
                outlined: Arc::new(outline(self.env, self.work(stage), new, Some(spec), dealing)),
                history,
                is_round,
                has_stand_ins: !is_round || stage.series.is_hurried,
                shuffle: (dealing == Dealing::Whole && !standing.maps_once).then_some(self.job.shuffle),
                maps_once: standing.maps_once && dealing == Dealing::Whole,
                foreign_share: standing.foreign_share,
                bundles: is_bundling,
                are_results_large: standing.shares.are_results_large,
                oldest_generation: current.iter().chain(&stale).map(|share| share.generation).min().unwrap_or(0),
            };
            let updates = increment.run(&stale, &mut bundles, &mut self.timeline).await?;
            for (mut share, update) in std::mem::take(&mut stale).into_iter().zip(updates) {
                let Some((owner, id, updated)) = update else {
                    stale.push(share);
                    continue;
                };
                (touched, traffic) = (touched | updated.touched, traffic + updated.traffic);
                let was = share.result_count();
                let (output, reduced) = share.update(owner, id, standing.generation, updated);
                replaced += was + reduced - share.result_count().min(was + reduced);
                self.timeline.count("results_reduced", reduced);
                outputs.extend(output.map(|output| (share.ranges.clone(), output)));
                current.push(share);
            }
        }
        if traffic.new_bytes() > 0 {
            standing.foreign_share = Some(traffic.pulled_across as f64 / traffic.new_bytes() as f64);
        }
        let lost = stale.iter().map(Share::result_count).sum::<u64>();
        self.timeline.count("results_reused", before.saturating_sub(replaced + lost));
        current.into_iter().for_each(|share| standing.shares.add(share));
        Ok(Updates { outputs, bundles, touched })
    }

    fn work<'a>(&'a self, stage: &Candidate<'a>) -> Work<'a> {
        self.work_on(stage.info, stage.sides)
    }

    fn remember(
        &self,
        stage: &Candidate<'_>,
        mut standing: Standing,
        so_far: Manifest,
    ) -> impl Future<Output = ()> + use<> {
        let topic = |(input, source): (u16, &Source)| match source {
            Source::Table(table) if stage.reuse.is_map_light => Some((input, *stage.series.topics.get(table)?)),
            _ => None,
        };
        let topics = (0..).zip(&stage.info.inputs).filter_map(topic).collect();
        let spec = StandingSpec {
            topics,
            layer_slots: standing.shares.layer_slots.clone(),
            ..standing.spec(stage, None, false)
        };
        let (worker, id, key) = (self.worker.clone(), stage.id(), standing.key);
        let (query, info, sides) = (self.job.query.clone(), stage.info.clone(), stage.sides.to_vec());
        // The worker's own, as a later job may be urgent whatever this one is.
        let env = worker.env.clone();
        let outline = move || {
            let work = Work {
                job: key,
                query: &query,
                lender: None,
                info: &info,
                sides: &sides,
                shunned: &Default::default(),
            };
            outline(&env, work, &so_far, Some(spec), Dealing::Whole)
        };
        async move {
            standing.history = Some(worker.registry.publish(Arc::new(worker.env.cpu.brief(outline).await)));
            worker.standings.known.lock().insert(id, standing);
        }
    }
}

impl Standing {
    fn spec(&self, stage: &Candidate<'_>, history: Option<Digest>, is_round: bool) -> StandingSpec {
        let (key, generation, has_slots) = (self.key, self.generation, stage.reuse.has_slots);
        let (borrower, topics, layer_slots) = (stage.borrower, Vec::new(), Vec::new());
        StandingSpec { key, generation, has_slots, is_round, history, borrower, topics, layer_slots }
    }
}

fn bytes_of(manifest: &Manifest) -> u64 {
    manifest.iter().map(|entry| entry.object.bytes).sum()
}

/// Whether a job does better to add the new input in one increment than to run whole.
fn is_worth_adding(history: &Manifest, new: &Manifest) -> bool {
    fitting(new.clone()).len() == new.len() || bytes_of(new) * HISTORY_PER_UNFITTING_BYTE <= bytes_of(history)
}

/// As much of the new input as one increment can take.
fn fitting(mut new: Manifest) -> Manifest {
    let mut by_cell = BTreeMap::<_, u64>::new();
    new.retain(|Entry { object, .. }| {
        let (cell, bytes) = (&object.placement.cell, by_cell.entry(object.placement.cell.clone()).or_default());
        *bytes += object.bytes;
        *bytes == object.bytes || *bytes <= NEW_BYTES_PER_MEMBER_MAX * cell.members.len() as u64
    });
    new
}

fn fits_overheard(new: &Manifest, bytes_max: usize) -> bool {
    let mut by_cell = BTreeMap::<_, (u64, usize)>::new();
    for Entry { object, .. } in new {
        let (bytes, objects) = by_cell.entry(&object.placement.cell).or_default();
        (*bytes, *objects) = (*bytes + object.bytes, *objects + 1);
    }
    by_cell
        .values()
        .all(|&(bytes, objects)| bytes <= bytes_max as u64 && objects <= crate::worker::OVERHEARD_OBJECTS_MAX)
}
