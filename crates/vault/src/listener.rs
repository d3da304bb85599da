//! Every box of a cell hears all of an object as it is placed, though it keeps only a part. This passes the whole on.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use xorcast_model::{Digest, NodeId, Object};

use crate::Vault;

/// An object that its origin has given a topic.
pub struct Broadcast<'a> {
    pub topic: Digest,
    pub origin: NodeId,
    /// Its keepers are only those that are asked in this message.
    pub object: &'a Object,
    pub chunks: &'a [Bytes],
}

type Hear = Box<dyn Fn(Broadcast<'_>) + Send + Sync>;

#[derive(Clone, Default)]
pub(crate) struct Listener(Arc<RwLock<Option<Hear>>>);

impl Listener {
    pub fn tell(&self, topic: Option<Digest>, origin: NodeId, object: &Object, chunks: &[Bytes]) {
        if let Some((hear, topic)) = self.0.read().as_ref().zip(topic) {
            hear(Broadcast { topic, origin, object, chunks });
        }
    }
}

impl Vault {
    /// `hear` runs on any thread, before the object is safe or listed, and must be quick.
    pub fn overhear(&self, hear: impl Fn(Broadcast<'_>) + Send + Sync + 'static) {
        *self.0.listener.0.write() = Some(Box::new(hear));
    }
}
