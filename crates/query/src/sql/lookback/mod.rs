//! How far before its window a query asks for rows.

mod distances;
mod edges;
pub mod flow;
mod lookups;
mod moment;

use std::collections::BTreeMap;

use datafusion::logical_expr::LogicalPlan;
use xorcast_model::Window;
use xorcast_model::engine::{Lookback, Query, Result};
use xorcast_table::Table;

use self::distances::Periods;
use self::edges::Starts;
use self::moment::Reach;
use super::{read, repairs};
use crate::error::invalid;

const SECOND_US: i64 = 1_000_000;
const DAY_US: i64 = 86_400 * SECOND_US;

pub fn lookback(query: &Query, feeders: &BTreeMap<String, Query>) -> Result<Lookback> {
    let Written { plan, tables, window_us } = Written::of(query)?;
    let (periods, tables) = (periods_in(&tables, feeders, window_us), Vec::from_iter(&tables));
    let Starts { lookback, has_any, tests_other_times, .. } = edges::starts(&plan, &tables, window_us);
    let wants_earlier_rows = match distances::reach(&plan, &tables, &periods, window_us) {
        Reach::None => false,
        // A test for the window's start shows that the SQL counts on rows from before it.
        Reach::Group => has_any && lookback.seconds == 0,
        Reach::Neighbours => has_any || tests_other_times,
        Reach::Distance => true,
    };
    Ok(Lookback { is_unclear: lookback.is_unclear || wants_earlier_rows, ..lookback })
}

/// A query's plan before it is optimized, and the tables that it reads.
struct Written {
    plan: LogicalPlan,
    tables: Vec<Table>,
    window_us: i64,
}

impl Written {
    fn of(query: &Query) -> Result<Self> {
        let tables = query.tables.iter().map(|it| Table::parse(&it.definition)).collect::<Result<Vec<_>>>()?;
        let window = query.window.as_ref().and_then(|it| it.span(tables.iter().map(Table::info)));
        let window_s = window.map_or(0, |it| it.end.start_unix_s.saturating_sub(it.start.start_unix_s));
        // An edge then is its own offset. No other time is a constant yet, but a cast of its text.
        let window = Window { start_unix_s: 0 }..Window { start_unix_s: window_s };
        let (plan, _, read) = read(&query.sql, &tables, Some(window), |_| {}).map_err(invalid)?;
        Ok(Self {
            plan: repairs::apply(plan).map_err(invalid)?,
            tables: read.into_iter().cloned().collect(),
            window_us: window_s.saturating_mul(SECOND_US),
        })
    }
}

/// Follows each table of results to its SQL, to learn which columns hold a period that windows of this length share.
fn periods_in(tables: &[Table], feeders: &BTreeMap<String, Query>, window_us: i64) -> Periods {
    fn add(periods: &mut Periods, tables: &[Table], unseen: &mut BTreeMap<String, Query>, window_us: i64) {
        for table in tables {
            // SQL that only an earlier release accepted must not stop another schedule.
            let Some(Ok(feeder)) = unseen.remove(table.name()).as_ref().map(Written::of) else { continue };
            add(periods, &feeder.tables, unseen, window_us);
            let own = distances::periods(&feeder.plan, &Vec::from_iter(&feeder.tables), periods, window_us);
            periods.insert(table.name().to_owned(), own);
        }
    }
    let mut periods = Periods::new();
    add(&mut periods, tables, &mut feeders.clone(), window_us);
    periods
}

fn gcd(a: i64, b: i64) -> i64 {
    if b == 0 { a.saturating_abs() } else { gcd(b, a.wrapping_rem(b)) }
}

#[cfg(test)]
mod tests {
    use xorcast_model::OwnWindow;
    use xorcast_model::engine::QueryTable;

    use super::*;

    fn query(sql: &str, definitions: &[&str], window_s: i64) -> Query {
        let table = |it: &&str| QueryTable {
            name: Table::parse(it).unwrap().name().into(),
            definition: it.to_string(),
            bytes: 0,
        };
        Query {
            sql: sql.replace("$S", "window_start()").replace("$E", "window_end()"),
            tables: definitions.iter().map(table).collect(),
            window: Some(OwnWindow::Between(Window { start_unix_s: 0 }..Window { start_unix_s: window_s })),
            ..Query::default()
        }
    }

    /// `None` if it is unclear. `$S` and `$E` are the edges of a quarter hour.
    fn seconds(sql: &str) -> Option<u32> {
        seconds_after(&["SELECT m, kw, date_trunc('minute', ts) AS minute FROM r"], sql, 900)
    }

    /// The feeders are the schedules `s` and `t`.
    fn seconds_after(feeders: &[&str], sql: &str, window_s: i64) -> Option<u32> {
        let tables = [
            "CREATE TABLE r (ts TIMESTAMP, m INTEGER, kw INTEGER, day DATE)",
            "CREATE TABLE sessions (ts TIMESTAMP, began TIMESTAMP) WITH (time_column = 'ts')",
            "CREATE TABLE l (m INTEGER, since TIMESTAMP, hours INTEGER) WITH (lookup = true)",
            "CREATE TABLE e (id INTEGER, meter INTEGER, began TIMESTAMP, ended TIMESTAMP) WITH (lookup = true)",
            include_str!("../../../../../examples/schema.sql"),
        ];
        let (mut last, mut earlier) = (query(sql, &tables, window_s), BTreeMap::new());
        for (name, sql) in ["results.s", "results.t"].into_iter().zip(feeders) {
            let feeder = Query { tables: last.tables.clone(), ..query(sql, &[], 900) };
            let columns = crate::engine().plan(&feeder).unwrap().result_columns().join(", ");
            let definition = format!("CREATE TABLE \"{name}\" ({columns}) WITH (time_column = 'window_start')");
            last.tables.push(QueryTable { name: name.into(), definition, bytes: 0 });
            earlier.insert(name.into(), feeder);
        }
        let found = lookback(&last, &earlier).unwrap();
        (!found.is_unclear && (found.seconds == 0 || !found.has_unbounded_scan)).then_some(found.seconds)
    }

    #[test]
    fn a_test_of_the_time_asks_for_the_most_that_any_window_needs() {
        for (test, expected) in [
            ("ts >= $S AND ts < $E", Some(0)),
            ("ts >= '2020-01-01' AND ts > TIMESTAMP '1960-01-01 00:00:00'", Some(0)),
            ("ts >= $S - INTERVAL '1 hour' AND ts >= '2020-01-01'", Some(3600)),
            ("$E - 2 * INTERVAL '1 hour' < ts", Some(6300)),
            ("ts BETWEEN $S - '1 day' AND $E - INTERVAL 1 DAY", Some(86_400)),
            ("ts >= $S - INTERVAL '1 month'", Some(31 * 86_400)),
            ("ts >= date_trunc('hour', $S)", Some(2700)),
            ("ts >= date_trunc('hour', $E - INTERVAL '1 second')", Some(2700)),
            ("ts >= time_bucket(INTERVAL '30 minutes', $S)", Some(900)),
            ("ts::DATE = $S::DATE", Some(85_500)),
            ("date_trunc('week', ts) = date_trunc('week', $S)", Some(7 * 86_400 - 900)),
            ("ts >= date_trunc('month', $S)", Some(31 * 86_400 - 900)),
            ("ts >= (SELECT $S - INTERVAL '1 hour')", Some(3600)),
            ("m IN (SELECT m FROM l WHERE since > $S - INTERVAL '1 year') AND hour($S) = 3", Some(0)),
            ("ts < $S - INTERVAL '1 hour'", None),
            ("ts < $S", None),
            ("ts >= $S AND m NOT IN (SELECT m FROM r WHERE ts < $S)", None),
            ("ts >= $E", None),
            ("ts >= now() - INTERVAL '5 minutes'", None),
            ("ts <= now()", Some(0)),
            ("EXISTS (SELECT 1 FROM r b WHERE b.ts = r.ts - INTERVAL '1 hour')", None),
            ("ts < $E + INTERVAL '1 hour'", None),
            ("kw > (SELECT avg(kw) FROM r WHERE ts >= $S - INTERVAL '1 hour')", None),
            ("ts >= $S AND kw > (SELECT avg(kw) FROM r WHERE ts >= $S - INTERVAL '1 hour')", Some(3600)),
            ("ts + INTERVAL '1 hour' >= $S", None),
            ("date_diff('minute', ts, $E) < 60", None),
            ("ts >= $S - ($E - $S)", None),
            ("ts >= date_trunc('day', $S AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Paris')", None),
            ("EXISTS (SELECT 1 FROM l WHERE l.m = r.m AND ts >= $S - hours * INTERVAL '1 hour')", None),
        ] {
            assert_eq!(seconds(&format!("SELECT sum(kw) FROM r WHERE {test}")), expected, "{test}");
        }
    }

    #[test]
    fn a_filter_counts_wherever_it_stands_and_a_label_does_not() {
        for (sql, expected) in [
            ("SELECT sum(kw) FILTER (WHERE ts >= $S - INTERVAL '1 hour') FROM r", 3600),
            ("SELECT * FROM (SELECT ts AS t, kw FROM r) WHERE t >= $S - INTERVAL '1 hour'", 3600),
            ("WITH w AS (SELECT $S AS s) SELECT sum(kw) FROM r, w WHERE ts >= s - INTERVAL '1 hour'", 3600),
            (
                "SELECT t, sum(kw) FROM range($S - INTERVAL '1 hour', $E, INTERVAL '1 minute') AS g (t)
                 LEFT JOIN r ON date_trunc('minute', ts) = t GROUP BY 1",
                3600,
            ),
            ("SELECT date_trunc('day', $S) AS day, sum(kw * epoch($E - ts)) FROM r", 0),
            ("SELECT m FROM r GROUP BY 1 HAVING max(ts) < $E - INTERVAL '5 minutes'", 0),
        ] {
            assert_eq!(seconds(sql), Some(expected), "{sql}");
        }
    }

    #[test]
    fn a_test_that_would_leave_a_plain_sum_more_rows_is_unclear() {
        for sql in [
            "SELECT sum(kw), count(*) FILTER (WHERE ts >= $S - INTERVAL '1 hour') FROM r",
            "SELECT sum(kw) FROM r GROUP BY m HAVING max(ts) >= $S - INTERVAL '1 hour'",
            "SELECT sum(kw) FROM r WHERE ts >= $S - INTERVAL '1 hour' OR m = 1",
            "SELECT sum(kw) FROM r WHERE ts NOT BETWEEN $S - INTERVAL '1 hour' AND $E",
            "SELECT sum(kw) FROM r WHERE list_contains([$S - INTERVAL '1 hour'], ts)",
            "SELECT sum(kw) FROM r LEFT JOIN l ON r.m = l.m AND ts >= $S - INTERVAL '1 hour'",
            "SELECT sum(kw), (SELECT avg(kw) FROM r WHERE ts >= $S - INTERVAL '1 hour') FROM r WHERE ts < $E",
        ] {
            assert_eq!(seconds(sql), None, "{sql}");
        }
    }

    #[test]
    fn rows_that_are_chosen_by_their_distance_from_another_time_need_a_start() {
        let pairs = [
            "b.ts + INTERVAL '1 hour' = a.ts",
            "a.ts - b.ts = INTERVAL '1 hour'",
            "date_diff('minute', b.ts, a.ts) BETWEEN 0 AND 60",
            "epoch(b.ts) = epoch(a.ts) - 3600",
            "b.ts::DATE = a.ts::DATE - 1",
            "b.ts >= date_trunc('day', a.ts)",
            "date_trunc('minute', b.ts + INTERVAL '1 day') = date_trunc('minute', a.ts)",
            "b.ts IN (a.ts - INTERVAL '1 day' - INTERVAL '1 hour')",
            "a.ts >= $S AND b.ts < a.ts",
        ];
        let others = [
            "SELECT avg(kw) OVER (ORDER BY ts RANGE INTERVAL '1 hour' PRECEDING) FROM r",
            "SELECT avg(kw) OVER (ORDER BY epoch(ts) DESC RANGE BETWEEN CURRENT ROW AND 60 FOLLOWING) FROM r",
            "SELECT * FROM (SELECT ts, avg(kw) OVER (ORDER BY ts RANGE INTERVAL '1 day' PRECEDING) FROM r)
             WHERE ts >= $S - INTERVAL '1 hour'",
            "SELECT kw FROM r WHERE ts > (SELECT max(ts) - INTERVAL '1 hour' FROM r)",
            "SELECT kw FROM r QUALIFY ts > max(ts) OVER () - INTERVAL '1 hour'",
            "SELECT kw FROM r WHERE (m, ts - INTERVAL '1 day') IN (SELECT m, ts FROM r)",
            "SELECT kw FROM r WHERE now() - ts < INTERVAL '1 hour'",
            "SELECT kw FROM r WHERE ts + INTERVAL '1 hour' > now()",
            "SELECT m, ts + INTERVAL '1 day' FROM r EXCEPT SELECT m, ts FROM r",
            "SELECT b.kw FROM r a ASOF JOIN r b MATCH_CONDITION (a.ts - INTERVAL '1 hour' >= b.ts) ON a.m = b.m",
            "SELECT * FROM (SELECT ts, kw - lag(kw) OVER (ORDER BY ts) FROM r) WHERE ts >= $S",
            "SELECT lag(kw, 96) OVER (PARTITION BY m ORDER BY window_start) FROM results.s",
            "SELECT lag(sum(kw)) OVER (ORDER BY date_trunc('hour', ts)) FROM r GROUP BY date_trunc('hour', ts)",
        ];
        let pairs = pairs.map(|test| format!("SELECT b.kw FROM r a JOIN r b ON {test}"));
        let passed = pairs.iter().map(String::as_str).chain(others).filter(|sql| seconds(sql).is_some());
        assert_eq!(Vec::from_iter(passed), [""; 0]);
    }

    #[test]
    fn rows_that_are_not_shown_to_be_read_make_it_unclear() {
        let all = [
            "SELECT * FROM (SELECT ts AS t, lag(kw) OVER (ORDER BY ts) FROM r) WHERE t >= $S - INTERVAL '1 hour'",
            "SELECT kw FROM r WHERE ts > $S AND ts <= $E",
            "SELECT kw FROM r WHERE ts BETWEEN $S AND $E",
            "SELECT kw FROM r WHERE ts >= date_trunc('hour', $S) AND ts < date_trunc('hour', $S) + INTERVAL '1 hour'",
            "SELECT kw FROM r WHERE ts::DATE = $E::DATE",
            "SELECT kw FROM r JOIN l ON ts < since WHERE since >= $S",
            "SELECT kw FROM r WHERE ts >= (SELECT max(since) FROM l WHERE since <= $S)",
            "SELECT kw FROM r JOIN sessions s ON r.ts >= began AND r.ts < s.ts",
            "SELECT kw FROM r JOIN sessions s ON r.ts = began",
            "SELECT r.kw FROM r JOIN results.s ON ts >= minute",
        ];
        assert_eq!(Vec::from_iter(all.into_iter().filter(|sql| seconds(sql).is_some())), [""; 0]);
    }

    #[test]
    fn a_start_does_not_bound_the_rows_that_lie_ahead() {
        let frame =
            |order: &str, end: &str| format!("SELECT avg(kw) OVER (ORDER BY {order}) FROM r WHERE ts >= $S {end}");
        let (ahead, behind) =
            ("RANGE BETWEEN CURRENT ROW AND INTERVAL '1 hour' FOLLOWING", "RANGE INTERVAL '1 hour' PRECEDING");
        let pair = |test: &str, of_b: &str| {
            format!("SELECT 1 FROM r a JOIN r b ON {test} WHERE a.ts >= $S AND b.ts >= $S {of_b}")
        };
        let all = [
            (frame(&format!("ts {ahead}"), ""), None),
            (frame(&format!("ts DESC {behind}"), ""), None),
            (frame(&format!("ts DESC {ahead}"), ""), Some(0)),
            (frame(&format!("ts {ahead}"), "AND ts < $E"), Some(0)),
            (pair("b.ts = a.ts + INTERVAL '1 hour'", ""), None),
            (pair("b.ts - a.ts = INTERVAL '1 hour'", ""), None),
            (pair("b.ts BETWEEN a.ts - INTERVAL '1 hour' AND a.ts + INTERVAL '1 hour'", "- INTERVAL '1 hour'"), None),
            (pair("b.ts = a.ts + INTERVAL '1 minute'", "AND b.ts < $E"), Some(0)),
            (pair("b.ts + INTERVAL '1 hour' = a.ts", "- INTERVAL '1 hour'"), Some(3600)),
            (pair("b.ts BETWEEN a.ts - INTERVAL '1 hour' AND a.ts", "- INTERVAL '1 hour'"), Some(3600)),
        ];
        assert_eq!(Vec::from_iter(all.into_iter().filter(|(sql, expected)| seconds(sql) != *expected)), []);
    }

    /// Each brings together the rows that have one value of `key`.
    fn meetings_by(key: &str) -> [String; 9] {
        [
            "SELECT sum(kw) OVER (PARTITION BY m, k) FROM t",
            "SELECT m FROM t QUALIFY row_number() OVER (PARTITION BY k ORDER BY kw) = 1",
            "SELECT DISTINCT ON (m, k) kw FROM t ORDER BY m, k, ts",
            "SELECT total FROM t JOIN (SELECT k, sum(kw) AS total FROM t GROUP BY 1) USING (k)",
            "SELECT b.kw FROM t a, t b WHERE a.k = b.k AND (a.ts = b.ts OR a.m = b.m)",
            "SELECT b.kw FROM t a LEFT JOIN t b ON a.k IS NOT DISTINCT FROM b.k AND b.ts <= a.ts",
            "SELECT (SELECT sum(kw) FROM t b WHERE b.k = a.k) FROM t a",
            "SELECT kw FROM t WHERE (m, k) IN (SELECT m, k FROM t WHERE kw < 0)",
            "SELECT m, k FROM t EXCEPT SELECT m, k FROM t WHERE kw < 0",
        ]
        .map(|sql| format!("WITH t AS (SELECT *, {key} AS k FROM r) {sql}"))
    }

    #[test]
    fn rows_that_meet_by_a_unit_which_windows_share_need_a_start() {
        let keys = [
            "date_trunc('hour', ts)",
            "time_bucket(INTERVAL '10 minutes', ts)",
            "time_bucket(INTERVAL '15 minutes', ts - INTERVAL '1 second')",
            "time_bucket(INTERVAL '15 minutes', ts, INTERVAL '5 minutes')",
            "date_trunc('month', ts) + INTERVAL '1 day'",
            "(ts AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Paris')::DATE",
            "hour(ts)",
            "date_bin('5 minutes', ts, TIMESTAMP '2000-01-01 00:01:00')",
            "dayofweek(ts)",
            "strftime(ts, '%Y-%m-%d')",
            "left(ts::VARCHAR, 13)",
            "floor(epoch(ts) / 3600)",
            "epoch(ts) - epoch(ts) % 3600",
            "ts - minute(ts) * INTERVAL '1 minute'",
            "day",
            "hour(ts) < 7",
            "CASE WHEN hour(ts) BETWEEN 7 AND 22 THEN 'day' ELSE 'night' END",
            "CASE WHEN kw > 0 AND dayofweek(ts) IN (0, 6) THEN 1 ELSE 2 END + 10",
            "CASE WHEN ts::TIME < TIME '07:00' THEN 0 ELSE 1 END",
        ];
        let others = [
            "SELECT sum(kw) OVER (PARTITION BY date_trunc('hour', minute)) FROM results.s",
            "SELECT 1 FROM r JOIN results.s ON minute = date_trunc('hour', ts)",
            "SELECT b.kw FROM r a JOIN r b ON minute(a.ts) = minute(b.ts) WHERE a.ts >= $S",
            "SELECT count(*) OVER (PARTITION BY began, date_trunc('hour', ts)) FROM sessions",
            "SELECT lag(began) OVER (ORDER BY began, time_bucket('15 minutes', ts)) FROM sessions",
            "SELECT sum(kw) OVER (PARTITION BY day, minute(ts)) FROM r",
            "SELECT lag(sum(kw)) OVER (ORDER BY hour(ts)) FROM r GROUP BY hour(ts)",
            "SELECT kw FROM r WHERE ts >= $S AND ts IN (SELECT min(ts) FROM r GROUP BY ts::DATE)",
        ];
        let all = keys.into_iter().flat_map(meetings_by).chain(others.map(String::from));
        assert_eq!(Vec::from_iter(all.filter(|sql| seconds(sql).is_some())), [""; 0]);
    }

    #[test]
    fn rows_that_meet_by_a_unit_within_a_window_need_no_start() {
        let keys = [
            "ts",
            "time_bucket(INTERVAL '15 minutes', ts)",
            "date_trunc('minute', ts + INTERVAL '1 hour')",
            "date_trunc('minute', ts AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Paris')",
            "date_bin('5 minutes', ts, TIMESTAMP '2000-01-01')",
            "time_bucket('5 minutes', ts, 'Europe/Paris')",
            "epoch(ts)::BIGINT",
            "m || '/' || ts::VARCHAR",
            "minute(ts)",
        ];
        let others = [
            "SELECT sum(kw) OVER (PARTITION BY day, ts), lag(kw) OVER (ORDER BY day, ts) FROM r",
            "SELECT date_trunc('hour', ts), sum(kw) FROM r GROUP BY 1",
            "SELECT sum(kw) OVER (PARTITION BY day) FROM r WHERE ts >= $S",
            "SELECT * FROM r EXCEPT SELECT * FROM r WHERE kw < 0",
            "SELECT 1 FROM sessions a JOIN sessions b ON a.ts = b.ts AND a.began < b.began WHERE a.ts >= $S",
            "SELECT * FROM (SELECT ts, count(*) OVER (PARTITION BY ts ORDER BY began) FROM sessions) WHERE ts >= $S",
            "SELECT * FROM r a JOIN r b USING (day, ts)",
            "SELECT 1 FROM sessions QUALIFY began = max(began) OVER (PARTITION BY ts)",
            "SELECT 1 FROM sessions WHERE (ts, began) IN (SELECT ts, max(began) FROM sessions GROUP BY 1)",
            "SELECT kw FROM r JOIN l ON ts::DATE = since::DATE",
            "SELECT CASE WHEN hour(ts) < 7 THEN 'night' END, avg(kw) FILTER (WHERE minute(ts) < 5) FROM r GROUP BY 1",
            "SELECT sum(CASE WHEN hour(ts) < 7 THEN kw END) OVER (PARTITION BY m) FROM r",
            "SELECT sum(kw) OVER (PARTITION BY ts, hour(ts) < 7) FROM r",
            "SELECT count(*) OVER (PARTITION BY spell) FROM (SELECT sum(is_gap::INTEGER) OVER (ORDER BY ts) AS spell
             FROM (SELECT ts, ts - lag(ts) OVER (ORDER BY ts) > INTERVAL '1 minute' AS is_gap FROM r))",
        ];
        let all = keys.into_iter().flat_map(meetings_by).chain(others.map(String::from));
        assert_eq!(Vec::from_iter(all.filter(|sql| seconds(sql) != Some(0))), [""; 0]);
        let whole_hour = "SELECT sum(kw) OVER (PARTITION BY hour(ts)) FROM r WHERE ts >= date_trunc('hour', $S)";
        assert_eq!(seconds(whole_hour), Some(2700));
    }

    #[test]
    fn a_column_of_results_is_judged_by_the_sql_that_made_it() {
        let readers = [
            "SELECT sum(kw) OVER (PARTITION BY k) FROM results.s",
            "SELECT sum(kw) OVER (PARTITION BY k) FROM results.t",
            "SELECT 1 FROM results.s JOIN results.t USING (k)",
        ];
        for (key, by_quarter, by_hour) in [
            ("date_trunc('minute', ts)", Some(0), Some(0)),
            ("$S", Some(0), Some(0)),
            ("$E", Some(0), Some(0)),
            ("m", Some(0), Some(0)),
            ("date_trunc('hour', ts)", None, Some(0)),
            ("date_trunc('hour', $S)", None, Some(0)),
            ("hour(ts)", None, Some(0)),
            ("strftime(ts, '%Y-%m-%d')", None, None),
            ("CASE WHEN hour(ts) < 7 THEN 'night' END", None, None),
        ] {
            let feeders = [&format!("SELECT kw, {key} AS k FROM r"), "SELECT k, kw FROM results.s"];
            for sql in readers {
                assert_eq!(
                    [900, 3600].map(|it| seconds_after(&feeders, sql, it)),
                    [by_quarter, by_hour],
                    "{key}: {sql}"
                );
            }
            let within = "SELECT k, sum(s.kw) FROM results.s JOIN results.t USING (window_start, k) GROUP BY 1";
            assert_eq!(seconds_after(&feeders, within, 900), Some(0), "{key}");
        }
        let load = include_str!("../../../../../examples/recipes/measured_load.sql");
        assert_eq!(
            seconds_after(
                &[load],
                &include_str!("../../../../../examples/recipes/hourly.sql").replace("results.load", "results.s"),
                3600
            ),
            Some(0)
        );
    }

    #[test]
    fn rows_may_pick_a_lookups_row_by_time_but_not_meet_by_it() {
        let meeting = [
            "SELECT b.kw - a.kw FROM e JOIN r a ON a.ts = began JOIN r b ON b.ts = ended AND a.m = b.m",
            "SELECT (SELECT max(kw) FROM r WHERE ts = began), (SELECT max(kw) FROM r WHERE ts = ended) FROM e",
            "SELECT 1 FROM e, r a, r b WHERE a.ts BETWEEN began AND ended AND b.ts BETWEEN began AND ended",
            "SELECT sum(kw) OVER (PARTITION BY m, began) FROM valid",
            "SELECT sum(kw) OVER (PARTITION BY id) FROM r JOIN e ON ts >= began AND ts < ended",
            "SELECT sum(kw) OVER (PARTITION BY l.m) FROM r JOIN l ON hour(ts) = hours",
        ];
        let picking = [
            "SELECT sum(kw) FROM r JOIN e ON m = meter AND ts >= began AND ended > now()",
            "SELECT max(CASE WHEN ts >= since THEN kw * hours ELSE kw END) FROM r JOIN l USING (m)",
            "SELECT (SELECT count(*) FROM valid), (SELECT count(*) FROM r JOIN e ON m = meter AND ts >= ended)",
            "SELECT id, began, avg(kw) FROM valid GROUP BY 1, 2",
            "SELECT rank() OVER (PARTITION BY id ORDER BY kw), sum(kw) OVER (PARTITION BY began, ts) FROM valid",
            "SELECT kw / total FROM valid JOIN (SELECT id, sum(kw) AS total FROM valid GROUP BY 1) USING (id)",
            "SELECT sum(kw) OVER (PARTITION BY since) FROM r JOIN l ON date_trunc('minute', ts) = since",
            "SELECT 1 FROM l LEFT JOIN r a ON a.ts = since LEFT JOIN r b ON since = b.ts",
            "SELECT sum(CASE WHEN ts >= since THEN kw * hours ELSE kw END) FROM r JOIN l USING (m)",
            "SELECT kw FROM valid UNION ALL SELECT kw FROM r JOIN e ON m = meter AND ts >= ended",
        ];
        let valid = "WITH valid AS (SELECT * FROM r JOIN e ON m = meter AND ts >= began AND ts < ended)";
        let all = meeting.map(|it| (it, None)).into_iter().chain(picking.map(|it| (it, Some(0))));
        assert_eq!(Vec::from_iter(all.filter(|(sql, expected)| seconds(&format!("{valid} {sql}")) != *expected)), []);
    }

    /// Here `m` stands for the hour, and `id` for an event.
    #[test]
    fn known_issue_a_period_that_looks_like_a_name_or_a_distance_both_ways_passes() {
        for (sql, passed_s) in [
            ("SELECT 1 FROM sessions a JOIN sessions b USING (began)", 0),
            ("SELECT count(*) OVER (PARTITION BY began) FROM sessions", 0),
            ("SELECT avg(kw) / avg(kw) FILTER (WHERE ts < began) FROM r JOIN e ON m = meter", 0),
            (
                "SELECT id, sum(kw) FROM r JOIN e ON ts >= began WHERE ended > now() - INTERVAL '15 minutes' GROUP BY 1",
                0,
            ),
            ("SELECT sum(kw) OVER (PARTITION BY m) FROM r", 0),
            ("SELECT sum(kw) OVER (PARTITION BY id) FROM r JOIN e ON m = meter AND ts BETWEEN began AND ended", 0),
            (
                "SELECT 1 FROM r a JOIN r b ON abs(epoch(b.ts - a.ts)) < 60 WHERE a.ts >= $S AND b.ts >= $S - '1 minute'",
                60,
            ),
        ] {
            assert_eq!(seconds(sql), Some(passed_s), "{sql}");
        }
    }

    #[test]
    fn times_that_meet_within_the_rows_asked_for_need_no_more() {
        for (sql, expected) in [
            ("SELECT avg(kw) OVER (ORDER BY ts RANGE INTERVAL '1 hour' PRECEDING) FROM r WHERE ts >= $S", 0),
            (
                "SELECT avg(kw) OVER (ORDER BY ts RANGE INTERVAL '1 hour' PRECEDING) FROM r WHERE ts >= $S - '1 hour'",
                3600,
            ),
            ("SELECT count(*) OVER (ORDER BY kw RANGE 5 PRECEDING), sum(kw) OVER (ORDER BY ts) FROM r", 0),
            ("SELECT m FROM r QUALIFY ts - lag(ts) OVER (ORDER BY ts) > INTERVAL '1 minute'", 0),
            ("SELECT day, sum(kw) FROM r JOIN l ON since <= $S GROUP BY 1", 0),
            ("SELECT * FROM (SELECT ts::DATE AS d, sum(kw) FROM r GROUP BY 1) WHERE d = $S::DATE", 85_500),
            ("SELECT 1 FROM sessions WHERE ts - began > INTERVAL '1 hour' AND began < ts", 0),
            ("SELECT kw FROM r WHERE ts < date_trunc('minute', $E - INTERVAL '1 second') + INTERVAL '1 minute'", 0),
            ("SELECT kw FROM r WHERE ts = (SELECT max(ts) FROM r)", 0),
            ("SELECT m FROM r GROUP BY m HAVING max(ts) < now() - INTERVAL '5 minutes'", 0),
            ("SELECT 1 FROM r a JOIN r b ON b.ts = date_trunc('minute', a.ts) AND hour(a.ts) = hour(b.ts)", 0),
            ("SELECT 1 FROM r JOIN results.s ON window_start = time_bucket(INTERVAL '15 minutes', ts)", 0),
            ("SELECT kw FROM r JOIN l ON ts >= since + INTERVAL '1 day' AND since < now()", 0),
        ] {
            assert_eq!(seconds(sql), Some(expected), "{sql}");
        }
    }

    #[test]
    fn every_shipped_query_over_readings_can_be_scheduled_as_it_is() {
        let read = |path: &std::path::Path| std::fs::read_to_string(path).unwrap_or_default();
        let examples = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples");
        let tables = ["schema.sql", "recipes/registers_schema.sql"].map(|it| read(&examples.join(it)));
        let files = [examples.join("recipes"), examples].into_iter().flat_map(|it| it.read_dir().unwrap());
        let texts =
            files.map(|it| it.unwrap().path()).filter(|it| it.extension() == Some("sql".as_ref())).map(|it| read(&it));
        let queries = Vec::from_iter(texts.filter(|sql| !sql.contains("CREATE") && !sql.contains("results.")));
        assert!(queries.len() >= 8);
        for (sql, window_s) in itertools::iproduct!(queries, [10, 60, 900]) {
            let found = lookback(&query(&sql, &[&tables[0], &tables[1]], window_s), &BTreeMap::new()).unwrap();
            assert!(!found.is_unclear && (found.seconds == 0 || !found.has_unbounded_scan), "{sql}");
        }
    }
}
