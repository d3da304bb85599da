//! Joins with lookup tables, which are done in the map.

use std::fmt::Write;

use rand::prelude::*;
use rayon::prelude::*;
use xorcast_model::engine::{EngineError, OutputFormat, Result, Source};

use crate::cluster::{Cluster, KEPT_LOOKUP_BYTES, LARGE_BYTES, Tables};
use crate::corpus;

const METERS: usize = 40_000;
const HEARD_METERS: usize = 120;
const READINGS: &str = "CREATE TABLE readings (ts TIMESTAMP, meter_id VARCHAR, feeder_id VARCHAR, serial BIGINT, \
    rev INTEGER, kw DECIMAL(9, 3), kvar DECIMAL(9, 3), volts DECIMAL(6, 1))";
const REGISTER: &str = "CREATE TABLE meters (meter_id VARCHAR, feeder_id VARCHAR, serial BIGINT, street VARCHAR, \
    tariff VARCHAR, factor DOUBLE, wide DECIMAL(30, 2), solar BOOLEAN, since TIMESTAMP) WITH (lookup = true)";

fn serial(meter: usize) -> i64 {
    (meter as i64).wrapping_mul(0x1e37_79b9_7f4a_7c15)
}

/// With `is_untidy`, some meters are listed twice or not at all, and any cell may be empty or long.
fn tables(feeders: usize, is_untidy: bool) -> Tables {
    let (mut tables, rng) = (Tables::default(), &mut StdRng::seed_from_u64(1));
    let mut csv = "ts,meter_id,feeder_id,serial,rev,kw,kvar,volts\n".to_owned();
    for (second, meter) in (0..120).flat_map(|second| (0..HEARD_METERS).map(move |meter| (second, meter))) {
        let name = match meter {
            0 if is_untidy => String::new(),
            1 if is_untidy => "unknown".to_owned(),
            _ => format!("M{meter:07}"),
        };
        let (ts, kw) = (format!("2027-01-05 10:{}:{:02}", 15 + second / 60, second % 60), meter + second % 3);
        writeln!(csv, "{ts},{name},F{},{},0,{kw},{meter},230", meter % feeders, serial(meter)).unwrap();
    }
    tables.add(READINGS, &csv, 1, rng);

    let mut csv = "meter_id,feeder_id,serial,street,tariff,factor,wide,solar,since,end\n".to_owned();
    for meter in 0..METERS {
        for _ in 0..if is_untidy { [0, 1, 1, 1, 2][meter % 5] } else { 1 } {
            let cells = [
                format!("M{meter:07}"),
                format!("F{}", meter % feeders),
                serial(meter).to_string(),
                format!("{} Mill Lane{}", rng.random::<u32>(), "!".repeat(if meter == 7 { 300 } else { 0 })),
                format!("tariff {} b", meter % 20),
                ["-0.0", "1.5", "nan"][meter % 3].to_owned(),
                format!("{}00000000.25", serial(meter)),
                (meter % 2 == 0).to_string(),
                format!("2027-01-05 10:15:{}", rng.random_range(10..60)),
            ];
            let cells = cells.map(|cell| if is_untidy && rng.random_bool(0.05) { String::new() } else { cell });
            writeln!(csv, "{},.", cells.join(",")).unwrap();
        }
    }
    tables.add(REGISTER, &csv, 3, rng);
    tables
}

/// The lookup table is too large to travel with a stage. With `LARGE_BYTES` it is shuffled.
fn run(tables: &Tables, sql: &str, seed: u64, lookup_bytes: u64) -> (Result<Vec<u8>>, Cluster) {
    let mut cluster = Cluster::new(seed);
    (cluster.large_share, cluster.large_table_bytes) = (1.0, lookup_bytes);
    cluster.resources.working_bytes_max = 128 << 20;
    (cluster.run(tables, sql), cluster)
}

#[test]
fn a_join_in_the_map_gives_what_a_shuffled_join_gives() {
    let tables = tables(7, true);
    let queries = [
        "SELECT * FROM readings r JOIN meters m ON r.meter_id = m.meter_id",
        "SELECT * FROM meters m RIGHT JOIN readings r ON r.serial = m.serial",
        "SELECT count(*) FROM readings JOIN meters USING (meter_id)",
        "SELECT m.meter_id, tariff, median(kw) FROM readings r LEFT JOIN meters m USING (meter_id, serial) GROUP BY 1, 2",
        "SELECT street, sum(kw * factor) FROM readings r JOIN meters m ON r.meter_id = m.meter_id AND ts >= since \
            WHERE kw > 3 AND solar GROUP BY 1",
        "SELECT tariff, median(kw) FROM readings JOIN meters USING (meter_id) WHERE kw * rev < kvar + 1 GROUP BY 1",
        "SELECT tariff, count(*) FROM readings r JOIN meters m ON lower(r.meter_id) = lower(m.meter_id) GROUP BY 1",
        "SELECT ts, count(*) FROM readings r JOIN meters m ON ts = since AND r.meter_id = m.meter_id GROUP BY 1",
        "SELECT tariff, count(*) FROM readings r JOIN meters m USING (feeder_id) WHERE r.meter_id = 'M0000003' GROUP BY 1",
        "SELECT a.tariff, b.wide, max(kw) FROM readings r JOIN meters a USING (meter_id) \
            LEFT JOIN meters b ON b.street = a.street GROUP BY 1, 2",
        "SELECT ts, kw FROM readings WHERE meter_id IN (SELECT meter_id FROM meters WHERE solar)",
        "SELECT meter_id, count(*) FROM readings r WHERE NOT EXISTS (SELECT 1 FROM meters m WHERE m.meter_id = r.meter_id) \
            GROUP BY 1",
        "SELECT tariff, sum(kw) FROM (SELECT meter_id, median(kw) AS kw FROM readings GROUP BY 1) JOIN meters USING (meter_id) \
            GROUP BY 1",
    ];
    queries.into_par_iter().for_each(|sql| {
        let expected = run(&tables, sql, 0, LARGE_BYTES).0.unwrap();
        for seed in 0..3 {
            let (output, cluster) = run(&tables, sql, seed, KEPT_LOOKUP_BYTES);
            assert!(output.unwrap() == expected, "seed {seed}: {sql}");
            let mut inputs = cluster.stages.iter().flat_map(|stage| &stage.inputs);
            assert!(inputs.all(|input| *input != Source::Table("meters".into())), "{sql}");
        }
    });
}

#[test]
fn the_main_job_keeps_its_one_light_stage_and_follows_the_lookups_version() {
    let direct = corpus::case("feeder load").sql;
    let source =
        "FROM (SELECT ts, meter_id, m.feeder_id, rev, kw, kvar, volts FROM readings JOIN meters m USING (meter_id)))";
    let joined = direct.replace("FROM readings)", source);
    assert_ne!(joined, direct);
    for tables in [tables(7, false), tables(5, false)] {
        let [(expected, plain), (output, looked_up)] =
            [&direct, &joined].map(|sql| run(&tables, sql, 0, KEPT_LOOKUP_BYTES));
        assert!(output.unwrap() == expected.unwrap());
        assert_eq!(looked_up.stages.len(), plain.stages.len());
        assert!(looked_up.shuffled_bytes < plain.shuffled_bytes * 6 / 5);
        // Each run is cut into tasks at random, which alone moves its bytes by several percent.
        let bytes = |sql| (0..8).map(|seed| run(&tables, sql, seed, KEPT_LOOKUP_BYTES).1.shuffled_bytes).sum::<usize>();
        assert!(bytes(&joined) < bytes(&direct) * 21 / 20);

        let plan = tables.plan_sized(&joined, OutputFormat::Csv, |_| Some(KEPT_LOOKUP_BYTES)).unwrap();
        assert!(plan.reuse(&looked_up.stages[0]).is_some_and(|reuse| reuse.is_map_light && reuse.has_slots));
        let explanation = plan.explain();
        assert!(explanation.contains("look up by meter_id; pass stored runs through"), "{explanation}");
        assert!(explanation.contains("on runs: first row of each partition; totals in one pass; groups"));
    }
}

#[test]
fn an_error_fails_the_job_even_for_a_row_that_joins_nothing() {
    let tables = tables(7, true);
    // Meter 5 is not in the lookup, and the last meter has no readings.
    let tests = ["1 / (kvar - 5) > 0", "1 // (substr(m.meter_id, 2)::BIGINT - 39999) = 0"];
    for test in tests {
        let sql = format!("SELECT count(*) FROM readings r JOIN meters m ON r.serial = m.serial WHERE {test}");
        let (output, _) = run(&tables, &sql, 0, KEPT_LOOKUP_BYTES);
        assert!(matches!(&output, Err(EngineError::Query(text)) if text.contains("zero")), "{output:?}");
    }
}
