//! Transactions. They decide whether rows that were added count, whether a `SET` stays, and how long a portal lives.
//!
//! As in PostgreSQL, what is not between `BEGIN` and `COMMIT` is a transaction until its batch ends.

use pgwire::error::PgWireResult;
use pgwire::messages::response::TransactionStatus;
use xorcast_node::Snapshot;

use crate::cursors::Cursors;
use crate::settings::{Modes, Settings};
use crate::writes::Pending;
use crate::{code, error};

const SAVEPOINTS_MAX: usize = 256;

#[derive(Default)]
pub struct Scopes {
    pub now: Settings,
    pub at_login: Settings,
    committed: Settings,
    /// After `BEGIN`.
    block: Option<Block>,
    /// Oldest first, each with the batches of rows that had been added.
    savepoints: Vec<(String, Settings, usize)>,
    pub pending: Pending,
    pub cursors: Cursors,
    /// What it has read, under REPEATABLE READ.
    pub snapshot: Snapshot,
    pub has_queried: bool,
    must_close_portals: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Block {
    Open,
    Failed,
}

impl Scopes {
    pub fn new(at_login: Settings) -> Self {
        Self { now: at_login.clone(), committed: at_login.clone(), at_login, ..Self::default() }
    }

    /// Later changes of the session's defaults are for later transactions.
    pub fn begin(&mut self, modes: Modes) -> PgWireResult<()> {
        self.set(|now, _| {
            now.transaction = modes.or(now.transaction).or(now.defaults).or(Modes::USUAL);
            Ok(())
        })?;
        self.block.get_or_insert(Block::Open);
        Ok(())
    }

    /// `change` is given the settings of now, and those at login.
    pub fn set(&mut self, change: impl FnOnce(&mut Settings, &Settings) -> PgWireResult<()>) -> PgWireResult<()> {
        let mut new = self.now.clone();
        change(&mut new, &self.at_login)?;
        if self.is_in_block() && self.has_queried && new.isolation() != self.now.isolation() {
            return Err(error(code::ACTIVE_TRANSACTION, "the isolation level must be set before any query"));
        }
        self.now = new;
        Ok(())
    }

    /// A transaction that has failed is rolled back instead, and this returns false.
    pub fn commit(&mut self) -> bool {
        let is_sound = !self.has_failed();
        if is_sound {
            self.committed = self.now.clone();
            self.committed.transaction = Default::default();
        }
        self.roll_back();
        is_sound
    }

    pub fn roll_back(&mut self) {
        (self.now, self.block, self.must_close_portals) = (self.committed.clone(), None, true);
        self.savepoints.clear();
        (self.pending, self.cursors, self.snapshot, self.has_queried) = Default::default();
    }

    pub fn save(&mut self, name: &str) -> PgWireResult<()> {
        if self.block.is_none() {
            return Err(error(code::NO_TRANSACTION, "a savepoint needs BEGIN"));
        } else if self.savepoints.len() >= SAVEPOINTS_MAX {
            return Err(error(code::PAST_LIMIT, format!("a transaction may have {SAVEPOINTS_MAX} savepoints at once")));
        }
        self.savepoints.push((name.to_owned(), self.now.clone(), self.pending.batches.len()));
        Ok(())
    }

    pub fn release(&mut self, name: &str) -> PgWireResult<()> {
        self.find(name).map(|at| self.savepoints.truncate(at))
    }

    pub fn roll_back_to(&mut self, name: &str) -> PgWireResult<()> {
        let at = self.find(name)?;
        self.savepoints.truncate(at + 1);
        self.pending.batches.truncate(self.savepoints[at].2);
        (self.now, self.block) = (self.savepoints[at].1.clone(), Some(Block::Open));
        Ok(())
    }

    fn find(&self, savepoint: &str) -> PgWireResult<usize> {
        let at = self.savepoints.iter().rposition(|(name, ..)| name == savepoint);
        at.ok_or_else(|| error(code::NO_SAVEPOINT, format!("there is no savepoint {savepoint:?}")))
    }

    pub fn fail(&mut self) {
        match &mut self.block {
            Some(block) => *block = Block::Failed,
            None => self.roll_back(),
        }
    }

    pub fn is_in_block(&self) -> bool {
        self.block.is_some()
    }

    pub fn has_rows_to_commit(&self) -> bool {
        !self.has_failed() && !self.pending.batches.is_empty()
    }

    /// The rows to commit, and their request's ID.
    pub fn take_pending(&mut self) -> (Pending, Option<String>) {
        let pending = std::mem::take(&mut self.pending);
        let request_id = pending.request_id.clone().or(self.now.request_id.clone());
        (if self.has_failed() { Pending::default() } else { pending }, request_id)
    }

    pub fn has_failed(&self) -> bool {
        self.block == Some(Block::Failed)
    }

    pub fn close_portals(&mut self) {
        self.cursors = Cursors::default();
        self.must_close_portals = true;
    }

    pub fn end_batch(&mut self) {
        if self.block.is_none() {
            self.commit();
        }
    }

    /// Whether the portals have come to their end since the last call.
    pub fn take_end(&mut self) -> bool {
        std::mem::take(&mut self.must_close_portals)
    }

    pub fn status(&self) -> TransactionStatus {
        match self.block {
            None => TransactionStatus::Idle,
            Some(Block::Open) => TransactionStatus::Transaction,
            Some(Block::Failed) => TransactionStatus::Error,
        }
    }
}
