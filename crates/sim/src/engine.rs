//! The toy engine, with files that exist only as their names.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use xorcast_model::engine::{Engine, Outline, Plan, Query, Result, Scan, Sink, TableInfo, TimedSink};
use xorcast_model::writes::{Sighting, Write, Written};
use xorcast_model::{Digest, Patience, Window};
use xorcast_toy::{Row, TimedRow, Toy};

use crate::scenario::pick;

/// Between a definition and its seconds of lateness, this makes a table for streams. Their files are real.
pub const STREAM: &str = " with lateness ";
pub const SILENCE_S: u32 = 5;

pub struct NamedFiles(pub Toy);

/// From none to sixty chunks, over few keys or many, with one heavy key.
pub fn rows_of(name: &str) -> Vec<Row> {
    let rng = &mut SmallRng::seed_from_u64(u128::from_le_bytes(Digest::of(name.as_bytes()).0) as u64);
    let (rows_max, keys) = (pick(rng, &[0, 10, 300, 300, 1_000, 3_000]), pick(rng, &[3, 100, 5_000]));
    let rows = rng.random_range(0..=rows_max);
    (0..rows).map(|_| (if rng.random_bool(0.2) { 0 } else { rng.random_range(0..keys) }, rng.random())).collect()
}

impl Engine for NamedFiles {
    fn parse_table(&self, create_table: &str) -> Result<TableInfo> {
        let (plain, lateness) = create_table.split_once(STREAM).unzip();
        let mut info = self.0.parse_table(plain.unwrap_or(create_table))?;
        if let Some(seconds) = lateness {
            (info.definition, info.has_key) = (create_table.to_owned(), true);
            info.intake.patience = Patience { lateness_s: seconds.parse().ok(), silence_s: SILENCE_S };
        }
        Ok(info)
    }

    /// A row's key is its meter.
    fn read_write(&self, _: &str, write: &Write) -> Result<Written> {
        let rows = str::from_utf8(&write.body).into_iter().flat_map(str::lines).filter_map(xorcast_toy::parse_line);
        let sighting = |((meter, _), unix_s): TimedRow| Some(Sighting { meter: meter.into(), unix_ms: unix_s? * 1000 });
        Ok(Written { rows: write.body.clone(), sightings: rows.filter_map(sighting).collect(), ..Written::default() })
    }

    fn join_writes(&self, _: &str, rows: &[Bytes], file: Sink<'_>) -> Result<()> {
        rows.iter().cloned().try_for_each(file)
    }

    fn read_by_window(
        &self,
        definition: &str,
        path: &Path,
        name: &str,
        plausible: RangeInclusive<Window>,
        wanted: RangeInclusive<Window>,
        sink: TimedSink<'_>,
    ) -> Result<()> {
        let (text, window_s) = (std::fs::read_to_string(path)?, self.parse_table(definition)?.window_s);
        xorcast_toy::split_by_window(&text, name, window_s, plausible, wanted, sink)
    }

    fn read_file(&self, _: &str, _: &Path, name: &str, sink: Sink<'_>) -> Result<u64> {
        let rows = rows_of(name);
        xorcast_toy::chunks(&rows).into_iter().try_for_each(sink)?;
        Ok(rows.len() as u64)
    }

    /// A query must name its windows.
    fn outline(&self, query: &Query, _: &[String]) -> Result<Outline> {
        let mut outline = Outline { sql: query.sql.clone(), ..Outline::default() };
        for table in query.tables.iter().filter(|it| query.sql.contains(&it.name)) {
            let window_s = self.parse_table(&table.definition)?.window_s;
            outline.tables.push(table.name.clone());
            outline.scans.push(Scan { table: table.name.clone(), window_s, time_column: None, times_unix_s: None });
        }
        Ok(outline)
    }

    fn plan(&self, query: &Query) -> Result<Arc<dyn Plan>> {
        self.0.plan(query)
    }
}
