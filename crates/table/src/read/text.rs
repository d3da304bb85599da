//! From a CSV file's bytes to UTF-8: its compression, and then its encoding.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read};

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::bufread::GzDecoder;
use zstd::zstd_safe;

use super::Fault;
use super::blocks::MARK;

/// The decoder holds a window in memory. It is also what the `zstd` program takes without `--long`.
const ZSTD_WINDOW_MIB_MAX: u32 = 128;
/// What `pzstd` writes before each frame, followed by that frame's length.
const ANNOUNCEMENT: &[u8] = b"\x50\x2a\x4d\x18\x04\0\0\0";
const LATER_MARK: &str =
    "a later part of it has the byte-order mark of UTF-8, and the first does not; send the parts as separate files";

pub struct Decoded {
    pub text: Box<dyn Read + Send>,
    /// What the text was turned from. `None` is UTF-8.
    pub encoding: Option<&'static Encoding>,
    /// Then a cut cannot go unseen inside a line.
    pub is_compressed: bool,
}

/// `magic` is what has been read of the file already. A byte-order mark goes before the `declared` encoding.
pub fn decode(magic: Vec<u8>, file: File, declared: Option<&'static Encoding>) -> Result<Decoded, Fault> {
    let whole = BufReader::new(Cursor::new(magic.clone()).chain(file));
    let (mut bytes, is_compressed): (Box<dyn Read + Send>, _) = match magic.as_slice() {
        [0x1f, 0x8b, ..] => (Box::new(GzipMembers(Some(GzDecoder::new(whole)))), true),
        // The second is a skippable frame, which parallel compressors put first.
        [0x28, 0xb5, 0x2f, 0xfd] | [0x50..=0x5f, 0x2a, 0x4d, 0x18] => {
            let mut decoder = zstd::Decoder::new(AnnouncedFrames { source: whole, last: Vec::new() })?;
            decoder.window_log_max((ZSTD_WINDOW_MIB_MAX << 20).ilog2())?;
            (Box::new(decoder), true)
        }
        _ => (Box::new(whole), false),
    };
    let mut start = Vec::new();
    bytes.by_ref().take(3).read_to_end(&mut start)?;
    let encoding = Encoding::for_bom(&start).map(|(marked, _)| marked).or(declared).filter(|it| *it != UTF_8);
    let mut bytes: Box<dyn Read + Send> = Box::new(Cursor::new(start).chain(bytes));
    if encoding.is_some_and(|it| it != UTF_16LE && it != UTF_16BE) {
        bytes = Box::new(OneEncoding { source: bytes, recent: Vec::new() });
    }
    let mut builder = DecodeReaderBytesBuilder::new();
    let text = builder.encoding(encoding).utf8_passthru(true).strip_bom(true).build(bytes);
    Ok(Decoded { text: Box::new(text), encoding, is_compressed })
}

pub fn undecodable(error: &io::Error) -> Fault {
    if error.to_string() == LATER_MARK {
        return Fault::whole(LATER_MARK);
    }
    let too_large = zstd_safe::zstd_sys::ZSTD_ErrorCode::ZSTD_error_frameParameter_windowTooLarge;
    if error.to_string() == zstd_safe::get_error_name((too_large as usize).wrapping_neg()) {
        let limit = ZSTD_WINDOW_MIB_MAX;
        return Fault::whole(format!("its zstd window is over the limit of {limit} MiB; compress it without --long"));
    }
    Fault::damaged("it cannot be decompressed")
}

/// Fails at a part of a joined file that says it is UTF-8, which the declared encoding would garble.
struct OneEncoding<R> {
    source: R,
    recent: Vec<u8>,
}

impl<R: Read> Read for OneEncoding<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let count = self.source.read(out)?;
        self.recent.drain(..self.recent.len().saturating_sub(MARK.len()));
        self.recent.extend_from_slice(&out[..count]);
        let mut marks = memchr::memmem::find_iter(&self.recent, MARK);
        let has_mark = marks.any(|at| matches!(self.recent[..at].last(), Some(b'\n' | b'\r')));
        if has_mark { Err(io::Error::other(LATER_MARK)) } else { Ok(count) }
    }
}

/// Tapes and block devices pad a file with zeros, which `gzip` skips and the library's own reader does not.
struct GzipMembers<R>(Option<GzDecoder<R>>);

impl<R: BufRead> Read for GzipMembers<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = &mut self.0 {
            match member.read(out)? {
                0 if !out.is_empty() => {}
                count => return Ok(count),
            }
            let mut rest = self.0.take().expect("it has just been read").into_inner();
            if rest.fill_buf()?.first().is_some_and(|&byte| byte != 0) {
                self.0 = Some(GzDecoder::new(rest));
            } else if let Some(byte) = rest.bytes().find(|byte| !matches!(byte, Ok(0))) {
                return byte.and(Err(io::ErrorKind::InvalidData.into()));
            }
        }
        Ok(0)
    }
}

/// Fails if the file ends where it has announced a frame.
struct AnnouncedFrames<R> {
    source: R,
    last: Vec<u8>,
}

impl<R: Read> Read for AnnouncedFrames<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        const LENGTH: usize = ANNOUNCEMENT.len() + size_of::<u32>();
        let count = self.source.read(out)?;
        self.last.extend_from_slice(&out[count.saturating_sub(LENGTH)..count]);
        self.last.drain(..self.last.len().saturating_sub(LENGTH));
        if count == 0 && self.last.starts_with(ANNOUNCEMENT) {
            Err(io::ErrorKind::UnexpectedEof.into())
        } else {
            Ok(count)
        }
    }
}
