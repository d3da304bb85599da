//! Sorts rows into groups that agree on more and more columns.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;

use crate::lane::{Kind, Lane, Numbers};
use crate::packed::{BLOCK_ROWS, Packed};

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
        Self { of_row: vec![0; rows], firsts: vec![0], parents: vec![0] }
    }

    pub fn len(&self) -> usize {
        self.firsts.len()
    }

    pub fn split_by(&mut self, kind: Kind, lane: &Lane<Packed>) {
        if kind == Kind::Integer && lane.nulls.is_empty() {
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
        let (mut moved, mut movers) = (Moved::default(), [0_u16; BLOCK_ROWS]);
        values.for_each_block(|start, values| {
            // Whether a row moves may be a toss-up, so those that do are listed without a branch.
            let (groups, mut count) = (&mut self.of_row[start..][..values.len()], 0);
            for ((row, &group), &value) in (0..).zip(&*groups).zip(&*values) {
                movers[count % BLOCK_ROWS] = row;
                count += usize::from(value != of_firsts[group as usize]);
            }
            moved.reserve(count);
            for row in movers[..count].iter().map(|&row| usize::from(row)) {
                let number = moved.number((groups[row], values[row]), || {
                    self.firsts.push((start + row) as u32);
                    self.parents.push(groups[row]);
                });
                groups[row] = of_firsts.len() as u32 + number;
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

/// Numbers the pairs of a group and a value as they are found. Nearly every look-up finds its pair, and with a table
/// this sparse it does so at the first try, in a third of a general map's time.
#[derive(Default)]
struct Moved {
    pairs: Vec<(u32, i64)>,
    /// A pair's number plus one, or 0.
    slots: Vec<u32>,
}

impl Moved {
    const SLOTS_PER_PAIR_MIN: usize = 4;

    fn reserve(&mut self, more: usize) {
        let wanted = (self.pairs.len() + more) * Self::SLOTS_PER_PAIR_MIN;
        if self.slots.len() < wanted {
            self.slots = vec![0; wanted.next_power_of_two()];
            for (&pair, number) in self.pairs.iter().zip(1..) {
                let slot = self.slot_of(pair);
                self.slots[slot] = number;
            }
        }
    }

    #[inline(always)]
    fn slot_of(&self, pair: (u32, i64)) -> usize {
        let product = u128::from(pair.1 as u64 ^ 0x243f_6a88_85a3_08d3)
            * u128::from(u64::from(pair.0) << 16 ^ 0x9e37_79b9_7f4a_7c15);
        let mut slot =
            ((product >> 64) as u64 ^ product as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32) as usize;
        loop {
            slot &= self.slots.len() - 1;
            if self.pairs.get((self.slots[slot] as usize).wrapping_sub(1)).is_none_or(|&known| known == pair) {
                return slot;
            }
            slot += 1;
        }
    }

    /// Room must have been reserved.
    #[inline(always)]
    fn number(&mut self, pair: (u32, i64), note_new: impl FnOnce()) -> u32 {
        let slot = self.slot_of(pair);
        if self.slots[slot] == 0 {
            self.pairs.push(pair);
            self.slots[slot] = self.pairs.len() as u32;
            note_new();
        }
        self.slots[slot] - 1
    }
}
