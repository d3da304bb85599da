//! A key is clear only if everything that its answer rests on is known. The windows lie in the past, so no test waits for one.

mod oracle;

use serde_json::Value;
use xorcast_model::Window;

use crate::harness::{Site, eventually};

/// What a feeder's two meters read.
type Meters = &'static [u32];
const FINE: Meters = &[1, 1];
const OVER: Meters = &[9, 9];
const SHORT: Meters = &[1];
const LOAD: &str = "SELECT feeder, sum(kw) AS kw, count(kw) AS n FROM r GROUP BY 1";
const COUNTED: &str = "--key feeder --count n";

/// The feeders a and b, and an alert that is called `over`.
struct Room {
    site: Site,
    first: Window,
}

impl Room {
    fn new(tables: &[&str]) -> Self {
        let it = Self { site: Site::new(), first: Window::containing(chrono::Utc::now().timestamp() - 6 * 3600, 900) };
        it.site.ok("cluster up --cluster c --nodes-per-segment 3 --threads 1");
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
        self.set("over", sql, &format!("--alert feeder --stale-after 86400 {options}"));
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
fn a_short_window_in_the_history_holds_its_own_keys_and_only_while_the_forecast_uses_it() {
    let room = Room::new(&[]);
    room.set("load", LOAD, COUNTED);
    let forecast = "SELECT feeder, kw FROM results.load JOIN generate_series(1, 1)
        ON window_start = window_start() + (value - 3) * INTERVAL '15 minutes'";
    room.set("forecast", forecast, "--lookback 7200 --lookahead 0");
    room.alert("SELECT feeder, kw FROM results.forecast WHERE kw > 10", "");
    [[OVER; 2], [SHORT, FINE], [FINE; 2]].into_iter().zip(0..).for_each(|(meters, index)| room.load(index, meters));
    room.expect(2, BOTH);
    room.load(3, [FINE; 2]);
    room.expect(3, &[("a", "which lacks 50.00%")]);
    room.load(4, [FINE; 2]);
    room.expect(4, &[]);
}

#[test]
fn a_hole_in_the_weather_clears_nothing() {
    let room = Room::new(&["weather (ts TIMESTAMP, temp BIGINT)"]);
    // Weather of the past would give its windows jobs.
    const AHEAD: i64 = 48;
    let issue = |name: &str, temps: &[(i64, &str)]| {
        let rows = temps.iter().map(|&(index, temp)| format!("{},{temp}\n", room.time(AHEAD + index)));
        room.site.write(name, &format!("ts,temp\n{}", String::from_iter(rows)));
        room.site.ok(&format!("load --cluster c --table weather {name}"));
    };
    issue("mild.csv", &[(0, "0"), (1, "0"), (3, "0"), (5, "0"), (6, ""), (7, "0"), (8, "0"), (9, "0")]);
    issue("hot.csv", &[(2, "20")]);
    room.set("load", LOAD, COUNTED);
    let forecast = "SELECT feeder, max(kw + temp) AS kw FROM results.load, weather
        WHERE ts >= window_end() + INTERVAL '12 hours' GROUP BY 1";
    room.set("forecast", forecast, "--lookback 0 --lookahead 45000 --forecasts");
    room.alert("SELECT feeder, kw FROM results.forecast WHERE kw > 10", "");
    room.load(0, [FINE; 2]);
    room.expect(0, BOTH);
    room.site.ok(&format!(
        "table withdraw --cluster c --table weather --source @load --window {} --file hot.csv",
        room.window(AHEAD + 2)
    ));
    for (index, hole) in [(0, 2), (3, 4), (5, 6)] {
        room.load(index, [FINE; 2]);
        let hole = format!("\"weather\" for {}", room.window(AHEAD + hole));
        room.expect(index, &[("a", &hole), ("b", &hole)]);
    }
    room.load(6, [FINE; 2]);
    room.expect(6, &[]);
}

const STATIONS: &str = "weather (ts TIMESTAMP, station VARCHAR, temp BIGINT, PRIMARY KEY (station, ts))";

/// Its forecast pools the weather of half a day ahead. One station is mild, and the other has one hot window.
fn room_with_stations(table: &str, hot_index: i64) -> Room {
    let room = Room::new(&[table]);
    let mild = String::from_iter((48..55).chain([-150]).map(|index| format!("{},mild,0\n", room.time(index))));
    room.site.write("mild.csv", &format!("ts,station,temp\n{mild}"));
    room.site.write("hot.csv", &format!("ts,station,temp\n{},hot,20\n", room.time(hot_index)));
    room.site.ok("load --cluster c --table weather mild.csv hot.csv");
    room.set("load", LOAD, COUNTED);
    let forecast = "SELECT feeder, max(kw + temp) AS kw FROM results.load, weather
        WHERE ts = window_start() + INTERVAL '12 hours' GROUP BY 1";
    room.set("forecast", forecast, "--lookback 0 --lookahead 43200 --forecasts");
    room.alert("SELECT feeder, kw FROM results.forecast WHERE kw > 10", "");
    room
}

#[test]
fn a_station_that_is_missing_from_pooled_weather_clears_nothing() {
    for table in [STATIONS, "weather (ts TIMESTAMP, station VARCHAR, temp BIGINT)"] {
        let room = room_with_stations(table, 48);
        room.load(0, [FINE; 2]);
        room.expect(0, BOTH);
        room.load(1, [FINE; 2]);
        room.expect(1, &[("a", "lacks values"), ("b", "lacks values")]);
    }
}

#[test]
fn a_silent_station_is_missed_however_old_its_rows_are_until_an_operator_gives_it_up() {
    let room = room_with_stations(STATIONS, -150);
    let expect_held = |index, station| {
        room.load(index, [FINE; 2]);
        room.expect(index, &[("a", station), ("b", station)]);
    };
    room.load(0, [OVER; 2]);
    room.expect(0, BOTH);
    expect_held(1, "series hot");

    // Only the log can still know of it.
    let window = room.window(-150);
    room.site
        .ok(&format!("table withdraw --cluster c --table weather --source @load --window {window} --file hot.csv"));
    room.restart_leader();
    expect_held(2, "series hot");

    room.site.write("late.csv", &format!("ts,station,temp\n{},backdated,20\n", room.time(-300)));
    room.site.ok("load --cluster c --table weather late.csv");
    expect_held(3, "series backdated");

    room.site.ok(&format!("schedule accept-counts --cluster c --name forecast --from {}", room.window(3)));
    room.load(4, [FINE; 2]);
    room.expect(4, &[]);
}

fn assert_that_a_new_column_holds(format: &str, filter: &str) {
    let (room, options) = (Room::new(&[]), format!("{COUNTED} --format {format}"));
    let forecast = |column: &str| {
        let sql = format!("SELECT feeder, max({column}) AS kw FROM results.load {filter} GROUP BY 1");
        room.set("forecast", &sql, "--lookback 1800");
    };
    room.set("load", LOAD, &options);
    forecast("kw");
    room.alert("SELECT feeder, kw FROM results.forecast WHERE kw > 10", "");
    room.load(0, [OVER; 2]);
    room.expect(0, BOTH);
    room.set("load", &LOAD.replace(" FROM", ", sum(abs(kw)) AS gross FROM"), &options);
    forecast("gross");
    for index in [1, 2] {
        room.load(index, [FINE; 2]);
        room.expect(index, &[("a", "no column \"gross\""), ("b", "no column \"gross\"")]);
    }
    room.load(3, [FINE; 2]);
    room.expect(3, &[]);
}

#[test]
fn history_in_csv_that_lacks_a_new_column_clears_nothing() {
    assert_that_a_new_column_holds("csv", "");
}

#[test]
fn history_in_parquet_that_lacks_a_new_column_clears_nothing() {
    assert_that_a_new_column_holds("parquet", "");
}

#[test]
fn sifted_history_that_lacks_a_new_column_clears_nothing() {
    assert_that_a_new_column_holds("csv", "WHERE coalesce(missing_share, 0) < 0.1");
}

#[test]
fn sifted_history_holds_the_keys_whose_backlog_is_still_to_come() {
    let room = Room::new(&[]);
    let (push_a, push_b) =
        (|index, a| room.push("r", index, 0, [a, &[]]), |index, b| room.push("r", index, 1, [&[], b]));
    push_a(0, OVER);
    push_b(0, OVER);
    room.set("load", LOAD, COUNTED);
    let forecast = "SELECT feeder, max(kw) AS kw FROM results.load WHERE missing_share < 0.1 GROUP BY 1";
    room.set("forecast", forecast, "--lookback 1800");
    room.alert("SELECT feeder, kw FROM results.forecast WHERE kw > 10", "");
    room.expect(0, BOTH);
    for index in 1..=3 {
        push_a(index, FINE);
    }
    push_b(2, FINE);
    push_b(3, FINE);
    room.expect(3, &[("b", "which lacks 100.00%")]);
    push_b(1, FINE);
    push_a(4, FINE);
    push_b(4, FINE);
    room.expect(4, &[]);
}

#[test]
fn a_key_that_has_lost_its_rating_is_not_cleared() {
    let room = Room::new(&["ratings (name VARCHAR, kw BIGINT) WITH (lookup = true)"]);
    room.look_up("ratings", "name,kw\na,10\nb,10\n");
    room.set("load", LOAD, COUNTED);
    room.alert("SELECT feeder, l.kw FROM results.load l JOIN ratings r ON name = feeder WHERE l.kw > r.kw", "");
    room.load(0, [OVER; 2]);
    room.expect(0, BOTH);
    for (index, ratings) in [(1, "b,20\n"), (2, "a,\nb,20\n")] {
        room.look_up("ratings", &format!("name,kw\n{ratings}"));
        room.load(index, [OVER; 2]);
        room.expect(index, &[("a", "has no row for it")]);
    }
    room.look_up("ratings", "name,kw\na,20\nb,20\n");
    room.load(3, [OVER; 2]);
    room.expect(3, &[]);
}

#[test]
fn a_key_is_not_cleared_if_only_some_of_its_rows_are_judged() {
    let room = Room::new(&["ratings (feeder VARCHAR, meter BIGINT, kw BIGINT) WITH (lookup = true)"]);
    room.look_up("ratings", "feeder,meter,kw\na,0,5\na,1,\nb,0,5\n");
    room.set("load", "SELECT feeder, meter, sum(kw) AS kw, count(kw) AS n FROM r GROUP BY 1, 2", COUNTED);
    for rest in [
        "JOIN ratings r USING (feeder, meter) WHERE l.kw > r.kw",
        ", ratings r WHERE r.feeder = l.feeder AND r.meter = hour(window_start) AND l.kw > r.kw",
        "WHERE EXISTS (SELECT 1 FROM ratings r WHERE r.feeder = l.feeder AND r.meter = l.meter AND l.kw > r.kw)",
    ] {
        room.site.write("job.sql", &format!("SELECT l.feeder FROM results.load l {rest}"));
        room.site.fails(
            "schedule set --cluster c --name over --sql job.sql --alert feeder --lookback 0",
            2,
            "needs --when",
        );
    }
    room.alert(
        "SELECT feeder, max(l.kw) FROM results.load l JOIN ratings r USING (feeder) WHERE l.kw > r.kw GROUP BY 1",
        "",
    );
    room.load(0, [OVER; 2]);
    room.expect(0, BOTH);
    room.load(1, [FINE; 2]);
    room.expect(1, &[("a", "has no row for it")]);
}

#[test]
fn max_missing_is_for_readings_that_stay_away_and_not_for_late_ones() {
    let room = Room::new(&[]);
    let push = |index, node, meters| room.push("r", index, node, meters);
    let (small, large): ([Meters; 2], [Meters; 2]) = ([&[1]; 2], [&[20]; 2]);
    push(0, 0, small);
    push(0, 1, large);
    room.set("load", LOAD, COUNTED);
    room.alert("SELECT feeder, kw FROM results.load WHERE kw > 10", "--max-missing 0.5");
    room.expect(0, BOTH);
    push(1, 0, small);
    room.expect(1, &[("a", "may yet come"), ("b", "may yet come")]);
    push(2, 0, small);
    room.expect(2, &[]);
}

/// `b` is what the lookup table says of that feeder's dates.
fn room_with_dates(b: impl Fn(&Room) -> String) -> Room {
    let room = Room::new(&["m (feeder VARCHAR, since TIMESTAMP, until TIMESTAMP) WITH (lookup = true)"]);
    room.look_up("m", &format!("feeder,since,until\na,2000-01-01,2999-01-01\n{}", b(&room)));
    let load = "SELECT m.feeder, sum(kw) AS kw, count(kw) AS n
        FROM r JOIN m ON m.feeder = r.feeder AND ts >= since AND ts < until GROUP BY 1";
    room.set("load", load, &format!("{COUNTED} --lookback 0"));
    room.alert("SELECT feeder, kw FROM results.load WHERE kw > 10", "");
    room.load(0, [OVER; 2]);
    room.expect(0, BOTH);
    room
}

#[test]
fn new_meters_elsewhere_do_not_make_up_for_a_dead_one_that_may_have_moved() {
    let room = room_with_dates(|it| format!("b,2000-01-01,{0}\nb,{0},2999-01-01\n", it.time(1)));
    room.load(1, [&[1, 1, 1], SHORT]);
    room.expect(1, &[("b", "cannot tell how many")]);
}

#[test]
fn a_dead_meter_holds_only_its_own_key_if_the_lookup_table_has_moved_none() {
    let room = room_with_dates(|_| "b,2000-01-01,2999-01-01\n".into());
    room.load(1, [SHORT, FINE]);
    room.expect(1, &[("a", "lacks 50.00%")]);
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
    room.alert("SELECT feeder, kw FROM results.load WHERE kw > 10", "");
    room.site.ok("schedule result --cluster c --name load --output out.csv --wait 60");
    room.expect(0, BOTH);
    room.site.ok("cluster fault --cluster c kill n002");
    deliver(1, [SHORT, FINE]);
    room.expect(1, &[("a", "lacks 50.00%")]);
}

#[test]
fn one_count_does_not_speak_for_two_tables() {
    let room = Room::new(&["other (ts TIMESTAMP, feeder VARCHAR, meter BIGINT, kw BIGINT)"]);
    let push = |index, table, meters| room.push(table, index, 0, meters);
    push(0, "r", [FINE; 2]);
    push(0, "other", [OVER; 2]);
    let both = "(SELECT feeder, kw, 1 AS n FROM r UNION ALL SELECT feeder, kw, 0 FROM other)";
    room.set("load", &format!("SELECT feeder, sum(kw) AS kw, sum(n) AS n FROM {both} GROUP BY 1"), COUNTED);
    room.alert("SELECT feeder, kw FROM results.load WHERE kw > 10", "");
    room.expect(0, BOTH);
    push(1, "r", [FINE; 2]);
    room.expect(1, &[("a", "may lack input"), ("b", "may lack input")]);
    push(1, "other", [FINE; 2]);
    room.expect(1, &[]);
}
