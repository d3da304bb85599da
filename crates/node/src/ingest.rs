//! Takes in files.
//!
//! A file is parsed into chunks, its chunks are stored as objects while the parsing goes on, and then one entry in the
//! log lists them. Only that entry makes any of it count, so a file that fails at its last line leaves nothing but
//! orphans for the sweep.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Applied, Command, File, NAME_BYTES_MAX, Owner, Refusal, Source, Spills};
use xorcast_model::engine::{EngineError, TableInfo};
use xorcast_model::{Blob, Digest, Object, Scratch, SegmentId, Window};
use xorcast_vault::{BROADCAST_BYTES_MAX, Freshness, OBJECT_CHUNKS_MAX, Protection, Purpose, VaultError};

use crate::api::Acknowledged;
use crate::listing::Digests;
use crate::standing::topic;
use crate::{Error, ErrorKind, Node, Result};

/// Enough for one file's broadcast and log entry to hide behind the parsing of the next.
pub const FILES_AT_ONCE_MAX: usize = 4;
/// With the two limits around it, this keeps 32 MiB in flight. The rest waits in scratch, and spills if it must.
const OBJECT_BYTES: usize = BROADCAST_BYTES_MAX;
pub(crate) const PUTS_AT_ONCE_MAX: usize = 4;
const PUT_RETRY_DELAY: Duration = Duration::from_millis(500);
const REFUSALS_NAMED_MAX: usize = 10;
/// Picks the cell for a lookup table, which has no window of its own.
const LOOKUP_WINDOW: Window = Window { start_unix_s: 0 };

#[derive(Clone, Debug)]
pub struct Delivery {
    pub name: String,
    pub path: PathBuf,
    /// Stands for the digests of a file that is not on a disk.
    pub content: Option<Digest>,
}

impl Node {
    /// Returns once every file would survive the loss of any s boxes. A window's files are taken or refused one by
    /// one. A lookup table's files become its new version together, or not at all.
    pub async fn ingest(
        &self,
        who: &str,
        table: &str,
        window: Option<Window>,
        deliveries: Vec<Delivery>,
    ) -> Result<Vec<Acknowledged>> {
        if let Some(odd) = deliveries.iter().find(|it| !(1..=NAME_BYTES_MAX).contains(&it.name.len())) {
            return Err(Error::invalid(format!("{:?}: a file's name must have 1 to {NAME_BYTES_MAX} bytes", odd.name)));
        }
        let table = &self.table_info(self.table(table).await?.definition).await?;
        if table.is_lookup {
            return self.load_lookup(who, table, deliveries).await;
        }
        let window = window.ok_or_else(|| Error::invalid(format!("files of table {:?} need a window", table.name)))?;
        crate::receipt::check_start(window, table.window_s)?;
        let outcomes = stream::iter(deliveries).map(|delivery| self.add_file(table, window, delivery));
        // A bad file holds back no other. A box that is cut off says so once, not after a wait for each file.
        let verdicts = outcomes.buffered(FILES_AT_ONCE_MAX).map(|outcome| match outcome {
            Err(error) if error.kind == ErrorKind::Unavailable => Err(error),
            verdict => Ok(verdict),
        });
        all_or_refusals(verdicts.try_collect().await?)
    }

    async fn add_file(&self, table: &TableInfo, window: Window, delivery: Delivery) -> Result<Acknowledged> {
        let _turn = self.ingesting.acquire().await;
        let (node, name, deadline) = (self.link.id(), delivery.name.clone(), self.deadline());
        let listed = self.catalog.file(table.name.clone(), window, node, name.clone(), deadline);
        let (stored_after, listed) = tokio::try_join!(self.catalog.position(deadline), listed)?;
        let (file, digests) = match listed {
            None => self.store(table, window, delivery).await?,
            Some(file) => match self.digests_of(&delivery).await? {
                digests if digests.blake3 != file.content => {
                    return Err(Refusal::FileDiffers { node, window, name }.into());
                }
                digests if self.vault.is_confirmed(&file.objects, Protection::Shards).await => (file, digests),
                _ => self.store(table, window, delivery).await?,
            },
        };
        let rows = file.rows;
        let delivery = xorcast_catalog::Delivery {
            source: Source::new(node, Source::INGEST),
            sha256: digests.sha256,
            blake3: digests.blake3,
            window_s: table.window_s,
            arrived_in: window,
            parts: vec![(window, file)],
            is_complete: true,
            set_aside_rows: 0,
            stored_after,
            replaces: BTreeSet::new(),
        };
        let delivered = self.list(&table.name, delivery).await?;
        Ok(Acknowledged { name, rows, is_new: delivered.is_new, same_as: delivered.twin })
    }

    async fn load_lookup(&self, who: &str, table: &TableInfo, deliveries: Vec<Delivery>) -> Result<Vec<Acknowledged>> {
        let store = |delivery: Delivery| async move {
            let _turn = self.ingesting.acquire().await;
            self.store(table, LOOKUP_WINDOW, delivery).await.map(|(file, _)| file)
        };
        let files: Vec<File> = stream::iter(deliveries).map(store).buffered(FILES_AT_ONCE_MAX).try_collect().await?;
        let command = Command::LoadLookup { table: table.name.clone(), files: files.clone(), by: self.stamp(who) };
        let is_new = self.propose(command).await? == Applied::Changed;
        if !is_new {
            self.restore_lookup(&table.name, &files).await?;
        }
        let acknowledge = |(index, file): (usize, &File)| {
            let same_as = files[..index].iter().find(|it| it.content == file.content).map(|it| it.name.clone());
            Acknowledged { name: file.name.clone(), rows: file.rows, is_new, same_as }
        };
        Ok(files.iter().enumerate().map(acknowledge).collect())
    }

    /// The current version has these files' bytes. If its keepers have lost it, their objects take its place.
    async fn restore_lookup(&self, table: &str, files: &[File]) -> Result<()> {
        let Some((version, loaded)) = self.catalog.lookup_versions(table.to_owned(), self.deadline()).await?.pop_last()
        else {
            return Ok(());
        };
        let old: Vec<_> = loaded.files.into_iter().flat_map(|file| file.objects).collect();
        if !self.vault.is_confirmed(&old, Protection::Shards).await {
            for (old, new) in old.into_iter().zip(files.iter().flat_map(|file| file.objects.clone())) {
                let owner = Owner::Lookup { table: table.to_owned(), version };
                self.propose(Command::ReplaceObject { owner, old, new }).await?;
            }
        }
        Ok(())
    }

    async fn digests_of(&self, delivery: &Delivery) -> Result<Digests> {
        let Delivery { name, path, content } = delivery.clone();
        if let Some(content) = content {
            return Ok(Digests { sha256: content, blake3: content });
        }
        let hash = self.cpu.heavy(move || Digests::of(std::fs::File::open(path)?));
        hash.await.map_err(|error| Error::invalid(format!("{name}: {error}")))
    }

    async fn store(&self, table: &TableInfo, window: Window, delivery: Delivery) -> Result<(File, Digests)> {
        let (sender, filled) = self.turn_to_parse().await;
        let mut packer = Packer::new(self.scratch.for_job(), window, sender);
        let (engine, definition, Delivery { name, path, .. }) =
            (self.engine.clone(), table.definition.clone(), delivery.clone());
        let parse = self.cpu.heavy(move || {
            let mut spills = Spills::default();
            let mut note = |own| {
                if own != window {
                    spills.add(own)
                }
            };
            let rows = engine.read_noting_windows(&definition, &path, &name, &mut |it| packer.push(it), &mut note)?;
            packer.flush().map(|()| (rows, spills))
        });
        let objects = filled.map(|filled| self.put(table, filled, |_| false)).buffered(PUTS_AT_ONCE_MAX).try_concat();
        // The hashing comes after the parsing, so that it hides behind the broadcast.
        let read = async { Ok((parse.await?, self.digests_of(&delivery).await?)) };
        let (((rows, spills), digests), objects) = futures::try_join!(read, objects)?;
        if !table.is_lookup && !spills.is_empty() {
            self.propose(Command::NoteSpills { table: table.name.clone(), window, spills }).await?;
        }
        let (node, segment) = (self.link.id(), self.segment()?);
        let objects = objects.into_iter().map(|(_, object)| object).collect();
        Ok((File { node, segment, name: delivery.name, content: digests.blake3, rows, objects }, digests))
    }

    pub(crate) fn segment(&self) -> Result<SegmentId> {
        self.link.grid().segment_of(self.link.id()).ok_or_else(|| Error::unavailable("this box has left the grid"))
    }

    /// The queue from a file's parser to its puts. The next file waits until it has been emptied: a large file takes over
    /// 100 MiB to sort, and is parsed faster than a busy segment carries it.
    pub(crate) async fn turn_to_parse(&self) -> (mpsc::UnboundedSender<Filled>, impl Stream<Item = Filled> + use<>) {
        let turn = self.parsing.clone().lock_owned().await;
        // The parser must not block, because the simulator runs it on the only thread. Scratch bounds this queue.
        let (sender, filled) = mpsc::unbounded();
        (
            sender,
            stream::unfold((filled, turn), async |(mut filled, turn)| Some((filled.next().await?, (filled, turn)))),
        )
    }

    /// Stores one object. If it is for several windows, each gets an excerpt.
    pub(crate) async fn put(
        &self,
        table: &TableInfo,
        filled: Filled,
        is_urgent: impl Fn(Window) -> bool,
    ) -> Result<Vec<(Window, Object)>> {
        let &(window, _) = filled.last().expect("a packer sends nothing empty");
        let blobs = Vec::from_iter(filled.iter().flat_map(|(_, blobs)| blobs.clone()));
        let chunks = self.cpu.brief(move || blobs.iter().map(Blob::read_all).collect::<std::io::Result<_>>()).await?;
        let open_ms = window.close_unix_ms(table.window_s).saturating_sub((self.clock)()).max(0);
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
        let design = self.design_for(window).await?;
        // A segment that stalls for a second makes all its boxes look dead, and then they are back.
        let deadline = self.deadline();
        loop {
            let outcome = if table.is_lookup {
                // It is read for as long as it lasts, so its copies belong on flash.
                self.vault.put_by(Vec::clone(&chunks), Purpose::Input { window }, design, None, is_urgent).await
            } else {
                self.vault.put_input(Vec::clone(&chunks), window, design, fresh, is_urgent).await
            };
            match outcome {
                Err(VaultError::Unavailable { .. }) if Instant::now() < deadline => sleep(PUT_RETRY_DELAY).await,
                outcome => return Ok(outcome?),
            }
        }
    }
}

/// The chunks of one object, by window.
pub(crate) type Filled = Vec<(Window, Vec<Blob>)>;

/// Gathers chunks until they fill an object.
pub(crate) struct Packer {
    scratch: Scratch,
    pub window: Window,
    chunks: Vec<Blob>,
    bytes: usize,
    /// With the chunks that have been sent.
    pub total_bytes: usize,
    sender: mpsc::UnboundedSender<Filled>,
}

impl Packer {
    pub fn new(scratch: Scratch, window: Window, sender: mpsc::UnboundedSender<Filled>) -> Self {
        Self { scratch, window, chunks: Vec::new(), bytes: 0, total_bytes: 0, sender }
    }

    pub fn push(&mut self, chunk: Bytes) -> std::result::Result<(), EngineError> {
        if self.bytes + chunk.len() > OBJECT_BYTES || self.chunks.len() == OBJECT_CHUNKS_MAX {
            self.flush()?;
        }
        self.bytes += chunk.len();
        self.total_bytes += chunk.len();
        self.chunks.push(self.scratch.keep(chunk)?);
        Ok(())
    }

    pub fn flush(&mut self) -> std::result::Result<(), EngineError> {
        let filled = self.take();
        self.send(filled)
    }

    pub fn take(&mut self) -> Filled {
        self.bytes = 0;
        Vec::from_iter((!self.chunks.is_empty()).then(|| (self.window, std::mem::take(&mut self.chunks))))
    }

    pub fn send(&self, filled: Filled) -> std::result::Result<(), EngineError> {
        if filled.is_empty() {
            return Ok(());
        }
        self.sender.unbounded_send(filled).map_err(|_| EngineError::Local("the ingest was abandoned".into()))
    }
}

/// One error that names every refused file.
fn all_or_refusals(outcomes: Vec<Result<Acknowledged>>) -> Result<Vec<Acknowledged>> {
    let errors: Vec<&Error> = outcomes.iter().filter_map(|outcome| outcome.as_ref().err()).collect();
    if errors.is_empty() || outcomes.len() == 1 {
        return outcomes.into_iter().collect();
    }
    let lines: Vec<_> = errors.iter().take(REFUSALS_NAMED_MAX).map(|error| error.message.as_str()).collect();
    let (refused, all) = (errors.len(), outcomes.len());
    let message = format!("{refused} of {all} files were refused, and the rest acknowledged:\n{}", lines.join("\n"));
    Err(Error::new(errors[0].kind, message))
}
