//! A follower's copy of results, from a restore until its tables are confirmed.

use arrow::array::AsArray;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use crate::harness::{Site, entries, eventually};
use crate::spool::File;

const WINDOW: &str = "2026-03-01T00:00Z";

/// Brings a copy of the one result up to date.
fn is_provisional_in(site: &Site, folder: &str) -> bool {
    site.ok(&format!("schedule follow --cluster c --name s --to {folder} --once"));
    let path = entries(&site.path(folder)).into_iter().find(|it| it.extension().is_some_and(|it| it == "parquet"));
    let reader = ParquetRecordBatchReaderBuilder::try_new(std::fs::File::open(path.unwrap()).unwrap()).unwrap();
    reader.build().unwrap().next().unwrap().unwrap()["provisional"].as_boolean().value(0)
}

/// Whether a copy is provisional in the end, if it hears of the confirmation only once the result has expired.
fn stays_provisional(is_revised: bool) -> bool {
    let site = Site::new();
    site.write("t.sql", "CREATE TABLE t (v BIGINT)");
    site.write("sum.sql", "SELECT sum(v) AS v FROM t");
    site.write("a.csv", "v\n1\n");
    site.write("receipt.txt", &File::new("a.csv", site.read("a.csv")).receipt_line());
    let up = |name| site.ok(&format!("cluster up --cluster {name} --nodes-per-segment 3 --threads 1 -s 1"));
    let set = format!("schedule set --name s --sql sum.sql --from {WINDOW} --cluster");
    up("old");
    site.ok("table create --cluster old --schema t.sql");
    site.ok(&format!("ingest --cluster old --node n000 --table t --window {WINDOW} --receipt receipt.txt a.csv"));
    site.ok(&format!("{set} old"));
    site.ok("schedule result --cluster old --name s --wait 60 --output out.csv");
    if is_revised {
        site.ok(&format!("schedule backfill --cluster old --name s --from {WINDOW} --to 2026-03-01T00:15Z"));
        eventually("it has run again", || {
            site.ok("schedule result --cluster old --name s --output out.csv --report report.json");
            site.read("report.json").contains(&format!("s@{WINDOW}.2"))
        });
    }
    site.ok("backup --cluster old --to backup --plain --with-input");
    site.ok("cluster down --cluster old");

    up("c");
    site.ok("restore --cluster c --from backup");
    for folder in ["prompt", "late"] {
        eventually("the copy is marked", || is_provisional_in(&site, folder));
    }
    site.ok("confirm --cluster c --all");
    assert!(!is_provisional_in(&site, "prompt"));
    site.ok(&format!("{set} c --keep 3600"));
    let fetch = format!("schedule result --cluster c --name s --window {WINDOW} --output out.csv");
    eventually("it has expired", || !site.command(&fetch).output().unwrap().status.success());
    is_provisional_in(&site, "late")
}

#[test]
fn a_copy_is_provisional_until_the_confirmation_even_if_its_result_then_expires() {
    assert!(!stays_provisional(false));
}

/// It cannot tell that its rows are those of that revision.
#[test]
fn known_issue_a_restarted_follower_keeps_the_mark_of_a_revision_that_has_expired_since() {
    assert!(stays_provisional(true));
}
