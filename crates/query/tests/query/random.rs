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
