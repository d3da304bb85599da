//! What is refused before anything runs, and the words that say why.

use xorcast_model::engine::{EngineError, OutputFormat};

use crate::{cluster, corpus};

fn assert_refused(cases: &[(&str, &str)]) {
    let tables = corpus::tables(0);
    for (sql, reason) in cases {
        let start: String = sql.chars().take(80).collect();
        match tables.plan(sql, OutputFormat::Csv, |_| false) {
            Err(EngineError::Invalid(text)) => assert!(text.contains(reason), "{start}: {text}"),
            Err(other) => panic!("{start}: {other:?}"),
            Ok(_) => panic!("{start} was accepted"),
        }
    }
}

#[test]
fn what_cannot_be_repeated() {
    assert_refused(&[
        ("SELECT random()", "random() is refused"),
        ("SELECT * FROM readings ORDER BY random() LIMIT 1", "random() is refused"),
        ("SELECT kw FROM readings WHERE kw > (SELECT max(random()) FROM meters)", "random() is refused"),
        ("SELECT uuid()", "uuid() is refused"),
        ("SELECT version()", "version() is refused"),
        ("SELECT approx_distinct(kw) FROM readings", "count(DISTINCT"),
        ("SELECT approx_median(kw) OVER () FROM readings", "approx_median() is refused"),
        ("SELECT * FROM readings TABLESAMPLE (10 PERCENT)", "TABLESAMPLE"),
        ("SELECT array_agg(DISTINCT kw) OVER () FROM readings", "its order is not defined"),
    ]);
}

#[test]
fn other_engines_spellings_get_one_that_works() {
    assert_refused(&[
        ("SELECT date(ts) FROM readings", "x::DATE"),
        ("SELECT mod(kw, 2) FROM readings", "a % b"),
        ("SELECT date_trunc('day', ts, 'Europe/Berlin') FROM readings", "write time_bucket("),
        ("SELECT * FROM (VALUES (TIME '00:00'), ('07:00'))", "needs its type in every row"),
        ("SELECT v FROM readings, LATERAL (VALUES (kw), (-kw)) AS p (v)", "UNION ALL"),
    ]);
}

#[test]
fn days_that_would_not_be_those_of_an_instants_zone() {
    assert_refused(&[(
        "SELECT time_bucket('1 day', ts, meter_id)::DATE FROM readings",
        "zone differs from row to row",
    )]);
}

#[test]
fn a_dimension_that_a_list_may_not_have() {
    assert_refused(&[("SELECT array_length([[]], 2)", "array_length(list[1])")]);
}

#[test]
fn anything_but_a_select_of_tables() {
    let one_select = "one SELECT statement";
    assert_refused(&[
        ("", one_select),
        ("SELECT 1; SELECT 2", one_select),
        ("COPY readings TO 'out.csv'", one_select),
        ("CREATE TABLE t AS SELECT 1", one_select),
        ("INSERT INTO meters SELECT * FROM meters", one_select),
        ("WITH m AS (SELECT 1) DELETE FROM meters", one_select),
        ("SET timezone = 'Asia/Tokyo'", one_select),
        ("EXPLAIN SELECT 1", one_select),
        ("SELECT * INTO t FROM meters", "SELECT INTO"),
        ("SELECT * FROM 'rows.csv'", "there is no table"),
        ("SELECT * FROM read_csv('rows.csv')", "no table function read_csv"),
        ("SELECT * FROM information_schema.tables", "there is no table"),
    ]);
}

#[test]
fn mistakes_are_named() {
    assert_refused(&[
        ("SELECT * FROM reading", "the tables are: feeders, meters, readings"),
        ("SELECT kwh FROM readings", "kwh"),
        ("SELECT kw FROM readings GROUP BY feeder_id", "readings.kw"),
        ("SELECT kw\nFROM readings WHERE (", "Expected"),
        ("SELECT kw FROM readings WHERE kw > $1", "$1 has no value"),
        ("SELECT kw ^ 2 FROM readings", "power(a, b)"),
        ("SELECT meter_id SIMILAR TO 'M.*' FROM readings", "use LIKE or ~"),
        ("SELECT strftime(ts, meter_id) FROM readings", "text in quotes"),
        ("SELECT extract(minute FROM max(ts) - min(ts)) FROM readings", "use epoch()"),
        ("SELECT kw // 2 FROM readings", "floor(a / b)"),
        ("SELECT * FROM meters FULL JOIN feeders USING (feeder_id)", "coalesce(a.key, b.key)"),
        ("SELECT ts AT TIME ZONE 'Europe/Pariss' FROM readings", "Europe/Pariss"),
    ]);
}

#[test]
fn what_would_be_passed_over_or_misread() {
    assert_refused(&[
        ("SELECT rev FROM readings GROUP BY rev WITH ROLLUP", "GROUP BY ROLLUP"),
        ("SELECT rev FROM readings PREWHERE rev > 0", "PREWHERE"),
        ("SELECT rev FROM readings LIMIT 1 BY rev", "LIMIT BY"),
        ("SELECT * FROM generate_series(5, 6) WITH ORDINALITY", "WITH ORDINALITY"),
        ("SELECT count(r.*) FROM readings r", "name one of its columns"),
        ("SELECT abs(kw) FILTER (WHERE rev = 1) FROM readings", "no aggregate"),
        ("SELECT 1 FROM meters POSITIONAL JOIN feeders", "needs ON"),
        ("SELECT * FROM (meters z LEFT JOIN feeders f USING (feeder_id))", "list its columns"),
        ("SELECT 1 FROM samples NATURAL JOIN feeders", "no column in common"),
        ("SELECT 1 FROM meters m JOIN feeders f ON true JOIN readings USING (feeder_id)", "several tables"),
        ("SELECT lag(kw, NULL) OVER () FROM readings", "must not be NULL"),
        ("SELECT nth_value(kw, -1) OVER () FROM readings", "counts from 1"),
        ("SELECT * REPLACE (kw * 40 AS kwh) FROM readings", "no column kwh"),
        ("SELECT * ILIKE 'k%' FROM readings", "ILIKE after *"),
        ("SELECT count(DISTINCT *) FROM readings", "only in count(*)"),
        ("SELECT reverse(list(rev)) FROM readings", "takes text"),
        (r#"SELECT interval - 1 FROM (SELECT rev AS "interval" FROM readings)"#, "if it is a column"),
        ("SELECT 1 FROM readings WHERE ts::DATE = 2027-01-05", "write it in quotes"),
        ("SELECT 1 FROM meters WHERE installed BETWEEN 20240101 AND 20250101", "write it in quotes"),
        ("SELECT INTERVAL '24 hours' - ts::TIME FROM readings", "cannot be taken from an interval"),
        ("SELECT s.* REPLACE (1 AS region) FROM samples s, feeders", "no column region"),
        ("SELECT id FROM samples UNION ALL SELECT 9 ORDER BY x", "only the columns of its result"),
        ("SELECT rev | 1 & 2 FROM readings", "add brackets"),
        (r"SELECT meter_id LIKE 'C:\%' FROM readings", "ESCAPE"),
        ("SELECT rev::TIMESTAMP FROM readings", "to_timestamp"),
        ("SELECT CASE WHEN rev = 0 THEN kw ELSE meter_id END FROM readings", "mix text and numbers"),
        ("SELECT (SELECT max(m.installed)) FROM meters m", "a column of that subquery"),
        ("SELECT [kw]::INTEGER[] FROM readings", "cast each by itself"),
        ("SELECT regexp_replace(meter_id, 'M', '$5') FROM readings", "write $$"),
        (r"SELECT regexp_replace(meter_id, 'M', '\1') FROM readings", "a group that is not there"),
        ("SELECT 0x10", "letters follow a number"),
        ("SELECT 0b11", "letters follow a number"),
        ("SELECT 1e", "letters follow a number"),
        ("SELECT NULL::INTEGER[1000000000]", "fixed size"),
        ("SELECT 'a'\n'b'", "put a comma or ||"),
        ("SELECT array_max([(rev, kw)]) FROM readings", "unnest it first"),
    ]);
}

#[test]
fn the_day_of_an_instant_that_has_no_one_zone() {
    let (paris, tokyo) = ("ts AT TIME ZONE 'Europe/Paris'", "ts AT TIME ZONE 'Asia/Tokyo'");
    for instant in [
        format!("CASE WHEN rev = 0 THEN {paris} ELSE {tokyo} END AS t FROM readings"),
        format!("coalesce([{paris}], [{tokyo}])[1] AS t FROM readings"),
        format!("coalesce({paris}, now()) AS t FROM readings"),
        format!("{paris} AS t FROM readings UNION ALL SELECT {tokyo} FROM readings"),
        "ts AT TIME ZONE meter_id AS t FROM readings".to_owned(),
    ] {
        for part in ["t::DATE", "hour(t)", "date_trunc('day', t)", "t + INTERVAL '1 day'", "t > '2027-01-05'"] {
            assert_refused(&[(&format!("SELECT {part} FROM (SELECT {instant})"), "differs from row to row")]);
        }
    }
}

#[test]
fn patterns_of_other_dialects() {
    assert_refused(&[
        ("SELECT to_char(ts, 'YYYY-MM') FROM readings", "to_char: the pattern 'YYYY-MM' would be copied"),
        ("SELECT date_format(ts, 'yyyy-MM') FROM readings", "write % codes, such as '%Y-%m"),
        ("SELECT strftime(ts, '%Y-MM') FROM readings", "would be copied"),
        ("SELECT to_char(installed, 'Month') FROM meters", "would be copied"),
        ("SELECT date_format(ts, '%H:%i') FROM readings", "unknown code"),
        ("SELECT to_timestamp(meter_id, 'YYYYMMDD') FROM readings", "write % codes"),
        ("SELECT date_diff('fortnight', ts, ts) FROM readings", "no unit of time"),
        ("SELECT time_bucket(INTERVAL '1 month 1 day', ts) FROM readings", "cannot mix months"),
        ("SELECT count(*) OVER (ORDER BY ts RANGE 60 PRECEDING) FROM readings", "needs an interval"),
    ]);
}

#[test]
fn refusals_are_in_the_users_terms() {
    let tables = corpus::tables(0);
    for (expr, right) in [
        ("meter_id COLLATE NOCASE", "not supported: COLLATE, at line 1"),
        ("meter_id GLOB 'M*'", "the SQL cannot be read at line 1, column 17: GLOB is not supported"),
        ("sum(meter_id)", "sum cannot take arguments of the types (VARCHAR)"),
        ("coalesce(ts, kw)", "coalesce cannot take arguments of the types (TIMESTAMP, DECIMAL(9, 3))"),
        ("date_diff(ts, ts)", "date_diff takes a unit in quotes and two times, not (TIMESTAMP, TIMESTAMP)"),
        ("ts * rev", "cannot compute TIMESTAMP * INTEGER"),
        ("rev BETWEEN ts AND ts", "cannot mix types INTEGER and TIMESTAMP in BETWEEN expression"),
        ("kwh", "there is no column kwh; the columns are: ts, meter_id, feeder_id, rev, kw, kvar, volts"),
    ] {
        let refusal = tables.plan(&format!("SELECT {expr} FROM readings"), OutputFormat::Csv, |_| false).err();
        assert!(matches!(&refusal, Some(EngineError::Invalid(text)) if text == right), "{refusal:?}");
    }
}

#[test]
fn sql_past_the_limits() {
    assert_refused(&[
        (&format!("SELECT '{}'", "x".repeat(300_000)), "the limit is 262144"),
        (&format!("SELECT {}1{}", "(".repeat(5000), ")".repeat(5000)), "levels deep"),
        (&format!("SELECT {}true", "NOT ".repeat(5000)), "operators"),
        (&format!("SELECT 1{}", " + 1".repeat(5000)), "operators"),
        (&format!("SELECT 1{}", " UNION SELECT 1".repeat(5000)), "SELECTs"),
        (&format!("SELECT 1 FROM readings GROUP BY CUBE ({})", ["rev"; 25].join(", ")), "4096 grouping sets"),
        (&format!("SELECT {}1{}", "(SELECT ".repeat(17), ")".repeat(17)), "more than 16 levels"),
        (&doubling_ctes(30), "once its CTEs are written out"),
        (&stacked_subqueries(30), "once its subqueries are written out"),
    ]);
}

fn stacked_subqueries(levels: usize) -> String {
    let level = |n| format!(", t{} AS (SELECT (SELECT max(rev) FROM readings WHERE rev < n) AS n FROM t{n})", n + 1);
    format!("WITH t0 AS (SELECT 1 AS n){} SELECT n FROM t{levels}", (0..levels).map(level).collect::<String>())
}

fn doubling_ctes(levels: usize) -> String {
    let level = |n| format!(", t{} AS (SELECT * FROM t{n} UNION ALL SELECT * FROM t{n})", n + 1);
    format!(
        "WITH t0 AS (SELECT kw FROM readings){} SELECT count(*) FROM t{levels}",
        (0..levels).map(level).collect::<String>()
    )
}

#[test]
fn sql_near_the_limits_runs() {
    let meters = (0..5000).map(|n| format!("'M{n:02}'")).collect::<Vec<_>>().join(", ");
    let quoted = (1..10_000).map(|n| format!("'{n}'")).collect::<Vec<_>>().join(", ");
    let step = |n| format!(", t{} AS (SELECT CASE WHEN n > {n} THEN n - 1 ELSE n END AS n FROM t{n})", n + 1);
    let steps: String = (0..30).map(step).collect();
    let tables = corpus::tables(0);
    let run = || {
        for (sql, expected) in [
            (format!("SELECT count(DISTINCT meter_id) AS n FROM readings WHERE meter_id IN ({meters})"), "n\n24\n"),
            (format!("SELECT max(rev{}) AS n FROM readings", " + 1".repeat(300)), "n\n301\n"),
            (format!("SELECT max({}) AS n FROM readings", ["rev"; 1900].join(" + ")), "n\n1900\n"),
            (format!("SELECT min(rev) AS n FROM readings WHERE rev IN ({quoted})"), "n\n1\n"),
            (format!("SELECT max({}grp{}) AS n FROM samples", "ifnull(".repeat(30), ", 7)".repeat(30)), "n\n7\n"),
            (
                format!("WITH t0 AS (SELECT id AS n FROM samples){steps} SELECT max(n) AS n FROM t30 WHERE n > 0"),
                "n\n89\n",
            ),
            (
                format!("SELECT max({}grp{}) AS n FROM samples", "coalesce(".repeat(40), ", id * 0 + 7)".repeat(40)),
                "n\n7\n",
            ),
            (
                format!("SELECT max({}grp{}) AS n FROM samples", "coalesce(".repeat(30), " + 1, id * 2)".repeat(30)),
                "n\n249\n",
            ),
            (
                // It would divide by zero in the rows that do not get so far.
                format!(
                    "SELECT min({}grp{}) AS n FROM samples",
                    "coalesce(grp, ".repeat(30),
                    " + 1, 9 // (CASE WHEN grp IS NULL THEN -1 ELSE 0 END))".repeat(30)
                ),
                "n\n1\n",
            ),
            (
                format!("SELECT min({}words{}) AS n FROM samples", "coalesce(".repeat(9), " || 'a', NULL)".repeat(9)),
                "n\n12aaaaaaaaa\n",
            ),
            (format!("SELECT {}1{} AS n", "(".repeat(80), ")".repeat(80)), "n\n1\n"),
            (format!("SELECT 1 AS n{}", " UNION SELECT max(rev) FROM readings".repeat(100)), "n\n1\n"),
        ] {
            assert_eq!(cluster::run(&tables, &sql, 0).unwrap(), expected);
        }
    };
    std::thread::scope(|scope| {
        std::thread::Builder::new()
            .stack_size(xorcast_model::STACK_BYTES)
            .spawn_scoped(scope, run)
            .unwrap()
            .join()
            .unwrap()
    });
}

#[test]
fn months_do_not_become_days() {
    for call in ["median(i)", "quantile_disc(i, 0.5)", "sum(DISTINCT i)", "array_agg(DISTINCT i)"] {
        let sql = format!("SELECT {call} FROM (SELECT grp * INTERVAL '1 month' AS i FROM samples)");
        let error = cluster::run(&corpus::tables(0), &sql, 0).unwrap_err().to_string();
        assert!(error.contains("an interval has months"), "{call}: {error}");
    }
}

#[test]
fn an_instant_is_not_taken_for_a_clock_reading() {
    for (sql, reason) in [
        (
            "SELECT ('2027-01-05 10:00:0' || grp || 'Z') AT TIME ZONE 'Europe/Paris' FROM samples WHERE grp > 0",
            "a zone of its own",
        ),
        ("SELECT * FROM (VALUES (TIMESTAMPTZ '2027-01-05 10:00Z'), (DATE '2020-01-01'))", "mixes dates and instants"),
    ] {
        let error = cluster::run(&corpus::tables(0), sql, 0).unwrap_err().to_string();
        assert!(error.contains(reason), "{sql}: {error}");
    }
}

#[test]
fn a_cast_of_one_value_to_a_list() {
    assert_refused(&[
        ("SELECT * FROM meters WHERE meter_id = ANY('{M03,M04}'::text[])", "cannot be cast to a list"),
        ("SELECT TRY_CAST(tariff AS VARCHAR[]) FROM meters", "cannot be cast to a list"),
        ("SELECT 5::INTEGER[]", "cannot be cast to a list"),
        ("SELECT ['[1, 2]']::VARCHAR[][]", "cannot be cast to a list"),
    ]);
}

#[test]
fn an_overflow_names_its_sum_without_the_planners_marks() {
    let (mut tables, most) = (crate::cluster::Tables::default(), "9".repeat(38));
    let rng = &mut <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(0);
    tables.add("CREATE TABLE r (kw DECIMAL(38, 0))", &format!("kw\n{most}\n{most}\n"), 1, rng);
    let error = crate::cluster::run(&tables, "SELECT sum(kw::DECIMAL(38, 0)) FROM r", 0).unwrap_err().to_string();
    assert!(error.contains("sum(r.kw) does not fit"), "{error}");
}
