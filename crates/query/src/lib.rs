//! Plans SQL into stages, runs them, and gives the single-machine reference answer.
//!
//! ```text
//! SQL --sql--> logical plan --cut--> stages --run--> chunks, or the output file
//! ```

mod cut;
mod empty_cell;
mod error;
mod explain;
mod files;
mod key_origin;
mod leaf;
mod merge;
mod one_result;
mod outline;
mod plan;
mod print;
mod reference;
mod results;
mod reuse;
mod rewrite;
mod row_digest;
mod run;
mod sift;
mod sizes;
mod sql;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use xorcast_codec::SORT_BYTES_MAX;
use xorcast_model::engine::{
    Engine, EngineError, Feeder, FileNotes, NameTest, NamedValues, Outline, OutputFormat, Plan, Query, Result,
    ResultFile, Sink, TableInfo, Timed, TimedSink, Unproved,
};
use xorcast_model::writes::{Cells, Refusals, Write, Written};
use xorcast_model::{CheckedPath, Window};
use xorcast_table::{Alteration, Table};

pub use reference::{Progress, Reference, TableFiles, reference};

/// DataFusion reports only part of what it allocates.
#[global_allocator]
static ALLOCATOR: xorcast_model::meter::Metered = xorcast_model::meter::Metered;

pub fn engine() -> Arc<dyn Engine> {
    engine_within(usize::MAX)
}

/// For a process that may have this much memory. A file's sort takes up to a quarter of it.
pub fn engine_within(memory_bytes: usize) -> Arc<dyn Engine> {
    Arc::new(SqlEngine { lookups: Arc::default(), sort_bytes_max: SORT_BYTES_MAX.min(memory_bytes / 8) })
}

struct SqlEngine {
    lookups: Arc<run::Lookups>,
    /// It does not follow what is free, since a file that comes again must give the chunks that it gave before.
    sort_bytes_max: usize,
}

impl Engine for SqlEngine {
    fn zone_rules(&self) -> Option<&'static str> {
        arrow::array::timezone::tzdb_version()
    }

    fn roster(&self) -> Option<Box<dyn xorcast_model::engine::Roster>> {
        Some(Box::new(files::TableRoster::default()))
    }

    fn parse_table(&self, create_table: &str) -> Result<TableInfo> {
        Ok(Table::parse(create_table)?.info())
    }

    fn altered_table(&self, statement: &str) -> Result<String> {
        Ok(Alteration::parse(statement)?.table)
    }

    fn alter_table(&self, definition: &str, statement: &str) -> Result<String> {
        let old = Table::parse(definition)?;
        let new = Alteration::parse(statement)?.apply(&old)?;
        xorcast_codec::check_widening(&new.schema(), old.schema().fields().len())?;
        Ok(new.definition().to_owned())
    }

    fn new_misspellings(&self, earlier: &str, later: &str) -> Result<Option<NameTest>> {
        let (old, new) = (Table::parse(earlier)?, Table::parse(later)?);
        let has_any = new.schema().fields().len() > old.schema().fields().len() && new.minds_unknown_names();
        Ok(has_any.then(|| Box::new(move |name: &str| new.takes_for_a_misspelling(name)) as NameTest))
    }

    fn plan_rereading(
        &self,
        [first, stored, present]: [&str; 3],
        path: &CheckedPath,
        name: &str,
    ) -> Result<xorcast_model::engine::Rereading> {
        Table::parse(first)?.plan_rereading(&Table::parse(stored)?, &Table::parse(present)?, path, name)
    }

    fn examine_file(&self, definition: &str, path: &CheckedPath, name: &str) -> Result<FileNotes> {
        Table::parse(definition)?.examine(path, name)
    }

    fn may_be_output(&self, definition: &str, path: &CheckedPath, name: &str) -> bool {
        Table::parse(definition).is_ok_and(|table| table.may_be_output(path, name))
    }

    fn definition_for_outputs(&self, definition: &str) -> Result<String> {
        Ok(Table::parse(definition)?.for_outputs().definition().to_owned())
    }

    fn read_file(&self, definition: &str, path: &CheckedPath, name: &str, chunks: Sink<'_>) -> Result<u64> {
        Ok(self.read_noting_windows(definition, path, name, chunks, &mut |_| {})?.rows)
    }

    fn read_noting_windows(
        &self,
        definition: &str,
        path: &CheckedPath,
        name: &str,
        chunks: Sink<'_>,
        note: &mut dyn FnMut(Window),
    ) -> Result<xorcast_model::engine::FileRead> {
        files::read(&Table::parse(definition)?, path, name, self.sort_bytes_max, chunks, note)
    }

    fn read_by_window(
        &self,
        definition: &str,
        path: &CheckedPath,
        name: &str,
        plausible: RangeInclusive<Window>,
        wanted: RangeInclusive<Window>,
        sink: TimedSink<'_>,
    ) -> Result<()> {
        let table = Table::parse(definition)?;
        let outcome = files::read_by_window(&table, path, name, self.sort_bytes_max, plausible, wanted, sink);
        // A compressed file is known by its content even if it is refused.
        if let Err(EngineError::Invalid(_)) = outcome {
            Table::unpacked_digest(path).into_iter().try_for_each(|digest| sink(Timed::Unpacked(digest)))?;
        }
        outcome
    }

    fn garbled_lines(&self, body: &[u8], measurements: &[String]) -> u64 {
        xorcast_table::garbled_lines(body, measurements)
    }

    fn measurements(&self, body: &[u8]) -> Result<BTreeMap<String, Refusals>> {
        xorcast_table::measurements(body)
    }

    fn read_write(&self, definition: &str, write: &Write) -> Result<Written> {
        Table::parse(definition)?.read_write(write)
    }

    fn read_cells(&self, definition: &str, cells: &Cells, rows: Sink<'_>) -> Result<Refusals> {
        Table::parse(definition)?.read_cells(cells, rows)
    }

    fn join_writes(&self, definition: &str, rows: xorcast_model::engine::Writes<'_>, file: Sink<'_>) -> Result<()> {
        Table::parse(definition)?.join_writes(rows, file)
    }

    fn digest_of_writes(&self, rows: &[Bytes]) -> Result<xorcast_model::Digest> {
        Table::digest_of_writes(rows)
    }

    fn rows_to_keep(
        &self,
        definition: &str,
        column: &str,
        files: &[(CheckedPath, String)],
        chunks: &[xorcast_model::Blob],
        file: Sink<'_>,
    ) -> Result<u64> {
        merge::rows_to_keep(&Table::parse(definition)?, column, files, chunks, file)
    }

    fn has_lone_empty_cell(&self, file: &ResultFile) -> Result<bool> {
        xorcast_table::has_lone_empty_cell(file)
    }

    fn columns_of_result(&self, file: &ResultFile, likely: &[String], is_guess: bool) -> Result<Vec<String>> {
        one_result::columns(file, likely, is_guess)
    }

    fn results_as_parquet(&self, definition: &str, files: &[ResultFile], parquet: Sink<'_>) -> Result<()> {
        one_result::as_parquet(&Table::parse(definition)?, files, parquet)
    }

    fn columns_as_csv(&self, parquet: Bytes, names: &[&str], bytes_max: usize) -> Result<Option<Vec<u8>>> {
        xorcast_table::columns_as_csv(parquet, names, bytes_max)
    }

    fn read_result(&self, definition: &str, file: &ResultFile, chunks: Sink<'_>) -> Result<()> {
        results::read(&Table::parse(definition)?, file, None, self.sort_bytes_max, chunks)
    }

    fn export(&self, definition: &str, chunks: &[Bytes]) -> Result<Bytes> {
        files::export(&Table::parse(definition)?, chunks)
    }

    fn sift(
        &self,
        definition: &str,
        values: &NamedValues,
        chunks: &[Bytes],
        bytes_max: usize,
    ) -> Result<Vec<Vec<Bytes>>> {
        sift::sift(&Table::parse(definition)?.schema(), values, chunks, bytes_max)
    }

    fn plan(&self, query: &Query) -> Result<Arc<dyn Plan>> {
        let plan = || plan::SqlPlan::new(query, self.lookups.clone(), self.sort_bytes_max);
        Ok(Arc::new(error::without_panic(EngineError::Invalid, plan)?))
    }

    fn lacking_column(&self, definition: &str, format: OutputFormat, output: Bytes) -> Result<Option<String>> {
        xorcast_table::lacking_column(&Table::parse(definition)?, format, output)
    }

    fn outline(&self, query: &Query, all_tables: &[String]) -> Result<Outline> {
        error::without_panic(EngineError::Invalid, || outline::of(query, all_tables))
    }

    fn prove_local(&self, query: &Query, feeders: &BTreeMap<String, Feeder>) -> Result<Option<Unproved>> {
        error::without_panic(EngineError::Invalid, || sql::prove_local(query, feeders))
    }

    fn numeric_parameters(&self, query: &Query) -> Result<BTreeSet<String>> {
        inspect(query, sql::numeric_parameters)
    }

    fn parameter_types(&self, query: &Query) -> Result<BTreeMap<String, String>> {
        inspect(query, sql::parameter_types)
    }
}

fn inspect<T>(query: &Query, look: fn(&str, &[Table]) -> datafusion::common::Result<T>) -> Result<T> {
    let tables = query.tables.iter().map(|table| Table::parse(&table.definition)).collect::<Result<Vec<_>>>()?;
    error::without_panic(EngineError::Invalid, || look(&query.sql, &tables).map_err(error::invalid))
}
