//! Answers queries over the PostgreSQL protocol. Each is one query of [`xorcast_node::Node`], and the rows
//! that a transaction adds are one load.

mod after_commit;
mod answer;
mod catalog;
mod connection;
mod copy_out;
mod cursors;
mod foreign;
#[doc(hidden)]
pub mod fuzz;
mod handlers;
mod held;
mod inference;
mod parameters;
mod promise;
mod rows;
mod scopes;
mod session;
mod settings;
mod statement;
mod untyped;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use pgwire::api::{ConnectionManager, RandomPidSecretKeyGenerator};
use pgwire::error::{ErrorInfo, PgWireError};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio_rustls::TlsAcceptor;
use xorcast_node::http::{Lobby, Tokens};
use xorcast_node::{ErrorKind, Node, trial};

use self::answer::Answers;
use self::session::Session;

pub const TRIAL_KINDS: [trial::Kind; 3] =
    [trial::answer::<catalog::Qualifying>, trial::answer::<catalog::Survey>, trial::answer::<catalog::Translation>];

/// Those that have not logged in. A full box can still be told to cancel.
const STRANGERS_MAX: usize = 512;
const LOGIN_WAIT_MAX: Duration = Duration::from_secs(10);
const SESSIONS_MAX: usize = 64;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Gives the certificate to show to a new connection.
pub type Tls = Box<dyn Fn() -> TlsAcceptor + Send + Sync>;

pub struct Server {
    node: Node,
    tokens: Tokens,
    answers: Arc<Answers>,
    sessions: Arc<Semaphore>,
    cancellers: Arc<ConnectionManager>,
    cancel_keys: RandomPidSecretKeyGenerator,
}

impl Server {
    pub fn new(node: Node, tokens: Tokens) -> Self {
        let (cancellers, cancel_keys) = Default::default();
        let answers = Answers::new(node.scratch().clone());
        Self { node, tokens, answers, sessions: Arc::new(Semaphore::new(SESSIONS_MAX)), cancellers, cancel_keys }
    }

    /// With `tls`, a client that does not use it is refused before it is asked for its password. This never returns.
    pub async fn serve(self, listener: TcpListener, tls: Option<Tls>) {
        let (server, mut lobby) = (Arc::new(self), Lobby::new(STRANGERS_MAX, LOGIN_WAIT_MAX));
        loop {
            let Ok((stream, peer)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let (server, tls) = (server.clone(), tls.as_ref().map(|acceptor| acceptor()));
            let (session, turned_out) = (Arc::new(Session::new(server.clone(), tls.is_some())), lobby.enter());
            tokio::spawn(async move {
                let stays_a_stranger = async {
                    tokio::select! { biased;
                        () = session.logged_in() => false,
                        () = turned_out => true,
                    }
                };
                let conversation = connection::serve(&server, session.clone(), stream, peer, tls);
                tokio::select! {
                    outcome = server.tokens.gate().pass(conversation) => if let Ok(Err(error)) = outcome {
                        tracing::debug!(%peer, %error, "a PostgreSQL connection broke");
                    },
                    true = stays_a_stranger => {}
                }
            });
        }
    }
}

/// The SQLSTATE codes of PostgreSQL's manual.
mod code {
    pub const WARNING: &str = "01000";
    pub const OUTCOME_UNKNOWN: &str = "08007";
    pub const PROTOCOL_VIOLATION: &str = "08P01";
    pub const NOT_SUPPORTED: &str = "0A000";
    pub const INVALID_VALUE: &str = "22023";
    pub const ACTIVE_TRANSACTION: &str = "25001";
    pub const READ_ONLY: &str = "25006";
    pub const NO_TRANSACTION: &str = "25P01";
    pub const FAILED_TRANSACTION: &str = "25P02";
    pub const NOT_AUTHORIZED: &str = "28000";
    pub const INVALID_PASSWORD: &str = "28P01";
    pub const NO_CURSOR: &str = "34000";
    pub const NO_SAVEPOINT: &str = "3B001";
    pub const NOT_REPEATABLE: &str = "40001";
    pub const BAD_SQL: &str = "42000";
    pub const NO_PRIVILEGE: &str = "42501";
    pub const UNDEFINED_OBJECT: &str = "42704";
    pub const DUPLICATE_CURSOR: &str = "42P03";
    pub const TOO_MANY_CONNECTIONS: &str = "53300";
    pub const PAST_LIMIT: &str = "54000";
    pub const NOT_NOW: &str = "55000";
    pub const CANCELLED: &str = "57014";
    pub const SYSTEM_ERROR: &str = "58000";
}

/// The protocol's library sends no longer message.
const MESSAGE_CHARS_MAX: usize = 4_000;

fn report(severity: &str, code: &str, message: impl ToString) -> ErrorInfo {
    let message = message.to_string().replace('\0', "\\0").chars().take(MESSAGE_CHARS_MAX).collect();
    ErrorInfo::new(severity.into(), code.into(), message)
}

fn error(code: &str, message: impl ToString) -> PgWireError {
    PgWireError::UserError(Box::new(report("ERROR", code, message)))
}

/// It ends the connection.
fn fatal(code: &str, message: impl ToString) -> PgWireError {
    PgWireError::UserError(Box::new(report("FATAL", code, message)))
}

fn refusal(refused: xorcast_node::Error) -> PgWireError {
    match refused.kind {
        ErrorKind::Unauthorized => fatal(code::INVALID_PASSWORD, "the password is not a valid token"),
        ErrorKind::Forbidden => fatal(code::NO_PRIVILEGE, refused),
        ErrorKind::Invalid | ErrorKind::NotFound | ErrorKind::IdTaken => error(code::BAD_SQL, refused),
        ErrorKind::NotNow => error(code::NOT_NOW, refused),
        ErrorKind::Unavailable => error(code::SYSTEM_ERROR, refused),
    }
}
