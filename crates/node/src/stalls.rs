//! A leader that hardly gets to run hands over to another box.
//!
//! Jobs route around any other slow box, but every wave and every file waits for the leader, and it stays quick enough to
//! win its heartbeats.

use std::time::Duration;

use tokio::time::{sleep, timeout};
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

pub(crate) async fn run(node: Node) {
    node.catalog.while_leading(|lead| watch(&node, lead)).await;
}

async fn watch(Node { link, .. }: &Node, lead: Leadership) {
    loop {
        link.stalls(1).await;
        // Where all boxes are overloaded, another leader would do no better.
        let others = lead.voters().into_iter().filter(|&it| it != link.id() && link.is_up(it));
        let (others, mut watches) = (others.take(VOTERS_WATCHED_MAX).collect(), Watches::default());
        watches.set(link, &others);
        let others_keep_pace = || others.iter().filter(|&&it| link.keeps_pace(it)).count() > others.len() / 2;
        let (stalls, ()) = tokio::join!(timeout(STALLS_TIME_MAX, link.stalls(STALLS_IN_A_ROW)), sleep(WATCH_TIME_MIN));
        if stalls.is_ok() && others_keep_pace() {
            tracing::warn!("this box hardly gets to run, so it hands over the lead");
            lead.step_down().await;
            sleep(HAND_OVER_INTERVAL_MIN).await;
        }
    }
}
