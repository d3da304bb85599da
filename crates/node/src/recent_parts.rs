//! The parts of outputs that this box has lately fetched, so that a crowd of readers costs the airtime of one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};
use tokio::time::{Instant, sleep};
use xorcast_model::{Digest, Object, OutputPart};
use xorcast_net::Class;
use xorcast_vault::Vault;

use crate::{Error, Result};

const BYTES_MAX: u64 = 16 << 20;
const PARTS_MAX: usize = 256;
/// The readers of a result come within seconds of each other.
const AGE_MAX: Duration = Duration::from_secs(60);
const LEASE_WAIT_MAX: Duration = Duration::from_secs(10);
const LEASE_RETRY_DELAY: Duration = Duration::from_millis(50);
/// For a reader that has given up to come back, on a fast link.
const RETURN_WAIT: Duration = Duration::from_secs(10);

type Chunks = Arc<Fetched>;
type Lease = Vec<Chunks>;

#[derive(Default)]
pub(crate) struct Fetched {
    chunks: OnceCell<Vec<Bytes>>,
    /// Each that waits has a receiver. It counts all that have come.
    readers: watch::Sender<u64>,
}

impl Fetched {
    /// The fetch goes on when its reader gives up, or on a thin link an impatient client would never get anything. But a crowd's
    /// would then fill the keepers' segments for minutes, so it ends once no reader has come for `return_wait`.
    async fn read(
        self: Arc<Self>,
        return_wait: Duration,
        fetch: impl Future<Output = Result<Vec<Bytes>>> + Send + 'static,
    ) -> Result<Vec<Bytes>> {
        let _reading = self.readers.subscribe();
        self.readers.send_modify(|count| *count += 1);
        let fetch = async move {
            tokio::select! { biased;
                chunks = self.chunks.get_or_try_init(|| fetch) => chunks.cloned(),
                () = self.until_forsaken(return_wait) => Err(Error::unavailable("its readers have gone")),
            }
        };
        tokio::spawn(fetch).await.map_err(Error::unavailable)?
    }

    async fn until_forsaken(&self, return_wait: Duration) {
        loop {
            self.readers.closed().await;
            let count = *self.readers.borrow();
            sleep(return_wait).await;
            if count == *self.readers.borrow() {
                return;
            }
        }
    }
}

struct Part {
    digest: Digest,
    bytes: u64,
    asked_at: Instant,
    chunks: Chunks,
}

impl Part {
    fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.chunks) > 1
    }
}

/// The one that was last asked for comes first.
#[derive(Default)]
pub(crate) struct RecentParts(Mutex<VecDeque<Part>>);

impl RecentParts {
    /// Keeps the objects that these are excerpts of, for as long as the lease lives. Objects take turns in an output, so
    /// one that was dropped would be fetched again for each of its excerpts. Many excerpts are worth a wait for room.
    pub async fn lease(&self, parts: &[OutputPart]) -> Option<Lease> {
        let excerpts = Vec::from_iter(parts.iter().filter(|part| part.object.excerpt.is_some()));
        let wholes = BTreeMap::from_iter(excerpts.iter().map(|it| it.object.whole()).map(|it| (it.digest, it.bytes)));
        let may_wait = excerpts.len() > PARTS_MAX && has_room_for(&wholes);
        let give_up = Instant::now() + if may_wait { LEASE_WAIT_MAX } else { Duration::ZERO };
        loop {
            match self.try_to_lease(&wholes) {
                None if Instant::now() < give_up => sleep(LEASE_RETRY_DELAY).await,
                lease => return lease,
            }
        }
    }

    fn try_to_lease(&self, wholes: &BTreeMap<Digest, u64>) -> Option<Lease> {
        let parts = &mut *self.0.lock();
        let used = parts.iter().filter(|part| part.is_in_use()).map(|part| (part.digest, part.bytes));
        has_room_for(&used.chain(wholes.clone()).collect())
            .then(|| wholes.iter().map(|(&digest, &bytes)| entry(parts, digest, bytes)).collect())
    }

    /// Those who ask while a fetch is under way wait for it. If it fails, the next of them tries.
    pub async fn fetch(&self, vault: Vault, object: Object, slowness: f64) -> Result<Vec<Bytes>> {
        let chunks = entry(&mut self.0.lock(), object.digest, object.bytes);
        let fetch = async move { Ok(vault.fetch_all(Class::Output, &object).await?) };
        chunks.read(RETURN_WAIT.mul_f64(slowness), fetch).await
    }
}

fn has_room_for(objects: &BTreeMap<Digest, u64>) -> bool {
    objects.len() <= PARTS_MAX && objects.values().sum::<u64>() <= BYTES_MAX
}

fn entry(parts: &mut VecDeque<Part>, digest: Digest, bytes: u64) -> Chunks {
    parts.retain(|part| part.is_in_use() || part.asked_at.elapsed() < AGE_MAX);
    let known = parts.iter().position(|part| part.digest == digest).and_then(|at| parts.remove(at));
    let chunks = known.map(|part| part.chunks).unwrap_or_default();
    let used = parts.iter().filter(|part| part.is_in_use()).map(|part| (part.digest, part.bytes));
    if has_room_for(&used.chain([(digest, bytes)]).collect()) {
        parts.push_front(Part { digest, bytes, asked_at: Instant::now(), chunks: chunks.clone() });
    }
    while (parts.len() > PARTS_MAX || parts.iter().map(|part| part.bytes).sum::<u64>() > BYTES_MAX)
        && let Some(oldest) = parts.iter().rposition(|part| !part.is_in_use())
    {
        parts.remove(oldest);
    }
    chunks
}

#[tokio::test(start_paused = true)]
async fn a_fetch_outlasts_an_impatient_reader_and_not_one_that_has_gone() {
    let is_fetched_after = async |visits: u32| {
        let part = Chunks::default();
        for _ in 0..visits {
            let fetch = async {
                sleep(RETURN_WAIT * 3).await;
                Ok(Vec::new())
            };
            _ = tokio::time::timeout(RETURN_WAIT / 10, part.clone().read(RETURN_WAIT, fetch)).await;
            sleep(RETURN_WAIT / 2).await;
        }
        sleep(RETURN_WAIT * 10).await;
        part.chunks.initialized()
    };
    assert_eq!([is_fetched_after(1).await, is_fetched_after(5).await], [false, true]);
}

#[test]
fn downloads_do_not_push_out_what_another_has_leased() {
    let wholes = |output: u8| BTreeMap::from_iter((0..24).map(|it| (Digest::of(&[output, it]), 500_000)));
    let recent = RecentParts::default();
    let lease = recent.try_to_lease(&wholes(0)).unwrap();
    assert!(recent.try_to_lease(&wholes(0)).is_some() && recent.try_to_lease(&wholes(1)).is_none());
    wholes(1).into_iter().for_each(|(digest, bytes)| _ = entry(&mut recent.0.lock(), digest, bytes));
    assert!(lease.iter().all(|chunks| Arc::strong_count(chunks) == 2));
    drop(lease);
    assert!(recent.try_to_lease(&wholes(1)).is_some());
}
