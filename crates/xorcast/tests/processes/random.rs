//! Random rows, queries, grids and faults. The cluster must give the bytes of `xorcast reference`.
//!
//! `GRID_SEEDS=100..200` runs other seeds. A seed fixes everything but the timing of the processes.

use rand::prelude::*;

use crate::generator::{csv, definition, relation, rows, sharing_keys};
use crate::harness::{SUBMIT, Site, WINDOW, expect};

const TABLES: [&str; 2] = ["a", "b"];
const QUERIES: usize = 12;
const SHARING_QUERIES: usize = 4;
const FAULTS: [&str; 5] = ["kill", "pause", "slow", "cut", "wipe"];

/// Deals each table's rows to a few of the boxes, and keeps the files for the reference run.
fn load(site: &Site, boxes: usize, rng: &mut StdRng) {
    for table in TABLES {
        site.write(&format!("{table}.sql"), &definition(table));
        site.ok(&format!("table create --cluster c --schema {table}.sql"));
        for (index, share) in rows(rng).chunks(rng.random_range(4..16)).enumerate() {
            let (file, node) = (format!("{table}/{index}.csv"), rng.random_range(0..boxes));
            site.write(&file, &csv(share));
            site.ok(&format!("ingest --cluster c --node n{node:03} --table {table} --window {WINDOW} {file}"));
        }
    }
}

fn check(seed: u64) {
    let (site, rng) = (Site::new(), &mut StdRng::seed_from_u64(seed));
    let (segments, per_segment) = (rng.random_range(1..=3), rng.random_range(3..=5));
    let boxes: usize = segments * per_segment;
    let (r, s) = (rng.random_range(1..=3), rng.random_range(1..=(boxes - 1) / 2));
    let loss = [0.0, 0.01, 0.05].choose(rng).unwrap();
    let grid = format!("--segments {segments} --nodes-per-segment {per_segment} -r {r} -s {s} --loss {loss}");
    println!("seed {seed}: {grid}");
    site.ok(&format!("cluster up --cluster c {grid}"));
    load(&site, boxes, rng);

    for id in 0..QUERIES + SHARING_QUERIES {
        let depth = rng.random_range(1..=3);
        site.write(&format!("{id}.sql"), &if id < QUERIES { relation(rng, depth) } else { sharing_keys(rng) });
        let tables = "--schema a.sql --input a --schema b.sql --input b";
        site.ok(&format!("reference {tables} --sql {id}.sql --output {id}.expected.csv"));
    }

    // All jobs are queued at once, and a fault falls when one of them ends. So it meets others under way, however fast
    // the machine is. The faulty boxes stay down.
    let mut victims: Vec<usize> = (0..boxes).collect();
    victims.shuffle(rng);
    let strike = |victim| (rng.random_range(0..QUERIES / 2), format!("{} n{victim:03}", FAULTS.choose(rng).unwrap()));
    let strikes: Vec<_> = victims.into_iter().take(s).map(strike).collect();
    let submit = |id| {
        let shuffle = ["coded", "coded", "plain"].choose(rng).unwrap();
        site.spawn(&format!("{SUBMIT} --job-id {id} --sql {id}.sql --output {id}.csv --shuffle {shuffle}"))
    };
    for (id, job) in (0..QUERIES + SHARING_QUERIES).map(submit).collect::<Vec<_>>().into_iter().enumerate() {
        for (_, fault) in strikes.iter().filter(|(before, _)| *before == id) {
            println!("  {fault}");
            site.ok(&format!("cluster fault --cluster c {fault}"));
        }
        expect(job, 0);
        let [output, expected, sql] = ["csv", "expected.csv", "sql"].map(|kind| site.read(&format!("{id}.{kind}")));
        assert_eq!(output, expected, "seed {seed}: {sql}");
    }
}

#[test]
fn a_cluster_with_faults_gives_the_reference_bytes() {
    let seeds = std::env::var("GRID_SEEDS").unwrap_or("0..4".into());
    let (first, end) = seeds.split_once("..").expect("a range, such as 100..200");
    (first.parse().unwrap()..end.parse().unwrap()).for_each(check);
}
