//! A query gives the same answer from just the rows whose values it names.

use rand::prelude::*;
use rayon::prelude::*;

use crate::cluster::{Cluster, Tables};
use crate::generator::{csv, definition, relation, rows};

const TESTS: [&str; 12] = [
    "k = 'K1'",
    "'K2' = k AND i > 0",
    "k IN ('K0', 'K3', 'K4', 'K01', NULL)",
    "k IN ('K0', 'K3', 'K4', 'k1')",
    "(k = 'K1' OR k = 'K2') AND i IN (-1, 2, 3, 5)",
    "i = 2",
    "i = '-1' AND 6 // (i + 2) > 1",
    "k = 'K1' OR i = 1",
    "k NOT IN ('K0', 'K1', 'K2', 'K3')",
    "NOT k = 'K1'",
    "i = 2.0 AND x = 0.0",
    "k = 'K1' AND i > (SELECT min(i) FROM a)",
];

fn bytes(tables: &Tables) -> usize {
    tables.chunks("a").iter().map(|it| it.len()).sum()
}

/// Whether the sieve has dropped anything.
fn check(tables: &Tables, sql: &str, seed: u64) -> bool {
    let run = |tables| {
        let mut cluster = Cluster::new(seed);
        let output = cluster.run(tables, sql).unwrap_or_else(|error| panic!("seed {seed}: {sql}: {error}"));
        (String::from_utf8(output).unwrap(), cluster.conflicting_rows)
    };
    let sifted = tables.sifted_for(sql);
    assert_eq!(run(&sifted), run(tables), "seed {seed}: {sql}");
    bytes(&sifted) < bytes(tables)
}

#[test]
fn random_queries_whose_scans_each_have_a_filter() {
    let is_sifted = |&seed: &u64| {
        let (rng, mut tables) = (&mut StdRng::seed_from_u64(seed), Tables::default());
        tables.add(&definition("a"), &csv(&rows(rng)), 3, rng);
        tables.add(&(definition("b") + " WITH (lookup = true)"), &csv(&rows(rng)), 2, rng);
        let (whole, mut sql) = (relation(rng, seed as usize % 3), String::new());
        for piece in whole.split_inclusive("SELECT * FROM a") {
            sql += piece;
            if piece.ends_with("SELECT * FROM a") {
                sql += &format!(" WHERE {}", TESTS.choose(rng).unwrap());
            }
        }
        check(&tables, &sql, seed) && sql.contains("FROM a")
    };
    assert!((0..600).into_par_iter().filter(is_sifted).count() > 100);
}

/// Series have a name in the heads of their runs, and single readings have it in their bodies.
#[test]
fn every_layout_with_and_without_a_key() {
    (0..12).into_par_iter().for_each(|seed| {
        let (rng, mut tables) = (&mut StdRng::seed_from_u64(seed), Tables::default());
        let (meters, seconds) = [(40, 300), (4_000, 2), (400, 12)][seed as usize % 3];
        let mut text = "feeder,meter,ts,kw\n".to_owned();
        for (second, meter) in itertools::iproduct!(0..seconds, 0..meters) {
            for _ in 0..1 + usize::from(rng.random_bool(0.05)) {
                let (feeder, kw) = (meter % 7, meter + rng.random_range(0..3));
                text += &format!("F{feeder},{meter},2027-01-05 10:{:02}:{:02},{kw}\n", second / 60, second % 60);
            }
        }
        let key = ["", ", PRIMARY KEY (feeder, meter, ts)", ", PRIMARY KEY (meter, ts)", ""][seed as usize % 4];
        tables.add(
            &format!("CREATE TABLE a (feeder VARCHAR, meter INTEGER, ts TIMESTAMP, kw BIGINT{key})"),
            &text,
            2,
            rng,
        );
        for (test, is_of_key) in [
            ("feeder = 'F3'", key.contains("feeder")),
            ("meter IN (3, 10, 11, 38)", true),
            ("feeder = 'F3' AND meter = 10", true),
            ("kw = 12", false),
        ] {
            let is_sifted = check(&tables, &format!("SELECT * FROM a WHERE {test}"), seed);
            assert_eq!(is_sifted, key.is_empty() || is_of_key, "{test} with {key}");
        }
    });
}
