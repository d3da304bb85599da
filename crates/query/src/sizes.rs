//! How many bytes values take.

use std::ops::Range;

use arrow::array::{Array, AsArray};
use arrow::datatypes::DataType;

/// Of these rows alone, whatever buffers they share with others.
pub fn value_bytes(values: &dyn Array, rows: Range<usize>) -> usize {
    let within = |offsets: &[i32]| offsets[rows.start] as usize..offsets[rows.end] as usize;
    // Each item of a list has an offset, if its own size varies.
    let in_list = |items: &dyn Array, rows: Range<usize>| {
        rows.len() * if items.data_type().is_primitive() { 0 } else { 4 } + value_bytes(items, rows)
    };
    match values.data_type() {
        DataType::Utf8 => within(values.as_string::<i32>().value_offsets()).len(),
        DataType::Binary => within(values.as_binary::<i32>().value_offsets()).len(),
        DataType::Utf8View => values.as_string_view().views()[rows].iter().map(|&view| view as u32 as usize).sum(),
        DataType::List(_) => in_list(values.as_list::<i32>().values(), within(values.as_list::<i32>().value_offsets())),
        DataType::Map(..) => in_list(values.as_map().entries(), within(values.as_map().value_offsets())),
        DataType::Struct(_) => values.as_struct().columns().iter().map(|part| value_bytes(part, rows.clone())).sum(),
        DataType::Boolean | DataType::Null => rows.len(),
        other => match other.primitive_width() {
            Some(width) => width * rows.len(),
            None => values.slice(rows.start, rows.len()).to_data().get_slice_memory_size().unwrap_or(0),
        },
    }
}

pub fn longest_bytes(values: &dyn Array) -> usize {
    match (values.data_type().primitive_width(), values.as_string_opt::<i32>()) {
        (Some(width), _) => width,
        (_, Some(texts)) => texts.offsets().lengths().max().unwrap_or(0),
        _ => (0..values.len()).map(|row| value_bytes(values, row..row + 1)).max().unwrap_or(0),
    }
}
