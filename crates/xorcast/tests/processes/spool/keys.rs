//! In a table with a key a row counts once, and goes into the window of its time by every route.

use super::{SCHEMA, Spools};
use crate::harness::eventually;

fn keyed(sources: &[&str]) -> Spools {
    Spools::with_schema(&SCHEMA.replace("v BIGINT", "v BIGINT, PRIMARY KEY (k, ts)"), sources)
}

#[test]
fn rows_count_once_in_whichever_files_and_by_whichever_route_they_come() {
    let spools = keyed(&["n000", "n001"]);
    let (file, crossing) = (spools.file("a.csv", "a", 0..10), spools.file("b.csv", "a", 5..20));
    assert!(spools.push("n002", 1, &[&crossing], Some(&[&crossing])).contains("15 rows acknowledged"));
    assert!(spools.push("n002", 1, &[&crossing], None).contains("acknowledged before"));
    spools.push("n002", 0, &[], Some(&[]));
    for source in ["n000", "n001"] {
        spools.deliver_whole(source, 0, &file);
        spools.vouch(source, 1, &[]);
    }
    (0..2).for_each(|window| _ = spools.ends_final(window, "a,10,10\n"));
}

#[test]
fn a_key_that_is_added_settles_equal_files() {
    let spools = Spools::new(&["n000", "n001"]);
    ["n000", "n001"].iter().for_each(|source| spools.deliver_whole(source, 0, &spools.file("a.csv", "a", 0..10)));
    spools.waits(0, "has the same content");
    let mut alter = spools.site.command("table alter --cluster c --sql");
    assert!(alter.arg("ALTER TABLE t ADD PRIMARY KEY (k, ts)").status().unwrap().success());
    spools.ends_final(0, "a,10,10\n");
}

#[test]
fn a_pushed_history_reaches_every_window() {
    let spools = keyed(&[]);
    spools.push("n000", 0, &[&spools.file("history.csv", "a", (-300..=0).map(|window| window * 50))], None);
    for window in [0, -5, -750, -1_500] {
        spools.site.ok(&spools.submit(window));
        assert_eq!(spools.rows(), "a,1,1\n");
    }
}

#[test]
fn a_push_is_told_of_a_few_wild_times_and_refused_for_many() {
    let (spools, wild) = (keyed(&[]), "1970-01-01T00:00:07Z,b,9\n");
    let bad = spools.file("bad.csv", "b", 0..9).followed_by(wild);
    spools.site.fails(&spools.ingest("n000", 0, &[&bad], None), 2, "1 of 10 rows");
    let good = spools.file("good.csv", "a", (0..100).map(|row| row % 10)).followed_by(wild);
    spools.site.fails(&spools.ingest("n000", 0, &[&good], None), 2, "1 of 101 rows");
    spools.alter("SET (bad_rows_percent = 1)");
    spools.site.fails(&spools.ingest("n000", 0, &[&good], Some(&[&good])), 0, "1 rows were not stored");
    assert_eq!(spools.ends_final(0, "a,10,10\n")["set_aside_rows"], 1);
}

#[test]
fn run_reads_all_rows_whatever_their_times() {
    let spools = keyed(&[]);
    let file = spools.file("a.csv", "a", [0, 0, 500]).followed_by("1999-01-01T00:00:00Z,a,1\n");
    spools.site.write("a.csv", str::from_utf8(&file.bytes).unwrap());
    spools.site.ok("run --input a.csv --schema t.sql --sql job.sql --output out.csv --nodes-per-segment 3");
    assert_eq!(spools.rows(), "a,3,3\n");
}

#[test]
fn rows_that_differ_under_one_key_are_in_no_final_answer_until_the_table_says_which_counts() {
    let spools = keyed(&["n000"]);
    spools.deliver_whole(
        "n000",
        0,
        &spools.file("a.csv", "a", 0..10).followed_by(&format!("{},a,5\n", spools.time(0))),
    );
    let (site, window) = (&spools.site, spools.window(0));
    spools.result(0, "--provisional", |rows, report| rows == "a,10,14\n" && report["provisional"] == true);
    eventually("doctor says so", || site.doctor().contains("conflicting rows"));
    site.write("q.sql", "SELECT sum(v) FROM t");
    let submit = format!("submit --cluster c --job-id j --sql q.sql --window {window} --output j.csv");
    let export = format!("export --cluster c --table t --from {window} --to {} --output lake", spools.window(1));
    for command in [&submit, &submit, &export] {
        site.fails(command, 4, "conflicts = 'greatest'");
    }
    assert!(!site.path("j.csv").exists());
    for command in [submit, export] {
        site.ok(&format!("{command} --provisional"));
    }

    let mut alter = site.command("table alter --cluster c --sql");
    assert!(alter.arg("ALTER TABLE t SET (conflicts = 'greatest')").status().unwrap().success());
    spools.ends_final(0, "a,10,14\n");
}
