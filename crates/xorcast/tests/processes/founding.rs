//! Founding a log, and what becomes of a job's ID when boxes return with old or empty disks.

use std::process::Command;

use crate::harness::{SUBMIT, Site, WINDOW, entries, eventually};

const FIRST: &str = "k,v\nx,4\ny,2\n";
const RECOVER: &str = "cluster recover --cluster c --accept-loss";
const CONFIRM: &str = "confirm --cluster c --all";

struct Grid {
    site: Site,
    voters: Vec<String>,
    others: Vec<String>,
}

impl Grid {
    /// Eight boxes, with a table.
    fn start(s: u8) -> Self {
        let site = Site::new();
        site.write("t.sql", "CREATE TABLE t (k VARCHAR NOT NULL, v BIGINT)");
        site.write("a.csv", "k,v\nx,1\ny,2\nx,3\n");
        site.write("b.csv", "k,v\nz,9\n");
        site.write("sum.sql", "SELECT k, sum(v) AS v FROM t GROUP BY k ORDER BY k");
        site.ok(&format!("cluster up --cluster c --segments 1 --nodes-per-segment 8 --threads 1 -s {s}"));
        site.ok("table create --cluster c --schema t.sql");
        let status = site.ok_json("status --cluster c --json");
        let names = |votes: bool| {
            let boxes = status["boxes"].as_array().unwrap().iter().filter(|it| it["is_voter"] == votes);
            boxes.map(|it| it["name"].as_str().unwrap().to_owned()).collect()
        };
        Self { voters: names(true), others: names(false), site }
    }

    /// Commits `job`, and then further jobs if need be, until a box that does not vote holds an output. Returns that
    /// job, and puts that box first among the others.
    fn commit(&mut self) -> String {
        self.site.ok(&format!("ingest --cluster c --node n000 --table t --window {WINDOW} a.csv"));
        let is_held = |id: &String| {
            self.site.ok(&format!("{SUBMIT} --job-id {id} --sql sum.sql --output out.csv --report report.json"));
            assert_eq!(self.site.read("out.csv"), FIRST);
            let copies = self.site.json("report.json")["output_copies"].take();
            let holder = self.others.iter().position(|it| copies.as_array().unwrap().contains(&it.as_str().into()));
            holder.map(|at| self.others.swap(0, at)).is_some()
        };
        let id = (0..100).map(|number| format!("job-{number}")).find(is_held).expect("outputs spread over the boxes");
        let results = self.site.path(&format!("c/data/{}/results", self.others[0]));
        eventually("the holder has the job", || results.read_dir().is_ok_and(|mut it| it.next().is_some()));
        id
    }

    fn fault(&self, action: &str, names: &[String]) {
        self.site.ok(&format!("cluster fault --cluster c {action} {}", names.join(" ")));
    }

    fn reimage(&self, names: &[String]) {
        self.fault("wipe", names);
        self.fault("restart", names);
    }

    fn copy(&self, from: &str, to: &str) {
        assert!(Command::new("cp").args(["-a", from, to]).current_dir(self.site.path("")).status().unwrap().success());
    }

    fn take_images_of_voters(&self) {
        std::fs::create_dir(self.site.path("images")).unwrap();
        self.fault("pause", &self.voters);
        self.voters.iter().for_each(|name| self.copy(&format!("c/data/{name}"), "images"));
        self.fault("resume", &self.voters);
    }

    fn recover_from_images(&self) {
        self.fault("wipe", &self.voters);
        self.voters.iter().for_each(|name| self.copy(&format!("images/{name}"), "c/data"));
        self.site.command(&format!("cluster fault --cluster c restart {}", self.voters.join(" "))).output().unwrap();
        eventually("it is recovered", || self.site.command(RECOVER).output().unwrap().status.success());
    }

    /// `status` and `doctor` give the reason, and nothing commits.
    fn assert_refuses(&self, reason: &str) {
        for command in ["status --cluster c", "doctor --cluster c"] {
            let says =
                || String::from_utf8(self.site.command(command).output().unwrap().stdout).unwrap().contains(reason);
            eventually(&format!("`{command}` says {reason:?}"), says);
        }
        self.site.fails("doctor --cluster c", 4, "mend");
        assert!(self.site.ok_json("status --cluster c --json")["leader"].is_null());
    }

    /// The client sets its table up again, delivers the next file, and repeats its submission.
    fn assert_first_output_stands(&self, id: &str) {
        self.assert_same_output(id);
        self.site.ok(CONFIRM);
        self.assert_new_job_runs("");
    }

    fn assert_same_output(&self, id: &str) {
        self.site.ok("table create --cluster c --schema t.sql");
        self.site.ok(&format!("ingest --cluster c --node n000 --table t --window {WINDOW} b.csv"));
        self.site.ok(&format!("{SUBMIT} --job-id {id} --sql sum.sql --output again.csv"));
        assert_eq!(self.site.read("again.csv"), FIRST);
    }

    fn assert_new_job_runs(&self, options: &str) {
        self.site.ok(&format!("{SUBMIT} --job-id new --sql sum.sql --output new.csv{options}"));
        assert!(self.site.read("new.csv").ends_with("z,9\n"));
    }
}

#[test]
fn a_cluster_is_founded_once_even_if_every_box_is_wiped() {
    let grid = Grid::start(1);
    let site = &grid.site;
    site.fails("cluster found --cluster c", 4, "founded already");
    std::fs::remove_file(site.path("c/founded")).unwrap();
    site.fails("cluster found --cluster c", 4, "knows its log");
    grid.fault("wipe", &[&grid.voters[..], &grid.others].concat());
    site.fails("cluster up --cluster c", 4, "no box in reach has a log");
    site.fails("cluster found --cluster c", 4, "founded already");
    site.ok(RECOVER);
    site.ok("table create --cluster c --schema t.sql");
}

#[test]
fn no_empty_log_forms_while_the_boxes_that_remember_are_off() {
    let mut grid = Grid::start(1);
    let id = grid.commit();
    let (kept, rest) = grid.others.split_at(2);
    grid.fault("kill", kept);
    grid.reimage(&[&grid.voters, rest].concat());
    grid.assert_refuses("no box in reach has a log");
    grid.fault("restart", kept);
    grid.assert_refuses("lacks commits that");
    grid.site.ok(RECOVER);
    grid.assert_same_output(&id);
    // Most boxes were wiped, so they may have taken every trace of a job with them.
    grid.site.fails(&format!("{SUBMIT} --job-id new --sql sum.sql --output new.csv"), 4, "--new-id");
    grid.site.ok(CONFIRM);
    grid.assert_new_job_runs(" --new-id");
}

#[test]
fn the_last_voter_with_a_log_returns_to_wiped_ones() {
    let mut grid = Grid::start(3);
    let id = grid.commit();
    let (kept, wiped) = ([&grid.voters[..1], &grid.others].concat(), &grid.voters[1..]);
    grid.fault("kill", &kept);
    grid.reimage(wiped);
    grid.assert_refuses("no box in reach has a log");
    grid.fault("restart", &kept);
    grid.assert_refuses("only 1 of its 7 voters");
    grid.site.ok(RECOVER);
    grid.site.ok(&format!("{SUBMIT} --job-id {id} --sql sum.sql --output again.csv"));
    assert_eq!(grid.site.read("again.csv"), FIRST);
    assert!(grid.site.ok("table windows --cluster c --table t").contains("3 rows"), "it has the whole log");
}

#[test]
fn a_forced_empty_log_takes_back_the_results_that_boxes_hold() {
    let mut grid = Grid::start(1);
    let id = grid.commit();
    grid.reimage(&grid.voters);
    grid.site.ok(RECOVER);
    grid.assert_first_output_stands(&id);
    assert!(grid.site.ok("audit log --cluster c").contains(&format!("restored job {id:?}")));
}

#[test]
fn every_voter_restarts_on_an_old_disk_while_another_box_holds_the_newer_output() {
    let mut grid = Grid::start(1);
    grid.site.ok("cluster down --cluster c");
    grid.copy("c/data", "images");
    grid.site.ok("cluster up --cluster c");
    let id = grid.commit();
    grid.fault("wipe", &grid.voters);
    grid.voters.iter().for_each(|name| grid.copy(&format!("images/{name}"), "c/data"));
    grid.site.fails("cluster up --cluster c", 4, "lacks commits that");
    grid.assert_refuses("lacks commits that");
    grid.site.ok(RECOVER);
    grid.assert_first_output_stands(&id);
}

#[test]
fn a_file_that_was_acknowledged_just_before_the_voters_went_back_is_not_silently_missing() {
    let grid = Grid::start(1);
    grid.take_images_of_voters();
    grid.site.ok(&format!("ingest --cluster c --node {} --table t --window {WINDOW} a.csv", grid.others[4]));
    grid.site.ok("cluster down --cluster c");
    grid.fault("wipe", &grid.voters);
    grid.voters.iter().for_each(|name| grid.copy(&format!("images/{name}"), "c/data"));
    grid.site.fails("cluster up --cluster c", 4, "lacks commits that");
}

#[test]
fn a_box_does_not_start_on_the_data_folder_of_another_cluster() {
    let grid = Grid::start(1);
    grid.site.ok("cluster up --cluster d --segments 1 --nodes-per-segment 3");
    eventually("the box has noted its log", || grid.site.path("d/data/n000/catalog/witness").exists());
    grid.site.ok("cluster down --cluster d");
    grid.fault("wipe", &["n000".into()]);
    grid.copy("d/data/n000", "c/data");
    grid.site.fails("cluster fault --cluster c restart n000", 4, "belongs to the cluster whose log is");
}

#[test]
fn the_holders_of_a_stored_cluster_learn_its_jobs_and_give_them_back() {
    let site = Site::new();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/cluster-format-1.tar.gz");
    assert!(Command::new("tar").args(["-xzf", archive]).current_dir(site.path("")).status().unwrap().success());
    let address = format!("127.78.{}.{}:", rand::random_range(2..255), rand::random_range(1..255));
    site.write("c/grid.toml", &site.read("c/grid.toml").replace("127.77.1.1:", &address));
    site.ok("cluster up --cluster c");
    site.fails("cluster found --cluster c", 4, "founded already");
    let (jobs, boxes) = (["job", "lookup", "sum"], entries(&site.path("c/data")));
    let is_held = |job: &str| {
        let files = boxes.iter().filter_map(|folder| folder.join("results").read_dir().ok()).flatten().flatten();
        // As CBOR has a short text.
        let name = [&[0x60 + job.len() as u8], job.as_bytes()].concat();
        files.filter_map(|file| std::fs::read(file.path()).ok()).any(|it| it.windows(name.len()).any(|it| it == name))
    };
    eventually("the holders have the jobs", || jobs.into_iter().all(is_held));
    site.ok("cluster down --cluster c");
    boxes.iter().for_each(|folder| std::fs::remove_dir_all(folder.join("catalog")).unwrap());
    site.fails("cluster up --cluster c", 4, "no box in reach has a log");
    site.ok(RECOVER);
    for job in jobs {
        site.ok(&format!("job fetch --cluster c --job-id {job} --output out.csv"));
        assert_eq!(site.read("out.csv"), site.read(&format!("expected/{job}.csv")));
    }
}

#[test]
fn a_spool_that_runs_through_a_forced_recovery_goes_by_what_the_log_then_has() {
    let grid = Grid::start(1);
    let (site, node) = (&grid.site, &grid.others[0]);
    let create = |columns: &str| {
        site.write("r.sql", &format!("CREATE TABLE r (ts TIMESTAMP, {columns})"));
        site.ok("table create --cluster c --schema r.sql");
    };
    let lists_north = || site.ok("table feeds --cluster c --table r").contains(&format!("{node}/north"));
    create("kw BIGINT, volts BIGINT");
    grid.take_images_of_voters();
    site.ok("table drop --cluster c --table r");
    create("volts BIGINT, kw BIGINT");
    std::fs::create_dir_all(site.path(&format!("c/spool/{node}/r/north"))).unwrap();
    eventually("the log has the source", lists_north);

    grid.recover_from_images();
    eventually("the log has the source again", lists_north);
    site.ok(&format!("table start-feeding --cluster c --table r --node {node} --source north"));
    site.write("new.csv", &format!("ts,kw,volts\n{},900,230\n", chrono::Utc::now().format("%F %T")));
    std::fs::rename(site.path("new.csv"), site.path(&format!("c/spool/{node}/r/north/new.csv"))).unwrap();
    let rows = || site.sql("--provisional", "SELECT kw, volts FROM r WHERE ts > now() - INTERVAL 1 HOUR");
    eventually("the file is taken", || rows().lines().count() > 1);
    assert_eq!(rows(), "kw,volts\n900,230\n");
}

#[test]
fn after_a_forced_recovery_nothing_is_final_or_current_and_an_altered_tables_spool_waits_until_it_is_confirmed() {
    let mut grid = Grid::start(1);
    let id = grid.commit();
    let (site, node) = (&grid.site, &grid.others[0]);
    let is_outdated = || site.ok_json(&format!("job show --cluster c --job-id {id}"))["outdated"] == true;
    site.write("r.sql", "CREATE TABLE r (ts TIMESTAMP, kw BIGINT)");
    site.ok("table create --cluster c --schema r.sql");
    grid.take_images_of_voters();
    let mut alter = site.command("table alter --cluster c --sql");
    assert!(alter.arg("ALTER TABLE r SET (time_zone = 'Asia/Tokyo')").status().unwrap().success());
    grid.recover_from_images();

    let (folder, submit) =
        (format!("c/spool/{node}/r"), format!("{SUBMIT} --job-id new --sql sum.sql --output new.csv"));
    site.write("new.csv", &format!("ts,kw\n{},900\n", chrono::Utc::now().format("%FT%TZ")));
    std::fs::create_dir_all(site.path(&folder)).unwrap();
    std::fs::rename(site.path("new.csv"), site.path(&format!("{folder}/new.csv"))).unwrap();
    let doctor = || String::from_utf8(site.command("doctor --cluster c").output().unwrap().stdout).unwrap();
    eventually("the spool says why it waits", || doctor().contains("its files wait"));
    assert!(doctor().contains("`xorcast confirm --table t`") && is_outdated());
    site.fails(&submit, 4, "`xorcast confirm --table t`");
    site.fails("confirm --cluster c --table typo", 2, "no table");

    site.ok("confirm --cluster c --table t");
    assert!(!is_outdated() && site.path(&format!("{folder}/new.csv")).exists());
    site.ok(&submit);
    site.ok(CONFIRM);
    let rows = || site.sql("--provisional", "SELECT kw FROM r WHERE ts > now() - INTERVAL 1 HOUR");
    eventually("the file is taken", || rows() == "kw\n900\n");
}

#[test]
fn what_held_results_back_outlives_the_entries_that_a_forced_recovery_loses() {
    let grid = Grid::start(1);
    let (site, [feeder, absent, announced, pusher, ..]) = (&grid.site, &grid.others[..]) else {
        panic!("too few boxes")
    };
    let feeds = || site.ok("table feeds --cluster c --table r");
    let boxes = || feeds().lines().filter(|line| line.starts_with('n')).count();
    let lists = |node: &String| feeds().lines().any(|line| line.starts_with(node));
    site.write("r.sql", "CREATE TABLE r (ts TIMESTAMP, kw BIGINT)");
    site.ok("table create --cluster c --schema r.sql");
    std::fs::create_dir_all(site.path(&format!("c/spool/{feeder}/r"))).unwrap();
    eventually("only one box feeds", || lists(feeder) && boxes() == 1);
    site.ok(&format!("ingest --cluster c --node {feeder} --table t --window {WINDOW} a.csv"));
    grid.take_images_of_voters();

    let withdraw = format!("table withdraw --cluster c --table t --node {feeder} --window {WINDOW} --file a.csv");
    site.ok(&withdraw);
    std::fs::create_dir_all(site.path(&format!("c/spool/{absent}/r"))).unwrap();
    eventually("the log has the source", || lists(absent));
    site.ok(&format!("table start-feeding --cluster c --table r --node {announced} --source .ingest"));
    site.write("receipt", "none\n");
    site.ok(&format!("ingest --cluster c --node {pusher} --table r --window {WINDOW} --receipt receipt"));
    grid.fault("kill", std::slice::from_ref(absent));
    grid.recover_from_images();

    eventually("the sources are owed", || [absent, announced, pusher].into_iter().all(lists) && boxes() == 4);
    site.write("a.csv", "k,v\nmended,1\n");
    site.ok(&format!("ingest --cluster c --node {feeder} --table t --window {WINDOW} a.csv"));
    let submit = format!("{SUBMIT} --job-id new --sql sum.sql --output new.csv");
    site.ok(CONFIRM);
    site.fails(&submit, 4, "forced recovery");
    site.fails(&withdraw, 2, "withdrawn before");
    site.ok(&format!("table dismiss --cluster c --table t --window {WINDOW}"));
    site.ok(&submit);
    assert_eq!(site.read("new.csv"), "k,v\nmended,1\n");
}

#[test]
fn a_result_stays_outdated_until_the_late_file_that_a_recovery_lost_is_back() {
    let grid = Grid::start(1);
    let site = &grid.site;
    let ingest = |words: &str| site.ok(&format!("ingest --cluster c --node n000 --table t --window {WINDOW} {words}"));
    let deliver = |name: &str| {
        site.write("receipt.txt", &crate::spool::File::new(name, site.read(name)).receipt_line());
        ingest(&format!("--receipt receipt.txt {name}"));
    };
    let result = || {
        site.ok("schedule result --cluster c --name s --wait 60 --output out.csv --report report.json");
        (site.read("out.csv"), site.json("report.json")["outdated"] == true)
    };
    deliver("a.csv");
    let set = format!("schedule set --cluster c --name s --sql sum.sql --from {WINDOW}");
    site.ok(&set);
    assert_eq!(result(), (FIRST.into(), false));
    // So that no job reads the late file, however long the recovery takes.
    site.ok("schedule remove --cluster c --name s");
    grid.take_images_of_voters();

    let cautions = || entries(&site.path(&format!("c/data/{}/cautions", grid.others[0]))).len();
    let before = cautions();
    ingest("b.csv");
    assert_eq!(result(), (FIRST.into(), true));
    eventually("a box has noted it", || cautions() > before);
    grid.recover_from_images();
    site.ok(CONFIRM);
    assert_eq!(result(), (FIRST.into(), true));
    site.ok(&set);
    assert!(site.doctor().contains("late input that a forced recovery has lost"));

    deliver("b.csv");
    eventually("the result is revised", || result() == (format!("{FIRST}z,9\n"), false));
    assert!(!site.doctor().contains("late input"));
}

#[test]
fn a_warning_that_no_result_has_cleared_outlasts_a_forced_recovery_and_a_restore() {
    let grid = Grid::start(1);
    let (site, first) = (&grid.site, chrono::Utc::now().timestamp() / 900 * 900 - 7_200);
    let time =
        |index: i64| chrono::DateTime::from_timestamp(first + 900 * index, 0).unwrap().format("%FT%RZ").to_string();
    let load = |index: i64, kws: &[u32]| {
        let rows = kws.iter().map(|kw| format!("{},F1,{kw}\n", time(index).replace('Z', ":00Z")));
        site.write(&format!("{index}.csv"), &format!("ts,feeder,kw\n{}", String::from_iter(rows)));
        site.ok(&format!("load --cluster c --table r {index}.csv"));
    };
    let is_held = |site: &Site| {
        let list = site.command("warning list --cluster c --json").output().unwrap().stdout;
        let list: serde_json::Value = serde_json::from_slice(&list).unwrap_or_default();
        // A box also lists what it has yet to hand in, and that is not the grid's word.
        let is_grids = |reason: &str| !reason.contains("yet to take it over");
        let is_own = |it: &serde_json::Value| {
            it["key"] == "F1" && it["since"] == time(0) && it["unknown"].as_str().is_some_and(is_grids)
        };
        list["island"] == false && list["firing"].as_array().is_some_and(|all| all.iter().any(is_own))
    };
    site.write("r.sql", "CREATE TABLE r (ts TIMESTAMP, feeder VARCHAR, kw BIGINT)");
    site.write("over.sql", "SELECT feeder, sum(kw) > 10 AS is_over, count(kw) AS n, 2 AS due FROM r GROUP BY 1");
    site.ok("table create --cluster c --schema r.sql");
    let options = "--key feeder --count n --expected due --alert feeder --when is_over --stale-after 86400";
    site.ok(&format!("schedule set --cluster c --name over --sql over.sql --from {} {options}", time(0)));
    grid.take_images_of_voters();
    load(0, &[1, 19]);
    eventually("it fires", || site.ok("warning list --cluster c").contains("FIRING over F1"));
    load(1, &[1]);
    eventually("it is held", || is_held(site));
    // This returns once every box has heard the log.
    site.ok("warning set-receiver --cluster c --name room --url mqtt://127.0.0.1:1/site");
    grid.recover_from_images();
    load(2, &[1]);
    eventually("the recovered grid holds it", || is_held(site));

    let (new, place) = (Site::new(), site.path("copy").display().to_string());
    site.ok(&format!("backup --cluster c --to {place} --plain --accept-loss"));
    new.ok("cluster up --cluster c --nodes-per-segment 3 --threads 1");
    new.ok(&format!("restore --cluster c --from {place}"));
    eventually("the restored grid holds it", || is_held(&new));
}

/// A new leader takes such a board only once it has settled, so this backup comes first.
#[test]
fn the_warning_of_an_alert_that_a_forced_recovery_has_lost_is_in_the_first_backup() {
    let (grid, time) = (Grid::start(1), (chrono::Utc::now() - chrono::TimeDelta::hours(1)).format("%FT%H:00"));
    let site = &grid.site;
    site.write("r.sql", "CREATE TABLE r (ts TIMESTAMP, feeder VARCHAR, kw BIGINT)");
    site.write("lost.sql", "CREATE TABLE lost (ts TIMESTAMP, feeder VARCHAR, kw BIGINT)");
    site.write("total.sql", "SELECT sum(kw) AS kw FROM r");
    site.write("over.sql", "SELECT feeder, sum(kw) > 10 AS is_over, count(kw) AS n, 1 AS due FROM lost GROUP BY 1");
    site.write("a.csv", &format!("ts,feeder,kw\n{time}:00Z,F1,19\n"));
    site.ok("table create --cluster c --schema r.sql");
    site.ok("schedule set --cluster c --name total --sql total.sql");
    grid.take_images_of_voters();
    site.ok("table create --cluster c --schema lost.sql");
    site.ok("load --cluster c --table lost a.csv");
    let options = "--key feeder --count n --expected due --alert feeder --when is_over --stale-after 86400";
    site.ok(&format!("schedule set --cluster c --name over --sql over.sql --from {time}Z {options}"));
    eventually("it fires", || site.ok("warning list --cluster c").contains("FIRING over F1"));
    // This returns once every box has heard the log.
    site.ok("warning set-receiver --cluster c --name room --url mqtt://127.0.0.1:1/site");
    grid.recover_from_images();

    let (new, place) = (Site::new(), site.path("copy").display().to_string());
    site.ok(&format!("backup --cluster c --to {place} --plain --accept-loss"));
    new.ok("cluster up --cluster c --nodes-per-segment 3 --threads 1");
    new.ok(&format!("restore --cluster c --from {place}"));
    eventually("the restored grid holds it", || {
        let list = new.ok("warning list --cluster c");
        list.contains("FIRING over F1") && list.contains("lost in a forced recovery")
    });
}
