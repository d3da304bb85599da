//! A pool or a service of one box never answers, while its pings do.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use xorcast_model::*;

use crate::cluster::*;
use crate::open::*;

/// Too few on a segment for their times to judge each other.
const NARROW: Setup = Setup { segments: 3, per_segment: 3, s: 1, rows_per_box: 2000, keys_per_segment: 60, ..SMALL };
const ORDER: u8 = 26;
const RECALL: u8 = 28;
const ASK: u8 = 30;
const UPDATE: u8 = 45;
const TIME_MAX: Duration = Duration::from_secs(25);

#[derive(Clone, Copy, Debug)]
pub enum Hang {
    Pool(Work),
    Service(u8),
}

impl Cluster {
    pub fn hang(&self, node: u16, hang: Hang) {
        match hang {
            Hang::Pool(kind) => self.boxes[usize::from(node)].cpu.set_simulated_hang(Some(kind)),
            Hang::Service(hung) => self.network.intercept(NodeId(node), |service, handler| match service.0 == hung {
                true => Arc::new(|_, _| pending().boxed()),
                false => handler,
            }),
        }
    }
}

/// Those with which the job takes too long. Each has a runtime of its own.
fn too_slow(nodes: &[u16], job: impl AsyncFn(u16, Hang) -> bool) -> Vec<(u16, Hang)> {
    let services = [20..21, 26..63, 110..120].into_iter().flatten().map(Hang::Service);
    let hangs = [Work::Brief, Work::Heavy, Work::Planning].map(Hang::Pool).into_iter().chain(services);
    let is_late = |&(node, hang): &(u16, Hang)| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        !runtime.unwrap().block_on(Box::pin(job(node, hang)))
    };
    hangs.flat_map(|hang| nodes.iter().map(move |&node| (node, hang))).filter(is_late).collect()
}

#[test]
fn a_job_after_rounds_ends_whatever_hangs() {
    let late = too_slow(&[6, 7, 8], async |node, hang| {
        let mut open = Open { rows_per_file: 300, ..Open::start(NARROW, "group").await };
        open.round().await;
        open.deliver(0..9, 200).await;
        open.cluster.hang(node, hang);
        timeout(TIME_MAX, open.job()).await.is_ok()
    });
    assert!(late.is_empty(), "{late:?}");
}

#[test]
fn a_job_by_hand_ends_whatever_hangs() {
    for (setup, nodes) in [(NARROW, [6, 8]), (WIDE, [28, 29])] {
        let late = too_slow(&nodes, async |node, hang| {
            let cluster = Cluster::start(setup).await;
            cluster.hang(node, hang);
            timeout(TIME_MAX, cluster.run("group")).await.is_ok()
        });
        assert!(late.is_empty(), "{late:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_ends_beside_the_hung_half_of_a_segment() {
    for node in [4, 5] {
        let mut open = Open { rows_per_file: 300, ..Open::start(Setup { per_segment: 2, ..NARROW }, "group").await };
        open.round().await;
        open.deliver(0..6, 200).await;
        open.cluster.hang(node, Hang::Pool(Work::Brief));
        timeout(TIME_MAX, open.job()).await.unwrap();
    }
}

#[test]
fn a_job_ends_though_the_only_box_of_a_segment_hangs() {
    let late = too_slow(&[3], async |node, hang| {
        let setup = Setup { segments: 5, per_segment: 1, ..NARROW };
        let mut open = Open { rows_per_file: 300, ..Open::start(setup, "group").await };
        open.round().await;
        open.deliver(0..5, 200).await;
        open.cluster.hang(node, hang);
        timeout(2 * TIME_MAX, open.job()).await.is_ok()
    });
    assert!(late.is_empty(), "{late:?}");
}

#[tokio::test(start_paused = true)]
async fn stand_ins_that_lack_the_charter_do_not_wait_for_the_hung_delegate() {
    let mut open = Open { rows_per_file: 300, ..Open::start(NARROW, "group").await };
    open.round().await;
    for node in [6, 7] {
        open.cluster.kill(node);
        let disk = open.cluster.boxes[usize::from(node)].disk.clone();
        open.cluster.boxes[usize::from(node)] = Host::start(&open.cluster.network, NodeId(node), &NARROW, disk).await;
    }
    sleep(Duration::from_secs(40)).await;
    [ORDER, RECALL].into_iter().for_each(|it| open.cluster.hang(8, Hang::Service(it)));
    timeout(TIME_MAX, open.job()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn work_that_is_slow_everywhere_is_done_once() {
    let mut open = Open { rows_per_file: 300, ..Open::start(NARROW, "group").await };
    open.round().await;
    open.deliver(0..9, 200).await;
    let calls = Arc::new([ORDER, UPDATE].map(|service| (service, AtomicUsize::new(0))));
    for (node, host) in (0..).zip(&open.cluster.boxes) {
        host.cpu.set_simulated_costs(Duration::ZERO, Duration::from_secs(40));
        open.cluster.network.intercept(NodeId(node), |service, handler| {
            let calls = calls.clone();
            Arc::new(move |from, request| {
                calls.iter().filter(|it| it.0 == service.0).for_each(|it| _ = it.1.fetch_add(1, Relaxed));
                handler(from, request)
            })
        });
    }
    let spec = open.spec();
    let (output, stats) = open.cluster.boxes[0].worker.coordinate(spec).await.unwrap();
    open.cluster.check_output(0, "group", output, &stats).await;
    assert_eq!(calls.each_ref().map(|it| it.1.load(Relaxed)), [3, 9], "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_restarts_after_its_answer_gets_its_order_again() {
    let (setup, lone) = (Setup { segments: 4, per_segment: 1, ..NARROW }, NodeId(3));
    let mut open = Open { rows_per_file: 300, ..Open::start(setup, "group").await };
    open.round().await;
    open.deliver(0..4, 200).await;
    let answered = Arc::new(Notify::new());
    open.cluster.network.intercept(lone, |service, handler| {
        let answered = answered.clone();
        match service.0 {
            ASK => Arc::new(|_, _| pending().boxed()),
            ORDER => Arc::new(move |from, request| {
                let answered = answered.clone();
                handler(from, request).inspect(move |_| answered.notify_one()).boxed()
            }),
            _ => handler,
        }
    });
    let (spec, cluster) = (open.spec(), &open.cluster);
    let restart = async {
        answered.notified().await;
        sleep(Duration::from_millis(50)).await;
        cluster.kill(lone.0);
        Host::start(&cluster.network, lone, &setup, cluster.boxes[3].disk.clone()).await
    };
    tokio::join!(restart, timeout(TIME_MAX, cluster.check(0, "group", spec))).1.unwrap();
}
