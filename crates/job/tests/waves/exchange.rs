//! How the segments of a wide grid take their orders, and exchange their layers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::*;
use xorcast_vault::Purpose;

use crate::cluster::*;
use crate::open::*;

impl Open {
    /// With two rounds, and all its last files but those of these boxes.
    async fn closed(but: &[usize]) -> Self {
        let closes_at = Instant::now() + Duration::from_secs(60);
        let mut open =
            Self { closes_at: Some(closes_at), ..Self::start(Setup { per_segment: 8, s: 4, ..WIDE }, "group").await };
        open.round().await;
        open.deliver(0..40, 300).await;
        open.round().await;
        tokio::time::sleep_until(closes_at).await;
        open.deliver((0..40).filter(|it| !but.contains(it)), 300).await;
        open
    }
}

#[tokio::test(start_paused = true)]
async fn segments_take_in_the_last_files_with_no_coordinator_and_the_job_only_collects() {
    // Without faults, and with the coordinator, delegates and importers lost at once.
    for lost in [&[][..], &[0, 15, 14, 22, 31, 39]] {
        let mut open = Open::closed(&[]).await;
        lost.iter().for_each(|&node| open.cluster.network.pause(NodeId(node)));
        sleep(Duration::from_secs(3)).await;
        let (spec, calls) = (open.spec(), open.cluster.calls_across());
        let stats = open.cluster.check(9, "group", spec).await;
        let pulls = calls.lock().iter().filter(|it| [30, 31, 54].contains(it)).count();
        assert!(pulls == 0 && stats.seconds["shuffle"] < 0.02, "{lost:?}: {pulls} pulls, {stats:#?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_box_that_lags_at_the_close_leaves_the_job_only_its_own_file() {
    let mut open = Open::closed(&[20]).await;
    sleep(Duration::from_secs(3)).await;
    open.deliver_keys([20], &minutes(&[7])).await;
    let stats = open.job().await;
    let [reduced, reused] = ["results_reduced", "results_reused"].map(|name| counted(&stats, name));
    assert!(reduced * 4 < reused, "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_is_late_with_its_last_files_is_neither_polled_nor_pinged() {
    let mut open = Open::closed(&Vec::from_iter(32..40)).await;
    let calls = Arc::new(AtomicUsize::new(0));
    for node in (32..40).map(NodeId) {
        open.cluster.network.intercept(node, |service, handler| {
            let calls = calls.clone();
            Arc::new(move |from, request| {
                calls.fetch_add(usize::from(from.0 < 32 && [8, 30, 31, 54].contains(&service.0)), Relaxed);
                handler(from, request)
            })
        });
    }
    sleep(Duration::from_secs(3)).await;
    open.deliver(32..40, 300).await;
    sleep(Duration::from_secs(1)).await;
    // For each other crew, the question may have come before the count began. Then a neighbour is asked when it has cut.
    assert!(calls.load(Relaxed) <= 2 * 4, "{calls:?}");
    let stats = open.job().await;
    assert!(stats.seconds["shuffle"] < 0.02, "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_delegate_that_a_put_has_done_without_still_overhears_the_file() {
    let mut open = Open::closed(&[18]).await;
    let heard = Arc::new(AtomicBool::new(false));
    open.cluster.network.intercept(NodeId(23), |service, handler| {
        let heard = heard.clone();
        Arc::new(move |from, request| {
            let (handler, heard, is_file) = (handler.clone(), heard.clone(), service.0 == 32);
            Box::pin(sleep(Duration::from_secs(is_file.into())).then(move |()| {
                heard.fetch_or(is_file, Relaxed);
                handler(from, request)
            }))
        })
    });
    let rows = Vec::from_iter((0..ROWS_PER_FILE as u32).map(|it| (it % 300, it.into())));
    let (chunks, purpose) = (xorcast_toy::chunks(&rows), Purpose::Input { window: Window { start_unix_s: 0 } });
    let put = open.cluster.boxes[18].vault.put_by(chunks, purpose, None, Some(Digest::of(b"topic")), true);
    let object = put.await.unwrap();
    assert!(object.placement.keepers.iter().all(|it| it.node != NodeId(23)));
    open.cluster.objects.push(object);
    open.cluster.rows.extend(rows);
    sleep(Duration::from_secs(4)).await;
    assert!(heard.load(Relaxed));
    let stats = open.job().await;
    assert_eq!(["shuffle_sent", "pulled_in_cell"].map(|name| counted(&stats, name)), [0; 2], "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_lagged_in_the_only_round_is_not_left_out_of_the_work_ahead() {
    let closes_at = Instant::now() + Duration::from_secs(60);
    let mut open =
        Open { closes_at: Some(closes_at), ..Open::start(Setup { per_segment: 8, s: 4, ..WIDE }, "group").await };
    for node in (32..40).map(NodeId) {
        open.cluster.network.intercept(node, |service, handler| {
            Arc::new(move |from, request| {
                let (handler, lags) = (handler.clone(), service.0 == 30 && Instant::now() < closes_at);
                Box::pin(sleep(Duration::from_secs(10) * u32::from(lags)).then(move |()| handler(from, request)))
            })
        });
    }
    open.round().await;
    tokio::time::sleep_until(closes_at).await;
    open.deliver(0..40, 300).await;
    sleep(Duration::from_secs(3)).await;
    let (spec, calls) = (open.spec(), open.cluster.calls_across());
    open.cluster.check(9, "group", spec).await;
    assert_eq!(calls.lock().iter().filter(|it| [30, 31, 54].contains(it)).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn only_the_pin_counts_whatever_the_segments_took_for_the_last_files() {
    for event in ["never listed", "listed twice", "a further file", "a box is silent", "a box is late"] {
        let mut open = Open::closed(if event.starts_with("a box") { &[20] } else { &[] }).await;
        sleep(Duration::from_secs(2)).await;
        let last_rows = open.cluster.rows.len() - ROWS_PER_FILE;
        match event {
            "never listed" => {
                open.cluster.objects.pop();
                open.cluster.rows.truncate(last_rows);
            }
            "listed twice" => {
                open.cluster.objects.extend_from_within(open.cluster.objects.len() - 1..);
                open.cluster.rows.extend_from_within(last_rows..);
            }
            "a further file" | "a box is late" => open.deliver([20], 300).await,
            _ => {}
        }
        let stats = open.job().await;
        assert!(stats.seconds["shuffle"] < 0.5, "{event}: {stats:#?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_round_and_a_job_call_each_cell_once_and_cells_call_each_other_once() {
    let mut open = Open::wide().await;
    let calls = open.cluster.calls_across();
    open.round().await;
    open.deliver(0..30, 300).await;
    open.job().await;
    let count = |services: &[u8]| calls.lock().iter().filter(|it| services.contains(it)).count();
    let (cell_updates, share_updates, pulls) = (count(&[26]), count(&[45]), count(&[30, 31, 54]));
    assert_eq!((cell_updates, share_updates, pulls), (2 * 4, 0, 2 * 5 * 4));
}

#[tokio::test(start_paused = true)]
async fn delegates_and_importers_that_die_or_pause_at_the_close_hold_nothing_up() {
    for delay_ms in [0, 2, 4, 6, 9, 14] {
        let mut open = Open::wide().await;
        let (spec, cluster) = (open.spec(), &open.cluster);
        let strike = async {
            sleep(Duration::from_millis(delay_ms)).await;
            [11, 10, 29].into_iter().for_each(|node| cluster.kill(node));
            [5, 17, 16].into_iter().for_each(|node| cluster.network.pause(NodeId(node)));
        };
        let (stats, ()) = tokio::join!(cluster.check(0, "group", spec), strike);
        assert!(stats.seconds["shuffle"] < 1.0 && !stats.seconds.contains_key("map"), "{delay_ms}: {stats:#?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_does_not_get_its_order_holds_up_no_other() {
    let mut open = Open::wide().await;
    let (spec, cluster, began) = (open.spec(), &open.cluster, Instant::now());
    let set_loss =
        |loss| [(0, 3), (3, 0)].map(|(a, b)| cluster.network.set_route_loss(SegmentId(a), SegmentId(b), loss));
    set_loss(1.0);
    let mend = async {
        sleep(Duration::from_secs(5)).await;
        set_loss(0.0);
    };
    // As the job loop does.
    let run = async {
        while cluster.boxes[0].worker.coordinate(spec.clone()).await.is_err() {
            sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::join!(mend, run);
    assert!(began.elapsed() < Duration::from_secs(12), "{:?}", began.elapsed());
    open.job().await;
}

#[tokio::test(start_paused = true)]
async fn a_round_goes_on_when_its_coordinator_drops_it() {
    let mut open = Open::wide().await;
    open.cluster.network.set_round_trip_between_segments(Duration::from_millis(100));
    // The orders have come, and no rows have crossed.
    timeout(Duration::from_millis(80), open.try_round()).await.unwrap_err();
    sleep(Duration::from_secs(5)).await;
    let stats = open.job().await;
    assert_eq!(["results_reduced", "cross_segment"].map(|name| counted(&stats, name)), [0; 2], "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_lags_holds_up_no_others_round_and_its_rows_are_not_lost() {
    for slow_service in [26, 30] {
        let mut open = Open::wide().await;
        let (is_slow, updates) = (Arc::new(AtomicBool::new(true)), Arc::new(AtomicUsize::new(0)));
        for node in (0..30).map(NodeId) {
            open.cluster.network.intercept(node, |service, handler| {
                let (is_slow, updates) = (is_slow.clone(), updates.clone());
                Arc::new(move |from, request| {
                    updates.fetch_add(usize::from(service.0 == 45 && node.0 < 24), Relaxed);
                    let lags = service.0 == slow_service && node.0 >= 24 && is_slow.load(Relaxed);
                    let handler = handler.clone();
                    Box::pin(sleep(Duration::from_secs(30) * u32::from(lags)).then(move |()| handler(from, request)))
                })
            });
        }
        let began = Instant::now();
        open.round().await;
        assert!(began.elapsed() < Duration::from_secs(10), "{slow_service}: {:?}", began.elapsed());
        assert!(updates.load(Relaxed) >= 4, "the other cells have reduced");
        is_slow.store(false, Relaxed);
        sleep(Duration::from_secs(30)).await;
        let stats = open.job().await;
        assert_eq!(counted(&stats, "cross_segment") == 0, slow_service == 30, "{stats:#?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_round_that_waits_for_a_segments_rows_ends_when_the_next_leaves_that_segment_out() {
    let mut open = Open::start(Setup { segments: 3, rows_per_box: 3 * ROWS_PER_FILE, ..SETUP }, "group").await;
    for node in (16..24).map(NodeId) {
        open.cluster.network.intercept(node, |service, handler| match service.0 {
            31 => Arc::new(|_, _| Box::pin(std::future::pending())),
            _ => handler,
        });
    }
    timeout(Duration::from_secs(3), open.try_round()).await.unwrap_err();
    open.cluster.objects.truncate(16);
    open.cluster.rows.truncate(16 * 3 * ROWS_PER_FILE);
    timeout(Duration::from_secs(5), open.round()).await.expect("it waits for the first");
    assert_eq!(counted(&open.job().await, "results_reduced"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_job_that_takes_a_segment_back_in_orders_no_other_until_that_has_cut() {
    let mut open = Open::start(WIDE, "group").await;
    let (objects, rows) = (open.cluster.objects.split_off(24), open.cluster.rows.split_off(24 * WIDE.rows_per_box));
    open.round().await;
    open.job().await;
    open.cluster.objects.extend(objects);
    open.cluster.rows.extend(rows);
    let (back_at, early) = (Instant::now() + Duration::from_secs(20), Arc::new(AtomicUsize::new(0)));
    for node in (0..30).map(NodeId) {
        open.cluster.network.intercept(node, |service, handler| {
            let early = early.clone();
            Arc::new(move |from, request| {
                let is_order = service.0 == 26;
                early.fetch_add(usize::from(is_order && node.0 < 24 && Instant::now() < back_at), Relaxed);
                let (handler, due) = (handler.clone(), if is_order && node.0 >= 24 { back_at } else { Instant::now() });
                Box::pin(tokio::time::sleep_until(due).then(move |()| handler(from, request)))
            })
        });
    }
    open.job().await;
    assert_eq!((early.load(Relaxed), Instant::now() >= back_at), (0, true));
}

#[tokio::test(start_paused = true)]
async fn a_late_segment_takes_in_the_others_layers_while_it_waits_for_its_last_box() {
    let mut open = Open::closed(&Vec::from_iter(32..40)).await;
    sleep(Duration::from_secs(3)).await;
    let calls = open.cluster.calls_across();
    open.deliver(33..40, 300).await;
    sleep(Duration::from_millis(500)).await;
    assert_eq!(calls.lock().iter().filter(|&&it| it == 30).count(), 4);
    open.deliver([32], 300).await;
    sleep(Duration::from_millis(500)).await;
    let stats = open.job().await;
    assert_eq!(calls.lock().iter().filter(|it| [30, 31, 54].contains(it)).count(), 4, "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_new_charter_leaves_the_coordinator_only_three_times() {
    let mut open = Open::start(Setup { segments: 16, per_segment: 4, s: 1, rows_per_box: 200, ..WIDE }, "group").await;
    let recalls = Arc::new(AtomicUsize::new(0));
    open.cluster.network.intercept(NodeId(0), |service, handler| {
        let recalls = recalls.clone();
        Arc::new(move |from, request| {
            recalls.fetch_add(usize::from(service.0 == 28), Relaxed);
            handler(from, request)
        })
    });
    open.round().await;
    assert_eq!(recalls.load(Relaxed), 3);
    open.job().await;
}

#[tokio::test(start_paused = true)]
async fn a_late_round_takes_no_more_calls_between_segments_than_a_prompt_one() {
    let mut open = Open::wide().await;
    open.rows_per_file = 1500;
    open.deliver((0..12).flat_map(|_| 0..30), 300).await;
    let calls = open.cluster.calls_across();
    open.round().await;
    assert_eq!(calls.lock().iter().filter(|it| [30, 31, 54].contains(it)).count(), 5 * 4);
    open.job().await;
}
