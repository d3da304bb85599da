//! The stages that queries are cut into, as `explain` shows them.

use rayon::prelude::*;
use xorcast_model::engine::{OutputFormat, Source, Step};

use crate::cluster::{Cluster, LARGE_BYTES};
use crate::corpus;

/// With a large table of readings, and small lookup tables.
fn explain(sql: &str) -> String {
    corpus::tables(0).plan(sql, OutputFormat::Csv, |table| table == "readings").unwrap().explain()
}

#[test]
fn plans_are_as_recorded() {
    let names = [
        "feeder load",
        "feeder totals",
        "a correction may change the feeder",
        "percentile after a change of key",
        "several distinct arguments in the whole table",
        "lookup",
        "the small side is kept",
        "not in",
        "a CTE used twice",
        "top five",
        "a filter alone",
        "DISTINCT ON keeps the key",
        "the first three of each feeder",
        "shares of the total",
        "percentiles of two columns",
    ];
    let plans: String = names.map(|name| format!("== {name}\n{}\n", explain(&corpus::case(name).sql))).concat();
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/query/plans.txt");
    if std::env::var_os("RECORD_PLANS").is_some() {
        std::fs::write(path, &plans).unwrap();
    }
    assert!(plans == std::fs::read_to_string(path).unwrap(), "if these are right, set RECORD_PLANS:\n{plans}");
}

#[test]
fn a_query_with_a_key_is_never_gathered() {
    let keyless = ["filters that the heads of runs decide", "scalar subqueries", "no equality", "recursion"];
    for case in corpus::cases() {
        let plan = explain(&case.sql);
        let gathers_readings = plan
            .split("Stage ")
            .any(|stage| stage.contains("gather rows") && stage.contains("read readings") && !stage.contains("first "));
        assert!(
            !gathers_readings || keyless.contains(&case.name.as_str()) || case.name == "no rows still give one",
            "{}:\n{plan}",
            case.name
        );
    }
}

#[test]
fn a_large_sort_shuffles_its_rows_once() {
    let mut cluster = Cluster::new(1);
    cluster.run(&corpus::tables(0), "SELECT * FROM readings ORDER BY kw").unwrap();
    let [sample, sort] = &cluster.stages[..] else { panic!("{:?}", cluster.stages) };
    assert_eq!(sort.inputs, [Source::Table("readings".into())]);
    assert_eq!((&sort.sides[..], sort.writes_output), (&[Source::Stage(sample.id)][..], true));
}

#[test]
fn combining_sends_less_than_rows() {
    let bytes = |name| {
        let mut cluster = Cluster::new(0);
        cluster.run(&corpus::tables(0), &corpus::case(name).sql).unwrap();
        (cluster.stages[0].combines, cluster.shuffled_bytes)
    };
    let (totals, load) = (bytes("feeder totals"), bytes("feeder load"));
    assert!(totals.0 && !load.0 && totals.1 * 3 < load.1, "{totals:?}, {load:?}");
}

#[test]
fn rows_are_sent_where_combining_would_not_shrink_them() {
    let bytes = |aggregate| {
        let mut cluster = Cluster::new(0);
        let sql = format!(
            "SELECT meter_id, date_trunc('second', ts), {aggregate}(kw), sum(kvar) FROM readings GROUP BY 1, 2"
        );
        cluster.run(&corpus::tables(0), &sql).unwrap();
        (cluster.stages[0].combines, cluster.shuffled_bytes)
    };
    let (sums, medians) = (bytes("sum"), bytes("median"));
    assert!(sums.0 && !medians.0 && sums.1 < medians.1 * 5 / 4, "{sums:?}, {medians:?}");
}

#[test]
fn any_and_all_do_not_compare_every_row_with_every_row() {
    let plan =
        |test: &str| explain(&format!("SELECT count(*) FROM readings WHERE kw {test} (SELECT kvar FROM readings)"));
    assert_eq!(plan("= ANY"), plan("IN"));
    assert_eq!(plan("<> ALL"), plan("NOT IN"));
    assert!(plan(">= ALL").contains("IS NULL"), "{}", plan(">= ALL"));
}

#[test]
fn the_columns_of_one_cte_become_rows_in_one_stage() {
    let latest = "SELECT * FROM readings QUALIFY row_number() OVER (PARTITION BY meter_id ORDER BY ts DESC) = 1";
    let uses = ["kw", "kvar", "volts"].map(|column| format!("SELECT meter_id, {column} FROM d")).join(" UNION ALL ");
    let mut cluster = crate::cluster::Cluster::new(0);
    cluster.large_share = 0.0;
    cluster.run(&corpus::tables(0), &format!("WITH d AS ({latest}) {uses}")).unwrap();
    assert_eq!(cluster.stages.len(), 1);
}

/// Whether each stage has slots, if every result is large and no key is hot.
fn slots(sql: &str, has_rounds: bool) -> Vec<bool> {
    let mut plan = corpus::tables(0).plan(sql, OutputFormat::Csv, |_| true).unwrap();
    let (mut finished, mut have_slots) = (Vec::new(), Vec::new());
    while let Step::Run(stage) = plan.next_step(&finished).unwrap() {
        if stage.bets.small_results != 0 && !has_rounds {
            plan = plan.losing(stage.bets.small_results);
            continue;
        }
        have_slots.push(plan.reuse(&stage).unwrap().has_slots);
        if stage.bets.prints != 0 || stage.writes_output {
            break;
        }
        finished.push((stage.id, LARGE_BYTES));
    }
    have_slots
}

#[test]
fn steps_that_share_a_key_take_one_stage_and_keep_their_slots_where_they_can() {
    let latest =
        "SELECT * FROM readings QUALIFY row_number() OVER (PARTITION BY feeder_id, meter_id, ts ORDER BY rev) = 1";
    let loads = format!(
        "SELECT feeder_id, right(meter_id, 2) AS part, date_trunc('minute', ts) AS minute, sum(kw) AS kw FROM ({latest}) GROUP BY ALL"
    );
    let changes = format!("SELECT *, lag(kw) OVER (PARTITION BY feeder_id, part ORDER BY minute) FROM ({loads})");
    assert_eq!(slots(&changes, false), [false]);
    assert_eq!(slots(&changes, true), [true, false]);

    let two_buckets = |wide: &str| {
        format!(
            "SELECT time_bucket(INTERVAL '{wide}', ts), feeder_id, median(n) FROM (
               SELECT *, count(*) OVER (PARTITION BY feeder_id, meter_id, time_bucket(INTERVAL '2 minutes', ts)) AS n FROM readings)
             GROUP BY ALL"
        )
    };
    assert!(explain(&two_buckets("6 minutes")).contains("key: time_bucket"));
    assert!(explain(&two_buckets("5 minutes")).contains("key: feeder_id\n"));

    let totals = format!("SELECT feeder_id, part, sum(kw) AS kw FROM ({loads}) GROUP BY feeder_id, ROLLUP (part)");
    assert_eq!(
        slots(&format!("SELECT *, rank() OVER (PARTITION BY feeder_id ORDER BY kw) FROM ({totals})"), false),
        [false]
    );
}

#[test]
fn a_writer_with_splitters_from_any_sample_gives_the_same_bytes() {
    let tables = corpus::tables(0);
    let uses_writer = |(seed, case): &(usize, corpus::Case)| {
        let mut cluster = Cluster::new(*seed as u64);
        (cluster.uses_writer, cluster.large_share, cluster.printed_share) = (true, 0.0, 0.0);
        assert_eq!(
            String::from_utf8(cluster.run(&tables, &case.sql).unwrap()).unwrap(),
            case.expected,
            "{}",
            case.name
        );
        cluster.stages.last().is_some_and(|stage| stage.writes_output)
    };
    assert!(corpus::cases().into_par_iter().enumerate().filter(uses_writer).count() >= 10);

    let plan = tables.plan(&corpus::case("feeder load").sql, OutputFormat::Csv, |it| it == "readings").unwrap();
    let Ok(Step::Run(first)) = plan.next_step(&[]) else { panic!("the main job has a stage") };
    assert!(plan.writer_after(&first).is_some());
}

#[test]
fn a_measurement_leaves_a_key_that_has_a_name_and_a_minute() {
    let key = |unit: &str| {
        let window = format!("PARTITION BY meter_id, date_trunc('{unit}', ts), kw ORDER BY ts");
        let plan = explain(&format!("SELECT max(n) FROM (SELECT rank() OVER ({window}) AS n FROM readings)"));
        plan.lines().find(|line| line.contains("key: ")).unwrap().to_owned()
    };
    assert!(!key("minute").contains("kw") && key("day").contains("kw"), "{}", key("minute"));
}

#[test]
fn every_box_can_afford_to_map_a_filter_only_if_it_keeps_most_rows() {
    let tables = corpus::tables(0);
    for (test, is_cheap) in [("kw IS NULL OR kw <> 1234.5", true), ("kw = 1234.5", false)] {
        let sql = format!(
            "SELECT feeder_id, ts, lag(kw) OVER (PARTITION BY feeder_id ORDER BY ts, kw) FROM readings WHERE {test}"
        );
        let plan = tables.plan(&sql, OutputFormat::Csv, |_| true).unwrap();
        let Step::Run(info) = plan.next_step(&[]).unwrap() else { panic!("{}", plan.explain()) };
        assert!(plan.reuse(&info).is_some_and(|it| it.is_map_light), "{}", plan.explain());
        let stage = plan.stage(&info, Vec::new(), &Cluster::new(0).resources).unwrap();
        assert_eq!(stage.bytes_to_decode(0, tables.chunks("readings")).unwrap() == 0, is_cheap, "{test}");
    }
}
