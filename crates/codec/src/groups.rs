//! Sorts rows into groups that agree on more and more columns.

use std::collections::hash_map::Entry;
use std::hint::select_unpredictable;

use rustc_hash::FxHashMap;

use crate::lane::{Kind, Lane, Numbers};
use crate::packed::Packed;

/// Groups are numbered as they are found, so the result does not depend on the hash function.
pub struct Groups {
    pub of_row: Vec<u32>,
    /// The first row of each group.
    pub firsts: Vec<u32>,
    /// The group that each was split from.
    parents: Vec<u32>,
}

impl Groups {
    /// `rows` must not be 0.
    pub fn whole(rows: usize) -> Self {
        // A fresh page that is read before it is written faults twice, so the zeros must really be written.
        let mut of_row = std::hint::black_box(Vec::with_capacity(rows));
        of_row.resize(rows, 0);
        Self { of_row, firsts: vec![0], parents: vec![0] }
    }

    pub fn len(&self) -> usize {
        self.firsts.len()
    }

    pub fn split_by(&mut self, kind: Kind, lane: &Lane<Packed>) {
        if !matches!(kind, Kind::Bytes | Kind::Wide) && lane.nulls.is_empty() {
            self.split_by_integers(&lane.values);
        } else {
            self.split(|row| lane.fingerprint(kind, row), |a, b| lane.same(kind, a, b));
        }
    }

    /// Undoes the last split, before which there were `len` groups.
    pub fn rejoin(&mut self, len: usize) {
        self.of_row
            .iter_mut()
            .filter(|group| **group as usize >= len)
            .for_each(|group| *group = self.parents[*group as usize]);
        self.firsts.truncate(len);
        self.parents.truncate(len);
    }

    /// As `split`, without going back to any earlier row, which would miss the cache.
    fn split_by_integers(&mut self, values: &Packed) {
        let of_firsts = Vec::from_iter(self.firsts.iter().map(|&row| values.at(row as usize)));
        let (mut moved, before) = (Moved::default(), self.len() as u32);
        values.for_each_block(|start, values| {
            moved.reserve(values.len());
            let groups = self.of_row[start..][..values.len()].chunks_mut(64);
            for (start, (groups, values)) in (start..).step_by(64).zip(groups.zip(values.chunks(64))) {
                // Whether a row moves may be a toss-up, so rows are marked without a branch.
                let mut moving = 0;
                for (row, (&group, &value)) in groups.iter().zip(values).enumerate() {
                    moving |= u64::from(value != of_firsts[group as usize]) << row;
                }
                let mut unfound = 0;
                for row in marked(moving) {
                    let (number, is_found) = moved.guess((groups[row], values[row]));
                    groups[row] = select_unpredictable(is_found, before + number, groups[row]);
                    unfound |= u64::from(!is_found) << row;
                }
                for row in marked(unfound) {
                    let (number, is_new) = moved.number((groups[row], values[row]));
                    if is_new {
                        self.firsts.push((start + row) as u32);
                        self.parents.push(groups[row]);
                    }
                    groups[row] = before + number;
                }
            }
        });
    }

    /// Rows that are not the same as their group's first row move to new groups.
    fn split(&mut self, fingerprint: impl Fn(usize) -> u64, same: impl Fn(usize, usize) -> bool) {
        let mut moved: FxHashMap<(u32, u64), u32> = FxHashMap::default();
        for (row, group) in self.of_row.iter_mut().enumerate() {
            if same(self.firsts[*group as usize] as usize, row) {
                continue;
            }
            let mut probe = fingerprint(row);
            *group = loop {
                match moved.entry((*group, probe)) {
                    Entry::Occupied(found) if same(self.firsts[*found.get() as usize] as usize, row) => {
                        break *found.get();
                    }
                    Entry::Occupied(_) => probe = probe.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(1),
                    Entry::Vacant(vacant) => {
                        self.firsts.push(row as u32);
                        self.parents.push(*group);
                        break *vacant.insert(self.firsts.len() as u32 - 1);
                    }
                }
            };
        }
    }

    /// Lays the groups out in `order`, each with its rows in order. Gives each row's place, and where each group ends.
    pub fn into_places(self, order: &[usize]) -> (Vec<u32>, Vec<u32>) {
        let mut next = vec![0_u32; self.len()];
        self.of_row.iter().for_each(|&group| next[group as usize] += 1);
        order.iter().fold(0, |start, &group| start + std::mem::replace(&mut next[group], start));
        let mut places = self.of_row;
        for place in &mut places {
            let next = &mut next[*place as usize];
            (*place, *next) = (*next, *next + 1);
        }
        (places, next)
    }
}

/// The places of the bits that are set.
fn marked(mut marks: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let place = (marks != 0).then(|| marks.trailing_zeros() as usize);
        marks &= marks.wrapping_sub(1);
        place
    })
}

/// Numbers the pairs of a group and a value as they are found. Unlike a general map, it can be tried without a branch, so
/// that the cache misses of many rows overlap.
#[derive(Default)]
struct Moved {
    pairs: Vec<(u32, i64)>,
    /// A pair's number, or [`Self::EMPTY`].
    slots: Vec<u32>,
}

impl Moved {
    const SLOTS_PER_PAIR_MIN: usize = 4;
    const EMPTY: u32 = u32::MAX;

    fn reserve(&mut self, more: usize) {
        let wanted = (self.pairs.len() + more) * Self::SLOTS_PER_PAIR_MIN;
        if self.slots.len() < wanted {
            self.slots = vec![Self::EMPTY; wanted.next_power_of_two()];
            for (&pair, number) in self.pairs.iter().zip(0..) {
                let slot = self.slot_of(pair);
                self.slots[slot] = number;
            }
        }
    }

    #[inline(always)]
    fn first_slot(&self, (group, value): (u32, i64)) -> usize {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        let product = u128::from(value as u64 ^ 0x243f_6a88_85a3_08d3) * u128::from(u64::from(group) << 16 ^ ODD);
        (((product >> 64) as u64 ^ product as u64).wrapping_mul(ODD) >> 32) as usize & (self.slots.len() - 1)
    }

    /// The one that has this pair, or else the empty one where it belongs.
    fn slot_of(&self, pair: (u32, i64)) -> usize {
        let mut slot = self.first_slot(pair);
        while self.pairs.get(self.slots[slot] as usize).is_some_and(|&known| known != pair) {
            slot = (slot + 1) & (self.slots.len() - 1);
        }
        slot
    }

    /// A number, and whether it is this pair's. For most known pairs it is.
    #[inline(always)]
    fn guess(&self, pair: (u32, i64)) -> (u32, bool) {
        let number = self.slots[self.first_slot(pair)];
        self.pairs.get(number as usize).map_or((0, false), |known| (number, (known.0 == pair.0) & (known.1 == pair.1)))
    }

    /// With whether the pair is new. Room must have been reserved.
    fn number(&mut self, pair: (u32, i64)) -> (u32, bool) {
        let slot = self.slot_of(pair);
        let is_new = self.slots[slot] == Self::EMPTY;
        if is_new {
            self.slots[slot] = self.pairs.len() as u32;
            self.pairs.push(pair);
        }
        (self.slots[slot], is_new)
    }
}
