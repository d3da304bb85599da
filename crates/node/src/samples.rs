//! A query with a `LIMIT` alone needs no bounds: the newest whole windows that have enough rows answer it.

use std::collections::BTreeSet;

use xorcast_catalog::{PAGE_ITEMS_MAX, WindowSummary};
use xorcast_model::Window;

use crate::{Error, ErrorKind, Node, Result, api};

const PAGES_MAX: usize = 10;

impl Node {
    /// Whole windows before `open`, and whether they have that many rows.
    pub(crate) async fn windows_with_rows(
        &self,
        who: &str,
        table: &str,
        has_key: bool,
        rows: u64,
        open: Window,
    ) -> Result<(BTreeSet<Window>, bool)> {
        let is_whole = |it: &&WindowSummary| it.totals.rows > 0 && it.missing_boxes.is_empty() && it.refused_files == 0;
        let (mut chosen, mut stored, mut needed, mut before) = (BTreeSet::new(), 0, rows, open);
        for _ in 0..PAGES_MAX {
            let page = self.catalog.windows(table.to_owned(), Some(before), PAGE_ITEMS_MAX, self.deadline()).await?;
            for summary in page.iter().filter(is_whole) {
                chosen.insert(summary.window);
                stored += summary.totals.rows;
                if stored >= needed {
                    // A table with a key may have stored a row several times.
                    if !has_key || self.has_rows(who, table, rows, &chosen).await? {
                        return Ok((chosen, true));
                    }
                    needed = stored.saturating_mul(2);
                }
            }
            let Some(last) = page.last() else { break };
            before = last.window;
        }
        let is_enough = stored >= rows.max(1) && self.has_rows(who, table, rows, &chosen).await?;
        Ok((chosen, is_enough))
    }

    async fn has_rows(&self, who: &str, table: &str, rows: u64, windows: &BTreeSet<Window>) -> Result<bool> {
        let sql = format!("SELECT count(*) AS n FROM (SELECT 1 FROM \"{}\" LIMIT {rows})", table.replace('"', "\"\""));
        let request = api::Sql { sql, windows: windows.iter().map(Window::to_string).collect(), ..api::Sql::default() };
        match self.boxed_answer(who, request).await {
            Err(Error { kind: ErrorKind::NotNow, .. }) => Ok(false),
            answer => Ok(futures::TryStreamExt::try_collect::<Vec<_>>(answer?.file.pieces).await?.concat()
                == format!("n\n{rows}\n").as_bytes()),
        }
    }

    fn boxed_answer<'a>(
        &'a self,
        who: &'a str,
        request: api::Sql,
    ) -> futures::future::BoxFuture<'a, Result<crate::Answer>> {
        Box::pin(self.answer(who, request))
    }
}
