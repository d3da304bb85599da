//! Steps that share a key get one shuffle, and their tasks store the output. Keys that do not suit that cost only time.

use std::fmt::Write;

use rand::prelude::*;
use serde_json::Value;

use crate::harness::{SUBMIT, Site, WINDOW};

const BOXES: usize = 6;
const ROWS_PER_BOX: usize = 50_000;

/// Most rows have no `zone`. Two sites have so few rows that the coordinator prints them.
fn load(site: &Site) {
    site.write("t.sql", "CREATE TABLE t (site VARCHAR, zone VARCHAR, meter BIGINT, phase BIGINT, v BIGINT)");
    site.ok("cluster up --cluster c --segments 2 --nodes-per-segment 3 -s 1");
    site.ok("table create --cluster c --schema t.sql");
    let rng = &mut StdRng::seed_from_u64(1);
    for node in 0..BOXES {
        let mut text = format!("site,zone,meter,phase,v\nS11b,,1,1,{node}\n,,2,1,{node}\n");
        for _ in 0..ROWS_PER_BOX {
            let (meter, phase, v) = (rng.random_range(0..20_000), rng.random_range(0..3), rng.random::<u32>());
            let zone = if meter % 10 == 0 { format!("Z{}", meter % 7) } else { String::new() };
            writeln!(text, "S{},{zone},{meter},{phase},{v}", meter % 20 * 2 + node / 3).unwrap();
        }
        site.write(&format!("t/{node}.csv"), &text);
        site.ok(&format!("ingest --cluster c --node n{node:03} --table t --window {WINDOW} t/{node}.csv"));
    }
}

/// The report of a job whose two windows have only `shared` in common.
fn run(site: &Site, id: &str, shared: &str, order: &str) -> Value {
    let sql = format!(
        "SELECT *, v - lag(v) OVER (PARTITION BY {shared}, meter ORDER BY v) AS step,
                rank() OVER (PARTITION BY {shared}, phase, v % 64 ORDER BY v) AS place FROM t ORDER BY {order}"
    );
    site.write("job.sql", &sql);
    site.ok("reference --schema t.sql --input t --sql job.sql --output expected.csv");
    site.ok(&format!("{SUBMIT} --job-id {id} --sql job.sql --output out.csv --report report.json"));
    site.assert_expected("out.csv");
    site.json("report.json")
}

fn events(report: &Value, kind: &str) -> usize {
    report["timeline"].as_array().unwrap().iter().filter(|event| event["kind"] == kind).count()
}

#[test]
fn a_shared_key_is_used_unless_it_is_hot() {
    let site = Site::new();
    load(&site);

    let even = run(&site, "even", "site", "site DESC, meter");
    assert_eq!((events(&even, "map"), events(&even, "key_changed")), (1, 0), "{even}");
    assert!(even["counts"]["tasks_printed"].as_u64() > Some(1), "{even}");

    let hot = run(&site, "hot", "zone", "zone, meter");
    assert!(events(&hot, "key_changed") > 0, "{hot}");
}
