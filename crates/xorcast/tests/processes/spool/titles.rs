//! A line that is skipped as a title may be a row, so its sender is told.

use super::{File, Spools};
use crate::harness::{eventually, expect};

const TOLD: &str = "line 1, \",spare,\", stands above the header";

#[test]
fn every_way_in_tells_of_a_title_that_is_as_wide_as_a_row() {
    let spools = Spools::new(&["n000"]);
    let titled = |name, title: &str| File::new(name, [title.as_bytes(), &spools.file(name, "a", 0..5).bytes].concat());
    let said = |command: &str| String::from_utf8(expect(spools.site.spawn(command), 0).stderr).unwrap();
    assert!(said(&spools.ingest("n001", 0, &[&titled("first.csv", "")], None)).contains("now owes a receipt"));
    assert_eq!(said(&spools.ingest("n001", 0, &[&titled("a.csv", "Load report\n,,\n")], None)), "");

    let doubtful = titled("b.csv", ",spare,\n");
    assert!(said(&spools.ingest("n001", 0, &[&doubtful], None)).contains(TOLD));
    for command in ["reference", "run --nodes-per-segment 3 --threads 1"] {
        assert!(said(&format!("{command} --input b.csv --schema t.sql --sql job.sql --output out.csv")).contains(TOLD));
        assert_eq!(spools.rows(), "a,5,5\n");
    }
    spools.deliver("n000", &doubtful);
    eventually("doctor tells of the line", || spools.site.doctor().contains(&format!("b.csv: {TOLD}")));
}
