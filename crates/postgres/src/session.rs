//! What a connection remembers, and what its statements do.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use pgwire::api::portal::Format;
use pgwire::api::results::{FieldInfo, QueryResponse, Response, Tag};
use pgwire::api::{ClientInfo, ConnectionGuard, ConnectionHandle, PidSecretKeyGenerator, Type};
use pgwire::error::{PgWireError, PgWireResult};
use pgwire::messages::response::TransactionStatus;
use tokio::sync::{OwnedSemaphorePermit, SetOnce};
use tokio::time::timeout;
use xorcast_model::engine::OutputFormat;
use xorcast_node::http::{Role, TokenDigest};
use xorcast_node::{Answer, ErrorKind, api};

use crate::held::Held;
use crate::inference::{self, Inferred};
use crate::parameters::Value;
use crate::scopes::Scopes;
use crate::settings::{Isolation, Settings};
use crate::statement::{Statement, Text};
use crate::writes::Copying;
use crate::{SESSIONS_MAX, Server, code, copy_out, error, fatal, refusal, rows, untyped};

pub struct Session {
    pub server: Arc<Server>,
    pub copying: tokio::sync::Mutex<Option<Copying>>,
    /// Held while rows are committed.
    pub committing: tokio::sync::Mutex<()>,
    /// By a `COMMIT` of the message that is under way.
    pub has_counted_rows: AtomicBool,
    pub needs_tls: bool,
    pub held: Mutex<Held>,
    login: SetOnce<Login>,
    pub scopes: Mutex<Scopes>,
}

struct Login {
    token: String,
    /// The least role that lets it in.
    role: Role,
    user: String,
    canceller: Arc<ConnectionHandle>,
    _registered: ConnectionGuard,
    _place: OwnedSemaphorePermit,
}

impl Session {
    pub fn new(server: Arc<Server>, needs_tls: bool) -> Self {
        let (copying, committing, has_counted_rows) = Default::default();
        Self {
            server,
            copying,
            committing,
            has_counted_rows,
            needs_tls,
            held: Mutex::default(),
            login: SetOnce::new(),
            scopes: Mutex::default(),
        }
    }

    pub fn log_in(&self, client: &mut impl ClientInfo, token: String) -> PgWireResult<()> {
        let is_writer = self.server.tokens.admit(&token, Role::Write).is_ok_and(|it| it.role == Role::Write);
        let (role, user) = (
            if is_writer { Role::Write } else { Role::Analyst },
            client.metadata().get("user").cloned().unwrap_or_default(),
        );
        self.server.tokens.admit(&token, role).map_err(refusal)?;
        let full = |_| fatal(code::TOO_MANY_CONNECTIONS, format!("this box has {SESSIONS_MAX} sessions: try another"));
        let _place = self.server.sessions.clone().try_acquire_owned().map_err(full)?;
        let (mut settings, (pid, key)) =
            (Settings::at_login(client.metadata())?, self.server.cancel_keys.generate(client));
        (settings.pid, settings.may_write) = (pid, self.server.tokens.admit(&token, Role::Write).is_ok());
        *self.scopes.lock() = Scopes::new(settings);
        client.set_pid_and_secret_key(pid, key.clone());
        let (canceller, _registered) = self.server.cancellers.register(pid, key);
        _ = self.login.set(Login { token, role, user, canceller, _registered, _place });
        Ok(())
    }

    /// Resolves when the client asks, from now on, to cancel.
    pub async fn cancelled(&self) {
        if let Some(login) = self.login.get()
            && login.canceller.start_query().await.await.is_ok()
            && self.committing.try_lock().is_ok()
        {
            return;
        }
        std::future::pending().await
    }

    pub async fn logged_in(&self) {
        self.login.wait().await;
    }

    /// Resolves once the token that it logged in with is no longer valid.
    pub async fn withdrawn(&self) -> PgWireError {
        let Some(login) = self.login.get() else { return std::future::pending().await };
        refusal(self.server.tokens.clone().withdrawn(login.token.clone(), login.role).await)
    }

    pub fn holder(&self, role: Role) -> PgWireResult<TokenDigest> {
        let token = self.login.get().map_or("", |login| &login.token);
        self.server.tokens.admit(token, role).map_err(|refused| match refused.kind {
            ErrorKind::Forbidden => error(code::NO_PRIVILEGE, refused),
            _ => refusal(refused),
        })
    }

    /// Of the rows that it adds.
    pub fn source(&self) -> String {
        format!("@{}", self.login.get().map_or("", |login| login.user.trim_start_matches('@')))
    }

    /// Gives the caller's name, if the statement may run now.
    pub fn admit(&self, statement: &Statement) -> PgWireResult<String> {
        let own = self.login.get().map_or(Role::Analyst, |login| login.role);
        let caller = self.holder(if statement.query().is_some() { Role::Analyst } else { own })?;
        if self.scopes.lock().has_failed()
            && !matches!(statement, Statement::Commit | Statement::Rollback | Statement::RollbackTo(_))
        {
            return Err(error(code::FAILED_TRANSACTION, "the transaction has failed: ROLLBACK first"));
        }
        Ok(caller.name)
    }

    pub async fn infer(&self, statement: &Statement, given: &[Option<Type>]) -> PgWireResult<Inferred> {
        self.admit(statement)?;
        if let Statement::Insert(text) = statement {
            return self.infer_insert(text).await;
        }
        let Some(text) = statement.query() else { return Ok(Inferred::new()) };
        let settings = self.settings();
        inference::infer(text, given, &settings, &self.server.node).await
    }

    pub fn settings(&self) -> Settings {
        let mut settings = self.scopes.lock().now.clone();
        settings.may_meet_old_boxes = self.server.node.may_have_old_boxes();
        settings
    }

    async fn sql(&self, text: &Text, values: &[Value]) -> PgWireResult<String> {
        let settings = self.settings();
        untyped::statement(text, values, &settings, &self.server.node).await
    }

    pub async fn describe(
        &self,
        statement: &Statement,
        values: &[Value],
        format: &Format,
    ) -> PgWireResult<Vec<FieldInfo>> {
        self.admit(statement)?;
        match statement {
            Statement::Query(text) => rows::fields(
                &self.server.node.columns_of(&self.sql(text, values).await?).await.map_err(refusal)?,
                format,
            ),
            Statement::Fetch(name, _) => self.scopes.lock().cursors.fields(name),
            Statement::Show(name) => rows::fields(&[rows::text_column(name)], format),
            _ => Ok(Vec::new()),
        }
    }

    /// Notices come with the response.
    pub async fn execute(
        &self,
        statement: &Statement,
        values: &[Value],
        format: &Format,
    ) -> PgWireResult<(Response, Vec<String>)> {
        let who = self.admit(statement)?;
        match statement {
            Statement::Query(text) => {
                self.query(&who, text, values, format).await.map(|(rows, notices)| (Response::Query(rows), notices))
            }
            Statement::CopyOut(text, layout) => {
                let format = if layout.is_binary { Format::UnifiedBinary } else { Format::UnifiedText };
                let (rows, notices) = self.query(&who, text, values, &format).await?;
                Ok((Response::CopyOut(copy_out::response(rows, layout.clone())), notices))
            }
            Statement::Declare(name, own, written) => {
                self.scopes.lock().cursors.check_room(name)?;
                let is_foreign = self.scopes.lock().now.is_of_foreign_server();
                let text = if is_foreign { &Text::of_foreign_server(written)? } else { own };
                let (rows, notices) = self.query(&who, text, values, &Format::UnifiedText).await?;
                self.scopes.lock().cursors.add(name.clone(), rows);
                Ok((done("DECLARE CURSOR"), notices))
            }
            Statement::Fetch(..) if !matches!(format, Format::UnifiedText) => {
                Err(error(code::NOT_SUPPORTED, "a cursor gives text"))
            }
            Statement::Fetch(name, count) => {
                self.change(|scopes| scopes.cursors.fetch(name, *count).map(Response::Query))
            }
            Statement::Close(Some(name)) => {
                self.change(|scopes| scopes.cursors.close(name).map(|()| done("CLOSE CURSOR")))
            }
            Statement::Insert(text) => self.insert(text, values).await,
            Statement::Copy(target, layout) => Ok((self.begin_copy(target, layout).await?, Vec::new())),
            Statement::Show(name) => {
                let value = self.scopes.lock().now.get(name)?;
                Ok((
                    Response::Query(rows::one_text(self.describe(statement, values, format).await?, &value)?),
                    Vec::new(),
                ))
            }
            Statement::Set(name, Some(value)) => self.set("SET", |now, _| now.set(name, value)),
            Statement::Set(name, None) => self.set("SET", |now, at_login| now.reset(name, at_login)),
            Statement::ResetAll => self.set("RESET", |now, at_login| {
                now.transaction = std::mem::replace(now, at_login.clone()).transaction;
                Ok(())
            }),
            Statement::DiscardAll => self.change(|scopes| {
                if scopes.status() != TransactionStatus::Idle {
                    return Err(error(code::ACTIVE_TRANSACTION, "DISCARD ALL cannot run in a transaction"));
                }
                scopes.now = scopes.at_login.clone();
                Ok(done("DISCARD ALL"))
            }),
            Statement::SetTransaction(modes) => self.set("SET", |now, _| {
                now.transaction = modes.or(now.transaction);
                Ok(())
            }),
            Statement::SetSessionCharacteristics(modes) => self.change(|scopes| {
                scopes.now.defaults = modes.or(scopes.now.defaults);
                Ok(done("SET"))
            }),
            Statement::Begin(modes) => self.change(|scopes| {
                scopes.begin(*modes)?;
                Ok(Response::TransactionStart(Tag::new("BEGIN")))
            }),
            Statement::Commit => {
                self.commit_rows().await.inspect_err(|_| self.scopes.lock().roll_back())?;
                self.change(|scopes| {
                    Ok(Response::TransactionEnd(Tag::new(if scopes.commit() { "COMMIT" } else { "ROLLBACK" })))
                })
            }
            Statement::Rollback => self.change(|scopes| {
                scopes.roll_back();
                Ok(Response::TransactionEnd(Tag::new("ROLLBACK")))
            }),
            Statement::Savepoint(name) => self.change(|scopes| scopes.save(name).map(|()| done("SAVEPOINT"))),
            Statement::Release(name) => self.change(|scopes| scopes.release(name).map(|()| done("RELEASE"))),
            Statement::RollbackTo(name) => self.change(|scopes| {
                scopes.roll_back_to(name)?;
                Ok(Response::TransactionStart(Tag::new("ROLLBACK")))
            }),
            Statement::Close(None) => self.change(|scopes| {
                scopes.close_portals();
                Ok(done("CLOSE CURSOR ALL"))
            }),
            Statement::Unlisten => Ok((done("UNLISTEN"), Vec::new())),
            Statement::Deallocate(_) => Ok((done("DEALLOCATE"), Vec::new())),
        }
    }

    fn change(
        &self,
        change: impl FnOnce(&mut Scopes) -> PgWireResult<Response>,
    ) -> PgWireResult<(Response, Vec<String>)> {
        Ok((change(&mut self.scopes.lock())?, Vec::new()))
    }

    fn set(
        &self,
        command: &str,
        change: impl FnOnce(&mut Settings, &Settings) -> PgWireResult<()>,
    ) -> PgWireResult<(Response, Vec<String>)> {
        self.change(|scopes| scopes.set(change).map(|()| done(command)))
    }

    async fn answer(&self, who: &str, request: api::Sql, is_repeatable: bool) -> PgWireResult<Answer> {
        if !is_repeatable {
            return self.server.node.answer(who, request).await.map_err(refusal);
        }
        let mut snapshot = self.scopes.lock().snapshot.clone();
        let answer = Box::pin(self.server.node.answer_in(&mut snapshot, who, request)).await.map_err(refusal)?;
        self.scopes.lock().snapshot = snapshot;
        answer.ok_or_else(|| error(code::NOT_REPEATABLE, "what this transaction has read has changed: run it again"))
    }

    /// The job writes Parquet, which keeps each value in its type.
    async fn query(
        &self,
        who: &str,
        text: &Text,
        values: &[Value],
        format: &Format,
    ) -> PgWireResult<(QueryResponse, Vec<String>)> {
        let (sql, settings) = (self.sql(text, values).await?, self.scopes.lock().now.clone());
        self.scopes.lock().has_queried = true;
        let is_repeatable = settings.isolation() == Isolation::RepeatableRead;
        let Settings { provisional, from, to, statement_timeout, .. } = settings;
        let request = api::Sql { sql, from, to, provisional, format: OutputFormat::Parquet, ..api::Sql::default() };
        let limit = if statement_timeout.is_zero() { Duration::MAX } else { statement_timeout };
        let answer = timeout(limit, self.answer(who, request, is_repeatable)).await;
        let answer = answer.map_err(|_| error(code::CANCELLED, "the query was cancelled, by statement_timeout"))?;
        let Answer { columns, notices, file } = answer?;
        let parquet = self.server.node.scratch().new_file()?.write_stream(file.pieces).await.map_err(refusal)?;
        let rows = self.server.answers.of_parquet(rows::fields(&columns, format)?, parquet.open()?);
        Ok((rows, notices))
    }
}

fn done(command: &str) -> Response {
    Response::Execution(Tag::new(command))
}
