//! Writes CSV: commas, LF, and quotes only where they are needed. Rows written apart can be joined end to end.

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::cast_with_options;
use arrow::datatypes::{DataType, Schema};
use itertools::Itertools;
use xorcast_model::engine::Result;

use super::{plain_type, text, unwritable};
use crate::CHECKED_CAST;

pub fn csv_header(schema: &Schema) -> Vec<u8> {
    let mut out = Vec::new();
    for field in schema.fields() {
        let start = out.len();
        out.extend_from_slice(field.name().as_bytes());
        quote_if_needed(&mut out, start);
        out.push(b',');
    }
    end_row(&mut out, 0);
    out
}

pub fn write_csv_rows(batch: &RecordBatch, out: &mut Vec<u8>) -> Result<()> {
    let arrays =
        batch.columns().iter().map(|array| cast_with_options(array, &plain_type(array.data_type()), &CHECKED_CAST));
    let arrays: Vec<_> = arrays.try_collect().map_err(unwritable)?;
    let columns = arrays.iter().map(|array| {
        let may_need_quotes = match array.data_type() {
            DataType::Utf8 => {
                let texts = array.as_string::<i32>();
                let offsets = texts.value_offsets();
                needs_quotes(&texts.value_data()[offsets[0] as usize..offsets[offsets.len() - 1] as usize])
            }
            other => !other.is_numeric() && !matches!(other, DataType::Timestamp(..)),
        };
        Ok((text::printer(array)?, array.logical_nulls(), may_need_quotes))
    });
    let mut columns: Vec<_> = columns.collect::<Result<_>>()?;
    for row in 0..batch.num_rows() {
        let row_start = out.len();
        for (index, (print, nulls, may_need_quotes)) in columns.iter_mut().enumerate() {
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                let start = out.len();
                print(row, out).ok_or_else(|| {
                    unwritable(format!("column {:?} has a value out of range", batch.schema_ref().field(index).name()))
                })?;
                if out.len() == start {
                    // So that empty text is not read back as NULL.
                    out.extend_from_slice(b"\"\"");
                } else if *may_need_quotes {
                    quote_if_needed(out, start);
                }
            }
            out.push(b',');
        }
        end_row(out, row_start);
    }
    Ok(())
}

fn needs_quotes(text: &[u8]) -> bool {
    text.iter().fold(false, |found, byte| found | matches!(byte, b',' | b'"' | b'\n' | b'\r'))
}

fn quote_if_needed(out: &mut Vec<u8>, start: usize) {
    if needs_quotes(&out[start..]) {
        let text = out.split_off(start);
        out.push(b'"');
        for byte in text {
            out.extend(std::iter::repeat_n(byte, if byte == b'"' { 2 } else { 1 }));
        }
        out.push(b'"');
    }
}

/// Replaces the last comma. A row of one empty cell gets quotes, as readers skip empty lines.
fn end_row(out: &mut Vec<u8>, row_start: usize) {
    out.truncate(row_start.max(out.len().saturating_sub(1)));
    if out.len() == row_start {
        out.extend_from_slice(b"\"\"");
    }
    out.push(b'\n');
}
