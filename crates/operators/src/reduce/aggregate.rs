//! GROUP BY.

use std::sync::Arc;

use arrow::array::{ArrayRef, UInt32Array};
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use itertools::Itertools;

use super::frame::{Frame, concat_arrays};
use super::grouper::{Grouper, Groups, Keys};
use super::head::first_of_each;
use super::measure::Measure;
use super::task::{Frames, Input, Operator, single};

#[derive(Debug)]
pub struct Aggregate {
    pub keys: Arc<Keys>,
    pub measures: Vec<Measure>,
}

impl Operator for Aggregate {
    fn run<'a>(&'a self, input: Input<'a>) -> Result<Frames<'a>> {
        let mut table = self.table()?;
        let (mut keys, mut keys_bytes) = (vec![Vec::new(); self.keys.all.len()], 0);
        for frame in input.frames() {
            let (frame, known) = (frame?, table.grouper.count());
            let groups = table.add(&frame)?;
            if groups.count > known {
                let firsts = UInt32Array::from(first_of_each(groups.of_rows.iter().copied(), known));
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
        let accumulators = self.measures.iter().map(Measure::accumulator).try_collect()?;
        Ok(Table { measures: &self.measures, grouper: Grouper::new(&self.keys), accumulators })
    }
}

/// The groups so far.
pub struct Table<'a> {
    measures: &'a [Measure],
    pub grouper: Grouper,
    accumulators: Vec<Box<dyn GroupsAccumulator>>,
}

impl Table<'_> {
    pub fn add(&mut self, frame: &Frame) -> Result<Groups> {
        let groups = self.grouper.group(frame)?;
        for (measure, accumulator) in self.measures.iter().zip(&mut self.accumulators) {
            measure.update(accumulator.as_mut(), frame, &groups)?;
        }
        Ok(groups)
    }

    pub fn bytes(&self) -> usize {
        self.grouper.bytes() + self.accumulators.iter().map(|accumulator| accumulator.size()).sum::<usize>()
    }

    /// Each measure's result for each group.
    pub fn finish(&mut self) -> Result<Vec<ArrayRef>> {
        self.accumulators.iter_mut().map(|accumulator| accumulator.evaluate(EmitTo::All)).collect()
    }
}
