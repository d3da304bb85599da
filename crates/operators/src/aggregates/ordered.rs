//! The aggregates that see their rows in order: `first_value`, `last_value`, `array_agg` and `string_agg`.
//!
//! Each row becomes bytes that compare as the order does and hold its value too. So the input need not be sorted, the
//! first of a group can be found in parts, and a whole group spills as a percentile's values do.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, LargeStringArray, ListArray, UInt32Array, new_empty_array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{SortOptions, cast, concat, take};
use arrow::datatypes::{DataType, FieldRef};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::{Result, exec_datafusion_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use itertools::Itertools;
use xorcast_model::Scratch;
use xorcast_model::engine::check_room;

use super::bag::Bag;
use super::fold::Fold;
use super::key::{Key, RowKey};
use crate::external;
use crate::narrow::{is_lossless, narrow, widen};

const BATCH_BYTES: usize = 256 << 10;
/// A result is put together from its parts, and then copied to its own type.
const RESULT_COPIES: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Wanted {
    First,
    Last,
    List,
    Text { separator: String },
}

/// A call whose arguments are its sort keys, which leave no ties.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ordered {
    pub wanted: Wanted,
    pub order: Vec<SortOptions>,
    /// Which argument is the value.
    pub value: usize,
    pub output: DataType,
}

#[derive(Debug)]
pub struct Packer {
    call: Ordered,
    converter: RowConverter,
    inputs: Vec<FieldRef>,
}

impl Packer {
    pub fn new(call: &Ordered, args: &AccumulatorArgs) -> Result<Self> {
        let field = |(input, &options): (&FieldRef, _)| {
            let packed = if is_lossless(input.data_type()) { &DataType::Int64 } else { input.data_type() };
            SortField::new_with_options(packed.clone(), options)
        };
        let converter = RowConverter::new(args.expr_fields.iter().zip(&call.order).map(field).collect())?;
        Ok(Self { call: call.clone(), converter, inputs: args.expr_fields.to_vec() })
    }

    fn pack(&self, args: &[ArrayRef]) -> Result<Rows> {
        let column = |arg: &ArrayRef| -> Result<ArrayRef> {
            Ok(if is_lossless(arg.data_type()) { Arc::new(narrow(arg)?) } else { arg.clone() })
        };
        Ok(self.converter.convert_columns(&args.iter().map(column).collect::<Result<Vec<_>>>()?)?)
    }

    fn values(&self, rows: &[impl AsRef<[u8]>]) -> Result<ArrayRef> {
        let (parser, data_type) = (self.converter.parser(), self.inputs[self.call.value].data_type());
        let mut columns = self.converter.convert_rows(rows.iter().map(|row| parser.parse(row.as_ref())))?;
        let values = columns.swap_remove(self.call.value);
        if is_lossless(data_type) { widen(values.as_primitive(), data_type) } else { Ok(cast(&values, data_type)?) }
    }
}

/// The first or last value. Its state is that row, or empty.
#[derive(Debug)]
pub struct End(pub Packer);

impl End {
    fn beats(&self, row: &[u8], other: &[u8]) -> bool {
        if self.0.call.wanted == Wanted::Last { row > other } else { row < other }
    }

    fn offer(&self, best: &mut Vec<u8>, row: &[u8]) {
        if !row.is_empty() && (best.is_empty() || self.beats(row, best)) {
            row.clone_into(best);
        }
    }
}

impl Fold for End {
    type Values = Rows;
    type State = Vec<u8>;

    const SKIPS_NULLS: bool = false;

    fn read(&self, args: &[ArrayRef]) -> Result<Rows> {
        self.0.pack(args)
    }

    fn add(&self, best: &mut Vec<u8>, packed: &Rows, rows: Range<usize>) {
        rows.for_each(|row| self.offer(best, packed.row(row).data()));
    }

    fn encode(&self, best: &mut Vec<u8>) -> Result<Vec<u8>> {
        Ok(best.clone())
    }

    fn merge(&self, best: &mut Vec<u8>, encoded: &[u8]) -> Result<()> {
        self.offer(best, encoded);
        Ok(())
    }

    fn finish(&self, bests: &mut [Vec<u8>]) -> Result<ArrayRef> {
        let values = self.0.values(&bests.iter().filter(|best| !best.is_empty()).collect_vec())?;
        let mut places = 0..;
        let places: UInt32Array = bests.iter().map(|best| if best.is_empty() { None } else { places.next() }).collect();
        Ok(take(&values, &places, None)?)
    }

    fn heap_bytes(&self, best: &Vec<u8>) -> usize {
        best.capacity()
    }
}

/// The same over a moving window. Its state holds, best first, the rows that no later one beats.
#[derive(Debug)]
pub struct MovingEnd(pub End);

impl Fold for MovingEnd {
    type Values = Rows;
    type State = VecDeque<Vec<u8>>;

    const CAN_REMOVE: bool = true;
    const SKIPS_NULLS: bool = false;

    fn read(&self, args: &[ArrayRef]) -> Result<Rows> {
        self.0.read(args)
    }

    fn add(&self, candidates: &mut Self::State, packed: &Rows, rows: Range<usize>) {
        for row in rows.map(|row| packed.row(row).data()) {
            while candidates.pop_back_if(|last| self.0.beats(row, last)).is_some() {}
            candidates.push_back(row.to_vec());
        }
    }

    fn remove(&self, candidates: &mut Self::State, packed: &Rows, rows: Range<usize>) {
        rows.for_each(|row| drop(candidates.pop_front_if(|best| best == packed.row(row).data())));
    }

    fn finish(&self, frames: &mut [Self::State]) -> Result<ArrayRef> {
        self.0
            .finish(&mut frames.iter().map(|candidates| candidates.front().cloned().unwrap_or_default()).collect_vec())
    }
}

/// All values, as a list or as text.
#[derive(Debug)]
pub struct Collect {
    pub packer: Packer,
    pub is_distinct: bool,
    pub scratch: Scratch,
    pub heap_bytes_max: usize,
}

impl Collect {
    /// The values of all groups, end to end, and how many each has.
    fn unpack(&self, bags: &mut [Bag<RowKey>]) -> Result<(ArrayRef, Vec<usize>)> {
        let mut parts = vec![new_empty_array(self.packer.inputs[self.packer.call.value].data_type())];
        let (mut rows, mut lengths) = (Vec::new(), Vec::new());
        let separator_bytes =
            if let Wanted::Text { separator } = &self.packer.call.wanted { separator.len() } else { 0 };
        let (mut rows_bytes, mut result_bytes) = (0, 0);
        let mut add_part = |rows: Vec<RowKey>| -> Result<()> {
            let part = self.packer.values(&rows)?;
            result_bytes += part.to_data().get_slice_memory_size()? + rows.len() * separator_bytes;
            parts.push(part);
            check_room(result_bytes * RESULT_COPIES).map_err(external)
        };
        for bag in bags {
            lengths.push(bag.read(|entries| -> Result<usize> {
                let repeat = |(row, count)| std::iter::repeat_n(row, if self.is_distinct { 1 } else { count as usize });
                entries.flat_map(repeat).try_fold(0, |length, row: RowKey| {
                    rows_bytes += row.len();
                    rows.push(row);
                    if rows_bytes >= BATCH_BYTES {
                        rows_bytes = 0;
                        add_part(std::mem::take(&mut rows))?;
                    }
                    Ok(length + 1)
                })
            })??);
        }
        add_part(rows)?;
        Ok((concat(&parts.iter().map(|part| part.as_ref()).collect_vec())?, lengths))
    }
}

impl Fold for Collect {
    type Values = Rows;
    type State = Bag<RowKey>;

    const SKIPS_NULLS: bool = false;

    fn read(&self, args: &[ArrayRef]) -> Result<Rows> {
        self.packer.pack(args)
    }

    fn add(&self, bag: &mut Bag<RowKey>, packed: &Rows, rows: Range<usize>) {
        bag.extend(RowKey::of(packed, rows));
    }

    fn encode(&self, bag: &mut Bag<RowKey>) -> Result<Vec<u8>> {
        bag.encode()
    }

    fn merge(&self, bag: &mut Bag<RowKey>, encoded: &[u8]) -> Result<()> {
        bag.merge(encoded)
    }

    fn finish(&self, bags: &mut [Bag<RowKey>]) -> Result<ArrayRef> {
        let ((values, lengths), call) = (self.unpack(bags)?, &self.packer.call);
        match (&call.wanted, &call.output) {
            (Wanted::Text { separator }, output) => {
                let values = cast(&values, &DataType::LargeUtf8)?;
                let mut values = values.as_string::<i64>().iter().flatten();
                let join = |length| (length > 0).then(|| values.by_ref().take(length).join(separator));
                Ok(cast(&lengths.into_iter().map(join).collect::<LargeStringArray>(), output)?)
            }
            (_, DataType::List(item)) => {
                let valid = lengths.iter().map(|&length| length > 0).collect();
                let offsets =
                    OffsetBuffer::try_from_lengths(lengths).map_err(|_| exec_datafusion_err!("a list is too long"))?;
                Ok(Arc::new(ListArray::try_new(item.clone(), offsets, cast(&values, item.data_type())?, Some(valid))?))
            }
            (_, other) => Err(exec_datafusion_err!("array_agg cannot give {other}")),
        }
    }

    fn heap_bytes(&self, bag: &Bag<RowKey>) -> usize {
        bag.heap_bytes()
    }

    fn heap_bytes_max(&self) -> usize {
        self.heap_bytes_max
    }

    fn shrink(&self, bags: &mut [Bag<RowKey>]) -> Result<()> {
        Bag::shrink_all(bags, self.heap_bytes_max / 2, &self.scratch)
    }
}
