//! Functions of lists for which DataFusion gives another answer than DuckDB.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, ListArray};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{cast_with_options, interleave};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, Field};
use datafusion::common::format::DEFAULT_CAST_OPTIONS;
use datafusion::common::utils::list_ndims;
use datafusion::common::{Result, exec_datafusion_err};
use datafusion::logical_expr::type_coercion::binary::comparison_coercion;

use super::arithmetic::check_precision;
use super::comparisons::keys;
use super::kernel::{Args, Kernel, Types};

/// `x < ANY (list)`, with the NULLs of `x < ANY (subquery)`. Its third argument has a `<`, a `=` and a `>`, for the outcomes that count.
pub const ANY: Kernel = Kernel { name: "any", takes: "a value, and a list of such values", types, compute };
/// Of integers or decimals. DataFusion would add them as floats.
pub const SUM: Kernel = Kernel { name: "array_sum", takes: "a list of numbers", types: sum_types, compute: sum };
/// `||`, which unlike `list_concat` gives NULL for a NULL.
pub const JOIN: Kernel =
    Kernel { name: "array_concat", takes: "two lists of one type", types: join_types, compute: join };

fn types(args: &[DataType]) -> Types {
    let item = match args.get(1)? {
        DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => item.data_type(),
        DataType::Null => &DataType::Null,
        _ => return None,
    };
    let both = [&args[0], item];
    let is_float = both.iter().any(|side| side.is_floating()) && both.iter().any(|side| side.is_decimal());
    let common = if is_float { DataType::Float64 } else { comparison_coercion(&args[0], item)? };
    Some((vec![common.clone(), DataType::new_list(common, true), args.get(2)?.clone()], DataType::Boolean))
}

fn compute(args: &Args) -> Result<ArrayRef> {
    let (values, lists) = (keys(&args.arrays[0])?, args.arrays[1].as_list::<i32>());
    let (items, counts) =
        (keys(lists.values())?, args.parsed(2, |signs| Ok(['<', '=', '>'].map(|it| signs.contains(it))))?);
    let one = |row: usize| {
        let (value, counts, mut outcome) = (row.min(values.len() - 1), counts.get(row)?, Some(false));
        for item in items_of(lists, row).unwrap_or_default() {
            if values.is_null(value) || items.is_null(item) {
                outcome = None;
            } else if counts[(values.value(value).cmp(items.value(item)) as i8 + 1) as usize] {
                return Some(true);
            }
        }
        outcome
    };
    Ok(Arc::new((0..args.rows).map(one).collect::<BooleanArray>()))
}

/// Where a row's items are, unless its list is NULL.
pub fn items_of(lists: &ListArray, row: usize) -> Option<Range<usize>> {
    let (row, ends) = (row.min(lists.len() - 1), lists.value_offsets());
    lists.is_valid(row).then(|| ends[row] as usize..ends[row + 1] as usize)
}

pub fn sum_types(args: &[DataType]) -> Types {
    let [DataType::List(item)] = args else { return None };
    let result = match item.data_type() {
        DataType::Decimal128(_, scale) => DataType::Decimal128(DECIMAL128_MAX_PRECISION, *scale),
        other => other.is_integer().then_some(DataType::Int64)?,
    };
    Some((args.to_vec(), result))
}

fn sum(args: &Args) -> Result<ArrayRef> {
    let lists = args.arrays[0].as_list::<i32>();
    let exact =
        if args.result.is_integer() { DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0) } else { args.result.clone() };
    let items = cast_with_options(lists.values(), &exact, &DEFAULT_CAST_OPTIONS)?;
    let items = items.as_primitive::<Decimal128Type>();
    let sums: Decimal128Array = args.each(|row| {
        let mut known = items_of(lists, row)?.filter(|&item| items.is_valid(item)).map(|item| items.value(item));
        let first = known.next()?;
        Some(known.try_fold(first, i128::checked_add).ok_or_else(|| exec_datafusion_err!("overflow")))
    })?;
    let sums: ArrayRef = Arc::new(sums.with_data_type(exact));
    check_precision(&sums)?;
    Ok(cast_with_options(&sums, &args.result, &DEFAULT_CAST_OPTIONS)?)
}

pub fn join_types(args: &[DataType]) -> Types {
    let [left, right] = args else { return None };
    let is_alike = list_ndims(left) == list_ndims(right) || left.is_null() || right.is_null();
    let DataType::List(item) = comparison_coercion(left, right).filter(|_| is_alike)? else { return None };
    let list = DataType::new_list(item.data_type().clone(), true);
    Some((vec![list.clone(); 2], list))
}

fn join(args: &Args) -> Result<ArrayRef> {
    let (sides, mut places) = ([0, 1].map(|side| args.arrays[side].as_list::<i32>()), Vec::new());
    let lengths: Vec<Option<usize>> = args.each(|row| {
        let (left, right) = (items_of(sides[0], row)?, items_of(sides[1], row)?);
        let length = left.len() + right.len();
        places.extend(left.map(|item| (0, item)).chain(right.map(|item| (1, item))));
        Some(Ok(length))
    })?;
    let items = interleave(&sides.map(|lists| lists.values().as_ref()), &places)?;
    let item = Arc::new(Field::new_list_field(items.data_type().clone(), true));
    let offsets = OffsetBuffer::from_lengths(lengths.iter().map(|length| length.unwrap_or(0)));
    Ok(Arc::new(ListArray::try_new(item, offsets, items, Some(lengths.iter().map(Option::is_some).collect()))?))
}
