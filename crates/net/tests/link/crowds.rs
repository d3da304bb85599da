//! Many segments together fill one, and that brings no more traffic. 400 boxes at 5 Mbit/s stand for 1,600 at 20.

use futures::FutureExt;
use futures::future::join_all;
use xorcast_net::{CallError, Class};

use super::*;

const BITS_PER_SECOND: u64 = 5_000_000;

async fn crowd() -> Rig {
    let rig = Rig::on(Network::with_rate(Grid::uniform(40, 10), 1, BITS_PER_SECOND));
    sleep_ms(4000).await;
    rig
}

/// No call may fail, and no box seem down. Returns the milliseconds of the first segment's air that they took.
async fn air_ms(rig: &Rig, calls: impl Iterator<Item = impl Future<Output = Result<Bytes, CallError>>>) -> u64 {
    let (before, mut view) = (rig.airtime().total(), rig.links[77].health());
    view.mark_unchanged();
    let failed = join_all(calls).await.into_iter().filter(Result::is_err).count();
    assert_eq!((failed, view.has_changed().unwrap()), (0, false));
    (rig.airtime().total() - before) * 8_000 / BITS_PER_SECOND
}

#[tokio::test(start_paused = true)]
async fn all_boxes_send_to_one_at_once() {
    let rig = crowd().await;
    let ms = air_ms(&rig, rig.links[10..].iter().map(|it| it.call(NodeId(1), DIGEST, Class::Plain, noise(5000)))).await;
    assert!(ms < 4700, "{ms} ms for 3,120 of payload");
}

#[tokio::test(start_paused = true)]
async fn all_boxes_wait_for_one_that_is_slow() {
    let rig = crowd().await;
    rig.links[1].serve(OWN, async |_, _| sleep_ms(3000).map(|()| Bytes::new()).await);
    let callers = rig.links[10..].iter().flat_map(|link| [link; 3]);
    air_ms(&rig, callers.map(|link| link.call(NodeId(1), OWN, Class::Control, noise(100)))).await;
}

#[tokio::test(start_paused = true)]
async fn all_boxes_pull_from_many_segments_and_watch_their_servers() {
    let rig = crowd().await;
    let pull_from = async |link: &Link, server| {
        let watch = link.straggles(server).then(|()| std::future::pending());
        tokio::select! { biased; reply = link.call(server, PULL, Class::Plain, pull(8000)) => reply, never = watch => never }
    };
    let servers = |link: &Link| Vec::from_iter((1..10).map(|it| NodeId((link.id().0 + it * 10) % 400)));
    let pulls = rig.links.iter().flat_map(|link| servers(link).into_iter().map(move |it| pull_from(link, it)));
    let ms = air_ms(&rig, pulls).await;
    assert!(ms < 4700, "{ms} ms for 2,300 of payload");
}

#[tokio::test(start_paused = true)]
async fn control_from_a_box_of_each_segment_fits_the_queue() {
    let rig = Rig::on(Network::with_rate(Grid::uniform(80, 2), 1, 20_000_000));
    rig.links.iter().for_each(Link::note_peers_are_upgraded);
    sleep_ms(4000).await;
    let (far, drops) =
        (Vec::from_iter((2..160).step_by(2).map(NodeId)), || rig.network.traffic(SegmentId(0)).queue_drops);
    let before = drops();
    join_all(far.iter().map(|it| rig.links[usize::from(it.0)].call(NodeId(1), DIGEST, Class::Control, noise(5000))))
        .await;
    assert_eq!(drops(), before, "requests");
    sleep_ms(1000).await;
    join_all(far.iter().map(|&it| rig.links[1].call(it, PULL, Class::Control, pull(5000)))).await;
    assert_eq!(drops(), before, "replies");
}

#[tokio::test(start_paused = true)]
async fn boxes_that_disagree_on_what_may_come_unasked_still_understand_each_other() {
    let rig = Rig::on(Network::with_rate(Grid::uniform(20, 2), 1, BITS_PER_SECOND));
    rig.links[1].note_peers_are_upgraded();
    sleep_ms(4000).await;
    for (len, (from, to)) in [2000, 5000, 50_000].into_iter().flat_map(|len| [(len, (1, 3)), (len, (3, 1))]) {
        let (reply, ms) = timed(rig.links[from].call(NodeId(to), ECHO, Class::Control, noise(len))).await;
        assert!(reply == Ok(noise(len)) && ms < 100 + len as u128 / 100, "{len} bytes to {to} took {ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_is_only_on_its_way_is_not_sent_again() {
    let rig = Rig::new(2, 2).await;
    rig.network.set_round_trip_between_segments(Duration::from_millis(120));
    rig.links[3].serve(OWN, async |_, _| sleep_ms(70).map(|()| noise(1400)).await);
    for (from, to) in [(1, 3), (3, 1)] {
        rig.links[from].call(NodeId(to), ECHO, Class::Control, noise(1)).await.unwrap();
    }
    sleep_ms(1000).await;
    rig.links[1].call(NodeId(3), OWN, Class::Output, noise(1)).await.unwrap();
    sleep_ms(1000).await;
    assert!(rig.airtime().output < 2000, "{}", rig.airtime().output);
}
