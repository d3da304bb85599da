//! Finds out, for the leader, what holds scheduled work up. It sends next to nothing until some of that is late or has failed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use xorcast_catalog::Leadership;
use xorcast_model::{NodeId, Object, ObjectId, SegmentId};
use xorcast_net::{Lateness, Link};
use xorcast_vault::{Vault, margin, may_be_readable};

use super::distances::Distances;
use super::routes::{Routes, Verdict};
use super::unrest::{RETURN_SPREAD, Unrest};
use super::{Findings, Reach, sounding};

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
const SOUNDING_INTERVAL_MIN: Duration = Duration::from_secs(1);
/// A sounding fills a thin uplink for a second.
const SOUNDING_INTERVAL_MAX: Duration = Duration::from_secs(8);
/// Once nothing has been late for so long, no segment counts as poor.
const CALM: Duration = Duration::from_secs(60);
const PING_INTERVAL: Duration = Duration::from_millis(500);
/// From one segment to the next, once each has been tried.
const DISTANCE_INTERVAL: Duration = Duration::from_secs(10);
const RECHECK_INTERVAL: Duration = Duration::from_secs(3);
/// Each takes half a kilobyte. One that is forgotten costs a job that fails, and finds it again.
const WITNESSES_MAX: usize = 2_000;
/// Each takes about 40 bytes.
const UNREADABLE_OBJECTS_MAX: usize = 200_000;
/// By then its window may have expired.
const WITNESS_AGE_MAX: Duration = Duration::from_secs(3_600);

pub struct Lookout {
    link: Link,
    vault: Vault,
    distances: Distances,
    findings: watch::Sender<Findings>,
    /// When work was last seen to be late, and how old a sounding may be for it.
    doubt: Mutex<Option<(Instant, Duration)>>,
    /// Oldest first.
    witnesses: Mutex<VecDeque<Witness>>,
    behind: Mutex<BTreeSet<String>>,
    unrest: Mutex<Unrest>,
    /// When this box last heard most voters again, after it had not.
    rejoined_at: Mutex<Option<Instant>>,
}

/// An unreadable object that is checked again for all of its cell that the same keepers lack.
struct Witness {
    since: Instant,
    object: Object,
    lacking: Arc<BTreeSet<NodeId>>,
    stands_for: Vec<ObjectId>,
}

impl Lookout {
    /// From now on this box answers soundings.
    pub fn new(link: Link, vault: Vault) -> Self {
        let (distances, findings, doubt, witnesses, behind, unrest, rejoined_at) = Default::default();
        sounding::serve(&link, &distances);
        Self { link, vault, distances, findings, doubt, witnesses, behind, unrest, rejoined_at }
    }

    /// Every box does this, since it is too late for it once the box is asked to sound or to lead. Never returns.
    pub(crate) async fn measure_distances(&self, is_needed: impl Fn() -> bool) {
        let mut tried = BTreeSet::new();
        for turn in usize::from(self.link.id().0).. {
            let grid = self.link.grid();
            let far =
                Vec::from_iter(grid.segments().into_iter().filter(|&it| Some(it) != grid.segment_of(self.link.id())));
            let interval = if far.iter().all(|it| tried.contains(it)) { DISTANCE_INTERVAL } else { PING_INTERVAL };
            sleep(interval.mul_f64(self.link.slowness())).await;
            let Some(&segment) = far.get(turn % far.len().max(1)).filter(|_| is_needed()) else { continue };
            tried.insert(segment);
            if let Some(round_trip) = sounding::round_trip(&self.link, segment).await {
                self.distances.note(segment, round_trip);
            }
        }
    }

    pub fn reach(&self, least_faults_max: usize) -> Reach {
        let mut down = self.link.health().borrow().down.clone();
        let are_returning = self.unrest.lock().are_returning(&down, Instant::now());
        if self.are_all_slow() {
            down.retain(|&node| self.unrest.lock().is_gone(node, Instant::now()));
        }
        Reach { are_returning, ..Reach::new(self.link.grid(), down, self.findings.borrow().clone(), least_faults_max) }
    }

    /// Those that this box has found badly joined to the others. Only a leader looks.
    pub fn poor_segments(&self) -> BTreeSet<SegmentId> {
        self.findings.borrow().poor.clone()
    }

    /// To other segments, if any is up. It waits for less than a second, and gives that if there was no answer.
    pub async fn far_round_trip(&self) -> Option<Duration> {
        let began = Instant::now();
        Some(
            sounding::far_round_trip(&self.link, &Distances::default(), self.link.id().0.into())
                .await?
                .min(began.elapsed()),
        )
    }

    fn are_all_slow(&self) -> bool {
        self.unrest.lock().is_general(&self.link.grid(), self.link.id(), Instant::now())
    }

    /// Whether boxes may seem down only because this one is cut off, or has just been.
    pub(crate) fn may_be_cut_off(&self, lead: &Leadership) -> bool {
        let has_just_rejoined = self.rejoined_at.lock().is_some_and(|at| at.elapsed() < RETURN_SPREAD);
        (has_just_rejoined || !self.hears_most_voters(lead)) && self.link.usual_stall().is_zero()
    }

    fn hears_most_voters(&self, lead: &Leadership) -> bool {
        let voters = lead.voters();
        2 * voters.iter().filter(|&&it| self.link.is_up(it)).count() > voters.len()
    }

    async fn watch_unrest(&self, lead: &Leadership) {
        let (mut health, mut was_cut_off) = (self.link.health(), false);
        loop {
            let down = health.borrow_and_update().down.clone();
            if std::mem::replace(&mut was_cut_off, !self.hears_most_voters(lead)) {
                *self.rejoined_at.lock() = Some(Instant::now());
            }
            self.unrest.lock().note(&down, Instant::now());
            let Ok(()) = health.changed().await else { return };
        }
    }

    /// Resolves once something has been found since this call.
    pub fn news(&self) -> impl Future<Output = ()> + use<> {
        let mut findings = self.findings.subscribe();
        async move { drop(findings.changed().await) }
    }

    /// Resolves once a segment is poor that was not at this call.
    pub fn until_more_are_poor(&self) -> impl Future<Output = ()> + use<> {
        let (known, mut findings) = (self.poor_segments(), self.findings.subscribe());
        async move { drop(findings.wait_for(|it| !it.poor.is_subset(&known)).await) }
    }

    /// Whether the job reads slow input that nobody waits for any more.
    pub fn is_behind(&self, job_id: &str) -> bool {
        self.behind.lock().contains(job_id)
    }

    pub(crate) fn note_behind(&self, job_ids: BTreeSet<String>) {
        *self.behind.lock() = job_ids;
    }

    /// Some work should have ended `overdue` ago. The longer that goes on, the rarer the soundings.
    pub(crate) fn doubt(&self, overdue: Duration) {
        let mut doubt = self.doubt.lock();
        *doubt = Some((Instant::now(), doubt.map_or(SOUNDING_INTERVAL_MAX, |(_, age)| age).min(overdue / 2)));
    }

    /// Asks the keepers whether they still have these, for work that has failed or is late.
    pub async fn check_packs(&self, objects: &[Object]) {
        let unreadable = self.unreadable(objects).await;
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        let known = self.findings.borrow().unreadable.clone();
        for (object, lacking) in unreadable {
            // An output's cell is one box, and it stands for no other output.
            let cell = &object.placement.cell;
            if known.get(&object.id).is_none_or(|it| **it != lacking) {
                alike.entry((cell, (cell.members.len() == 1).then_some(object.id), lacking)).or_default().push(object);
            }
        }
        let mut witnesses = self.witnesses.lock();
        for ((.., lacking), objects) in alike {
            let (object, stands_for) = (objects[objects.len() - 1].clone(), objects.iter().map(|it| it.id).collect());
            tracing::warn!(object = ?object.id, alike = objects.len(), "too few boxes have some stored input");
            witnesses.push_back(Witness { since: Instant::now(), object, lacking: lacking.into(), stands_for });
        }
        let mut objects: usize = witnesses.iter().map(|it| it.stands_for.len()).sum();
        while witnesses.len() > WITNESSES_MAX || (objects > UNREADABLE_OBJECTS_MAX && witnesses.len() > 1) {
            objects -= witnesses.pop_front().map_or(0, |it| it.stands_for.len());
        }
        self.publish(&witnesses);
    }

    fn publish(&self, witnesses: &VecDeque<Witness>) {
        let objects = witnesses.iter().flat_map(|it| it.stands_for.iter().map(|&id| (id, it.lacking.clone())));
        self.update(|findings| findings.unreadable = Arc::new(objects.collect()));
    }

    /// Those that too few keepers on sound segments confirm, the worst last, each with the keepers that lack it.
    /// One that does not answer is held to its last word.
    async fn unreadable<'a>(&self, objects: &'a [Object]) -> Vec<(&'a Object, BTreeSet<NodeId>)> {
        let words = self.vault.words_of_keepers(objects).await;
        let (findings, grid) = (self.findings.borrow().clone(), self.link.grid());
        let is_poor = |node| grid.segment_of(node).is_some_and(|it| findings.poor.contains(&it));
        let is_lost = |object: &Object, node| words.get(&(object.id, node)) != Some(&true) || is_poor(node);
        // To ask takes long if a keeper is on a poor segment.
        let rests_on_whole_copies =
            |it: &&Object| margin(it, |node| is_lost(it, node)) < 0 && may_be_readable(it, |node| is_lost(it, node));
        let whole = self.vault.whole_on_keepers(objects.iter().filter(rests_on_whole_copies).collect()).await;
        let judge = |object: &'a Object| {
            let did_lack = |node| findings.unreadable.get(&object.id).is_some_and(|it| it.contains(&node));
            let lacks = |&node: &NodeId| words.get(&(object.id, node)).map_or_else(|| did_lack(node), |has| !has);
            let lacking: BTreeSet<_> = object.placement.keepers.iter().map(|it| it.node).filter(lacks).collect();
            let margin = margin(object, |node| is_lost(object, node));
            (margin < 0 && !whole.contains(&object.id)).then_some((margin, (object, lacking)))
        };
        let mut found = Vec::from_iter(objects.iter().filter_map(judge));
        found.sort_by_key(|&(margin, _)| -margin);
        found.into_iter().map(|(_, it)| it).collect()
    }

    /// What an earlier term found is forgotten.
    pub(crate) async fn run(&self, lead: &Leadership) {
        self.witnesses.lock().clear();
        *self.unrest.lock() = Unrest::default();
        self.update(|findings| *findings = Findings::default());
        tokio::join!(self.watch_routes(), self.watch_witnesses(), self.watch_unrest(lead));
    }

    /// A box may come back, or get its old disk again.
    async fn watch_witnesses(&self) {
        loop {
            sleep(RECHECK_INTERVAL).await;
            let objects = Vec::from_iter(self.witnesses.lock().iter().map(|it| it.object.clone()));
            let mut verdicts = BTreeMap::from_iter(objects.iter().map(|it| (it.id, None)));
            verdicts.extend(self.unreadable(&objects).await.into_iter().map(|(it, lacking)| (it.id, Some(lacking))));
            let mut witnesses = self.witnesses.lock();
            witnesses.retain_mut(|witness| match verdicts.get(&witness.object.id) {
                Some(Some(lacking)) if witness.since.elapsed() < WITNESS_AGE_MAX => {
                    witness.lacking = lacking.clone().into();
                    true
                }
                Some(_) => false,
                None => true,
            });
            self.publish(&witnesses);
        }
    }

    async fn watch_routes(&self) {
        let (mut sounded_at, mut verdict) = (None::<Instant>, Verdict::default());
        loop {
            sleep(LOOK_INTERVAL).await;
            let doubt = self.doubt.lock().filter(|(at, _)| at.elapsed() < CALM && !self.are_all_slow());
            let Some((_, age_max)) = doubt else {
                verdict = Verdict::default();
                self.update(|findings| findings.poor.clear());
                continue;
            };
            let age_max = if verdict.is_in_doubt() { Duration::ZERO } else { age_max };
            let (grid, interval) = (self.link.grid(), age_max.max(SOUNDING_INTERVAL_MIN).mul_f64(self.link.slowness()));
            let is_due = sounded_at.is_none_or(|at| at.elapsed() >= interval) && grid.segments().len() > 1;
            let Some(own) = grid.segment_of(self.link.id()).filter(|_| is_due) else { continue };
            sounded_at = Some(Instant::now());
            let routes = self.sound(own).await;
            self.doubt.lock().iter_mut().for_each(|(_, age_max)| *age_max = SOUNDING_INTERVAL_MAX);
            let Some(routes) = routes.filter(|_| !self.are_all_slow()) else { continue };
            verdict.note(routes, own);
            let poor = &verdict.poor;
            let is_poor = |node| grid.segment_of(node).is_some_and(|it| poor.contains(&it));
            if poor.contains(&own) {
                // The log finds that out for itself, and moves the lead if another voter would do better.
                continue;
            }
            if *poor != self.poor_segments() {
                tracing::warn!(?poor, "the segments that are badly joined to the others have changed");
            }
            // So that outputs and shards go elsewhere.
            grid.nodes().filter(|&it| is_poor(it)).for_each(|node| self.link.note_late(node, Lateness::Costly));
            self.update(|findings| findings.poor = poor.clone());
        }
    }

    /// A segment that is wholly down is not poor. It counts again the moment that it is back.
    async fn sound(&self, own: SegmentId) -> Option<Routes> {
        let grid = self.link.grid();
        let is_down = |&segment: &SegmentId| !grid.nodes_on(segment).any(|it| self.link.is_up(it));
        let mut dark = Vec::from_iter(grid.segments().into_iter().filter(is_down));
        let mut routes = sounding::sound(&self.link, &self.distances, own).await?;
        tracing::debug!(?routes, "sounded");
        dark.retain(|it| is_down(it) && !routes.reaches(*it));
        dark.into_iter().for_each(|it| routes.forget(it));
        Some(routes)
    }

    fn update(&self, change: impl FnOnce(&mut Findings)) {
        self.findings.send_if_modified(|findings| {
            let before = findings.clone();
            change(findings);
            *findings != before
        });
    }
}
