//! `table alter` and `table drop`.

use std::fs;
use std::path::Path;

use chrono::Utc;
use xorcast_model::Window;

use crate::harness::{SUBMIT, Site, TASK, WINDOW, eventually, expect};

const ALL: &str = "--from 2020-01-01T00:00Z --provisional";

fn alter(site: &Site, statement: &str, code: i32) -> String {
    let output = expect(site.command("table alter --cluster c --sql").arg(statement).spawn().unwrap(), code);
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

/// Returns once the box has taken the file.
fn spool(site: &Site, node: usize, name: &str, text: &str) {
    let folder = Path::new(site.node(node)["spool_dir"].as_str().unwrap()).join("r");
    fs::create_dir_all(&folder).unwrap();
    fs::write(folder.join(".draft"), text).unwrap();
    fs::rename(folder.join(".draft"), folder.join(name)).unwrap();
    let meter = text.lines().nth(1).unwrap().split(',').next().unwrap();
    eventually("its row is there", || site.sql(ALL, "SELECT * FROM r").contains(&format!("\n{meter},")));
}

#[test]
fn old_and_new_collectors_feed_a_table_side_by_side() {
    let (site, now) = (Site::with_timed_table(""), Utc::now());
    let (window, now) =
        (Window::containing(now.timestamp(), 900), now.to_rfc3339_opts(chrono::SecondsFormat::Secs, true));
    spool(&site, 1, "a.csv", &format!("meter,ts,v\na,{now},1\n"));
    site.write("all.sql", "SELECT * FROM r");
    site.ok(&format!("submit --cluster c --window {window} --provisional --job-id old --sql all.sql --output old.csv"));

    site.ok("schedule set --cluster c --name s --sql all.sql");
    let statement = "ALTER TABLE r ADD COLUMN note VARCHAR, ADD COLUMN seen TIMESTAMP";
    assert!(alter(&site, statement, 4).contains("schedule \"s\" would give other results"));
    site.write("sum.sql", "SELECT sum(v) FROM r");
    site.ok("schedule set --cluster c --name s --sql sum.sql");
    assert_eq!(alter(&site, statement, 0), alter(&site, statement, 0));
    site.ok("table create --cluster c --schema r.sql");
    for (statement, reason) in [
        ("ALTER TABLE r ADD COLUMN note BIGINT", "another type"),
        ("ALTER TABLE r ADD COLUMN x BIGINT NOT NULL", "cannot be NOT NULL"),
        ("ALTER TABLE r ADD COLUMN x BIGINT DEFAULT 1", "DEFAULT"),
        ("ALTER TABLE r DROP COLUMN v", "nothing else"),
        ("ALTER TABLE nothing ADD COLUMN x BIGINT", "no table"),
    ] {
        assert!(alter(&site, statement, 2).contains(reason), "{statement}");
    }

    spool(&site, 1, "b.csv", &format!("meter,ts,note,v,seen\nb,{now},new,2,2020-01-01 00:00\n"));
    spool(&site, 2, "c.csv", &format!("meter,ts,v\nc,{now},3\n"));
    let rows = "meter,v,note,seen\na,1,,\nb,2,new,2020-01-01T00:00:00Z\nc,3,,\n";
    assert_eq!(site.sql("--provisional", &format!("SELECT * EXCLUDE (ts) FROM r WHERE ts = '{now}'")), rows);
    assert_eq!(site.sql(ALL, "SELECT count(note) AS notes FROM r"), "notes\n1\n");
    site.ok("audit verify --cluster c --job-id old");

    site.fails("table drop --cluster c --table r", 4, "schedule \"s\" reads");
    site.ok("schedule remove --cluster c --name s");
    let mut reader = site.command(&format!(
        "submit --cluster c --window {window} --provisional --job-id long --sql long.sql --output x"
    ));
    site.write("long.sql", "SELECT sum(value % v) FROM r, range(1000000000000)");
    let reader = reader.spawn().unwrap();
    eventually("it runs", || site.ok("job list --cluster c").contains("long"));
    site.fails("table drop --cluster c --table r", 4, "is reading");
    site.ok("job cancel --cluster c --job-id long");
    expect(reader, 4);
    eventually("no job reads it", || {
        site.command("table drop --cluster c --table R").output().unwrap().status.success()
    });
    site.fails("table drop --cluster c --table r", 2, "no table");
    site.ok("job fetch --cluster c --job-id old --provisional --output again.csv");
    assert_eq!(site.read("again.csv"), site.read("old.csv"));
    let trail = site.ok("audit log --cluster c");
    assert_eq!((trail.matches("altered table").count(), trail.matches("dropped table").count()), (1, 1), "{trail}");

    site.write("r.sql", "CREATE TABLE r (name VARCHAR, at TIMESTAMP)");
    site.ok("table create --cluster c --schema r.sql");
    spool(&site, 1, "d.csv", &format!("name,at\nd,{now}\n"));
    assert_eq!(site.sql(ALL, "SELECT name FROM r"), "name\nd\n");
}

#[test]
fn stored_runs_give_the_reference_answer_under_added_columns() {
    let site = Site::with_readings(1, 5, 200_000);
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 5");
    site.ingest_readings();
    let definition = alter(&site, "ALTER TABLE readings ADD x VARCHAR, ADD y DECIMAL(30, 2), ADD z DOUBLE", 0);
    site.ok(&format!("{SUBMIT} --job-id main --sql job.sql --output out.csv"));
    site.assert_expected("out.csv");
    site.write("schema.sql", &definition);
    for sql in [
        "SELECT x, count(*), count(y), sum(z) FROM readings GROUP BY x",
        "SELECT * FROM readings WHERE x IS NULL ORDER BY ts, meter_id",
        "SELECT meter_id, y, lag(z) OVER (PARTITION BY meter_id, x ORDER BY ts) FROM readings",
    ] {
        site.write("job.sql", sql);
        site.ok(&format!("reference {TASK} --output expected.csv"));
        site.write("out.csv", &site.sql(&format!("--window {WINDOW}"), sql));
        site.assert_expected("out.csv");
    }
}
