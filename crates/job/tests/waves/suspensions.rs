//! Jobs that make way for more urgent ones.

use std::time::Duration;

use futures::future::join;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use xorcast_job::{JobSpec, Phase};
use xorcast_model::{Design, Digest, JobStats, SegmentId, Shuffle, Window};
use xorcast_vault::Purpose;

use crate::cluster::{Cluster, SMALL, Setup};

/// Suspends the job whenever it has shuffled for `turn`. Also gives the number of suspensions that it went on through.
async fn run_in_turns(setup: Setup, verb: &str, turn: Duration) -> (JobStats, u32) {
    let mut cluster = Cluster::start(setup).await;
    cluster.boxes[0].worker = cluster.boxes[0].worker.in_background();
    let mut passed_over = 0;
    let interrupt = async {
        loop {
            cluster.reach(verb, Phase::Shuffle).await;
            sleep(turn).await;
            cluster.is_suspended.send_replace(true);
            sleep(Duration::from_millis(10)).await;
            passed_over += u32::from(cluster.boxes[0].worker.phase(Digest::of(verb.as_bytes())) > Some(Phase::Map));
            sleep(Duration::from_millis(200)).await;
            cluster.is_suspended.send_replace(false);
        }
    };
    let stats = tokio::select! { biased; stats = cluster.run(verb) => stats, () = interrupt => unreachable!() };
    (stats, passed_over)
}

#[tokio::test(start_paused = true)]
async fn waves_that_outlast_the_time_between_suspensions_are_made_smaller() {
    let setup = Setup { segments: 1, rows_per_box: 200_000, ..SMALL };
    let (stats, passed_over) = run_in_turns(setup, "group", Duration::from_millis(30)).await;
    assert!(stats.counts["suspensions"] > 2 && passed_over == 0, "{passed_over}, {stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn results_do_not_cross_the_air_again_after_a_suspension() {
    let cluster = Cluster::start(Setup { segments: 1, keys_per_segment: 2_000, rows_per_box: 200_000, ..SMALL }).await;
    let sent = || cluster.network.traffic(SegmentId(0)).by_class.control;
    let mut resuming = Vec::new();
    let interrupt = async {
        loop {
            let before = sent();
            cluster.reach("group", Phase::Shuffle).await;
            resuming.push(sent() - before);
            sleep(Duration::from_millis(50)).await;
            cluster.is_suspended.send_replace(true);
            sleep(Duration::from_millis(200)).await;
            cluster.is_suspended.send_replace(false);
        }
    };
    tokio::select! { biased; _ = cluster.run("group") => {}, () = interrupt => unreachable!() };
    assert!(resuming.len() > 3 && resuming.iter().all(|&bytes| bytes < resuming[0] * 5 / 4), "{resuming:?}");
}

#[tokio::test(start_paused = true)]
async fn a_job_ends_though_none_of_its_transfers_fits_between_suspensions() {
    for (verb, keys_per_segment) in [("group", 1), ("sort", 400)] {
        let (stats, passed_over) =
            run_in_turns(Setup { keys_per_segment, ..SMALL }, verb, Duration::from_millis(2)).await;
        assert!(stats.counts["suspensions"] > passed_over.into(), "{verb}: {passed_over}, {stats:#?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_that_is_suspended_again_and_again_ends_and_leaves_the_memory_to_others() {
    // What a stage keeps fits an eighth of the first budget, and not of the others.
    for (verb, budget_bytes) in [("rekey", usize::MAX), ("rekey", 1 << 20), ("sort", 1 << 20), ("combine", 1 << 19)] {
        // A stage that combines maps only a third of what a box holds.
        let per_segment = if verb == "combine" { 32 } else { 20 };
        let setup = Setup { segments: 1, per_segment, budget_bytes, rows_per_box: 20_000, ..SMALL };
        let cluster = Cluster::start(setup).await;
        // A box then takes 6 s or more to map its 155 or 171 batches, which is longer than a turn.
        cluster.boxes.iter().for_each(|member| member.cpu.set_simulated_cost(Duration::from_millis(300)));
        let interrupt = async {
            // The first is longer than a lease.
            for pause_s in [30].into_iter().chain(std::iter::repeat(2)) {
                sleep(Duration::from_secs(5)).await;
                cluster.is_suspended.send_replace(true);
                sleep(Duration::from_secs(pause_s)).await;
                if cluster.boxes[0].worker.phase(Digest::of(verb.as_bytes())).is_some() {
                    assert!(cluster.boxes[1..].iter().all(|it| it.budget.used_bytes() <= budget_bytes / 8));
                    assert!(cluster.boxes.iter().all(|it| it.worker.stages_kept() == 0));
                }
                cluster.is_suspended.send_replace(false);
            }
        };
        let stats = tokio::select! { biased; stats = cluster.run(verb) => stats, () = interrupt => unreachable!() };
        assert!(stats.counts["suspensions"] >= 2, "{verb}: {stats:?}");
        cluster.boxes[0].worker.release(Digest::of(verb.as_bytes()));
        sleep(Duration::from_secs(5)).await;
        assert!(cluster.boxes.iter().all(|it| it.worker.jobs_kept().is_empty() && it.budget.used_bytes() == 0));
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_suspension_side_inputs_go_only_to_the_boxes_that_lack_them() {
    let cluster = Cluster::start(Setup { segments: 1, keys_per_segment: 60_000, ..SMALL }).await;
    cluster.boxes.iter().for_each(|member| member.cpu.set_simulated_cost(Duration::from_millis(20)));
    let key = Digest::of(b"rekey");
    let until = async |phase| {
        while cluster.boxes[0].worker.phase(key) != Some(phase) {
            sleep(Duration::from_millis(1)).await;
        }
        cluster.network.traffic(SegmentId(0)).by_class.plain
    };
    let mut sent = Vec::new();
    let interrupt = async {
        until(Phase::Shuffle).await;
        // Nobody has them; everyone has; one member has lost them; the cell's delegate has.
        for forgetful in [None, Some(3), Some(7), None] {
            let before = until(Phase::Map).await;
            sent.push(until(Phase::Shuffle).await - before);
            cluster.is_suspended.send_replace(true);
            sleep(Duration::from_secs(2)).await;
            if let Some(member) = forgetful {
                cluster.boxes[member].worker.forget(key).await;
            }
            cluster.is_suspended.send_replace(false);
        }
        std::future::pending().await
    };
    let stats = tokio::select! { biased; stats = cluster.run("rekey") => stats, () = interrupt => unreachable!() };
    assert_eq!(stats.counts["suspensions"], 4);
    let copies: Vec<_> = sent.iter().map(|&bytes| (2.0 * bytes as f64 / sent[0] as f64).round() as u8).collect();
    assert!(sent[0] > 500_000 && copies == [2, 0, 1, 2], "{sent:?}");
}

#[tokio::test(start_paused = true)]
async fn side_inputs_arrive_though_they_take_longer_than_the_time_between_suspensions() {
    let cluster = Cluster::start(Setup { segments: 1, keys_per_segment: 60_000, ..SMALL }).await;
    cluster.boxes.iter().for_each(|member| member.cpu.set_simulated_cost(Duration::from_millis(20)));
    let phase = || cluster.boxes[0].worker.phase(Digest::of(b"rekey"));
    let until = async |wanted| {
        while phase() != Some(wanted) {
            sleep(Duration::from_millis(1)).await;
        }
    };
    let interrupt = async {
        until(Phase::Shuffle).await;
        until(Phase::Map).await;
        for _ in 0..6 {
            sleep(Duration::from_millis(5)).await;
            cluster.is_suspended.send_replace(true);
            sleep(Duration::from_secs(2)).await;
            cluster.is_suspended.send_replace(false);
        }
        let before = cluster.network.traffic(SegmentId(0)).by_class.plain;
        until(Phase::Shuffle).await;
        cluster.network.traffic(SegmentId(0)).by_class.plain - before
    };
    let (_, sent_again) = tokio::join!(cluster.run("rekey"), interrupt);
    assert!(sent_again < 100_000, "{sent_again}");
}

#[tokio::test(start_paused = true)]
async fn tasks_longer_than_the_time_between_suspensions_end_and_leave_room_for_other_jobs() {
    for budget_bytes in [usize::MAX, 1 << 18] {
        let cluster = Cluster::start(Setup { threads: 2, budget_bytes, rows_per_box: 4_000, ..SMALL }).await;
        let set_cost =
            |heavy| cluster.boxes.iter().for_each(|it| it.cpu.set_simulated_costs(Duration::from_millis(1), heavy));
        let interrupt = async {
            for turn in 0u32.. {
                // The map is quick, and each reduce takes over two turns.
                let key = Digest::of(b"group");
                while cluster.boxes[0].worker.phase(key) != Some(Phase::Shuffle) {
                    sleep(Duration::from_millis(1)).await;
                }
                set_cost(Duration::from_secs(12));
                sleep(Duration::from_secs(5)).await;
                cluster.is_suspended.send_replace(true);
                set_cost(Duration::ZERO);
                let key = Digest::of(&turn.to_le_bytes());
                let urgent =
                    JobSpec { key, is_suspended: watch::channel(false).1, ..cluster.job("combine", Shuffle::Coded) };
                let running = timeout(Duration::from_secs(1), cluster.boxes[0].worker.coordinate(urgent));
                running.await.expect("the urgent job waits for the long tasks").unwrap();
                cluster.boxes[0].worker.release(key);
                cluster.is_suspended.send_replace(false);
            }
        };
        let stats = tokio::select! { biased; stats = cluster.run("group") => stats, () = interrupt => unreachable!() };
        assert!(stats.counts["suspensions"] >= 3 && stats.counts["tasks_adopted"] > 0, "{stats:#?}");
        cluster.boxes[0].worker.release(Digest::of(b"group"));
        sleep(Duration::from_secs(1)).await;
        assert!(cluster.boxes.iter().all(|it| it.worker.jobs_kept().is_empty() && it.budget.used_bytes() == 0));
    }
}

/// Two jobs whose keys have no home, on two segments whose design has changed.
#[tokio::test(start_paused = true)]
async fn frequent_suspensions_on_thin_links_waste_little_air() {
    let (verb, turn) = ("group", Duration::from_secs(9));
    let mut cluster = Cluster::start(Setup { s: 3, rows_per_box: 1, bits_per_second: 10_000_000, ..SMALL }).await;
    let mut rng = StdRng::seed_from_u64(1);
    for (origin, r) in (0..16).flat_map(|origin| [(origin, 2), (origin, 4)]) {
        let rows = Vec::from_iter(
            (0..if r == 2 { 50_000 } else { 10_000 }).map(|_| (rng.random_range(0..20_000), rng.random())),
        );
        let purpose = Purpose::Input { window: Window { start_unix_s: 0 } };
        let put = cluster.boxes[origin].vault.put_by(
            xorcast_toy::chunks(&rows),
            purpose,
            Some(Design::Subsets { r }),
            None,
            false,
        );
        cluster.objects.push(put.await.unwrap());
        cluster.rows.extend(rows);
    }
    cluster.boxes[0].worker = cluster.boxes[0].worker.in_background();
    let sent = || cluster.network.traffic(SegmentId(0)).bytes;
    let before = sent();
    let interrupt = async {
        loop {
            sleep(turn).await;
            cluster.is_suspended.send_replace(true);
            sleep(Duration::from_millis(900)).await;
            cluster.is_suspended.send_replace(false);
        }
    };
    let run = |key: u8| {
        cluster.check(
            0,
            verb,
            JobSpec { key: Digest::of(&[key]), turn_max: Some(turn), ..cluster.job(verb, Shuffle::Coded) },
        )
    };
    tokio::select! { biased; _ = join(run(0), run(1)) => {}, () = interrupt => unreachable!() };
    // Left alone, they take 25 MB.
    assert!(sent() - before < 31_000_000, "{}", sent() - before);
}
