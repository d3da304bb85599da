//! What earlier programs stored must open whole. See `../fixtures/README.md`.

use std::process::Command;

use chrono::{DateTime, Utc};
use serde_json::Value;

use crate::harness::{SUBMIT, Site, WINDOW, eventually};

const JOBS: [&str; 3] = ["job", "lookup", "sum"];

/// After it was stored, and before any input expires or its rows are too old.
fn wakes_at(name: &str) -> DateTime<Utc> {
    if name == "cluster-0.7.0" { "2027-01-09T20:13:30Z" } else { "2027-01-08T09:00:00Z" }.parse().unwrap()
}

pub fn unpack(name: &str) -> Site {
    let site = Site::new();
    let archive = format!("{}/tests/fixtures/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    assert!(Command::new("tar").args(["-xzf", &archive]).current_dir(site.path("")).status().unwrap().success());
    // Another copy may be running on this machine.
    let address = format!("127.77.{}.{}:", rand::random_range(2..255), rand::random_range(1..255));
    let mut config: toml::Table = site.read("c/grid.toml").replace("127.77.1.1:", &address).parse().unwrap();
    let offset_s = (wakes_at(name) - Utc::now()).num_seconds();
    config["node"].as_table_mut().unwrap().insert("clock_offset_s".into(), offset_s.into());
    site.write("c/grid.toml", &config.to_string());
    site
}

pub fn start_stored_cluster(name: &str) -> Site {
    let site = unpack(name);
    site.ok("cluster up --cluster c");
    site
}

#[track_caller]
fn assert_output(site: &Site, command: &str, job: &str) {
    site.ok(&format!("{command} --output out.csv"));
    assert_eq!(site.read("out.csv"), site.read(&format!("expected/{job}.csv")), "{command}");
}

#[test]
fn a_stored_cluster_has_its_tables_schedules_and_results() {
    let site = start_stored_cluster("cluster-format-1");
    for job in JOBS {
        assert_output(&site, &format!("job fetch --cluster c --job-id {job}"), job);
        assert_output(&site, &format!("{SUBMIT} --job-id {job} --sql {job}.sql"), job);
    }
    assert_output(&site, "schedule result --cluster c --name load", "job");
    site.fails(&format!("{SUBMIT} --job-id job --sql sum.sql --output x"), 3, "job");
    site.write("a.csv", "k,v\nx,?\n");
    site.fails(&format!("ingest --cluster c --node n005 --table t --window {WINDOW} a.csv"), 2, "other content");
    for (listing, fact) in [
        ("table list", "null = '?'"),
        ("table windows --table readings", "15 files  3006 rows"),
        ("table windows --table readings", "1 refused"),
        ("table feeds --table readings", "n000  -\n    2027-01-05T10:15Z  has sent no receipt"),
        ("schedule list", "\"key_column\": \"feeder_id\""),
        ("schedule list", "\"idle\""),
        ("job show --job-id failed", "Cannot cast string"),
        ("audit log", "created table \"readings\""),
    ] {
        let text = site.ok(&format!("{listing} --cluster c"));
        assert!(text.contains(fact), "`{listing}` lacks {fact:?}:\n{text}");
    }
}

/// With r = 2, a dead pair can take the only whole copies of a chunk.
#[test]
fn stored_input_gives_the_same_results_from_whole_chunks_and_from_shards() {
    let site = start_stored_cluster("cluster-format-1");
    for (round, dead) in ["", "n000 n001", "n002 n003", "n004 n005"].into_iter().enumerate() {
        let fault = |action| (!dead.is_empty()).then(|| site.ok(&format!("cluster fault --cluster c {action} {dead}")));
        fault("kill");
        for job in JOBS {
            assert_output(&site, &format!("{SUBMIT} --provisional --job-id {job}-{round} --sql {job}.sql"), job);
        }
        fault("restart");
    }
}

/// A later release may add fields.
pub fn has_all_of(now: &Value, stored: &Value) -> bool {
    match (now, stored) {
        (Value::Object(_), Value::Object(stored)) => stored.iter().all(|(key, value)| has_all_of(&now[key], value)),
        (Value::Array(now), Value::Array(stored)) => {
            now.len() == stored.len() && now.iter().zip(stored).all(|(a, b)| has_all_of(a, b))
        }
        _ => now == stored,
    }
}

#[track_caller]
pub fn assert_jobs_are_as_stored(site: &Site, but_for: &[&str]) {
    for stored in site.json("expected/jobs.json").as_array().unwrap() {
        let id = stored["job_id"].as_str().unwrap();
        let job = site.ok_json(&format!("job show --cluster c --job-id {id}"));
        for (key, value) in stored.as_object().unwrap().iter().filter(|(key, _)| !but_for.contains(&key.as_str())) {
            // A schedule's old output may have moved into a volume by now, which has more keepers.
            let count = |copies: &Value| copies.as_array().unwrap().len();
            let has_moved = key == "output_copies" && job["schedule"].is_string() && count(&job[key]) > count(value);
            assert!(has_moved || has_all_of(&job[key], value), "{id}: {key} was {value}, and is {}", job[key]);
        }
        if stored["state"] != "committed" {
            continue;
        }
        let fetch = format!("job fetch --cluster c --provisional --job-id {id}");
        assert_output(site, &fetch, &stored["position"].to_string());
    }
}

#[test]
fn every_job_of_0_5_0_keeps_its_bytes_and_what_it_was_called() {
    assert_cluster_of_0_5_0_is_whole("cluster-0.5.0");
}

#[test]
fn every_job_under_the_third_rules_keeps_its_bytes_and_what_it_was_called() {
    let site = assert_cluster_of_0_5_0_is_whole("cluster-third-rules");
    site.write("m.sql", "SELECT feeder, sum(kw) AS kw FROM m GROUP BY feeder");
    assert_output(&site, &format!("{SUBMIT} --job-id by-hand-2 --sql m.sql"), "108");
}

fn assert_cluster_of_0_5_0_is_whole(name: &str) -> Site {
    let site = start_stored_cluster(name);
    // The second time, the log has entries of this release too.
    for _ in 0..2 {
        assert_jobs_are_as_stored(&site, &[]);
        site.ok("schedule result --cluster c --name half --output out.csv");
        assert_eq!(site.read("out.csv"), "feeder,kw\nnorth,18000\nsouth,10000\n");
        site.ok("audit verify --cluster c --job-id load@2027-01-05T10:15Z.3");
        site.ok("cluster down --cluster c");
        site.ok("cluster up --cluster c");
    }
    assert_output(&site, &format!("{SUBMIT} --job-id sum-2 --sql sum.sql"), "16");
    site
}

#[test]
fn every_job_of_0_3_0_keeps_its_bytes_and_what_it_was_called() {
    let site = start_stored_cluster("cluster-0.3.0");
    let jobs = site.json("expected/jobs.json");
    // The second time, the log has entries of this release too.
    for _ in 0..2 {
        assert_jobs_are_as_stored(&site, &[]);
        site.ok("schedule result --cluster c --name load --output out.csv --report report.json");
        assert_eq!(site.json("report.json")["job_id"], "load@2027-01-05T11:30Z.2");
        site.ok("audit verify --cluster c --job-id load@2027-01-05T10:15Z.2");
        site.write("brief.sql", "SELECT count(*) FROM brief");
        site.fails(&format!("{SUBMIT} --job-id late --sql brief.sql --output x"), 4, "has expired");
        site.ok("cluster down --cluster c");
        site.ok("cluster up --cluster c");
    }
    assert_output(&site, &format!("{SUBMIT} --job-id sum-3 --sql sum.sql"), &jobs[0]["position"].to_string());
}

#[test]
fn a_window_that_0_3_0_left_provisional_becomes_final_on_an_operators_word() {
    let site = start_stored_cluster("cluster-0.3.0");
    let result = "schedule result --cluster c --name load --window 2027-01-05T10:30Z --output out.csv";
    site.fails(result, 4, "no final result");
    site.ok("table declare-lost --cluster c --table r --all-nodes --window 2027-01-05T10:30Z");
    eventually("the window is final", || site.command(result).output().unwrap().status.success());
    assert_eq!(site.read("out.csv"), "feeder,n,kw\nnorth,900,90000\nsouth,500,50000\n");
}
