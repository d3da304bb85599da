//! Joins chunks with a lookup. Where a run's head settles the key, the values join the head and the body is only copied.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use xorcast_model::engine::{Result, Sink};

use super::Lookup;
use crate::arrays::{Rows, batch_of, project};
use crate::chunk::{HeadColumns, deal, deal_each, read_runs, write_chunk};
use crate::cut::cut;
use crate::frame::{self, FRAME_RUNS_MAX};
use crate::lane::{Kind, Lane};
use crate::layout::{Column, Layout};
use crate::runs::Runs;
use crate::sparse::cut_again;

/// The keys of about this many runs are worked out and searched together.
const SEARCHED_RUNS: usize = 512;
/// Runs are searched, and matches written out, once their text is this long.
const MATCHED_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    /// A row for each match.
    Inner,
    /// The same, and one with NULLs if there is none.
    Left,
    /// The rows that have a match. The lookup has no values.
    Semi,
    /// The others.
    Anti,
}

pub struct Join<'a> {
    /// Of the chunks.
    pub schema: &'a SchemaRef,
    pub lookup: &'a Lookup,
    pub kind: JoinKind,
    pub key: &'a HeadColumns,
    /// Given a batch of the `key`'s columns, gives one of the lookup's key columns.
    pub keys_of: &'a dyn Fn(&RecordBatch) -> Result<RecordBatch>,
}

struct Opened {
    runs: Runs,
    /// The chunk's own layout, if its heads did not settle the key, so that its rows were made flat.
    stored: Option<Layout>,
}

/// Runs of one chunk, each with a row of the lookup's values.
struct Matches {
    runs: Vec<usize>,
    values: Vec<Lane>,
}

impl Join<'_> {
    /// Gives chunks that have the lookup's values after their own columns. The same chunks give the same bytes.
    pub fn run(&self, mut chunks: &[Bytes], out: Sink<'_>) -> Result<()> {
        let (kinds, key) = (Kind::all(self.schema), self.key);
        let (all, key_schema) = (vec![true; kinds.len()], project(self.schema, &key.columns)?);
        while !chunks.is_empty() {
            let (mut opened, mut heads) = (Vec::new(), Rows::new(key.columns.len()));
            let mut text_bytes = 0;
            while heads.len < SEARCHED_RUNS
                && text_bytes < MATCHED_BYTES_MAX
                && let Some(chunk) = chunks.split_off_first()
            {
                let mut runs = read_runs(&kinds, chunk, &all)?;
                let stored = (!runs.layout.settles(&key.columns, key.time_grain)).then(|| runs.layout.clone());
                if stored.is_some() {
                    runs = runs.flatten(&all)?;
                }
                for (lane, &column) in heads.lanes.iter_mut().zip(&key.columns) {
                    runs.decode_heads(column, 0..runs.len(), lane)?;
                }
                heads.len += runs.len();
                text_bytes += runs.bodies.len() + runs.heads.iter().map(|lane| lane.bytes.len()).sum::<usize>();
                opened.push(Opened { runs, stored });
            }
            let keys = (self.keys_of)(&batch_of(key_schema.clone(), heads.lanes.iter(), heads.len)?)?;
            self.join(&opened, &Rows::of(&keys.schema(), &keys)?, out)?;
        }
        Ok(())
    }

    /// `keys` has a row for each run of each chunk in turn.
    fn join(&self, opened: &[Opened], keys: &Rows, out: Sink<'_>) -> Result<()> {
        let codings = self.lookup.values();
        let mut matches = Matches { runs: Vec::new(), values: Lane::many(codings.len()) };
        let (mut chunk, mut first) = (0, 0);
        self.lookup.search(keys, |row, found| {
            let (own, run, mut has_match) = (&opened[chunk], row - first, false);
            match self.kind {
                JoinKind::Semi | JoinKind::Anti => has_match = found.next().is_some(),
                JoinKind::Inner | JoinKind::Left => {
                    for mut record in found {
                        has_match = true;
                        matches.runs.push(run);
                        codings.iter().zip(&mut matches.values).for_each(|(it, lane)| it.read(&mut record, lane));
                        let text_bytes: usize = matches.values.iter().map(|lane| lane.bytes.len()).sum();
                        if matches.runs.len() >= FRAME_RUNS_MAX || text_bytes >= MATCHED_BYTES_MAX {
                            self.write(own, &mut matches, out)?;
                        }
                    }
                }
            }
            if matches!((self.kind, has_match), (JoinKind::Semi, true) | (JoinKind::Left | JoinKind::Anti, false)) {
                matches.runs.push(run);
                codings.iter().zip(&mut matches.values).for_each(|(coding, lane)| coding.push_null(lane));
            }
            if run + 1 == own.runs.len() {
                (chunk, first) = (chunk + 1, row + 1);
                self.write(own, &mut matches, out)?;
            }
            Ok(())
        })
    }

    /// Empties `matches`.
    fn write(&self, Opened { runs, stored }: &Opened, matches: &mut Matches, out: Sink<'_>) -> Result<()> {
        if matches.runs.is_empty() {
            return Ok(());
        }
        let mut layout = runs.layout.clone();
        layout.columns.extend(self.lookup.values().iter().map(|coding| coding.column()));
        let kinds = Vec::from_iter(layout.columns.iter().map(|column| column.kind));
        let mut heads = Lane::many(runs.heads.len());
        for (index, column) in runs.layout.heads() {
            heads[index].gather(column.stored_kind(), &runs.heads[index], matches.runs.iter().copied());
        }
        heads.extend(matches.values.iter_mut().map(std::mem::take));
        let picked = std::mem::take(&mut matches.runs);

        let fits = |(index, column): (usize, &Column)| frame::fits_head(column.stored_kind(), &heads[index]);
        let stays_as_cut = stored.is_none() && (layout.is_flat || layout.heads().all(fits));
        // A chunk is within its limits for as long as none of its runs is repeated.
        if stays_as_cut && picked.is_sorted_by(|a, b| a < b) {
            let bodies = picked.iter().map(|&run| runs.body(run));
            return out(write_chunk(&kinds, &layout, &heads, bodies, false));
        }
        let (mut bodies, mut ends) = (Vec::new(), Vec::new());
        for &run in &picked {
            bodies.extend_from_slice(runs.body(run));
            ends.push(bodies.len());
        }
        let joined = Runs { layout, heads, bodies: bodies.into(), ends };
        if stays_as_cut {
            return deal(&kinds, &joined, out);
        }
        if let Some((stored, name)) = stored.as_ref().and_then(|layout| Some((layout, layout.name()?))) {
            return deal(&kinds, &cut_again(joined, stored, name), out);
        }
        let (mut rows, all) = (Rows::new(kinds.len()), vec![true; kinds.len()]);
        for run in 0..joined.len() {
            rows.len += joined.decode_many(run..run + 1, &all, &mut rows.lanes)?;
            if run + 1 == joined.len() || rows.memory_bytes() >= MATCHED_BYTES_MAX {
                deal_each(&kinds, cut(rows.take(), &kinds, None), out)?;
            }
        }
        Ok(())
    }
}
