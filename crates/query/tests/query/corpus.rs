//! Every query of `tests/sql` gives the bytes that DuckDB gave.

use std::path::{Path, PathBuf};

use itertools::Itertools;
use rand::prelude::*;
use rayon::prelude::*;
use xorcast_model::engine::OutputFormat;
use xorcast_query::{Reference, TableFiles, reference};

use crate::cluster::{self, NOW_UNIX_MS, Tables};

pub struct Case {
    pub name: String,
    pub sql: String,
    pub expected: String,
}

fn files(folder: &str, extension: &str) -> Vec<PathBuf> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/sql").join(folder);
    let paths = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|found| found == extension)).sorted().collect()
}

fn read(path: impl AsRef<Path>) -> String {
    std::fs::read_to_string(path).unwrap()
}

pub fn cases() -> Vec<Case> {
    let case = |text: &str| {
        let (name, rest) = text.split_once('\n').unwrap();
        let (queries, expected) = rest.split_once("----\n").unwrap();
        let sql = queries.split("-- duckdb:").next().unwrap().to_owned();
        Case { name: name.to_owned(), sql, expected: format!("{}\n", expected.trim_end_matches('\n')) }
    };
    files("", "test").iter().flat_map(|path| read(path).split("-- case: ").skip(1).map(case).collect_vec()).collect()
}

pub fn case(name: &str) -> Case {
    cases().into_iter().find(|case| case.name == name).unwrap()
}

pub fn tables(seed: u64) -> Tables {
    let (mut tables, mut rng) = (Tables::default(), StdRng::seed_from_u64(seed));
    for path in files("tables", "sql") {
        tables.add(&read(&path), &read(path.with_extension("csv")), rng.random_range(1..=6), &mut rng);
    }
    tables
}

fn complaint(case: &Case, output: xorcast_model::engine::Result<String>) -> Option<String> {
    let problem = match output {
        Ok(output) if output == case.expected => return None,
        Ok(output) => {
            let mut lines = output.lines().zip_longest(case.expected.lines());
            format!("(ours, DuckDB's) = {:?}", lines.find(|pair| pair.clone().both().is_none_or(|(a, b)| a != b)))
        }
        Err(error) => format!("{error:?}"),
    };
    Some(format!("{}: {problem}", case.name))
}

#[test]
fn any_cluster_agrees_with_duckdb() {
    let seeds = std::env::var("SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    let (cases, tables) = (cases(), (0..seeds).map(tables).collect_vec());
    assert!(cases.len() >= 100);
    let only = std::env::var("CASE").unwrap_or_default();
    let cases = cases.into_iter().filter(|case| case.name.contains(&only)).collect_vec();
    let check = |case: &Case| {
        let at =
            |(seed, tables)| Some(format!("seed {seed}, {}", complaint(case, cluster::run(tables, &case.sql, seed))?));
        (0..).zip(&tables).find_map(at)
    };
    let complaints: Vec<String> = cases.par_iter().filter_map(check).collect();
    assert!(complaints.is_empty(), "{}", complaints.join("\n"));
}

#[test]
fn the_reference_run_agrees_with_duckdb() {
    let table = |path: PathBuf| TableFiles { definition: read(&path), files: vec![path.with_extension("csv")] };
    let tables = files("tables", "sql").into_iter().map(table).collect_vec();
    let check = |case: &Case| {
        let run = Reference {
            tables: tables.clone(),
            sql: case.sql.clone(),
            now_unix_ms: NOW_UNIX_MS,
            window: None,
            format: OutputFormat::Csv,
            scratch_dir: std::env::temp_dir(),
            memory_bytes_max: 512 << 20,
        };
        let mut file = Vec::new();
        let done = reference(&run, &|_| {}, &mut |piece| {
            file.extend(piece);
            Ok(())
        });
        complaint(case, done.map(|_| String::from_utf8(file).unwrap()))
    };
    let complaints = cases().iter().filter_map(check).collect_vec();
    assert!(complaints.is_empty(), "{}", complaints.join("\n"));
}
