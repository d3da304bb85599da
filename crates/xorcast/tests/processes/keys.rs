//! A table with a `PRIMARY KEY`, on a running cluster.

use chrono::{DateTime, Utc};
use xorcast_model::Window;

use crate::harness::{Site, eventually};
use crate::spool::File;

const WINDOW_S: i64 = 15;
const NODES: [&str; 3] = ["n000", "n001", "n005"];

#[test]
fn a_row_counts_once_in_rounds_revisions_and_audits() {
    let site = Site::new();
    let columns = "ts TIMESTAMP, feeder VARCHAR, meter VARCHAR, kw BIGINT, rev INTEGER";
    site.write("r.sql", &format!("CREATE TABLE r ({columns}) WITH (window_seconds = {WINDOW_S})"));
    site.write("job.sql", "SELECT feeder, count(*) AS n, sum(kw) AS kw FROM r GROUP BY 1 ORDER BY 1");
    site.ok("cluster up --cluster c --segments 2 --nodes-per-segment 4 --threads 1");
    site.ok("table create --cluster c --schema r.sql");
    let key = "ALTER TABLE r ADD PRIMARY KEY (feeder, meter, ts), SET (version_column = 'rev')";
    assert!(site.command("table alter --cluster c --sql").arg(key).output().unwrap().status.success());
    site.ok("schedule set --cluster c --name s --sql job.sql");

    let window = Window::containing(Utc::now().timestamp() + WINDOW_S, WINDOW_S as u32);
    eventually("the window opens", || Utc::now().timestamp() >= window.start_unix_s);
    let time = DateTime::from_timestamp(window.start_unix_s, 0).unwrap().format("%FT%TZ");
    let file = |name: &str, rows: &[&str]| {
        File::new(
            name,
            rows.iter().fold("ts,feeder,meter,kw,rev\n".to_owned(), |all, row| format!("{all}{time},{row}\n")),
        )
    };
    let push = |node: &str, option: &str, file: &File| {
        std::fs::write(site.path(&file.name), &file.bytes).unwrap();
        site.ok(&format!("ingest --cluster c --node {node} --table r --window {window} {option} {}", file.name));
    };
    let vouch = |node: &str, files: &[&File]| {
        let lines = String::from_iter(files.iter().map(|file| file.receipt_line()));
        push(node, "--receipt", &File::new(&format!("{window}.receipt"), lines));
    };
    let expect = |rows: &str, conflicting_rows: Option<u64>| {
        let ask = format!("schedule result --cluster c --name s --window {window} --output out.csv --report out.json");
        let ask = ask + conflicting_rows.map_or("", |_| " --provisional");
        eventually(&format!("the result is {rows:?}"), || {
            site.command(&ask).output().unwrap().status.success()
                && site.read("out.csv") == format!("feeder,n,kw\n{rows}")
        });
        let report = site.json("out.json");
        assert_eq!(report["counts"]["conflicting_rows"].as_u64(), conflicting_rows, "{report}");
        assert_eq!(report["provisional"], conflicting_rows.is_some());
        site.ok(&format!("audit verify --cluster c --job-id {}", report["job_id"].as_str().unwrap()));
    };

    // An equal file through another box, and a retry that was cut differently and has another value.
    let (first, retry) = (file("a.csv", &["F1,a,1,0", "F1,b,20,0"]), file("b.csv", &["F1,b,30,0", "F2,c,400,0"]));
    let sent = || NODES.into_iter().zip([&first, &first, &retry]);
    sent().for_each(|(node, file)| push(node, "", file));
    eventually("the window closes", || Utc::now().timestamp() > window.start_unix_s + WINDOW_S);
    sent().for_each(|(node, file)| vouch(node, &[file]));
    expect("F1,2,31\nF2,1,400\n", Some(1));

    let correction = file("c.csv", &["F1,b,5,1"]);
    push(NODES[0], "", &correction);
    vouch(NODES[0], &[&first, &correction]);
    expect("F1,2,6\nF2,1,400\n", None);
}

#[test]
fn conflicting_rows_of_two_tables_add_up_and_outlast_a_querys_own_choice_of_rows() {
    let (site, window) = (Site::new(), Window::containing(Utc::now().timestamp() - 900, 900));
    let time = DateTime::from_timestamp(window.start_unix_s, 0).unwrap().format("%FT%TZ");
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 3 --threads 1");
    for (table, conflicts) in [("north", 7), ("south", 5)] {
        let rows = (0..20).map(|meter| (meter, 5)).chain((0..conflicts).map(|meter| (meter, 4)));
        let rows = String::from_iter(rows.map(|(meter, kw)| format!("{time},m{meter},{kw}\n")));
        site.write(
            "t.sql",
            &format!("CREATE TABLE {table} (ts TIMESTAMP, meter VARCHAR, kw INTEGER, PRIMARY KEY (meter, ts))"),
        );
        site.write("a.csv", &format!("ts,meter,kw\n{rows}"));
        site.ok("table create --cluster c --schema t.sql");
        site.ok(&format!("ingest --cluster c --node n000 --table {table} --window {window} a.csv"));
    }
    let both = "SELECT sum(kw) FROM (SELECT * FROM north UNION ALL SELECT * FROM south)";
    let first = "SELECT meter, sum(kw) FROM (SELECT *, row_number() OVER (PARTITION BY meter, ts ORDER BY kw) AS place \
                 FROM north) WHERE place = 1 GROUP BY 1";
    let apart = "SELECT (SELECT sum(kw) FROM north WHERE meter < 'm2'), (SELECT max(kw) FROM north WHERE meter > 'm3')";
    let overlapping = apart.replace("'m2'", "'m5'");
    let joined = "SELECT sum(a.kw + b.kw) FROM north a JOIN south b USING (meter, ts)";
    let cases = [(both, 12), (first, 7), (joined, 12), (apart, 5), (&overlapping, 7)];
    for (id, (sql, conflicts)) in cases.into_iter().enumerate() {
        site.write("q.sql", sql);
        site.ok(&format!(
            "submit --cluster c --job-id j{id} --window {window} --sql q.sql --output o.csv --report o.json --provisional"
        ));
        assert_eq!(site.json("o.json")["counts"]["conflicting_rows"], conflicts, "{sql}");
    }
}

#[test]
fn a_query_that_is_too_large_for_one_box_is_provisional_if_it_meets_conflicts() {
    let (site, window) = (Site::new(), Window::containing(Utc::now().timestamp() - 900, 900));
    let time = DateTime::from_timestamp(window.start_unix_s, 0).unwrap().format("%FT%TZ");
    let rows = (0..260_000).map(|meter| (meter, 1)).chain([(7, 2)]).map(|(meter, kw)| format!("{time},{meter},{kw}\n"));
    site.write("a.csv", &format!("ts,meter,kw\n{}", String::from_iter(rows)));
    site.write("t.sql", "CREATE TABLE r (ts TIMESTAMP, meter INTEGER, kw INTEGER, PRIMARY KEY (meter, ts))");
    site.ok("cluster up --cluster c --segments 1 --nodes-per-segment 3 --threads 1");
    site.ok("table create --cluster c --schema t.sql");
    site.ok(&format!("ingest --cluster c --node n000 --table r --window {window} a.csv"));
    let end = Window { start_unix_s: window.start_unix_s + 900 };
    let sql = format!("SELECT sum(kw) AS kw FROM r WHERE ts = '{time}'");
    assert_eq!(site.sql_says("", &sql, 4, "1 conflicting rows"), "");
    assert_eq!(site.sql_says("--provisional", &sql, 0, "1 conflicting rows"), "kw\n260001\n");
    site.fails(&format!("export --cluster c --table r --from {window} --to {end} --output lake"), 4, "conflicting");
}
