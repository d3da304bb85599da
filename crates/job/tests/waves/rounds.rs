//! Jobs that build on rounds over an input that grows.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, timeout};
use xorcast_job::{JobSpec, Phase, Series};
use xorcast_model::*;
use xorcast_net::sim::Conditions;
use xorcast_vault::Purpose;

use crate::cluster::*;

const ROWS_PER_FILE: usize = 4000;
const SETUP: Setup = Setup { rows_per_box: ROWS_PER_FILE, ..SMALL };

/// A window that is open. Box 0 leads.
struct Open {
    cluster: Cluster,
    verb: &'static str,
    rng: StdRng,
    always_overhears: bool,
    rows_per_file: usize,
    closes_at: Option<Instant>,
}

impl Open {
    async fn start(setup: Setup, verb: &'static str) -> Self {
        Self {
            cluster: Cluster::start(setup).await,
            verb,
            rng: StdRng::seed_from_u64(2),
            always_overhears: false,
            rows_per_file: ROWS_PER_FILE,
            closes_at: None,
        }
    }

    /// A file from each of these boxes, over as many keys.
    async fn deliver(&mut self, origins: impl IntoIterator<Item = usize>, keys: u32) {
        self.deliver_keys(origins, &Vec::from_iter(0..keys)).await;
    }

    async fn deliver_keys(&mut self, origins: impl IntoIterator<Item = usize>, keys: &[u32]) {
        for origin in origins {
            let rows: Vec<_> =
                (0..self.rows_per_file).map(|_| (*keys.choose(&mut self.rng).unwrap(), self.rng.random())).collect();
            let (chunks, purpose) = (xorcast_toy::chunks(&rows), Purpose::Input { window: Window { start_unix_s: 0 } });
            let put = self.cluster.boxes[origin].vault.put_by(chunks, purpose, None, Some(Digest::of(b"topic")), false);
            self.cluster.objects.push(put.await.unwrap());
            self.cluster.rows.extend(rows);
        }
    }

    fn spec(&mut self) -> JobSpec {
        let series = Series {
            name: Digest::of(b"series"),
            topics: [("t".to_owned(), Digest::of(b"topic"))].into(),
            origins: self.cluster.boxes.len(),
            always_overhears: self.always_overhears,
            lasts: Duration::from_secs(900),
            closes_in: self.closes_at.and_then(|at| at.checked_duration_since(Instant::now())),
            ..Default::default()
        };
        let key = Digest::of(&self.rng.random::<[u8; 8]>());
        JobSpec { key, series: Some(series), ..self.cluster.job(self.verb, Shuffle::Coded) }
    }

    /// Of a further schedule.
    fn later_spec(&mut self, verb: &str) -> JobSpec {
        let JobSpec { key, series, .. } = self.spec();
        let series = series.map(|it| Series { name: Digest::of(b"later"), ..it });
        JobSpec { key, series, ..self.cluster.job(verb, Shuffle::Coded) }
    }

    async fn later_round(&mut self, verb: &str) {
        let (spec, worker) = (self.later_spec(verb), self.cluster.boxes[0].worker.in_background());
        worker.round(spec.clone()).await.unwrap();
        worker.release(spec.key);
    }

    async fn later_job(&mut self, verb: &'static str) -> JobStats {
        let spec = self.later_spec(verb);
        self.cluster.check(0, verb, spec).await
    }

    async fn try_round(&mut self) -> Result<(), JobError> {
        let (spec, worker) = (self.spec(), &self.cluster.boxes[0].worker);
        let key = spec.key;
        let outcome = timeout(Duration::from_secs(120), worker.round(spec)).await.expect("the round hangs");
        worker.release(key);
        outcome
    }

    async fn round(&mut self) {
        self.try_round().await.unwrap();
    }

    /// Three rounds, and then one more file from each box.
    async fn fill(&mut self) {
        for _ in 0..3 {
            self.round().await;
            self.deliver(0..self.cluster.boxes.len(), 800).await;
        }
    }

    async fn job(&mut self) -> JobStats {
        let spec = self.spec();
        self.cluster.check(0, self.verb, spec).await
    }
}

/// Keys of these slots.
fn minutes(slots: &[usize]) -> Vec<u32> {
    let slot_of = |key: u32| xxhash_rust::xxh3::xxh3_64(&key.to_le_bytes()) as usize % engine::SLOTS;
    (0..3000).filter(|&key| slots.contains(&slot_of(key))).collect()
}

fn counted(stats: &JobStats, name: &str) -> u64 {
    stats.bytes.get(name).or(stats.counts.get(name)).copied().unwrap_or(0)
}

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
async fn other_queries_reduce_the_kept_rows_and_leave_them_as_they_were() {
    let mut open = Open::start(SETUP, "group").await;
    open.fill().await;
    let files_bytes = 16 * ROWS_PER_FILE as u64 * 12;
    let early = open.cluster.run("combine").await;
    assert_eq!(["reused", "shuffle_sent"].map(|name| counted(&early, name)), [3 * files_bytes, 0], "{early:#?}");
    assert_eq!(counted(&open.job().await, "rebuilt"), 0);
    let late = open.cluster.run("group").await;
    let moved = ["rebuilt", "shuffle_sent", "pulled_in_cell", "cross_segment"].map(|name| counted(&late, name));
    assert_eq!((counted(&late, "reused"), moved), (4 * files_bytes, [0; 4]), "{late:#?}");
    assert_eq!(counted(&open.cluster.run("rekey").await, "reused"), 4 * files_bytes);
    assert_eq!(counted(&open.cluster.run("filter").await, "reused"), 0);

    open.cluster.kill(5);
    open.cluster.network.pause(NodeId(14));
    let struck = open.cluster.run("combine").await;
    assert!(counted(&struck, "tasks_moved") == 2 && counted(&struck, "rebuilt") > 0, "{struck:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_borrower_leaves_out_the_rows_that_it_has_not_pinned() {
    let mut open = Open::start(SETUP, "group").await;
    open.fill().await;
    open.job().await;
    open.cluster.objects.pop();
    open.cluster.rows.truncate(open.cluster.rows.len() - ROWS_PER_FILE);
    assert_eq!(counted(&open.cluster.run("combine").await, "reused"), 7 * 8 * ROWS_PER_FILE as u64 * 12);
}

#[tokio::test(start_paused = true)]
async fn a_later_schedule_gives_up_its_own_rounds_for_a_lender() {
    let mut open = Open::start(SETUP, "group").await;
    let later = |open: &mut Open| open.later_spec("group");
    let (background, mut stages) = (open.cluster.boxes[0].worker.in_background(), Vec::new());
    for _ in 0..2 {
        let spec = later(&mut open);
        background.round(spec.clone()).await.unwrap();
        background.release(spec.key);
        sleep(Duration::from_secs(1)).await;
        open.round().await;
        sleep(Duration::from_secs(1)).await;
        stages.push(open.cluster.boxes[3].worker.stages_kept());
        open.deliver(0..16, 800).await;
    }
    assert_eq!(stages, [2, 1]);
    open.job().await;
    let spec = later(&mut open);
    let stats = open.cluster.check(0, "group", spec).await;
    assert_eq!((counted(&stats, "reused"), counted(&stats, "cross_segment")), (3 * 16 * ROWS_PER_FILE as u64 * 12, 0));
}

#[tokio::test(start_paused = true)]
async fn a_later_schedule_reduces_settled_minutes_in_rounds_and_misses_no_change() {
    for event in ["nothing", "late rows", "late rows in a round", "lost owner", "withdrawal", "other query"] {
        let mut open = Open::start(Setup { rows_per_box: 0, ..SETUP }, "group").await;
        open.rows_per_file = 400;
        for minute in 1..10 {
            open.deliver_keys(0..16, &minutes(&[minute - 1, minute])).await;
            open.round().await;
            open.later_round("combine").await;
        }
        match event {
            "late rows" | "late rows in a round" => open.deliver_keys([4], &minutes(&[2])).await,
            "lost owner" => open.cluster.kill(15),
            "withdrawal" => {
                open.cluster.objects.pop();
                open.cluster.rows.truncate(open.cluster.rows.len() - open.rows_per_file);
            }
            _ => {}
        }
        sleep(Duration::from_secs(3)).await;
        if event != "late rows" {
            open.round().await;
        }
        if event == "lost owner" {
            open.later_round("combine").await;
        }
        open.deliver_keys(0..15, &minutes(&[10])).await;
        if event != "late rows" {
            open.job().await;
        }
        let stats = open.later_job(if event == "other query" { "rekey" } else { "combine" }).await;
        let [reused, reduced] = ["results_reused", "results_reduced"].map(|name| counted(&stats, name));
        let is_afresh = event == "other query";
        assert!(if is_afresh { reused == 0 } else { reused > reduced }, "{event}: {stats:#?}");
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

/// Enough cells, with so few rows for each other, that they import them.
const WIDE: Setup = Setup { segments: 5, per_segment: 6, s: 2, rows_per_box: 2000, keys_per_segment: 60, ..SMALL };

impl Open {
    async fn wide() -> Self {
        let mut open = Self { rows_per_file: 300, ..Self::start(WIDE, "group").await };
        for _ in 0..2 {
            open.round().await;
            open.deliver(0..30, 300).await;
        }
        open
    }
}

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
async fn a_borrower_does_not_wait_for_a_charter_that_its_lender_has_given_up() {
    for delay_ms in [20, 60, 100, 140] {
        let mut open = Open::wide().await;
        open.cluster.network.set_round_trip_between_segments(Duration::from_millis(100));
        open.verb = "filter";
        let (spec, cluster, began) = (open.spec(), &open.cluster, Instant::now());
        let borrow = async {
            sleep(Duration::from_millis(delay_ms)).await;
            cluster.run("combine").await;
        };
        tokio::join!(cluster.boxes[0].worker.round(spec), borrow).0.unwrap();
        assert!(began.elapsed() < Duration::from_secs(10), "{delay_ms}: {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_that_fails_the_lenders_map_does_not_fail_the_borrower() {
    let mut open = Open::start(SETUP, "group").await;
    open.fill().await;
    // The toy's map cannot fail, so each order gets the answer that it would if it did.
    let failed = wire::encode(&(1u8, 1u8, JobError::Query("cannot cast 'x'".to_owned())));
    for node in open.cluster.network.grid().nodes() {
        open.cluster.network.intercept(node, |service, handler| {
            let failed = failed.clone();
            if service.0 == 26 { Arc::new(move |_, _| Box::pin(std::future::ready(failed.clone()))) } else { handler }
        });
    }
    assert_eq!(counted(&open.cluster.run("combine").await, "reused"), 0);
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
