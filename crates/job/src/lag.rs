//! When a round stops waiting for the segments that lag. Their work goes on, and the next round or the job takes it up.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_net::Link;

/// The busiest segment has about twice the usual input.
const TIMES_WAITED: u32 = 2;
const GRACE: Duration = Duration::from_secs(2);

/// Resolves once the rest have taken far longer than the first `half` did.
pub async fn until_rest_lag(link: &Link, half: impl Future<Output = ()>) {
    let began = Instant::now();
    half.await;
    sleep(began.elapsed() * TIMES_WAITED + GRACE.mul_f64(link.slowness())).await;
}
