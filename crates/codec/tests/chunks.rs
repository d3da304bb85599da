//! The stored format: rows come back exactly, and take few bytes.

mod common;
mod rosters;

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::*;
use arrow::compute::{SortColumn, lexsort_to_indices, take_record_batch};
use arrow::datatypes::{DataType, TimestampMicrosecondType};
use bytes::Bytes;
use common::*;
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use xorcast_codec::{ChunkWriter, read_chunk};

fn read_all(rows: &RecordBatch, chunks: &[Bytes], projection: &[usize]) -> Vec<RecordBatch> {
    chunks.iter().map(|chunk| read_chunk(&rows.schema(), chunk, projection).unwrap()).collect()
}

/// Also checks that the rows come back.
#[track_caller]
fn assert_bytes_per_row(rows: &RecordBatch, limit: f64) -> Vec<Bytes> {
    let chunks = chunks_of(rows);
    assert_same_rows(&read_all(rows, &chunks, &Vec::from_iter(0..rows.num_columns())), rows);
    let bytes_per_row = chunks.iter().map(Bytes::len).sum::<usize>() as f64 / rows.num_rows() as f64;
    assert!(bytes_per_row <= limit, "{bytes_per_row} bytes a row");
    chunks
}

fn replace(rows: &RecordBatch, column: usize, arrays: Vec<ArrayRef>) -> RecordBatch {
    let mut columns = rows.columns().to_vec();
    columns.splice(column..=column, arrays);
    batch(columns)
}

fn meter_numbers(rows: &RecordBatch) -> impl Iterator<Item = i64> {
    rows.column(1).as_string::<i32>().iter().map(|name| name.unwrap()[1..].parse().unwrap())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1_500))]

    #[test]
    fn any_rows_come_back_in_any_projection(seed: u64, picks in prop::collection::vec(0..99_usize, 0..5)) {
        let rows = any_table(seed);
        let chunks = chunks_of(&rows);
        assert_same_rows(&read_all(&rows, &chunks, &Vec::from_iter(0..rows.num_columns())), &rows);
        let projection: Vec<usize> = picks.iter().map(|pick| pick % rows.num_columns()).collect();
        assert_same_rows(&read_all(&rows, &chunks, &projection), &rows.project(&projection).unwrap());
    }
}

// The readings' two values hold 7 bits of noise. With a series missed, a row takes over 4 bytes.
const READING_BYTES_MAX: f64 = 1.4;

#[test]
fn series_are_found_in_arrival_order_and_in_series_order() {
    let rows = readings(500, 120, SECOND, 1);
    assert_bytes_per_row(&rows, READING_BYTES_MAX);
    let keys = [1, 0].map(|column| SortColumn { values: rows.column(column).clone(), options: None });
    let sorted = take_record_batch(&rows, &lexsort_to_indices(&keys, None).unwrap()).unwrap();
    assert_bytes_per_row(&sorted, READING_BYTES_MAX);
}

#[test]
fn a_minute_that_spans_several_sorts_takes_no_more() {
    let rows = readings(30_000, 60, SECOND, 11);
    assert_bytes_per_row(&rows, READING_BYTES_MAX);
    // A name of another pattern, which comes late, makes the last sort number all the others anew.
    let names = rows.column(1).as_string::<i32>().iter().enumerate();
    let names = names.map(|(row, name)| if row == 1_700_000 { Some("A7") } else { name });
    assert_bytes_per_row(&replace(&rows, 1, vec![Arc::new(StringArray::from_iter(names))]), READING_BYTES_MAX);
}

#[test]
fn series_are_found_at_any_step() {
    for step in [8 * SECOND, MINUTE, 15 * MINUTE] {
        assert_bytes_per_row(&readings(200, 300, step, 2), READING_BYTES_MAX);
        assert_bytes_per_row(&readings(1, 20_000, step, 3), READING_BYTES_MAX);
    }
}

#[test]
fn series_are_found_under_any_names() {
    let rows = readings(500, 120, SECOND, 4);
    let numbers = || meter_numbers(&rows);
    let integers = Int64Array::from_iter_values(numbers());
    assert_bytes_per_row(&replace(&rows, 1, vec![Arc::new(integers)]), READING_BYTES_MAX);
    let mixed = StringArray::from_iter_values(numbers().map(|n| format!("{}{n:09}", ["M", "PT-"][n as usize % 2])));
    assert_bytes_per_row(&replace(&rows, 1, vec![Arc::new(mixed)]), READING_BYTES_MAX);
    let free = StringArray::from_iter_values(numbers().map(|n| format!("{n:x}.grid")));
    assert_bytes_per_row(&replace(&rows, 1, vec![Arc::new(free)]), READING_BYTES_MAX + 0.05);

    let distinct = Vec::from_iter(BTreeSet::from_iter(numbers()));
    let ranks = || numbers().map(|number| distinct.binary_search(&number).unwrap() as i32);
    let sites = Int32Array::from_iter_values(ranks().map(|rank| rank / 20));
    let channels = Int32Array::from_iter_values(ranks().map(|rank| rank % 20));
    let two_part = replace(&rows.project(&[0, 1, 3, 4, 5]).unwrap(), 1, vec![Arc::new(sites), Arc::new(channels)]);
    assert_bytes_per_row(&two_part, READING_BYTES_MAX);
}

// Of these, 22.3 bits say which meter it is, and 19 are the values' own.
const SPARSE_BYTES_MAX: f64 = 5.6;

#[test]
fn one_reading_of_each_meter_takes_little_more_than_its_name_and_values() {
    let rows = readings(20_000, 1, MINUTE, 12);
    assert_bytes_per_row(&rows, SPARSE_BYTES_MAX);
    let numbers = || meter_numbers(&rows);
    let integers = [1_000_000_000, 37].map(|it| Arc::new(Int64Array::from_iter_values(numbers().map(|n| n % it))) as _);
    assert_bytes_per_row(&replace(&rows.project(&[0, 1, 3, 4, 5]).unwrap(), 1, integers.into()), SPARSE_BYTES_MAX);
    let jittered = TimestampMicrosecondArray::from_iter_values(numbers().map(|n| n / 7 % 60 * SECOND));
    assert_bytes_per_row(&replace(&rows, 0, vec![Arc::new(jittered)]), SPARSE_BYTES_MAX + 0.8);
}

#[test]
fn meters_of_mixed_rates_take_what_they_do_apart() {
    let sparse = readings(20_000, 1, MINUTE, 13);
    for meters in [50, 300, 2_000] {
        let dense = readings(meters, 60, SECOND, 14);
        let apart = chunks_of(&sparse).concat().len() + chunks_of(&dense).concat().len();
        let both = arrow::compute::concat_batches(&dense.schema(), [&dense, &sparse]).unwrap();
        let in_time = lexsort_to_indices(&[SortColumn { values: both.column(0).clone(), options: None }], None);
        let both = take_record_batch(&both, &in_time.unwrap()).unwrap();
        assert_bytes_per_row(&both, 1.02 * apart as f64 / both.num_rows() as f64);
    }
}

#[test]
fn hex_names_come_back_as_they_were_spelled() {
    let spellings: [fn(u128) -> Option<String>; 6] = [
        |n| Some(format!("{n:032x}")),
        |n| (n % 9 > 0).then(|| format!("dead-{n:032X}/é")),
        |n| Some(format!("{:04x}:{:08x}", n as u16, (n >> 64) as u32)),
        |n| Some(if n % 500 == 0 { format!("{n:032X}") } else { format!("{n:032x}") }),
        |n| Some(format!("{n:032x}{:x}", n % 13)),
        |n| Some(format!("{:017x}", n >> 60).replace("fff", "ggg")),
    ];
    for rows in [readings(1_500, 1, MINUTE, 15), readings(30, 50, SECOND, 15)] {
        for spell in spellings {
            let names = meter_numbers(&rows).map(|n| spell(xxhash_rust::xxh3::xxh3_128(&n.to_le_bytes())));
            assert_bytes_per_row(&replace(&rows, 1, vec![Arc::new(StringArray::from_iter(names))]), 25.0);
        }
    }
}

#[test]
fn floats_read_from_text_cost_what_decimals_do() {
    let rows = readings(200, 120, SECOND, 5);
    for float in [DataType::Float32, DataType::Float64] {
        let floats = arrow::compute::cast(rows.column(4), &float).unwrap();
        assert_bytes_per_row(&replace(&rows, 4, vec![floats]), READING_BYTES_MAX + 0.05);
    }
}

#[test]
fn each_chunk_has_whole_runs_from_every_minute() {
    let rows = readings(300, 240, SECOND, 6);
    let mut runs = BTreeSet::new();
    for chunk in read_all(&rows, &chunks_of(&rows), &[0, 1]) {
        assert!((3_000..=4_500).contains(&chunk.num_rows()));
        let minutes = || chunk.column(0).as_primitive::<TimestampMicrosecondType>().values().iter().map(|t| t / MINUTE);
        assert_eq!(BTreeSet::from_iter(minutes()).len(), 4);
        for run in BTreeSet::from_iter(meter_numbers(&chunk).zip(minutes())) {
            assert!(runs.insert(run), "a run is in two chunks");
        }
    }
}

#[test]
fn noise_does_not_grow_and_its_chunks_stay_small() {
    let mut rng = StdRng::seed_from_u64(7);
    let mut noise = |len| -> ArrayRef {
        let values = (0..5_000).map(|_| (0..len).map(|_| rng.random()).collect::<Vec<u8>>());
        Arc::new(BinaryArray::from_iter_values(values))
    };
    let chunks = assert_bytes_per_row(&batch(vec![noise(10), noise(90)]), 100.1);
    assert!(chunks.iter().all(|chunk| chunk.len() < 40_000));
}

#[test]
fn free_text_is_compressed() {
    let notes = (0..10_000).map(|row| format!("breaker {} opened on overcurrent, crew notified", row * 7 % 1_000));
    assert_bytes_per_row(&batch(vec![Arc::new(StringArray::from_iter_values(notes))]), 5.0);
}

#[test]
fn rows_with_no_columns_are_counted() {
    assert_bytes_per_row(&readings(100, 100, SECOND, 8).project(&[]).unwrap(), 0.01);
}

#[test]
fn a_huge_value_comes_back() {
    let values = [vec![1; 20 << 20], vec![], vec![2; 100_000]];
    assert_bytes_per_row(&batch(vec![Arc::new(BinaryArray::from_iter_values(values))]), f64::MAX);
}

#[test]
fn chunks_leave_the_writer_before_it_is_finished() {
    let rows = readings(1_000, 100, SECOND, 9);
    let (mut writer, mut read) = (ChunkWriter::new(rows.schema()), 0);
    let mut count = |chunk: Bytes| {
        read += read_chunk(&rows.schema(), &chunk, &[])?.num_rows();
        Ok(())
    };
    (0..20).for_each(|_| writer.push(&rows, &mut count).unwrap());
    assert!(read > 5 * rows.num_rows());
}

#[test]
fn other_columns_and_other_versions_are_named() {
    let rows = readings(3, 60, SECOND, 10);
    let (mut chunk, other) = (chunks_of(&rows)[0].to_vec(), rows.project(&[1, 0]).unwrap());
    assert!(read_chunk(&other.schema(), &chunk, &[0]).unwrap_err().to_string().contains("other columns"));
    assert!(ChunkWriter::new(rows.schema()).push(&other, &mut |_| Ok(())).is_err());
    chunk[2] += 2;
    assert!(read_chunk(&rows.schema(), &chunk, &[0]).unwrap_err().to_string().contains("format 4"));
}

#[test]
fn a_decimal_past_its_precision_is_refused_not_cut() {
    let rows = batch(vec![Arc::new(Decimal128Array::from(vec![1 << 70]).with_precision_and_scale(9, 0).unwrap())]);
    let error = ChunkWriter::new(rows.schema()).push(&rows, &mut |_| Ok(())).unwrap_err();
    assert!(error.to_string().contains("overflows"));
}

#[test]
fn names_may_change_their_pattern_in_any_batch() {
    let rows = readings(20, 60, 1, 1);
    let half = rows.num_rows() / 2;
    let spellings: [fn(i64) -> Option<String>; 4] =
        [|n| Some(format!("M{n:09}")), |n| Some(format!("A-{n:010}")), |n| Some(format!("{n} High St")), |_| None];
    for (early, late) in spellings.iter().flat_map(|early| spellings.iter().map(move |late| (early, late))) {
        let name = |(row, number)| if row < half { early(number) } else { late(number) };
        let rows =
            replace(&rows, 1, vec![Arc::new(StringArray::from_iter(meter_numbers(&rows).enumerate().map(name)))]);
        let (mut writer, mut chunks) = (ChunkWriter::new(rows.schema()), Vec::new());
        let mut keep = |chunk| {
            chunks.push(chunk);
            Ok(())
        };
        writer.push(&rows.slice(0, half), &mut keep).unwrap();
        writer.push(&rows.slice(half, rows.num_rows() - half), &mut keep).unwrap();
        writer.finish(&mut keep).unwrap();
        assert_same_rows(&read_all(&rows, &chunks, &Vec::from_iter(0..rows.num_columns())), &rows);
        assert!(chunks == chunks_of(&rows));
    }
}
