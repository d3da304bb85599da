//! In PostgreSQL's dialect, no float's last digit decides anything about a mean or quotient of exact numbers.

use xorcast_model::postgres::EXACT_ROUNDING;
use xorcast_query::{Reference, TableFiles, reference};

fn answer(sql: &str) -> String {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("r.csv");
    std::fs::write(&path, "meter,kw,volts\n1,2,231\n1,3,231\n2,0.3,231\n2,0.7,231\n").unwrap();
    let definition = "CREATE TABLE r (meter INTEGER, kw DECIMAL(9, 3), volts DOUBLE)".into();
    let run = Reference {
        tables: vec![TableFiles { definition, files: vec![path] }],
        sql: format!("{sql}{EXACT_ROUNDING}"),
        now_unix_ms: 0,
        window: None,
        format: Default::default(),
        scratch_dir: dir.path().into(),
        memory_bytes_max: 128 << 20,
    };
    let mut file = Vec::new();
    let mut keep = |piece: bytes::Bytes| {
        file.extend(piece);
        Ok(())
    };
    reference(&run, &|_| (), &mut keep).unwrap_or_else(|error| panic!("{sql}: {error}"));
    String::from_utf8(file).unwrap().lines().nth(1).unwrap().to_owned()
}

#[track_caller]
fn assert_answers(all: &[(&str, &str)]) {
    let wrong = all.iter().map(|&(sql, right)| (sql, right, answer(sql))).filter(|(_, right, found)| right != found);
    assert_eq!(Vec::from_iter(wrong), []);
}

#[test]
fn a_test_of_a_float_inside_a_mean_leaves_the_quotients_exact() {
    assert_answers(&[
        ("SELECT (avg(kw) FILTER (WHERE volts > 230))::int FROM r WHERE meter = 1", "3"),
        ("SELECT avg(CASE WHEN volts > 230 THEN kw END)::int FROM r WHERE meter = 1", "3"),
        ("SELECT count(*), avg(kw) FILTER (WHERE volts > 230) FROM r WHERE kw / 10 = kw * 0.1", "4,1.5"),
    ]);
}

#[test]
fn a_quotient_is_exact_in_rows_and_lists() {
    assert_answers(&[
        ("SELECT count(*) FROM r WHERE (kw / 10, meter) >= (0.07, 0)", "3"),
        ("SELECT count(*) FROM r WHERE (meter, kw / 10) IN ((2, 0.07), (3, 0.07))", "1"),
        ("SELECT count(*) FROM r WHERE [kw / 10] = [kw * 0.1]", "4"),
        ("SELECT count(*) FROM (SELECT unnest([kw / 10]) AS q FROM r) WHERE q = 0.07", "1"),
        ("SELECT count(*) FROM (VALUES (0.7 / 10)) AS v (q) WHERE q = 0.07", "1"),
    ]);
}

#[test]
fn a_number_in_quotes_divides_exactly() {
    assert_answers(&[
        ("SELECT floor(kw / '0.1') FROM r WHERE kw = 0.3", "3.0"),
        ("SELECT count(*) FROM r WHERE kw / '1e1' = kw * 0.1", "4"),
        ("SELECT ('5' / max(meter))::int FROM r", "3"),
    ]);
}

#[test]
fn a_quotient_that_is_only_output_has_no_limit() {
    assert_answers(&[("SELECT avg(meter * 4000000000000000000) FROM r WHERE volts > 230 AND meter = 1", "4e+18")]);
}
