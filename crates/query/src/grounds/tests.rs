use xorcast_model::engine::{Need, Query, QueryTable, Times};
use xorcast_model::{OwnWindow, Window};

fn query(sql: &str) -> Query {
    let table = |name: &str, rest| {
        let definition = format!("CREATE TABLE \"{name}\" {rest}");
        QueryTable { name: name.into(), definition, bytes: 0 }
    };
    let load = "(feeder VARCHAR, kw DOUBLE, window_start TIMESTAMP NOT NULL, provisional BOOLEAN NOT NULL,
        missing_share DOUBLE) WITH (time_column = 'window_start')";
    let weather = "(ts TIMESTAMP, station VARCHAR, sky VARCHAR, temp DOUBLE, gust DOUBLE)";
    let topo = "(station VARCHAR, feeder VARCHAR, since TIMESTAMP, until TIMESTAMP, h BIGINT) WITH (lookup = true)";
    let sql = sql.replace("NOW", "TIMESTAMP '1970-01-01 00:00:10'").replace('§', "* INTERVAL '1 second'");
    Query {
        sql,
        tables: vec![table("results.load", load), table("weather", weather), table("topo", topo)],
        ..Query::default()
    }
}

fn needs(sql: &str) -> [Vec<Need>; 2] {
    let times = Times::from([("results.load".into(), (0..=10).collect()), ("weather".into(), (0..=14).collect())]);
    let needs = crate::engine().examiner().unwrap().needs(&query(sql), &times).unwrap();
    ["results.load", "weather"].map(|it| needs[it].clone())
}

#[test]
fn a_time_is_needed_unless_filters_and_joins_keep_it_from_the_answer() {
    let (all, none) = ("###########", "...............");
    for (sql, load, weather) in [
        ("SELECT kw FROM results.load", all, none),
        (
            "WITH h AS (SELECT feeder, window_start AS t, kw FROM results.load),
             trend AS (SELECT a.feeder, avg(a.kw - b.kw) AS off FROM h a JOIN h b ON a.feeder = b.feeder AND b.t = a.t - 8 §
                       WHERE a.t > NOW - 2 § GROUP BY 1),
             steps AS (SELECT NOW + value § AS t FROM generate_series(2, 3))
             SELECT h.feeder, s.t, h.kw + off + w.temp - wl.temp FROM steps s JOIN h ON h.t = s.t - 8 §
             LEFT JOIN trend USING (feeder) JOIN weather w ON w.ts = s.t JOIN weather wl ON wl.ts = h.t ORDER BY 1",
            ".##.##...##",
            "....##......##.",
        ),
        ("SELECT kw, temp FROM results.load LEFT JOIN weather ON ts = window_start + 9 §", all, ".........######"),
        ("SELECT kw, temp FROM results.load LEFT JOIN weather ON ts = window_start AND ts > NOW - 2 §", all, ".........##...."),
        ("SELECT kw, temp FROM results.load FULL JOIN weather ON ts = window_start + 9 §", all, "###############"),
        ("SELECT kw FROM results.load WHERE window_start NOT IN (SELECT ts FROM weather WHERE ts > NOW)", all, "...........####"),
        ("SELECT * FROM (SELECT window_start t, lag(kw) OVER (ORDER BY window_start) FROM results.load) WHERE t = NOW", all, none),
        ("SELECT * FROM (SELECT window_start t FROM results.load ORDER BY kw LIMIT 3) WHERE t = NOW", all, none),
        ("SELECT * FROM (SELECT max(window_start) t, sum(kw) FROM results.load GROUP BY feeder) WHERE t = NOW", all, none),
        ("SELECT kw - (SELECT min(kw) FROM results.load) FROM results.load WHERE window_start = NOW", all, none),
        ("SELECT kw FROM results.load WHERE window_start = NOW OR kw > 3", all, none),
    ] {
        let drawn = needs(sql).map(|all| String::from_iter(all.iter().map(|&it| if it == Need::Unused { '.' } else { '#' })));
        assert_eq!(drawn, [load, weather], "{sql}");
    }
}

#[test]
fn a_query_answers_for_its_history_only_if_it_tests_the_share_and_pools_what_passes() {
    let lack = "(SELECT feeder, kw, coalesce(missing_share, avg(kw) OVER ()) AS lack FROM results.load)";
    for (sql, need) in [
        ("SELECT avg(kw) FROM results.load WHERE missing_share <= 0.02", Need::Sifted),
        (
            &format!("SELECT avg(kw) FROM {lack} WHERE lack < 0.1 UNION ALL SELECT count(feeder) FROM results.load"),
            Need::Sifted,
        ),
        (
            "SELECT avg(kw) FROM results.load WHERE missing_share = 0 UNION ALL SELECT max(kw) FROM results.load",
            Need::Used,
        ),
        ("SELECT avg(kw), max(missing_share) FROM results.load HAVING count(*) > 3", Need::Used),
        ("SELECT kw FROM results.load WHERE missing_share = 0", Need::Used),
        ("SELECT max(kw) FROM results.load JOIN weather ON ts = window_start WHERE missing_share = 0", Need::Used),
    ] {
        assert_eq!(needs(sql)[0][0], need, "{sql}");
    }
}

#[test]
fn a_query_does_without_shares_only_if_it_keeps_a_row_that_has_none() {
    let times = Times::from([("results.load".into(), vec![0, 1])]);
    for (test, does) in [
        ("kw > 0", true),
        ("missing_share <= 0.02", false),
        ("coalesce(missing_share, 1) <= 0.02", false),
        ("coalesce(missing_share, 0) <= 0.02", true),
        ("missing_share IS NULL OR missing_share <= 0.02", true),
        ("coalesce(missing_share, 1 - kw) <= 0.02", true),
    ] {
        let query = query(&format!("SELECT max(kw) FROM results.load WHERE {test}"));
        assert_eq!(crate::engine().examiner().unwrap().does_without_shares(&query, &times).unwrap(), does, "{test}");
    }
}

#[test]
fn an_alert_is_refused_if_a_key_that_passes_its_test_could_never_be_cleared() {
    let rated = "SELECT 1 FROM topo t WHERE t.feeder = l.feeder";
    for (rest, is_taken) in [
        ("WHERE kw > 10", true),
        ("WHERE kw = 0", true),
        ("ORDER BY kw DESC LIMIT 3", true),
        (&format!("WHERE EXISTS ({rated} AND l.kw > t.h)"), true),
        (&format!("WHERE kw > 10 AND NOT EXISTS ({rated})"), true),
        (", weather w WHERE w.station = l.feeder AND w.ts = l.window_start AND kw > temp", true),
        ("", false),
        ("WHERE kw = missing_share", false),
        ("WHERE kw > 0 AND kw = missing_share", false),
        ("GROUP BY 1 HAVING min(kw) = max(kw) AND count(*) > 3", false),
        (&format!("WHERE NOT EXISTS ({rated})"), false),
        (&format!("WHERE NOT EXISTS ({rated} AND l.kw <= t.h)"), false),
        ("WHERE kw > 0 AND feeder NOT IN (SELECT station FROM weather WHERE temp < 5)", false),
    ] {
        let query = query(&format!("SELECT l.feeder FROM results.load l {rest}"));
        let refusal =
            crate::engine().examiner().unwrap().plan_decided_keys(&query, "feeder").err().map(|it| it.to_string());
        assert_eq!(
            refusal.as_ref().map(|it| it.contains("for a join") || it.contains("for joins")),
            (!is_taken).then_some(true),
            "{rest}: {refusal:?}"
        );
    }
}

#[test]
fn meters_move_only_at_a_lookups_dates_if_those_are_only_compared() {
    let own = Window { start_unix_s: 0 }..Window { start_unix_s: 900 };
    for (rest, is_plain) in [
        ("weather JOIN topo USING (station) WHERE ts >= since AND (until IS NULL OR ts < until)", true),
        ("weather JOIN topo USING (station) WHERE since <= window_start() AND until > window_start()", true),
        ("weather JOIN topo USING (station) WHERE since <= window_start() - INTERVAL '1 hour'", false),
        ("weather JOIN topo USING (station) WHERE ts >= since + INTERVAL '1 hour'", false),
        ("weather JOIN topo USING (station) WHERE hour(ts) = h", false),
        (
            "(SELECT DISTINCT station, date_trunc('day', ts) t FROM weather) JOIN topo USING (station) WHERE t > since",
            false,
        ),
    ] {
        let sql = format!("SELECT feeder, count(*) FROM {rest} GROUP BY 1");
        let query = Query { window: Some(OwnWindow::Between(own.clone())), ..query(&sql) };
        let switches = crate::engine().examiner().unwrap().switches_sql(&query, "feeder", own.clone()).unwrap();
        assert_eq!(switches.map(|it| it.len()), is_plain.then_some(1), "{sql}");
    }
}

#[test]
fn a_census_has_the_series_on_which_the_query_joins_and_the_values_that_it_reads() {
    let query = query("SELECT sky, temp + kw FROM results.load JOIN weather ON station = feeder");
    let sql = crate::engine().examiner().unwrap().census_sql(&query, "weather").unwrap().unwrap();
    let (columns, tests) = sql.split_once(" WHERE ").unwrap();
    assert!(
        columns.contains("station") && !columns.contains("sky") && tests.contains("temp") && !tests.contains("gust")
    );
    crate::engine().plan(&Query { sql, ..query }).unwrap();
}
