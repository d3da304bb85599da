//! The leader has boxes keep word of which final results are outdated: one box before a late file is acknowledged, and
//! most of them soon after.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::StreamExt;
use itertools::Itertools;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use xorcast_model::Window;

use crate::held_cautions::HeldCaution;
use crate::machine::Machine;
use crate::message::Request;
use crate::{Command, Leadership, OutdatedResults, Position, Rule, Rules, State};

/// Late files may come all the time, and each word costs every box a sync.
const PAUSE: Duration = Duration::from_secs(1);
/// The first to answer will do.
const FIRST_KEEPERS: usize = 3;
/// Files must be taken though those boxes' disks fail.
const FIRST_WAIT_MAX: Duration = Duration::from_secs(1);

/// By schedule and first window, the position as of which a box has each page. Late files that come together share a word.
#[derive(Default)]
pub struct FirstWords(Mutex<BTreeMap<(String, Window), Position>>);

impl FirstWords {
    /// For a command that has been applied.
    pub async fn have_noted(&self, leadership: &xorcast_log::Leadership, command: &Command) {
        let pages = leadership.state(|Machine(state, _)| state.pages_reached_by(command));
        if !pages.is_empty() {
            _ = timeout(leadership.context.pace.stretch(FIRST_WAIT_MAX), self.send(leadership, pages)).await;
        }
    }

    async fn send(&self, leadership: &xorcast_log::Leadership, pages: Vec<(String, Range<Window>)>) {
        let (context, mut noted) = (&leadership.context, self.0.lock().await);
        for page in pages {
            let key = (page.0.clone(), page.1.start);
            let (at, news) = leadership
                .state(|Machine(it, _)| (it.position(), it.page_of_outdated_results(page, noted.get(&key).copied())));
            if let Some(results) = news.filter(|it| !it.revisions.is_empty()) {
                // A log forgets only when its voters' disks do.
                let voters = leadership.voters();
                let others = context.boxes_up().into_iter().filter(|it| !voters.contains(it));
                let keepers = others.sorted_by_cached_key(|_| context.random()).take(FIRST_KEEPERS).collect_vec();
                let request =
                    Request::HoldCaution(HeldCaution { entry: leadership.applied(), caution: results.into() });
                if !context.call_each::<()>(&keepers, &request).any(async |(_, reply)| reply.is_ok()).await {
                    return;
                }
            }
            noted.insert(key, at);
        }
    }
}

pub async fn have_noted(mut leadership: Leadership) -> ! {
    while !Rules::of(leadership.cluster_version()).has(Rule::KeptCautions) {
        leadership.changed().await;
    }
    // The last leader may not have got to it.
    let (mut seen, mut due) =
        leadership.state(|state| (state.position(), Vec::from_iter(state.schedules().into_keys())));
    let mut noted = BTreeMap::<String, OutdatedResults>::new();
    loop {
        let mut has_spoken = false;
        for name in due {
            let (own, state) = (noted.entry(name.clone()).or_default(), leadership.state(State::clone));
            // The entry is read last, so that a log which contains it has all that the state had.
            let (entry, known) = (leadership.applied(), std::mem::take(own));
            let compare = move || (state.news_of_outdated_results(&name, &known), known);
            let news;
            (news, *own) = leadership.context.cpu.planning(compare).await;
            for results in news {
                own.take_in(results.clone());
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
