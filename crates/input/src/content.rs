//! A file's rows in one window, and what any number of those add up to.

use std::iter::Sum;
use std::ops::{AddAssign, SubAssign};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Object, SegmentId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct File {
    /// The box that took it in, and that box's segment.
    #[n(0)]
    pub node: NodeId,
    #[n(1)]
    pub segment: SegmentId,
    #[n(2)]
    pub name: String,
    /// The BLAKE3 of the file as it was delivered.
    #[n(3)]
    pub content: Digest,
    #[n(4)]
    pub rows: u64,
    #[n(5)]
    pub objects: Vec<Object>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
pub struct Totals {
    #[n(0)]
    pub files: u64,
    #[n(1)]
    pub rows: u64,
    /// Of the stored chunks, counted once.
    #[n(2)]
    pub bytes: u64,
}

impl Totals {
    pub fn of<'a>(files: impl IntoIterator<Item = &'a File>) -> Self {
        files.into_iter().fold(Self::default(), |sum, file| Self {
            files: sum.files + 1,
            rows: sum.rows.saturating_add(file.rows),
            bytes: file.objects.iter().fold(sum.bytes, |bytes, object| bytes.saturating_add(object.bytes)),
        })
    }
}

/// Some listings. The digest is the sum of theirs, so it depends on neither their order nor where they are stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
pub struct Content {
    #[n(0)]
    pub totals: Totals,
    #[n(1)]
    pub digest: Digest,
}

impl Content {
    /// The sums wrap, so that taking a listing out always undoes putting it in.
    fn combine(&mut self, other: Self, operation: fn(u128, u128) -> u128) {
        let Totals { files, rows, bytes } = &mut self.totals;
        for (own, other) in [(files, other.totals.files), (rows, other.totals.rows), (bytes, other.totals.bytes)] {
            *own = operation((*own).into(), other.into()) as u64;
        }
        let [own, other] = [self.digest, other.digest].map(|it| u128::from_le_bytes(it.0));
        self.digest = Digest(operation(own, other).to_le_bytes());
    }
}

impl AddAssign for Content {
    fn add_assign(&mut self, other: Self) {
        self.combine(other, u128::wrapping_add);
    }
}

impl SubAssign for Content {
    fn sub_assign(&mut self, other: Self) {
        self.combine(other, u128::wrapping_sub);
    }
}

impl Sum for Content {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        let mut sum = Self::default();
        all.for_each(|it| sum += it);
        sum
    }
}
