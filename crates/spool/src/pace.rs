//! How often a spool looks at its folders, and asks the leader again.

use std::time::Duration;

use tokio::time::{Instant, sleep_until, timeout};
use xorcast_ingest::Ingester;

pub(crate) const IDLE_POLL: Duration = Duration::from_millis(250);
/// For a folder with nothing to take, whose file system tells of changes. It finds a new mount, and news of the log.
pub(crate) const STILL_POLL: Duration = Duration::from_secs(3);
/// While a window's receipt is due, because the result waits for it. Most file systems tell of arrivals anyway.
pub(crate) const EAGER_POLL: Duration = Duration::from_millis(20);
/// Between scans, so that a backlog of any length costs about a tenth of a core to watch.
pub(crate) const REST_PER_FILE: Duration = Duration::from_micros(50);
pub(crate) const RETRY_DELAY_MIN: Duration = Duration::from_millis(500);
/// Counting those of all boxes.
const RETRIES_PER_S_MAX: u32 = 25;

/// Ends at an arrival, or after `poll` if anything has stirred, or after `longest`. A still folder wakes the box only once.
pub(crate) async fn next_look(
    arrival: impl Future<Output = ()>,
    stir: impl Future<Output = ()>,
    (poll, longest): (Duration, Duration),
) {
    let due = Instant::now() + poll;
    let stirred = async {
        stir.await;
        sleep_until(due).await;
    };
    _ = timeout(longest, async {
        tokio::select! { biased; () = arrival => {} () = stirred => {} }
    })
    .await;
}

/// Boxes mostly wait together, as when their table has yet to be made. Their retries must not grow with the grid, and
/// are spread so that they do not all come at once.
pub(crate) fn retry_delay(ingester: &Ingester) -> Duration {
    let boxes = ingester.link.grid().members.len() as u32;
    let longest = RETRY_DELAY_MIN.max(Duration::from_secs(1) * boxes / RETRIES_PER_S_MAX);
    longest - longest / 2 * (u32::from(ingester.link.id().0) % boxes.max(1)) / boxes.max(1)
}
