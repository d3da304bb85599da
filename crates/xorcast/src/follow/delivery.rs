//! What one change means for its window in a copy.

use anyhow::{Context, Result};
use arrow::row::{RowConverter, SortField};
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use xorcast_model::Window;
use xorcast_node::ErrorKind;
use xorcast_node::api::{Change, ChangeKind, Job, ResultRows, WRITTEN_OFF};

use crate::client::Client;

pub const PROVISIONAL: &str = "provisional";
const OLD_BOX: &str = "a box of release 0.6.0 answered, and this follower needs a later one";

pub struct Delivery {
    pub change: Change,
    pub window: Window,
    /// After the change.
    pub cursor: String,
    pub rows: Rows,
    /// Its rows may yet come back with their disks.
    pub is_written_off: bool,
}

/// A result that has expired has no rows to give, which must not empty the copy.
pub enum Rows {
    Replace(Bytes),
    Mark { is_provisional: bool },
    Keep,
}

impl Delivery {
    pub async fn fetch(client: &Client, change: Change, is_from_start: bool) -> Result<Self> {
        let cursor = change.cursor.clone().context(OLD_BOX)?;
        let window = change.window.parse().map_err(anyhow::Error::msg)?;
        let mark = matches!(change.kind, ChangeKind::Outdated | ChangeKind::Void);
        let mut is_written_off = false;
        let rows = match client.download("/v1/result/rows", &ResultRows { id: change.job_id.clone(), mark }).await {
            Err(error) if error.kind == ErrorKind::NotFound => {
                is_written_off = error.to_string().ends_with(WRITTEN_OFF);
                let query = [("id", &change.job_id)];
                anyhow::ensure!(is_written_off || client.get::<Job>("/v1/job", &query).await?.output_expired, OLD_BOX);
                let was_missed =
                    change.kind == ChangeKind::Committed && change.is_revision == Some(true) && !is_from_start;
                // What has outlived its schedule's `--keep` goes as soon as its tables are confirmed.
                match mark || was_missed || change.of_confirmation {
                    true => Rows::Mark { is_provisional: mark || was_missed || is_written_off || change.provisional },
                    false => Rows::Keep,
                }
            }
            parquet => Rows::Replace(parquet?),
        };
        Ok(Self { change, window, cursor, rows, is_written_off })
    }

    pub fn parquet(&self) -> Option<&Bytes> {
        if let Rows::Replace(parquet) = &self.rows { Some(parquet) } else { None }
    }
}

pub fn reader(parquet: &Bytes) -> Result<ParquetRecordBatchReaderBuilder<Bytes>> {
    Ok(ParquetRecordBatchReaderBuilder::try_new(parquet.clone())?)
}

/// Whether `new` has each row of `old`, as often. It may have more columns.
pub fn has_rows_of(new: &Bytes, old: &Bytes) -> Result<bool> {
    let (columns, new_columns) = (reader(old)?.schema().fields().to_vec(), reader(new)?.schema().fields().to_vec());
    if !columns.iter().all(|it| new_columns.contains(it)) {
        return Ok(false);
    }
    let converter = RowConverter::new(columns.iter().map(|it| SortField::new(it.data_type().clone())).collect())?;
    let mut lacking = std::collections::HashMap::new();
    for (file, step) in [(old, 1_i64), (new, -1)] {
        for batch in reader(file)?.build()? {
            let batch = batch?;
            let values = Vec::from_iter(columns.iter().filter_map(|it| batch.column_by_name(it.name()).cloned()));
            converter.convert_columns(&values)?.iter().for_each(|row| *lacking.entry(row.owned()).or_insert(0) += step);
        }
    }
    Ok(lacking.into_values().all(|count| count <= 0))
}

pub fn has_no_rows(parquet: &Bytes) -> Result<bool> {
    Ok(reader(parquet)?.metadata().file_metadata().num_rows() == 0)
}
