//! The leader has boxes keep word of which final results are outdated. No delivery waits for that.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::sleep;

use crate::held_cautions::HeldCaution;
use crate::message::Request;
use crate::{Leadership, Rule, Rules, State};

/// Late files may come all the time, and each word costs every box a sync.
const PAUSE: Duration = Duration::from_secs(1);

pub async fn have_noted(mut leadership: Leadership) -> ! {
    while !Rules::of(leadership.cluster_version()).has(Rule::KeptCautions) {
        leadership.changed().await;
    }
    // The last leader may not have got to it.
    let (mut seen, mut due) =
        leadership.state(|state| (state.position(), Vec::from_iter(state.schedules().into_keys())));
    let mut noted = BTreeMap::<String, BTreeMap<_, _>>::new();
    loop {
        let mut has_spoken = false;
        for name in due {
            // The entry is read last, so that a log which contains it has all that the state had.
            let (results, entry) = (leadership.state(State::clone).outdated_results(&name), leadership.applied());
            if noted.insert(name, results.revisions.clone()).unwrap_or_default() != results.revisions {
                let held = HeldCaution { entry, caution: results.into() };
                while !leadership.have_most_boxes_note(Request::HoldCaution(held.clone())).await {
                    sleep(PAUSE).await;
                }
                has_spoken = true;
            }
        }
        if has_spoken {
            sleep(PAUSE).await;
        }
        leadership.changed().await;
        (seen, due) = leadership.state(|state| (state.position(), state.schedules_judged_since(seen)));
    }
}
