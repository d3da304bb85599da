//! An entry stays in the log when its proposer gives up. So the leader lets in only what it can commit well within a proposer's
//! wait. The rest waits here, where giving up costs the log nothing.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};

use crate::pace::Pace;
use crate::raft::{Kind, Proposal};

/// Up to this, commands have a room of their own, so that they do not queue behind long ones.
const SHORT_BYTES_MAX: usize = 4 << 10;
/// In batches of [`Pace::batch_bytes`]. What is longer than its room goes alone.
const LONG_BATCHES: usize = 32;
const SHORT_BATCHES: usize = 16;
/// With so many copies, both rooms together take under 4 s of air. For more voters an entry needs more room.
const COPIES: usize = 8;
/// What an entry takes besides its command.
const FRAME_BYTES: usize = 32;
/// The copies of single short commands take a third of the leader's segment. A crowd of them would take all of it, ahead of
/// heartbeats and of the segment's own rows.
const SINGLES_SHARE_DIVISOR: u32 = 3;
/// So much of that share goes at once, in one round of the log.
const SINGLES_BURST: Duration = Duration::from_millis(300);

pub struct Room {
    pace: Pace,
    /// Until when single commands have used their share.
    singles_until: Mutex<Instant>,
    short: Part,
    long: Part,
}

struct Part {
    free: Arc<Semaphore>,
    bytes: usize,
}

pub fn are_short(proposals: &[Proposal]) -> bool {
    proposals.iter().map(|it| it.command.len()).sum::<usize>() <= SHORT_BYTES_MAX
}

impl Room {
    pub fn new(pace: Pace) -> Self {
        let part = |bytes| Part { free: Arc::new(Semaphore::new(bytes)), bytes };
        let (short, long) = (part(SHORT_BATCHES * pace.batch_bytes), part(LONG_BATCHES * pace.batch_bytes));
        Self { pace, singles_until: Mutex::new(Instant::now()), short, long }
    }

    /// Keep it until they are committed.
    pub async fn take(&self, proposals: &[Proposal], voters: usize) -> OwnedSemaphorePermit {
        if let [single] = proposals
            && single.kind != Kind::Gathered
            && are_short(proposals)
        {
            self.until_air_for((single.command.len() + FRAME_BYTES) * (voters - 1)).await;
        }
        // Its gatherer has sent a batch to the voters.
        let times = |it: &Proposal| if it.kind == Kind::Gathered { 1 } else { (voters - 1).div_ceil(COPIES).max(1) };
        let bytes: usize = proposals.iter().map(|it| (it.command.len() + FRAME_BYTES) * times(it)).sum();
        let part = if are_short(proposals) { &self.short } else { &self.long };
        part.free.clone().acquire_many_owned(bytes.min(part.bytes) as u32).await.expect("it is never closed")
    }

    async fn until_air_for(&self, bytes: usize) {
        let mut used_until = self.singles_until.lock().await;
        if *used_until > Instant::now() + SINGLES_BURST {
            sleep_until(*used_until).await;
        }
        *used_until = Instant::now().max(*used_until) + self.pace.airtime(bytes) * SINGLES_SHARE_DIVISOR;
    }
}
