//! Large results, which stay in their cells until boxes on many segments write the output.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xorcast_job::{JobSpec, Phase};
use xorcast_model::*;

use crate::cluster::*;
use crate::open::*;

/// The results, of 350 kB, would take the coordinator's segment over half a second.
const THIN: Setup = Setup { keys_per_segment: 10_000, rows_per_box: 1500, bits_per_second: 5_000_000, s: 3, ..WIDE };

impl Open {
    async fn thin(verb: &'static str) -> Self {
        Self::thin_at(verb, THIN).await
    }

    async fn thin_at(verb: &'static str, setup: Setup) -> Self {
        let mut open = Self { rows_per_file: 100, ..Self::start(setup, verb).await };
        for _ in 0..2 {
            open.round().await;
            // Most results stand.
            open.deliver(0..30, 20).await;
        }
        open
    }
}

#[tokio::test(start_paused = true)]
async fn large_results_stay_in_their_cells_and_boxes_on_many_segments_write_the_output() {
    let mut open = Open::thin("group").await;
    for _ in 0..2 {
        let stats = open.job().await;
        assert!(counted(&stats, "writers") == 5 && counted(&stats, "results_reduced") <= 20, "{stats:#?}");
    }
    open.cluster.run("combine").await;
    assert_eq!(counted(&Open::thin("rekey").await.job().await, "writers"), 0);
}

#[tokio::test(start_paused = true)]
async fn smaller_results_have_writers_only_for_a_windows_first_output() {
    let mut open = Open::thin_at("group", Setup { bits_per_second: 20_000_000, ..THIN }).await;
    let first = open.spec();
    let (output, stats) = open.cluster.boxes[0].worker.coordinate(first).await.unwrap();
    let revision = JobSpec { earlier_output: output.parts.clone(), ..open.spec() };
    open.cluster.check_output(0, "group", output, &stats).await;
    let later = open.cluster.check(0, "group", revision).await;
    assert!(counted(&stats, "writers") == 5 && counted(&later, "writers") == 0, "{stats:#?} {later:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_new_coordinator_and_new_delegates_find_the_results_in_the_cells() {
    let mut open = Open::thin("group").await;
    sleep(Duration::from_secs(1)).await;
    [0, 5, 11, 17].into_iter().for_each(|node| open.cluster.kill(node));
    // It comes back as its cell's delegate, with nothing.
    let disk = open.cluster.boxes[17].disk.clone();
    open.cluster.boxes[17] = Host::start(&open.cluster.network, NodeId(17), &THIN, disk).await;
    sleep(Duration::from_secs(2)).await;
    let spec = open.spec();
    let stats = open.cluster.check(20, "group", spec).await;
    assert!(counted(&stats, "writers") == 5 && counted(&stats, "results_reduced") <= 20, "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn results_that_a_cell_keeps_losing_come_from_the_ordinary_stage() {
    const FETCH_AND_PULL_BUNDLE: [u8; 2] = [114, 116];
    let mut open = Open::thin("group").await;
    for host in &open.cluster.boxes {
        for service in FETCH_AND_PULL_BUNDLE.map(xorcast_net::Service) {
            host.link.serve(service, |_, _| std::future::ready(bytes::Bytes::new()));
        }
    }
    let spec = open.spec();
    let stats = open.cluster.check(0, "group", spec).await;
    assert!(counted(&stats, "waves") > 0, "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn results_that_a_whole_cell_has_lost_are_reduced_again() {
    let mut open = Open::thin("group").await;
    for node in 6..12 {
        open.cluster.kill(node);
        let disk = open.cluster.boxes[usize::from(node)].disk.clone();
        open.cluster.boxes[usize::from(node)] = Host::start(&open.cluster.network, NodeId(node), &THIN, disk).await;
    }
    sleep(Duration::from_secs(3)).await;
    assert!(counted(&open.job().await, "results_reduced") > 100);
}

#[tokio::test(start_paused = true)]
async fn writers_and_the_holders_of_results_may_fail_while_the_output_is_written() {
    for delay_ms in [0, 30, 200] {
        let mut open = Open::thin("group").await;
        let (spec, cluster) = (open.spec(), &open.cluster);
        let key = spec.key;
        let strike = async {
            while cluster.boxes[0].worker.phase(key) != Some(Phase::Output) {
                sleep(Duration::from_millis(1)).await;
            }
            sleep(Duration::from_millis(delay_ms)).await;
            cluster.kill(11);
            cluster.network.pause(NodeId(23));
        };
        // As the job loop does, if a cell's newest results are lost before its members have them.
        let first = tokio::join!(cluster.boxes[0].worker.coordinate(spec.clone()), strike).0;
        match first {
            Ok((output, stats)) => cluster.check_output(0, "group", output, &stats).await,
            Err(error) => {
                assert!(matches!(error, JobError::Unavailable { .. }), "{error}");
                cluster.check(0, "group", spec).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_that_adds_a_backlog_leaves_the_air_while_it_is_suspended() {
    let mut open = Open::start(SETUP, "group").await;
    open.fill().await;
    open.rows_per_file *= 50;
    open.deliver(8..16, 800).await;
    let (spec, cluster) = (open.spec(), &open.cluster);
    let interrupt = async {
        let sent = || cluster.network.traffic(SegmentId(1)).by_class.plain;
        sleep(Duration::from_millis(100)).await;
        cluster.is_suspended.send_replace(true);
        sleep(Duration::from_millis(50)).await;
        let before = sent();
        sleep(Duration::from_secs(2)).await;
        assert_eq!(sent() - before, 0);
        cluster.is_suspended.send_replace(false);
    };
    let (stats, ()) = tokio::join!(cluster.check(0, "group", spec), interrupt);
    assert!(counted(&stats, "suspensions") == 1 && counted(&stats, "reused") > 0, "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn writers_do_not_wait_until_a_holder_of_results_is_found_down() {
    let mut seconds = Vec::new();
    for paused in [None, Some(NodeId(23))] {
        let mut open = Open::thin_at("group", Setup { bits_per_second: 20_000_000, ..THIN }).await;
        let (spec, cluster) = (open.spec(), &open.cluster);
        let key = spec.key;
        // By then its members have the results too.
        cluster.check(0, "group", JobSpec { key: Digest::of(b"before"), ..spec.clone() }).await;
        let strike = async {
            while cluster.boxes[0].worker.phase(key) != Some(Phase::Output) {
                sleep(Duration::from_millis(1)).await;
            }
            paused.into_iter().for_each(|node| cluster.network.pause(node));
        };
        seconds.push(tokio::join!(cluster.check(0, "group", spec), strike).0.seconds["output"]);
    }
    assert!(seconds[1] < seconds[0] + 0.35, "{seconds:?}");
}

const ORDER: u8 = 26;
const FETCH_BUNDLE: u8 = 114;
const WRITE_PART: u8 = 115;
const PULL_BUNDLE: u8 = 116;
const LAGGING: std::ops::Range<u16> = 18..24;

type Calls = Arc<Mutex<Vec<(u8, NodeId, Instant)>>>;

impl Open {
    /// One segment answers its order a second late. Gives every request that any box gets.
    async fn with_a_lagging_segment() -> (Self, Calls) {
        let (open, calls) =
            (Self::thin_at("group", Setup { bits_per_second: 20_000_000, ..THIN }).await, Calls::default());
        for node in open.cluster.network.grid().nodes() {
            open.cluster.network.intercept(node, |service, handler| {
                let (calls, delay_s) = (calls.clone(), u64::from(service.0 == ORDER && LAGGING.contains(&node.0)));
                Arc::new(move |from, request| {
                    calls.lock().push((service.0, node, Instant::now()));
                    handler(from, request)
                        .then(move |reply| sleep(Duration::from_secs(delay_s)).map(|()| reply))
                        .boxed()
                })
            });
        }
        (open, calls)
    }
}

fn asked(calls: &Calls, service: u8) -> Vec<(NodeId, Instant)> {
    calls.lock().iter().filter(|it| it.0 == service).map(|it| (it.1, it.2)).collect()
}

#[tokio::test(start_paused = true)]
async fn a_lagging_segment_sends_its_results_once_and_has_no_other_part_in_the_output() {
    let (mut open, calls) = Open::with_a_lagging_segment().await;
    let (spec, began) = (open.spec(), Instant::now());
    let (output, stats) = open.cluster.boxes[0].worker.coordinate(spec).await.unwrap();
    let there = |service| asked(&calls, service).iter().filter(|it| LAGGING.contains(&it.0.0)).count();
    assert_eq!([FETCH_BUNDLE, WRITE_PART, PULL_BUNDLE].map(there), [1, 0, 0]);
    let mut keepers = output.parts.iter().flat_map(|it| &it.object.placement.keepers);
    assert!(keepers.all(|it| !LAGGING.contains(&it.node.0)), "{output:?}");
    let pulls_after_it = asked(&calls, PULL_BUNDLE).iter().filter(|it| it.1 >= began + Duration::from_secs(1)).count();
    assert_eq!((pulls_after_it, counted(&stats, "writers")), (4, 4), "the others' results were fetched meanwhile");
    open.cluster.check_output(0, "group", output, &stats).await;
}

/// Among them is the relay of the lagging crew's results.
#[tokio::test(start_paused = true)]
async fn each_writer_and_the_coordinator_may_be_lost_while_the_last_crew_is_awaited() {
    for (victim, is_paused) in itertools::iproduct!([0, 5, 11, 17, 29], [false, true]) {
        for delay_ms in [600, 1020] {
            let (mut open, calls) = Open::with_a_lagging_segment().await;
            let (spec, cluster) = (open.spec(), &open.cluster);
            let mut job = Box::pin(cluster.check(0, "group", spec.clone()));
            assert!(tokio::time::timeout(Duration::from_millis(delay_ms), &mut job).await.is_err());
            assert!(!asked(&calls, WRITE_PART).is_empty(), "the writers are at work");
            if is_paused {
                cluster.network.pause(NodeId(victim))
            } else {
                cluster.kill(victim)
            }
            let stats = match victim {
                0 => {
                    drop(job);
                    cluster.check(6, "group", spec).await
                }
                _ => job.await,
            };
            assert!(counted(&stats, "writers") > 0 && counted(&stats, "waves") == 0, "{victim}: {stats:#?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn writers_that_answer_pings_and_nothing_else_are_replaced() {
    for stuck in [&[11][..], &[5, 11, 17, 23, 29]] {
        let mut open = Open::thin_at("group", Setup { bits_per_second: 20_000_000, ..THIN }).await;
        for &node in stuck {
            open.cluster.boxes[node].link.serve(xorcast_net::Service(WRITE_PART), |_, _| std::future::pending());
        }
        let stats = open.job().await;
        assert!(counted(&stats, "writers") > 0 && (stuck.len() > 1 || stats.seconds["output"] < 1.0), "{stats:#?}");
    }
}
