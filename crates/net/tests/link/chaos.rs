//! Random calls under random faults. `XORCAST_SEEDS=10000` runs more.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::Rng;
use xorcast_net::{CallError, Class};

use super::*;

const BOXES: u16 = 8;

/// Returns a fingerprint of the history.
async fn run(seed: u64) -> u64 {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut rig = Rig::on(Network::new(Grid::uniform(2, BOXES / 2), seed));
    rig.network.set_conditions(Conditions {
        loss: random.random_range(0.0..0.1),
        duplication: random.random_range(0.0..0.1),
        corruption: random.random_range(0.0..0.02),
        delay: Duration::from_millis(random.random_range(0..10)),
        jitter: Duration::from_millis(random.random_range(0..20)),
    });
    let (runs, repeats) = (Arc::new(Mutex::new(BTreeSet::new())), Arc::new(Mutex::new(0)));
    let serve = |link: &Link| {
        let (runs, repeats, me) = (runs.clone(), repeats.clone(), link.id());
        link.serve(OWN, move |_, request| {
            *repeats.lock() += u32::from(!runs.lock().insert((me, request.len())));
            async move {
                sleep_ms(request.len() as u64 % 7 * 50).await;
                request
            }
        });
    };
    rig.links.iter().for_each(serve);

    let mut calls = Vec::new();
    for step in 0..100 {
        let node = NodeId(random.random_range(0..BOXES));
        match random.random_range(0..20) {
            0 => {
                rig.restart(node.0);
                serve(&rig.links[usize::from(node.0)]);
            }
            1 => rig.network.cut(node),
            2 => rig.network.pause(node),
            3 => rig.network.set_multicast_blocked(SegmentId(0), random.random()),
            4 => rig.network.partition(&nodes(0..node.0)),
            5..=7 => {
                rig.network.partition(&[]);
                rig.network.heal(node);
                rig.network.resume(node);
            }
            _ => {
                // Its length is the request's name.
                let request = noise(step + 100 * (random.random_range(0..1000) >> random.random_range(0..10)));
                let peers: Vec<_> = nodes(0..BOXES).into_iter().filter(|_| random.random_ratio(1, 3)).collect();
                let replies =
                    rig.links[usize::from(node.0)].multicall(&peers, OWN, Class::ALL[step % 2], request.clone());
                let patience = Duration::from_millis(if step % 5 == 0 { random.random_range(0..100) } else { 60_000 });
                calls.push(tokio::spawn(async move {
                    let check = |(_, reply): (_, Result<Bytes, _>)| match reply {
                        Ok(reply) => assert!(reply == request),
                        Err(error) => assert!(matches!(error, CallError::Unreachable | CallError::Closed)),
                    };
                    let outcome = tokio::time::timeout(patience, replies.map(check).count()).await;
                    assert!(step % 5 == 0 || outcome == Ok(peers.len()), "a call hung");
                }));
            }
        }
        sleep_ms(random.random_range(0..60)).await;
    }

    rig.network.partition(&[]);
    for node in nodes(0..BOXES) {
        rig.network.heal(node);
        rig.network.resume(node);
    }
    join_all(calls).await.into_iter().for_each(Result::unwrap);
    sleep_ms(2500).await;
    for link in &rig.links {
        assert_eq!(link.health().borrow().down, BTreeSet::new());
        let replies: Vec<_> = link.multicall(&nodes(0..BOXES), ECHO, Class::Plain, noise(4000)).collect().await;
        assert!(replies.iter().all(|(_, reply)| *reply == Ok(noise(4000))));
    }
    assert_eq!(*repeats.lock(), 0, "a handler ran twice");
    rig.airtime().total()
}

fn simulate(seed: u64) -> u64 {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| runtime.block_on(run(seed))));
    outcome.unwrap_or_else(|_| panic!("seed {seed} failed"))
}

#[test]
fn replies_are_right_handlers_run_once_and_the_grid_recovers() {
    let seeds = std::env::var("XORCAST_SEEDS").map_or(300, |count| count.parse().unwrap());
    (0..seeds).for_each(|seed| _ = simulate(seed));
}

#[test]
fn a_seed_replays_its_history() {
    assert!((0..10).all(|seed| simulate(seed) == simulate(seed)));
}
