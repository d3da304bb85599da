//! Finds the input that an island can read. Its coordinator asks each segment's scribe, which asks its neighbours.
//! An answer that has not changed is not sent again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use tokio::time::Instant;
use xorcast_catalog::{File, NamedFile, PinnedInput, Schedule, Table, Totals, window_after};
use xorcast_job::passing_key;
use xorcast_model::engine::{Query, QueryTable};
use xorcast_model::{Digest, NodeId, Object, ObjectId, OwnWindow, Window, cbor};
use xorcast_net::Service;
use xorcast_vault::{Purpose, margin, may_be_readable};

use crate::calls::Request;
use crate::selection::select;
use crate::{Live, Note};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const NEIGHBOUR_WAIT_MAX: Duration = Duration::from_secs(1);
const SCRIBE_WAIT_MAX: Duration = Duration::from_secs(3);
const UNUSED_MAX: Duration = Duration::from_secs(300);
/// Its keepers may come back with their disks.
const UNREADABLE_FOR: Duration = Duration::from_secs(60);
/// A lookup table that was stored for the island is stored again after half of this.
const LOOKUP_LIFE: Duration = Duration::from_secs(7_200);

/// A table, a window, and whether it is for a whole segment.
type Topic = (String, Window, bool);

#[derive(Encode, Decode)]
struct WhichFiles {
    #[n(0)]
    topic: Topic,
    /// Of the answers that the asker has.
    #[n(1)]
    known: BTreeSet<Digest>,
}

/// Compressed lists of notes, or none if the asker has that answer.
#[derive(Encode, Decode)]
struct Answer(#[n(0)] Digest, #[cbor(n(1), with = "cbor::shared")] Option<Bytes>);

impl Request for WhichFiles {
    const SERVICE: Service = Service(105);
    type Reply = Answer;
}

/// The files that count, by table and window, and when they were found.
type Polled = BTreeMap<(String, Window), (Instant, Vec<Note>)>;
type Answers = BTreeMap<NodeId, (Digest, Bytes)>;

/// The last answer of each box that this one has asked. It stands if the box has gone, since its files may still be read.
#[derive(Default)]
pub(crate) struct Heard(Mutex<BTreeMap<Topic, (Instant, Answers)>>);

impl Heard {
    pub fn forget_unused(&self) {
        self.0.lock().retain(|_, (asked_at, _)| asked_at.elapsed() < UNUSED_MAX);
    }
}

/// A schedule's input in one window, and what its files are called, by table.
#[derive(Clone)]
pub struct Gathered {
    pub input: PinnedInput,
    pub files: BTreeMap<String, Vec<NamedFile>>,
}

/// The coordinator's view of an island.
pub struct Island {
    live: Live,
    polled: Mutex<Polled>,
    unreadable: Mutex<BTreeMap<ObjectId, Instant>>,
    /// The objects that stand for those of lookup tables.
    stored: Mutex<BTreeMap<Digest, (Instant, Object)>>,
}

pub(crate) fn serve(live: &Live) {
    live.serve(async |live: Live, WhichFiles { topic: (table, window, is_for_segment), known }| {
        let notes = match is_for_segment {
            true => live.poll(&live.neighbours(), (table, window, false), NEIGHBOUR_WAIT_MAX).await,
            // A box that is up may have lost its notes.
            false if live.is_scribe() => live.notes.of_window(&table, window, |_| true),
            false => live.notes.of_window(&table, window, |it| it == live.link.id() || !live.link.is_up(it)),
        };
        let answer = move || {
            let digest = Digest::of(&cbor::encode(&notes));
            Answer(digest, (!known.contains(&digest)).then(|| cbor::encode_compressed(&notes)))
        };
        live.cpu.brief(answer).await
    });
}

impl Live {
    async fn poll(&self, boxes: &[NodeId], topic: Topic, wait: Duration) -> Vec<Note> {
        let mut answers = self.heard.0.lock().get(&topic).map(|it| it.1.clone()).unwrap_or_default();
        let known = BTreeMap::from_iter(answers.values().cloned());
        let question = WhichFiles { topic, known: known.keys().copied().collect() };
        let replies: Vec<_> = self.ask_all(boxes, &question, wait).collect().await;
        let grid = self.link.grid();
        for (node, Answer(digest, content)) in replies {
            // A new scribe speaks for its segment in the last one's place.
            answers.retain(|&other, _| !question.topic.2 || grid.segment_of(other) != grid.segment_of(node));
            answers.extend(content.or_else(|| known.get(&digest).cloned()).map(|content| (node, (digest, content))));
        }
        let contents = BTreeMap::from_iter(answers.values().cloned());
        self.heard.0.lock().insert(question.topic, (Instant::now(), answers));
        let merge = move || {
            let notes = contents.values().flat_map(|it| cbor::decode_compressed::<Vec<Note>>(it).unwrap_or_default());
            BTreeMap::from_iter(notes.map(|note| (Digest::of(&cbor::encode(&note)), note))).into_values().collect()
        };
        self.cpu.brief(merge).await
    }
}

impl Island {
    pub fn new(live: Live) -> Self {
        let (polled, unreadable, stored) = Default::default();
        Self { live, polled, unreadable, stored }
    }

    /// A number that changes with the schedule's input in this window, and the bytes of that.
    pub async fn last_change(&self, schedule: &Schedule, window: Window) -> (u64, u64) {
        let (briefing, mut ids, mut bytes) = (self.live.briefing(), Vec::new(), 0);
        for table in schedule.tables.iter().filter_map(|name| briefing.tables.get(name)).filter(|it| !it.is_lookup) {
            for object in self.notes(table, window).await.iter().flat_map(objects_of) {
                ids.push(object.digest);
                bytes += object.bytes;
            }
        }
        ids.extend(briefing.lookup_objects().map(|object| object.digest));
        (u64::from_le_bytes(*Digest::of(&cbor::encode(&ids)).0.first_chunk().expect("it has 16 bytes")), bytes)
    }

    /// `None` if a table is unknown, or a lookup table is not loaded.
    pub async fn input(&self, schedule: &Schedule, window: Window, now_unix_ms: i64) -> Option<Gathered> {
        let (briefing, mut tables, mut files, mut named) =
            (self.live.briefing(), Vec::new(), BTreeMap::new(), BTreeMap::new());
        for name in &schedule.tables {
            let table = briefing.tables.get(name)?;
            let own = if table.is_lookup {
                self.within_reach(briefing.lookups.get(name)?.clone()).await
            } else {
                let parts = self.notes(table, window).await.into_iter().filter_map(|mut note| {
                    let (_, file) = note.parts.pop()?;
                    let File { node, segment, rows, ref name, .. } = file;
                    Some((
                        NamedFile { source: note.source, sha256: note.sha256, name: name.clone(), node, segment, rows },
                        file,
                    ))
                });
                let (names, own): (Vec<_>, Vec<_>) = parts.unzip();
                named.insert(name.clone(), names);
                own
            };
            let (definition, bytes) = (table.definition.clone(), Totals::of(&own).bytes);
            tables.push(QueryTable { name: name.clone(), definition, bytes });
            files.insert(name.clone(), own);
        }
        let window = Some(OwnWindow::Between(window..window_after(window, schedule.window_s.into())));
        let query = Query { sql: schedule.sql.clone(), window, tables, now_unix_ms, format: schedule.format };
        Some(Gathered { input: PinnedInput { query, files, results: BTreeMap::new() }, files: named })
    }

    /// After work has failed: finds the objects that too few boxes still have, and goes on without them.
    pub async fn check_packs(&self, objects: &[Object]) {
        let lost = self.live.unreadable(objects).await;
        let unreadable = &mut *self.unreadable.lock();
        unreadable.retain(|_, since| since.elapsed() < UNREADABLE_FOR);
        unreadable.extend(lost.into_iter().map(|id| (id, Instant::now())));
        self.polled.lock().clear();
    }

    fn can_read(&self, object: &Object) -> bool {
        self.unreadable.lock().get(&object.id).is_none_or(|since| since.elapsed() >= UNREADABLE_FOR)
            && may_be_readable(object, |node| !self.live.is_in_reach(node))
    }

    async fn notes(&self, table: &Table, window: Window) -> Vec<Note> {
        let key = (table.name.clone(), window);
        self.polled.lock().retain(|_, (at, _)| at.elapsed() < POLL_INTERVAL);
        if let Some((_, notes)) = self.polled.lock().get(&key) {
            return notes.clone();
        }
        let scribes = self.live.scribes();
        let boxes = Vec::from_iter(scribes.values().copied());
        let mut notes = self.live.poll(&boxes, (table.name.clone(), window, true), SCRIBE_WAIT_MAX).await;
        let is_in_reach = |note: &Note| note.parts.iter().all(|(_, file)| scribes.contains_key(&file.segment));
        notes.retain(|note| is_in_reach(note) && objects_of(note).all(|object| self.can_read(object)));
        let withdrawals = self.live.briefing().withdrawals.get(&table.name).cloned().unwrap_or_default();
        let notes = select(notes, window, table, &withdrawals, self.live.briefed_position());
        self.polled.lock().insert(key, (Instant::now(), notes.clone()));
        notes
    }

    /// Stores this box's own copy of each object that cannot be read. Without one, the job says what it lacks.
    async fn within_reach(&self, mut files: Vec<File>) -> Vec<File> {
        self.stored.lock().retain(|_, (at, object)| at.elapsed() < LOOKUP_LIFE / 2 && self.can_read(object));
        for object in files.iter_mut().flat_map(|file| &mut file.objects).filter(|it| !self.can_read(it)) {
            let digest = object.digest;
            if !self.stored.lock().contains_key(&digest)
                && let Some(chunks) = self.live.lookup_chunks(digest).await
                && let job = passing_key(digest, self.live.unix_s() + LOOKUP_LIFE.as_secs() as i64)
                && let Ok(stored) = self.live.vault.put(chunks, Purpose::Intermediate { job }).await
            {
                self.stored.lock().insert(digest, (Instant::now(), stored));
            }
            self.stored.lock().get(&digest).inspect(|(_, stored)| object.clone_from(stored));
        }
        files
    }
}

impl Live {
    /// Those that too few keepers confirm.
    pub async fn unreadable(&self, objects: &[Object]) -> BTreeSet<ObjectId> {
        let words = self.vault.words_of_keepers(objects).await;
        let is_lost = |id, node| words.get(&(id, node)).map_or(!self.link.is_up(node), |has| !has);
        let short = Vec::from_iter(objects.iter().filter(|it| margin(it, |node| is_lost(it.id, node)) < 0));
        let ids = BTreeSet::from_iter(short.iter().map(|it| it.id));
        &ids - &self.vault.whole_on_keepers(short).await
    }
}

fn objects_of(note: &Note) -> impl Iterator<Item = &Object> {
    note.parts.iter().flat_map(|(_, file)| &file.objects)
}
