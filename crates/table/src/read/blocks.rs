//! Holds a text file one block at a time, and counts its lines.

use std::io::Read;

use super::{Fault, check_size};
use crate::limits::ROW_BYTES_MAX;

/// A block, its cells and its columns fit a small core's cache together.
pub const BLOCK_BYTES: usize = 256 << 10;
/// Held back until more follows, so that a file's last row is always judged beside the rows before it.
const TAIL_BYTES: usize = 4 << 10;

pub const MARK: &[u8] = "\u{feff}".as_bytes();

/// The part of the file that is in memory.
pub struct Text {
    source: Box<dyn Read + Send>,
    pub bytes: Vec<u8>,
    bytes_read: u64,
    lines_before: u64,
    /// The byte that lines are counted by.
    pub line_end: u8,
    pub is_all_read: bool,
    /// The file's last line had no end, and `bytes` has been given one.
    pub is_end_added: bool,
}

impl Text {
    pub fn new(source: Box<dyn Read + Send>) -> Self {
        Self {
            source,
            bytes: Vec::new(),
            bytes_read: 0,
            lines_before: 0,
            line_end: b'\n',
            is_all_read: false,
            is_end_added: false,
        }
    }

    /// What may be parsed now.
    pub fn ready(&self) -> &[u8] {
        &self.bytes[..self.bytes.len().saturating_sub(if self.is_all_read { 0 } else { TAIL_BYTES })]
    }

    /// No batch may begin here, since the file's last rows are judged together.
    pub fn is_in_tail(&self, offset: u32) -> bool {
        offset as usize + TAIL_BYTES > self.bytes.len()
    }

    pub fn read_block(&mut self) -> Result<(), Fault> {
        if self.ready().len() > ROW_BYTES_MAX {
            let problem = format!("a row is over the limit of {} MiB, or a quote is never closed", ROW_BYTES_MAX >> 20);
            return Err(Fault::at(self.line_at(0), problem));
        }
        let wanted = BLOCK_BYTES.min(ROW_BYTES_MAX + TAIL_BYTES + 1 - self.bytes.len());
        self.bytes.reserve(wanted + 1);
        let start = self.bytes.len().saturating_sub(MARK.len());
        let count = self.source.by_ref().take(wanted as u64).read_to_end(&mut self.bytes)?;
        self.bytes_read += count as u64;
        self.is_all_read = count < wanted;
        self.drop_marks(start);
        if self.is_all_read && self.bytes.last().is_some_and(|last| !matches!(last, b'\n' | b'\r')) {
            self.bytes.push(b'\n');
            self.is_end_added = true;
        }
        check_size(self.bytes_read)
    }

    /// Each part of a joined file may begin with a byte-order mark.
    fn drop_marks(&mut self, start: usize) {
        let marks = memchr::memmem::find_iter(&self.bytes[start..], MARK).map(|at| start + at);
        let marks = Vec::from_iter(marks.filter(|&at| matches!(self.bytes[..at].last(), Some(b'\n' | b'\r'))));
        let ends = marks.iter().skip(1).copied().chain([self.bytes.len()]);
        for (count, (&mark, end)) in marks.iter().zip(ends).enumerate() {
            self.bytes.copy_within(mark + MARK.len()..end, mark - count * MARK.len());
        }
        self.bytes.truncate(self.bytes.len() - marks.len() * MARK.len());
    }

    fn lines_until(&self, offset: usize) -> u64 {
        self.lines_before + memchr::memchr_iter(self.line_end, &self.bytes[..offset]).count() as u64
    }

    pub fn line_at(&self, offset: u32) -> String {
        format!("line {}", self.lines_until(offset as usize) + 1)
    }

    /// Zeros are what a crash leaves in place of rows, so no column and no skipped line may have one.
    pub fn discard(&mut self, count: usize) -> Result<(), Fault> {
        if let Some(at) = memchr::memchr(0, &self.bytes[..count]) {
            return Err(Fault::at(self.line_at(at as u32), "it has a zero byte, so the file is damaged"));
        }
        self.lines_before = self.lines_until(count);
        self.bytes.drain(..count);
        Ok(())
    }
}
