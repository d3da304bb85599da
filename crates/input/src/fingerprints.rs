//! Finds the manifests that may have a file or an object, in six and five bytes of memory for each.

use bytes::Bytes;
use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_model::cbor;

use crate::Position;
use crate::persistent::Shared;

/// So that a byte names a manifest.
const MANIFESTS_PER_GROUP_MAX: usize = 256;

/// Each key is the first `KEY` bytes of a hash. Others may have it too.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct Fingerprints<const KEY: usize>(#[n(0)] Vec<Shared<Group>>);

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
struct Group {
    #[n(0)]
    manifests: Vec<Option<Position>>,
    /// In order. Each is a key, and a place in `manifests`.
    #[cbor(n(1), with = "cbor::shared")]
    records: Bytes,
}

impl<const KEY: usize> Fingerprints<KEY> {
    pub fn find(&self, hash: u64) -> impl Iterator<Item = Position> {
        self.0.iter().flat_map(move |group| {
            let records = group.records[Self::seek(&group.records, hash) * (KEY + 1)..].chunks_exact(KEY + 1);
            let own = records.take_while(move |record| record[..KEY] == hash.to_be_bytes()[..KEY]);
            own.filter_map(|record| *group.manifests.get(usize::from(record[KEY]))?)
        })
    }

    /// The first record whose key is no less. Hashes are even, so a few guesses come close, where halving would miss the
    /// cache at each of 17 steps.
    fn seek(records: &[u8], hash: u64) -> usize {
        const GUESSES: usize = 3;
        let (count, wanted) = (records.len() / (KEY + 1), hash >> (64 - 8 * KEY));
        let key = |at: usize| records[at * (KEY + 1)..][..KEY].iter().fold(0, |key, &byte| key << 8 | u64::from(byte));
        let steps = |from: u64| ((i128::from(wanted) - i128::from(from)) * count as i128) >> (8 * KEY);
        let mut at = steps(0) as usize;
        for _ in (0..GUESSES).filter(|_| count > 0) {
            at = (at as i128 + steps(key(at))).clamp(0, count as i128 - 1) as usize;
        }
        while at > 0 && key(at - 1) >= wanted {
            at -= 1;
        }
        (at..count).find(|&at| key(at) >= wanted).unwrap_or(count)
    }

    pub fn add(&mut self, manifest: Position, hashes: impl IntoIterator<Item = u64>) {
        let has_room =
            |it: &Shared<Group>| it.manifests.len() < MANIFESTS_PER_GROUP_MAX || it.manifests.contains(&None);
        let number = self.0.iter().position(has_room).unwrap_or(self.0.len());
        self.0.resize_with(self.0.len().max(number + 1), Shared::default);
        let Group { manifests, records } = &mut *self.0[number];
        let place = manifests.iter().position(Option::is_none).unwrap_or(manifests.len());
        manifests.resize(manifests.len().max(place + 1), None);
        manifests[place] = Some(manifest);

        let hashes = Vec::from_iter(hashes.into_iter().sorted_unstable());
        let (mut merged, mut copied) = (Vec::with_capacity(records.len() + hashes.len() * (KEY + 1)), 0);
        for hash in hashes {
            let end = copied.max(Self::seek(records, hash) * (KEY + 1));
            merged.extend_from_slice(&records[std::mem::replace(&mut copied, end)..end]);
            merged.extend(hash.to_be_bytes()[..KEY].iter().chain([&(place as u8)]));
        }
        merged.extend_from_slice(&records[copied..]);
        *records = merged.into();
    }

    pub fn rename(&mut self, manifest: Position, to: Position) {
        for group in &mut self.0 {
            if let Some(place) = group.manifests.iter().position(|&it| it == Some(manifest)) {
                group.manifests[place] = Some(to);
            }
        }
    }

    pub fn remove(&mut self, manifest: Position) {
        for group in &mut self.0 {
            let Some(place) = group.manifests.iter().position(|&it| it == Some(manifest)) else { continue };
            let mut kept = Vec::with_capacity(group.records.len());
            let others = group.records.chunks_exact(KEY + 1).filter(|record| usize::from(record[KEY]) != place);
            others.for_each(|record| kept.extend_from_slice(record));
            (group.manifests[place], group.records) = (None, kept.into_boxed_slice().into());
        }
        self.0.retain(|group| group.manifests.iter().any(Option::is_some));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_hash_leads_to_its_manifests_until_they_are_removed() {
        let hashes = |manifest: u64| {
            let own = (0..20).map(move |it| xxhash_rust::xxh3::xxh3_64(&(manifest * 20 + it).to_le_bytes()));
            own.chain([0, u64::MAX])
        };
        let mut index = Fingerprints::<5>::default();
        (0..300).for_each(|manifest| index.add(manifest, hashes(manifest)));
        (0..300).step_by(2).for_each(|manifest| index.remove(manifest));
        (300..310).for_each(|manifest| index.add(manifest, hashes(manifest)));
        let is_kept = |&manifest: &u64| manifest % 2 == 1 || manifest >= 300;
        for manifest in 0..310 {
            assert!(hashes(manifest).take(20).all(|hash| index.find(hash).eq(Some(manifest).filter(is_kept))));
        }
        assert!([0, u64::MAX].iter().all(|&hash| index.find(hash).sorted().eq((0..310).filter(is_kept))));
    }
}
