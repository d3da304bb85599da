//! Takes the rows with some named values, such as one feeder's, out of stored chunks. It needs no plan.

use std::collections::BTreeSet;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use itertools::Itertools;
use xorcast_codec::{ChunkWriter, HeadColumns, read_chunk, retain_runs};
use xorcast_model::engine::{EngineError, NamedValues, Result};

use crate::error::failed;

pub fn sift(schema: &SchemaRef, values: &NamedValues, chunks: &[Bytes], bytes_max: usize) -> Result<Vec<Vec<Bytes>>> {
    if values.keys().any(|&column| column >= schema.fields().len()) {
        return Err(EngineError::Invalid("the table has no such column".into()));
    }
    let mut bytes = 0;
    let within_limit = |chunk| {
        let kept = sift_one(schema, values, chunk)?;
        bytes += kept.iter().map(Bytes::len).sum::<usize>();
        if bytes <= bytes_max { Ok(kept) } else { Err(EngineError::Local("too many rows match".into())) }
    };
    chunks.iter().map(within_limit).collect()
}

/// Whole runs go by their heads. Only if that leaves other rows too are they decoded.
fn sift_one(schema: &SchemaRef, values: &NamedValues, chunk: &Bytes) -> Result<Vec<Bytes>> {
    let (columns, texts): (Vec<_>, Vec<_>) = values.iter().map(|(&column, texts)| (column, texts)).unzip();
    let tests = columns.iter().map(|&column| HeadColumns { columns: vec![column], time_grain: None }).collect_vec();
    let passes = |test: usize, heads: &RecordBatch| is_among(heads.column(0), texts[test]).map(BooleanArray::from);
    let Some(chunk) = retain_runs(schema, chunk, &tests.iter().collect_vec(), &passes)? else { return Ok(Vec::new()) };

    let named = read_chunk(schema, &chunk, &columns)?;
    let mut matches = BooleanBuffer::new_set(named.num_rows());
    for (column, texts) in named.columns().iter().zip(texts) {
        matches = &matches & &is_among(column, texts)?;
    }
    match matches.count_set_bits() {
        0 => return Ok(Vec::new()),
        all if all == matches.len() => return Ok(vec![chunk]),
        _ => {}
    }
    let rows = read_chunk(schema, &chunk, &(0..schema.fields().len()).collect_vec())?;
    let (mut writer, mut kept) = (ChunkWriter::for_result(schema.clone()), Vec::new());
    let mut keep = |chunk| {
        kept.push(chunk);
        Ok(())
    };
    writer.push(&filter_record_batch(&rows, &matches.into()).map_err(failed)?, &mut keep)?;
    writer.finish(&mut keep).map(|()| kept)
}

fn is_among(column: &ArrayRef, texts: &BTreeSet<String>) -> Result<BooleanBuffer> {
    let spelled = cast(column, &DataType::Utf8View).map_err(failed)?;
    Ok(spelled.as_string_view().iter().map(|it| it.is_some_and(|it| texts.contains(it))).collect())
}
