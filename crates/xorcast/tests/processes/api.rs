//! The HTTP API, as a client other than ours meets it.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use crate::harness::{Site, WINDOW};

struct Caller {
    api: String,
    token: String,
}

impl Caller {
    fn new(site: &Site, token: &str) -> Self {
        Self { api: site.node(3)["api"].as_str().unwrap().to_owned(), token: token.trim().to_owned() }
    }

    async fn call(&self, method: Method, path: &str, body: impl ToString) -> (StatusCode, String) {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = client.request(method, format!("{}{path}", self.api)).bearer_auth(&self.token);
        let response = request.body(body.to_string()).send().await.unwrap();
        (response.status(), response.text().await.unwrap())
    }
}

#[tokio::test]
async fn a_misspelt_parameter_that_would_choose_the_answer_is_refused() {
    let site = Site::with_small_table();
    let reader = Caller::new(&site, &site.read("c/read.token"));
    for path in ["result?schedule=s&", "result/output?schedule=s&", "job/output?id=j&", "jobs?", "windows?table=t&"] {
        let (status, said) = reader.call(Method::GET, &format!("/v1/{path}windw=1"), "").await;
        assert!(status == StatusCode::BAD_REQUEST && said.contains("windw"), "{path}: {said}");
    }
}

/// Runs a command through a relay to the first box, and gives what it sent on each connection.
fn sent_by(site: &Site, words: &str) -> Vec<Vec<u8>> {
    let (listener, mut state) = (TcpListener::bind("127.0.0.1:0").unwrap(), site.json("c/cluster.json"));
    let (address, sent) = (address_of_first_box(site), Arc::new(Mutex::new(Vec::new())));
    state["nodes"].as_array_mut().unwrap().truncate(1);
    state["nodes"][0]["api"] = format!("http://{}", listener.local_addr().unwrap()).into();
    // So that files are uploaded, as to a box on another machine.
    state["nodes"][0]["process"].take();
    std::fs::create_dir_all(site.path("far")).unwrap();
    site.write("far/cluster.json", &state.to_string());
    site.write("far/admin.token", &site.read("c/admin.token"));
    let record = sent.clone();
    thread::spawn(move || {
        for (index, mut near) in listener.incoming().flatten().enumerate() {
            let (mut far, record) = (TcpStream::connect(&address).unwrap(), record.clone());
            let (mut answers, mut back) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            record.lock().push(Vec::new());
            thread::spawn(move || std::io::copy(&mut answers, &mut back));
            thread::spawn(move || {
                let mut piece = [0; 4096];
                while let Ok(length @ 1..) = near.read(&mut piece) {
                    record.lock()[index].extend_from_slice(&piece[..length]);
                    far.write_all(&piece[..length]).unwrap();
                }
            });
        }
    });
    site.ok(&format!("{words} --cluster far"));
    sent.lock().clone()
}

fn send_again(site: &Site, connections: Vec<Vec<u8>>) {
    for requests in connections {
        let mut late = TcpStream::connect(address_of_first_box(site)).unwrap();
        late.write_all(&[&requests, &b"GET /health HTTP/1.1\r\nconnection: close\r\n\r\n"[..]].concat()).unwrap();
        assert!(std::io::read_to_string(late).unwrap().ends_with("up\n"));
    }
}

fn address_of_first_box(site: &Site) -> String {
    site.node(0)["api"].as_str().unwrap().replace("http://", "")
}

#[tokio::test]
async fn a_copy_of_a_command_that_a_box_gets_late_undoes_no_later_command() {
    let site = Site::with_small_table();
    let admin = Caller::new(&site, &site.read("c/admin.token"));
    let mut stale = sent_by(&site, "table retention --table t --seconds 100000");
    stale.extend(sent_by(&site, "schedule set --name s --sql sum.sql"));
    let correction = json!({ "table": "t", "retention_s": 200_000 });
    assert_eq!(admin.call(Method::POST, "/v1/table/retention", correction).await.0, StatusCode::OK);
    site.ok("schedule remove --cluster c --name s");
    send_again(&site, stale);
    assert!(admin.call(Method::GET, "/v1/tables", "").await.1.contains(r#""retention_s":200000"#));
    assert_eq!(admin.call(Method::GET, "/v1/schedules", "").await.1, "[]");
}

#[test]
fn a_copy_of_a_merge_that_a_box_gets_late_undoes_no_later_merge() {
    let site = Site::with_small_table();
    site.write("l.sql", "CREATE TABLE l (k VARCHAR, v BIGINT) WITH (lookup = true)");
    site.ok("table create --cluster c --schema l.sql");
    site.ok("ingest --cluster c --node n000 --table l a.csv");
    site.write("old.csv", "k,v\nx,7\n");
    site.write("new.csv", "k,v\nx,8\n");
    let stale = sent_by(&site, "ingest --node n000 --table l --merge-on k old.csv");
    site.ok("ingest --cluster c --node n000 --table l --merge-on k new.csv");
    send_again(&site, stale);
    assert_eq!(site.sql("", "SELECT v FROM l WHERE k = 'x'"), "v\n8\n");
}

#[test]
fn a_copy_of_a_write_off_that_was_hedged_while_it_ran_does_nothing_afterwards() {
    let site = Site::with_small_table();
    let sent = String::from_utf8(sent_by(&site, "table write-off --table t --segment 0 --accept-loss").concat());
    let (sent, header) = (sent.unwrap(), "xorcast-position: ");
    let first = sent.lines().filter_map(|it| it.strip_prefix(header)?.parse::<u64>().ok()).min().unwrap();
    let body = json!({ "table": "t", "segment": 0, "accept_loss": true }).to_string();
    let mut late = TcpStream::connect(address_of_first_box(&site)).unwrap();
    let (token, length, after_its_beginning) = (site.read("c/admin.token"), body.len(), first + 1);
    write!(
        late,
        "POST /v1/table/write-off HTTP/1.1\r\nconnection: close\r\nauthorization: Bearer {}\r\n{header}{after_its_beginning}\r\n\
         content-type: application/json\r\ncontent-length: {length}\r\n\r\n{body}",
        token.trim()
    )
    .unwrap();
    let answer = std::io::read_to_string(late).unwrap();
    assert!(answer.contains("came in between"), "{answer}");
}

#[tokio::test]
async fn tokens_decide_who_may_read_and_who_may_change() {
    let site = Site::with_small_table();
    let tokens = ["c/admin.token", "c/read.token"].map(|name| site.read(name));
    let (reader, stranger) = (Caller::new(&site, &tokens[1]), Caller::new(&site, "guess"));
    assert_eq!(stranger.call(Method::GET, "/health", "").await.0, StatusCode::OK);
    for path in ["/v1/status", "/v1/tables", "/v1/windows?table=t", "/v1/jobs"] {
        assert_eq!(stranger.call(Method::GET, path, "").await.0, StatusCode::UNAUTHORIZED);
        assert_eq!(reader.call(Method::GET, path, "").await.0, StatusCode::OK);
    }
    for path in ["/v1/tables", "/v1/ingest", "/v1/jobs", "/v1/job/cancel?id=j", "/v1/recover"] {
        assert_eq!(stranger.call(Method::POST, path, "{}").await.0, StatusCode::UNAUTHORIZED);
        assert_eq!(reader.call(Method::POST, path, "{}").await.0, StatusCode::FORBIDDEN);
    }
    assert_eq!(reader.call(Method::PUT, "/v1/upload?key=k", "").await.0, StatusCode::FORBIDDEN);
    for secret in ["c/admin.token", "c/read.token", "c/keys.toml"] {
        assert_eq!(site.path(secret).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    for public in ["c/grid.toml", "c/cluster.json", "c/logs/n003.log"] {
        assert!(tokens.iter().all(|token| !site.read(public).contains(token.trim())));
    }
}

#[tokio::test]
async fn an_upload_that_the_disk_has_damaged_is_not_acknowledged() {
    let site = Site::with_small_table();
    let admin = Caller::new(&site, &site.read("c/admin.token"));
    for (on_disk, expected) in [("k,v\nz,8\n", StatusCode::SERVICE_UNAVAILABLE), ("k,v\nz,9\n", StatusCode::OK)] {
        assert_eq!(admin.call(Method::PUT, "/v1/upload?key=k", "k,v\nz,9\n").await.0, StatusCode::OK);
        std::fs::write(&crate::harness::entries(&site.path("c/data/n003/inbox"))[0], on_disk).unwrap();
        let ingest = json!({ "table": "t", "window": WINDOW, "files": [{ "name": "b.csv", "key": "k" }] });
        assert_eq!(admin.call(Method::POST, "/v1/ingest", ingest).await.0, expected);
    }
}

#[tokio::test]
async fn a_remote_client_uploads_submits_and_resumes_a_download() {
    let site = Site::with_small_table();
    let admin = Caller::new(&site, &site.read("c/admin.token"));
    let ingest = |key: &str| json!({ "table": "t", "window": WINDOW, "files": [{ "name": "b.csv", "key": key }] });
    assert_eq!(admin.call(Method::PUT, "/v1/upload?key=k1", "k,v\nz,9\n").await.0, StatusCode::OK);
    let (_, acknowledged) = admin.call(Method::POST, "/v1/ingest", ingest("k1")).await;
    assert_eq!(acknowledged, r#"[{"name":"b.csv","rows":1,"is_new":true,"same_as":null}]"#);
    assert_eq!(admin.call(Method::POST, "/v1/ingest", ingest("k1")).await.0, StatusCode::SERVICE_UNAVAILABLE);
    for key in ["../../../../a.csv", site.path("a.csv").to_str().unwrap()] {
        assert_eq!(admin.call(Method::POST, "/v1/ingest", ingest(key)).await.0, StatusCode::BAD_REQUEST);
    }
    assert!(site.path("a.csv").exists());

    let submit = json!({ "job_id": "j", "sql": site.read("sum.sql"), "windows": [WINDOW] });
    assert_eq!(admin.call(Method::POST, "/v1/jobs", submit).await.0, StatusCode::OK);
    let job: Value = serde_json::from_str(&admin.call(Method::GET, "/v1/job?id=j&wait_ms=60000", "").await.1).unwrap();
    assert_eq!((&job["state"], &job["submitted_by"]), (&"committed".into(), &"admin".into()));
    let whole = "k,v\nx,4\ny,2\nz,9\n";
    for offset in 0..=whole.len() {
        assert_eq!(
            admin.call(Method::GET, &format!("/v1/job/output?id=j&offset={offset}"), "").await.1,
            whole[offset..]
        );
    }
    let (status, error) = admin.call(Method::POST, "/v1/jobs", "not JSON").await;
    assert!(status == StatusCode::BAD_REQUEST && error.contains(r#""kind":"invalid""#));
}

#[tokio::test]
async fn a_querys_output_is_for_its_owner_and_admins() {
    let site = Site::with_small_table();
    let [admin, analyst, reader] =
        ["admin", "analyst", "read"].map(|it| Caller::new(&site, &site.read(&format!("c/{it}.token"))));
    for (owner, allowed) in [(&analyst, [true, true, false]), (&admin, [true, false, false])] {
        let started =
            owner.call(Method::POST, "/v1/queries", json!({ "sql": "SELECT * FROM t", "windows": [WINDOW] })).await.1;
        let id = serde_json::from_str::<Value>(&started).unwrap()["job"]["job_id"].as_str().unwrap().to_owned();
        owner.call(Method::GET, &format!("/v1/job?id={id}&wait_ms=60000"), "").await;
        for (caller, is_allowed) in [&admin, &analyst, &reader].into_iter().zip(allowed) {
            for path in ["output?", "output/slice?slice=0&slices=1&"] {
                let status = caller.call(Method::GET, &format!("/v1/job/{path}id={id}"), "").await.0;
                assert_eq!(status, if is_allowed { StatusCode::OK } else { StatusCode::FORBIDDEN });
            }
        }
    }
}

#[tokio::test]
async fn a_schedule_with_an_accent_has_its_output() {
    let site = Site::with_small_table();
    site.ok(&format!("schedule set --cluster c --name süd --sql sum.sql --from {WINDOW} --grace 0"));
    site.ok(&format!("schedule backfill --cluster c --name süd --from {WINDOW} --to 2027-01-05T10:30Z"));
    let path = format!("/v1/result/output?schedule=s%C3%BCd&window={WINDOW}&provisional=true&wait_ms=60000");
    let answer = Caller::new(&site, &site.read("c/read.token")).call(Method::GET, &path, "").await;
    assert_eq!(answer, (StatusCode::OK, "k,v\nx,4\ny,2\n".into()));
}

#[test]
fn an_output_is_not_fetched_under_the_other_formats_name() {
    let site = Site::with_small_table();
    for (own, other) in [("csv", "parquet"), ("parquet", "CSV")] {
        site.ok(&format!("submit --cluster c --window {WINDOW} --job-id {own} --sql sum.sql --output out.{own}"));
        site.fails(&format!("job fetch --cluster c --job-id {own} --output x.{other}"), 2, "another name");
        assert!(!site.path(&format!("x.{other}")).exists());
        site.ok(&format!("job fetch --cluster c --job-id {own} --output any.dat"));
    }
}

#[tokio::test]
async fn a_request_whose_client_left_while_the_box_stood_still_is_not_carried_out() {
    let site = Site::with_small_table();
    let admin = Caller::new(&site, &site.read("c/admin.token"));
    site.ok("schedule set --cluster c --name s --sql sum.sql");
    for _ in 0..3 {
        site.ok("cluster fault pause --cluster c n003");
        let (body, token) = (r#"{"name": "s"}"#, &admin.token);
        let head = format!("Host: a\r\nAuthorization: Bearer {token}\r\nContent-Length: {}", body.len());
        let mut stream = TcpStream::connect(admin.api.trim_start_matches("http://")).unwrap();
        stream.write_all(format!("POST /v1/schedule/remove HTTP/1.1\r\n{head}\r\n\r\n{body}").as_bytes()).unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        site.ok("cluster fault resume --cluster c n003");
        _ = stream.read_to_end(&mut Vec::new());
        // This follows it through the same box.
        assert_eq!(
            admin.call(Method::POST, "/v1/tables", json!({ "statement": site.read("t.sql") })).await.0,
            StatusCode::OK
        );
        assert!(admin.call(Method::GET, "/v1/schedules", "").await.1.contains(r#""name":"s""#));
    }
}

#[tokio::test]
async fn the_reason_of_a_failed_query_is_only_for_who_asked() {
    let site = Site::with_small_table();
    let [admin, reader] = ["c/admin.token", "c/read.token"].map(|name| Caller::new(&site, &site.read(name)));
    let query = json!({ "sql": "SELECT concat(k, reverse('terces'))::INT FROM t", "windows": [WINDOW] });
    let (_, started) = admin.call(Method::POST, "/v1/queries", query).await;
    let started: Value = serde_json::from_str(&started).unwrap();
    let id: String =
        url::form_urlencoded::byte_serialize(started["job"]["job_id"].as_str().unwrap().as_bytes()).collect();
    for path in [&format!("/v1/job?id={id}&wait_ms=60000"), "/v1/jobs"] {
        assert!(admin.call(Method::GET, path, "").await.1.contains("secret"));
        let (status, seen) = reader.call(Method::GET, path, "").await;
        assert!(status == StatusCode::OK && seen.contains("failed") && !seen.contains("secret"), "{seen}");
    }
}

#[tokio::test]
async fn a_large_output_comes_whole_in_compressed_slices_though_a_segment_is_paused() {
    let site = Site::new();
    let rows =
        String::from_iter((0..400_000_u64).map(|it| format!("{it},{:x}\n", it.wrapping_mul(0x9e37_79b9_7f4a_7c15))));
    let whole = format!("k,v\n{rows}");
    site.write("t.sql", "CREATE TABLE t (k BIGINT NOT NULL, v VARCHAR)");
    site.write("a.csv", &whole);
    site.write("all.sql", "SELECT * FROM t ORDER BY k");
    site.ok("cluster up --cluster c --segments 3 --nodes-per-segment 3 -s 1");
    site.ok("table create --cluster c --schema t.sql");
    site.ok(&format!("ingest --cluster c --node n001 --table t --window {WINDOW} a.csv"));
    site.ok(&format!("submit --cluster c --window {WINDOW} --job-id j --sql all.sql --output out.csv"));
    assert!(site.read("out.csv") == whole);

    let (reader, mut text, mut sizes) = (Caller::new(&site, &site.read("c/read.token")), Vec::new(), Vec::new());
    for slice in 0..3 {
        let url = format!("{}/v1/job/output/slice?id=j&slice={slice}&slices=3", reader.api);
        let request = reqwest::Client::builder().no_proxy().build().unwrap().get(url).bearer_auth(&reader.token);
        let response = request.send().await.unwrap();
        assert_eq!(response.headers()["xorcast-offset"], text.len().to_string());
        let frames = response.bytes().await.unwrap();
        sizes.push(frames.len());
        zstd::stream::copy_decode(&frames[..], &mut text).unwrap_or_else(|_| assert!(frames.is_empty()));
    }
    assert!(text == whole.as_bytes() && sizes.iter().all(|&it| it < whole.len() / 2), "{sizes:?}");
    for bad in ["slice=3&slices=3", "slice=0&slices=0"] {
        let status = reader.call(Method::GET, &format!("/v1/job/output/slice?id=j&{bad}"), "").await.0;
        assert_eq!(status, StatusCode::BAD_REQUEST);
    }

    site.ok("cluster fault --cluster c pause n006 n007 n008");
    site.ok("job fetch --cluster c --job-id j --output again.csv");
    assert!(site.read("again.csv") == whole);
}
