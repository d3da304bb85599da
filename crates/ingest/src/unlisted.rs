//! What this box has stored of files on which the log has yet to answer. A late answer repeats the question, and never the
//! work: whoever brings the same file again gets the objects of the first try.
//!
//! The log takes that for a repeat of the first try's command, since it has the same objects and the position from before
//! they were stored. So it refuses them if they may have been swept, and the file is then stored anew.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::MaybeDone;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;
use xorcast_catalog::{Position, was_recovered_between};
use xorcast_model::engine::TableInfo;
use xorcast_model::{Digest, ObjectId, Window};

use crate::{Digests, Ingester, Pass};

/// A sweep may take them after that.
const KEPT_FOR: Duration = Duration::from_secs(15 * 60);
const KEPT_BYTES_MAX: usize = 8 << 20;
/// A file waits twice as long at each try, so that it gets through a queue that is longer than the usual wait.
const DOUBLINGS_MAX: u32 = 3;

/// Stands for all that decides a file's objects but its bytes: the definition, the source, the name and the route.
pub(crate) type FileKey = Digest;

#[derive(Default)]
pub(crate) struct Unlisted {
    /// The oldest first.
    kept: Mutex<VecDeque<Kept>>,
    turns: Mutex<BTreeMap<FileKey, Weak<tokio::sync::Mutex<()>>>>,
}

struct Kept {
    name: PassName,
    content: Digest,
    pass: Pass,
    bytes: usize,
    since: Instant,
    repeats: u32,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct PassName {
    pub file: FileKey,
    /// Of a long file, the newest window that a later pass stores.
    pub through: Option<Window>,
}

impl Kept {
    fn has_any(&self, objects: &BTreeSet<ObjectId>) -> bool {
        self.pass.objects.iter().any(|(_, it)| objects.contains(&it.id))
    }
}

impl Unlisted {
    /// Whoever brings a file that is being stored waits for that.
    pub async fn turn(&self, file: FileKey) -> OwnedMutexGuard<()> {
        let turn = {
            let turns = &mut *self.turns.lock();
            turns.retain(|_, it| it.strong_count() > 0);
            let turn = turns.get(&file).and_then(Weak::upgrade).unwrap_or_default();
            turns.insert(file, Arc::downgrade(&turn));
            turn
        };
        turn.lock_owned().await
    }

    pub fn keep(&self, name: PassName, digests: Digests, pass: &Pass) {
        let (kept, content, bytes) = (&mut *self.kept.lock(), digests.blake3, pass.bytes());
        kept.retain(|it| (it.name, it.content) != (name, content));
        if pass.outcome.is_ok() && !pass.objects.is_empty() && bytes <= KEPT_BYTES_MAX {
            kept.push_back(Kept { name, content, pass: pass.clone(), bytes, since: Instant::now(), repeats: 0 });
        }
        let mut all_bytes: usize = kept.iter().map(|it| it.bytes).sum();
        while all_bytes > KEPT_BYTES_MAX {
            all_bytes -= kept.pop_front().map_or(all_bytes, |it| it.bytes);
        }
    }

    fn may_have(&self, name: PassName) -> bool {
        let kept = &mut *self.kept.lock();
        kept.retain(|it| it.since.elapsed() < KEPT_FOR);
        kept.iter().any(|it| it.name == name)
    }

    fn repeat(&self, name: PassName, content: Digest) -> Option<Pass> {
        let kept = &mut *self.kept.lock();
        let own = kept.iter_mut().find(|it| (it.name, it.content) == (name, content))?;
        own.repeats = own.repeats.saturating_add(1);
        Some(own.pass.clone())
    }

    /// How many times the usual wait the log has to answer on these objects.
    pub fn patience(&self, objects: &BTreeSet<ObjectId>) -> u32 {
        let repeats = self.kept.lock().iter().filter(|it| it.has_any(objects)).map(|it| it.repeats).max();
        1 << repeats.unwrap_or(0).min(DOUBLINGS_MAX)
    }

    /// With all other passes of their files.
    pub fn forget(&self, objects: &BTreeSet<ObjectId>) {
        let kept = &mut *self.kept.lock();
        let files = BTreeSet::from_iter(kept.iter().filter(|it| it.has_any(objects)).map(|it| it.name.file));
        kept.retain(|it| !files.contains(&it.name.file));
    }
}

impl Ingester {
    /// What an earlier try has stored, unless its keepers have lost too much of it. Nearly every file is new, so `digests`
    /// are awaited only if one of that name is kept.
    pub(crate) async fn stored_before<E>(
        &self,
        table: &TableInfo,
        name: PassName,
        position: Position,
        mut digests: Pin<&mut MaybeDone<impl Future<Output = Result<Digests, E>>>>,
    ) -> Option<Pass> {
        if !self.turns.unlisted.may_have(name) {
            return None;
        }
        digests.as_mut().await;
        let content = digests.output_mut()?.as_ref().ok()?.blake3;
        let pass = self.turns.unlisted.repeat(name, content)?.if_read_alike_by(self)?;
        let objects = Vec::from_iter(pass.objects.iter().map(|it| &it.1));
        let is_of_use = !was_recovered_between(pass.stored_after, position)
            && !self.vault.has_lost_margin(objects, table.intake.survives_segment).await;
        is_of_use.then_some(pass)
    }

    /// The log has refused these objects, so their files must be stored anew.
    pub fn forget_stored(&self, objects: impl IntoIterator<Item = ObjectId>) {
        self.turns.unlisted.forget(&objects.into_iter().collect());
    }
}

/// Whether or not they have been awaited before.
pub(crate) async fn output_of<T>(mut future: Pin<&mut MaybeDone<impl Future<Output = T>>>) -> T {
    future.as_mut().await;
    future.take_output().expect("it is taken once")
}
