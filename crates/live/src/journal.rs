//! Keeps the notes across a restart. Each file has those that lapse within one span of time, and goes as a whole.
//!
//! Nothing waits for it: a note that is lost only leaves a file out of an island's figures, whose missing shares then say so.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::BytesMut;
use tokio::time::{Instant, timeout};
use xorcast_log::record::{self, Content};
use xorcast_model::cbor;
use xorcast_store::Disk;

use crate::Live;
use crate::notes::Notes;

const FOLDER: &str = "live-notes";
const SOURCES_FILE: &str = "live/sources";
const SPAN_S: i64 = 1_800;
/// After a box's own note. The close's other writes go first, and a busy box syncs many at once.
const SYNC_DELAY: Duration = Duration::from_secs(3);
const TIDY_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) async fn read(disk: &dyn Disk, notes: &Notes) {
    if let Ok(Content::Cbor(content)) = record::read_whole(disk, SOURCES_FILE).await {
        notes.restore_sources(cbor::decode(&content).unwrap_or_default());
    }
    for file in disk.list(FOLDER).await.unwrap_or_default() {
        let Ok(mut rest) = record::read_or_empty(disk, &file.name).await else { continue };
        let bytes = rest.len();
        while let Ok(Some(Content::Cbor(encoded))) = record::take(&mut rest) {
            notes.add(encoded, false);
        }
        if !rest.is_empty() {
            _ = disk.keep_prefix(&file.name, (bytes - rest.len()) as u64).await;
        }
    }
}

pub(crate) async fn run(live: &Live) {
    let (mut unsynced, mut sync_at, mut tidied_at) = (BTreeSet::<String>::new(), None::<Instant>, Instant::now());
    loop {
        _ = timeout(sync_at.map_or(TIDY_INTERVAL, |at| at - Instant::now()), live.notes.news.notified()).await;
        let (unwritten, mut by_file, mut own) =
            (live.notes.take_unwritten(), BTreeMap::<_, BytesMut>::new(), Vec::new());
        for (lapses_unix_s, origin, encoded) in unwritten.notes {
            let name = format!("{FOLDER}/{}", (lapses_unix_s / SPAN_S + 1) * SPAN_S);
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
            remove_lapsed(&*live.disk, live.unix_s()).await;
        }
    }
}

async fn remove_lapsed(disk: &dyn Disk, now_unix_s: i64) {
    for file in disk.list(FOLDER).await.unwrap_or_default() {
        if file.name[FOLDER.len() + 1..].parse().is_ok_and(|end_unix_s: i64| end_unix_s < now_unix_s) {
            _ = disk.remove(&file.name).await;
        }
    }
}
