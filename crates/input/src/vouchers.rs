//! Who has vouched for a window, in a few bytes for each source. A day has 96 windows of 2,000, nearly all of one name.

use std::collections::BTreeMap;

use imbl::OrdMap;
use minicbor::{Decode, Encode};
use xorcast_model::NodeId;

use crate::window::Voucher;
use crate::{Source, persistent};

/// By a source's name, and then its box.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct Vouchers(#[n(0)] BTreeMap<String, ByBox>);

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(transparent)]
struct ByBox(#[cbor(n(0), with = "persistent::map")] OrdMap<Option<NodeId>, Voucher>);

impl Vouchers {
    pub fn get(&self, source: &Source) -> Option<Voucher> {
        self.0.get(&source.name)?.0.get(&source.node).copied()
    }

    pub fn insert(&mut self, source: Source, voucher: Voucher) -> Option<Voucher> {
        self.0.entry(source.name).or_default().0.insert(source.node, voucher)
    }

    pub fn remove_of(&mut self, holder: &Source) {
        self.0.retain(|name, ByBox(by_box)| {
            if (Source { node: holder.node, name: name.clone() }).holder() == *holder {
                by_box.remove(&holder.node);
            }
            !by_box.is_empty()
        });
    }

    pub fn renumber(&mut self, number: impl Fn(NodeId) -> NodeId) {
        for ByBox(by_box) in self.0.values_mut() {
            *by_box = by_box.iter().map(|(node, &voucher)| (node.map(&number), voucher)).collect();
        }
    }

    pub fn values(&self) -> impl Iterator<Item = &Voucher> {
        self.0.values().flat_map(|it| it.0.values())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}
