//! Why a file or a receipt was not taken in.

use std::fmt::Display;

use xorcast_catalog::Refusal;
use xorcast_model::engine::EngineError;
use xorcast_vault::VaultError;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    /// The file or the receipt is at fault.
    #[error("{0}")]
    Invalid(String),
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// Trying again may help.
    #[error("{0}")]
    Unavailable(String),
}

pub type Result<T> = std::result::Result<T, Error>;

impl Error {
    pub fn invalid(message: impl Display) -> Self {
        Self::Invalid(message.to_string())
    }

    pub fn unavailable(message: impl Display) -> Self {
        Self::Unavailable(message.to_string())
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
