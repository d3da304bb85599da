//! Transactions. Nothing is written, so all that they decide is whether a `SET` stays, and how long a portal lives.
//!
//! As in PostgreSQL, what is not between `BEGIN` and `COMMIT` is a transaction until its batch ends.

use pgwire::messages::response::TransactionStatus;

use crate::settings::Settings;

#[derive(Default)]
pub struct Scopes {
    pub now: Settings,
    pub at_login: Settings,
    committed: Settings,
    /// After `BEGIN`.
    block: Option<Block>,
    has_ended: bool,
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
        let is_sound = self.block != Some(Block::Failed);
        if is_sound {
            self.committed = self.now.clone();
        }
        self.roll_back();
        is_sound
    }

    pub fn roll_back(&mut self) {
        (self.now, self.block, self.has_ended) = (self.committed.clone(), None, true);
    }

    pub fn fail(&mut self) {
        match &mut self.block {
            Some(block) => *block = Block::Failed,
            None => self.roll_back(),
        }
    }

    pub fn end_batch(&mut self) {
        if self.block.is_none() {
            self.commit();
        }
    }

    /// Whether a transaction has ended since the last call.
    pub fn take_end(&mut self) -> bool {
        std::mem::take(&mut self.has_ended)
    }

    pub fn status(&self) -> TransactionStatus {
        match self.block {
            None => TransactionStatus::Idle,
            Some(Block::Open) => TransactionStatus::Transaction,
            Some(Block::Failed) => TransactionStatus::Error,
        }
    }
}
