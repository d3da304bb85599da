//! Columns that have one value for each run. They are worked on once for a whole task, never row by row.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array, UInt32Array};
use arrow::compute::{SortOptions, sort_to_indices, take};
use arrow::datatypes::{Field, Schema};
use datafusion::common::Result;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupClustering;
use rustc_hash::FxHashMap;

/// A split of a task's runs into classes, which are numbered from 0 in order of first appearance.
#[derive(Clone, Debug)]
pub struct Classes {
    pub of_run: Vec<u32>,
    pub count: usize,
}

impl Classes {
    pub fn one(runs: usize) -> Self {
        Self { of_run: vec![0; runs], count: runs.min(1) }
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

    /// Runs are alike if they are in every one of these.
    pub fn meet<'a>(runs: usize, all: impl IntoIterator<Item = &'a Self>) -> Self {
        let meet = |a: Self, b: &Self| match (a.count, b.count) {
            (_, ..=1) => a,
            (..=1, _) => b.clone(),
            _ => {
                let pairs = a.of_run.iter().zip(&b.of_run);
                Self::by(pairs.map(|(&x, &y)| u64::from(x) * b.count as u64 + u64::from(y)), (a.count * b.count) as u64)
            }
        };
        all.into_iter().fold(Self::one(runs), meet)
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
        let mut parents: Vec<u32> = (0..other.count as u32).collect();
        let mut partners = vec![None; self.count];
        for (&ours, &theirs) in self.of_run.iter().zip(&other.of_run) {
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
        first_of_each(self.of_run.iter().map(|&class| class as usize), 0)
    }
}

/// Where each number from `next` up first appears, given that they appear in order.
pub fn first_of_each(numbers: impl Iterator<Item = usize>, next: usize) -> Vec<u32> {
    let mut places = vec![];
    for (place, number) in numbers.enumerate() {
        if number == next + places.len() {
            places.push(place as u32);
        }
    }
    places
}

/// DataFusion's table of distinct values, for one column like this.
pub fn value_numbering(like: &dyn Array) -> Result<Box<dyn GroupValues>> {
    let schema = Schema::new(vec![Field::new("value", like.data_type().clone(), true)]);
    new_group_values(Arc::new(schema), &GroupClustering::None)
}

/// Two runs are in one class exactly when their values are equal.
#[derive(Debug)]
pub struct Head {
    pub classes: Classes,
    /// One for each class.
    pub values: ArrayRef,
}

impl Head {
    /// From one value for each run.
    pub fn new(values: &ArrayRef) -> Result<Arc<Self>> {
        Self::from_codes(0..values.len(), values)
    }

    /// With each run in a class of its own, which suits it for holding values but not for being a key.
    pub fn apart(values: &ArrayRef) -> Arc<Self> {
        let classes = Classes { of_run: (0..values.len() as u32).collect(), count: values.len() };
        Arc::new(Self { classes, values: values.clone() })
    }

    /// From each run's place in `values`, which may repeat.
    pub fn from_codes(codes: impl Iterator<Item = usize> + Clone, values: &ArrayRef) -> Result<Arc<Self>> {
        let mut numbers = vec![];
        value_numbering(values)?.intern(std::slice::from_ref(values), &mut numbers)?;
        let classes = Classes::by(codes.clone().map(|code| numbers[code] as u64), values.len() as u64);
        let codes: Vec<_> = codes.map(|code| code as u32).collect();
        let places = UInt32Array::from_iter_values(classes.examples().into_iter().map(|run| codes[run as usize]));
        Ok(Arc::new(Self { values: take(values, &places, None)?, classes }))
    }

    pub fn of_runs(&self, runs: impl Iterator<Item = u32>) -> Result<ArrayRef> {
        let classes = UInt32Array::from_iter_values(runs.map(|run| self.classes.of_run[run as usize]));
        Ok(take(&self.values, &classes, None)?)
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
