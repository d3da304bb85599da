//! Two boxes have equal files, and the first is revoked.

use super::Grid;
use crate::harness::WINDOW;
use crate::spool::File;

#[test]
fn their_window_is_final_with_both_if_they_are_kept_before_the_revocation_or_after() {
    for is_kept_before in [false, true] {
        let mut grid = Grid::start_empty(5);
        let site = &grid.site;
        site.write("t.sql", "CREATE TABLE t (ts TIMESTAMP, v BIGINT)");
        site.write("a.csv", &format!("ts,v\n{WINDOW},1\n"));
        site.write("receipt", &File::new("a.csv", site.read("a.csv")).receipt_line());
        site.write("sum.sql", "SELECT sum(v) AS v FROM t");
        site.ok("table create --cluster c --schema t.sql");
        let target = format!("--cluster c --table t --window {WINDOW}");
        for node in ["b5", "b4"] {
            site.ok(&format!("ingest {target} --node {node} --receipt receipt a.csv"));
        }
        site.ok(&format!("schedule set --cluster c --name s --sql sum.sql --from {WINDOW}"));
        site.fails(&format!("table dismiss {target}"), 2, "--keep-rows");
        let keep_both = |Grid { site, .. }: &Grid| {
            site.ok(&format!("table dismiss {target} --keep-rows"));
            site.ok(&format!("schedule result --cluster c --name s --window {WINDOW} --output out.csv --wait 60"));
            assert_eq!(site.read("out.csv"), "v\n2\n");
        };
        if is_kept_before {
            keep_both(&grid);
        }
        grid.stop(5);
        grid.site.ok("cluster revoke --cluster c b5");
        grid.site.ok("table stop-feeding --cluster c --table t --node n004");
        keep_both(&grid);
    }
}
