use xorcast_model::OwnWindow;
use xorcast_model::engine::QueryTable;

use super::*;

const TABLES: [&str; 4] = [
    "CREATE TABLE r (ts TIMESTAMP, m INTEGER, kw INTEGER, day DATE)",
    "CREATE TABLE weather (ts TIMESTAMP, temp INTEGER)",
    "CREATE TABLE sessions (ts TIMESTAMP, began TIMESTAMP) WITH (time_column = 'ts')",
    "CREATE TABLE e (id INTEGER, meter INTEGER, began TIMESTAMP, ended TIMESTAMP) WITH (lookup = true)",
];

/// `$S` and `$E` are the window's edges.
fn query(sql: &str, tables: Vec<QueryTable>, window_s: i64) -> Query {
    Query {
        sql: sql.replace("$S", "window_start()").replace("$E", "window_end()"),
        tables,
        window: Some(OwnWindow::Between(Window { start_unix_s: 0 }..Window { start_unix_s: window_s })),
        ..Query::default()
    }
}

/// The feeders are the schedules `load` and `second`, which run every quarter hour.
fn unproved_after(feeders: &[(&str, bool)], sql: &str, window_s: i64) -> Option<Unproved> {
    let named = ["results.load", "results.second"].into_iter().zip(feeders);
    unproved_on(
        &TABLES,
        named.map(|(name, &(sql, reads_other_windows))| (name, sql, 900, reads_other_windows)),
        sql,
        window_s,
    )
}

/// A feeder is a table's name, its schedule's SQL and seconds, and whether that reads other windows.
pub(super) fn unproved_on<'a>(
    tables: &[&str],
    feeders: impl IntoIterator<Item = (&'a str, &'a str, i64, bool)>,
    sql: &str,
    window_s: i64,
) -> Option<Unproved> {
    let table =
        |it: &str| QueryTable { name: Table::parse(it).unwrap().name().into(), definition: it.into(), bytes: 0 };
    let (mut tables, mut earlier) = (Vec::from_iter(tables.iter().map(|it| table(it))), BTreeMap::new());
    for (name, sql, every_s, reads_other_windows) in feeders {
        let query = query(sql, tables.clone(), every_s);
        let columns = crate::engine().plan(&query).unwrap().result_columns().join(", ");
        tables.push(table(&format!("CREATE TABLE \"{name}\" ({columns}) WITH (time_column = 'window_start')")));
        earlier.insert(name.into(), Feeder { query, reads_other_windows });
    }
    prove_local(&query(sql, tables, window_s), &earlier).unwrap_or_else(|error| panic!("{sql}: {error}"))
}

fn unproved(sql: &str) -> Option<Unproved> {
    unproved_after(&[], sql, 900)
}

fn assert_all(all: &[&str], are_local: bool) {
    let wrong = all.iter().map(|sql| (sql, unproved(sql))).filter(|(_, found)| found.is_none() != are_local);
    assert_eq!(Vec::from_iter(wrong), []);
}

#[test]
fn times_that_are_output_or_keys_or_within_the_window_are_local() {
    let all = [
        "SELECT m, count(kw), max(kw), min(ts), arg_max(kw, ts), count(DISTINCT ts) FROM r GROUP BY 1",
        "SELECT hour(ts), ts + INTERVAL '1 day', ts < $S, day FROM r WHERE kw > 0 ORDER BY ts",
        "SELECT date_trunc('day', $S), $E, max(ts) - min(ts), sum(kw) / epoch($E - $S) FROM r",
        "SELECT time_bucket('5 minutes', ts), date_trunc('hour', ts), sum(kw) FROM r GROUP BY 1, 2",
        "SELECT date_bin('5 minutes', ts, TIMESTAMP '2000-01-01'), sum(kw) FROM r GROUP BY 1",
        "SELECT m, sum(kw) FROM r WHERE ts >= $S AND ts < $E GROUP BY ROLLUP (m) ORDER BY 2 LIMIT 3",
        "SELECT sum(kw) FROM r WHERE $E - INTERVAL '5 minutes' <= ts",
        "SELECT DISTINCT ON (m, ts) kw FROM r ORDER BY m, ts, day",
        "SELECT kw FROM r QUALIFY row_number() OVER (PARTITION BY m, date_trunc('minute', ts) ORDER BY ts) = 1",
        "SELECT kw, temp FROM r LEFT JOIN weather w ON w.ts = date_trunc('minute', r.ts) AND temp < 0",
        "SELECT * FROM r a LEFT JOIN r b USING (m, ts)",
        "SELECT * FROM r EXCEPT ALL SELECT * FROM r WHERE kw < 0",
        "SELECT t, count(*) FROM (SELECT ts AS t FROM r UNION ALL SELECT ts FROM weather) GROUP BY 1",
        "SELECT id, sum(kw) FROM r JOIN e ON m = meter AND began <= $S GROUP BY 1",
        "SELECT meter FROM e LEFT JOIN r ON m = meter WHERE ts IS NULL",
        "SELECT (SELECT max(id) FROM e WHERE meter = m) FROM r WHERE m IN (SELECT meter FROM e)",
        "SELECT meter FROM e WHERE meter NOT IN (SELECT m FROM r)",
        "SELECT kw * value FROM r, generate_series(1, 3), (VALUES (1), (2)) AS v (n) WHERE n = 1",
    ];
    assert_all(&all, true);
}

#[test]
fn every_other_use_of_a_time_needs_a_reach() {
    let all = [
        "SELECT date_trunc('hour', ts), sum(kw) FROM r GROUP BY 1",
        "SELECT time_bucket('10 minutes', ts), sum(kw) FROM r GROUP BY 1",
        "SELECT time_bucket('5 minutes', ts, INTERVAL '1 minute'), sum(kw) FROM r GROUP BY 1",
        "SELECT date_bin('5 minutes', ts, TIMESTAMP '2000-01-01 00:01:00'), sum(kw) FROM r GROUP BY 1",
        "SELECT day, sum(kw) FROM r GROUP BY 1",
        "SELECT to_timestamp(kw), count(*) FROM r GROUP BY 1",
        "SELECT DISTINCT hour(ts) FROM r",
        "SELECT ts, ts::DATE, sum(kw) FROM r GROUP BY CUBE (ts, ts::DATE)",
        "SELECT kw - lag(kw) OVER (PARTITION BY m ORDER BY ts) FROM r",
        "SELECT count(*) OVER (PARTITION BY began) FROM sessions",
        "SELECT sum(kw) OVER (PARTITION BY id) FROM r JOIN e ON m = meter",
        "SELECT count(*) OVER (PARTITION BY w.ts) FROM r LEFT JOIN weather w ON w.ts = r.ts",
        "SELECT DISTINCT ON (m) kw FROM r ORDER BY m, ts DESC",
        "SELECT avg(kw) FROM (SELECT kw FROM r ORDER BY ts DESC LIMIT 96)",
        "SELECT 1 FROM sessions a JOIN sessions b USING (began)",
        "SELECT 1 FROM r a JOIN r b ON a.ts = b.ts OR a.m = b.m",
        "SELECT 1 FROM r a JOIN r b ON a.ts = a.ts AND a.m = b.m",
        "SELECT 1 FROM r a JOIN r b ON a.m = b.m AND b.ts >= a.ts - INTERVAL '2 hours' AND b.ts < $S",
        "SELECT b.kw FROM r a ASOF JOIN r b MATCH_CONDITION (a.ts > b.ts) ON a.m = b.m",
        "SELECT m FROM r WHERE ts >= $S EXCEPT SELECT m FROM r",
        "SELECT ts + INTERVAL '1 day' AS ts FROM r EXCEPT SELECT ts FROM r",
        "SELECT kw FROM r WHERE kw > (SELECT avg(kw) FROM r)",
        "SELECT kw FROM r WHERE EXISTS (SELECT 1 FROM e WHERE ts > began)",
        "SELECT sum(kw) FROM r WHERE ts < $E",
        "SELECT sum(kw) FROM r WHERE ts >= '2020-01-01'",
        "SELECT sum(kw) FROM r WHERE NOT ts >= $S",
        "SELECT sum(kw) FROM r WHERE ts >= $S OR m = 1",
        "SELECT sum(kw) FROM r WHERE ts > now() - INTERVAL '5 minutes'",
        "SELECT sum(kw) FROM r WHERE m >= epoch($S) - 3600",
        "SELECT count(*) FROM sessions WHERE began >= $S",
        "SELECT m FROM r GROUP BY 1 HAVING min(ts) >= $S",
        "SELECT max(kw) FILTER (WHERE ts >= $S) - max(kw) FILTER (WHERE ts < $S) FROM r",
        "SELECT sum(v) FROM (SELECT CASE WHEN ts < $S THEN kw END AS v FROM r)",
        "SELECT avg(kw) / avg(kw) FILTER (WHERE ts < began) FROM r JOIN e ON m = meter",
        "SELECT id, sum(kw) FROM r JOIN e ON ts = began WHERE ended > now() GROUP BY 1",
        "WITH RECURSIVE t AS (SELECT m FROM r UNION SELECT m - 1 FROM t WHERE m > 0) SELECT * FROM t",
    ];
    assert_all(&all, false);
}

#[test]
fn a_plain_start_says_how_much_is_the_least() {
    for (test, expected_s) in [
        ("ts >= $S - INTERVAL '1 hour'", 3600),
        ("ts >= $S - INTERVAL '1 hour' AND ts >= $S", 0),
        ("ts + INTERVAL '1 hour' >= $S", 3600),
        ("date_trunc('minute', ts) >= $S - INTERVAL '2 hours'", 7200),
        ("$E - 2 * INTERVAL '1 hour' < ts", 6300),
        ("ts BETWEEN $S - '1 day' AND $E - INTERVAL 1 DAY", 86_400),
        ("ts >= date_trunc('hour', $S)", 2700),
        ("ts >= date_trunc('hour', $E - INTERVAL '1 second')", 2700),
        ("ts >= date_trunc('month', $S)", 31 * 86_400 - 900),
        ("ts < $S - INTERVAL '1 hour'", 0),
    ] {
        let found = unproved(&format!("SELECT sum(kw) FROM r WHERE {test}")).expect(test);
        assert_eq!((found.least_lookback_s, found.reason_ahead), (expected_s, None), "{test}");
    }
}

#[test]
fn later_rows_need_a_lookahead_unless_every_table_has_an_end() {
    let forecast = |later: &str| {
        format!(
            "SELECT 1 FROM r JOIN weather w ON w.ts = r.ts + INTERVAL '{later}' WHERE r.ts = $S - INTERVAL '23 hours'"
        )
    };
    for (sql, is_ahead) in [
        (&*forecast("1 day"), true),
        (&forecast("23 hours 15 minutes"), true),
        (&forecast("23 hours"), false),
        ("SELECT 1 FROM r JOIN weather w ON w.ts = r.ts + INTERVAL '1 hour'", true),
        ("SELECT 1 FROM r JOIN weather w ON w.ts <= r.ts WHERE r.ts < $E", false),
        ("SELECT 1 FROM weather w LEFT JOIN r ON w.ts <= r.ts AND r.ts < $E", true),
        ("SELECT kw FROM r WHERE kw > (SELECT max(temp) FROM weather)", true),
        ("SELECT temp FROM weather WHERE ts BETWEEN $S AND $E", true),
        ("SELECT temp FROM weather WHERE ts >= $E", true),
        ("SELECT temp FROM weather JOIN generate_series(1, 16) ON ts = $S + value * INTERVAL '1 minute'", true),
        ("SELECT temp FROM weather WHERE ts > now() - INTERVAL '1 hour'", true),
        ("SELECT avg(temp) FILTER (WHERE ts < $E + INTERVAL '1 hour') FROM weather", true),
        ("SELECT 1 FROM r a JOIN r b ON b.ts = a.ts - INTERVAL '1 hour'", false),
        ("SELECT sum(CASE WHEN ts < $E THEN kw ELSE 0 END) FROM r", false),
    ] {
        assert_eq!(unproved(sql).expect(sql).reason_ahead.is_some(), is_ahead, "{sql}");
    }
}

#[test]
fn a_test_against_the_window_needs_a_lookahead_unless_it_is_proved_to_pick_earlier_rows() {
    let ahead = [
        "ts = $E",
        "ts <= $E",
        "ts IN ($S, $E)",
        "ts = $S OR ts = $E",
        "NOT ts < $E",
        "ts NOT BETWEEN $S AND $E - INTERVAL '1 microsecond'",
        "ts - INTERVAL '30 minutes' >= $S",
        "ts - INTERVAL '1 minute' < $E",
        "date_trunc('hour', ts) = date_trunc('hour', $S)",
        "hour(ts) = hour($S)",
        "epoch(ts - $S) = 900",
        "(m, ts) = (1, $E)",
        "list_contains([$S, $E], ts)",
        "ts IN (SELECT $E)",
        "CASE ts WHEN $E THEN true END",
        "ts < CASE m WHEN 1 THEN $E + INTERVAL '15 minutes' ELSE $E END",
        "ts < $E + kw * INTERVAL '1 minute'",
        "epoch(ts) < epoch($E) + kw",
        "CASE WHEN ts < $E THEN 1 ELSE 0 END = 0",
        "CASE WHEN ts < $E THEN 'past' ELSE 'later' END = 'later'",
    ];
    let behind = [
        "ts = $S",
        "ts < $E",
        "ts >= $S AND ts < $E",
        "NOT ts < $S",
        "ts IN ($S, $S - INTERVAL '1 day') OR ts >= $E - INTERVAL '1 minute'",
        "ts + INTERVAL '1 hour' = $E",
        "date_trunc('minute', ts) < $E",
        "date_trunc('hour', ts) = date_trunc('hour', $S) - INTERVAL '1 day'",
        "hour(ts) = 5",
    ];
    for shape in ["SELECT lag(kw) OVER (ORDER BY ts) FROM r WHERE @", "SELECT max(kw) FILTER (WHERE @) FROM r"] {
        let is_ahead = |test: &&&str| unproved(&shape.replace('@', test)).expect(test).reason_ahead.is_some();
        assert_eq!(Vec::from_iter(ahead.iter().filter(|it| !is_ahead(it))), [&""; 0], "{shape}");
        assert_eq!(Vec::from_iter(behind.iter().filter(is_ahead)), [&""; 0], "{shape}");
    }
    for sql in [
        "SELECT kw FROM r JOIN (SELECT m, max($E) AS close FROM r GROUP BY 1) USING (m) WHERE ts = close",
        "SELECT kw FROM r JOIN (SELECT $E AS ts) USING (ts)",
        "SELECT kw FROM (SELECT $E AS close) ASOF JOIN r MATCH_CONDITION (close >= ts)",
    ] {
        assert!(unproved(sql).expect(sql).reason_ahead.is_some(), "{sql}");
    }
}

#[test]
fn a_start_counts_for_the_tables_that_its_time_is_of() {
    let feeders = [("SELECT m, date_trunc('minute', ts) AS minute FROM r", false)];
    for rows in [
        "SELECT minute FROM r JOIN results.load USING (m) WHERE ts >= $S",
        "SELECT date_trunc('minute', w.ts) AS minute FROM r, weather w WHERE r.ts >= $S",
        "SELECT ts AS minute FROM r WHERE ts >= $S UNION ALL SELECT ts FROM weather",
    ] {
        let sql = format!("SELECT count(*) FROM ({rows}) WHERE minute >= $S - INTERVAL '2 hours'");
        assert_eq!(unproved_after(&feeders, &sql, 900).expect(rows).least_lookback_s, 7200, "{rows}");
    }
}

#[test]
fn a_column_of_results_is_judged_by_the_sql_that_made_it() {
    for (key, reads_other_windows, are_local) in [
        ("date_trunc('minute', ts)", false, [true, true]),
        ("date_trunc('minute', ts)", true, [false, false]),
        ("$S", true, [true, true]),
        ("m", false, [true, true]),
        ("date_trunc('hour', ts)", false, [false, true]),
        ("date_trunc('hour', $S)", false, [false, false]),
        ("strftime(ts, '%Y-%m-%d')", false, [false, false]),
    ] {
        let first = format!("SELECT kw, {key} AS k FROM r");
        let feeders = [(&*first, reads_other_windows), ("SELECT k, kw FROM results.load", false)];
        for sql in ["load", "second"].map(|it| format!("SELECT k, sum(kw) FROM results.{it} GROUP BY 1")) {
            assert_eq!([900, 3600].map(|it| unproved_after(&feeders, &sql, it).is_none()), are_local, "{key}: {sql}");
        }
    }
}
