//! The checkpoints that a coordinator has left with this box, for its successor.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use xorcast_model::Digest;

use crate::protocol::{Checkpoint, CheckpointLabel};

/// Of one, and twice that of all together. A larger one would cost every round more airtime than its rows do.
pub const CHECKPOINT_BYTES_MAX: usize = 6 << 20;

/// The newest of each standing stage, oldest first.
#[derive(Default)]
pub struct Checkpoints(Mutex<VecDeque<Checkpoint>>);

impl Checkpoints {
    pub fn keep(&self, new: Checkpoint) {
        let mut kept = self.0.lock();
        let CheckpointLabel { id, key, generation, .. } = new.label;
        if kept.iter().any(|it| it.label.key == key && it.label.generation > generation) {
            return;
        }
        kept.retain(|it| it.label.id != id);
        kept.push_back(new);
        while kept.iter().map(|it| it.content.len()).sum::<usize>() > 2 * CHECKPOINT_BYTES_MAX {
            kept.pop_front();
        }
    }

    pub fn labels(&self) -> Vec<CheckpointLabel> {
        self.0.lock().iter().map(|it| it.label).collect()
    }

    pub fn content(&self, key: Digest) -> Option<Bytes> {
        self.0.lock().iter().find(|it| it.label.key == key).map(|it| it.content.clone())
    }

    pub fn retain(&self, is_live: impl Fn(&Digest) -> bool) {
        self.0.lock().retain(|it| is_live(&it.label.key));
    }
}
