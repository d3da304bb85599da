//! What release 0.7.0 stored must open whole, before and after the upgrade is finalized. See `../fixtures/README.md`.

use std::fs;

use crate::harness::{Site, entries, eventually};
use crate::stored_formats::{assert_jobs_are_as_stored, start_stored_cluster, unpack};

const STORED: &str = "cluster-0.7.0";

fn totals_job(site: &Site, table: &str, window: &str) -> String {
    site.write("totals.sql", &format!("SELECT count(*) AS n, sum(kw) AS kw FROM {table}"));
    let job = format!("--job-id totals-{} --new-id --window 2027-01-09T{window}Z", rand::random::<u32>());
    format!("submit --cluster c {job} --sql totals.sql --output out.csv")
}

fn assert_windows_are_final(site: &Site) {
    for (table, window, totals) in [
        ("r", "15:00", "20,2000"),
        ("r", "18:00", "20,2240"),
        ("named", "15:30", "4,20"),
        ("h", "15:30", "0,"),
        ("h", "16:45", "0,"),
        ("h", "17:15", "3,27"),
        ("k", "15:15", "1,10"),
        ("s", "19:45", "45,225"),
    ] {
        site.ok(&totals_job(site, table, window));
        assert_eq!(site.read("out.csv"), format!("n,kw\n{totals}\n"), "{table} at {window}");
    }
}

fn finalize(site: &Site) {
    let mut finalize = site.command("cluster upgrade --cluster c --finalize");
    eventually("all boxes have said their release", || finalize.output().unwrap().status.success());
}

#[test]
fn what_was_settled_stays_so_under_both_cluster_versions() {
    let site = start_stored_cluster(STORED);
    let version = || site.ok_json("cluster upgrade --cluster c --json")["cluster_version"].take();
    assert_jobs_are_as_stored(&site, &[]);
    assert_windows_are_final(&site);
    assert_eq!(version(), 2);

    finalize(&site);
    site.ok("cluster down --cluster c");
    site.ok("cluster up --cluster c");
    assert_jobs_are_as_stored(&site, &[]);
    assert_windows_are_final(&site);
    assert_eq!(version(), 4);
    site.fails("schedule result --cluster c --name history --window 2027-01-09T17:30Z --output out.csv", 4, "");
}

#[test]
fn held_rows_are_kept_and_stored_schedules_go_on() {
    let site = start_stored_cluster(STORED);
    finalize(&site);
    eventually("the held rows are listed", || {
        site.ok(&format!("{} --provisional", totals_job(&site, "s", "20:00")));
        site.read("out.csv") == "n,kw\n39,195\n"
    });

    for node in ["n000", "n001"] {
        let rows = format!("ts,src,id,kw\n2027-01-09T18:16:00Z,{node},1,7\n");
        site.write("next.csv", &rows);
        let sha256 = hex::encode(ring::digest::digest(&ring::digest::SHA256, rows.as_bytes()));
        site.write("receipt", &format!("{sha256}  next.csv\n"));
        for (from, to) in [("next.csv", "next.csv"), ("receipt", "2027-01-09T18:15Z.receipt")] {
            fs::rename(site.path(from), site.path(&format!("c/spool/{node}/r/{to}"))).unwrap();
        }
    }
    // Unpacking has made the spools' folders anew, so their first receipts need an operator.
    let spools = ["n000", "n001"].map(|node| site.path(&format!("c/spool/{node}/r")));
    let has_no_file = |it: &std::path::PathBuf| entries(it).iter().all(|it| it.is_dir());
    eventually("the files are taken", || {
        spools.iter().all(|it| has_no_file(it) && entries(&it.join(".taking")).is_empty())
    });
    site.ok("table declare-lost --cluster c --table r --all-nodes --window 2027-01-09T18:15Z");
    for (name, rows) in [
        ("load", "src,n,kw\nn000,1,7\nn001,1,7\n"),
        ("regions", "region,kw\nnorth,7\nsouth,7\n"),
        ("steps", "ts,src,id,step\n2027-01-09T18:16:00Z,n000,1,\n2027-01-09T18:16:00Z,n001,1,\n"),
    ] {
        let window = "--window 2027-01-09T18:15Z --wait 60";
        site.ok(&format!("schedule result --cluster c --name {name} {window} --output out.csv"));
        assert_eq!(site.read("out.csv"), rows);
    }
}

#[test]
fn its_backup_is_restored_into_a_new_grid() {
    let site = unpack(STORED);
    fs::remove_dir_all(site.path("c/data")).unwrap();
    fs::remove_file(site.path("c/founded")).unwrap();
    let mut config: toml::Table = site.read("c/grid.toml").parse().unwrap();
    config.insert("log_identity".into(), "0123456789abcdef".into());
    site.write("c/grid.toml", &config.to_string());
    site.ok("cluster up --cluster c");
    site.ok("restore --cluster c --from backup");
    site.ok("confirm --cluster c --all");
    assert_jobs_are_as_stored(&site, &["output_copies"]);
    assert_windows_are_final(&site);
}

#[test]
fn ignored_columns_can_be_set_beforehand_and_every_box_has_finalized_when_the_command_ends() {
    let site = start_stored_cluster(STORED);
    site.write(
        "v.sql",
        "CREATE TABLE v (ts TIMESTAMP, id BIGINT, rev BIGINT, kw BIGINT, kvar BIGINT, PRIMARY KEY (id, ts))
         WITH (version_column = 'rev', optional = 'kvar', ignored_columns = 'signal')",
    );
    site.ok("table create --cluster c --schema v.sql");
    finalize(&site);
    let ingest = |node: &str, name: &str| {
        site.write(&format!("{name}.csv"), &format!("ts,id,rev,kw,{name}\n2027-01-09T18:16:00Z,1,1,7,3\n"));
        format!("ingest --cluster c --node {node} --table v --window 2027-01-09T18:15Z {name}.csv")
    };
    ["n002", "n001", "n000"].iter().for_each(|node| site.fails(&ingest(node, "kvra"), 2, "ignored_columns = 'kvra'"));
    site.ok(&ingest("n000", "signal"));
}
