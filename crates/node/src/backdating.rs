//! A change of a lookup table may be reported after windows have run without it.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xorcast_catalog::{Backdating, Command, Refusal, Rule, WindowRun};
use xorcast_model::Window;

use crate::{Error, Node, Result};

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct EffectiveFrom {
    pub table: String,
    /// The table's present version holds for every window that ends after this time.
    pub from: String,
}

/// Those among a schedule's newest 3,000 results that have read an earlier version of a lookup table.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct EarlierResults {
    pub schedule: String,
    /// They keep it. These go back to the load before.
    pub kept: Option<Windows>,
    /// They are outdated, and will run again.
    pub due: Option<Windows>,
    /// They are outdated, but their input or their query is gone.
    pub stuck: Option<Windows>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Windows {
    pub first: String,
    pub last: String,
    pub count: usize,
}

impl Node {
    pub async fn earlier_results(&self, table: &str) -> Result<Vec<EarlierResults>> {
        let table = self.ingester().table(table).await?;
        if !table.is_lookup || !self.catalog.rules().has(Rule::BackdatedLookups) {
            return Ok(Vec::new());
        }
        let view = |run: Option<WindowRun>| {
            run.map(|(first, last, count)| Windows { first: first.to_string(), last: last.to_string(), count })
        };
        let all = self.catalog.earlier_results(table.name, self.deadline()).await?.into_iter();
        Ok(Vec::from_iter(all.map(|it| EarlierResults {
            schedule: it.schedule,
            kept: view(it.kept),
            due: view(it.due),
            stuck: view(it.stuck),
        })))
    }

    pub async fn backdate(&self, who: &str, request: EffectiveFrom) -> Result<Vec<EarlierResults>> {
        let from: Window = request.from.parse().map_err(Error::invalid)?;
        let table = self.ingester().table(&request.table).await?.name;
        let present = self.catalog.lookup_versions(table.clone(), self.deadline()).await?.pop_last();
        let (version, _) = present.ok_or_else(|| Refusal::NotLoaded(table.clone()))?;
        if !self.catalog.rules().has(Rule::BackdatedLookups) {
            return Err(Error::invalid("until the upgrade is finalized, only `schedule backfill` runs windows again"));
        } else if from.start_unix_s > self.grid_unix_ms().await? / 1000 {
            return Err(Error::invalid("a version holds from its load at the latest, so that time cannot lie ahead"));
        }
        self.propose(Command::Backdate(Backdating { table: table.clone(), version, from, by: self.stamp(who) }))
            .await?;
        self.earlier_results(&table).await
    }
}
