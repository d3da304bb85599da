//! Remembers over a restart which packs are damaged. A sound header would otherwise confirm them until the next scrub.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::sync::watch;
use xorcast_model::{ObjectId, wire};
use xorcast_store::Disk;

const FILE: &str = "scrub/damaged-v1";

/// A change is written soon after it is made. Any thread may make one.
pub struct DamageList(watch::Sender<BTreeSet<ObjectId>>);

impl DamageList {
    /// Leaves out packs that no longer `exist`.
    pub async fn open(disk: Arc<dyn Disk>, exists: impl Fn(&ObjectId) -> bool) -> Self {
        let mut ids: BTreeSet<ObjectId> = wire::decode(&disk.read(FILE).await.unwrap_or_default()).unwrap_or_default();
        ids.retain(exists);
        let (sender, mut changes) = watch::channel(ids);
        tokio::spawn(async move {
            while changes.changed().await.is_ok() {
                let content = wire::encode(&*changes.borrow_and_update());
                if let Err(error) = disk.put(FILE, content).await {
                    tracing::warn!(%error, "cannot note which packs are damaged");
                }
            }
        });
        Self(sender)
    }

    pub fn contains(&self, id: ObjectId) -> bool {
        self.0.borrow().contains(&id)
    }

    pub fn ids(&self) -> BTreeSet<ObjectId> {
        self.0.borrow().clone()
    }

    /// Whether that is news.
    pub fn set(&self, id: ObjectId, is_damaged: bool) -> bool {
        self.0.send_if_modified(|ids| if is_damaged { ids.insert(id) } else { ids.remove(&id) })
    }
}
