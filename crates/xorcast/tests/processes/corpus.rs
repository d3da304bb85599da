//! Every query of `tests/sql` gives DuckDB's bytes on a cluster of two segments.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use crate::harness::{SUBMIT, Site, WINDOW, entries};

const BOXES: usize = 8;

pub fn with_extension(folder: &Path, extension: &str) -> impl Iterator<Item = PathBuf> {
    entries(folder).into_iter().filter(move |path| path.extension().is_some_and(|found| found == extension))
}

pub fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

pub struct Case {
    pub name: String,
    pub sql: String,
    pub expected: String,
}

pub fn cases() -> Vec<Case> {
    let paths = BTreeSet::from_iter(with_extension(&in_repository("tests/sql"), "test"));
    let texts = Vec::from_iter(paths.iter().map(|path| fs::read_to_string(path).unwrap()));
    let parse = |case: &str| {
        let (name, rest) = case.split_once('\n').unwrap();
        let (queries, expected) = rest.split_once("----\n").unwrap();
        Case { name: name.into(), sql: queries.split("-- duckdb:").next().unwrap().into(), expected: expected.into() }
    };
    let cases = Vec::from_iter(texts.iter().flat_map(|text| text.split("-- case: ").skip(1)).map(parse));
    assert!(cases.len() >= 100);
    cases
}

#[test]
fn a_cluster_agrees_with_duckdb() {
    let (site, corpus) = (Site::new(), in_repository("tests/sql"));
    site.ok(&format!("cluster up --cluster c --segments 2 --nodes-per-segment {}", BOXES / 2));
    for path in with_extension(&corpus.join("tables"), "sql") {
        let (table, schema) = (path.file_stem().unwrap().display(), fs::read_to_string(&path).unwrap());
        site.write("schema.sql", &schema);
        site.ok("table create --cluster c --schema schema.sql");
        let csv = fs::read_to_string(path.with_extension("csv")).unwrap();
        let (header, rows) = csv.split_once('\n').unwrap();
        let (files, window) =
            if schema.contains("lookup") { (1, String::new()) } else { (BOXES, format!("--window {WINDOW}")) };
        for node in 0..files {
            let share: String = rows.split_inclusive('\n').skip(node).step_by(files).collect();
            site.write("rows.csv", &format!("{header}\n{share}"));
            site.ok(&format!("ingest --cluster c --node n{node:03} --table {table} {window} rows.csv"));
        }
    }

    for (id, Case { name, sql, expected }) in cases().into_iter().enumerate() {
        site.write("job.sql", &sql);
        site.ok(&format!("{SUBMIT} --job-id case-{id} --sql job.sql --output out.csv"));
        assert_eq!(site.read("out.csv").trim_end(), expected.trim_end(), "{name}");
    }
}
