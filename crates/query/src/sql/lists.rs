//! `x < ANY (list)`, with the NULLs of `x < ANY (subquery)`.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::type_coercion::binary::comparison_coercion;

use super::comparisons::keys;
use super::kernel::{Args, Kernel, Types};

/// Its third argument has a `<`, a `=` and a `>`, for the outcomes that count.
pub const ANY: Kernel = Kernel { name: "any", takes: "a value, and a list of such values", types, compute };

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
        let (value, list, counts) = (row.min(values.len() - 1), row.min(lists.len() - 1), counts.get(row)?);
        let (ends, mut outcome) = (&lists.value_offsets()[list..], Some(false));
        for item in (ends[0] as usize..ends[1] as usize).filter(|_| lists.is_valid(list)) {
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
