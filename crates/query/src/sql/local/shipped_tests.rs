//! Every query in the examples and the guide needs just the word that the manual gives it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use super::tests::unproved_on;

const READINGS: &str = "schema.sql";
/// The query, its table, the lengths of windows to try, and whether it needs `--lookback`.
const EXAMPLES: [(&str, &str, &[i64], bool); 16] = [
    ("feeder_load.sql", READINGS, &[60, 900], false),
    ("feeder_totals.sql", READINGS, &[60, 900], false),
    ("stream/peaks.sql", "stream/readings.sql", &[60, 900], false),
    ("terasort/job.sql", "terasort/schema.sql", &[900], false),
    ("recipes/measured_load.sql", READINGS, &[60, 900], false),
    ("recipes/deduplicate.sql", READINGS, &[60, 900], false),
    ("recipes/deduplicate_moved.sql", READINGS, &[60, 900], false),
    ("recipes/hourly.sql", READINGS, &[3600], false),
    ("recipes/hourly_beside_last_week.sql", READINGS, &[3600], true),
    ("recipes/quarter_load.sql", READINGS, &[900], true),
    ("recipes/forecast.sql", READINGS, &[900], true),
    ("recipes/overload.sql", READINGS, &[900], true),
    ("recipes/energy.sql", READINGS, &[900], true),
    ("recipes/coincident_peak.sql", READINGS, &[900], true),
    ("recipes/voltage_excursions.sql", READINGS, &[900], true),
    ("recipes/register_energy.sql", "recipes/registers_schema.sql", &[900], true),
];
/// It is asked by hand, and no schedule can run it.
const BACKTEST: &str = "recipes/backtest.sql";

fn examples() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples")
}

fn text(name: impl AsRef<Path>) -> String {
    std::fs::read_to_string(examples().join(name)).unwrap()
}

fn queries_under(path: PathBuf) -> Vec<PathBuf> {
    match std::fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|it| queries_under(it.unwrap().path())).collect(),
        Err(_) if path.extension().is_some_and(|it| it == "sql") && !text(&path).contains("CREATE TABLE") => vec![path],
        Err(_) => Vec::new(),
    }
}

#[test]
fn each_example_needs_a_lookback_only_if_it_follows_time_and_none_needs_a_lookahead() {
    let listed = BTreeSet::from_iter(EXAMPLES.iter().map(|it| it.0).chain([BACKTEST]).map(|it| examples().join(it)));
    assert_eq!(BTreeSet::from_iter(queries_under(examples())), listed);
    let (load, hourly) = (text("feeder_load.sql"), text("recipes/hourly.sql"));
    let [quarters, forecast, ratings, meters] =
        ["quarter_load", "forecast", "ratings_schema", "meters_schema"].map(|it| text(format!("recipes/{it}.sql")));
    for (name, table, lengths_s, needs_lookback) in EXAMPLES {
        let feeders = [
            ("results.load", &*load, 900, false),
            ("results.hourly", &*hourly, 3600, false),
            ("results.quarters", &*quarters, 900, false),
            ("results.forecast", &*forecast, 900, true),
        ];
        for &window_s in lengths_s {
            let feeders = feeders.into_iter().filter(|_| table == READINGS);
            let found = unproved_on(&[&text(table), &ratings, &meters], feeders, &text(name), window_s);
            assert_eq!(found.is_some(), needs_lookback, "{name}: {found:?}");
            assert_eq!(found.and_then(|it| it.reason_ahead), None, "{name}");
        }
    }
}

#[test]
fn the_guides_files_need_no_word() {
    let guide = text("../docs/guide.md");
    let files = guide.split("<<'SQL'\n").skip(1).map(|rest| rest.split_once("\nSQL\n").unwrap().0);
    let (tables, queries): (Vec<_>, Vec<_>) = files.partition(|it| it.starts_with("CREATE TABLE"));
    assert!(!queries.is_empty());
    let feeders = [("results.peaks", queries[0], 60, false)];
    queries.iter().for_each(|sql| assert_eq!(unproved_on(&tables, feeders, sql, 60), None, "{sql}"));
}
