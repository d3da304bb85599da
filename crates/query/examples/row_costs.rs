//! Measures what a row costs in bytes and CPU, from the parser to the reduce of a query's first stage, in one process.
//!
//!     cargo run --release -p xorcast-query --example row_costs -- SCHEMA.sql JOB.sql FILE...
//!
//! The files stand for one segment's, with a folder for each box. Set `LOOKUP` to a path without its `.sql` and `.csv` to give a lookup table.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail};
use bytes::Bytes;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use xorcast_model::Scratch;
use xorcast_model::engine::{
    Engine, Mapped, Query, QueryTable, Resources, SLOTS, Slots, Stage, Step, Token, TokenRange,
};
use xorcast_table::Table;

const OWNERS: u64 = 25;
const RANGES_PER_OWNER: u64 = 8;
const WORKING_BYTES: usize = 96 << 20;

fn cpu_us() -> i64 {
    getrusage(UsageWho::RUSAGE_SELF).map_or(0, |it| (it.user_time() + it.system_time()).num_microseconds())
}

/// `work` gives its result, and the bytes that it made.
fn step<T>(name: &str, rows: usize, work: impl FnOnce() -> Result<(T, usize)>) -> Result<T> {
    let (start, (result, bytes)) = (cpu_us(), work()?);
    let bytes = if bytes > 0 { format!("{:8.2} bytes a row", bytes as f64 / rows as f64) } else { String::new() };
    println!("{name:32}{:8.1} ns a row {bytes}", (cpu_us() - start) as f64 * 1e3 / rows as f64);
    Ok(result)
}

fn chunks_of(engine: &dyn Engine, definition: &str, file: &str) -> Result<Vec<Bytes>> {
    let mut chunks = Vec::new();
    engine.read_file(definition, &file.into(), file, &mut |chunk| {
        chunks.push(chunk);
        Ok(())
    })?;
    Ok(chunks)
}

fn bytes_of<'a>(chunks: impl IntoIterator<Item = &'a Bytes>) -> usize {
    chunks.into_iter().map(Bytes::len).sum()
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [schema, job, files @ ..] = &arguments[..] else { bail!("usage: row_costs SCHEMA.sql JOB.sql FILE...") };
    let (engine, definition) = (xorcast_query::engine(), std::fs::read_to_string(schema)?);
    let table = Table::parse(&definition)?;
    let parse = || -> Result<usize> {
        let batches = files.iter().map(|file| table.read(file, file));
        batches.into_iter().map(|batches| batches?.map(|batch| Ok(batch?.num_rows())).sum::<Result<usize>>()).sum()
    };
    let rows = parse()?;
    step("parse", rows, || Ok((parse()?, 0)))?;
    let objects = step("parse and encode", rows, || {
        let objects = files.iter().map(|file| chunks_of(&*engine, &definition, file)).collect::<Result<Vec<_>>>()?;
        let bytes = bytes_of(objects.iter().flatten());
        Ok((objects, bytes))
    })?;

    broadcast(&*engine, &definition, files, &objects, rows)?;

    let scratch = Scratch::unlimited();
    let bytes = bytes_of(objects.iter().flatten()) as u64;
    let (mut tables, mut sides) = (vec![QueryTable { name: table.name().into(), definition, bytes }], Vec::new());
    if let Ok(path) = std::env::var("LOOKUP") {
        let definition = std::fs::read_to_string(format!("{path}.sql"))?;
        let chunks = chunks_of(&*engine, &definition, &format!("{path}.csv"))?;
        let name = engine.parse_table(&definition)?.name;
        tables.push(QueryTable { name, definition, bytes: bytes_of(&chunks) as u64 });
        sides.push(chunks.into_iter().map(|chunk| scratch.keep(chunk)).collect::<Result<_, _>>()?);
    }
    let plan = engine.plan(&Query { sql: std::fs::read_to_string(job)?, tables, ..Query::default() })?;
    let Step::Run(info) = plan.next_step(&[])? else { bail!("the query has no stage") };
    let resources = Resources { scratch, working_bytes_max: WORKING_BYTES, abandoned: Arc::default() };
    let has_slots = plan.reuse(&info).is_some_and(|reuse| reuse.has_slots);
    let slots = if has_slots { Vec::from_iter((0..SLOTS).map(|slot| 1 << slot)) } else { vec![Slots::MAX] };
    shuffle(&*plan.stage(&info, sides, &resources)?, &objects, &slots, rows)
}

fn broadcast(
    engine: &dyn Engine,
    definition: &str,
    files: &[String],
    objects: &[Vec<Bytes>],
    rows: usize,
) -> Result<()> {
    let boxes = Vec::from_iter(files.iter().map(|file| Path::new(file).parent()));
    let rosters = || BTreeMap::from_iter(boxes.iter().map(|&it| (it, engine.roster().expect("it has rosters"))));
    let (mut own, mut theirs) = (rosters(), rosters());
    let sent = step("abridge", rows, || {
        let abridge = |(origin, chunks): (_, &Vec<_>)| own.get_mut(origin)?.abridge(definition, chunks);
        let sent = Vec::from_iter(boxes.iter().zip(objects).map(abridge));
        let bytes =
            sent.iter().zip(objects).map(|(sent, chunks)| sent.as_ref().map_or(bytes_of(chunks), Bytes::len)).sum();
        Ok((sent, bytes))
    })?;
    step("restore", rows, || {
        for (origin, sent) in boxes.iter().zip(&sent) {
            theirs.get_mut(origin).zip(sent.as_ref()).map(|(roster, sent)| roster.restore(sent)).transpose()?;
        }
        Ok(((), 0))
    })
}

fn ranges_of(owner: u64) -> Vec<TokenRange> {
    let edge = |piece: u64| (piece << 32) / (OWNERS * RANGES_PER_OWNER) / SLOTS as u64 * SLOTS as u64;
    let pieces = (0..RANGES_PER_OWNER).map(|range| range * OWNERS + owner);
    pieces.map(|piece| TokenRange { first: edge(piece) as Token, last: (edge(piece + 1) - 1) as Token }).collect()
}

/// With the slots in which each has rows.
fn map_each<'a>(stage: &dyn Stage, units: impl Iterator<Item = &'a [Bytes]>) -> Result<Vec<(Arc<dyn Mapped>, Slots)>> {
    let map = |chunks| {
        let (mapped, mut slots) = (stage.map(0, chunks)?, 0);
        mapped.weigh(&mut |token, _| slots |= 1 << (token as usize % SLOTS))?;
        Ok((mapped, slots))
    };
    units.map(map).collect()
}

fn shuffle(stage: &dyn Stage, objects: &[Vec<Bytes>], slots: &[Slots], rows: usize) -> Result<()> {
    let tasks = Vec::from_iter((0..OWNERS).flat_map(|owner| slots.iter().map(move |&slots| (ranges_of(owner), slots))));
    let cut = |mapped: &[(Arc<dyn Mapped>, Slots)], at_once: usize| {
        let mut streams = vec![Vec::new(); tasks.len()];
        for some in mapped.chunks(at_once) {
            for ((ranges, slots), stream) in tasks.iter().zip(&mut streams) {
                let touched = Vec::from_iter(some.iter().filter(|(_, has)| has & slots != 0).map(|(it, _)| &**it));
                stage.stream_slots(&touched, ranges, *slots, stream)?;
            }
        }
        let bytes = streams.iter().map(Vec::len).sum();
        Ok((streams, bytes))
    };
    stage.map(0, &objects[0])?;
    let heard = step("map each file", rows, || Ok((map_each(stage, objects.iter().map(Vec::as_slice))?, 0)))?;
    step("streams of all files", rows, || cut(&heard, heard.len()))?;
    let chunks = objects.iter().flat_map(|chunks| chunks.chunks(1));
    let held = step("map each chunk", rows, || Ok((map_each(stage, chunks)?, 0)))?;
    let streams = step("streams of each chunk", rows, || cut(&held, 1))?;
    step("reduce", rows, || {
        let (scratch, mut bytes) = (Scratch::unlimited(), 0);
        for ((ranges, _), stream) in tasks.iter().zip(streams).filter(|(_, stream)| !stream.is_empty()) {
            stage.reduce(ranges, vec![scratch.keep(stream)?], &false.into(), &mut |chunk| {
                bytes += chunk.len();
                Ok(())
            })?;
        }
        Ok(((), bytes))
    })
}
