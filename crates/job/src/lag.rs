//! When a round stops waiting for the segments that lag. Their work goes on, and the next round or the job takes it up.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_net::Link;

const GRACE: Duration = Duration::from_secs(2);

/// Resolves once the rest have taken clearly longer than the first `half` did. The coordinator's wait adds to the crews',
/// and both must leave time for the next delivery.
pub async fn until_rest_lag(link: &Link, half: impl Future<Output = ()>) {
    let began = Instant::now();
    half.await;
    sleep(began.elapsed() / 4 + GRACE.mul_f64(link.slowness())).await;
}
