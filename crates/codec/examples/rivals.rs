//! Compresses one file's columns with pco and with zstd, to compare with `measure`. The sort is not timed.
//!
//!     cargo run --release -p xorcast-codec --features pco --example rivals -- SCHEMA.sql FILE SORT_COLUMN...

mod cost;

use std::path::Path;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::{SortColumn, cast, concat_batches, lexsort_to_indices, take_record_batch};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use cost::{Cost, Result};
use xorcast_table::Table;

/// A column as the rivals like it best: numbers, or else text.
enum Plain {
    Integers(Vec<i64>),
    Floats(Vec<f64>),
    Text(Vec<u8>),
}

impl Plain {
    /// NULLs are left out, at no charge.
    fn of(array: &ArrayRef) -> Result<Self> {
        Ok(match array.data_type() {
            DataType::Utf8 => {
                let mut texts: Vec<&str> = array.as_string::<i32>().iter().flatten().collect();
                let numbers = texts.iter().map(|text| text.trim_start_matches(char::is_alphabetic).parse().ok());
                numbers.collect::<Option<_>>().map(Self::Integers).unwrap_or_else(|| {
                    texts.dedup();
                    Self::Text(texts.concat().into_bytes())
                })
            }
            DataType::Decimal128(..) => {
                Self::Integers(array.as_primitive::<Decimal128Type>().iter().flatten().map(|it| it as i64).collect())
            }
            DataType::Float64 => Self::Floats(array.as_primitive::<Float64Type>().iter().flatten().collect()),
            _ => Self::Integers(cast(array, &DataType::Int64)?.as_primitive::<Int64Type>().iter().flatten().collect()),
        })
    }

    fn pco(&self) -> Result<usize> {
        let config = pco::ChunkConfig::default();
        Ok(match self {
            Self::Integers(values) => pco::standalone::simple_compress(values, &config)?.len(),
            Self::Floats(values) => pco::standalone::simple_compress(values, &config)?.len(),
            Self::Text(_) => self.zstd()?,
        })
    }

    /// Integers go as deltas, with bytes of like rank together.
    fn zstd(&self) -> Result<usize> {
        let bytes = match self {
            Self::Integers(values) => {
                let deltas = || [0].iter().chain(values).zip(values).map(|(a, b)| b.wrapping_sub(*a));
                (0..8).flat_map(|rank| deltas().map(move |it| (((it << 1) ^ (it >> 63)) >> (8 * rank)) as u8)).collect()
            }
            Self::Floats(values) => values.iter().flat_map(|value| value.to_le_bytes()).collect(),
            Self::Text(text) => text.clone(),
        };
        Ok(zstd::bulk::compress(&bytes, 3)?.len())
    }
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [definition, file, order @ ..] = arguments.as_slice() else {
        return Err("usage: rivals SCHEMA.sql FILE SORT_COLUMN...".into());
    };
    let table = Table::parse(&std::fs::read_to_string(definition)?)?;
    let batches = table.read(Path::new(file), file)?.collect::<std::result::Result<Vec<_>, _>>()?;
    let rows = concat_batches(&table.schema(), &batches)?;
    let key = |name: &String| Some(SortColumn { values: rows.column_by_name(name)?.clone(), options: None });
    let keys = order.iter().map(key).collect::<Option<Vec<_>>>().ok_or("no such column")?;
    let rows =
        if keys.is_empty() { rows.clone() } else { take_record_batch(&rows, &lexsort_to_indices(&keys, None)?)? };
    for block_rows in [4_000, 1_000, 60] {
        let (mut pco, mut zstd) = (Cost::default(), Cost::default());
        let starts = (0..rows.num_rows()).step_by(block_rows);
        let blocks = starts.map(|start| rows.slice(start, block_rows.min(rows.num_rows() - start)));
        let columns =
            blocks.flat_map(|block| block.columns().to_vec()).map(|it| Plain::of(&it)).collect::<Result<Vec<_>>>()?;
        pco.bytes = pco.time(|| columns.iter().map(Plain::pco).sum::<Result<usize>>())?;
        zstd.bytes = zstd.time(|| columns.iter().map(Plain::zstd).sum::<Result<usize>>())?;
        pco.print(&format!("pco, blocks of {block_rows}"), rows.num_rows());
        zstd.print(&format!("zstd, blocks of {block_rows}"), rows.num_rows());
    }
    Ok(())
}
