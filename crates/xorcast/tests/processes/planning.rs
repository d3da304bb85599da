//! SQL that cannot be planned is refused, and costs no box its life, memory or threads.

use crate::harness::{Site, WINDOW};

const ROWS: &str = "FROM r WHERE ts > '2027-01-05'";

impl Site {
    pub fn peak_mib(&self, index: usize) -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.node(index)["pid"])).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).expect("the box lives");
        peak.trim().trim_end_matches(" kB").parse::<u64>().unwrap() >> 10
    }
}

fn nested(depth: usize, inner: &str, wrap: impl Fn(String) -> String) -> String {
    (0..depth).fold(inner.to_owned(), |inner, _| wrap(inner))
}

/// An answer is as good as a refusal, should the planner learn to give one.
#[test]
fn sql_that_is_too_deep_too_large_or_too_slow_harms_no_box() {
    let site = Site::with_timed_table("");
    for expression in [
        format!("meter{}", " ILIKE 1".repeat(30_000)),
        nested(28, "v", |inner| format!("coalesce({inner}, 1)")),
        nested(16, "'xx'", |inner| format!("replace({inner}, 'x', 'xxxx')")),
        nested(40, "meter", |inner| format!("position({inner})")),
    ] {
        site.write("bad.sql", &format!("SELECT {expression} {ROWS}"));
        let output = site.command("explain --cluster c --sql bad.sql").output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 2)), "{}", String::from_utf8_lossy(&output.stderr));
        assert!((0..5).all(|index| site.peak_mib(index) < 400));
        assert_eq!(site.sql("", &format!("SELECT count(*) AS n {ROWS}")), "n\n0\n");
    }
    site.write("bad.sql", &format!("CREATE TABLE u (v BIGINT DEFAULT 1{})", " ILIKE 1".repeat(200_000)));
    site.fails("table create --cluster c --schema bad.sql", 2, "");
    assert!((0..5).all(|index| site.peak_mib(index) < 400));
}

fn site_with_memory(mib: usize) -> Site {
    let site = Site::new();
    site.write("t.sql", "CREATE TABLE t (k VARCHAR)");
    site.write("a.csv", "k\nx\n");
    site.ok(&format!("cluster up --cluster c --segments 1 --nodes-per-segment 3 --memory-mib {mib} --threads 4"));
    site.ok("table create --cluster c --schema t.sql");
    site.ok(&format!("ingest --cluster c --node n001 --table t --window {WINDOW} a.csv"));
    site
}

fn submit_as(id: &str) -> String {
    format!("submit --cluster c --window {WINDOW} --job-id {id} --sql job.sql --output {id}.csv")
}

/// The most that any box has had resident, after six jobs at once with a constant of this size.
fn peak_mib_after_plans(site: &Site, round: usize, constant_bytes: usize) -> u64 {
    site.write("job.sql", &format!("SELECT count(*) FROM t WHERE k <> repeat('x', {constant_bytes})"));
    std::thread::scope(|scope| {
        for command in (0..6).map(|number| submit_as(&format!("near{round}-{number}"))) {
            let mut command = site.command(&command);
            scope.spawn(move || assert!(command.output().unwrap().status.success()));
        }
    });
    (0..3).map(|index| site.peak_mib(index)).max().unwrap()
}

#[test]
fn no_plan_takes_a_box_past_its_memory() {
    let site = site_with_memory(256);
    // The planner works out these 32 MiB and copies them.
    let text = nested(12, "'xx'", |inner| format!("replace({inner}, 'x', 'xxxx')"));
    let sql = format!("SELECT count(*) FROM t WHERE k <> {text}");
    site.write("job.sql", &sql);
    site.fails(&submit_as("large"), 2, "a tenth of a box's memory");
    let query = site.command(&format!("sql --cluster c --window {WINDOW}")).arg(&sql).output().unwrap();
    assert!(String::from_utf8_lossy(&query.stderr).contains("a tenth of a box's memory"));

    let peak_mib = peak_mib_after_plans(&site, 0, 6_000_000);
    assert!(peak_mib <= 256, "{peak_mib} MiB");
}

/// Planning brings in over 100 MiB of the program's pages.
#[test]
fn no_plan_takes_a_box_with_the_least_memory_past_it() {
    let site = site_with_memory(128);
    for round in 0..5 {
        let peak_mib = peak_mib_after_plans(&site, round, 3_000_000);
        assert!(peak_mib <= 128, "{peak_mib} MiB");
    }
}
