//! Parses a file into chunks, and stores them as objects while the parsing goes on.

use std::io::ErrorKind::{IsADirectory, NotFound, NotSeekable, PermissionDenied};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use xorcast_catalog::Position;
use xorcast_catalog::input::{Command, File, Spills};
use xorcast_model::engine::{FileRead, TableInfo};
use xorcast_model::{Blob, CheckedPath, Digest, Object, SegmentId, Window};
use xorcast_net::Urgency;
use xorcast_vault::{Freshness, VaultError};

use crate::history::urgency;
use crate::unlisted::Reading;
use crate::{Digests, Error, Filled, Ingester, Packer, Pass, Result, Tally, TimedFile, topic};

pub const PUTS_AT_ONCE_MAX: usize = 4;
const PUT_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub struct Delivery {
    pub name: String,
    pub path: CheckedPath,
    /// Stands for the digests of a file that is not on a disk.
    pub content: Option<Digest>,
}

impl Delivery {
    /// Call it before the first reading, and what it gives after the last. A file is opened for each of them, so one that
    /// is replaced meanwhile would have its rows listed under another's digest.
    pub fn watch(&self) -> impl Fn() -> Result<()> + use<> {
        let Self { name, path, .. } = self.clone();
        let status = move || {
            let it = std::fs::metadata(path.as_path()).ok()?;
            Some((it.dev(), it.ino(), it.len(), it.ctime(), it.ctime_nsec()))
        };
        let before = status();
        move || match status() == before {
            true => Ok(()),
            false => Err(Error::unavailable(format!("{name} changed while it was read: send it again"))),
        }
    }
}

/// A whole file, under one window. It counts only once it is listed.
pub struct StoredFile {
    pub file: File,
    pub digests: Digests,
    /// They were left out.
    pub bad_rows: u64,
    /// The log had come this far before its objects were stored.
    pub stored_after: Position,
}

/// What came of storing all rows of a file under one window.
pub(crate) struct AllRows {
    pub tally: Tally,
    pub objects: Vec<(Window, Object)>,
    pub spills: Spills,
}

impl TimedFile<'_> {
    /// Stores all of it under one window, unless an earlier try has. The log then knows to which others its rows belong.
    pub async fn store_whole(&self, window: Window, delivery: &Delivery) -> Result<StoredFile> {
        let Self { ingester, table, position, .. } = self;
        let (mut pass, digests) =
            self.store_once(Reading::Whole(window), *position, ingester.digests_of(delivery)).await?;
        let digests = digests.expect("only a pass by time is broken off")?;
        if !pass.spills.is_empty() {
            let note =
                Command::NoteSpills { table: table.name.clone(), window, spills: std::mem::take(&mut pass.spills) };
            ingester.propose(note.into(), &pass.objects.iter().map(|it| it.1.id).collect()).await?;
        }
        let Pass { tally, objects, stored_after, .. } = pass;
        Ok(StoredFile {
            file: ingester.file_of(delivery, &tally, objects, digests)?,
            digests: Digests { unpacked: tally.unpacked, row_digest: tally.row_digest, ..digests },
            bad_rows: tally.bad_rows,
            stored_after,
        })
    }
}

impl Ingester {
    pub async fn digests_of(&self, delivery: &Delivery) -> Result<Digests> {
        let Delivery { name, path, content } = delivery.clone();
        if let Some(content) = content {
            return Ok(Digests { sha256: content, blake3: content, unpacked: None, row_digest: None });
        }
        let hash = self.cpu.heavy(move || Digests::of(path.open()?));
        hash.await.map_err(|error| match error.kind() {
            NotFound | IsADirectory | NotSeekable | PermissionDenied => Error::invalid(format!("{name}: {error}")),
            _ => Error::unavailable(format!("{name}: {error}")),
        })
    }

    /// The window only picks the cell. Also gives how many bad rows were left out.
    pub async fn store_lookup(&self, table: &TableInfo, window: Window, delivery: Delivery) -> Result<(File, u64)> {
        let (AllRows { tally, objects, .. }, digests) =
            self.store_all(table, window, &delivery.name, &delivery.path, self.digests_of(&delivery)).await?;
        Ok((self.file_of(&delivery, &tally, objects, digests?)?, tally.bad_rows))
    }

    pub(crate) async fn store_all<T>(
        &self,
        table: &TableInfo,
        window: Window,
        name: &str,
        path: &CheckedPath,
        meanwhile: impl Future<Output = T>,
    ) -> Result<(AllRows, T)> {
        let (sender, filled) = self.turn_to_parse().await;
        let mut packer = Packer::new(self.scratch.for_job(), window, sender);
        let (engine, definition) = (self.engine.clone(), self.definition_for(table));
        let (name, path) = (name.to_owned(), path.clone());
        let parse = self.cpu.heavy(move || {
            let mut spills = Spills::default();
            let mut note = |own| {
                if own != window {
                    spills.add(own)
                }
            };
            let read = engine.read_noting_windows(&definition, &path, &name, &mut |it| packer.push(it), &mut note)?;
            packer.flush().map(|()| (read, spills))
        });
        let now_unix_ms = self.host.unix_ms();
        let is_urgent = |window: Window| !table.is_lookup && window.is_closing(now_unix_ms, table.window_s);
        let urgency = if table.is_lookup { Urgency::Due } else { urgency(window, now_unix_ms, table.window_s) };
        let puts = filled.map(|filled| urgency.scope(self.put(table, filled, is_urgent)));
        let objects = puts.buffered(PUTS_AT_ONCE_MAX).try_concat();
        // The hashing comes after the parsing, so that it hides behind the broadcast.
        let read = async { Ok((parse.await?, meanwhile.await)) };
        let (((FileRead { rows, bad_rows, unpacked, row_digest }, spills), result), objects) =
            futures::try_join!(read, objects)?;
        let mut tally = Tally::default();
        (tally.rows, tally.bad_rows, tally.unpacked, tally.row_digest) =
            ([(window, rows)].into(), bad_rows, unpacked, row_digest);
        Ok((AllRows { tally, objects, spills }, result))
    }

    fn file_of(
        &self,
        delivery: &Delivery,
        tally: &Tally,
        objects: Vec<(Window, Object)>,
        digests: Digests,
    ) -> Result<File> {
        let (node, segment, name) = (self.link.id(), self.segment()?, delivery.name.clone());
        let objects = objects.into_iter().map(|(_, object)| object).collect();
        Ok(File { node, segment, name, content: digests.blake3, rows: tally.good_rows(), objects })
    }

    pub fn segment(&self) -> Result<SegmentId> {
        self.link.grid().segment_of(self.link.id()).ok_or_else(|| Error::unavailable("this box has left the grid"))
    }

    /// The queue from a file's parser to its puts. The next file waits until it has been emptied: a large file takes over
    /// 100 MiB to sort, and is parsed faster than a busy segment carries it.
    pub async fn turn_to_parse(&self) -> (mpsc::UnboundedSender<Filled>, impl Stream<Item = Filled> + use<>) {
        let turn = self.turns.parsing.clone().lock_owned().await;
        // The parser must not block, because the simulator runs it on the only thread. Scratch bounds this queue.
        let (sender, filled) = mpsc::unbounded();
        (
            sender,
            stream::unfold((filled, turn), async |(mut filled, turn)| Some((filled.next().await?, (filled, turn)))),
        )
    }

    /// Stores one object. If it is for several windows, each gets an excerpt.
    pub async fn put(
        &self,
        table: &TableInfo,
        filled: Filled,
        is_urgent: impl Fn(Window) -> bool,
    ) -> Result<Vec<(Window, Object)>> {
        let &(window, _) = filled.last().expect("a packer sends nothing empty");
        let blobs = Vec::from_iter(filled.iter().flat_map(|(_, blobs)| blobs.clone()));
        let bytes = blobs.iter().map(Blob::len).sum();
        let _turn = self.turns.sending.turn_for(bytes, self.scratch.budget().limit_bytes()).await;
        let chunks = self.cpu.brief(move || blobs.iter().map(Blob::read_all).collect::<std::io::Result<_>>()).await?;
        let open_ms = window.close_unix_ms(table.window_s).saturating_sub(self.host.unix_ms()).max(0);
        let fresh = Freshness { topic: topic(&table.name, window), open_for: Duration::from_millis(open_ms as u64) };
        let whole = self
            .put_chunks(table, chunks, window, Some(fresh).filter(|_| filled.len() == 1), is_urgent(window))
            .await?;
        if filled.len() == 1 {
            return Ok(vec![(window, whole)]);
        }
        let mut next_chunk = 0;
        let excerpt = |(window, blobs): (Window, Vec<Blob>)| {
            let (first, chunks) = (next_chunk, blobs.len() as u32);
            next_chunk += chunks;
            (window, whole.excerpt(first, chunks, blobs.iter().map(|blob| blob.len() as u64).sum()))
        };
        Ok(filled.into_iter().map(excerpt).collect())
    }

    async fn put_chunks(
        &self,
        table: &TableInfo,
        chunks: Vec<Bytes>,
        window: Window,
        fresh: Option<Freshness>,
        is_urgent: bool,
    ) -> Result<Object> {
        let design = self.host.design_for(window).await?;
        // A segment that stalls for a second makes all its boxes look dead, and then they are back.
        let deadline = self.catalog.deadline();
        loop {
            let outcome = if let Some(job) = self.passing.filter(|_| !table.is_lookup) {
                let (purpose, topic) = (xorcast_vault::Purpose::Intermediate { job }, fresh.map(|it| it.topic));
                self.vault.put_by(Vec::clone(&chunks), purpose, design, topic, false).await
            } else {
                self.vault.put_rows(Vec::clone(&chunks), table, window, design, fresh, is_urgent).await
            };
            match outcome {
                Err(VaultError::Unavailable { .. }) if Instant::now() < deadline => sleep(PUT_RETRY_DELAY).await,
                outcome => return Ok(outcome?),
            }
        }
    }
}
