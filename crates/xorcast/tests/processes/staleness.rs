//! Results that go out of date, and queries that outlive what they were written for.

use xorcast_model::Window;

use crate::harness::{Site, WINDOW, eventually};

const TABLE: &str = "CREATE TABLE t (meter BIGINT, kw BIGINT)";
const NATURAL: &str = "SELECT feeder, sum(kw) AS kw FROM t NATURAL JOIN m GROUP BY 1";
const EXPLICIT: &str = "SELECT m.feeder, sum(kw) AS kw FROM t JOIN m ON t.meter = m.meter GROUP BY 1";

fn site() -> Site {
    let site = Site::new();
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 3");
    create(&site, TABLE);
    create(&site, "CREATE TABLE m (meter BIGINT, feeder VARCHAR) WITH (lookup = true)");
    site.write("m.csv", "meter,feeder\n1,north\n");
    site.ok("ingest --cluster c --node n000 --table m m.csv");
    site
}

fn create(site: &Site, statement: &str) {
    site.write("table.sql", statement);
    site.ok("table create --cluster c --schema table.sql");
}

/// One row, and a receipt for it. The table may lack the last column.
fn deliver(site: &Site, window: &str, kw: u32) {
    let text = format!("meter,kw,feeder\n1,{kw},N\n");
    site.write(&format!("{kw}.csv"), &text);
    site.write(
        "receipt",
        &format!("{}  {kw}.csv\n", hex::encode(ring::digest::digest(&ring::digest::SHA256, text.as_bytes()))),
    );
    site.ok(&format!("ingest --cluster c --node n000 --table t --window {window} {kw}.csv --receipt receipt"));
}

fn set(site: &Site, name: &str, sql: &str, from: &str) {
    site.write("s.sql", sql);
    site.ok(&format!("schedule set --cluster c --name {name} --sql s.sql --from {from}"));
}

fn final_rows(site: &Site, window: &str) -> String {
    site.ok(&format!("schedule result --cluster c --name s --window {window} --wait 120 --output out.csv"));
    site.read("out.csv").replace("feeder,kw\n", "")
}

/// `doctor` must name the window, which keeps its result until a backfill.
fn assert_needs_backfill(site: &Site, before: &str, after: &str) {
    eventually("doctor names the window", || site.doctor().contains(&format!("window {WINDOW} is out of date")));
    assert_eq!(final_rows(site, WINDOW), before);
    site.ok(&format!("schedule backfill --cluster c --name s --from {WINDOW}"));
    eventually("the backfill commits", || final_rows(site, WINDOW) == after);
    assert!(!site.doctor().contains("out of date"));
}

#[test]
fn a_windows_sql_does_not_run_on_a_table_that_was_made_again_with_other_columns() {
    let site = site();
    deliver(&site, WINDOW, 10);
    set(&site, "s", NATURAL, WINDOW);
    assert_eq!(final_rows(&site, WINDOW), "north,10\n");
    site.ok("schedule remove --cluster c --name s");
    site.ok("table drop --cluster c --table t");
    create(&site, &TABLE.replace(")", ", feeder VARCHAR)"));
    set(&site, "s", EXPLICIT, WINDOW);
    deliver(&site, WINDOW, 11);
    assert_needs_backfill(&site, "north,10\n", "north,11\n");
}

#[test]
fn a_window_whose_sql_reads_a_removed_schedule_is_not_forgotten() {
    let site = site();
    deliver(&site, WINDOW, 10);
    set(&site, "base", NATURAL, WINDOW);
    set(
        &site,
        "s",
        "SELECT feeder, sum(t.kw) AS kw FROM t, results.base GROUP BY 1",
        &format!("{WINDOW} --lookback 0 --lookahead 0"),
    );
    assert_eq!(final_rows(&site, WINDOW), "north,10\n");
    set(&site, "s", NATURAL, WINDOW);
    site.ok("schedule remove --cluster c --name base");
    deliver(&site, WINDOW, 5);
    assert_needs_backfill(&site, "north,10\n", "north,15\n");
}

#[test]
fn a_correction_reaches_a_result_that_is_two_thousand_windows_old() {
    let site = site();
    let old = Window { start_unix_s: WINDOW.parse::<Window>().unwrap().start_unix_s - 2_000 * 900 }.to_string();
    deliver(&site, &old, 10);
    set(&site, "s", NATURAL, &old);
    assert_eq!(final_rows(&site, &old), "north,10\n");
    set(&site, "s", NATURAL, "2999-01-01T00:00Z");
    deliver(&site, WINDOW, 1);
    site.ok("table declare-lost --cluster c --table t --node n000");
    deliver(&site, &old, 5);
    eventually("the correction is in the result", || final_rows(&site, &old) == "north,15\n");
}
