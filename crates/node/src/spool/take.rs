//! Takes one claimed file: reads it once, stores each window's rows, and lists them.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use futures::channel::mpsc;
use futures::{StreamExt, TryStreamExt, stream};
use xorcast_catalog::{Command, File, Span};
use xorcast_model::engine::{EngineError, TableInfo, Timed};
use xorcast_model::{Blob, Digest, Window};

use super::folder::Folder;
use super::{label, spans};
use crate::ingest::{Filled, PUTS_AT_ONCE_MAX, Packer, hash};
use crate::{Error, Node, Result};

const DAY_S: i64 = 86_400;
const PAST_S_MAX: i64 = 366 * DAY_S;
const FUTURE_S_MAX: i64 = DAY_S;
/// One meter with a wild clock must not keep every window from being final. A collector with one must.
const STRAY_SHARE_MAX: f64 = 0.01;
const LISTINGS_AT_ONCE_MAX: usize = 16;
/// Leaving the rest out can only make a gap.
const SPANS_PER_LISTING_MAX: usize = 64;

pub(super) struct Taken {
    /// The readings before this second have been delivered, as far as this file shows.
    pub reach_unix_s: Option<i64>,
    pub lack: Option<Lack>,
}

/// Readings that the grid does not have, and that a result must own up to.
pub(super) struct Lack {
    pub label: String,
    pub reason: String,
    /// Where the rows that could be read belong.
    pub windows: BTreeSet<Window>,
    pub is_whole_file: bool,
}

/// What reading a file gave besides its chunks.
#[derive(Default)]
struct Tally {
    rows: BTreeMap<Window, u64>,
    spans: BTreeMap<Window, Vec<Span>>,
    stray_rows: u64,
    strays: Vec<Blob>,
}

pub(super) struct Taker<'a> {
    pub node: &'a Node,
    pub folder: &'a Folder,
    pub table: &'a TableInfo,
    pub now_unix_s: i64,
}

impl Taker<'_> {
    /// An error means that it should be tried again, which lists nothing twice.
    pub async fn take(&self, claimed: &OsStr) -> Result<Taken> {
        let (name, path) = (claimed.to_string_lossy().into_owned(), self.folder.claimed(claimed));
        let refusal = |content, reason: String, windows| {
            let label = if label::is_label(&name) { name.clone() } else { label::of(&name, content) };
            Ok(Taken { reach_unix_s: None, lack: Some(Lack { label, reason, windows, is_whole_file: true }) })
        };
        // A link could make the box read, and copy into the grid, a file that the collector may not.
        let Some(metadata) = path.symlink_metadata().ok().filter(|it| it.is_file()) else {
            return refusal(Digest::default(), format!("{name}: not a regular file"), BTreeSet::new());
        };
        let _turn = self.node.ingesting.acquire().await;
        let (sender, filled) = self.node.turn_to_parse().await;
        let put = async |(window, chunks)| Ok::<_, Error>((window, self.node.put(chunks, window).await?));
        let objects = filled.map(put).buffered(PUTS_AT_ONCE_MAX).try_collect::<Vec<_>>();
        let read = async { Ok(self.read(path.clone(), name.clone(), sender).await) };
        let ((content, mut tally, outcome), objects) = futures::try_join!(read, objects)?;
        // A writer may have opened it between the scan and the claim.
        if path.metadata()?.len() != metadata.len() {
            return Err(Error::unavailable(format!("{name} grew while it was read")));
        }
        match outcome {
            Ok(()) => {}
            Err(error @ EngineError::Local(_)) => return Err(error.into()),
            Err(error) => return refusal(content, error.to_string(), tally.rows.into_keys().collect()),
        }
        let (id, label) = (self.node.link.id(), label::of(&name, content));
        let segment = self.node.link.grid().segment_of(id).ok_or_else(|| Error::unavailable("not in the grid"))?;
        let file = |rows| File { node: id, segment, name: label.clone(), content, rows, objects: Vec::new() };
        let mut files: BTreeMap<_, _> = tally.rows.iter().map(|(&window, &rows)| (window, file(rows))).collect();
        for (window, object) in objects {
            files.get_mut(&window).expect("rows come before their chunks").objects.push(object);
        }
        let reach_unix_s = tally.spans.values().flatten().map(|span| span.seconds.end).max();
        let listings = stream::iter(files)
            .map(|(window, file)| self.list(window, file, tally.spans.remove(&window).unwrap_or_default()));
        listings.buffer_unordered(LISTINGS_AT_ONCE_MAX).try_collect::<()>().await?;
        let lack = self.set_strays_aside(&name, &label, tally).await?;
        Ok(Taken { reach_unix_s, lack })
    }

    /// Whole windows, so that a second try puts the same rows in each window that it takes.
    fn plausible(&self) -> RangeInclusive<Window> {
        let window = |offset_s| Window::containing(self.now_unix_s + offset_s, self.table.window_s);
        window(-PAST_S_MAX)..=window(FUTURE_S_MAX)
    }

    async fn read(
        &self,
        path: PathBuf,
        name: String,
        sender: mpsc::UnboundedSender<Filled>,
    ) -> (Digest, Tally, std::result::Result<(), EngineError>) {
        let (engine, definition, plausible) =
            (self.node.engine.clone(), self.table.definition.clone(), self.plausible());
        let (scratch, window_s) = (self.node.scratch.for_job(), self.table.window_s);
        let read = move || {
            let (mut tally, mut packers) = (Tally::default(), BTreeMap::new());
            let content = match hash(&path) {
                Ok(content) => content,
                Err(error) => return (Digest::default(), tally, Err(EngineError::Invalid(format!("{name}: {error}")))),
            };
            let outcome = engine.read_by_window(&definition, &path, &name, plausible, &mut |piece| {
                match piece {
                    Timed::Rows(window, rows) => *tally.rows.entry(window).or_default() += rows,
                    Timed::Chunk(window, chunk) => {
                        let new = || Packer::new(scratch.clone(), window, sender.clone());
                        packers.entry(window).or_insert_with(new).push(chunk)?;
                    }
                    Timed::Strays(rows, csv) => {
                        tally.stray_rows += rows;
                        tally.strays.push(scratch.keep(csv)?);
                    }
                    Timed::Seconds(seconds) => {
                        for (window, span) in spans::of(&seconds, window_s) {
                            tally.spans.entry(window).or_default().push(span);
                        }
                    }
                }
                Ok(())
            });
            (content, tally, outcome.and_then(|()| packers.values_mut().try_for_each(Packer::flush)))
        };
        self.node.cpu.heavy(read).await
    }

    async fn list(&self, window: Window, file: File, mut spans: Vec<Span>) -> Result<()> {
        spans.truncate(SPANS_PER_LISTING_MAX);
        // Retention counts from this time, and must not end before the window does.
        let unix_ms = (self.now_unix_s * 1000).max(window.close_unix_ms(self.table.window_s));
        self.node
            .propose(Command::AddSpooledFile { table: self.table.name.clone(), window, file, spans, unix_ms })
            .await
            .map(drop)
    }

    async fn set_strays_aside(&self, name: &str, label: &str, tally: Tally) -> Result<Option<Lack>> {
        let Tally { rows, stray_rows, strays, .. } = tally;
        if stray_rows == 0 {
            return Ok(None);
        }
        let (all_rows, label) = (stray_rows + rows.values().sum::<u64>(), label::of_strays(label));
        let reason = format!(
            "{name}: {stray_rows} of {all_rows} rows have no time, or one that is over a year ago or over a day ahead"
        );
        tracing::warn!(table = self.table.name, file = label, reason, "set rows aside");
        let (folder, kept_as, why) = (self.folder.clone(), label.clone(), reason.clone());
        self.node.cpu.brief(move || folder.set_aside(&kept_as, &strays, &why)).await?;
        let lack = Lack { label, reason, windows: rows.into_keys().collect(), is_whole_file: false };
        Ok(Some(lack).filter(|_| stray_rows as f64 > all_rows as f64 * STRAY_SHARE_MAX))
    }
}
