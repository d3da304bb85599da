//! A call that is measured before it runs, and then run a few rows at a time.

use std::collections::HashMap;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::concat;
use arrow::datatypes::{DataType, FieldRef, Int64Type};
use datafusion::common::{Result, exec_err, resources_err};
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use itertools::Itertools;
use xorcast_model::engine::check_room;
use xorcast_model::meter::counting_what_stays;

use super::costs::Cost;
use super::pattern::Pattern;
use crate::error::external;
use crate::run::check_may_go_on;
use crate::sizes::value_bytes;

const ROW_ADDED_BYTES_MAX: u64 = 32 << 20;
/// A few seconds at worst.
const ROW_STEPS_MAX: u64 = 1_000_000_000;
/// Well within what Arrow's offsets can count.
const BATCH_BYTES_MAX: usize = 1 << 30;
/// Between two pieces, a call can be stopped.
const PIECE_BYTES_MAX: u64 = 16 << 20;
const PIECE_STEPS_MAX: u64 = ROW_STEPS_MAX;
/// Each piece compiles its patterns again, so even long ones must fit several at a time.
const PIECE_PATTERNS_MIN: u64 = 8;

struct Argument {
    values: ArrayRef,
    is_constant: bool,
}

/// One row's arguments. One that is missing or NULL is empty.
pub struct Row<'a> {
    args: &'a [Argument],
    row: usize,
    pub pattern: Pattern,
}

impl<'a> Row<'a> {
    fn read<T: Default>(&self, place: usize, read: impl FnOnce(&'a dyn Array, usize) -> Option<T>) -> T {
        let Some(Argument { values, is_constant }) = self.args.get(place) else { return T::default() };
        let row = if *is_constant { 0 } else { self.row };
        values.is_valid(row).then(|| read(values.as_ref(), row)).flatten().unwrap_or_default()
    }

    pub fn args(&self) -> usize {
        self.args.len()
    }

    pub fn bytes(&self, place: usize) -> u64 {
        self.read(place, |values, row| Some(value_bytes(values, row..row + 1) as u64))
    }

    pub fn all_bytes(&self) -> u64 {
        (0..self.args()).map(|place| self.bytes(place)).sum()
    }

    pub fn longest_bytes(&self) -> u64 {
        (0..self.args()).map(|place| self.bytes(place)).max().unwrap_or(0)
    }

    /// Those of a list and the lists in it, or the bytes of a text.
    pub fn items(&self, place: usize) -> u64 {
        self.read(place, |values, row| {
            let (mut values, mut rows, mut items) = (values, row..row + 1, None);
            while let Some(lists) = values.as_list_opt::<i32>() {
                rows = lists.value_offsets()[rows.start] as usize..lists.value_offsets()[rows.end] as usize;
                (values, items) = (lists.values().as_ref(), items.max(Some(rows.len())));
            }
            Some(items.unwrap_or_else(|| value_bytes(values, rows)) as u64)
        })
    }

    pub fn most_items(&self) -> u64 {
        (0..self.args()).map(|place| self.items(place)).max().unwrap_or(0)
    }

    /// What an item of a list takes beyond its own bytes as text, or takes as a NULL.
    pub fn item_text_bytes(&self, place: usize) -> u64 {
        match self.args.get(place).map(|arg| arg.values.data_type()) {
            Some(DataType::List(item)) if item.data_type().is_string() => 4,
            Some(DataType::List(item)) if item.data_type().is_integer() => 12,
            _ => 32,
        }
    }

    pub fn count(&self, place: usize) -> u64 {
        self.read(place, |values, row| match values.as_primitive_opt::<Int64Type>() {
            Some(counts) => counts.value(row).try_into().ok(),
            None => Some(if values.data_type().is_null() { 0 } else { u64::MAX }),
        })
    }

    pub fn text(&self, place: usize) -> &'a str {
        self.read(place, |values, row| match values.data_type() {
            DataType::LargeUtf8 => Some(values.as_string::<i64>().value(row)),
            DataType::Utf8View => Some(values.as_string_view().value(row)),
            _ => Some(values.as_string_opt::<i32>()?.value(row)),
        })
    }
}

pub fn bounded(function: Arc<ScalarUDF>, cost: Cost) -> ScalarUDF {
    ScalarUDF::new_from_impl(Bounded { function, cost })
}

#[derive(Debug)]
pub struct Bounded {
    function: Arc<ScalarUDF>,
    pub cost: Cost,
}

/// Some rows, and the most memory that they can take.
type Piece = (Range<usize>, u64);

impl Bounded {
    fn pieces(&self, args: &[Argument], rows: usize) -> Result<Vec<Piece>> {
        let (name, mut pieces, mut piece_steps) = (self.name(), vec![(0..0, 0)], 0);
        // The patterns that the last piece has, each of which it compiles once.
        let (mut compiled, mut last) = (HashMap::new(), ("", Pattern::default()));
        for row in 0..rows {
            let mut is_new = false;
            let text = if self.cost.has_pattern { Row { args, row, pattern: last.1 }.text(1) } else { last.0 };
            if !std::ptr::eq(text, last.0) {
                is_new = !compiled.contains_key(text);
                last = (text, *compiled.entry(text).or_insert_with(|| Pattern::of(text)));
            }
            let measure =
                |cost: Option<fn(&Row) -> u64>| cost.map_or(0, |cost| cost(&Row { args, row, pattern: last.1 }));
            let (added_bytes, steps) = (measure(self.cost.added_bytes), measure(self.cost.steps));
            if added_bytes > ROW_ADDED_BYTES_MAX {
                return exec_err!(
                    "{name} may give a value of over {} MiB, which is the limit",
                    ROW_ADDED_BYTES_MAX >> 20
                );
            }
            if steps > ROW_STEPS_MAX {
                return exec_err!("{name} takes arguments whose lengths multiply to {ROW_STEPS_MAX} at most");
            }
            let compiled_bytes = last.1.compiled_bytes().min(PIECE_BYTES_MAX / PIECE_PATTERNS_MIN);
            // A constant pattern may be copied to each row.
            let bytes = added_bytes + text.len() as u64 + if is_new { compiled_bytes } else { 0 };
            piece_steps += steps;
            match pieces.last_mut() {
                Some((rows, held))
                    if row == 0 || (*held + bytes <= PIECE_BYTES_MAX && piece_steps <= PIECE_STEPS_MAX) =>
                {
                    (rows.end, *held) = (row + 1, *held + bytes);
                }
                _ => {
                    pieces.push((row..row + 1, bytes));
                    (piece_steps, compiled) = (steps, HashMap::from([last]));
                }
            }
        }
        Ok(pieces)
    }

    fn in_pieces(&self, call: &ScalarFunctionArgs, pieces: Vec<Piece>) -> Result<ArrayRef> {
        let (mut results, mut bytes) = (Vec::new(), 0);
        for (rows, most_bytes) in pieces {
            let slice = |arg: &ColumnarValue| match arg {
                ColumnarValue::Array(values) => values.slice(rows.start, rows.len()).into(),
                constant => constant.clone(),
            };
            let args = call.args.iter().map(slice).collect();
            let result = self.run(ScalarFunctionArgs { args, number_rows: rows.len(), ..call.clone() }, most_bytes)?;
            let result = result.into_array(rows.len())?;
            bytes += value_bytes(&result, 0..rows.len());
            if bytes > BATCH_BYTES_MAX {
                return resources_err!("{} would give over {} MiB for one batch", self.name(), BATCH_BYTES_MAX >> 20);
            }
            // The pieces are copied once more.
            check_room(bytes).map_err(external)?;
            results.push(result);
        }
        Ok(concat(&results.iter().map(AsRef::as_ref).collect_vec())?)
    }

    fn run(&self, call: ScalarFunctionArgs, most_bytes: u64) -> Result<ColumnarValue> {
        check_may_go_on().and_then(|()| check_room(most_bytes as usize)).map_err(external)?;
        // Compiling takes as much for one row as for thousands, so smaller slices of rows would only repeat it.
        let invoke = || self.function.invoke_with_args(call);
        if self.cost.has_pattern { counting_what_stays(invoke) } else { invoke() }
    }
}

impl PartialEq for Bounded {
    fn eq(&self, other: &Self) -> bool {
        self.function == other.function
    }
}

impl Eq for Bounded {}

impl Hash for Bounded {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.function.hash(hasher);
    }
}

impl ScalarUDFImpl for Bounded {
    fn name(&self) -> &str {
        self.function.name()
    }

    fn signature(&self) -> &Signature {
        self.function.signature()
    }

    fn coerce_types(&self, args: &[DataType]) -> Result<Vec<DataType>> {
        self.function.coerce_types(args)
    }

    fn return_type(&self, args: &[DataType]) -> Result<DataType> {
        self.function.return_type(args)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        self.function.return_field_from_args(args)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let argument = |arg: &ColumnarValue| match arg {
            ColumnarValue::Array(values) => Ok(Argument { values: values.clone(), is_constant: false }),
            ColumnarValue::Scalar(value) => value.to_array().map(|values| Argument { values, is_constant: true }),
        };
        let args: Vec<_> = call.args.iter().map(argument).try_collect()?;
        let rows = if args.iter().all(|arg| arg.is_constant) { 1 } else { call.number_rows };
        match self.pieces(&args, rows)? {
            pieces if pieces.len() > 1 => self.in_pieces(&call, pieces).map(ColumnarValue::Array),
            whole => self.run(call, whole[0].1),
        }
    }
}
