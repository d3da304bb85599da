//! Every query of `tests/sql` gives DuckDB's bytes on a cluster of two segments.

use std::fs;
use std::path::Path;

use crate::harness::{SUBMIT, Site, WINDOW, entries};

const BOXES: usize = 8;

fn with_extension(folder: &Path, extension: &str) -> impl Iterator<Item = std::path::PathBuf> {
    entries(folder).into_iter().filter(move |path| path.extension().is_some_and(|found| found == extension))
}

#[test]
fn a_cluster_agrees_with_duckdb() {
    let (site, corpus) = (Site::new(), Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/sql"));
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

    let texts: Vec<String> = with_extension(&corpus, "test").map(|path| fs::read_to_string(path).unwrap()).collect();
    let cases: Vec<&str> = texts.iter().flat_map(|text| text.split("-- case: ").skip(1)).collect();
    assert!(cases.len() >= 100);
    for (id, case) in cases.into_iter().enumerate() {
        let (name, rest) = case.split_once('\n').unwrap();
        let (queries, expected) = rest.split_once("----\n").unwrap();
        site.write("job.sql", queries.split("-- duckdb:").next().unwrap());
        site.ok(&format!("{SUBMIT} --job-id case-{id} --sql job.sql --output out.csv"));
        assert_eq!(site.read("out.csv").trim_end(), expected.trim_end(), "{name}");
    }
}
