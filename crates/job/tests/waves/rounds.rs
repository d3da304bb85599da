//! Jobs that build on rounds over an input that grows.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::*;
use xorcast_net::sim::Conditions;

use crate::cluster::*;
use crate::open::*;

#[tokio::test(start_paused = true)]
async fn the_job_moves_only_the_last_files_and_none_of_them_within_a_cell() {
    for always_overhears in [false, true] {
        let mut open = Open { always_overhears, ..Open::start(SETUP, "group").await };
        open.fill().await;
        let (stats, last_files_bytes) = (open.job().await, 16 * ROWS_PER_FILE as u64 * 12);
        assert_eq!(counted(&stats, "reused"), 3 * last_files_bytes, "{stats:#?}");
        assert!(counted(&stats, "cross_segment") < last_files_bytes * 6 / 10, "{stats:#?}");
        assert_eq!(
            ["rebuilt", "shuffle_sent", "pulled_in_cell"].map(|name| counted(&stats, name)),
            [0; 3],
            "{stats:#?}"
        );
        let [rounds, delivered, sent, saved] =
            ["rounds", "rounds_delivered", "rounds_sent", "xor_saved"].map(|name| counted(&stats, name));
        assert!(rounds == 3 && saved == delivered - sent && saved > delivered / 4, "{stats:#?}");
        assert_eq!(delivered < last_files_bytes, always_overhears, "{stats:#?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_file_costs_only_the_results_that_it_changes() {
    let mut open = Open::start(SETUP, "group").await;
    open.fill().await;
    open.job().await;
    open.deliver([5], 2).await;
    let stats = open.job().await;
    assert!(
        (1..=2).contains(&counted(&stats, "results_reduced")) && counted(&stats, "results_reused") > 100,
        "{stats:#?}"
    );
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_stage_is_right_after_rounds_even_with_no_memory_to_keep_rows() {
    for verb in ["group", "combine", "filter", "rekey", "sort"] {
        for budget_bytes in [usize::MAX, 400 << 10, 0] {
            let mut open = Open::start(Setup { budget_bytes, ..SETUP }, verb).await;
            open.fill().await;
            assert_eq!(counted(&open.job().await, "reused") > 0, verb != "sort", "{verb}");
            open.deliver([3], 800).await;
            open.job().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_withdrawn_file_costs_only_its_layer() {
    let mut open = Open::start(SETUP, "group").await;
    open.fill().await;
    open.job().await;
    open.cluster.objects.remove(0);
    open.cluster.rows.drain(..ROWS_PER_FILE);
    assert_eq!(counted(&open.job().await, "reused"), 7 * 8 * ROWS_PER_FILE as u64 * 12);
}

#[tokio::test(start_paused = true)]
async fn a_job_without_rounds_leaves_shares_for_its_revision() {
    let mut open = Open::start(SETUP, "group").await;
    assert_eq!(counted(&open.job().await, "reused"), 0);
    open.deliver([5], 2).await;
    let stats = open.job().await;
    assert!(
        counted(&stats, "reused") == 16 * ROWS_PER_FILE as u64 * 12 && counted(&stats, "results_reduced") <= 2,
        "{stats:#?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_backlog_after_a_small_first_job_is_dealt_to_all_boxes() {
    let mut open = Open::start(Setup { rows_per_box: 10, budget_bytes: 4 << 20, ..SETUP }, "group").await;
    assert_eq!(counted(&open.job().await, "tasks"), 2);
    for _ in 0..8 {
        open.deliver(0..16, 800).await;
    }
    assert_eq!(counted(&open.job().await, "tasks"), 16);
    open.deliver([5], 2).await;
    assert!(counted(&open.job().await, "results_reduced") <= 2, "the new shares stay");
}

#[tokio::test(start_paused = true)]
async fn the_answers_that_owners_keep_are_in_the_budget_and_give_way() {
    let mut open = Open::start(Setup { budget_bytes: 64 << 20, ..SETUP }, "filter").await;
    let used = |open: &Open| open.cluster.boxes.iter().map(|it| it.budget.used_bytes()).sum::<usize>();
    let mut levels = Vec::new();
    for _ in 0..3 {
        open.job().await;
        sleep(Duration::from_secs(1)).await;
        levels.push(used(&open));
        open.rows_per_file = 400;
        open.deliver([5], 800).await;
    }
    // A revision's rows are a 160th of all, and its answers a good part.
    assert!(levels[2] - levels[1] > levels[0] / 20, "{levels:?}");
    open.cluster.boxes.iter().for_each(|it| _ = it.budget.reclaim_spares(usize::MAX));
    assert!(used(&open) < levels[0], "{} of {levels:?}", used(&open));
    open.job().await;
}

/// Of rows, on all segments.
fn shuffled_bytes(cluster: &Cluster) -> u64 {
    let by_class = cluster.network.grid().segments().into_iter().map(|it| cluster.network.traffic(it).by_class);
    by_class.map(|it| it.coded + it.plain).sum()
}

#[tokio::test(start_paused = true)]
async fn to_leave_out_a_sixth_of_the_input_and_to_take_it_back_moves_few_rows_again() {
    for is_dark in [false, true] {
        let mut open = Open::start(Setup { segments: 6, keys_per_segment: 400, ..WIDE }, "group").await;
        let before = shuffled_bytes(&open.cluster);
        open.job().await;
        let (first, all) = (shuffled_bytes(&open.cluster), (open.cluster.objects.clone(), open.cluster.rows.clone()));
        open.cluster.objects.truncate(30);
        open.cluster.rows.truncate(30 * WIDE.rows_per_box);
        (30..36).filter(|_| is_dark).for_each(|node| open.cluster.network.pause(NodeId(node)));
        open.job().await;
        let second = shuffled_bytes(&open.cluster);
        (30..36).filter(|_| is_dark).for_each(|node| open.cluster.network.resume(NodeId(node)));
        sleep(Duration::from_secs(3)).await;
        (open.cluster.objects, open.cluster.rows) = all;
        assert_eq!(counted(&open.job().await, "results_reduced"), 0);
        let again = [second - first, shuffled_bytes(&open.cluster) - second];
        assert!(again.iter().all(|bytes| bytes * 4 < first - before), "{again:?} of {}", first - before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_that_is_lost_with_its_whole_segment_costs_no_round() {
    let mut open = Open::wide().await;
    open.round().await;
    sleep(Duration::from_secs(1)).await;
    (0..6).for_each(|node| open.cluster.kill(node));
    let files = std::mem::take(&mut open.cluster.objects).into_iter().enumerate();
    let mut rows = std::mem::take(&mut open.cluster.rows).into_iter();
    for (place, object) in files {
        let rows = Vec::from_iter(rows.by_ref().take(if place < 30 { WIDE.rows_per_box } else { open.rows_per_file }));
        if place % 30 >= 6 {
            open.cluster.objects.push(object);
            open.cluster.rows.extend(rows);
        }
    }
    let spec = open.spec();
    let stats = open.cluster.check(20, "group", spec).await;
    assert_eq!(
        ["reused", "shuffle_sent"].map(|name| counted(&stats, name)),
        [open.cluster.rows.len() as u64 * 12, 0],
        "{stats:#?}"
    );
}

#[tokio::test(start_paused = true)]
async fn an_object_that_is_listed_twice_counts_twice() {
    let mut open = Open::start(SETUP, "group").await;
    open.fill().await;
    open.cluster.objects.push(open.cluster.objects[0].clone());
    open.cluster.rows.extend_from_within(..ROWS_PER_FILE);
    open.job().await;
}

#[tokio::test(start_paused = true)]
async fn another_query_under_the_same_name_starts_afresh() {
    let mut open = Open::start(SETUP, "group").await;
    open.fill().await;
    open.verb = "filter";
    assert_eq!(counted(&open.job().await, "reused"), 0);
}

#[tokio::test(start_paused = true)]
async fn an_error_is_the_jobs_and_not_the_rounds() {
    let mut open = Open::start(SETUP, "fail").await;
    open.fill().await;
    let spec = open.spec();
    let failed = open.cluster.boxes[0].worker.coordinate(spec).await;
    assert_eq!(failed.unwrap_err(), JobError::Query("the sum does not fit".to_owned()));
}

#[tokio::test(start_paused = true)]
async fn owners_that_die_or_pause_at_the_close_hold_nothing_up() {
    for delay_ms in [0, 2, 5, 10, 20] {
        let mut open = Open::start(SETUP, "group").await;
        open.fill().await;
        let (spec, cluster) = (open.spec(), &open.cluster);
        let strike = async {
            sleep(Duration::from_millis(delay_ms)).await;
            [15, 3].into_iter().for_each(|node| cluster.kill(node));
            [14, 7].into_iter().for_each(|node| cluster.network.pause(NodeId(node)));
        };
        let (stats, ()) = tokio::join!(cluster.check(0, "group", spec), strike);
        // Simulated time. The roll call would take 2 s to find them down.
        assert!(stats.seconds["shuffle"] < 1.0, "{delay_ms}: {stats:#?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_box_that_restarts_has_its_rows_rebuilt() {
    let mut open = Open::start(SETUP, "group").await;
    open.fill().await;
    open.cluster.kill(5);
    let disk = open.cluster.boxes[5].disk.clone();
    open.cluster.boxes[5] = Host::start(&open.cluster.network, NodeId(5), &SETUP, disk).await;
    sleep(Duration::from_secs(3)).await;
    assert!(counted(&open.job().await, "rebuilt") > 0);
}

#[tokio::test(start_paused = true)]
async fn rounds_that_are_cut_short_or_lose_boxes_and_packets_leave_the_answer_right() {
    for seed in 0..33 {
        let verb = ["group", "combine", "rekey"][seed as usize % 3];
        let mut open = match seed {
            ..24 => Open::start(SETUP, verb).await,
            _ => Open { rows_per_file: 300, ..Open::start(Setup { s: 3, ..WIDE }, verb).await },
        };
        let (mut rng, mut alive) = (StdRng::seed_from_u64(seed), Vec::from_iter(0..open.cluster.boxes.len()));
        open.cluster.network.set_conditions(Conditions {
            loss: 0.03,
            duplication: 0.02,
            corruption: 0.01,
            ..Default::default()
        });
        for step in 0..6 {
            open.always_overhears = rng.random_bool(0.5);
            let cut_at = Instant::now() + Duration::from_millis(rng.random_range(0..400));
            _ = tokio::time::timeout_at(cut_at, open.try_round()).await;
            if step % 2 == 0 {
                open.cluster.kill(alive.remove(rng.random_range(1..alive.len())) as u16);
            }
            open.deliver(alive.iter().copied().filter(|_| rng.random_bool(0.5)), 800).await;
            if step >= 4 {
                open.job().await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_coordinator_builds_on_the_rounds_of_one_that_is_lost() {
    // In the old one's cell and in another, at once and long after the boxes' leases would have ended.
    for (successor, pause_s) in [(1, 0), (12, 0), (12, 120)] {
        let mut open = Open::start(SETUP, "group").await;
        open.fill().await;
        let (spec, cluster) = (open.spec(), &open.cluster);
        _ = timeout(Duration::from_millis(5), cluster.boxes[0].worker.coordinate(spec.clone())).await;
        cluster.kill(0);
        sleep(Duration::from_secs(pause_s)).await;
        let (stats, round_bytes) = (cluster.check(successor, "group", spec).await, 16 * ROWS_PER_FILE as u64 * 12);
        assert_eq!(counted(&stats, "reused"), 4 * round_bytes, "three rounds' layers and the lost job's: {stats:#?}");
        assert!(
            counted(&stats, "rebuilt") < round_bytes / 2,
            "only the lost box's rows, for {successor} after {pause_s} s: {stats:#?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_stand_in_finds_every_earlier_row_of_the_minutes_that_are_touched() {
    // With all that was overheard, with some of it, and with none.
    for budget_bytes in [usize::MAX, 1200 << 10, 0] {
        let mut open = Open::start(Setup { budget_bytes, rows_per_box: 0, ..SETUP }, "group").await;
        open.deliver_keys(0..16, &minutes(&[0])).await;
        for minute in 1..6 {
            open.round().await;
            open.deliver_keys(0..16, &minutes(&[minute - 1, minute])).await;
            if minute == 1 {
                // A clock that is ahead.
                open.deliver_keys([9], &minutes(&[5])).await;
            }
        }
        [3, 12].into_iter().for_each(|node| open.cluster.kill(node));
        let stats = open.job().await;
        assert!(counted(&stats, "rebuilt") > 0 && counted(&stats, "results_reused") > 0, "{stats:#?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_round_that_loses_owners_leaves_the_job_nothing_to_rebuild() {
    let mut open = Open::start(SETUP, "group").await;
    open.fill().await;
    // In every slot of every share.
    open.deliver(0..16, 50_000).await;
    [3, 12].into_iter().for_each(|node| open.cluster.kill(node));
    open.round().await;
    open.deliver([5], 800).await;
    let stats = open.job().await;
    assert_eq!(["tasks_moved", "rebuilt", "shuffle_sent"].map(|name| counted(&stats, name)), [0; 3], "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn on_a_thin_link_the_last_files_need_no_second_trip_whatever_they_cost_to_decode() {
    for (bits_per_second, is_shuffled) in [(20_000_000, false), (200_000_000, true)] {
        let closes_at = Instant::now() + Duration::from_secs(60);
        let mut open = Open::start(Setup { bits_per_second, ..SETUP }, "filter").await;
        open.closes_at = Some(closes_at);
        open.fill().await;
        open.round().await;
        tokio::time::sleep_until(closes_at).await;
        open.deliver((0..4).flat_map(|_| 0..16), 800).await;
        let stats = open.job().await;
        let in_cell = counted(&stats, "shuffle_sent") + counted(&stats, "pulled_in_cell");
        assert!(counted(&stats, "reused") > 0 && (in_cell > 0) == is_shuffled, "{bits_per_second}: {stats:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn many_files_that_every_box_would_have_to_decode_are_shuffled_in_their_cell() {
    for (deliveries, is_shuffled) in [(1, false), (4, true)] {
        let mut open = Open::start(SETUP, "filter").await;
        open.fill().await;
        open.round().await;
        open.deliver((0..deliveries).flat_map(|_| 0..16), 800).await;
        let stats = open.job().await;
        let in_cell = counted(&stats, "shuffle_sent") + counted(&stats, "pulled_in_cell");
        assert!(counted(&stats, "reused") > 0 && (in_cell > 0) == is_shuffled, "{deliveries}: {stats:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn keys_that_are_dealt_by_a_sample_spare_the_first_round_its_count_and_none_of_the_sample_counts() {
    let mut open = Open { rows_per_file: 300, ..Open::start(WIDE, "group").await };
    let mut spec = open.spec();
    spec.series.iter_mut().for_each(|series| series.is_sample = true);
    open.cluster.boxes[0].worker.round(spec).await.unwrap();
    (open.cluster.objects, open.cluster.rows) = Default::default();
    open.deliver(0..30, 300).await;
    let calls = open.cluster.calls_across();
    open.round().await;
    assert_eq!(BTreeSet::from_iter(calls.lock().iter().copied().filter(|it| (26..59).contains(it))), [26, 30].into());
    assert_eq!(counted(&open.job().await, "reused"), 30 * 300 * 12);
}

#[tokio::test(start_paused = true)]
async fn keys_are_dealt_again_if_a_large_segment_delivers_only_after_the_first_round() {
    let mut open = Open::start(Setup { rows_per_box: 0, ..WIDE }, "group").await;
    let keys_of = |segment: usize| Vec::from_iter((0..60).map(|key| key * 5 + segment as u32));
    for segments in [0..4, 0..5, 0..5] {
        for segment in segments {
            open.rows_per_file = if segment == 4 { 8000 } else { 2000 };
            open.deliver_keys(segment * 6..segment * 6 + 6, &keys_of(segment)).await;
        }
        open.round().await;
    }
    open.deliver_keys(24..30, &keys_of(4)).await;
    let stats = open.job().await;
    assert!(counted(&stats, "cross_segment") < 6 * 8000 * 12 / 10, "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_revision_deals_the_keys_again_if_its_first_job_had_missed_most_segments() {
    let mut open = Open { rows_per_file: 8000, ..Open::start(Setup { rows_per_box: 0, ..WIDE }, "group").await };
    let keys_of = |segment: usize| Vec::from_iter((0..60).map(|key| key * 5 + segment as u32));
    open.cluster.objects.clear();
    open.deliver_keys(0..6, &keys_of(0)).await;
    open.job().await;
    for segment in 1..5 {
        open.deliver_keys(segment * 6..segment * 6 + 6, &keys_of(segment)).await;
    }
    let stats = open.job().await;
    assert!(counted(&stats, "cross_segment") < 6 * 8000 * 12 / 10, "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_job_deals_the_keys_again_after_any_number_of_rounds_if_they_have_missed_most_of_its_input() {
    let mut open = Open::start(Setup { rows_per_box: 0, ..WIDE }, "group").await;
    let keys_of = |segment: u32| Vec::from_iter((0..60).map(|key| key * 5 + segment));
    open.cluster.objects.clear();
    for _ in 0..3 {
        open.deliver_keys(0..6, &keys_of(0)).await;
        open.round().await;
    }
    open.rows_per_file = 20_000;
    open.deliver_keys(6..12, &keys_of(1)).await;
    let stats = open.job().await;
    assert!(counted(&stats, "cross_segment") < 6 * 20_000 * 12 / 10, "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_layer_that_is_too_sparse_for_xor_is_taken_from_what_was_overheard() {
    for (rows_per_file, has_wave) in [(300, false), (400, true)] {
        let mut open = Open { rows_per_file, ..Open::start(SETUP, "group").await };
        open.round().await;
        let first = counted(&open.job().await, "rounds_sent");
        open.deliver(0..16, 800).await;
        open.round().await;
        let stats = open.job().await;
        assert_eq!(counted(&stats, "rounds_sent") > first, has_wave, "{stats:#?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_is_released_only_on_the_segments_that_had_its_input() {
    let mut cluster = Cluster::start(WIDE).await;
    cluster.objects.truncate(WIDE.per_segment.into());
    cluster.rows.truncate(cluster.objects.len() * WIDE.rows_per_box);
    cluster.run("group").await;
    let calls = cluster.calls_across();
    cluster.boxes[0].worker.release(Digest::of(b"group"));
    sleep(Duration::from_secs(1)).await;
    assert_eq!((calls.lock().len(), cluster.boxes[3].worker.stages_kept()), (0, 0));
}
