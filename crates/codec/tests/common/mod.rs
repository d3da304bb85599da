//! Made-up tables, and a way to compare rows whatever their order.

use std::sync::Arc;

use arrow::array::*;
use arrow::compute::concat_batches;
use arrow::datatypes::*;
use arrow::row::{RowConverter, SortField};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use xorcast_codec::ChunkWriter;

pub const SECOND: i64 = 1_000_000;
pub const MINUTE: i64 = 60 * SECOND;

pub fn batch(columns: Vec<ArrayRef>) -> RecordBatch {
    let named = columns.into_iter().enumerate().map(|(index, array)| (format!("c{index}"), array, true));
    RecordBatch::try_from_iter_with_nullable(named).unwrap()
}

pub fn chunks_of(rows: &RecordBatch) -> Vec<Bytes> {
    let mut chunks = Vec::new();
    let mut keep = |chunk| {
        chunks.push(chunk);
        Ok(())
    };
    let mut writer = ChunkWriter::new(rows.schema());
    for start in (0..rows.num_rows()).step_by(1_000) {
        writer.push(&rows.slice(start, 1_000.min(rows.num_rows() - start)), &mut keep).unwrap();
    }
    writer.finish(&mut keep).unwrap();
    chunks
}

/// Each row as bytes, which tell apart all values, even two NaNs.
pub fn row_bytes(rows: &RecordBatch) -> Vec<Vec<u8>> {
    if rows.num_columns() == 0 {
        return vec![Vec::new(); rows.num_rows()];
    }
    let fields = rows.columns().iter().map(|array| SortField::new(array.data_type().clone())).collect();
    let converted = RowConverter::new(fields).unwrap().convert_columns(rows.columns()).unwrap();
    converted.iter().map(|row| row.data().to_vec()).collect()
}

#[track_caller]
pub fn assert_same_rows(actual: &[RecordBatch], expected: &RecordBatch) {
    let [mut actual, mut expected] = [&concat_batches(&expected.schema(), actual).unwrap(), expected].map(row_bytes);
    actual.sort();
    expected.sort();
    assert_eq!(actual.len(), expected.len());
    assert!(actual == expected, "the rows differ");
}

/// Time, meter, feeder, revision and two values, as they would arrive: a few late, lost or NULL.
pub fn readings(meters: usize, steps: i64, step: i64, seed: u64) -> RecordBatch {
    let mut rng = StdRng::seed_from_u64(seed);
    let names: Vec<u32> = (0..meters).map(|_| rng.random_range(0..1_000_000_000)).collect();
    let mut rows = Vec::new();
    for at in 0..steps {
        for &name in &names {
            if rng.random_bool(0.99) {
                let time = 30_000_000 * MINUTE + at * step;
                rows.push((time + rng.random_range(0..3 * step), time, name));
            }
        }
    }
    rows.sort();
    let mut values = |spread: u32, noise: i128| -> ArrayRef {
        let value = |&(_, _, name): &(i64, i64, u32)| {
            rng.random_bool(0.999).then(|| i128::from(name % spread) + rng.random_range(0..noise))
        };
        Arc::new(rows.iter().map(value).collect::<Decimal128Array>().with_precision_and_scale(9, 3).unwrap())
    };
    let (power, volts) = (values(5_000, 32), values(100, 4));
    batch(vec![
        Arc::new(TimestampMicrosecondArray::from_iter_values(rows.iter().map(|row| row.1))),
        Arc::new(StringArray::from_iter_values(rows.iter().map(|row| format!("M{:09}", row.2)))),
        Arc::new(StringArray::from_iter_values(rows.iter().map(|row| format!("F{:04}", row.2 % 37)))),
        Arc::new(Int32Array::from_iter_values(rows.iter().map(|_| rng.random_bool(0.005).into()))),
        power,
        volts,
    ])
}

/// Numbers of one random habit, with NULLs at one random rate.
fn numbers(rng: &mut StdRng, len: usize) -> Vec<Option<i64>> {
    let (habit, shift) = (rng.random_range(0..8), rng.random_range(0..64));
    let null_rate = [0.0, 0.0, 0.0, 0.01, 0.5, 1.0][rng.random_range(0..6)];
    let mut level = rng.random::<i64>() >> rng.random_range(0..64);
    let mut next = |row: i64| {
        if rng.random_bool(0.02) {
            level = level.wrapping_add(rng.random::<i64>() >> rng.random_range(0..64));
        }
        let value = match habit {
            0 => row % 5,
            1 => level,
            2 => level.wrapping_add(rng.random::<i64>() >> shift),
            3 => level.wrapping_add(row),
            4 => [i64::MIN, i64::MAX, 0, -1, 1][rng.random_range(0..5)],
            5 => rng.random_range(-900..900) * 10_i64.pow(shift / 4),
            6 => (row - 200) * SECOND,
            _ => level.wrapping_add(rng.random_range(0..20)),
        };
        (!rng.random_bool(null_rate)).then_some(value)
    };
    (0..len as i64).map(&mut next).collect()
}

fn any_array(rng: &mut StdRng, len: usize) -> ArrayRef {
    let values = numbers(rng, len).into_iter();
    macro_rules! array {
        ($array:ty, $convert:expr) => {
            values.map(|value| value.map($convert)).collect::<$array>()
        };
    }
    match rng.random_range(0..29) {
        0 => Arc::new(array!(Int64Array, |v| v)),
        1 => Arc::new(array!(UInt64Array, |v| v as u64)),
        2 => Arc::new(array!(Int8Array, |v| v as i8)),
        3 => Arc::new(array!(UInt16Array, |v| v as u16)),
        4 => Arc::new(array!(Date32Array, |v| v as i32)),
        5 => Arc::new(array!(BooleanArray, |v| v & 1 == 1)),
        6 => Arc::new(array!(Float64Array, |v| f64::from_bits(v as u64))),
        7 => Arc::new(array!(Float64Array, |v| v as f64 / -1_000.0)),
        8 => Arc::new(array!(Float32Array, |v| f32::from_bits(v as u32))),
        9 => Arc::new(array!(Float32Array, |v| v as f32 / 10.0)),
        10 => Arc::new(array!(Decimal128Array, |v| i128::from(v) * i128::from(v / 2) * v.signum() as i128)),
        11 => Arc::new(array!(Decimal128Array, |v| [i128::MIN, i128::MAX, -1, 1 << 63][v as usize % 4])),
        12 => Arc::new(array!(Decimal128Array, |v| i128::from(v / 10)).with_precision_and_scale(18, 2).unwrap()),
        13 | 14 => Arc::new(array!(TimestampMicrosecondArray, |v| v)),
        15 => Arc::new(array!(TimestampNanosecondArray, |v| v).with_timezone("Europe/Paris")),
        16 => Arc::new(array!(StringArray, |v| format!("M{v}"))),
        17 => Arc::new(array!(StringViewArray, |v| format!("{v:x} é"))),
        18 => Arc::new(array!(LargeStringArray, |v| ["", "007", "7", "a0"][v as usize % 4])),
        19 => Arc::new(array!(BinaryArray, |v| v.to_le_bytes().repeat(v as usize % 40))),
        20 => Arc::new(array!(StringArray, |v| format!("{v:025}"))),
        21 => {
            let lists = values.map(|value| value.map(|v| (0..v & 3).map(move |at| (at != 1).then_some(v))));
            Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(lists))
        }
        22 => Arc::new(StructArray::from(batch(vec![any_array(rng, len), any_array(rng, len)]))),
        23 => Arc::new(array!(DictionaryArray<Int32Type>, |v| ["on", "off", ""][v as usize % 3])),
        24 => Arc::new(array!(Decimal256Array, |v| i256::from_parts(v as u128, v.into()))),
        25 => Arc::new(array!(IntervalMonthDayNanoArray, |v| IntervalMonthDayNano::new(1, v as i32, v))),
        26 => Arc::new(array!(StringArray, |v| "long ".repeat(50 + v as usize % 2 * 10))),
        27 => Arc::new(array!(Float64Array, |v| f64::from(v as f32 / 7.0))),
        _ => Arc::new(NullArray::new(len)),
    }
}

/// Columns of any types, alone or beside readings, so that they are also coded in runs.
pub fn any_table(seed: u64) -> RecordBatch {
    let mut rng = StdRng::seed_from_u64(seed);
    let step = [SECOND, 1_001, 15 * MINUTE][rng.random_range(0..3)];
    let (meters, steps) = (rng.random_range(1..8), rng.random_range(2..300));
    let dense = || readings(meters, steps, step, seed);
    let sparse = || readings(meters * steps as usize, 1 + steps % 2, step, seed);
    // The fuzzer's findings name their tables by the first 256 seeds.
    let base = match (seed >> 8) % 4 {
        0 | 1 => dense(),
        2 => sparse(),
        _ => concat_batches(&dense().schema(), &[dense(), sparse()]).unwrap(),
    };
    let mut columns = if rng.random() { base.columns().to_vec() } else { Vec::new() };
    for _ in 0..rng.random_range(1..4) {
        columns.insert(rng.random_range(0..=columns.len()), any_array(&mut rng, base.num_rows()));
    }
    let skipped = rng.random_range(0..3).min(base.num_rows() / 2);
    batch(columns).slice(skipped, base.num_rows() - skipped)
}
