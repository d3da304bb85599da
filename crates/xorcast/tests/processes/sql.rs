//! `xorcast sql`, its HTTP requests and the analyst's role.

use std::process::{Child, Output};

use serde_json::{Value, json};

use crate::harness::{Site, eventually, expect};
use crate::spool::File;

const FIRST_HOUR: &str = "ts >= '2027-01-05 10:00' AND ts < '2027-01-05 11:00'";
const ENDLESS: &str = "SELECT sum((a.value + b.value) % 7) FROM range(1000000) a, range(1000000) b";

impl Site {
    fn start_sql(&self, options: &str, sql: &str) -> Child {
        let mut command = self.command(&format!("sql --cluster c {options}"));
        command.arg(sql).env("XORCAST_TOKEN_FILE", "c/analyst.token").spawn().unwrap()
    }

    #[track_caller]
    pub fn sql(&self, options: &str, sql: &str) -> String {
        String::from_utf8(expect(self.start_sql(options, sql), 0).stdout).unwrap()
    }

    #[track_caller]
    pub fn sql_says(&self, options: &str, sql: &str, code: i32, naming: &str) -> String {
        let Output { stdout, stderr, .. } = expect(self.start_sql(options, sql), code);
        let message = String::from_utf8(stderr).unwrap();
        assert!(message.contains(naming), "{message:?} does not name {naming:?}");
        String::from_utf8(stdout).unwrap()
    }

    /// Cluster `c`, with an empty table `r`.
    pub fn with_timed_table(options: &str) -> Self {
        let site = Self::new();
        site.write("r.sql", &format!("CREATE TABLE r (meter VARCHAR NOT NULL, ts TIMESTAMP, v BIGINT) {options}"));
        site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 5");
        site.ok("table create --cluster c --schema r.sql");
        site
    }

    /// What the boxes have used so far, in hundredths of a second.
    fn cpu_ticks(&self) -> u64 {
        let of_box = |index| {
            let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.node(index)["pid"])).unwrap();
            stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum::<u64>()
        };
        (0..5).map(of_box).sum()
    }

    /// Rows of 5 January, each with its time of day and its value.
    fn push(&self, window: &str, rows: &[(&str, u32)], options: &str) {
        let rows: String = rows.iter().map(|(time, v)| format!("m,2027-01-05 {time},{v}\n")).collect();
        self.write("r.csv", &format!("meter,ts,v\n{rows}"));
        self.write("receipt", &File::new("r.csv", self.read("r.csv")).receipt_line());
        self.ok(&format!("ingest --cluster c --node n001 --table r --window 2027-01-05T{window}Z {options} r.csv"));
    }
}

#[test]
fn bounds_choose_every_window_that_has_rows_of_their_time() {
    let site = Site::with_timed_table("");
    site.push("10:00", &[("10:00:00", 1), ("10:14:59.5", 2)], "");
    site.push("10:30", &[("10:30:00", 4), ("10:44:00", 8)], "");
    site.push("12:00", &[("12:01:00", 16), ("10:05:00", 32)], "");
    site.push("13:00", &[("13:00:00", 64)], "");
    let every_window = "--from 2027-01-01T00:00Z --to 2027-01-06T00:00Z";
    for (test, windows) in [
        (FIRST_HOUR, 3),
        ("ts < '2027-01-05 10:30'", 2),
        ("ts <= '2027-01-05 10:30'", 3),
        ("ts < '2027-01-05 10:30:00.1'", 3),
        ("ts > '2027-01-05 10:14:59'", 4),
        ("'2027-01-05 12:00' <= ts", 2),
        ("ts = '2027-01-05 10:44'", 1),
        ("ts BETWEEN '2027-01-05T10:30:00Z' AND '2027-01-05T10:40:00Z'", 1),
        ("ts >= TIMESTAMPTZ '2027-01-05 11:30:00+01' AND ts < TIMESTAMPTZ '2027-01-05 11:45:00+01'", 1),
        ("ts IN ('2027-01-05 12:01', '2027-01-05 12:02', '2027-01-05 12:03', '2027-01-05 13:00')", 2),
        ("(ts = '2027-01-05 10:30' AND v = 4) OR ts = '2027-01-05 12:01'", 2),
        ("ts::date = '2027-01-05'", 4),
        ("ts::date <= DATE '2027-01-05' AND v > 1", 4),
        ("(ts = '2027-01-05 12:01' AND 32 // v = 2) OR (ts = '2027-01-05 13:00' AND 64 // v = 1)", 2),
        ("ts > now() - INTERVAL 100 YEAR", 4),
        ("ts >= '2027-01-05 11:00' AND ts < '2027-01-05 12:00'", 0),
    ] {
        let sql = format!("SELECT count(*), sum(v) FROM r WHERE {test}");
        let chosen = site.sql("", &sql);
        // So small a query leaves no job, unless one is asked for.
        let request = serde_json::json!({ "sql": sql });
        let start = crate::openapi::call(&site, "analyst", "post", "/v1/queries", &request);
        let (_, started) = tokio::runtime::Runtime::new().unwrap().block_on(start);
        let started: serde_json::Value = serde_json::from_str(&started).unwrap();
        assert_eq!(started["job"]["windows"].as_array().unwrap().len(), windows, "{test}");
        assert_eq!(chosen, site.sql(every_window, &sql), "{test}");
    }
    assert_eq!(site.sql("", &format!("SELECT sum(v) AS v FROM r WHERE {FIRST_HOUR}")), "v\n47\n");
    let two_times =
        format!("SELECT sum(v) + (SELECT v FROM r WHERE ts >= '2027-01-05 13:00') AS v FROM r WHERE {FIRST_HOUR}");
    assert_eq!(site.sql("", &two_times), "v\n111\n");

    // Rows outside the bounds count in each of these.
    for sql in [
        "SELECT * FROM r".to_owned(),
        format!("SELECT * FROM r WHERE {FIRST_HOUR} OR v = 64"),
        format!("SELECT * FROM r WHERE {FIRST_HOUR} OR 64 // v = 1"),
        format!("SELECT * FROM r WHERE CASE WHEN v > 8 THEN v < 99 ELSE {FIRST_HOUR} END"),
        format!("SELECT * FROM r WHERE {FIRST_HOUR} AND v < (SELECT avg(v) FROM r)"),
        format!("SELECT * FROM (SELECT ts, sum(v) OVER (ORDER BY ts) FROM r) WHERE {FIRST_HOUR}"),
        format!("SELECT * FROM (SELECT * FROM r ORDER BY v DESC LIMIT 2) WHERE {FIRST_HOUR}"),
        format!("SELECT * FROM (SELECT ts - INTERVAL 3 HOUR AS ts FROM r) WHERE {FIRST_HOUR}"),
        "SELECT * FROM r a LEFT JOIN r b ON a.v = b.v AND a.ts > '2027-01-05' AND b.ts > '2027-01-05'".to_owned(),
    ] {
        site.sql_says("", &sql, 2, "which windows of table \"r\"");
    }

    let hour = "--from 2027-01-05T10:00Z --to 2027-01-05T11:00Z";
    assert_eq!(site.sql_says(hour, "SELECT sum(v) AS v FROM r", 0, "(2027-01-05T12:00Z)"), "v\n15\n");
    assert_eq!(site.sql(hour, &format!("SELECT sum(v) AS v FROM r WHERE {FIRST_HOUR}")), "v\n47\n");
    assert_eq!(site.sql("--window 2027-01-05T12:00Z", "SELECT sum(v) AS v FROM r"), "v\n48\n");
    site.write("sum.sql", "SELECT sum(v) AS v FROM r");
    site.ok(&format!("submit --cluster c {hour} --job-id hour --sql sum.sql --output out.csv"));
    assert_eq!(site.read("out.csv"), "v\n15\n");
    let other = "--from 2027-01-05T10:00Z --to 2027-01-05T13:00Z";
    site.fails(&format!("submit --cluster c {other} --job-id hour --sql sum.sql --output out.csv"), 3, "taken");
    site.fails(&format!("submit --cluster c {hour} --job-id .sql/1 --sql sum.sql --output out.csv"), 2, "not kept");

    assert_eq!(site.sql("", "show tables;"), "name\nr\n");
    let columns = "column_name,column_type,null\nmeter,VARCHAR,NO\nts,TIMESTAMP,YES\nv,BIGINT,YES\n";
    assert_eq!(site.sql("", "-- what it has\nDESCRIBE R;"), columns);
    assert_eq!(
        site.sql("", "DESCRIBE SELECT v / 2 AS \"it's\" FROM r"),
        "column_name,column_type,null\nit's,DOUBLE,YES\n"
    );
    site.sql_says("", "SELEC 1", 2, "SELEC");
    site.sql_says("", "DESCRIBE nothing", 2, "no table nothing");
    site.sql_says("", "DELETE FROM r", 2, "one SELECT");
    site.sql_says("--from 2027-01-05T11:00Z --to 2027-01-05T10:00Z", "SELECT 1", 2, "no window starts");
}

#[test]
fn a_window_that_is_owed_makes_the_answer_provisional_and_results_can_be_read() {
    let site = Site::with_timed_table("");
    site.push("10:00", &[("10:01:00", 1)], "--receipt receipt");
    site.push("10:30", &[("10:31:00", 2)], "--receipt receipt");
    let sum = |to: &str| format!("SELECT sum(v) AS v FROM r WHERE ts >= '2026-01-01' AND ts < '2027-01-05 {to}'");
    assert_eq!(site.sql("", &sum("10:15")), "v\n1\n");
    site.sql_says("", &sum("10:45"), 4, "for 2027-01-05T10:15Z");
    assert_eq!(site.sql_says("--provisional", &sum("10:45"), 0, "provisional: for 2027-01-05T10:15Z"), "v\n3\n");
    let count = "SELECT count(*) AS n FROM r";
    assert_eq!(site.sql("--window 2027-01-01T10:00Z --window 2027-01-05T10:00Z", count), "n\n1\n");
    site.sql_says("--window 2027-01-05T10:01Z", count, 2, "no window starts at");
    site.sql_says("", &format!("{count} WHERE ts >= now()"), 4, "is still open; to accept");

    site.write("sum.sql", "SELECT sum(v) AS total FROM r");
    site.ok("schedule set --cluster c --name s --sql sum.sql --from 2027-01-05T10:00Z");
    site.ok("schedule backfill --cluster c --name s --from 2027-01-05T10:00Z --to 2027-01-05T10:15Z");
    let first = "SELECT total FROM results.s WHERE window_start < '2027-01-05 10:15'";
    eventually("there is a result", || site.start_sql("", first).wait_with_output().unwrap().stdout == b"total\n1\n");
    site.sql_says("", "SELECT total FROM results.s WHERE window_start > '2027-01-05'", 4, "results.s has no result");
    let both =
        "SELECT total + v AS v FROM results.s, r WHERE window_start = '2027-01-05 10:00' AND ts = '2027-01-05 10:31'";
    assert_eq!(site.sql("", both), "v\n3\n");
    assert_eq!(site.sql("", "SHOW TABLES"), "name\nr\nresults.s\nlatest.s\n");
    assert!(site.sql("", "DESCRIBE results.s").contains("\nwindow_start,TIMESTAMP"));
}

#[test]
fn a_range_from_before_the_first_receipt_is_provisional_until_its_source_is_excused() {
    let site = Site::with_timed_table("");
    site.push("10:30", &[("10:31:00", 2)], "--receipt receipt");
    let sum = "SELECT sum(v) AS v FROM r WHERE ts >= '2027-01-05 10:00' AND ts < '2027-01-05 10:45'";
    assert_eq!(site.sql_says("", sum, 0, "provisional: table \"r\" has no receipts for window"), "v\n2\n");
    site.ok("table declare-lost --cluster c --table r --node n001");
    assert_eq!(expect(site.start_sql("", sum), 0).stderr, b"");
}

#[test]
fn a_range_without_a_start_is_provisional_while_a_backlog_may_come() {
    let site = Site::with_timed_table("");
    site.push("10:30", &[("10:31:00", 2)], "--receipt receipt");
    let sum = "SELECT sum(v) AS v FROM r WHERE ts < '2027-01-05 10:45'";
    assert_eq!(site.sql_says("", sum, 0, "provisional: table \"r\" has no receipts for window"), "v\n2\n");
    let from_then = site.start_sql("--to 2027-01-05T10:45Z", "SELECT v FROM r WHERE ts >= '2027-01-05 10:30'");
    assert_eq!(expect(from_then, 0).stderr, b"");
    site.push("10:15", &[("10:16:00", 1)], "--receipt receipt");
    site.ok("table declare-lost --cluster c --table r --node n001");
    assert_eq!(expect(site.start_sql("", sum), 0).stderr, b"");
}

#[test]
fn an_answer_says_whose_readings_were_given_up() {
    let site = Site::with_timed_table("");
    site.push("10:00", &[("10:01:00", 2)], "--receipt receipt");
    site.ok("table declare-lost --cluster c --table r --node n001");
    let sum = format!("SELECT sum(v) AS v FROM r WHERE {FIRST_HOUR}");
    assert_eq!(site.sql_says("", &sum, 0, "an operator has given up readings of n001"), "v\n2\n");
}

#[test]
fn a_table_without_input_is_not_known_to_be_empty_while_a_box_is_down() {
    let (site, count) = (Site::with_timed_table(""), format!("SELECT count(*) AS n FROM r WHERE {FIRST_HOUR}"));
    let said = || String::from_utf8(expect(site.start_sql("", &count), 0).stderr).unwrap();
    eventually("all boxes are heard", || said().is_empty());
    site.ok("cluster fault --cluster c kill n002");
    eventually("it is seen to be down", || said().contains("provisional: table \"r\" has no input"));
}

#[test]
fn late_rows_of_one_table_bring_in_no_other_rows_from_outside_the_range() {
    let site = Site::with_timed_table("");
    site.push("10:00", &[("10:00:00", 1)], "");
    site.push("12:00", &[("12:01:00", 16), ("10:05:00", 32)], "");
    site.write("u.sql", "CREATE TABLE u (meter VARCHAR, ts TIMESTAMP, v BIGINT)");
    site.ok("table create --cluster c --schema u.sql");
    let hour = "--from 2027-01-05T10:00Z --to 2027-01-05T11:00Z";
    let beside =
        |other: &str| format!("SELECT sum(v) AS v, (SELECT count(*) FROM {other}) AS n FROM r WHERE {FIRST_HOUR}");
    assert_eq!(site.sql(hour, &beside("u")), "v,n\n33,0\n");
    site.ok("ingest --cluster c --node n001 --table u --window 2027-01-05T12:00Z r.csv");
    for other in ["u", "r"] {
        site.sql_says(hour, &beside(other), 2, &format!("each use of table {other:?}"));
    }
    assert_eq!(site.sql(hour, &beside(&format!("u WHERE {FIRST_HOUR}"))), "v,n\n33,1\n");
}

#[test]
fn a_window_that_has_expired_is_named() {
    let site = Site::with_timed_table("WITH (window_seconds = 1)");
    site.push("10:00", &[("10:00:00", 1), ("09:00:00", 2)], "");
    site.ok("table retention --cluster c --table r --seconds 2");
    eventually("it has expired", || !site.ok("table windows --cluster c --table r").contains("10:00"));
    for test in [FIRST_HOUR, "ts = '2027-01-05 09:00'"] {
        site.sql_says("", &format!("SELECT * FROM r WHERE {test}"), 4, "window 2027-01-05T10:00Z has expired");
    }
    assert_eq!(site.sql("", "SELECT v FROM r WHERE ts > '2027-01-05 10:00:01'"), "v\n");
}

#[tokio::test]
async fn an_analyst_may_query_and_cancel_its_own_queries_only() {
    let site = Site::with_timed_table("");
    site.push("10:00", &[("10:00:00", 1)], "");
    let post = async |token: &str, path: &str, body: Value| {
        let url = format!("{}{path}", site.node(0)["api"].as_str().unwrap());
        let token = std::fs::read_to_string(site.path(&format!("c/{token}.token"))).unwrap_or(token.into());
        let request = reqwest::Client::builder().no_proxy().build().unwrap().post(url).json(&body);
        let response = request.bearer_auth(token.trim()).send().await.unwrap();
        (response.status().as_u16(), response.text().await.unwrap())
    };
    let sum = json!({ "sql": format!("SELECT sum(v) AS v FROM r WHERE {FIRST_HOUR}") });
    assert_eq!(post("analyst", "/v1/sql", sum.clone()).await, (200, "v\n1\n".into()));
    assert_eq!(post("read", "/v1/sql", sum.clone()).await.0, 403);
    assert_eq!(post("wrong", "/v1/sql", sum).await.0, 401);
    let (status, refusal) = post("analyst", "/v1/sql", json!({ "sql": "SELECT * FROM nothing" })).await;
    assert!(status == 400 && refusal.contains("no table nothing"), "{refusal}");
    let failing = json!({ "sql": format!("SELECT 1 / (v - v) FROM r WHERE {FIRST_HOUR}") });
    assert_eq!(post("analyst", "/v1/sql", failing).await.0, 400);

    let start = async |token: &str| {
        let started = post(token, "/v1/queries", json!({ "sql": ENDLESS, "key": "k" })).await.1;
        let started: Value = serde_json::from_str(&started).unwrap();
        format!("/v1/job/cancel?id={}", started["job"]["job_id"].as_str().unwrap())
    };
    let (own, other) = (start("analyst").await, start("admin").await);
    assert_eq!(start("analyst").await, own);
    assert_eq!(post("analyst", &other, Value::Null).await.0, 403);
    assert!(post("analyst", &own, Value::Null).await.1.contains("cancelled by analyst"));
    assert!(post("admin", &other, Value::Null).await.1.contains("cancelled by admin"));

    // More than a box has threads, so the last query is answered only if cancelling frees them.
    for _ in 0..5 {
        let started = post("analyst", "/v1/queries", json!({ "sql": format!("SELECT ({ENDLESS})") })).await.1;
        let id = serde_json::from_str::<Value>(&started).unwrap()["job"]["job_id"].as_str().unwrap().to_owned();
        eventually("it computes", || site.ok_json(&format!("job show --cluster c --job-id {id}"))["phase"] == "output");
        site.ok(&format!("job cancel --cluster c --job-id {id}"));
    }
    // The same for a map whose few rows become very many.
    site.push("10:15", &[("10:15:00", 1); 3_000], "");
    let rows = format!("(SELECT v FROM r WHERE {FIRST_HOUR})");
    let joined = format!("SELECT sum(sin(a.v * b.v + c.v)) FROM {rows} a, {rows} b, {rows} c");
    let looked_up =
        format!("SELECT sum(sin(a.v * b.v + c.v)) FROM {rows} a JOIN {rows} b USING (v) JOIN {rows} c USING (v)");
    let unnested = format!("SELECT sum(u % 7) FROM (SELECT unnest(range(3000)) u FROM {rows} a, {rows} b)");
    for sql in [[&joined; 5], [&looked_up; 5], [&unnested; 5]].concat() {
        let before = site.cpu_ticks();
        let started = post("analyst", "/v1/queries", json!({ "sql": sql })).await.1;
        let id = serde_json::from_str::<Value>(&started).unwrap()["job"]["job_id"].as_str().unwrap().to_owned();
        eventually("it computes", || site.cpu_ticks() > before + 50);
        site.ok(&format!("job cancel --cluster c --job-id {id}"));
    }
    let mut last = site.start_sql("", &format!("SELECT sum(v) FROM r WHERE {FIRST_HOUR}"));
    eventually("a later query is answered", || last.try_wait().unwrap().is_some());
    expect(last, 0);
}
