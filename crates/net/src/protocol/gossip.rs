//! Chooses which incarnations a monitor passes on: each change a few times, and the rest slowly in rotation.

use std::collections::BTreeMap;

use xorcast_model::NodeId;

use super::courier::Courier;
use crate::Incarnation;

pub const TELLINGS: u8 = 3;
const ROTATING_ENTRIES: usize = 2;
/// A box's number and its incarnation, as postcard writes them.
const ENTRY_BYTES_MAX: usize = 3 + 10;

#[derive(Default)]
pub struct Gossip {
    /// How many more times each change is to be told.
    news: BTreeMap<NodeId, u8>,
    rotation: NodeId,
}

impl Gossip {
    pub fn tell(&mut self, node: NodeId) {
        self.news.insert(node, TELLINGS);
    }

    /// For a listener that knows nothing yet.
    pub fn tell_once(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        nodes.into_iter().for_each(|node| _ = self.news.entry(node).or_insert(1));
    }

    pub fn has_news(&self) -> bool {
        !self.news.is_empty()
    }

    pub fn next(&mut self, courier: &Courier, own_segment_only: bool, bytes_max: usize) -> Vec<(NodeId, Incarnation)> {
        let entries_max = bytes_max / ENTRY_BYTES_MAX;
        let mut nodes: Vec<_> = self.news.keys().copied().collect();
        nodes.sort_by_key(|node| TELLINGS - self.news[node]);
        nodes.truncate(entries_max);
        for node in &nodes {
            self.news.entry(*node).and_modify(|left| *left -= 1);
        }
        self.news.retain(|_, left| *left > 0);

        let members = &courier.topology.grid.members;
        let onwards = members.range(self.rotation..).chain(members.range(..self.rotation));
        let mut rotating = onwards.filter(|(_, member)| !own_segment_only || member.segment == courier.segment);
        nodes.extend(rotating.by_ref().take(ROTATING_ENTRIES.min(entries_max - nodes.len())).map(|(&node, _)| node));
        self.rotation = rotating.next().map_or(NodeId(0), |(&node, _)| node);
        nodes.into_iter().filter_map(|node| Some((node, courier.incarnation_of(node)?))).collect()
    }
}
