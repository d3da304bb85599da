//! Takes one claimed receipt, named `WINDOW.receipt`.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::io::Read;

use xorcast_catalog::{Intake, Label};
use xorcast_ingest::{Error, RECEIPT_BYTES_MAX, Receipt, Result, check_start, plausible_windows};
use xorcast_model::Window;

use crate::disk::FileKind;
use crate::take::Taker;

const ENDING: &str = ".receipt";
const MARKER_REASON: &str = "a WINDOW.end file no longer vouches for its window. Have the collector write WINDOW.receipt \
    in its place: the output of `sha256sum` for its files with rows of that window, or the line `none`";

/// A refused receipt that an operator has moved back still has its digest in its name, which is ignored.
pub(crate) fn is_receipt(name: &OsStr) -> bool {
    Label::bare(&name.to_string_lossy()).ends_with(ENDING)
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
        let file = self.entry.folder.disk.open(&self.entry.path());
        file.and_then(|file| file.take(RECEIPT_BYTES_MAX).read_to_end(&mut bytes)).map_err(Error::invalid)?;
        Ok((window, Receipt::parse(&String::from_utf8_lossy(&bytes))?))
    }

    pub async fn take_receipt(&self, read: Result<(Window, Receipt)>) -> Result<()> {
        self.check_unchanged()?;
        match read {
            Ok((window, receipt)) => {
                let (source, window_s, seen) = (self.source(), self.table.window_s, self.position);
                let receipt = Intake::SpooledReceipt { source, window, window_s, files: receipt.0, seen };
                self.ingester.take_in(&self.table.name, receipt).await?;
                self.remove()
            }
            Err(error) => {
                self.refuse(None, format!("{}: {error}", self.name()), BTreeSet::from_iter(self.receipt_window())).await
            }
        }
    }

    fn receipt_window(&self) -> Result<Window> {
        let (name, window_s) = (Label::bare(&self.name()), self.table.window_s);
        let window = check_start(name.trim_end_matches(ENDING).parse().map_err(Error::invalid)?, window_s)?;
        if !plausible_windows(self.now_unix_s, window_s).contains(&window) {
            return Err(Error::invalid(format!("window {window} is over a year ago or over a day ahead")));
        }
        Ok(window)
    }
}
