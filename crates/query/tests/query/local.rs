//! Random queries that are proved to stay in their window. Window by window, each must give what it gives over all rows.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use rand::prelude::*;
use rayon::prelude::*;
use xorcast_model::engine::{OutputFormat, Query, QueryTable};
use xorcast_model::{OwnWindow, Window};
use xorcast_query::{Reference, TableFiles, engine, reference};

const WINDOW_S: i64 = 900;
const WINDOWS: i64 = 3;
/// 2027-01-05T10:00Z.
const START_S: i64 = 1_799_143_200;
const TABLE: &str = "CREATE TABLE r (ts TIMESTAMP, k INTEGER, v INTEGER, began TIMESTAMP) WITH (time_column = 'ts')";

const TIMES: [&str; 16] = [
    "t",
    "t",
    "t",
    "t",
    "date_trunc('minute', t)",
    "time_bucket('5 minutes', t)",
    "date_bin('15 minutes', t)",
    "date_bin('5 minutes', t, TIMESTAMP '2000-01-01')",
    "date_bin('15 minutes', t, TIMESTAMP '2000-01-01 00:05:00')",
    "time_bucket('15 minutes', t, INTERVAL '5 minutes')",
    "time_bucket('10 minutes', t)",
    "date_trunc('hour', t)",
    "t + INTERVAL '5 minutes'",
    "t::DATE::TIMESTAMP",
    "CASE WHEN v > 2 THEN t END",
    "coalesce(t, TIMESTAMP '2000-01-01')",
];
const JOIN_TESTS: [&str; 10] = [
    "a.t = b.t",
    "a.t = b.t AND a.k = b.k",
    "b.t = date_bin('15 minutes', a.t) AND a.v < b.v",
    "a.t IS NOT DISTINCT FROM b.t",
    "b.t = a.t AND a.k <> b.k",
    "a.k = b.k",
    "a.t = b.t OR a.k = b.k",
    "a.t = a.t AND a.k = b.k",
    "b.t = a.t - INTERVAL '5 minutes'",
    "a.k = b.k AND b.t <= a.t",
];
const KEYS: [&str; 6] = ["t", "k, t", "k, date_bin('15 minutes', t)", "k", "hour(t)", "t IS NULL"];
const EDGES: [&str; 9] = [
    "window_start()",
    "window_start()",
    "window_end()",
    "window_end()",
    "window_start() + INTERVAL '5 minutes'",
    "window_end() - INTERVAL '20 minutes'",
    "date_trunc('hour', window_start())",
    "time_bucket('10 minutes', window_start() + INTERVAL '3 minutes')",
    "time_bucket('10 minutes', window_end() - INTERVAL '1 minute')",
];

fn pick<const N: usize>(rng: &mut StdRng, all: [&'static str; N]) -> &'static str {
    all.choose(rng).unwrap()
}

/// Rows of `k`, `t` and `v`. Every group has `t` among its keys, since one that has no time is meant to be the window's.
fn relation(rng: &mut StdRng, depth: usize) -> String {
    let Some(depth) = depth.checked_sub(1) else {
        return format!("SELECT k, {} AS t, v FROM r", pick(rng, ["ts", "ts", "ts", "ts", "ts", "began"]));
    };
    let other_depth = rng.random_range(0..=depth);
    let (a, b) = (relation(rng, depth), relation(rng, other_depth));
    let (time, keys, test) = (pick(rng, TIMES), pick(rng, KEYS), pick(rng, JOIN_TESTS));
    match rng.random_range(0..11) {
        0 => format!("SELECT k, {time} AS t, v FROM ({a}) a"),
        1 => format!("SELECT k, {time} AS t, sum(v) AS v FROM ({a}) a WHERE v > 0 GROUP BY 1, 2"),
        2 => {
            let (groups, time) = (pick(rng, ["t", "t", "t, ROLLUP (k)"]), pick(rng, ["t", "max(t)"]));
            format!("SELECT min(k) AS k, {time} AS t, count(*) AS v FROM ({a}) a GROUP BY {groups}")
        }
        3 => {
            let call = pick(rng, ["sum(v)", "lag(v)", "rank()"]);
            format!("SELECT k, t, {call} OVER (PARTITION BY {keys} ORDER BY t, k, v) AS v FROM ({a}) a")
        }
        4 => format!("SELECT k, min(t) OVER (PARTITION BY {keys}) AS t, v FROM ({a}) a"),
        5 => format!("SELECT DISTINCT ON ({keys}) k, t, v FROM ({a}) a ORDER BY {keys}, v, k, t"),
        6 => format!("SELECT DISTINCT k, {time} AS t, 1 AS v FROM ({a}) a"),
        7 => {
            let set = pick(rng, ["UNION ALL", "UNION", "EXCEPT", "INTERSECT ALL"]);
            format!("SELECT * FROM ({a}) a {set} SELECT * FROM ({b}) a")
        }
        8 => format!(
            "SELECT * FROM ({a}) a WHERE {} (SELECT 1 FROM ({b}) b WHERE {test})",
            pick(rng, ["EXISTS", "NOT EXISTS"])
        ),
        _ => {
            let (kind, time) = (pick(rng, ["", "", "LEFT", "RIGHT", "FULL"]), pick(rng, ["a.t", "b.t"]));
            format!("SELECT a.k, {time} AS t, coalesce(b.v, 9) AS v FROM ({a}) a {kind} JOIN ({b}) b ON {test}")
        }
    }
}

fn own_window(number: i64) -> Option<OwnWindow> {
    let edge = |number| Window { start_unix_s: START_S + number * WINDOW_S };
    Some(OwnWindow::Between(edge(number)..edge(number + 1)))
}

/// The output's lines for one window, from the rows of some.
fn run(sql: &str, rows: &[(i64, String)], read: Range<i64>, window: i64) -> Vec<String> {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("rows.csv");
    let lines = rows.iter().filter(|(window, _)| read.contains(window)).map(|(_, line)| line).join("");
    std::fs::write(&path, format!("ts,k,v,began\n{lines}")).unwrap();
    let job = Reference {
        tables: vec![TableFiles { definition: TABLE.into(), files: vec![path] }],
        sql: sql.into(),
        now_unix_ms: 0,
        window: own_window(window),
        format: OutputFormat::Csv,
        scratch_dir: dir.path().into(),
        memory_bytes_max: 256 << 20,
    };
    let mut output = Vec::new();
    let mut keep = |bytes| {
        output.push(bytes);
        Ok(())
    };
    reference(&job, &|_| (), &mut keep).unwrap_or_else(|error| panic!("{sql}: {error}"));
    String::from_utf8(output.concat()).unwrap().lines().skip(1).map(String::from).collect()
}

/// `None` if the query is not proved to be local.
fn check(seed: u64) -> Option<Result<(), String>> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let depth = rng.random_range(1..=3);
    let rows = relation(rng, depth);
    let start = format!("t {} {}", pick(rng, [">=", ">=", ">", "="]), pick(rng, EDGES));
    let end = format!("t {} {}", pick(rng, ["<", "<", "<="]), pick(rng, EDGES));
    // Without an end, a test is taken to stop at the window's close.
    let (test, windows_read) = match rng.random_range(0..6) {
        0 => (Some(start), 2),
        1 => (Some(format!("{start} AND {end}")), WINDOWS),
        2 => (Some(end), WINDOWS),
        _ => (None, WINDOWS),
    };
    let sql =
        test.as_ref().map_or(rows.clone(), |test| format!("SELECT k, sum(v) FROM ({rows}) a WHERE {test} GROUP BY 1"));
    let tables = vec![QueryTable { name: "r".into(), definition: TABLE.into(), bytes: 0 }];
    let query = Query { sql: sql.clone(), tables, window: own_window(1), ..Query::default() };
    if engine().prove_local(&query, &BTreeMap::new()).unwrap_or_else(|error| panic!("{sql}: {error}")).is_some() {
        return None;
    }

    let time = |step: i64| format!("2027-01-05T10:{:02}:{:02}Z", step * 150 / 60, step * 150 % 60);
    let mut row = |step: i64| {
        let [k, v, began] = [2, 5, 4].map(|count| rng.random_range(0..count));
        (step * 150 / WINDOW_S, format!("{},{k},{v},{}\n", time(step), time(began)))
    };
    let data = (0..WINDOWS * 12).map(|it| row(it / 2)).collect_vec();
    let windows = if test.is_some() { 1..2 } else { 0..WINDOWS };
    let by_window = windows.flat_map(|it| run(&sql, &data, it..it + 1, it)).sorted().collect_vec();
    let over_all = run(&sql, &data, 0..windows_read, 1).into_iter().sorted().collect_vec();
    Some(if by_window == over_all { Ok(()) } else { Err(format!("seed {seed}: {sql}")) })
}

#[test]
fn a_local_query_gives_the_same_rows_by_window_as_over_all_windows() {
    let outcomes: Vec<_> = (0..2000).into_par_iter().filter_map(check).collect();
    assert!(outcomes.len() > 200, "only {} were proved", outcomes.len());
    assert_eq!(outcomes.into_iter().filter_map(Result::err).take(5).collect_vec(), [""; 0]);
}
