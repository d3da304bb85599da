//! Every query of `tests/sql` and every recipe runs as a schedule, and each of its results is the reference run's.
//!
//! Most of a window's files come while it is open, so that rounds work on them. Then come late files, corrections and a
//! backlog, and each leads to a revision that builds on those rounds.

mod feed;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use chrono::Utc;
use serde_json::Value;
use xorcast_model::Window;

use self::feed::{Feed, KWH_REGISTERS, PIECES, WINDOW_S};
use crate::corpus::{cases, in_repository, with_extension};
use crate::harness::{Site, eventually};

const CLUSTERS: usize = 8;
/// A busy machine may not get to a round before the close. Such a window is checked too, and another follows.
const WINDOWS_MAX: usize = 3;

/// By the schedule's name, in which a recipe that reads results finds the one that it builds on.
fn recipes() -> Vec<(String, String)> {
    let paths = BTreeSet::from_iter(with_extension(&in_repository("examples/recipes"), "sql"));
    let read = |path| {
        let sql = fs::read_to_string(path).unwrap().replace("FROM registers", &format!("FROM {KWH_REGISTERS}"));
        let sql = sql.replace(
            "abs(peak_kw) FROM meters",
            "abs(peak_kw) FROM (SELECT *, 2 AS readings_due, 9e0 AS peak_kw FROM meters)",
        );
        // The pushed rows keep their own times, so by the job's window a recipe would take none of them.
        sql.replace("window_start(ts)", "ts")
    };
    // No schedule can read `first.`, so the backtest is asked by hand.
    let others =
        paths.into_iter().filter(|path| !path.ends_with("backtest.sql") && !path.ends_with("quarter_load.sql"));
    let named = others.map(|path| (path.file_stem().unwrap().to_str().unwrap().to_owned(), read(path)));
    let sources = [("load", "examples/feeder_load.sql"), ("quarters", "examples/recipes/quarter_load.sql")];
    let sources = sources.map(|(name, path)| (name.to_owned(), read(in_repository(path))));
    sources.into_iter().chain(named.filter(|(_, sql)| !sql.starts_with("CREATE"))).collect()
}

struct Schedules<'a> {
    site: &'a Site,
    /// Each one's SQL.
    all: BTreeMap<String, String>,
}

impl<'a> Schedules<'a> {
    /// Only a query that reads no table with windows may be refused.
    fn set(site: &'a Site, queries: Vec<(String, String)>) -> Self {
        let is_taken = |(name, sql): &(String, String)| {
            site.write("job.sql", sql);
            let output = site
                .command("schedule set --cluster c --sql job.sql --lookback 0 --lookahead 0 --name")
                .arg(name)
                .output()
                .unwrap();
            let error = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.success() || error.contains("must read a table that has windows"), "{name}: {error}");
            output.status.success()
        };
        Self { site, all: queries.into_iter().filter(is_taken).collect() }
    }

    /// Newest first.
    fn jobs(&self, window: Window) -> Vec<Value> {
        let Value::Array(mut jobs) = self.site.ok_json("job list --cluster c --json --limit 1000") else { panic!() };
        jobs.retain(|job| job["windows"][0] == window.to_string());
        jobs
    }

    /// Until each schedule's last job has read all that is acknowledged.
    fn catch_up(&self, window: Window, must_be_final: bool) {
        eventually("every schedule has caught up", || {
            let jobs = self.jobs(window);
            let is_done = |job: &Value| {
                let is_final = job["state"] == "failed" || job["provisional"] == false;
                job["state"] != "running" && job["later_rows"] == 0 && (is_final || !must_be_final)
            };
            std::thread::sleep(Duration::from_millis(200));
            self.all.keys().all(|name| jobs.iter().find(|job| job["schedule"] == **name).is_some_and(is_done))
        });
    }

    /// Rounds serve a first stage that reads a table with windows, unless such a table is also given to every box.
    fn can_stand(&self, name: &str, window: Window) -> bool {
        if self.all[name].contains("FROM results.") {
            return false;
        }
        self.site.write("job.sql", &self.all[name]);
        let plan = self.site.ok(&format!("explain --cluster c --sql job.sql --window {window}"));
        let first_stage = || plan.lines().skip(1).take_while(|line| line.starts_with(' '));
        let names_windows = |verb: &str| {
            let mut lines = first_stage().filter_map(|line| line.strip_prefix(verb));
            lines.any(|tables| ["readings", "registers", "samples", "bulk"].iter().any(|it| tables.contains(it)))
        };
        plan.starts_with("Stage 1") && names_windows("  read ") && !names_windows("  give every box: ")
    }

    /// A job may fail, as on a division by a sum that is zero so far, but only if the reference run does too.
    fn verify(&self, job: &Value) {
        let (site, id) = (self.site, job["job_id"].as_str().unwrap());
        let run = |words: &str| site.command(words).arg(id).output().unwrap();
        if job["state"] == "committed" {
            let verdict = run("audit verify --cluster c --job-id");
            assert!(verdict.status.success(), "{}\n{}", job["sql"], String::from_utf8_lossy(&verdict.stderr));
        } else if job["state"] == "failed" {
            _ = fs::remove_dir_all(site.path("export"));
            let command = String::from_utf8(run("audit export --cluster c --to export --job-id").stdout).unwrap();
            let mut reference = site.command(command.strip_prefix("xorcast ").unwrap());
            let status = reference.current_dir(site.path("export")).output().unwrap().status;
            assert_eq!(status.code(), Some(4), "{id} failed, unlike its reference run: {}", job["reason"]);
        }
    }
}

fn sleep_until(unix_s: i64) {
    let time = UNIX_EPOCH + Duration::from_secs(unix_s as u64);
    std::thread::sleep(time.duration_since(SystemTime::now()).unwrap_or_default());
}

fn run_window(feed: &mut Feed, schedules: &Schedules) -> Vec<Value> {
    let window = Window::containing(Utc::now().timestamp() + WINDOW_S, WINDOW_S as u32);
    feed.begin(window);
    // Out of order, and one of them twice.
    for (second, piece) in [(0, 3), (5, 0), (10, 3), (12, 1), (WINDOW_S, PIECES - 1)] {
        sleep_until(window.start_unix_s + second);
        feed.send(Some(piece));
    }
    schedules.catch_up(window, false);
    feed.send(Some(2));
    feed.vouch();
    schedules.catch_up(window, true);
    feed.correct();
    schedules.catch_up(window, false);
    feed.send(None);
    feed.send(Some(0));
    feed.vouch();
    schedules.catch_up(window, true);
    schedules.jobs(window)
}

fn check(queries: Vec<(String, String)>, bulk_rows: u64) {
    let site = Site::new();
    let mut feed = Feed::open(&site, bulk_rows);
    let schedules = Schedules::set(&site, queries);
    let mut unaided = BTreeSet::from_iter(schedules.all.keys().map(String::as_str));
    for _ in 0..WINDOWS_MAX {
        let jobs = run_window(&mut feed, &schedules);
        jobs.iter().for_each(|job| schedules.verify(job));
        let has_reused =
            |name: &str| jobs.iter().any(|it| it["schedule"] == name && it["bytes"]["reused"].as_u64() > Some(0));
        unaided.retain(|name| !has_reused(name) && schedules.can_stand(name, feed.window));
        eprintln!(
            "STAT {} schedules {} jobs {} reused {} failed; unaided {unaided:?}",
            schedules.all.len(),
            jobs.len(),
            jobs.iter().filter(|it| it["bytes"]["reused"].as_u64() > Some(0)).count(),
            jobs.iter().filter(|it| it["state"] == "failed").count()
        );
        if unaided.is_empty() {
            return;
        }
    }
    panic!("no job of these built on a round: {unaided:?}");
}

#[test]
fn every_recipe_gives_the_reference_bytes_as_a_schedule() {
    check(recipes(), 0);
}

#[test]
fn every_query_gives_the_reference_bytes_as_a_schedule() {
    let name =
        |name: &str| name.replace(|it: char| !it.is_ascii_alphanumeric(), "_").chars().take(50).collect::<String>();
    let queries =
        Vec::from_iter(cases().into_iter().enumerate().map(|(id, it)| (format!("{}_{id}", name(&it.name)), it.sql)));
    let share = |turn| Vec::from_iter(queries.iter().skip(turn).step_by(CLUSTERS).cloned());
    let at_once = std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(4));
    for turns in Vec::from_iter(0..CLUSTERS).chunks(at_once) {
        std::thread::scope(|scope| turns.iter().for_each(|&turn| _ = scope.spawn(move || check(share(turn), 0))));
    }
}

/// The corpus is so small that every join gives one side to all boxes. This table outgrows that in mid-window.
#[test]
fn joins_of_large_sides_and_large_outputs_give_the_reference_bytes_as_schedules() {
    let queries = [
        (
            "join",
            "SELECT a.meter_id, count(*) AS n, sum(a.v - b.v) AS v FROM bulk a JOIN bulk b ON a.id = b.id AND a.v >= b.v GROUP BY 1",
        ),
        (
            "anti",
            "SELECT meter_id, count(*) AS n FROM bulk a WHERE NOT EXISTS (SELECT 1 FROM bulk b WHERE b.id = a.id AND b.v > a.v) GROUP BY 1",
        ),
        (
            "outer",
            "SELECT b.meter_id, count(a.v) AS n, max(b.v) AS v FROM bulk a FULL JOIN bulk b ON a.id = b.v % 900000 GROUP BY 1",
        ),
        (
            "shared",
            "SELECT *, lag(v) OVER (PARTITION BY meter_id, part ORDER BY minute) AS before FROM (
               SELECT meter_id, id % 50 AS part, date_trunc('minute', ts) AS minute, median(v) AS v FROM (
                 SELECT * FROM bulk QUALIFY row_number() OVER (PARTITION BY meter_id, id, ts ORDER BY v) = 1) GROUP BY ALL)
             ORDER BY meter_id DESC",
        ),
        ("rows", "SELECT *, rank() OVER (PARTITION BY meter_id, ts ORDER BY v) AS place FROM bulk ORDER BY v"),
    ];
    check(Vec::from_iter(queries.map(|(name, sql)| (name.to_owned(), sql.to_owned()))), 600_000);
}
