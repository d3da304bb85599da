//! What the cluster asks of a query engine. The cluster moves opaque bytes and knows no SQL.
//!
//! A query runs in stages. Each row of a stage's input has a [`Token`], and rows that must meet have the same one.
//!
//! ```text
//! chunks --map--> Mapped --stream(token ranges)--> bytes --(shuffle)--> reduce --> chunks
//! ```
//!
//! The cluster covers every token exactly once with reduce tasks, and gives each task every chunk's rows exactly
//! once. How it groups chunks and tokens, and the order of the streams, change with faults and must not change the
//! answer. Every method blocks, and is called through [`crate::Cpu`].

mod column_notes;
mod conflicts;
mod result_tables;
mod stages;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use minicbor::{Decode, Encode};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub use self::column_notes::*;
pub use self::conflicts::Conflicts;
pub use self::result_tables::*;
pub use self::stages::*;
use crate::writes::{Cells, Refusals, Write, Written};
use crate::{Blob, CheckedPath, Digest, IntakeRules, Window};

/// Raise this with any change to SQL's results, plans, tokens, placement designs, the XOR schedule or the choice of a
/// batch's server. Boxes that differ in it take no part in each other's stages, because rows could be lost or doubled
/// without any digest failing.
pub const STAGE_SEMANTICS: u32 = 10;

pub type NameTest = Box<dyn Fn(&str) -> bool + Send + Sync>;

/// A hash of a row's key or, where a stage sorts, its rank scaled to the whole range.
pub type Token = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenRange {
    pub first: Token,
    pub last: Token,
}

impl TokenRange {
    pub const ALL: Self = Self { first: 0, last: Token::MAX };

    /// Sorts disjoint ranges, and joins those that touch.
    pub fn tidy(ranges: &mut Vec<Self>) {
        ranges.sort_unstable();
        ranges.dedup_by(|next, range| {
            let joins = range.last.checked_add(1) == Some(next.first);
            if joins {
                range.last = next.last;
            }
            joins
        });
    }
}

/// A token's slot is its remainder by this. Keys that differ only in their minute differ only in their slot.
pub const SLOTS: usize = 32;

/// A set of slots: bit `i` stands for slot `i`.
pub type Slots = u32;

pub const OUT_OF_MEMORY: &str = "out of memory";

#[derive(Clone, Debug, thiserror::Error)]
pub enum EngineError {
    /// The SQL or the file is at fault, and was refused before anything ran.
    #[error("{0}")]
    Invalid(String),
    /// The query has no answer on this input, on any box.
    #[error("{0}")]
    Query(String),
    /// This box cannot do the work: its disk is full, say. Another may.
    #[error("{0}")]
    Local(String),
    /// The work needs more memory than this box gives one call. The query is at fault if others say the same.
    #[error("{OUT_OF_MEMORY}: {0}")]
    Memory(String),
}

/// Fails once the call on this thread holds far more than its share, and the box has none to spare.
pub fn check_memory() -> Result<()> {
    check_room(0)
}

/// Fails once the work is cancelled, or holds too much memory.
pub fn check_may_go_on(cancelled: &AtomicBool) -> Result<()> {
    if cancelled.load(Ordering::Relaxed) { Err(EngineError::Local("cancelled".into())) } else { check_memory() }
}

/// As [`check_memory`], before one step that may take `more_bytes`.
pub fn check_room(more_bytes: usize) -> Result<()> {
    match crate::meter::overrun(more_bytes) {
        None => Ok(()),
        Some(bytes) => Err(EngineError::Memory(format!(
            "a step of the query needs over {} MiB that cannot spill, such as one group's list or one window's frame",
            bytes >> 20
        ))),
    }
}

/// What rows count for where a plan asks whether they are few enough to hold. Regular ones take next to no stored bytes.
pub fn weight(stored_bytes: u64, rows: u64) -> u64 {
    const ROW_BYTES_MIN: u64 = 4;
    stored_bytes.max(rows.saturating_mul(ROW_BYTES_MIN))
}

impl From<std::io::Error> for EngineError {
    fn from(error: std::io::Error) -> Self {
        Self::Local(error.to_string())
    }
}

pub type Result<T> = std::result::Result<T, EngineError>;

/// Receives chunks or pieces of output, in order. It may block.
pub type Sink<'a> = &'a mut (dyn FnMut(Bytes) -> Result<()> + Send);
/// [`Written::rows`], which need not all be in memory at once.
pub type Writes<'a> = &'a mut dyn Iterator<Item = std::io::Result<Bytes>>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, JsonSchema)]
#[cbor(flat)]
#[serde(rename_all = "lowercase")]
pub enum OutputFormat {
    #[default]
    #[n(0)]
    Csv,
    #[n(1)]
    Parquet,
}

/// All that planning depends on. Every box plans for itself, and gets the same plan.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Query {
    #[n(0)]
    pub sql: String,
    #[n(1)]
    pub tables: Vec<QueryTable>,
    /// The value of `now()`: the time of the first submission.
    #[n(2)]
    pub now_unix_ms: i64,
    /// That of `window_start()` and `window_end()`. Without one they are refused.
    #[n(4)]
    pub window: Option<crate::OwnWindow>,
    #[n(3)]
    pub format: OutputFormat,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct QueryTable {
    #[n(0)]
    pub name: String,
    /// Its `CREATE TABLE` statement.
    #[n(1)]
    pub definition: String,
    /// The [`weight`] of its pinned chunks.
    #[n(2)]
    pub bytes: u64,
}

/// How to read a file again, so that no value which has been stored changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rereading {
    pub definition: String,
    pub gain: Gain,
}

/// Of the columns that have been added to a table since a file was stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gain {
    Nothing,
    Columns,
    ColumnsByPresentOptions,
    /// The present options give them other values than the first do, but would change stored ones too.
    Ambiguous,
}

/// What reading a file as a table would not say by itself.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FileNotes {
    /// The file's columns that the table does not have.
    pub unread_columns: Vec<String>,
    /// It has a column that the table may have gained since the file first came.
    pub has_optional_column: bool,
    /// The keys of the `key=value` folders above it that give its rows values, as its name spells them.
    pub folder_keys: Vec<String>,
    /// Its last line, if that has no end, and a cut there would have changed a value.
    pub open_last_line: Option<String>,
    /// A warning, if lines above its header were skipped that have the cells of a row.
    pub doubtful_titles: Option<String>,
    /// A refusal, if one of its unread columns may be a misspelling of a reading that it lacks.
    pub misspelling: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableInfo {
    pub name: String,
    /// The same text for any two statements that mean the same.
    pub definition: String,
    /// The same in words that 0.7.0 can read, if those are others.
    pub definition_for_0_7: Option<String>,
    /// Declared `WITH (lookup = true)`: loaded in versions, not in windows.
    pub is_lookup: bool,
    /// Windows start at multiples of this since 1970.
    pub window_s: u32,
    /// It has a `PRIMARY KEY`, so a row counts once in whichever files it comes.
    pub has_key: bool,
    /// Declared `WITH (equal_files = 'count')`.
    pub counts_equal_files: bool,
    pub intake: IntakeRules,
}

/// What a statement would read and give, as far as can be told without running it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// The SELECT that answers it. That is the statement itself, unless it is `DESCRIBE` or `SHOW TABLES`.
    pub sql: String,
    pub columns: Vec<Column>,
    /// The tables that it names.
    pub tables: Vec<String>,
    /// One for each time that it reads a table which has windows.
    pub scans: Vec<Scan>,
    /// It has one scan, of which any so many rows will do.
    pub any_rows: Option<u64>,
    /// The tables of readings for which [`Plan::values_read`] names any.
    pub sifted_tables: BTreeSet<String>,
}

/// The query behind a table of results.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Feeder {
    pub query: Query,
    pub reads_other_windows: bool,
}

/// Why a query is not proved to stay in its window, wherever on the calendar a window of that length lies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unproved {
    /// What it does with time, such as "groups by something else than its window's own times".
    pub reason: String,
    /// Why it may also need later rows.
    pub reason_ahead: Option<String>,
    /// It plainly tests for rows from this far before its window.
    pub least_lookback_s: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Column {
    #[n(0)]
    pub name: String,
    /// As `CREATE TABLE` spells it.
    #[n(1)]
    pub sql_type: String,
    #[n(2)]
    pub is_nullable: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    pub table: String,
    pub window_s: u32,
    pub time_column: Option<String>,
    /// Rows of other times make no difference to the answer. `None` if any row may.
    pub times_unix_s: Option<Range<i64>>,
}

/// What a file gives when its rows are put in windows by their time.
pub enum Timed {
    /// So many more rows belong to this window.
    Rows(Window, u64),
    Chunk(Window, Bytes),
    /// So many more rows belong to no plausible window. The pieces join to a CSV file of them.
    Strays(u64, Bytes),
    /// So many more have a value that cannot be read, the first for this reason. Their pieces go into the same file.
    Bad(u64, String, Bytes),
    /// See [`FileRead::unpacked`].
    Unpacked(Digest),
    /// See [`FileRead::row_digest`].
    RowDigest(Digest),
}

/// What a file gives besides its chunks.
#[derive(Clone, Copy, Debug, Default)]
pub struct FileRead {
    pub rows: u64,
    /// Those that the table allows.
    pub bad_rows: u64,
    /// The SHA-256 of a compressed file's content.
    pub unpacked: Option<Digest>,
    /// The same for the same good rows in any order or format, if those would count twice and are all that the file says.
    pub row_digest: Option<Digest>,
}

pub type TimedSink<'a> = &'a mut (dyn FnMut(Timed) -> Result<()> + Send);

pub trait Engine: Send + Sync {
    /// The IANA release of its time-zone rules, such as `2026f`, if it has any. Like [`STAGE_SEMANTICS`], it must be
    /// the same on all boxes of a stage.
    fn zone_rules(&self) -> Option<&'static str> {
        None
    }

    /// The program's version, as people and `doctor` compare it.
    fn version(&self) -> String {
        let rules = self.zone_rules().map(|release| format!(" (time-zone rules {release})"));
        env!("CARGO_PKG_VERSION").to_owned() + &rules.unwrap_or_default()
    }

    fn parse_table(&self, create_table: &str) -> Result<TableInfo>;

    /// The parameters, such as `$1`, that stand where the statement calls for a number.
    fn numeric_parameters(&self, _query: &Query) -> Result<BTreeSet<String>> {
        Ok(BTreeSet::new())
    }

    /// The type that a parameter's place calls for, as `CREATE TABLE` spells it, where the statement shows one.
    fn parameter_types(&self, _query: &Query) -> Result<BTreeMap<String, String>> {
        Ok(BTreeMap::new())
    }

    /// The name of the table that an `ALTER TABLE` statement is about.
    fn altered_table(&self, _statement: &str) -> Result<String> {
        Err(EngineError::Invalid("this engine cannot alter tables".into()))
    }

    /// The definition after that statement. It reads the chunks of all earlier ones.
    fn alter_table(&self, definition: &str, _statement: &str) -> Result<String> {
        Ok(definition.to_owned())
    }

    /// If the later definition adds a column, the unknown names for which it refuses a row that leaves that out.
    fn new_misspellings(&self, _earlier: &str, _later: &str) -> Result<Option<NameTest>> {
        Ok(None)
    }

    /// For a file that was `first` read by one definition of a table, has been `stored` by another, and comes again.
    fn plan_rereading(
        &self,
        [first, _stored, _present]: [&str; 3],
        _path: &CheckedPath,
        _name: &str,
    ) -> Result<Rereading> {
        Ok(Rereading { definition: first.to_owned(), gain: Gain::Columns })
    }

    /// What the sender of a file should know before it is read.
    fn examine_file(&self, _definition: &str, _path: &CheckedPath, _name: &str) -> Result<FileNotes> {
        Ok(FileNotes::default())
    }

    /// Whether it is CSV that is spelled as an output, and the table's options would give an output other values.
    fn may_be_output(&self, _definition: &str, _path: &CheckedPath, _name: &str) -> bool {
        false
    }

    /// That of the same table, if it read values as an output spells them.
    fn definition_for_outputs(&self, _definition: &str) -> Result<String> {
        Err(EngineError::Invalid("this engine reads no outputs".into()))
    }

    /// Turns a file into chunks, each a fair sample of the keys near it, and returns the number of rows. After an
    /// error, the chunks already given must be thrown away. Errors call the file `name`.
    fn read_file(&self, definition: &str, path: &CheckedPath, name: &str, chunks: Sink<'_>) -> Result<u64>;

    /// Like `read_file`, and names the window of each row's time at least once.
    fn read_noting_windows(
        &self,
        definition: &str,
        path: &CheckedPath,
        name: &str,
        chunks: Sink<'_>,
        _note: &mut dyn FnMut(Window),
    ) -> Result<FileRead> {
        Ok(FileRead { rows: self.read_file(definition, path, name, chunks)?, ..FileRead::default() })
    }

    /// Like `read_file`, with each row in the window of its time. Rows of plausible windows that are not `wanted` are
    /// only counted.
    fn read_by_window(
        &self,
        _definition: &str,
        _path: &CheckedPath,
        name: &str,
        _plausible: RangeInclusive<Window>,
        _wanted: RangeInclusive<Window>,
        _sink: TimedSink<'_>,
    ) -> Result<()> {
        Err(EngineError::Invalid(format!("{name}: this engine's rows have no time")))
    }

    /// How many lines of a body are no line protocol, and begin with none of these `measurements`.
    fn garbled_lines(&self, _body: &[u8], _measurements: &[String]) -> u64 {
        0
    }

    /// The measurements in a body of line protocol, each with its lines and where the first few are.
    fn measurements(&self, _body: &[u8]) -> Result<BTreeMap<String, Refusals>> {
        Ok(BTreeMap::new())
    }

    /// Bad rows are left out. A write that is over a limit gives [`EngineError::Memory`].
    fn read_write(&self, _definition: &str, _write: &Write) -> Result<Written> {
        Err(EngineError::Invalid("this engine takes no writes".into()))
    }

    /// Reads them as one file, and gives pieces like [`Written::rows`]. Bad rows are left out.
    fn read_cells(&self, _definition: &str, _cells: &Cells, _rows: Sink<'_>) -> Result<Refusals> {
        Err(EngineError::Invalid("this engine takes no writes".into()))
    }

    /// Makes a file for `read_by_window` of [`Written::rows`], which may have been read by earlier definitions.
    fn join_writes(&self, _definition: &str, _rows: Writes<'_>, _file: Sink<'_>) -> Result<()> {
        Err(EngineError::Invalid("this engine takes no writes".into()))
    }

    /// Tells such a file by its rows alone, so that it is the same after the table was altered.
    fn digest_of_writes(&self, rows: &[Bytes]) -> Result<crate::Digest> {
        Ok(crate::Digest::of(&rows.concat()))
    }

    /// Makes a file of those rows of `chunks` whose value in `column` none of `files` has, and gives their number. Each of
    /// those comes with its name.
    fn rows_to_keep(
        &self,
        _definition: &str,
        _column: &str,
        _files: &[(CheckedPath, String)],
        _chunks: &[Blob],
        _file: Sink<'_>,
    ) -> Result<u64> {
        Err(EngineError::Invalid("this engine cannot merge".into()))
    }

    /// Whether [`ResultFile::lone_empty_cell`] matters to this result.
    fn has_lone_empty_cell(&self, _file: &ResultFile) -> Result<bool> {
        Ok(false)
    }

    /// Those of a table of results that holds just this one. A CSV column has its type in `likely` if it fits, or else is text.
    /// A guess fits only if it would spell each value as the file does.
    fn columns_of_result(&self, _file: &ResultFile, likely: &[String], _is_guess: bool) -> Result<Vec<String>> {
        Ok(likely.to_vec())
    }

    /// Their rows in such a table, in order.
    fn results_as_parquet(&self, _definition: &str, _files: &[ResultFile], _parquet: Sink<'_>) -> Result<()> {
        Err(EngineError::Invalid("this engine writes no Parquet".into()))
    }

    /// Some columns of a Parquet output. `None` if it lacks one, or they take more than `bytes_max`.
    fn columns_as_csv(&self, _parquet: Bytes, _names: &[&str], _bytes_max: usize) -> Result<Option<Vec<u8>>> {
        Ok(None)
    }

    /// Turns a result into chunks of a table that has some plan's [`Plan::result_columns`].
    fn read_result(&self, _definition: &str, _file: &ResultFile, _chunks: Sink<'_>) -> Result<()> {
        Err(EngineError::Invalid("this engine cannot read results".into()))
    }

    /// A file that `read_file` takes for the rows of these chunks.
    fn export(&self, _definition: &str, _chunks: &[Bytes]) -> Result<Bytes> {
        Err(EngineError::Invalid("this engine cannot export".into()))
    }

    /// For each chunk, chunks of just those of its rows that match. It fails once they have more than `bytes_max`.
    fn sift(
        &self,
        _definition: &str,
        _: &NamedValues,
        _chunks: &[Bytes],
        _bytes_max: usize,
    ) -> Result<Vec<Vec<Bytes>>> {
        Err(EngineError::Invalid("this engine cannot sift".into()))
    }

    /// An empty one.
    fn roster(&self) -> Option<Box<dyn Roster>> {
        None
    }

    fn plan(&self, query: &Query) -> Result<Arc<dyn Plan>>;

    /// The first column of a table of results that this output lacks. To a query it is NULL there.
    fn lacking_column(&self, _definition: &str, _: OutputFormat, _output: Bytes) -> Result<Option<String>> {
        Ok(None)
    }

    /// `None` if a query needs no row from outside its window. `feeders` has the query behind each table of results that it, or one of those, reads.
    fn prove_local(&self, _query: &Query, _feeders: &BTreeMap<String, Feeder>) -> Result<Option<Unproved>> {
        Ok(None)
    }

    /// Refuses whatever `plan` would. `SHOW TABLES` lists `all_tables`.
    fn outline(&self, _query: &Query, _all_tables: &[String]) -> Result<Outline> {
        Err(EngineError::Invalid("this engine runs only jobs that name their windows".into()))
    }
}
