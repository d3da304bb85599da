//! Takes one claimed receipt, named `WINDOW.receipt`.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fmt;
use std::io::{self, Read};

use xorcast_catalog::{Intake, Label};
use xorcast_ingest::{Error, RECEIPT_BYTES_MAX, Receipt, Result, check_start, plausible_windows};
use xorcast_model::Window;

use crate::disk::{FileKind, is_passing};
use crate::take::Taker;

const ENDING: &str = ".receipt";
const EARLY: &str = ".early-";
const MARKER_REASON: &str = "a WINDOW.end file no longer vouches for its window. Have the collector write WINDOW.receipt \
    in its place: the output of `sha256sum` for its files with rows of that window, or the line `none`";

/// A refused receipt that an operator has moved back still has its digest in its name, which is ignored.
pub(crate) fn is_receipt(name: &OsStr) -> bool {
    Label::bare(&name.to_string_lossy()).ends_with(ENDING)
}

/// Holds back the receipts of a collector whose clock is fast, each until its window has closed. If the box dies before
/// that, results must not be final on its word. A receipt's time of writing tells of it after a restart too.
pub(crate) struct EarlyReceipts {
    /// The last window that had not begun when its receipt came.
    through: Window,
}

impl EarlyReceipts {
    pub const NONE: Self = Self { through: Window::EARLIEST };

    pub fn hold_back(&mut self, name: &OsStr, written_unix_s: i64, now_unix_s: i64, window_s: u32) -> bool {
        let window = ReceiptName::parse(name, window_s).ok().map(|it| it.window);
        let Some(window) = window.filter(|it| plausible_windows(now_unix_s, window_s).contains(it)) else {
            return false;
        };
        let is_early_at =
            |unix_s| window.start_unix_s > unix_s && plausible_windows(unix_s, window_s).contains(&window);
        if is_early_at(now_unix_s) || is_early_at(written_unix_s) {
            self.through = self.through.max(window);
        }
        window <= self.through && now_unix_s * 1000 < window.close_unix_ms(window_s)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct ReceiptName {
    pub window: Window,
    /// A box saw it come this long before its date, and [holds it](crate::fast_clocks).
    pub early_ms: Option<i64>,
}

impl ReceiptName {
    pub fn parse(name: &OsStr, window_s: u32) -> Result<Self> {
        let name = Label::bare(&name.to_string_lossy());
        let stem = name.trim_end_matches(ENDING);
        let early =
            stem.split_once(EARLY).and_then(|(start, lead)| Some((start, lead.strip_suffix("ms")?.parse().ok()?)));
        let (start, early_ms) = early.unzip();
        Ok(Self { window: check_start(start.unwrap_or(stem).parse().map_err(Error::invalid)?, window_s)?, early_ms })
    }
}

impl fmt::Display for ReceiptName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let early = self.early_ms.map(|it| format!("{EARLY}{it}ms")).unwrap_or_default();
        write!(formatter, "{}{early}{ENDING}", self.window)
    }
}

/// How collectors ended a window before there were receipts.
pub(crate) fn is_marker(name: &OsStr) -> bool {
    name.to_string_lossy().strip_suffix(".end").is_some_and(|window| window.parse::<Window>().is_ok())
}

impl Taker {
    pub async fn take_marker(&self) -> Result<()> {
        self.set_aside(Label::new(&self.name(), self.stand_in_digest()), MARKER_REASON.to_owned()).await
    }

    /// Apart from `take_receipt`, so that the files that the receipt names can be taken before the log has it.
    pub fn read_receipt(&self) -> Result<(Window, Receipt)> {
        let window = self.receipt_window()?;
        if self.entry.status.kind != FileKind::File {
            return Err(Error::invalid("not a regular file"));
        }
        if self.entry.status.bytes > RECEIPT_BYTES_MAX {
            return Err(Receipt::too_large());
        }
        let mut bytes = Vec::new();
        let open = || self.entry.folder.disk.open(&self.content).map(|file| file.take(RECEIPT_BYTES_MAX));
        // The second read checks the first.
        let read = (|| open()?.read_to_end(&mut bytes).and(io::copy(&mut open()?, &mut io::sink())))();
        read.map_err(|error| if is_passing(&error, self.failing_for) { error.into() } else { Error::invalid(error) })?;
        Ok((window, Receipt::parse(&String::from_utf8_lossy(&bytes))?))
    }

    pub async fn take_receipt(&self, read: Result<(Window, Receipt)>) -> Result<()> {
        self.check_unchanged()?;
        match read {
            Ok((window, receipt)) => {
                let (source, via, seen) = (self.source(), self.ingester.link.id(), self.position);
                let receipt = Intake::Receipt { source, via, window, files: receipt.0, is_pushed: false, seen };
                self.ingester.take_in(&self.table.name, receipt).await?;
                self.remove()
            }
            Err(error @ Error::Unavailable(_)) => Err(error),
            Err(error) => {
                self.refuse(None, format!("{}: {error}", self.name()), BTreeSet::from_iter(self.receipt_window())).await
            }
        }
    }

    fn receipt_window(&self) -> Result<Window> {
        let (window, window_s) =
            (ReceiptName::parse(&self.entry.name, self.table.window_s)?.window, self.table.window_s);
        if !plausible_windows(self.now_unix_s, window_s).contains(&window) {
            return Err(Error::invalid(format!("window {window} is over a year ago or over a day ahead")));
        }
        Ok(window)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn once_a_receipt_comes_before_its_window_has_begun_each_waits_for_its_close() {
        let mut early = EarlyReceipts::NONE;
        let mut waits = |start_unix_s, now_unix_s| {
            early.hold_back(OsStr::new(&format!("{}{ENDING}", Window { start_unix_s })), now_unix_s, now_unix_s, 900)
        };
        assert_eq!(
            [waits(0, 899), waits(1_800, 899), waits(900, 1_799), waits(900, 1_800)],
            [false, true, true, false]
        );
    }

    #[test]
    fn a_box_that_has_restarted_goes_by_when_a_receipt_was_written() {
        let name = format!("{}{ENDING}", Window { start_unix_s: 900 });
        let waits = |written_unix_s, now_unix_s| {
            { EarlyReceipts::NONE }.hold_back(OsStr::new(&name), written_unix_s, now_unix_s, 900)
        };
        assert_eq!([waits(899, 1_799), waits(899, 1_800), waits(900, 1_799)], [true, false, false]);
    }
}
