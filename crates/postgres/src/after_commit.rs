//! What follows a `COMMIT` in its message. A client takes an error to mean that no rows have counted, and sends them again.

use std::sync::atomic::Ordering::Relaxed;

use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};

use crate::session::Session;
use crate::settings::Settings;
use crate::statement::Statement;
use crate::{code, error, refusal, untyped, writes};

impl Session {
    /// Finds what can be found wrong with a statement without running it, and makes its change to `settings`.
    async fn rehearse(&self, statement: &Statement, settings: &mut Settings) -> PgWireResult<()> {
        self.admit(statement)?;
        match statement {
            Statement::Insert(text) => writes::check_form(text, settings),
            Statement::Set(name, Some(value)) => settings.set(name, value),
            Statement::Set(name, None) => settings.reset(name, &self.scopes.lock().at_login),
            Statement::Show(name) => settings.get(name).map(drop),
            _ => {
                let (Some(text), node) = (statement.query(), &self.server.node) else { return Ok(()) };
                node.columns_of(&untyped::statement(text, &[], settings, node).await?).await.map(drop).map_err(refusal)
            }
        }
    }

    /// Call it before a `COMMIT` that makes rows count, with the rest of its message.
    pub async fn rehearse_all(&self, rest: Vec<PgWireResult<Statement>>) -> PgWireResult<Vec<PgWireResult<Statement>>> {
        let (rest, mut settings) = (rest.into_iter().collect::<PgWireResult<Vec<_>>>()?, self.settings());
        for statement in &rest {
            self.rehearse(statement, &mut settings).await?;
        }
        Ok(rest.into_iter().map(Ok).collect())
    }

    /// What only running a statement shows gets the one code after which rows may have counted.
    pub fn owning_up_to_commit(&self, failure: PgWireError) -> PgWireError {
        if failure.is_fatal() || !self.has_counted_rows.load(Relaxed) {
            return failure;
        }
        let ErrorInfo { code, message, .. } = failure.into();
        error(
            code::OUTCOME_UNKNOWN,
            format!("rows of this message have been committed, before error {code}: {message}"),
        )
    }
}
