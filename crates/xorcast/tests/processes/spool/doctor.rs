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
