//! Writes one column of a lookup in as few whole bytes as all of its values allow.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::lane::{Kind, Lane};
use crate::layout::{Column, Role};
use crate::pattern::Pattern;
use crate::templates::Templates;

/// Text that has more distinct values than this is written out in each record.
const LISTED_BYTES_MAX: usize = 1 << 20;
/// What listing a value takes, beside the value.
const LISTED_OVERHEAD_BYTES: usize = 16;

/// What has been seen of a column. It does not depend on the order of the rows.
pub struct Survey {
    kind: Kind,
    /// Of the numbers, or of the text's lengths.
    least: i64,
    most: i64,
    templates: Option<Templates>,
    distinct: Option<FxHashSet<Box<[u8]>>>,
    distinct_bytes: usize,
    text_bytes: usize,
}

impl Survey {
    pub fn new(kind: Kind) -> Self {
        let is_text = kind == Kind::Bytes;
        let (templates, distinct) = (is_text.then(Templates::default), is_text.then(FxHashSet::default));
        Self { kind, least: i64::MAX, most: i64::MIN, templates, distinct, distinct_bytes: 0, text_bytes: 0 }
    }

    pub fn add(&mut self, lane: &Lane) {
        let is_text = self.kind == Kind::Bytes;
        for row in 0..lane.len() {
            let value = if is_text { lane.bytes_at(row).len() as i64 } else { lane.values[row] };
            (self.least, self.most) = (self.least.min(value), self.most.max(value));
            if let Some(distinct) = &mut self.distinct
                && !distinct.contains(lane.bytes_at(row))
            {
                distinct.insert(lane.bytes_at(row).into());
                self.distinct_bytes += value as usize + LISTED_OVERHEAD_BYTES;
                self.distinct.take_if(|_| self.distinct_bytes > LISTED_BYTES_MAX);
            }
        }
        self.text_bytes += lane.bytes.len();
        self.templates = self.templates.take().and_then(|known| Some(known.widen(lane)?.0));
    }

    /// Also gives the bytes that so many rows take.
    pub fn into_coding(self, rows: usize) -> (Coding, usize) {
        let (way, least, most) = match (self.templates, self.distinct) {
            (Some(templates), _) => {
                let count = templates.name_count();
                (Way::Named(templates), 0, count - 1)
            }
            (None, Some(distinct)) => {
                let mut list = Vec::from_iter(distinct);
                list.sort_unstable();
                let (places, count) = (list.iter().cloned().zip(0..).collect(), list.len() as i64);
                (Way::Listed(list, places), 0, count - 1)
            }
            _ if self.kind == Kind::Bytes => (Way::Text, self.least, self.most),
            _ if self.kind == Kind::Wide => (Way::Wide, self.least, self.most),
            _ => (Way::Number, self.least, self.most),
        };
        let codes = (i128::from(most) - i128::from(least) + 1).max(1);
        let width = codes.ilog2() as usize / 8 + 1;
        let tail_bytes = match way {
            Way::Text => self.text_bytes,
            Way::Wide => rows * size_of::<i64>(),
            _ => 0,
        };
        (Coding { kind: self.kind, way, least, most, width }, rows * width + tail_bytes)
    }
}

enum Way {
    Number,
    /// The upper half follows the code.
    Wide,
    Named(Templates),
    Listed(Vec<Box<[u8]>>, FxHashMap<Box<[u8]>, i64>),
    /// The code is the length of the text that follows it.
    Text,
}

/// A value's code counts from 1 for the least. NULL is 0, and has nothing after it.
pub struct Coding {
    kind: Kind,
    way: Way,
    least: i64,
    most: i64,
    width: usize,
}

impl Coding {
    /// The column as a head, in the form that [`Self::read`] gives.
    pub fn column(&self) -> Column {
        let templates =
            if let Way::Named(templates) = &self.way { Some(Pattern::Decimal(templates.clone())) } else { None };
        Column { kind: self.kind, role: Role::Head, templates }
    }

    /// Fails for a value that no surveyed row can have had.
    #[inline]
    pub fn write(&self, lane: &Lane, row: usize, out: &mut Vec<u8>) -> Option<()> {
        if lane.is_null(row) {
            self.write_code(0, out);
            return Some(());
        }
        let number = match &self.way {
            Way::Number | Way::Wide => lane.values[row],
            Way::Named(templates) => templates.number_at(lane, row)?,
            Way::Listed(_, places) => *places.get(lane.bytes_at(row))?,
            Way::Text => lane.bytes_at(row).len() as i64,
        };
        (self.least..=self.most).contains(&number).then_some(())?;
        self.write_code(u128::from(number.abs_diff(self.least)) + 1, out);
        match self.way {
            Way::Wide => out.extend(lane.high[row].to_le_bytes()),
            Way::Text => out.extend_from_slice(lane.bytes_at(row)),
            _ => {}
        }
        Some(())
    }

    #[inline]
    fn write_code(&self, code: u128, out: &mut Vec<u8>) {
        let end = out.len() + self.width;
        out.extend_from_slice(&code.to_le_bytes());
        out.truncate(end);
    }

    /// The bytes of a value, if they are the same for all.
    pub fn fixed_bytes(&self) -> Option<usize> {
        (!matches!(self.way, Way::Wide | Way::Text)).then_some(self.width)
    }

    /// Takes a value off `record`, as its number and what follows that.
    #[inline]
    pub fn take<'a>(&self, record: &mut &'a [u8]) -> Option<(i64, &'a [u8])> {
        let code = record.split_off(..self.width).expect("a whole record");
        let code = code.iter().rev().fold(0, |code, &byte| code << 8 | u128::from(byte));
        let number = self.least.wrapping_add(code.checked_sub(1)? as i64);
        let tail_bytes = match self.way {
            Way::Wide => size_of::<i64>(),
            Way::Text => number as usize,
            _ => 0,
        };
        Some((number, record.split_off(..tail_bytes).expect("a whole record")))
    }

    /// Moves a value from `record` to `lane`.
    #[inline]
    pub fn read(&self, record: &mut &[u8], lane: &mut Lane) {
        let Some((number, tail)) = self.take(record) else { return self.push_null(lane) };
        match &self.way {
            Way::Number | Way::Named(_) => lane.values.push(number),
            Way::Wide => {
                lane.values.push(number);
                lane.high.push(i64::from_le_bytes(tail.try_into().expect("a word")));
            }
            Way::Listed(list, _) => lane.push_bytes(&list[number as usize]),
            Way::Text => lane.push_bytes(tail),
        }
    }

    pub fn push_null(&self, lane: &mut Lane) {
        lane.push_null(self.kind);
    }
}
