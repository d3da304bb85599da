//! An instant in `results.NAME` has the zone that its SQL gave it.

use xorcast_model::Window;

use crate::harness::{Site, eventually};

/// Each window has a reading whose `t` is 00:30 on 1 July in Paris, and 07:30 in Tokyo.
struct Zones {
    site: Site,
    first: Window,
}

fn day_in(zone: &str) -> String {
    format!("SELECT time_bucket(INTERVAL '1 day', t, {zone}) AS v FROM r")
}

impl Zones {
    fn new() -> Self {
        let it = Self { site: Site::new(), first: Window::containing(chrono::Utc::now().timestamp() - 6 * 3600, 900) };
        it.site.ok("cluster up --cluster c --nodes-per-segment 3 --threads 1");
        it.site.write("r.sql", "CREATE TABLE r (ts TIMESTAMP, t TIMESTAMP, zone VARCHAR) WITH (time_column = 'ts')");
        it.site.ok("table create --cluster c --schema r.sql");
        it.load(0);
        it
    }

    fn window(&self, index: i64) -> Window {
        Window { start_unix_s: self.first.start_unix_s + 900 * index }
    }

    fn load(&self, index: i64) {
        let time = self.window(index).to_string().replace('Z', ":00Z");
        self.site.write(&format!("{index}.csv"), &format!("ts,t,zone\n{time},2026-06-30 22:30,Europe/Paris\n"));
        self.site.ok(&format!("load --cluster c --table r {index}.csv"));
    }

    /// Waits for the first window's result.
    fn set(&self, name: &str, sql: &str, format: &str) {
        self.site.write("job.sql", sql);
        self.site.ok(&format!(
            "schedule set --cluster c --name {name} --sql job.sql --from {} --format {format}",
            self.first
        ));
        self.wait(name, 0);
    }

    fn wait(&self, name: &str, index: i64) {
        self.site.ok(&format!(
            "schedule result --cluster c --name {name} --window {} --wait 60 --output o",
            self.window(index)
        ));
    }

    fn backfill(&self, name: &str, index: i64) {
        let (from, to) = (self.window(index), self.window(index + 1));
        self.site.ok(&format!("schedule backfill --cluster c --name {name} --from {from} --to {to}"));
    }

    /// The rows, or the refusal.
    fn ask(&self, sql: &str) -> String {
        let output = self.site.command("sql --cluster c --provisional").arg(sql).output().unwrap();
        match output.status.success() {
            true => Vec::from_iter(String::from_utf8(output.stdout).unwrap().lines().skip(1)).join(" "),
            false => String::from_utf8(output.stderr).unwrap(),
        }
    }
}

#[test]
fn a_stored_instant_goes_by_its_zone_in_queries_and_roll_ups() {
    let (zones, paris) = (Zones::new(), day_in("'Europe/Paris'"));
    let values = "v, v::DATE, hour(v), v >= '2026-07-01', v + INTERVAL '4 months'";
    for format in ["csv", "parquet"] {
        zones.set(format, &paris, format);
        zones.set(&format!("{format}_up"), &format!("SELECT v, v::DATE AS day FROM results.{format}"), format);
        for table in [format!("results.{format}"), format!("latest.{format}"), format!("results.{format}_up")] {
            let right = "2026-06-30T22:00:00Z,2026-07-01,0,True,2026-10-31T23:00:00Z";
            assert_eq!(zones.ask(&format!("SELECT {values} FROM {table}")), right, "{table}");
        }
        assert_eq!(zones.ask(&format!("SELECT day FROM results.{format}_up")), "2026-07-01");
    }
    zones.set("csv", &format!("{paris} WHERE zone <> ''"), "csv");
    assert_eq!(zones.ask("SELECT v::DATE FROM results.csv"), "2026-07-01");
    zones.site.write("job.sql", &day_in("'Asia/Tokyo'"));
    zones.site.fails("schedule set --cluster c --name csv --sql job.sql", 2, "zone Europe/Paris");
}

#[test]
fn stored_instants_of_several_zones_have_no_day_until_they_are_backfilled() {
    let zones = Zones::new();
    zones.set("by_row", &day_in("zone"), "csv");
    zones.set("changed", &day_in("'Asia/Tokyo'"), "csv");
    zones.set("changed", &day_in("'Europe/Paris'"), "csv");
    zones.load(1);
    ["by_row", "changed"].into_iter().for_each(|name| zones.wait(name, 1));
    for table in ["results.by_row", "results.changed"] {
        let refusal = zones.ask(&format!("SELECT v::DATE FROM {table}"));
        assert!(refusal.contains("with AT TIME ZONE"), "{table}: {refusal}");
        assert_eq!(zones.ask(&format!("SELECT max((v AT TIME ZONE 'Europe/Paris')::DATE) FROM {table}")), "2026-07-01");
    }
    zones.backfill("changed", 0);
    let days = || zones.ask("SELECT v::DATE FROM results.changed");
    eventually("one zone", || days() == "2026-07-01 2026-07-01");
    // No backfill changes what was first issued.
    let refusal = zones.ask("SELECT v::DATE FROM first.changed");
    assert!(refusal.contains("with AT TIME ZONE"), "{refusal}");
    let both = "SELECT (f.v AT TIME ZONE 'Asia/Tokyo')::DATE, r.v::DATE FROM first.changed f \
        JOIN results.changed r USING (window_start) ORDER BY window_start LIMIT 1";
    assert_eq!(zones.ask(both), "2026-07-01,2026-07-01");
}

#[test]
fn a_roll_up_that_kept_its_sql_while_the_zone_below_changed_has_no_day() {
    let (zones, up) = (Zones::new(), "SELECT v, hour(v) AS h FROM results.below");
    zones.set("below", &day_in("'Asia/Tokyo'"), "csv");
    zones.set("up", up, "csv");
    zones.load(1);
    zones.wait("up", 1);
    zones.site.ok("schedule remove --cluster c --name up");
    zones.set("below", &day_in("'Europe/Paris'"), "csv");
    [0, 1].into_iter().for_each(|index| zones.backfill("below", index));
    eventually("one zone", || zones.ask("SELECT v::DATE FROM results.below") == "2026-07-01 2026-07-01");
    zones.set("up", up, "csv");
    zones.backfill("up", 0);
    let rows = || zones.ask("SELECT v, h FROM results.up ORDER BY window_start");
    eventually("the backfill", || rows().starts_with("2026-06-30T22:00:00Z,0"));
    // The other window keeps its query, which must not read the new instants in the old zone.
    assert_eq!(rows(), "2026-06-30T22:00:00Z,0 2026-06-30T15:00:00Z,0");
    let refusal = zones.ask("SELECT v::DATE FROM results.up");
    assert!(refusal.contains("with AT TIME ZONE"), "{refusal}");
}

#[test]
fn a_stored_time_that_is_made_of_dates_is_read_in_an_instants_zone() {
    let (zones, next) = (Zones::new(), "SELECT t::DATE + INTERVAL '1 day' AS v, t AS u FROM r");
    let tests = "v = time_bucket(INTERVAL '1 day', u, 'Europe/Paris') AS a, \
        u = u AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Paris' AT TIME ZONE 'Europe/Paris' AS b";
    zones.set("next", next, "csv");
    zones.set("up", &format!("SELECT v, u, {tests} FROM results.next"), "parquet");
    for table in [&format!("({next} WHERE ts >= '{}')", zones.first), "results.next", "latest.next", "results.up"] {
        assert_eq!(zones.ask(&format!("SELECT v, {tests} FROM {table}")), "2026-07-01T00:00:00Z,True,True", "{table}");
    }
    assert_eq!(zones.ask("SELECT a, b FROM results.up"), "True,True");
    // A time in UTC that an earlier SQL stored stays one.
    zones.set("mixed", "SELECT t - INTERVAL '30 minutes' AS v, t AS u FROM r", "csv");
    zones.set("mixed", next, "csv");
    assert_eq!(zones.ask(&format!("SELECT {tests} FROM results.mixed")), "True,True");
}

#[test]
fn known_issue_a_column_that_is_made_of_dates_goes_by_utc_in_a_function() {
    let (zones, midnight) = (Zones::new(), "time_bucket(INTERVAL '1 day', t, 'Europe/Paris')");
    let (next, rows) = ("t::DATE + INTERVAL '1 day'", format!("r WHERE ts >= '{}'", zones.first));
    let test = |value: &str| format!("SELECT coalesce({value}, {midnight}) = {midnight}");
    assert_eq!(zones.ask(&format!("{} FROM {rows}", test(next))), "True");
    assert_eq!(zones.ask(&format!("{} FROM (SELECT t, {next} AS v FROM {rows})", test("v"))), "False");
}
