//! Gives tokens to runs whose heads settle their keys. Many runs share a key, and it is worked out once for them all.

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use xorcast_model::engine::{Result, Token};

use crate::arrays::batch_of;
use crate::groups::Groups;
use crate::lane::Lane;
use crate::layout::Layout;
use crate::map::Key;
use crate::runs::{RUN_ROWS_MAX, Runs};

/// The key's columns of some runs' heads, as they are stored.
pub struct KeyHeads {
    layout: Layout,
    heads: Vec<Lane>,
    len: usize,
    body_bytes: usize,
}

impl KeyHeads {
    /// For about `chunks` times these runs.
    pub fn new(runs: &Runs, columns: &[usize], chunks: usize) -> Self {
        let layout = runs.layout.project(columns);
        let mut keys = Self { layout, heads: Lane::many(columns.len()), len: 0, body_bytes: 0 };
        keys.add(runs, columns);
        keys.heads.iter_mut().for_each(|lane| lane.reserve_times(chunks - 1));
        keys
    }

    pub fn suits(&self, runs: &Runs, columns: &[usize]) -> bool {
        let theirs = columns.iter().map(|&column| &runs.layout.columns[column]);
        self.layout.is_flat == runs.layout.is_flat && self.layout.columns.iter().eq(theirs)
    }

    pub fn add(&mut self, runs: &Runs, columns: &[usize]) {
        for ((lane, own), &column) in self.heads.iter_mut().zip(&self.layout.columns).zip(columns) {
            lane.extend(own.stored_kind(), &runs.heads[column], 0..runs.len());
        }
        self.len += runs.len();
        self.body_bytes += runs.bodies.len();
    }

    /// One for each run. `schema` is that of the key's columns.
    pub fn into_tokens(self, key: &Key<'_>, schema: &SchemaRef) -> Result<Vec<Token>> {
        // Flat rows seldom share a key, and sparse runs only once they are full.
        if self.layout.is_flat || self.layout.is_sparse() && self.body_bytes < self.len * RUN_ROWS_MAX {
            return self.each_token(key, schema);
        }
        let (mut groups, mut heads) = (Groups::whole(self.len), Lane::many(self.heads.len()));
        let kinds = self.layout.columns.iter().map(|column| column.stored_kind());
        let lanes = Vec::from_iter(kinds.zip(self.heads.into_iter().map(Lane::pack)));
        lanes.iter().for_each(|(kind, lane)| groups.split_by(*kind, lane));
        for (head, (kind, lane)) in heads.iter_mut().zip(&lanes) {
            head.gather(*kind, lane, groups.firsts.iter().map(|&run| run as usize));
        }
        let tokens = Self { heads, len: groups.len(), ..self }.each_token(key, schema)?;
        Ok(groups.of_row.into_iter().map(|group| tokens[group as usize]).collect())
    }

    fn each_token(self, key: &Key<'_>, schema: &SchemaRef) -> Result<Vec<Token>> {
        let mut lanes = Lane::many(self.heads.len());
        let runs = Runs { layout: self.layout, heads: self.heads, bodies: Bytes::new(), ends: Vec::new() };
        lanes.iter_mut().enumerate().try_for_each(|(column, lane)| runs.decode_heads(column, 0..self.len, lane))?;
        key.tokens_of(&batch_of(schema.clone(), lanes.iter(), self.len)?)
    }
}
