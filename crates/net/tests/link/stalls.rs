//! Waits for a box that answers its pings.

use std::cell::Cell;
use std::future::pending;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::time::{Instant, timeout};
use xorcast_model::{Cpu, NodeId, Work};
use xorcast_net::Class;

use crate::{ECHO, OWN, PULL, Rig, pull, sleep_ms};

/// In whole seconds, when the call from the first box stalls. `None` if it is answered.
async fn stalls_after(rig: &Rig, peer: u16, tries: u32) -> Option<u64> {
    let (began, link) = (Instant::now(), &rig.links[0]);
    let call = link.unless_stalled(tries, link.call(NodeId(peer), OWN, Class::Control, Bytes::new()));
    let outcome = timeout(Duration::from_secs(600), call).await.expect("the wait ends");
    outcome.is_none().then(|| began.elapsed().as_secs())
}

/// The second box passes the call on to the third, whose pool takes a minute.
async fn chain() -> (Rig, Cpu) {
    let (rig, cpu) = (Rig::new(2, 2).await, Cpu::simulated());
    cpu.set_simulated_cost(Duration::from_secs(60));
    let (link, pool) = (rig.links[1].clone(), cpu.clone());
    rig.links[1].serve(OWN, move |_, it| link.call(NodeId(2), OWN, Class::Control, it).map(Result::unwrap));
    rig.links[2].serve(OWN, move |_, request| {
        let pool = pool.clone();
        async move { pool.heavy(|| request).await }
    });
    (rig, cpu)
}

#[tokio::test(start_paused = true)]
async fn a_handler_that_hangs_stalls_its_call_and_each_try_gets_twice_the_time() {
    let rig = Rig::new(2, 2).await;
    rig.links.iter().for_each(|link| link.serve(OWN, |_, _| pending()));
    for peer in [0, 1, 2] {
        assert_eq!([stalls_after(&rig, peer, 0).await, stalls_after(&rig, peer, 2).await], [Some(3), Some(12)]);
    }
}

#[tokio::test(start_paused = true)]
async fn work_that_is_slow_two_boxes_away_does_not_stall_and_a_hung_pool_there_does() {
    let (rig, cpu) = chain().await;
    assert_eq!(stalls_after(&rig, 1, 0).await, None);
    cpu.set_simulated_hang(Some(Work::Heavy));
    assert_eq!(stalls_after(&rig, 1, 0).await, Some(3));
}

#[tokio::test(start_paused = true)]
async fn a_long_transfer_does_not_stall() {
    let rig = Rig::on(xorcast_net::sim::Network::with_rate(xorcast_model::Grid::uniform(2, 2), 1, 5_000_000));
    let (began, link) = (Instant::now(), &rig.links[0]);
    let reply = link.unless_stalled(0, link.call(NodeId(2), PULL, Class::Plain, pull(20 << 20))).await;
    assert!(reply.is_some_and(|it| it.is_ok()) && began.elapsed() > Duration::from_secs(30));
}

#[tokio::test(start_paused = true)]
async fn a_box_that_sees_to_its_own_stalled_wait_is_not_blamed_for_it() {
    let rig = Rig::new(2, 2).await;
    let link = rig.links[1].clone();
    rig.links[2].serve(OWN, |_, _| pending());
    rig.links[1].serve(OWN, move |_, request| {
        let first = link.unless_stalled(2, link.call(NodeId(2), OWN, Class::Control, request.clone()));
        let second = link.call(NodeId(3), ECHO, Class::Control, request);
        first.then(|_| second).map(Result::unwrap)
    });
    assert_eq!(stalls_after(&rig, 1, 0).await, None);
}

#[tokio::test(start_paused = true)]
async fn work_that_has_stalled_may_still_win_but_not_for_ever() {
    let (rig, hedges) = (Rig::new(1, 2).await, Cell::new(0));
    let wait = |ms| rig.links[0].hedging_stall(0, sleep_ms(ms), || hedges.set(hedges.get() + 1));
    assert_eq!([wait(2_000).await, wait(20_000).await, wait(30_000).await], [Some(()), Some(()), None]);
    assert_eq!(hedges.get(), 2);
}
