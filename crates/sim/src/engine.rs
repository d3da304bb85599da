//! The toy engine, with files that exist only as their names.

use std::ops::RangeInclusive;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use xorcast_model::engine::{Engine, Outline, Plan, Query, Result, Scan, Sink, TableInfo, TimedSink};
use xorcast_model::writes::{Refusals, Sighting, Write, Written};
use xorcast_model::{CheckedPath, Digest, Patience, Window};
use xorcast_toy::{Row, TimedRow, Toy};

use crate::scenario::pick;

/// Between a definition and its seconds of lateness, this makes a table for streams. Their files are real. Options may follow:
/// `interval SECONDS` for rows that are sent at their interval's end, and `shift N`, which is added to each value as it is read.
/// With `lone 1`, a box takes writes though it hears no other.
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

/// The last one counts.
fn option(definition: &str, name: &str) -> Option<u32> {
    definition.rsplit_once(&format!(" {name} "))?.1.split(' ').next()?.parse().ok()
}

impl Engine for NamedFiles {
    fn parse_table(&self, create_table: &str) -> Result<TableInfo> {
        let (plain, lateness) = create_table.split_once(STREAM).unzip();
        let mut info = self.0.parse_table(plain.unwrap_or(create_table))?;
        if lateness.is_some() {
            (info.definition, info.has_key) = (create_table.to_owned(), true);
            let interval_s = option(create_table, "interval").unwrap_or(0);
            info.intake.patience =
                Patience { lateness_s: option(create_table, "lateness"), silence_s: SILENCE_S + interval_s };
            info.intake.accepts_lone_writes = option(create_table, "lone").is_some();
            info.intake.sighting_lag_ms = (i64::from(interval_s) * 1000 - 1).max(0);
        }
        Ok(info)
    }

    /// A statement is a table's name and options.
    fn altered_table(&self, statement: &str) -> Result<String> {
        Ok(statement.split(' ').take(1).collect())
    }

    fn alter_table(&self, definition: &str, statement: &str) -> Result<String> {
        Ok(format!("{definition} {}", statement.split_once(' ').unwrap_or_default().1))
    }

    /// A row's key is its meter.
    fn read_write(&self, definition: &str, write: &Write) -> Result<Written> {
        let (lag_ms, shift) = (self.parse_table(definition)?.intake.sighting_lag_ms, option(definition, "shift"));
        let rows = str::from_utf8(&write.body).into_iter().flat_map(str::lines).filter_map(xorcast_toy::parse_line);
        let rows = rows.map(|((key, value), unix_s)| ((key, value + shift.map_or(0, u64::from)), unix_s));
        let is_stray = |it: &TimedRow| it.1.is_some_and(|unix_s| unix_s < write.plausible.start().start_unix_s);
        let (strays, rows): (Vec<_>, Vec<_>) = rows.partition(is_stray);
        let strays = Refusals { rows: strays.len() as u64, reasons: Vec::new() };
        let sighting =
            |&((meter, _), unix_s): &TimedRow| Some(Sighting { meter: meter.into(), unix_ms: unix_s? * 1000 + lag_ms });
        let sightings = rows.iter().filter_map(sighting).collect();
        Ok(Written { rows: xorcast_toy::timed_file(&rows).into(), sightings, strays, ..Written::default() })
    }

    fn join_writes(&self, _: &str, rows: xorcast_model::engine::Writes<'_>, file: Sink<'_>) -> Result<()> {
        for piece in rows {
            file(piece?)?;
        }
        Ok(())
    }

    fn read_by_window(
        &self,
        definition: &str,
        path: &CheckedPath,
        name: &str,
        plausible: RangeInclusive<Window>,
        wanted: RangeInclusive<Window>,
        sink: TimedSink<'_>,
    ) -> Result<()> {
        let (text, window_s) = (std::io::read_to_string(path.open()?)?, self.parse_table(definition)?.window_s);
        xorcast_toy::split_by_window(&text, name, window_s, plausible, wanted, sink)
    }

    fn read_file(&self, _: &str, _: &CheckedPath, name: &str, sink: Sink<'_>) -> Result<u64> {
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
