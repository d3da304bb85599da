//! Why a box refused a request. The kind tells a client whether to mend the request, wait, or ask another box.

use std::fmt::Display;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xorcast_catalog::Refusal;
use xorcast_model::engine::EngineError;
use xorcast_vault::VaultError;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// The request, its SQL or its file is at fault.
    Invalid,
    NotFound,
    /// The job ID belongs to a different job.
    IdTaken,
    /// The cluster's state forbids it for now. Every box would say the same.
    NotNow,
    /// This box cannot answer. Another may, and the request may still take effect.
    Unavailable,
    Unauthorized,
    Forbidden,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, JsonSchema)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
}

pub type Result<T> = std::result::Result<T, Error>;

impl Error {
    pub fn new(kind: ErrorKind, message: impl Display) -> Self {
        Self { kind, message: message.to_string() }
    }

    pub fn invalid(message: impl Display) -> Self {
        Self::new(ErrorKind::Invalid, message)
    }

    pub fn unavailable(message: impl Display) -> Self {
        Self::new(ErrorKind::Unavailable, message)
    }
}

impl From<EngineError> for Error {
    fn from(error: EngineError) -> Self {
        match error {
            EngineError::Invalid(message) | EngineError::Query(message) => Self::invalid(message),
            EngineError::Local(message) | EngineError::Memory(message) => Self::unavailable(message),
        }
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::unavailable(error)
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        let kind = match refusal {
            Refusal::NoTable(_) | Refusal::NoJob(_) => ErrorKind::NotFound,
            Refusal::JobIdTaken(_) => ErrorKind::IdTaken,
            Refusal::EmptyWindow(_)
            | Refusal::WindowExpired(_)
            | Refusal::Incomplete(_)
            | Refusal::NotLoaded(_)
            | Refusal::InputExpired(_)
            | Refusal::TableInUse { .. }
            | Refusal::TableScheduled { .. }
            | Refusal::ObjectMoved
            | Refusal::SettingChanged { .. } => ErrorKind::NotNow,
            Refusal::Swept | Refusal::Overtaken | Refusal::RollNotCalled(_) => ErrorKind::Unavailable,
            _ => ErrorKind::Invalid,
        };
        Self::new(kind, refusal)
    }
}

impl From<xorcast_catalog::Error> for Error {
    fn from(error: xorcast_catalog::Error) -> Self {
        match error {
            xorcast_catalog::Error::Refused(refusal) => refusal.into(),
            xorcast_catalog::Error::Unavailable(reason) => Self::unavailable(reason),
        }
    }
}

impl From<VaultError> for Error {
    fn from(error: VaultError) -> Self {
        match error {
            VaultError::TooLarge { .. } => Self::invalid(error),
            _ => Self::unavailable(error),
        }
    }
}

impl From<xorcast_ingest::Error> for Error {
    fn from(error: xorcast_ingest::Error) -> Self {
        match error {
            xorcast_ingest::Error::Invalid(message) => Self::invalid(message),
            xorcast_ingest::Error::Refused(refusal) => refusal.into(),
            xorcast_ingest::Error::Unavailable(message) => Self::unavailable(message),
        }
    }
}
