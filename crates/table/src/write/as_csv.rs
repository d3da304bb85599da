//! Gives some columns of a Parquet output as the CSV that its query would have written.

use bytes::Bytes;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use xorcast_model::engine::{EngineError, Result};

use super::{csv_header, write_csv_rows};

/// A dictionary can make a few rows very long.
const BATCH_ROWS: usize = 256;

/// `None` if it lacks one of the columns, or they take more than `bytes_max`.
pub fn columns_as_csv(parquet: Bytes, names: &[&str], bytes_max: usize) -> Result<Option<Vec<u8>>> {
    let unreadable =
        |problem: &dyn std::fmt::Display| EngineError::Query(format!("a result cannot be read: {problem}"));
    let builder = ParquetRecordBatchReaderBuilder::try_new(parquet).map_err(|it| unreadable(&it))?;
    let Ok(places) =
        names.iter().map(|name| builder.schema().index_of(name)).collect::<std::result::Result<Vec<_>, _>>()
    else {
        return Ok(None);
    };
    let wanted = ProjectionMask::roots(builder.parquet_schema(), places);
    let batches = builder.with_projection(wanted).with_batch_size(BATCH_ROWS).build().map_err(|it| unreadable(&it))?;
    let mut csv = csv_header(&arrow::array::RecordBatchReader::schema(&batches));
    for batch in batches {
        write_csv_rows(&batch.map_err(|it| unreadable(&it))?, &mut csv)?;
        if csv.len() > bytes_max {
            return Ok(None);
        }
    }
    Ok(Some(csv))
}
