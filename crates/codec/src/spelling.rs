//! Lets a reduce tell names apart by one integer each, and spell out only those that it needs as text.

use std::sync::{Arc, Mutex};

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::DataType;
use rustc_hash::FxHashMap;
use xorcast_model::engine::Result;

use crate::lane::{Kind, Lane};
use crate::pattern::Pattern;

/// In the list and in the table, which may both be half empty.
const LISTED_NAME_BYTES: usize = 80;

/// Of a column that a [`crate::RunSet`] decodes as numbers.
#[derive(Debug)]
pub struct Spelling {
    pattern: Pattern,
    rows: usize,
    /// Names of over 64 bits are numbered as they come.
    listed: Option<Mutex<Listed>>,
}

#[derive(Debug, Default)]
struct Listed {
    names: Lane,
    places: FxHashMap<(i64, i64), u32>,
}

impl Spelling {
    pub(crate) fn new(pattern: Pattern, rows: usize) -> Self {
        Self { listed: (pattern.kind() == Kind::Wide).then(Mutex::default), pattern, rows }
    }

    /// What it takes once it has seen all rows.
    pub fn bytes_max(&self) -> usize {
        if self.listed.is_some() { self.rows * LISTED_NAME_BYTES } else { 0 }
    }

    /// For a lane as it was decoded. Two numbers are equal exactly when their names are.
    pub fn number(&self, mut lane: Lane) -> Int64Array {
        if let Some(listed) = &self.listed {
            let Listed { names, places } = &mut *listed.lock().expect("nothing panics under it");
            places.reserve(lane.len());
            for (low, &high) in lane.values.iter_mut().zip(&lane.high) {
                let list = || {
                    names.values.push(*low);
                    names.high.push(high);
                    names.len() as u32 - 1
                };
                *low = (*places.entry((*low, high)).or_insert_with(list)).into();
            }
        }
        let nulls = lane.null_buffer();
        Int64Array::new(lane.values.into(), nulls)
    }

    pub fn spell(&self, numbers: &Int64Array, data_type: &DataType) -> Result<ArrayRef> {
        let (mut lane, mut names) = (Lane::default(), Lane::default());
        lane.append(&(Arc::new(numbers.clone()) as ArrayRef))?;
        if let Some(listed) = &self.listed {
            let places = std::mem::take(&mut lane.values);
            let listed = listed.lock().expect("nothing panics under it");
            lane.gather(Kind::Wide, &listed.names, places.iter().map(|&place| place as usize));
        }
        self.pattern.render(&lane, 0..lane.len(), &mut names)?;
        names.to_array(data_type)
    }
}
