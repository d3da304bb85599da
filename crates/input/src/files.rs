//! The only way to read files, some of which may be sealed.

use std::ops::Deref;

use crate::{Input, Manifest, needed_by};

/// The input, for a reader who will hear which manifests it has missed.
#[derive(Clone, Copy)]
pub struct Files<'a>(&'a Input);

impl Deref for Files<'_> {
    type Target = Input;

    fn deref(&self) -> &Input {
        self.0
    }
}

impl Input {
    /// The answer is right only if it comes with no manifests. Else unseal those in a copy, and read that.
    #[must_use]
    pub fn with_files<T>(&self, read: impl FnOnce(Files<'_>) -> T) -> (T, Vec<Manifest>) {
        needed_by(|| read(Files(self)))
    }

    /// `None` if there is any manifest.
    pub fn unsealed(&self) -> Option<Files<'_>> {
        self.manifests().next().is_none().then_some(Files(self))
    }
}
