//! Plans SQL into stages, runs them, and gives the single-machine reference answer.
//!
//! ```text
//! SQL --sql--> logical plan --cut--> stages --run--> chunks, or the output file
//! ```

mod cut;
mod error;
mod explain;
mod leaf;
mod plan;
mod reference;
mod run;
mod sql;

use std::path::Path;
use std::sync::Arc;

use arrow::array::RecordBatch;
use xorcast_codec::ChunkWriter;
use xorcast_model::engine::{Engine, Plan, Query, Result, Sink, TableInfo};
use xorcast_table::Table;

pub use reference::{Progress, Reference, TableFiles, reference};

pub fn engine() -> Arc<dyn Engine> {
    Arc::new(SqlEngine)
}

struct SqlEngine;

impl Engine for SqlEngine {
    fn parse_table(&self, create_table: &str) -> Result<TableInfo> {
        Ok(Table::parse(create_table)?.info())
    }

    fn read_file(&self, definition: &str, path: &Path, name: &str, chunks: Sink<'_>) -> Result<u64> {
        let table = Table::parse(definition)?;
        let mut writer = ChunkWriter::new(table.schema());
        let mut rows = 0;
        for batch in table.read(path, name)? {
            let batch = batch?;
            rows += batch.num_rows() as u64;
            let columns = batch.columns().iter().map(sql::canonical_floats).collect();
            writer.push(&RecordBatch::try_new(batch.schema(), columns).map_err(error::failed)?, chunks)?;
        }
        writer.finish(chunks)?;
        Ok(rows)
    }

    fn plan(&self, query: &Query) -> Result<Arc<dyn Plan>> {
        Ok(Arc::new(plan::SqlPlan::new(query)?))
    }
}
