//! The inventory: which boxes exist, and which of them share a segment.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Deref, DerefMut};
use std::sync::OnceLock;

use minicbor::{Decode, Decoder, Encode};
use serde::{Deserialize, Serialize};

/// A box's number. It is never given to another box.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct NodeId(#[n(0)] pub u16);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct SegmentId(#[n(0)] pub u16);

/// Openraft's storage suite asks for this.
impl From<u64> for NodeId {
    fn from(number: u64) -> Self {
        Self(number.try_into().expect("a box's number has 16 bits"))
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "n{:03}", self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Member {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub segment: SegmentId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Grid {
    #[n(0)]
    pub members: Members,
}

/// A map that also finds a box's segment and a segment's boxes, without any search.
#[derive(Clone, Default, Serialize, Deserialize, Encode)]
#[serde(transparent)]
#[cbor(transparent)]
pub struct Members {
    #[n(0)]
    by_number: BTreeMap<NodeId, Member>,
    #[serde(skip)]
    #[cbor(skip)]
    index: OnceLock<Index>,
}

#[derive(Clone, Default)]
struct Index {
    by_segment: BTreeMap<SegmentId, Vec<NodeId>>,
    /// By a box's number.
    segments: Vec<Option<SegmentId>>,
}

impl Members {
    fn index(&self) -> &Index {
        self.index.get_or_init(|| {
            let mut index = Index::default();
            for (&node, member) in self {
                index.by_segment.entry(member.segment).or_default().push(node);
                index.segments.resize(node.0.into(), None);
                index.segments.push(Some(member.segment));
            }
            index
        })
    }
}

impl Deref for Members {
    type Target = BTreeMap<NodeId, Member>;

    fn deref(&self) -> &Self::Target {
        &self.by_number
    }
}

impl DerefMut for Members {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.index.take();
        &mut self.by_number
    }
}

impl FromIterator<(NodeId, Member)> for Members {
    fn from_iter<I: IntoIterator<Item = (NodeId, Member)>>(members: I) -> Self {
        Self { by_number: members.into_iter().collect(), index: OnceLock::new() }
    }
}

impl<'a> IntoIterator for &'a Members {
    type Item = (&'a NodeId, &'a Member);
    type IntoIter = std::collections::btree_map::Iter<'a, NodeId, Member>;

    fn into_iter(self) -> Self::IntoIter {
        self.by_number.iter()
    }
}

impl<'b, C> Decode<'b, C> for Members {
    fn decode(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Self, minicbor::decode::Error> {
        Ok(Self { by_number: decoder.decode_with(context)?, index: OnceLock::new() })
    }
}

impl PartialEq for Members {
    fn eq(&self, other: &Self) -> bool {
        self.by_number == other.by_number
    }
}

impl Eq for Members {}

impl fmt::Debug for Members {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.by_number.fmt(f)
    }
}

impl Grid {
    /// Equal segments of boxes named `n000`, `n001` and so on.
    pub fn uniform(segments: u16, nodes_per_segment: u16) -> Self {
        let member = |i| Member { name: NodeId(i).to_string(), segment: SegmentId(i / nodes_per_segment) };
        Self { members: (0..segments * nodes_per_segment).map(|i| (NodeId(i), member(i))).collect() }
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.members.keys().copied()
    }

    pub fn segment_of(&self, node: NodeId) -> Option<SegmentId> {
        *self.members.index().segments.get(usize::from(node.0))?
    }

    pub fn nodes_on(&self, segment: SegmentId) -> impl Iterator<Item = NodeId> + '_ {
        self.members.index().by_segment.get(&segment).into_iter().flatten().copied()
    }

    pub fn segments(&self) -> Vec<SegmentId> {
        self.members.index().by_segment.keys().copied().collect()
    }

    pub fn find(&self, name: &str) -> Option<NodeId> {
        self.members.iter().find(|(_, member)| member.name == name).map(|(&node, _)| node)
    }

    /// A box that has left goes by its number, in a form that no other box has as its name.
    pub fn name(&self, node: NodeId) -> String {
        match self.members.get(&node) {
            Some(member) => member.name.clone(),
            None if self.find(&node.to_string()).is_some() => format!("former:{node}"),
            None => node.to_string(),
        }
    }

    /// For a text of the log's, which knows boxes only by their numbers, and quotes whatever users wrote.
    pub fn with_names(&self, text: &str) -> String {
        let (mut named, mut is_quoted) = (String::new(), false);
        for word in text.split_inclusive(' ') {
            let (head, rest) = word.split_at(word.find([' ', '/', ',', ';']).unwrap_or(word.len()));
            let node = head.strip_prefix('n').and_then(|number| number.parse().ok()).map(NodeId);
            match node.filter(|node| !is_quoted && node.to_string() == head) {
                Some(node) => named.extend([&self.name(node), rest]),
                None => named += word,
            }
            is_quoted ^= word.replace("\\\\", "").replace("\\\"", "").matches('"').count() % 2 == 1;
        }
        named
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_follow_a_change_and_are_not_stored() {
        let mut grid = Grid::uniform(2, 2);
        assert_eq!(Vec::from_iter(grid.nodes_on(SegmentId(1))), [NodeId(2), NodeId(3)]);
        assert_eq!(crate::cbor::encode(&grid), crate::cbor::encode(&(&*grid.members,)));
        assert_eq!(crate::wire::encode(&grid), crate::wire::encode(&*grid.members));
        grid.members.retain(|node, _| node.0 == 1);
        assert_eq!([0, 1, 2].map(|it| grid.segment_of(NodeId(it))), [None, Some(SegmentId(0)), None]);
        assert_eq!((grid.segments(), grid.nodes_on(SegmentId(1)).count()), (vec![SegmentId(0)], 0));
    }

    #[test]
    fn numbers_become_names_except_in_quotes() {
        let mut grid = Grid::uniform(1, 2);
        grid.members.values_mut().zip(["n001", "b"]).for_each(|(member, name)| member.name = name.into());
        let text = r#"n000 and n001/.ingest, not n1 or "a \" n000 \\", but n001"#;
        assert_eq!(grid.with_names(text), r#"n001 and b/.ingest, not n1 or "a \" n000 \\", but b"#);
    }

    #[test]
    fn a_box_that_has_left_never_goes_by_the_name_of_another() {
        let mut grid = Grid::uniform(1, 2);
        assert_eq!(grid.name(NodeId(2)), "n002");
        grid.members.get_mut(&NodeId(1)).unwrap().name = "n002".into();
        assert_eq!(grid.name(NodeId(2)), "former:n002");
    }
}
