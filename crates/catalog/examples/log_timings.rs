//! Measures the replicated log on the simulated network: failover, a burst of proposals, and idle airtime.
//! An argument of `fast`, `flash` or `thin` runs one part.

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
    let wants = |part: &str| std::env::args().nth(1).is_none_or(|only| only == part);
    for loss in [0.0, 0.1].into_iter().filter(|_| wants("fast")) {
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
    for sync_ms in [(10, 100), (10, 500), (300, 300)].into_iter().filter(|_| wants("flash")) {
        slow_flash(sync_ms).await;
    }
    for (mbps, loss) in [(5, 0.0), (20, 0.35), (2, 0.0), (1, 0.0)].into_iter().filter(|_| wants("thin")) {
        thin_link(mbps, loss).await;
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

fn median_and_worst(mut times: Vec<Duration>) -> String {
    times.sort();
    format!("median {:.2?}, worst {:.2?}", times[times.len() / 2], times[times.len() - 1])
}

/// With 30 ms between segments and 1% loss.
async fn slow_flash((least, most): (u64, u64)) {
    let (mut commits, mut failovers, mut power_cuts) = (Vec::new(), Vec::new(), Vec::new());
    let timed_write = async |cluster: &Cluster, name: &str| {
        let began = Instant::now();
        cluster.client().propose(create_table(name), within(300)).await.unwrap();
        began.elapsed()
    };
    for seed in 0..SEEDS / 2 {
        let mut cluster = Cluster::up(4, 8, Config::new(12, seed)).await;
        cluster.network.set_conditions(conditions(0.01));
        cluster.network.set_round_trip_between_segments(Duration::from_millis(30));
        cluster.set_sync_ms(least, most);
        sleep(Duration::from_millis(5_000 + seed * 7)).await;
        commits.push(timed_write(&cluster, "second").await);
        cluster.crash(&cluster.nodes());
        cluster.start(&cluster.nodes());
        power_cuts.push(timed_write(&cluster, "third").await);
        wait(10).await;
        cluster.lose_leader_and(if seed % 2 == 0 { 0 } else { 11 }, seed);
        failovers.push(timed_write(&cluster, "fourth").await);
        cluster.crash(&cluster.nodes());
    }
    let [commit, failover, power_cut] = [commits, failovers, power_cuts].map(median_and_worst);
    println!("syncs of {least} to {most} ms: commit {commit}; failover {failover}; power cut {power_cut}");
}

async fn thin_link(mbps: u64, loss: f64) {
    let mut cluster = Cluster::with_rate(16, 25, Config::new(12, 1), mbps * 1_000_000).founded().await;
    cluster.network.set_conditions(conditions(loss));
    wait(30).await;
    let leadership = cluster.running[&cluster.leader()].lead().await;
    let began = Instant::now();
    let burst =
        cluster.running.iter().map(|(node, it)| it.propose(create_table(&format!("{node:?}{:100}", "")), within(300)));
    let done = join_all(burst).await.iter().flatten().count();
    let (took, is_kept) = (began.elapsed(), leadership.lost().now_or_never().is_none());
    cluster.crash(&cluster.nodes());
    let began = Instant::now();
    cluster.start(&cluster.nodes());
    let again = cluster.client().propose(create_table("second"), within(300)).await.map(|_| began.elapsed());
    println!(
        "{mbps} Mbit/s, loss {loss}: {done} of 400 proposals in {took:.2?}; leader kept: {is_kept}; power cut {again:.2?}"
    );
    cluster.crash(&cluster.nodes());
}
