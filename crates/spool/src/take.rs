//! Takes one claimed file: reads it, stores each window's rows, and lists them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use futures::channel::mpsc;
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use xorcast_catalog::{Delivery, File, Intake, Label, Position, Refusal, Rejection, Source};
use xorcast_ingest::{Digests, Error, Filled, Ingester, PUTS_AT_ONCE_MAX, Packer, Result, plausible_windows};
use xorcast_model::engine::{EngineError, FileNotes, TableInfo, Timed};
use xorcast_model::{Blob, Digest, Moment, Object, Window};

use crate::disk::{FileKind, is_passing};
use crate::folder::Entry;
use crate::history::{self, Lane};
use crate::late_rows;

/// One meter with a wild clock must not keep every window from being final. A collector with one must.
const STRAY_SHARE_MAX: f64 = 0.01;
/// A year's history goes into the log in several entries.
const PARTS_PER_ENTRY_MAX: usize = 256;
/// A file that cannot be read is shown in this many windows at most.
const SUSPECT_WINDOWS_MAX: usize = 96;

/// What reading a file gave besides its chunks.
#[derive(Default)]
struct Tally {
    rows: BTreeMap<Window, u64>,
    stray_rows: u64,
    strays: Vec<Blob>,
    /// The reading was broken off, to leave the live lane.
    is_history: bool,
}

impl Tally {
    fn all_rows(&self) -> u64 {
        self.stray_rows + self.rows.values().sum::<u64>()
    }

    fn has_too_many_strays(&self) -> bool {
        self.stray_rows as f64 > self.all_rows() as f64 * STRAY_SHARE_MAX
    }
}

/// One reading of a file.
struct Pass {
    wanted: RangeInclusive<Window>,
    tally: Tally,
    outcome: std::result::Result<(), EngineError>,
    objects: Vec<(Window, Object)>,
}

pub(crate) enum Taken {
    Done,
    Listed(FileNotes),
    /// It is still there, and must be taken in the other lane.
    IsHistory,
}

pub(crate) struct Taker {
    pub ingester: Ingester,
    pub table: TableInfo,
    /// The log had come this far before anything was stored.
    pub position: Position,
    pub entry: Entry,
    pub now_unix_s: i64,
}

impl Taker {
    /// The file is gone from its folder if it is taken. Trying again lists nothing twice.
    pub async fn take_file(&self, lane: Lane) -> Result<Taken> {
        match self.try_file(lane).await {
            // The same bytes would meet this again, and hold up the receipts behind them for ever.
            Err(Error::Invalid(why)) => {
                let sha256 = self.digests().await.ok().map(|digests| digests.sha256);
                self.refuse(sha256, format!("{}: {why}", self.name()), BTreeSet::new()).await.map(|()| Taken::Done)
            }
            outcome => outcome,
        }
    }

    async fn try_file(&self, lane: Lane) -> Result<Taken> {
        // A link could make the box read, and copy into the grid, a file that the collector may not.
        if self.entry.status.kind != FileKind::File {
            self.refuse(None, format!("{}: not a regular file", self.name()), BTreeSet::new()).await?;
            return Ok(Taken::Done);
        }
        let _turn = OptionFuture::from((lane == Lane::Live).then(|| self.ingester.admit())).await;
        let _hold = self.ingester.vault.hold_puts();
        let plausible = plausible_windows(self.now_unix_s, self.table.window_s);
        let wanted = history::first_pass(lane, plausible, self.now_unix_s, self.table.window_s);
        // The hashing comes after the parsing, so that it hides behind the broadcast.
        let hash = async |pass: &Pass| OptionFuture::from((!pass.tally.is_history).then(|| self.digests())).await;
        // A power cut could otherwise bring back a part of a file that has been listed, and that would count as another.
        let sync = self.entry.folder.disk.sync_file(&self.entry.path());
        let (stored, synced) = futures::join!(self.store(lane, wanted, hash), sync);
        let (pass, Some(digests)) = stored? else { return Ok(Taken::IsHistory) };
        match (&pass.outcome, digests) {
            (_, Err(error)) if is_passing(&error) => Err(error.into()),
            (_, Err(error)) => self.refuse(None, format!("{}: {error}", self.name()), BTreeSet::new()).await,
            (Err(error @ EngineError::Local(_)), _) => Err(Error::unavailable(error)),
            (Err(error), Ok(it)) => {
                self.refuse(Some(it.sha256), error.to_string(), pass.tally.rows.into_keys().collect()).await
            }
            (Ok(()), Ok(digests)) => {
                synced?;
                let windows = pass.tally.rows.keys().copied().collect();
                match self.deliver(digests, pass).await {
                    // Some of these windows may have its rows by now.
                    Err(why @ (Error::Invalid(_) | Error::Refused(Refusal::Copy { .. }))) => {
                        self.refuse(Some(digests.sha256), format!("{}: {why}", self.name()), windows).await
                    }
                    outcome => return outcome,
                }
            }
        }?;
        Ok(Taken::Done)
    }

    /// Reads the file once, and stores its rows of the `wanted` windows. `meanwhile` runs once the parsing is over.
    async fn store<T>(
        &self,
        lane: Lane,
        wanted: RangeInclusive<Window>,
        meanwhile: impl AsyncFnOnce(&Pass) -> T,
    ) -> Result<(Pass, T)> {
        let (sender, filled) = match lane {
            Lane::Live => self.ingester.turn_to_parse().map(|(sender, filled)| (sender, filled.left_stream())).await,
            Lane::History => {
                let (sender, filled) = mpsc::unbounded();
                (sender, filled.right_stream())
            }
        };
        let is_urgent = |window: Window| window.is_closing(self.now_unix_s * 1000, self.table.window_s);
        let objects = filled
            .map(|filled| self.ingester.put(&self.table, filled, is_urgent))
            .buffered(PUTS_AT_ONCE_MAX)
            .try_concat();
        let read = async {
            let pass = self.read(lane, wanted, sender).await;
            let result = meanwhile(&pass).await;
            Ok((pass, result))
        };
        let ((pass, result), objects) = futures::try_join!(read, objects)?;
        self.check_unchanged()?;
        Ok((Pass { objects, ..pass }, result))
    }

    pub fn name(&self) -> String {
        self.entry.name.to_string_lossy().into_owned()
    }

    pub async fn digests(&self) -> std::io::Result<Digests> {
        let (disk, path) = (self.entry.folder.disk.clone(), self.entry.path());
        self.ingester.cpu.heavy(move || Digests::of(disk.open(&path)?)).await
    }

    /// A writer that opened the file just before the claim can still change it.
    pub fn check_unchanged(&self) -> Result<()> {
        let changed = || Error::unavailable(format!("{} changed while it was read", self.name()));
        self.entry.is_unchanged().then_some(()).ok_or_else(changed)
    }

    pub fn remove(&self) -> Result<()> {
        self.check_unchanged()?;
        if Label::parse(&self.name()).is_some() {
            self.entry.folder.forget_reason(&self.name());
        }
        Ok(self.entry.folder.disk.remove(&self.entry.path())?)
    }

    async fn read(&self, lane: Lane, wanted: RangeInclusive<Window>, sender: mpsc::UnboundedSender<Filled>) -> Pass {
        let (engine, definition) = (self.ingester.engine.clone(), self.table.definition.clone());
        let (scratch, path, name) = (self.ingester.scratch.for_job(), self.entry.path(), Label::bare(&self.name()));
        let plausible = plausible_windows(self.now_unix_s, self.table.window_s);
        let first_live = Moment::new(self.now_unix_s * 1000, self.table.window_s).closed;
        let mut gauge = history::Gauge::new(first_live);
        let read = move || {
            let (mut tally, mut packers) = (Tally::default(), BTreeMap::new());
            let outcome = engine.read_by_window(&definition, &path, &name, plausible, wanted.clone(), &mut |piece| {
                match piece {
                    Timed::Rows(window, rows) => {
                        *tally.rows.entry(window).or_default() += rows;
                        tally.is_history = lane == Lane::Live && gauge.is_history(window, rows, tally.rows.len());
                    }
                    Timed::Chunk(window, chunk) => {
                        let new = || Packer::new(scratch.clone(), window, sender.clone());
                        packers.entry(window).or_insert_with(new).push(chunk)?;
                    }
                    Timed::Strays(rows, csv) => {
                        tally.stray_rows += rows;
                        tally.strays.push(scratch.keep(csv)?);
                    }
                }
                if tally.is_history { Err(EngineError::Local("it is history".into())) } else { Ok(()) }
            });
            let mut packers = Vec::from_iter(packers.into_values());
            // The newest rows always get their own object, by which the log knows a copy of the file.
            let first_alone = tally.rows.keys().next_back().map_or(first_live, |&newest| newest.min(first_live));
            let mut entries = packers.rchunks_mut(PARTS_PER_ENTRY_MAX);
            let outcome = outcome.and_then(|()| entries.try_for_each(|packers| late_rows::flush(packers, first_alone)));
            Pass { wanted, tally, outcome, objects: Vec::new() }
        };
        self.ingester.cpu.heavy(read).await
    }

    /// Lists what the first pass has stored, and then stores and lists any earlier windows, newest first.
    async fn deliver(&self, Digests { sha256, blake3 }: Digests, first: Pass) -> Result<Taken> {
        let notes = self.ingester.examine(&self.table, self.entry.path(), Label::bare(&self.name())).await?;
        let (node, segment, label) =
            (self.ingester.link.id(), self.ingester.segment()?, Label::new(&self.name(), sha256));
        let Pass { mut wanted, tally, mut objects, .. } = first;
        let (mut unlisted, set_aside_rows) = (tally.rows.clone(), tally.stray_rows);
        // Its good rows are listed, but it is not acknowledged. So its windows wait for an operator.
        let rejection =
            tally.has_too_many_strays().then(|| (self.about_strays(&tally), unlisted.keys().copied().collect()));
        self.set_strays_aside(&label, tally).await?;
        let (mut stored_after, mut is_last) = (self.position, unlisted.is_empty() && rejection.is_some());
        let mut files = BTreeMap::new();
        while !is_last {
            if files.is_empty() {
                if !unlisted.is_empty() && unlisted.range(wanted.clone()).next().is_none() {
                    (wanted, stored_after) = (history::next_pass(&unlisted), self.later_position().await?);
                    let (pass, ()) = self.store(Lane::History, wanted.clone(), async |_| ()).await?;
                    objects = pass.outcome.map(|()| pass.objects)?;
                }
                let file =
                    |rows| File { node, segment, name: label.to_string(), content: blake3, rows, objects: Vec::new() };
                files.extend(unlisted.split_off(wanted.start()).into_iter().map(|(window, rows)| (window, file(rows))));
                for (window, object) in objects.drain(..) {
                    files.get_mut(&window).expect("rows come before their chunks").objects.push(object);
                }
            }
            let mut parts = Vec::from_iter(std::iter::from_fn(|| files.pop_last()).take(PARTS_PER_ENTRY_MAX));
            parts.reverse();
            is_last = files.is_empty() && unlisted.is_empty();
            let delivery = Delivery {
                source: self.source(),
                sha256,
                blake3,
                window_s: self.table.window_s,
                arrived_in: Window::containing(self.now_unix_s, self.table.window_s),
                parts,
                is_complete: is_last && rejection.is_none(),
                set_aside_rows,
                stored_after,
                replaces: BTreeSet::new(),
            };
            let list = async {
                if notes.has_optional_column {
                    self.ingester.reread(&self.table.name, &delivery).await?;
                }
                self.ingester.list(&self.table.name, delivery).await
            };
            match list.await {
                Err(Error::Refused(why @ Refusal::Withdrawn)) => {
                    return self.set_aside(label, why.to_string()).await.map(|()| Taken::Done);
                }
                outcome => outcome?,
            };
        }
        if let Some((reason, windows)) = rejection {
            self.reject(sha256, &label.of_strays(), reason, windows).await?;
        }
        self.remove().map(|()| Taken::Listed(notes))
    }

    /// A fresh position for the next pass. The log refuses objects that were stored before its last expiry, and a long file
    /// may outlast one.
    async fn later_position(&self) -> Result<Position> {
        let (position, table) = self.ingester.position_and_table(&self.table.name).await?;
        let is_same_table =
            table.created_at <= self.position && self.ingester.table_info(table.definition).await? == self.table;
        if is_same_table { Ok(position) } else { Err(Refusal::Swept.into()) }
    }

    fn about_strays(&self, tally: &Tally) -> String {
        let (name, stray_rows, all_rows) = (self.name(), tally.stray_rows, tally.all_rows());
        format!(
            "{name}: {stray_rows} of {all_rows} rows have no time, or one that is over a year ago or over a day ahead"
        )
    }

    async fn set_strays_aside(&self, label: &Label, tally: Tally) -> Result<()> {
        if tally.stray_rows == 0 {
            return Ok(());
        }
        let (folder, label, reason) = (self.entry.folder.clone(), label.of_strays(), self.about_strays(&tally));
        tracing::warn!(table = self.table.name, file = %label, reason, "set rows aside");
        Ok(self.ingester.cpu.brief(move || folder.set_aside(&label, &tally.strays, &reason)).await?)
    }

    /// Tells the log, and then sets the file aside. `windows` are where its rows belong, as far as can be told.
    pub async fn refuse(&self, sha256: Option<Digest>, reason: String, windows: BTreeSet<Window>) -> Result<()> {
        // If the table has been made anew, the file may fit its new definition.
        if self.ingester.table(&self.table.name).await?.created_at > self.position {
            return Err(Refusal::Swept.into());
        }
        let sha256 = sha256.unwrap_or_else(|| self.stand_in_digest());
        let label = Label::new(&self.name(), sha256);
        self.reject(sha256, &label, reason.clone(), windows).await?;
        self.set_aside(label, reason).await
    }

    /// Names a file whose content cannot be read. It differs from file to file, so no refused file overwrites another.
    pub fn stand_in_digest(&self) -> Digest {
        Digest::of(format!("{:?}", (&self.entry.name, self.entry.status)).as_bytes())
    }

    pub async fn set_aside(&self, label: Label, reason: String) -> Result<()> {
        tracing::warn!(table = self.table.name, file = %label, reason, "set a file aside");
        let entry = self.entry.clone();
        Ok(self.ingester.cpu.brief(move || entry.refuse(&label, &reason)).await?)
    }

    async fn reject(&self, sha256: Digest, label: &Label, reason: String, windows: BTreeSet<Window>) -> Result<()> {
        let mut windows: BTreeSet<_> = windows.into_iter().rev().take(SUSPECT_WINDOWS_MAX).collect();
        if windows.is_empty() {
            // The last file of a window is written just after its close.
            let window_s = self.table.window_s;
            windows.insert(Window::containing(self.now_unix_s - i64::from(window_s / 30), window_s));
        }
        let rejection = Rejection { name: label.to_string(), reason, windows };
        self.ingester
            .take_in(&self.table.name, Intake::Reject { source: self.source(), sha256, rejection })
            .await
            .map(drop)
    }

    pub fn source(&self) -> Source {
        Source::new(self.ingester.link.id(), &self.entry.folder.source)
    }
}
