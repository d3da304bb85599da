//! An entry that reaches many results reviews only some of them. The leader has the log go on with the rest.

use std::time::Duration;

use tokio::time::sleep;

use crate::{Command, Leadership, State};

/// A step takes every voter a few dozen milliseconds, and other entries should have most of its time.
const PAUSE: Duration = Duration::from_millis(150);

pub async fn resume(mut leadership: Leadership) -> ! {
    loop {
        while leadership.state(State::has_unreviewed_results) {
            _ = leadership.propose(Command::Review).await;
            sleep(PAUSE).await;
        }
        leadership.changed().await;
    }
}
