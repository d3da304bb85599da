//! Opens a Parquet file, checks it against itself, and reads the table's columns from it.

mod lines;

use std::fmt::Display;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::compute::take_arrays;
use arrow::datatypes::{DataType, Field, Fields, TimeUnit};
use itertools::Itertools;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::arrow::parquet_to_arrow_schema;
use parquet::basic::{LogicalType, Type};
use parquet::file::metadata::ParquetMetaData;
use xorcast_model::CheckedFile;

use super::assemble::{self, Assembler, BadValue};
use super::bad_rows::{BadRows, Sifted};
use super::column::{BadCell, Converted};
use super::origin::{self, Origin};
use super::parquet_batches::Batches;
use super::parquet_column::{self, Target};
use super::parquet_parts::check_is_one_file;
use super::parquet_sizes::LARGE_PAGE;
use super::thousands::Thousands;
use super::{Fault, check_size, parquet_footer};
use crate::definition::{match_key, type_name};
use crate::limits::PARQUET_PAGE_BYTES_MAX;
use crate::{OWN_WRITER, STORED_ROWS_KEY, Table, excerpt};

pub struct ParquetFile {
    pub batches: Batches,
    /// The INT96 columns once more. No Arrow unit holds both their range and their precision, so `batches` has them in
    /// nanoseconds, which may wrap round, and this in milliseconds.
    int96_batches: Option<Batches>,
    /// Without the options that do not apply to this file.
    table: Table,
    declared: Table,
    thousands: Thousands,
    pub assembler: Assembler,
    /// The match key of each of the file's columns.
    pub keys: Vec<String>,
    pub origins: Vec<Origin>,
    /// The file's columns that are read, in its order.
    columns: Vec<(usize, Storage)>,
    /// The file is an export of this table's stored rows.
    pub is_stored: bool,
    /// Impala writes its local time into INT96, where Spark and Hive write UTC. Their readers go by the writer's name too.
    is_int96_local: bool,
    rows_read: usize,
    rows_promised: i64,
}

/// What a column's Arrow type does not tell.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Storage {
    Int96,
    Uuid,
    Other,
}

/// The times in an output or an export start their intervals. A date and a time that the table stores beside them still end them.
fn take_times_as_stored(table: &mut Table, fields: &Fields) {
    let schema = table.schema();
    let Some(time_key) = table.time_column().map(|it| match_key(schema.field(it).name())) else { return };
    let is_time = |it: &Field| match_key(it.name()) == time_key && matches!(it.data_type(), DataType::Timestamp(..));
    if fields.iter().any(|it| is_time(it)) {
        table.options.timestamp_columns.clear();
    }
    let parts = &table.options.timestamp_columns;
    let has_parts = |fields: &Fields| parts.iter().all(|part| fields.iter().any(|it| match_key(it.name()) == *part));
    if parts.is_empty() || !has_parts(fields) || !has_parts(schema.fields()) || parts.contains(&time_key) {
        table.options.interval_end_s = None;
    }
}

impl ParquetFile {
    pub fn open(table: &Table, file: CheckedFile, name: &str) -> Result<Self, Fault> {
        let found = parquet_footer::load(&file)?;
        let (metadata, fields) = (found.metadata(), found.schema().fields());
        check_is_one_file(&file, metadata)?;
        let is_stored = (metadata.file_metadata().key_value_metadata().into_iter().flatten())
            .any(|pair| pair.key == STORED_ROWS_KEY && pair.value.as_deref().is_some_and(|it| table.descends_from(it)));
        let declared = table.clone();
        let mut table = if is_stored { table.without_options() } else { table.clone() };
        if metadata.file_metadata().created_by() == Some(OWN_WRITER) {
            take_times_as_stored(&mut table, fields);
        }
        let is_int96_local = metadata.file_metadata().created_by().is_some_and(|it| it.starts_with("impala"));
        let keys = fields.iter().map(|field| match_key(field.name())).collect_vec();
        let origins = origin::locate(&table, &keys, name).map_err(|mismatch| Fault::whole(mismatch.problem))?;
        let meant = writers_fields(&found);
        for (field, origin) in table.schema().fields().iter().zip(&origins) {
            if let Some(values) = origin.positions().iter().find_map(|&root| unreadable_values(&meant[root])) {
                let problem = format!("it holds {values}, not {}", type_name(field.data_type()));
                return Err(Fault::at(format!("column {}", excerpt(field.name().as_bytes())), problem));
            }
        }
        let rows_promised = row_count(metadata)?;
        let sizes = metadata.row_groups().iter().map(|group| group.total_byte_size().unsigned_abs());
        check_size(sizes.fold(0, u64::saturating_add))?;
        let roots = origins.iter().flat_map(Origin::positions).sorted().dedup().collect_vec();
        let columns = roots.iter().map(|&root| (root, storage(&found, root))).collect_vec();
        let int96_roots = columns.iter().filter(|it| it.1 == Storage::Int96).map(|it| it.0).collect_vec();
        let milliseconds = DataType::Timestamp(TimeUnit::Millisecond, None);
        let in_milliseconds = |root| int96_roots.contains(&root).then(|| milliseconds.clone());
        let int96_batches = (!int96_roots.is_empty())
            .then(|| Batches::new(&file, &found, &int96_roots, in_milliseconds))
            .transpose()?;
        // Parquet has no type for some of Arrow's dates and times, which are then stored as plain counts.
        let with_unit = |root: usize| {
            let kind = meant[root].data_type();
            (kind.is_temporal() && fields[root].data_type().is_integer()).then(|| kind.clone())
        };
        let (batches, assembler) = (Batches::new(&file, &found, &roots, with_unit)?, Assembler::new(&table));
        Ok(Self {
            batches,
            int96_batches,
            table,
            declared,
            thousands: Thousands::default(),
            assembler,
            keys,
            origins,
            columns,
            is_stored,
            is_int96_local,
            rows_read: 0,
            rows_promised,
        })
    }

    pub fn next_batch(&mut self, bad_rows: Option<&mut BadRows>) -> Result<Option<RecordBatch>, Fault> {
        let Some(batch) = self.batches.next()? else {
            if self.rows_read as i64 != self.rows_promised {
                return Err(wrong_row_count(self.rows_promised, self.rows_read));
            }
            return self.assembler.finish().map(|()| None);
        };
        let int96 = self.int96_batches.as_mut().map(|it| it.next_exactly(batch[0].len())).transpose()?;
        let rows = self.assemble(&batch, int96.as_deref(), bad_rows).map_err(|bad| self.refuse(&bad))?;
        self.rows_read += batch[0].len();
        Ok(Some(rows))
    }

    fn refuse(&self, BadValue { column, cell }: &BadValue) -> Fault {
        let place = format!("row {}, {}", self.rows_read + cell.row + 1, self.assembler.column_name(*column));
        Fault::at(place, &cell.problem)
    }

    fn assemble(
        &mut self,
        batch: &[ArrayRef],
        int96: Option<&[ArrayRef]>,
        bad_rows: Option<&mut BadRows>,
    ) -> Result<RecordBatch, BadValue> {
        self.check_thousands(batch)?;
        let Some(bad_rows) = bad_rows else {
            return self.convert(batch, int96).and_then(|it| self.assembler.assemble(it));
        };
        let sifted = Sifted::new(&self.assembler, batch[0].len(), |rows| {
            let Some(rows) = rows else { return self.convert(batch, int96) };
            let rows = UInt32Array::from_iter_values(rows.iter().map(|&row| row as u32));
            let some = |arrays: &[ArrayRef]| take_arrays(arrays, &rows, None).expect("the rows are there");
            self.convert(&some(batch), int96.map(some).as_deref())
        })?;
        for bad in &sifted.bad {
            bad_rows.add(self.line_of(batch, int96, bad.cell.row), || self.refuse(bad));
        }
        let (rows, place) = sifted.assemble(&mut self.assembler)?;
        bad_rows.note_strays(&rows, |row| self.line_of(batch, int96, place(row)));
        Ok(rows)
    }

    fn check_thousands(&mut self, batch: &[ArrayRef]) -> Result<(), BadValue> {
        fn texts(array: &ArrayRef) -> impl Iterator<Item = &[u8]> {
            let strings = array.as_string_opt::<i32>().into_iter().flatten().map(|text| text.map(str::as_bytes));
            strings.chain(array.as_binary_opt::<i32>().into_iter().flatten()).map(Option::unwrap_or_default)
        }
        let cells_of = |column: usize| match self.origins[column] {
            Origin::Column(root) => Some(texts(&batch[self.columns.partition_point(|it| it.0 < root)])),
            _ => None,
        };
        self.thousands.check(&self.assembler, &self.table.options, batch.iter().flat_map(texts), cells_of)
    }

    /// The values of the file's column `root`.
    fn array(&self, batch: &[ArrayRef], int96: Option<&[ArrayRef]>, root: usize) -> Result<ArrayRef, BadCell> {
        let before = || self.columns.iter().take_while(|(other, _)| *other < root);
        let (array, storage) = (&batch[before().count()], self.columns[before().count()].1);
        match (storage, &int96) {
            (Storage::Uuid, _) => Ok(parquet_column::uuids(array)),
            (Storage::Int96, Some(int96)) => {
                let milliseconds = &int96[before().filter(|it| it.1 == Storage::Int96).count()];
                parquet_column::int96_times(milliseconds, array, self.is_int96_local, &self.table.options)
            }
            _ => Ok(array.clone()),
        }
    }

    fn convert(&self, batch: &[ArrayRef], int96: Option<&[ArrayRef]>) -> Result<Vec<Converted>, BadValue> {
        let (options, array) = (&self.table.options, |root| self.array(batch, int96, root));
        let columns = self.assembler.columns().zip(&self.origins).map(|((field, markers), origin)| {
            let target = Target { field, options, markers, is_stored: self.is_stored };
            match origin {
                Origin::Column(root) => target.convert(&array(*root)?),
                Origin::DateAndTime(date, time) => target.convert_date_and_time(&array(*date)?, &array(*time)?),
                Origin::Folder(value) => assemble::constant(value, batch[0].len(), field, markers, options),
            }
        });
        assemble::all_or_first_bad(columns)
    }
}

/// The file's columns by the Arrow schema in its footer, if it has one that can be read.
fn writers_fields(found: &ArrowReaderMetadata) -> Fields {
    let pairs = found.metadata().file_metadata().key_value_metadata();
    let schema = guarded("its footer", || parquet_to_arrow_schema(found.parquet_schema(), pairs));
    let fields = schema.map(|it| it.fields).ok().filter(|it| it.len() == found.schema().fields().len());
    fields.unwrap_or_else(|| found.schema().fields().clone())
}

/// What a column holds that no table has a type for. Durations and periods are stored as counts, of a unit that would be lost.
fn unreadable_values(field: &Field) -> Option<&'static str> {
    match crate::write::plain_type(field.data_type()) {
        kind if kind.is_nested() => Some("lists or records"),
        DataType::Interval(_) => Some("intervals"),
        DataType::Duration(_) => Some("durations"),
        _ => (field.extension_type_name() == Some("pandas.period")).then_some("periods"),
    }
}

/// The footer counts the rows three times: in all, by row group and by column. The library trusts the first.
fn row_count(metadata: &ParquetMetaData) -> Result<i64, Fault> {
    let (promised, groups) = (metadata.file_metadata().num_rows(), metadata.row_groups());
    let in_groups = groups.iter().map(|group| group.num_rows()).fold(0, i64::saturating_add);
    if promised != in_groups {
        return Err(wrong_row_count(promised, in_groups));
    }
    for group in groups {
        let mut flat = group.columns().iter().filter(|column| column.column_descr().max_rep_level() == 0);
        if let Some(column) = flat.find(|column| column.num_values() != group.num_rows()) {
            return Err(wrong_row_count(group.num_rows(), column.num_values()));
        }
    }
    Ok(promised)
}

fn wrong_row_count(promised: i64, found: impl Display) -> Fault {
    Fault::damaged(format!("its footer gives a row count of {promised} where there are {found} rows"))
}

fn storage(found: &ArrowReaderMetadata, root: usize) -> Storage {
    let column = &found.parquet_schema().root_schema().get_fields()[root];
    match column.get_basic_info().logical_type_ref() {
        Some(LogicalType::Uuid) => Storage::Uuid,
        None if column.is_primitive() && column.get_physical_type() == Type::INT96 => Storage::Int96,
        _ => Storage::Other,
    }
}

/// The Parquet library panics on some damaged files, and its errors differ only in their text.
pub fn guarded<T, E: Display>(part: &str, decode: impl FnOnce() -> Result<T, E>) -> Result<T, Fault> {
    let cause = match catch_unwind(AssertUnwindSafe(decode)) {
        Ok(Ok(decoded)) => return Ok(decoded),
        Ok(Err(error)) => error.to_string(),
        Err(_) => String::new(),
    };
    let code = cause.strip_suffix(')').and_then(|it| it.rsplit_once("(os error ")?.1.parse().ok());
    // A damaged offset makes the system refuse a seek as invalid.
    if let Some(error) = code.map(io::Error::from_raw_os_error).filter(|it| it.kind() != io::ErrorKind::InvalidInput) {
        return Err(error.into());
    }
    Err(match cause.to_lowercase() {
        cause if cause.contains("checksum") => Fault::whole("it is damaged: a page fails its checksum"),
        cause if cause.contains(LARGE_PAGE) => {
            Fault::whole(format!("{LARGE_PAGE} of {} MiB; write smaller pages", PARQUET_PAGE_BYTES_MAX >> 20))
        }
        cause if cause.contains("utf-8") => Fault::whole("it is damaged: it has text that is not UTF-8"),
        cause if cause.contains("nyi:") => {
            Fault::whole("it uses a compression or an encoding that is not supported; write it with Snappy or zstd")
        }
        _ => Fault::damaged(format!("{part} cannot be read")),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_that_the_disk_fails_is_not_blamed_on_the_file() {
        // Its first page is never mapped, so a read gives EIO.
        let failing = std::fs::File::open("/proc/self/mem").unwrap();
        let outcome = guarded("a page", || parquet::file::reader::ChunkReader::get_bytes(&failing, 0, 8));
        assert!(matches!(outcome, Err(Fault::Disk(_))));
    }
}
