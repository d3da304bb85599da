//! Creating and listing tables.

use futures::future::try_join_all;
use xorcast_catalog::{Command, Refusal, Table, Totals, schedule_behind};
use xorcast_model::engine::TableInfo;

use crate::retention::DEFAULT_RETENTION_S;
use crate::{Error, Node, Result, api};

impl Node {
    /// The same definition again changes nothing.
    pub async fn create_table(&self, who: &str, statement: String) -> Result<api::Table> {
        let TableInfo { name, definition, is_lookup, .. } = self.table_info(statement).await?;
        if let Some(schedule) = schedule_behind(&name) {
            return Err(Error::invalid(format!("the name {name:?} is kept for the results of schedule {schedule:?}")));
        }
        self.propose(Command::CreateTable { name: name.clone(), definition, is_lookup, by: self.stamp(who) }).await?;
        self.view_table(self.table(&name).await?).await
    }

    pub async fn tables(&self) -> Result<Vec<api::Table>> {
        try_join_all(self.catalog.tables(self.deadline()).await?.into_iter().map(|table| self.view_table(table))).await
    }

    async fn view_table(&self, table: Table) -> Result<api::Table> {
        let TableInfo { name, definition, is_lookup, window_s } = self.table_info(table.definition).await?;
        Ok(api::Table {
            name,
            definition,
            is_lookup,
            window_s,
            retention_s: table.retention_s.unwrap_or(DEFAULT_RETENTION_S),
        })
    }

    pub(crate) async fn table_info(&self, statement: String) -> Result<TableInfo> {
        let engine = self.engine.clone();
        Ok(self.cpu.brief(move || engine.parse_table(&statement)).await?)
    }

    /// Newest first.
    pub async fn windows(&self, table: &str, limit: usize) -> Result<Vec<api::WindowTotals>> {
        let table = self.table(table).await?;
        let windows = self.catalog.windows(table.name, None, limit, self.deadline()).await?;
        let view = |summary: xorcast_catalog::WindowSummary| api::WindowTotals {
            window: summary.window.to_string(),
            input: summary.totals.into(),
            refused_files: summary.refused_files,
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
