//! Turns a schedule's result into chunks.

use arrow::array::RecordBatch;
use xorcast_codec::ChunkWriter;
use xorcast_model::engine::{Result, ResultFile, Sink};
use xorcast_table::{Table, read_result};

use crate::{error, sql};

pub fn read(table: &Table, file: &ResultFile, chunks: Sink<'_>) -> Result<()> {
    let mut writer = ChunkWriter::new(table.schema());
    read_result(table, file, &mut |batch| {
        let columns = batch.columns().iter().map(sql::canonical_floats).collect();
        writer.push(&RecordBatch::try_new(batch.schema(), columns).map_err(error::failed)?, chunks)
    })?;
    writer.finish(chunks)
}
