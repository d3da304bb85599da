//! The parts of outputs that this box has lately fetched, so that a crowd of readers costs the airtime of one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::Instant;
use xorcast_model::{Digest, Object, OutputPart};
use xorcast_net::Class;
use xorcast_vault::Vault;

use crate::{Error, Result};

const BYTES_MAX: u64 = 16 << 20;
const PARTS_MAX: usize = 256;
/// The readers of a result come within seconds of each other.
const AGE_MAX: Duration = Duration::from_secs(60);

struct Part {
    digest: Digest,
    bytes: u64,
    asked_at: Instant,
    chunks: Arc<OnceCell<Vec<Bytes>>>,
}

/// The one that was last asked for comes first.
#[derive(Default)]
pub(crate) struct RecentParts(Mutex<VecDeque<Part>>);

impl RecentParts {
    /// Whether all the objects that these are parts of could stay while they are read.
    pub fn has_room_for(parts: &[OutputPart]) -> bool {
        let wholes = BTreeMap::from_iter(parts.iter().map(|part| (part.object.id, part.object.whole().bytes)));
        wholes.len() <= PARTS_MAX && wholes.values().sum::<u64>() <= BYTES_MAX
    }

    /// Those who ask while a fetch is under way wait for it. If it fails, the next of them tries.
    ///
    /// It goes on when its reader gives up, or on a thin link an impatient client would never get anything.
    pub async fn fetch(&self, vault: Vault, object: Object) -> Result<Vec<Bytes>> {
        let chunks = self.entry(&object);
        let fetch = async move { chunks.get_or_try_init(|| vault.fetch_all(Class::Output, &object)).await.cloned() };
        Ok(tokio::spawn(fetch).await.map_err(Error::unavailable)??)
    }

    fn entry(&self, &Object { digest, bytes, .. }: &Object) -> Arc<OnceCell<Vec<Bytes>>> {
        let mut parts = self.0.lock();
        parts.retain(|part| part.asked_at.elapsed() < AGE_MAX);
        let known = parts.iter().position(|part| part.digest == digest).and_then(|at| parts.remove(at));
        let chunks = known.map(|part| part.chunks).unwrap_or_default();
        parts.push_front(Part { digest, bytes, asked_at: Instant::now(), chunks: chunks.clone() });
        while parts.len() > PARTS_MAX || parts.iter().map(|part| part.bytes).sum::<u64>() > BYTES_MAX {
            parts.pop_back();
        }
        chunks
    }
}
