//! A planned query, and the stages in which it runs.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    EmptyCell, EngineError, Query, QueryTable, Result, ResultFile, Sink, Slots, Token, TokenRange, WantedCells,
};
use crate::{Blob, Digest, Scratch, Window};

pub type StageId = u32;

/// By the place of a column of text or integers: some values, as text. A row matches if it has one of them in each column.
pub type NamedValues = BTreeMap<usize, BTreeSet<String>>;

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

    /// A bet that the whole plan makes, if a step that failed for this reason may succeed without it.
    fn bet_lost_by(&self, _failure: &str) -> Option<StageId> {
        None
    }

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

    /// Rows of this table that do not match make no difference to the output, its errors or its conflicts.
    fn values_read(&self, _table: &str) -> NamedValues {
        NamedValues::new()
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

    /// For each column of the output.
    fn key_origins(&self) -> Vec<super::KeyOrigin> {
        Vec::new()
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
    /// version of a row that counts, and a value that differs from its.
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
