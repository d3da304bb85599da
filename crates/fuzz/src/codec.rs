//! The column codec. For `chunk` and `stream`, an input's first byte chooses the schema.

use std::sync::{Arc, LazyLock};

use arrow::array::{
    ArrayRef, Decimal128Array, Float32Array, Float64Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use xorcast_codec::{Key, Lane, MapOutput, Roster, RunSet, StreamReader, read_chunk, write_stream};
use xorcast_model::engine::{Mapped, Result, Token, TokenRange};
use xorcast_model::{Blob, Scratch};

use crate::INPUT_BYTES_MAX;
use crate::tables::{SECOND, any_table, assert_same_rows, batch, chunks_of, row_bytes};

const TABLE_ROWS_MAX: usize = 200;
/// A frame of a few bytes may rightly stand for two million rows. Reading them all would only slow the fuzzer down.
const READ_ROWS_MAX: usize = 20_000;

static TABLES: LazyLock<Vec<RecordBatch>> =
    LazyLock::new(|| (0..256).map(any_table).map(|rows| rows.slice(0, rows.num_rows().min(TABLE_ROWS_MAX))).collect());

fn split(input: &[u8]) -> Option<(SchemaRef, &[u8])> {
    input.split_first().map(|(&table, rest)| (TABLES[usize::from(table)].schema(), rest))
}

/// With the same columns, and a meter for each row.
fn sparse(rows: &RecordBatch) -> RecordBatch {
    let mut columns = rows.columns().to_vec();
    let name = |meter: usize| match rows.num_columns() % 2 {
        0 => format!("M{meter:06}"),
        _ => format!("{:019x}f", meter << 44),
    };
    if let Some(names) = columns.iter_mut().find(|array| *array.data_type() == DataType::Utf8) {
        *names = Arc::new(StringArray::from_iter_values((0..names.len()).map(|row| name(row * 7919 % 99_991))));
    }
    if let Some(times) = columns.iter_mut().find(|it| it.as_any().is::<TimestampMicrosecondArray>()) {
        *times = Arc::new(TimestampMicrosecondArray::from_value(60 * SECOND, times.len()));
    }
    batch(columns)
}

fn seeds(write: impl Fn(&RecordBatch) -> Vec<u8>) -> Vec<Vec<u8>> {
    let forms =
        |(table, rows): (u8, &RecordBatch)| [rows.clone(), sparse(rows)].map(|it| [vec![table], write(&it)].concat());
    let seeds = (0..=u8::MAX).zip(&*TABLES).flat_map(forms);
    seeds.filter(|seed| seed.len() <= INPUT_BYTES_MAX).collect()
}

fn blobs(stream: &[u8]) -> Vec<Blob> {
    vec![Scratch::unlimited().keep(stream.to_vec()).unwrap()]
}

fn stream_of(schema: &SchemaRef, chunks: &[Bytes], projection: &[usize], key: &[usize]) -> Result<Vec<u8>> {
    let token = |row: &Vec<u8>| row.iter().fold(0, |token: Token, &byte| token.rotate_left(5) ^ Token::from(byte));
    let tokens = |keys: &RecordBatch| Ok(row_bytes(keys).iter().map(token).collect());
    let key = Key { columns: key, time_grain: None, tokens: &tokens };
    let mapped = MapOutput::from_chunks(0, schema, chunks, projection, &key, &Scratch::unlimited())?;
    mapped.weigh(&mut |_, _| {})?;
    let mut stream = Vec::new();
    write_stream(&[&mapped], &[TokenRange::ALL], &mut stream).map(|()| stream)
}

/// The rows of these chunks must come through the map and a stream, with all columns and with fewer.
fn assert_shuffled(chunks: &[Bytes], rows: &RecordBatch) {
    let all = Vec::from_iter(0..rows.num_columns());
    for (projection, key) in [(&all[..], &all[..0]), (&all[1..], &all[..1]), (&all[..1], &all[all.len() / 3..][..1])] {
        let (stream, rows) = (stream_of(&rows.schema(), chunks, projection, key), rows.project(projection).unwrap());
        let read = StreamReader::new(0, rows.schema(), blobs(&stream.unwrap())).collect::<Result<Vec<_>>>();
        assert_same_rows(&read.unwrap(), &rows);
    }
}

fn read_runs(schema: &SchemaRef, mut runs: RunSet) {
    // Every other column of names stays numbers.
    (0..schema.fields().len()).step_by(2).for_each(|column| _ = runs.keep_numbers(column, usize::MAX));
    for run in 0..runs.len().min(READ_ROWS_MAX / 256) {
        if let Ok(rows) = runs.decode(run, &mut vec![Lane::default(); schema.fields().len()]) {
            assert_eq!(rows, runs.rows(run));
        }
    }
}

pub fn chunk(input: &[u8]) {
    let Some((schema, chunk)) = split(input) else { return };
    let (all, chunks) = (Vec::from_iter(0..schema.fields().len()), [Bytes::copy_from_slice(chunk)]);
    for runs in RunSet::from_chunks_as_cut(&schema, &chunks, &all).into_iter().flatten() {
        read_runs(&schema, runs);
    }
    match read_chunk(&schema, chunk, &all) {
        Ok(rows) => assert_shuffled(&chunks, &rows),
        Err(_) => [&all[..0], &all[..1]].into_iter().for_each(|key| _ = stream_of(&schema, &chunks, &all[1..], key)),
    }
}

pub fn chunk_seeds() -> Vec<Vec<u8>> {
    seeds(|rows| chunks_of(rows)[0].to_vec())
}

pub fn stream(input: &[u8]) {
    let Some((schema, stream)) = split(input) else { return };
    let mut rows = 0;
    for batch in StreamReader::new(0, schema.clone(), blobs(stream)).flatten() {
        rows += batch.num_rows();
        if rows > READ_ROWS_MAX {
            break;
        }
    }
    if let Ok(Some(runs)) = RunSet::read(0, &schema, &blobs(stream), READ_ROWS_MAX) {
        read_runs(&schema, runs);
    }
}

pub fn stream_seeds() -> Vec<Vec<u8>> {
    seeds(|rows| stream_of(&rows.schema(), &chunks_of(rows), &Vec::from_iter(0..rows.num_columns()), &[]).unwrap())
}

/// A first broadcast, which the first byte chooses, and then the input as the second.
pub fn abridged(input: &[u8]) {
    let (Some((&table, second)), mut roster) = (input.split_first(), Roster::default()) else { return };
    BROADCASTS[usize::from(table)].iter().for_each(|[first, _]| _ = roster.restore(first).unwrap());
    _ = roster.restore(&Bytes::copy_from_slice(second));
}

static BROADCASTS: LazyLock<Vec<Option<[Bytes; 2]>>> = LazyLock::new(|| {
    let broadcasts = |rows: RecordBatch| {
        let mut roster = Roster::default();
        let mut abridge = |rows: &RecordBatch| roster.abridge(&rows.schema(), &chunks_of(rows)).map(Bytes::from);
        Some([abridge(&rows.slice(0, rows.num_rows() * 3 / 4 + 1))?, abridge(&rows)?])
    };
    TABLES.iter().map(sparse).map(broadcasts).collect()
});

pub fn abridged_seeds() -> Vec<Vec<u8>> {
    let seeds =
        (0..=u8::MAX).zip(&*BROADCASTS).filter_map(|(table, both)| Some([&[table][..], &both.as_ref()?[1]].concat()));
    seeds.filter(|seed| seed.len() <= INPUT_BYTES_MAX).collect()
}

/// The encoder, on rows that the input spells out: every three bytes are one step of a walk.
pub fn rows(input: &[u8]) {
    let [types @ .., _, _, _] = &input[..input.len().min(7)] else { return };
    let steps = input[types.len()..].as_chunks::<3>().0;
    let Some(len) = steps.len().checked_div(types.len()).filter(|&len| len > 0) else { return };
    let rows = batch(types.iter().zip(steps.chunks_exact(len)).map(|(&kind, steps)| column(kind, steps)).collect());
    let (chunks, all) = (chunks_of(&rows), Vec::from_iter(0..rows.num_columns()));
    assert_same_rows(&Vec::from_iter(chunks.iter().map(|it| read_chunk(&rows.schema(), it, &all).unwrap())), &rows);
    assert_shuffled(&chunks, &rows);
    let (mut own, mut theirs) = (Roster::default(), Roster::default());
    for abridged in (0..2).filter_map(|_| own.abridge(&rows.schema(), &chunks)) {
        assert!(theirs.restore(&abridged.into()).unwrap() == chunks);
    }
}

pub fn column(kind: u8, steps: &[[u8; 3]]) -> ArrayRef {
    let values = steps.iter().scan(0_i64, |value, &[how, scale, step]| {
        let step = i64::from(step as i8);
        *value = match how % 8 {
            0 => step << (scale % 64),
            1 => step.wrapping_mul(10_i64.pow(u32::from(scale % 19))),
            2 => value.wrapping_add(step * SECOND),
            3 => !*value,
            _ => value.wrapping_add(step << (scale % 64)),
        };
        Some((how != u8::MAX).then_some(*value))
    });
    let text = |value: i64| {
        format!("{}{value:0width$}", ["M", "", "é-"][usize::from(kind) % 3], width = usize::from(kind >> 3))
    };
    match kind % 8 {
        0 => Arc::new(Int64Array::from_iter(values)),
        1 => Arc::new(TimestampMicrosecondArray::from_iter(values)),
        2 => Arc::new(Float64Array::from_iter(values.map(|it| it.map(|bits| f64::from_bits(bits as u64))))),
        3 => Arc::new(Float64Array::from_iter(values.map(|it| Some(it? as f64 / 10_f64.powi((kind >> 3).into()))))),
        4 => Arc::new(Float32Array::from_iter(values.map(|it| Some(it? as f32 / 100.0)))),
        5 => Arc::new(Decimal128Array::from_iter(values.map(|it| Some(i128::from(it?) << (kind >> 2))))),
        _ => Arc::new(StringArray::from_iter(values.map(|it| it.map(text)))),
    }
}

/// A clock, three series, and two columns of values.
pub fn rows_seeds() -> Vec<Vec<u8>> {
    let column = |step: fn(u8) -> [u8; 3]| (0..60).flat_map(step).collect::<Vec<u8>>();
    let columns = [
        column(|row| [2, 0, u8::from(row % 3 == 0)]),
        column(|row| [0, 0, row % 3]),
        column(|row| [0, 0, row % 3 * 40 + row % 2]),
        column(|row| [1, 1, row % 3 * 30 + row % 5]),
    ];
    (0..8).map(|kind| [vec![1, 78, 0, kind], columns.concat()].concat()).collect()
}
