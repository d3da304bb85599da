//! Frees this box's packs that nothing needs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use xorcast_catalog::{Applied, Command, JobFilter, PAGE_ITEMS_MAX, Position};
use xorcast_model::{Digest, ObjectId, wire};
use xorcast_store::Disk;
use xorcast_vault::PackInfo;

use crate::commit::key_of;
use crate::{Node, Result};

const JOB_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A pack goes at the second sweep that finds it unlisted, so readers of a moved object have at least this long.
const SWEEP_INTERVAL: Duration = Duration::from_secs(15 * 60);
const SWEEPS_PER_RETENTION: u32 = 8;
const SWEEP_INTERVAL_MIN: Duration = Duration::from_secs(10);
/// So that a forecaster who asks after every window finds them.
const SWEEPS_THAT_UNUSED_TALLIES_LAST: u32 = 2;
/// How soon a box notices a retention so short that it calls for more frequent sweeps.
const RETENTION_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// Without it, each restart would have the log condemn, and remember, the objects that had just expired.
const ONCE_LISTED_FILE: &str = "sweep/listed-v1";
const IDS_PER_READ_MAX: usize = 8192;
const IDS_PER_COMMAND_MAX: usize = 1024;

/// For a box that was away when a job's end was announced.
pub(super) async fn free_ended_jobs(node: Node) {
    loop {
        sleep(JOB_CHECK_INTERVAL).await;
        // These are listed first: a job that starts after the log is read is not among them.
        let jobs = node.worker.jobs_kept();
        if !jobs.is_empty()
            && let Ok(running) = running_jobs(&node).await
        {
            for &job in jobs.difference(&running) {
                node.worker.forget(job).await;
            }
        }
    }
}

async fn running_jobs(node: &Node) -> Result<BTreeSet<Digest>> {
    let (mut running, mut before) = (BTreeSet::new(), None);
    loop {
        let filter = JobFilter { only_running: true, ..JobFilter::default() };
        let page = node.catalog.unhurried().jobs(filter, before, PAGE_ITEMS_MAX, node.deadline()).await?;
        running.extend(page.iter().map(key_of));
        if page.len() < PAGE_ITEMS_MAX {
            return Ok(running);
        }
        before = page.last().map(|job| job.pin.position);
    }
}

struct Sweeper {
    disk: Arc<dyn Disk>,
    /// Packs that the log has listed at some time. Once it drops them, no put can still be on its way there.
    once_listed: BTreeSet<ObjectId>,
    running_last_time: BTreeSet<Digest>,
    /// The packs that each manifest lists. One question about the manifest stands for those about them.
    sealed: BTreeMap<Position, Vec<ObjectId>>,
}

pub(super) async fn remove_orphans(node: Node, disk: Arc<dyn Disk>) {
    let stored = disk.read(ONCE_LISTED_FILE).await.unwrap_or_default();
    let once_listed = wire::decode(&stored).unwrap_or_default();
    let mut sweeper = Sweeper { disk, once_listed, running_last_time: BTreeSet::new(), sealed: BTreeMap::new() };
    // Boxes that start together ask the leader at different times.
    let mut share = f64::from(node.link.id().0.reverse_bits()) / f64::from(1 << u16::BITS);
    loop {
        let interval = wait(&node, std::mem::replace(&mut share, 1.0)).await;
        node.tallies.forget_unused(interval * SWEEPS_THAT_UNUSED_TALLIES_LAST);
        if let Err(error) = sweeper.sweep(&node, interval).await {
            tracing::debug!(%error, "skipped a sweep");
        }
    }
}

/// Waits for this share of the interval, and returns the interval. Expired input goes within two of them.
async fn wait(node: &Node, share: f64) -> Duration {
    let start = Instant::now();
    loop {
        let tables = node.catalog.unhurried().tables(node.deadline()).await.unwrap_or_default();
        let retentions = tables.iter().filter_map(|table| table.retention_s).map(Duration::from_secs);
        let interval =
            retentions.map(|it| it / SWEEPS_PER_RETENTION).fold(SWEEP_INTERVAL, Duration::min).max(SWEEP_INTERVAL_MIN);
        let due = start + interval.mul_f64(share);
        sleep_until(due.min(Instant::now() + RETENTION_CHECK_INTERVAL)).await;
        if Instant::now() >= due {
            return interval;
        }
    }
}

impl Sweeper {
    async fn not_in_manifests(&mut self, node: &Node, ids: &[ObjectId]) -> Result<Vec<ObjectId>> {
        let (catalog, known) = (node.catalog.unhurried(), self.sealed.keys().copied().collect());
        let listing = catalog.listing_manifests(known, node.deadline()).await?;
        self.sealed.retain(|id, _| listing.as_ref().is_some_and(|it| it.binary_search(id).is_ok()));
        let sealed = BTreeSet::from_iter(self.sealed.values().flatten());
        let others = Vec::from_iter(ids.iter().copied().filter(|id| !sealed.contains(id)));
        if listing.is_none() {
            return Ok(others);
        }
        // A new pack has not been sealed yet.
        let (old, mut left): (Vec<_>, Vec<_>) = others.into_iter().partition(|id| self.once_listed.contains(id));
        for ids in old.chunks(IDS_PER_READ_MAX) {
            for (&id, manifest) in ids.iter().zip(node.catalog.manifests_listing(ids.to_vec(), node.deadline()).await?)
            {
                manifest.map_or(&mut left, |it| self.sealed.entry(it).or_default()).push(id);
            }
        }
        Ok(left)
    }

    async fn sweep(&mut self, node: &Node, interval: Duration) -> Result<()> {
        let ids: Vec<_> =
            node.vault.packs().into_iter().filter(|pack| pack.job.is_none()).map(|pack| pack.id).collect();
        if ids.is_empty() {
            return Ok(());
        }
        let mut unlisted = BTreeSet::new();
        for ids in self.not_in_manifests(node, &ids).await?.chunks(IDS_PER_READ_MAX) {
            unlisted.extend(node.catalog.unlisted(ids.to_vec(), node.deadline()).await?);
        }
        let is_or_was_listed = |id: &ObjectId| !unlisted.contains(id) || self.once_listed.contains(id);
        let once_listed: BTreeSet<_> = ids.into_iter().filter(is_or_was_listed).collect();
        if once_listed != self.once_listed {
            // A full disk needs its sweep all the more.
            _ = self.disk.put(ONCE_LISTED_FILE, wire::encode(&once_listed)).await;
            self.once_listed = once_listed;
        }
        let running = running_jobs(node).await?;
        // A long job may have output that it has yet to commit. If an object that it reads has moved, it looks that up again.
        let has_long_job = !running.is_disjoint(&self.running_last_time);
        self.running_last_time = running;
        let condemn = async |packs: Vec<PackInfo>| {
            let (mut condemned, mut never_listed): (Vec<_>, Vec<_>) =
                packs.iter().map(|pack| pack.id).partition(|id| self.once_listed.contains(id));
            if has_long_job || never_listed.is_empty() {
                return condemned;
            }
            let held = node.vault.held_anywhere().await;
            never_listed.retain(|id| !held.contains(id));
            for ids in never_listed.chunks(IDS_PER_COMMAND_MAX) {
                if let Ok(Applied::Condemned(ids)) = node.propose(Command::Condemn { ids: ids.to_vec() }).await {
                    condemned.extend(ids);
                }
            }
            condemned
        };
        let freed_bytes = node.vault.sweep(|pack| !unlisted.contains(&pack.id), interval, condemn).await;
        if freed_bytes > 0 {
            tracing::info!(freed_bytes, "swept packs that the log does not list");
        }
        Ok(())
    }
}
