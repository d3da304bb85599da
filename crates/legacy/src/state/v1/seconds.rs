//! A set of seconds of Unix time.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The ranges ascend, none is empty, and no two touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Seconds(Vec<Range<i64>>);

impl Seconds {
    pub fn iter(&self) -> impl Iterator<Item = &Range<i64>> {
        self.0.iter()
    }

    pub fn within(&self, bounds: Range<i64>) -> impl Iterator<Item = Range<i64>> {
        self.iter().map(move |it| it.start.max(bounds.start)..it.end.min(bounds.end)).filter(|it| !it.is_empty())
    }

    pub fn insert(&mut self, seconds: Range<i64>) {
        if !seconds.is_empty() {
            self.0.insert(self.0.partition_point(|it| it.start <= seconds.start), seconds);
            self.0.dedup_by(|next, range| {
                let touches = next.start <= range.end;
                if touches {
                    range.end = range.end.max(next.end);
                }
                touches
            });
        }
    }

    pub fn remove(&mut self, seconds: &Range<i64>) {
        if !seconds.is_empty() {
            self.0 = self.within(i64::MIN..seconds.start).chain(self.within(seconds.end..i64::MAX)).collect();
        }
    }

    /// Drops the oldest ranges.
    pub fn shrink_to(&mut self, ranges_max: usize) {
        self.0.drain(..self.0.len().saturating_sub(ranges_max));
    }

    /// Makes one of the oldest ranges and what is between them.
    pub fn bridge_to(&mut self, ranges_max: usize) {
        if self.0.len() > ranges_max {
            self.insert(self.0[0].start..self.0[self.0.len() - ranges_max].end);
        }
    }
}

impl FromIterator<Range<i64>> for Seconds {
    fn from_iter<I: IntoIterator<Item = Range<i64>>>(ranges: I) -> Self {
        let mut this = Self::default();
        ranges.into_iter().for_each(|seconds| this.insert(seconds));
        this
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_agrees_with_a_plain_set_and_its_limits_err_one_way_each() {
        let (mut rng, mut set, mut plain) = (StdRng::seed_from_u64(0), Seconds::default(), BTreeSet::new());
        let members = |set: &Seconds| BTreeSet::from_iter(set.iter().cloned().flatten());
        for _ in 0..5_000 {
            let start = rng.random_range(0..60);
            let seconds = start..start + rng.random_range(-1..6);
            if rng.random() {
                set.insert(seconds.clone());
                plain.extend(seconds);
            } else {
                set.remove(&seconds);
                plain.retain(|it| !seconds.contains(it));
            }
            assert!(members(&set) == plain && set.0.is_sorted_by(|a, b| a.end < b.start));
            let (mut less, mut more) = (set.clone(), set.clone());
            less.shrink_to(3);
            more.bridge_to(3);
            assert!(members(&less).is_subset(&plain) && members(&more).is_superset(&plain));
            assert_eq!([less.0.len(), more.0.len()], [set.0.len().min(3); 2]);
        }
    }
}
