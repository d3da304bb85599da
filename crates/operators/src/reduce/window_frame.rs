//! Works out each row's window frame from integers alone.

use std::cmp::Ordering;
use std::ops::Range;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits};

use super::order::{Entry, RowOrder};

const DAY_US: i64 = 86_400_000_000;

/// Where a frame starts or ends, from the current row. Negative is before it.
#[derive(Clone, Copy, Debug)]
enum Bound {
    Edge,
    Rows(i64),
    Peers,
    /// In the unit of the one sort key.
    Distance(i64),
}

#[derive(Debug)]
pub struct Bounds(Bound, Bound);

impl Bounds {
    /// `key` is the type of the first sort key.
    pub fn new(frame: &WindowFrame, key: Option<&DataType>) -> Option<Self> {
        let bound = |bound: &WindowFrameBound| {
            let (sign, offset) = match (bound, frame.units) {
                _ if bound.is_unbounded() => return Some(Bound::Edge),
                (WindowFrameBound::CurrentRow, WindowFrameUnits::Rows) => return Some(Bound::Rows(0)),
                (WindowFrameBound::CurrentRow, _) => return Some(Bound::Peers),
                (WindowFrameBound::Preceding(offset), _) => (-1, offset),
                (WindowFrameBound::Following(offset), _) => (1, offset),
            };
            match (frame.units, offset) {
                (WindowFrameUnits::Rows, &ScalarValue::UInt64(Some(rows))) => {
                    Some(Bound::Rows(sign * i64::try_from(rows).ok()?))
                }
                (WindowFrameUnits::Range, ScalarValue::IntervalMonthDayNano(Some(span)))
                    if key == Some(&DataType::Timestamp(TimeUnit::Microsecond, None))
                        && span.months == 0
                        && span.nanoseconds % 1000 == 0 =>
                {
                    let distance = i64::from(span.days).checked_mul(DAY_US)?.checked_add(span.nanoseconds / 1000)?;
                    Some(Bound::Distance(sign * distance))
                }
                _ => None,
            }
        };
        Some(Self(bound(&frame.start_bound)?, bound(&frame.end_bound)?))
    }

    /// As places in `sorted`.
    pub fn frames(&self, sorted: &[Entry], partitions: &[Range<usize>], order: &RowOrder) -> Vec<Range<usize>> {
        let mut frames = Vec::with_capacity(sorted.len());
        for partition in partitions {
            let (rows, base) = (&sorted[partition.clone()], partition.start);
            let (mut start, mut end) = (0, 0);
            for row in 0..rows.len() {
                start = self.0.advance(start, row, false, rows, order);
                end = self.1.advance(end, row, true, rows, order);
                frames.push(base + start..base + end.max(start));
            }
        }
        frames
    }
}

impl Bound {
    /// Its place for `row`, given its place for the row before.
    #[inline]
    fn advance(self, last: usize, row: usize, is_end: bool, rows: &[Entry], order: &RowOrder) -> usize {
        let skip = |is_passed: &dyn Fn(&Entry) -> bool| {
            last + rows[last..].iter().take_while(|entry| is_passed(entry)).count()
        };
        let (key, id) = rows[row];
        match self {
            Self::Edge if is_end => rows.len(),
            Self::Edge => 0,
            Self::Rows(offset) => {
                (row as i64 + i64::from(is_end)).saturating_add(offset).clamp(0, rows.len() as i64) as usize
            }
            Self::Peers => skip(&|&(other_key, other)| {
                let ordering = other_key
                    .cmp(&key)
                    .then_with(|| if other == id { Ordering::Equal } else { order.compare(other, id) });
                ordering.is_lt() || (is_end && ordering.is_eq())
            }),
            Self::Distance(distance) => {
                // The ends of the range stand for NULL, which is at no distance from anything but itself.
                let is_null = key == i64::MIN || key == i64::MAX;
                let limit = if is_null { key } else { key.saturating_add(distance).clamp(i64::MIN + 1, i64::MAX - 1) };
                skip(&|&(other, _)| other < limit || (is_end && other == limit))
            }
        }
    }
}
