//! An ordered map that keeps all but its last written blocks compressed. Neighbours repeat each other, so years of jobs
//! take a few dozen bytes each. Clones share their blocks.

use std::any::Any;
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::ops::{Bound, Deref, RangeBounds};
use std::sync::{Arc, Mutex};

use imbl::OrdMap;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use xorcast_model::cbor::{self, Cbor};

use crate::effort;

/// A block is then cut in two.
const ITEMS_MAX: usize = 96;
const OPEN_BLOCKS_MAX: usize = 12;
const RECENT_BLOCKS_MAX: usize = 12;
/// A year of quarter hours, or about 12 MB of a schedule's windows.
const UNPACKED_BLOCKS_MAX: usize = 512;

type Items<K, V> = Arc<Vec<(K, V)>>;
type Recent = VecDeque<(Arc<[u8]>, Arc<dyn Any + Send + Sync>)>;

thread_local! {
    /// The blocks that this thread last unpacked, since a read is mostly followed by one of its neighbours.
    static RECENT: RefCell<Recent> = RefCell::default();
}

pub(crate) trait Item: Cbor + Clone + Send + Sync + 'static {}
impl<T: Cbor + Clone + Send + Sync + 'static> Item for T {}

#[derive(Clone)]
enum Block<K, V> {
    Open(Items<K, V>),
    Packed(Arc<[u8]>),
}

#[derive(Clone)]
pub(crate) struct Packed<K, V> {
    /// Each has a key that is at most its first, and above all of the block before.
    blocks: OrdMap<K, Block<K, V>>,
    /// The last written is at the back.
    open: VecDeque<K>,
}

/// A value, and the block that has it.
pub(crate) struct Held<K, V>(Items<K, V>, usize);

impl<K, V> Deref for Held<K, V> {
    type Target = V;

    fn deref(&self) -> &V {
        &self.0[self.1].1
    }
}

/// Blocks that stay unpacked for one reader. Each goes by the address of its bytes, which it keeps in use.
pub(crate) struct Unpacked<K, V>(Mutex<BTreeMap<usize, Opened<K, V>>>);

type Opened<K, V> = (Arc<[u8]>, Items<K, V>);

impl<K, V> Default for Unpacked<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Item, V: Item> Unpacked<K, V> {
    fn items(&self, block: &Block<K, V>) -> Items<K, V> {
        let Block::Packed(bytes) = block else { return block.items() };
        let (mut known, address) = (self.0.lock().expect("a panic ends its reader"), bytes.as_ptr().addr());
        if known.len() >= UNPACKED_BLOCKS_MAX && !known.contains_key(&address) {
            return block.items();
        }
        known.entry(address).or_insert_with(|| (bytes.clone(), block.items())).1.clone()
    }
}

impl<K: Item, V: Item> Block<K, V> {
    fn items(&self) -> Items<K, V> {
        let bytes = match self {
            Self::Open(items) => return items.clone(),
            Self::Packed(bytes) => bytes,
        };
        RECENT.with_borrow_mut(|recent| {
            let known = recent.iter().position(|(it, _)| Arc::ptr_eq(it, bytes)).and_then(|at| recent.remove(at));
            let items = match known.and_then(|(_, items)| items.downcast().ok()) {
                Some(items) => items,
                None => Arc::new(cbor::decode_compressed::<Vec<(K, V)>>(bytes).expect("`bytes` wrote it")),
            };
            recent.truncate(RECENT_BLOCKS_MAX - 1);
            recent.push_front((bytes.clone(), items.clone()));
            items
        })
    }

    fn bytes(&self) -> Arc<[u8]> {
        match self {
            Self::Open(items) => Arc::from(&*cbor::encode_compressed(&**items)),
            Self::Packed(bytes) => bytes.clone(),
        }
    }
}

impl<K: Item + Ord, V: Item> Packed<K, V> {
    pub fn get(&self, key: &K) -> Option<Held<K, V>> {
        let items = self.blocks.get_prev(key)?.1.items();
        let at = items.binary_search_by(|(it, _)| it.cmp(key)).ok()?;
        Some(Held(items, at))
    }

    pub fn range<R: RangeBounds<K> + Clone>(&self, range: R) -> impl DoubleEndedIterator<Item = (K, Held<K, V>)> {
        self.range_through(range, None)
    }

    /// The same, for one of several passes over more blocks than a thread keeps.
    pub fn range_through<'a, R: RangeBounds<K> + Clone>(
        &'a self,
        range: R,
        unpacked: Option<&'a Unpacked<K, V>>,
    ) -> impl DoubleEndedIterator<Item = (K, Held<K, V>)> {
        self.blocks_over(&range).flat_map(move |(_, block)| {
            let (items, range) = (unpacked.map_or_else(|| block.items(), |it| it.items(block)), range.clone());
            let first = items.partition_point(|(key, _)| !(range.start_bound(), Bound::Unbounded).contains(key));
            let end = items.partition_point(|(key, _)| (Bound::Unbounded, range.end_bound()).contains(key));
            (first..end).map(move |at| {
                effort::spend(1);
                (items[at].0.clone(), Held(items.clone(), at))
            })
        })
    }

    pub fn insert(&mut self, key: K, value: V) {
        let items = self.items_mut(&key);
        match items.binary_search_by(|(it, _)| it.cmp(&key)) {
            Ok(at) => items[at].1 = value,
            Err(at) => items.insert(at, (key, value)),
        }
    }

    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        let items = self.items_mut(&key);
        let at = items.binary_search_by(|(it, _)| it.cmp(&key)).unwrap_or_else(|at| {
            items.insert(at, (key, V::default()));
            at
        });
        &mut items[at].1
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.get(key)?;
        let items = self.items_mut(key);
        let (_, value) = items.remove(items.binary_search_by(|(it, _)| it.cmp(key)).ok()?);
        if items.is_empty() {
            self.blocks.remove(&self.open.pop_back()?);
        }
        Some(value)
    }

    fn blocks_over<R: RangeBounds<K>>(
        &self,
        range: &R,
    ) -> impl DoubleEndedIterator<Item = (&K, &Block<K, V>)> + use<'_, R, K, V> {
        let first = match range.start_bound() {
            Bound::Included(start) | Bound::Excluded(start) => self.blocks.get_prev(start).map(|(key, _)| key.clone()),
            Bound::Unbounded => None,
        };
        self.blocks.range((first.map_or(Bound::Unbounded, Bound::Included), range.end_bound().cloned()))
    }

    /// Those of the block in which the key belongs, which has room for one more.
    fn items_mut(&mut self, key: &K) -> &mut Vec<(K, V)> {
        let known = self
            .blocks
            .get_prev(key)
            .map(|(start, _)| start.clone())
            .or_else(|| self.blocks.get_min().map(|(start, _)| start.clone()));
        self.open.retain(|it| Some(it) != known.as_ref());
        let mut items = known.as_ref().and_then(|it| self.blocks.remove(it)).map(|it| it.items()).unwrap_or_default();
        let mut start = known.filter(|it| it <= key).unwrap_or_else(|| key.clone());
        if items.len() >= ITEMS_MAX {
            // Most keys come at one end, so the block that they leave behind stays nearly full.
            let at = items.partition_point(|(it, _)| it < key).clamp(ITEMS_MAX / 8, ITEMS_MAX - ITEMS_MAX / 8);
            let mut other = Arc::new(Arc::make_mut(&mut items).split_off(at));
            let mut other_start = other[0].0.clone();
            if *key >= other_start {
                (start, items, other_start, other) = (other_start, other, start, items);
            }
            self.keep_open(other_start, other);
        }
        self.keep_open(start.clone(), items);
        match self.blocks.get_mut(&start) {
            Some(Block::Open(items)) => Arc::make_mut(items),
            _ => unreachable!("it has just been opened"),
        }
    }

    fn keep_open(&mut self, start: K, items: Items<K, V>) {
        self.blocks.insert(start.clone(), Block::Open(items));
        self.open.push_back(start);
        if self.open.len() > OPEN_BLOCKS_MAX
            && let Some(block) = self.open.pop_front().and_then(|oldest| self.blocks.get_mut(&oldest))
        {
            *block = Block::Packed(block.bytes());
        }
    }
}

impl<K, V> Default for Packed<K, V> {
    fn default() -> Self {
        Self { blocks: OrdMap::new(), open: VecDeque::new() }
    }
}

impl<K: Item + Ord, V: Item + PartialEq> PartialEq for Packed<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.blocks.values().map(Block::items).eq(other.blocks.values().map(Block::items))
    }
}

impl<K: Item + Ord + fmt::Debug, V: Item + fmt::Debug> fmt::Debug for Packed<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.blocks.values().map(Block::items)).finish()
    }
}

impl<C, K: Item + Ord, V: Item> Encode<C> for Packed<K, V> {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        encoder.map(self.blocks.len() as u64)?;
        self.blocks.iter().try_for_each(|(start, block)| encoder.encode(start)?.bytes(&block.bytes())?.ok())
    }
}

impl<'b, C, K: Item + Ord, V: Item> Decode<'b, C> for Packed<K, V> {
    fn decode(decoder: &mut Decoder<'b>, _: &mut C) -> Result<Self, decode::Error> {
        let blocks = decoder.map_iter::<K, &minicbor::bytes::ByteSlice>()?;
        let blocks = blocks.map(|it| it.map(|(start, bytes)| (start, Block::<K, V>::Packed(Arc::from(&**bytes)))));
        Ok(Self { blocks: blocks.collect::<Result<_, _>>()?, open: VecDeque::new() })
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_agrees_with_a_plain_map_and_leaves_its_clones_alone() {
        let (rng, mut packed, mut plain) = (&mut SmallRng::seed_from_u64(1), Packed::default(), BTreeMap::new());
        let listed = |map: &Packed<i64, i64>| Vec::from_iter(map.range(..).map(|(key, value)| (key, *value)));
        let mut earlier = (packed.clone(), plain.clone());
        for step in 0..12_000 {
            let key = *[step, -step, rng.random_range(-3_000..3_000)].choose(rng).unwrap();
            match rng.random_range(0..4) {
                0 => assert_eq!(packed.remove(&key), plain.remove(&key)),
                1 => (*packed.get_or_default(key), *plain.entry(key).or_default()) = (step, step),
                _ => _ = (packed.insert(key, step), plain.insert(key, step)),
            }
            let found = packed.range(key..key + 150).rev().map(|(key, value)| (key, *value));
            assert!(found.eq(plain.range(key..key + 150).rev().map(|(&key, &value)| (key, value))));
            if step % 1_000 == 0 {
                assert_eq!(listed(&earlier.0), Vec::from_iter(earlier.1));
                earlier = (packed.clone(), plain.clone());
                packed = cbor::decode(&cbor::encode(&packed)).unwrap();
                assert_eq!(packed, earlier.0);
            }
        }
        plain.into_iter().for_each(|(key, value)| assert_eq!(packed.remove(&key), Some(value)));
        assert!(packed.blocks.is_empty() && packed.open.is_empty());
    }
}
