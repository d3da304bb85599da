//! Hands a whole input to the boxes of this machine, at a pace that the machine can take.
//!
//! Each file keeps a whole cell busy. With thousands under way, boxes wait so long for a core that they seem dead to
//! each other, and what they do about that is more work.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use xorcast_model::{NodeId, Window};
use xorcast_node::api::{Acknowledged, Ingest};
use xorcast_node::{Error, ErrorKind, FILES_AT_ONCE_MAX};

use super::Client;
use crate::input::InputFile;

/// Enough for every box of the largest cell, so that a segment's air stays full.
const FILES_PER_SEGMENT_MAX: usize = 32 * FILES_AT_ONCE_MAX;
const FILES_PER_CORE_MAX: usize = 4;
/// A file this large spends its time in the parser and on the air, so such a box counts as one file on the machine.
const LARGE_FILE_BYTES_MIN: u64 = 8 << 20;
/// A box that cannot take its files is given up when it has failed for this long, and no other box has finished.
const STANDSTILL_MAX: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(500);

impl Client {
    /// Gives box `i` the files of `dealt[i]`, and returns the number of rows.
    pub async fn ingest_dealt(
        &self,
        table: &str,
        window: Window,
        dealt: &[Vec<InputFile>],
        progress: impl Fn(u64, u64),
    ) -> Result<u64> {
        let bytes_of = |files: &[InputFile]| files.iter().map(|file| file.bytes).sum::<u64>();
        let bytes_total = dealt.iter().map(|files| bytes_of(files)).sum();
        let machine = Semaphore::new(FILES_PER_SEGMENT_MAX.max(crate::host::cores() * FILES_PER_CORE_MAX));
        let segments: BTreeMap<_, _> =
            self.nodes.lock().iter().map(|node| (node.segment, Semaphore::new(FILES_PER_SEGMENT_MAX))).collect();
        let progressed = Cell::new(Instant::now());
        let ingest = async |(id, files): (u16, &Vec<InputFile>)| {
            let (node, at_once) = (self.named(&NodeId(id).to_string())?, files.len().min(FILES_AT_ONCE_MAX) as u32);
            let _on_segment = segments[&node.segment].acquire_many(at_once).await?;
            let are_large = bytes_of(files) / files.len() as u64 >= LARGE_FILE_BYTES_MIN;
            let _on_machine = machine.acquire_many(if are_large { 1 } else { at_once }).await?;
            let acknowledged = self.insist(&node.name, table, window, files, &progressed).await?;
            progressed.set(Instant::now());
            anyhow::Ok((bytes_of(files), acknowledged.iter().map(|file| file.rows).sum::<u64>()))
        };
        // The largest go first, so that none is left to finish alone.
        let mut boxes: Vec<_> = (0..).zip(dealt).filter(|(_, files)| !files.is_empty()).collect();
        boxes.sort_by_key(|(_, files)| Reverse(bytes_of(files)));
        let mut finished: FuturesUnordered<_> = boxes.into_iter().map(ingest).collect();
        let (mut bytes_done, mut rows_done) = (0, 0);
        while let Some((bytes, rows)) = finished.try_next().await? {
            (bytes_done, rows_done) = (bytes_done + bytes, rows_done + rows);
            progress(bytes_done, bytes_total);
        }
        Ok(rows_done)
    }

    /// Hands the files over again while the box cannot take them, as a user of `xorcast ingest` would.
    async fn insist(
        &self,
        name: &str,
        table: &str,
        window: Window,
        files: &[InputFile],
        progressed: &Cell<Instant>,
    ) -> Result<Vec<Acknowledged>> {
        let is_passing = |error: &Error| error.kind == ErrorKind::Unavailable;
        let request = Ingest {
            table: table.to_owned(),
            window: Some(window.to_string()),
            is_unsplit: true,
            ..Default::default()
        };
        let mut first_failure = None;
        loop {
            let outcome = self.ingest(name, request.clone(), files).await;
            let stuck_since = progressed.get().max(*first_failure.get_or_insert_with(Instant::now));
            match outcome {
                Err(error)
                    if error.downcast_ref().is_some_and(is_passing) && stuck_since.elapsed() < STANDSTILL_MAX =>
                {
                    sleep(RETRY_DELAY).await
                }
                outcome => return outcome,
            }
        }
    }
}
