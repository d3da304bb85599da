//! Runs stages on DataFusion.

mod as_of;
mod execute;
mod fast;
mod feed;
mod lookups;
mod map;
mod merge;
mod merge_joins;
mod paced;
mod partial_rows;
mod pass;
mod pool;
mod rank;
mod reduce;
mod rows_in;
mod sides;
mod sieve;
mod slicer;
mod sort;
mod spill_files;
mod splitting;
mod stage;
mod token;
mod unread;
mod width;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use itertools::Itertools;
use xorcast_model::engine::{Result, weight};
use xorcast_model::{Blob, Scratch};

pub use self::execute::{Limits, check, execute};
pub use self::fast::FastReduce;
pub use self::lookups::Lookups;
pub use self::rows_in::RowsInRule;
pub use self::sides::Sides;
pub use self::splitting::splitters;
pub use self::stage::SqlStage;
pub use self::token::KeyBytes;
use crate::error::failed;
pub use paced::unpaced;
pub use xorcast_operators::check_may_go_on;

type Emit<'a> = &'a mut (dyn FnMut(RecordBatch) -> Result<()> + Send);

/// The first columns of `batch`, under the names of `schema`.
pub fn relabel(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows())).with_match_field_names(false);
    let columns = batch.columns()[..schema.fields().len()].to_vec();
    RecordBatch::try_new_with_options(schema.clone(), columns, &options).map_err(failed)
}

/// A sink that adds to `blobs`.
pub fn keep_in(scratch: &Scratch, blobs: &mut Vec<Blob>) -> impl FnMut(Bytes) -> Result<()> + Send {
    |bytes| {
        blobs.push(scratch.keep(bytes)?);
        Ok(())
    }
}

fn weigh_chunk(schema: &SchemaRef, chunk: &Bytes) -> Result<u64> {
    Ok(weight(chunk.len() as u64, xorcast_codec::count_rows(schema, chunk)? as u64))
}

pub fn weigh_chunks(schema: &SchemaRef, chunks: &[Blob]) -> Result<u64> {
    chunks.iter().map(|chunk| weigh_chunk(schema, &chunk.read_all()?)).sum()
}

pub fn csv_rows(batch: &RecordBatch, columns: usize) -> Result<Bytes> {
    let mut text = Vec::new();
    xorcast_table::write_csv_rows(&batch.project(&(0..columns).collect_vec()).map_err(failed)?, &mut text)?;
    Ok(text.into())
}

/// Counts only its own part of buffers that it shares with other batches.
fn decoded_bytes(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(|column| column.to_data().get_slice_memory_size().unwrap_or(0)).sum()
}
