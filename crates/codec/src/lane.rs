//! A column in memory, in the one form that the codec works on.

use std::ops::Range;

use arrow::datatypes::{DataType, Schema, TimeUnit};

/// How a [`Lane`] holds a type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Kind {
    Integer,
    Time {
        units_per_second: i64,
    },
    Float32,
    Float64,
    /// 128 bits.
    Wide,
    /// Text, binary, and any other type in Arrow's row format.
    Bytes,
}

impl Kind {
    pub fn of(data_type: &DataType) -> Self {
        use DataType::*;
        match data_type {
            Timestamp(unit, _) => Self::Time {
                units_per_second: match unit {
                    TimeUnit::Second => 1,
                    TimeUnit::Millisecond => 1_000,
                    TimeUnit::Microsecond => 1_000_000,
                    TimeUnit::Nanosecond => 1_000_000_000,
                },
            },
            Boolean | Date32 | Date64 | Time32(_) | Time64(_) | Duration(_) => Self::Integer,
            Decimal32(..) | Decimal64(..) | Decimal128(..=18, _) => Self::Integer,
            integer if integer.is_integer() => Self::Integer,
            Float32 => Self::Float32,
            Float64 => Self::Float64,
            Decimal128(..) => Self::Wide,
            _ => Self::Bytes,
        }
    }

    /// Chunks store a hash of these.
    pub fn code(self) -> u8 {
        match self {
            Self::Integer => 0,
            Self::Float32 => 1,
            Self::Float64 => 2,
            Self::Wide => 3,
            Self::Bytes => 4,
            Self::Time { units_per_second } => 5 + units_per_second.ilog10() as u8,
        }
    }

    pub fn of_code(code: u8) -> Option<Self> {
        let times = [1, 1_000, 1_000_000, 1_000_000_000].map(|units_per_second| Self::Time { units_per_second });
        [Self::Integer, Self::Float32, Self::Float64, Self::Wide, Self::Bytes]
            .into_iter()
            .chain(times)
            .find(|it| it.code() == code)
    }

    pub fn all(schema: &Schema) -> Vec<Self> {
        schema.fields().iter().map(|field| Self::of(field.data_type())).collect()
    }
}

/// How a [`Lane`] keeps its numbers.
pub trait Numbers: Default {
    fn count(&self) -> usize;
    fn at(&self, row: usize) -> i64;
}

impl Numbers for Vec<i64> {
    fn count(&self) -> usize {
        self.len()
    }

    #[inline]
    fn at(&self, row: usize) -> i64 {
        self[row]
    }
}

/// Some rows of one column.
#[derive(Clone, Debug)]
pub struct Lane<V = Vec<i64>> {
    /// One for each row: the integer, unscaled decimal or float's bits, and 0 for NULL. For types that are none of
    /// these, use [`Lane::to_array`].
    pub values: V,
    /// The rows that are NULL, in ascending order.
    pub nulls: Vec<u32>,
    /// For [`Kind::Wide`], a number is its value plus this times 2^64.
    pub(crate) high: V,
    /// For [`Kind::Bytes`], where each value says where its row ends in here.
    pub(crate) bytes: Vec<u8>,
}

impl Default for Lane {
    fn default() -> Self {
        Self::empty()
    }
}

impl Lane {
    /// Decoding may write so many rows past those that it keeps, so reserve them too.
    pub const SLACK_ROWS: usize = 16;

    /// Whether [`Lane::values`] are this type's values, in its order. `UInt64` is not: its upper half is negative.
    pub fn is_integer(data_type: &DataType) -> bool {
        matches!(Kind::of(data_type), Kind::Integer | Kind::Time { .. }) && *data_type != DataType::UInt64
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    pub fn clear(&mut self) {
        self.values.clear();
        self.nulls.clear();
        self.high.clear();
        self.bytes.clear();
    }

    pub(crate) fn many(count: usize) -> Vec<Self> {
        vec![Self::default(); count]
    }

    /// Makes room for `times` what it has, and a little more, as far as that is a modest guess.
    pub(crate) fn reserve_times(&mut self, times: usize) {
        const BYTES_MAX: usize = 4 << 20;
        let more = |len: usize, width: usize| (len + len / 8).saturating_mul(times).min(BYTES_MAX / width);
        self.values.reserve(more(self.values.len(), 8));
        self.high.reserve(more(self.high.len(), 8));
        self.bytes.reserve(more(self.bytes.len(), 1));
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        8 * (self.values.len() + self.high.len()) + 4 * self.nulls.len() + self.bytes.len()
    }

    #[inline]
    pub(crate) fn push_bytes(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
        self.values.push(self.bytes.len() as i64);
    }

    pub(crate) fn push_null(&mut self, kind: Kind) {
        self.nulls.push(self.len() as u32);
        self.values.push(self.bytes.len() as i64);
        if kind == Kind::Wide {
            self.high.push(0);
        }
    }

    pub(crate) fn repeat_last(&mut self, kind: Kind, times: usize) {
        let (last, len) = (self.len() - 1, self.len() + times);
        if self.nulls.last() == Some(&(last as u32)) {
            self.nulls.extend(last as u32 + 1..len as u32);
        }
        if kind == Kind::Bytes {
            let (start, width) = (self.start_of(last), self.bytes_at(last).len());
            self.values.extend((0..times).map(|copy| (start + (copy + 2) * width) as i64));
            let end = start + (times + 1) * width;
            while self.bytes.len() < end {
                self.bytes.extend_from_within(start..self.bytes.len().min(start + end - self.bytes.len()));
            }
            return;
        }
        self.values.resize(len, self.values[last]);
        if kind == Kind::Wide {
            self.high.resize(len, self.high[last]);
        }
    }

    #[inline]
    pub(crate) fn extend(&mut self, kind: Kind, source: &Self, rows: Range<usize>) {
        let (start, mut moved_by) = (self.len(), 0);
        self.nulls.extend(source.nulls_in(&rows).iter().map(|&row| (row as usize - rows.start + start) as u32));
        if kind == Kind::Bytes {
            moved_by = self.bytes.len() as i64 - source.start_of(rows.start) as i64;
            self.bytes.extend_from_slice(&source.bytes[source.start_of(rows.start)..source.start_of(rows.end)]);
        } else if kind == Kind::Wide {
            self.high.extend_from_slice(&source.high[rows.clone()]);
        }
        self.values.extend(source.values[rows].iter().map(|value| value + moved_by));
    }

    /// Appends these rows of `source`.
    #[inline]
    pub(crate) fn gather(
        &mut self,
        kind: Kind,
        source: &Lane<impl Numbers>,
        rows: impl Iterator<Item = usize> + Clone,
    ) {
        let start = self.len();
        match kind {
            Kind::Bytes => rows.clone().for_each(|row| self.push_bytes(source.bytes_at(row))),
            _ => self.values.extend(rows.clone().map(|row| source.values.at(row))),
        }
        if kind == Kind::Wide {
            self.high.extend(rows.clone().map(|row| source.high.at(row)));
        }
        if !source.nulls.is_empty() {
            for (at, row) in (start..).zip(rows) {
                let is_blank = self.values[at] == if kind == Kind::Bytes { self.start_of(at) as i64 } else { 0 };
                if is_blank && source.is_null(row) {
                    self.nulls.push(at as u32);
                }
            }
        }
    }
}

impl<V: Numbers> Lane<V> {
    pub(crate) fn empty() -> Self {
        Self { values: V::default(), nulls: Vec::new(), high: V::default(), bytes: Vec::new() }
    }

    #[inline]
    pub(crate) fn is_null(&self, row: usize) -> bool {
        !self.nulls.is_empty() && self.nulls.binary_search(&(row as u32)).is_ok()
    }

    pub(crate) fn nulls_in(&self, rows: &Range<usize>) -> &[u32] {
        let before = |row: usize| self.nulls.partition_point(|&null| (null as usize) < row);
        &self.nulls[before(rows.start)..before(rows.end)]
    }

    #[inline]
    pub(crate) fn start_of(&self, row: usize) -> usize {
        row.checked_sub(1).map_or(0, |previous| self.values.at(previous) as usize)
    }

    #[inline]
    pub(crate) fn bytes_at(&self, row: usize) -> &[u8] {
        &self.bytes[self.start_of(row)..self.values.at(row) as usize]
    }

    /// Whether two rows are the same, bit for bit.
    #[inline]
    pub(crate) fn same(&self, kind: Kind, a: usize, b: usize) -> bool {
        let same_value = match kind {
            Kind::Bytes => self.bytes_at(a) == self.bytes_at(b),
            Kind::Wide => self.values.at(a) == self.values.at(b) && self.high.at(a) == self.high.at(b),
            _ => self.values.at(a) == self.values.at(b),
        };
        same_value && self.is_null(a) == self.is_null(b)
    }

    /// Equal for rows that are the same.
    #[inline]
    pub(crate) fn fingerprint(&self, kind: Kind, row: usize) -> u64 {
        match kind {
            Kind::Bytes => xxhash_rust::xxh3::xxh3_64(self.bytes_at(row)),
            Kind::Wide => (self.values.at(row) ^ self.high.at(row).rotate_left(32)) as u64,
            _ => self.values.at(row) as u64,
        }
    }
}
