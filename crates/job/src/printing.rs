//! Lets a task of the last stage turn its result into text of the output, which then stays on the task's segment.
//!
//! Each key's text has frames of its own. The coordinator never sees them: it only lists them in the order of their keys.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use xorcast_model::engine::{EngineError, Printer, Token, TokenRange};
use xorcast_model::{Blob, OutputPart, Scratch};

use crate::Env;
use crate::protocol::{Outcome, PrintedFrame, StoredParts};
use crate::results::{FRAME_BYTES_MAX, Results};
use crate::worker::CancelOnDrop;

/// Of all tasks together. Each key is a part of the output, which the log lists.
const KEYS_MAX: u64 = 1 << 14;
/// A heavy key has a task with hardly any other tokens.
const SPARE_KEYS: u64 = 8;
/// To list a part on every voter takes about as much air.
const KEY_RESULT_BYTES_MIN: u64 = 512;
/// Results are left to the coordinator if those of all boxes would take no more of its segment.
const GATHERING_TIME_MAX: Duration = Duration::from_millis(500);
/// Smaller ones are never worth an object of their own.
const PRINTED_BYTES_MIN: u64 = 4 << 10;

/// The results as text, unless they are small or have too many keys. `inline_bytes_max` is what the coordinator takes at most.
pub async fn print_if_large(
    env: &Env,
    printer: Option<Arc<dyn Printer>>,
    ranges: &[TokenRange],
    results: Results,
    inline_bytes_max: u64,
) -> Outcome<Results> {
    let (grid, bytes) = (env.link.grid(), results.stored_bytes());
    let gathering = env.link.airtime(grid.segment_of(env.link.id()), bytes * grid.members.len() as u64);
    let is_large = bytes > inline_bytes_max || (bytes > PRINTED_BYTES_MIN && gathering > GATHERING_TIME_MAX);
    let Some(printer) = printer.filter(|_| is_large) else { return Ok(results) };
    // Tokens are hashes, so all tasks of a stage judge much alike.
    let tokens: u64 = ranges.iter().map(|range| u64::from(range.last - range.first) + 1).sum();
    let keys_max = (SPARE_KEYS + ((KEYS_MAX * tokens) >> Token::BITS)).min(bytes / KEY_RESULT_BYTES_MIN);
    let (scratch, guard) = (env.resources.scratch.clone(), CancelOnDrop(Arc::default()));
    let cancelled = guard.0.clone();
    let work = move || {
        if !printer.has_few_keys(&results.blobs(), keys_max as usize)? {
            return Ok(results);
        }
        let mut text = print(&*printer, results.blobs(), |_, _| true, scratch, &cancelled)?;
        text.conflicting_rows = results.conflicting_rows;
        Ok::<_, EngineError>(text)
    };
    Ok(env.cpu.heavy(work).await?)
}

/// A frame goes by its first key. `are_apart` says whether two successive keys need frames of their own.
pub fn print(
    printer: &dyn Printer,
    chunks: Vec<Blob>,
    are_apart: impl Fn(&[u8], &[u8]) -> bool + Sync,
    scratch: Scratch,
    cancelled: &AtomicBool,
) -> Result<Results, EngineError> {
    let (mut results, mut first_key, mut text) = (Results::new(scratch), Bytes::new(), Vec::new());
    printer.print(chunks, cancelled, &mut |key, more| {
        let is_full = text.len() + more.len() > FRAME_BYTES_MAX;
        if text.is_empty() || is_full || (first_key != key && are_apart(&first_key, key)) {
            results.push_printed(&first_key, &std::mem::take(&mut text))?;
            first_key = Bytes::copy_from_slice(key);
        }
        text.extend_from_slice(more);
        Ok(())
    })?;
    results.push_printed(&first_key, &text)?;
    Ok(results)
}

/// The output's parts. No two of `printed` may share a key.
pub fn in_order(printed: &[StoredParts]) -> Vec<OutputPart> {
    let mut frames = Vec::new();
    for StoredParts { parts, frames: own, .. } in printed {
        let places = parts.iter().flat_map(|part| (0..part.object.chunks).map(|chunk| (&part.object, chunk)));
        frames.extend(places.zip(own));
    }
    // It is stable, so the frames of one key stay in order.
    frames.sort_by(|(_, a), (_, b)| a.key.cmp(&b.key));
    let runs = frames.chunk_by(|((a, chunk), _), ((b, next), _)| a.id == b.id && chunk + 1 == *next);
    let part = |run: &[((&xorcast_model::Object, u32), &PrintedFrame)]| {
        let (((whole, first), _), chunks) = (run[0], run.len() as u32);
        let stored_bytes = run.iter().map(|(_, frame)| frame.stored_bytes).sum();
        let object = if chunks == whole.chunks { whole.clone() } else { whole.excerpt(first, chunks, stored_bytes) };
        OutputPart { object, bytes: run.iter().map(|(_, frame)| frame.bytes).sum() }
    };
    runs.map(part).collect()
}
