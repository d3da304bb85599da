//! A working folder in which to run `xorcast`, and which takes its cluster down with it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;
use xorcast_workload::Meters;

pub const WINDOW: &str = "2027-01-05T10:15Z";
pub const SUBMIT: &str = "submit --cluster c --window 2027-01-05T10:15Z";
pub const TASK: &str = "--input input --schema schema.sql --sql job.sql";
const LOG_LINES_SHOWN: usize = 30;
const WAIT_MAX: Duration = Duration::from_secs(120);

pub struct Site(TempDir);

impl Site {
    pub fn new() -> Self {
        crate::namespace::isolate_this_thread();
        let site = Self(tempfile::tempdir().unwrap());
        fs::create_dir(site.path("tmp")).unwrap();
        site
    }

    /// With the main job's input, and its reference result as `expected.csv`.
    pub fn with_readings(segments: usize, nodes_per_segment: usize, rows: u64) -> Self {
        let site = Self::new();
        let meters = Meters {
            segments,
            nodes_per_segment,
            rows,
            shape: Default::default(),
            seed: 7,
            boxes: None,
            is_compact: false,
        };
        meters.write(site.0.path(), &|_, _| {}).unwrap();
        site.ok(&format!("reference {TASK} --output expected.csv"));
        site
    }

    /// A cluster `c` of five boxes, with a table `t` whose window has three rows, and `sum.sql` to run on it.
    pub fn with_small_table() -> Self {
        let site = Self::new();
        site.write("t.sql", "CREATE TABLE t (k VARCHAR NOT NULL, v BIGINT)");
        site.write("a.csv", "k,v\nx,1\ny,2\nx,3\n");
        site.write("sum.sql", "SELECT k, sum(v) AS v FROM t GROUP BY k ORDER BY k");
        site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 5");
        site.ok("table create --cluster c --schema t.sql");
        site.ok(&format!("ingest --cluster c --node n001 --table t --window {WINDOW} a.csv"));
        site
    }

    /// Hands each box of cluster `c` its folder of readings.
    pub fn ingest_readings(&self) {
        self.ok("table create --cluster c --schema schema.sql");
        let ingest = |folder: PathBuf| {
            let node = folder.file_name().unwrap().display();
            let mut command =
                self.command(&format!("ingest --cluster c --node {node} --table readings --window {WINDOW}"));
            command.args(entries(&folder)).spawn().unwrap()
        };
        for child in entries(&self.path("input")).into_iter().map(ingest).collect::<Vec<_>>() {
            expect(child, 0);
        }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), text).unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn json(&self, name: &str) -> Value {
        serde_json::from_str(&self.read(name)).unwrap()
    }

    pub fn node(&self, index: usize) -> Value {
        self.json("c/cluster.json")["nodes"][index].take()
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_xorcast"));
        command.args(words.split_whitespace()).current_dir(self.0.path()).env("TMPDIR", self.path("tmp"));
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    pub fn spawn(&self, words: &str) -> Child {
        self.command(words).spawn().unwrap()
    }

    /// Returns standard output.
    #[track_caller]
    pub fn ok(&self, words: &str) -> String {
        String::from_utf8(expect(self.spawn(words), 0).stdout).unwrap()
    }

    #[track_caller]
    pub fn ok_json(&self, words: &str) -> Value {
        serde_json::from_str(&self.ok(words)).unwrap()
    }

    #[track_caller]
    pub fn fails(&self, words: &str, code: i32, naming: &str) {
        let message = String::from_utf8(expect(self.spawn(words), code).stderr).unwrap();
        assert!(message.contains(naming), "{message:?} does not name {naming:?}");
    }

    #[track_caller]
    pub fn assert_expected(&self, name: &str) {
        assert!(self.read("expected.csv").lines().count() > 1);
        assert!(self.read(name) == self.read("expected.csv"), "{name} differs from the reference result");
    }

    /// What `doctor` prints about cluster `c`, content or not.
    pub fn doctor(&self) -> String {
        String::from_utf8(self.command("doctor --cluster c").output().unwrap().stdout).unwrap()
    }

    /// The live processes that were started from this folder.
    pub fn processes(&self) -> Vec<PathBuf> {
        let here = self.0.path().canonicalize().unwrap();
        let is_ours = |process: &PathBuf| fs::read_link(process.join("cwd")).is_ok_and(|cwd| cwd == here);
        entries(Path::new("/proc")).into_iter().filter(is_ours).collect()
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if std::thread::panicking() && self.path("c/logs").exists() {
            for log in entries(&self.path("c/logs")) {
                let text = fs::read_to_string(&log).unwrap_or_default();
                let lines: Vec<_> = text.lines().collect();
                eprintln!("--- {}\n{}", log.display(), lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n"));
            }
        }
        for folder in entries(self.0.path()).into_iter().filter(|path| path.join("cluster.json").exists()) {
            _ = self.command("cluster down --cluster").arg(folder).output();
        }
    }
}

#[track_caller]
pub fn expect(child: Child, code: i32) -> Output {
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(code), "{}", String::from_utf8_lossy(&output.stderr));
    output
}

pub fn entries(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).unwrap().flatten().map(|entry| entry.path()).collect()
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_MAX;
    while !holds() {
        assert!(Instant::now() < deadline, "it never came true that {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}
