//! Why the catalog did not do what it was asked.

use xorcast_model::wire::Malformed;

use crate::Refusal;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// A proposal may still take effect.
    #[error("{0}")]
    Unavailable(String),
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl From<xorcast_log::Error> for Error {
    fn from(error: xorcast_log::Error) -> Self {
        match error {
            xorcast_log::Error::Refused(reason) => Refusal::Invalid(reason).into(),
            xorcast_log::Error::Unavailable(reason) => Self::Unavailable(reason),
        }
    }
}

impl From<Malformed> for Error {
    fn from(error: Malformed) -> Self {
        Self::Unavailable(error.to_string())
    }
}
