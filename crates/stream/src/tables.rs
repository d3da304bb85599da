//! The tables that are written to. A box goes by a definition for a few seconds after the log has confirmed it, and a change
//! returns only once every box has heard of it or that time is over. A box that is cut off goes by what it last knew.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Position, Refusal, Table};
use xorcast_ingest::{Error, Ingester, Result};
use xorcast_model::engine::TableInfo;

use crate::STREAMS_MAX;

pub(crate) const LEASE: Duration = Duration::from_secs(3);
/// How long a write waits for the log's word on its table, while the box's segment is set apart.
const APART_WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Known {
    /// The table had this definition then.
    pub position: Position,
    pub table: Table,
    pub info: TableInfo,
    /// The log was out of reach when this was asked for.
    pub may_be_outdated: bool,
}

pub(crate) struct Tables {
    ingester: Ingester,
    state: Mutex<State>,
    /// Writes that come together share a question.
    asking: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    known: BTreeMap<String, Arc<Known>>,
    /// By a name as senders spell it: the table's own, and until when that holds.
    leases: BTreeMap<String, (String, Instant)>,
    /// An answer to a question from before the last change gives no lease.
    changes: u64,
}

impl Tables {
    pub fn new(ingester: Ingester) -> Self {
        Self { ingester, state: Mutex::default(), asking: Default::default() }
    }

    /// What to read a write by. As in SQL, a name may be given in any letter case.
    pub async fn get(&self, name: &str) -> Result<Arc<Known>> {
        let needed_at = Instant::now();
        let leased = || self.last_known(name).filter(|it| it.1 > Some(needed_at)).map(|it| it.0);
        if let Some(known) = leased() {
            return Ok(known);
        }
        let ask = async {
            let _turn = self.asking.lock().await;
            if let Some(known) = leased() { Ok(known) } else { self.renew(name).await }
        };
        tokio::select! { biased;
            Some((known, _)) = async { self.until_log_is_out_of_reach().await; self.last_known(name) } => {
                Ok(Arc::new(Known { may_be_outdated: true, ..Known::clone(&known) }))
            }
            known = ask => known,
            () = tokio::time::sleep_until(self.ingester.catalog.deadline()) => Err(crate::no_log()),
        }
    }

    /// A segment that is set apart may hear its leader for minutes, and yet get no answer.
    async fn until_log_is_out_of_reach(&self) {
        let until_apart = async {
            sleep(APART_WAIT_MAX).await;
            while !self.ingester.live.is_apart() {
                sleep(APART_WAIT_MAX).await;
            }
        };
        tokio::select! { biased; () = crate::until_cut_off(&self.ingester) => {}, () = until_apart => {} }
    }

    /// What to list a file by. The log refuses that if it is outdated.
    pub async fn latest(&self, name: &str) -> Result<Arc<Known>> {
        if let Some(known) = self.cached(name) { Ok(known) } else { self.refresh(name).await }
    }

    pub fn cached(&self, name: &str) -> Option<Arc<Known>> {
        self.state.lock().known.get(name).cloned()
    }

    /// `name` is the table's own.
    pub async fn refresh(&self, name: &str) -> Result<Arc<Known>> {
        match self.ingester.position_and_table(name).await {
            Ok((position, table)) if table.name == name => {
                let known = self.parse(position, table).await?;
                self.ingester.check_zone_rules(&known.info).await?;
                Ok(self.keep(known))
            }
            Ok(_) | Err(Error::Refused(Refusal::NoTable(_))) => Err(self.forget(name)),
            Err(error) => Err(error),
        }
    }

    /// From before a restart.
    pub async fn recall(&self, table: Table, spellings: Vec<String>) -> Result<Arc<Known>> {
        self.state.lock().leases.extend(spellings.into_iter().map(|it| (it, (table.name.clone(), Instant::now()))));
        let known = self.parse(table.created_at, table).await?;
        self.keep(known.clone());
        Ok(Arc::new(known))
    }

    /// How senders have spelled a table's name.
    pub fn spellings(&self, table: &str) -> Vec<String> {
        self.state.lock().leases.iter().filter(|(_, lease)| lease.0 == table).map(|it| it.0.clone()).collect()
    }

    pub fn end_leases(&self) {
        let state = &mut *self.state.lock();
        state.changes += 1;
        state.leases.values_mut().for_each(|(_, until)| *until = Instant::now().min(*until));
    }

    fn last_known(&self, name: &str) -> Option<(Arc<Known>, Option<Instant>)> {
        let state = self.state.lock();
        let lease = state.leases.get(name);
        Some((state.known.get(lease.map_or(name, |it| &it.0))?.clone(), lease.map(|it| it.1)))
    }

    async fn renew(&self, name: &str) -> Result<Arc<Known>> {
        let (until, changes) = (Instant::now() + LEASE, self.state.lock().changes);
        let table = match self.ingester.table(name).await {
            Err(Error::Refused(Refusal::NoTable(_))) => return Err(self.forget(name)),
            table => table?,
        };
        let known = match self.cached(&table.name) {
            Some(known) if known.table == table => known,
            _ => self.refresh(&table.name).await?,
        };
        let state = &mut *self.state.lock();
        if state.leases.len() >= STREAMS_MAX {
            state.leases.clear();
        }
        state.leases.extend((state.changes == changes).then(|| (name.to_owned(), (table.name, until))));
        Ok(known)
    }

    fn forget(&self, name: &str) -> Error {
        let state = &mut *self.state.lock();
        state.known.remove(name);
        state.leases.remove(name);
        Refusal::NoTable(name.to_owned()).into()
    }

    async fn parse(&self, position: Position, table: Table) -> Result<Known> {
        Ok(Known {
            position,
            info: self.ingester.table_info(table.definition.clone()).await?,
            table,
            may_be_outdated: false,
        })
    }

    fn keep(&self, new: Known) -> Arc<Known> {
        let (mut state, new) = (self.state.lock(), Arc::new(new));
        let known = state.known.entry(new.table.name.clone()).or_insert(new.clone());
        if known.position <= new.position {
            *known = new;
        }
        known.clone()
    }
}
