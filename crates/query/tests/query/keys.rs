//! A table with a `PRIMARY KEY` gives what a plain table of its merged rows gives.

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
    let (mut winners, mut conflicting_rows) = (Vec::new(), 0);
    for (key, rows) in by_key {
        let highest = rows.last().unwrap().0;
        let rows = rows.into_iter().rev().filter(|row| !has_version || row.0 == highest).collect_vec();
        let merged = (highest, rows.iter().find_map(|row| row.1));
        let differs = |own: Option<i8>, kept| own.is_some() && own != kept;
        conflicting_rows +=
            rows.iter().filter(|row| differs(row.0, merged.0) || differs(row.1, merged.1)).count() as u64;
        winners.push((key, merged));
    }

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

/// `rows_of` gives the other cells of each key's rows.
fn sent(options: &str, keys: usize, rows_of: impl Fn(usize) -> Vec<String>, seed: u64) -> Tables {
    let columns = "k VARCHAR, ts TIMESTAMP, rev INTEGER, state VARCHAR, seen TIMESTAMP, kw DOUBLE, note VARCHAR";
    let rows =
        (0..keys).flat_map(|k| rows_of(k).into_iter().map(move |row| format!("K{k},2027-01-05 10:00:00,{row}\n")));
    let (mut tables, rng) = (Tables::default(), &mut StdRng::seed_from_u64(seed));
    let mut rows = rows.collect_vec();
    rows.shuffle(rng);
    let definition = format!(
        "CREATE TABLE a ({columns}, PRIMARY KEY (k, ts)) WITH (time_column = 'ts', version_column = 'rev'{options})"
    );
    tables.add(&definition, &format!("k,ts,rev,state,seen,kw,note\n{}", rows.concat()), 4, rng);
    tables
}

#[test]
fn rows_of_one_version_fill_each_others_nulls_and_older_ones_do_not() {
    let rows = ["1,on,,,", "1,,2027-01-05 11:00:00,,", "1,,,2.5,", "1,on,,2.5,", "0,off,,9,old", ",off,,9,older"];
    for seed in 0..24 {
        let tables = sent("", [1, 700][seed as usize % 2], |_| rows.map(String::from).into(), seed);
        let mut cluster = Cluster::new(seed);
        let output = cluster.run(&tables, "SELECT DISTINCT rev, state, hour(seen) AS h, kw, note FROM a").unwrap();
        assert_eq!(String::from_utf8(output).unwrap(), "rev,state,h,kw,note\n1,on,11,2.5,\n", "seed {seed}");
        assert_eq!(cluster.conflicting_rows, 0, "seed {seed}");
    }
}

#[test]
fn conflicts_are_counted_when_one_keys_rows_outgrow_the_memory() {
    let rows_of = |_| (0..40_000).map(|row| format!("1,,,{},", row / 2)).chain(["1,,,,kept".into()]).collect();
    let long = format!("SELECT kw, note FROM a WHERE k <> '{}'", "x".repeat(20_000));
    for (options, conflicting_rows) in [("", 2 * 19_999), (", conflicts = 'greatest'", 0)] {
        let tables = sent(options, 2, rows_of, 0);
        for (sql, working_bytes_max) in [("SELECT kw, note FROM a", 64 << 10), (&long, 128 << 20)] {
            let mut cluster = Cluster::new(1);
            cluster.resources.working_bytes_max = working_bytes_max;
            let output = String::from_utf8(cluster.run(&tables, sql).unwrap()).unwrap();
            assert_eq!(output, "kw,note\n19999.0,kept\n19999.0,kept\n");
            assert_eq!(cluster.conflicting_rows, conflicting_rows);
        }
    }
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
