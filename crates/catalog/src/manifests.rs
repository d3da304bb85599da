//! Fetches the manifests that a read or a command needs.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xorcast_model::{Digest, Object, cbor};

use crate::machine::Verdict;
use crate::{
    Command, Error, Leadership, Manifest, Position, Refusal, Result, Sealed, Sealing, Stamp, State, WithFiles, input,
};

/// About three windows of 2,000 boxes, or three days of one segment.
const KEPT_BYTES_MAX: usize = 12 << 20;
/// About 600,000 files, which take a quarter of a box's memory once they are unpacked.
const BYTES_PER_READ_MAX: u64 = 64 << 20;
const FETCHES_AT_ONCE_MAX: usize = 8;
const UNSEALED_AT_ONCE_MAX: usize = 13;
/// Before a forced recovery does without a manifest. It gives up on a box after twice as long.
const RECOVERY_WAIT_MAX: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(1);

type Fetch = dyn Fn(Object) -> BoxFuture<'static, Result<Bytes, String>> + Send + Sync;

/// One box's access to the bytes of manifests.
#[derive(Default)]
pub struct Manifests {
    fetch: OnceLock<Box<Fetch>>,
    /// The latest first.
    kept: Mutex<VecDeque<(Digest, Bytes)>>,
    /// So that all boxes of a segment, which need the same manifest, have it go into the log once. Its ID picks the lane.
    unsealing: [tokio::sync::Mutex<()>; UNSEALED_AT_ONCE_MAX],
    /// When a command last had one of many brought back.
    unsealed_many_at: Mutex<Option<Instant>>,
}

impl Manifests {
    /// Call it once, before the log can have any.
    pub fn fetch_with<F>(&self, fetch: impl Fn(Object) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<Bytes, String>> + Send + 'static,
    {
        _ = self.fetch.set(Box::new(move |object| fetch(object).boxed()));
    }

    /// Whether a command may still be gathering the manifests that it needs, all at once.
    pub fn were_many_unsealed_within(&self, time: Duration) -> bool {
        self.unsealed_many_at.lock().is_some_and(|at| at.elapsed() < time)
    }

    pub fn keep(&self, bytes: Bytes) -> Digest {
        let (digest, kept) = (Digest::of(&bytes), &mut *self.kept.lock());
        kept.retain(|it| it.0 != digest);
        kept.push_front((digest, bytes));
        let mut total = 0;
        kept.retain(|(_, bytes)| {
            total += bytes.len();
            total <= KEPT_BYTES_MAX
        });
        digest
    }

    pub fn kept(&self, digest: Digest) -> Option<Bytes> {
        self.kept.lock().iter().find(|it| it.0 == digest).map(|(_, bytes)| bytes.clone())
    }

    /// A read that cannot wait. It also gives the manifests that it has missed, since this box does not have them.
    pub fn read_at_once<T>(&self, state: &State, read: impl Fn(&WithFiles<'_>) -> T) -> (T, Vec<Manifest>) {
        let (answer, missed) = state.with_files(&read);
        let open = |it: &Manifest| Sealed::open(&it.stored, &self.kept(it.stored.digest)?).ok();
        let mut unsealed = None;
        for (manifest, sealed) in missed.iter().filter_map(|it| Some((it, open(it)?))) {
            unsealed.get_or_insert_with(|| state.clone()).unseal(manifest, sealed);
        }
        unsealed.map_or((answer, missed), |state| state.with_files(read))
    }

    async fn bytes(&self, manifest: &Manifest) -> Result<Bytes> {
        if let Some(bytes) = self.kept(manifest.stored.digest) {
            return Ok(bytes);
        }
        let fetch = self.fetch.get().ok_or_else(|| unreadable(manifest, "this box has yet to start"))?;
        let bytes = fetch(manifest.stored.object.clone()).await.map_err(|why| unreadable(manifest, why))?;
        self.keep(bytes.clone());
        Ok(bytes)
    }

    /// For any object.
    pub(crate) async fn can_read(&self, object: &Object) -> bool {
        let Some(fetch) = self.fetch.get() else { return false };
        fetch(object.clone()).await.is_ok()
    }

    pub async fn open(&self, manifest: &Manifest) -> Result<Sealed> {
        Sealed::open(&manifest.stored, &self.bytes(manifest).await?).map_err(|why| unreadable(manifest, why))
    }
}

fn unreadable(manifest: &Manifest, why: impl std::fmt::Display) -> Error {
    Error::Unavailable(format!("{manifest} cannot be read: {why}"))
}

/// The manifests that must come back before this command can be applied.
pub(crate) fn needed_for(verdict: &Verdict) -> Option<&[Position]> {
    if let Err(Refusal::Input(input::Refusal::Sealed(ids))) = verdict { Some(ids) } else { None }
}

fn command(change: Sealing) -> Bytes {
    cbor::encode(&Command::from(input::Command::Sealing(change)))
}

impl Leadership {
    /// [`Self::study`], for a read that may look at files. It runs again once it has the manifests that it missed.
    pub async fn study_files<T: Send + 'static>(
        &self,
        read: impl Fn(&WithFiles<'_>) -> T + Send + Sync + 'static,
    ) -> Result<T> {
        let (mut state, read, mut fetched, mut bytes) = (self.state(State::clone), Arc::new(read), Vec::new(), 0);
        loop {
            let read = read.clone();
            let run = move || {
                fetched.into_iter().for_each(|(manifest, sealed)| state.unseal(&manifest, sealed));
                (state.study(|it| it.with_files(&*read)), state)
            };
            let ((answer, needed), unsealed) = self.cpu.planning(run).await;
            if needed.is_empty() {
                return Ok(answer);
            }
            bytes += needed.iter().map(|it| it.stored.object.bytes).sum::<u64>();
            if bytes > BYTES_PER_READ_MAX {
                let why = "these windows have too many files for one job: read fewer at a time";
                return Err(Refusal::Invalid(why.into()).into());
            }
            let fetch = |manifest| {
                let manifests = self.manifests.clone();
                async move { manifests.open(&manifest).await.map(|sealed| (manifest, sealed)) }
            };
            let fetches = Vec::from_iter(needed.into_iter().map(fetch));
            (state, fetched) = (unsealed, stream::iter(fetches).buffered(FETCHES_AT_ONCE_MAX).try_collect().await?);
        }
    }

    /// Brings these manifests' files back to the voters.
    pub async fn unseal(&self, ids: &[Position]) -> Result<()> {
        let unseal = async |id| {
            self.unseal_one(id).await?;
            if ids.len() > FETCHES_AT_ONCE_MAX {
                *self.manifests.unsealed_many_at.lock() = Some(Instant::now());
            }
            Ok(())
        };
        // One that cannot be read does not undo the work on the others.
        join_all(Vec::from_iter(ids.iter().copied().map(unseal))).await.into_iter().collect()
    }

    async fn unseal_one(&self, id: Position) -> Result<()> {
        let _lane = self.manifests.unsealing[id as usize % UNSEALED_AT_ONCE_MAX].lock().await;
        if let Some(manifest) = self.state(|state| state.input().manifest(id).cloned()) {
            let bytes = self.manifests.bytes(&manifest).await?;
            cbor::decode::<Verdict>(&self.log.record(command(Sealing::Unseal(id, bytes.into()))).await?)??;
        }
        Ok(())
    }

    /// For a forced recovery, which must end even if the log that it chose lists manifests that are gone.
    pub(crate) async fn unseal_or_give_up(&self, ids: &[Position]) -> Result<()> {
        let settle = async |id| {
            let mut failed_at = None;
            while let Err(error) = self.unseal_one(id).await {
                if failed_at.get_or_insert_with(Instant::now).elapsed() >= self.context.pace.stretch(RECOVERY_WAIT_MAX)
                {
                    tracing::error!(%error, "a forced recovery gives up a manifest's files");
                    let (what, by) =
                        (format!("gave up some files, since {error}"), Stamp { who: "recovery".into(), unix_ms: 0 });
                    self.log.record(cbor::encode(&Command::Note { what, by })).await?;
                    self.log.record(command(Sealing::GiveUp(id))).await?;
                    break;
                }
                sleep(RETRY_DELAY).await;
            }
            Ok(())
        };
        join_all(Vec::from_iter(ids.iter().copied().map(settle))).await.into_iter().collect()
    }
}
