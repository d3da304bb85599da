use std::sync::Arc;

use arrow::array::{AsArray, Decimal128Array, Float64Array, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::Float64Type;
use itertools::Itertools;
use rand::prelude::*;
use xorcast_model::engine::Resources;
use xorcast_model::{MemoryBudget, Scratch};
use xorcast_operators::with_resources;

use crate::session::{lines, plan, query, session, table};

async fn one_row(rows: &RecordBatch, select: &str) -> String {
    let mut answers = vec![];
    for (partitions, grouping) in [1, 3].into_iter().cartesian_product(["", "GROUP BY x IS NULL AND x IS NOT NULL"]) {
        match query(&session(rows, partitions), &format!("SELECT {select} FROM t {grouping}")).await {
            Ok(lines) => answers.push(lines.join("\n")),
            Err(error) => answers.push(error.find_root().to_string()),
        }
    }
    assert!(answers.iter().all_equal(), "{answers:?}");
    answers.swap_remove(0)
}

fn floats(values: &[f64]) -> RecordBatch {
    table([("x", Arc::new(Float64Array::from(values.to_vec())))])
}

fn integers(values: impl IntoIterator<Item = i64>) -> RecordBatch {
    table([("x", Arc::new(Int64Array::from_iter_values(values)))])
}

fn decimals(values: &[i128], digits: u8, scale: i8) -> RecordBatch {
    table([("x", Arc::new(Decimal128Array::from(values.to_vec()).with_precision_and_scale(digits, scale).unwrap()))])
}

fn random_rows(seed: u64, count: usize) -> RecordBatch {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut some =
        |spread: i64| (0..count).map(|_| rng.random_bool(0.9).then(|| rng.random_range(-spread..spread))).collect_vec();
    let float = |value: i64| (value / 64) as f64 * 2_f64.powi((value % 20) as i32);
    let decimals: Decimal128Array = some(1000).into_iter().map(|value| value.map(i128::from)).collect();
    table([
        ("id", Arc::new(Int64Array::from_iter_values(0..count as i64))),
        ("g", Arc::new(Int64Array::from(some(3)))),
        ("i", Arc::new(Int64Array::from(some(20)))),
        ("d", Arc::new(decimals.with_precision_and_scale(9, 2).unwrap())),
        ("x", Arc::new(some(1 << 50).into_iter().map(|value| value.map(float)).collect::<Float64Array>())),
        (
            "s",
            Arc::new(some(20).into_iter().map(|value| value.map(|value| value.to_string())).collect::<StringArray>()),
        ),
    ])
}

#[tokio::test]
async fn float_sums_round_once_in_any_order() {
    for values in [1e16, 1.0, -1e16].into_iter().permutations(3) {
        assert_eq!(one_row(&floats(&values), "sum(x), avg(x), sum(DISTINCT x)").await, "1.0 0.3333333333333333 1.0");
    }
    assert_eq!(one_row(&floats(&[f64::MAX, f64::MAX, -f64::MAX]), "sum(x) = max(x)").await, "true");
    assert_eq!(one_row(&floats(&[f64::MAX, f64::MAX]), "avg(x) = max(x)").await, "true");
    assert_eq!(one_row(&floats(&[f64::INFINITY, 1.0]), "sum(x), sum(-x), var(x)").await, "inf -inf NaN");
    assert_eq!(one_row(&floats(&[f64::INFINITY, f64::NEG_INFINITY]), "sum(x)").await, "NaN");
}

/// These floats are all multiples of 2^-20 below 2^64, so an i128 holds their sum and `as` rounds it.
#[tokio::test]
async fn float_sums_match_integer_arithmetic() {
    for seed in 0..20 {
        let rows = random_rows(seed, 500);
        let values = rows["x"].as_primitive::<Float64Type>().iter().flatten();
        let unit = 2_f64.powi(20);
        let twin = values.map(|value| (value * unit) as i128).sum::<i128>() as f64 / unit;
        assert_eq!(one_row(&rows, "sum(x)").await.parse::<f64>().unwrap(), twin);
    }
}

#[tokio::test]
async fn only_the_final_sum_must_fit() {
    let largest = 10_i128.pow(38) - 1;
    assert_eq!(one_row(&integers([i64::MAX, i64::MAX, -i64::MAX]), "sum(x)").await, i64::MAX.to_string());
    let wide = decimals(&[largest, largest, largest, -largest, -largest], 38, 0);
    assert_eq!(one_row(&wide, "sum(x)").await, largest.to_string());
    assert_eq!(one_row(&wide, "sum(CAST(x AS DECIMAL(60, 0)))").await, largest.to_string());
    for rows in [integers([i64::MAX, 1]), decimals(&[largest, 1], 38, 0), floats(&[f64::MAX, f64::MAX])] {
        let error = one_row(&rows, "sum(x)").await;
        assert!(error.contains("overflow: sum(t.x) does not fit"), "{error}");
    }
}

#[tokio::test]
async fn floats_have_one_zero_and_one_nan() {
    let select = "min(x), max(x), count(DISTINCT x), median(x), sum(x)";
    assert_eq!(one_row(&floats(&[-0.0, 0.0, -0.0]), select).await, "0.0 0.0 1 0.0 0.0");
    assert_eq!(one_row(&floats(&[-f64::NAN, 1.0, f64::NAN]), select).await, "1.0 NaN 2 NaN NaN");
}

#[tokio::test]
async fn variance_survives_a_large_mean() {
    let rows = floats(&[1e15 + 4.0, 1e15 + 7.0, 1e15 + 13.0, 1e15 + 16.0]);
    let select = "var_samp(x), var_pop(x), corr(x, -x), regr_slope(2 * x, x), regr_intercept(x + 1, x)";
    assert_eq!(one_row(&rows, select).await, "30.0 22.5 -1.0 2.0 1.0");
    assert_eq!(one_row(&floats(&[1.0]), "var_samp(x), var_pop(x), corr(x, x)").await, "NULL 0.0 NULL");
}

/// The figures are DuckDB's.
#[tokio::test]
async fn percentiles_pick_and_interpolate_as_duckdb_does() {
    let orders = [("0.95", "x"), ("0.07", "x"), ("0.55", "x"), ("0.5", "x DESC"), ("0.3", "x DESC"), ("0", "x DESC")];
    let select = orders.map(|(share, order)| format!("percentile_disc({share}) WITHIN GROUP (ORDER BY {order})"));
    assert_eq!(one_row(&integers(1..=100), &select.join(", ")).await, "95 7 55 51 71 100");
    let select = "median(x), quantile_cont(x, 0.9), quantile_cont(x, 0.1)";
    assert_eq!(one_row(&decimals(&[-1001, -1004], 9, 3), select).await, "-1.002 -1.001 -1.003");
    assert_eq!(one_row(&decimals(&[1001, 1004], 29, 3), select).await, "1.002 1.003 1.001");
    assert_eq!(one_row(&integers([1, 4]), select).await, "2.5 3.7 1.3");
    assert_eq!(
        one_row(&integers([1, 4]), "median(CAST(x AS VARCHAR)), median(to_timestamp(2 * x))").await,
        "1 1970-01-01T00:00:05"
    );
    assert!(one_row(&integers([1]), "quantile_disc(x, 1.5)").await.contains("fraction from 0 to 1"));
}

#[tokio::test]
async fn statistics_are_close_to_datafusions() {
    let rows = random_rows(1, 300);
    let builtin = datafusion::prelude::SessionContext::new();
    builtin.register_batch("t", rows.clone()).unwrap();
    let singles = "avg var_samp var_pop stddev stddev_pop".split(' ').map(|name| format!("{name}(x)"));
    let pairs =
        "covar_samp covar_pop corr regr_slope regr_intercept regr_r2 regr_avgx regr_avgy regr_sxx regr_syy regr_sxy";
    for select in singles.chain(pairs.split(' ').map(|name| format!("{name}(x, i)"))) {
        let ours: f64 = one_row(&rows, &select).await.parse().unwrap();
        let theirs: f64 = query(&builtin, &format!("SELECT {select} FROM t")).await.unwrap()[0].parse().unwrap();
        assert!((ours / theirs - 1.0).abs() < 1e-10, "{select}: {ours} and {theirs}");
    }
}

const CALLS: [&str; 17] = [
    "sum(x)",
    "sum(d)",
    "avg(i)",
    "avg(d)",
    "min(x)",
    "max(d)",
    "min(s)",
    "stddev(x)",
    "corr(x, d)",
    "median(d)",
    "median(s)",
    "quantile_disc(x, 0.3)",
    "quantile_cont(i, 0.9)",
    "count(DISTINCT s)",
    "sum(DISTINCT i)",
    "median(DISTINCT i)",
    "count(d)",
];

#[tokio::test]
async fn partial_states_and_filters_change_nothing() {
    let rows = random_rows(2, 2000);
    let filtered = CALLS.map(|call| format!("{call} FILTER (WHERE i > d)")).join(", ");
    let split = query(&session(&rows, 4), &format!("SELECT g, {filtered} FROM t GROUP BY g ORDER BY g")).await;
    let sql = format!("SELECT g, {} FROM t WHERE i > d GROUP BY g ORDER BY g", CALLS.join(", "));
    assert_eq!(split.unwrap(), query(&session(&rows, 1), &sql).await.unwrap());
}

#[tokio::test]
async fn a_window_equals_the_aggregate_of_its_frame() {
    let session = session(&random_rows(3, 150), 1);
    for (call, (frame, reach)) in CALLS.into_iter().cartesian_product([("3", 3), ("UNBOUNDED", 1000)]) {
        let window = format!("SELECT {call} OVER (ORDER BY id ROWS {frame} PRECEDING) FROM t ORDER BY id");
        let pairs = format!("(SELECT id AS at FROM t) JOIN t ON id BETWEEN at - {reach} AND at");
        let twin = format!("SELECT {call} FROM {pairs} GROUP BY at ORDER BY at");
        assert_eq!(query(&session, &window).await.unwrap(), query(&session, &twin).await.unwrap(), "{window}");
    }
}

#[tokio::test]
async fn a_group_larger_than_memory_spills_and_is_exact() {
    let mut values = (0..300_000).map(|index| index / 2 * 1_000_003).collect_vec();
    values.shuffle(&mut StdRng::seed_from_u64(4));
    let session = session(&integers(values), 1);
    let scratch = Scratch::new(MemoryBudget::new(0), std::env::temp_dir());
    let resources = Resources { scratch: scratch.clone(), working_bytes_max: 1 << 20, abandoned: Default::default() };
    let sql = "SELECT percentile_disc(0.25) WITHIN GROUP (ORDER BY x), count(DISTINCT x), median(x) FROM t";
    let plan = with_resources(plan(&session, sql).await.unwrap(), &resources).unwrap();
    let batches = session.execute_logical_plan(plan).await.unwrap().collect().await.unwrap();
    assert_eq!(lines(&batches), [format!("{} 150000 {:?}", 37_499_i64 * 1_000_003, 74_999.5 * 1_000_003.0)]);
    assert!(scratch.spilled_bytes() > 1_000_000);
}

#[tokio::test]
async fn a_ridge_finds_a_plane_and_shrinks_by_its_penalty() {
    let rows = floats(&[-1.0, -1.0, 1.0, 1.0]);
    let fit = |weights: &str, intercept: f64, error: f64| {
        format!("{{weights: [{weights}], intercept: {intercept:?}, error: {error:?}}}")
    };
    // Such an offset cancels all digits of sums that are rounded.
    assert_eq!(one_row(&rows, "regr_ridge(2 * x, [x + 1e12], 0)").await, fit("2.0", -2e12, 0.0));
    assert_eq!(one_row(&rows, "regr_ridge(4 * x + 1, [7, x], 3)").await, fit("0.0, 1.0", 1.0, 3.0));
    assert_eq!(one_row(&rows, "regr_ridge(x, [x, 2 * x], 0)").await, fit("1.0, 0.0", 0.0, 0.0));
    assert_eq!(one_row(&rows, "regr_ridge(x, [nullif(x, 1)], 0)").await, fit("0.0", -1.0, 0.0));
    assert_eq!(one_row(&rows, "regr_ridge(x, [x / 0], 0)").await, fit("NaN", f64::NAN, f64::NAN));
    assert_eq!(one_row(&rows, "regr_ridge(x, [x], 0) FILTER (WHERE x > 1) IS NULL").await, "true");
    let many = format!("x, [{}], 0", ["x"; 33].join(", "));
    for (args, reason) in [("x, [x], -1", "0 or more"), ("x, [x], x + 1", "the same penalty"), (&many, "32 inputs")] {
        assert!(one_row(&rows, &format!("regr_ridge({args})")).await.contains(reason), "{args}");
    }
}

#[tokio::test]
async fn a_ridge_keeps_a_small_error_and_takes_rounding_for_no_signal() {
    let rows = floats(&[-2.0, -1.0, 1.0, 2.0]);
    // The misses are 1.5 either way, beside a slope of 2^40, which may be off by its last bit.
    assert_eq!(one_row(&rows, "round(regr_ridge(1099511627776 * x + x * x, [x], 0)['error'], 6)").await, "1.5");
    assert_eq!(one_row(&rows, "regr_ridge(x, [1 + x * 2.220446049250313e-16], 0.01)['weights'][1]").await, "0.0");
}

#[tokio::test]
async fn a_ridge_has_the_same_bits_however_its_rows_are_split() {
    let rows = random_rows(1, 2000);
    assert!(one_row(&rows, "regr_ridge(x, [i, g, x * id], 0.01)").await.starts_with("{weights"));
    let gap = "abs(regr_ridge(x, [i], 0)['intercept'] / regr_intercept(x, i) - 1) < 1e-9";
    assert_eq!(one_row(&rows, gap).await, "true");
    // Some parts still have their rows, and others sums.
    for count in 8..40 {
        assert_eq!(one_row(&random_rows(count, count as usize), gap).await, "true", "{count}");
    }
}
