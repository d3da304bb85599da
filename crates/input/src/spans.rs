//! Stretches of time, in Unix milliseconds.

use minicbor::{Decode, Encode};

/// The first and the last moment of each, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Spans(#[n(0)] Vec<(i64, i64)>);

impl Spans {
    /// Forgetting a stretch can only keep a window provisional, so the oldest go.
    pub const COUNT_MAX: usize = 64;

    /// Joins it to those that are no further than `gap_ms` away. Gives the stretch that had to be forgotten, if any.
    pub fn add(&mut self, (first, last): (i64, i64), gap_ms: i64) -> Option<(i64, i64)> {
        let start = self.0.partition_point(|it| it.1.saturating_add(gap_ms) < first);
        let end = self.0.partition_point(|it| it.0 <= last.saturating_add(gap_ms)).max(start);
        let joined = self.0[start..end].iter().fold((first, last), |all, it| (all.0.min(it.0), all.1.max(it.1)));
        self.0.splice(start..end, [joined]);
        (self.0.len() > Self::COUNT_MAX).then(|| self.0.remove(0))
    }

    pub fn join(&mut self, other: &Self, gap_ms: i64) {
        other.iter().for_each(|span| _ = self.add(span, gap_ms));
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (i64, i64)> + use<'_> {
        self.0.iter().copied()
    }

    pub fn containing(&self, unix_ms: i64) -> Option<(i64, i64)> {
        self.iter().find(|&(first, last)| (first..=last).contains(&unix_ms))
    }
}
