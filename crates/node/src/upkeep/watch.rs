//! The leader surveys what is stored whenever the answer may have changed, reports it, and queues the repairs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::{Leadership, Owner, State};
use xorcast_model::{NodeId, Object, ObjectId};
use xorcast_vault::Look;

use super::pacing::{self, Pacing};
use super::queue::Task;
use super::repair::{self, Repairs};
use super::segment_survey::Findings;
use super::steward;
use super::survey::{Confirmed, Extent, Shortfall, Survey};
use super::urgency::Urgency;
use crate::monitor::Redundancy;
use crate::{Node, Result};

const ROLL_CALL_INTERVAL: Duration = Duration::from_secs(5);
/// With no other cause, a survey follows after a hundred times the last one's time, within these bounds. It finds
/// files that have vanished under a running box, and objects that lost a keeper on their way to the log.
const SURVEY_INTERVAL: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(10 * 60)];

/// What the leader's surveys have found.
#[derive(Default)]
pub(crate) struct Reports {
    latest: watch::Sender<Option<Report>>,
    wanted: Notify,
    configured_s: Mutex<Option<u8>>,
}

impl Node {
    /// Boxes that have restarted store by this s already, so surveys must not ask for more.
    pub fn note_configured_s(&self, s: u8) {
        *self.copies.configured_s.lock() = Some(s);
    }

    pub(crate) fn least_faults_max(&self) -> u8 {
        self.copies.configured_s.lock().map_or(self.policy.faults_max, |it| it.min(self.policy.faults_max))
    }
}

#[derive(Clone)]
pub(crate) struct Report {
    began: Instant,
    pub redundancy: Redundancy,
    /// A box has changed since, and the survey that will say how has not ended.
    pub is_outdated: bool,
    /// The keepers of the objects that are short of copies, if all are known.
    needed: Option<BTreeSet<NodeId>>,
}

impl Report {
    fn about(self, keeper: Option<NodeId>) -> Redundancy {
        match keeper.zip(self.needed).is_some_and(|(keeper, needed)| !needed.contains(&keeper)) {
            true => Redundancy { exposed: 0, ..self.redundancy },
            false => self.redundancy,
        }
    }
}

impl Reports {
    pub fn latest(&self) -> Option<Report> {
        self.latest.borrow().clone()
    }

    pub(super) fn is_awaited(&self) -> bool {
        self.latest.receiver_count() > 0
    }

    /// From a survey that begins after this call. If that takes longer than `wait`, only bad news from an earlier one.
    pub async fn current(&self, wait: Duration, keeper: Option<NodeId>) -> Option<Redundancy> {
        let bad_news = || self.latest().map(|it| it.about(keeper)).filter(|it| it.exposed > 0);
        timeout(wait, self.next()).await.ok().map(|it| it.about(keeper)).or_else(bad_news)
    }

    async fn next(&self) -> Report {
        let (asked, mut latest) = (Instant::now(), self.latest.subscribe());
        self.wanted.notify_one();
        loop {
            latest.changed().await.expect("`self` has the sender");
            if let Some(report) = latest.borrow().as_ref().filter(|it| it.began >= asked && !it.is_outdated) {
                return report.clone();
            }
        }
    }
}

/// Since when each box has given no answer. Every box keeps count, so that an election does not put off a repair.
#[derive(Default)]
struct Absences(Mutex<BTreeMap<NodeId, Instant>>);

impl Absences {
    fn set(&self, absent: impl Iterator<Item = NodeId>, now: Instant) {
        let since = &mut *self.0.lock();
        *since = absent.map(|node| (node, since.get(&node).copied().unwrap_or(now))).collect();
    }

    fn length(&self, node: NodeId, now: Instant) -> Duration {
        self.0.lock().get(&node).map_or(Duration::ZERO, |&since| now - since)
    }

    /// When the patience with some box next runs out.
    fn next_limit(&self, after: Instant) -> Option<Instant> {
        let limits = |&since: &Instant| Urgency::WHEN_SHORT.map(|urgency| since + urgency.patience());
        self.0.lock().values().flat_map(limits).filter(|&limit| limit > after).min()
    }
}

pub(super) async fn run(node: Node) {
    let absences = Absences::default();
    loop {
        let follow = async {
            loop {
                absences.set(node.link.grid().nodes().filter(|&it| !node.link.is_up(it)), Instant::now());
                sleep(ROLL_CALL_INTERVAL).await;
            }
        };
        let lead = tokio::select! { biased;
            lead = node.catalog.lead() => lead,
            lead = follow => lead,
        };
        let repairs = Repairs::default();
        let watcher = Watcher { node: &node, lead: &lead, absences: &absences, repairs: &repairs };
        tokio::select! { biased;
            () = lead.lost() => {}
            () = watcher.run() => {}
            () = repair::run(&node, &lead, &repairs) => {}
            () = super::sealing::run(&node, &lead, &repairs.lost_manifests) => {}
        }
        node.copies.latest.send_replace(None);
    }
}

struct Watcher<'a> {
    node: &'a Node,
    lead: &'a Leadership,
    absences: &'a Absences,
    repairs: &'a Repairs,
}

impl Watcher<'_> {
    async fn run(&self) {
        let (Node { vault, link, copies, .. }, mut confirmed) = (self.node, Confirmed::default());
        let inherited = self.lead.state(pacing::running_jobs);
        loop {
            let mut pacing = Pacing::new(self.node, self.lead, &inherited);
            pacing.yield_to_jobs().await;
            let (began, grid) = (Instant::now(), link.grid());
            let Some(report) = self.survey(&mut confirmed, began, pacing).await else { continue };
            copies.latest.send_replace(Some(report));
            let routine = Instant::now() + (began.elapsed() * 100).clamp(SURVEY_INTERVAL[0], SURVEY_INTERVAL[1]);
            let due = self.absences.next_limit(began).into_iter().fold(routine, Instant::min);
            let cause = async {
                loop {
                    sleep(ROLL_CALL_INTERVAL.mul_f64(link.slowness())).await;
                    if vault.roll_call(Look::Memory).await != confirmed.generations || link.grid() != grid {
                        return copies.latest.send_modify(|it| it.iter_mut().for_each(|it| it.is_outdated = true));
                    }
                    if Instant::now() >= due || self.repairs.queue.lock().has_run_dry() {
                        return;
                    }
                }
            };
            tokio::select! { biased;
                () = copies.wanted.notified() => {}
                () = cause => {}
            }
        }
    }

    /// `None` if it must be done again.
    async fn survey(&self, confirmed: &mut Confirmed, began: Instant, mut pacing: Pacing<'_>) -> Option<Report> {
        let Node { vault, link, .. } = self.node;
        let s = self.node.least_faults_max();
        let (mut generations, grid) = (vault.roll_call(Look::Disk).await, link.grid());
        generations.retain(|node, _| grid.members.contains_key(node));
        self.repairs.queue.lock().begin_survey(generations != confirmed.generations, Instant::now());
        let length = |node| self.absences.length(node, began);
        let away = grid.nodes().filter(|node| !generations.contains_key(node)).map(|it| (it, length(it))).collect();
        let state = self.lead.state(State::clone);
        let far_tables = super::far_tables(self.node, &state).await;
        let extent =
            Extent { objects: state.object_count(), position: state.position(), far_tables: far_tables.clone() };
        let mut survey = Survey::begin(vault, s, extent, std::mem::take(confirmed), generations, &away);
        let (objects, margin) = (state.object_count() as u64, s.into());
        let box_numbers = grid.nodes().map(|node| node.0).collect();
        let mut redundancy = Redundancy { objects, margin, box_numbers, ..Redundancy::default() };
        // One window's excerpt may have all its copies while the object's other chunks are lost.
        let whole = |(owner, object): (Owner, Object)| (owner, object.whole().into_owned());
        let mut listed = state.objects_since(survey.since()).map(whole).peekable();
        let (mut harms, mut lost_manifests, mut needed) = (BTreeMap::new(), Vec::new(), BTreeSet::new());
        let (written_off, mut still_gone) = (state.written_off_results(), BTreeSet::new());
        let mut is_repair_due = false;
        while listed.peek().is_some() {
            let (page_began, page) = (Instant::now(), Vec::from_iter(listed.by_ref().take(pacing.objects_per_page())));
            for shortfall in survey.check(page, length).await {
                if shortfall.margin < 0 && written_off.contains(&shortfall.object.id) {
                    still_gone.insert(shortfall.object.id);
                    continue;
                }
                if shortfall.is_exposed {
                    let harm = redundancy.note_exposed(&shortfall.owner, shortfall.margin, shortfall.is_lost, &grid);
                    let worst = harms.entry(shortfall.object.id).or_insert(harm);
                    *worst = harm.max(*worst);
                    needed.extend(shortfall.keepers());
                }
                if shortfall.is_unspread {
                    redundancy.note_unspread(&shortfall.owner);
                }
                if let (&Owner::Manifest { id, .. }, true) = (&shortfall.owner, shortfall.is_lost) {
                    lost_manifests.push(id);
                }
                is_repair_due |= shortfall.repair.as_ref().is_some_and(|(urgency, _)| *urgency < Urgency::Idle);
                self.queue(shortfall);
            }
            if listed.peek().is_some() {
                pacing.rest(page_began, survey.packs_asked, is_repair_due).await;
            }
        }
        if still_gone != written_off {
            _ = self.take_back_write_offs(&state, still_gone).await;
        }
        harms.into_values().for_each(|harm| redundancy.count(harm));
        self.repairs.lost_manifests.set(lost_manifests);
        let needed = self.hear_stewards(&state, &far_tables, &away, &mut redundancy).await.map(|it| &it | &needed);
        let is_complete;
        (*confirmed, is_complete) = survey.end();
        let silent: Vec<_> = grid.nodes().filter(|node| !confirmed.generations.contains_key(node)).collect();
        self.absences.set(silent.iter().copied(), began);
        redundancy.silent_boxes = self.node.names(&silent);
        let is_away = |voter: &NodeId| !confirmed.generations.contains_key(voter);
        redundancy.voters_away = self.lead.voters().into_iter().filter(is_away).count() as u64;
        self.repairs.queue.lock().end_survey();
        self.repairs.surveyed.notify_one();
        is_complete.then_some(Report { began, redundancy, is_outdated: false, needed })
    }

    /// A result that is back must be missed if it goes again. A survey may go by boxes' earlier word, so a read decides.
    async fn take_back_write_offs(&self, state: &State, mut gone: BTreeSet<ObjectId>) -> Result<()> {
        let hopeful = &state.written_off_results() - &gone;
        let objects = Vec::from_iter(state.result_objects().map(|it| it.1).filter(|it| hopeful.contains(&it.id)));
        gone.extend(self.node.vault.unreadable(objects.iter().collect()).await?.into_keys());
        if gone != state.written_off_results() {
            self.lead.propose(state.setting_written_off_results(gone, self.node.stamp("repair"))).await?;
        }
        Ok(())
    }

    /// Gives their part of [`Report::needed`].
    async fn hear_stewards(
        &self,
        state: &State,
        far_tables: &BTreeSet<String>,
        away: &BTreeMap<NodeId, Duration>,
        redundancy: &mut Redundancy,
    ) -> Option<BTreeSet<NodeId>> {
        let mut all_needed = Some(BTreeSet::new());
        let mut by_segment = BTreeMap::<_, Vec<_>>::new();
        let listing = state.input().manifests().filter(|it| it.objects > 0);
        listing.for_each(|it| by_segment.entry(it.segment()).or_default().push(it));
        let surveys = by_segment.values().map(|manifests| steward::survey(self.node, manifests, far_tables, away));
        for ((&segment, manifests), findings) in by_segment.iter().zip(join_all(surveys).await) {
            let Some((harm, Findings { mends, unread, needed, .. })) =
                findings.ok().and_then(|it| Some((it.harm()?, it)))
            else {
                // Nothing confirms these objects.
                redundancy.exposed += manifests.iter().map(|it| u64::from(it.objects)).sum::<u64>();
                self.repairs.queue.lock().ask_for_survey();
                all_needed = None;
                continue;
            };
            all_needed = all_needed.zip(needed).filter(|_| unread.is_empty()).map(|(all, own)| &all | &own);
            redundancy.add_harm(harm);
            let manifest = |id| state.input().manifest(id);
            redundancy.exposed += unread.into_iter().filter_map(manifest).map(|it| u64::from(it.objects)).sum::<u64>();
            for (mend, manifest) in mends.into_iter().filter_map(|it| manifest(it.manifest).map(|own| (it, own))) {
                let owner = Owner::Manifest { id: manifest.id, name: manifest.to_string() };
                let object = manifest.stored.object.clone();
                let task = Task { owner, object, lost: None, far: None, segment: Some(segment), airtime: mend.airtime };
                self.repairs.queue.lock().add(mend.urgency, mend.margin, task, Instant::now());
            }
        }
        all_needed
    }

    fn queue(&self, Shortfall { owner, object, margin, far, repair, .. }: Shortfall) {
        let Some((urgency, lost)) = repair else { return };
        let grid = self.node.link.grid();
        let keepers = object.placement.keepers.iter().map(|keeper| &keeper.node);
        let segment = object.placement.cell.members.iter().chain(keepers).find_map(|&node| grid.segment_of(node));
        let airtime = repair::airtime(self.node, segment, &object);
        let task = Task { owner, object, lost: Some(lost), far, segment, airtime };
        self.repairs.queue.lock().add(urgency, margin, task, Instant::now());
    }
}
