//! Keeps the notes across a restart. Each file has those that lapse within one span of time, and goes once none is kept.
//!
//! Nothing waits for it: a note that is lost only leaves a file out of an island's figures, whose missing shares then say so.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::BytesMut;
use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout};
use xorcast_log::record::{self, Content};
use xorcast_model::cbor;
use xorcast_store::Disk;

use crate::notes::Notes;
use crate::{Live, TIDY_INTERVAL};

const FOLDER: &str = "live-notes";
const SOURCES_FILE: &str = "live/sources";
/// Short, so that a file goes soon after its first note. The notes of one window lapse together, however long it is.
const SPAN_S: i64 = 10;
/// After a box's own note. The close's other writes go first, and a busy box syncs many at once.
const SYNC_DELAY: Duration = Duration::from_secs(3);
/// Neighbours list their files together, and each write wakes three threads. Their notes are never synced.
const HEARSAY_DELAY: Duration = Duration::from_millis(500);
const IDLE_TIME_MAX: Duration = Duration::from_secs(60);

/// A file's name: a time by which all its notes have lapsed.
pub(crate) type Span = i64;

pub(crate) fn span_of(lapses_unix_s: i64) -> Span {
    (lapses_unix_s / SPAN_S + 1) * SPAN_S
}

async fn files(disk: &dyn Disk) -> impl Iterator<Item = (Span, String)> {
    let names = disk.list(FOLDER).await.unwrap_or_default().into_iter().map(|file| file.name);
    names.filter_map(|name| Some((name[FOLDER.len() + 1..].parse().ok()?, name)))
}

pub(crate) async fn read(disk: &dyn Disk, notes: &Notes) {
    if let Ok(Content::Cbor(content)) = record::read_whole(disk, SOURCES_FILE).await {
        notes.restore_sources(cbor::decode(&content).unwrap_or_default());
    }
    for (span, name) in files(disk).await {
        let Ok(mut rest) = record::read_or_empty(disk, &name).await else { continue };
        let bytes = rest.len();
        while let Ok(Some(Content::Cbor(encoded))) = record::take(&mut rest) {
            notes.add(encoded, Some(span));
        }
        if !rest.is_empty() {
            _ = disk.keep_prefix(&name, (bytes - rest.len()) as u64).await;
        }
    }
}

pub(crate) async fn run(live: &Live) {
    let (mut unsynced, mut sync_at, mut tidied_at) = (BTreeSet::<String>::new(), None::<Instant>, Instant::now());
    loop {
        let hearsay = live.notes.hearsay.notified().then(|()| sleep(HEARSAY_DELAY));
        let news = async {
            tokio::select! { biased; () = live.notes.news.notified() => {} () = hearsay => {} }
        };
        _ = timeout(sync_at.map_or(IDLE_TIME_MAX, |at| at - Instant::now()), news).await;
        let (unwritten, mut by_file, mut own) =
            (live.notes.take_unwritten(), BTreeMap::<_, BytesMut>::new(), Vec::new());
        for (span, origin, encoded) in unwritten.notes {
            let name = format!("{FOLDER}/{span}");
            if origin == live.link.id() {
                own.push(encoded.clone());
                unsynced.insert(name.clone());
                sync_at.get_or_insert(Instant::now() + SYNC_DELAY);
            }
            by_file.entry(name).or_default().extend_from_slice(&record::frame(encoded));
        }
        let write = async {
            for (name, records) in by_file {
                _ = live.disk.append(&name, records.freeze()).await;
            }
        };
        tokio::join!(biased; live.tell_neighbours(own), write);
        if let Some(sources) = unwritten.sources {
            _ = live.disk.put(SOURCES_FILE, record::frame(cbor::encode(&sources))).await;
        }
        if sync_at.take_if(|at| *at <= Instant::now()).is_some() {
            for name in std::mem::take(&mut unsynced) {
                _ = live.disk.sync(&name).await;
            }
        }
        if tidied_at.elapsed() >= TIDY_INTERVAL {
            tidied_at = Instant::now();
            remove_unused(&*live.disk, &live.notes).await;
        }
    }
}

async fn remove_unused(disk: &dyn Disk, notes: &Notes) {
    let (files, used) = (files(disk).await, notes.spans());
    for (_, name) in files.filter(|(span, _)| !used.contains(span)) {
        _ = disk.remove(&name).await;
    }
}
