//! Keeps the log small in bytes, since it is all in memory. Openraft counts only entries.

use std::time::Duration;

use tokio::time::sleep;

use crate::voter::Voter;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Of commands after the snapshot.
const SNAPSHOT_AFTER_BYTES: u64 = 16 << 20;
/// Of those before it, for followers that lag.
const KEPT_BYTES_MAX: usize = 8 << 20;

pub async fn run(voter: &Voter) -> ! {
    let mut trimmed_for = None;
    loop {
        sleep(LOOK_EVERY).await;
        if voter.machine.bytes_after_snapshot() >= SNAPSHOT_AFTER_BYTES && voter.machine.is_snapshot_worthwhile() {
            _ = voter.raft.trigger().snapshot().await;
        }
        let snapshot = voter.metrics(|it| it.snapshot);
        if std::mem::replace(&mut trimmed_for, snapshot) != snapshot
            && let Some(excess) = snapshot.and_then(|last| voter.log.excess_before(last, KEPT_BYTES_MAX))
        {
            _ = voter.raft.trigger().purge_log(excess.index).await;
        }
    }
}
