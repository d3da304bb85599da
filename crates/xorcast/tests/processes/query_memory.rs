//! A query that needs more than a box has fails as its own fault, and one that is merely large does not.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use chrono::{DateTime, Utc};
use futures::future::join_all;
use serde_json::json;
use xorcast_model::Window;

use crate::harness::{Site, WINDOW, eventually};
use crate::openapi::call;

/// Three boxes, and a table `t` whose `id` counts up to `rows`.
fn site(options: &str, rows: usize) -> Site {
    let site = Site::new();
    site.write("t.sql", "CREATE TABLE t (id BIGINT)");
    site.write("a.csv", &format!("id\n{}", String::from_iter((0..rows).map(|id| format!("{id}\n")))));
    site.ok(&format!("cluster up --cluster c --segments 1 --nodes-per-segment 3 --threads 1 {options}"));
    site.ok("table create --cluster c --schema t.sql");
    site.ok(&format!("ingest --cluster c --node n001 --table t --window {WINDOW} a.csv"));
    site
}

fn submit(site: &Site, id: &str, sql: &str) -> String {
    site.write("job.sql", sql);
    format!("submit --cluster c --window {WINDOW} --sql job.sql --output out.csv --job-id {id}")
}

#[test]
fn a_list_that_cannot_spill_fails_the_job_and_no_box() {
    let site = site("--memory-mib 128", 400_000);
    let sql = "SELECT array_length(array_agg(repeat('a', 1500) || id)) FROM t";
    site.fails(&submit(&site, "list", sql), 4, "out of memory");
    assert!((0..3).all(|index| site.peak_mib(index) < 400));
    site.ok(&submit(&site, "count", "SELECT count(*) FROM t"));
}

#[test]
fn a_cancelled_job_gives_its_threads_back() {
    let site = site("", 20_000);
    let slow = "SELECT sum(levenshtein(repeat('ab', 2000 + id % 2), repeat('xy', 2000) || id)) FROM t";
    site.command(&(submit(&site, "slow", slow) + " --timeout 3")).output().unwrap();
    site.ok("job cancel --cluster c --job-id slow");
    site.ok(&(submit(&site, "sum", "SELECT sum(id * id % 7) FROM t") + " --timeout 60"));
}

#[test]
fn a_value_may_be_larger_than_an_object() {
    let site = site("--mbps 2000", 1_000_000);
    site.ok(&submit(&site, "value", "SELECT string_agg(md5(id::VARCHAR), '') AS text FROM t"));
    assert_eq!(site.read("out.csv").len(), "text\n\n".len() + 1_000_000 * 32);
}

#[test]
fn one_keys_map_output_may_be_larger_than_a_message() {
    let site = site("--mbps 2000", 50_000);
    let tag = Vec::from_iter((0..8).map(|part| format!("md5(id || '{part}' || n)"))).join(" || ");
    let tags = format!("SELECT id, n, {tag} AS tag FROM t, generate_series(1, 12) g (n)");
    let sql =
        format!("SELECT count(earlier) AS n FROM (SELECT lag(tag) OVER (ORDER BY id, n) AS earlier FROM ({tags}))");
    site.ok(&submit(&site, "tags", &sql));
    assert_eq!(site.read("out.csv"), "n\n599999\n");
}

#[test]
fn postgres_clients_that_stop_reading_hold_little_memory() {
    let site = site("--mbps 2000", 30_000);
    let columns = Vec::from_iter((0..16).map(|column| format!("md5(id || '{column}') AS c{column}"))).join(", ");
    let sql = format!("SET xorcast.from = '{WINDOW}'; SELECT {columns} FROM t\0");
    let stall = |_| {
        let mut socket = TcpStream::connect(site.node(1)["postgres"].as_str().unwrap()).unwrap();
        let password = site.read("c/analyst.token").trim().to_owned() + "\0";
        for (kind, body) in [("", "\0\x03\0\0user\0me\0\0"), ("p", &password), ("Q", &sql)] {
            let length = (body.len() as u32 + 4).to_be_bytes();
            socket.write_all(&[kind.as_bytes(), &length, body.as_bytes()].concat()).unwrap();
        }
        socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        socket.read_exact(&mut [0; 10_000]).unwrap();
        socket
    };
    let _stalled = Vec::from_iter((0..24).map(stall));
    assert!(site.peak_mib(1) < 400, "{} MiB", site.peak_mib(1));
}

#[tokio::test]
async fn queries_of_a_live_result_wait_before_they_load_their_input() {
    let (site, window) = (Site::new(), Window::containing(Utc::now().timestamp() - 3_600, 3_600));
    let time = DateTime::from_timestamp(window.start_unix_s, 0).unwrap().format("%FT%TZ");
    let note = |key: u64| xorcast_model::Digest::of(&key.to_le_bytes());
    site.write(
        "notes.csv",
        &format!("k,note\n{}", String::from_iter((0..50_000).map(|k| format!("{k},{}\n", note(k))))),
    );
    site.write("a.csv", &format!("ts,k\n{time},1\n"));
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 3 --threads 1 --memory-mib 128");
    for table in [
        "notes (k BIGINT, note VARCHAR) WITH (lookup = true)",
        "r (ts TIMESTAMP, k BIGINT) WITH (window_seconds = 3600)",
    ] {
        site.write("t.sql", &format!("CREATE TABLE {table}"));
        site.ok("table create --cluster c --schema t.sql");
    }
    site.ok("ingest --cluster c --node n000 --table notes notes.csv");
    site.ok(&format!("ingest --cluster c --node n000 --table r --window {window} a.csv"));
    site.write("s.sql", "SELECT k, count(ts) AS n FROM notes LEFT JOIN r USING (k) GROUP BY 1");
    site.ok(&format!("schedule set --cluster c --name s --sql s.sql --from {window} --key k --count n"));
    let query = json!({ "sql": "SELECT count(note) AS n FROM live.s JOIN notes USING (k)", "provisional": true });
    let ask = || call(&site, "analyst", "post", "/v1/sql", &query);
    eventually("there is a live result", || {
        site.command("schedule live --cluster c --name s --output out.csv").output().unwrap().status.success()
    });
    let answers = join_all((0..150).map(|_| ask())).await;
    assert!(answers.iter().all(|(status, _)| status.is_success()), "{:?}", answers.iter().max());
    assert!(site.peak_mib(0) < 160, "{} MiB", site.peak_mib(0));
}
