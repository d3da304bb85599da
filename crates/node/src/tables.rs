//! Creating, altering, dropping and listing tables.

mod running_senders;

use futures::future::try_join_all;
use xorcast_catalog::{Command, DEFAULT_RETENTION_S, Rule, Table, Totals, Traits, input, schedule_behind};
use xorcast_model::SpoolSources;
use xorcast_model::engine::{Query, TableInfo};

use crate::trial::TableStatement;
use crate::{Error, ErrorKind, Node, Result, api};

impl Node {
    /// The same definition again changes nothing.
    pub async fn create_table(&self, who: &str, statement: String) -> Result<api::Table> {
        let seen = self.catalog.position(self.deadline()).await?;
        self.try_out(TableStatement::Create(statement.clone())).await?;
        let info = self.readable_by_all(statement).await?;
        let (traits, TableInfo { name, definition, .. }) = (traits_of(&info), info);
        if let Some(schedule) = schedule_behind(&name) {
            return Err(Error::invalid(format!("the name {name:?} is kept for the results of schedule {schedule:?}")));
        }
        let all = self.catalog.tables(self.deadline()).await?;
        let is_new = all.iter().all(|it| it.name != name);
        if let Some(Table { name: twin, .. }) =
            all.iter().find(|it| is_new && it.name.to_lowercase() == name.to_lowercase())
        {
            return Err(Error::invalid(format!(
                "there is a table {twin:?}, and SQL does not tell names apart by letter case"
            )));
        }
        let create = input::Command::CreateTable { name: name.clone(), definition, traits, by: self.stamp(who) };
        self.propose(Command::from(create).as_of(seen)).await?;
        // Writes that spell the name so have gone to the table in lower case.
        if name != name.to_lowercase() {
            self.streams().tell_of_change(&name, None).await;
        }
        self.view_table(self.table(&name).await?).await
    }

    /// Jobs that are pinned already go on reading the table as it was.
    pub async fn alter_table(&self, who: &str, statement: String) -> Result<api::Table> {
        let table = self.table(&self.try_out(TableStatement::Alter(statement.clone())).await?).await?;
        let (engine, from, text) = (self.engine.clone(), table.definition.clone(), statement.clone());
        let to = self.cpu.brief(move || engine.alter_table(&from, &text)).await?;
        let info = self.readable_by_all(to).await?;
        let (traits, to, by) = (traits_of(&info), info.definition, self.stamp(who));
        self.check_schedules_under(&table.name, &to, traits.has_key && !table.has_key).await?;
        self.check_running_senders(&table.name, table.definition.clone(), to.clone()).await?;
        let (name, id, from) = (table.name.clone(), table.created_at, table.definition);
        self.change_table(table.name.clone(), input::Command::AlterTable { name, id, from, to, traits, statement, by })
            .await?;
        self.view_table(self.table(&table.name).await?).await
    }

    /// Until an upgrade is finalized, a box may go back to the release before.
    async fn readable_by_all(&self, definition: String) -> Result<TableInfo> {
        let info = self.table_info(definition).await?;
        if self.catalog.rules().has(Rule::ThirdTableOptions) {
            Ok(info)
        } else if let Some(option) = info.intake.third_version_option {
            let why = format!("0.7.0 cannot read option {option}: run `cluster upgrade --finalize` first");
            Err(Error::new(ErrorKind::NotNow, why))
        } else if let Some(definition) = info.definition_for_0_7 {
            self.table_info(definition).await
        } else {
            Ok(info)
        }
    }

    pub async fn drop_table(&self, who: &str, request: api::DropTable) -> Result<()> {
        let (name, id) = match request.created_at {
            Some(created_at) => (request.table, created_at),
            None => self.table(&request.table).await.map(|table| (table.name, table.created_at))?,
        };
        self.change_table(name.clone(), input::Command::DropTable { name, id, by: self.stamp(who) }).await
    }

    async fn change_table(&self, name: String, change: input::Command) -> Result<()> {
        // What runs to its end outlives the client's token, so it must not wait there for a box's return.
        self.catalog.position(self.deadline()).await?;
        let node = self.clone();
        let dropped = if let input::Command::DropTable { id, .. } = change { Some(id) } else { None };
        self.to_the_end(async move {
            node.propose(change.into()).await?;
            tokio::join!(
                xorcast_spool::tell_of_change(&node.link, &name),
                node.streams().tell_of_change(&name, dropped)
            );
            Ok(())
        })
        .await
    }

    /// A new column can widen a `SELECT *`, or make a name in a join ambiguous. A new key is meant to change the plan.
    async fn check_schedules_under(&self, table: &str, definition: &str, gains_key: bool) -> Result<()> {
        for scheduled in self.catalog.scheduled_queries(table.to_owned(), self.deadline()).await? {
            let (name, mut query) = (scheduled.schedule, self.query(&scheduled.sql, scheduled.format).await?);
            self.add_result_tables(&mut query).await?;
            let shape = async |query: Query| self.plan(query).await.map(|plan| (plan.result_columns(), plan.meaning()));
            let before = match shape(query.clone()).await {
                Err(error) if error.kind == ErrorKind::Invalid && scheduled.kept_from.is_some() => continue,
                before => before?,
            };
            query.tables.iter_mut().filter(|it| it.name == table).for_each(|it| it.definition = definition.to_owned());
            let problem = match shape(query).await {
                Ok(after) if gains_key || after == before => continue,
                Ok(_) => "would give other results, unless it named its columns".to_owned(),
                Err(error) => format!("would fail: {error}"),
            };
            let reason = match scheduled.kept_from {
                None => format!("schedule {name:?} {problem}"),
                Some(window) => format!(
                    "window {window} keeps earlier SQL of schedule {name:?} for its late rows, which {problem}. \
                     Set the schedule with other SQL and run `schedule backfill` from that window on, or wait until those windows have expired"
                ),
            };
            return Err(Error::new(ErrorKind::NotNow, reason));
        }
        Ok(())
    }

    pub async fn tables(&self) -> Result<Vec<api::Table>> {
        try_join_all(self.catalog.tables(self.deadline()).await?.into_iter().map(|table| self.view_table(table))).await
    }

    async fn view_table(&self, table: Table) -> Result<api::Table> {
        let TableInfo { name, definition, is_lookup, window_s, .. } = self.table_info(table.definition).await?;
        Ok(api::Table {
            name,
            definition,
            is_lookup,
            window_s,
            created_at: table.created_at,
            retention_s: table.retention_s.unwrap_or(DEFAULT_RETENTION_S),
        })
    }

    pub(crate) async fn table_info(&self, statement: String) -> Result<TableInfo> {
        Ok(self.ingester().table_info(statement).await?)
    }

    /// Newest first.
    pub async fn windows(&self, table: &str, limit: usize) -> Result<Vec<api::WindowTotals>> {
        self.windows_before(table, None, limit).await
    }

    pub async fn windows_before(
        &self,
        table: &str,
        before: Option<&str>,
        limit: usize,
    ) -> Result<Vec<api::WindowTotals>> {
        let before = before.map(crate::feeds::parse_window).transpose()?;
        let table = self.table(table).await?;
        let windows = self.catalog.windows(table.name, before, limit, self.deadline()).await?;
        let view = |summary: xorcast_catalog::WindowSummary| api::WindowTotals {
            window: summary.window.to_string(),
            input: summary.totals.into(),
            refused_files: summary.refused_files,
            missing_boxes: self.names(&summary.missing_boxes),
            intact_since: summary.intact_since,
        };
        Ok(windows.into_iter().map(view).collect())
    }

    /// As in SQL, a name may be given in any letter case.
    pub(crate) async fn table(&self, name: &str) -> Result<Table> {
        Ok(self.ingester().table(name).await?)
    }
}

fn traits_of(&TableInfo { is_lookup, window_s, has_key, counts_equal_files, ref intake, .. }: &TableInfo) -> Traits {
    let takes_only_announced = intake.sources.map(|it| it == SpoolSources::Announced);
    Traits { is_lookup, window_s, has_key, counts_equal_files, takes_only_announced }
}

impl From<Totals> for api::Totals {
    fn from(Totals { files, rows, bytes }: Totals) -> Self {
        Self { files, rows, bytes }
    }
}
