//! A change of a lookup table that is reported after its windows have run.

use crate::harness::{Site, eventually};
use crate::spool::File;

const WINDOWS: [&str; 2] = ["2026-03-01T00:00Z", "2026-03-01T00:15Z"];

#[test]
fn ingest_names_the_results_that_keep_the_old_version_and_runs_them_again_from_a_time() {
    let site = Site::new();
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 3 --threads 1");
    for table in
        ["r (ts TIMESTAMP, meter VARCHAR, kw BIGINT)", "feeders (meter VARCHAR, feeder VARCHAR) WITH (lookup = true)"]
    {
        site.write("t.sql", &format!("CREATE TABLE {table}"));
        site.ok("table create --cluster c --schema t.sql");
    }
    let switch = "ingest --cluster c --node n000 --table feeders f.csv";
    site.write("f.csv", "meter,feeder\nm,north\n");
    site.ok(switch);
    for window in WINDOWS {
        let text = format!("ts,meter,kw\n{},m,5\n", window.replace('Z', ":00Z"));
        site.write("a.csv", &text);
        site.write("a.txt", &File::new("a.csv", text).receipt_line());
        site.ok(&format!("ingest --cluster c --node n000 --table r --window {window} --receipt a.txt a.csv"));
    }
    site.write("s.sql", "SELECT feeder, sum(kw) AS kw FROM r JOIN feeders USING (meter) GROUP BY 1");
    site.ok(&format!("schedule set --cluster c --name s --sql s.sql --from {}", WINDOWS[0]));
    let results = || {
        WINDOWS.map(|window| {
            site.ok(&format!("schedule result --cluster c --name s --window {window} --wait 60 --output out.csv"));
            site.read("out.csv")
        })
    };
    let [north, south] = ["feeder,kw\nnorth,5\n", "feeder,kw\nsouth,5\n"];
    assert_eq!(results(), [north, north]);

    site.write("f.csv", "meter,feeder\nm,south\n");
    let said = site.ok(switch);
    assert!(said.contains(&format!("2 windows, from {} to {}", WINDOWS[0], WINDOWS[1])), "{said}");
    assert!(said.contains("--effective-from"), "{said}");
    site.fails(&format!("{switch} --effective-from 2999-01-01T00:00Z"), 2, "cannot lie ahead");
    site.ok(&format!("{switch} --effective-from 2026-03-01T00:22:10Z"));
    eventually("the later window has run again", || results() == [north, south]);
}
