//! A frame is some runs of one layout. A chunk holds one frame, and a stream is any number of them, end to end.

use std::cell::RefCell;

use bytes::Bytes;
use xorcast_model::engine::{EngineError, Result};
use zstd::bulk::{Compressor, Decompressor};

use crate::bits::{BitReader, BitWriter};
use crate::block::{self, BlockWriter};
use crate::lane::{Kind, Lane, Numbers};
use crate::layout::{Layout, Version};
use crate::runs::Runs;
use crate::{Damaged, Decoded, ensure};

const VERSIONS: [Version; 3] = [Version::Plain, Version::Terse, Version::Sparse];
const VERSION_BITS: u32 = 3;
pub const FRAME_RUNS_MAX: usize = 8_192;
/// A reader repeats a head for every row, so this bounds what a run decodes to.
const HEAD_TEXT_BYTES_MAX: usize = 256;
pub const HEADER_BYTES_MAX: usize = 24;
/// Shorter text is not worth zstd's own header, and longer text is not compressed, which bounds what a frame inflates to.
const ZSTD_BYTES: std::ops::RangeInclusive<usize> = 96..=16 << 20;
const ZSTD_LEVEL: i32 = 1;
const FRONT_KEPT_BYTES_MAX: usize = 256 << 10;

thread_local! {
    /// Working space for all that comes before the bodies, and for their lengths. Most frames are a few dozen runs.
    static FRONT: RefCell<(BlockWriter, Lane)> = RefCell::default();
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(ZSTD_LEVEL).expect("a valid level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Whether a lane may be in the head of runs that are not flat.
pub fn fits_head(kind: Kind, lane: &Lane<impl Numbers>) -> bool {
    kind != Kind::Bytes || (0..lane.values.count()).all(|row| lane.bytes_at(row).len() <= HEAD_TEXT_BYTES_MAX)
}

pub fn compress(bytes: &[u8]) -> Vec<u8> {
    COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(bytes)).expect("compressing in memory cannot fail")
}

/// `heads` has a row for each of `bodies`. With `try_zstd`, a frame that has text is compressed if that helps.
pub fn write<'a>(
    input: usize,
    layout: &Layout,
    heads: &[Lane],
    bodies: impl ExactSizeIterator<Item = &'a [u8]> + Clone,
    try_zstd: bool,
    out: &mut Vec<u8>,
) {
    assert!((1..=FRAME_RUNS_MAX).contains(&bodies.len()));
    let start = out.len();
    let len = FRONT.with_borrow_mut(|(writer, lengths)| {
        // A panic that was caught may have left something.
        writer.out.drain();
        writer.integers.may_scatter = layout.version == Version::Sparse;
        layout.write(&mut writer.out);
        writer.out.count(bodies.len() - 1);
        for (index, column) in layout.heads() {
            writer.write_lane(column.stored_kind(), &heads[index]);
        }
        lengths.clear();
        lengths.values.extend(bodies.clone().map(|body| body.len() as i64));
        if !layout.is_flat {
            writer.write_lane(Kind::Integer, lengths);
        }
        let front_len = writer.out.align();
        let len = front_len + lengths.values.iter().sum::<i64>() as usize;
        write_header(input, layout, false, len, &mut writer.out);
        out.reserve(HEADER_BYTES_MAX + len);
        let (front, header) = writer.out.drain().split_at(front_len);
        out.extend_from_slice(header);
        out.extend_from_slice(front);
        if front_len > FRONT_KEPT_BYTES_MAX {
            *writer = BlockWriter::default();
        }
        len
    });
    bodies.for_each(|body| out.extend_from_slice(body));
    if try_zstd && layout.has_text() && ZSTD_BYTES.contains(&len) {
        let compressed = compress(&out[out.len() - len..]);
        if compressed.len() < len - len / 32 {
            out.truncate(start);
            let mut header = BitWriter::default();
            write_header(input, layout, true, compressed.len(), &mut header);
            out.extend(header.finish());
            out.extend_from_slice(&compressed);
        }
    }
}

fn write_header(input: usize, layout: &Layout, is_compressed: bool, len: usize, header: &mut BitWriter) {
    header.put(layout.version as u64, VERSION_BITS);
    header.count(input);
    header.flag(is_compressed);
    header.number(len as u64);
}

pub struct Header {
    pub input: usize,
    pub version: Version,
    is_compressed: bool,
    /// Where the rest of the frame lies, from the header's start.
    pub payload: std::ops::Range<usize>,
}

impl Header {
    /// `bytes` need only be the first [`HEADER_BYTES_MAX`] of the `available`.
    pub fn read(bytes: &[u8], available: usize) -> Result<Self> {
        let mut bits = BitReader::new(bytes);
        let number = bits.take(VERSION_BITS);
        let Some(version) = VERSIONS.into_iter().find(|&version| version as u64 == number) else {
            let newest = VERSIONS.len();
            return Err(EngineError::Local(format!("rows are in format {number}; this program reads up to {newest}")));
        };
        let (input, is_compressed, len) = (bits.count(usize::MAX)?, bits.flag(), bits.number());
        let start = bits.align()?;
        ensure(len <= (available - start) as u64)?;
        Ok(Self { input, version, is_compressed, payload: start..start + len as usize })
    }

    /// Flat rows get only the columns that are `wanted`, and the lanes of the others stay empty.
    pub fn read_runs(&self, payload: Bytes, kinds: &[Kind], wanted: impl Fn(usize) -> bool) -> Decoded<Runs> {
        let payload = if self.is_compressed { inflate(&payload)? } else { payload };
        let mut bits = BitReader::new(&payload);
        let layout = Layout::read(&mut bits, kinds, self.version)?;
        let count = bits.count(FRAME_RUNS_MAX - 1)? + 1;
        let mut heads = Lane::many(kinds.len());
        let needed = (0..kinds.len()).rposition(|index| !layout.is_flat || wanted(index)).map_or(0, |last| last + 1);
        for (index, column) in layout.heads().take_while(|&(index, _)| index < needed) {
            if layout.is_flat && !wanted(index) {
                block::skip_lane(&mut bits, column.stored_kind(), count)?;
                continue;
            }
            heads[index] = block::read_lane(&mut bits, column.stored_kind(), count)?;
            ensure(layout.is_flat || fits_head(column.stored_kind(), &heads[index]))?;
        }
        let mut ends = vec![0; count];
        if !layout.is_flat {
            let mut total = 0_usize;
            for (end, length) in ends.iter_mut().zip(block::read_lane(&mut bits, Kind::Integer, count)?.values) {
                total = total.checked_add(length as usize).ok_or(Damaged)?;
                *end = total;
            }
        }
        let front_len = bits.align()?;
        let bodies = if needed < kinds.len() { Bytes::new() } else { payload.slice(front_len..) };
        ensure(ends[count - 1] == bodies.len())?;
        Ok(Runs { layout, heads, bodies, ends })
    }
}

/// About what reading the frame takes, unless it is damaged.
pub fn opened_len(frame: &[u8], kinds: &[Kind]) -> Option<usize> {
    let header = Header::read(frame, frame.len()).ok()?;
    let payload = &frame[header.payload];
    if header.is_compressed {
        return content_len(payload).ok();
    }
    let mut bits = BitReader::new(payload);
    let flat_rows = if Layout::read(&mut bits, kinds, header.version).ok()?.is_flat {
        bits.count(FRAME_RUNS_MAX - 1).ok()?
    } else {
        0
    };
    Some(payload.len() + flat_rows * size_of::<i64>() * kinds.len().max(2))
}

fn content_len(compressed: &[u8]) -> Decoded<usize> {
    let len = zstd::zstd_safe::get_frame_content_size(compressed).ok().flatten().ok_or(Damaged)? as usize;
    ensure(ZSTD_BYTES.contains(&len)).map(|()| len)
}

fn inflate(compressed: &[u8]) -> Decoded<Bytes> {
    let len = content_len(compressed)?;
    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(compressed, len)).map(Bytes::from).map_err(|_| Damaged)
}
