//! Random rows, full of ties and NULLs, and random queries over them. The tests of the program use them too.

use rand::prelude::*;

const KEYS: [&str; 7] = ["k", "ts", "i", "x", "k, ts", "k, date_trunc('minute', ts)", "i, k"];
const ORDERS: [&str; 5] = ["ts", "i DESC", "x NULLS FIRST", "k DESC, i", "i % 2"];

/// The cells k, ts, i and x.
pub fn rows(rng: &mut StdRng) -> Vec<[Option<String>; 4]> {
    let row = |rng: &mut StdRng| {
        let ts = format!("2027-01-05 10:{}:{}", rng.random_range(15..18), rng.random_range(10..14));
        let x = ["0.1", "-0.0", "0.0", "1e16", "-1e16", "3.3"].choose(rng).unwrap();
        let k = format!("K{}", rng.random_range(0..5));
        [k, ts, rng.random_range(-3..6).to_string(), x.to_string()].map(|value| rng.random_bool(0.93).then_some(value))
    };
    (0..rng.random_range(1..50)).map(|_| row(rng)).collect()
}

/// A query over tables `a` and `b`, with their columns.
pub fn relation(rng: &mut StdRng, depth: usize) -> String {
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
                pick(&["row_number()", "rank()", "lag(i)", "count(x)", "last_value(i)", "ntile(3)", "sum(i)"]),
                pick(&["", "ROWS 1 PRECEDING"]),
            );
            let partition =
                [format!("PARTITION BY {key}"), String::new()][usize::from(step == 4 && frame.is_empty())].clone();
            let x = pick(&["sum(x) OVER w", "sum(x) OVER w", "cume_dist() OVER w", "x"]);
            format!(
                "SELECT k, ts, {i} OVER w AS i, {x} AS x FROM ({input}) WINDOW w AS ({partition} ORDER BY {order} {frame})"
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

/// Steps whose keys overlap, and an order that may begin with one of them.
pub fn sharing_keys(rng: &mut StdRng) -> String {
    const TIMES: [&str; 7] = [
        "ts",
        "date_trunc('minute', ts)",
        "time_bucket(INTERVAL '2 minutes', ts)",
        "time_bucket(INTERVAL '3 minutes', ts)",
        "date_bin(INTERVAL '6 minutes', ts)",
        "time_bucket(INTERVAL '7 minutes', ts)",
        "date_trunc('hour', ts)",
    ];
    let mut rows = "SELECT * FROM a".to_owned();
    for _ in 0..rng.random_range(1..=4) {
        let step = rng.random_range(0..8);
        let mut pick = |choices: &[&'static str]| *choices.choose(rng).unwrap();
        let (name, time) = (pick(&["k", "k", "k", "k", "lower(k)", "nullif(k, 'K1')"]), pick(&TIMES));
        let number = pick(&["i", "i", "i % 2"]);
        let key = pick(&["N, T", "N, I", "N, I, T", "N, I, T", "I, T", "N"]);
        let key =
            key.split(", ").map(|part| [name, number, time]["NIT".find(part).unwrap()]).collect::<Vec<_>>().join(", ");
        let total = pick(&["sum(x)", "median(x)", "count(DISTINCT x)::DOUBLE", "max(x)"]);
        rows = match step {
            0..3 => {
                let frame = pick(&["", "ROWS 1 PRECEDING", "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"]);
                let call = pick(&["count(*) OVER w", "rank() OVER w", "lag(i) OVER w"]);
                let (i, x) = [(call, "x"), ("i", "x + count(*) OVER w"), ("i", "x + count(*) OVER w")][step];
                format!(
                    "SELECT k, ts, {i} AS i, {x} AS x FROM ({rows}) WINDOW w AS (PARTITION BY {key} ORDER BY x {frame})"
                )
            }
            3 | 4 => {
                let groups =
                    pick(&["k, i, ts", "k, i, ts", "k, ROLLUP (i, ts)", "ts, CUBE (k, i)", "ROLLUP (k, i, ts)"]);
                let renamed = format!("SELECT {name} AS k, {time} AS ts, {number} AS i, x FROM ({rows})");
                format!("SELECT k, ts, i, {total} AS x FROM ({renamed}) GROUP BY {groups}")
            }
            5 => {
                let (columns, groups) = [("max(ts) AS ts, i", "k, i"), ("ts, count(*) AS i", "k, ts")][key.len() % 2];
                format!("SELECT k, {columns}, {total} AS x FROM ({rows}) GROUP BY {groups}")
            }
            6 => format!(
                "SELECT * FROM ({rows}) QUALIFY row_number() OVER (PARTITION BY {key} ORDER BY x, i, ts, k) = 1"
            ),
            _ => {
                let (kind, side) = (pick(&["", "LEFT", "RIGHT", "FULL"]), pick(&["l", "r"]));
                let on = pick(&["l.i = r.i", "l.ts = r.ts + INTERVAL '1 minute'", "l.ts = r.ts AND l.i = r.i"]);
                let equal = pick(&["=", "=", "IS NOT DISTINCT FROM"]);
                format!(
                    "SELECT {side}.k, l.ts, {side}.i, r.x FROM ({rows}) l {kind} JOIN ({rows}) r ON l.k {equal} r.k AND {on}"
                )
            }
        };
    }
    let order = ["k", "k DESC, ts", "k NULLS FIRST, i DESC", "ts, k", "i DESC NULLS FIRST, k", "lower(k), x", "x"];
    format!("SELECT * FROM ({rows}) ORDER BY {}", order.choose(rng).unwrap())
}

pub fn definition(table: &str) -> String {
    format!("CREATE TABLE {table} (k VARCHAR, ts TIMESTAMP, i BIGINT, x DOUBLE)")
}

/// An extra column keeps a row of NULLs from being a blank line.
pub fn csv(rows: &[[Option<String>; 4]]) -> String {
    let line = |row: &[Option<String>; 4]| row.clone().map(Option::unwrap_or_default).join(",") + ",.\n";
    format!("k,ts,i,x,end\n{}", rows.iter().map(line).collect::<String>())
}
