//! `window_start()` and `window_end()`, wherever SQL runs.

use crate::harness::{Site, WINDOW, eventually};

const EDGES: &str =
    "SELECT strftime(window_start(), '%H:%M') AS a, strftime(window_end(), '%H:%M') AS b, sum(kw) AS kw FROM t";
const SET: &str = "schedule set --cluster c --sql s.sql --from 2027-01-05T10:00Z";

/// The windows from 09:45 to 10:15 have 1, 2 and 4 kW.
fn site() -> Site {
    let site = Site::new();
    site.write("t.sql", "CREATE TABLE t (ts TIMESTAMP, kw BIGINT)");
    site.write("s.sql", EDGES);
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 3");
    site.ok("table create --cluster c --schema t.sql");
    for (time, kw) in [("09:45", 1), ("10:00", 2), ("10:15", 4)] {
        site.write("t.csv", &format!("ts,kw\n2027-01-05T{time}:01Z,{kw}\n"));
        site.ok(&format!("ingest --cluster c --node n000 --table t --window 2027-01-05T{time}Z t.csv"));
    }
    site
}

fn row(site: &Site, command: &str) -> String {
    site.ok(&format!("{command} --output out.csv"));
    site.read("out.csv").lines().nth(1).unwrap().to_owned()
}

fn result(site: &Site, name: &str, time: &str) -> String {
    let window = format!("2027-01-05T{time}Z");
    let row =
        row(site, &format!("schedule result --cluster c --name {name} --window {window} --provisional --wait 120"));
    site.ok(&format!("audit verify --cluster c --job-id {name}@{window}"));
    row
}

#[test]
fn a_scheduled_job_has_its_own_window_whatever_it_reads() {
    let site = site();
    for options in ["plain", "back --lookback 1800", "long --every 1800 --lookback 900"] {
        site.ok(&format!("{SET} --name {options}"));
    }
    assert_eq!(result(&site, "plain", "10:00"), "10:00,10:15,2");
    assert_eq!(result(&site, "plain", "10:15"), "10:15,10:30,4");
    assert_eq!(result(&site, "back", "10:15"), "10:15,10:30,7");
    assert_eq!(result(&site, "long", "10:00"), "10:00,10:30,7");
    let command = site.ok(&format!("audit export --cluster c --job-id back@{WINDOW} --to exported"));
    assert!(command.contains(&format!("--window {WINDOW} --window-end 2027-01-05T10:30Z")), "{command}");

    site.write("s.sql", &EDGES.replace("FROM t", "FROM results.plain WHERE window_start > window_start()"));
    site.ok(&format!("{SET} --name rolled --every 1800"));
    assert_eq!(result(&site, "rolled", "10:00"), "10:00,10:30,4");
}

#[test]
fn a_schedule_that_is_not_proved_local_reads_as_far_as_it_is_told() {
    let site = site();
    let set = |test: &str, options: &str| {
        site.write("s.sql", &format!("{EDGES} WHERE {test}"));
        format!("{SET} --name s {options}")
    };
    let lookback_s = |test: &str, options: &str| {
        site.ok(&set(test, options));
        site.ok_json("schedule list --cluster c")[0]["lookback_s"].take()
    };
    let from_just_before = "ts >= window_start() - INTERVAL '15 minutes'";
    site.fails(&set(from_just_before, ""), 2, "give --lookback 900 or more");
    site.fails(&set("ts > window_end() - INTERVAL '31 minutes'", "--lookback 900"), 2, "give --lookback 1800 or more");
    site.fails(&set("ts >= date_trunc('hour', window_start())", "--lookback 0"), 2, "give --lookback 2700 or more");
    let printed = site.ok(&set(from_just_before, "--lookback 900"));
    assert!(printed.contains("reads t from window_start() - 900 s until window_end()\n"), "{printed}");
    assert_eq!(result(&site, "s", "10:15"), "10:15,10:30,6");
    assert_eq!(lookback_s(from_just_before, "--priority 1"), 900);
    site.fails(&set("epoch(window_start()) - epoch(ts) <= 7200", ""), 2, "--lookback");
    assert_eq!(lookback_s("true", ""), 900);
    assert_eq!(lookback_s("ts >= '2020-01-01'", "--lookback 0"), 0);
    assert_eq!(lookback_s("ts >= '2020-01-01'", ""), 0);
    site.fails(&set("epoch(window_start()) - epoch(ts) <= 900", ""), 2, "or --lookback 0");
    assert_eq!(lookback_s("ts >= window_start()", ""), 0);
}

#[test]
fn other_jobs_have_the_window_that_they_name_or_are_refused() {
    let site = site();
    let submit = |options: &str| row(&site, &format!("submit --cluster c --sql s.sql --job-id {options}"));
    assert_eq!(submit(&format!("one --window {WINDOW}")), "10:15,10:30,4");
    assert_eq!(submit(&format!("two --from 2027-01-05T09:45Z --to {WINDOW}")), "09:45,10:15,3");
    site.sql_says(&format!("--window {WINDOW}"), EDGES, 2, "needs a job that is for a window");
    for program in ["reference", "run"] {
        let command = format!("{program} --schema t.sql --input t.csv --sql s.sql");
        site.fails(&format!("{command} --output out.csv"), 2, "needs a job that is for a window");
        assert_eq!(row(&site, &format!("{command} --window 2027-01-05T10:30Z")), "10:30,10:45,4");
    }
}

#[test]
fn a_lookahead_reads_later_windows_and_is_final_only_with_them() {
    let site = site();
    site.write("w.sql", "CREATE TABLE w (ts TIMESTAMP, temp BIGINT)");
    site.ok("table create --cluster c --schema w.sql");
    let load = |time: &str, temp: i32| {
        site.write("w.csv", &format!("ts,temp\n2027-01-05T{time}:01Z,{temp}\n"));
        site.ok("load --cluster c --table w w.csv");
    };
    load("10:00", 1);
    load("10:15", 10);
    site.write(
        "s.sql",
        "SELECT strftime(window_end(), '%H:%M') AS b, sum(temp) AS temp FROM w WHERE ts >= window_end()",
    );
    site.fails(&format!("{SET} --name s --lookback 0"), 2, "give --lookahead");
    let printed = site.ok(&format!("{SET} --name s --lookback 0 --lookahead 1800"));
    assert!(printed.contains("reads w from window_start() until window_end() + 1800 s"), "{printed}");
    assert_eq!(result(&site, "s", "10:00"), "10:15,10");
    let ask = "schedule result --cluster c --name s --window 2027-01-05T10:00Z";
    assert!(!site.command(&format!("{ask} --output out.csv")).output().unwrap().status.success());
    load("10:30", 100);
    assert_eq!(row(&site, &format!("{ask} --wait 120")), "10:15,110");
    // A change in a later window alone outdates a final result.
    load("10:31", 1000);
    eventually("the window has run again", || row(&site, ask) == "10:15,1110");
}

#[test]
fn doctor_names_a_schedule_whose_proof_no_longer_holds() {
    let site = site();
    let set = |sql: &str, options: &str| {
        site.write("s.sql", sql);
        site.ok(&format!("{SET} --name {options}"));
    };
    let is_named = || {
        let output = site.command("doctor --cluster c").output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("`xorcast schedule set --name top`")
    };
    let top = "SELECT at, sum(kw) AS kw FROM results.s GROUP BY 1";
    set("SELECT date_trunc('minute', ts) AS at, kw FROM t", "s");
    set(top, "top");
    assert!(!is_named());
    set("SELECT date_trunc('hour', ts) AS at, kw FROM t", "s");
    set(top, "top --priority 1");
    assert!(is_named());
    set(top, "top --lookback 0");
    assert!(!is_named());
}

#[test]
fn windows_that_run_side_by_side_each_have_their_own() {
    let site = site();
    site.write("k.sql", "CREATE TABLE k (ts TIMESTAMP, kw BIGINT, PRIMARY KEY (ts))");
    site.ok("table create --cluster c --schema k.sql");
    let rows = String::from_iter((0..48).map(|at| format!("2027-01-05T{:02}:{:02}:01Z,1\n", at / 4, at % 4 * 15)));
    site.write("k.csv", &format!("ts,kw\n{rows}"));
    site.ok("load --cluster c --table k k.csv");
    site.write("s.sql", "SELECT strftime(window_start('2000-01-01'), '%H:%M') AS a, sum(kw) AS kw FROM k");
    site.ok("schedule set --cluster c --sql s.sql --from 2027-01-05T00:00Z --name s");
    assert_eq!(result(&site, "s", "03:15"), "03:15,1");
}
