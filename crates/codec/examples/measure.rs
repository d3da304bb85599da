//! Measures the codec's bytes and CPU on some files, step by step.
//!
//!     cargo run --release -p xorcast-codec --example measure -- SCHEMA.sql TIME_COLUMN KEY_COLUMN FILE...
//!
//! Rows are shuffled by the minute of TIME_COLUMN and by KEY_COLUMN. Give `-` for a column that there is not.

mod cost;

use std::path::Path;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::{DataType, SchemaRef, TimestampMicrosecondType};
use bytes::Bytes;
use cost::{Cost, Result};
use xorcast_codec::{ChunkWriter, Key, Lane, MapOutput, RunSet, StreamReader, TimeGrain, read_chunk, write_stream};
use xorcast_model::engine::{Mapped, Token, TokenRange};
use xorcast_model::{Blob, Scratch};
use xorcast_table::Table;
use xxhash_rust::xxh3::xxh3_64;

const BATCH_BYTES: usize = 500_000;
const RANGES_PER_TASK: u64 = 32;
/// With these, a stream of one batch has about 2.5 kB, and so has a stream of a hundred.
const WIDE_TASKS: u64 = 200;
const NARROW_TASKS: u64 = 20_000;
const NARROW_TASKS_TRIED: usize = 500;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [definition, time, key, files @ ..] = arguments.as_slice() else {
        return Err("usage: measure SCHEMA.sql TIME_COLUMN KEY_COLUMN FILE...".into());
    };
    let table = Table::parse(&std::fs::read_to_string(definition)?)?;
    let schema = table.schema();
    let [time, key] = [time, key].map(|name| schema.index_of(name).ok());

    let (mut write, mut read, mut chunks, mut rows) = (Cost::default(), Cost::default(), Vec::new(), 0);
    for file in files {
        let batches = table.read(Path::new(file), file)?.collect::<std::result::Result<Vec<_>, _>>()?;
        rows += batches.iter().map(RecordBatch::num_rows).sum::<usize>();
        let mut keep = |chunk| {
            chunks.push(chunk);
            Ok(())
        };
        write.time(|| {
            let mut writer = ChunkWriter::new(schema.clone());
            batches.iter().try_for_each(|batch| writer.push(batch, &mut keep))?;
            writer.finish(&mut keep)
        })?;
    }
    write.bytes = chunks.iter().map(Bytes::len).sum();
    println!("{rows} rows in {} chunks", chunks.len());
    write.print("write chunks, sort included", rows);
    let all = Vec::from_iter(0..schema.fields().len());
    read.time(|| chunks.iter().try_for_each(|chunk| read_chunk(&schema, chunk, &all).map(drop)))?;
    read.print("read chunks as Arrow", rows);

    let count = write.bytes.div_ceil(BATCH_BYTES);
    let batches: Vec<Vec<Bytes>> =
        (0..count).map(|at| chunks.iter().skip(at).step_by(count).cloned().collect()).collect();
    let tasks = shuffle(&schema, &batches, time, key, rows)?;
    reduce(&schema, &tasks, rows)
}

fn hash_keys(keys: &RecordBatch) -> Vec<Token> {
    let mut hashes = vec![0_u64; keys.num_rows()];
    let mix = |(hash, value): (&mut u64, u64)| *hash = xxh3_64(&(*hash ^ value).to_le_bytes());
    for column in keys.columns() {
        if let Some(times) = column.as_primitive_opt::<TimestampMicrosecondType>() {
            hashes.iter_mut().zip(times.values().iter().map(|time| time.div_euclid(60_000_000) as u64)).for_each(mix);
        } else {
            let texts = cast(column, &DataType::Utf8).expect("a key that can be text");
            let texts = texts.as_string::<i32>().iter().map(|text| xxh3_64(text.unwrap_or("").as_bytes()));
            hashes.iter_mut().zip(texts).for_each(mix);
        }
    }
    hashes.into_iter().map(|hash| hash as Token).collect()
}

fn task_ranges(task: u64, tasks: u64) -> Vec<TokenRange> {
    let edge = |piece: u64| (piece << 32) / (tasks * RANGES_PER_TASK);
    let pieces = (0..RANGES_PER_TASK).map(|range| range * tasks + task);
    pieces.map(|piece| TokenRange { first: edge(piece) as Token, last: (edge(piece + 1) - 1) as Token }).collect()
}

/// Returns each task's streams.
fn shuffle(
    schema: &SchemaRef,
    batches: &[Vec<Bytes>],
    time: Option<usize>,
    key: Option<usize>,
    rows: usize,
) -> Result<Vec<Blob>> {
    let (all, scratch) = (Vec::from_iter(0..schema.fields().len()), Scratch::unlimited());
    let columns = Vec::from_iter(time.into_iter().chain(key));
    let time_grain = time.map(|column| TimeGrain { column, seconds: 60 });
    let key = Key { columns: &columns, time_grain, tokens: &|keys| Ok(hash_keys(keys)) };
    let [mut map, mut general, mut wide, mut narrow] = [(); 4].map(|()| Cost::default());
    let mut outputs = Vec::new();
    for batch in batches {
        outputs.push(map.time(|| MapOutput::from_chunks(0, schema, batch, &all, &key, &scratch))?);
    }
    map.bytes = scratch.budget().used_bytes();
    map.print("map chunks, key included (bytes held)", rows);

    let mapped: Vec<&dyn Mapped> = outputs.iter().map(|output| output as _).collect();
    let (mut tasks, mut stream) = (Vec::new(), Vec::new());
    for ranges in (0..WIDE_TASKS).map(|task| task_ranges(task, WIDE_TASKS)) {
        stream.clear();
        wide.time(|| mapped.chunks(1).try_for_each(|one| write_stream(one, &ranges, &mut stream)))?;
        wide.bytes += stream.len();
        tasks.push(scratch.keep(stream.clone())?);
    }
    wide.print(&format!("streams of one batch, {} bytes each", wide.bytes / tasks.len() / mapped.len()), rows);

    stream.clear();
    let tried = Vec::from_iter((0..NARROW_TASKS).take(NARROW_TASKS_TRIED).map(|task| task_ranges(task, NARROW_TASKS)));
    narrow.time(|| tried.iter().try_for_each(|ranges| write_stream(&mapped, ranges, &mut stream)))?;
    let sent = RunSet::read(0, schema, &[scratch.keep(stream.clone())?], usize::MAX)?.ok_or("too many runs")?;
    let sent_rows: usize = (0..sent.len()).map(|run| sent.rows(run)).sum();
    narrow.bytes = stream.len() * rows / sent_rows.max(1);
    narrow.print(&format!("{} streams of all batches, {} bytes each", tried.len(), stream.len() / tried.len()), rows);

    let decoded =
        batches[0].iter().map(|chunk| read_chunk(schema, chunk, &all)).collect::<std::result::Result<Vec<_>, _>>()?;
    let tokens = hash_keys(&concat_batches(schema, &decoded)?.project(&columns)?);
    let output = general.time(|| MapOutput::from_batches(0, schema, &decoded, &tokens, &scratch))?;
    stream.clear();
    general.time(|| {
        (0..WIDE_TASKS).try_for_each(|task| write_stream(&[&output], &task_ranges(task, WIDE_TASKS), &mut stream))
    })?;
    general.bytes = stream.len();
    general.print("map and streams of one batch from Arrow", tokens.len());
    Ok(tasks)
}

fn reduce(schema: &SchemaRef, tasks: &[Blob], rows: usize) -> Result<()> {
    let [mut arrow, mut index, mut decode] = [(); 3].map(|()| Cost::default());
    let mut lanes = vec![Lane::default(); schema.fields().len()];
    for task in tasks.chunks(1) {
        arrow.time(|| StreamReader::new(0, schema.clone(), task.to_vec()).try_for_each(|batch| batch.map(drop)))?;
        let runs = index.time(|| RunSet::read(0, schema, task, usize::MAX))?.ok_or("too many runs")?;
        decode.time(|| {
            (0..runs.len()).try_for_each(|run| {
                if run % 64 == 0 {
                    lanes.iter_mut().for_each(Lane::clear);
                }
                runs.decode(run, &mut lanes).map(drop)
            })
        })?;
    }
    arrow.print("read streams as Arrow", rows);
    index.print("read streams' heads", rows);
    decode.print("decode runs into lanes", rows);
    Ok(())
}
