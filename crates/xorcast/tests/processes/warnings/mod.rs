//! An all-clear is stated and checked, and a true row always raises. The windows lie in the past, so no test waits for one.

mod cuts;
mod oracle;

use serde_json::Value;
use xorcast_model::Window;

use crate::harness::{Site, eventually};

/// What a feeder's two meters read.
type Meters = &'static [u32];
const FINE: Meters = &[1, 1];
const OVER: Meters = &[9, 9];
const SHORT: Meters = &[1];
const LOAD: &str = "SELECT feeder, sum(kw) AS kw, count(kw) AS n, 2 AS due FROM r GROUP BY 1";
const COUNTED: &str = "--key feeder --count n --expected due";
const OVER_LOAD: &str = "SELECT feeder, kw > 10 AS is_over FROM results.load";
const OVER_FORECAST: &str = "SELECT feeder, kw > 10 AS is_over FROM results.forecast";
const PEAK: &str = "SELECT feeder, max(kw) AS kw FROM results.load GROUP BY 1";
const SIFTED_PEAK: &str = "SELECT feeder, max(kw) AS kw FROM results.load WHERE n = due GROUP BY 1";
const OTHER: &str = "other (ts TIMESTAMP, feeder VARCHAR, meter BIGINT, kw BIGINT)";
/// The answer that SQL handles no gaps.
const NO_WORD: &str = "--handles-gaps=";

/// The feeders a and b, and an alert that is called `over`.
struct Room {
    site: Site,
    first: Window,
}

impl Room {
    fn new(tables: &[&str]) -> Self {
        Self::on_segments(1, tables)
    }

    fn on_segments(count: u32, tables: &[&str]) -> Self {
        Self::on_grid(&format!("--segments {count}"), tables)
    }

    fn on_grid(options: &str, tables: &[&str]) -> Self {
        let it = Self { site: Site::new(), first: Window::containing(chrono::Utc::now().timestamp() - 6 * 3600, 900) };
        it.site.ok(&format!("cluster up --cluster c {options} --nodes-per-segment 3 --threads 1"));
        for table in ["r (ts TIMESTAMP, feeder VARCHAR, meter BIGINT, kw BIGINT)"].iter().chain(tables) {
            it.site.write("t.sql", &format!("CREATE TABLE {table}"));
            it.site.ok("table create --cluster c --schema t.sql");
        }
        it
    }

    fn window(&self, index: i64) -> Window {
        Window { start_unix_s: self.first.start_unix_s + 900 * index }
    }

    fn time(&self, index: i64) -> String {
        self.window(index).to_string().replace('Z', ":00Z")
    }

    fn set(&self, name: &str, sql: &str, options: &str) {
        self.site.write("job.sql", sql);
        self.site.ok(&format!("schedule set --cluster c --name {name} --sql job.sql --from {} {options}", self.first));
    }

    fn alert(&self, sql: &str, options: &str) {
        self.set("over", sql, &format!("--alert feeder --when is_over --stale-after 86400 {options}"));
    }

    /// Gives the file's name. Meters are numbered from `first_meter`.
    fn readings(&self, index: i64, first_meter: usize, [a, b]: [Meters; 2]) -> String {
        let (name, time) = (format!("{index}-{first_meter}.csv"), self.time(index));
        let meters =
            [("a", a), ("b", b)].into_iter().flat_map(|(key, all)| all.iter().zip(0..).map(move |it| (key, it)));
        let rows = meters.map(|(key, (kw, at))| format!("{time},{key},{},{kw}\n", first_meter + at));
        self.site.write(&name, &format!("ts,feeder,meter,kw\n{}", String::from_iter(rows)));
        name
    }

    fn load(&self, index: i64, meters: [Meters; 2]) {
        self.site.ok(&format!("load --cluster c --table r {}", self.readings(index, 0, meters)));
    }

    fn write_receipt(&self, file: &str) {
        let sha256 = hex::encode(ring::digest::digest(&ring::digest::SHA256, self.site.read(file).as_bytes()));
        self.site.write("receipt", &format!("{sha256}  {file}\n"));
    }

    /// With a receipt, as box `node`'s collector.
    fn push(&self, table: &str, index: i64, node: usize, meters: [Meters; 2]) {
        let (window, file) = (self.window(index), self.readings(index, node, meters));
        self.write_receipt(&file);
        self.site.ok(&format!(
            "ingest --cluster c --node n00{node} --table {table} --window {window} --receipt receipt {file}"
        ));
    }

    fn look_up(&self, table: &str, text: &str) {
        self.site.write("lookup.csv", text);
        self.site.ok(&format!("ingest --cluster c --node n000 --table {table} lookup.csv"));
    }

    fn restart_leader(&self) {
        let leader = self.site.ok_json("status --cluster c --json")["leader"].as_str().unwrap().to_owned();
        ["kill", "restart"]
            .into_iter()
            .for_each(|it| _ = self.site.ok(&format!("cluster fault --cluster c {it} {leader}")));
    }

    /// Once this window is judged, just these keys fire, and each for a reason that has these words if it is unknown.
    #[track_caller]
    fn expect(&self, index: i64, wanted: &[(&str, &str)]) {
        let (window, mut list) = (self.window(index).to_string(), Value::Null);
        let reason = |warning: &Value| warning["unknown"].as_str().unwrap_or_default().to_owned();
        eventually("the alert has judged the window", || {
            let before = std::mem::replace(&mut list, self.site.ok_json("warning list --cluster c --json"));
            if before != list {
                println!("{list}");
            }
            let firing = list["firing"].as_array().unwrap();
            let is_settled = |it: &Value| match wanted.iter().find(|(key, _)| it["key"] == *key) {
                Some((_, "")) => it["window"] == window,
                Some((_, words)) => reason(it).contains(words),
                None => false,
            };
            list["alerts"][0]["window"] == window && firing.iter().all(is_settled) && {
                assert!(
                    firing.len() == wanted.len() || wanted.iter().any(|it| it.1.is_empty()),
                    "false all-clear: {list:#}"
                );
                firing.len() == wanted.len()
            }
        });
    }
}

const BOTH: &[(&str, &str)] = &[("a", ""), ("b", "")];

#[test]
fn a_short_window_in_the_history_holds_its_own_keys_unless_the_author_handles_it() {
    for (sql, word, held) in
        [(PEAK, NO_WORD, &[("a", "which lacks 50.00%")][..]), (SIFTED_PEAK, "--handles-gaps results.load", &[])]
    {
        let room = Room::new(&[]);
        room.set("load", LOAD, COUNTED);
        room.set("forecast", sql, &format!("--lookback 900 {word}"));
        room.alert(OVER_FORECAST, "");
        room.load(0, [OVER; 2]);
        room.load(1, [SHORT, FINE]);
        room.expect(1, BOTH);
        room.load(2, [FINE; 2]);
        room.expect(2, held);
        room.load(3, [FINE; 2]);
        room.expect(3, &[]);
    }
}

#[test]
fn schedule_set_asks_for_each_word_and_new_sql_drops_it() {
    let room = Room::new(&["ratings (feeder VARCHAR, rating BIGINT) WITH (lookup = true)"]);
    let refuses = |name: &str, sql: &str, options: &str, words: &str| {
        room.site.write("job.sql", sql);
        room.site.fails(&format!("schedule set --cluster c --name {name} --sql job.sql {options}"), 2, words);
    };
    let alert = "--alert feeder --when is_over";
    room.set("load", LOAD, "--key feeder --count n");
    refuses("over", OVER_LOAD, alert, "--name load --sql FILE --key feeder --count COLUMN --expected COLUMN");
    room.set("load", LOAD, COUNTED);
    refuses("over", OVER_LOAD, "--alert feeder", "--when COLUMN");
    let rated = "SELECT feeder, kw > rating AS is_over FROM results.load JOIN ratings USING (feeder)";
    refuses("over", rated, alert, "--name over --sql FILE --handles-gaps ratings");
    refuses("over", rated, &format!("{alert} --handles-gaps rating"), "the query reads only");
    room.set("forecast", SIFTED_PEAK, "--lookback 900");
    refuses("over", OVER_FORECAST, alert, "--name forecast --sql FILE --handles-gaps results.load");
    room.set("forecast", SIFTED_PEAK, "--handles-gaps results.load");
    room.alert(OVER_FORECAST, "");
    room.set("forecast", SIFTED_PEAK, "--priority 1");
    refuses("forecast", PEAK, "--lookback 900", "--handles-gaps results.load");
    refuses("load", LOAD, "--key feeder --count n --expected=", "--expected COLUMN");
}

#[test]
fn a_hole_in_the_weather_holds_only_the_keys_for_which_the_sql_gives_null() {
    let room = Room::new(&["weather (ts TIMESTAMP, station VARCHAR, temp BIGINT)"]);
    // Weather of the past would give its windows jobs.
    let rows = [(48, "a", 20), (48, "b", 20), (49, "b", 0), (50, "a", 0), (50, "b", 0)];
    let rows = rows.map(|(index, station, temp)| format!("{},{station},{temp}\n", room.time(index)));
    room.site.write("weather.csv", &format!("ts,station,temp\n{}", rows.concat()));
    room.site.ok("load --cluster c --table weather weather.csv");
    room.set("load", LOAD, COUNTED);
    let forecast = "SELECT feeder, kw + temp AS kw FROM results.load
        LEFT JOIN weather ON station = feeder AND ts = window_start + INTERVAL '12 hours'";
    room.set("forecast", forecast, "--lookback 0 --lookahead 43200 --forecasts --handles-gaps weather");
    room.alert(OVER_FORECAST, "");
    for (index, firing) in [(0, BOTH), (1, &[("a", "is NULL")]), (2, &[])] {
        room.load(index, [FINE; 2]);
        room.expect(index, firing);
    }
}

/// The forecast pools the weather from half a day ahead on, and needs two values of it. Each row is a file.
fn room_with_weather(table: &str, rows: &[(i64, &str)], lookahead_s: u32) -> Room {
    let room = Room::new(&[table]);
    let files = rows.iter().enumerate().map(|(place, (index, rest))| {
        room.site.write(&format!("w{place}.csv"), &format!("ts,station,temp\n{},{rest}\n", room.time(48 + index)));
        format!(" w{place}.csv")
    });
    room.site.ok(&format!("load --cluster c --table weather{}", String::from_iter(files)));
    room.set("load", LOAD, COUNTED);
    let forecast = "SELECT feeder, CASE WHEN max(kw + temp) > 10 OR count(temp) = 2 THEN max(kw + temp) END AS kw
         FROM results.load LEFT JOIN weather ON ts >= window_start + INTERVAL '12 hours' GROUP BY 1";
    room.set(
        "forecast",
        forecast,
        &format!("--lookback 0 --lookahead {lookahead_s} --forecasts --handles-gaps weather"),
    );
    room.alert(OVER_FORECAST, "");
    room.load(0, [FINE; 2]);
    room.expect(0, BOTH);
    room
}

const STATIONS: &str = "weather (ts TIMESTAMP, station VARCHAR, temp BIGINT, PRIMARY KEY (station, ts))";
const UNDECIDED: &[(&str, &str)] = &[("a", "neither true nor false"), ("b", "neither true nor false")];

#[test]
fn weather_that_is_withdrawn_missing_or_empty_clears_nothing() {
    let rows = [(1, "s,20"), (0, "s,0"), (2, "s,0"), (4, "s,0"), (5, "s,"), (6, "s,0"), (7, "s,0")];
    let room = room_with_weather(STATIONS, &rows, 44_100);
    let window = room.window(49);
    room.site.ok(&format!("table withdraw --cluster c --table weather --source @load --window {window} --file w0.csv"));
    room.expect(0, UNDECIDED);
    for (index, held) in [(2, UNDECIDED), (4, UNDECIDED), (6, &[])] {
        room.load(index, [FINE; 2]);
        room.expect(index, held);
    }
}

#[test]
fn a_station_that_is_missing_from_pooled_weather_clears_nothing_whoever_leads() {
    for table in [STATIONS, "weather (ts TIMESTAMP, station VARCHAR, temp BIGINT)"] {
        let rows = [(0, "mild,0"), (0, "hot,20"), (1, "mild,0"), (2, "mild,0"), (3, "mild,0"), (3, "hot,0")];
        let room = room_with_weather(table, &rows, 43_200);
        room.load(1, [FINE; 2]);
        room.expect(1, UNDECIDED);
        room.restart_leader();
        for (index, held) in [(2, UNDECIDED), (3, &[])] {
            room.load(index, [FINE; 2]);
            room.expect(index, held);
        }
    }
}

fn assert_that_a_new_column_holds(format: &str) {
    let (room, options) = (Room::new(&[]), format!("{COUNTED} --format {format}"));
    let forecast =
        |column: &str| room.set("forecast", &PEAK.replace("(kw)", column), &format!("--lookback 1800 {NO_WORD}"));
    room.set("load", LOAD, &options);
    forecast("(kw)");
    room.alert(OVER_FORECAST, "");
    room.load(0, [OVER; 2]);
    room.expect(0, BOTH);
    room.set("load", &LOAD.replace(" FROM", ", sum(abs(kw)) AS gross FROM"), &options);
    forecast("(gross)");
    for index in [1, 2] {
        room.load(index, [FINE; 2]);
        room.expect(index, &[("a", "no column \"gross\""), ("b", "no column \"gross\"")]);
    }
    room.load(3, [FINE; 2]);
    room.expect(3, &[]);
}

#[test]
fn history_in_csv_that_lacks_a_new_column_clears_nothing() {
    assert_that_a_new_column_holds("csv");
}

#[test]
fn history_in_parquet_that_lacks_a_new_column_clears_nothing() {
    assert_that_a_new_column_holds("parquet");
}

#[test]
fn handled_history_that_lacks_a_new_column_is_null_to_the_sql() {
    let (room, options) = (Room::new(&[]), "--lookback 1800 --handles-gaps results.load");
    room.set("load", LOAD, COUNTED);
    room.set("forecast", SIFTED_PEAK, options);
    room.alert(OVER_FORECAST, "");
    room.load(0, [OVER; 2]);
    room.expect(0, BOTH);
    room.set("load", &LOAD.replace(" FROM", ", sum(abs(kw)) AS gross FROM"), COUNTED);
    room.set(
        "forecast",
        &SIFTED_PEAK.replace("max(kw)", "CASE count(gross) WHEN count(*) THEN max(gross) END"),
        options,
    );
    for (index, held) in [(1, UNDECIDED), (2, UNDECIDED), (3, &[])] {
        room.load(index, [FINE; 2]);
        room.expect(index, held);
    }
}

/// Box 0 feeds a, and box 1 feeds b. The forecast reads a roll-up, and says that it handles gaps.
fn room_with_two_collectors() -> Room {
    let room = Room::new(&[]);
    room.push("r", 0, 0, [OVER, &[]]);
    room.push("r", 0, 1, [&[], OVER]);
    room.set("meters", LOAD, COUNTED);
    room.set("load", "SELECT feeder, kw, n, due FROM results.meters", COUNTED);
    let forecast = "SELECT feeder, arg_max(kw, window_start) AS kw FROM results.load WHERE n = due GROUP BY 1";
    room.set("forecast", forecast, "--lookback 9000 --handles-gaps results.load");
    room.alert(OVER_FORECAST, "");
    room.expect(0, BOTH);
    room
}

#[test]
fn handled_history_holds_a_key_while_its_backlog_may_come_and_no_longer() {
    let room = room_with_two_collectors();
    room.push("r", 1, 0, [FINE, &[]]);
    room.expect(1, &[("b", "")]);
    for (index, held) in [(2, &[("b", "looks back on")][..]), (3, &[("b", "looks back on")]), (4, &[])] {
        room.push("r", index, 1, [&[], FINE]);
        room.push("r", index, 0, [FINE, &[]]);
        room.expect(index, held);
    }
}

#[test]
fn handled_history_holds_a_key_for_as_long_as_its_backlog_is_being_delivered() {
    let room = room_with_two_collectors();
    let (push_a, push_b) =
        (|index| room.push("r", index, 0, [FINE, &[]]), |index| room.push("r", index, 1, [&[], FINE]));
    for index in 1..=2 {
        push_a(index);
        room.expect(index, &[("b", "")]);
    }
    for index in 3..=6 {
        push_b(index);
        push_a(index);
        room.expect(index, &[("b", "looks back on")]);
        if index == 3 {
            push_b(2);
        }
    }
    push_b(1);
    push_a(7);
    push_b(7);
    room.expect(7, &[]);
}

#[test]
fn an_outage_whose_window_has_no_input_any_more_is_no_backlog() {
    let old = room_with_two_collectors();
    old.push("r", 1, 0, [FINE, &[]]);
    old.expect(1, &[("b", "")]);
    old.site.ok("backup --cluster c --to copy --plain");
    let new = Room { first: old.first, site: Site::new() };
    new.site.ok("cluster up --cluster c --nodes-per-segment 3 --threads 1");
    new.site.ok(&format!("restore --cluster c --from {}", old.site.path("copy").display()));
    new.site.ok("confirm --cluster c --all");
    for index in 2..=4 {
        new.push("r", index, 1, [&[], FINE]);
        new.push("r", index, 0, [FINE, &[]]);
        let window = new.window(index);
        new.site.ok(&format!("schedule result --cluster c --name load --window {window} --output out.csv --wait 60"));
    }
    eventually("it is cleared", || new.site.ok_json("warning list --cluster c --json")["firing"][0].is_null());
}

#[test]
fn windows_without_a_result_hold_all_keys_until_the_backlog_of_a_full_outage_is_in() {
    let room = room_with_two_collectors();
    let push = |index| {
        room.push("r", index, 0, [FINE, &[]]);
        room.push("r", index, 1, [&[], FINE]);
    };
    push(2);
    room.expect(2, &[("a", "had no rows of"), ("b", "had no rows of")]);
    push(1);
    push(3);
    room.expect(3, &[]);
}

#[test]
fn a_key_that_has_lost_its_rating_is_not_cleared() {
    let room = Room::new(&["ratings (name VARCHAR, kw BIGINT) WITH (lookup = true)"]);
    room.look_up("ratings", "name,kw\na,10\nb,10\n");
    room.set("load", LOAD, COUNTED);
    let sql = "SELECT feeder, l.kw > r.kw AS is_over FROM results.load l JOIN ratings r ON name = feeder";
    room.alert(sql, "--handles-gaps ratings");
    room.load(0, [OVER; 2]);
    room.expect(0, BOTH);
    for (index, ratings, reason) in [(1, "b,20\n", "has no row for it"), (2, "a,\nb,20\n", "is NULL")] {
        room.look_up("ratings", &format!("name,kw\n{ratings}"));
        room.load(index, [OVER; 2]);
        room.expect(index, &[("a", reason)]);
    }
    room.look_up("ratings", "name,kw\na,20\nb,20\n");
    room.load(3, [OVER; 2]);
    room.expect(3, &[]);
}

#[test]
fn a_key_is_not_cleared_if_only_some_of_its_rows_are_judged() {
    let room = Room::new(&["ratings (feeder VARCHAR, meter BIGINT, kw BIGINT) WITH (lookup = true)"]);
    room.look_up("ratings", "feeder,meter,kw\na,0,5\na,1,\nb,0,5\nb,1,5\n");
    room.set("load", "SELECT feeder, meter, sum(kw) AS kw, count(kw) AS n, 1 AS due FROM r GROUP BY 1, 2", COUNTED);
    let sql = "SELECT feeder, l.kw > r.kw AS is_over FROM results.load l LEFT JOIN ratings r USING (feeder, meter)";
    room.alert(sql, "--handles-gaps ratings");
    room.load(0, [OVER; 2]);
    room.expect(0, BOTH);
    room.load(1, [FINE; 2]);
    room.expect(1, &[("a", "is NULL")]);
}

#[test]
fn a_dead_meter_holds_only_its_own_key_though_others_gain_meters_by_a_dated_list() {
    let room = Room::new(&["m (feeder VARCHAR, meter BIGINT, since TIMESTAMP) WITH (lookup = true)"]);
    let old = String::from_iter(["a,0", "a,1", "b,0", "b,1"].map(|it| format!("{it},2000-01-01\n")));
    room.look_up("m", &format!("feeder,meter,since\n{old}a,2,{}\n", room.time(1)));
    let load = "SELECT feeder, sum(kw) AS kw, count(kw) AS n, count(*) AS due
        FROM m LEFT JOIN r USING (feeder, meter) WHERE since <= window_start() GROUP BY 1";
    room.set("load", load, &format!("{COUNTED} --lookback 0 --handles-gaps m"));
    room.alert(OVER_LOAD, "");
    room.load(0, [OVER; 2]);
    room.expect(0, BOTH);
    room.load(1, [&[1, 1, 1], SHORT]);
    room.expect(1, &[("b", "lacks 50.00%")]);
}

#[test]
fn max_missing_is_for_readings_that_stay_away_and_not_for_late_ones() {
    let room = Room::new(&[]);
    let push = |index, node, meters| room.push("r", index, node, meters);
    let (small, large): ([Meters; 2], [Meters; 2]) = ([&[1]; 2], [&[20]; 2]);
    push(0, 0, small);
    push(0, 1, large);
    room.set("load", LOAD, COUNTED);
    room.alert(OVER_LOAD, "--max-missing 0.5");
    room.expect(0, BOTH);
    push(1, 0, small);
    room.expect(1, &[("a", "may yet come"), ("b", "may yet come")]);
    push(2, 0, small);
    room.expect(2, &[]);
}

#[test]
fn a_dead_collector_does_not_take_max_missing_from_the_keys_of_others() {
    let room = Room::new(&[]);
    room.push("r", 0, 0, [OVER, &[]]);
    room.push("r", 0, 1, [&[], FINE]);
    room.set("load", LOAD, COUNTED);
    room.alert(OVER_LOAD, "--max-missing 0.5");
    room.push("r", 1, 0, [OVER, &[]]);
    room.expect(1, &[("a", "")]);
    room.push("r", 2, 0, [SHORT, &[]]);
    room.expect(2, &[]);
}

#[test]
fn a_silent_box_that_had_no_collector_holds_no_warning() {
    let room = Room::new(&[]);
    let spool = room.site.path("c").join(room.site.node(0)["spool_dir"].as_str().unwrap()).join("r");
    std::fs::create_dir_all(&spool).unwrap();
    let deliver = |index, meters| {
        let file = room.readings(index, 0, meters);
        room.write_receipt(&file);
        std::fs::rename(room.site.path(&file), spool.join(&file)).unwrap();
        std::fs::rename(room.site.path("receipt"), spool.join(format!("{}.receipt", room.window(index)))).unwrap();
    };
    deliver(0, [OVER; 2]);
    room.set("load", LOAD, COUNTED);
    room.alert(OVER_LOAD, "");
    room.site.ok("schedule result --cluster c --name load --output out.csv --wait 60");
    room.expect(0, BOTH);
    room.site.ok("cluster fault --cluster c kill n002");
    deliver(1, [SHORT, FINE]);
    room.expect(1, &[("a", "lacks 50.00%")]);
}

#[test]
fn one_count_does_not_speak_for_two_tables_and_what_is_declared_lost_is_not_there() {
    let room = Room::new(&[OTHER]);
    let push = |index, table, meters| room.push(table, index, 0, meters);
    push(0, "r", [FINE; 2]);
    push(0, "other", [OVER; 2]);
    let both = "(SELECT feeder, kw, 1 AS n FROM r UNION ALL SELECT feeder, kw, 0 FROM other)";
    room.set("load", &format!("SELECT feeder, sum(kw) AS kw, sum(n) AS n, 2 AS due FROM {both} GROUP BY 1"), COUNTED);
    room.alert(OVER_LOAD, "");
    room.expect(0, BOTH);
    let held = [("a", "may lack rows of other"), ("b", "may lack rows of other")];
    push(1, "r", [FINE; 2]);
    room.expect(1, &held);
    room.site.ok(&format!("table declare-lost --cluster c --table other --node n000 --window {}", room.window(1)));
    room.expect(1, &held.map(|it| (it.0, ".2 may lack rows of other")));
    push(2, "r", [FINE; 2]);
    room.expect(2, &held);
    push(2, "other", [FINE; 2]);
    room.expect(2, &[]);
}

#[test]
fn an_earlier_result_is_judged_down_the_chain() {
    let room = Room::new(&[OTHER]);
    let push = |index, other| [("r", FINE), ("other", other)].map(|(table, a)| room.push(table, index, 0, [a, FINE]));
    push(0, OVER);
    room.set("meters", LOAD, COUNTED);
    room.set("chargers", &LOAD.replace("FROM r", "FROM other"), COUNTED);
    let sum =
        "SELECT feeder, m.kw + c.kw AS kw, m.n, m.due FROM results.meters m JOIN results.chargers c USING (feeder)";
    room.set("load", sum, &format!("{COUNTED} --lookback 0 --lookahead 0"));
    room.alert(
        "SELECT feeder, min(kw) > 10 AS is_over FROM results.load GROUP BY 1",
        &format!("--lookback 900 {NO_WORD}"),
    );
    room.expect(0, &[("a", "")]);
    for (index, other, held) in
        [(1, SHORT, &[("a", "lacks 50")][..]), (2, OVER, &[("a", "looks back on chargers")]), (3, FINE, &[])]
    {
        push(index, other);
        room.expect(index, held);
    }
}

#[test]
fn a_result_without_readings_or_without_a_verdict_is_not_new() {
    let room = Room::new(&[]);
    room.set("load", LOAD, COUNTED);
    room.alert("SELECT feeder, nullif(coalesce(kw, 0), 2) > 10 AS is_over FROM results.load", "");
    room.site.write("empty.csv", &format!("ts,feeder,meter,kw\n{},a,0,\n", room.time(0)));
    room.site.ok("load --cluster c --table r empty.csv");
    let says = |words: &str| {
        let trouble = || room.site.ok_json("warning list --cluster c --json")["alerts"][0]["trouble"].to_string();
        eventually(words, || trouble().contains(words));
    };
    says("has no readings");
    room.load(1, [FINE; 2]);
    says("neither true nor false");
}

#[test]
fn a_window_that_was_missed_holds_no_key_for_a_whole_lookback_on_a_lookback() {
    let room = room_with_two_collectors();
    let forecast =
        "SELECT feeder, arg_max(kw, window_start) AS kw, max(window_start) FILTER (WHERE NOT provisional) AS final
        FROM results.load WHERE n = due GROUP BY 1";
    room.set("forecast", forecast, "--lookback 9000 --handles-gaps results.load");
    room.site.ok(&format!(
        "schedule backfill --cluster c --name forecast --from {} --to {}",
        room.first,
        room.window(1)
    ));
    let latest = "SELECT feeder, arg_max(kw, window_start) > 10 AS is_over FROM results.forecast GROUP BY 1";
    room.alert(latest, "--lookback 9000 --handles-gaps results.forecast");
    room.push("r", 1, 0, [FINE, &[]]);
    room.expect(1, &[("b", "")]);
    for index in 2..=5 {
        room.push("r", index, 1, [&[], FINE]);
        room.push("r", index, 0, [FINE, &[]]);
        // A box counts as late until a result has had all of its window.
        let whole = format!("SELECT count(*) FROM results.forecast WHERE final = '{}'", room.time(index));
        let ask = || room.site.command("sql --cluster c --provisional").arg(&whole).output().unwrap().stdout;
        eventually("the forecast has the window", || ask().ends_with(b"2\n"));
    }
    room.expect(5, &[]);
}

#[test]
fn a_segment_that_is_dark_is_a_cut_even_if_it_owes_nothing() {
    let room = Room::on_segments(3, &[]);
    let leader = room.site.ok_json("status --cluster c --json")["leader"].as_str().unwrap().to_owned();
    let far = if leader.as_str() < "n006" { 8 } else { 5 };
    room.push("r", 0, 0, [&[9], FINE]);
    room.push("r", 0, far, [&[9], &[]]);
    room.set("load", LOAD, COUNTED);
    room.alert(OVER_LOAD, "--max-missing 0.5");
    room.expect(0, &[("a", "")]);
    room.site.ok(&format!("cluster fault --cluster c isolate {}", far / 3));
    room.push("r", 1, 0, [&[9], FINE]);
    room.expect(1, &[("a", "out of reach")]);
    room.site.ok(&format!("table declare-lost --cluster c --table r --node n00{far}"));
    room.site
        .ok(&format!("schedule result --cluster c --name over --window {} --output out.csv --wait 60", room.window(1)));
    std::thread::sleep(std::time::Duration::from_secs(2));
    room.expect(1, &[("a", "out of reach")]);
    room.site.ok(&format!("table stop-feeding --cluster c --table r --node n00{far}"));
    room.push("r", 2, 0, [&[9], FINE]);
    room.expect(2, &[]);
}

#[test]
fn the_loss_by_an_earlier_cut_is_not_taken_for_usual() {
    let room = Room::on_segments(2, &[]);
    for index in 0..=6 {
        room.push("r", index, 0, [SHORT, FINE]);
        if index % 6 == 0 {
            room.push("r", index, 3, [SHORT, &[]]);
        }
    }
    room.set("load", LOAD, COUNTED);
    room.alert(OVER_LOAD, "--max-missing 0.5");
    room.push("r", 7, 0, [&[19], FINE]);
    room.expect(7, &[("a", "")]);
    for index in 8..=10 {
        room.push("r", index, 0, [SHORT, FINE]);
        room.expect(index, &[("a", "lacks")]);
    }
}

#[test]
fn a_dead_collector_is_no_cut_to_an_alert_that_reads_the_weather_too() {
    let room = Room::on_segments(2, &["weather (ts TIMESTAMP, temp BIGINT)"]);
    let rows = (48..52).map(|index| format!("{},0\n", room.time(index)));
    room.site.write("weather.csv", &format!("ts,temp\n{}", String::from_iter(rows)));
    room.site.ok("load --cluster c --table weather weather.csv");
    let push = |index, a: Meters, others: &[usize]| {
        others.iter().for_each(|&node| room.push("r", index, node, [&[], SHORT]));
        room.push("r", index, 0, [a, &[]]);
    };
    push(0, &[19], &[3, 4]);
    room.set("load", LOAD, COUNTED);
    let sql = "SELECT feeder, kw + temp > 10 AS is_over FROM results.load LEFT JOIN weather ON ts = window_start + INTERVAL '12 hours'";
    room.alert(sql, "--max-missing 0.5 --lookback 0 --lookahead 43200 --forecasts --handles-gaps weather");
    room.expect(0, &[("a", "")]);
    (1..=3).for_each(|index| push(index, SHORT, &[3]));
    room.site.ok(&format!(
        "schedule result --cluster c --name over --window {} --provisional --output out.csv --wait 60",
        room.window(3)
    ));
    eventually("it is cleared", || room.site.ok_json("warning list --cluster c --json")["firing"][0].is_null());
}

#[test]
fn a_new_leader_lists_a_key_that_had_lost_its_row() {
    let room = room_with_two_collectors();
    let unknown = |index| {
        room.expect(index, &[]);
        room.site.ok_json("warning list --cluster c --json")["alerts"][0]["unknown_count"].clone()
    };
    room.set("forecast", "SELECT feeder, kw FROM results.load", "--lookback 0");
    room.push("r", 1, 1, [&[], FINE]);
    room.push("r", 1, 0, [FINE, &[]]);
    eventually("both are clear", || room.site.ok_json("warning list --cluster c --json")["firing"][0].is_null());
    room.push("r", 2, 0, [FINE, &[]]);
    assert_eq!(unknown(2), 1);
    room.restart_leader();
    eventually("it is listed again", || unknown(2) == 1);
}

#[test]
fn new_terms_do_not_judge_a_result_of_earlier_sql() {
    let room = Room::new(&[]);
    room.set("load", LOAD, COUNTED);
    room.set("over", "SELECT feeder, kw < 10 AS is_over FROM results.load", "");
    room.load(0, [FINE; 2]);
    room.site.ok("schedule result --cluster c --name over --provisional --output out.csv --wait 60");
    room.alert(OVER_LOAD, "");
    eventually("the alert has seen that result", || {
        let list = room.site.ok_json("warning list --cluster c --json");
        assert_eq!(list["firing"].as_array().map(Vec::len), Some(0), "{list:#}");
        list["alerts"][0]["trouble"].as_str().is_some_and(|it| it.contains("from before the alert was set"))
    });
}

#[test]
fn a_void_window_in_the_history_stops_neither_warnings_nor_their_end() {
    let room = Room::new(&[]);
    (0..2).for_each(|node| room.push("r", 0, node, [FINE; 2]));
    let load =
        "SELECT feeder, sum(kw) AS kw, count(kw) AS n, 4 AS due, 1 // (count(kw) - 2 + 99 * (max(ts) > '{}')::INT)
        FROM r GROUP BY 1";
    room.set("load", &load.replace("{}", &room.time(0)), &format!("{COUNTED} --lookback 0 --lookahead 0"));
    let forecast =
        "SELECT feeder, arg_max(kw, window_start) AS kw FROM results.load WHERE missing_share = 0 GROUP BY 1";
    room.set("forecast", forecast, "--lookback 9000 --handles-gaps results.load");
    room.alert(OVER_FORECAST, "");
    room.expect(0, &[]);
    // That window cannot run again, as its query would divide by zero.
    let (window, file) = (room.window(0), room.readings(0, 1, [FINE; 2]));
    room.site.ok(&format!("table withdraw --cluster c --table r --node n001 --window {window} --file {file}"));
    for (index, meters, firing) in [(1, OVER, BOTH), (2, FINE, &[])] {
        (0..2).for_each(|node| room.push("r", index, node, [meters; 2]));
        room.expect(index, firing);
    }
    let newest = "schedule result --cluster c --name over --provisional --output out.csv --report out.json";
    assert_eq!((room.site.ok(newest), room.site.json("out.json")).1["withdrawn_input"], true);
}

#[test]
fn nothing_is_cleared_over_a_table_that_is_not_confirmed() {
    let old = Room::new(&[]);
    old.set("load", LOAD, COUNTED);
    old.alert(OVER_LOAD, "");
    old.site.ok("backup --cluster c --to copy --plain --with-input");
    let new = Room { first: old.first, site: Site::new() };
    new.site.ok("cluster up --cluster c --nodes-per-segment 3 --threads 1");
    new.site.ok(&format!("restore --cluster c --from {}", old.site.path("copy").display()));
    new.load(0, [OVER; 2]);
    new.expect(0, BOTH);
    new.load(1, [FINE; 2]);
    new.expect(1, &[("a", "xorcast confirm --table r"), ("b", "xorcast confirm --table r")]);
    new.site.ok("confirm --cluster c --all");
    new.expect(1, &[]);
}
