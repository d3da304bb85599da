//! The inventory: which boxes exist, and which of them share a segment.

use std::collections::BTreeMap;
use std::fmt;

use minicbor::{Decode, Encode};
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
    pub members: BTreeMap<NodeId, Member>,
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
        self.members.get(&node).map(|member| member.segment)
    }

    pub fn nodes_on(&self, segment: SegmentId) -> impl Iterator<Item = NodeId> + '_ {
        self.members.iter().filter(move |(_, member)| member.segment == segment).map(|(&node, _)| node)
    }

    pub fn segments(&self) -> Vec<SegmentId> {
        let mut segments: Vec<_> = self.members.values().map(|member| member.segment).collect();
        segments.sort();
        segments.dedup();
        segments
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
