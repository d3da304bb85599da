//! Files as users save them give the same bytes under `reference` and `run`.

use crate::harness::{Site, TASK, expect};

const COMMANDS: [&str; 2] = ["reference", "run --nodes-per-segment 3"];
const INT96: &[u8] = include_bytes!("../../../table/tests/files/int96.parquet");
const IDS: &[u8] = include_bytes!("../../../table/tests/files/ids.parquet");
const CHECKSUMS: &[u8] = include_bytes!("../../../table/tests/files/checksums.parquet");

/// `table` is what follows the name of table t.
fn site(table: &str, sql: &str, files: &[(&str, &[u8])]) -> Site {
    let site = Site::new();
    site.write("schema.sql", &format!("CREATE TABLE t {table}"));
    site.write("job.sql", sql);
    for (name, bytes) in files {
        let name = format!("input/{name}");
        site.write(&name, "");
        std::fs::write(site.path(&name), bytes).unwrap();
    }
    site
}

/// Returns what each command said on standard error.
#[track_caller]
fn assert_gives(site: &Site, output: &str) -> [String; 2] {
    COMMANDS.map(|command| {
        let said = expect(site.spawn(&format!("{command} {TASK} --output out.csv")), 0).stderr;
        assert_eq!(site.read("out.csv"), output, "{command}");
        String::from_utf8(said).unwrap()
    })
}

#[track_caller]
fn assert_refuses(site: &Site, words: &str) {
    COMMANDS.iter().for_each(|command| site.fails(&format!("{command} {TASK} --output out.csv"), 2, words));
}

#[test]
fn a_meter_and_a_null_marker_have_one_meaning_in_every_spelling() {
    let csv = b"uuid;code\n=\"00112233-4455-6677-8899-aabbccddeeff\";M007\n";
    let files: [(_, &[u8]); 2] = [("a.csv", csv), ("b.parquet", IDS)];
    let ids = site("(uuid VARCHAR)", "SELECT uuid, count(*) AS n FROM t WHERE uuid > '' GROUP BY 1", &files);
    assert_gives(&ids, "uuid,n\n00112233-4455-6677-8899-aabbccddeeff,2\n");

    let files: [(_, &[u8]); 2] = [("a.csv", b"kw\n2.500\n0.30000000000000004\n"), ("b.parquet", CHECKSUMS)];
    let loads = site("(kw DECIMAL(9, 3)) WITH (null = '2.50')", "SELECT count(kw) AS n, sum(kw) AS kw FROM t", &files);
    assert_gives(&loads, "n,kw\n3,5.300\n");
}

#[test]
fn int96_is_not_shifted_by_the_zone_of_the_csv_beside_it() {
    let files: [(_, &[u8]); 2] = [("a.csv", b"wide\n2026-07-01 12:00:00.0000014\n"), ("b.parquet", INT96)];
    let table = "(wide TIMESTAMP) WITH (time_zone = 'Europe/Paris', sub_microsecond = 'round')";
    let site = site(table, "SELECT wide, count(*) AS n FROM t WHERE wide IS NOT NULL GROUP BY 1 ORDER BY 1", &files);
    assert_gives(
        &site,
        "wide,n\n0001-01-01T00:00:00Z,1\n2026-07-01T10:00:00.000001Z,2\n9999-12-31T23:59:59.999999Z,1\n",
    );
}

#[test]
fn an_hour_ending_export_is_read_through_both_clock_changes() {
    let table = "(ts TIMESTAMP, kw INT) WITH (header = 'none', footer = 'End', timestamp_columns = ('day', 'hour'), \
        time_format = '%H', interval_end_seconds = 3600, time_zone = 'America/Chicago', repeated_hour = 'in_order', \
        skipped_hour = 'filler', trust_last_line = true)";
    let files: [(_, &[u8]); 2] = [
        ("spring.csv", b"2026-03-08,2,1\n2026-03-08,3,\n2026-03-08,4,2\n\nEnd of report\n"),
        ("autumn.csv", b"2026-11-01,2,3\n2026-11-01,2,4\n2026-11-01,24,"),
    ];
    let rows = "ts,kw\n2026-03-08T07:00:00Z,1\n2026-03-08T08:00:00Z,2\n2026-11-01T06:00:00Z,3\n2026-11-01T07:00:00Z,4\n\
        2026-11-02T05:00:00Z,\n";
    assert_gives(&site(table, "SELECT * FROM t ORDER BY ts", &files), rows);
}

#[test]
fn the_autumn_hours_passes_do_not_merge_from_separate_files() {
    let table = "(ts TIMESTAMP, kw INT) WITH (time_zone = 'Europe/Vienna', repeated_hour = 'earlier')";
    let files: [(_, &[u8]); 2] = [("a.csv", b"ts,kw\n2026-10-25 02:30,1\n"), ("b.csv", b"ts,kw\n2026-10-25 02:30,2\n")];
    assert_refuses(&site(table, "SELECT * FROM t", &files), "may be either pass");
    assert_gives(&site(table, "SELECT * FROM t", &files[..1]), "ts,kw\n2026-10-25T00:30:00Z,1\n");
}

#[test]
fn a_folder_is_read_as_spark_writes_it() {
    let files: [(_, &[u8]); 5] = [
        ("_SUCCESS", b""),
        ("_kept.csv", b"site,day,kw\nS,2027-01-01,1\n"),
        ("day=2027-01-05/site=A%2FB/part-0.parquet", CHECKSUMS),
        ("day=2027-01-05/site=A%2FB/_SUCCESS", b""),
        ("n001/day=2027-01-06/site=__HIVE_DEFAULT_PARTITION__/part-0.csv", b"kw\n2\n"),
    ];
    let sql = "SELECT day, site, sum(kw) AS kw FROM t GROUP BY 1, 2 ORDER BY 1";
    let site = site("(day DATE, site VARCHAR, kw DECIMAL(3, 1))", sql, &files);
    assert_gives(&site, "day,site,kw\n2027-01-01,S,1.0\n2027-01-05,A/B,7.5\n2027-01-06,,2.0\n");
    for command in COMMANDS {
        site.ok(&format!("{command} --input input/day=2027-01-05 --schema schema.sql --sql job.sql --output out.csv"));
        assert_eq!(site.read("out.csv"), "day,site,kw\n2027-01-05,A/B,7.5\n");
    }
    site.write("input/_temporary/part-1.csv", "kw\n1\n");
    assert_refuses(&site, "_temporary");
}

#[test]
fn files_with_the_same_bytes_both_count_and_are_named() {
    let (twin, other) = (b"kw\n1\n", b"kw\n5\n");
    let files: [(_, &[u8]); 4] = [("a (1).csv", twin), ("b.csv", other), ("n000/a.csv", twin), ("n000/b.csv", twin)];
    for said in assert_gives(&site("(kw INT)", "SELECT sum(kw) AS kw FROM t", &files), "kw\n8\n") {
        assert!(said.contains("warning: a (1).csv and n000/a.csv and n000/b.csv have the same bytes"), "{said}");
    }
}

#[test]
fn a_refusal_names_its_cause_in_plain_words() {
    let mut flipped = CHECKSUMS.to_vec();
    let at = flipped.windows(8).position(|bytes| bytes == 2.5f64.to_le_bytes()).unwrap();
    flipped[at] ^= 1;
    let table = "(kw DOUBLE)";
    assert_refuses(
        &site(table, "SELECT * FROM t", &[("a.parquet", &flipped)]),
        "a.parquet: it is damaged: a page fails",
    );
    assert_refuses(&site(table, "SELECT * FROM t", &[("a.csv", "kw\n—\n".as_bytes())]), "declare null = '—'");
}
