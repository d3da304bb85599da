//! Listings of late rows. One file may touch every window of a day, so adding one must not unpack the window.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, wire};

use super::files::{FileMap, Listed};

const RECENT_MAX: usize = 64;

/// A window's files, compressed a few at a time as they come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Layers {
    packed: Vec<Bytes>,
    recent: Vec<Listed>,
    /// A hash of each listing's box and name, sorted.
    keys: Vec<u32>,
}

impl Layers {
    pub fn of(files: &FileMap) -> Arc<Self> {
        let mut keys = Vec::from_iter(files.keys().map(|(node, name)| key(*node, name)));
        keys.sort_unstable();
        Arc::new(Self { packed: vec![pack(files.values())], recent: Vec::new(), keys })
    }

    pub fn add(&mut self, listed: Listed) {
        let key = key(listed.file.node, &listed.file.name);
        self.keys.insert(self.keys.partition_point(|&it| it < key), key);
        self.recent.push(listed);
        if self.recent.len() == RECENT_MAX {
            self.packed.push(pack(&std::mem::take(&mut self.recent)));
        }
    }

    pub fn may_have(&self, node: NodeId, name: &str) -> bool {
        self.keys.binary_search(&key(node, name)).is_ok()
    }

    pub fn listings(&self) -> impl Iterator<Item = Listed> {
        self.packed.iter().flat_map(|packed| unpack(packed)).chain(self.recent.iter().cloned())
    }
}

pub(super) fn pack<'a>(listings: impl IntoIterator<Item = &'a Listed>) -> Bytes {
    // A compressor leaves room for the worst case, which would stay allocated.
    Bytes::copy_from_slice(&wire::encode_compressed(&Vec::from_iter(listings)))
}

pub(super) fn unpack(packed: &[u8]) -> Vec<Listed> {
    wire::decode_compressed(packed).expect("`pack` wrote it")
}

fn key(node: NodeId, name: &str) -> u32 {
    u32::from_le_bytes(*Digest::of(&wire::encode(&(node, name))).0.first_chunk().expect("it has 16 bytes"))
}
