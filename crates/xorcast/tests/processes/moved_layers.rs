//! What a schedule keeps of a window is named by its files, also when those have come to lie in several cells.

use std::thread::sleep;
use std::time::Duration;

use chrono::{DateTime, Utc};
use xorcast_model::Window;

use crate::harness::{Site, eventually};
use crate::spool::File;

const WINDOW_S: i64 = 6 * 3600;
const ROWS: i64 = 40_000;

#[test]
fn a_layer_that_is_made_anew_over_two_cells_keeps_no_rows_of_a_withdrawn_file() {
    let (site, window) = (Site::new(), Window::containing(Utc::now().timestamp() - WINDOW_S, WINDOW_S as u32));
    let next = Window { start_unix_s: window.start_unix_s + WINDOW_S };
    let send = |node: &str, name: &str, meter: &str| {
        let time = |row| DateTime::from_timestamp(window.start_unix_s + row / 200, 0).unwrap().format("%FT%TZ");
        let rows = (0..ROWS)
            .map(|row| format!("{},{meter}{},f{},{}\n", time(row), row % 200, row % 50, row * row * 7_919 % 900_001));
        let file = File::new(name, format!("ts,meter,feeder,kw\n{}", String::from_iter(rows)));
        std::fs::write(site.path(name), &file.bytes).unwrap();
        site.write("receipt", &file.receipt_line());
        site.ok(&format!("ingest --cluster c --node {node} --table r --window {window} --receipt receipt {name}"));
    };
    let withdraw = |node: &str, name: &str| {
        site.ok(&format!(
            "table withdraw --cluster c --table r --node {node} --source .ingest --window {window} --file {name}"
        ));
    };
    let expect_rows_of = |files: i64| {
        let ask = format!(
            "schedule result --cluster c --name p --window {window} --provisional --output out.csv --report out.json"
        );
        eventually("the result is current", || {
            site.command(&ask).output().unwrap().status.success()
                && site.json("out.json")["input"]["r"]["files"] == files
        });
        let counts = site
            .read("out.csv")
            .lines()
            .skip(1)
            .map(|it| it.split(',').nth(2).unwrap().parse::<i64>().unwrap())
            .sum::<i64>();
        assert_eq!(counts, files * ROWS);
    };
    site.write(
        "r.sql",
        &format!(
            "CREATE TABLE r (ts TIMESTAMP, meter VARCHAR, feeder VARCHAR, kw BIGINT) WITH (window_seconds = {WINDOW_S})"
        ),
    );
    site.write("p.sql", "SELECT feeder, meter, count(*) AS n, median(kw) AS kw FROM r GROUP BY 1, 2 ORDER BY 1, 2");
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 6 -s 1 -r 3");
    site.ok("table create --cluster c --schema r.sql");
    send("n000", "a.csv", "a");
    send("n001", "b.csv", "b");
    // Another r gives the next copy another cell.
    site.ok("cluster down --cluster c");
    site.ok("cluster up --cluster c -r 2");
    site.ok(&format!("schedule set --cluster c --name p --sql p.sql --from {next}"));
    sleep(Duration::from_secs(2));
    site.ok(&format!("schedule backfill --cluster c --name p --from {window} --to {next}"));
    expect_rows_of(2);
    send("n002", "b-again.csv", "b");
    expect_rows_of(3);
    site.ok("cluster fault --cluster c kill n005");
    site.ok("cluster fault --cluster c restart n005");
    sleep(Duration::from_secs(4));
    withdraw("n001", "b.csv");
    expect_rows_of(2);
    withdraw("n000", "a.csv");
    expect_rows_of(1);
}
