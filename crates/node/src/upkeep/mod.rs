//! Background care of stored data. The leader surveys and repairs, but for the files in manifests, which it leaves to a
//! steward on each segment. Every box sweeps and scrubs its own disk.

mod pacing;
mod queue;
mod repair;
mod sealing;
mod segment_survey;
mod steward;
mod survey;
mod sweep;
mod urgency;
mod watch;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use xorcast_catalog::{Leadership, Owner, State};
use xorcast_store::Disk;
use xorcast_vault::{Far, PackInfo, Protection};

pub(crate) use self::sealing::{Rescue, rescue_or_give_up};
pub(crate) use self::watch::Reports;
use crate::Node;

const SCRUB_DELAY: Duration = Duration::from_secs(10 * 60);
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 3600);
const SCRUB_BYTES_PER_SECOND: f64 = 1e6;
const RECHECK_INTERVAL: Duration = Duration::from_secs(20);
const LOG_FOLDER: &str = "catalog";
const LOG_SIZE_INTERVAL: Duration = Duration::from_secs(5);
const VOTERS_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) fn start(node: &Node, disk: Arc<dyn Disk>) {
    node.vault.keep_to(node.scratch.disk_reserve().clone());
    node.spawn(keep_room_for_log(node.clone(), disk.clone()));
    steward::serve(node);
    crate::write_off::serve(node);
    node.spawn(watch::run(node.clone()));
    node.spawn(sweep::free_ended_jobs(node.clone()));
    node.spawn(sweep::remove_orphans(node.clone(), disk));
    node.spawn(scrub(node.clone()));
    node.spawn(recheck_damaged(node.clone()));
    node.spawn(note_voters(node.clone()));
}

async fn keep_room_for_log(node: Node, disk: Arc<dyn Disk>) {
    loop {
        if let Ok(files) = disk.list(LOG_FOLDER).await {
            node.scratch.disk_reserve().note_log_bytes(files.iter().map(|file| file.bytes).max().unwrap_or(0));
        }
        sleep(LOG_SIZE_INTERVAL).await;
    }
}

async fn note_voters(node: Node) {
    loop {
        node.vault.note_voters(node.catalog.status().voters);
        sleep(VOTERS_INTERVAL).await;
    }
}

/// Only reads, so it does not wear the flash. The leader learns of any damage at its next roll call.
async fn scrub(node: Node) {
    sleep(SCRUB_DELAY).await;
    loop {
        let next_round = sleep(SCRUB_INTERVAL);
        let mut packs = node.vault.packs();
        // A box that restarts often should not always begin with the same packs.
        let first = (node.clock)().unsigned_abs() as usize % packs.len().max(1);
        packs.rotate_left(first);
        scrub_slowly(&node, packs).await;
        next_round.await;
    }
}

/// A read may fail for a while only. If that meets too many keepers of an object, its repair is put off for long.
async fn recheck_damaged(node: Node) {
    loop {
        sleep(RECHECK_INTERVAL).await;
        scrub_slowly(&node, node.vault.damaged_packs()).await;
    }
}

async fn scrub_slowly(node: &Node, packs: Vec<PackInfo>) {
    for pack in packs {
        node.vault.scrub(pack.id).await;
        sleep(Duration::from_secs_f64(pack.bytes as f64 / SCRUB_BYTES_PER_SECOND)).await;
    }
}

fn has_running_jobs(lead: &Leadership) -> bool {
    lead.state(|state| state.running_jobs().next().is_some())
}

fn protection_of(owner: &Owner) -> Protection {
    if matches!(owner, Owner::Output { .. } | Owner::Counts { .. } | Owner::Manifest { .. }) {
        Protection::Copies
    } else {
        Protection::Shards
    }
}

/// `far_tables` are those that are declared `survive = 'segment'`.
fn far_of(owner: &Owner, far_tables: &BTreeSet<String>) -> Option<Far> {
    match owner {
        Owner::File { table, .. } => far_tables.contains(table).then_some(Far::Input),
        Owner::Lookup { .. } => Some(Far::Lookup),
        Owner::Volume { .. } => Some(Far::Volume),
        Owner::Output { .. } | Owner::Counts { .. } | Owner::Manifest { .. } => None,
    }
}

async fn far_tables(node: &Node, state: &State) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    for table in state.input().tables() {
        let is_far = node.table_info(table.definition).await.is_ok_and(|it| it.intake.survives_segment);
        names.extend(is_far.then_some(table.name));
    }
    names
}
