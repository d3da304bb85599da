//! Random queries over random rows. Every cluster must give what one task gives.

use itertools::Itertools;
use rand::prelude::*;
use rayon::prelude::*;
use xorcast_model::engine::Result;

use crate::cluster::{Cluster, Tables};
use crate::generator::{csv, definition, relation, rows, sharing_keys};

/// The same rows as constants, for which no stage is needed.
fn constants(name: &str, rows: &[[Option<String>; 4]]) -> String {
    let row = |row: &[Option<String>; 4]| {
        row.iter().map(|value| value.as_ref().map_or("NULL::VARCHAR".into(), |text| format!("'{text}'"))).join(", ")
    };
    let values = rows.iter().map(row).join("), (");
    format!(
        "{name} AS (SELECT k, ts::TIMESTAMP AS ts, i::BIGINT AS i, x::DOUBLE AS x FROM (VALUES ({values})) v (k, ts, i, x))"
    )
}

fn check(seed: u64, query: fn(&mut StdRng, usize) -> String) -> Option<String> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (data, depth) = ([("a", rows(rng)), ("b", rows(rng))], rng.random_range(1..=4));
    let sql = query(rng, depth);
    let text = |output: Result<Vec<u8>>| {
        output.map(|bytes| String::from_utf8(bytes).unwrap()).map_err(|error| format!("{error:?}"))
    };

    let mut alone = Cluster::new(0);
    let with = data.iter().map(|(name, rows)| constants(name, rows)).join(", ");
    let expected = text(alone.run(&Tables::default(), &format!("WITH {with} {sql}")));
    assert!(alone.stages.is_empty());

    for cluster in 4 * seed..4 * seed + 4 {
        let mut tables = Tables::default();
        for (name, rows) in &data {
            let options = if *name == "b" { " WITH (lookup = true)" } else { "" };
            tables.add(&(definition(name) + options), &csv(rows), 4, rng);
        }
        let (mut shaped, key) = (Cluster::new(cluster), ["k", "i", "k, ts"][seed as usize % 3]);
        shaped.lender_sql = (cluster == 4 * seed + 3)
            .then(|| format!("SELECT median(x), max(i), max(ts), max(k) FROM a GROUP BY {key}"));
        let output = text(shaped.run(&tables, &sql));
        if output.is_err() || output != expected {
            return Some(format!("seed {seed}, cluster {cluster}: {sql}\n  got  {output:?}\n  want {expected:?}"));
        }
    }
    None
}

#[test]
fn stages_give_what_one_task_gives() {
    check_all(1000, relation);
}

#[test]
fn steps_that_share_a_key_give_what_one_task_gives() {
    check_all(400, |rng, _| sharing_keys(rng));
}

fn check_all(seeds: u64, query: fn(&mut StdRng, usize) -> String) {
    let seeds = std::env::var("SEEDS").map_or(seeds, |seeds| seeds.parse().unwrap());
    let complaints: Vec<String> = (0..seeds).into_par_iter().filter_map(|seed| check(seed, query)).collect();
    let shortest = complaints.iter().sorted_by_key(|text| text.lines().next().map(str::len)).take(10);
    assert!(complaints.is_empty(), "{} failed:\n{}", complaints.len(), shortest.format("\n"));
}

/// The lender is a step of the query itself, which the query uses twice, so that most plans may borrow.
#[test]
fn a_step_that_is_used_twice_gives_the_same_with_and_without_a_loan() {
    let check = |seed: u64| {
        let (rng, mut tables) = (&mut StdRng::seed_from_u64(seed), Tables::default());
        let key = [")", ", PRIMARY KEY (k, ts, i))"][usize::from(seed.is_multiple_of(3))];
        let data = (0..20).flat_map(|_| rows(rng)).filter(|row| row[..3].iter().all(Option::is_some)).collect_vec();
        tables.add(&definition("a").replace(')', key), &csv(&data), 2, rng);
        let mut pick = |choices: &[&'static str]| *choices.choose(rng).unwrap();
        let unit = pick(&["s", "ms", "second", "min", "minute", "h"]);
        let (columns, groups) =
            [("i, max(ts) AS ts", "1, 2"), ("max(i) AS i, T AS ts", "1, 3"), ("i, T AS ts", "1, 2, 3")]
                [seed as usize / 3 % 3];
        let columns = columns.replace("T ", &format!("date_trunc('{unit}', ts) "));
        let step = format!(
            "SELECT k, {columns}, {} AS x FROM a GROUP BY {groups}",
            pick(&["median(x)", "median(x)", "sum(x)"])
        );
        let shared = pick(&["k", "k, i", "k, ts", "i, ts"]);
        let sql = format!(
            "WITH m AS ({step}), g AS (SELECT {shared}, count(*) AS n, sum(x) AS total FROM {} GROUP BY ALL)
             SELECT k, i, ts, x, n, total FROM {} USING ({shared}) ORDER BY {}",
            pick(&["m", "m", "a"]),
            pick(&["m JOIN g", "g JOIN m", "m LEFT JOIN g"]),
            pick(&["k", "i", "x"])
        );
        let [alone, lent] = [None, Some(format!("{step} ORDER BY {}", pick(&["x", "k"])))].map(|lender_sql| {
            let mut cluster = Cluster::new(seed);
            (cluster.large_share, cluster.lender_sql) = (1.0, lender_sql);
            (String::from_utf8(cluster.run(&tables, &sql).unwrap()).unwrap(), cluster.has_borrowed)
        });
        assert_eq!(lent.0, alone.0, "seed {seed}: {sql}");
        lent.1
    };
    let borrowers = (0..240).into_par_iter().filter(|&seed| check(seed)).count();
    assert!(borrowers >= 24, "only {borrowers} borrow");
}
