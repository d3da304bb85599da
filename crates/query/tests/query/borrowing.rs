//! Queries that start from another query's map.

use rayon::prelude::*;

use crate::cluster::{Cluster, KEPT_LOOKUP_BYTES, Tables};
use crate::corpus;

const BY_FEEDER: &str = "FROM readings GROUP BY feeder_id, date_trunc('minute', ts)";

/// The answer, and whether it came from the lender's streams. Every table counts as large.
fn run(tables: &Tables, sql: &str, lender: Option<&str>, seed: u64) -> (String, bool) {
    let mut cluster = Cluster::new(seed);
    (cluster.large_share, cluster.large_table_bytes) = (1.0, KEPT_LOOKUP_BYTES);
    cluster.lender_sql = lender.map(str::to_owned);
    (String::from_utf8(cluster.run(tables, sql).unwrap()).unwrap(), cluster.has_borrowed)
}

fn borrows(sql: &str, lender: &str) -> bool {
    let tables = corpus::tables(1);
    let (answer, has_borrowed) = run(&tables, sql, Some(lender), 1);
    assert_eq!(answer, run(&tables, sql, None, 1).0, "{sql}");
    has_borrowed
}

#[test]
fn any_query_gives_its_own_answer_from_a_lenders_streams() {
    let (tables, cases) = (corpus::tables(0), corpus::cases());
    let by = |key| {
        format!(
            "SELECT median(kw), max(kvar), max(volts), max(rev), max(ts), max(feeder_id), max(meter_id) FROM readings GROUP BY {key}"
        )
    };
    for lender in [&corpus::case("feeder load").sql, &by("feeder_id"), &by("meter_id")] {
        let check = |(seed, case): &(usize, &corpus::Case)| {
            let (answer, has_borrowed) = run(&tables, &case.sql, Some(lender), *seed as u64);
            assert_eq!(answer, case.expected, "{}", case.name);
            has_borrowed
        };
        let borrowers = cases.par_iter().enumerate().filter(check).count();
        assert!(borrowers >= 5, "only {borrowers} borrow from {lender}");
    }
}

#[test]
fn queries_with_the_lenders_key_or_a_finer_one_borrow() {
    let lender = corpus::case("feeder load").sql;
    for sql in [
        &lender,
        &corpus::case("feeder totals").sql,
        &format!("SELECT median(volts) {BY_FEEDER}"),
        "SELECT count(*) FROM readings r WHERE r.volts < 230 GROUP BY date_trunc('minute', r.ts), r.feeder_id",
        "SELECT feeder_id, ts, meter_id, max(kw) FROM readings GROUP BY 1, 2, 3",
    ] {
        assert!(borrows(sql, &lender), "{sql}");
    }
}

#[test]
fn a_lender_that_lacks_rows_or_columns_or_has_another_key_is_refused() {
    let median = format!("SELECT median(kw) {BY_FEEDER}");
    for lender in [
        format!("SELECT median(volts) {BY_FEEDER}"),
        format!("SELECT sum(kw) {BY_FEEDER}"),
        median.replace("readings", "readings WHERE kw > 1"),
        median.replace("feeder_id", "feeder_id, meter_id"),
        median.replace("readings", "readings AS r(ts, feeder_id, meter_id, rev, kw, kvar, volts)"),
    ] {
        assert!(!borrows(&median, &lender), "{lender}");
    }
}

#[test]
fn rows_with_a_lookups_values_serve_only_the_same_join() {
    let joined = |aggregate: &str, join: &str| {
        format!("SELECT m.feeder_id, {aggregate} FROM readings r {join} GROUP BY 1, date_trunc('minute', r.ts)")
    };
    let join = "JOIN meters m ON r.meter_id = m.meter_id";
    let lender = joined("median(r.kw), median(r.volts)", join);
    assert!(borrows(&joined("sum(r.volts)", join), &lender));
    for other in [
        format!("LEFT {join}"),
        format!("{join} AND m.meter_id > 'M5'"),
        join.replace("r.meter_id", "lower(r.meter_id)"),
    ] {
        assert!(!borrows(&joined("median(r.kw), median(r.volts)", &other), &lender), "{other}");
    }
}

#[test]
fn a_first_stage_that_bets_on_a_narrower_key_does_not_reduce_the_lenders_streams() {
    let meters = "SELECT feeder_id, meter_id, max(rev) AS rev, median(kw) AS kw FROM readings GROUP BY 1, 2";
    let sql = format!(
        "WITH m AS ({meters}), g AS (SELECT feeder_id, rev, count(*) AS n, sum(kw) AS total FROM m GROUP BY 1, 2)
         SELECT meter_id, kw, n, total FROM m JOIN g ON m.feeder_id = g.feeder_id AND m.rev = g.rev ORDER BY 1"
    );
    let (tables, lender) = (corpus::tables(1), format!("{meters} ORDER BY kw"));
    for seed in [1, 5, 9] {
        assert_eq!(run(&tables, &sql, Some(&lender), seed).0, run(&tables, &sql, None, seed).0);
    }
}
