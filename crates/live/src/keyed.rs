//! A sorted map whose names share one buffer. A box keeps a dozen with 100,000 keys, which as trees would take 100 MB.

use std::collections::BTreeMap;

use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Keyed<V> {
    names: String,
    /// Each value with the start and the end of its name.
    entries: Vec<(u32, u32, V)>,
}

impl<V: Copy> Keyed<V> {
    pub fn get(&self, key: &str) -> Option<V> {
        let at = self.entries.binary_search_by(|&entry| self.open(entry).0.cmp(key)).ok()?;
        Some(self.entries[at].2)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, V)> {
        self.entries.iter().map(|&entry| self.open(entry))
    }

    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.iter().map(|(key, _)| key)
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    fn open(&self, (start, end, value): (u32, u32, V)) -> (&str, V) {
        (&self.names[start as usize..end as usize], value)
    }
}

impl Keyed<u64> {
    pub fn total(&self) -> u64 {
        self.entries.iter().fold(0, |sum, entry| sum.saturating_add(entry.2))
    }
}

impl<K: AsRef<str>, V> From<BTreeMap<K, V>> for Keyed<V> {
    fn from(map: BTreeMap<K, V>) -> Self {
        let mut names = String::with_capacity(map.keys().map(|key| key.as_ref().len()).sum());
        let entry = |(key, value): (K, V)| {
            let start = names.len() as u32;
            names.push_str(key.as_ref());
            (start, names.len() as u32, value)
        };
        let entries = map.into_iter().map(entry).collect();
        Self { names, entries }
    }
}

impl<C, V: Copy + Encode<C>> Encode<C> for Keyed<V> {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, context: &mut C) -> Result<(), encode::Error<W::Error>> {
        encoder.map(self.entries.len() as u64)?;
        self.iter().try_for_each(|(key, value)| value.encode(encoder.str(key)?, context))
    }
}

impl<'b, C, V: Decode<'b, C>> Decode<'b, C> for Keyed<V> {
    fn decode(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Self, decode::Error> {
        BTreeMap::<&str, V>::decode(decoder, context).map(Self::from)
    }
}
