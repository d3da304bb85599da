//! Bearer tokens. A box knows only their digests, so its disk gives none away.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use super::Api;
use crate::{Error, ErrorKind, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Read,
    /// May also run queries, and cancel its own.
    Analyst,
    Admin,
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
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
}

impl TokenDigest {
    pub fn new(name: &str, role: Role, token: &str) -> Self {
        Self { name: name.to_owned(), role, sha256: sha256(token) }
    }
}

/// The tokens that a box accepts. They can be replaced while it serves.
#[derive(Clone)]
pub struct Tokens(Arc<RwLock<Vec<TokenDigest>>>);

impl Tokens {
    pub fn new(tokens: &[TokenDigest]) -> Self {
        Self(Arc::new(RwLock::new(tokens.into())))
    }

    pub fn replace(&self, tokens: &[TokenDigest]) {
        *self.0.write() = tokens.into();
    }

    /// The holder of `token`, if it has at least this role.
    pub fn admit(&self, token: &str, role: Role) -> Result<TokenDigest> {
        // The time that digests take to compare says nothing about a token.
        let digest = sha256(token.trim());
        let known = self.0.read().iter().find(|known| known.sha256 == digest).cloned();
        match known.ok_or_else(|| Error::new(ErrorKind::Unauthorized, "this needs a valid token"))? {
            known if known.role < role => {
                Err(Error::new(ErrorKind::Forbidden, format!("this needs an {} token", role.name())))
            }
            known => Ok(known),
        }
    }
}

/// The name of the token that a request came with.
#[derive(Clone)]
pub(super) struct Caller(pub String);

pub(super) async fn require(
    State((api, role)): State<(Api, Role)>,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let bearer = header.and_then(|value| value.split_once(' ')).filter(|(kind, _)| kind.eq_ignore_ascii_case("bearer"));
    let unauthorized =
        || Error::new(ErrorKind::Unauthorized, "this needs a valid token, as `Authorization: Bearer TOKEN`");
    let token = api.tokens.admit(bearer.ok_or_else(unauthorized)?.1, role)?;
    request.extensions_mut().insert(Caller(token.name));
    request.extensions_mut().insert(token.role);
    Ok(next.run(request).await)
}

fn sha256(token: &str) -> Vec<u8> {
    ring::digest::digest(&ring::digest::SHA256, token.as_bytes()).as_ref().to_vec()
}
