//! The operators on runs against DataFusion's own, on random readings and random queries.

use std::sync::Arc;

use arrow::array::{
    Decimal128Array, Float64Array, Int32Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray,
};
use itertools::Itertools;
use rand::prelude::*;
use rayon::prelude::*;
use xorcast_codec::RunSet;

use crate::harness::Case;
use crate::session::table;

/// Readings with gaps, repeats and NULLs in every column but `id`, which breaks all ties.
fn readings(rng: &mut StdRng, count: usize, is_sparse: bool) -> RecordBatch {
    let (meters, seconds) = (*[1, 6, 60].choose(rng).unwrap(), *[5, 200, 5000].choose(rng).unwrap());
    let meters = if is_sparse { 1 + count as i64 } else { meters };
    let is_uuid = is_sparse && rng.random();
    let (start, null_share) = (*[-100, 1_800_000_000].choose(rng).unwrap(), *[0.0, 0.02].choose(rng).unwrap());
    let mut some = |spread: i64| {
        (0..count).map(|_| (!rng.random_bool(null_share)).then(|| rng.random_range(0..spread))).collect_vec()
    };
    let (meter, moved) = (some(meters), some(500));
    let feeder =
        meter.iter().zip(moved).map(|(meter, moved)| Some(format!("f{}", meter.unwrap_or(0) % 3 + moved? / 499)));
    let times = some(seconds).into_iter().map(|second| second.map(|second| (start + second) * 1_000_000));
    // Each meter has a level of its own, by which the codec knows it for a series.
    let level = |meter: &Option<i64>| meter.unwrap_or(0) * 7919 % 101 * 1000 - 30_000;
    let kw: Decimal128Array =
        some(20).into_iter().zip(&meter).map(|(kw, meter)| Some(i128::from(kw? + level(meter)))).collect();
    let volts: Float64Array = some(50).into_iter().map(|volts| volts.map(|volts| 230.0 + volts as f64 / 7.0)).collect();
    let name = |meter: i64| match is_uuid {
        true => format!("{:032x}", (meter as u128).wrapping_mul(u128::MAX / 7919)),
        false => format!("m{meter}"),
    };
    table([
        ("id", Arc::new(Int64Array::from_iter_values(0..count as i64))),
        ("ts", Arc::new(times.collect::<TimestampMicrosecondArray>())),
        ("meter", Arc::new(meter.iter().map(|meter| meter.map(name)).collect::<StringArray>())),
        ("feeder", Arc::new(feeder.collect::<StringArray>())),
        ("rev", Arc::new(some(3).into_iter().map(|rev| rev.map(|rev| rev as i32)).collect::<Int32Array>())),
        ("kw", Arc::new(kw.with_precision_and_scale(9, 3).unwrap())),
        ("volts", Arc::new(volts)),
    ])
}

fn pick(rng: &mut StdRng, choices: &[&str], counts: std::ops::RangeInclusive<usize>) -> Vec<String> {
    let count = rng.random_range(counts);
    choices.choose_multiple(rng, count).map(|choice| choice.to_string()).collect()
}

fn keys(rng: &mut StdRng) -> Vec<String> {
    let times = [
        "ts",
        "ts",
        "date_trunc('minute', ts)",
        "date_trunc('hour', ts)",
        "date_trunc('second', ts)",
        "date_bin(INTERVAL '5 minutes', ts)",
        "date_bin(INTERVAL '90 seconds', ts)",
        "date_bin(INTERVAL '1 minute', ts, TIMESTAMP '2000-01-01 00:00:30')",
        "date_part('minute', ts)",
        "date_part('second', ts)",
        "date_part('second', date_bin(INTERVAL '20 seconds', ts, TIMESTAMP '2000-01-01 00:00:10'))",
        "date_part('hour', ts AT TIME ZONE 'Asia/Kathmandu')",
        "CAST(ts AS DATE)",
    ];
    let others = ["feeder", "meter", "feeder", "meter", "rev", "volts", "kw > 0", "length(meter)", "feeder || rev"];
    let keys = [pick(rng, &others, 0..=2), pick(rng, &times, 0..=1)].concat().into_iter().unique().collect_vec();
    if keys.is_empty() { vec!["meter".into(), "ts".into(), "feeder".into()] } else { keys }
}

fn order(rng: &mut StdRng) -> String {
    let directions = ["", "DESC", "NULLS FIRST", "DESC NULLS LAST"];
    let columns = pick(rng, &["ts", "rev", "kw", "volts", "meter", "feeder"], 0..=3);
    columns.iter().map(|column| format!("{column} {}, ", directions.choose(rng).unwrap())).join("") + "id"
}

const COLUMNS: &str = "id, ts, meter, feeder, rev, kw, volts";
const CALLS: [&str; 19] = [
    "count(*)",
    "count(kw)",
    "count(DISTINCT meter)",
    "count(DISTINCT ts)",
    "sum(kw)",
    "sum(volts)",
    "sum(w)",
    "avg(kw)",
    "min(w)",
    "max(w)",
    "max(ts)",
    "min(meter)",
    "max(kw) FILTER (WHERE rev = 1)",
    "median(kw)",
    "stddev(kw)",
    "quantile_disc(volts, 0.95)",
    "quantile_disc(meter, 0.5)",
    "bool_or(rev > 1)",
    "sum(DISTINCT rev)",
];

/// Each step keeps the table's columns and one more, `w`, so that any can follow any other.
fn step(rng: &mut StdRng, input: &str) -> String {
    let (keys, order) = (keys(rng).join(", "), order(rng));
    let call = CALLS[..10].choose(rng).unwrap();
    let ordered = [
        "lag(kw)",
        "lead(rev, 2, 7)",
        "lag(id, -1, 0)",
        "lag(w, 0)",
        "lead(kw, 3, NULL)",
        "row_number()",
        "rank()",
        "sum(kw)",
        "first_value(kw)",
        "max(w)",
    ];
    let ordered = format!("{} OVER (PARTITION BY {keys} ORDER BY {order}", ordered.choose(rng).unwrap());
    let numbered = format!("row_number() OVER (PARTITION BY {keys} ORDER BY {order})");
    let tests = [
        "kw > 0",
        "meter <> 'm1'",
        "date_part('minute', ts) <> 1",
        "w > rev",
        "CASE WHEN rev <> 0 THEN 1 / rev = 1 END",
        "id < 0",
        "meter = 'none'",
        "ts >= TIMESTAMP '1970-01-01 00:00:59' AND feeder <> 'f1'",
        "ts < TIMESTAMP '1970-01-01 00:01:00.5'",
        "ts = TIMESTAMP '1970-01-01 00:01:00'",
    ];
    match rng.random_range(0..11) {
        0 => format!("SELECT * FROM ({input}) WHERE {}", tests.choose(rng).unwrap()),
        1 => format!("SELECT {COLUMNS}, w FROM (SELECT *, {numbered} AS n FROM ({input})) WHERE n = 1"),
        2 => format!(
            "SELECT * FROM ({input}) QUALIFY {numbered} {}",
            ["= 1", "< 2", "<= 2", "= 3", "< 40"].choose(rng).unwrap()
        ),
        3 => format!("SELECT DISTINCT ON ({keys}) * FROM ({input}) ORDER BY {keys}, {order}"),
        4 | 5 => format!("SELECT {COLUMNS}, {call} OVER (PARTITION BY {keys}) AS w FROM ({input})"),
        6 => format!("SELECT {COLUMNS}, {ordered}) AS w FROM ({input})"),
        9 | 10 => {
            let frames = [
                "RANGE UNBOUNDED PRECEDING",
                "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
                "RANGE INTERVAL '90 seconds' PRECEDING",
                "RANGE BETWEEN INTERVAL '5 seconds' PRECEDING AND INTERVAL '2 seconds' PRECEDING",
                "RANGE BETWEEN CURRENT ROW AND INTERVAL '1 day' FOLLOWING",
                "GROUPS BETWEEN CURRENT ROW AND CURRENT ROW",
                "GROUPS 2 PRECEDING",
                ", id ROWS BETWEEN 2 FOLLOWING AND 4 FOLLOWING",
            ];
            let calls = [
                "count(kw)",
                "avg(volts)",
                "sum(kw)",
                "min(kw)",
                "max(volts)",
                "var_pop(rev)",
                "rank()",
                "dense_rank()",
                "count(DISTINCT rev)",
                "count(DISTINCT meter)",
            ];
            let [call, direction, frame] = [&calls[..], &["", "DESC"], &frames].map(|all| all.choose(rng).unwrap());
            format!(
                "SELECT {COLUMNS}, {call} OVER (PARTITION BY {keys} ORDER BY ts {direction} {frame}) AS w FROM ({input})"
            )
        }
        7 => format!("SELECT {COLUMNS}, {ordered} ROWS BETWEEN 3 PRECEDING AND 1 FOLLOWING) AS w FROM ({input})"),
        _ => {
            let firsts = "min(id) AS id, ts, meter, max(feeder) AS feeder, min(rev) AS rev, max(kw) AS kw";
            format!("SELECT {firsts}, sum(volts) AS volts, count(*) AS w FROM ({input}) GROUP BY meter, ts")
        }
    }
}

fn random_query(rng: &mut StdRng) -> String {
    if rng.random_bool(0.1) {
        let (partition, group, input) =
            (keys(rng).join(", "), keys(rng).join(", "), step(rng, "SELECT *, kw AS w FROM t"));
        let totals =
            format!("sum(kw) OVER (PARTITION BY {partition}) AS a, avg(rev) OVER (PARTITION BY {partition}) AS b");
        let select =
            pick(rng, &["max(a)", "min(a)", "count(DISTINCT b)", "sum(DISTINCT a)", "sum(kw)"], 1..=3).join(", ");
        return format!("SELECT {select} FROM (SELECT *, {totals} FROM ({input})) WHERE rev < 2 GROUP BY {group}");
    }
    let input = (0..rng.random_range(0..4)).fold("SELECT *, kw AS w FROM t".to_owned(), |input, _| step(rng, &input));
    if rng.random_bool(0.3) {
        return input;
    }
    if rng.random_bool(0.1) {
        return format!("SELECT {} FROM ({input})", pick(rng, &CALLS, 1..=5).join(", "));
    }
    if rng.random_bool(0.1) {
        return format!("SELECT meter, count(*) FROM ({input}) GROUP BY 1 LIMIT 100000");
    }
    let keys = keys(rng);
    let select = [keys.clone(), pick(rng, &CALLS, 0..=5)].concat();
    let select = select.iter().enumerate().map(|(place, expr)| format!("{expr} AS c{place}")).join(", ");
    format!("SELECT {select} FROM ({input}) GROUP BY {}", keys.join(", "))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Outcome {
    had_series: bool,
    spilled: bool,
    fell_back: bool,
}

/// Set `XORCAST_SEEDS` for a longer search.
#[test]
fn random_queries_agree_with_datafusion() {
    let seeds = std::env::var("XORCAST_SEEDS").map_or(1000, |seeds| seeds.parse().unwrap());
    let run = |seed: u64, is_sparse: bool| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let count = *[0, 3, 300, 2000, 2000, 2000, 20_000].choose(rng).unwrap();
        let (rows, sql) = (readings(rng, count, is_sparse), random_query(rng));
        let working_bytes_max = *[1 << 17, 1 << 19, 1 << 20, 1 << 27, 1 << 27].choose(rng).unwrap();
        let case = Case::new(&rows, &sql, working_bytes_max)?;
        case.check(&case.ours().unwrap_or_else(|error| panic!("seed {seed}, {sql}: {error}")));
        let runs = RunSet::read(0, &case.streams.schema, &case.streams.blobs, usize::MAX).unwrap().unwrap();
        let had_series = !runs.constant().is_empty() && runs.time().is_some();
        Some(Outcome {
            had_series,
            spilled: case.resources.scratch.spilled_bytes() > 0,
            fell_back: case.fell_back.get(),
        })
    };
    let outcomes: Vec<_> = (0..seeds).into_par_iter().filter_map(|seed| run(seed, false)).collect();
    (0..seeds / 3).into_par_iter().for_each(|seed| _ = run(seed, true));
    let share = |is: fn(&Outcome) -> bool| outcomes.iter().filter(|outcome| is(outcome)).count() as f64 / seeds as f64;
    let counts = outcomes.iter().counts();
    assert!(share(|outcome| outcome.had_series && !outcome.fell_back) > 0.15, "{counts:?}");
    assert!(share(|outcome| outcome.spilled && !outcome.fell_back) > 0.02, "{counts:?}");
    assert!(share(|outcome| outcome.spilled && outcome.fell_back) > 0.02, "{counts:?}");
}
