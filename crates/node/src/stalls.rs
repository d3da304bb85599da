//! A leader that hardly gets to run hands over to another box.
//!
//! Jobs route around any other slow box, but every wave and every file waits for the leader, and it stays quick enough to
//! win its heartbeats.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::Leadership;
use xorcast_net::Watches;

use crate::Node;

const STALLS_IN_A_ROW: u32 = 3;
/// If they have not all come by then, the first was a hiccup.
const STALLS_TIME_MAX: Duration = Duration::from_secs(2);
/// Time for two pings, of which the second shows whether a box stalls.
const WATCH_TIME_MIN: Duration = Duration::from_millis(180);
const VOTERS_WATCHED_MAX: usize = 5;
/// A change of leader costs a job time, so it must not come often.
const HAND_OVER_INTERVAL_MIN: Duration = Duration::from_secs(5);
const SHORT_TERM: Duration = Duration::from_secs(7);
const SHORT_TERMS_MAX: usize = 4;
const PERSEVERANCE: Duration = Duration::from_secs(300);

pub(crate) async fn run(node: Node) {
    let changes = Mutex::new(Changes::default());
    let note_changes = async {
        let (mut leader, mut last) = (node.catalog.leader(), None);
        while let Ok(next) = leader.wait_for(|&it| it.is_some() && it != last).await.map(|it| *it) {
            last = next;
            changes.lock().note(Instant::now());
        }
    };
    tokio::join!(note_changes, node.catalog.while_leading(|lead| watch(&node, lead, &changes)));
}

/// When the last leaders began, oldest first.
#[derive(Default)]
struct Changes(VecDeque<Instant>);

impl Changes {
    fn note(&mut self, now: Instant) {
        self.0.retain(|&at| now - at < SHORT_TERM * SHORT_TERMS_MAX as u32);
        self.0.push_back(now);
        self.0.drain(..self.0.len().saturating_sub(SHORT_TERMS_MAX + 1));
    }

    /// If one leader after another has stalled, it is the leader's work that does it, and each change only begins that anew.
    fn have_been_in_vain(&self, now: Instant) -> bool {
        self.0.get(SHORT_TERMS_MAX).is_some_and(|&last| now - last < PERSEVERANCE)
    }
}

async fn watch(Node { link, .. }: &Node, lead: Leadership, changes: &Mutex<Changes>) {
    loop {
        link.stalls(1).await;
        // Where all boxes are overloaded, another leader would do no better.
        let others = lead.voters().into_iter().filter(|&it| it != link.id() && link.is_up(it));
        let (others, mut watches) = (others.take(VOTERS_WATCHED_MAX).collect(), Watches::default());
        watches.set(link, &others);
        let others_keep_pace = || others.iter().filter(|&&it| link.keeps_pace(it)).count() > others.len() / 2;
        let (stalls, ()) = tokio::join!(timeout(STALLS_TIME_MAX, link.stalls(STALLS_IN_A_ROW)), sleep(WATCH_TIME_MIN));
        if stalls.is_ok() && others_keep_pace() && !changes.lock().have_been_in_vain(Instant::now()) {
            tracing::warn!("this box hardly gets to run, so it hands over the lead");
            lead.step_down().await;
            sleep(HAND_OVER_INTERVAL_MIN).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_run_of_short_terms_stops_the_hand_overs_and_only_for_a_while() {
        let (began, mut changes) = (Instant::now(), Changes::default());
        let mut is_in_vain_after = |at_s| {
            changes.note(began + Duration::from_secs(at_s));
            changes.have_been_in_vain(began + Duration::from_secs(at_s))
        };
        assert_eq!([0, 1, 15, 60, 75, 120, 125, 130, 135].map(&mut is_in_vain_after), [false; 9]);
        assert!(is_in_vain_after(140));
        assert!(!changes.have_been_in_vain(began + Duration::from_secs(140) + PERSEVERANCE));
    }
}
