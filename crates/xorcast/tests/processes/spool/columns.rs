//! Files with a column that their table does not have yet.

use super::{File, Spools};
use crate::harness::{eventually, expect};

fn with_factor(spools: &Spools, key: &str, seconds: &[i64]) -> File {
    let rows = String::from_iter(seconds.iter().map(|&second| format!("{},{key},1,9\n", spools.time(second))));
    File::new(&format!("{key}.csv"), format!("ts,k,v,pf\n{rows}"))
}

#[test]
fn the_sender_is_told_and_the_same_file_brings_the_column_once_it_is_added() {
    let spools = Spools::new(&["n000"]);
    let (spooled, pushed) = (with_factor(&spools, "a", &[0, 1, 10]), with_factor(&spools, "b", &[2]));
    let send = || {
        spools.deliver("n000", &spooled);
        let said = expect(spools.site.spawn(&spools.ingest("n001", 0, &[&pushed], Some(&[&pushed]))), 0).stderr;
        String::from_utf8(said).unwrap()
    };
    assert!(send().contains("the table has no column \"pf\""));
    eventually("doctor names the column", || spools.site.doctor().contains("the table has no column \"pf\""));
    [0, 1].into_iter().for_each(|window| spools.vouch("n000", window, &[&spooled]));
    spools.ends_final(0, "a,2,2\nb,1,1\n");

    let mut alter = spools.site.command("table alter --cluster c --sql");
    expect(alter.arg("ALTER TABLE t ADD COLUMN pf INTEGER").spawn().unwrap(), 0);
    let query = |more: &str| {
        let mut sql = spools.site.command(&format!("sql --cluster c --provisional {more}"));
        let output = expect(sql.arg("SELECT count(*) AS n, sum(pf) AS pf FROM t").spawn().unwrap(), 0);
        String::from_utf8(output.stdout).unwrap()
    };
    let both_windows = format!("--from {} --to {}", spools.window(0), spools.window(2));
    assert_eq!(query(&both_windows), "n,pf\n4,\n");
    for _ in 0..2 {
        assert_eq!(send(), "");
        assert_eq!(query(&both_windows), "n,pf\n4,36\n");
    }
    assert!(!spools.site.doctor().contains("\"pf\""));
}

#[test]
fn a_spooled_file_of_several_windows_brings_the_column_by_ingest_too() {
    let spools = Spools::new(&["n000"]);
    let file = with_factor(&spools, "a", &[0, 1, 10]);
    spools.deliver("n000", &file);
    let mut alter = spools.site.command("table alter --cluster c --sql");
    expect(alter.arg("ALTER TABLE t ADD COLUMN pf INTEGER").spawn().unwrap(), 0);
    spools.push("n000", 0, &[&file], None);
    for (window, rows) in [(0, "n,pf\n2,18\n"), (1, "n,pf\n1,9\n")] {
        let mut sql = spools.site.command(&format!("sql --cluster c --provisional --window {}", spools.window(window)));
        let output = expect(sql.arg("SELECT count(*) AS n, sum(pf) AS pf FROM t").spawn().unwrap(), 0);
        assert_eq!(String::from_utf8(output.stdout).unwrap(), rows);
    }
}

#[test]
fn a_box_that_missed_an_alter_asks_before_it_refuses_a_file() {
    let spools = Spools::new(&["n002"]);
    spools.fault("cut n002");
    crate::harness::eventually("it is missed", || spools.run("status").contains("2 of 3 boxes up"));
    let mut alter = spools.site.command("table alter --cluster c --sql");
    assert!(alter.arg("ALTER TABLE t SET (delimiter = '|', null = 'none')").status().unwrap().success());
    spools.fault("heal n002");
    spools.deliver_whole("n002", 0, &super::File::new("a.csv", format!("ts|k|v\n{}|a|none\n", spools.time(0))));
    assert!(!spools.folder("n002").join("refused").exists());
    spools.ends_final(0, "a,1,\n");
}
