//! Changes some rows of a lookup table.

use std::collections::HashSet;

use arrow::array::BooleanArray;
use arrow::compute::filter_record_batch;
use arrow::row::{RowConverter, SortField};
use xorcast_codec::read_chunk;
use xorcast_model::engine::{EngineError, Result, Sink, check_memory};
use xorcast_model::{Blob, CheckedPath};
use xorcast_table::{ParquetWriter, Table};

use crate::error;

/// The new files' different values are held in memory.
const VALUES_MAX: usize = 1_000_000;

pub fn rows_to_keep(
    table: &Table,
    column: &str,
    files: &[(CheckedPath, String)],
    chunks: &[Blob],
    file: Sink<'_>,
) -> Result<u64> {
    let schema = table.schema();
    let place = schema.fields().iter().position(|it| it.name().to_lowercase() == column.to_lowercase());
    let place =
        place.ok_or_else(|| EngineError::Invalid(format!("table {:?} has no column {column:?}", table.name())))?;
    let converter =
        RowConverter::new(vec![SortField::new(schema.field(place).data_type().clone())]).map_err(error::failed)?;
    let mut values = HashSet::<Box<[u8]>>::new();
    for (path, name) in files {
        for batch in table.read(path, name)? {
            let new = crate::sql::canonical_floats(batch?.column(place));
            if new.null_count() > 0 {
                return Err(EngineError::Invalid(format!(
                    "{name}: a row has no {column:?}, so it cannot be merged on that"
                )));
            }
            values
                .extend(converter.convert_columns(&[new]).map_err(error::failed)?.iter().map(|it| it.as_ref().into()));
            if values.len() > VALUES_MAX {
                return Err(EngineError::Invalid(format!(
                    "a merge may have {VALUES_MAX} values: load the whole table instead"
                )));
            }
        }
    }
    let (all, mut writer, mut kept_rows) = (Vec::from_iter(0..schema.fields().len()), ParquetWriter::new(&schema)?, 0);
    writer.mark_as_stored(table);
    for chunk in chunks {
        let old = read_chunk(&schema, &chunk.read_all()?, &all)?;
        let own = converter.convert_columns(&old.columns()[place..=place]).map_err(error::failed)?;
        let stays = BooleanArray::from_iter(own.iter().map(|it| Some(!values.contains(it.as_ref()))));
        kept_rows += stays.true_count() as u64;
        file(writer.write(&filter_record_batch(&old, &stays).map_err(error::failed)?)?.into())?;
        check_memory()?;
    }
    file(writer.finish()?.into()).map(|()| kept_rows)
}
