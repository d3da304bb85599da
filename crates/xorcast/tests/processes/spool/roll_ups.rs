//! A seeded history of files, withdrawals, schedules that are set again and a table that is made again. After each step,
//! whatever a schedule or its roll-up serves as final is held against the record.

use std::collections::BTreeSet;

use rand::prelude::*;

use super::{File, Spools, WINDOW_S};
use crate::harness::eventually;

const WINDOWS: i64 = 4;
const SOURCE: &str = "n000";

/// Each file has three rows of one window, and its name for their key.
struct Record {
    spools: Spools,
    first: i64,
    files: Vec<(i64, File)>,
    withdrawn: BTreeSet<String>,
}

impl Record {
    fn set_schedules(&self) {
        let from = self.spools.window(self.first);
        self.spools.run(&format!("schedule set --name s --sql job.sql --from {from}"));
        self.spools.run(&format!("schedule set --name sum --sql sum.sql --every {} --from {from}", 2 * WINDOW_S));
    }

    fn remove_schedules(&self) {
        ["sum", "s"].iter().for_each(|name| _ = self.spools.run(&format!("schedule remove --name {name}")));
    }

    fn add(&mut self, window: i64) {
        let name = format!("f{}", self.files.len());
        let file = self.spools.file(&name, &name, (0..3).map(|second| window * WINDOW_S + second));
        self.spools.deliver(SOURCE, &file);
        self.files.push((window, file));
    }

    fn vouch(&self, window: i64) {
        let own = self.files.iter().filter(|(at, _)| *at == window).map(|(_, file)| file);
        self.spools.vouch(SOURCE, window, &Vec::from_iter(own));
    }

    /// Whether every window has a final result with all its files.
    fn check(&self) -> bool {
        let windows = self.first..self.first + WINDOWS;
        let slots = windows.clone().map(|it| ("s", it..it + 1)).chain(windows.step_by(2).map(|it| ("sum", it..it + 2)));
        let is_whole = slots.map(|(name, windows)| {
            let command = format!("schedule result --cluster c --name {name} --output out.csv --report report.json");
            let mut command =
                self.spools.site.command(&format!("{command} --window {}", self.spools.window(windows.start)));
            if !command.output().unwrap().status.success() {
                return false;
            }
            let counts = |(at, file): &&(i64, File)| windows.contains(at) && !self.withdrawn.contains(&file.name);
            let expected =
                BTreeSet::from_iter(self.files.iter().filter(counts).map(|(_, it)| format!("{},3,3", it.name)));
            let served = BTreeSet::from_iter(self.spools.rows().lines().map(str::to_owned));
            let report = self.spools.site.json("report.json");
            assert!(served.is_subset(&expected), "{served:?} for {expected:?} in {report}");
            assert_eq!(report["later_rows"], 3 * (expected.len() - served.len()), "{expected:?} in {report}");
            served == expected
        });
        is_whole.filter(|is_whole| !is_whole).count() == 0
    }
}

#[test]
fn a_final_result_never_has_a_withdrawn_file_and_counts_the_rows_that_it_lacks() {
    let (spools, mut random) = (Spools::new(&[SOURCE]), StdRng::seed_from_u64(1));
    spools.site.write("sum.sql", "SELECT k, sum(n) AS n, sum(v) AS v FROM results.s GROUP BY k");
    let first = spools.start_unix_s / WINDOW_S % 2;
    let mut record = Record { spools, first, files: Vec::new(), withdrawn: BTreeSet::new() };
    record.set_schedules();
    for _ in 0..60 {
        let window = first + random.random_range(0..WINDOWS);
        match random.random_range(0..10) {
            0..3 => record.add(window),
            3..7 => record.vouch(window),
            7..9 if !record.files.is_empty() => {
                let (window, file) = &record.files[random.random_range(0..record.files.len())];
                let window = record.spools.window(*window);
                record.spools.operate(&format!("withdraw --node {SOURCE} --window {window} --file {}", file.name));
                record.withdrawn.insert(file.name.clone());
            }
            _ => {
                record.remove_schedules();
                record.add(window);
                record.set_schedules();
            }
        }
        record.check();
    }
    for window in first..first + WINDOWS {
        record.add(window);
        record.vouch(window);
    }
    eventually("every result is whole", || record.check());

    // One late file in a table that is made again takes the place of no result.
    record.add(first);
    record.vouch(first);
    eventually("every result is whole", || record.check());
    record.remove_schedules();
    record.spools.operate("drop");
    record.spools.run("table create --schema t.sql");
    record.set_schedules();
    record.add(first);
    record.spools.operate(&format!("declare-lost --node {SOURCE}"));
    record.spools.deliver_whole(
        SOURCE,
        first + WINDOWS,
        &record.spools.file("next", "next", [(first + WINDOWS) * WINDOW_S]),
    );
    record.spools.result(first + WINDOWS, "", |rows, _| rows == "next,1,1\n");
    assert!(!record.check());
    record.spools.result(first, "", |rows, _| rows.lines().count() >= 2);
}

#[test]
fn a_table_keeps_its_input_for_as_long_as_a_roll_up_reads_it() {
    let spools = Spools::new(&[]);
    spools.run("schedule set --name long --sql job.sql --every 60");
    spools.site.fails("table retention --cluster c --table t --seconds 50", 2, "reads 60 s");
    spools.operate("retention --seconds 60");
}

#[tokio::test]
async fn a_job_that_is_fetched_by_its_id_says_that_it_holds_a_withdrawn_file() {
    let spools = Spools::new(&[SOURCE]);
    spools.deliver_whole(SOURCE, 0, &spools.file("a.csv", "a", 0..3));
    spools.site.ok(&spools.submit(0));
    spools.operate(&format!("withdraw --node {SOURCE} --window {} --file a.csv", spools.window(0)));
    assert!(spools.run("job fetch --job-id j0 --output out.csv").contains("has been withdrawn"));
    assert!(spools.run("job list").lines().any(|line| line.contains("j0") && line.contains("withdrawn")));
    let url = format!("{}/v1/job/output?id=j0", spools.site.node(1)["api"].as_str().unwrap());
    let request = reqwest::Client::builder().no_proxy().build().unwrap().get(url);
    let response = request.bearer_auth(spools.site.read("c/read.token").trim()).send().await.unwrap();
    assert_eq!(response.headers()["xorcast-withdrawn-input"], "true");
    assert_eq!(response.text().await.unwrap(), "k,n,v\na,3,3\n");
}
