//! What `doctor` says of a schedule that gives no results.

use super::Spools;
use crate::harness::eventually;

#[test]
fn a_schedule_that_lacks_its_lookup_table_is_named_until_that_is_loaded() {
    let spools = Spools::new(&["n000"]);
    let (site, window) = (&spools.site, spools.next_window() - 4);
    site.write("names.sql", "CREATE TABLE names (k VARCHAR) WITH (lookup = true)");
    site.write("names.csv", "k\na\n");
    site.write("join.sql", "SELECT count(*) AS n FROM t JOIN names USING (k)");
    spools.run("table create --schema names.sql");
    spools.run(&format!("schedule set --name joined --sql join.sql --from {}", spools.window(window)));
    spools.deliver_whole("n000", window, &spools.file("a.csv", "a", window * 10..window * 10 + 10));
    assert!(site.doctor().contains(&format!("joined: window {} has readings, and no job", spools.window(window))));
    site.ok("ingest --cluster c --node n000 --table names names.csv");
    eventually("the doctor is content with it", || site.doctor().contains("ok    schedules"));
}

#[test]
fn an_older_window_whose_own_sql_fails_on_its_late_rows_is_named_until_it_is_backfilled() {
    let spools = Spools::new(&["n000"]);
    let (site, window) = (&spools.site, spools.window(0));
    let set = |cast: &str| {
        site.write("cast.sql", &format!("SELECT sum({cast}(k AS BIGINT)) AS n FROM t"));
        spools.run(&format!("schedule set --name cast --sql cast.sql --from {window}"));
    };
    set("CAST");
    spools.deliver_whole("n000", 0, &spools.file("a.csv", "1", 0..10));
    spools.run(&format!("schedule result --name cast --window {window} --output cast.csv --wait 60"));
    set("TRY_CAST");
    spools.deliver_whole("n000", 0, &spools.file("b.csv", "b", 0..10));
    let finding = format!("cast: window {window} keeps SQL that fails");
    eventually("the doctor names it", || site.doctor().contains(&finding));
    spools.run(&format!("schedule backfill --name cast --from {window}"));
    eventually("the doctor is content with it", || !site.doctor().contains(&finding));
}

#[test]
fn a_result_that_waits_though_no_source_is_behind_is_named_with_its_cause() {
    let spools = Spools::with_long_windows(&[]);
    let (site, file) = (&spools.site, spools.file("a.csv", "a", 0..10));
    spools.push("n000", 0, &[&file], None);
    spools.operate("stop-feeding --node n000");
    spools.run(&format!("schedule set --name late --sql job.sql --from {}", spools.window(0)));
    eventually("the doctor misses receipts", || {
        site.doctor().contains("late: no result is final, since table t has no source")
    });
    spools.push("n001", 1, &[], Some(&[]));
    spools.push("n000", 0, &[], Some(&[&file]));
    let finding = format!("n001/.ingest began after window {}", spools.window(0));
    eventually("the doctor names the newcomer", || site.doctor().contains(&finding));
    spools.operate("declare-lost --node n001");
    spools.ends_final(0, "a,10,10\n");
    assert!(!site.doctor().contains(&finding));
}
