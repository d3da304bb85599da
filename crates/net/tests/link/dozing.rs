//! What a busy segment costs its boxes, and what boxes that are short of processor time cost their segment.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use xorcast_net::Class;
use xorcast_net::sim::{Part, Subject};

use super::*;

const BITS_PER_SECOND: u64 = 20_000_000;

async fn settled(network: Network) -> Rig {
    let rig = Rig::on(network);
    sleep_ms(3000).await;
    rig
}

/// Boxes 10 to 19 fill the first segment for seconds, until this is dropped.
fn keep_busy(rig: &Rig) -> JoinSet<usize> {
    let send = |link: &Link| link.multicall(&nodes(0..25), DIGEST, Class::Ingest, noise(1_000_000)).count();
    rig.links[10..20].iter().map(send).collect()
}

#[tokio::test(start_paused = true)]
async fn a_busy_segment_seldom_wakes_its_boxes_but_a_call_does_at_once() {
    let rig = settled(Network::with_rate(Grid::uniform(1, 25), 1, BITS_PER_SECOND)).await;
    let _busy = keep_busy(&rig);
    sleep_ms(500).await;
    let wakes = || [0, 15, 22].map(|node| rig.network.wakes(NodeId(node)));
    let before = wakes();
    sleep_ms(1000).await;
    let [monitor, sender, bystander] = std::array::from_fn(|at| wakes()[at] - before[at]);
    assert!(monitor < 200 && sender < 120 && bystander < 70, "{monitor}, {sender}, {bystander}");
    for _ in 0..20 {
        let (_, ms) = timed(rig.links[21].multicall(&nodes(22..25), ECHO, Class::Control, noise(9)).count()).await;
        assert!(ms < 10, "{ms} ms");
        sleep_ms(33).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_box_is_seen_as_soon_on_a_busy_segment() {
    for (victim, offset_ms) in [0, 7].into_iter().flat_map(|node| [0, 50, 100, 150].map(|ms| (NodeId(node), ms))) {
        let rig = settled(Network::with_rate(Grid::uniform(2, 25), 1, BITS_PER_SECOND)).await;
        let _busy = keep_busy(&rig);
        sleep_ms(400 + offset_ms).await;
        rig.network.detach(victim);
        let ms = health::until_down(&rig.links, &[victim]).await;
        assert!(ms < 750, "{victim}: {ms} ms");
    }
}

/// Each box of the first segment stores a few files and asks others a few things, and so do far boxes. Meanwhile the
/// segment stops and runs in turn. Returns the bytes on it that were not requests or replies, for each byte of the files.
async fn overhead([stopped_ms, running_ms]: [u64; 2], handler_ms: u64) -> f64 {
    let network = Network::with_rate(Grid::uniform(2, 25), 1, BITS_PER_SECOND);
    let counts = Arc::new(Mutex::new(BTreeMap::<String, u64>::new()));
    let tapped = counts.clone();
    network.tap(move |frame| {
        let kind = match frame.subject {
            _ if frame.segment != SegmentId(0) => return,
            Subject::Call { part: Part::Request | Part::Reply, .. } | Subject::Spray(_) => return,
            Subject::Call { part, .. } => format!("{part:?}"),
            Subject::Link(kind) => kind.into(),
        };
        *tapped.lock().entry(kind).or_default() += frame.bytes;
    });
    let rig = settled(network).await;
    for link in &rig.links {
        link.serve(OWN, move |_, request| async move {
            sleep_ms(handler_ms * (request.len() as u64 % 7 + 1) / 4).await;
            noise(8)
        });
    }
    for link in &rig.links {
        link.multicall(&nodes(0..25), ECHO, Class::Control, noise(1)).count().await;
    }
    // Greetings may have overflowed the queue, which is remembered for a minute.
    sleep_ms(61_000).await;
    counts.lock().clear();
    let starve = async {
        loop {
            nodes(0..25).into_iter().for_each(|node| rig.network.pause(node));
            sleep_ms(stopped_ms).await;
            nodes(0..25).into_iter().for_each(|node| rig.network.resume(node));
            sleep_ms(running_ms).await;
        }
    };
    let work = async |(at, link): (usize, &Link)| {
        for turn in 0..3 {
            let (class, len) = if at < 25 { (Class::Ingest, 60_000) } else { (Class::Control, 100) };
            let peers = if at < 25 { nodes(0..25) } else { vec![NodeId(at as u16 - 25)] };
            let replies = link.multicall(&peers, OWN, class, noise(len + at + turn));
            assert!(replies.all(async |(_, reply)| reply.is_ok()).await);
        }
    };
    let all = async { tokio::join!(timed(join_all(rig.links.iter().enumerate().map(work))), sleep_ms(5000)).0.1 };
    let ms = tokio::select! { ms = all => ms, _ = starve => unreachable!() };
    let (counts, drops) = (counts.lock(), rig.network.traffic(SegmentId(0)).queue_drops);
    let share = counts.values().sum::<u64>() as f64 / (25.0 * 3.0 * 60_000.0);
    println!("{stopped_ms} ms, handlers of {handler_ms}: {ms} ms, {share:.2}, {drops} drops, {counts:?}");
    share
}

#[tokio::test(start_paused = true)]
async fn slow_handlers_add_little_to_the_air() {
    for (handler_ms, share_max) in [(200, 0.06), (600, 0.11)] {
        let share = overhead([0, 100], handler_ms).await;
        assert!(share < share_max, "{share} with handlers of {handler_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_whose_boxes_all_stall_does_not_flood_itself() {
    let cycles = [[45, 25], [67, 33], [120, 60], [200, 100]];
    let mut shares = Vec::new();
    for (cycle, handler_ms) in cycles.into_iter().flat_map(|cycle| [20, 100, 200].map(|ms| (cycle, ms))) {
        shares.push(overhead(cycle, handler_ms).await);
    }
    assert!(shares.iter().sum::<f64>() < 0.35 * shares.len() as f64, "{shares:.2?}");
}

#[tokio::test(start_paused = true)]
async fn one_moment_of_loss_does_not_double_all_later_calls() {
    let rig = Rig::new(1, 2).await;
    let call = || rig.links[0].call(NodeId(1), ECHO, Class::Control, noise(9));
    call().await.unwrap();
    rig.lose(1.0);
    let (reply, ()) = tokio::join!(call(), async {
        sleep_ms(10).await;
        rig.lose(0.0);
    });
    reply.unwrap();
    for _ in 0..2000 {
        call().await.unwrap();
    }
    let copies = rig.links[1].counters().repeated;
    assert!((1..=500).contains(&copies), "{copies}");
}
