//! Writes Parquet whose bytes do not depend on how the rows were batched.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::compute::{cast_with_options, concat_batches};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use xorcast_model::engine::Result;

use super::{distinct_names, plain_type, text, unwritable};
use crate::{CHECKED_CAST, STORED_ROWS_KEY, Table, value_bytes};

/// The encoder cuts pages where its input is cut, so it always gets this many rows at once.
const STEP_ROWS: usize = 1024;
/// Stored rows are no output, so their steps may end sooner. Long rows would otherwise make pages that nobody can read.
const STORED_STEP_BYTES: usize = 4 << 20;
/// About what the encoder holds in memory.
const ROW_GROUP_BYTES: usize = 16 << 20;

/// The file is what [`Self::write`] and [`Self::finish`] return, end to end.
pub struct ParquetWriter {
    schema: SchemaRef,
    encoder: ArrowWriter<Vec<u8>>,
    waiting: Vec<RecordBatch>,
    waiting_rows: usize,
    /// Counted only for stored rows.
    waiting_bytes: Option<usize>,
}

impl ParquetWriter {
    pub fn new(schema: &Schema) -> Result<Self> {
        let names = distinct_names(schema.fields().iter().map(|field| field.name().as_str()), &[], str::to_owned);
        let types = schema.fields().iter().map(|field| stored_type(field.data_type()).unwrap_or(DataType::Utf8));
        let fields = names.into_iter().zip(types).map(|(name, data_type)| Field::new(name, data_type, true));
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        let properties = WriterProperties::builder()
            .set_created_by(crate::OWN_WRITER.into())
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .build();
        let options = ArrowWriterOptions::new().with_properties(properties).with_skip_arrow_metadata(true);
        let encoder = ArrowWriter::try_new_with_options(Vec::new(), schema.clone(), options).map_err(unwritable)?;
        Ok(Self { schema, encoder, waiting: Vec::new(), waiting_rows: 0, waiting_bytes: None })
    }

    /// Says in the file that it holds stored rows of `table`, so that the table's options are not applied to them twice.
    pub fn mark_as_stored(&mut self, table: &Table) {
        self.waiting_bytes = Some(0);
        self.encoder.append_key_value_metadata(KeyValue::new(STORED_ROWS_KEY.into(), table.definition().to_owned()));
    }

    /// Returns the file's next bytes, which are often none.
    pub fn write(&mut self, batch: &RecordBatch) -> Result<Vec<u8>> {
        let columns = batch.columns().iter().zip(self.schema.fields()).map(|(array, field)| stored(array, field));
        let mut rest =
            RecordBatch::try_new(self.schema.clone(), columns.collect::<Result<_>>()?).map_err(unwritable)?;
        while rest.num_rows() > 0 {
            let count = rest.num_rows().min(STEP_ROWS - self.waiting_rows);
            self.waiting_bytes = self.waiting_bytes.map(|bytes| bytes + value_bytes(&rest.slice(0, count)));
            self.waiting.push(rest.slice(0, count));
            self.waiting_rows += count;
            rest = rest.slice(count, rest.num_rows() - count);
            if self.waiting_rows == STEP_ROWS || self.waiting_bytes >= Some(STORED_STEP_BYTES) {
                self.encode_waiting()?;
            }
        }
        Ok(std::mem::take(self.encoder.inner_mut()))
    }

    pub fn finish(mut self) -> Result<Vec<u8>> {
        self.encode_waiting()?;
        self.encoder.into_inner().map_err(unwritable)
    }

    fn encode_waiting(&mut self) -> Result<()> {
        let step = concat_batches(&self.schema, &std::mem::take(&mut self.waiting)).map_err(unwritable)?;
        (self.waiting_rows, self.waiting_bytes) = (0, self.waiting_bytes.and(Some(0)));
        self.encoder.write(&step).map_err(unwritable)?;
        if self.encoder.in_progress_size() > ROW_GROUP_BYTES {
            self.encoder.flush().map_err(unwritable)?;
        }
        Ok(())
    }
}

/// Parquet counts no whole seconds, and takes unmarked times for local ones. Gives `None` for what it cannot hold.
fn stored_type(data_type: &DataType) -> Option<DataType> {
    let inner = |field: &FieldRef| Some(Arc::new(Field::clone(field).with_data_type(stored_type(field.data_type())?)));
    Some(match plain_type(data_type) {
        DataType::Interval(_) | DataType::Duration(_) | DataType::Union(..) => return None,
        DataType::Timestamp(unit, zone) => {
            DataType::Timestamp(unit.max(TimeUnit::Millisecond), zone.or_else(|| Some("UTC".into())))
        }
        DataType::Time32(TimeUnit::Second) => DataType::Time32(TimeUnit::Millisecond),
        DataType::List(item) => DataType::List(inner(&item)?),
        DataType::LargeList(item) => DataType::LargeList(inner(&item)?),
        DataType::FixedSizeList(item, length) => DataType::FixedSizeList(inner(&item)?, length),
        DataType::Map(entries, is_sorted) => DataType::Map(inner(&entries)?, is_sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(inner).collect::<Option<_>>()?),
        other => other,
    })
}

fn stored(array: &ArrayRef, field: &Field) -> Result<ArrayRef> {
    let array = cast_with_options(array, &plain_type(array.data_type()), &CHECKED_CAST).map_err(unwritable)?;
    if *field.data_type() != DataType::Utf8 || *array.data_type() == DataType::Utf8 {
        return cast_with_options(&array, field.data_type(), &CHECKED_CAST).map_err(unwritable);
    }
    text::texts(&array, field.name())
}
