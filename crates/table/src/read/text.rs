//! From a CSV file's bytes to UTF-8. The encoding is what its byte-order mark or the table says, and is never guessed.

use std::io::{self, Cursor, Read};

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
use encoding_rs_io::DecodeReaderBytesBuilder;
use xorcast_model::CheckedFile;

use super::blocks::MARK;
use super::{Fault, compression};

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
pub fn decode(
    magic: Vec<u8>,
    file: CheckedFile,
    declared: Option<&'static Encoding>,
    unpacked: Option<compression::Unpacked>,
) -> Result<Decoded, Fault> {
    let (mut bytes, is_compressed) = compression::inflate(magic, file)?;
    if let Some(digest) = unpacked.filter(|_| is_compressed) {
        bytes = compression::hashing(bytes, digest);
    }
    Ok(Decoded { is_compressed, ..decode_plain(bytes, declared)? })
}

pub fn decode_plain(
    mut bytes: impl Read + Send + 'static,
    declared: Option<&'static Encoding>,
) -> Result<Decoded, Fault> {
    let mut start = Vec::new();
    bytes.by_ref().take(3).read_to_end(&mut start)?;
    let encoding = Encoding::for_bom(&start).map(|(marked, _)| marked).or(declared).filter(|it| *it != UTF_8);
    let mut bytes: Box<dyn Read + Send> = Box::new(Cursor::new(start).chain(bytes));
    if encoding.is_some_and(|it| it != UTF_16LE && it != UTF_16BE) {
        bytes = Box::new(OneEncoding { source: bytes, recent: Vec::new() });
    }
    let mut builder = DecodeReaderBytesBuilder::new();
    let text = builder.encoding(encoding).utf8_passthru(true).strip_bom(true).build(bytes);
    Ok(Decoded { text: Box::new(text), encoding, is_compressed: false })
}

pub fn undecodable(error: &io::Error) -> Fault {
    if error.to_string() == LATER_MARK {
        return Fault::whole(LATER_MARK);
    }
    compression::fault(error)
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
