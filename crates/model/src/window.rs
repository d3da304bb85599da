//! A window of readings, named by its start.

use std::fmt;
use std::str::FromStr;

use chrono::{DateTime, NaiveDateTime};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct Window {
    #[n(0)]
    pub start_unix_s: i64,
}

impl Window {
    /// Before any real window.
    pub const EARLIEST: Self = Self { start_unix_s: i64::MIN };
    /// Files go under it when their rows' times do not matter.
    pub const UNTIMED: Self = Self { start_unix_s: 0 };

    /// Those of any time that a table can hold.
    pub const ALL: std::ops::RangeInclusive<Self> = Self { start_unix_s: -(1 << 40) }..=Self { start_unix_s: 1 << 40 };

    pub fn containing(unix_s: i64, window_s: u32) -> Self {
        Self { start_unix_s: unix_s - unix_s.rem_euclid(window_s.into()) }
    }

    pub fn close_unix_ms(self, window_s: u32) -> i64 {
        self.start_unix_s.saturating_add(window_s.into()).saturating_mul(1000)
    }

    /// Whether the window's first result is waiting for its last files, or is about to: from a second before the close
    /// until just after the default grace.
    pub fn is_closing(self, now_unix_ms: i64, window_s: u32) -> bool {
        (-1_000..4_000).contains(&now_unix_ms.saturating_sub(self.close_unix_ms(window_s)))
    }
}

/// Where a time lies between the last close and the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment {
    pub closed: Window,
    pub open: Window,
    pub since_close_ms: i64,
    pub until_close_ms: i64,
}

impl Moment {
    pub fn new(unix_ms: i64, window_s: u32) -> Self {
        let (open, window_ms) = (Window::containing(unix_ms.div_euclid(1000), window_s), i64::from(window_s) * 1000);
        let (closed, since_close_ms) =
            (Window::containing(open.start_unix_s - 1, window_s), unix_ms.rem_euclid(window_ms));
        Self { closed, open, since_close_ms, until_close_ms: window_ms - since_close_ms }
    }
}

impl FromStr for Window {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        NaiveDateTime::parse_from_str(text, "%Y-%m-%dT%H:%MZ")
            .map(|time| time.and_utc().timestamp())
            .or_else(|_| DateTime::parse_from_str(text, "%Y-%m-%dT%H:%M%:z").map(|time| time.timestamp()))
            .or_else(|_| DateTime::parse_from_rfc3339(text).map(|time| time.timestamp()))
            .map(|start_unix_s| Self { start_unix_s })
            .map_err(|_| format!("{text:?} is not a window: give its start, such as 2027-01-05T10:15Z"))
    }
}

impl fmt::Display for Window {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format = if self.start_unix_s % 60 == 0 { "%Y-%m-%dT%H:%MZ" } else { "%Y-%m-%dT%H:%M:%SZ" };
        match DateTime::from_timestamp(self.start_unix_s, 0) {
            Some(start) => start.format(format).fmt(f),
            None => write!(f, "@{}", self.start_unix_s),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_close_belongs_to_the_window_that_it_opens() {
        let [first, second, third] = [0, 900, 1_800].map(|start_unix_s| Window { start_unix_s });
        let before = Moment { closed: first, open: second, since_close_ms: 899_999, until_close_ms: 1 };
        let at = Moment { closed: second, open: third, since_close_ms: 0, until_close_ms: 900_000 };
        assert_eq!([1_799_999, 1_800_000].map(|unix_ms| Moment::new(unix_ms, 900)), [before, at]);
    }

    #[test]
    fn spellings_of_one_instant_are_one_window() {
        for text in ["2027-01-05T10:15Z", "2027-01-05T10:15:00Z", "2027-01-05T11:15+01:00"] {
            assert_eq!(text.parse::<Window>().unwrap().to_string(), "2027-01-05T10:15Z");
        }
        assert!("2027-01-05 10:15".parse::<Window>().is_err());
    }
}
