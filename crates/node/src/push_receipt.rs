//! Takes in a receipt that a client pushes through the API, unless a fast clock wrote it too early.

use xorcast_catalog::Intake;
use xorcast_ingest::{Receipt, ReceiptDate, check_start};

use crate::feeds::parse_window;
use crate::{Error, ErrorKind, Node, Result, api};

/// Clocks that agree may differ by this much.
const RECEIPT_LEAD_S_MAX: i64 = 60;

impl Node {
    pub async fn push_receipt(&self, request: api::SendReceipt) -> Result<()> {
        let (window, receipt) = (parse_window(&request.window)?, Receipt::parse(&request.text)?);
        let (seen, table) = self.ingester().position_and_table(&request.table).await?;
        let window = check_start(window, table.window_s)?;
        let now_unix_ms = self.settled_unix_ms().await;
        if window.start_unix_s > now_unix_ms / 1000 + RECEIPT_LEAD_S_MAX {
            let reason =
                format!("window {window} has not begun, so nobody can vouch for it: is the sender's clock right?");
            return Err(Error::new(ErrorKind::NotNow, reason));
        }
        let lead_ms = request.sent_unix_ms.map_or(0, |it| it.saturating_sub(now_unix_ms));
        let (own_date, close_unix_ms) =
            (request.written_unix_ms.or(request.sent_unix_ms), window.close_unix_ms(table.window_s));
        // Only a date can show that a sender knows its window to be open.
        let date = ReceiptDate::new(own_date.unwrap_or(close_unix_ms), lead_ms, now_unix_ms);
        if date.is_premature(close_unix_ms) {
            let lead_s = date.lead_s();
            return Err(Error::invalid(match own_date {
                Some(_) => format!(
                    "the receipt was written before window {window} had closed, by a clock that is {lead_s} s fast. Set \
                     that clock right, send the rows that followed, and write the receipt again"
                ),
                None => format!(
                    "window {window} is open for another {lead_s} s. If the sender's clock is fast, set it right, send the \
                     rows that follow, and write the receipt again. To vouch for an open window, send `sent_unix_ms`"
                ),
            }));
        }
        let (source, via) = (self.pushing_source(request.source.as_deref())?, self.link.id());
        let receipt = Intake::Receipt { source, via, window, files: receipt.0, is_pushed: true, seen };
        Ok(self.ingester().take_in(&table.name, receipt).await.map(drop)?)
    }
}
