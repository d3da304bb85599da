//! A collector's word that it collected throughout a window, and that certain files hold the window's rows.

use std::ops::RangeInclusive;

use xorcast_catalog::{NAME_BYTES_MAX, RECEIPT_FILES_MAX};
use xorcast_model::{Digest, Window};

use crate::{Error, Result};

/// What one request may carry.
pub const RECEIPT_BYTES_MAX: u64 = 1 << 20;
const SHA256_DIGITS: usize = 64;
const DAY_S: i64 = 86_400;
const PAST_S_MAX: i64 = 366 * DAY_S;
const FUTURE_S_MAX: i64 = DAY_S;
/// The grid's time is no more exact than this.
const LEAD_MS_MAX: i64 = 2_000;

/// Each file's SHA-256, cut to 128 bits, and its name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt(pub Vec<(Digest, String)>);

impl Receipt {
    /// Reads the output of `sha256sum`, or the one line `none`.
    pub fn parse(text: &str) -> Result<Self> {
        let with_line_feeds = text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n");
        let lines = (1..).zip(with_line_feeds.lines());
        let lines: Vec<_> = lines.filter(|(_, line)| !line.trim().is_empty()).collect();
        match lines[..] {
            [] => Err(Error::invalid("the receipt is empty. If there was nothing to deliver, write the line `none`")),
            [(_, line)] if line.trim() == "none" => Ok(Self(Vec::new())),
            _ if lines.len() > RECEIPT_FILES_MAX || text.len() as u64 > RECEIPT_BYTES_MAX => Err(Self::too_large()),
            _ => {
                let not_a_line = |number| {
                    Error::invalid(format!(
                        "line {number} of the receipt is not as `sha256sum` writes it: 64 hex digits and a file's name"
                    ))
                };
                lines
                    .into_iter()
                    .map(|(number, line)| parse_line(line).ok_or_else(|| not_a_line(number)))
                    .collect::<Result<_>>()
                    .map(Self)
            }
        }
    }

    pub fn too_large() -> Error {
        let advice = "Write fewer, larger files, or use several source folders";
        Error::invalid(format!("a receipt may have {RECEIPT_FILES_MAX} lines and 1 MiB. {advice}"))
    }
}

fn parse_line(line: &str) -> Option<(Digest, String)> {
    // `sha256sum` starts a line with a backslash if it has escaped the name.
    let (digits, name) = line.strip_prefix('\\').unwrap_or(line).split_at_checked(SHA256_DIGITS)?;
    let (sha256, name) = (hex::decode(digits).ok()?, name.strip_prefix(' ')?);
    let name = name.strip_prefix([' ', '*']).unwrap_or(name).rsplit('/').next()?;
    Some((Digest(*sha256.first_chunk()?), name[..name.floor_char_boundary(NAME_BYTES_MAX)].to_owned()))
}

/// When a receipt was written.
#[derive(Clone, Copy)]
pub struct ReceiptDate {
    /// By its writer's clock.
    pub own_unix_ms: i64,
    /// By the grid's, at the latest.
    pub grid_unix_ms: i64,
}

impl ReceiptDate {
    /// The writer's clock is known to be at least `lead_ms` fast.
    pub fn new(own_unix_ms: i64, lead_ms: i64, now_unix_ms: i64) -> Self {
        Self { own_unix_ms, grid_unix_ms: now_unix_ms.min(own_unix_ms.saturating_sub(lead_ms.max(0))) }
    }

    /// A clock that is known to be fast does not get the benefit of the doubt.
    pub fn is_before(self, close_unix_ms: i64) -> bool {
        let is_fast = self.own_unix_ms.saturating_sub(self.grid_unix_ms) > LEAD_MS_MAX;
        self.grid_unix_ms < close_unix_ms + if is_fast { LEAD_MS_MAX } else { -LEAD_MS_MAX }
    }

    /// Whether its writer took the window for closed when it was not. A program that knowingly delivers an open window
    /// whole has no such date.
    pub fn is_premature(self, close_unix_ms: i64) -> bool {
        self.is_before(close_unix_ms) && close_unix_ms <= self.own_unix_ms
    }

    pub fn lead_s(self) -> i64 {
        self.own_unix_ms.saturating_sub(self.grid_unix_ms) / 1000
    }
}

/// The windows that a row's time can plausibly be in.
pub fn plausible_windows(now_unix_s: i64, window_s: u32) -> RangeInclusive<Window> {
    Window::containing(now_unix_s - PAST_S_MAX, window_s)..=Window::containing(now_unix_s + FUTURE_S_MAX, window_s)
}

/// Rows under any other start would be missing from the window that they fall in.
pub fn check_start(window: Window, window_s: u32) -> Result<Window> {
    match Window::containing(window.start_unix_s, window_s) {
        start if start == window => Ok(window),
        start => {
            Err(Error::invalid(format!("no window starts at {window}: they start every {window_s} s, as at {start}")))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIGITS: &str = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f";

    #[test]
    fn a_receipt_reads_the_same_however_it_was_saved() {
        let expected = Receipt(vec![(Digest(std::array::from_fn(|it| it as u8)), "a b.csv".into())]);
        let upper = DIGITS.to_uppercase();
        for text in [
            format!("{DIGITS}  a b.csv\n"),
            format!("{DIGITS} *out/a b.csv"),
            format!("\u{feff}{upper}  a b.csv\r\n\r\n"),
            format!("\\{DIGITS}  a b.csv\n"),
        ] {
            assert_eq!(Receipt::parse(&text).unwrap(), expected, "{text:?}");
        }
        assert_eq!(Receipt::parse("none\n").unwrap(), Receipt(Vec::new()));
    }

    #[test]
    fn what_is_not_a_receipt_is_refused_by_its_line() {
        for (text, cause) in [
            (" \n".to_owned(), "is empty"),
            (format!("{DIGITS}  a\nnone\n"), "line 2"),
            (format!("{DIGITS}  a\n{}", &DIGITS[..40]), "line 2"),
            (format!("{DIGITS}{DIGITS}  sha512\n"), "line 1"),
            (format!("{DIGITS}  a\n").repeat(RECEIPT_FILES_MAX + 1), "10000 lines"),
        ] {
            assert!(Receipt::parse(&text).unwrap_err().to_string().contains(cause), "{cause}");
        }
    }
}
