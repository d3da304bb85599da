//! An operator's word on what a restore or a forced recovery has left in doubt.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xorcast_catalog::{Command, Confirmation, RestoreStep, Rule, Stamp, Unconfirmed};

use crate::{Error, Node, Result};

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Confirm {
    /// Their definitions, files and withdrawals, and the schedules that read them, are as they should be.
    pub tables: Vec<String>,
    /// The same for every table.
    pub all: bool,
    /// No lost job read a window that began more than this after the loss.
    pub jobs_ahead_s: Option<u32>,
    /// The grid's clock was fast at the loss, and is right now.
    pub clock: bool,
}

impl From<Confirmation> for Confirm {
    fn from(confirmation: Confirmation) -> Self {
        match confirmation {
            Confirmation::Table(table) => Self { tables: vec![table], ..Self::default() },
            Confirmation::All => Self { all: true, ..Self::default() },
            Confirmation::JobsAhead(ahead_s) => Self { jobs_ahead_s: Some(ahead_s), ..Self::default() },
            Confirmation::Clock => Self { clock: true, ..Self::default() },
        }
    }
}

/// Nothing that reads it is final or current.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct UnconfirmedTable {
    pub table: String,
    /// Its definition has changed since the loss, so no file is taken from its spools.
    pub spools_wait: bool,
    pub advice: String,
}

impl Node {
    pub async fn unconfirmed_tables(&self) -> Result<Vec<UnconfirmedTable>> {
        if !self.catalog.rules().has(Rule::ConfirmedTables) {
            return Ok(Vec::new());
        }
        let view = |(table, it): (String, Unconfirmed)| {
            let spools = match it.holds_spools {
                true => ". Its spools wait, since its definition has changed: load older files under their own options",
                false => "",
            };
            let advice = format!(
                "nothing that reads table {table} is final or current after a restore or a forced recovery{spools}. Repeat \
                 what was lost of it and of its schedules, and run `xorcast confirm --table {table}`"
            );
            UnconfirmedTable { table, spools_wait: it.holds_spools, advice }
        };
        Ok(self.catalog.unconfirmed_tables(self.deadline()).await?.into_iter().map(view).collect())
    }

    /// Gives the tables that are still unconfirmed.
    pub async fn confirm(&self, who: &str, request: Confirm) -> Result<Vec<UnconfirmedTable>> {
        let Confirm { tables, all, jobs_ahead_s, clock } = request;
        // That read also tells a box which has just started the cluster version.
        let (seen, rules) = (self.catalog.position(self.deadline()).await?, self.catalog.rules());
        if !rules.has(Rule::RestoreDoubts) {
            return Err(Error::invalid("there is nothing to confirm until the upgrade is finalized"));
        } else if tables.is_empty() && !all && jobs_ahead_s.is_none() && !clock {
            return Err(Error::invalid("say what to confirm: tables, all, jobs_ahead_s or clock"));
        }
        let of_tables = match rules.has(Rule::ConfirmedTables) {
            true => tables.into_iter().map(Confirmation::Table).chain(all.then_some(Confirmation::All)).collect(),
            false => self.lookups_to_confirm(tables, all).await?,
        };
        let others = jobs_ahead_s.map(Confirmation::JobsAhead).into_iter().chain(clock.then_some(Confirmation::Clock));
        for confirmation in of_tables.into_iter().chain(others) {
            let by = Stamp { unix_ms: self.grid_unix_ms().await?, ..self.stamp(who) };
            self.propose(Command::Restore(RestoreStep::Confirm(confirmation, by)).as_of(seen)).await?;
        }
        self.unconfirmed_tables().await
    }

    /// Cluster version 2 doubts no other tables.
    async fn lookups_to_confirm(&self, mut names: Vec<String>, all: bool) -> Result<Vec<Confirmation>> {
        for table in self.catalog.tables(self.deadline()).await? {
            if !table.is_lookup {
                names.retain(|name| *name != table.name);
            } else if all && !self.catalog.lookup_versions(table.name.clone(), self.deadline()).await?.is_empty() {
                names.push(table.name);
            }
        }
        Ok(names.into_iter().map(Confirmation::Table).collect())
    }
}
