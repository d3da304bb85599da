//! Names input by what is in it, so that the names of parts add up to the name of the whole.

use std::cmp::Ordering;
use std::iter::Sum;
use std::ops::Add;

use itertools::{EitherOrBoth, Itertools};
use serde::{Deserialize, Serialize};
use xorcast_model::Digest;
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// Stands for some objects, each as often as it is listed. It stays the same when repair moves one. The default has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Contents([u8; 16]);

impl Contents {
    pub fn of(input: u16, object: Digest) -> Self {
        Self(xxh3_128_with_seed(&object.0, input.into()).to_le_bytes())
    }
}

impl Add for Contents {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(u128::from_le_bytes(self.0).wrapping_add(u128::from_le_bytes(other.0)).to_le_bytes())
    }
}

impl Sum for Contents {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), Add::add)
    }
}

/// What only the first list has, and what only the second has. Both are sorted, and each name counts as often as it is listed.
pub fn difference(first: &[Contents], second: &[Contents]) -> (Vec<Contents>, Vec<Contents>) {
    let (mut only_first, mut only_second) = (Vec::new(), Vec::new());
    for pair in first.iter().sorted().merge_join_by(second.iter().sorted(), |a, b| -> Ordering { a.cmp(b) }) {
        match pair {
            EitherOrBoth::Left(&name) => only_first.push(name),
            EitherOrBoth::Right(&name) => only_second.push(name),
            EitherOrBoth::Both(..) => {}
        }
    }
    (only_first, only_second)
}

/// Takes one item for each of these names out of `items`. If any is missing, it takes none.
pub fn take_all<T>(items: &mut Vec<T>, names: &[Contents], name_of: impl Fn(&T) -> Contents) -> Option<Vec<T>> {
    let (missing, _) = difference(names, &Vec::from_iter(items.iter().map(&name_of)));
    let mut wanted = missing.is_empty().then(|| names.iter().copied().counts_by(|name| name.0))?;
    let is_wanted = |item: &mut T| wanted.get_mut(&name_of(item).0).filter(|it| **it > 0).map(|it| *it -= 1).is_some();
    Some(items.extract_if(.., is_wanted).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_object_counts_as_often_as_it_is_listed() {
        let [a, b, c] = [b"a", b"b", b"c"].map(|it| Contents::of(0, Digest::of(it)));
        assert!(a + b == b + a && a + a != a && a != Contents::of(1, Digest::of(b"a")));
        assert_eq!(difference(&[a, b, a], &[c, b, a]), (vec![a], vec![c]));
        let mut items = vec![a, b, a];
        assert_eq!(take_all(&mut items, &[b, b], |&it| it), None);
        assert_eq!((take_all(&mut items, &[b, a], |&it| it), items), (Some(vec![a, b]), vec![a]));
    }
}
