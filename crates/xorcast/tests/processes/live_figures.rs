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
