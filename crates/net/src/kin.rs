//! A view of the link for work that only boxes of one kind can share, such as those of one engine version.
//!
//! In that view the other boxes, the strangers, are down. That only saves time. What keeps kinds apart is a tag in front of
//! each request, so a stranger never reads one.

use std::collections::BTreeSet;

use bytes::Bytes;
use xorcast_model::NodeId;

use crate::Link;

pub type Kind = u32;

impl Link {
    /// A service must be called and served through views. A stranger gives an empty reply.
    pub fn among(&self, kind: Kind) -> Self {
        Self(self.0.clone(), Some(kind))
    }

    pub fn set_strangers(&self, strangers: BTreeSet<NodeId>) {
        *self.0.strangers.write() = strangers;
    }

    pub fn is_stranger(&self, node: NodeId) -> bool {
        self.0.strangers.read().contains(&node)
    }

    pub(crate) fn whole(&self) -> Self {
        Self(self.0.clone(), None)
    }

    pub(crate) fn tagged(&self, request: Bytes) -> Bytes {
        match self.1 {
            Some(kind) => [&kind.to_be_bytes(), &request[..]].concat().into(),
            None => request,
        }
    }
}

/// `None` if a stranger sent it.
pub(crate) fn untagged(kind: Option<Kind>, request: Bytes) -> Option<Bytes> {
    let Some(tag) = kind.map(Kind::to_be_bytes) else { return Some(request) };
    request.starts_with(&tag).then(|| request.slice(tag.len()..))
}
