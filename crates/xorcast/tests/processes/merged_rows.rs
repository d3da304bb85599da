//! Rows of one key and version are merged, and conflicts are told of, also where nothing is committed.

use chrono::Utc;
use xorcast_model::Window;

use crate::harness::{Site, eventually};

const SCHEMA: &str = "CREATE TABLE r (ts TIMESTAMP, meter VARCHAR, kw BIGINT, volts BIGINT, PRIMARY KEY (meter, ts))";

fn site_with(rows: &[&str]) -> (Site, Window) {
    let (site, window) = (Site::new(), Window::containing(Utc::now().timestamp() - 900, 900));
    let time = window.to_string().replace('Z', ":00Z");
    site.write("r.csv", &rows.iter().fold("ts,meter,kw,volts\n".to_owned(), |all, row| format!("{all}{time},{row}\n")));
    site.write("r.sql", SCHEMA);
    site.write("job.sql", "SELECT meter, kw, volts FROM r ORDER BY 1");
    (site, window)
}

#[test]
fn the_reference_run_refuses_conflicts_unless_they_are_accepted() {
    let (site, _) = site_with(&["a,1,", "a,,230", "b,2,", "b,3,231"]);
    let run = "reference --input r.csv --schema r.sql --sql job.sql --output o.csv";
    let refusal = site.command(run).output().unwrap();
    assert!(!refusal.status.success() && !site.path("o.csv").exists());
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("1 conflicting rows"), "{refusal:?}");
    site.ok(&format!("{run} --provisional"));
    assert_eq!(site.read("o.csv"), "meter,kw,volts\na,1,230\nb,3,231\n");
    site.write("r.sql", &format!("{SCHEMA} WITH (conflicts = 'greatest')"));
    site.ok(run);
    assert_eq!(site.read("o.csv"), "meter,kw,volts\na,1,230\nb,3,231\n");
}

#[test]
fn live_figures_are_merged_and_say_how_many_rows_conflict() {
    let (site, window) = site_with(&["a,1,", "a,,230", "b,2,", "b,3,231"]);
    site.ok("cluster up --cluster c --nodes-per-segment 3 --threads 1");
    site.ok("table create --cluster c --schema r.sql");
    site.ok("schedule set --cluster c --name s --sql job.sql");
    site.ok(&format!("ingest --cluster c --node n000 --table r --window {window} r.csv"));
    eventually("live figures tell of the conflict", || {
        let said = site.command("schedule live --cluster c --name s --output o.csv").output().unwrap().stdout;
        String::from_utf8_lossy(&said).contains("It met 1 conflicting rows")
    });
    assert_eq!(site.read("o.csv"), "meter,kw,volts\na,1,230\nb,3,231\n");
}
