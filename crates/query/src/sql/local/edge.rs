//! A time that moves with the window, such as `date_trunc('hour', window_start())`.

use arrow::datatypes::IntervalMonthDayNano;

use crate::sql::time::Step;

pub const SECOND_US: i64 = 1_000_000;
pub const DAY_US: i64 = 86_400 * SECOND_US;

#[derive(Clone, Copy, PartialEq)]
pub struct Edge {
    /// Counted from the window's start, in any window of the calendar.
    pub earliest_us: i64,
    pub latest_us: i64,
    /// The time is a multiple of this.
    grain_us: i64,
}

impl Edge {
    pub fn at(offset_us: i64, window_us: i64) -> Self {
        Self { earliest_us: offset_us, latest_us: offset_us, grain_us: gcd(window_us, offset_us) }
    }

    pub fn plus(self, span: IntervalMonthDayNano) -> Self {
        let fixed_us = i64::from(span.days).saturating_mul(DAY_US).saturating_add(span.nanoseconds / 1000);
        let months = i64::from(span.months);
        let least_us =
            |months: i64| if months < 0 { -longest_us(-months) } else { (months * 28).saturating_mul(DAY_US) };
        Self {
            earliest_us: self.earliest_us.saturating_add(least_us(months)).saturating_add(fixed_us),
            latest_us: self.latest_us.saturating_sub(least_us(-months)).saturating_add(fixed_us),
            grain_us: gcd(if months == 0 { self.grain_us } else { gcd(self.grain_us, DAY_US) }, fixed_us),
        }
    }

    pub fn rounded_down(self, step: Step, window_us: i64) -> Self {
        let (longest_us, grain_us) = match step {
            Step::Microseconds(length) => (length, gcd(length, DAY_US)),
            Step::Months(months) => (longest_us(months), DAY_US),
            Step::IsoYear => (53 * 7 * DAY_US, DAY_US),
        };
        Self {
            earliest_us: self.earliest_us.saturating_sub(longest_us - gcd(self.grain_us, grain_us)),
            latest_us: self.latest_us.saturating_sub(self.latest_us.rem_euclid(gcd(window_us, grain_us))),
            grain_us,
        }
    }
}

fn longest_us(months: i64) -> i64 {
    (months / 12 * 366 + months % 12 * 31).saturating_mul(DAY_US)
}

fn gcd(a: i64, b: i64) -> i64 {
    if b == 0 { a.saturating_abs() } else { gcd(b, a.wrapping_rem(b)) }
}
