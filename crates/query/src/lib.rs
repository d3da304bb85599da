//! Plans SQL into stages, runs them, and gives the single-machine reference answer.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use xorcast_model::engine::{Engine, EngineError, OutputFormat, Plan, Query, Result, Sink, TableInfo};

pub fn engine() -> Arc<dyn Engine> {
    Arc::new(SqlEngine)
}

#[derive(Clone, Debug)]
pub struct Reference {
    pub tables: Vec<TableFiles>,
    pub sql: String,
    pub now_unix_ms: i64,
    pub format: OutputFormat,
    /// Where to spill.
    pub scratch_dir: PathBuf,
    pub memory_bytes_max: usize,
}

#[derive(Clone, Debug)]
pub struct TableFiles {
    /// The table's `CREATE TABLE` statement.
    pub definition: String,
    pub files: Vec<PathBuf>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub bytes_read: u64,
    pub bytes_total: u64,
    pub rows_read: u64,
}

pub fn reference(_: &Reference, _: &(dyn Fn(Progress) + Sync), _: Sink<'_>) -> Result<()> {
    not_written()
}

fn not_written<T>() -> Result<T> {
    Err(EngineError::Invalid("the query engine is not written yet".into()))
}

struct SqlEngine;

impl Engine for SqlEngine {
    fn parse_table(&self, _: &str) -> Result<TableInfo> {
        not_written()
    }

    fn read_file(&self, _: &str, _: &Path, _: &str, _: Sink<'_>) -> Result<u64> {
        not_written()
    }

    fn plan(&self, _: &Query) -> Result<Arc<dyn Plan>> {
        not_written()
    }
}
