//! The tables that are written to, as this box last knew them. A write does not wait for the leader.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use xorcast_catalog::{Position, Refusal, Table};
use xorcast_ingest::{Error, Ingester, Result};
use xorcast_model::engine::TableInfo;

pub(crate) struct Known {
    /// The table had this definition then.
    pub position: Position,
    pub table: Table,
    pub info: TableInfo,
}

pub(crate) struct Tables {
    ingester: Ingester,
    known: Mutex<BTreeMap<String, Arc<Known>>>,
}

impl Tables {
    pub fn new(ingester: Ingester) -> Self {
        Self { ingester, known: Mutex::default() }
    }

    /// As in SQL, a name may be given in any letter case.
    pub async fn get(&self, name: &str) -> Result<Arc<Known>> {
        match self.cached(name).or_else(|| self.cached(&name.to_lowercase())) {
            Some(known) => Ok(known),
            None => self.refresh(name).await,
        }
    }

    pub fn cached(&self, name: &str) -> Option<Arc<Known>> {
        self.known.lock().get(name).cloned()
    }

    pub async fn refresh(&self, name: &str) -> Result<Arc<Known>> {
        let found = self.ingester.position_and_table(name).await;
        if let Err(Error::Refused(Refusal::NoTable(_))) = found {
            self.forget(name);
        }
        let (position, table) = found?;
        let known = self.parse(position, table).await?;
        self.ingester.check_zone_rules(&known.info).await?;
        Ok(self.keep(known))
    }

    /// From before a restart. The log refuses its first file if the table has changed since.
    pub async fn recall(&self, table: Table) -> Result<Arc<Known>> {
        Ok(self.keep(self.parse(table.created_at, table).await?))
    }

    pub fn forget(&self, name: &str) {
        self.known.lock().remove(name);
    }

    async fn parse(&self, position: Position, table: Table) -> Result<Known> {
        Ok(Known { position, info: self.ingester.table_info(table.definition.clone()).await?, table })
    }

    fn keep(&self, new: Known) -> Arc<Known> {
        let (mut all, new) = (self.known.lock(), Arc::new(new));
        let known = all.entry(new.table.name.clone()).or_insert(new.clone());
        if known.position < new.position {
            *known = new;
        }
        known.clone()
    }
}
