//! One configuration, with each segment started by a command of its own.

use std::fs;

use crate::harness::{SUBMIT, Site, entries, expect};

/// Makes the grid in `c`, with a copy in `d` as a second machine would have.
fn two_machines() -> Site {
    let site = Site::with_readings(2, 3, 100_000);
    let host = |last: u8| format!("127.{}.{}.{last}", rand::random_range(1..255), rand::random_range(1..255));
    site.ok(&format!("cluster init --cluster c --hosts {},{} --nodes-per-segment 3", host(1), host(2)));
    fs::create_dir(site.path("d")).unwrap();
    for file in entries(&site.path("c")) {
        fs::copy(&file, site.path("d").join(file.file_name().unwrap())).unwrap();
    }
    site
}

#[test]
fn segments_that_start_apart_make_one_cluster() {
    let site = two_machines();
    let ups = ["--cluster c --only-segment 0", "--cluster d --only-segment 1"]
        .map(|it| site.spawn(&format!("cluster up {it}")));
    ups.into_iter().for_each(|up| drop(expect(up, 0)));
    site.write("count.sql", "SELECT count(*) AS n FROM readings");
    site.ok("table create --cluster c --schema schema.sql");
    site.ok("ingest --cluster d --node n004 --table readings --window 2027-01-05T10:15Z input/n004/00.csv");
    site.ok(&format!("{SUBMIT} --job-id j --sql count.sql --output out.csv"));
    assert_eq!(site.read("out.csv"), format!("n\n{}\n", site.read("input/n004/00.csv").lines().count() - 1));
}

#[test]
fn a_host_that_the_others_could_not_reach_is_refused() {
    Site::new().fails("cluster init --cluster c --hosts 127.0.1.1,192.0.2.1", 2, "127.0.1.1 here");
}

#[test]
fn bench_keeps_two_machines_in_step() {
    let site = two_machines();
    let bench = |(folder, segment)| {
        let options = format!("--cluster {folder} --only-segment {segment} --json {folder}.json");
        site.spawn(&format!("bench --data . --repeats 1 --faults 2 --fault-span 0 {options}"))
    };
    [("c", 0), ("d", 1)].map(bench).into_iter().for_each(|bench| drop(expect(bench, 0)));
    let figures = site.json("c.json");
    assert_eq!(figures["runs"][0]["segments"].as_array().unwrap().len(), 2);
    assert_eq!(figures["runs"][0]["job"]["input"]["readings"]["files"], 90);
    assert_eq!(figures["summary"], site.json("d.json")["summary"]);
}
