//! Gives each row the number of its group. The part of a key that is constant in a run is looked up once for the run.

use std::sync::Arc;

use arrow::array::{Array, Int64Array};
use datafusion::common::Result;
use datafusion::physical_plan::aggregates::group_values::GroupValues;
use rustc_hash::FxHashMap;

use super::expression::Expression;
use super::frame::Frame;
use super::head::{Classes, value_numbering};
use crate::narrow;

/// What an operator partitions or groups by.
#[derive(Debug)]
pub struct Keys {
    pub all: Vec<Expression>,
    /// The runs that agree on the keys that are heads.
    pub classes: Classes,
    /// Those that vary within runs, or numbers that stand for them.
    pub by_row: Vec<Expression>,
}

impl Keys {
    pub fn new(all: Vec<Expression>, runs: &Classes) -> Arc<Self> {
        let classes = runs.meet(all.iter().filter_map(Expression::as_head).map(|head| &head.classes));
        let by_row = all.iter().filter(|key| key.as_head().is_none());
        let by_row = by_row.map(|key| key.numbers().unwrap_or_else(|| key.clone())).collect();
        Arc::new(Self { all, classes, by_row })
    }

    /// Classes of runs such that no partition has rows in two of them.
    pub fn reach(&self) -> Classes {
        let others = self.by_row.iter().filter_map(|key| key.shape.head()).map(|head| &head.classes);
        self.classes.meet(others)
    }
}

/// Groups are numbered from 0 in order of first appearance.
pub struct Groups {
    pub of_rows: Vec<usize>,
    /// Known if no run has rows of two groups.
    pub of_runs: Option<Vec<usize>>,
    /// Of all frames so far.
    pub count: usize,
}

pub struct Grouper {
    keys: Arc<Keys>,
    classes: FxHashMap<u32, usize>,
    /// One for each key that varies within runs.
    splits: Vec<Split>,
}

impl Grouper {
    pub fn new(keys: &Arc<Keys>) -> Self {
        Self {
            keys: keys.clone(),
            classes: FxHashMap::default(),
            splits: keys.by_row.iter().map(|_| Split::default()).collect(),
        }
    }

    pub fn group(&mut self, frame: &Frame) -> Result<Groups> {
        let mut last = (u32::MAX, 0);
        let mut number = |run: u32| {
            let (class, next) = (self.keys.classes.of_run[run as usize], self.classes.len());
            if class != last.0 {
                last = (class, *self.classes.entry(class).or_insert(next));
            }
            last.1
        };
        let of_runs: Vec<_> = frame.run_ids().map(&mut number).collect();
        let mut of_rows = frame.spread(of_runs.iter().copied());
        for (split, key) in self.splits.iter_mut().zip(&self.keys.by_row) {
            let values = split.integers(key, frame)?;
            split.refine(&mut of_rows, &values);
        }
        Ok(Groups { of_rows, of_runs: self.splits.is_empty().then_some(of_runs), count: self.count() })
    }

    pub fn count(&self) -> usize {
        self.splits.last().map_or(self.classes.len(), |split| split.members.len())
    }

    pub fn bytes(&self) -> usize {
        let bytes = |split: &Split| {
            let table = split.numbers.capacity() * size_of::<(Member, usize)>();
            table
                + split.members.capacity() * size_of::<Member>()
                + split.codes.as_ref().map_or(0, |codes| codes.size())
        };
        self.splits.iter().map(bytes).sum()
    }
}

/// A group so far, doubled and plus one if the value is NULL, and a value.
type Member = (usize, i64);

/// Splits groups by one more key.
#[derive(Default)]
struct Split {
    members: Vec<Member>,
    numbers: FxHashMap<Member, usize>,
    /// Stands in integers for values that do not narrow.
    codes: Option<Box<dyn GroupValues>>,
}

impl Split {
    fn integers(&mut self, key: &Expression, frame: &Frame) -> Result<Int64Array> {
        let array = key.array(frame)?;
        if narrow::fits(array.data_type()) {
            return narrow::narrow(&array);
        }
        let codes = match &mut self.codes {
            Some(codes) => codes,
            unset => unset.insert(value_numbering(&array)?),
        };
        let mut numbers = vec![];
        codes.intern(&[array], &mut numbers)?;
        Ok(Int64Array::from_iter_values(numbers.into_iter().map(|number| number as i64)))
    }

    fn refine(&mut self, groups: &mut [usize], values: &Int64Array) {
        if values.null_count() == 0 {
            self.number(groups.iter_mut().zip(values.values()).map(|(group, &value)| ((*group * 2, value), group)));
        } else {
            let member =
                |group: usize, value: Option<i64>| (group * 2 + usize::from(value.is_none()), value.unwrap_or(0));
            self.number(groups.iter_mut().zip(values).map(|(group, value)| (member(*group, value), group)));
        }
    }

    fn number<'a>(&mut self, rows: impl Iterator<Item = (Member, &'a mut usize)>) {
        let mut last = 0;
        for (member, group) in rows {
            // Runs mostly repeat the same times in the same order, so the next group is a better guess than a hash.
            if self.members.get(last + 1) == Some(&member) {
                last += 1;
            } else if self.members.get(last) != Some(&member) {
                last = *self.numbers.entry(member).or_insert_with(|| {
                    self.members.push(member);
                    self.members.len() - 1
                });
            }
            *group = last;
        }
    }
}
