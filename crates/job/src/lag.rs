//! When the last few of some like pieces of work count as lagging.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use xorcast_net::Link;

/// A round's coordinator waits on top of its crews, and both must leave time for the next delivery.
const ROUND_GRACE: Duration = Duration::from_secs(2);

/// From when the rest have taken clearly longer than most did, and the `grace` on top.
pub fn rest_lag_from(began: Instant, most_ended: Instant, grace: Duration) -> Instant {
    most_ended + (most_ended - began) / 4 + grace
}

pub async fn until_rest_lag(began: Instant, most: impl Future<Output = ()>, grace: Duration) {
    most.await;
    sleep_until(rest_lag_from(began, Instant::now(), grace)).await;
}

/// A round then stops waiting for those segments. Their work goes on, and the next round or the job takes it up.
pub async fn until_segments_lag(link: &Link, half: impl Future<Output = ()>) {
    until_rest_lag(Instant::now(), half, ROUND_GRACE.mul_f64(link.slowness())).await;
}
