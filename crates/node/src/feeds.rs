//! A table's sources, and an operator's word on readings that will never come or should not have.

use xorcast_catalog::{Command, Feed, Intake, Shortfall, Source};
use xorcast_model::{NodeId, Window};

use crate::{Error, ErrorKind, Node, Result, api};

/// A receipt is not missed until its window has been closed this long.
const RECEIPT_DELAY_S: i64 = 3;

/// Receipts are due for the windows that start before this.
pub(crate) fn due_before(now_unix_ms: i64, window_s: u32) -> Window {
    Window { start_unix_s: now_unix_ms / 1000 - i64::from(window_s) - RECEIPT_DELAY_S + 1 }
}

fn no_box(name: &str) -> Error {
    let advice = "One that has left the grid goes by its number, as in n004";
    Error::new(ErrorKind::NotFound, format!("there is no box {name:?}. {advice}"))
}

impl Node {
    pub async fn feeds(&self, table: &str) -> Result<Vec<api::Feed>> {
        let (table, grid) = (self.table_info(self.table(table).await?.definition).await?, self.link.grid());
        let before = due_before(self.grid_unix_ms().await?, table.window_s);
        let view = |feed: Feed| {
            let gap = |(window, shortfall): &(Window, Shortfall)| api::Gap {
                from: window.to_string(),
                to: Window { start_unix_s: window.close_unix_ms(table.window_s) / 1000 }.to_string(),
                is_initial: feed.is_before_its_time(*window, shortfall),
                reason: match feed.expired.contains(window) {
                    true => format!("{shortfall} since its earlier files expired"),
                    false => grid.with_names(&shortfall.to_string()),
                },
            };
            api::Feed {
                node: grid.name(feed.source.node),
                source: feed.source.name.clone(),
                marked_through: feed.receipts.map(|(_, last)| last.to_string()),
                gaps: feed.shortfalls.iter().rev().map(gap).collect(),
            }
        };
        Ok(self.catalog.feeds(table.name.clone(), before, self.deadline()).await?.into_iter().map(view).collect())
    }

    /// No later result is final without this source, even if its box is down and has never seen its folder.
    pub async fn start_feeding(&self, who: &str, request: api::StartFeeding) -> Result<()> {
        let (table, node) = self.feeder(&request.table, &request.node).await?;
        let source = Source::new(node, request.source.as_deref().unwrap_or(Source::SPOOL));
        self.take_in(&table, Intake::StartFeeding { source, by: self.stamp(who) }).await
    }

    /// Results are final without this source from now on. If it is heard from again, it feeds again.
    pub async fn stop_feeding(&self, who: &str, request: api::StopFeeding) -> Result<()> {
        let (table, node) = self.feeder(&request.table, &request.node).await?;
        self.take_in(&table, Intake::StopFeeding { node, source: request.source, by: self.stamp(who) }).await
    }

    /// Stands in for receipts. What comes later must be named by one again.
    pub async fn declare_lost(&self, who: &str, request: api::DeclareLost) -> Result<()> {
        let (table, node) = self.feeder(&request.table, &request.node).await?;
        let window = request.window.map(|window| window.parse().map_err(Error::invalid)).transpose()?;
        let window_s = self.table_info(self.table(&table).await?.definition).await?.window_s;
        let (before, by) = (Window::containing(self.grid_unix_ms().await? / 1000, window_s), self.stamp(who));
        if let Some(open) = window.filter(|&window| window >= before) {
            return Err(Error::new(
                ErrorKind::NotNow,
                format!("window {open} has not closed, so its readings may yet come"),
            ));
        }
        self.take_in(&table, Intake::DeclareLost { node, source: request.source, window, before, by }).await
    }

    pub async fn withdraw(&self, who: &str, request: api::Withdraw) -> Result<()> {
        let (table, node) = self.feeder(&request.table, &request.node).await?;
        let window = request.window.parse().map_err(Error::invalid)?;
        self.take_in(&table, Intake::Withdraw { node, window, file: request.file, by: self.stamp(who) }).await
    }

    /// The window may be final without its refused files.
    pub async fn dismiss_refusals(&self, who: &str, request: api::DismissRefusals) -> Result<()> {
        let (table, window) = (self.table(&request.table).await?.name, request.window.parse().map_err(Error::invalid)?);
        // A repeat of this request through another box may end first, while this one compares rows.
        let seen = self.catalog.position(self.deadline()).await?;
        self.withdraw_mended_files(who, &table, window, request.keep_rows).await?;
        let by = self.stamp(who);
        let intake =
            if request.keep_rows { Intake::KeepRefusedRows { window, by } } else { Intake::Dismiss { window, by } };
        self.propose(Command::Intake { table, intake }.as_of(seen)).await.map(drop)
    }

    async fn take_in(&self, table: &str, intake: Intake) -> Result<()> {
        self.propose_unless_overtaken(Command::Intake { table: table.to_owned(), intake }).await.map(drop)
    }

    async fn feeder(&self, table: &str, name: &str) -> Result<(String, NodeId)> {
        let (table, grid) = (self.table(table).await?.name, self.link.grid());
        // A box that has left the grid may still be owed, and its files may still be read.
        let known = self.catalog.known_feeders(table.clone(), self.deadline()).await?;
        let node = grid.find(name).or_else(|| known.into_iter().find(|&it| grid.name(it) == name));
        Ok((table, node.ok_or_else(|| no_box(name))?))
    }

    pub(crate) fn view_shortfalls(&self, gaps: &xorcast_catalog::Gaps) -> Vec<api::MissingSource> {
        let grid = self.link.grid();
        let mut missing = Vec::new();
        for shortfalls in &gaps.shortfalls {
            missing.extend(shortfalls.sources.iter().map(|(Source { node, name }, shortfall)| api::MissingSource {
                table: shortfalls.table.clone(),
                window: shortfalls.window.to_string(),
                node: grid.name(*node),
                source: name.clone(),
                lacks_receipt: shortfall.lacks_receipt,
                reason: grid.with_names(&shortfall.to_string()),
            }));
        }
        missing
    }
}
