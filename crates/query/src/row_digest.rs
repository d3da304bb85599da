//! A digest of a file's rows, whatever their order, spelling and format. The log stores it, so it must never change.

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::DataType;
use xorcast_model::Digest;
use xorcast_table::Table;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

#[derive(Default)]
pub struct RowDigest(u128);

impl RowDigest {
    /// `None` if copies do no harm.
    pub fn of(table: &Table) -> Option<Self> {
        table.minds_equal_files().then(Self::default)
    }

    pub fn add(&mut self, batch: &RecordBatch) {
        let mut rows = vec![0; batch.num_rows()];
        for (number, column) in (0..).zip(batch.columns()) {
            match column.data_type() {
                DataType::Utf8 => {
                    let texts = column.as_string::<i32>();
                    mix(&mut rows, number, column, |row| texts.value(row))
                }
                DataType::Boolean => mix(&mut rows, number, column, |row| [u8::from(column.as_boolean().value(row))]),
                other => {
                    let (data, width) =
                        (column.to_data(), other.primitive_width().expect("a table has no other types"));
                    let values = &data.buffers()[0][data.offset() * width..];
                    mix(&mut rows, number, column, |row| &values[row * width..][..width])
                }
            }
        }
        self.0 = rows.iter().fold(self.0, |sum, row| sum.wrapping_add(xxh3_128(&row.to_le_bytes())));
    }

    /// `None` without rows.
    pub fn finish(self) -> Option<Digest> {
        (self.0 != 0).then(|| Digest(self.0.to_le_bytes()))
    }
}

/// A NULL changes nothing, so neither does a column that was added to the table.
fn mix<T: AsRef<[u8]>>(rows: &mut [u64], number: u64, column: &dyn Array, value: impl Fn(usize) -> T) {
    let nulls = column.nulls();
    for (row, hash) in rows.iter_mut().enumerate().filter(|(row, _)| nulls.is_none_or(|it| it.is_valid(*row))) {
        *hash = xxh3_64_with_seed(value(row).as_ref(), xxh3_64_with_seed(&hash.to_le_bytes(), number));
    }
}
