//! Transactions. Nothing is written, so all that they decide is whether a `SET` stays, and how long a portal lives.
//!
//! As in PostgreSQL, what is not between `BEGIN` and `COMMIT` is a transaction until its batch ends.

use pgwire::error::PgWireResult;
use pgwire::messages::response::TransactionStatus;

use crate::settings::Settings;
use crate::{code, error};

const SAVEPOINTS_MAX: usize = 256;

#[derive(Default)]
pub struct Scopes {
    pub now: Settings,
    pub at_login: Settings,
    committed: Settings,
    /// After `BEGIN`.
    block: Option<Block>,
    /// Oldest first.
    savepoints: Vec<(String, Settings)>,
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

    pub fn begin(&mut self) {
        self.block.get_or_insert(Block::Open);
    }

    /// A transaction that has failed is rolled back instead, and this returns false.
    pub fn commit(&mut self) -> bool {
        let is_sound = !self.has_failed();
        if is_sound {
            self.committed = self.now.clone();
        }
        self.roll_back();
        is_sound
    }

    pub fn roll_back(&mut self) {
        (self.now, self.block, self.must_close_portals) = (self.committed.clone(), None, true);
        self.savepoints.clear();
    }

    pub fn save(&mut self, name: &str) -> PgWireResult<()> {
        if self.block.is_none() {
            return Err(error(code::NO_TRANSACTION, "a savepoint needs BEGIN"));
        } else if self.savepoints.len() >= SAVEPOINTS_MAX {
            return Err(error(code::PAST_LIMIT, format!("a transaction may have {SAVEPOINTS_MAX} savepoints at once")));
        }
        self.savepoints.push((name.to_owned(), self.now.clone()));
        Ok(())
    }

    pub fn release(&mut self, name: &str) -> PgWireResult<()> {
        self.find(name).map(|at| self.savepoints.truncate(at))
    }

    pub fn roll_back_to(&mut self, name: &str) -> PgWireResult<()> {
        let at = self.find(name)?;
        self.savepoints.truncate(at + 1);
        (self.now, self.block) = (self.savepoints[at].1.clone(), Some(Block::Open));
        Ok(())
    }

    fn find(&self, savepoint: &str) -> PgWireResult<usize> {
        let at = self.savepoints.iter().rposition(|(name, _)| name == savepoint);
        at.ok_or_else(|| error(code::NO_SAVEPOINT, format!("there is no savepoint {savepoint:?}")))
    }

    pub fn fail(&mut self) {
        match &mut self.block {
            Some(block) => *block = Block::Failed,
            None => self.roll_back(),
        }
    }

    pub fn has_failed(&self) -> bool {
        self.block == Some(Block::Failed)
    }

    pub fn close_portals(&mut self) {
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
