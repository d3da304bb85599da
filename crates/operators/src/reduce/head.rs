//! Columns that have one value for each run. They are worked on once for a whole task, never row by row.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array, UInt32Array};
use arrow::compute::{SortOptions, sort_to_indices, take};
use arrow::datatypes::{Field, Schema};
use datafusion::common::Result;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupClustering;
use rustc_hash::FxHashMap;

const NUMBERED_AT_ONCE_MAX: usize = 4096;

/// A split of a task's runs into classes, which are numbered from 0 in order of first appearance.
#[derive(Clone, Debug)]
pub struct Classes {
    pub of_run: Arc<[u32]>,
    pub count: usize,
}

impl Classes {
    pub fn one(runs: usize) -> Self {
        Self { of_run: vec![0; runs].into(), count: runs.min(1) }
    }

    pub fn each_apart(runs: usize) -> Self {
        Self { of_run: (0..runs as u32).collect(), count: runs }
    }

    /// Runs are alike if their labels are. All labels are below `label_count`.
    pub fn by(labels: impl Iterator<Item = u64>, label_count: u64) -> Self {
        let mut count = 0;
        let mut number = |class: &mut u32| {
            if *class == u32::MAX {
                (*class, count) = (count, count + 1);
            }
            *class
        };
        let of_run = if label_count <= 4 * labels.size_hint().0 as u64 {
            let mut classes = vec![u32::MAX; label_count as usize];
            labels.map(|label| number(&mut classes[label as usize])).collect()
        } else {
            let mut classes = FxHashMap::default();
            labels.map(|label| number(classes.entry(label).or_insert(u32::MAX))).collect()
        };
        Self { of_run, count: count as usize }
    }

    /// Runs are alike if they are here and in every one of the others.
    pub fn meet<'a>(&self, others: impl IntoIterator<Item = &'a Self>) -> Self {
        let meet = |a: Self, b: &Self| match (a.count, b.count) {
            (_, ..=1) => a,
            (..=1, _) => b.clone(),
            _ => {
                let pairs = a.of_run.iter().zip(b.of_run.iter());
                Self::by(pairs.map(|(&x, &y)| u64::from(x) * b.count as u64 + u64::from(y)), (a.count * b.count) as u64)
            }
        };
        others.into_iter().fold(self.clone(), meet)
    }

    /// The finest split in which no class of either is cut.
    pub fn join(&self, other: &Self) -> Self {
        fn root(parents: &mut [u32], mut class: u32) -> u32 {
            while parents[class as usize] != class {
                parents[class as usize] = parents[parents[class as usize] as usize];
                class = parents[class as usize];
            }
            class
        }
        if other.count <= 1 {
            return other.clone();
        }
        let mut parents: Vec<u32> = (0..other.count as u32).collect();
        let mut partners = vec![None; self.count];
        for (&ours, &theirs) in self.of_run.iter().zip(other.of_run.iter()) {
            let partner = *partners[ours as usize].get_or_insert(theirs);
            if partner != theirs {
                let (a, b) = (root(&mut parents, partner), root(&mut parents, theirs));
                parents[a.max(b) as usize] = a.min(b);
            }
        }
        Self::by(other.of_run.iter().map(|&class| root(&mut parents, class).into()), other.count as u64)
    }

    /// The first run of each class.
    pub fn examples(&self) -> Vec<u32> {
        first_of_each(self.of_run.iter().map(|&class| class as usize), 0..self.count)
    }
}

/// Where each of the `wanted` numbers first appears, given that they do so in order.
pub fn first_of_each(numbers: impl Iterator<Item = usize>, wanted: Range<usize>) -> Vec<u32> {
    let mut numbers = numbers.enumerate();
    wanted.filter_map(|wanted| numbers.find(|&(_, number)| number == wanted)).map(|(place, _)| place as u32).collect()
}

/// DataFusion's table of distinct values, for one column like this.
pub fn value_numbering(like: &dyn Array) -> Result<Box<dyn GroupValues>> {
    let schema = Schema::new(vec![Field::new("value", like.data_type().clone(), true)]);
    new_group_values(Arc::new(schema), &GroupClustering::None)
}

/// A value for each run. `new` puts two runs in one class exactly when their values are equal.
#[derive(Debug)]
pub struct Head {
    pub classes: Classes,
    /// One for each class.
    pub values: ArrayRef,
}

impl Head {
    /// From one value for each of these classes. Classes with equal values become one.
    pub fn new(classes: Classes, values: &ArrayRef) -> Result<Arc<Self>> {
        let (mut numbering, mut numbers, mut some) =
            (value_numbering(values)?, Vec::with_capacity(values.len()), vec![]);
        for start in (0..values.len()).step_by(NUMBERED_AT_ONCE_MAX) {
            numbering.intern(&[values.slice(start, NUMBERED_AT_ONCE_MAX.min(values.len() - start))], &mut some)?;
            numbers.extend(some.iter().map(|&number| number as u32));
        }
        if numbering.len() == values.len() {
            return Ok(Arc::new(Self { classes, values: values.clone() }));
        }
        let merged = Classes::by(numbers.into_iter().map(u64::from), numbering.len() as u64);
        let of_run = classes.of_run.iter().map(|&class| merged.of_run[class as usize]).collect();
        let values = take(values, &UInt32Array::from(merged.examples()), None)?;
        Ok(Arc::new(Self { classes: Classes { of_run, count: merged.count }, values }))
    }

    pub fn of_runs(&self, runs: impl Iterator<Item = u32>) -> Result<ArrayRef> {
        let classes = UInt32Array::from_iter_values(runs.map(|run| self.classes.of_run[run as usize]));
        Ok(take(&self.values, &classes, None)?)
    }

    pub fn is_partly_null(&self) -> bool {
        (1..self.values.len()).contains(&self.values.logical_null_count())
    }

    /// Integers that are equal, and NULL, where the values are.
    pub fn numbers(&self) -> Arc<Self> {
        let values = Arc::new(Int64Array::new((0..self.values.len() as i64).collect(), self.values.logical_nulls()));
        Arc::new(Self { classes: self.classes.clone(), values })
    }

    /// For each class, its place when the values are sorted.
    pub fn sorted_classes(&self, options: SortOptions) -> Result<Vec<u32>> {
        let mut ranks = vec![0; self.values.len()];
        for (&class, rank) in sort_to_indices(&self.values, Some(options), None)?.values().iter().zip(0..) {
            ranks[class as usize] = rank;
        }
        Ok(ranks)
    }

    /// Integers that rise in the order in which the values sort, and are NULL where they are.
    pub fn ranks(&self, options: SortOptions) -> Result<Arc<Self>> {
        let ranks = self.sorted_classes(options)?.into_iter().map(i64::from).collect();
        let values = Arc::new(Int64Array::new(ranks, self.values.logical_nulls()));
        Ok(Arc::new(Self { classes: self.classes.clone(), values }))
    }
}
