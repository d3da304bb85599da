//! Random queries over random rows, full of ties and NULLs. Every cluster must give what one task gives.

use itertools::Itertools;
use rand::prelude::*;
use rayon::prelude::*;
use xorcast_model::engine::Result;

use crate::cluster::{Cluster, Tables};

const KEYS: [&str; 7] = ["k", "ts", "i", "x", "k, ts", "k, date_trunc('minute', ts)", "i, k"];
const ORDERS: [&str; 5] = ["ts", "i DESC", "x NULLS FIRST", "k DESC, i", "i % 2"];

fn rows(rng: &mut StdRng) -> Vec<[Option<String>; 4]> {
    let row = |rng: &mut StdRng| {
        let ts = format!("2027-01-05 10:{}:{}", rng.random_range(15..18), rng.random_range(10..14));
        let x = ["0.1", "-0.0", "0.0", "1e16", "-1e16", "3.3"].choose(rng).unwrap();
        let k = format!("K{}", rng.random_range(0..5));
        [k, ts, rng.random_range(-3..6).to_string(), x.to_string()].map(|value| rng.random_bool(0.93).then_some(value))
    };
    (0..rng.random_range(1..50)).map(|_| row(rng)).collect()
}

/// A query with the columns k, ts, i and x.
fn relation(rng: &mut StdRng, depth: usize) -> String {
    if depth == 0 {
        return format!("SELECT * FROM {}", ["a", "b"].choose(rng).unwrap());
    }
    let other_depth = rng.random_range(0..depth);
    let (input, other) = (relation(rng, depth - 1), relation(rng, other_depth));
    let step = rng.random_range(0..9);
    let mut pick = |choices: &[&'static str]| *choices.choose(rng).unwrap();
    let (key, order) = (pick(&KEYS), pick(&ORDERS));
    match step {
        0 => format!(
            "SELECT * FROM ({input}) WHERE {}",
            pick(&["i > 0", "x IS NOT NULL", "k <> 'K1'", "i > (SELECT avg(i) FROM b)"])
        ),
        1 => format!(
            "SELECT {} FROM ({input})",
            pick(&[
                "'K' || (i % 3) AS k, ts, i, x",
                "k, date_trunc('minute', ts) AS ts, -i AS i, x * i AS x",
                "DISTINCT *"
            ])
        ),
        2 => {
            let i = pick(&["count(*)", "count(DISTINCT i)", "max(i)", "first_value(i ORDER BY x DESC, i)"]);
            let x = pick(&["sum(x)", "avg(x)", "median(x)", "sum(DISTINCT x)", "stddev(x)"]);
            let (columns, groups) = [
                ("k, ts", "1, 2"),
                ("k, max(ts) AS ts", "1"),
                ("min(k) AS k, date_trunc('minute', ts) AS ts", "2"),
                ("k, ts", "ROLLUP (k, ts)"),
            ][key.len() % 4];
            format!("SELECT {columns}, {i} AS i, {x} AS x FROM ({input}) GROUP BY {groups}")
        }
        3 | 4 => {
            let (i, frame) = (
                pick(&["row_number()", "rank()", "lag(i)", "count(x)", "last_value(i)"]),
                pick(&["", "ROWS 1 PRECEDING"]),
            );
            let partition =
                [format!("PARTITION BY {key}"), String::new()][usize::from(step == 4 && frame.is_empty())].clone();
            format!(
                "SELECT k, ts, {i} OVER w AS i, sum(x) OVER w AS x FROM ({input}) WINDOW w AS ({partition} ORDER BY {order} {frame})"
            )
        }
        5 => {
            let (kind, side) = (pick(&["", "LEFT", "RIGHT", "FULL"]), pick(&["l", "r"]));
            let on = pick(&["l.k = r.k AND l.i < r.i", "l.k = r.k AND l.ts = r.ts", "l.x = r.x AND l.i = r.i + 1"]);
            format!("SELECT {side}.k, {side}.ts, l.i, r.x FROM ({input}) l {kind} JOIN ({other}) r ON {on}")
        }
        6 => {
            let (column, test) = (pick(&["k", "i", "ts"]), pick(&["IN", "NOT IN"]));
            format!("SELECT * FROM ({input}) WHERE {column} {test} (SELECT {column} FROM ({other}) WHERE i > 4)")
        }
        7 => format!(
            "SELECT * FROM ({input}) l {} SELECT * FROM ({other}) r",
            pick(&["UNION ALL", "UNION", "EXCEPT ALL", "INTERSECT"])
        ),
        _ => format!("SELECT * FROM ({input}) ORDER BY {order} LIMIT 15 OFFSET {}", pick(&["0", "2"])),
    }
}

/// The same rows as constants, for which no stage is needed.
fn constants(name: &str, rows: &[[Option<String>; 4]]) -> String {
    let row = |row: &[Option<String>; 4]| {
        row.iter().map(|value| value.as_ref().map_or("NULL::VARCHAR".into(), |text| format!("'{text}'"))).join(", ")
    };
    let values = rows.iter().map(row).join("), (");
    format!(
        "{name} AS (SELECT k, ts::TIMESTAMP AS ts, i::BIGINT AS i, x::DOUBLE AS x FROM (VALUES ({values})) v (k, ts, i, x))"
    )
}

fn check(seed: u64) -> Option<String> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (data, depth) = ([("a", rows(rng)), ("b", rows(rng))], rng.random_range(1..=4));
    let sql = relation(rng, depth);
    let text = |output: Result<Vec<u8>>| {
        output.map(|bytes| String::from_utf8(bytes).unwrap()).map_err(|error| format!("{error:?}"))
    };

    let mut alone = Cluster::new(0);
    let with = data.iter().map(|(name, rows)| constants(name, rows)).join(", ");
    let expected = text(alone.run(&Tables::default(), &format!("WITH {with} {sql}")));
    assert!(alone.stages.is_empty());

    for cluster in 4 * seed..4 * seed + 3 {
        let mut tables = Tables::default();
        for (name, rows) in &data {
            let csv: String = rows
                .iter()
                .map(|row| format!("{},.\n", row.iter().map(|value| value.as_deref().unwrap_or("")).join(",")))
                .collect();
            let definition = format!("CREATE TABLE {name} (k VARCHAR, ts TIMESTAMP, i BIGINT, x DOUBLE)");
            tables.add(&definition, &format!("k,ts,i,x,end\n{csv}"), 4, rng);
        }
        let output = text(Cluster::new(cluster).run(&tables, &sql));
        if output.is_err() || output != expected {
            return Some(format!("seed {seed}, cluster {cluster}: {sql}\n  got  {output:?}\n  want {expected:?}"));
        }
    }
    None
}

#[test]
fn stages_give_what_one_task_gives() {
    let seeds = std::env::var("SEEDS").map_or(1000, |seeds| seeds.parse().unwrap());
    let complaints: Vec<String> = (0..seeds).into_par_iter().filter_map(check).collect();
    let shortest = complaints.iter().sorted_by_key(|text| text.lines().next().map(str::len)).take(10);
    assert!(complaints.is_empty(), "{} failed:\n{}", complaints.len(), shortest.format("\n"));
}
