use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use futures::future::join_all;
use xorcast_net::{CallError, Class, MESSAGE_BYTES_MAX};

use super::*;

/// Serves a handler that takes `ms`. Returns how many runs have started, and something that each run holds.
fn serve_slowly(link: &Link, ms: u64) -> (Arc<AtomicU32>, std::sync::Weak<()>) {
    let (runs, token) = (Arc::new(AtomicU32::new(0)), Arc::new(()));
    let result = (runs.clone(), Arc::downgrade(&token));
    link.serve(OWN, move |_, request| {
        runs.fetch_add(1, Relaxed);
        let token = token.clone();
        async move {
            sleep_ms(ms).await;
            drop(token);
            request
        }
    });
    result
}

#[tokio::test(start_paused = true)]
async fn messages_of_every_size_reach_ourselves_our_segment_and_others() {
    for loss in [0.0, 0.1] {
        let rig = Rig::on(Network::new(Grid::uniform(2, 2), 1));
        rig.lose(loss);
        for len in [1425, 0, 1, 1400, 1426, 1427, 1428, 1429, 1430, 1431, 2860, 100_000, 5_000_000] {
            for (peer, class) in
                [(0, Class::Plain), (1, Class::Control), (1, Class::Plain), (2, Class::Control), (3, Class::Plain)]
            {
                assert!(
                    rig.links[0].call(NodeId(peer), ECHO, class, noise(len)).await == Ok(noise(len)),
                    "{len} to {peer}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_largest_messages_take_turns_in_memory_and_larger_ones_are_refused() {
    let rig = Rig::new(1, 3).await;
    let largest = noise(MESSAGE_BYTES_MAX);
    let calls = rig.links[1..].iter().map(|link| link.call(NodeId(0), DIGEST, Class::Output, largest.clone()));
    assert_eq!(join_all(calls).await, [Ok(digest(&largest)), Ok(digest(&largest))]);
    let call = |service, request| rig.links[0].call(NodeId(1), service, Class::Output, request);
    assert_eq!(call(ECHO, vec![0; MESSAGE_BYTES_MAX + 1].into()).await, Err(CallError::TooLarge));
    assert_eq!(call(PULL, pull(MESSAGE_BYTES_MAX as u32 + 1)).await, Err(CallError::TooLarge));
}

#[tokio::test(start_paused = true)]
async fn a_small_call_is_one_frame_each_way_even_to_a_stranger() {
    let rig = Rig::new(2, 4).await;
    rig.links[2].call(NodeId(7), ECHO, Class::Output, noise(1000)).await.unwrap();
    sleep_ms(10_000).await;
    let overhead = rig.airtime().output - 2000;
    assert!(overhead < 2 * 95, "{overhead}");
}

#[tokio::test(start_paused = true)]
async fn a_handler_runs_once_and_may_take_long() {
    let rig = Rig::new(2, 2).await;
    rig.network.set_conditions(Conditions { loss: 0.1, duplication: 0.3, ..Conditions::default() });
    let (runs, _) = serve_slowly(&rig.links[3], 60_000);
    let replies = join_all((0..50).map(|len| rig.links[0].call(NodeId(3), OWN, Class::Plain, noise(len * 100)))).await;
    assert!(replies.into_iter().enumerate().all(|(len, reply)| reply == Ok(noise(len * 100))));
    assert_eq!(runs.load(Relaxed), 50);
}

#[tokio::test(start_paused = true)]
async fn what_cannot_be_served_says_why() {
    let rig = Rig::new(1, 2).await;
    let call = |peer| rig.links[0].call(NodeId(peer), OWN, Class::Control, noise(1));
    assert_eq!(call(0).await, Err(CallError::NotServed));
    assert_eq!(call(1).await, Err(CallError::NotServed));
    assert_eq!(call(9).await, Err(CallError::Unreachable));
    rig.links[1].serve(OWN, async |_, _| panic!("a planted bug"));
    assert_eq!(call(1).await, Err(CallError::NotServed));
    serve_slowly(&rig.links[1], 60_000);
    let waiting = tokio::spawn(call(1));
    sleep_ms(100).await;
    rig.links[0].shut_down();
    assert_eq!(waiting.await.unwrap(), Err(CallError::Closed));
    assert_eq!((call(0).await, call(1).await), (Err(CallError::Closed), Err(CallError::Closed)));
}

#[tokio::test(start_paused = true)]
async fn a_call_fails_about_a_second_after_its_peer_dies_and_the_next_fails_fast() {
    for peer in [1, 4] {
        let rig = Rig::new(2, 3).await;
        serve_slowly(&rig.links[usize::from(peer)], 60_000);
        let waiting = tokio::spawn(rig.links[2].call(NodeId(peer), OWN, Class::Plain, noise(10)));
        sleep_ms(500).await;
        rig.network.detach(NodeId(peer));
        let (reply, ms) = timed(waiting).await;
        assert!(reply.unwrap() == Err(CallError::Unreachable) && (500..1100).contains(&ms), "{ms}");
        let before = rig.airtime();
        let (reply, ms) = timed(rig.links[2].call(NodeId(peer), ECHO, Class::Plain, noise(1 << 20))).await;
        assert!(reply == Err(CallError::Unreachable) && ms < 250, "{ms}");
        assert!(rig.airtime().since(&before).plain < 1000);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_fails_the_calls_that_it_interrupts_and_no_others() {
    for clock_goes_back in [false, true] {
        let mut rig = Rig::new(2, 2).await;
        serve_slowly(&rig.links[3], 60_000);
        let waiting = tokio::spawn(rig.links[1].call(NodeId(3), OWN, Class::Plain, noise(10)));
        sleep_ms(10).await;
        if clock_goes_back {
            rig.network.set_clocks_back();
        }
        rig.restart(3);
        let (runs, _) = serve_slowly(&rig.links[3], 0);
        sleep_ms(5).await;
        assert_eq!(rig.links[1].call(NodeId(3), ECHO, Class::Plain, noise(9000)).await, Ok(noise(9000)));
        assert_eq!(waiting.await.unwrap(), Err(CallError::Unreachable));
        assert_eq!(runs.load(Relaxed), 0);
        assert_eq!(rig.links[3].call(NodeId(0), ECHO, Class::Plain, noise(10)).await, Ok(noise(10)));
        sleep_ms(2000).await;
        assert!(rig.links.iter().all(|link| link.incarnation(NodeId(3)) == rig.links[3].incarnation(NodeId(3))));
    }
}

#[tokio::test(start_paused = true)]
async fn dropping_a_call_stops_the_sending_and_the_handler() {
    let rig = Rig::new(1, 2).await;
    let give_up = |request| {
        tokio::time::timeout(Duration::from_millis(100), rig.links[0].call(NodeId(1), OWN, Class::Plain, request))
    };
    let (runs, token) = serve_slowly(&rig.links[1], 60_000);
    give_up(noise(10)).await.unwrap_err();
    sleep_ms(10).await;
    assert_eq!((runs.load(Relaxed), token.strong_count()), (1, 1));
    give_up(noise(20 << 20)).await.unwrap_err();
    sleep_ms(5000).await;
    assert!(rig.airtime().plain < 3 << 20 && runs.load(Relaxed) == 1);
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_is_paused_for_a_while_still_gets_its_replies() {
    let rig = Rig::new(1, 3).await;
    serve_slowly(&rig.links[1], 500);
    let calls = [10, 3 << 20].map(|len| tokio::spawn(rig.links[2].call(NodeId(1), OWN, Class::Plain, noise(len))));
    sleep_ms(300).await;
    rig.network.pause(NodeId(2));
    sleep_ms(3000).await;
    rig.network.resume(NodeId(2));
    assert!(join_all(calls).await.into_iter().all(|reply| reply.unwrap().is_ok()));
}

/// The boxes of a segment that all take in large files at once, beside a keeper that is slow.
#[tokio::test(start_paused = true)]
async fn known_issue_requests_that_are_being_served_have_no_limit_in_bytes() {
    let (rig, file) = (Rig::new(1, 13).await, noise(3 << 20));
    let (runs, _) = serve_slowly(&rig.links[0], 3_600_000);
    let puts =
        rig.links[1..].iter().flat_map(|it| [it; 4]).map(|it| it.call(NodeId(0), OWN, Class::Plain, file.clone()));
    tokio::select! {
        _ = join_all(puts) => panic!("no handler ends"),
        () = sleep_ms(60_000) => assert_eq!(runs.load(Relaxed) * 3, 144, "MiB, where 112 may be on their way in"),
    }
}

/// Many readers of one keeper.
#[tokio::test(start_paused = true)]
async fn known_issue_unsent_replies_have_no_limit_in_bytes() {
    let (rig, runs) = (Rig::new(1, 13).await, Arc::new(AtomicU32::new(0)));
    let (counted, part) = (runs.clone(), noise(16 << 20));
    rig.links[0].serve(OWN, move |_, _| {
        counted.fetch_add(1, Relaxed);
        std::future::ready(part.clone())
    });
    let reads = rig.links[1..].iter().flat_map(|it| [it; 4]).map(|it| it.call(NodeId(0), OWN, Class::Output, noise(9)));
    tokio::select! {
        _ = futures::future::select_all(reads) => panic!("no reply is sent so soon"),
        () = sleep_ms(500) => assert_eq!(runs.load(Relaxed) * 16, 768, "MiB"),
    }
}
