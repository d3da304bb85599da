//! What earlier programs stored must open whole. See `../fixtures/README.md`.

use std::process::Command;

use crate::harness::{SUBMIT, Site, WINDOW};

const JOBS: [&str; 3] = ["job", "lookup", "sum"];

fn start_stored_cluster() -> Site {
    let site = Site::new();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/cluster-format-1.tar.gz");
    assert!(Command::new("tar").args(["-xzf", archive]).current_dir(site.path("")).status().unwrap().success());
    // Another copy may be running on this machine.
    let address = format!("127.77.{}.{}:", rand::random_range(2..255), rand::random_range(1..255));
    site.write("c/grid.toml", &site.read("c/grid.toml").replace("127.77.1.1:", &address));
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
    let site = start_stored_cluster();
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
        ("table feeds --table readings", "n000  2027-01-05T10:30Z"),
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
    let site = start_stored_cluster();
    for (round, dead) in ["", "n000 n001", "n002 n003", "n004 n005"].into_iter().enumerate() {
        let fault = |action| (!dead.is_empty()).then(|| site.ok(&format!("cluster fault --cluster c {action} {dead}")));
        fault("kill");
        for job in JOBS {
            assert_output(&site, &format!("{SUBMIT} --job-id {job}-{round} --sql {job}.sql"), job);
        }
        fault("restart");
    }
}
