//! Real processes are killed, paused, slowed and cut off.

use std::collections::BTreeSet;

use crate::harness::{SUBMIT, Site, WINDOW, entries, eventually, expect};

/// Ten boxes on slow segments, so that a job lasts long enough to be struck.
fn loaded_cluster() -> Site {
    let site = Site::with_readings(2, 5, 400_000);
    site.ok("cluster up --cluster c --segments 2 --nodes-per-segment 5 -r 2 -s 3 --mbps 10");
    site.ingest_readings();
    site
}

fn leader(site: &Site) -> String {
    let mut leader = None;
    eventually("there is a leader", || {
        leader = site.ok_json("status --cluster c --json")["leader"].as_str().map(str::to_owned);
        leader.is_some()
    });
    leader.unwrap()
}

#[test]
fn a_job_finishes_without_its_leader_and_two_more_boxes() {
    let site = loaded_cluster();
    for (fault, remedy) in
        [("kill", "restart"), ("pause", "resume"), ("slow", "heal"), ("cut", "heal"), ("wipe", "restart")]
    {
        let mut victims = BTreeSet::from([leader(&site)]);
        for neighbour in ["n000", "n001", "n002"] {
            if victims.len() < 3 {
                victims.insert(neighbour.to_owned());
            }
        }
        let victims = Vec::from_iter(victims).join(" ");
        let submit = site.spawn(&format!("{SUBMIT} --job-id {fault} --sql job.sql --output {fault}.csv --timeout 120"));
        let show = format!("job show --cluster c --job-id {fault}");
        eventually("the job is in the log", || site.command(&show).output().unwrap().status.success());
        site.ok(&format!("cluster fault --cluster c {fault} {victims}"));
        expect(submit, 0);
        site.assert_expected(&format!("{fault}.csv"));
        site.ok(&format!("cluster fault --cluster c {remedy} {victims}"));
        // Until each box can store a file again, it still counts among the s faults.
        for victim in victims.split(' ') {
            let ingest = format!(
                "ingest --cluster c --node {victim} --table readings --window 2030-01-01T00:00Z input/n000/00.csv"
            );
            eventually("the box is back", || site.command(&ingest).output().unwrap().status.success());
        }
    }
}

#[test]
fn a_result_outlives_all_but_one_of_its_copies() {
    let site = Site::with_small_table();
    site.ok(&format!("{SUBMIT} --job-id j --sql sum.sql --output first.csv --report report.json"));
    let report = site.json("report.json");
    let copies: Vec<_> = report["output_copies"].as_array().unwrap().iter().map(|it| it.as_str().unwrap()).collect();
    assert!(copies.len() >= 3, "s = 2 needs three copies");
    site.ok(&format!("cluster fault --cluster c wipe {} {}", copies[0], copies[1]));
    assert!(entries(&site.path("c/data").join(copies[0])).is_empty());
    site.ok(&format!("{SUBMIT} --job-id j --sql sum.sql --output second.csv"));
    assert_eq!(site.read("first.csv"), site.read("second.csv"));
}

#[test]
fn with_too_many_faults_commands_end_with_a_reason_and_work_again_later() {
    let site = Site::with_small_table();
    site.ok("cluster fault --cluster c cut n000");
    site.ok("cluster fault --cluster c kill n001");
    site.ok("cluster fault --cluster c pause n002");
    let ingest = |node| site.spawn(&format!("ingest --cluster c --node {node} --table t --window {WINDOW} a.csv"));
    let commands = ["n000", "n001", "n002"].map(ingest);
    let submit = format!("{SUBMIT} --job-id j --sql sum.sql --output out.csv");
    let patient = site.spawn(&submit);
    site.fails(&format!("{submit} --timeout 1"), 5, "may still commit");
    for command in commands.into_iter().chain([patient]) {
        assert!(String::from_utf8_lossy(&expect(command, 4).stderr).contains("n00"));
    }
    assert!(!site.path("out.csv").exists());
    for remedy in ["heal n000", "restart n001", "resume n002"] {
        site.ok(&format!("cluster fault --cluster c {remedy}"));
    }
    site.ok(&submit);
    assert_eq!(site.read("out.csv"), "k,v\nx,4\ny,2\n");
}

#[test]
fn another_cluster_on_the_ports_of_dead_boxes_is_not_taken_for_them() {
    let (site, other) = (Site::with_small_table(), Site::with_small_table());
    site.ok("cluster fault --cluster c kill n000 n001 n002 n003");
    let mut state = site.json("c/cluster.json");
    (0..4).for_each(|index| state["nodes"][index]["api"] = other.node(index)["api"].take());
    site.write("c/cluster.json", &state.to_string());
    site.fails(&format!("ingest --cluster c --node n001 --table t --window {WINDOW} a.csv"), 4, "n001 is not running");
    assert_eq!(site.ok_json("status --cluster c --json")["name"], "n004");
}

#[test]
fn a_job_whose_input_is_away_fails_at_its_deadline_or_is_cancelled_and_can_run_again() {
    let site = Site::with_readings(1, 6, 100_000);
    site.ok("cluster up --cluster c --nodes-per-segment 6 -r 1 -s 0");
    site.ingest_readings();
    // Without its voters the cluster could not even take the job.
    let status = site.ok_json("status --cluster c --json");
    let others = status["boxes"].as_array().unwrap().iter().filter(|it| it["is_voter"] == false);
    let others: Vec<_> = others.map(|it| it["name"].as_str().unwrap()).collect();
    site.ok(&format!("cluster fault --cluster c kill {}", others.join(" ")));
    let submit = format!("{SUBMIT} --job-id j --sql job.sql --output out.csv");
    site.fails(&format!("{submit} --deadline 1"), 4, "boxes: n00");
    site.fails(&format!("{submit} --timeout 2"), 5, "may still commit");
    assert!(site.ok("job cancel --cluster c --job-id j").contains("cancelled"));
    assert!(!site.path("out.csv").exists());
    site.ok(&format!("cluster fault --cluster c restart {}", others.join(" ")));
    site.ok(&format!("{submit} --report report.json"));
    site.assert_expected("out.csv");
    assert_eq!(site.json("report.json")["attempt"], 3);
}

#[test]
fn a_box_works_on_when_its_log_file_cannot_be_written() {
    let site = Site::with_small_table();
    site.ok("cluster fault --cluster c kill n004");
    eventually("the box is missed", || site.ok_json("status --cluster c --json")["boxes"][4]["is_up"] == false);
    let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
    let mut node = site.command("node --config c/grid.toml --name n004").stderr(full).spawn().unwrap();
    let mut has_ended = false;
    eventually("the box is up, or has crashed", || {
        has_ended = node.try_wait().unwrap().is_some();
        has_ended || site.ok_json("status --cluster c --json")["boxes"][4]["is_up"] == true
    });
    has_ended |= node.try_wait().unwrap().is_some();
    _ = node.kill();
    node.wait().unwrap();
    assert!(!has_ended);
}

#[test]
fn a_slow_leader_hands_over() {
    let site = Site::with_small_table();
    let leader = || site.ok_json("status --cluster c --json")["leader"].as_str().map(str::to_owned);
    let slow = leader().unwrap();
    site.ok(&format!("cluster fault --cluster c slow {slow}"));
    eventually("another box leads", || leader().is_some_and(|leader| leader != slow));
    assert!(site.read(&format!("c/logs/{slow}.log")).contains("hands over the lead"));
}
