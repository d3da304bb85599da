//! Answers that DuckDB cannot vouch for, because its own depend on the order of the rows.

use rand::prelude::*;
use xorcast_model::engine::{EngineError, OutputFormat};

use crate::cluster::{self, Cluster, Tables};
use crate::corpus;

/// The one outcome that all clusters agree on.
fn answer(column_type: &str, values: &[&str], sql: &str) -> Result<String, String> {
    let csv: String = values.iter().map(|value| format!("a,{value}\n")).collect();
    let outcome = |seed| {
        let mut tables = Tables::default();
        let definition = format!("CREATE TABLE t (k VARCHAR, v {column_type})");
        tables.add(&definition, &format!("k,v\n{csv}"), 3, &mut StdRng::seed_from_u64(seed));
        cluster::run(&tables, sql, seed).map_err(|error| match error {
            EngineError::Query(text) => text,
            other => panic!("{sql}: {other:?}"),
        })
    };
    let first = outcome(0);
    (1..16).for_each(|seed| assert_eq!(outcome(seed), first, "seed {seed}: {sql}"));
    first
}

const SUMS: [&str; 4] = [
    "SELECT sum(v) AS total FROM t",
    "SELECT sum(v) AS total FROM t GROUP BY k",
    "SELECT DISTINCT sum(v) OVER (PARTITION BY k) AS total FROM t",
    "SELECT sum(v) AS total FROM t GROUP BY k HAVING count(DISTINCT v) > 0",
];

#[test]
fn a_percentile_of_wide_decimals_keeps_every_digit() {
    let values = ["-12345678901234567890123456789012345671", "92345678901234567890123456789012345679"];
    assert_eq!(
        answer("DECIMAL(38, 0)", &values, "SELECT median(v) AS m, quantile_cont(v, 0.3) AS q FROM t").unwrap(),
        "m,q\n40000000000000000000000000000000000004,19061728439506172843950617284395061734\n"
    );
}

#[test]
fn float_sums_are_correctly_rounded() {
    for sql in SUMS {
        assert_eq!(answer("DOUBLE", &["1e16", "1", "-1e16"], sql).unwrap(), "total\n1.0\n");
    }
    assert_eq!(answer("DOUBLE", &["1e16", "3", "-1e16"], "SELECT avg(v) AS mean FROM t").unwrap(), "mean\n1.0\n");
}

#[test]
fn only_the_result_of_a_sum_must_fit() {
    let nines = "9".repeat(38);
    for (column_type, most) in [("BIGINT", "9223372036854775807"), ("DECIMAL(38, 0)", &nines)] {
        for sql in SUMS {
            assert_eq!(
                answer(column_type, &[most, most, &format!("-{most}")], sql).unwrap(),
                format!("total\n{most}\n")
            );
        }
    }
    for sql in SUMS {
        let error = answer("DECIMAL(38, 0)", &[&nines, &nines], sql).unwrap_err();
        assert!(error.contains("t.v"), "{error}");
    }
}

#[test]
fn arithmetic_that_does_not_fit_names_its_column() {
    let (most, least, nines) = ("9223372036854775807", "-9223372036854775808", "9".repeat(38));
    for (column_type, value, expr) in [
        ("BIGINT", most, "v + 1"),
        ("BIGINT", least, "v - 1"),
        ("BIGINT", most, "v * 2"),
        ("BIGINT", least, "-v"),
        ("BIGINT", most, "v::INTEGER"),
        ("BIGINT", most, "1 // (v - v)"),
        ("BIGINT", "0", "1 / v"),
        ("DECIMAL(9, 3)", "1.5", "v / 0"),
        ("DOUBLE", "1.5", "v / 0.0"),
        ("DECIMAL(38, 0)", &nines, "v + 1"),
        ("DECIMAL(38, 0)", &nines, "v * v"),
        ("DECIMAL(38, 0)", &nines, "v::DECIMAL(9, 3)"),
        ("DOUBLE", "1e30", "v::BIGINT"),
        ("VARCHAR", "twelve", "v::INTEGER"),
        ("DOUBLE", "1e300", "v::FLOAT"),
        ("INTEGER", "20270105", "v::DATE"),
    ] {
        let error = answer(column_type, &[value], &format!("SELECT {expr} AS result FROM t")).unwrap_err();
        assert!(error.contains("column result"), "{expr}: {error}");
    }
}

#[test]
fn a_condition_guards_whatever_can_fail_after_it() {
    // DataFusion by itself would skip the bad row only in a batch where few rows pass.
    for (column_type, good, bad, guard, test) in [
        ("VARCHAR", "2027-01-05", "never", "v <> 'never'", "to_timestamp(v) > '2020-01-01'"),
        ("VARCHAR", "a", "(", "v <> '('", "k ~ v"),
        ("VARCHAR", "true", "maybe", "v <> 'maybe'", "v::BOOLEAN"),
        ("BIGINT", "5", "-9223372036854775808", "v > 0", "abs(v) = 5"),
        ("BIGINT", "3", "13", "v < 13", "make_date(2027, v::INTEGER, 1) > '2020-01-01'"),
        ("BIGINT", "65", "-1", "v > 0", "chr(v) = 'A'"),
    ] {
        let values = [good, good, good, bad, good, good, good];
        let count = |condition: String| {
            answer(column_type, &values, &format!("SELECT count(*) FILTER (WHERE {condition}) AS n FROM t"))
        };
        assert_eq!(count(format!("{guard} AND {test}")).as_deref(), Ok("n\n6\n"), "{test}");
        assert_eq!(count(format!("NOT ({guard}) OR {test}")).as_deref(), Ok("n\n7\n"), "{test}");
        assert!(count(format!("{test} AND {guard}")).is_err(), "{test}");
    }
}

#[test]
fn a_test_that_cannot_fail_guards_a_whole_filter() {
    let values = ["0", "3", "3", "3", "3", "3", "3"];
    assert_eq!(
        answer("BIGINT", &values, "SELECT count(*) AS n FROM t WHERE 9 // v > 1 AND k = 'b'").unwrap(),
        "n\n0\n"
    );
    assert_eq!(
        answer("BIGINT", &values, "SELECT median(v) AS m FROM t WHERE 9 // v > 1 AND v <> 0").unwrap(),
        "m\n3.0\n"
    );
    assert!(answer("BIGINT", &values, "SELECT count(*) FROM t WHERE 9 // v > 1 AND k = 'a'").is_err());
}

#[test]
fn a_shift_that_does_not_fit_fails() {
    assert!(answer("BIGINT", &["6"], "SELECT v << 62 FROM t").unwrap_err().contains("overflow"));
}

#[test]
fn a_guard_holds_wherever_the_optimizer_would_move_what_it_guards() {
    let positive = "SELECT v FROM t WHERE v > 0";
    for rest in [
        &*format!("FROM t WHERE v IN ({positive}) AND 6 // v > 2"),
        "FROM t WHERE EXISTS (SELECT 1 FROM t b WHERE b.v = t.v + 1 AND b.v > 1) AND 6 // v > 2",
        "FROM t WHERE abs(v) > 0 AND 6 // v IN (SELECT v FROM t WHERE v = 3)",
        "FROM (SELECT (v = 2 AND 6 // v > 2) OR (v = 3 AND 6 // v > 2) AS b FROM t) HAVING count(*) FILTER (WHERE b) = 1",
        "FROM t a LEFT JOIN t b ON a.v <> 0 AND 6 // a.v = b.v WHERE coalesce(b.v, 0) = 3",
        "FROM t a JOIN t b ON a.v + 1 = b.v + 1 WHERE b.v <> 0 AND 6 // a.v > 2",
        "FROM (SELECT v FROM t GROUP BY v HAVING max(v) > 0 AND 6 // v > 2)",
        "FROM t WHERE nullif(v, 0) > 0 AND 6 // v > 2",
        "FROM t HAVING count(*) FILTER (WHERE v = 0 OR 6 // v IN (SELECT v FROM t)) = 3",
        "FROM t HAVING first(v ORDER BY 6 // v) FILTER (WHERE v <> 0) = 3",
    ] {
        assert_eq!(
            answer("BIGINT", &["0", "2", "3"], &format!("SELECT 1 AS n {rest}")).as_deref(),
            Ok("n\n1\n"),
            "{rest}"
        );
    }
}

#[test]
fn a_row_that_joins_nothing_fails_on_any_cluster() {
    let values = ["0", "1", "2", "3", "4", "5", "6", "7", "8", "9"];
    for (side, key) in [
        ("SELECT v, 9 // v AS x FROM t", "a.v"),
        ("SELECT v, v AS x FROM t WHERE 9 // v > 0", "a.v + 1"),
        ("SELECT v, v AS x FROM t", "63 // a.v"),
    ] {
        for other in ["SELECT v FROM t WHERE v = 7", "SELECT v FROM t WHERE v = 77"] {
            for from in [format!("({side}) a JOIN ({other}) b"), format!("({other}) b JOIN ({side}) a")] {
                let sql = format!("SELECT max(x) AS x FROM {from} ON {key} = b.v");
                assert!(answer("BIGINT", &values, &sql).is_err(), "{sql}");
            }
        }
    }
}

#[test]
fn times_at_the_ends_of_the_calendar_can_be_filtered() {
    let minutes = ["0001-01-01T00:00", "1969-12-31T23:59", "9999-12-31T23:59"];
    let times =
        Vec::from_iter(minutes.iter().flat_map(|minute| (0..60).map(move |second| format!("{minute}:{second:02}"))));
    let times = Vec::from_iter(times.iter().map(String::as_str));
    for (test, first) in [
        ("> '0001-01-01'", "0001-01-01T00:00:01"),
        (">= '9999-12-31 23:59:30'", "9999-12-31T23:59:30"),
        ("= '1969-12-31 23:59:30'", "1969-12-31T23:59:30"),
    ] {
        let sql = format!("SELECT quantile_disc(v, 0) AS v FROM t WHERE v {test} GROUP BY k");
        assert_eq!(answer("TIMESTAMP", &times, &sql).unwrap(), format!("v\n{first}Z\n"));
    }
}

#[test]
fn guards_that_nest_do_not_multiply() {
    let nested =
        (0..20).fold("abs(v) = 1".to_owned(), |inner, at| format!("v <> {} AND (v = -{at} OR {inner})", at + 5));
    assert_eq!(
        answer("BIGINT", &["1", "2", "-3", ""], &format!("SELECT v FROM t WHERE {nested}")).unwrap(),
        "v\n-3\n1\n"
    );
}

#[test]
fn there_is_one_zero_and_one_nan() {
    let sql = "SELECT v, count(*) AS n, min(-v) AS least, bool_and(v = -v) AS same FROM (SELECT v::DOUBLE AS v FROM t) GROUP BY v";
    let output = answer("VARCHAR", &["0.0", "-0.0", "NaN", "-NaN"], sql).unwrap();
    assert_eq!(output, "v,n,least,same\n0.0,2,0.0,True\nnan,2,nan,True\n");
}

#[test]
fn now_is_the_time_of_submission() {
    let sql =
        "SELECT now() AS now, current_date AS today, count(*) AS n FROM t WHERE now() - INTERVAL 1 DAY > '2027-01-01'";
    assert_eq!(answer("INTEGER", &["1"], sql).unwrap(), "now,today,n\n2027-01-05T10:30:00Z,2027-01-05,1\n");
}

#[test]
fn a_subquery_used_as_a_value_must_have_one_row() {
    let error = answer("INTEGER", &["1", "2"], "SELECT k FROM t WHERE v = (SELECT v FROM t)").unwrap_err();
    assert!(error.contains("more than one row"), "{error}");
    let error = answer("INTEGER", &["1", "2"], "SELECT (SELECT v FROM t b WHERE b.k = a.k) FROM t a").unwrap_err();
    assert!(error.contains("more than one row"), "{error}");
}

#[test]
fn an_empty_table_gives_empty_answers() {
    assert_eq!(answer("INTEGER", &[], "SELECT count(*) AS n, median(v) AS m FROM t").unwrap(), "n,m\n0,\n");
    assert_eq!(answer("INTEGER", &[], "SELECT * FROM t ORDER BY v").unwrap(), "k,v\n");
}

#[test]
fn parquet_output_has_the_same_bytes_and_the_same_rows() {
    let (sql, definition) = ("SELECT * FROM readings", include_str!("../../../../tests/sql/tables/readings.sql"));
    let parquet = |seed| {
        let mut cluster = Cluster::new(seed);
        cluster.format = OutputFormat::Parquet;
        cluster.run(&corpus::tables(seed), sql).unwrap()
    };
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, parquet(0)).unwrap();
    (1..6).for_each(|seed| assert!(parquet(seed) == parquet(0), "seed {seed}"));
    let mut again = Tables::default();
    again.add_file(definition, file.path());
    assert!(cluster::run(&again, sql, 0).unwrap() == cluster::run(&corpus::tables(0), sql, 0).unwrap());
}

#[tokio::test]
async fn it_can_be_called_from_a_task() {
    let case = corpus::case("feeder load");
    assert_eq!(cluster::run(&corpus::tables(0), &case.sql, 1).unwrap(), case.expected);
}

#[test]
fn rows_without_end_fail_the_job() {
    let endless =
        "WITH RECURSIVE r AS (SELECT * FROM range(5000) AS s (n) UNION ALL SELECT n + 1 FROM r) SELECT max(n) FROM r";
    for (sql, limit) in [
        (endless, "more than 1000000 rows"),
        ("SELECT count(*) FROM range((SELECT 100000000000))", "a series gave"),
        ("SELECT count(*) FROM range(100000000000)", "a series gave"),
    ] {
        let error = cluster::run(&Tables::default(), sql, 0).unwrap_err();
        assert!(matches!(&error, EngineError::Query(text) if text.contains(limit)), "{error:?}");
    }
}

#[test]
fn a_time_may_be_the_end_of_the_day() {
    let sql = "SELECT hour(v) AS h, minute(v) AS m, 'at ' || v AS text, DATE '2027-01-05' + v AS ts FROM t WHERE v > TIME '23:00'";
    let expected = "h,m,text,ts\n23,30,at 23:30:00,2027-01-05T23:30:00Z\n24,0,at 24:00:00,2027-01-06T00:00:00Z\n";
    assert_eq!(answer("TIME", &["24:00", "23:30", "01:00"], sql).unwrap(), expected);
    let sql = "SELECT strftime(v, '%H:%M') AS text FROM t";
    assert_eq!(answer("TIME", &["24:00", "00:00"], sql).unwrap(), "text\n00:00\n24:00\n");
}

#[test]
fn buckets_of_dates_from_a_date_are_dates() {
    let sql = "SELECT time_bucket(INTERVAL '1 year', v, DATE '2000-04-01') AS year FROM t";
    assert_eq!(answer("DATE", &["2027-03-31", "2027-04-01"], sql).unwrap(), "year\n2026-04-01\n2027-04-01\n");
}

#[test]
fn a_key_that_can_fail_waits_for_the_filter() {
    let row = |n| if n % 50 == 49 { "9999999999,-1\n".to_owned() } else { format!("{},{n}\n", 20_000 + n % 5) };
    let (mut tables, csv) = (Tables::default(), format!("day,kw\n{}", String::from_iter((0..20_000).map(row))));
    tables.add("CREATE TABLE r (day BIGINT, kw INTEGER)", &csv, 2, &mut StdRng::seed_from_u64(0));
    let sql = "SELECT day::DATE AS day, percentile_disc(0.5) WITHIN GROUP (ORDER BY kw) AS kw FROM r WHERE kw >= 0 GROUP BY 1";
    for seed in 0..4 {
        let rows = cluster::run(&tables, sql, seed).unwrap();
        assert!(rows.starts_with("day,kw\n2024-10-04,9995\n2024-10-05,9996\n"), "{rows}");
    }
}
