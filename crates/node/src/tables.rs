//! Creating and listing tables.

use xorcast_catalog::{Command, Refusal, Table, Totals};

use crate::{Node, Result, api};

impl Node {
    /// The same definition again changes nothing.
    pub async fn create_table(&self, who: &str, statement: String) -> Result<api::Table> {
        let engine = self.engine.clone();
        let info = self.cpu.brief(move || engine.parse_table(&statement)).await?;
        let table = api::Table { name: info.name, definition: info.definition, is_lookup: info.is_lookup };
        let api::Table { name, definition, is_lookup } = table.clone();
        self.propose(Command::CreateTable { name, definition, is_lookup, by: self.stamp(who) }).await?;
        Ok(table)
    }

    pub async fn tables(&self) -> Result<Vec<api::Table>> {
        let view = |Table { name, definition, is_lookup, .. }| api::Table { name, definition, is_lookup };
        Ok(self.catalog.tables(self.deadline()).await?.into_iter().map(view).collect())
    }

    /// Newest first.
    pub async fn windows(&self, table: &str, limit: usize) -> Result<Vec<api::WindowTotals>> {
        let table = self.table(table).await?;
        let windows = self.catalog.windows(table.name, None, limit, self.deadline()).await?;
        let view = |summary: xorcast_catalog::WindowSummary| api::WindowTotals {
            window: summary.window.to_string(),
            input: summary.totals.into(),
            missing_boxes: self.names(&summary.missing_boxes),
        };
        Ok(windows.into_iter().map(view).collect())
    }

    /// As in SQL, a name may be given in any letter case.
    pub(crate) async fn table(&self, name: &str) -> Result<Table> {
        for spelling in [name.to_owned(), name.to_lowercase()] {
            if let Some(table) = self.catalog.table(spelling, self.deadline()).await? {
                return Ok(table);
            }
        }
        Err(Refusal::NoTable(name.to_owned()).into())
    }
}

impl From<Totals> for api::Totals {
    fn from(Totals { files, rows, bytes }: Totals) -> Self {
        Self { files, rows, bytes }
    }
}
