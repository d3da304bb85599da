//! The leader watches for lost copies, and has them replaced at a pace that jobs and ingest do not notice.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Command, Leadership, Owner, State};
use xorcast_model::{NodeId, Object, SegmentId};
use xorcast_net::Incarnation;
use xorcast_vault::{Audit, Protection};

use crate::Node;

const WATCH_INTERVAL: Duration = Duration::from_secs(5);
/// A box that is away for less keeps its copies' place, so a reboot moves nothing.
const AWAY_TIME_MAX: Duration = Duration::from_secs(120);
/// A new leader knows nothing of earlier restarts, so it begins with a full audit.
const FIRST_AUDIT_DELAY: Duration = Duration::from_secs(30);
const FULL_AUDIT_INTERVAL: Duration = Duration::from_secs(6 * 3600);
/// After a pass that left something unsafe. It doubles up to the interval of full audits.
const RETRY_DELAY_MIN: Duration = Duration::from_secs(60);
const OBJECTS_PER_AUDIT_MAX: usize = 512;
const AUDIT_PAUSE: Duration = Duration::from_millis(100);
/// A restore costs up to twice its object's airtime, so this pause holds repair to a tenth of a segment.
const PAUSE_PER_AIRTIME: u32 = 20;
/// While jobs run without a break, each segment restores one object this often.
const JOB_WAIT_MAX: Duration = Duration::from_secs(30);
const JOB_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn run(node: Node) {
    node.catalog.while_leading(|lead| watch_and_repair(&node, lead)).await;
}

async fn watch_and_repair(node: &Node, lead: Leadership) {
    let repair = Repair { node, lead: &lead, watch: Mutex::default() };
    tokio::select! { biased;
        () = repair.watch_boxes() => {}
        () = repair.make_passes() => {}
    }
}

#[derive(Default)]
struct Watch {
    runs: BTreeMap<NodeId, Option<Incarnation>>,
    away_since: BTreeMap<NodeId, Instant>,
    given_up: BTreeSet<NodeId>,
    /// Boxes that have restarted, come back, been given up or left the grid since the last pass began.
    suspects: BTreeSet<NodeId>,
}

struct Repair<'a> {
    node: &'a Node,
    lead: &'a Leadership,
    watch: Mutex<Watch>,
}

impl Repair<'_> {
    async fn watch_boxes(&self) {
        loop {
            self.look_at_boxes();
            sleep(WATCH_INTERVAL).await;
        }
    }

    fn look_at_boxes(&self) {
        let (link, grid) = (&self.node.link, self.node.link.grid());
        let Watch { runs, away_since, given_up, suspects } = &mut *self.watch.lock();
        suspects.extend(runs.extract_if(.., |node, _| !grid.members.contains_key(node)).map(|(node, _)| node));
        for node in grid.nodes() {
            let known_run = runs.entry(node).or_default();
            let has_changed = if link.is_up(node) {
                let run = link.incarnation(node).or(*known_run);
                let has_restarted = std::mem::replace(known_run, run).is_some_and(|known| Some(known) != run);
                given_up.remove(&node);
                away_since.remove(&node).is_some() || has_restarted
            } else {
                away_since.entry(node).or_insert_with(Instant::now).elapsed() >= AWAY_TIME_MAX && given_up.insert(node)
            };
            suspects.extend(has_changed.then_some(node));
        }
    }

    async fn make_passes(&self) {
        let (mut full_audit_at, mut retry_delay) = (Instant::now() + FIRST_AUDIT_DELAY, RETRY_DELAY_MIN);
        loop {
            sleep(WATCH_INTERVAL).await;
            let (suspects, is_full) =
                (std::mem::take(&mut self.watch.lock().suspects), Instant::now() >= full_audit_at);
            if !is_full && suspects.is_empty() {
                continue;
            }
            let is_suspect =
                |object: &Object| object.placement.keepers.iter().any(|keeper| suspects.contains(&keeper.node));
            let is_done = self.pass(|object| is_full || is_suspect(object)).await;
            if is_full {
                full_audit_at = Instant::now() + FULL_AUDIT_INTERVAL;
                retry_delay = if is_done { RETRY_DELAY_MIN } else { (retry_delay * 2).min(FULL_AUDIT_INTERVAL) };
            }
            if !is_done {
                full_audit_at = full_audit_at.min(Instant::now() + retry_delay);
            }
        }
    }

    /// Outputs first, then the newest input. Returns whether all that needed restoring was restored.
    async fn pass(&self, is_wanted: impl Fn(&Object) -> bool) -> bool {
        let state = self.lead.state(State::clone);
        let (mut listed, mut is_done) = (state.objects().peekable(), true);
        while listed.peek().is_some() {
            let page = listed.by_ref().take(OBJECTS_PER_AUDIT_MAX).filter(|(_, object)| is_wanted(object));
            let (owners, objects): (Vec<_>, Vec<_>) = page.unzip();
            self.wait_for_jobs().await;
            let audit = self.node.vault.audit(&objects).await;
            // Boxes that are down become suspects when they return.
            is_done &= !audit.silent.iter().any(|&node| self.node.link.is_up(node));
            let grid = self.node.link.grid();
            let mut by_segment = BTreeMap::<_, Vec<_>>::new();
            for (owner, object) in owners.into_iter().zip(objects) {
                let segment = object.placement.cell.members.iter().find_map(|&node| grid.segment_of(node));
                by_segment.entry(segment).or_default().push((owner, object));
            }
            let restores = by_segment.into_iter().map(|(segment, objects)| self.restore_all(segment, objects, &audit));
            is_done &= join_all(restores).await.into_iter().all(|is_done| is_done);
            sleep(AUDIT_PAUSE).await;
        }
        is_done
    }

    async fn restore_all(&self, segment: Option<SegmentId>, objects: Vec<(Owner, Object)>, audit: &Audit) -> bool {
        let mut is_done = true;
        for (owner, old) in objects {
            let protection = super::protection_of(&owner);
            let Some(lost) = self.losses_to_restore(&old, protection, audit) else { continue };
            self.wait_for_jobs().await;
            // The pass walks an old state, in which the object may since have expired.
            if !self.lead.state(|state| state.unlisted(&[old.id]).is_empty()) {
                continue;
            }
            let airtime = self.node.link.airtime(segment, old.bytes);
            match self.node.vault.restore_by_keeper(&old, protection, &lost).await {
                Ok(new) if new == old => tracing::debug!(?owner, "refilled lost copies"),
                Ok(new) => {
                    tracing::debug!(?owner, "restored on other boxes");
                    is_done &= self.lead.propose(Command::ReplaceObject { owner, old, new }).await.is_ok();
                }
                Err(error) => {
                    tracing::warn!(?owner, %error, "cannot restore an object's redundancy");
                    is_done = false;
                }
            }
            sleep(airtime * PAUSE_PER_AIRTIME).await;
        }
        is_done
    }

    /// A copy that a live box has lost is always replaced. A box that is away is made up for only when it has to be.
    fn losses_to_restore(&self, object: &Object, protection: Protection, audit: &Audit) -> Option<BTreeSet<NodeId>> {
        let (grid, watch) = (self.node.link.grid(), self.watch.lock());
        let has_lost_it = |node: &NodeId| audit.lost.contains(&(object.id, *node));
        let is_lost =
            |node: &NodeId| has_lost_it(node) || watch.given_up.contains(node) || !grid.members.contains_key(node);
        let mut left = object.clone();
        let lost: BTreeSet<_> =
            left.placement.keepers.extract_if(.., |keeper| is_lost(&keeper.node)).map(|keeper| keeper.node).collect();
        (lost.iter().any(has_lost_it) || !self.node.vault.is_protected(&left, protection, |_| false)).then_some(lost)
    }

    async fn wait_for_jobs(&self) {
        let started = Instant::now();
        while self.lead.state(|state| state.running_jobs().next().is_some()) && started.elapsed() < JOB_WAIT_MAX {
            sleep(JOB_POLL_INTERVAL).await;
        }
    }
}
