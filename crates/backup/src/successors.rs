//! Which box of the new grid stands for each of the old.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_model::{Grid, NodeId};

use crate::{Error, Result};

/// Far above the numbers that a grid gives its boxes.
const SPARE_NUMBERS_STEP: u16 = 10_000;

/// The new numbers of the old boxes, and of `known` ones that had left the old grid. No two are the same, or one
/// collector's receipts would pass for another's. A box without a successor has left the new grid.
pub fn successors(
    old: &Grid,
    known: BTreeSet<NodeId>,
    new: &Grid,
    renames: &[(String, String)],
) -> Result<BTreeMap<NodeId, NodeId>> {
    let all = &known | &old.nodes().collect();
    let (mut numbers, mut taken) = (BTreeMap::new(), BTreeSet::new());
    for (from, to) in renames {
        let refuse = |why: String| Error::Invalid(format!("--rename {from}={to}: {why}"));
        let own = all.iter().find(|&&it| old.name(it) == *from);
        let own = own.ok_or_else(|| refuse(format!("the backup has no box {from:?}")))?;
        let heir = new.find(to).ok_or_else(|| refuse(format!("this grid has no box {to:?}")))?;
        if numbers.insert(*own, heir).is_some() || !taken.insert(heir) {
            return Err(refuse("a box can be in only one such pair".into()));
        }
    }
    for (&own, member) in &old.members {
        if let Some(heir) = new.find(&member.name).filter(|&it| !numbers.contains_key(&own) && taken.insert(it)) {
            numbers.insert(own, heir);
        }
    }
    taken.extend(new.nodes().chain(all.iter().copied()));
    for own in Vec::from_iter(all.into_iter().filter(|it| !numbers.contains_key(it))) {
        // Any lower number may yet be given to a box that is added.
        let keeps_number = own.0 >= SPARE_NUMBERS_STEP && !new.members.contains_key(&own);
        let mut spares = (own.0 % SPARE_NUMBERS_STEP + SPARE_NUMBERS_STEP..u16::MAX).map(NodeId);
        let number = if keeps_number { Some(own) } else { spares.find(|&it| taken.insert(it)) };
        numbers.insert(own, number.ok_or_else(|| Error::Invalid("the backup has too many boxes".into()))?);
    }
    Ok(numbers)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn numbers(new: &Grid, renames: &[(&str, &str)]) -> Result<Vec<u16>> {
        let renames = Vec::from_iter(renames.iter().map(|&(from, to)| (from.to_owned(), to.to_owned())));
        Ok(successors(&Grid::uniform(1, 4), [NodeId(7)].into(), new, &renames)?.values().map(|it| it.0).collect())
    }

    #[test]
    fn a_box_goes_to_its_namesake_or_as_it_is_told_and_never_joins_another() {
        let mut new = Grid::uniform(1, 3);
        assert_eq!(numbers(&new, &[]).unwrap(), [0, 1, 2, 10_003, 10_007]);
        assert_eq!(numbers(&new, &[("n003", "n001")]).unwrap(), [0, 10_001, 2, 1, 10_007]);
        assert_eq!(numbers(&new, &[("n000", "n001"), ("n001", "n000")]).unwrap(), [1, 0, 2, 10_003, 10_007]);
        for pair in [("n003", "n002"), ("n002", "n001"), ("n009", "n002"), ("n002", "n003")] {
            assert!(numbers(&new, &[("n003", "n001"), pair]).is_err(), "{pair:?}");
        }
        new.members.get_mut(&NodeId(0)).unwrap().name = "n003".into();
        assert_eq!(numbers(&new, &[]).unwrap(), [10_000, 1, 2, 0, 10_007]);
        // Number 7 had left the old grid, and is another box in the new.
        assert_eq!(numbers(&Grid::uniform(1, 8), &[]).unwrap(), [0, 1, 2, 3, 10_007]);
    }
}
