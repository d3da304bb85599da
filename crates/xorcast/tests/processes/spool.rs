//! Spool folders, schedules and the audit. The windows are long past, so that only marks decide what is final.

use std::fs;
use std::io::Write;
use std::time::Duration;

use chrono::{DateTime, Utc};
use serde_json::{Value, json};
use xorcast_model::Window;

use crate::harness::{Site, entries, eventually};

const SCHEMA: &str = "CREATE TABLE t (ts TIMESTAMP, k VARCHAR NOT NULL, v BIGINT)
    WITH (window_seconds = 60, time_zone = 'Asia/Tokyo')";
const SQL: &str = "SELECT k, count(*) AS n, sum(v) AS v FROM t GROUP BY k ORDER BY k";
const BOXES: [&str; 3] = ["n000", "n001", "n002"];

struct Spools {
    site: Site,
    /// The start of window 0.
    start_unix_s: i64,
}

impl Spools {
    fn new() -> Self {
        let this = Self { site: Site::new(), start_unix_s: Utc::now().timestamp() / 60 * 60 - 3600 };
        let site = &this.site;
        site.write("t.sql", SCHEMA);
        site.write("job.sql", SQL);
        site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 3");
        site.ok("table create --cluster c --schema t.sql");
        for index in 0..BOXES.len() {
            fs::create_dir(format!("{}/t", site.node(index)["spool_dir"].as_str().unwrap())).unwrap();
        }
        eventually("all boxes feed", || site.ok("table feeds --cluster c --table t").lines().count() == BOXES.len());
        site.ok(&format!("schedule set --cluster c --name s --sql job.sql --key k --count n --from {}", this.time(0)));
        this
    }

    fn time(&self, second: i64) -> String {
        DateTime::from_timestamp(self.start_unix_s + second, 0).unwrap().format("%FT%TZ").to_string()
    }

    fn csv(&self, key: &str, seconds: impl IntoIterator<Item = i64>) -> String {
        seconds.into_iter().fold("ts,k,v\n".to_owned(), |csv, second| csv + &format!("{},{key},1\n", self.time(second)))
    }

    fn drop_in(&self, node: &str, name: &str, text: &str) {
        self.site.write("draft", text);
        // So that the move can be told from the write.
        std::thread::sleep(Duration::from_millis(10));
        fs::rename(self.site.path("draft"), self.site.path(&format!("c/spool/{node}/t/{name}"))).unwrap();
    }

    fn wait_until_taken(&self, node: &str, name: &str) {
        let exists = |folder| self.site.path(&format!("c/spool/{node}/t/{folder}/{name}")).exists();
        eventually("the file is taken", || !exists(".") && !exists(".taking"));
    }

    fn deliver(&self, node: &str, name: &str, text: &str) {
        self.drop_in(node, name, text);
        self.wait_until_taken(node, name);
    }

    /// Waits until the window's last result has these rows and passes `check`, and returns its report.
    #[track_caller]
    fn result(&self, window: i64, rows: &str, check: impl Fn(&Value) -> bool) -> Value {
        let command = "schedule result --cluster c --name s --provisional --output out.csv --report report.json";
        let command = format!("{command} --window {}", self.time(window * 60));
        eventually(&format!("window {window} has the result {rows:?}"), || {
            self.site.command(&command).output().unwrap().status.success()
                && self.site.read("out.csv") == format!("k,n,v\n{rows}")
                && check(&self.site.json("report.json"))
        });
        self.site.json("report.json")
    }

    fn marked(&self, node: &str) -> bool {
        let window = Window { start_unix_s: self.start_unix_s };
        self.site.ok("table feeds --cluster c --table t").contains(&format!("{node}  {window}"))
    }

    fn refused(&self, node: &str) -> Vec<std::path::PathBuf> {
        let mut paths = entries(&self.site.path(&format!("c/spool/{node}/t/refused")));
        paths.sort();
        paths
    }
}

fn is_final(report: &Value) -> bool {
    report["provisional"] == false
}

#[test]
fn rows_go_to_their_windows_once_and_a_missing_box_shows() {
    let spools = Spools::new();
    let site = &spools.site;
    // A collector may use one name for every file, and deliver one twice.
    for seconds in [0..30, 0..30, 30..70] {
        spools.deliver("n000", "data.csv", &spools.csv("a", seconds));
    }
    spools.deliver("n001", "data.csv", &spools.csv("b", 0..60));
    spools.deliver("n002", "data.csv", &spools.csv("b", 0..20));
    assert!(!spools.marked("n002"));
    spools.deliver("n002", &format!("{}.end", spools.time(0)), "");
    spools.result(0, "a,60,60\nb,80,80\n", is_final);
    assert!(spools.marked("n002"));

    spools.deliver("n000", "data.csv", &spools.csv("a", 70..120));
    spools.deliver("n002", "data.csv", &spools.csv("b", (62..120).step_by(3)));
    let report = spools.result(1, "a,60,60\nb,20,20\n", |report| report["missing_boxes"] == json!(["n001"]));
    assert_eq!(report["keys"], json!([{"key": "a", "missing_share": 0.0}, {"key": "b", "missing_share": 0.75}]));
    let id = report["job_id"].as_str().unwrap();
    site.fails(&format!("job fetch --cluster c --job-id {id} --output x"), 4, "provisional");
    site.ok("schedule result --cluster c --name s --output newest.csv");
    assert_eq!(site.read("newest.csv"), "k,n,v\na,60,60\nb,80,80\n");
    let submit = format!("submit --cluster c --job-id j --sql job.sql --output x --window {}", spools.time(60));
    site.fails(&submit, 4, "n001");

    site.ok("table stop-feeding --cluster c --table t --node n001");
    assert_ne!(spools.result(1, "a,60,60\nb,20,20\n", is_final)["job_id"], id);
    assert!(site.ok("audit log --cluster c").contains("admin        stopped n001 feeding"));
}

#[test]
fn a_file_is_not_taken_while_it_is_written_nor_a_window_ended_by_one_fast_meter() {
    let spools = Spools::new();
    let text = spools.csv("a", 0..60);
    let mut file = fs::File::create(spools.site.path("c/spool/n000/t/open.csv")).unwrap();
    let (first, rest) = text.split_at(text.find(&spools.time(30)).unwrap());
    file.write_all(first.as_bytes()).unwrap();
    file.set_permissions(file.metadata().unwrap().permissions()).unwrap();
    spools.drop_in("n000", "draft.csv.part", first);
    spools.deliver("n001", "b.csv", &spools.csv("b", (0..300).map(|row| row % 30).chain([59])));
    std::thread::sleep(Duration::from_secs(2));
    assert!(!spools.marked("n001"));
    spools.result(0, "b,301,301\n", |_| true);
    file.write_all(rest.as_bytes()).unwrap();
    drop(file);
    for node in &BOXES[1..] {
        spools.deliver(node, "last.csv", &spools.csv("b", if *node == "n001" { 30..60 } else { 59..60 }));
    }
    spools.result(0, "a,60,60\nb,332,332\n", is_final);
}

#[test]
fn refused_files_and_wild_rows_are_set_aside_and_count_until_mended_or_dismissed() {
    let spools = Spools::new();
    let good = spools.csv("a", 0..30);
    let many = spools.csv("a", (0..20_000).map(|row| row % 30));
    spools.deliver("n000", "1.csv", &format!("{many}{},a,oops\n", spools.time(5)));
    spools.deliver("n000", "2.csv", &spools.csv("a", 30..60));
    spools.deliver(
        "n001",
        "1.csv",
        &(spools.csv("b", (0..600).map(|row| row % 60)) + "1970-01-01T00:00:07Z,b,9\n,b,8\n"),
    );
    spools.deliver("n002", "1.csv", &(spools.csv("c", 59..60) + "2099-01-01T00:00:00Z,c,9\n"));
    let names = |report: &Value| {
        Vec::from_iter(report["refused_files"].as_array().unwrap().iter().map(|it| it["node"].clone()))
    };
    spools.result(0, "a,30,30\nb,600,600\nc,1,1\n", |report| names(report) == ["n000", "n002"]);

    let [rows, why] = &spools.refused("n001")[..] else { panic!() };
    assert_eq!(fs::read_to_string(rows).unwrap(), "ts,k,v\n1970-01-01T00:00:07Z,b,9\n,b,8\n");
    assert!(fs::read_to_string(why).unwrap().contains("2 of 602 rows"));
    let [file, why] = &spools.refused("n000")[..] else { panic!() };
    assert!(fs::read_to_string(why).unwrap().contains("line 20002"));
    fs::remove_file(file).unwrap();
    spools.deliver("n000", file.file_name().unwrap().to_str().unwrap(), &good);
    assert!(spools.refused("n000").is_empty());
    assert!(spools.site.ok("table windows --cluster c --table t").contains("  1 refused"));
    spools.site.ok(&format!("table dismiss --cluster c --table t --window {}", spools.time(0)));
    spools.result(0, "a,60,60\nb,600,600\nc,1,1\n", is_final);
}

#[test]
fn files_count_once_however_often_their_box_is_killed() {
    let spools = Spools::new();
    let fault = |action: &str| spools.site.ok(&format!("cluster fault --cluster c {action} n000"));
    fault("cut");
    for file in 0..200 {
        spools.site.write(&format!("c/spool/n000/t/{file:03}.csv"), &spools.csv("a", [file % 50, 60 + file % 50]));
    }
    std::thread::sleep(Duration::from_millis(1500));
    let left = || {
        ["", "/.taking"]
            .map(|it| entries(&spools.site.path(&format!("c/spool/n000/t{it}"))).len())
            .iter()
            .sum::<usize>()
            - 2
    };
    assert_eq!(left(), 200);
    fault("heal");
    while let before @ 1.. = left() {
        eventually("the spool shrinks", || left() < before);
        std::thread::sleep(Duration::from_millis(before as u64 % 23));
        fault("restart");
    }
    for window in 0..2 {
        BOXES.iter().for_each(|node| spools.deliver(node, &format!("{}.end", spools.time(window * 60)), ""));
        spools.result(window, "a,200,200\n", is_final);
    }
}

#[test]
fn readings_lost_with_a_disk_keep_their_windows_provisional_until_resent_or_declared_lost() {
    let spools = Spools::new();
    let site = &spools.site;
    BOXES[1..].iter().for_each(|node| spools.deliver(node, "all.csv", &spools.csv("b", 0..240)));
    spools.deliver("n000", "0.csv", &spools.csv("a", 0..80));
    spools.result(0, "a,60,60\nb,120,120\n", is_final);
    site.ok("cluster fault --cluster c wipe n000");
    spools.drop_in("n000", "1.csv", &spools.csv("a", 80..200));
    fs::remove_dir_all(site.path("c/spool/n000/t")).unwrap();
    site.write("c/spool/n000/t/2.csv", &spools.csv("a", 200..240));
    // The collector knows nothing of the loss.
    site.write(&format!("c/spool/n000/t/{}.end", spools.time(180)), "");
    site.ok("cluster fault --cluster c restart n000");

    let minute = |second| Window { start_unix_s: spools.start_unix_s + second };
    let feed = format!("n000  {}  gap from {} to {}\n", minute(180), minute(80), minute(200));
    eventually("the gap shows", || site.ok("table feeds --cluster c --table t").starts_with(&feed));
    let doctor = site.command("doctor --cluster c").output().unwrap().stdout;
    assert!(String::from_utf8(doctor).unwrap().contains("MEND  readings: n000: a gap in table t"));
    let submit = |id: &str, window: i64| {
        format!("submit --cluster c --job-id {id} --sql job.sql --output x --window {}", spools.time(window * 60))
    };
    (1..4).for_each(|window| site.fails(&submit("j", window), 4, "n000"));

    spools.deliver("n000", "again.csv", &spools.csv("a", 80..120));
    spools.result(1, "a,60,60\nb,120,120\n", is_final);
    let declare = "table declare-lost --cluster c --table t --node n000";
    site.ok(&format!("{declare} --window {}", spools.time(120)));
    spools.result(2, "b,120,120\n", is_final);
    site.fails(&submit("j", 3), 4, "n000");
    site.ok("table declare-lost --cluster c --table t --all-nodes");
    site.fails(declare, 4, "no such box has a gap");
    spools.result(3, "a,40,40\nb,120,120\n", is_final);
    let log = site.ok("audit log --cluster c");
    assert!(
        log.contains("admin        declared lost the readings that n000") && log.matches("is new, or").count() == 1
    );
}

#[test]
fn a_box_that_is_down_when_feeding_begins_is_missed_until_it_denies_having_a_folder() {
    let spools = Spools::new();
    let site = &spools.site;
    site.ok("cluster fault --cluster c kill n002");
    site.write("u.sql", &SCHEMA.replace("TABLE t", "TABLE u"));
    site.write("job.sql", &SQL.replace("FROM t", "FROM u"));
    site.ok("table create --cluster c --schema u.sql");
    site.write("c/spool/n000/u/all.csv", &spools.csv("a", 0..60));
    let marked = format!("n000  {}\n", Window { start_unix_s: spools.start_unix_s });
    let feeds = || site.ok("table feeds --cluster c --table u");
    eventually("the dead box is counted on", || feeds() == format!("{marked}n002  -\n"));
    let submit = format!("submit --cluster c --job-id j --sql job.sql --output x --window {}", spools.time(0));
    site.fails(&submit, 4, "n002");
    site.ok("cluster fault --cluster c restart n002");
    eventually("it is excused", || feeds() == marked);
    site.ok(&submit);
}

#[test]
fn an_export_reproduces_a_job_with_its_time_and_without_later_files() {
    let spools = Spools::new();
    let site = &spools.site;
    spools.deliver("n000", "1.csv", &spools.csv("\"a,\"\"é\"", 0..10));
    site.write("names.sql", "CREATE TABLE names (k VARCHAR, share DOUBLE) WITH (lookup = true)");
    site.write("names.csv", "k,share\nz,0.1\nnone,\n");
    site.ok("table create --cluster c --schema names.sql");
    site.ok("ingest --cluster c --node n001 --table names names.csv");
    site.write("now.sql", "SELECT t.*, share, now() AS asked FROM t, names");
    site.ok(&format!(
        "submit --cluster c --job-id j --sql now.sql --output out.csv --provisional --window {}",
        spools.time(0)
    ));
    spools.deliver("n001", "1.csv", &spools.csv("late", 0..10));

    let command = site.ok("audit export --cluster c --job-id j --to export");
    let mut reference = site.command(command.strip_prefix("xorcast ").unwrap());
    assert!(reference.current_dir(site.path("export")).status().unwrap().success());
    assert_eq!((site.read("export/output.csv"), site.read("out.csv").lines().count()), (site.read("out.csv"), 21));
    let verdict = site.ok("audit verify --cluster c --job-id j");
    assert!(verdict.contains("matches") && !verdict.contains("rules"), "{verdict}");
    let input: serde_json::Value = serde_json::from_str(&site.read("export/input.json")).unwrap();
    assert!(site.ok("--version").contains(&format!("rules {})", input["time_zone_rules"].as_str().unwrap())));
    site.fails("audit export --cluster c --job-id j --to export", 2, "not empty");
    let log = site.ok("audit log --cluster c");
    for deed in ["exported the input of job \"j\"", "submitted job \"j\"", "set schedule \"s\"", "created table \"t\""]
    {
        assert!(log.contains(&format!("admin        {deed}")), "{log}");
    }
    site.fails("schedule set --cluster c --name x --sql job.sql --key feeder --count n", 2, "no column \"feeder\"");
    site.fails("schedule result --cluster c --name x --output x", 2, "no schedule");
}
