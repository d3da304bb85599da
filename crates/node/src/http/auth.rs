//! Bearer tokens. A box knows only their digests, so its disk gives none away.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::Response;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::{Api, Gate};
use crate::{Error, ErrorKind, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// May add rows and receipts to tables with windows, and read nothing.
    Write,
    Read,
    /// May also run queries, and cancel its own.
    Analyst,
    Admin,
}

impl Role {
    pub fn covers(self, needed: Self) -> bool {
        if needed == Self::Write { matches!(self, Self::Write | Self::Admin) } else { self >= needed }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Write => "write",
            Self::Read => "read",
            Self::Analyst => "analyst",
            Self::Admin => "admin",
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenDigest {
    /// Stands for the token's holder in the audit trail.
    pub name: String,
    pub role: Role,
    #[serde(with = "hex")]
    pub sha256: Vec<u8>,
    /// The only table and source that a writer may write to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub table: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
}

impl TokenDigest {
    pub fn new(name: &str, role: Role, token: &str) -> Self {
        Self { name: name.to_owned(), role, sha256: sha256(token), table: None, source: None }
    }

    /// The table and the source that a write goes to. No way in can ask for its table alone.
    pub fn write_to<'a>(&'a self, table: &'a str, source: Option<String>) -> Result<(&'a str, Option<String>)> {
        Ok((self.table_for(table)?, self.source_for(source)?))
    }

    /// The table of a word that holds for all its sources.
    pub fn speak_for<'a>(&'a self, table: &'a str) -> Result<&'a str> {
        match self.write_to(table, None)? {
            (table, None) => Ok(table),
            (_, Some(own)) => Err(only_for("source", &own)),
        }
    }

    /// As in SQL, it may be given in any letter case.
    fn table_for<'a>(&'a self, name: &'a str) -> Result<&'a str> {
        match self.table.as_deref() {
            Some(own) if own != name && own != name.to_lowercase() => Err(only_for("table", own)),
            own => Ok(own.unwrap_or(name)),
        }
    }

    /// For rows that each name their table.
    pub(super) fn source_for(&self, name: Option<String>) -> Result<Option<String>> {
        match &self.source {
            Some(own) if name.as_ref().is_some_and(|it| it != own) => Err(only_for("source", own)),
            own => Ok(own.clone().or(name)),
        }
    }
}

fn only_for(what: &str, own: &str) -> Error {
    Error::new(ErrorKind::Forbidden, format!("this token is only for {what} {own:?}"))
}

/// The tokens that a box accepts. They can be replaced while it serves.
#[derive(Clone)]
pub struct Tokens(watch::Sender<Vec<TokenDigest>>, Gate);

impl Tokens {
    pub fn new(tokens: &[TokenDigest]) -> Self {
        Self(watch::Sender::new(tokens.into()), Gate::default())
    }

    pub fn gate(&self) -> &Gate {
        &self.1
    }

    pub fn replace(&self, tokens: &[TokenDigest]) {
        self.0.send_replace(tokens.into());
    }

    /// The holder of `token`, if it has at least this role.
    pub fn admit(&self, token: &str, role: Role) -> Result<TokenDigest> {
        self.gate().check_is_in_touch()?;
        // The time that digests take to compare says nothing about a token.
        let digest = sha256(token.trim());
        let known = self.0.borrow().iter().find(|known| known.sha256 == digest).cloned();
        match known.ok_or_else(|| Error::new(ErrorKind::Unauthorized, "this needs a valid token"))? {
            known if !known.role.covers(role) => {
                let article = if role.name().starts_with('a') { "an" } else { "a" };
                Err(Error::new(ErrorKind::Forbidden, format!("this needs {article} {} token", role.name())))
            }
            known => Ok(known),
        }
    }

    /// Resolves once `token` is no longer admitted.
    pub async fn withdrawn(self, token: String, role: Role) -> Error {
        let mut changes = self.0.subscribe();
        loop {
            if let Err(error) = self.admit(&token, role) {
                return error;
            }
            _ = changes.changed().await;
        }
    }
}

/// A server may put this in a request's extensions, to learn whether it came with a valid token.
#[derive(Clone, Default)]
pub struct Admission(Arc<AtomicBool>);

impl Admission {
    pub fn grant(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub fn is_granted(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// The name of the token that a request came with.
#[derive(Clone)]
pub(super) struct Caller(pub String);

/// A request lives only as long as its token, from its headers to the end of its answer.
pub(super) async fn require(
    State((api, role)): State<(Api, Role)>,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    // InfluxDB's clients say `Token`.
    let is_known = |kind: &str| ["bearer", "token"].iter().any(|it| it.eq_ignore_ascii_case(kind));
    let bearer = header.and_then(|value| value.split_once(' ')).filter(|(kind, _)| is_known(kind));
    let unauthorized =
        || Error::new(ErrorKind::Unauthorized, "this needs a valid token, as `Authorization: Bearer TOKEN`");
    let token = bearer.ok_or_else(unauthorized)?.1.to_owned();
    let holder = api.tokens.admit(&token, role)?;
    request.extensions().get().inspect(|it: &&Admission| it.grant());
    request.extensions_mut().insert(Caller(holder.name.clone()));
    request.extensions_mut().insert(holder.clone());
    request.extensions_mut().insert(holder.role);
    let (request, _charge) = api.bodies.charge(request, holder.role);
    let mut withdrawn = Box::pin(api.tokens.withdrawn(token, role));
    let response = tokio::select! { biased;
        error = &mut withdrawn => return Err(error),
        response = next.run(request) => response,
    };
    if response.body().size_hint().exact().is_some() {
        return api.bodies.charge_answer(response, holder.role).await;
    }
    // A download then ends short of its `Content-Length`.
    Ok(response.map(|body| Body::from_stream(body.into_data_stream().take_until(withdrawn))))
}

fn sha256(token: &str) -> Vec<u8> {
    ring::digest::digest(&ring::digest::SHA256, token.as_bytes()).as_ref().to_vec()
}

#[test]
fn a_token_that_is_bound_to_a_source_speaks_for_no_other() {
    let of_table = TokenDigest { table: Some("r".into()), ..TokenDigest::new("north", Role::Write, "") };
    let of_source = TokenDigest { source: Some("@north".into()), ..of_table.clone() };
    assert_eq!((of_table.speak_for("R").unwrap(), of_table.speak_for("other").is_err()), ("r", true));
    assert_eq!(of_source.speak_for("r").unwrap_err().kind, ErrorKind::Forbidden);
    assert_eq!(of_source.write_to("r", None).unwrap(), ("r", Some("@north".into())));
    assert!(of_source.write_to("r", Some("@load".into())).is_err());
}
