//! Missing shares of final results, when meters die or move.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use xorcast_model::Window;

use crate::harness::{Site, eventually};

/// Twenty meters, ten on each of two feeders. Readings come one window at a time.
struct Feeders {
    site: Site,
    first: Window,
}

impl Feeders {
    /// `switched` of F1's meters are on F2 from the third window on.
    fn new(sql: &str, options: &str, switched: usize) -> Self {
        let it = Self { site: Site::new(), first: Window::containing(chrono::Utc::now().timestamp() - 6 * 3600, 900) };
        let (site, switch) = (&it.site, it.time(2));
        site.ok("cluster up --cluster c --nodes-per-segment 3 --threads 1");
        site.write("r.sql", "CREATE TABLE r (ts TIMESTAMP, meter BIGINT, kw DOUBLE, PRIMARY KEY (meter, ts))");
        site.write(
            "m.sql",
            "CREATE TABLE m (meter BIGINT, feeder VARCHAR, since TIMESTAMP, until TIMESTAMP) WITH (lookup = true)",
        );
        let span = |meter: usize| match meter < switched {
            true => format!("{meter},F1,2000-01-01,{switch}\n{meter},F2,{switch},2999-01-01\n"),
            false => format!("{meter},F{},2000-01-01,2999-01-01\n", 1 + meter / 10),
        };
        site.write("m.csv", &format!("meter,feeder,since,until\n{}", String::from_iter((0..20).map(span))));
        site.write("job.sql", sql);
        site.ok("table create --cluster c --schema r.sql");
        site.ok("table create --cluster c --schema m.sql");
        site.ok("ingest --cluster c --node n000 --table m m.csv");
        site.ok(&format!("schedule set --cluster c --name s --sql job.sql --from {} {options}", it.first));
        it
    }

    fn window(&self, index: i64) -> Window {
        Window { start_unix_s: self.first.start_unix_s + 900 * index }
    }

    fn time(&self, index: i64) -> String {
        self.window(index).to_string().replace('Z', ":00Z")
    }

    fn column_of_shares(&self, schedule: &str, index: i64) -> Vec<Value> {
        let time = self.time(index);
        let sql =
            format!("SELECT feeder, missing_share FROM results.{schedule} WHERE window_start = '{time}' ORDER BY 1");
        let csv = String::from_utf8(self.site.command("sql --cluster c").arg(sql).output().unwrap().stdout).unwrap();
        Vec::from_iter(csv.lines().skip(1).map(|row| json!(row[3..].parse::<f64>().ok())))
    }

    /// The result's share, and those of its feeders, which its rows in `results.s` must have too.
    fn shares(&self, index: i64, meters: impl Iterator<Item = usize>) -> Value {
        let (site, window, time) = (&self.site, self.window(index), self.time(index));
        let rows = String::from_iter(meters.map(|meter| format!("{time},{meter},1\n")));
        site.write(&format!("{index}.csv"), &format!("ts,meter,kw\n{rows}"));
        site.ok(&format!("load --cluster c --table r {index}.csv"));
        let ask = format!("schedule result --cluster c --name s --window {window} --output o.csv --report o.json");
        eventually("a final result", || site.command(&ask).output().unwrap().status.success());
        let report = site.json("o.json");
        let keys = Vec::from_iter(report["keys"].as_array().unwrap().iter().map(|it| it["missing_share"].clone()));
        let column = self.column_of_shares("s", index);
        assert_eq!(column, if keys.is_empty() { vec![report["missing_share"].clone(); 2] } else { keys.clone() });
        json!([report["missing_share"], keys])
    }
}

const BY_KEY: &str = "--key feeder --count n";
const PLAIN: &str = "SELECT feeder, count(kw) AS n FROM r JOIN m USING (meter) GROUP BY 1";

#[test]
fn dead_meters_stay_missing_while_others_are_added_until_an_operator_accepts_the_counts() {
    let feeders = Feeders::new(PLAIN, BY_KEY, 0);
    assert_eq!(feeders.shares(0, 0..11), json!([0.0, [0.0, 0.0]]));
    for index in 1..13 {
        assert_eq!(feeders.shares(index, 6..20), json!([0.0, [0.6, 0.0]]), "window {index}");
    }
    feeders.site.ok(&format!("schedule accept-counts --cluster c --name s --from {}", feeders.window(13)));
    assert_eq!(feeders.shares(13, 6..20), json!([0.0, [0.0, 0.0]]));
    assert_eq!(feeders.shares(14, 8..20), json!([0.1429, [0.5, 0.0]]));
}

#[test]
fn a_lasting_fall_in_rows_stays_missing_without_a_key() {
    let feeders = Feeders::new(PLAIN, "", 0);
    feeders.shares(0, 0..20);
    (1..8).for_each(|index| assert_eq!(feeders.shares(index, 5..20), json!([0.25, []]), "window {index}"));
}

#[test]
fn a_loss_is_no_feeders_own_after_a_switch_unless_the_query_says_what_is_due() {
    let in_force = "since <= window_start() AND until > window_start()";
    let sql = format!(
        "SELECT feeder, count(kw) AS n, count(*) AS due FROM m LEFT JOIN r USING (meter) WHERE {in_force} GROUP BY 1"
    );
    for (option, shares) in [("", json!([null, null])), ("--expected due", json!([0.0, 0.3334]))] {
        let feeders = Feeders::new(&sql, &format!("{BY_KEY} --lookback 0 {option}"), 5);
        (0..2).for_each(|index| assert_eq!(feeders.shares(index, 0..20), json!([0.0, [0.0, 0.0]])));
        assert_eq!(feeders.shares(2, 0..15), json!([0.25, shares]));
    }
}

#[test]
fn the_expected_column_is_kept_when_the_key_and_the_count_are_given_again() {
    let sql = "SELECT feeder, count(kw) AS n, count(*) / 1 AS due FROM m LEFT JOIN r USING (meter) GROUP BY 1";
    let feeders = Feeders::new(sql, &format!("{BY_KEY} --expected due"), 0);
    feeders.site.ok(&format!("schedule set --cluster c --name s --sql job.sql {BY_KEY}"));
    assert_eq!(feeders.shares(0, 5..20), json!([0.25, [0.5, 0.0]]));
}

#[test]
fn a_silent_feeders_empty_count_is_0_and_takes_no_other_share_away() {
    let sql =
        "SELECT feeder, sum(CAST(kw AS BIGINT)) AS n, count(*) AS due FROM m LEFT JOIN r USING (meter) GROUP BY 1";
    let feeders = Feeders::new(sql, &format!("{BY_KEY} --expected due"), 0);
    assert_eq!(feeders.shares(0, 10..20), json!([0.5, [1.0, 0.0]]));
}

#[test]
fn a_feeder_of_which_the_query_does_not_say_what_is_due_has_no_share() {
    let due = "CASE feeder WHEN 'F2' THEN 10 END AS due";
    let feeders = Feeders::new(&PLAIN.replace("AS n", &format!("AS n, {due}")), &format!("{BY_KEY} --expected due"), 0);
    assert_eq!(feeders.shares(0, 5..20), json!([null, [null, 0.0]]));
}

/// The schedule below the roll-up has `first_sql` until the first window is rolled up. Then two meters move, and one dies.
fn rolled_up_shares_after_a_switch(first_sql: &str) -> Vec<Value> {
    let feeders = Feeders::new(first_sql, BY_KEY, 0);
    let site = &feeders.site;
    site.write("up.sql", "SELECT feeder, sum(n) AS n FROM results.s GROUP BY 1");
    site.ok(&format!("schedule set --cluster c --name up --sql up.sql --from {} {BY_KEY}", feeders.first));
    let rolled_up = |index| {
        let window = format!("--window {} --wait 60", feeders.window(index));
        site.ok(&format!("schedule result --cluster c --name up {window} --output o.csv --report o.json"));
        let keys = site.json("o.json")["keys"].clone();
        let shares = Vec::from_iter(keys.as_array().unwrap().iter().map(|it| it["missing_share"].clone()));
        assert_eq!(feeders.column_of_shares("up", index), shares);
        shares
    };
    feeders.shares(0, 0..20);
    assert_eq!(rolled_up(0), [0.0, 0.0]);
    site.write("job.sql", PLAIN);
    site.ok("schedule set --cluster c --name s --sql job.sql");
    site.write("m.csv", &site.read("m.csv").replace("\n0,F1", "\n0,F2").replace("\n1,F1", "\n1,F2"));
    site.ok("ingest --cluster c --node n000 --table m m.csv");
    feeders.shares(1, 0..19);
    rolled_up(1)
}

#[test]
fn a_roll_up_gives_no_feeder_a_loss_that_a_switch_below_it_may_have_moved() {
    assert_eq!(rolled_up_shares_after_a_switch(PLAIN), [Value::Null, Value::Null]);
}

#[test]
fn a_roll_up_knows_of_a_lookup_that_the_schedule_below_it_gains_later() {
    let without = "SELECT CASE WHEN meter < 10 THEN 'F1' ELSE 'F2' END AS feeder, count(kw) AS n FROM r GROUP BY 1";
    assert_eq!(rolled_up_shares_after_a_switch(without), [Value::Null, Value::Null]);
}

#[test]
fn renaming_the_count_makes_no_fall_the_new_normal() {
    let feeders = Feeders::new(PLAIN, BY_KEY, 0);
    let site = &feeders.site;
    feeders.shares(0, 0..20);
    site.write("job.sql", &PLAIN.replace("AS n", "AS readings"));
    site.ok("schedule set --cluster c --name s --sql job.sql --key feeder --count readings");
    for index in 1..8 {
        let shares = feeders.shares(index, 5..20);
        assert!(shares[0] != 0.0 && shares[1][0] != 0.0, "window {index}: {shares}");
    }
    site.ok(&format!("schedule accept-counts --cluster c --name s --from {}", feeders.window(8)));
    assert_eq!(feeders.shares(8, 5..20), json!([0.0, [0.0, 0.0]]));
}

/// Twelve feeders, which three boxes' collectors deliver with receipts.
struct Collectors(Feeders);

/// By box, how many meters of each feeder have a reading.
type Heard<'a> = &'a [(usize, [usize; 12])];

impl Collectors {
    const LOAD: &str = "SELECT feeder, max(kw) AS kw, count(kw) AS n FROM r GROUP BY 1";

    fn new() -> Self {
        let first = Window::containing(chrono::Utc::now().timestamp() - 9 * 3600, 900);
        let it = Feeders { site: Site::new(), first };
        it.site.ok("cluster up --cluster c --nodes-per-segment 3 --threads 1");
        it.site.write("r.sql", "CREATE TABLE r (ts TIMESTAMP, feeder BIGINT, meter BIGINT, kw BIGINT)");
        it.site.ok("table create --cluster c --schema r.sql");
        Self(it)
    }

    fn set(&self, sql: &str, from: i64) {
        let (site, from) = (&self.0.site, self.0.window(from));
        site.write("load.sql", sql);
        site.ok(&format!("schedule set --cluster c --name s --sql load.sql --from {from} {BY_KEY}"));
    }

    /// An alert on the same query, which says what is `due`.
    fn set_alert(&self, sql: &str, due: &str, from: i64) {
        let (site, from) = (&self.0.site, self.0.window(from));
        site.write("over.sql", &format!("SELECT feeder, n, {due} AS due, kw > 5 AS is_over FROM ({sql})"));
        let alert = "--expected due --alert feeder --when is_over --stale-after 86400";
        site.ok(&format!("schedule set --cluster c --name over --sql over.sql --from {from} {BY_KEY} {alert}"));
    }

    #[track_caller]
    fn expect_firing(&self, index: i64, wanted: Value) {
        eventually(&format!("window {index} has the warnings {wanted}"), || {
            let list = self.0.site.ok_json("warning list --cluster c --json");
            let firing = Vec::from_iter(list["firing"].as_array().unwrap().iter().map(|it| &it["key"]));
            list["alerts"][0]["window"] == self.0.window(index).to_string() && json!(firing) == wanted
        });
    }

    fn deliver(&self, index: i64, kw: u32, heard: Heard) {
        let (site, window, time) = (&self.0.site, self.0.window(index), &self.0.time(index));
        for (node, counts) in heard {
            let rows = counts.iter().enumerate().flat_map(|(feeder, &count)| {
                (0..count).map(move |meter| format!("{time},{feeder},{},{kw}\n", 1_000 * node + meter))
            });
            let (name, text) = (format!("{index}.csv"), format!("ts,feeder,meter,kw\n{}", String::from_iter(rows)));
            let sha256 = hex::encode(ring::digest::digest(&ring::digest::SHA256, text.as_bytes()));
            site.write(&name, &text);
            site.write("receipt", &format!("{sha256}  {name}\n"));
            site.ok(&format!(
                "ingest --cluster c --node n00{node} --table r --window {window} --receipt receipt {name}"
            ));
        }
    }

    /// Waits until the feeders with a share above 0 are just these, and none is null.
    #[track_caller]
    fn expect_short(&self, index: i64, wanted: Value) {
        eventually(&format!("window {index} has the shares {wanted}"), || self.short(index).as_ref() == Some(&wanted));
    }

    /// The feeders whose share is not 0, once the window has a result with all of them.
    fn short(&self, index: i64) -> Option<Value> {
        let (site, window) = (&self.0.site, self.0.window(index));
        let ask = "schedule result --cluster c --name s --provisional --output o.csv --report o.json";
        site.command(&format!("{ask} --window {window}")).output().unwrap().status.success().then_some(())?;
        let keys = site.json("o.json")["keys"].as_array().unwrap().clone();
        let short = keys.iter().filter(|it| it["missing_share"] != 0.0);
        (keys.len() == 12).then(|| json!(Vec::from_iter(short.map(|it| [&it["key"], &it["missing_share"]]))))
    }
}

#[test]
fn shares_are_known_though_each_feeder_had_its_highest_count_in_another_window() {
    let grid = Collectors::new();
    grid.set(Collectors::LOAD, 0);
    grid.set_alert(Collectors::LOAD, "20 + 5 * least(feeder, 1)", 0);
    // The first has the slightest lead, so it is the first that is kept only as a count.
    let most = |feeder: usize| 20 + feeder.min(1) * 5;
    for index in 0..12 {
        grid.deliver(index as i64, 9, &[(0, std::array::from_fn(|it| if it == index { most(it) } else { 19 }))]);
    }
    let mut counts = std::array::from_fn(most);
    counts[0] = 19;
    for index in 12..14 {
        grid.deliver(index, 9, &[(0, counts)]);
        grid.expect_short(index, json!([["0", 0.05]]));
    }
    grid.deliver(14, 1, &[(0, counts)]);
    grid.expect_firing(14, json!(["0"]));
}

#[test]
fn a_box_that_is_dead_when_the_counting_query_is_set_or_changed_leaves_only_its_own_feeders_short() {
    let (grid, alive) = (Collectors::new(), [(0, [6; 12]), (1, [3; 12])]);
    let dead = (2, std::array::from_fn(|it| usize::from(it == 7)));
    grid.deliver(0, 9, &[alive[0], alive[1], dead]);
    (1..3).for_each(|index| grid.deliver(index, 9, &alive));
    let changed = "SELECT feeder, max(kw) AS kw, 2 * count(kw) AS n FROM r GROUP BY 1";
    for (sql, each, first) in [(Collectors::LOAD, 1, 3), (changed, 2, 6)] {
        grid.set(sql, 3);
        grid.set_alert(sql, &format!("{each} * (9 + (feeder = 7)::INT)"), 3);
        for (index, kw) in (first..).zip([9, 9, 1]) {
            grid.deliver(index, kw, &alive);
            grid.expect_short(index, json!([["7", 0.1]]));
        }
        grid.expect_firing(first + 2, json!(["7"]));
    }
}

/// Each feeder has 6 meters on one box, and 3 on the other.
#[test]
fn known_issue_a_key_whose_two_collectors_were_never_both_up_has_a_share_of_0() {
    let (grid, [small, large]) = (Collectors::new(), [(0, [3; 12]), (1, [6; 12])]);
    grid.deliver(0, 9, &[small, large]);
    grid.deliver(1, 9, &[large]);
    grid.deliver(2, 9, &[small]);
    grid.deliver(3, 9, &[large]);
    grid.set(Collectors::LOAD, 1);
    grid.expect_short(3, json!([]));
}

#[test]
fn known_issue_accepted_counts_do_not_hold_while_another_feeders_box_is_dead() {
    let (grid, dead) = (Collectors::new(), (1, std::array::from_fn(|it| usize::from(it == 7))));
    grid.set(Collectors::LOAD, 0);
    grid.deliver(0, 9, &[(0, [4; 12]), dead]);
    let relieved = (0, std::array::from_fn(|it| if it == 0 { 2 } else { 4 }));
    let as_before = json!([["0", 0.5], ["7", 0.2]]);
    for index in 1..3 {
        grid.deliver(index, 9, &[relieved]);
        grid.expect_short(index, as_before.clone());
    }
    grid.0.site.ok(&format!("schedule accept-counts --cluster c --name s --from {}", grid.0.window(3)));
    // The old counts come back with the leader's next examination, which goes by the clock, and then they stay.
    let first = (3..20).find(|&index| {
        grid.deliver(index, 9, &[relieved]);
        std::thread::sleep(std::time::Duration::from_secs(1));
        eventually("the window has its shares", || grid.short(index).is_some());
        grid.short(index).as_ref() == Some(&as_before)
    });
    let next = first.expect("the old counts come back") + 1;
    grid.deliver(next, 9, &[relieved]);
    grid.expect_short(next, as_before);
}

/// Each feeder has had 20 readings once, so 9 lack 0.55.
#[test]
fn known_issue_the_column_is_too_low_where_many_feeders_had_their_highest_counts_in_different_windows() {
    let grid = Collectors::new();
    grid.set(Collectors::LOAD, 0);
    for index in 0..18 {
        grid.deliver(index as i64, 9, &[(0, std::array::from_fn(|it| if it == index { 20 } else { 10 }))]);
    }
    grid.deliver(18, 9, &[(0, [9; 12])]);
    grid.expect_short(
        18,
        json!(Vec::from_iter(BTreeSet::from_iter((0..12).map(|it| it.to_string())).iter().map(|it| json!([it, 0.55])))),
    );
    let sql = "SELECT min(missing_share) FROM results.s WHERE n = 9";
    let csv = grid.0.site.command("sql --cluster c --provisional").arg(sql).output().unwrap().stdout;
    assert_eq!(String::from_utf8(csv).unwrap().lines().nth(1), Some("0.1"));
}
