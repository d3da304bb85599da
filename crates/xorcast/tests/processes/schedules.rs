//! Priorities, backfills, and what a window keeps from its first result.

use serde_json::{Value, json};

use crate::harness::{Site, WINDOW, expect};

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
