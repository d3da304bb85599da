//! The wire format: the runs of some token ranges, as frames.

use std::any::Any;
use std::cell::RefCell;
use std::ops::Range;

use bytes::Bytes;
use xorcast_model::engine::{Mapped, Result, SLOTS, Slots, TokenRange};

use crate::bits::prefetch;
use crate::frame::{self, FRAME_RUNS_MAX};
use crate::lane::Lane;
use crate::layout::Layout;
use crate::map::MapOutput;
use crate::record::{Format, Record, take_heads};

/// A reader holds one frame at a time. A frame ends at the run that takes it past this.
const FRAME_BYTES_MAX: usize = 128 << 10;
/// One heavy key may have most of all map output, which is kept uncompressed.
const READ_BYTES_MAX: usize = 8 << 20;
/// On disk, spans this close are read together.
const READ_GAP_BYTES_MAX: usize = 4 << 10;
/// The processor foresees the rest of a longer span.
const PREFETCHED_BYTES_MAX: usize = 512;

const FIRST_RECORDS: usize = 64;
/// A thread keeps the lanes of its last frame's heads, unless they are larger.
const HEADS_KEPT_BYTES_MAX: usize = 256 << 10;

thread_local! {
    /// A wave cuts thousands of short streams. Growing lanes for each would make threads queue for the heap's lock.
    static HEADS: RefCell<Vec<Lane>> = RefCell::default();
}

/// Where one range's records lie: in the map output if that is in memory, and otherwise in one of the reads.
struct Span<'a> {
    output: &'a MapOutput,
    range: TokenRange,
    bytes: Range<usize>,
    read: usize,
}

fn read_from_disk(spans: &mut [Span<'_>], reads: &mut Vec<Bytes>) -> Result<()> {
    for near in spans.chunk_by_mut(|a, b| b.bytes.start <= a.bytes.end + READ_GAP_BYTES_MAX) {
        let start = near[0].bytes.start;
        reads.push(near[0].output.records.read(start..near[near.len() - 1].bytes.end)?);
        for span in near {
            (span.bytes, span.read) = (span.bytes.start - start..span.bytes.end - start, reads.len() - 1);
        }
    }
    Ok(())
}

/// Runs that can share frames.
struct Family<'a> {
    input: usize,
    layout: &'a Layout,
    try_zstd: bool,
    records: Vec<Record<'a>>,
}

/// Appends the rows of `mapped`, which must be [`MapOutput`]s, whose tokens lie in the sorted and disjoint `ranges`.
/// It appends nothing if there are none. The bytes do not depend on the machine, or on where the blobs are kept.
pub fn write_stream(mapped: &[&dyn Mapped], ranges: &[TokenRange], out: &mut Vec<u8>) -> Result<()> {
    write_slots(mapped, ranges, Slots::MAX, out)
}

/// The same, for the tokens of some slots only.
pub fn write_slots(mut mapped: &[&dyn Mapped], ranges: &[TokenRange], slots: Slots, out: &mut Vec<u8>) -> Result<()> {
    while !mapped.is_empty() {
        mapped = &mapped[write_first(mapped, ranges, slots, out)?..];
    }
    Ok(())
}

/// Writes as many of `mapped` as can be read at once, and says how many.
fn write_first<'a>(mapped: &[&'a dyn Mapped], ranges: &[TokenRange], slots: Slots, out: &mut Vec<u8>) -> Result<usize> {
    let outputs = mapped.iter().map(|&mapped| (mapped as &dyn Any).downcast_ref::<MapOutput>().expect("a MapOutput"));
    // All spans are found before any is read, so that the processor can overlap its cache misses.
    let mut spans = Vec::with_capacity(ranges.len());
    let (mut reads, mut taken, mut span_bytes) = (Vec::new(), 0, 0);
    for output in outputs {
        if span_bytes > READ_BYTES_MAX {
            break;
        }
        let start = spans.len();
        let found = ranges.iter().map(|&range| Span { output, range, bytes: output.index.span(range), read: 0 });
        spans.extend(found.filter(|span| !span.bytes.is_empty()));
        (taken, span_bytes) =
            (taken + 1, span_bytes + spans[start..].iter().map(|span| span.bytes.len()).sum::<usize>());
        if output.records.in_memory().is_none() {
            read_from_disk(&mut spans[start..], &mut reads)?;
        }
    }

    let from_start = |span: &Span<'a>| span.output.records.in_memory().unwrap_or_else(|| &reads[span.read]);
    prefetch(spans.iter().map(|span| &from_start(span)[span.bytes.clone()]), PREFETCHED_BYTES_MAX);

    let mut families: Vec<Family<'_>> = Vec::new();
    let mut last: Option<(&Format, usize)> = None;
    for span @ Span { output, range, bytes, .. } in &spans {
        let records = output.formats.read(&from_start(span)[bytes.start..], bytes.len());
        let is_wanted =
            |token| (range.first..=range.last).contains(&token) && slots >> (token as usize % SLOTS) & 1 == 1;
        for record in records.filter(|record| is_wanted(record.token)) {
            let (input, layout) = (output.input, &record.format.layout);
            let family = match last {
                Some((known, family)) if std::ptr::eq(known, record.format) => family,
                _ => families.iter().position(|it| it.input == input && it.layout == layout).unwrap_or_else(|| {
                    let records = Vec::with_capacity(FIRST_RECORDS.max(4 * spans.len()));
                    families.push(Family { input, layout, try_zstd: false, records });
                    families.len() - 1
                }),
            };
            last = Some((record.format, family));
            families[family].try_zstd |= output.is_compressible;
            families[family].records.push(record);
        }
    }
    families.into_iter().for_each(|family| family.write(out));
    Ok(taken)
}

impl Family<'_> {
    fn write(mut self, out: &mut Vec<u8>) {
        // Side by side, the runs of one key write what they share once.
        self.records.sort_by_key(|record| record.token);
        let mut heads = HEADS.take();
        heads.resize_with(self.layout.columns.len(), Lane::default);
        let mut rest = &mut self.records[..];
        while !rest.is_empty() {
            let mut bytes = 0;
            let has_room = |record: &&Record| {
                let before = bytes;
                bytes += record.weight();
                before < FRAME_BYTES_MAX
            };
            let count = rest.iter().take(FRAME_RUNS_MAX).take_while(has_room).count();
            let own = rest.split_off_mut(..count).expect("counted in it");
            heads.iter_mut().for_each(Lane::clear);
            prefetch(own.iter().map(|record| record.tail), PREFETCHED_BYTES_MAX);
            take_heads(own, self.layout, &mut heads);
            frame::write(self.input, self.layout, &heads, own.iter().map(|record| record.tail), self.try_zstd, out);
        }
        if heads.iter().map(|lane| lane.bytes.capacity() + 8 * lane.values.capacity()).sum::<usize>()
            <= HEADS_KEPT_BYTES_MAX
        {
            HEADS.set(heads);
        }
    }
}
