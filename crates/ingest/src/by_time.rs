//! Puts each row of a file into the window of its time: reads the file, stores each window's rows, and lists them.

mod offer;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use futures::channel::mpsc;
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::sync::{SemaphorePermit, watch};
use xorcast_catalog::input::{Spills, Word};
use xorcast_catalog::{Delivered, Delivery, File, Position, Refusal, Route, Source};
use xorcast_model::engine::{EngineError, FileNotes, TableInfo, Timed};
use xorcast_model::writes::too_many_bad_rows;
use xorcast_model::{Blob, CheckedPath, Digest, IntakeRules, Moment, Object, Window};
use xorcast_net::Urgency;

use crate::history::{self, Lane};
use crate::unlisted::Reading;
use crate::{Digests, Filled, Ingester, PUTS_AT_ONCE_MAX, Packer, Result, late_rows, plausible_windows};

/// A year's history goes into the log in several entries.
const PARTS_PER_ENTRY_MAX: usize = 256;
/// A load is one entry anyway, and lists a file in pieces of this many excerpts.
const LOADED_SLICES_MAX: usize = 1 << 14;
/// In memory, with its keepers and its window's count of rows.
const OBJECT_BYTES: usize = 400;

/// What reading a file gave besides its chunks.
#[derive(Clone, Default)]
pub struct Tally {
    pub rows: BTreeMap<Window, u64>,
    /// They belong to no window.
    pub stray_rows: u64,
    /// They have a value that cannot be read.
    pub bad_rows: u64,
    /// What is wrong with the first of those.
    bad_value: Option<String>,
    rules: IntakeRules,
    /// Both kinds, as CSV.
    pub strays: Vec<Blob>,
    /// Those that a stream's box has left out of the file. Their sender has been told.
    pub refused_rows: u64,
    /// The reading was broken off, to leave the live lane.
    is_history: bool,
    /// Its rows count already, perhaps since a release that tolerated more strays.
    is_repeat: bool,
    pub unpacked: Option<Digest>,
    pub row_digest: Option<Digest>,
    pub former_contents: Option<Vec<Digest>>,
}

impl Tally {
    pub fn good_rows(&self) -> u64 {
        self.rows.values().sum()
    }

    pub fn set_aside_rows(&self) -> u64 {
        self.stray_rows + self.bad_rows + self.refused_rows
    }

    fn all_rows(&self) -> u64 {
        self.good_rows() + self.stray_rows + self.bad_rows
    }

    /// Why rows of the file `name` were set aside.
    pub fn about_strays(&self, name: &str) -> Option<String> {
        let bad = self
            .bad_value
            .as_ref()
            .map(|why| format!("{why} ({} of {} rows cannot be read)", self.bad_rows, self.all_rows()));
        bad.into_iter().chain(self.about_times(name)).reduce(|bad, times| format!("{bad}. {times}"))
    }

    fn about_times(&self, name: &str) -> Option<String> {
        let (stray_rows, all_rows) = (self.stray_rows, self.all_rows());
        (stray_rows > 0).then(|| {
            format!("{name}: {stray_rows} of {all_rows} rows have no time, or one that is over a year ago or over a day ahead")
        })
    }

    /// The flaw that other options may mend, so that the file should be kept.
    pub fn bad_values(&self) -> Option<String> {
        let reason = self.bad_value.as_ref().filter(|_| !self.rules.allows(self.bad_rows, self.all_rows()))?;
        Some(too_many_bad_rows(reason, self.bad_rows, self.all_rows()))
    }

    /// Why its good rows must reach no final result.
    pub fn flaw(&self, name: &str) -> Option<String> {
        let is_tolerated = self.is_repeat || self.rules.allows(self.stray_rows + self.bad_rows, self.all_rows());
        let too_many = || Some(format!("{}. That is over bad_rows_percent", self.about_strays(name)?));
        self.bad_values().or_else(|| too_many().filter(|_| !is_tolerated))
    }
}

/// One reading of a file.
#[derive(Clone)]
pub struct Pass {
    pub tally: Tally,
    pub outcome: std::result::Result<(), EngineError>,
    /// A stream's, to be listed with the rows.
    pub word: Option<Word>,
    pub(crate) wanted: RangeInclusive<Window>,
    pub(crate) objects: Vec<(Window, Object)>,
    /// The log had come this far before they were stored.
    pub(crate) stored_after: Position,
    /// As in [`Delivery`].
    pub(crate) read_at: Option<Position>,
    /// Of a file that goes under one window, whole.
    pub(crate) spills: Spills,
}

impl Pass {
    pub(crate) fn new(tally: Tally, wanted: RangeInclusive<Window>, stored_after: Position) -> Self {
        Self {
            tally,
            outcome: Ok(()),
            word: None,
            wanted,
            objects: Vec::new(),
            stored_after,
            read_at: None,
            spills: Spills::default(),
        }
    }

    /// Itself, if this reader would make the same. The log may tell it to read the file as this very pass did.
    pub(crate) fn if_read_alike_by(mut self, reader: &Ingester) -> Option<Self> {
        let (rows, first) = (&self.tally.rows, reader.first_reading().and_then(|it| it.windows));
        let windows = rows.keys().next().copied().zip(rows.keys().next_back().copied());
        self.tally.is_repeat = first.is_some();
        (self.read_at == reader.read_at() || self.read_at.is_none() && first.is_some() && first == windows)
            .then_some(self)
    }

    pub(crate) fn bytes(&self) -> usize {
        let windows = self.tally.rows.len() * size_of::<(Window, u64)>();
        self.objects.len() * OBJECT_BYTES + windows + self.tally.strays.iter().map(Blob::len).sum::<usize>()
    }
}

/// Call `store` and then `list`, and hold the vault's puts meanwhile.
pub struct TimedFile<'a> {
    pub ingester: &'a Ingester,
    pub table: &'a TableInfo,
    /// The log had come this far before anything was stored.
    pub position: Position,
    pub source: Source,
    pub route: Route,
    /// The window that its sender named, if it was pushed.
    pub pushed_for: Option<Window>,
    pub path: CheckedPath,
    /// For messages.
    pub name: String,
    pub now_unix_s: i64,
    pub check_is_unchanged: &'a (dyn Fn() -> Result<()> + Sync),
}

impl TimedFile<'_> {
    /// Reads the file for the first time. `None` if it is history, and must be stored in the other lane. The `digests`
    /// of a new file are made once the parsing is over, so that they hide behind the broadcast.
    pub async fn store<E>(
        &self,
        lane: Lane,
        digests: impl Future<Output = std::result::Result<Digests, E>>,
    ) -> Result<Option<(Pass, std::result::Result<Digests, E>)>> {
        let (pass, digests) = self.store_once(self.first_pass(lane), self.position, digests).await?;
        Ok(digests.map(|digests| (pass, digests)))
    }

    fn first_pass(&self, lane: Lane) -> Reading {
        let wanted = history::first_pass(lane, self.plausible(), self.now_unix_s, self.table.window_s);
        Reading::ByTime { lane, wanted, is_first: true }
    }

    /// Stores the file in whichever lane takes it, and fails if it cannot be read. Also gives its turn in that lane.
    pub async fn store_in_turn(&self, delivery: &crate::Delivery) -> Result<(Pass, Digests, SemaphorePermit<'_>)> {
        for lane in [Lane::Live, Lane::History] {
            let turn = self.ingester.admit(lane).await;
            if let Some((mut pass, digests)) = self.store(lane, self.ingester.digests_of(delivery)).await? {
                std::mem::replace(&mut pass.outcome, Ok(()))?;
                return Ok((pass, digests?, turn));
            }
        }
        unreachable!("the second lane takes any file")
    }

    /// Lists what the first pass has stored, and then stores and lists any earlier windows, newest first.
    pub async fn list(&self, listed_name: &str, digests: Digests, notes: &FileNotes, first: Pass) -> Result<Delivered> {
        self.finish(listed_name, digests, notes, first, None).await
    }

    /// Stores all that `list` would, and gives its entries for a load.
    pub async fn prepare(
        &self,
        listed_name: &str,
        digests: Digests,
        notes: &FileNotes,
        first: Pass,
    ) -> Result<Vec<Delivery>> {
        let mut entries = Vec::new();
        self.finish(listed_name, digests, notes, first, Some(&mut entries)).await?;
        // Each entry costs the log as much as all of its file that is listed already.
        let slices = |it: &Delivery| it.parts.iter().map(|(_, file)| file.objects.len().max(1)).sum::<usize>();
        entries.dedup_by(|earlier, later| {
            let fits = slices(earlier) + slices(later) <= LOADED_SLICES_MAX;
            if fits {
                later.parts.splice(..0, earlier.parts.drain(..));
                later.is_complete = earlier.is_complete;
            }
            fits
        });
        Ok(entries)
    }

    async fn finish(
        &self,
        listed_name: &str,
        digests: Digests,
        notes: &FileNotes,
        first: Pass,
        mut kept: Option<&mut Vec<Delivery>>,
    ) -> Result<Delivered> {
        let (node, segment) = (self.ingester.link.id(), self.ingester.segment()?);
        let Pass { mut wanted, tally, mut objects, word, mut stored_after, .. } = first;
        let Digests { sha256, blake3, .. } = digests;
        let (flaw, set_aside_rows) = (tally.flaw(&self.name), tally.set_aside_rows());
        let (mut unlisted, mut files) = (tally.rows, BTreeMap::new());
        let (mut listed_from, mut all) = (None, Delivered::default());
        loop {
            if files.is_empty() {
                if !unlisted.is_empty() && unlisted.range(wanted.clone()).next().is_none() {
                    wanted = history::next_pass(&unlisted);
                    let (position, digests) = (self.later_position().await?, async { Result::Ok(digests) });
                    let reading = Reading::ByTime { lane: Lane::History, wanted: wanted.clone(), is_first: false };
                    let (pass, _) = self.store_once(reading, position, digests).await?;
                    (objects, stored_after) = pass.outcome.map(|()| (pass.objects, pass.stored_after))?;
                }
                let file = |rows| File {
                    node,
                    segment,
                    name: listed_name.to_owned(),
                    content: blake3,
                    rows,
                    objects: Vec::new(),
                };
                files.extend(unlisted.split_off(wanted.start()).into_iter().map(|(window, rows)| (window, file(rows))));
                for (window, object) in objects.drain(..) {
                    files.get_mut(&window).expect("rows come before their chunks").objects.push(object);
                }
            }
            let mut parts = Vec::from_iter(std::iter::from_fn(|| files.pop_last()).take(PARTS_PER_ENTRY_MAX));
            parts.reverse();
            let is_complete = files.is_empty() && unlisted.is_empty();
            let delivery = Delivery {
                source: self.source.clone(),
                via: node,
                sha256,
                blake3,
                unpacked: tally.unpacked,
                former_contents: tally.former_contents.clone(),
                row_digest: tally.row_digest.filter(|_| word.is_none() && flaw.is_none()),
                route: self.route,
                arrived_in: self.pushed_for.unwrap_or(Window::containing(self.now_unix_s, self.table.window_s)),
                listed_from: std::mem::replace(&mut listed_from, parts.first().map(|&(window, _)| window)),
                parts,
                is_complete,
                flaw: flaw.clone(),
                set_aside_rows,
                has_optional_column: notes.has_optional_column,
                read_at: self.ingester.read_at(),
                stored_after,
                replaces: BTreeSet::new(),
                word: word.clone(),
            };
            let delivered = match &mut kept {
                Some(entries) => {
                    entries.push(delivery);
                    Delivered::default()
                }
                None => self.ingester.list(self.table, delivery).await?,
            };
            all.is_new |= delivered.is_new;
            all.was_reread |= delivered.was_reread;
            all.starts_debt |= delivered.starts_debt;
            all.lagging = delivered.lagging;
            if is_complete {
                return Ok(all);
            }
        }
    }

    /// A sender may name any window, however old.
    fn plausible(&self) -> RangeInclusive<Window> {
        let first_reading = self.ingester.first_reading();
        if let Some((first, last)) = first_reading.and_then(|it| it.windows) {
            return first..=last;
        } else if self.route == Route::Loaded {
            return Window::ALL;
        }
        let named = first_reading.and_then(|it| it.pushed_into).or(self.pushed_for);
        let named_unix_s = named.map_or(self.now_unix_s, |window| window.start_unix_s);
        let [now, then] = [self.now_unix_s, named_unix_s].map(|it| plausible_windows(it, self.table.window_s));
        *now.start().min(then.start())..=*now.end().max(then.end())
    }

    /// Reads the file once, and stores its rows of the `wanted` windows.
    pub(crate) async fn store_pass<T>(
        &self,
        lane: Lane,
        wanted: RangeInclusive<Window>,
        position: Position,
        meanwhile: impl Future<Output = T>,
    ) -> Result<(Pass, Option<T>)> {
        let (sender, filled) = match lane {
            Lane::Live => self.ingester.turn_to_parse().map(|(sender, filled)| (sender, filled.left_stream())).await,
            Lane::History => {
                let (sender, filled) = mpsc::unbounded();
                (sender, filled.right_stream())
            }
        };
        let is_urgent = |window: Window| window.is_closing(self.now_unix_s * 1000, self.table.window_s);
        // A live file's late rows are listed with the rest, so they are as urgent.
        let (note_newest, newest) = watch::channel(Window::EARLIEST);
        let put = |filled| {
            let urgency = match lane {
                Lane::Live => history::urgency(*newest.borrow(), self.now_unix_s * 1000, self.table.window_s),
                Lane::History => Urgency::Background,
            };
            urgency.scope(self.ingester.put(self.table, filled, is_urgent))
        };
        let objects = filled.map(put).buffered(PUTS_AT_ONCE_MAX).try_concat();
        let read = async {
            let pass = self.read(lane, wanted, position, sender, note_newest).await;
            let result = OptionFuture::from((!pass.tally.is_history).then_some(meanwhile)).await;
            Ok((pass, result))
        };
        let ((pass, result), objects) = futures::try_join!(read, objects)?;
        (self.check_is_unchanged)()?;
        Ok((Pass { objects, ..pass }, result))
    }

    async fn read(
        &self,
        lane: Lane,
        wanted: RangeInclusive<Window>,
        position: Position,
        sender: mpsc::UnboundedSender<Filled>,
        newest: watch::Sender<Window>,
    ) -> Pass {
        let (engine, definition) = (self.ingester.engine.clone(), self.ingester.definition_for(self.table));
        let (scratch, path, name) = (self.ingester.scratch.for_job(), self.path.clone(), self.name.clone());
        let (plausible, rules) = (self.plausible(), self.table.intake);
        let is_repeat = self.ingester.first_reading().is_some_and(|first| first.windows.is_some());
        let first_live = Moment::new(self.now_unix_s * 1000, self.table.window_s).closed;
        let mut gauge = history::Gauge::new(first_live);
        // No round is waiting for a forecast's windows.
        let first_live = if self.route == Route::Loaded { *Window::ALL.end() } else { first_live };
        let read = move || {
            let (mut tally, mut packers) = (Tally { rules, is_repeat, ..Tally::default() }, BTreeMap::new());
            let outcome = engine.read_by_window(&definition, &path, &name, plausible, wanted.clone(), &mut |piece| {
                match piece {
                    Timed::Rows(window, rows) => {
                        *tally.rows.entry(window).or_default() += rows;
                        newest.send_modify(|it| *it = window.max(*it));
                        tally.is_history = lane == Lane::Live && gauge.is_history(window, rows, tally.rows.len());
                    }
                    Timed::Chunk(window, chunk) => {
                        let new = || Packer::new(scratch.clone(), window, sender.clone());
                        packers.entry(window).or_insert_with(new).push(chunk)?;
                    }
                    Timed::Bad(rows, reason, csv) => {
                        tally.bad_rows += rows;
                        tally.bad_value.get_or_insert(reason);
                        tally.strays.push(scratch.keep(csv)?);
                    }
                    Timed::Unpacked(digest) => tally.unpacked = Some(digest),
                    Timed::RowDigest(digest) => tally.row_digest = Some(digest),
                    Timed::Strays(rows, csv) => {
                        tally.stray_rows += rows;
                        tally.strays.push(scratch.keep(csv)?);
                    }
                }
                if tally.is_history { Err(EngineError::Local("it is history".into())) } else { Ok(()) }
            });
            // With no good row, nothing is gained by taking it.
            let outcome = match tally.bad_value.clone() {
                Some(reason) if tally.rows.is_empty() && tally.bad_values().is_some() => {
                    outcome.and(Err(EngineError::Invalid(reason)))
                }
                _ => outcome,
            };
            let mut packers = Vec::from_iter(packers.into_values());
            let mut entries = packers.rchunks_mut(PARTS_PER_ENTRY_MAX);
            let outcome = outcome.and_then(|()| entries.try_for_each(|packers| late_rows::flush(packers, first_live)));
            Pass { outcome, ..Pass::new(tally, wanted, position) }
        };
        self.ingester.cpu.heavy(read).await
    }

    /// A fresh position for the next pass. The log refuses objects that were stored before its last expiry, and a long file
    /// may outlast one.
    async fn later_position(&self) -> Result<Position> {
        let (position, table) = self.ingester.position_and_table(&self.table.name).await?;
        let is_same_table =
            table.created_at <= self.position && self.ingester.table_info(table.definition).await? == *self.table;
        if is_same_table { Ok(position) } else { Err(Refusal::Swept.into()) }
    }
}
