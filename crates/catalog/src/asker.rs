//! The client for which a task works. See `book/src/requests.rs`.

use std::cell::Cell;

use crate::{Command, Position, Rules};

tokio::task_local! {
    static ASKED_AT: Cell<Position>;
}

/// When a request's client is last known to have been waiting for it.
#[derive(Clone, Copy)]
pub struct Asker(Position);

impl Asker {
    /// If it has named no position, its changes only end the turn of earlier ones.
    pub fn new(asked_at: Option<Position>) -> Self {
        Self(asked_at.unwrap_or(Position::MAX))
    }

    /// That of this task, to be handed to one that carries on its work.
    pub fn current() -> Option<Self> {
        ASKED_AT.try_with(|it| Self(it.get())).ok()
    }

    /// For the leader, if it carries on the work.
    pub fn position(self) -> Position {
        self.0
    }

    /// The log refuses what `work` proposes if a later request has come first.
    pub async fn serve<T>(self, work: impl Future<Output = T>) -> T {
        ASKED_AT.scope(Cell::new(self.0), work).await
    }

    pub(crate) fn with_condition(command: &Command, rules: Rules) -> Option<Command> {
        command.asked_at(Self::current()?.0, rules)
    }

    /// A request's further steps must not be overtaken by its first.
    pub(crate) fn note_success() {
        _ = ASKED_AT.try_with(|it| it.set(Position::MAX));
    }
}
