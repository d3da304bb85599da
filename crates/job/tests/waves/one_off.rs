//! Jobs that build on no earlier work.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use xorcast_job::Phase;
use xorcast_model::*;
use xorcast_net::sim::Conditions;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn coding_gains_about_r_and_rows_stay_on_their_segment() {
    let cluster = Cluster::start(SMALL).await;
    let plain = cluster.run_from(0, "group", Shuffle::Plain).await;
    cluster.boxes[0].worker.release(Digest::of(b"group"));
    sleep(Duration::from_secs(1)).await;
    let coded = cluster.run("group").await;
    assert_eq!(gain(&plain), 1.0);
    assert!(gain(&coded) > 2.9, "{coded:#?}");
    assert_eq!((coded.bytes["repaired"], coded.bytes["pulled_in_cell"]), (0, 0));
    assert!(coded.bytes["cross_segment"] < cluster.rows.len() as u64 * 12 * 6 / 100, "{coded:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_small_task_asks_only_a_few_boxes_of_each_other_cell() {
    let design = Some(Design::Resolvable { r: 4 });
    let cluster = Cluster::start(Setup { segments: 4, per_segment: 16, rows_per_box: 1500, design, ..SMALL }).await;
    let stats = cluster.run("group").await;
    let airtime: u64 = (0..4).map(|segment| cluster.network.traffic(SegmentId(segment)).by_class.plain).sum();
    let per_task_and_box = airtime / stats.counts["tasks"] / (3 * 16);
    assert!(per_task_and_box < 500, "{per_task_and_box} bytes, and asking all takes 1,000");
}

#[tokio::test(start_paused = true)]
async fn a_map_that_drops_most_rows_is_not_repeated_for_xor() {
    let cluster = Cluster::start(SMALL).await;
    let stats = cluster.run("filter").await;
    assert!(stats.bytes["held"] == 0 && stats.bytes["decoded"] == 0 && stats.bytes["pulled_in_cell"] > 0, "{stats:#?}");
    cluster.boxes[0].worker.release(Digest::of(b"filter"));
    sleep(Duration::from_secs(1)).await;
    tokio::join!(cluster.run("filter"), async {
        cluster.reach("filter", Phase::Shuffle).await;
        [3, 12].into_iter().for_each(|node| cluster.kill(node));
    });
}

#[tokio::test(start_paused = true)]
async fn the_work_is_shared_even_if_the_only_box_with_a_batch_to_count_is_not_waited_for() {
    let design = Some(Design::Subsets { r: 10 });
    let cluster = Cluster::start(Setup { segments: 1, per_segment: 10, rows_per_box: 20_000, design, ..SMALL }).await;
    cluster.boxes.iter().for_each(|member| member.cpu.set_simulated_cost(Duration::from_secs(1)));
    let stats = cluster.run("group").await;
    assert!(stats.timeline.iter().any(|event| event.kind == "left_out"), "{stats:#?}");
    assert!(stats.counts["tasks"] >= 9, "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_stage_is_right_with_no_memory_to_spare() {
    let cluster = Cluster::start(Setup { budget_bytes: 0, rows_per_box: 5000, ..SMALL }).await;
    for verb in ["group", "combine", "rekey", "sort"] {
        cluster.run(verb).await;
    }
    let failed = cluster.boxes[0].worker.coordinate(cluster.job("fail", Shuffle::Coded)).await;
    assert_eq!(failed.unwrap_err(), JobError::Query("the sum does not fit".to_owned()));
}

#[tokio::test(start_paused = true)]
async fn a_job_that_fails_for_want_of_disk_says_so() {
    // The disk is needed for the count, for the rest of the map, or for the reduce.
    for budget_bytes in [0, 1 << 20, 1600 << 10] {
        let cluster = Cluster::start(Setup { budget_bytes, can_spill: false, ..SMALL }).await;
        let error = cluster.boxes[0].worker.coordinate(cluster.job("group", Shuffle::Coded)).await.unwrap_err();
        assert!(error.to_string().contains("cannot spill"), "{budget_bytes}: {error}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_input_gives_an_empty_answer() {
    let mut cluster = Cluster::start(Setup { rows_per_box: 1, ..SMALL }).await;
    (cluster.rows, cluster.objects) = Default::default();
    cluster.run("rekey").await;
}

#[tokio::test(start_paused = true)]
async fn lost_packets_are_repaired() {
    let cluster = Cluster::start(SMALL).await;
    cluster.network.set_conditions(Conditions { loss: 0.1, duplication: 0.05, corruption: 0.01, ..Default::default() });
    let stats = cluster.run("group").await;
    assert!(stats.bytes["repaired"] > 0 && stats.counts["streams_rejected"] == 0, "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn wrong_side_information_fails_the_digest_and_is_never_used() {
    let stats = Cluster::start(Setup { odd_box: Some(3), ..SMALL }).await.run("group").await;
    assert!(stats.counts["streams_rejected"] > 0);
}

#[tokio::test(start_paused = true)]
async fn a_box_with_other_zone_rules_takes_no_part() {
    let cluster = Cluster::start(Setup { upgraded_boxes: &[3, 7], ..SMALL }).await;
    assert_eq!(cluster.run("group").await.counts["streams_rejected"], 0);
    // Only the leader has the new rules, and all input is on the other segment.
    let mut cluster = Cluster::start(Setup { upgraded_boxes: &[0], ..SMALL }).await;
    cluster.objects.drain(..8);
    let alone = cluster.boxes[0].worker.coordinate(cluster.job("group", Shuffle::Coded)).await;
    let error = alone.unwrap_err().to_string();
    assert!(error.contains("time-zone rules 2026f, but the leader has 2027a"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn without_multicast_the_job_falls_back_and_says_so() {
    let cluster = Cluster::start(SMALL).await;
    cluster.network.set_multicast_blocked(SegmentId(1), true);
    let stats = cluster.run("group").await;
    assert!(stats.timeline.iter().any(|event| event.kind == "fallback"), "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn all_holders_of_a_batch_and_the_delegate_may_die_or_pause_at_any_moment() {
    for (verb, delay_ms) in
        ["group", "rekey", "sort"].into_iter().flat_map(|verb| [0, 3, 10, 30, 90].map(|ms| (verb, ms)))
    {
        let cluster = Cluster::start(Setup { rows_per_box: 20_000, ..SMALL }).await;
        let strike = async {
            sleep(Duration::from_millis(delay_ms)).await;
            [15, 13].into_iter().for_each(|node| cluster.kill(node));
            [14, 7].into_iter().for_each(|node| cluster.network.pause(NodeId(node)));
        };
        tokio::join!(cluster.run(verb), strike);
    }
}

#[tokio::test(start_paused = true)]
async fn a_task_that_a_quick_restart_has_lost_is_missed_at_once() {
    // Each cell has one task, so there are no peers to call it late by.
    let setup = Setup { rows_per_box: 100, ..SMALL };
    let mut moved = 0;
    for victim in 1..16 {
        let cluster = Cluster::start(setup).await;
        cluster.boxes.iter().for_each(|member| member.cpu.set_simulated_cost(Duration::from_millis(10)));
        let restart = async {
            cluster.reach("group", Phase::Reduce).await;
            cluster.kill(victim);
            let disk = cluster.boxes[usize::from(victim)].disk.clone();
            Host::start(&cluster.network, NodeId(victim), &setup, disk).await
        };
        let (stats, _) = tokio::join!(cluster.run("group"), restart);
        // Simulated time. A task that is merely silent is asked after 2 s.
        assert!(stats.seconds.values().sum::<f64>() < 1.0, "{stats:#?}");
        moved += stats.counts["waves"] - 2;
    }
    assert!(moved > 0, "no reducer was restarted");
}

#[tokio::test(start_paused = true)]
async fn a_whole_cell_may_die() {
    let cluster = Cluster::start(Setup { segments: 3, per_segment: 4, ..SMALL }).await;
    let strike = async {
        cluster.reach("group", Phase::Shuffle).await;
        (4..8).for_each(|node| cluster.kill(node));
    };
    tokio::join!(cluster.run("group"), strike);
}

#[tokio::test(start_paused = true)]
async fn a_box_that_turns_slow_loses_its_work_to_others() {
    let cluster = Cluster::start(SMALL).await;
    let strike = async {
        cluster.reach("group", Phase::Reduce).await;
        cluster.boxes[5].cpu.set_simulated_cost(Duration::from_secs(1000));
    };
    cluster.boxes[5].cpu.set_simulated_cost(Duration::from_millis(5));
    let (stats, ()) = tokio::join!(cluster.run("group"), strike);
    assert!(stats.timeline.iter().any(|event| event.kind == "straggler" && event.nodes == [NodeId(5)]), "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_box_that_is_the_last_holder_of_a_few_batches_is_not_waited_for() {
    for (slow, phase) in [(5, Phase::Map), (5, Phase::Shuffle), (1, Phase::Shuffle), (9, Phase::Shuffle)] {
        let cluster = Cluster::start(Setup { per_segment: 12, rows_per_box: 20_000, ..SMALL }).await;
        [3, 4].into_iter().for_each(|node| cluster.kill(node));
        sleep(Duration::from_secs(2)).await;
        let strike = async {
            cluster.reach("group", phase).await;
            cluster.boxes[slow].cpu.set_simulated_cost(Duration::from_secs(1000));
        };
        let (stats, ()) = tokio::join!(cluster.run("group"), strike);
        // Simulated time, in which only timeouts pass. The one before a whole share is rebuilt is 4 s.
        assert!(stats.seconds.values().sum::<f64>() < 2.0, "{stats:#?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_coordinator_keeps_the_finished_work() {
    let cluster = Cluster::start(SMALL).await;
    tokio::select! {
        _ = cluster.run("group") => panic!("the job ends before its output is stored"),
        () = cluster.reach("group", Phase::Output) => cluster.kill(0),
    }
    let stats = cluster.run_from(9, "group", Shuffle::Coded).await;
    assert!(stats.counts["tasks_adopted"] > stats.counts["tasks"], "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_new_coordinator_keeps_the_finished_work_though_the_input_is_held_otherwise() {
    let mut cluster = Cluster::start(SMALL).await;
    tokio::select! {
        _ = cluster.run("group") => panic!("the job ends before its output is stored"),
        () = cluster.reach("group", Phase::Output) => cluster.kill(0),
    }
    cluster.objects[3].placement.keepers.retain(|it| it.node.0 != 0);
    let stats = cluster.run_from(9, "group", Shuffle::Coded).await;
    assert!(stats.counts["tasks_adopted"] > stats.counts["tasks"], "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn coordinators_that_last_less_than_a_wave_shuffle_nothing_twice() {
    let mut shuffled = Vec::new();
    for term in [120, 5].map(Duration::from_secs) {
        let cluster = Cluster::start(Setup { bits_per_second: 2_000_000, ..SMALL }).await;
        for coordinator in 0..8 {
            if tokio::time::timeout(term, cluster.run_from(coordinator, "group", Shuffle::Plain)).await.is_ok() {
                let sent = cluster.network.traffic(SegmentId(0)).by_class;
                shuffled.push((coordinator, sent.plain + sent.coded));
                break;
            }
        }
    }
    assert!(matches!(shuffled[..], [(0, once), (2.., again)] if again < once * 5 / 4), "{shuffled:?}");
}

#[tokio::test(start_paused = true)]
async fn a_blink_of_a_segment_moves_none_of_its_tasks() {
    let cluster = Cluster::start(Setup { bits_per_second: 5_000_000, ..SMALL }).await;
    let blink = async {
        cluster.reach("group", Phase::Shuffle).await;
        sleep(Duration::from_secs(1)).await;
        cluster.network.set_uplink_loss(SegmentId(1), 1.0);
        while !cluster.boxes[0].link.is_dark(SegmentId(1)) {
            sleep(Duration::from_millis(10)).await;
        }
        sleep(Duration::from_millis(200)).await;
        cluster.network.set_uplink_loss(SegmentId(1), 0.0);
    };
    let (stats, ()) = tokio::join!(cluster.run_from(0, "group", Shuffle::Plain), blink);
    assert!(stats.counts.get("tasks_moved").is_none_or(|&it| it == 0), "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_large_output_stays_off_the_air_until_the_shuffle_is_over() {
    let cluster = Cluster::start(SMALL).await;
    let output_airtime = || cluster.network.traffic(SegmentId(0)).by_class.output;
    let watch = async {
        cluster.reach("sort", Phase::Output).await;
        output_airtime()
    };
    let (_, before) = tokio::join!(cluster.run("sort"), watch);
    assert!(before < output_airtime() / 10, "{before} of {}", output_airtime());
}

#[tokio::test(start_paused = true)]
async fn a_result_that_is_lost_or_stuck_before_it_is_stored_is_reduced_again() {
    let cluster = Cluster::start(SMALL).await;
    let strike = async {
        cluster.reach("sort", Phase::Output).await;
        cluster.kill(3);
        cluster.boxes[12].cpu.set_simulated_cost(Duration::from_secs(1000));
    };
    let (stats, ()) = tokio::join!(cluster.run("sort"), strike);
    let lost = stats.timeline.iter().find(|event| event.kind == "result_lost");
    assert_eq!(lost.map(|event| &event.nodes[..]), Some(&[NodeId(3), NodeId(12)][..]), "{stats:#?}");
}

#[tokio::test(start_paused = true)]
async fn too_many_faults_fail_the_job_and_name_boxes() {
    let cluster = Cluster::start(Setup { s: 1, ..SMALL }).await;
    (8..15).for_each(|node| cluster.kill(node));
    let running =
        timeout(Duration::from_secs(120), cluster.boxes[0].worker.coordinate(cluster.job("group", Shuffle::Coded)));
    let Err(JobError::Unavailable { nodes, .. }) = running.await.expect("the job hangs") else {
        panic!("the job must fail")
    };
    assert!(!nodes.is_empty() && nodes.iter().all(|node| (8..15).contains(&node.0)), "{nodes:?}");
}

#[tokio::test(start_paused = true)]
async fn a_box_that_missed_the_end_frees_the_job_by_itself() {
    let cluster = Cluster::start(SMALL).await;
    cluster.run("group").await;
    cluster.network.cut(NodeId(3));
    cluster.boxes[0].worker.release(Digest::of(b"group"));
    sleep(Duration::from_secs(1)).await;
    let keeping = || cluster.boxes.iter().filter(|member| member.worker.stages_kept() > 0).count();
    assert_eq!(keeping(), 1);
    sleep(Duration::from_secs(40)).await;
    assert_eq!(keeping(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_next_job_evicts_one_whose_end_was_missed() {
    let cluster = Cluster::start(SMALL).await;
    cluster.run("group").await;
    sleep(Duration::from_secs(2)).await;
    cluster.run("combine").await;
    assert!(cluster.boxes.iter().all(|member| member.worker.stages_kept() == 1));
}

#[tokio::test(start_paused = true)]
async fn a_delegate_that_is_up_but_slow_gets_a_stand_in() {
    let cluster = Cluster::start(Setup { rows_per_box: 2_000, ..SMALL }).await;
    cluster.network.intercept(NodeId(15), |_, handler| {
        std::sync::Arc::new(move |from, request| {
            let handler = handler.clone();
            Box::pin(async move {
                sleep(Duration::from_secs(60)).await;
                handler(from, request).await
            })
        })
    });
    timeout(Duration::from_secs(15), cluster.run("group")).await.expect("no job waits for one box");
}

#[tokio::test(start_paused = true)]
async fn the_next_coordinator_goes_on_after_the_last_finished_stage() {
    let cluster = Cluster::start(Setup { bits_per_second: 2_000_000, ..SMALL }).await;
    let (job, heirs) = (cluster.job("rekey", Shuffle::Coded), vec![NodeId(0), NodeId(9)]);
    cluster.boxes[0].worker.coordinate_for(job.clone(), heirs).await.unwrap();
    cluster.network.cut(NodeId(0));
    // This box was not told, as if it had restarted.
    cluster.boxes[10].worker.inherit(job.key, &[NodeId(0), NodeId(9), NodeId(10)]).await;
    assert_eq!(cluster.check(10, "rekey", job).await.counts.get("stages_inherited"), Some(&1));
}

#[tokio::test(start_paused = true)]
async fn no_stage_is_inherited_from_a_plan_for_tables_of_other_sizes() {
    let cluster = Cluster::start(Setup { bits_per_second: 2_000_000, ..SMALL }).await;
    let [first, second] = [1, 2].map(|bytes| {
        let mut job = cluster.job("rekey", Shuffle::Coded);
        job.query.tables.push(xorcast_model::engine::QueryTable { name: "t".into(), definition: String::new(), bytes });
        job
    });
    cluster.boxes[0].worker.coordinate_for(first, vec![NodeId(0), NodeId(10)]).await.unwrap();
    cluster.network.cut(NodeId(0));
    assert_eq!(cluster.check(10, "rekey", second).await.counts.get("stages_inherited"), None);
}
