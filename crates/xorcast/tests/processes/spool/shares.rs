//! What `schedule result` says of missing shares.

use super::Spools;

#[test]
fn a_key_that_lacks_a_little_is_named() {
    let spools = Spools::new(&["n000"]);
    for (window, rows) in [(0, 2_000), (1, 1_999)] {
        spools.deliver_whole("n000", window, &spools.file("f.csv", "a", std::iter::repeat_n(window * 10, rows)));
        spools.ends_final(window, &format!("a,{rows},{rows}\n"));
    }
    let said = spools.run("schedule result --name s --output out.csv");
    assert!(said.contains("under 0.1% of all rows") && said.contains(r#"under 0.1% of k "a""#), "{said}");
}

#[test]
fn rows_that_the_query_counts_once_do_not_raise_the_usual() {
    let spools = Spools::new(&["n000"]);
    spools.site.write("job.sql", "SELECT k, count(DISTINCT ts) AS n, max(v) AS v FROM t GROUP BY k");
    spools.run("schedule set --name s --sql job.sql");
    spools.deliver_whole("n000", 0, &spools.file("f.csv", "a", (0..10).chain(0..10)));
    spools.ends_final(0, "a,10,1\n");
    spools.deliver_whole("n000", 1, &spools.file("f.csv", "a", 10..20));
    let report = spools.ends_final(1, "a,10,1\n");
    assert_eq!((&report["missing_share"], &report["key_column"]), (&0.0.into(), &"k".into()));
}
