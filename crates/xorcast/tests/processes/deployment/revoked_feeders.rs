//! A box that a table waits for is revoked.

use super::Grid;
use crate::harness::eventually;
use crate::spool::File;

#[test]
fn doctor_advises_stop_feeding_for_it_and_not_declare_lost() {
    let mut grid = Grid::start(5);
    let site = &grid.site;
    site.write("b.csv", "k,v\nz,9\n");
    site.write("receipt", &File::new("b.csv", site.read("b.csv")).receipt_line());
    site.ok("ingest --cluster c --node b5 --table t --window 2026-03-01T00:00Z --receipt receipt b.csv");
    grid.stop(5);
    grid.site.ok("cluster revoke --cluster c b5");
    eventually("doctor names it by its number", || {
        let report = grid.site.doctor();
        let line = report.lines().find(|it| it.contains("n004") && it.contains("no receipt"));
        line.inspect(|it| assert!(it.contains("stop-feeding") && !it.contains("declare-lost"), "{it}")).is_some()
    });
}
