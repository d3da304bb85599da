//! `/openapi.json` and the example alerts agree with what a box serves.

use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use crate::harness::{SUBMIT, Site, WINDOW, eventually};
use crate::spool::File;

pub async fn call(site: &Site, role: &str, method: &str, path: &str, body: &Value) -> (StatusCode, String) {
    let url = format!("{}{path}", site.node(0)["api"].as_str().unwrap());
    let method = Method::from_bytes(method.to_uppercase().as_bytes()).unwrap();
    let mut request = reqwest::Client::builder().no_proxy().build().unwrap().request(method, url).json(body);
    if !role.is_empty() {
        request = request.bearer_auth(site.read(&format!("c/{role}.token")).trim());
    }
    let response = request.send().await.unwrap();
    (response.status(), response.text().await.unwrap())
}

/// Stricter than JSON Schema: a field that is not described does not fit.
fn fits(value: &Value, schema: &Value, document: &Value) -> bool {
    if let Some(reference) = schema["$ref"].as_str() {
        return fits(value, document.pointer(&reference[1..]).unwrap(), document);
    }
    if let Some(choices) = ["anyOf", "oneOf"].into_iter().find_map(|word| schema[word].as_array()) {
        return choices.iter().any(|choice| fits(value, choice, document));
    }
    let types = schema["type"].as_array().map_or(std::slice::from_ref(&schema["type"]), Vec::as_slice);
    types.iter().any(|kind| match (value, kind.as_str().unwrap_or_default()) {
        (Value::Object(fields), "object") => {
            let of = |name: &str| schema["properties"].get(name).unwrap_or(&schema["additionalProperties"]);
            let mut required = schema["required"].as_array().into_iter().flatten();
            fields.iter().all(|(name, field)| fits(field, of(name), document))
                && required.all(|name| fields.contains_key(name.as_str().unwrap()))
        }
        (Value::Array(items), "array") => items.iter().all(|item| fits(item, &schema["items"], document)),
        (Value::String(_), "string") => schema["enum"].as_array().is_none_or(|words| words.contains(value)),
        (Value::Number(number), "integer") => !number.is_f64(),
        (Value::Number(_), "number") | (Value::Bool(_), "boolean") | (Value::Null, "null") => true,
        _ => false,
    })
}

/// With a committed job `j`, and a schedule `s` that has a result.
fn scheduled_site() -> Site {
    let site = Site::with_small_table();
    site.ok(&format!("{SUBMIT} --job-id j --sql sum.sql --output out.csv"));
    let closed = xorcast_model::Window::containing(chrono::Utc::now().timestamp() - 900, 900);
    site.write("receipt", &File::new("a.csv", site.read("a.csv")).receipt_line());
    site.ok(&format!("ingest --cluster c --node n001 --table t --window {closed} --receipt receipt a.csv"));
    site.ok(&format!("ingest --cluster c --node n001 --table t --window {WINDOW} --receipt receipt"));
    site.ok(&format!("schedule set --cluster c --name s --sql sum.sql --from {closed}"));
    let mut result = site.command("schedule result --cluster c --name s --output out.csv");
    eventually("the schedule has a result", || result.output().unwrap().status.success());
    site
}

#[tokio::test]
async fn the_description_matches_the_router_and_its_answers() {
    let site = scheduled_site();
    let document: Value = serde_json::from_str(&call(&site, "", "get", "/openapi.json", &Value::Null).await.1).unwrap();
    let paths = document["paths"].as_object().unwrap();
    let manual = include_str!("../../../../docs/reference/api.md");
    assert!(paths.contains_key("/v1/sql"));
    paths.keys().for_each(|path| assert!(manual.contains(path), "the manual lacks {path}"));

    site.write("names.sql", "CREATE TABLE names (k VARCHAR, v BIGINT) WITH (lookup = true)");
    site.ok("table create --cluster c --schema names.sql");
    site.ok("ingest --cluster c --node n001 --table names a.csv");
    let sql = site.read("sum.sql");
    let live = site.ok("schedule live --cluster c --name s --output live.csv --wait 60");
    let result: Value =
        serde_json::from_str(&call(&site, "read", "get", "/v1/result?schedule=s", &Value::Null).await.1).unwrap();
    let example = |path: &str, name: &str| match name {
        "id" if path == "/v1/live/input" => json!(live.split(' ').next()),
        "id" if path == "/v1/result/rows" => result["job_id"].clone(),
        "id" | "job_id" => json!("j"),
        "table" if path.starts_with("/v1/lookup/") => json!("names"),
        "from" if path.starts_with("/v1/lookup/") => json!("2020-01-01T00:00Z"),
        "all" if path == "/v1/confirm" => json!(true),
        "table" => json!("t"),
        "schedule" => json!("s"),
        "name" if path.ends_with("/backfill") || path.ends_with("/accept-counts") => json!("s"),
        "from" if ["/backfill", "/vouch", "/accept-counts"].iter().any(|it| path.ends_with(it)) => json!(WINDOW),
        "to" if path.ends_with("/vouch") => json!("2027-01-05T10:30Z"),
        "name" => json!("other"),
        "url" => json!("http://127.0.0.1:9"),
        "node" => json!("n001"),
        "segment" => json!(0),
        "part" => json!("0"),
        "slice" => json!("0"),
        "slices" => json!("2"),
        "retention_s" => json!(86_400),
        "key" => json!("k"),
        "column" => json!("v"),
        "statement" if path.ends_with("/alter") => json!("ALTER TABLE t ADD COLUMN w BIGINT"),
        "created_at" => json!(0),
        "statement" => json!(site.read("t.sql")),
        "sql" => json!(sql),
        "windows" => json!([WINDOW]),
        "window" => json!(WINDOW),
        "files" => json!([]),
        "file" if !path.ends_with("/declare-lost") => json!("a.csv"),
        "text" => json!("none"),
        _ => Value::Null,
    };
    for (path, operations) in paths {
        for method in ["get", "post", "put", "delete", "patch"] {
            let Some(operation) = operations.get(method) else {
                let status = call(&site, "admin", method, path, &Value::Null).await.0;
                assert_eq!(status, StatusCode::METHOD_NOT_ALLOWED, "{method} {path} is not described");
                continue;
            };
            let role = operation["security"][0]["token"][0].as_str().unwrap_or("");
            let roles =
                if role == "write" { ["", "read", "analyst", "write"] } else { ["", "write", "read", "analyst"] };
            for lesser in roles.into_iter().take_while(|&lesser| lesser != role) {
                let status = call(&site, lesser, method, path, &Value::Null).await.0;
                assert!([401, 403].contains(&status.as_u16()), "{method} {path} lets in {lesser:?}");
            }
            let required = operation["parameters"].as_array().unwrap().iter().filter(|it| it["required"] == true);
            let pair = |name: &str| format!("{name}={}&", example(path, name).as_str().unwrap());
            let query: String = required.map(|parameter| pair(parameter["name"].as_str().unwrap())).collect();
            let body = operation["requestBody"]["content"]["application/json"]["schema"]["$ref"].as_str();
            let fields = body.and_then(|name| document.pointer(&name[1..])?["properties"].as_object());
            let fields = fields.into_iter().flatten().map(|(name, _)| (name.clone(), example(path, name)));
            let body = fields.filter(|(_, value)| !value.is_null()).collect();
            // Job `j` is the admin's.
            let role = if path == "/v1/job/cancel" { "admin" } else { role };
            let (status, answer) = call(&site, role, method, &format!("{path}?{query}"), &body).await;
            if path == "/v1/found" {
                assert_eq!(status, StatusCode::CONFLICT, "a running cluster was founded again: {answer}");
                continue;
            }
            // Only the leader answers these, or they take the backup's own format. Its drill asks them.
            if path.starts_with("/v1/backup/") || path.starts_with("/v1/restore/") {
                continue;
            }
            // These take rows, and the example is none.
            let expected = match path.as_str() {
                "/v1/write" => StatusCode::BAD_REQUEST,
                "/api/v2/write" => StatusCode::NOT_FOUND,
                "/ping" => StatusCode::NO_CONTENT,
                _ => StatusCode::OK,
            };
            assert_eq!(status, expected, "{method} {path}: {answer}");
            if let Some(schema) = operation["responses"]["200"]["content"]["application/json"].get("schema") {
                assert!(fits(&serde_json::from_str(&answer).unwrap(), schema, &document), "{method} {path}: {answer}");
            }
        }
    }
}

#[tokio::test]
async fn the_leader_has_every_metric_that_the_example_alerts_read() {
    let site = scheduled_site();
    let leader = site.ok_json("status --cluster c --json")["leader"].as_str().unwrap()[1..].parse().unwrap();
    let url = format!("{}/metrics", site.node(leader)["api"].as_str().unwrap());
    let request = reqwest::Client::builder().no_proxy().build().unwrap().get(url);
    let page = request.bearer_auth(site.read("c/read.token").trim()).send().await.unwrap().text().await.unwrap();
    let alerts = include_str!("../../../../examples/prometheus/alerts.yml");
    for name in alerts.split(|c: char| !c.is_ascii_lowercase() && c != '_').filter(|it| it.starts_with("xorcast_")) {
        assert!(page.lines().any(|line| line.split(['{', ' ']).next() == Some(name)), "{name} is not in {page}");
    }
    assert!(
        page.contains("\nxorcast_slot_seconds{schedule=\"s\"} 900\n")
            && page.contains("\nxorcast_boxes{segment=\"0\"} 5\n")
    );
}
