//! Streams a committed job's output from the boxes that hold it.
//!
//! A download takes megabytes, so only some run at once. One whose reader is slow lets go of all that it holds when
//! others need the room, and goes on from the same byte when its reader does.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, future, stream};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use xorcast_catalog::{Committed, Job, Place};
use xorcast_model::OutputPart;
use xorcast_model::engine::OutputFormat;

use crate::{Error, ErrorKind, Node, Result};

/// A part is a few megabytes compressed.
const PARTS_AT_ONCE_MAX: usize = 4;
/// Short frames are inflated together, to about this size.
const INFLATED_BYTES: u64 = 1 << 20;
/// A download that has given up its turn holds only a piece or two.
const PIECE_BYTES: usize = 16 << 10;
/// For all downloads together.
const HELD_BYTES_MAX: u32 = 64 << 20;
/// How long in all a turn may be spent waiting for its reader, while others wait for a turn.
const READER_WAIT_MAX: Duration = Duration::from_millis(250);

pub struct OutputFile {
    pub format: OutputFormat,
    pub is_provisional: bool,
    pub since_pin: xorcast_catalog::SincePin,
    /// What `pieces` add up to.
    pub bytes: u64,
    /// Each was checked against the digest in the log.
    pub pieces: BoxStream<'static, Result<Bytes>>,
}

pub(crate) struct Turns {
    bytes: Semaphore,
    /// Each download that waits for a turn has a receiver.
    waiting: watch::Sender<()>,
}

impl Default for Turns {
    fn default() -> Self {
        Self { bytes: Semaphore::new(HELD_BYTES_MAX as usize), waiting: watch::Sender::new(()) }
    }
}

impl Turns {
    async fn wanted_after(&self, wait: Duration) {
        sleep(wait).await;
        while self.waiting.receiver_count() == 0 {
            sleep(READER_WAIT_MAX).await;
        }
    }

    /// Sends what `open` gives from `offset` on. It is opened anew for each turn.
    async fn send(
        &self,
        held_bytes: u32,
        mut offset: u64,
        open: impl Fn(u64) -> BoxStream<'static, Result<Bytes>>,
        reader: mpsc::Sender<Bytes>,
    ) -> Result<()> {
        'turns: while reader.reserve().await.is_ok() {
            let waiting = self.waiting.subscribe();
            let _turn = self.bytes.acquire_many(held_bytes).await;
            drop(waiting);
            let (mut inflated, mut patience) = (open(offset), READER_WAIT_MAX);
            while let Some(bytes) = inflated.try_next().await? {
                for piece in bytes.chunks(PIECE_BYTES) {
                    let began = Instant::now();
                    tokio::select! { biased;
                        // A slice would keep all of `bytes` alive.
                        _ = reader.send(Bytes::copy_from_slice(piece)) => offset += piece.len() as u64,
                        () = self.wanted_after(patience) => continue 'turns,
                    }
                    patience = patience.saturating_sub(began.elapsed());
                }
            }
            break;
        }
        Ok(())
    }
}

impl Node {
    /// The output from `offset` on.
    pub async fn output(&self, id: &str, offset: u64) -> Result<OutputFile> {
        self.output_of(&self.find_job(id).await?, offset)
    }

    pub(crate) fn output_of(&self, job: &Job, offset: u64) -> Result<OutputFile> {
        let (id, length) = (&job.id, job.output_bytes().unwrap_or(0));
        let Committed { output, moved, .. } =
            job.committed().ok_or_else(|| Error::new(ErrorKind::NotNow, format!("job {id:?} has not committed")))?;
        let expired = || {
            Error::new(ErrorKind::NotFound, format!("the output of job {id:?} has expired, by its schedule's --keep"))
        };
        let place = moved.as_ref().map(|it| it.place.clone().ok_or_else(expired)).transpose()?;
        let bytes =
            length.checked_sub(offset).ok_or_else(|| Error::invalid(format!("the output has {length} bytes")))?;
        let (node, parts, (sender, mut receiver)) = (self.clone(), Arc::from(&output.parts[..]), mpsc::channel(1));
        let start = async move {
            let sending = AbortOnDropHandle::new(tokio::spawn(async move {
                let open = |offset| match place.clone() {
                    Some(place) => node.unpacked(place, offset),
                    None => node.inflated(Arc::clone(&parts), offset),
                };
                node.download_turns.send(held_bytes(&parts, length), offset, open, sender).await
            }));
            let end = async { sending.await.map_err(Error::unavailable)?.map(|()| None) };
            let end = stream::once(end).try_filter_map(future::ok);
            stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok).chain(end)
        };
        let pieces = stream::once(start).flatten().boxed();
        Ok(OutputFile {
            format: job.format,
            is_provisional: job.is_provisional(),
            since_pin: job.since_pin,
            bytes,
            pieces,
        })
    }

    fn unpacked(&self, place: Place, offset: u64) -> BoxStream<'static, Result<Bytes>> {
        let node = self.clone();
        // It goes on when its reader gives up, as a part's fetch does.
        let whole = tokio::spawn(async move { node.moved_output(&place).await });
        stream::once(async move { Ok(whole.await.map_err(Error::unavailable)??.slice(offset as usize..)) }).boxed()
    }

    pub(crate) fn inflated(&self, parts: Arc<[OutputPart]>, offset: u64) -> BoxStream<'static, Result<Bytes>> {
        let node = self.clone();
        // A revision's parts are excerpts of a few objects, and the next revision will have most of them too.
        let start = async move {
            let lease = node.recent_parts.lease(&parts).await;
            node.inflated_from(parts, offset, lease.is_some()).inspect(move |_| _ = lease.is_some())
        };
        stream::once(start).flatten().boxed()
    }

    fn inflated_from(
        &self,
        parts: Arc<[OutputPart]>,
        offset: u64,
        takes_wholes: bool,
    ) -> BoxStream<'static, Result<Bytes>> {
        let (mut first, mut skip) = (0, offset);
        while let Some(part) = parts.get(first).filter(|part| part.bytes <= skip) {
            (first, skip) = (first + 1, skip - part.bytes);
        }
        let (node, cpu) = (self.clone(), self.cpu.clone());
        let fetch = move |OutputPart { object, bytes }| {
            let node = node.clone();
            async move {
                let (fetched, before) = match object.excerpt.filter(|_| takes_wholes) {
                    Some(excerpt) => (object.whole().into_owned(), excerpt.first_chunk as usize),
                    None => (object.clone(), 0),
                };
                let own = node.recent_parts.fetch(node.vault.clone(), fetched).await?.into_iter().skip(before);
                let at_once = (u64::from(object.chunks) * INFLATED_BYTES / bytes.max(1)).max(1);
                Ok::<_, Error>(stream::iter(own.take(object.chunks as usize)).chunks(at_once as usize).map(Ok))
            }
        };
        let inflate = move |frames: Vec<Bytes>| {
            let cpu = cpu.clone();
            async move { Ok(Bytes::from(cpu.brief(move || zstd::decode_all(&*frames.concat())).await?)) }
        };
        let parts = stream::iter(first..parts.len()).map(move |index| parts[index].clone());
        let frames = parts.map(fetch).buffered(PARTS_AT_ONCE_MAX).try_flatten();
        let skipped = move |mut piece: Bytes| {
            let skipped = skip.min(piece.len() as u64);
            piece.advance(skipped as usize);
            skip -= skipped;
            piece
        };
        frames.and_then(inflate).map_ok(skipped).boxed()
    }
}

/// About the most that a download holds at once. A short one takes no turn.
fn held_bytes(parts: &[OutputPart], length: u64) -> u32 {
    if length <= 2 * PIECE_BYTES as u64 {
        return 0;
    }
    // One that has no parts comes whole from its volume.
    let largest = parts.iter().map(|part| part.object.whole().bytes).max().unwrap_or(length);
    let fetched = largest * parts.len().clamp(1, PARTS_AT_ONCE_MAX) as u64;
    (fetched + length.min(2 * INFLATED_BYTES)).min(HELD_BYTES_MAX.into()) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stalled_readers_hold_nothing_and_lose_nothing() {
        let file = Bytes::from_iter((0..10 * PIECE_BYTES).map(|at| (at % 251) as u8));
        let (turns, held) = (Arc::new(Turns::default()), Arc::new(()));
        let start = |_| {
            let ((sender, receiver), turns, file) = (mpsc::channel(1), turns.clone(), file.clone());
            let held = Arc::downgrade(&held);
            let open = move |offset| {
                let held = held.upgrade();
                stream::iter([Ok(file.slice(offset as usize..))]).inspect(move |_| _ = held.is_some()).boxed()
            };
            tokio::spawn(async move { turns.send(HELD_BYTES_MAX / 2, 0, open, sender).await });
            receiver
        };
        let readers: Vec<_> = (0..20).map(start).collect();
        sleep(20 * READER_WAIT_MAX).await;
        assert!(Arc::strong_count(&held) - 1 <= 2);
        for mut reader in readers {
            assert!(!reader.is_empty());
            assert_eq!(stream::poll_fn(|context| reader.poll_recv(context)).collect::<Vec<_>>().await.concat(), file);
        }
    }
}
