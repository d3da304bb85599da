//! What shows that a box's disk lacks rows that it has answered for.
//!
//! Each sync of a stream's rows gets a mark, and others are told of it. A disk that is wiped, damaged or put back from an
//! older copy cannot show the marks that came later. A count alone would not do, as it catches up again with new writes.

use minicbor::{Decode, Encode};

/// A mark of an earlier run is then taken for lost, which only asks for an operator.
const RUNS_MAX: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Mark {
    /// Drawn each time that the box starts.
    #[n(0)]
    pub run: u64,
    /// It rises with each mark, and goes on from what the disk has.
    #[n(1)]
    pub serial: u64,
}

/// The last mark of each run that a disk has the rows of, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Marks(#[n(0)] Vec<Mark>);

impl Marks {
    pub fn last(&self) -> Option<Mark> {
        self.0.last().copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = Mark> {
        self.0.iter().copied()
    }

    pub fn with(mut self, mark: Mark) -> Self {
        let earlier = self.0.extract_if(.., |it| it.run == mark.run).map(|it| it.serial).max();
        self.0.drain(..self.0.len().saturating_sub(RUNS_MAX - 1));
        self.0.push(Mark { serial: earlier.unwrap_or(0).max(mark.serial), ..mark });
        self
    }

    /// Both are from one disk.
    pub fn catch_up(&mut self, other: &Self) {
        if self.last().map(|it| it.serial) < other.last().map(|it| it.serial) {
            self.clone_from(other);
        }
    }

    /// Whether it is from before the runs that are kept, as one is that a witness heard long ago.
    pub fn have_outlived(&self, known: Mark) -> bool {
        self.0.len() == RUNS_MAX && known.serial < self.0[0].serial
    }

    /// A box's messages may overtake each other, so those of the `speaking_run` show nothing against it.
    pub fn lack(&self, known: Mark, speaking_run: u64) -> bool {
        known.run != speaking_run && !self.iter().any(|it| it.run == known.run && it.serial >= known.serial)
    }
}
