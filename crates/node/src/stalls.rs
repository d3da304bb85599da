//! A leader that hardly gets to run hands over to another box.
//!
//! Jobs route around any other slow box, but every wave and every file waits for the leader, and it stays quick enough to
//! win its heartbeats.

use std::time::Duration;

use futures::StreamExt;
use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::Leadership;
use xorcast_model::wire;
use xorcast_net::Class;

use crate::Node;
use crate::services::IS_STALLING;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A box is stalling if this many naps in a row each take three times too long.
const NAPS: usize = 10;
const NAP: Duration = Duration::from_millis(20);
const PEERS_ASKED_MAX: usize = 5;
const ANSWER_WAIT_MAX: Duration = Duration::from_millis(500);
/// A change of leader costs a job about a second, so it must not come often.
const HAND_OVER_INTERVAL_MIN: Duration = Duration::from_secs(5);

pub(crate) async fn run(node: Node) {
    node.link.serve(IS_STALLING, |_, _| async { wire::encode(&is_stalling().await) });
    node.catalog.while_leading(|lead| watch(&node, lead)).await;
}

async fn watch(node: &Node, lead: Leadership) {
    loop {
        sleep(CHECK_INTERVAL).await;
        if is_stalling().await && others_keep_pace(node, &lead).await {
            tracing::warn!("this box hardly gets to run, so it hands over the lead");
            lead.step_down().await;
            sleep(HAND_OVER_INTERVAL_MIN).await;
        }
    }
}

async fn is_stalling() -> bool {
    for _ in 0..NAPS {
        let began = Instant::now();
        sleep(NAP).await;
        if began.elapsed() < NAP * 3 {
            return false;
        }
    }
    true
}

/// Where all boxes are overloaded, another leader would do no better.
async fn others_keep_pace(node: &Node, lead: &Leadership) -> bool {
    let others = lead.voters().into_iter().filter(|&it| it != node.link.id() && node.link.is_up(it));
    let asked: Vec<_> = others.take(PEERS_ASKED_MAX).collect();
    let answers = node.link.multicall(&asked, IS_STALLING, Class::Control, wire::encode(&()));
    let on_time = answers.filter(|(_, answer)| std::future::ready(answer.as_ref() == Ok(&wire::encode(&false))));
    let majority = asked.len() / 2 + 1;
    timeout(ANSWER_WAIT_MAX, on_time.take(majority).count()).await == Ok(majority)
}
