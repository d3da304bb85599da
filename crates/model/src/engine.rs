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

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use minicbor::{Decode, Encode};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::writes::{Cells, Refusals, Write, Written};
use crate::{Blob, Digest, IntakeRules, Scratch, Window};

/// Raise this with any change to SQL's results, plans, tokens, placement designs, the XOR schedule or the choice of a
/// batch's server. Boxes that differ in it take no part in each other's stages, because rows could be lost or doubled
/// without any digest failing.
pub const STAGE_SEMANTICS: u32 = 8;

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

#[derive(Debug, thiserror::Error)]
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
    #[error("out of memory: {0}")]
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

/// What reading a file as a table would not say by itself.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FileNotes {
    /// The file's columns that the table does not have.
    pub unread_columns: Vec<String>,
    /// It has a column that the table may have gained since the file first came.
    pub has_optional_column: bool,
    /// Some of its rows' values are in the names of the folders above it.
    pub has_folder_values: bool,
    /// Its last line, if that has no end, and a cut there would have changed a value.
    pub open_last_line: Option<String>,
    /// A warning, if lines above its header were skipped that have the cells of a row.
    pub doubtful_titles: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableInfo {
    pub name: String,
    /// The same text for any two statements that mean the same.
    pub definition: String,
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
    /// Of a query that has a window.
    pub lookback: Lookback,
}

/// How far before its window a query asks for rows, wherever on the calendar a window of that length lies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lookback {
    pub seconds: u32,
    /// It also compares times with its window in a way that may ask for more.
    pub is_unclear: bool,
    /// Some use of a table has no start, and takes whatever the job reads.
    pub has_unbounded_scan: bool,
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
}

/// What a file gives besides its chunks.
#[derive(Clone, Copy, Debug, Default)]
pub struct FileRead {
    pub rows: u64,
    /// Those that the table allows.
    pub bad_rows: u64,
    /// The SHA-256 of a compressed file's content.
    pub unpacked: Option<Digest>,
}

pub type TimedSink<'a> = &'a mut (dyn FnMut(Timed) -> Result<()> + Send);

/// Before a schedule's name, it gives the table of that schedule's results.
pub const RESULTS_PREFIX: &str = "results.";

/// The same with only its newest result.
pub const LATEST_PREFIX: &str = "latest.";
/// The last column of both, unless the results have one of that name.
pub const SHARE_COLUMN: &str = "missing_share";

/// The schedule whose results this table has, if it is such a table.
pub fn schedule_behind(table: &str) -> Option<&str> {
    table.strip_prefix(RESULTS_PREFIX).or_else(|| table.strip_prefix(LATEST_PREFIX))
}

/// The output of a schedule for one window.
#[derive(Clone)]
pub struct ResultFile {
    pub pieces: Vec<Blob>,
    pub format: OutputFormat,
    pub window: Window,
    pub is_provisional: bool,
    pub missing_share: Option<f64>,
    /// One for each row, or none. They count in place of the three above.
    pub row_notes: Vec<RowNote>,
    /// The table's other columns may be left NULL. `None` asks for all.
    pub wanted_columns: Option<Vec<usize>>,
    /// Columns that the schedule may no longer give. A result that lacks a wanted one is of later SQL, and is refused.
    pub dropped_columns: Vec<usize>,
    pub lone_empty_cell: EmptyCell,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RowNote {
    pub window: Window,
    pub is_provisional: bool,
    pub missing_share: Option<f64>,
}

/// All that a query needs of the CSV results that have one header. Columns go by their places in it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WantedCells {
    pub places: BTreeSet<usize>,
    /// A row matters only if it has one of these values in each of these places.
    pub values: BTreeMap<usize, WantedValues>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WantedValues {
    pub texts: BTreeSet<String>,
    /// Other texts may then stand for the same values.
    pub are_integers: bool,
}

/// What an empty cell means in a CSV output of one column, where NULL and empty text have the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EmptyCell {
    Null,
    Text,
    Either,
}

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

    /// An earlier definition of a table, with the columns that it has gained by the `present` one.
    fn with_columns_of(&self, earlier: &str, _present: &str) -> Result<String> {
        Ok(earlier.to_owned())
    }

    /// What the sender of a file should know before it is read.
    fn examine_file(&self, _definition: &str, _path: &Path, _name: &str) -> Result<FileNotes> {
        Ok(FileNotes::default())
    }

    /// Turns a file into chunks, each a fair sample of the keys near it, and returns the number of rows. After an
    /// error, the chunks already given must be thrown away. Errors call the file `name`.
    fn read_file(&self, definition: &str, path: &Path, name: &str, chunks: Sink<'_>) -> Result<u64>;

    /// Like `read_file`, and names the window of each row's time at least once.
    fn read_noting_windows(
        &self,
        definition: &str,
        path: &Path,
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
        _path: &Path,
        name: &str,
        _plausible: RangeInclusive<Window>,
        _wanted: RangeInclusive<Window>,
        _sink: TimedSink<'_>,
    ) -> Result<()> {
        Err(EngineError::Invalid(format!("{name}: this engine's rows have no time")))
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
    fn join_writes(&self, _definition: &str, _rows: &[Bytes], _file: Sink<'_>) -> Result<()> {
        Err(EngineError::Invalid("this engine takes no writes".into()))
    }

    /// Makes a file of those rows of `chunks` whose value in `column` none of `files` has, and gives their number. Each of
    /// those comes with its name.
    fn rows_to_keep(
        &self,
        _definition: &str,
        _column: &str,
        _files: &[(PathBuf, String)],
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
    fn columns_of_result(&self, _file: &ResultFile, likely: &[String]) -> Result<Vec<String>> {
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

    /// An empty one.
    fn roster(&self) -> Option<Box<dyn Roster>> {
        None
    }

    fn plan(&self, query: &Query) -> Result<Arc<dyn Plan>>;

    /// Refuses whatever `plan` would. `SHOW TABLES` lists `all_tables`.
    fn outline(&self, _query: &Query, _all_tables: &[String]) -> Result<Outline> {
        Err(EngineError::Invalid("this engine runs only jobs that name their windows".into()))
    }
}

pub type StageId = u32;

/// What a stage's plan takes for granted about the data. Only speed depends on it. Each bet is a bit for [`Plan::losing`],
/// or 0 if it is not made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bets {
    /// The key is coarser than any one operator needs, and still spreads the rows over the boxes.
    pub even_key: StageId,
    /// The key keeps a time, though that costs a further stage: rounds run the stage, and its results are small.
    pub small_results: StageId,
    /// Tasks with large results print them with the stage's [`Printer`], and leave little to the coordinator.
    pub prints: StageId,
}

/// The names, such as those of meters, that one box has broadcast. Its receivers' rosters stay the same as its own, if each
/// restores all that it abridges, in that order.
pub trait Roster: Send {
    /// A table's chunks without the names that it has, and it then has theirs too. `None` leaves it as it was.
    fn abridge(&mut self, definition: &str, chunks: &[Bytes]) -> Option<Bytes>;

    /// The very same chunks, or an error, after which it is of no more use.
    fn restore(&mut self, abridged: &Bytes) -> Result<Vec<Bytes>>;
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    Table(String),
    /// The chunks that an earlier stage's tasks gave.
    Stage(StageId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageInfo {
    pub id: StageId,
    /// Mapped where they are held, and shuffled by token.
    pub inputs: Vec<Source>,
    /// Small, and given whole to every box.
    pub sides: Vec<Source>,
    /// A stream over many batches is hardly longer than over one, so combining beats coding.
    pub combines: bool,
    /// Its tasks give pieces of the output file, not chunks. Each task gets one range, and the pieces are joined in
    /// token order, after [`Plan::output_header`]. No step follows it.
    pub writes_output: bool,
    pub bets: Bets,
}

impl StageInfo {
    /// Whether it could run over part of its input, and take in the rest later.
    pub fn may_stand(&self) -> bool {
        !self.writes_output && self.inputs.iter().all(|source| matches!(source, Source::Table(_)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Run(StageInfo),
    /// One box calls [`Plan::finish`] with the chunks of these sources.
    Finish(Vec<Source>),
}

/// What lets a stage's streams and results be used again, when more input has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reuse {
    /// Stages with the same fingerprint and side inputs map and reduce alike, whatever the sizes of their tables.
    pub fingerprint: Digest,
    /// Its key has a time, and the rows of one slot may be reduced without the others.
    pub has_slots: bool,
    /// The map only sorts stored runs, so every box of a cell can afford to map all of a file.
    pub is_map_light: bool,
}

/// A stage of another query, whose streams the boxes keep.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lender {
    pub query: Query,
    pub info: StageInfo,
}

pub trait Plan: Send + Sync {
    /// The tables that the query reads.
    fn tables(&self) -> Vec<String>;

    /// What follows these stages, given the [`weight`] of what each one gave. The first call gets none.
    fn next_step(&self, finished: &[(StageId, u64)]) -> Result<Step>;

    /// The plan that does without this one of a stage's [`Bets`], or without all that the stage of this id does without. Its
    /// stages have other ids, unless they are the same, so any plan of the query can run them. What is `finished` stays so.
    fn losing(self: Arc<Self>, bets: StageId) -> Arc<dyn Plan>;

    /// That of the stage, without its side inputs.
    fn printer(&self, _info: &StageInfo, _resources: &Resources) -> Result<Option<Arc<dyn Printer>>> {
        Ok(None)
    }

    /// If nothing but the output follows this stage: one that writes it, in place of [`Plan::finish`]. Its only input is this
    /// stage's result, and its only side input is what [`Plan::splitters`] gives.
    fn writer_after(&self, _info: &StageInfo) -> Option<StageInfo> {
        None
    }

    /// With these, so many equal ranges of the writer's tokens get about equal parts of rows like those in these chunks.
    /// Any sample gives the same output.
    fn splitters(&self, _writer: &StageInfo, _sample: &[Bytes], _parts: usize, _: &Resources) -> Result<Vec<Bytes>> {
        Ok(Vec::new())
    }

    /// `None` if the stage's result depends on more than its input, as on the job's time.
    fn reuse(&self, info: &StageInfo) -> Option<Reuse>;

    /// Equal for the plans of one SQL before and after a change of its tables, unless a name now means another column.
    fn meaning(&self) -> String {
        self.explain()
    }

    /// Whether it gives the answer of this query too, whose window or time may be another.
    fn also_answers(&self, _query: &Query) -> bool {
        false
    }

    /// Another plan for the same answer, whose first stage has the lender's map. Given the same chunks, and the same side
    /// inputs where both name one, the two stages give the same streams, and each can cut them from the other's map output.
    /// `None` if the lender's rows or key will not do.
    fn borrowing(&self, _lender: &Lender) -> Option<Arc<dyn Plan>> {
        None
    }

    /// `sides[i]` has the chunks of `info.sides[i]`, in the same order on every box.
    fn stage(&self, info: &StageInfo, sides: Vec<Vec<Blob>>, resources: &Resources) -> Result<Arc<dyn Stage>>;

    /// Writes the whole output file. `finished` is what `next_step` was last given, and `inputs[i]` has the chunks of
    /// `sources[i]`, in any order. Gives up soon after `cancelled` is set.
    fn finish(
        &self,
        finished: &[(StageId, u64)],
        sources: &[Source],
        inputs: Vec<Vec<Blob>>,
        resources: &Resources,
        cancelled: &AtomicBool,
        file: Sink<'_>,
    ) -> Result<()>;

    fn output_header(&self) -> Bytes;

    /// The only columns of a table on which the output depends, if that is known.
    fn columns_read(&self, _table: &str) -> Option<Vec<usize>> {
        None
    }

    /// For each window, whether the output may depend on its result in this table of results.
    fn results_read(&self, _table: &QueryTable, windows: &[Window]) -> Result<Vec<bool>> {
        Ok(vec![true; windows.len()])
    }

    /// Whether it reads the [`SHARE_COLUMN`] that a table of results has beside their own.
    fn reads_shares(&self, _table: &QueryTable) -> bool {
        false
    }

    /// Of the results with this first line.
    fn cells_read(&self, _table: &QueryTable, header: &[u8]) -> Result<WantedCells> {
        Ok(WantedCells { places: (0..header.len()).collect(), values: BTreeMap::new() })
    }

    /// Like [`Engine::read_result`], but it may leave out rows on which the output does not depend.
    fn read_result(&self, _table: &QueryTable, _file: &ResultFile, _chunks: Sink<'_>) -> Result<()> {
        Err(EngineError::Invalid("this engine cannot read results".into()))
    }

    /// What an empty cell of its first column can be.
    fn empty_cell(&self) -> EmptyCell {
        EmptyCell::Either
    }

    /// The columns of the table that this query's results would make, each as in a `CREATE TABLE` statement.
    fn result_columns(&self) -> Vec<String> {
        Vec::new()
    }

    /// The stages and their keys, for people.
    fn explain(&self) -> String;
}

#[derive(Clone, Debug)]
pub struct Resources {
    /// For whatever outlives a call.
    pub scratch: Scratch,
    /// What one call may allocate while it runs. Past that it spills into the scratch folder.
    pub working_bytes_max: usize,
    /// Set once nobody wants the stage's map output. Its maps, and the work on its side inputs, then give up soon.
    pub abandoned: Arc<AtomicBool>,
}

pub trait Stage: Send + Sync {
    /// Maps some chunks of `inputs[input]`: a few megabytes at most.
    fn map(&self, input: usize, chunks: &[Bytes]) -> Result<Arc<dyn Mapped>>;

    /// About how many of these bytes `map` must decode row by row, which costs a hundred times as much as to pass them on.
    fn bytes_to_decode(&self, _input: usize, _chunks: &[Bytes]) -> Result<usize> {
        Ok(0)
    }

    /// Appends the rows of `mapped` whose tokens lie in `ranges`, which are sorted and disjoint. It appends nothing if
    /// there are none. XOR needs the same bytes from every box that mapped the same chunks.
    fn stream(&self, mapped: &[&dyn Mapped], ranges: &[TokenRange], out: &mut Vec<u8>) -> Result<()> {
        self.stream_slots(mapped, ranges, Slots::MAX, out)
    }

    /// The same, for the tokens of some slots only.
    fn stream_slots(
        &self,
        mapped: &[&dyn Mapped],
        ranges: &[TokenRange],
        slots: Slots,
        out: &mut Vec<u8>,
    ) -> Result<()>;

    /// The [`weight`] of a chunk that `reduce` gave.
    fn weigh_result(&self, chunk: &Bytes) -> Result<u64> {
        Ok(chunk.len() as u64)
    }

    /// If the stage bets on printing.
    fn printer(&self) -> Option<Arc<dyn Printer>> {
        None
    }

    /// Each blob holds one or more whole streams, end to end. `ranges` are the task's own; it may have no rows.
    /// Gives up soon after `cancelled` is set. Returns the *conflicting rows*: the distinct rows that have the key and
    /// version of a row that counts, and other values.
    fn reduce(&self, ranges: &[TokenRange], streams: Vec<Blob>, cancelled: &AtomicBool, out: Sink<'_>) -> Result<u64>;
}

/// Takes a key and some of its text.
pub type PieceSink<'a> = &'a mut (dyn FnMut(&[u8], &[u8]) -> Result<()> + Send);

/// Turns chunks of the last stage's result into text. Each row has a key of bytes, and one task has all rows of a key.
/// The output file is [`Plan::output_header`] and then the text of each key, in the keys' order.
pub trait Printer: Send + Sync {
    /// Whether they have at most so many keys, all short.
    fn has_few_keys(&self, chunks: &[Blob], keys_max: usize) -> Result<bool>;

    /// Gives the text in order. `chunks` must have all rows of their keys.
    fn print(&self, chunks: Vec<Blob>, cancelled: &AtomicBool, out: PieceSink<'_>) -> Result<()>;
}

/// Map output, ordered by token. All but a sparse index is kept in [`Scratch`].
pub trait Mapped: Any + Send + Sync {
    /// Visits each token with about the bytes that it adds to a stream.
    fn weigh(&self, visit: &mut dyn FnMut(Token, u32)) -> Result<()>;
}
