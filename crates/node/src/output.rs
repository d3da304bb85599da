//! Streams a committed job's output from the boxes that hold it.
//!
//! A download takes megabytes, so only some run at once. One whose reader is slow lets go of all that it holds when
//! others need the room, and goes on from the same byte when its reader does.

use std::ops::{Range, RangeInclusive};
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

/// A part is a few megabytes compressed at most. More of the short ones are fetched at once, as each takes a round trip.
const PARTS_AT_ONCE: RangeInclusive<u64> = 4..=32;
const FETCHED_BYTES: u64 = 8 << 20;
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

impl OutputFile {
    fn of(job: &Job, bytes: u64, pieces: BoxStream<'static, Result<Bytes>>) -> Self {
        Self { format: job.format, is_provisional: job.is_provisional(), since_pin: job.since_pin, bytes, pieces }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Form {
    Text,
    Stored,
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
        let (length, (parts, place)) = (job.output_bytes().unwrap_or(0), whereabouts(job)?);
        let bytes =
            length.checked_sub(offset).ok_or_else(|| Error::invalid(format!("the output has {length} bytes")))?;
        let (node, held, parts) = (self.clone(), held_bytes(parts, length), Arc::from(parts));
        let open = move |offset| match place.clone() {
            Some(place) => node.unpacked(place, offset),
            None => node.inflated(Arc::clone(&parts), offset),
        };
        Ok(OutputFile::of(job, bytes, self.in_turns(held, offset, open)))
    }

    /// One of about equal slices of the output, in zstd frames as it is stored, and where in the output its text belongs.
    pub async fn output_slice(&self, id: &str, slice: u32, slices: u32) -> Result<(OutputFile, Range<u64>)> {
        if slice >= slices {
            return Err(Error::invalid("slice counts from 0, and must be less than slices"));
        }
        let job = self.find_job(id).await?;
        let (parts, None) = whereabouts(&job)? else {
            return Err(Error::new(ErrorKind::NotNow, "the output is in a volume: fetch it from /v1/job/output"));
        };
        let (before, own) = slice_of(parts, slice, slices);
        let (text_bytes, bytes) = (own.iter().map(|it| it.bytes).sum(), own.iter().map(|it| it.object.bytes).sum());
        let (node, held, own) = (self.clone(), held_bytes(own, text_bytes), Arc::from(own));
        let open = move |offset| node.read_parts(Arc::clone(&own), offset, Form::Stored);
        Ok((OutputFile::of(&job, bytes, self.in_turns(held, 0, open)), before..before + text_bytes))
    }

    fn in_turns(
        &self,
        held_bytes: u32,
        offset: u64,
        open: impl Fn(u64) -> BoxStream<'static, Result<Bytes>> + Send + 'static,
    ) -> BoxStream<'static, Result<Bytes>> {
        let (node, (sender, mut receiver)) = (self.clone(), mpsc::channel(1));
        let start = async move {
            let send = async move { node.download_turns.send(held_bytes, offset, open, sender).await };
            let sending = AbortOnDropHandle::new(tokio::spawn(send));
            let end = async { sending.await.map_err(Error::unavailable)?.map(|()| None) };
            let end = stream::once(end).try_filter_map(future::ok);
            stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok).chain(end)
        };
        stream::once(start).flatten().boxed()
    }

    fn unpacked(&self, place: Place, offset: u64) -> BoxStream<'static, Result<Bytes>> {
        let node = self.clone();
        // It goes on when its reader gives up, as a part's fetch does.
        let whole = tokio::spawn(async move { node.moved_output(&place).await });
        stream::once(async move { Ok(whole.await.map_err(Error::unavailable)??.slice(offset as usize..)) }).boxed()
    }

    pub(crate) fn inflated(&self, parts: Arc<[OutputPart]>, offset: u64) -> BoxStream<'static, Result<Bytes>> {
        self.read_parts(parts, offset, Form::Text)
    }

    fn read_parts(&self, parts: Arc<[OutputPart]>, offset: u64, form: Form) -> BoxStream<'static, Result<Bytes>> {
        let node = self.clone();
        // A revision's parts are excerpts of a few objects, and the next revision will have most of them too.
        let start = async move {
            let lease = node.recent_parts.lease(&parts).await;
            node.read_from(parts, offset, form, lease.is_some()).inspect(move |_| _ = lease.is_some())
        };
        stream::once(start).flatten().boxed()
    }

    fn read_from(
        &self,
        parts: Arc<[OutputPart]>,
        offset: u64,
        form: Form,
        takes_wholes: bool,
    ) -> BoxStream<'static, Result<Bytes>> {
        let (mut first, mut skip) = (0, offset);
        let length = |part: &OutputPart| if form == Form::Text { part.bytes } else { part.object.bytes };
        while let Some(length) = parts.get(first).map(length).filter(|&length| length <= skip) {
            (first, skip) = (first + 1, skip - length);
        }
        let (node, cpu) = (self.clone(), self.cpu.clone());
        let fetch = move |OutputPart { object, bytes }| {
            let node = node.clone();
            async move {
                let (fetched, before) = match object.excerpt.filter(|_| takes_wholes) {
                    Some(excerpt) => (object.whole().into_owned(), excerpt.first_chunk as usize),
                    None => (object.clone(), 0),
                };
                let chunks = node.recent_parts.fetch(node.vault.clone(), fetched, node.link.slowness()).await?;
                let own = chunks.into_iter().skip(before);
                let at_once = (u64::from(object.chunks) * INFLATED_BYTES / bytes.max(1)).max(1);
                Ok::<_, Error>(stream::iter(own.take(object.chunks as usize)).chunks(at_once as usize).map(Ok))
            }
        };
        let inflate = move |frames: Vec<Bytes>| {
            let cpu = cpu.clone();
            async move {
                Ok(Bytes::from(match form {
                    Form::Text => cpu.brief(move || zstd::decode_all(&*frames.concat())).await?,
                    Form::Stored => frames.concat(),
                }))
            }
        };
        let at_once = parts_at_once(&parts);
        let parts = stream::iter(first..parts.len()).map(move |index| parts[index].clone());
        let frames = parts.map(fetch).buffered(at_once).try_flatten();
        let skipped = move |mut piece: Bytes| {
            let skipped = skip.min(piece.len() as u64);
            piece.advance(skipped as usize);
            skip -= skipped;
            piece
        };
        frames.and_then(inflate).map_ok(skipped).boxed()
    }
}

/// A committed output's parts, or else its place in a volume.
fn whereabouts(job: &Job) -> Result<(&[OutputPart], Option<Place>)> {
    let id = &job.id;
    let Committed { output, moved, .. } =
        job.committed().ok_or_else(|| Error::new(ErrorKind::NotNow, format!("job {id:?} has not committed")))?;
    let expired =
        || Error::new(ErrorKind::NotFound, format!("the output of job {id:?} has expired, by its schedule's --keep"));
    Ok((&output.parts, moved.as_ref().map(|it| it.place.clone().ok_or_else(expired)).transpose()?))
}

/// The parts whose middles lie in the slice, and the bytes of text before them. Excerpts of one object lie all over an
/// output, and each slice would fetch it whole, so then the first slice has everything.
fn slice_of(parts: &[OutputPart], slice: u32, slices: u32) -> (u64, &[OutputPart]) {
    let text_bytes = |parts: &[OutputPart]| parts.iter().map(|part| part.bytes).sum::<u64>();
    let (length, has_excerpts) = (text_bytes(parts), parts.iter().any(|part| part.object.excerpt.is_some()));
    let first_of = |slice: u32| {
        if slice == slices || (has_excerpts && slice > 0) {
            return parts.len();
        }
        let (start, mut end) = (u128::from(length) * u128::from(slice) / u128::from(slices), 0);
        let is_before = |part: &&OutputPart| {
            end += part.bytes;
            u128::from(end - part.bytes / 2) < start
        };
        parts.iter().take_while(is_before).count()
    };
    let first = first_of(slice);
    (text_bytes(&parts[..first]), &parts[first..first_of(slice + 1)])
}

fn largest_bytes(parts: &[OutputPart]) -> Option<u64> {
    parts.iter().map(|part| part.object.whole().bytes).max()
}

fn parts_at_once(parts: &[OutputPart]) -> usize {
    let fitting = FETCHED_BYTES / largest_bytes(parts).unwrap_or(0).max(1);
    fitting.clamp(*PARTS_AT_ONCE.start(), *PARTS_AT_ONCE.end()) as usize
}

/// About the most that a download holds at once. A short one takes no turn.
fn held_bytes(parts: &[OutputPart], length: u64) -> u32 {
    if length <= 2 * PIECE_BYTES as u64 {
        return 0;
    }
    // One that has no parts comes whole from its volume.
    let fetched = largest_bytes(parts).unwrap_or(length) * parts.len().clamp(1, parts_at_once(parts)) as u64;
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
