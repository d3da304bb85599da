//! The protocol's three conversations: logging in, simple queries, and prepared statements.

use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use futures::{Sink, SinkExt};
use parking_lot::Mutex;
use pgwire::api::auth::{self, DefaultServerParameterProvider, StartupHandler};
use pgwire::api::copy::send_copy_out_response;
use pgwire::api::portal::{Format, Portal, PortalExecutionState};
use pgwire::api::query::{
    ExtendedQueryHandler, SimpleQueryHandler, send_describe_response, send_execution_response,
    send_partial_query_response, send_query_response,
};
use pgwire::api::results::{DescribePortalResponse, DescribeStatementResponse, FieldInfo, Response};
use pgwire::api::stmt::{QueryParser, StoredStatement};
use pgwire::api::store::{Entry, PortalStore};
use pgwire::api::{ClientInfo, ClientPortalStore, DEFAULT_NAME, PgWireConnectionState, Type};
use pgwire::error::{PgWireError, PgWireResult};
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{Describe, Execute, TARGET_TYPE_BYTE_STATEMENT};
use pgwire::messages::response::TransactionStatus;
use pgwire::messages::startup::Authentication;
use pgwire::messages::{PgWireBackendMessage, PgWireFrontendMessage};
use tokio::sync::OnceCell;

use crate::inference::Inferred;
use crate::parameters::{DECIMAL_PLACES_MAX, EXACT_PLACES_MAX, Types, Value};
use crate::promise::Promise;
use crate::session::Session;
use crate::settings::SERVER_VERSION;
use crate::statement::{self, Statement, Text};
use crate::{code, error, fatal, parameters, report};

const STATEMENTS_AT_ONCE_MAX: usize = 32;

#[derive(Clone)]
pub struct Prepared {
    statement: Statement,
    promised: Arc<Mutex<Option<Promise>>>,
    /// Found once, since the client may write every later value by what it was told.
    inferred: Arc<OnceCell<Inferred>>,
}

impl Prepared {
    fn new(statement: Statement) -> Self {
        Self { statement, promised: Arc::default(), inferred: Arc::default() }
    }

    fn promise_of(&self, fields: &[FieldInfo]) -> Promise {
        Promise::of(fields, matches!(&self.statement, Statement::Query(text) if text.has_values()))
    }

    fn promise(&self, fields: &[FieldInfo]) {
        *self.promised.lock() = Some(self.promise_of(fields));
    }
}

#[async_trait]
impl StartupHandler for Session {
    async fn on_startup<C>(&self, client: &mut C, message: PgWireFrontendMessage) -> PgWireResult<()>
    where
        C: ClientInfo + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        match message {
            _ if self.needs_tls && !client.is_secure() => Err(fatal(
                code::NOT_AUTHORIZED,
                "this box needs TLS: use sslmode=verify-full, with api.crt as sslrootcert",
            )),
            PgWireFrontendMessage::Startup(startup) => {
                // They name the source of the rows, and a request.
                let is_name = |it: &str| ["user", "options"].contains(&it) || it.starts_with("xorcast.");
                let is_garbled = |it: &(&String, &String)| is_name(it.0) && it.1.contains(char::REPLACEMENT_CHARACTER);
                if let Some((name, _)) = startup.parameters.iter().find(is_garbled) {
                    return Err(fatal(code::INVALID_VALUE, format!("the value of {name} is not UTF-8")));
                }
                auth::protocol_negotiation(client, &startup).await?;
                auth::save_startup_parameters_to_metadata(client, &startup);
                client.set_state(PgWireConnectionState::AuthenticationInProgress);
                // A box has only a digest of each token, from which no challenge can be made.
                Ok(client.send(PgWireBackendMessage::Authentication(Authentication::CleartextPassword)).await?)
            }
            PgWireFrontendMessage::PasswordMessageFamily(message) => {
                self.log_in(client, message.into_password()?.password)?;
                let mut server = DefaultServerParameterProvider::default();
                (server.server_version, server.time_zone) = (SERVER_VERSION.into(), "UTC".into());
                (server.is_superuser, server.default_transaction_read_only) =
                    (false, self.scopes.lock().now.only_reads_by_default());
                server.date_style = "ISO, MDY".into();
                auth::finish_authentication(client, &server).await
            }
            _ => Err(fatal(code::PROTOCOL_VIOLATION, "log in first")),
        }
    }
}

impl Session {
    async fn inferred<'a>(&self, stored: &'a StoredStatement<Prepared>) -> PgWireResult<&'a Inferred> {
        let Prepared { statement, inferred, .. } = &stored.statement;
        inferred.get_or_try_init(|| self.infer(statement, &stored.parameter_types)).await
    }

    async fn values(&self, portal: &Portal<Prepared>) -> PgWireResult<Vec<Value>> {
        let Prepared { statement, inferred, .. } = &portal.statement.statement;
        if !inferred.initialized() && !parameters::needs_inference(portal) {
            return parameters::values(portal, &Inferred::new(), DECIMAL_PLACES_MAX);
        }
        let inferred = self.inferred(&portal.statement).await?;
        let values = |places_max| parameters::values(portal, inferred, places_max);
        let exact = values(DECIMAL_PLACES_MAX)?;
        if exact.iter().zip(values(EXACT_PLACES_MAX)?).all(|(exact, short)| exact.literal == short.literal) {
            return Ok(exact);
        }
        // It is a float, unless a column that it may meet can hold it.
        let text = if let Statement::Insert(text) = statement { Some(text) } else { statement.query() };
        let sql = text.map(Text::without_values).unwrap_or_default().to_lowercase();
        let tables = self.server.node.tables().await.map_err(crate::refusal)?;
        let named = tables.iter().filter(|it| sql.contains(&it.name.to_lowercase())).map(|it| &it.definition);
        values(named.chain([&sql]).map(|it| parameters::declared_places(it)).fold(EXACT_PLACES_MAX, usize::max))
    }

    async fn respond<C>(
        &self,
        client: &mut C,
        statement: &Statement,
        values: &[Value],
        format: &Format,
    ) -> PgWireResult<Response>
    where
        C: ClientInfo + ClientPortalStore + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::PortalStore: PortalStore,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        let (response, notices) = self.execute(statement, values, format).await?;
        for notice in notices {
            client.feed(PgWireBackendMessage::NoticeResponse(report("NOTICE", code::WARNING, notice).into())).await?;
        }
        // pgwire knows no way out of a failed transaction but its end.
        if let Statement::RollbackTo(_) = statement {
            client.set_transaction_status(TransactionStatus::Transaction);
        }
        let freed = match statement {
            Statement::Deallocate(only) => self.held.lock().deallocate(only.as_ref()),
            Statement::DiscardAll => self.held.lock().deallocate(None),
            _ => Vec::new(),
        };
        freed.iter().for_each(|name| client.portal_store().rm_statement(name));
        if let Statement::Close(Some(name)) = statement {
            client.portal_store().rm_portal(name);
        }
        Ok(response)
    }
}

#[async_trait]
impl SimpleQueryHandler for Session {
    async fn do_query<C>(&self, client: &mut C, sql: &str) -> PgWireResult<Vec<Response>>
    where
        C: ClientInfo + ClientPortalStore + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::PortalStore: PortalStore,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        let mut statements = statements_of_message(sql).into_iter();
        while let Some(statement) = statements.next() {
            let statement = statement?;
            let counts_rows = statement == Statement::Commit && self.scopes.lock().has_rows_to_commit();
            if counts_rows && !self.has_counted_rows.load(Relaxed) {
                statements = self.rehearse_all(statements.collect()).await?.into_iter();
            }
            let response = self.respond(client, &statement, &[], &Format::UnifiedText).await?;
            self.has_counted_rows.fetch_or(counts_rows, Relaxed);
            if statements.as_slice().is_empty() {
                if !matches!(statement, Statement::Copy(..)) {
                    self.commit_rows_unless_in_block().await?;
                }
                return Ok(vec![response]);
            }
            // A client must hear of it even if the next one fails. psqlODBC rolls all back unless it has seen its SAVEPOINT.
            match response {
                Response::Query(rows) => send_query_response(client, rows, true).await?,
                Response::CopyOut(rows) => send_copy_out_response(client, rows).await?,
                Response::Execution(tag) | Response::TransactionStart(tag) | Response::TransactionEnd(tag) => {
                    send_execution_response(client, tag).await?
                }
                _ => unreachable!("only the last statement takes rows"),
            }
            client.set_transaction_status(self.scopes.lock().status());
        }
        self.commit_rows_unless_in_block().await.map(|()| vec![Response::EmptyQuery])
    }
}

/// Each is refused in its turn. Of a message that is refused whole, only the savepoints at its start run.
fn statements_of_message(sql: &str) -> Vec<PgWireResult<Statement>> {
    let is_copy = |it: &PgWireResult<Statement>| matches!(it, Ok(Statement::Copy(..)));
    let refusal = match statement::parse(sql) {
        Ok(all) if all.len() > STATEMENTS_AT_ONCE_MAX => {
            error(code::PAST_LIMIT, format!("a message may have {STATEMENTS_AT_ONCE_MAX} statements at most"))
        }
        Ok(all) if all.iter().rev().skip(1).any(is_copy) => {
            error(code::NOT_SUPPORTED, "a COPY must be the last statement of its message")
        }
        Ok(all) => return all,
        Err(refusal) => refusal,
    };
    statement::leading_savepoints(sql).take(STATEMENTS_AT_ONCE_MAX).map(Ok).chain([Err(refusal)]).collect()
}

pub struct Parser;

#[async_trait]
impl QueryParser for Parser {
    type Statement = Prepared;

    async fn parse_sql<C>(&self, _: &C, sql: &str, _: &[Option<Type>]) -> PgWireResult<Option<Prepared>>
    where
        C: ClientInfo + Unpin + Send + Sync,
    {
        let mut statements = statement::parse(sql)?;
        if statements.len() > 1 {
            return Err(error(code::BAD_SQL, "only one statement can be prepared at a time"));
        }
        Ok(statements.pop().transpose()?.map(Prepared::new))
    }

    fn get_parameter_types(&self, prepared: &Prepared) -> PgWireResult<Vec<Type>> {
        let count = match &prepared.statement {
            Statement::Insert(text) => text.parameter_count(),
            other => other.query().map_or(0, Text::parameter_count),
        };
        Ok(vec![Type::TEXT; count])
    }

    fn get_result_schema(&self, _: &Prepared, _: Option<&Format>) -> PgWireResult<Vec<FieldInfo>> {
        Err(error(code::NOT_SUPPORTED, "only a session can tell a statement's columns"))
    }
}

#[async_trait]
impl ExtendedQueryHandler for Session {
    type Statement = Prepared;
    type QueryParser = Parser;

    fn query_parser(&self) -> Arc<Parser> {
        Arc::new(Parser)
    }

    /// pgwire's own would describe a statement that has parameters and gives no rows as giving rows of no columns.
    async fn on_describe<C>(&self, client: &mut C, message: Describe) -> PgWireResult<()>
    where
        C: ClientInfo + ClientPortalStore + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::PortalStore: PortalStore<Statement = Prepared>,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        let stored = match client.portal_store().get_statement(message.name.as_deref().unwrap_or(DEFAULT_NAME)) {
            Some(Entry::Value(stored)) if message.target_type == TARGET_TYPE_BYTE_STATEMENT => stored,
            _ => return self._on_describe(client, message).await,
        };
        let description = self.do_describe_statement(client, &stored).await?;
        if !description.fields.is_empty() {
            return send_describe_response(client, &description).await;
        }
        let types = ParameterDescription::new(description.parameters.iter().map(Type::oid).collect());
        client.feed(PgWireBackendMessage::ParameterDescription(types)).await?;
        Ok(client.send(PgWireBackendMessage::NoData(NoData::new())).await?)
    }

    async fn do_describe_statement<C>(
        &self,
        _: &mut C,
        stored: &StoredStatement<Prepared>,
    ) -> PgWireResult<DescribeStatementResponse>
    where
        C: ClientInfo + ClientPortalStore + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::PortalStore: PortalStore<Statement = Prepared>,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        let all = 0..Parser.get_parameter_types(&stored.statement)?.len().max(stored.parameter_types.len());
        let types = Types { given: &stored.parameter_types, inferred: self.inferred(stored).await? };
        let (types, stand_ins): (Vec<_>, Vec<_>) = all.map(|at| (types.on_wire(at), types.stand_in(at))).unzip();
        let fields = self.describe(&stored.statement.statement, &stand_ins, &Format::UnifiedText).await?;
        stored.statement.promise(&fields);
        Ok(DescribeStatementResponse::new(types, fields))
    }

    async fn do_describe_portal<C>(&self, _: &mut C, portal: &Portal<Prepared>) -> PgWireResult<DescribePortalResponse>
    where
        C: ClientInfo + ClientPortalStore + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::PortalStore: PortalStore<Statement = Prepared>,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        let (prepared, values) = (&portal.statement.statement, self.values(portal).await?);
        let fields = self.describe(&prepared.statement, &values, &portal.result_column_format).await?;
        prepared.promise(&fields);
        Ok(DescribePortalResponse::new(fields))
    }

    async fn do_query<C>(&self, client: &mut C, portal: &Portal<Prepared>, _: usize) -> PgWireResult<Response>
    where
        C: ClientInfo + ClientPortalStore + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::PortalStore: PortalStore<Statement = Prepared>,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        let (prepared, values) = (&portal.statement.statement, self.values(portal).await?);
        let response = self.respond(client, &prepared.statement, &values, &portal.result_column_format).await?;
        // A cursor is a portal too, which psycopg has described.
        if let Statement::Declare(name, ..) = &prepared.statement {
            let fetch = StoredStatement::new(
                String::new(),
                Prepared::new(Statement::Fetch(name.clone(), usize::MAX)),
                Vec::new(),
            );
            client.portal_store().put_portal(Arc::new(Portal::new_cursor(name.clone(), Arc::new(fetch))));
        }
        if let (Response::Query(rows), Some(promised)) = (&response, *prepared.promised.lock()) {
            promised.check(prepared.promise_of(&rows.row_schema))?;
        }
        Ok(response)
    }

    /// pgwire's own would gather all rows in memory before it sent any.
    async fn on_execute<C>(&self, client: &mut C, message: Execute) -> PgWireResult<()>
    where
        C: ClientInfo + ClientPortalStore + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::PortalStore: PortalStore<Statement = Prepared>,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        let portal = match client.portal_store().get_portal(message.name.as_deref().unwrap_or(DEFAULT_NAME)) {
            Some(Entry::Value(portal))
                if matches!(portal.statement.statement.statement, Statement::Query(_) | Statement::Fetch(..)) =>
            {
                portal
            }
            _ => return self._on_execute(client, Execute::new(message.name, 0)).await,
        };
        self.admit(&portal.statement.statement.statement)?;
        let mut state = portal.state.lock().await;
        let mut rows = match std::mem::replace(&mut *state, PortalExecutionState::Finished) {
            PortalExecutionState::Suspended(rows) => rows,
            PortalExecutionState::Initial => match ExtendedQueryHandler::do_query(self, client, &portal, 0).await? {
                Response::Query(rows) => rows,
                _ => unreachable!("a query gives rows"),
            },
            PortalExecutionState::Finished => return Err(error(code::NOT_NOW, "this portal has already been run")),
        };
        if send_partial_query_response(client, &mut rows, message.max_rows.try_into().unwrap_or(0)).await? {
            *state = PortalExecutionState::Suspended(rows);
        }
        Ok(())
    }
}
