//! Tells the log when no work is due, so that its leader may rest.

use std::time::Duration;

use tokio::time::sleep;
use xorcast_catalog::{Leadership, State};

use crate::Node;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Before a close, and after it.
const CLOSE_DISTANCE_MS_MIN: i64 = 10_000;

pub(crate) async fn allow_when_idle(node: Node) {
    let duty = async |lead: Leadership| {
        loop {
            lead.allow_rest(lead.state(|state| is_idle(state, node.best_unix_ms())));
            sleep(LOOK_EVERY).await;
        }
    };
    node.catalog.while_leading(duty).await;
}

fn is_idle(state: &State, now_unix_ms: i64) -> bool {
    let is_far_from_close = |window_s: u32| {
        let window_ms = i64::from(window_s) * 1000;
        (CLOSE_DISTANCE_MS_MIN..window_ms - CLOSE_DISTANCE_MS_MIN).contains(&now_unix_ms.rem_euclid(window_ms))
    };
    state.running_jobs().next().is_none()
        && state.schedules().values().all(|it| is_far_from_close(it.window_s))
        && xorcast_schedule::is_quiet_for(state, now_unix_ms, Duration::ZERO)
}
