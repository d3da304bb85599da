//! A map from digests that takes little more memory than its encoding. A day of a large grid has 576,000 entries.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, wire};

/// A box's day then has about 20 entries in each.
const BUCKETS: u8 = 64;

/// Each bucket is kept encoded, and decoded for every use.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct DigestMap<V>(
    BTreeMap<u8, Bytes>,
    #[serde(skip, default = "Option::default")] Option<(u8, BTreeMap<Digest, V>)>,
);

impl<V> Default for DigestMap<V> {
    fn default() -> Self {
        Self(BTreeMap::new(), None)
    }
}

pub(super) fn bucket_of(key: Digest) -> u8 {
    key.0[0] % BUCKETS
}

impl<V: Clone + Serialize + DeserializeOwned> DigestMap<V> {
    pub fn get(&self, key: Digest) -> Option<V> {
        match &self.1 {
            Some((open, entries)) if *open == bucket_of(key) => entries.get(&key).cloned(),
            // Each new file is looked for on every box, and a key is encoded as it is.
            _ if memchr::memmem::find(self.0.get(&bucket_of(key))?, &key.0).is_none() => None,
            _ => self.read(bucket_of(key)).remove(&key),
        }
    }

    /// Inserts, or with `None` removes.
    pub fn set(&mut self, key: Digest, value: Option<V>) {
        let set = |entries: &mut BTreeMap<Digest, V>| match value {
            Some(value) => _ = entries.insert(key, value),
            None => _ = entries.remove(&key),
        };
        match &mut self.1 {
            Some((open, entries)) if *open == bucket_of(key) => set(entries),
            _ => self.change(bucket_of(key), set),
        }
    }

    /// Keeps one bucket decoded, for many uses of `get` and `set`. All else needs it closed again, with `None`.
    pub fn open(&mut self, bucket: Option<u8>) {
        if self.1.as_ref().map(|(open, _)| *open) != bucket {
            if let Some((open, entries)) = self.1.take() {
                self.write(open, &entries);
            }
            self.1 = bucket.map(|bucket| (bucket, self.read(bucket)));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Digest, V)> {
        self.0.keys().flat_map(|&bucket| self.read(bucket))
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&Digest, &mut V) -> bool) {
        (0..BUCKETS).for_each(|bucket| self.change(bucket, |entries| entries.retain(&mut keep)));
    }

    fn read(&self, bucket: u8) -> BTreeMap<Digest, V> {
        self.0.get(&bucket).map(|bytes| wire::decode(bytes).expect("`change` wrote it")).unwrap_or_default()
    }

    fn change(&mut self, bucket: u8, change: impl FnOnce(&mut BTreeMap<Digest, V>)) {
        let mut entries = self.read(bucket);
        change(&mut entries);
        self.write(bucket, &entries);
    }

    fn write(&mut self, bucket: u8, entries: &BTreeMap<Digest, V>) {
        match entries.is_empty() {
            true => self.0.remove(&bucket),
            // A copy, so that no spare capacity is kept.
            false => self.0.insert(bucket, Bytes::copy_from_slice(&wire::encode(entries))),
        };
    }
}
