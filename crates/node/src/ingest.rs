//! Takes in files.
//!
//! A file is parsed into chunks, its chunks are stored as objects while the parsing goes on, and then one entry in the
//! log lists them. Only that entry makes any of it count, so a file that fails at its last line leaves nothing but
//! orphans for the sweep.

use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Applied, Command, File, NAME_BYTES_MAX, Refusal, Table};
use xorcast_model::engine::EngineError;
use xorcast_model::{Blob, Digest, Object, Scratch, Window};
use xorcast_vault::{BROADCAST_BYTES_MAX, OBJECT_CHUNKS_MAX, Purpose, VaultError};

use crate::api::Acknowledged;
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
    /// Without it, the file at `path` is hashed.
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
        let table = &self.table(table).await?;
        if table.is_lookup {
            return self.load_lookup(who, table, deliveries).await;
        }
        let window = window.ok_or_else(|| Error::invalid(format!("files of table {:?} need a window", table.name)))?;
        let outcomes = stream::iter(deliveries).map(|delivery| self.add_file(table, window, delivery));
        // A bad file holds back no other. A box that is cut off says so once, not after a wait for each file.
        let verdicts = outcomes.buffered(FILES_AT_ONCE_MAX).map(|outcome| match outcome {
            Err(error) if error.kind == ErrorKind::Unavailable => Err(error),
            verdict => Ok(verdict),
        });
        all_or_refusals(verdicts.try_collect().await?)
    }

    async fn add_file(&self, table: &Table, window: Window, delivery: Delivery) -> Result<Acknowledged> {
        let _turn = self.ingesting.acquire().await;
        let (node, name) = (self.link.id(), delivery.name.clone());
        let listed = self.catalog.file(table.name.clone(), window, node, name.clone(), self.deadline());
        let (listed, content) = tokio::join!(listed, self.content_of(&delivery));
        let content = content?;
        match listed? {
            Some(file) if file.content == content => return Ok(Acknowledged { name, rows: file.rows, is_new: false }),
            Some(_) => return Err(Refusal::FileDiffers { node, window, name }.into()),
            None => {}
        }
        let file = self.store(table, window, delivery, content).await?;
        let rows = file.rows;
        let command = Command::AddFile { table: table.name.clone(), window, file, unix_ms: (self.clock)() };
        Ok(Acknowledged { name, rows, is_new: self.propose(command).await? == Applied::Changed })
    }

    async fn load_lookup(&self, who: &str, table: &Table, deliveries: Vec<Delivery>) -> Result<Vec<Acknowledged>> {
        let store = |delivery: Delivery| async move {
            let _turn = self.ingesting.acquire().await;
            let content = self.content_of(&delivery).await?;
            self.store(table, LOOKUP_WINDOW, delivery, content).await
        };
        let files: Vec<File> = stream::iter(deliveries).map(store).buffered(FILES_AT_ONCE_MAX).try_collect().await?;
        let command = Command::LoadLookup { table: table.name.clone(), files: files.clone(), by: self.stamp(who) };
        let is_new = self.propose(command).await? == Applied::Changed;
        Ok(files.into_iter().map(|File { name, rows, .. }| Acknowledged { name, rows, is_new }).collect())
    }

    async fn content_of(&self, delivery: &Delivery) -> Result<Digest> {
        let Delivery { name, path, content } = delivery.clone();
        if let Some(content) = content {
            return Ok(content);
        }
        self.cpu.heavy(move || hash(&path)).await.map_err(|error| Error::invalid(format!("{name}: {error}")))
    }

    async fn store(&self, table: &Table, window: Window, delivery: Delivery, content: Digest) -> Result<File> {
        let (sender, filled) = self.turn_to_parse().await;
        let mut packer = Packer::new(self.scratch.for_job(), window, sender);
        let (engine, definition, name) = (self.engine.clone(), table.definition.clone(), delivery.name.clone());
        let parse = self.cpu.heavy(move || {
            let rows =
                engine.read_file(&definition, &delivery.path, &delivery.name, &mut |chunk| packer.push(chunk))?;
            packer.flush().map(|()| rows)
        });
        let objects = filled.map(|(window, chunks)| self.put(chunks, window)).buffered(PUTS_AT_ONCE_MAX).try_collect();
        let (rows, objects) = futures::try_join!(async { Ok(parse.await?) }, objects)?;
        let (node, grid) = (self.link.id(), self.link.grid());
        let segment = grid.segment_of(node).ok_or_else(|| Error::unavailable("this box has left the grid"))?;
        Ok(File { node, segment, name, content, rows, objects })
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

    pub(crate) async fn put(&self, blobs: Vec<Blob>, window: Window) -> Result<Object> {
        let chunks = self.cpu.brief(move || blobs.iter().map(Blob::read_all).collect::<std::io::Result<_>>()).await?;
        let design = self.design_for(window).await?;
        // A segment that stalls for a second makes all its boxes look dead, and then they are back.
        let deadline = self.deadline();
        loop {
            match self.vault.put_by(Vec::clone(&chunks), Purpose::Input { window }, design).await {
                Err(VaultError::Unavailable { .. }) if Instant::now() < deadline => sleep(PUT_RETRY_DELAY).await,
                outcome => return Ok(outcome?),
            }
        }
    }
}

/// The chunks of one object.
pub(crate) type Filled = (Window, Vec<Blob>);

/// Gathers chunks until they fill an object.
pub(crate) struct Packer {
    scratch: Scratch,
    window: Window,
    chunks: Vec<Blob>,
    bytes: usize,
    sender: mpsc::UnboundedSender<Filled>,
}

impl Packer {
    pub fn new(scratch: Scratch, window: Window, sender: mpsc::UnboundedSender<Filled>) -> Self {
        Self { scratch, window, chunks: Vec::new(), bytes: 0, sender }
    }

    pub fn push(&mut self, chunk: Bytes) -> std::result::Result<(), EngineError> {
        if self.bytes + chunk.len() > OBJECT_BYTES || self.chunks.len() == OBJECT_CHUNKS_MAX {
            self.flush()?;
        }
        self.bytes += chunk.len();
        self.chunks.push(self.scratch.keep(chunk)?);
        Ok(())
    }

    pub fn flush(&mut self) -> std::result::Result<(), EngineError> {
        if self.chunks.is_empty() {
            return Ok(());
        }
        self.bytes = 0;
        let sent = self.sender.unbounded_send((self.window, std::mem::take(&mut self.chunks)));
        sent.map_err(|_| EngineError::Local("the ingest was abandoned".into()))
    }
}

pub(crate) fn hash(path: &Path) -> std::io::Result<Digest> {
    Ok(blake3::Hasher::new().update_reader(std::fs::File::open(path)?)?.finalize().into())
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
