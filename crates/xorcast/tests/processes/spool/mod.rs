//! Spools, receipts and what makes a result final.
//!
//! A test goes through a delivery that must not be final, and ends with the one that must. On the way no other final
//! result may have committed. Windows last 10 s, and are an hour old unless a test says otherwise, so no clock decides.

mod archives;
mod columns;
mod doctor;
mod duplicates;
mod expiry;
mod failover;
mod finality;
mod giving_up;
mod grid;
mod islands;
mod keys;
mod lone_columns;
mod losses;
mod lost_results;
mod odd_places;
mod operators;
mod pushed;
mod refusals;
mod resending;
mod roll_ups;
mod senders_word;
mod shares;
mod sources;
mod titles;
mod unknowable;
mod write_off;
mod writing;

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};

use chrono::{DateTime, Utc};
use ring::digest::{SHA256, digest};
use serde_json::Value;
use xorcast_model::Window;

use crate::harness::{Site, entries, eventually, expect};

const WINDOW_S: i64 = 10;
const SCHEMA: &str = "CREATE TABLE t (ts TIMESTAMP, k VARCHAR NOT NULL, v BIGINT)
    WITH (window_seconds = 10, time_zone = 'Asia/Tokyo')";
const SQL: &str = "SELECT k, count(*) AS n, sum(v) AS v FROM t GROUP BY k ORDER BY k";
const NO_RECEIPT: &str = "has sent no receipt";
const UNNAMED: &str = "has delivered a file that no receipt names";

#[derive(Clone)]
pub struct File {
    pub name: String,
    pub bytes: Vec<u8>,
}

impl File {
    pub fn new(name: &str, bytes: impl Into<Vec<u8>>) -> Self {
        Self { name: name.to_owned(), bytes: bytes.into() }
    }

    fn named(&self, name: &str) -> Self {
        Self::new(name, self.bytes.clone())
    }

    fn followed_by(&self, rows: &str) -> Self {
        Self::new(&self.name, [&self.bytes, rows.as_bytes()].concat())
    }

    fn gzipped(&self) -> Self {
        let mut gzip = Command::new("gzip").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        gzip.stdin.take().unwrap().write_all(&self.bytes).unwrap();
        Self::new(&format!("{}.gz", self.name), expect(gzip, 0).stdout)
    }

    fn sha256(&self) -> String {
        hex::encode(digest(&SHA256, &self.bytes))
    }

    pub fn receipt_line(&self) -> String {
        format!("{}  {}\n", self.sha256(), self.name)
    }
}

/// A cluster `c` with a table `t` and a schedule `s`. A source is written `n000`, `n000/FOLDER` or `n000/@NAME`.
pub struct Spools {
    pub site: Site,
    /// The start of window 0.
    start_unix_s: i64,
    /// The length of each second that a test counts in.
    stretch: i64,
    serial: AtomicU32,
    /// The final jobs that a test has accounted for.
    accepted: Mutex<BTreeSet<String>>,
}

impl Spools {
    pub fn new(sources: &[&str]) -> Self {
        Self::on("--nodes-per-segment 3", sources)
    }

    /// No whole window passes during the test. `doctor` names a source's newest gap, and that would be one.
    fn with_long_windows(sources: &[&str]) -> Self {
        Self::stretched(60, SCHEMA, "--nodes-per-segment 3", sources)
    }

    fn on(grid: &str, sources: &[&str]) -> Self {
        Self::stretched(1, SCHEMA, grid, sources)
    }

    fn with_schema(schema: &str, sources: &[&str]) -> Self {
        Self::stretched(1, schema, "--nodes-per-segment 3", sources)
    }

    fn stretched(stretch: i64, schema: &str, grid: &str, sources: &[&str]) -> Self {
        let window_s = WINDOW_S * stretch;
        let (site, start_unix_s) = (Site::new(), (Utc::now().timestamp() - window_s.max(3600)) / window_s * window_s);
        let this = Self { site, start_unix_s, stretch, serial: AtomicU32::new(0), accepted: Mutex::default() };
        // As the manual asks of a table whose collectors may fail over.
        let is_announced = sources.iter().any(|it| it.contains('@')) || schema.contains("'announced'");
        let setting = if is_announced && !schema.contains("sources") { ", sources = 'announced'" } else { "" };
        this.site
            .write("t.sql", &schema.replace("window_seconds = 10", &format!("window_seconds = {window_s}{setting}")));
        this.site.write("job.sql", SQL);
        this.run(&format!("cluster up --threads 1 {grid}"));
        sources.iter().for_each(|source| fs::create_dir_all(this.folder(source)).unwrap());
        this.run("table create --schema t.sql");
        for (node, folder) in sources.iter().filter_map(|&it| it.split_once('/').or(is_announced.then_some((it, "."))))
        {
            this.operate(&format!("start-feeding --node {node} --source {folder}"));
        }
        this.run(&format!("schedule set --name s --sql job.sql --key k --count n --from {}", this.window(0)));
        this.wait_for_sources(sources);
        this
    }

    #[track_caller]
    fn run(&self, words: &str) -> String {
        self.site.ok(&format!("{words} --cluster c"))
    }

    #[track_caller]
    fn operate(&self, words: &str) -> String {
        self.run(&format!("table {words} --table t"))
    }

    fn fault(&self, words: &str) {
        self.site.ok(&format!("cluster fault --cluster c {words}"));
    }

    #[track_caller]
    fn wait_for_sources(&self, sources: &[&str]) {
        eventually(&format!("the sources are {sources:?}"), || {
            let feeds = self.operate("feeds");
            let listed = feeds.lines().filter_map(|line| line.split(' ').next().filter(|name| !name.is_empty()));
            BTreeSet::from_iter(listed)
                == BTreeSet::from_iter(sources.iter().map(|it| &it[it.find('@').unwrap_or(0)..]))
        });
    }

    pub fn time(&self, second: i64) -> String {
        DateTime::from_timestamp(self.start_unix_s + second * self.stretch, 0).unwrap().format("%FT%TZ").to_string()
    }

    fn window(&self, number: i64) -> Window {
        Window { start_unix_s: self.start_unix_s + number * WINDOW_S * self.stretch }
    }

    fn next_window(&self) -> i64 {
        (Utc::now().timestamp() - self.start_unix_s) / (WINDOW_S * self.stretch) + 1
    }

    /// A reading of 1 at each of these seconds, counted from the start of window 0.
    pub fn file(&self, name: &str, key: &str, seconds: impl IntoIterator<Item = i64>) -> File {
        let rows = seconds.into_iter().map(|second| format!("{},{key},1\n", self.time(second)));
        File::new(name, "ts,k,v\n".to_owned() + &String::from_iter(rows))
    }

    fn receipt(&self, window: i64, files: &[&File]) -> File {
        let lines = String::from_iter(files.iter().map(|file| file.receipt_line()));
        File::new(&format!("{}.receipt", self.window(window)), if files.is_empty() { "none\n" } else { &lines })
    }

    fn folder(&self, source: &str) -> PathBuf {
        let (node, inner) = source.split_once('/').unwrap_or((source, ""));
        self.site.path(&format!("c/spool/{node}/t")).join(inner)
    }

    fn drop_in(&self, source: &str, file: &File) {
        let draft = self.folder(source).join(".draft");
        fs::write(&draft, &file.bytes).unwrap();
        fs::rename(draft, self.folder(source).join(&file.name)).unwrap();
    }

    /// What the box has still to take.
    fn waiting(&self, source: &str) -> BTreeSet<String> {
        let folders = [self.folder(source), self.folder(source).join(".taking")];
        let paths = folders.iter().flat_map(fs::read_dir).flatten().flatten();
        let files = paths.filter(|entry| entry.file_type().is_ok_and(|kind| !kind.is_dir()));
        files.map(|entry| entry.file_name().into_string().unwrap()).collect()
    }

    #[track_caller]
    fn wait_until_taken(&self, source: &str, name: &str) {
        eventually(&format!("{source} takes {name}"), || !self.waiting(source).contains(name));
    }

    #[track_caller]
    pub fn deliver(&self, source: &str, file: &File) {
        self.drop_in(source, file);
        self.wait_until_taken(source, &file.name);
    }

    #[track_caller]
    fn vouch(&self, source: &str, window: i64, files: &[&File]) {
        self.deliver(source, &self.receipt(window, files));
    }

    /// The receipt goes first, so that the run which the file causes knows of both.
    #[track_caller]
    fn deliver_whole(&self, source: &str, window: i64, file: &File) {
        self.vouch(source, window, &[file]);
        self.deliver(source, file);
    }

    /// The command that pushes these files, and a receipt that names `vouched`.
    fn ingest(&self, node: &str, window: i64, files: &[&File], vouched: Option<&[&File]>) -> String {
        let save = |file: &File| {
            fs::write(self.site.path(&file.name), &file.bytes).unwrap();
            format!(" {}", file.name)
        };
        let receipt = vouched.map(|files| format!(" --receipt{}", save(&self.receipt(window, files))));
        let words = String::from_iter(receipt.into_iter().chain(files.iter().copied().map(save)));
        format!("ingest --cluster c --table t --node {node} --window {}{words}", self.window(window))
    }

    #[track_caller]
    fn push(&self, node: &str, window: i64, files: &[&File], vouched: Option<&[&File]>) -> String {
        self.site.ok(&self.ingest(node, window, files, vouched))
    }

    /// The command that runs the schedule's query by hand, under a new ID.
    fn submit(&self, window: i64) -> String {
        let (serial, window) = (self.serial.fetch_add(1, Ordering::Relaxed), self.window(window));
        format!("submit --cluster c --job-id j{serial} --sql job.sql --output out.csv --window {window}")
    }

    fn rows(&self) -> String {
        self.site.read("out.csv").strip_prefix("k,n,v\n").unwrap().to_owned()
    }

    /// Waits for the schedule to serve a result that passes `check`, and returns its report.
    #[track_caller]
    fn result(&self, window: i64, options: &str, check: impl Fn(&str, &Value) -> bool) -> Value {
        let command = "schedule result --cluster c --name s --output out.csv --report report.json";
        let command = format!("{command} {options} --window {}", self.window(window));
        eventually(&format!("window {window} has the right result"), || {
            self.site.command(&command).output().unwrap().status.success()
                && check(&self.rows(), &self.site.json("report.json"))
        });
        self.site.json("report.json")
    }

    /// The rows of the window's final results that no earlier call has returned.
    fn new_finals(&self, window: i64) -> Vec<String> {
        let jobs = self.site.ok_json("job list --cluster c --json --limit 1000");
        let is_final = |job: &&Value| job["state"] == "committed" && job["provisional"] == false;
        let jobs = jobs.as_array().unwrap().iter().filter(is_final);
        let own = jobs.filter(|job| job["windows"][0] == self.window(window).to_string());
        let ids = own.map(|job| job["job_id"].as_str().unwrap());
        let fetch = |id| {
            self.run(&format!("job fetch --job-id {id} --output out.csv"));
            self.rows()
        };
        ids.filter(|&id| self.accepted.lock().unwrap().insert(id.to_owned())).map(fetch).collect()
    }

    /// The schedule gives a result all the same, but none is final, and `submit` says why.
    #[track_caller]
    fn waits(&self, window: i64, reason: &str) {
        self.result(window, "--provisional", |_, _| true);
        self.site.fails(&self.submit(window), 4, reason);
        assert_eq!(self.new_finals(window), [""; 0], "these were called final");
    }

    /// Returns the report.
    #[track_caller]
    fn ends_final(&self, window: i64, rows: &str) -> Value {
        self.site.ok(&self.submit(window));
        assert_eq!(self.rows(), rows);
        let report = self.result(window, "", |served, report| served == rows && report["later_rows"] == 0);
        assert_eq!(report["provisional"], false);
        self.new_finals(window).iter().for_each(|called_final| assert_eq!(called_final, rows));
        report
    }

    /// Each file that was set aside, with the reason.
    fn refused(&self, source: &str) -> Vec<(PathBuf, String)> {
        let paths = BTreeSet::from_iter(entries(&self.folder(source).join("refused")));
        let with_reason =
            |path: PathBuf| Some((path.clone(), fs::read_to_string(path.with_added_extension("why")).ok()?));
        paths.into_iter().filter_map(with_reason).collect()
    }

    /// Stops the box, and starts it with an empty folder, after `meanwhile`.
    fn lose_spool(&self, node: &str, meanwhile: impl FnOnce()) {
        self.fault(&format!("kill {node}"));
        meanwhile();
        fs::remove_dir_all(self.folder(node)).unwrap();
        fs::create_dir(self.folder(node)).unwrap();
        self.fault(&format!("restart {node}"));
    }
}

fn lacks(source: &str, name: &str) -> String {
    format!("{source} has not delivered {name:?}")
}

fn counting_equal_files() -> String {
    SCHEMA.replace("WITH (", "WITH (equal_files = 'count', ")
}
