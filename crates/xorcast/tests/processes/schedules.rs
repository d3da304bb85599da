//! Priorities, backfills, and what a window keeps from its first result.

use serde_json::{Value, json};

use crate::harness::{SUBMIT, Site, WINDOW, eventually, expect};

const EARLIER: &str = "2027-01-05T10:00Z";
const RESULT: &str = "schedule result --cluster c --name s --provisional --output out.csv --report report.json";

/// Schedule `s` sums the readings of `t` by the feeder that the lookup table `m` gives each meter.
fn site() -> Site {
    let site = Site::new();
    site.write("t.sql", "CREATE TABLE t (meter BIGINT, kw BIGINT)");
    site.write("m.sql", "CREATE TABLE m (meter BIGINT, feeder VARCHAR) WITH (lookup = true)");
    site.write("s.sql", &sql("sum"));
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 3");
    site.ok("table create --cluster c --schema t.sql");
    site.ok("table create --cluster c --schema m.sql");
    load_meters(&site, "north");
    site
}

fn sql(aggregate: &str) -> String {
    format!("SELECT feeder, count(*) AS n, {aggregate}(kw) AS kw FROM t JOIN m USING (meter) GROUP BY 1")
}

fn load_meters(site: &Site, feeder: &str) {
    site.write("m.csv", &(0..100).fold("meter,feeder\n".to_owned(), |csv, it| csv + &format!("{it},{feeder}\n")));
    site.ok("ingest --cluster c --node n000 --table m m.csv");
}

fn push(site: &Site, node: &str, window: &str, kw: u32) {
    site.write(&format!("{kw}.csv"), &format!("meter,kw\n1,{kw}\n"));
    site.ok(&format!("ingest --cluster c --node {node} --table t --window {window} {kw}.csv"));
}

fn set(site: &Site) {
    site.ok(&format!("schedule set --cluster c --name s --sql s.sql --from {EARLIER}"));
}

/// Does `change`, and returns the rows of the result that follows the one in the report.
fn rows_after(site: &Site, change: impl FnOnce()) -> String {
    let last = site.json("report.json")["job_id"].take();
    let waiting = site.spawn(&format!("{RESULT} --wait 120 --after {}", last.as_str().unwrap()));
    change();
    expect(waiting, 0);
    site.read("out.csv").replace("feeder,n,kw\n", "")
}

#[test]
fn late_rows_do_not_move_load_to_other_feeders_but_a_backfill_does() {
    let site = site();
    push(&site, "n000", WINDOW, 10);
    set(&site);
    site.ok(&format!("{RESULT} --wait 120"));
    site.fails(&format!("{RESULT} --wait 0.2 --after s@{WINDOW}"), 4, "newer than");
    site.fails(&format!("{RESULT} --after nothing"), 2, "no job");

    load_meters(&site, "south");
    site.write("s.sql", &sql("max"));
    set(&site);
    assert_eq!(rows_after(&site, || push(&site, "n000", WINDOW, 20)), "north,2,30\n");
    let backfill = format!("schedule backfill --cluster c --name s --from {EARLIER}");
    site.fails(&format!("{backfill} --to {WINDOW}"), 4, "nothing to backfill");
    site.fails(&format!("{backfill} --to {EARLIER}"), 2, "later than its start");
    assert_eq!(rows_after(&site, || assert!(site.ok(&backfill).contains(WINDOW))), "south,2,20\n");

    load_meters(&site, "west");
    site.write("s.sql", &sql("min"));
    set(&site);
    assert_eq!(rows_after(&site, || push(&site, "n000", WINDOW, 30)), "south,3,30\n");
}

#[test]
fn the_missing_share_does_not_count_a_lookup_tables_rows() {
    let site = site();
    push(&site, "n000", EARLIER, 1);
    push(&site, "n001", EARLIER, 2);
    push(&site, "n000", WINDOW, 3);
    set(&site);
    site.ok(&format!("{RESULT} --wait 120 --window {EARLIER}"));
    site.ok(&format!("{RESULT} --wait 120 --window {WINDOW}"));
    assert_eq!(site.json("report.json")["missing_share"], 0.5);
}

#[test]
fn schedules_are_listed_in_the_order_in_which_they_go() {
    let site = site();
    for words in ["c", "a --priority -1", "b", "d --priority 5", "d"] {
        site.ok(&format!("schedule set --cluster c --sql s.sql --name {words}"));
    }
    let listed = site.ok_json("schedule list --cluster c");
    let order = listed.as_array().unwrap().iter().map(|it| json!([it["name"], it["priority"]]));
    assert_eq!(Value::from_iter(order), json!([["d", 5], ["c", 0], ["b", 0], ["a", -1]]));
}

const MONDAY: &str = "2026-12-28";
const NEXT_MONDAY: &str = "2027-01-04";

/// One meter's readings for a quarter hour, with their receipt if `is_vouched_for`.
fn deliver_quarter(site: &Site, day: &str, minute: u32, kw: u32, is_vouched_for: bool) {
    let (window, name) = (format!("{day}T10:{minute:02}Z"), format!("{day}-{minute}-{kw}.csv"));
    let text = format!("ts,meter_id,feeder_id,rev,kw,kvar,volts\n{day}T10:{minute:02}:01Z,M{kw},0054,0,{kw},0,240\n");
    site.write(&name, &text);
    let sha256 = ring::digest::digest(&ring::digest::SHA256, text.as_bytes());
    site.write("receipt", &format!("{}  {name}\n", hex::encode(sha256)));
    let receipt = if is_vouched_for { "--receipt receipt" } else { "" };
    site.ok(&format!("ingest --cluster c --node n000 --table readings --window {window} {name} {receipt}"));
}

/// Waits until a window's result has these rows and is, or is not, provisional. Returns its report.
#[track_caller]
fn result_becomes(site: &Site, name: &str, day: &str, rows: &str, is_provisional: bool) -> Value {
    let command = format!("{RESULT} --window {day}T10:00Z").replace("--name s", &format!("--name {name}"));
    eventually(&format!("{name} has {rows:?}"), || {
        site.command(&command).output().unwrap().status.success()
            && site.read("out.csv").split_once('\n').unwrap().1 == rows
            && site.json("report.json")["provisional"] == is_provisional
    });
    site.json("report.json")
}

#[test]
fn the_hourly_recipe_follows_the_results_that_it_reads() {
    let site = Site::new();
    site.write("schema.sql", include_str!("../../../../examples/schema.sql"));
    site.write("load.sql", include_str!("../../../../examples/feeder_load.sql"));
    site.write("hourly.sql", include_str!("../../../../examples/recipes/hourly.sql"));
    site.write("weekly.sql", include_str!("../../../../examples/recipes/hourly_beside_last_week.sql"));
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 3");
    site.ok("table create --cluster c --schema schema.sql");
    for minute in [0, 15, 30, 45] {
        deliver_quarter(&site, MONDAY, minute, 900, true);
        deliver_quarter(&site, NEXT_MONDAY, minute, 1_800, true);
    }
    let set = format!("schedule set --cluster c --from {MONDAY}T10:00Z --name");
    site.ok(&format!("{set} load --sql load.sql"));
    site.ok(&format!("{set} hourly --sql hourly.sql --every 3600"));
    site.ok(&format!("{set} weekly --sql weekly.sql --lookback 604800"));
    let hour = |day: &str, rest: &str| format!("0054,{day}T10:00:00Z,{rest}\n");
    let first = result_becomes(&site, "hourly", MONDAY, &hour(MONDAY, "1.0,900.000,4,False"), false);
    result_becomes(&site, "weekly", MONDAY, &hour(MONDAY, "1.0,,900.000,,False"), false);
    // The hours between the two Mondays have no results. So they get no job, which would give the hour before again.
    let report =
        result_becomes(&site, "weekly", NEXT_MONDAY, &hour(NEXT_MONDAY, "2.0,1.0,1800.000,900.000,False"), true);
    assert_eq!(report["incomplete_results"][0]["missing_windows"].as_array().unwrap().len(), 167);
    let next_hour = format!("{RESULT} --window {MONDAY}T11:00Z").replace("--name s", "--name weekly");
    assert!(!site.command(&next_hour).output().unwrap().status.success());

    deliver_quarter(&site, MONDAY, 30, 3_600, true);
    result_becomes(&site, "hourly", MONDAY, &hour(MONDAY, "2.0,4500.000,5,False"), false);
    result_becomes(&site, "weekly", NEXT_MONDAY, &hour(NEXT_MONDAY, "2.0,2.0,1800.000,4500.000,False"), true);
    deliver_quarter(&site, NEXT_MONDAY, 45, 3_600, false);
    let report = result_becomes(&site, "hourly", NEXT_MONDAY, &hour(NEXT_MONDAY, "3.0,5400.000,5,True"), true);
    assert_eq!(report["incomplete_results"][0]["provisional_windows"], json!([format!("{NEXT_MONDAY}T10:45Z")]));
    // A job keeps the results that it pinned.
    site.ok(&format!("audit verify --cluster c --job-id {}", first["job_id"].as_str().unwrap()));

    site.fails("schedule remove --cluster c --name load", 2, "\"hourly\" reads");
    site.write("less.sql", "SELECT feeder_id FROM readings");
    site.fails(&format!("{set} load --sql less.sql"), 2, "needs the column");
    site.write("circle.sql", "SELECT * FROM results.weekly");
    site.fails(&format!("{set} hourly --sql circle.sql"), 2, "made before it");
    site.fails(&format!("{set} odd --sql hourly.sql --every 1000"), 2, "whole windows");
    site.fails(&format!("{set} long --sql load.sql --lookback 604800"), 2, "retention");
    site.fails(&format!("{set} weekly --sql weekly.sql --every 7200 --lookback 604800"), 2, "another length");
    site.write("taken.sql", "CREATE TABLE \"results.x\" (a INTEGER)");
    site.fails("table create --cluster c --schema taken.sql", 2, "kept for");
}

#[test]
fn a_schedule_reads_several_windows_of_readings_and_runs_again_when_one_changes() {
    let site = Site::new();
    site.write("schema.sql", include_str!("../../../../examples/schema.sql"));
    site.write("s.sql", "SELECT count(*) AS n, sum(kw) AS kw FROM readings");
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 3");
    site.ok("table create --cluster c --schema schema.sql");
    [0, 15, 45].into_iter().for_each(|minute| deliver_quarter(&site, MONDAY, minute, minute + 1, true));
    site.ok(&format!("schedule set --cluster c --name s --sql s.sql --from {MONDAY}T10:00Z --every 3600"));
    let report = result_becomes(&site, "s", MONDAY, "3,63.000\n", true);
    assert_eq!(report["missing_sources"][0]["window"], format!("{MONDAY}T10:30Z"));
    site.ok(&format!("schedule set --cluster c --name t --sql s.sql --from {MONDAY}T10:45Z --lookback 1800"));
    deliver_quarter(&site, MONDAY, 30, 100, true);
    let report = result_becomes(&site, "s", MONDAY, "4,163.000\n", false);
    site.ok(&format!("audit verify --cluster c --job-id {}", report["job_id"].as_str().unwrap()));
    site.ok("schedule result --cluster c --name t --output out.csv --wait 120");
    assert_eq!(site.read("out.csv"), "n,kw\n3,162.000\n");
}

#[test]
fn a_table_of_results_has_every_value_as_the_output_has_it() {
    let site = site();
    push(&site, "n000", WINDOW, 10);
    let values = r#"SELECT CASE WHEN n = 1 THEN ' ="007", ' || chr(10) WHEN n = 2 THEN 'text' END AS text,
        CASE WHEN n = 1 THEN kw / 3e0 WHEN n = 2 THEN 'nan'::DOUBLE END AS provisional,
        CASE WHEN n = 1 THEN 12345678901234567890.123456789 END AS "Big Number",
        CASE WHEN n = 1 THEN TIMESTAMP '9999-12-31 23:59:59.000001' END AS at,
        CASE WHEN n = 1 THEN DATE '0001-01-01' END AS day, CASE WHEN n = 1 THEN kw > 1 END AS flag,
        CASE WHEN n = 1 THEN INTERVAL '26 hours' END AS span, CASE WHEN n = 1 THEN TIME '07:05:01.25' END AS clock
        FROM t, generate_series(1, 3) AS s(n)"#;
    site.write("s.sql", values);
    for format in ["csv", "parquet"] {
        site.ok(&format!("schedule set --cluster c --name My-{format} --sql s.sql --from {WINDOW} --format {format}"));
        site.ok(&format!("schedule result --cluster c --name My-{format} --provisional --wait 120 --output {format}"));
        site.write(
            "back.sql",
            &format!("SELECT * EXCEPT (window_start, provisional, missing_share) FROM results.\"My-{format}\""),
        );
        let submit = format!("{SUBMIT} --job-id {format} --sql back.sql --output back.csv");
        site.fails(&submit, 4, "has a provisional result");
        site.ok(&format!("{submit} --provisional"));
        assert_eq!(site.read("back.csv"), site.read("csv").replacen("provisional", "provisional_1", 1));
        site.ok(&format!("audit verify --cluster c --job-id {format}"));
    }
    // Only the columns that a query reads are stored for it, but the export has them all.
    let table = r#"results."My-csv""#;
    let some = format!(
        "SELECT day, (SELECT max(clock) FROM {table}) FROM {table} WHERE flag AND text IN (SELECT text FROM {table})"
    );
    site.write("some.sql", &some);
    site.ok(&format!("{SUBMIT} --provisional --job-id some --sql some.sql --output some.csv"));
    assert!(site.read("some.csv").ends_with("\n0001-01-01,07:05:01.250000\n"));
    site.ok("audit verify --cluster c --job-id some");
}

#[test]
fn results_are_read_while_a_box_that_holds_them_is_paused() {
    let site = site();
    push(&site, "n000", WINDOW, 10);
    set(&site);
    site.ok(&format!("{RESULT} --wait 120"));
    site.write("back.sql", "SELECT feeder, n, kw FROM results.s");
    for keeper in site.json("report.json")["output_copies"].as_array().unwrap().iter().filter_map(Value::as_str) {
        site.ok(&format!("cluster fault --cluster c pause {keeper}"));
        site.ok(&format!("{SUBMIT} --provisional --job-id {keeper} --sql back.sql --output back.csv"));
        assert_eq!(site.read("back.csv"), "feeder,n,kw\nnorth,1,10\n");
        site.ok(&format!("cluster fault --cluster c resume {keeper}"));
    }
}

#[test]
fn a_roll_up_that_keeps_its_query_does_not_read_a_renamed_column_as_null() {
    let site = site();
    let set = |name: &str, sql: &str| {
        site.write("q.sql", sql);
        site.ok(&format!("schedule set --cluster c --name {name} --sql q.sql --from {EARLIER}"));
    };
    push(&site, "n000", WINDOW, 10);
    set("load", "SELECT sum(kw) AS kw FROM t");
    set("s", "SELECT sum(kw) AS total FROM results.load");
    site.ok(&format!("{RESULT} --wait 120"));
    site.ok("schedule remove --cluster c --name s");
    set("load", "SELECT sum(kw) AS load_kw FROM t");
    set("s", "SELECT sum(load_kw) AS total FROM results.load");
    assert_eq!(rows_after(&site, || push(&site, "n000", WINDOW, 20)), "total\n30\n", "the window still has the column");

    let backfill = |name: &str| _ = site.ok(&format!("schedule backfill --cluster c --name {name} --from {EARLIER}"));
    backfill("load");
    let third = || site.command(&format!("job show --cluster c --job-id s@{WINDOW}.3")).output().unwrap().stdout;
    eventually("the roll-up fails", || String::from_utf8(third()).unwrap().contains("it has no column"));
    assert_eq!(rows_after(&site, || backfill("s")), "total\n30\n");
}

/// It has a hundred million paths, so anything that walks them all never ends.
#[test]
fn a_ladder_of_schedules_can_be_set_and_has_live_results() {
    let site = Site::new();
    site.write("t.sql", "CREATE TABLE t (ts TIMESTAMP, kw BIGINT)");
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 3");
    site.ok("table create --cluster c --schema t.sql");
    for rung in 0..32_usize {
        let below = Vec::from_iter((rung.saturating_sub(4)..rung).map(|it| format!("SELECT kw FROM results.s{it}")));
        let rows = if rung == 0 { "t".to_owned() } else { format!("({})", below.join(" UNION ALL ")) };
        site.write("s.sql", &format!("SELECT max(kw) + 1 AS kw FROM {rows}"));
        site.ok(&format!("schedule set --cluster c --name s{rung} --sql s.sql"));
    }
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
    site.write("t.csv", &format!("ts,kw\n{},100\n", xorcast_model::Window { start_unix_s: now }));
    site.ok("load --cluster c --table t t.csv");
    eventually("the top rung has its live result", || {
        let mut live = site.command("schedule live --cluster c --name s31 --output live.csv");
        live.output().unwrap().status.success() && site.read("live.csv").contains("\n132")
    });
}
