//! Sorts rows into groups that agree on more and more columns.

use std::collections::hash_map::Entry;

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
    /// About how many groups the next split adds, if that is known.
    pub expected: usize,
}

impl Groups {
    /// `rows` must not be 0.
    pub fn whole(rows: usize) -> Self {
        // A fresh page that is read before it is written faults twice, so the zeros must really be written.
        let mut of_row = std::hint::black_box(Vec::with_capacity(rows));
        of_row.resize(rows, 0);
        Self { of_row, firsts: vec![0], parents: vec![0], expected: 0 }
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

    /// How many rows each has.
    pub fn sizes(&self) -> Vec<u32> {
        let mut sizes = vec![0; self.len()];
        self.of_row.iter().for_each(|&group| sizes[group as usize] += 1);
        sizes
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
        let mut moved: FxHashMap<(u32, i64), u32> = FxHashMap::default();
        moved.reserve(std::mem::take(&mut self.expected));
        values.for_each_block(|start, values| {
            for (row, (group, &mut value)) in (start as u32..).zip(self.of_row[start..].iter_mut().zip(values)) {
                if value != of_firsts[*group as usize] {
                    *group = moved.get(&(*group, value)).copied().unwrap_or_else(|| {
                        let new = self.firsts.len() as u32;
                        self.firsts.push(row);
                        self.parents.push(*group);
                        moved.insert((*group, value), new);
                        new
                    });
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
        let mut next = self.sizes();
        order.iter().fold(0, |start, &group| start + std::mem::replace(&mut next[group], start));
        let mut places = self.of_row;
        for place in &mut places {
            let next = &mut next[*place as usize];
            (*place, *next) = (*next, *next + 1);
        }
        (places, next)
    }
}
