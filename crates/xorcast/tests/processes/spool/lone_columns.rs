//! In a CSV result of one column, NULL and empty text have the same bytes. The SQL that wrote it tells which is meant.

use super::Spools;
use crate::harness::{eventually, expect};

#[test]
fn an_empty_cell_that_is_alone_in_its_row_is_read_as_its_own_sql_meant_it() {
    let spools = Spools::new(&["n000"]);
    let set = |window, value: &str| {
        spools.site.write("lone.sql", &format!("SELECT {value} AS flag FROM t WHERE k <> ''"));
        spools.run(&format!("schedule set --name lone --sql lone.sql --from {}", spools.window(0)));
        spools.deliver_whole("n000", window, &spools.file("a.csv", "a", [window * 10]));
        let result =
            format!("schedule result --cluster c --name lone --output out.csv --window {}", spools.window(window));
        eventually("the result is final", || spools.site.command(&result).output().unwrap().status.success());
        assert_eq!(spools.site.read("out.csv"), "flag\n\"\"\n");
    };
    set(0, "upper(max(k) FILTER (WHERE round(v) > 5))");
    set(1, "CASE WHEN max(v) > 5 THEN 'high' ELSE '' END");
    set(2, "CASE WHEN max(v) < 5 THEN '' END");
    let read = |window, code| {
        let mut sql = spools.site.command(&format!("sql --cluster c --window {}", spools.window(window)));
        let output = expect(sql.arg("SELECT flag IS NULL AS is_null FROM results.lone").spawn().unwrap(), code);
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    assert_eq!([read(0, 0), read(1, 0)], ["is_null\nTrue\n", "is_null\nFalse\n"]);
    assert!(read(2, 4).contains("empty text or NULL"));
}
