//! Live results follow what their files were read into.

use chrono::{DateTime, Utc};
use serde_json::Value;
use xorcast_model::Window;

use crate::harness::{Site, eventually};
use crate::openapi::call;

#[test]
fn a_live_result_follows_a_file_that_is_read_again() {
    let (site, window) = (Site::new(), Window::containing(Utc::now().timestamp() - 900, 900));
    let time = DateTime::from_timestamp(window.start_unix_s, 0).unwrap().format("%FT%TZ");
    site.write("r.sql", "CREATE TABLE r (ts TIMESTAMP, kw INTEGER)");
    site.write("s.sql", "SELECT count(kvar) AS n FROM r");
    site.write("a.csv", &format!("ts,kw,kvar\n{time},1,10\n"));
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 3 --threads 1");
    site.ok("table create --cluster c --schema r.sql");
    let send = || site.ok(&format!("ingest --cluster c --node n000 --table r --window {window} a.csv"));
    let expect = |figures: &str| {
        eventually(figures, || {
            let mut ask = site.command("schedule live --cluster c --name s --output out.csv");
            ask.output().unwrap().status.success() && site.read("out.csv") == figures
        });
    };
    send();
    let add = "ALTER TABLE r ADD COLUMN kvar INTEGER";
    assert!(site.command("table alter --cluster c --sql").arg(add).output().unwrap().status.success());
    site.ok(&format!("schedule set --cluster c --name s --sql s.sql --from {window}"));
    expect("n\n0\n");
    send();
    expect("n\n1\n");
}

#[test]
fn a_row_with_nothing_but_its_key_reaches_the_schedules_that_read_it() {
    let (site, window) = (Site::new(), Window::containing(Utc::now().timestamp() - 900, 900));
    let time = DateTime::from_timestamp(window.start_unix_s, 0).unwrap().format("%FT%TZ");
    site.write("r.sql", "CREATE TABLE r (ts TIMESTAMP, feeder VARCHAR, n INTEGER)");
    site.write("s.sql", "SELECT feeder, sum(n) AS n FROM r GROUP BY 1");
    site.write("silent.sql", "SELECT feeder, n FROM results.s WHERE n IS NULL");
    site.write("a.csv", &format!("ts,feeder,n\n{time},F1,1\n{time},F2,\n"));
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 3 --threads 1");
    site.ok("table create --cluster c --schema r.sql");
    site.ok(&format!("ingest --cluster c --node n000 --table r --window {window} a.csv"));
    site.ok(&format!("schedule set --cluster c --name s --sql s.sql --from {window} --key feeder --count n"));
    site.ok(&format!("schedule set --cluster c --name silent --sql silent.sql --from {window}"));
    eventually("the silent feeder is listed", || {
        let mut ask =
            site.command(&format!("schedule live --cluster c --name silent --window {window} --output o.csv"));
        ask.output().unwrap().status.success() && site.read("o.csv") == "feeder,n\nF2,\n"
    });
}

#[tokio::test]
async fn a_schedule_without_live_results_is_not_found_there() {
    let site = Site::with_small_table();
    site.ok("schedule set --cluster c --name wide --sql sum.sql --lookback 900");
    let (status, reason) = call(&site, "read", "get", "/v1/live?schedule=wide", &Value::Null).await;
    assert!(status == 404 && reason.contains("several windows"), "{status}: {reason}");
}

#[test]
fn a_live_forecast_reads_as_far_ahead_as_its_job_does() {
    let (site, window) = (Site::new(), Window::containing(Utc::now().timestamp() - 900, 900));
    let time = |days: i64| DateTime::from_timestamp(window.start_unix_s + days * 86_400, 0).unwrap().format("%FT%TZ");
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 3 --threads 1");
    for (table, rows) in [("r", format!("{},1\n", time(0))), ("weather", format!("{},5\n{},-20\n", time(1), time(9)))] {
        site.write("t.sql", &format!("CREATE TABLE {table} (ts TIMESTAMP, value INTEGER)"));
        site.write("a.csv", &format!("ts,value\n{rows}"));
        site.ok("table create --cluster c --schema t.sql");
        site.ok(&format!("table retention --cluster c --table {table} --seconds 1000000"));
        site.ok(&format!("load --cluster c --table {table} a.csv"));
    }
    site.write("s.sql", "SELECT sum(value) AS kw FROM r");
    site.ok(&format!("schedule set --cluster c --name s --sql s.sql --from {window}"));
    site.write("f.sql", "SELECT min(kw * value) AS coldest FROM results.s, weather");
    site.ok(&format!(
        "schedule set --cluster c --name f --sql f.sql --from {window} --lookback 0 --lookahead 864000 --forecasts"
    ));
    eventually("the live forecast has the cold day", || {
        let mut ask = site.command(&format!("schedule live --cluster c --name f --window {window} --output out.csv"));
        ask.output().unwrap().status.success() && site.read("out.csv") == "coldest\n-20\n"
    });
}

/// The shipped forecast reads that much for about 660 feeders, and gives that much for 1,900.
#[test]
fn a_chain_has_a_live_result_of_over_8_mib_from_a_history_of_over_64() {
    let (site, last) = (Site::new(), Window::containing(Utc::now().timestamp() - 900, 900));
    let starts = Vec::from_iter((0..70).map(|back| last.start_unix_s - 900 * back));
    let rows = starts.iter().map(|&it| DateTime::from_timestamp(it, 0).unwrap().format("%FT%TZ,1\n").to_string());
    site.write("a.csv", &format!("ts,kw\n{}", String::from_iter(rows)));
    site.write("r.sql", "CREATE TABLE r (ts TIMESTAMP, kw INTEGER)");
    site.write("s.sql", "SELECT repeat('x', 1000000 * sum(kw)) AS load FROM r");
    site.write("f.sql", "SELECT load, windows FROM (SELECT load, count(*) OVER () AS windows FROM results.s) LIMIT 9");
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 3 --threads 1");
    site.ok("table create --cluster c --schema r.sql");
    site.ok("load --cluster c --table r a.csv");
    site.ok(&format!("schedule set --cluster c --name s --sql s.sql --from {}", Window { start_unix_s: starts[69] }));
    site.ok("schedule set --cluster c --name f --sql f.sql --lookback 86400");
    eventually("it has read all of its history", || {
        let mut ask = site.command(&format!("schedule live --cluster c --name f --window {last} --output out.csv"));
        ask.output().unwrap().status.success() && site.read("out.csv").matches("x,70\n").count() == 9
    });
}

#[test]
fn schedule_set_and_doctor_name_an_alert_that_has_outgrown_an_island() {
    let (site, last) = (Site::new(), Window::containing(Utc::now().timestamp() - 900, 900));
    site.write(
        "a.csv",
        &format!("ts,kw\n{},1\n", DateTime::from_timestamp(last.start_unix_s, 0).unwrap().format("%FT%TZ")),
    );
    site.write("r.sql", "CREATE TABLE r (ts TIMESTAMP, kw INTEGER)");
    site.write("s.sql", "SELECT 'a' AS k, count(*) AS n, 1 AS due, repeat('x', 1100000 * sum(kw)) AS load FROM r");
    site.write("f.sql", "SELECT k, false AS is_over FROM results.s GROUP BY 1");
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 3 --threads 1");
    site.ok("table create --cluster c --schema r.sql");
    site.ok("load --cluster c --table r a.csv");
    site.ok(&format!("schedule set --cluster c --name s --sql s.sql --from {last} --key k --count n --expected due"));
    site.ok("schedule result --cluster c --name s --provisional --output out.csv --wait 60");
    let options = "--lookback 900 --handles-gaps results.s --alert k --when is_over";
    for command in [&format!("schedule set --cluster c --name f --sql f.sql {options}"), "doctor --cluster c"] {
        eventually(command, || {
            let said = String::from_utf8(site.command(command).output().unwrap().stdout).unwrap();
            said.contains("stops on an island") && said.contains("over 1 MiB")
        });
    }
}
