//! Lists of boxes, in [`crate::cbor`]. Neighbours mostly have successive numbers, so a list is written as runs.

use minicbor::encode::Write;
use minicbor::{Decoder, Encoder};

use crate::{Keeper, NodeId};

/// A box, and its shard if it has one. Along a run, the box's number rises by one and the shard by a fixed step.
pub trait Item {
    fn parts(&self) -> (u16, u8);
    fn from_parts(node: u16, shard: u8) -> Self;
}

impl Item for NodeId {
    fn parts(&self) -> (u16, u8) {
        (self.0, 0)
    }

    fn from_parts(node: u16, _: u8) -> Self {
        Self(node)
    }
}

impl Item for Keeper {
    fn parts(&self) -> (u16, u8) {
        (self.node.0, self.shard)
    }

    fn from_parts(node: u16, shard: u8) -> Self {
        Self { node: NodeId(node), shard }
    }
}

#[derive(minicbor::Encode, minicbor::Decode)]
struct Run {
    #[n(0)]
    node: u16,
    // Each of these is left out if it is 0.
    #[n(1)]
    shard: Option<u8>,
    #[n(2)]
    followers: Option<u8>,
    #[n(3)]
    shard_step: Option<u8>,
}

impl Run {
    fn at(&self, place: u8) -> (u16, u8) {
        let shard = self.shard.unwrap_or(0).wrapping_add(self.shard_step.unwrap_or(0).wrapping_mul(place));
        (self.node.wrapping_add(place.into()), shard)
    }

    /// Takes the item in, if it is the next.
    fn extend(&mut self, (node, shard): (u16, u8)) -> bool {
        let Some(place) = self.followers.unwrap_or(0).checked_add(1) else { return false };
        if place == 1 && self.at(1).0 == node {
            self.shard_step = unless_zero(shard.wrapping_sub(self.at(0).1));
        }
        let is_next = self.at(place) == (node, shard);
        if is_next {
            self.followers = Some(place);
        }
        is_next
    }
}

fn unless_zero(number: u8) -> Option<u8> {
    (number != 0).then_some(number)
}

pub fn encode<C, T: Item, W: Write>(
    items: &[T],
    encoder: &mut Encoder<W>,
    _: &mut C,
) -> Result<(), minicbor::encode::Error<W::Error>> {
    let mut runs = Vec::<Run>::new();
    for (node, shard) in items.iter().map(Item::parts) {
        if !runs.last_mut().is_some_and(|run| run.extend((node, shard))) {
            runs.push(Run { node, shard: unless_zero(shard), followers: None, shard_step: None });
        }
    }
    encoder.encode(runs)?.ok()
}

pub fn decode<C, T: Item>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Vec<T>, minicbor::decode::Error> {
    let mut items = Vec::new();
    for run in decoder.array_iter::<Run>()? {
        let run = run?;
        let parts = (0..=run.followers.unwrap_or(0)).map(|place| run.at(place));
        items.extend(parts.map(|(node, shard)| T::from_parts(node, shard)));
    }
    // A voter holds two of these lists for each file.
    items.shrink_to_fit();
    Ok(items)
}

#[cfg(test)]
mod tests {
    use crate::{Cell, Design, Keeper, NodeId, Placement, cbor};

    fn placement(keepers: impl IntoIterator<Item = (u16, u8)>) -> Placement {
        let keepers: Vec<_> = keepers.into_iter().map(|(node, shard)| Keeper { node: NodeId(node), shard }).collect();
        let members = keepers.iter().map(|keeper| keeper.node).collect();
        Placement { cell: Cell { members, design: Design::Subsets { r: 2 } }, first_slot: 7, k: 3, shards: 25, keepers }
    }

    #[test]
    fn every_short_list_and_a_long_one_come_back_the_same() {
        let item = |digit: u32| ([0, 1, 2, u16::MAX][digit as usize % 4], [0, 1, 2, u8::MAX][digit as usize / 4 % 4]);
        let short = (0..1 << 16).map(|digits: u32| placement((0..4).map(|place| item(digits >> (4 * place)))));
        for placement in short.chain([placement([]), placement((0..1000).map(|node| (node, node as u8)))]) {
            assert_eq!(cbor::decode::<Placement>(&cbor::encode(&placement)).unwrap(), placement);
        }
    }

    #[test]
    fn a_segment_of_neighbours_takes_about_a_byte_a_box() {
        assert!(cbor::encode(&placement((0..25).map(|shard| (300 + u16::from(shard), shard)))).len() < 32);
    }
}
