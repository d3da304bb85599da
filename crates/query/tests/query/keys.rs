//! A table with a `PRIMARY KEY` gives what a plain table of its winning rows gives.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rand::prelude::*;
use rayon::prelude::*;
use xorcast_model::engine::{OutputFormat, Query, QueryTable, Step};

use crate::cluster::{self, Cluster, Tables};
use crate::generator::{csv, definition, relation, rows};

const KEYED: &str = "CREATE TABLE a (k VARCHAR, ts TIMESTAMP, i BIGINT, x DOUBLE, PRIMARY KEY (k, ts))";

struct Twins {
    keyed: Tables,
    plain: Tables,
    conflicting_rows: u64,
}

fn twins(rng: &mut StdRng, row_count: usize, seconds: u32) -> Twins {
    let has_version: bool = rng.random();
    let mut all = Vec::new();
    for _ in 0..row_count {
        let [first, second] = [(); 2].map(|()| Some(rng.random_range(-1..2)).filter(|_| rng.random_bool(0.8)));
        all.push(((rng.random_range(0..4), rng.random_range(0..seconds) * 23 % 3600), (first, second)));
    }
    let mut by_key = BTreeMap::<_, BTreeSet<_>>::new();
    all.iter().for_each(|&(key, values)| _ = by_key.entry(key).or_default().insert(values));
    let winners = by_key.iter().map(|(&key, values)| (key, *values.last().unwrap())).collect_vec();
    let rivals = |(key, winner): &(_, (_, _))| {
        by_key[key].iter().filter(|&other| other != winner && (!has_version || other.0 == winner.0)).count() as u64
    };
    let conflicting_rows = winners.iter().map(rivals).sum();

    let cells = |((k, second), values): ((u8, u32), (Option<i8>, Option<i8>))| {
        // The version is the last column, and decides first.
        let (i, x) = if has_version { (values.1, values.0) } else { values };
        let ts = format!("2027-01-05 10:{:02}:{:02}", second / 60, second % 60);
        [Some(format!("K{k}")), Some(ts), i.map(|it| it.to_string()), x.map(|it| it.to_string())]
    };
    let mut plain = Tables::default();
    plain.add(&(definition("b") + " WITH (lookup = true)"), &csv(&rows(rng)), 2, rng);
    let (mut keyed, options) = (plain.clone(), if has_version { "WITH (version_column = 'x')" } else { "" });
    keyed.add(&format!("{KEYED} {options}"), &csv(&all.into_iter().map(cells).collect_vec()), 4, rng);
    plain.add(&definition("a"), &csv(&winners.into_iter().map(cells).collect_vec()), 2, rng);
    Twins { keyed, plain, conflicting_rows }
}

#[test]
fn any_query_sees_one_row_of_each_key() {
    (0..500).into_par_iter().for_each(|seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (Twins { keyed, plain, .. }, sql) = (twins(rng, 50, 5), relation(rng, 1 + seed as usize % 3));
        let run = |tables| cluster::run(tables, &sql, seed).unwrap_or_else(|error| panic!("{sql}: {error}"));
        assert_eq!(run(&keyed), run(&plain), "seed {seed}: {sql}");
    });
}

#[test]
fn conflicts_are_counted_alike_however_the_work_is_cut() {
    let queries = [
        "SELECT count(*) FROM a",
        "SELECT * FROM a WHERE i < 0",
        "SELECT k, median(x), count(DISTINCT i) FROM a GROUP BY k",
        "SELECT max(total - i) FROM (SELECT i, sum(i) OVER (PARTITION BY k) AS total FROM a)",
        "SELECT b.k, sum(a.i) FROM b JOIN a ON a.k = b.k GROUP BY 1",
        "SELECT sum(p.i * q.x) FROM a p JOIN a q USING (k, ts)",
        "SELECT count(*) FROM a WHERE i > (SELECT avg(i) FROM a)",
        "WITH RECURSIVE r (n) AS (SELECT count(*) FROM a UNION ALL SELECT n // 2 FROM r WHERE n > 0) SELECT * FROM r",
    ];
    (0..16).into_par_iter().for_each(|seed| {
        // Many keys with few copies, and keys whose copies fill several frames.
        let (row_count, seconds) = [(50, 5), (20_000, 3600), (60_000, 2)][seed as usize % 3];
        let Twins { keyed, plain, conflicting_rows } = twins(&mut StdRng::seed_from_u64(seed), row_count, seconds);
        assert!(conflicting_rows > 0);
        for sql in queries {
            let mut cluster = Cluster::new(seed);
            let output = cluster.run(&keyed, sql).unwrap_or_else(|error| panic!("seed {seed}: {sql}: {error}"));
            assert!(output == Cluster::new(seed).run(&plain, sql).unwrap(), "seed {seed}: {sql}");
            assert_eq!(cluster.conflicting_rows, conflicting_rows, "seed {seed}: {sql}");
        }
    });
}

#[test]
fn a_key_costs_a_grouping_by_minute_neither_a_stage_nor_its_rounds() {
    let Twins { keyed, .. } = twins(&mut StdRng::seed_from_u64(0), 50, 5);
    let sql = "SELECT k, date_trunc('minute', ts), median(x) FROM a GROUP BY 1, 2";
    let plan = keyed.plan(sql, OutputFormat::Csv, |_| true).unwrap();
    let Step::Run(info) = plan.next_step(&[]).unwrap() else { panic!("{}", plan.explain()) };
    assert!(plan.reuse(&info).is_some_and(|it| it.has_slots && it.is_map_light), "{}", plan.explain());
    assert!(matches!(plan.next_step(&[(info.id, 2 << 20)]).unwrap(), Step::Finish(_)), "{}", plan.explain());
}

#[test]
fn a_query_is_still_bounded_by_its_times() {
    let query = Query {
        sql: "SELECT sum(x) FROM a WHERE i <> 0 AND 9 // i > 1 AND CAST(ts AS DATE) = DATE '1970-01-02'".into(),
        tables: vec![QueryTable { name: "a".into(), definition: KEYED.into(), bytes: 0 }],
        ..Query::default()
    };
    let scans = xorcast_query::engine().outline(&query, &[]).unwrap().scans;
    assert_eq!(scans.into_iter().map(|scan| scan.times_unix_s).collect_vec(), [Some(86_400..172_800)]);
}
