//! What keeps a window from being whole, as users are told it.

use std::fmt;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Window};

use crate::{Source, Unvouched, WithdrawnLoad};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Wholeness {
    /// Some of its input has expired, or went in a forced recovery, and it has not been filled again.
    #[n(0)]
    pub is_expired: bool,
    /// A schedule reads it, and nobody vouches for it.
    #[n(1)]
    pub is_sourceless: bool,
    #[n(2)]
    pub shortfalls: Vec<(Source, Shortfall)>,
    #[n(3)]
    pub refused_files: Vec<RefusedFile>,
}

impl Wholeness {
    pub fn is_whole(&self) -> bool {
        *self == Self::default()
    }
}

/// What a window lacks of one source.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Shortfall {
    /// The source's box, or the last that it came through.
    #[n(0)]
    pub via: Option<NodeId>,
    #[n(1)]
    pub lacks_receipt: bool,
    /// It is a folder that may be a collector's or an archive.
    #[n(2)]
    pub is_undecided: bool,
    /// Files that a receipt names, and that are not acknowledged.
    #[n(3)]
    pub awaited_files: u32,
    /// The first few of those.
    #[n(4)]
    pub awaited_names: Vec<String>,
    /// Listed files that no receipt names.
    #[n(5)]
    pub unnamed_files: u32,
    #[n(6)]
    pub doubts: Vec<Doubt>,
    /// Why no box has written the receipt, if the source is a stream. Otherwise why its receipt does not count.
    #[n(7)]
    pub unvouched: Option<Unvouched>,
    /// The first of its debts.
    #[n(8)]
    pub withdrawn_load: Option<Box<WithdrawnLoad>>,
}

/// A file whose rows count only in provisional results, until it is withdrawn or kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Doubt {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub sha256: Digest,
    #[n(2)]
    pub cause: Cause,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum Cause {
    #[n(0)]
    Flawed(#[n(0)] String),
    #[n(1)]
    EqualTo(#[n(0)] Source),
    /// It completes "a file, which".
    #[n(2)]
    Other(#[n(0)] String),
    /// It is equal to a file that came later.
    #[n(3)]
    CopiedBy(#[n(0)] Source),
    /// It is no file, but what was [refused](crate::skipped) of a stream.
    #[n(4)]
    Skipped {
        #[n(0)]
        rows: u64,
        #[n(1)]
        all_rows: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
pub struct RefusedFile {
    #[n(0)]
    pub window: Window,
    #[n(1)]
    pub node: NodeId,
    #[n(2)]
    pub name: String,
    #[n(3)]
    pub reason: String,
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !matches!(self.cause, Cause::Skipped { .. }) {
            write!(f, "{:?} ({:.16}), which ", self.name, self.sha256.to_string())?;
        }
        match &self.cause {
            Cause::Skipped { rows, all_rows } => {
                write!(f, "{all_rows} rows, of which {rows} were refused, and that is over bad_rows_percent")
            }
            Cause::Flawed(_) => f.write_str("is flawed"),
            Cause::EqualTo(source) => write!(f, "may be a copy, as {source} has the same content"),
            Cause::CopiedBy(source) => {
                write!(f, "came first and should stay, but waits as {source} has the same content")
            }
            Cause::Other(why) => f.write_str(why),
        }
    }
}

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut said = Vec::new();
        if self.is_undecided {
            said.push(
                "has sent no receipt, so its files are left alone: run `table start-feeding` if a collector writes there, \
                 or `table stop-feeding` if it is an archive"
                    .to_owned(),
            );
        } else if self.lacks_receipt && self.unvouched != Some(Unvouched::SpoolWasLost) {
            said.push(self.unvouched.map_or("has sent no receipt".to_owned(), |why| why.to_string()));
        } else {
            let names = self.awaited_names.iter().map(|name| format!("{name:?}")).join(", ");
            match (self.awaited_files as usize).saturating_sub(self.awaited_names.len()) {
                _ if self.awaited_files == 0 => {}
                0 => said.push(format!("has not delivered {names}")),
                more => said.push(format!("has not delivered {names} and {more} more")),
            }
            match self.unnamed_files {
                0 => {}
                1 => said.push("has delivered a file that no receipt names".to_owned()),
                files => said.push(format!("has delivered {files} files that no receipt names")),
            }
            said.extend(self.unvouched.map(|why| why.to_string()));
        }
        let (skipped, files): (Vec<_>, Vec<_>) =
            self.doubts.iter().partition(|it| matches!(it.cause, Cause::Skipped { .. }));
        said.extend(skipped.iter().map(|rows| {
            format!("has delivered {rows}: send them again, mended, if you can, and run `table dismiss --keep-rows`")
        }));
        if !files.is_empty() {
            let files = files.iter().join(", and ");
            said.push(format!("has delivered {files}: run `table withdraw`, or `table dismiss --keep-rows`"));
        }
        said.extend(self.withdrawn_load.as_ref().map(|it| it.to_string()));
        f.write_str(&said.join(", and "))
    }
}
