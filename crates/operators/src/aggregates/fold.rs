//! One small trait for an aggregate, and DataFusion's three kinds of accumulator made from it.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray};
use arrow::buffer::NullBuffer;
use datafusion::common::{DataFusionError, Result, ScalarValue, internal_datafusion_err};
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use itertools::Itertools;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::moving::valid_rows;
use crate::kernels::leading_same;
use crate::{check_may_go_on, external};

/// An aggregate whose result depends on neither order nor grouping of its calls.
pub trait Fold: Debug + Send + Sync + 'static {
    /// A batch of arguments, in the form that suits `add`.
    type Values: Debug + Send + Sync;
    type State: Debug + Default + Send + Sync;

    const CAN_REMOVE: bool = false;
    /// Whether rows with a NULL argument are kept from it.
    const SKIPS_NULLS: bool = true;

    fn read(&self, args: &[ArrayRef]) -> Result<Self::Values>;

    fn add(&self, state: &mut Self::State, values: &Self::Values, rows: Range<usize>);

    /// Adds each row to its own group's state, and says so, if that is quicker than `add` and touches no heap.
    fn scatter(
        &self,
        _states: &mut [Self::State],
        _values: &Self::Values,
        _groups: &[usize],
        _rows: Range<usize>,
    ) -> bool {
        false
    }

    /// Undoes `add`. Called only if `CAN_REMOVE`.
    fn remove(&self, _state: &mut Self::State, _values: &Self::Values, _rows: Range<usize>) {}

    /// A fold that serves only windows needs neither this nor `merge`.
    fn encode(&self, _state: &mut Self::State) -> Result<Vec<u8>> {
        Err(no_partial_state())
    }

    fn merge(&self, _state: &mut Self::State, _encoded: &[u8]) -> Result<()> {
        Err(no_partial_state())
    }

    /// The states stay usable.
    fn finish(&self, states: &mut [Self::State]) -> Result<ArrayRef>;

    fn heap_bytes(&self, _state: &Self::State) -> usize {
        0
    }

    /// The heap that all states together may hold before `shrink` is called.
    fn heap_bytes_max(&self) -> usize {
        usize::MAX
    }

    fn shrink(&self, _states: &mut [Self::State]) -> Result<()> {
        Ok(())
    }
}

pub fn to_bytes(value: &impl Serialize) -> Result<Vec<u8>> {
    postcard::to_stdvec(value).map_err(|error| internal_datafusion_err!("cannot encode a partial aggregate: {error}"))
}

pub fn from_bytes<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|_| damaged_state())
}

fn no_partial_state() -> DataFusionError {
    internal_datafusion_err!("a moving window has no partial state")
}

pub fn damaged_state() -> DataFusionError {
    internal_datafusion_err!("a partial aggregate is damaged")
}

/// A [`Fold`] with its types hidden.
pub trait Accumulators {
    fn single(self: Box<Self>) -> Box<dyn Accumulator>;
    fn grouped(self: Box<Self>) -> Box<dyn GroupsAccumulator>;
    fn sliding(self: Box<Self>) -> Box<dyn Accumulator>;
}

impl<F: Fold> Accumulators for F {
    fn single(self: Box<Self>) -> Box<dyn Accumulator> {
        Box::new(Single(Grouped::new(Arc::new(*self), 1), None))
    }

    fn grouped(self: Box<Self>) -> Box<dyn GroupsAccumulator> {
        Box::new(Grouped::new(Arc::new(*self), 0))
    }

    fn sliding(self: Box<Self>) -> Box<dyn Accumulator> {
        if F::CAN_REMOVE { self.single() } else { Box::new(Refolding { fold: *self, frame: VecDeque::new() }) }
    }
}

/// Visits the stretches of rows that pass the filter and that `F` does not skip.
fn for_each_stretch<F: Fold>(args: &[ArrayRef], filter: Option<&BooleanArray>, mut visit: impl FnMut(Range<usize>)) {
    let passed = filter.and_then(|filter| NullBuffer::union(Some(&filter.values().clone().into()), filter.nulls()));
    let valid = if F::SKIPS_NULLS { valid_rows(args) } else { None };
    match NullBuffer::union(valid.as_ref(), passed.as_ref()) {
        Some(valid) => valid.valid_slices().for_each(|(start, end)| visit(start..end)),
        None => visit(0..args[0].len()),
    }
}

#[derive(Debug)]
struct Grouped<F: Fold> {
    fold: Arc<F>,
    states: Vec<F::State>,
    heap_bytes: usize,
    shrink_at_bytes: usize,
}

impl<F: Fold> Grouped<F> {
    fn new(fold: Arc<F>, groups: usize) -> Self {
        let states = (0..groups).map(|_| F::State::default()).collect();
        Self { shrink_at_bytes: fold.heap_bytes_max(), fold, states, heap_bytes: 0 }
    }

    #[inline]
    fn change<T>(&mut self, group: usize, change: impl FnOnce(&F, &mut F::State) -> T) -> T {
        let state = &mut self.states[group];
        let before = self.fold.heap_bytes(state);
        let outcome = change(&self.fold, state);
        self.heap_bytes = (self.heap_bytes + self.fold.heap_bytes(state)).saturating_sub(before);
        outcome
    }

    fn recount(&mut self) {
        self.heap_bytes = self.states.iter().map(|state| self.fold.heap_bytes(state)).sum();
    }

    fn keep_within_budget(&mut self) -> Result<()> {
        if self.heap_bytes > self.shrink_at_bytes {
            self.fold.shrink(&mut self.states)?;
            self.recount();
            // Many small groups cannot shrink. They are for the operator to spill, and are not tried at every batch.
            self.shrink_at_bytes = self.fold.heap_bytes_max().max(2 * self.heap_bytes);
        }
        Ok(())
    }

    fn take(&mut self, emit_to: EmitTo) -> Vec<F::State> {
        let taken = emit_to.take_needed(&mut self.states);
        self.recount();
        self.shrink_at_bytes = self.fold.heap_bytes_max().max(2 * self.heap_bytes);
        taken
    }
}

impl<F: Fold> GroupsAccumulator for Grouped<F> {
    fn update_batch(
        &mut self,
        args: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.states.resize_with(group_count, F::State::default);
        let values = self.fold.read(args)?;
        let is_mixed = groups.windows(2).step_by(groups.len() / 16 + 1).filter(|pair| pair[0] != pair[1]).count() > 3;
        for_each_stretch::<F>(args, filter, |rows| {
            if group_count == 1 {
                return self.change(0, |fold, state| fold.add(state, &values, rows));
            }
            if is_mixed && self.fold.scatter(&mut self.states, &values, groups, rows.clone()) {
                return;
            }
            let mut start = rows.start;
            while start < rows.end {
                let end = start + leading_same(&groups[start..rows.end]);
                self.change(groups[start], |fold, state| fold.add(state, &values, start..end));
                start = end;
            }
        });
        self.keep_within_budget()
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.states.resize_with(group_count, F::State::default);
        let states = states[0].as_binary_opt::<i32>().ok_or_else(damaged_state)?;
        for (encoded, &group) in states.iter().zip(groups) {
            self.change(group, |fold, state| fold.merge(state, encoded.ok_or_else(damaged_state)?))?;
            self.keep_within_budget()?;
        }
        Ok(())
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let mut states = self.take(emit_to);
        self.fold.finish(&mut states)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let encoded: Vec<_> =
            self.take(emit_to).into_iter().map(|mut state| self.fold.encode(&mut state)).try_collect()?;
        Ok(vec![Arc::new(BinaryArray::from_iter_values(encoded))])
    }

    fn convert_to_state(&self, args: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let mut each_row = Self::new(self.fold.clone(), 0);
        each_row.update_batch(args, &(0..args[0].len()).collect_vec(), filter, args[0].len())?;
        each_row.state(EmitTo::All)
    }

    fn size(&self) -> usize {
        self.states.capacity() * size_of::<F::State>() + self.heap_bytes
    }
}

/// With its result, while that holds: a window asks for it again for each of a row's peers.
#[derive(Debug)]
struct Single<F: Fold>(Grouped<F>, Option<ScalarValue>);

impl<F: Fold> Accumulator for Single<F> {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        self.1 = None;
        self.0.update_batch(args, &[], None, 1)
    }

    fn retract_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        self.1 = None;
        let values = self.0.fold.read(args)?;
        for_each_stretch::<F>(args, None, |rows| self.0.change(0, |fold, state| fold.remove(state, &values, rows)));
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        F::CAN_REMOVE
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.1 = None;
        self.0.merge_batch(states, &vec![0; states[0].len()], 1)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let result = match self.1.take() {
            Some(known) => known,
            None => {
                check_may_go_on().map_err(external)?;
                ScalarValue::try_from_array(&self.0.fold.finish(&mut self.0.states)?, 0)?
            }
        };
        Ok(self.1.insert(result).clone())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::Binary(Some(self.0.change(0, F::encode)?))])
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}

/// A moving window for a fold that cannot remove a row: it keeps the frame's rows and folds them afresh.
#[derive(Debug)]
struct Refolding<F: Fold> {
    fold: F,
    frame: VecDeque<(Arc<F::Values>, Range<usize>)>,
}

impl<F: Fold> Accumulator for Refolding<F> {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        let values = Arc::new(self.fold.read(args)?);
        for_each_stretch::<F>(args, None, |rows| self.frame.push_back((values.clone(), rows)));
        Ok(())
    }

    /// Rows leave a frame in the order in which they came.
    fn retract_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        let mut leaving = 0;
        for_each_stretch::<F>(args, None, |rows| leaving += rows.len());
        while let Some((_, rows)) = self.frame.front_mut() {
            if rows.len() > leaving {
                rows.start += leaving;
                break;
            }
            leaving -= rows.len();
            self.frame.pop_front();
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        // All rows of a partition may get their results in one step.
        check_may_go_on().map_err(external)?;
        let mut state = F::State::default();
        self.frame.iter().for_each(|(values, rows)| self.fold.add(&mut state, values, rows.clone()));
        ScalarValue::try_from_array(&self.fold.finish(&mut [state])?, 0)
    }

    fn merge_batch(&mut self, _states: &[ArrayRef]) -> Result<()> {
        Err(no_partial_state())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Err(no_partial_state())
    }

    fn size(&self) -> usize {
        self.frame.capacity() * size_of::<(Arc<F::Values>, F::Values, Range<usize>)>()
    }
}
