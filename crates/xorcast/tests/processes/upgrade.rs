//! Clusters that release 0.5.0 left in the middle of things. See `../fixtures/README.md`.

use std::fs;
use std::process::Command;
use std::time::Duration;

use serde_json::Value;

use crate::harness::{Site, eventually};
use crate::stored_formats::{assert_jobs_are_as_stored, has_all_of, start_stored_cluster, unpack};

/// Of table `r`. Its equal files counted unasked, and now need an operator's word.
const UNASKED: usize = 5;
const BOXES: &str = "n000 n001 n002 n003 n004 n005";

fn nth(index: usize) -> String {
    format!("2027-01-05T{}:{:02}Z", 10 + index / 4, index % 4 * 15)
}

impl Site {
    fn stored(&self, name: &str) -> Vec<Value> {
        serde_json::from_value(self.json(&format!("expected/{name}.json"))).unwrap()
    }

    fn printed(&self, words: &str) -> Option<String> {
        let output = self.command(words).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    }

    /// The count and the sum, unless they are refused.
    fn totals(&self, table: &str, window: &str, option: &str) -> Option<String> {
        let mut command = self.command(&format!("sql --cluster c --window {window} {option}"));
        let output = command.arg(format!("SELECT count(*) AS n, sum(kw) AS kw FROM {table}")).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    }

    fn served(&self, schedule: &str, window: &str, option: &str) -> Option<(Value, String)> {
        let what = format!("--name {schedule} --window {window} {option}");
        self.printed(&format!("schedule result --cluster c {what} --output out.csv --report report.json"))?;
        Some((self.json("report.json")["job_id"].take(), self.read("out.csv")))
    }

    fn wait_for_final(&self, schedule: &str, index: usize, totals: &str) {
        let is_there = || self.served(schedule, &nth(index), "").is_some_and(|it| it.1 == format!("n,kw\n{totals}\n"));
        eventually(&format!("window {index} of {schedule} is final with {totals}"), is_there);
    }

    /// Returns once the box has taken or refused it.
    fn send_again(&self, node: &str, table: &str, name: &str) {
        let folder = self.path(&format!("c/spool/{node}/{table}"));
        fs::copy(self.path(&format!("files/{table}/{name}")), folder.join(".draft")).unwrap();
        fs::rename(folder.join(".draft"), folder.join(name)).unwrap();
        let is_taken = || !folder.join(name).exists() && crate::harness::entries(&folder.join(".taking")).is_empty();
        eventually(&format!("{name} is taken"), is_taken);
    }

    fn assert_results_are_as_stored(&self) {
        let jobs = self.stored("jobs");
        for stored in self.stored("results") {
            let [schedule, window] = ["schedule", "window"].map(|key| stored[key].as_str().unwrap());
            let [last, last_final] =
                ["--provisional", ""].map(|it| self.served(schedule, window, it).unwrap_or_default().0);
            assert_eq!(last_final, stored["final"], "{stored}");
            let job = jobs.iter().find(|job| job["job_id"] == stored["last"]).unwrap();
            let was_settled = stored["last"] == stored["final"] && job["later_rows"] == 0;
            assert!(last == stored["last"] || (!was_settled && !last.is_null()), "{stored} is now {last}");
        }
    }

    fn assert_input_is_as_stored(&self) {
        for stored in self.stored("input") {
            let [table, window, totals] = ["table", "window", "total"].map(|key| stored[key].as_str().unwrap());
            assert_eq!(self.totals(table, window, "--provisional").as_deref(), Some(totals), "{stored}");
            let is_unasked = self.path("files/r/equal.csv").exists() && (table, window) == ("r", &nth(UNASKED));
            assert_eq!(self.totals(table, window, "").is_some(), stored["is_whole"] == true && !is_unasked, "{stored}");
        }
    }

    fn assert_all_is_as_stored(&self) {
        // Some provisional results were waiting for their turn to be refreshed.
        assert_jobs_are_as_stored(self, &["revised_input"]);
        self.assert_input_is_as_stored();
        for id in self.stored("verified") {
            self.ok(&format!("audit verify --cluster c --job-id {}", id.as_str().unwrap()));
        }
        let audit = self.ok_json("audit log --cluster c --limit 1000 --json");
        for entry in self.stored("audit") {
            assert!(audit.as_array().unwrap().iter().any(|it| has_all_of(it, &entry)), "{entry}");
        }
        // Last, so that the schedules have had time to run whatever they take to be due.
        self.assert_results_are_as_stored();
    }

    /// Two of the five voters lack a file that was acknowledged, and the job that reads it.
    fn assert_tail_is_there(&self) {
        let fetch = "job fetch --cluster c --job-id running --output out.csv";
        eventually("the job that was running commits", || self.printed(fetch).is_some());
        assert_eq!(self.read("out.csv"), "n,kw\n4,282\n");
    }

    fn has_converted(&self, node: &str) -> bool {
        fs::read_to_string(self.path(&format!("c/logs/{node}.log")))
            .is_ok_and(|log| log.contains("converting the catalog"))
    }
}

#[test]
fn a_cluster_with_open_doubts_answers_as_it_did_and_runs_no_window_again() {
    let site = start_stored_cluster("cluster-doubts");
    site.assert_tail_is_there();
    site.assert_all_is_as_stored();
    site.ok("cluster down --cluster c");
    site.ok("cluster up --cluster c");
    site.assert_input_is_as_stored();
    site.assert_results_are_as_stored();
}

#[test]
fn each_old_doubt_can_be_settled_by_todays_commands() {
    let site = start_stored_cluster("cluster-doubts");
    site.send_again("n000", "r", "awaited.csv");
    site.wait_for_final("load", 9, "4,2022");
    for (table, index, command, totals) in [
        ("r", 2, "dismiss", "2,2000"),
        ("r", 3, "withdraw --node n000 --file flawed.csv", "4,2010"),
        ("r", UNASKED, "dismiss --keep-rows", "4,28"),
        ("r", 7, "withdraw --node n001 --file equal-doubted.csv", "2,18"),
        ("r", 8, "dismiss --keep-rows", "4,2020"),
        ("r", 11, "withdraw --node n000 --file unnamed.csv", "2,2000"),
        ("r", 13, "withdraw --node n000 --file late.csv", "2,2000"),
        ("d", 3, "withdraw --node n006 --file both.csv", "2,46"),
    ] {
        site.ok(&format!("table {command} --cluster c --table {table} --window {}", nth(index)));
        assert_eq!(site.totals(table, &nth(index), ""), Some(format!("n,kw\n{totals}\n")), "{command}");
        site.wait_for_final(if table == "r" { "load" } else { table }, index, totals);
    }
    site.wait_for_final("half", 2, "6,4010");
    site.wait_for_final("half", 14, "4,4000");
}

#[test]
fn files_that_are_sent_again_after_the_upgrade_count_once_or_hold_their_window() {
    let site = start_stored_cluster("cluster-doubts");
    for name in ["plain", "wrong", "right", "flawed-kept", "equal-kept", "revived", "unseen", "late"] {
        site.send_again("n000", "r", &format!("{name}.csv"));
    }
    site.send_again("n000", "d", "inherited.csv");
    site.ok(&format!("ingest --cluster c --node n002 --table p --window {} files/p/one.csv files/p/twin.csv", nth(0)));
    site.assert_input_is_as_stored();

    // A copy of a departed box's file, and files that were withdrawn from such a box or from a dropped table.
    for (table, index, name) in [("d", 1, "left.csv"), ("d", 2, "withdrawn.csv"), ("again", 2, "withdrawn.csv")] {
        site.send_again("n000", table, name);
        site.fails(&format!("table dismiss --cluster c --table {table} --window {}", nth(index)), 2, name);
    }
}

#[test]
fn a_possible_copy_of_an_old_compressed_file_holds_its_window_before_the_upgrade_is_finalized() {
    let site = start_stored_cluster("cluster-doubts");
    site.ok(&format!("table dismiss --keep-rows --cluster c --table a --window {}", nth(0)));
    let totals = || site.totals("a", &nth(0), "--provisional").unwrap();
    let before = totals();
    site.write("files/a/other.csv", "feeder,ts,kw\nnorth,2027-01-05T10:00:02Z,45\nnorth,2027-01-05T10:00:01Z,45\n");
    site.fails(
        &format!("ingest --cluster c --node n002 --table a --window {} files/a/other.csv", nth(0)),
        2,
        "which release 0.5.0 took",
    );
    assert_eq!(totals(), before);

    fs::create_dir_all(site.path("c/spool/n000/a")).unwrap();
    site.send_again("n000", "a", "other.csv");
    site.fails(&format!("table dismiss --cluster c --table a --window {}", nth(0)), 2, "other.csv");
    assert!(site.read("c/logs/n000.log").contains("which release 0.5.0 took"));
    site.ok(&format!("table withdraw --cluster c --table a --window {} --node n000 --file other.csv", nth(0)));
    assert_eq!(totals(), before);
}

#[test]
fn the_upgrade_may_be_cut_by_a_crash_and_a_voter_may_come_back_late() {
    let site = unpack("cluster-doubts");
    let voters = Vec::from_iter(site.stored("voters").iter().map(|it| it.as_str().unwrap().to_owned()));
    let copy = |from: &str, to: &str| {
        assert!(Command::new("cp").arg("-a").args([from, to].map(|it| site.path(it))).status().unwrap().success());
    };
    copy("c/data", "old");
    let mut up = site.spawn("cluster up --cluster c");
    while !voters.iter().any(|voter| site.has_converted(voter)) && up.try_wait().unwrap().is_none() {
        std::thread::sleep(Duration::from_millis(1));
    }
    let pids = site.processes().into_iter().map(|process| process.file_name().unwrap().to_owned());
    Command::new("kill").arg("-9").args(pids).status().unwrap();
    up.wait().unwrap();
    eventually("all have stopped", || site.processes().is_empty());
    assert!(voters.iter().any(|voter| site.has_converted(voter)));
    site.ok("cluster up --cluster c");

    // The one with the shortest log, and the one with an entry that no other has.
    for late in [&voters[0], &voters[4]] {
        site.ok(&format!("cluster fault --cluster c kill {late}"));
        fs::remove_dir_all(site.path(&format!("c/data/{late}"))).unwrap();
        copy(&format!("old/{late}"), "c/data");
        site.assert_tail_is_there();
        site.ok(&format!("cluster fault --cluster c restart {late}"));
    }
    // Then no majority is without them.
    site.ok(&format!("cluster fault --cluster c kill {} {}", voters[1], voters[2]));
    site.assert_input_is_as_stored();
    site.ok(&format!("cluster fault --cluster c restart {BOXES}"));
    site.assert_results_are_as_stored();
}

#[test]
fn windows_that_an_old_forced_recovery_lost_wait_until_they_are_filled_again() {
    let site = start_stored_cluster("cluster-recovered");
    site.assert_all_is_as_stored();
    assert_lost_withdrawal_holds(&site);
}

#[test]
fn a_recovery_after_the_upgrade_takes_back_what_boxes_kept_for_the_old_release() {
    let site = unpack("cluster-forgotten");
    site.fails("cluster up --cluster c", 4, "cluster recover");
    site.ok("cluster recover --cluster c --accept-loss");
    for stored in site.stored("jobs").iter().filter(|it| it["state"] == "committed") {
        let id = stored["job_id"].as_str().unwrap();
        site.ok(&format!("job fetch --cluster c --provisional --job-id {id} --output out.csv --report report.json"));
        assert_eq!(site.read("out.csv"), site.read(&format!("expected/{}.csv", stored["position"])), "{id}");
        for key in ["provisional", "withdrawn_input"] {
            assert_eq!(site.json("report.json")[key], stored[key], "{id}: {key}");
        }
    }
    site.ok("audit verify --cluster c --job-id lost-whole");
    assert_lost_withdrawal_holds(&site);
}

fn assert_lost_withdrawal_holds(site: &Site) {
    for index in [2, 4] {
        assert_eq!(site.totals("r", &nth(index), ""), None);
    }
    for (node, names) in [("n000", &["a2.csv", "right.csv"][..]), ("n005", &["b2.csv"])] {
        let receipt = Command::new("sha256sum").args(names).current_dir(site.path("files/r")).output().unwrap().stdout;
        let name = format!("{}.receipt", nth(2));
        fs::write(site.path(&format!("files/r/{name}")), receipt).unwrap();
        names.iter().copied().chain([&*name]).for_each(|name| site.send_again(node, "r", name));
    }
    assert_eq!(site.totals("r", &nth(2), ""), None);
    site.ok(&format!("table dismiss --cluster c --table r --window {}", nth(2)));
    eventually("it is whole", || site.totals("r", &nth(2), "").is_some());
    assert_eq!(site.totals("r", &nth(2), "").unwrap(), "n,kw\n4,2020\n");
    site.wait_for_final("load", 2, "4,2020");
}
