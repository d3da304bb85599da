//! A tiny query engine, for testing the cluster without SQL. One lost, doubled or damaged row changes its answer.
//!
//! A table's definition is its name, which `lookup` or the seconds of its windows may follow. A file has a `key,value`
//! or `key,value,unix_s` line for each row. A query is a verb and a table. A lookup table may follow, whose checksum then
//! goes into every value.
//!
//! | Verb | Stages | Answer |
//! |---|---|---|
//! | `group` | one, then a finish | a checksum of each key's values |
//! | `combine` | the same, pulled and not coded | the same |
//! | `filter` | the same as `group`, for one row in fifty | their checksums |
//! | `rekey` | two, the second with the first as its side input | the checksums, grouped again by another key |
//! | `sort` | one, whose tasks write the output | every row, in token order |
//! | `fail` | one | an error |
//!
//! Any query also fails if an odd number of rows have the key [`OVERFLOW_KEY`], as when a later row would cancel an overflow.

mod files;

use std::any::Any;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use xorcast_model::engine::*;
use xorcast_model::{Blob, CheckedPath, Scratch, Window};
use xxhash_rust::xxh3::xxh3_64;

pub use crate::files::{TimedRow, file, parse_line, split_by_window, timed_file};

/// A key and a value.
pub type Row = (u32, u64);

pub const OVERFLOW_KEY: u32 = u32::MAX;
/// In a file that is split by window, its row makes a chunk that no object can hold.
pub const HUGE_KEY: u32 = u32::MAX - 1;
/// Such keys have a time, in their low bits.
const TIMED_KEYS: std::ops::Range<u32> = 1 << 30..1 << 31;
const WRITER: StageId = 2;
const ROW_BYTES: usize = 12;
const CHUNK_ROWS: usize = 50;
const DEFAULT_WINDOW_S: u32 = 900;
const HEADER: &str = "key,value\n";

#[derive(Clone, Copy, Default)]
pub struct Toy {
    /// Gives the rows of each stream in the opposite order, as another release might.
    pub reverses_streams: bool,
}

pub fn chunks(rows: &[Row]) -> Vec<Bytes> {
    rows.chunks(CHUNK_ROWS).map(|rows| encode(rows).into()).collect()
}

/// The rows as a query with this lookup table sees them.
pub fn joined(rows: &[Row], lookup: &[Row]) -> Vec<Row> {
    let salt = checksum(lookup);
    rows.iter().map(|&(key, value)| (key, value ^ salt)).collect()
}

/// The answer, worked out on one machine.
pub fn reference(verb: &str, rows: &[Row]) -> Vec<u8> {
    let answer = match verb {
        "sort" => in_token_order(rows.to_vec()),
        "filter" => group(&Vec::from_iter(rows.iter().copied().filter(is_rare))),
        "rekey" => {
            let groups = group(rows);
            group(&rekey(&groups, checksum(&groups)))
        }
        _ => group(rows),
    };
    (HEADER.to_owned() + &file(&answer)).into_bytes()
}

pub fn overflows<'a>(rows: impl IntoIterator<Item = &'a Row>) -> bool {
    rows.into_iter().filter(|row| row.0 == OVERFLOW_KEY).count() % 2 == 1
}

fn is_rare(row: &Row) -> bool {
    row.0 == OVERFLOW_KEY || checksum(&[*row]).is_multiple_of(50)
}

/// The keys of one feeder differ only in their slot, as those of the main job do.
pub fn timed_key(feeder: u32, minute: u32) -> u32 {
    TIMED_KEYS.start + feeder * SLOTS as u32 + minute
}

fn token(key: u32) -> Token {
    let slot_bits = if TIMED_KEYS.contains(&key) { SLOTS as u32 - 1 } else { 0 };
    xxh3_64(&(key & !slot_bits).to_le_bytes()) as Token & !slot_bits | key & slot_bits
}

fn in_token_order(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort_unstable_by_key(|&row| (token(row.0), row));
    rows
}

fn checksum(rows: &[Row]) -> u64 {
    rows.iter().fold(0, |sum, row| sum.wrapping_add(xxh3_64(&encode(&[*row]))))
}

/// A key that is split between two tasks, or reduced twice, shows as two rows.
fn group(rows: &[Row]) -> Vec<Row> {
    let mut sums = BTreeMap::<u32, u64>::new();
    for row in rows {
        let sum = sums.entry(row.0).or_default();
        *sum = sum.wrapping_add(checksum(&[*row]));
    }
    sums.into_iter().collect()
}

fn rekey(rows: &[Row], salt: u64) -> Vec<Row> {
    rows.iter().map(|&(_, value)| ((value % 97) as u32, value ^ salt)).collect()
}

fn encode(rows: &[Row]) -> Vec<u8> {
    rows.iter().flat_map(|(key, value)| key.to_le_bytes().into_iter().chain(value.to_le_bytes())).collect()
}

fn decode(bytes: &[u8]) -> impl Iterator<Item = Row> + '_ {
    let (rows, rest) = bytes.as_chunks::<ROW_BYTES>();
    assert!(rest.is_empty(), "a stream or chunk is cut short");
    rows.iter().map(|&[a, b, c, d, value @ ..]| (u32::from_le_bytes([a, b, c, d]), u64::from_le_bytes(value)))
}

fn decode_all(blobs: &[Blob]) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for blob in blobs {
        rows.extend(decode(&blob.read_all()?));
    }
    Ok(rows)
}

impl Engine for Toy {
    fn parse_table(&self, definition: &str) -> Result<TableInfo> {
        let invalid =
            |_| EngineError::Invalid("a table is a name, and `lookup`, `far` or a window's seconds".to_owned());
        let announced = definition.strip_suffix(" announced");
        let (name, is_lookup, window_s) = match announced.unwrap_or(definition).split_once(' ') {
            None => (announced.unwrap_or(definition), false, DEFAULT_WINDOW_S),
            Some((name, "lookup")) => (name, true, DEFAULT_WINDOW_S),
            Some((name, "far")) => (name, false, DEFAULT_WINDOW_S),
            Some((name, seconds)) => (name, false, seconds.parse().map_err(invalid)?),
        };
        Ok(TableInfo {
            name: name.to_owned(),
            definition: definition.to_owned(),
            definition_for_0_7: None,
            is_lookup,
            window_s,
            has_key: false,
            counts_equal_files: false,
            intake: xorcast_model::IntakeRules {
                survives_segment: definition.ends_with(" far"),
                sources: announced.map(|_| xorcast_model::SpoolSources::Announced),
                // One row in a hundred may be a stray.
                bad_rows_ppm: 10_000,
                ..Default::default()
            },
        })
    }

    fn read_file(&self, _: &str, path: &CheckedPath, name: &str, sink: Sink<'_>) -> Result<u64> {
        let rows = files::rows(&std::io::read_to_string(path.open()?)?, name)?;
        chunks(&rows).into_iter().try_for_each(sink)?;
        Ok(rows.len() as u64)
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
        split_by_window(
            &std::io::read_to_string(path.open()?)?,
            name,
            self.parse_table(definition)?.window_s,
            plausible,
            wanted,
            sink,
        )
    }

    fn plan(&self, query: &Query) -> Result<Arc<dyn Plan>> {
        match Vec::from_iter(query.sql.split(' '))[..] {
            [verb @ ("group" | "combine" | "filter" | "rekey" | "sort" | "fail"), table, ref lookup @ ..]
                if lookup.len() <= 1 =>
            {
                Ok(Arc::new(ToyPlan {
                    toy: *self,
                    verb: verb.to_owned(),
                    table: table.to_owned(),
                    lookup: lookup.first().map(ToString::to_string),
                    side: None,
                    scratch: None,
                }))
            }
            _ => Err(EngineError::Invalid("a query is a verb and a table".to_owned())),
        }
    }
}

/// A stage's side input.
#[derive(Clone)]
enum Side {
    Lookup(Vec<Row>),
    /// The checksum of the first stage's groups.
    Groups(u64),
    /// Keys in order, which part the output.
    Splitters(Vec<Row>),
}

#[derive(Clone)]
struct ToyPlan {
    toy: Toy,
    verb: String,
    table: String,
    lookup: Option<String>,
    /// These two only in a stage.
    side: Option<Side>,
    scratch: Option<Scratch>,
}

impl Plan for ToyPlan {
    fn tables(&self) -> Vec<String> {
        std::iter::once(&self.table).chain(&self.lookup).cloned().collect()
    }

    fn next_step(&self, finished: &[(StageId, u64)]) -> Result<Step> {
        let (combines, writes_output) = (self.verb == "combine", self.verb == "sort");
        let stage = |id, input, sides| {
            Step::Run(StageInfo { id, inputs: vec![input], sides, combines, writes_output, bets: Default::default() })
        };
        Ok(match finished {
            [] => stage(0, Source::Table(self.table.clone()), self.lookup.iter().cloned().map(Source::Table).collect()),
            [_] if self.verb == "rekey" => stage(1, Source::Stage(0), vec![Source::Stage(0)]),
            [.., (last, _)] => Step::Finish(vec![Source::Stage(*last)]),
        })
    }

    fn losing(self: Arc<Self>, _: StageId) -> Arc<dyn Plan> {
        self
    }

    fn writer_after(&self, info: &StageInfo) -> Option<StageInfo> {
        let (inputs, sides) = (vec![Source::Stage(0)], vec![Source::Stage(1)]);
        let writer = StageInfo { id: WRITER, inputs, sides, combines: false, writes_output: true, ..info.clone() };
        (!["rekey", "sort"].contains(&&*self.verb)).then_some(writer)
    }

    fn splitters(&self, _: &StageInfo, sample: &[Bytes], parts: usize, _: &Resources) -> Result<Vec<Bytes>> {
        let mut rows = Vec::from_iter(sample.iter().flat_map(|chunk| decode(chunk)));
        rows.sort_unstable();
        Ok(chunks(&Vec::from_iter((1..parts).filter_map(|part| rows.get(part * rows.len() / parts).copied()))))
    }

    fn reuse(&self, info: &StageInfo) -> Option<Reuse> {
        let fingerprint = xorcast_model::Digest::of(format!("{} {:?}", self.explain(), self.lookup).as_bytes());
        Some(Reuse { fingerprint, has_slots: self.verb != "filter", is_map_light: !info.combines })
    }

    fn borrowing(&self, lender: &Lender) -> Option<Arc<dyn Plan>> {
        let is_served = lender.query.sql == format!("group {}", self.tables().join(" "));
        let verb = if self.verb == "combine" { "group" } else { &self.verb };
        (is_served && !["filter", "sort"].contains(&verb))
            .then(|| Arc::new(Self { verb: verb.to_owned(), ..self.clone() }) as _)
    }

    fn stage(&self, info: &StageInfo, sides: Vec<Vec<Blob>>, resources: &Resources) -> Result<Arc<dyn Stage>> {
        let rows = sides.first().map(|side| decode_all(side)).transpose()?;
        let side = rows.map(|rows| match info.id {
            0 => Side::Lookup(rows),
            WRITER => Side::Splitters(rows),
            _ => Side::Groups(checksum(&rows)),
        });
        Ok(Arc::new(Self { side, scratch: Some(resources.scratch.clone()), ..self.clone() }))
    }

    fn finish(
        &self,
        _: &[(StageId, u64)],
        _: &[Source],
        inputs: Vec<Vec<Blob>>,
        _: &Resources,
        _: &AtomicBool,
        sink: Sink<'_>,
    ) -> Result<()> {
        let mut rows = decode_all(&inputs[0])?;
        rows.sort_unstable();
        sink((HEADER.to_owned() + &file(&rows)).into())
    }

    fn output_header(&self) -> Bytes {
        HEADER.into()
    }

    fn explain(&self) -> String {
        format!("{} {}", self.verb, self.table)
    }
}

struct MappedRows {
    /// In token order.
    rows: Vec<(Token, Row)>,
    /// So that they count against the budget, as real map output does.
    _kept: Option<Blob>,
}

impl Mapped for MappedRows {
    fn weigh(&self, visit: &mut dyn FnMut(Token, u32)) -> Result<()> {
        self.rows.iter().for_each(|&(token, _)| visit(token, ROW_BYTES as u32));
        Ok(())
    }
}

impl Stage for ToyPlan {
    fn map(&self, _: usize, chunks: &[Bytes]) -> Result<Arc<dyn Mapped>> {
        let rows: Vec<_> = chunks.iter().flat_map(|chunk| decode(chunk)).collect();
        let mut rows = match &self.side {
            None => rows,
            Some(Side::Lookup(lookup)) => joined(&rows, lookup),
            Some(Side::Groups(salt)) => rekey(&rows, *salt),
            Some(Side::Splitters(splitters)) => {
                let rank = |row: &Row| splitters.partition_point(|splitter| splitter <= row) as u64;
                let token = |row: &Row| ((rank(row) << Token::BITS) / (splitters.len() as u64 + 1)) as Token;
                let mut rows = Vec::from_iter(rows.into_iter().map(|row| (token(&row), row)));
                rows.sort_unstable();
                return Ok(Arc::new(MappedRows { rows, _kept: None }));
            }
        };
        rows.retain(|row| self.verb != "filter" || is_rare(row));
        let rows = in_token_order(rows);
        let _kept = self.scratch.as_ref().map(|scratch| scratch.keep(encode(&rows))).transpose()?;
        Ok(Arc::new(MappedRows { rows: rows.into_iter().map(|row| (token(row.0), row)).collect(), _kept }))
    }

    fn bytes_to_decode(&self, _: usize, chunks: &[Bytes]) -> Result<usize> {
        Ok(chunks.iter().filter(|_| self.verb == "filter").map(Bytes::len).sum())
    }

    fn stream_slots(
        &self,
        mapped: &[&dyn Mapped],
        ranges: &[TokenRange],
        slots: Slots,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let mut rows = Vec::new();
        for &mapped in mapped {
            let all = &(mapped as &dyn Any).downcast_ref::<MappedRows>().expect("our own").rows;
            for range in ranges {
                let within =
                    all[all.partition_point(|it| it.0 < range.first)..].iter().take_while(|it| it.0 <= range.last);
                rows.extend(within.filter(|it| slots >> (it.0 as usize % SLOTS) & 1 == 1).map(|it| it.1));
            }
        }
        if self.toy.reverses_streams {
            rows.reverse();
        }
        out.extend(encode(&rows));
        Ok(())
    }

    fn reduce(&self, _: &[TokenRange], streams: Vec<Blob>, _: &AtomicBool, sink: Sink<'_>) -> Result<u64> {
        let mut rows = decode_all(&streams)?;
        match &*self.verb {
            _ if matches!(self.side, Some(Side::Splitters(_))) => {
                rows.sort_unstable();
                sink(file(&rows).into())
            }
            verb if verb == "fail" || overflows(&rows) => Err(EngineError::Query("the sum does not fit".to_owned())),
            "sort" => sink(file(&in_token_order(rows)).into()),
            _ => chunks(&group(&rows)).into_iter().try_for_each(sink),
        }?;
        Ok(0)
    }
}
