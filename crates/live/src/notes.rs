//! What a box knows of its segment's recent files, without the log.
//!
//! It notes each file that it lists, and tells its neighbours in one datagram, in case it is gone when they need it. A file
//! that is stored and not listed is an *offer*. Only its own box knows of that, and only while it holds the file.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use tokio::sync::Notify;
use xorcast_catalog::{Delivery, File, Position, Route, Source};
use xorcast_model::engine::TableInfo;
use xorcast_model::{Digest, NodeId, Window, cbor};
use xorcast_net::{Class, SPRAY_BYTES_MAX, Service};

use crate::journal::{Span, span_of};
use crate::{Live, first_recent, life_s};

const SPRAY: Service = Service(100);
/// Those that lapse first make way. It holds an hour of a file every 2 s from each of 25 boxes.
const BYTES_MAX: usize = 16 << 20;
/// What a note takes in memory beside its encoding.
const OVERHEAD_BYTES: usize = 128;
const AHEAD_S_MAX: i64 = 86_400;

/// A stored format: some of a file's rows, and where they are.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Note {
    #[n(0)]
    pub table: String,
    /// Of the definition by which it was read.
    #[n(1)]
    pub definition: Digest,
    #[n(2)]
    pub stored_after: Position,
    #[n(3)]
    pub source: Source,
    #[n(4)]
    pub sha256: Digest,
    #[n(5)]
    pub is_by_time: bool,
    #[n(6)]
    pub is_listed: bool,
    /// In order of window. There is at least one.
    #[n(7)]
    pub parts: Vec<(Window, File)>,
    #[n(8)]
    pub lapses_unix_s: i64,
}

/// Live results on an island count the file for as long as a clone of this lives.
#[derive(Clone)]
pub struct Offer(Arc<Note>);

#[derive(Default)]
pub(crate) struct Notes {
    kept: Mutex<Kept>,
    /// Rings when there is something to write.
    pub news: Notify,
    /// Rings in its place for a neighbour's note, which may wait for others.
    pub hearsay: Notify,
}

#[derive(Default)]
struct Kept {
    listed: BTreeMap<(i64, Digest), Listed>,
    bytes: usize,
    offers: Vec<Weak<Note>>,
    unwritten: Vec<(i64, Digest)>,
    /// By table, the folders in this box's spool that the log takes for sources.
    sources: BTreeMap<String, BTreeSet<String>>,
    are_sources_unwritten: bool,
}

struct Listed {
    table: Box<str>,
    windows: Box<[Window]>,
    stored_after: Position,
    span: Span,
    origin: NodeId,
    encoded: Bytes,
}

/// For the journal.
pub(crate) struct Unwritten {
    /// Each with its box.
    pub notes: Vec<(Span, NodeId, Bytes)>,
    pub sources: Option<BTreeMap<String, BTreeSet<String>>>,
}

impl Note {
    /// `None` if the file has no recent rows.
    fn of(table: &TableInfo, delivery: &Delivery, is_listed: bool, now_unix_s: i64) -> Option<Self> {
        let recent = first_recent(now_unix_s, table.window_s)..=Window { start_unix_s: now_unix_s + AHEAD_S_MAX };
        let parts = delivery.parts.iter().filter(|(window, file)| recent.contains(window) && file.rows > 0);
        let parts = Vec::from_iter(parts.cloned());
        Some(Self {
            table: table.name.clone(),
            definition: Digest::of(table.definition.as_bytes()),
            stored_after: delivery.stored_after,
            source: delivery.source.clone(),
            sha256: delivery.sha256,
            is_by_time: delivery.route != Route::Pushed,
            is_listed,
            lapses_unix_s: parts.last()?.0.start_unix_s + life_s(table.window_s),
            parts,
        })
    }

    fn only(mut self, window: Window) -> Option<Self> {
        self.parts.retain(|part| part.0 == window);
        (!self.parts.is_empty()).then_some(self)
    }
}

impl Offer {
    pub fn objects(&self) -> impl Iterator<Item = &xorcast_model::Object> {
        self.0.parts.iter().flat_map(|(_, file)| &file.objects)
    }
}

impl Notes {
    /// A new one was not read from any file of the journal.
    pub fn add(&self, encoded: Bytes, read_from: Option<Span>) {
        self.add_ringing(encoded, read_from, &self.news);
    }

    fn add_ringing(&self, encoded: Bytes, read_from: Option<Span>, bell: &Notify) {
        let Ok(Note { table, stored_after, parts, lapses_unix_s, .. }) = cbor::decode(&encoded) else { return };
        let Some((_, File { node: origin, .. })) = parts.first() else { return };
        let (key, kept) = ((lapses_unix_s, Digest::of(&encoded)), &mut *self.kept.lock());
        if kept.listed.contains_key(&key) {
            return;
        }
        kept.bytes += encoded.len() + OVERHEAD_BYTES;
        // A slice would keep its whole datagram or file.
        let encoded = Bytes::copy_from_slice(&encoded);
        let (windows, span) = (parts.iter().map(|it| it.0).collect(), read_from.unwrap_or(span_of(lapses_unix_s)));
        kept.listed.insert(key, Listed { table: table.into(), windows, stored_after, span, origin: *origin, encoded });
        while kept.bytes > BYTES_MAX {
            kept.forget_first();
        }
        if read_from.is_none() && kept.unwritten.len() < BYTES_MAX / OVERHEAD_BYTES {
            kept.unwritten.push(key);
            bell.notify_one();
        }
    }

    pub fn forget_before(&self, now_unix_s: i64) {
        let kept = &mut *self.kept.lock();
        while kept.listed.keys().next().is_some_and(|&(lapses_unix_s, _)| lapses_unix_s < now_unix_s) {
            kept.forget_first();
        }
    }

    /// Their packs are about to go. A file that was stored since `seen_at` may have filled its window again.
    pub fn forget_expired(&self, expired: &BTreeMap<String, BTreeSet<Window>>, seen_at: Position) {
        let Kept { listed, bytes, .. } = &mut *self.kept.lock();
        for (table, windows) in expired {
            let has_expired = |it: &Listed| {
                *it.table == **table && it.stored_after < seen_at && it.windows.iter().all(|it| windows.contains(it))
            };
            listed.extract_if(.., |_, it| has_expired(it)).for_each(|(_, it)| *bytes -= it.bytes());
        }
    }

    pub fn spans(&self) -> BTreeSet<Span> {
        self.kept.lock().listed.values().map(|it| it.span).collect()
    }

    pub fn take_unwritten(&self) -> Unwritten {
        let Kept { listed, unwritten, sources, are_sources_unwritten, .. } = &mut *self.kept.lock();
        let notes =
            unwritten.drain(..).filter_map(|key| listed.get(&key).map(|it| (it.span, it.origin, it.encoded.clone())));
        Unwritten { notes: notes.collect(), sources: std::mem::take(are_sources_unwritten).then(|| sources.clone()) }
    }

    pub fn restore_sources(&self, sources: BTreeMap<String, BTreeSet<String>>) {
        self.kept.lock().sources = sources;
    }

    /// This box's offers, and the files that these boxes have listed, each with only its part in the window.
    pub fn of_window(&self, table: &str, window: Window, is_meant: impl Fn(NodeId) -> bool) -> Vec<Note> {
        let kept = self.kept.lock();
        let listed = kept.listed.values().filter(|it| it.windows.contains(&window) && *it.table == *table);
        let listed = Vec::from_iter(listed.filter(|it| is_meant(it.origin)).map(|it| it.encoded.clone()));
        let offers = Vec::from_iter(kept.offers.iter().filter_map(Weak::upgrade).filter(|it| it.table == table));
        drop(kept);
        let notes = listed.iter().filter_map(|it| cbor::decode(it).ok()).chain(offers.iter().map(|it| Note::clone(it)));
        notes.filter_map(|note| note.only(window)).collect()
    }
}

impl Kept {
    fn forget_first(&mut self) {
        self.bytes -= self.listed.pop_first().map_or(0, |(_, it)| it.bytes());
    }
}

impl Listed {
    fn bytes(&self) -> usize {
        self.encoded.len() + OVERHEAD_BYTES
    }
}

pub(crate) fn serve(live: &Live) {
    let hearer = live.clone();
    live.link.on_spray(SPRAY, move |_, encoded| hearer.notes.add_ringing(encoded, None, &hearer.notes.hearsay));
}

impl Live {
    /// For a file that is stored. `None` if it has no recent rows.
    pub fn offer(&self, table: &TableInfo, delivery: &Delivery) -> Option<Offer> {
        let note = Arc::new(Note::of(table, delivery, false, self.unix_s())?);
        let offers = &mut self.notes.kept.lock().offers;
        offers.retain(|it| it.strong_count() > 0);
        offers.push(Arc::downgrade(&note));
        Some(Offer(note))
    }

    /// A file that was on its way to the log when that was lost need not be stored again.
    pub fn find_offer(&self, table: &str, source: &Source, sha256: Digest) -> Option<Offer> {
        let is_meant = |it: &Arc<Note>| it.is_by_time && (&*it.table, &it.source, it.sha256) == (table, source, sha256);
        self.notes.kept.lock().offers.iter().filter_map(Weak::upgrade).find(is_meant).map(Offer)
    }

    pub fn note_listed(&self, table: &TableInfo, delivery: &Delivery) {
        if let Some(note) = Note::of(table, delivery, true, self.unix_s()) {
            self.notes.add(cbor::encode(&note), None);
        }
    }

    pub(crate) async fn tell_neighbours(&self, notes: Vec<Bytes>) {
        let frames = Vec::from_iter(notes.into_iter().filter(|it| it.len() <= SPRAY_BYTES_MAX));
        let others = Vec::from_iter(self.neighbours().into_iter().filter(|&it| it != self.link.id()));
        for boxes in others.chunks(64) {
            let frames = frames.iter().map(|frame| (u64::MAX >> (64 - boxes.len()), frame.clone()));
            self.link.spray(SPRAY, Class::Control, 0, boxes, frames.collect()).await;
        }
    }

    pub fn sources(&self, table: &str) -> BTreeSet<String> {
        self.notes.kept.lock().sources.get(table).cloned().unwrap_or_default()
    }

    pub fn note_sources(&self, table: &str, folders: &BTreeSet<String>) {
        if self.sources(table) != *folders {
            let kept = &mut *self.notes.kept.lock();
            kept.sources.insert(table.to_owned(), folders.clone());
            kept.are_sources_unwritten = true;
            self.notes.news.notify_one();
        }
    }

    /// The log had come this far when the briefing was written.
    pub fn briefed_position(&self) -> Position {
        self.stamp().edition.0
    }
}
