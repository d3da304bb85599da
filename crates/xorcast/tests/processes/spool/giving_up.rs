//! `give_up_after_seconds`, and windows that run again without an operator.

use std::time::Duration;

use super::{SCHEMA, Spools, WINDOW_S};
use crate::harness::eventually;

fn impatient(stretch: i64) -> Spools {
    let schema = SCHEMA.replace("WITH (", "WITH (give_up_after_seconds = 600, ");
    Spools::stretched(stretch, &schema, "--nodes-per-segment 3", &["n000"])
}

#[test]
fn time_in_which_the_grid_was_down_does_not_count() {
    let spools = impatient(1);
    let times = || spools.run("audit log --limit 1000").matches("give_up_after_seconds").count();
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..5));
    eventually("the silent source is given up", || times() > 0);
    spools.run("cluster down");
    spools.run("cluster up --threads 1");
    let before = times();
    // By the date, another window is overdue after each of these.
    std::thread::sleep(Duration::from_secs(2 * WINDOW_S as u64));
    assert_eq!(times(), before);
}

#[test]
fn a_debt_is_given_up_behind_any_number_of_newer_windows() {
    let spools = impatient(60);
    for window in -5..6 {
        spools.deliver_whole("n000", window, &spools.file("a.csv", "a", window * 10..window * 10 + 1));
    }
    let (came, lost) = (spools.file("came.csv", "a", -60..-55), spools.file("lost.csv", "a", -55..-51));
    spools.deliver("n000", &came);
    spools.deliver("n000", &spools.receipt(-6, &[&came, &lost]));
    let submit = format!("submit --cluster c --job-id j --window {} --sql job.sql --output j.csv", spools.window(-6));
    eventually("the window is whole", || spools.site.command(&submit).output().unwrap().status.success());
    assert_eq!(spools.site.read("j.csv"), "k,n,v\na,5,5\n");
}

#[test]
fn a_window_that_failed_on_a_lookup_table_runs_once_that_is_mended() {
    let spools = Spools::new(&["n000"]);
    spools.site.write("ratings.sql", "CREATE TABLE ratings (k VARCHAR, kw BIGINT) WITH (lookup = true)");
    spools.site.write("loading.sql", "SELECT k, sum(v % kw) AS rest FROM t JOIN ratings USING (k) GROUP BY k");
    spools.run("table create --schema ratings.sql");
    let rate = |kw: u32| {
        spools.site.write("ratings.csv", &format!("k,kw\na,{kw}\n"));
        spools.run("ingest --node n001 --table ratings ratings.csv");
    };
    rate(0);
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "a", 0..5));
    spools.run(&format!("schedule set --name loading --sql loading.sql --from {}", spools.window(0)));
    eventually("its job fails", || spools.run("job list").contains("failed"));
    rate(2);
    spools.run(&format!("schedule result --name loading --window {} --wait 60 --output out.csv", spools.window(0)));
    assert_eq!(spools.site.read("out.csv"), "k,rest\na,5\n");
}

#[test]
fn a_meter_that_keeps_writing_to_overdue_windows_does_not_stop_giving_up() {
    let spools =
        Spools::with_schema(&SCHEMA.replace("WITH (", "WITH (give_up_after_seconds = 10, "), &["n000", "n001"]);
    let next = spools.next_window();
    let ask = format!("schedule result --cluster c --name s --output out.csv --window {}", spools.window(next));
    eventually("a window is final without the silent source", || {
        let second = chrono::Utc::now().timestamp() - spools.start_unix_s - 15;
        spools.deliver("n000", &spools.file(&format!("{second}.csv"), "slow", [second]));
        std::thread::sleep(Duration::from_secs(1));
        spools.site.command(&ask).output().unwrap().status.success()
    });
}
