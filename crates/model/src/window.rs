//! A window of readings, named by its start.

use std::fmt;
use std::str::FromStr;

use chrono::{DateTime, NaiveDateTime};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Window {
    pub start_unix_s: i64,
}

impl Window {
    /// Before any real window.
    pub const EARLIEST: Self = Self { start_unix_s: i64::MIN };

    pub fn containing(unix_s: i64, window_s: u32) -> Self {
        Self { start_unix_s: unix_s - unix_s.rem_euclid(window_s.into()) }
    }

    pub fn close_unix_ms(self, window_s: u32) -> i64 {
        self.start_unix_s.saturating_add(window_s.into()).saturating_mul(1000)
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
    fn spellings_of_one_instant_are_one_window() {
        for text in ["2027-01-05T10:15Z", "2027-01-05T10:15:00Z", "2027-01-05T11:15+01:00"] {
            assert_eq!(text.parse::<Window>().unwrap().to_string(), "2027-01-05T10:15Z");
        }
        assert!("2027-01-05 10:15".parse::<Window>().is_err());
    }
}
