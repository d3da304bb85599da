//! Files and receipts reach the log through one box of their segment.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use xorcast_catalog::{Config, Intake, Role, Source, Stamp, Whom};
use xorcast_model::{NodeId, SegmentId};
use xorcast_net::Service;

use crate::collector::*;
use crate::harness::*;
use crate::strikes::Site;

async fn with_table(segments: u16, boxes: u16, s: u16) -> Cluster {
    let cluster = Cluster::with_rate(segments, boxes, Config::new(s, 1), 20_000_000).founded().await;
    cluster.client().propose(create_readings(), within(10)).await.unwrap();
    cluster
}

/// A segment without the leader, last box first.
fn far_segment(cluster: &Cluster) -> Vec<NodeId> {
    let grid = cluster.network.grid();
    let segment = grid.segments().into_iter().rfind(|&it| Some(it) != grid.segment_of(cluster.leader())).unwrap();
    Vec::from_iter(grid.nodes_on(segment)).into_iter().rev().collect()
}

async fn deliver_from(cluster: &Cluster, nodes: &[NodeId], minute: i64) {
    let grid = cluster.network.grid();
    let each = nodes.iter().map(|node| cluster.running[node].propose(deliver(&grid, *node, minute), within(10)));
    join_all(each).await.into_iter().for_each(|outcome| drop(outcome.unwrap()));
}

async fn files_listed(cluster: &Cluster) -> usize {
    cluster.client().files(TABLE.into(), window_of(0), None, 1_000, within(10)).await.unwrap().len()
}

#[tokio::test(start_paused = true)]
async fn a_close_costs_the_leaders_segment_few_bytes_for_each_box_of_the_others() {
    let mut cluster = with_table(8, 12, 3).await;
    let (grid, lead) = (cluster.network.grid(), cluster.running[&cluster.leader()].lead().await);
    let own: SegmentId = grid.segment_of(cluster.leader()).unwrap();
    let far = Vec::from_iter(grid.nodes().filter(|&it| grid.segment_of(it) != Some(own)));
    for minute in 0..14 {
        deliver_from(&cluster, &far, minute).await;
    }
    let (bytes, entry) = (cluster.network.traffic(own).bytes, lead.applied().index);
    let receipts = far.iter().map(|node| cluster.running[node].propose(receipt(*node, 0..15), within(10)));
    assert!(join_all(receipts).await.iter().all(Result::is_ok));
    deliver_from(&cluster, &far, 14).await;
    // A receipt alone has 240 bytes of digests, and there are six other voters.
    let bytes_per_box = (cluster.network.traffic(own).bytes - bytes) / far.len() as u64;
    assert!(bytes_per_box < 600, "{bytes_per_box}");
    assert!(lead.applied().index - entry <= 6 * 7, "{}", lead.applied().index - entry);
    assert!(lead.state(|state| state.input().has_met_receipts(TABLE, window_of(0))));

    cluster.crash(&cluster.nodes());
    cluster.start(&cluster.nodes());
    assert_eq!(cluster.client().windows(TABLE.into(), None, 1, within(30)).await.unwrap()[0].totals.files, 15 * 84);
}

#[tokio::test(start_paused = true)]
async fn a_gatherer_that_dies_or_pauses_costs_a_few_hundred_milliseconds() {
    for is_paused in [false, true] {
        let mut cluster = with_table(3, 6, 1).await;
        let boxes = far_segment(&cluster);
        if is_paused {
            cluster.network.pause(boxes[0])
        } else {
            cluster.crash(&boxes[..1])
        }
        let began = Instant::now();
        deliver_from(&cluster, &boxes[1..], 0).await;
        assert!(began.elapsed() < Duration::from_millis(400), "{:?}", began.elapsed());
        cluster.crash(&boxes[..1]);
        assert_eq!(files_listed(&cluster).await, 5);
    }
}

#[tokio::test(start_paused = true)]
async fn a_receipt_that_waits_at_a_lost_gatherer_follows_its_file_at_once() {
    let cluster = with_table(80, 3, 1).await;
    let (gatherer, node) = (far_segment(&cluster)[0], far_segment(&cluster)[2]);
    deliver_from(&cluster, &[node], 0).await;
    let file = async {
        sleep(Duration::from_millis(50)).await;
        cluster.network.pause(gatherer);
        deliver_from(&cluster, &[node], 1).await;
        Instant::now()
    };
    let (outcome, listed_at) = tokio::join!(cluster.running[&node].propose(receipt(node, 0..2), within(10)), file);
    assert!(outcome.is_ok() && listed_at.elapsed() < Duration::from_millis(300), "{:?}", listed_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_box_whose_neighbours_have_all_straggled_asks_one_gatherer() {
    let cluster = with_table(3, 8, 1).await;
    let (boxes, asked) = (far_segment(&cluster), Arc::new(Mutex::new(BTreeSet::new())));
    let (node, busy) = (boxes[4], &boxes[..3]);
    for &gatherer in busy {
        cluster.network.pause(gatherer);
        cluster.links[&node].straggles(gatherer).await;
        cluster.network.resume(gatherer);
        cluster.network.intercept(gatherer, |service, handler| {
            let asked = asked.clone();
            Arc::new(move |from, request| {
                asked.lock().extend((service == Service(16) && from == node).then_some(gatherer));
                handler(from, request)
            })
        });
    }
    sleep(Duration::from_millis(500)).await;
    deliver_from(&cluster, &[node], 0).await;
    assert_eq!(*asked.lock(), [busy[0]].into());
}

#[tokio::test(start_paused = true)]
async fn a_gatherer_that_other_work_finds_straggling_is_kept_while_it_answers() {
    let cluster = with_table(3, 8, 1).await;
    let (boxes, leader) = (far_segment(&cluster), cluster.leader());
    let (gatherer, node, callers) = (boxes[0], boxes[4], Arc::new(Mutex::new(BTreeSet::new())));
    cluster.network.pause(gatherer);
    cluster.links[&node].straggles(gatherer).await;
    cluster.network.resume(gatherer);
    cluster.network.intercept(leader, |service, handler| {
        let (callers, boxes) = (callers.clone(), boxes.clone());
        Arc::new(move |from, request| {
            let is_held = service == Service(16) && boxes[..5].contains(&from);
            callers.lock().extend(is_held.then_some(from));
            let handler = handler.clone();
            sleep(Duration::from_secs(is_held.into())).then(move |()| handler(from, request)).boxed()
        })
    });
    deliver_from(&cluster, &boxes[..5], 0).await;
    assert_eq!(*callers.lock(), [gatherer].into());
}

#[tokio::test(start_paused = true)]
async fn a_box_that_has_slept_through_an_election_is_told_of_it() {
    let mut cluster = with_table(4, 10, 1).await;
    let (node, old) = (far_segment(&cluster)[3], cluster.leader());
    cluster.network.pause(node);
    wait(1).await;
    cluster.crash(&[old]);
    wait(2).await;
    cluster.network.resume(node);
    let (began, mut leader) = (Instant::now(), cluster.running[&node].leader());
    leader.wait_for(|it| it.is_some_and(|it| it != old)).await.map(drop).unwrap();
    assert!(began.elapsed() < Duration::from_millis(600), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn what_a_slow_gatherer_still_has_does_not_undo_what_followed_its_acknowledgement() {
    let cluster = with_table(3, 6, 1).await;
    let [gatherer, _, node, ..] = far_segment(&cluster)[..] else { unreachable!() };
    cluster.network.intercept(gatherer, |_, handler| {
        Arc::new(move |from, request| {
            let late = sleep(Duration::from_secs(if from == node { 5 } else { 0 })).then({
                let handler = handler.clone();
                move |()| handler(from, request)
            });
            tokio::spawn(late).map(Result::unwrap).boxed()
        })
    });
    let (catalog, lead) = (&cluster.running[&node], cluster.running[&cluster.leader()].lead().await);
    catalog.propose(receipt(node, 0..0), within(2)).await.unwrap();
    let stop = Intake::StopFeeding { whom: Whom::Box(node), by: Stamp::default() };
    catalog.propose(intake(stop), within(2)).await.unwrap();
    let stopped_at = lead.applied().index;
    wait(10).await;
    assert!(lead.applied().index > stopped_at, "the copy did reach the log");
    assert!(!lead.state(|state| state.input().is_feeding(TABLE, &Source::new(node, Source::SPOOL))));
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_the_gatherer_cannot_reach_gets_the_batch_from_the_leader() {
    let cluster = with_table(3, 6, 1).await;
    let (grid, boxes) = (cluster.network.grid(), far_segment(&cluster));
    let [own, leaders] = [boxes[0], cluster.leader()].map(|it| grid.segment_of(it).unwrap());
    let third = grid.segments().into_iter().find(|it| ![own, leaders].contains(it)).unwrap();
    // The third segment's voter is now needed for a majority.
    cluster.network.pause(boxes[5]);
    wait(2).await;
    cluster.network.set_route_loss(own, third, 1.0);
    let began = Instant::now();
    deliver_from(&cluster, &boxes[..5], 0).await;
    assert!(began.elapsed() < Duration::from_millis(400), "{:?}", began.elapsed());
    assert_eq!(files_listed(&cluster).await, 5);
}

#[tokio::test(start_paused = true)]
async fn a_short_receipt_names_just_what_the_whole_one_does() {
    let mut cluster = with_table(2, 3, 1).await;
    let (node, lead) = (far_segment(&cluster)[0], cluster.running[&cluster.leader()].lead().await);
    deliver_from(&cluster, &[node], 0).await;
    cluster.crash(&[node]);
    cluster.start(&[node]);
    deliver_from(&cluster, &[node], 1).await;
    // The box has forgotten the first file, and the receipt leaves it out.
    cluster.running[&node].propose(receipt(node, 1..2), within(10)).await.unwrap();
    let shortfalls = || lead.state(|state| state.input().wholeness(TABLE, window_of(0), true).shortfalls);
    assert_eq!(Vec::from_iter(shortfalls().iter().map(|(_, it)| (it.unnamed_files, it.awaited_files))), [(1, 0)]);
    cluster.running[&node].propose(receipt(node, 0..2), within(10)).await.unwrap();
    assert_eq!(shortfalls(), []);
}

#[tokio::test(start_paused = true)]
async fn a_slow_leader_is_not_called_by_every_box() {
    let cluster = with_table(4, 12, 1).await;
    let (leader, grid, until) = (cluster.leader(), cluster.network.grid(), within(6));
    let lead = cluster.running[&leader].lead().await;
    let (voters, callers) = (lead.voters(), Arc::new(Mutex::new(BTreeSet::new())));
    cluster.network.intercept(leader, |service, handler| {
        let (voters, callers) = (voters.clone(), callers.clone());
        Arc::new(move |from, request| {
            let (handler, is_held) = (handler.clone(), service == Service(16) && !voters.contains(&from));
            callers.lock().extend(is_held.then_some(from));
            sleep_until(if is_held { until } else { Instant::now() }).then(move |()| handler(from, request)).boxed()
        })
    });
    let far = Vec::from_iter(grid.nodes().filter(|&it| grid.segment_of(it) != grid.segment_of(leader)));
    deliver_from(&cluster, &far, 0).await;
    assert!(callers.lock().len() <= 3 * 3, "{:?}", callers.lock());
}

#[tokio::test(start_paused = true)]
async fn steady_reads_and_writes_cost_the_leaders_segment_little_more_than_heartbeats() {
    let cluster = with_table(25, 2, 12).await;
    let own = cluster.network.grid().segment_of(cluster.leader()).unwrap();
    let lead = cluster.running[&cluster.leader()].lead().await;
    let bytes_during = async |work: &dyn Fn(u32) -> LocalBoxFuture<'static, ()>, gap_ms: u32| {
        let before = cluster.network.traffic(own).bytes;
        let turn = |it: u32| sleep(Duration::from_millis((it * gap_ms).into())).then(move |()| work(it));
        tokio::join!(join_all((0..10_000 / gap_ms).map(turn)), wait(10));
        (cluster.network.traffic(own).bytes - before) / 1_000
    };
    let (reader, writer) = (lead.clone(), lead.clone());
    let idle = bytes_during(&|_| async {}.boxed_local(), 1_000).await;
    let read = move |_| {
        let lead = reader.clone();
        async move { lead.confirm().await.unwrap() }.boxed_local()
    };
    let write = move |turn| {
        let lead = writer.clone();
        async move { drop(lead.propose(set(turn, 1)).await.unwrap()) }.boxed_local()
    };
    let (reading, writing) = (bytes_during(&read, 7).await, bytes_during(&write, 210).await);
    assert!(reading < 2 * idle && 2 * writing < 3 * idle, "{idle} {reading} {writing} kB");
}

#[tokio::test(start_paused = true)]
async fn an_election_sets_off_no_survey() {
    // The voters' timers run on from their start, so the strike falls at each point of those.
    for seed in 0..4 {
        let mut cluster = Site { segments: 4, boxes_per_segment: 10, s: 12, has_field_links: true }.up(seed).await;
        sleep(Duration::from_millis(500 * seed)).await;
        let (bystanders, calls) = (cluster.with_role(Role::Client), Arc::new(Mutex::new(0)));
        for &node in &bystanders {
            cluster.network.intercept(node, |service, handler| {
                let calls = calls.clone();
                Arc::new(move |from, request| {
                    *calls.lock() += usize::from(service == Service(16));
                    handler(from, request)
                })
            });
        }
        cluster.crash(&[cluster.leader()]);
        wait(2).await;
        // Each is told who leads, and some are gatherers or take their turn as witnesses.
        assert!(*calls.lock() < 4 * bystanders.len(), "seed {seed}: {} calls", calls.lock());
        cluster.write("second").await.unwrap();
    }
}
