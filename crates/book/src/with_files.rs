//! The state, for reads that look at files.

use std::ops::Deref;

use xorcast_input::{Files, Manifest};

use crate::State;

/// See [`Files`].
pub struct WithFiles<'a> {
    pub(crate) state: &'a State,
    pub(crate) files: Files<'a>,
}

impl Deref for WithFiles<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        self.state
    }
}

impl<'a> WithFiles<'a> {
    pub fn input(&self) -> &Files<'a> {
        &self.files
    }
}

impl State {
    /// The answer is right only if it comes with no manifests. Else unseal those in a copy, and read that.
    #[must_use]
    pub fn with_files<T>(&self, read: impl FnOnce(&WithFiles<'_>) -> T) -> (T, Vec<Manifest>) {
        self.input.with_files(|files| read(&WithFiles { state: self, files }))
    }

    /// `None` if there is any manifest.
    pub fn unsealed(&self) -> Option<WithFiles<'_>> {
        Some(WithFiles { state: self, files: self.input.unsealed()? })
    }
}
