//! The audit trail, and a job's export.

use crate::harness::{Site, expect};
use crate::spool::Spools;

#[test]
fn an_export_reproduces_a_job_with_its_time_and_without_later_files() {
    let spools = Spools::new(&["n000", "n001"]);
    let site = &spools.site;
    spools.deliver("n000", &spools.file("1.csv", "\"a,\"\"é\"", 0..10));
    site.write("names.sql", "CREATE TABLE names (k VARCHAR, share DOUBLE) WITH (lookup = true)");
    site.write("names.csv", "k,share\nz,0.1\nnone,\n");
    site.ok("table create --cluster c --schema names.sql");
    site.ok("ingest --cluster c --node n001 --table names names.csv");
    site.write("now.sql", "SELECT t.*, share, now() AS asked FROM t, names");
    site.ok(&format!(
        "submit --cluster c --job-id j --sql now.sql --output out.csv --provisional --window {}",
        spools.time(0)
    ));
    spools.deliver("n001", &spools.file("1.csv", "late", 0..10));

    let command = site.ok("audit export --cluster c --job-id j --to export");
    let mut reference = site.command(command.strip_prefix("xorcast ").unwrap());
    assert!(reference.current_dir(site.path("export")).status().unwrap().success());
    assert_eq!((site.read("export/output.csv"), site.read("out.csv").lines().count()), (site.read("out.csv"), 21));
    let verdict = site.ok("audit verify --cluster c --job-id j");
    assert!(verdict.contains("matches") && !verdict.contains("rules"), "{verdict}");
    let input: serde_json::Value = serde_json::from_str(&site.read("export/input.json")).unwrap();
    assert!(site.ok("--version").contains(&format!("rules {})", input["time_zone_rules"].as_str().unwrap())));
    assert_eq!(input["release"], env!("CARGO_PKG_VERSION"));
    site.fails("audit export --cluster c --job-id j --to export", 2, "not empty");
    let log = site.ok("audit log --cluster c");
    for deed in ["exported the input of job \"j\"", "submitted job \"j\"", "set schedule \"s\"", "created table \"t\""]
    {
        assert!(log.contains(&format!("admin        {deed}")), "{log}");
    }
    site.fails("schedule set --cluster c --name x --sql job.sql --key feeder --count n", 2, "no column \"feeder\"");
    site.fails("schedule result --cluster c --name x --output x", 2, "no schedule");
}

#[test]
fn the_export_of_a_job_without_tables_can_be_run() {
    let site = Site::with_small_table();
    site.write("one.sql", "SELECT 1 AS one");
    site.ok("submit --cluster c --window 2027-01-05T10:15Z --job-id one --sql one.sql --output out.csv");
    let printed = site.ok("audit export --cluster c --job-id one --to export");
    let mut command = site.command(printed.trim_start_matches("xorcast"));
    expect(command.current_dir(site.path("export")).spawn().unwrap(), 0);
    assert_eq!(site.read("export/output.csv"), site.read("out.csv"));
}
