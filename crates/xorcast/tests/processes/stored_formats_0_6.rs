//! What release 0.6.0 stored must open whole, before and after the upgrade is finalized. See `../fixtures/README.md`.

use std::fs;

use bytes::Bytes;
use futures::SinkExt;

use crate::harness::{Site, entries, eventually};
use crate::stored_formats::{assert_jobs_are_as_stored, start_stored_cluster, unpack};

/// A job's final output over one window of 8 January.
fn totals(site: &Site, table: &str, window: &str) -> String {
    site.write("totals.sql", &format!("SELECT count(*) AS n, sum(kw) AS kw FROM {table}"));
    let job = format!("--job-id totals-{} --new-id --window 2027-01-08T{window}Z", rand::random::<u32>());
    site.ok(&format!("submit --cluster c {job} --sql totals.sql --output out.csv"));
    site.read("out.csv").replace("n,kw\n", "")
}

fn assert_is_whole(site: &Site, but_for: &[&str]) {
    assert_jobs_are_as_stored(site, but_for);
    assert_eq!(totals(site, "r", "04:00"), "20,2000\n");
    assert_eq!(totals(site, "r", "04:15"), "22,2222\n");
    assert_eq!(totals(site, "h", "04:15"), "9,63\n");
    assert_eq!(totals(site, "s", "08:15"), "45,225\n");
}

#[test]
fn sealed_files_volumes_and_held_rows_are_there_under_both_cluster_versions() {
    let site = start_stored_cluster("cluster-0.6.0");
    let held = "schedule result --cluster c --name streamed --window 2027-01-08T08:30Z --provisional --output held.csv";
    eventually("the held rows are in their window's result", || {
        site.ok(held);
        site.read("held.csv") == "src,n,kw\nm1,10,50\nm2,10,50\nm3,10,50\n"
    });
    // The held rows have changed these.
    let late = ["outdated", "later_rows", "later_sources"];
    let version = || site.ok_json("cluster upgrade --cluster c --json")["cluster_version"].take();
    assert_is_whole(&site, &late);
    assert_eq!(version(), 1);

    let mut finalize = site.command("cluster upgrade --cluster c --finalize");
    eventually("all boxes have said their release", || finalize.output().unwrap().status.success());
    site.ok("cluster down --cluster c");
    site.ok("cluster up --cluster c");
    assert_is_whole(&site, &late);
    assert_eq!(version(), 4);
}

#[test]
fn a_load_that_is_repeated_after_the_upgrade_counts_once() {
    let site = start_stored_cluster("cluster-0.6.0");
    let mut finalize = site.command("cluster upgrade --cluster c --finalize");
    for _ in 0..2 {
        site.ok("load --cluster c --table h files/h/history.csv");
        assert_eq!(totals(&site, "h", "04:15"), "9,63\n");
        eventually("the upgrade is finalized", || finalize.output().unwrap().status.success());
    }
}

/// Sends 200,000 rows under cluster version 1, and then again with the same request ID, in other pieces.
async fn totals_after_a_repeat(meanwhile: impl Fn(&Site)) -> String {
    let site = start_stored_cluster("cluster-0.6.0");
    site.write("w.sql", "CREATE TABLE w (ts TIMESTAMP, kw INTEGER)");
    site.ok("table create --cluster c --schema w.sql");
    let (token, address) = (site.read("c/admin.token"), site.node(0)["postgres"].take());
    let url = format!("postgresql://me:{}@{}", token.trim(), address.as_str().unwrap());
    let (client, connection) = tokio_postgres::connect(&url, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    client.batch_execute("SET xorcast.request_id = 'a'").await.unwrap();
    let rows = Bytes::from("2027-01-08 04:15:00,1\n".repeat(200_000));
    for piece in [8_192, 500_000] {
        let mut copy = Box::pin(client.copy_in("COPY w (ts, kw) FROM STDIN CSV").await.unwrap());
        for bytes in rows.chunks(piece) {
            copy.send(rows.slice_ref(bytes)).await.unwrap();
        }
        copy.as_mut().finish().await.unwrap();
        meanwhile(&site);
    }
    totals(&site, "w", "04:15")
}

#[tokio::test]
async fn a_request_of_cluster_version_1_counts_once_in_other_pieces() {
    let finalize = |site: &Site| {
        let mut finalize = site.command("cluster upgrade --cluster c --finalize");
        eventually("the upgrade is finalized", || finalize.output().unwrap().status.success());
    };
    assert_eq!(totals_after_a_repeat(finalize).await, "200000,200000\n");
}

#[tokio::test]
async fn a_request_in_other_pieces_counts_once_before_the_upgrade_is_finalized() {
    assert_eq!(totals_after_a_repeat(|_| ()).await, "200000,200000\n");
}

#[tokio::test]
async fn a_request_of_cluster_version_1_counts_once_after_an_alteration() {
    let alter = |site: &Site| {
        // The second time the column is there.
        site.command("table alter --cluster c --sql").arg("ALTER TABLE w ADD COLUMN pf DOUBLE").output().unwrap();
    };
    assert_eq!(totals_after_a_repeat(alter).await, "200000,200000\n");
}

#[test]
fn an_export_keeps_its_rows_that_were_written_off_before_the_upgrade_is_finalized() {
    let site = start_stored_cluster("cluster-0.6.0");
    site.write("w.sql", "CREATE TABLE w (ts TIMESTAMP, kw INTEGER)");
    site.write("w.csv", "ts,kw\n2027-01-08T04:15:00Z,1\n");
    site.ok("table create --cluster c --schema w.sql");
    site.ok("ingest --cluster c --node n000 --table w --window 2027-01-08T04:15Z w.csv");
    let export = "export --cluster c --table w --from 2027-01-08T04:15Z --to 2027-01-08T04:30Z --output lake";
    (0..2).for_each(|_| assert_eq!(site.ok(export), "wrote 1 files\n"));
    let exported = || fs::read(site.path("lake/2027-01-08T0415Z.parquet")).unwrap();
    let only_copy = exported();

    site.ok("cluster down --cluster c");
    entries(&site.path("c/data")).iter().for_each(|data| fs::remove_dir_all(data.join("packs")).unwrap());
    site.ok("cluster up --cluster c");
    let mut write_off = site.command("table write-off --cluster c --table w --segment 0");
    eventually("the file is written off", || write_off.output().unwrap().stdout.starts_with(b"w: wrote off 1 files"));
    site.fails(export, 2, "until the upgrade is finalized");
    let mut finalize = site.command("cluster upgrade --cluster c --finalize");
    eventually("the upgrade is finalized", || finalize.output().unwrap().status.success());
    site.fails(export, 2, "lacks rows that were written off");
    assert_eq!(exported(), only_copy);
}

#[test]
fn a_follower_goes_on_from_its_cursor() {
    let site = start_stored_cluster("cluster-0.6.0");
    let copies =
        || entries(&site.path("copy")).into_iter().filter(|it| it.extension().is_some_and(|it| it == "parquet"));
    copies().for_each(|it| fs::remove_file(it).unwrap());
    site.write("late.csv", "ts,src,id,kw\n2027-01-08T04:31:00Z,late,1,1\n");
    site.ok("load --cluster c --table r late.csv");
    eventually("the revision is copied", || {
        site.ok("schedule follow --cluster c --name load --to copy --once");
        copies().next().is_some()
    });
    assert_eq!(Vec::from_iter(copies()), [site.path("copy/2027-01-08T0430Z.parquet")]);
}

#[test]
fn a_backup_is_restored_into_a_new_grid() {
    let site = unpack("cluster-0.6.0");
    fs::remove_dir_all(site.path("c/data")).unwrap();
    fs::remove_file(site.path("c/founded")).unwrap();
    let mut config: toml::Table = site.read("c/grid.toml").parse().unwrap();
    config.insert("log_identity".into(), "0123456789abcdef".into());
    site.write("c/grid.toml", &config.to_string());
    site.ok("cluster up --cluster c");
    site.ok("restore --cluster c --from backup");
    site.ok("confirm --cluster c --all");
    assert_is_whole(&site, &["output_copies"]);
}

#[test]
fn options_that_an_older_box_cannot_read_wait_for_the_upgrade() {
    let site = start_stored_cluster("cluster-0.6.0");
    site.write("w.sql", "CREATE TABLE w (ts TIMESTAMP, kw INTEGER) WITH (sources = 'announced')");
    site.fails("table create --cluster c --schema w.sql", 4, "--finalize");
    let mut alter = site.command("table alter --cluster c --sql");
    alter.arg("ALTER TABLE s SET (lone_writes = 'accept')");
    assert!(String::from_utf8_lossy(&alter.output().unwrap().stderr).contains("--finalize"));
    let mut finalize = site.command("cluster upgrade --cluster c --finalize");
    eventually("the upgrade is finalized", || finalize.output().unwrap().status.success());
    assert!(alter.output().unwrap().status.success());
}

#[tokio::test]
async fn a_request_id_that_cannot_be_checked_is_refused() {
    let site = start_stored_cluster("cluster-0.6.0");
    site.write("w.sql", "CREATE TABLE w (ts TIMESTAMP, kw INTEGER)");
    site.ok("table create --cluster c --schema w.sql");
    let (token, address) = (site.read("c/admin.token"), site.node(0)["postgres"].take());
    let url = format!("postgresql://me:{}@{}", token.trim(), address.as_str().unwrap());
    let (client, connection) = tokio_postgres::connect(&url, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    let insert = "SET xorcast.request_id = 'a'; INSERT INTO w (ts, kw) VALUES ('2027-01-08 04:15:00', 1)";
    for alterations in 0..10 {
        let outcome = client.batch_execute(insert).await.map_err(|it| it.as_db_error().unwrap().to_string());
        assert!(outcome.map_or_else(|it| alterations == 9 && it.contains("cannot be checked"), |()| alterations < 9));
        let alter = format!("ALTER TABLE w ADD COLUMN c{alterations} INTEGER");
        assert!(site.command("table alter --cluster c --sql").arg(alter).output().unwrap().status.success());
    }
    assert_eq!(totals(&site, "w", "04:15"), "1,1\n");
}

#[tokio::test]
async fn a_tag_with_two_backslashes_counts_once_across_the_upgrade() {
    let site = start_stored_cluster("cluster-0.6.0");
    site.write("w.sql", "CREATE TABLE w (m VARCHAR, ts TIMESTAMP, kw INTEGER, PRIMARY KEY (m, ts))");
    site.ok("table create --cluster c --schema w.sql");
    let url = format!("{}/api/v2/write?precision=s", site.node(0)["api"].as_str().unwrap());
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let write = async |unix_s: i64| {
        let request = client.post(&url).bearer_auth(site.read("c/admin.token").trim());
        assert_eq!(request.body(format!(r"w,m=a\\b kw=1 {unix_s}")).send().await.unwrap().status(), 204);
    };
    let (old_unix_s, tomorrow_unix_s) = (1_799_381_700, 1_799_381_700 + 86_400);
    write(old_unix_s).await;
    let mut finalize = site.command("cluster upgrade --cluster c --finalize");
    eventually("the upgrade is finalized", || finalize.output().unwrap().status.success());
    for unix_s in [old_unix_s, tomorrow_unix_s, old_unix_s] {
        write(unix_s).await;
    }
    let meters = site
        .command("sql --cluster c --provisional")
        .arg("SELECT m FROM w WHERE ts BETWEEN '2027-01-08 04:00' AND '2027-01-09 05:00' ORDER BY ts")
        .output()
        .unwrap();
    assert_eq!(String::from_utf8_lossy(&meters.stdout), "m\na\\b\na\\\\b\n");
}
