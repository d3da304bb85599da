//! Keeps the log small in bytes, since it is all in memory. Openraft counts only entries.

use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::time::{sleep, timeout};

use crate::voter::Voter;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A snapshot that has failed changes nothing, and is tried again.
const IDLE_MAX: Duration = Duration::from_secs(5);
/// Of commands after the snapshot.
const SNAPSHOT_AFTER_BYTES: u64 = 16 << 20;
/// Of those before it, for followers that lag.
const KEPT_BYTES_MAX: usize = 8 << 20;

pub async fn run(voter: &Voter) -> ! {
    let (mut trimmed_for, mut changes) = (None, voter.raft.data_metrics());
    loop {
        _ = timeout(IDLE_MAX, changes.changed()).await;
        sleep(LOOK_EVERY).await;
        let snapshot = voter.metrics(|it| it.snapshot);
        // A later release might convert differently, so no voter should have to do it again.
        let converted_at = voter.machine.replica.borrow().lineage.converted_at;
        let covers_conversion = converted_at <= snapshot.map(|last| last.index);
        let is_long = voter.machine.bytes_after_snapshot() >= SNAPSHOT_AFTER_BYTES;
        if !covers_conversion || is_long && voter.machine.is_snapshot_worthwhile() {
            _ = voter.raft.trigger().snapshot().await;
        }
        if std::mem::replace(&mut trimmed_for, snapshot) == snapshot {
            continue;
        }
        let excess = snapshot.and_then(|last| voter.log.excess_before(last, KEPT_BYTES_MAX)).map(|last| last.index);
        if let Some(last) = excess.max(converted_at.filter(|_| covers_conversion)) {
            _ = voter.raft.trigger().purge_log(last).await;
        }
    }
}
