//! Urgent bulk goes first, on its box and on its segment, and the rest keeps moving.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::StreamExt;
use futures::future::join_all;
use tokio::task::JoinSet;
use xorcast_net::{Class, SPRAY_BYTES_MAX, Urgency};

use super::*;

const BOXES: u16 = 25;

#[derive(Clone, Copy, Debug)]
enum Way {
    Multicall,
    Spray,
    /// From a box of the other segment, which makes the call.
    Reply,
    Pull,
}

async fn rig(bits_per_second: u64) -> Rig {
    let rig = Rig::on(Network::with_rate(Grid::uniform(2, BOXES), 1, bits_per_second));
    rig.links.iter().for_each(Link::note_peers_are_upgraded);
    sleep_ms(3000).await;
    rig
}

/// Each way takes the air of the first segment, from the slots of this box.
fn send(rig: &Rig, index: u16, way: Way, bytes: usize) -> impl AsyncFn() + use<> {
    let [near, far] = [index, BOXES + index].map(|it| rig.links[usize::from(it)].clone());
    async move || match way {
        Way::Multicall => _ = near.multicall(&nodes(0..BOXES), OWN, Class::Ingest, vec![0; bytes].into()).count().await,
        Way::Spray => {
            let frames = vec![(0b11, noise(SPRAY_BYTES_MAX)); bytes / SPRAY_BYTES_MAX];
            near.spray(OWN, Class::Coded, 0, &nodes(0..2), frames).await
        }
        Way::Reply => _ = far.call(near.id(), PULL, Class::Plain, pull(bytes as u32)).await.unwrap(),
        Way::Pull => _ = near.call(far.id(), PULL, Class::Plain, pull(bytes as u32)).await.unwrap(),
    }
}

/// Keeps eight multicalls going on each of these boxes.
fn backlog(links: &[Link], urgency: Urgency, bytes: usize) -> (JoinSet<()>, Arc<AtomicUsize>) {
    let (mut tasks, done) = (JoinSet::new(), Arc::<AtomicUsize>::default());
    for link in links.iter().flat_map(|link| [link; 8]) {
        let (link, done) = (link.clone(), done.clone());
        tasks.spawn(urgency.scope(async move {
            loop {
                link.multicall(&nodes(0..BOXES), OWN, Class::Repair, vec![0; bytes].into()).count().await;
                done.fetch_add(bytes, Relaxed);
            }
        }));
    }
    (tasks, done)
}

#[tokio::test(start_paused = true)]
async fn a_backlog_on_every_box_hardly_delays_what_is_due() {
    let mut slow = Vec::new();
    for (bits_per_second, senders) in [(2_000_000, 1), (20_000_000, 1), (20_000_000, BOXES), (200_000_000, 3)] {
        for way in [Way::Multicall, Way::Spray, Way::Reply, Way::Pull] {
            // Two seconds of air.
            let (rig, bytes) = (rig(bits_per_second).await, bits_per_second as usize / 4 / usize::from(senders));
            let sends = Vec::from_iter((0..senders).map(|index| send(&rig, index, way, bytes)));
            let (_, alone_ms) = timed(join_all(sends.iter().map(|send| send()))).await;
            let _backlog = backlog(&rig.links[..BOXES.into()], Urgency::Background, 200_000);
            sleep_ms(2000).await;
            let (_, ms) = timed(join_all(sends.iter().map(|send| send()))).await;
            let case = format!("{bits_per_second} bit/s, {senders} x {way:?}: {ms} ms for {alone_ms}");
            println!("{case}");
            // A call and its reply each wait for the slots that are already booked.
            let round_ms = 40.max(600_000_000 / u128::from(bits_per_second));
            slow.extend((ms > alone_ms * 3 / 2 + 2 * round_ms).then_some(case));
        }
    }
    assert!(slow.is_empty(), "{slow:#?}");
}

#[tokio::test(start_paused = true)]
async fn what_yields_keeps_a_part_and_the_air_stays_full() {
    for (urgent, others) in [(0..1, 1..25), (0..24, 24..25), (0..25, 0..25)] {
        let rig = rig(20_000_000).await;
        let (_early, early) = backlog(&rig.links[urgent.clone()], Urgency::Early, 70_000);
        let (_background, background) = backlog(&rig.links[others.clone()], Urgency::Background, 70_000);
        sleep_ms(60_000).await;
        let [early, background] = [early, background].map(|bytes| bytes.load(Relaxed) as f64 / 150e6);
        println!("{urgent:?}: {early}, {background}");
        // One box of 25 would get no more if none yielded.
        let least = if others.len() == 1 { 0.025 } else { 0.06 };
        assert!(early > 0.7 && background > least, "{urgent:?}: {early}, {background}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_handler_has_the_urgency_of_its_caller_unless_that_may_be_an_older_release() {
    let rig = Rig::new(2, 2).await;
    rig.links.iter().for_each(|link| link.serve(OWN, async |_, _| vec![Urgency::current() as u8].into()));
    rig.links[2].note_peers_are_upgraded();
    for urgency in [Urgency::Due, Urgency::Early, Urgency::Background] {
        for (node, expected) in [(0, urgency), (2, urgency), (3, Urgency::Due)] {
            let reply = urgency.scope(rig.links[0].call(NodeId(node), OWN, Class::Control, Bytes::new())).await;
            assert_eq!(reply.unwrap()[..], [expected as u8]);
        }
    }
}
