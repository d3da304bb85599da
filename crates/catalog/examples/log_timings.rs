//! Measures the replicated log on the simulated network: failover, a burst of proposals, and idle airtime.

#[path = "../tests/cluster/harness.rs"]
#[expect(dead_code)]
mod harness;

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use harness::*;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Config, Role};
use xorcast_net::sim::Conditions;

const SEEDS: u64 = 100;

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    for loss in [0.0, 0.1] {
        for gone in [1, 12] {
            let mut times = Vec::new();
            for seed in 0..SEEDS {
                times.push(failover(seed, loss, gone).await);
            }
            times.sort();
            let at = |percent: usize| times[(times.len() - 1) * percent / 100];
            println!("loss {loss}, {gone} voters gone: median {:?}, 90% {:?}, worst {:?}", at(50), at(90), at(100));
        }
        println!("loss {loss}: a restarted voter counts again after at worst {:?}", rejoining(loss).await);
        full_grid(loss).await;
    }
}

fn conditions(loss: f64) -> Conditions {
    Conditions { loss, delay: Duration::from_millis(1), jitter: Duration::from_millis(2), ..Conditions::default() }
}

/// From the leader's crash, pause or isolation to the next commit.
async fn failover(seed: u64, loss: f64, gone: usize) -> Duration {
    let mut cluster = Cluster::up(2, 15, Config::new(12, seed)).await;
    cluster.network.set_conditions(conditions(loss));
    sleep(Duration::from_millis(seed * 7)).await;
    let struck = Instant::now();
    cluster.lose_leader_and(gone - 1, seed);
    cluster.write("second").await.unwrap();
    let elapsed = struck.elapsed();
    cluster.crash(&cluster.nodes());
    elapsed
}

async fn rejoining(loss: f64) -> Duration {
    let mut cluster = Cluster::up(2, 15, Config::new(12, 1)).await;
    cluster.network.set_conditions(conditions(loss));
    let mut worst = Duration::ZERO;
    for (round, node) in (0..).zip(cluster.with_role(Role::Follower)) {
        cluster.crash(&[node]);
        cluster.write(&node.to_string()).await.unwrap();
        sleep(Duration::from_millis(3_000 + 37 * round)).await;
        cluster.start(&[node]);
        let began = Instant::now();
        while !cluster.with_role(Role::Follower).contains(&node) {
            sleep(Duration::from_millis(5)).await;
        }
        worst = worst.max(began.elapsed());
    }
    cluster.crash(&cluster.nodes());
    worst
}

async fn full_grid(loss: f64) {
    let began = Instant::now();
    let mut cluster = Cluster::up(16, 25, Config::new(12, 1)).await;
    println!("loss {loss}, 400 boxes: first commit after {:?}", began.elapsed() - Duration::from_secs(1));
    cluster.network.set_conditions(conditions(loss));
    let leadership = cluster.running[&cluster.leader()].lead().await;
    let began = Instant::now();
    let burst =
        cluster.running.iter().map(|(node, it)| it.propose(create_table(&format!("{node:?}{:200}", "")), within(10)));
    assert!(join_all(burst).await.iter().all(Result::is_ok));
    println!("loss {loss}, 400 boxes: 400 proposals at once took {:?}", began.elapsed());

    let mut witnessing = Vec::new();
    for job in 0..20 {
        let began = Instant::now();
        leadership.have_witnessed(&job.to_string()).await.unwrap();
        witnessing.push(began.elapsed());
        wait(1).await;
    }
    witnessing.sort();
    println!("loss {loss}, 400 boxes: a job is witnessed after {:?}, worst {:?}", witnessing[10], witnessing[19]);

    let segments = cluster.network.grid().segments();
    let airtime = || segments.iter().map(|&segment| cluster.network.traffic(segment).bytes).collect::<Vec<_>>();
    let before = airtime();
    wait(60).await;
    let mut rates: Vec<_> = airtime().iter().zip(before).map(|(after, before)| (after - before) / 60).collect();
    rates.sort();
    let is_kept = leadership.lost().now_or_never().is_none();
    println!(
        "loss {loss}, 400 boxes: idle bytes a second, {} to {} a segment; leader kept: {is_kept}",
        rates[0], rates[15]
    );

    cluster.crash(&cluster.nodes());
    let began = Instant::now();
    cluster.start(&cluster.nodes()[12..]);
    cluster.write("second").await.unwrap();
    println!("loss {loss}, 400 boxes: 388 commit again {:?} after a power cut", began.elapsed());
    cluster.crash(&cluster.nodes());
}
