//! GROUP BY.

use std::sync::Arc;

use arrow::array::{ArrayRef, UInt32Array};
use datafusion::common::Result;
use itertools::Itertools;

use super::frame::{Frame, concat_arrays};
use super::grouper::{Grouper, Groups, Keys};
use super::head::first_of_each;
use super::measure::{Measure, Measuring};
use super::task::{Frames, Input, Operator, single};

#[derive(Debug)]
pub struct Aggregate {
    pub keys: Arc<Keys>,
    pub measures: Vec<Measure>,
}

impl Operator for Aggregate {
    fn name(&self) -> &'static str {
        "groups"
    }

    fn run<'a>(&'a self, input: Input<'a>) -> Result<Frames<'a>> {
        let mut table = self.table()?;
        let (mut keys, mut keys_bytes) = (vec![Vec::new(); self.keys.all.len()], 0);
        for frame in input.frames() {
            let (frame, known) = (frame?, table.grouper.count());
            let groups = table.add(&frame)?;
            if groups.count > known {
                let firsts = UInt32Array::from(first_of_each(groups.of_rows.iter().copied(), known..groups.count));
                for (parts, key) in keys.iter_mut().zip(&self.keys.all) {
                    let part = frame.pick(&key.column(&frame)?, &firsts)?;
                    keys_bytes += part.get_buffer_memory_size();
                    parts.push(part);
                }
            }
            input.check_room(table.bytes() + 2 * keys_bytes)?;
        }
        let groups = table.grouper.count();
        if groups == 0 && self.keys.all.is_empty() {
            return Ok(single(Some(Frame::of_arrays(self.measures.iter().map(Measure::of_no_rows).try_collect()?, 1))));
        }
        if groups == 0 {
            return Ok(single(None));
        }
        let mut arrays: Vec<_> = keys.into_iter().map(|parts| concat_arrays(&parts)).try_collect()?;
        arrays.extend(table.finish()?);
        Ok(single(Some(Frame::of_arrays(arrays, groups))))
    }
}

impl Aggregate {
    pub fn table(&self) -> Result<Table<'_>> {
        Ok(Table {
            grouper: Grouper::new(&self.keys),
            measures: self.measures.iter().map(Measure::start).try_collect()?,
        })
    }
}

/// The groups so far.
pub struct Table<'a> {
    pub grouper: Grouper,
    measures: Vec<Measuring<'a>>,
}

impl Table<'_> {
    pub fn add(&mut self, frame: &Frame) -> Result<Groups> {
        let groups = self.grouper.group(frame)?;
        self.measures.iter_mut().try_for_each(|measure| measure.add(frame, &groups))?;
        Ok(groups)
    }

    pub fn bytes(&self) -> usize {
        self.grouper.bytes() + self.measures.iter().map(Measuring::bytes).sum::<usize>()
    }

    /// Each measure's result for each group.
    pub fn finish(&mut self) -> Result<Vec<ArrayRef>> {
        self.measures.iter_mut().map(|measure| measure.finish(self.grouper.count())).collect()
    }
}
