//! Memory and cancellation, with one key that holds every row.

use std::sync::Arc;

use arrow::array::{Decimal128Array, Int32Array, RecordBatch, StringArray, TimestampMicrosecondArray};
use itertools::Itertools;
use rand::prelude::*;

use crate::harness::Case;
use crate::session::table;

const LOAD: &str = "
    WITH latest AS (
      SELECT * FROM t QUALIFY row_number() OVER (PARTITION BY feeder, meter, ts ORDER BY rev DESC, kw) = 1)
    SELECT feeder, date_trunc('minute', ts), count(DISTINCT meter), sum(kw), median(kw), PEAK
    FROM (SELECT *, sum(kw) OVER (PARTITION BY feeder, ts) AS total FROM latest)
    GROUP BY 1, 2";

/// Twenty seconds of one feeder, with a tenth of the readings heard again.
fn one_key(meters: i64) -> RecordBatch {
    let rng = &mut StdRng::seed_from_u64(1);
    let readings = (0..meters).cartesian_product(0..20).collect_vec();
    let again = readings.iter().filter(|_| rng.random_bool(0.1)).map(|&reading| (reading, 1)).collect_vec();
    let rows = readings.iter().map(|&reading| (reading, 0)).chain(again).collect_vec();
    let kw = rows.iter().map(|((meter, _), _)| i128::from(meter * 7919 % 100_000 + rng.random_range(0..20)));
    table([
        ("kw", Arc::new(Decimal128Array::from_iter_values(kw).with_precision_and_scale(9, 3).unwrap())),
        ("ts", Arc::new(TimestampMicrosecondArray::from_iter_values(rows.iter().map(|row| row.0.1 * 1_000_000)))),
        ("meter", Arc::new(StringArray::from_iter_values(rows.iter().map(|row| format!("m{:06}", row.0.0))))),
        ("feeder", Arc::new(StringArray::from_iter_values(rows.iter().map(|_| "f")))),
        ("rev", Arc::new(Int32Array::from_iter_values(rows.iter().map(|row| row.1)))),
    ])
}

/// The rows take 50 MB decoded. With the smaller budget even the list of their runs does not fit. Frames on their way
/// take about 4 MB whatever the budget.
#[test]
fn a_key_larger_than_memory_stays_within_it() {
    let rows = one_key(50_000);
    let mut answers = vec![];
    for (peak, working_bytes_max) in ["max(total)", "avg(total)"].into_iter().cartesian_product([16 << 20, 6 << 20]) {
        let case = Case::new(&rows, &LOAD.replace("PEAK", peak), working_bytes_max).unwrap();
        let mut ours = vec![];
        let used_bytes = allocation_counter::measure(|| ours = case.ours().unwrap()).bytes_max as usize;
        assert!(used_bytes <= working_bytes_max, "{peak} took {used_bytes} of {working_bytes_max} bytes");
        assert!(!case.fell_back.get());
        assert!(working_bytes_max > 6 << 20 || case.resources.scratch.spilled_bytes() > 2_000_000);
        if !answers.contains(&ours) {
            case.check(&ours);
            answers.push(ours);
        }
    }
}

#[test]
fn a_cancelled_task_gives_no_rows() {
    for working_bytes_max in [1 << 27, 1 << 10] {
        let mut case = Case::new(&one_key(100), &LOAD.replace("PEAK", "max(total)"), working_bytes_max).unwrap();
        case.cancelled = true.into();
        assert!(case.ours().unwrap_err().to_string().contains("cancelled"));
    }
}

#[test]
fn a_condition_guards_the_next() {
    let answer = |test| {
        let sql = format!("SELECT meter, count(*) FROM t WHERE {test} GROUP BY 1");
        Case::new(&one_key(100), &sql, 1 << 27).unwrap().ours()
    };
    // Most readings pass the guard, which is when DataFusion's own AND divides by zero.
    let guarded = answer("rev <> 1 AND 1 / (rev - 1) = -1").unwrap();
    assert_eq!((guarded.len(), guarded), (100, answer("rev = 0").unwrap()));
    assert!(answer("1 / (rev - 1) = -1").is_err());
}

#[test]
fn an_overflow_names_its_column() {
    let sql = "SELECT meter, sum(9223372036854775000 + rev) AS big FROM t GROUP BY 1";
    let error = Case::new(&one_key(100), sql, 1 << 27).unwrap().ours().unwrap_err().to_string();
    assert!(error.contains("overflow") && error.contains("t.rev"), "{error}");
}
