//! The output formats. Their bytes depend only on the rows and their order.

mod as_csv;
mod csv;
mod csv_records;
mod end_of_day;
mod parquet;
mod read_back;
mod text;

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use xorcast_model::engine::EngineError;

pub use self::as_csv::columns_as_csv;
pub use self::csv::{csv_header, write_csv_rows};
pub use self::parquet::ParquetWriter;
pub use self::read_back::{
    has_lone_empty_cell, lacking_column, read_result, result_columns, result_places, result_schema, share_column,
};

/// One type for all the ways in which Arrow can lay out the same values.
pub(crate) fn plain_type(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Dictionary(_, values) => plain_type(values),
        DataType::RunEndEncoded(_, values) => plain_type(values.data_type()),
        DataType::Utf8View | DataType::LargeUtf8 => DataType::Utf8,
        DataType::BinaryView | DataType::LargeBinary => DataType::Binary,
        DataType::Decimal32(precision, scale) | DataType::Decimal64(precision, scale) => {
            DataType::Decimal128(*precision, *scale)
        }
        DataType::Float16 => DataType::Float32,
        DataType::Date64 => DataType::Date32,
        other => other.clone(),
    }
}

/// A name whose `key` is taken gets a number: `n`, `n_1`, `n_2`.
fn distinct_names<'a>(names: impl Iterator<Item = &'a str>, reserved: &[&str], key: fn(&str) -> String) -> Vec<String> {
    let mut taken = BTreeSet::from_iter(reserved.iter().map(|name| key(name)));
    let free = |name: &str| {
        let mut names = [name.to_owned()].into_iter().chain((1..).map(|number| format!("{name}_{number}")));
        names.find(|name| taken.insert(key(name))).expect("the numbers do not end")
    };
    names.map(free).collect()
}

fn unwritable(error: impl std::fmt::Display) -> EngineError {
    EngineError::Query(format!("the output cannot be written: {error}"))
}
