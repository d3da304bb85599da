//! Looks rows up where a NULL may equal anything. Two rows may be equal if they agree in the parts that both have, so
//! rows are hashed once for each such set of parts.

use std::collections::{BTreeMap, HashSet};

use arrow::array::ArrayRef;
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;

use super::check_may_go_on;
use crate::error::external;

/// A set of a row's parts, with a bit for each.
type Parts = u64;
pub const PARTS_MAX: usize = Parts::BITS as usize - 1;

/// The keys of one batch.
pub struct Keys {
    columns: Vec<Rows>,
    known: Vec<Parts>,
    /// Those that correlate a subquery. A NULL there equals nothing.
    scope: Parts,
}

impl Keys {
    /// Those after the first `values` are the scope.
    pub fn new(arrays: &[ArrayRef], values: usize) -> Result<Self> {
        let (mut columns, mut known) = (Vec::new(), vec![0; arrays[0].len()]);
        for (part, array) in arrays.iter().enumerate() {
            let converter = RowConverter::new(vec![SortField::new(array.data_type().clone())])?;
            columns.push(converter.convert_columns(std::slice::from_ref(array))?);
            let nulls = array.logical_nulls();
            for (row, known) in known.iter_mut().enumerate() {
                *known |= Parts::from(nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row))) << part;
            }
        }
        Ok(Self { columns, known, scope: (1 << arrays.len()) - (1 << values) })
    }

    fn rows_in_scope(&self) -> impl Iterator<Item = usize> {
        (0..self.known.len()).filter(|&row| self.known[row] & self.scope == self.scope)
    }

    fn bytes(&self, row: usize, parts: Parts) -> Box<[u8]> {
        let columns = self.columns.iter().enumerate().filter(|(part, _)| parts >> part & 1 == 1);
        columns.flat_map(|(_, column)| column.row(row).data()).copied().collect()
    }
}

#[derive(Default)]
pub struct PartialRows {
    batches: Vec<Keys>,
    /// By the parts that they have.
    groups: BTreeMap<Parts, Group>,
}

#[derive(Default)]
struct Group {
    /// Each is a batch and a row of it.
    rows: Vec<(u32, u32)>,
    by_parts: BTreeMap<Parts, HashSet<Box<[u8]>>>,
}

impl PartialRows {
    /// All come before the first search.
    pub fn add(&mut self, keys: Keys) {
        for row in keys.rows_in_scope() {
            self.groups.entry(keys.known[row]).or_default().rows.push((self.batches.len() as u32, row as u32));
        }
        self.batches.push(keys);
    }

    /// For each row, whether it is among these, or NULL if it may be.
    pub fn contains(&mut self, keys: &Keys) -> Result<Vec<Option<bool>>> {
        self.search(keys, |held, key| held.contains(key))
    }

    /// For each row, whether it may equal one of these in a way that no row before it did. The others decide nothing.
    pub fn is_news(&mut self, keys: &Keys) -> Result<Vec<bool>> {
        Ok(self.search(keys, HashSet::remove)?.into_iter().map(|found| found != Some(false)).collect())
    }

    fn search(
        &mut self,
        keys: &Keys,
        mut test: impl FnMut(&mut HashSet<Box<[u8]>>, &[u8]) -> bool,
    ) -> Result<Vec<Option<bool>>> {
        let mut found = vec![Some(false); keys.known.len()];
        for (known, Group { rows, by_parts }) in &mut self.groups {
            check_may_go_on().map_err(external)?;
            for row in keys.rows_in_scope() {
                let shared = known & keys.known[row];
                let key = |&(batch, row): &(u32, u32)| self.batches[batch as usize].bytes(row as usize, shared);
                let held = by_parts.entry(shared).or_insert_with(|| rows.iter().map(key).collect());
                if test(held, &keys.bytes(row, shared)) && found[row] != Some(true) {
                    found[row] = (shared.count_ones() as usize == keys.columns.len()).then_some(true);
                }
            }
        }
        Ok(found)
    }
}
