//! Undoes a CSV file's gzip or zstd.

use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::sync::{Arc, OnceLock};

use flate2::bufread::GzDecoder;
use ring::digest::{Context, SHA256};
use xorcast_model::{CheckedFile, CheckedPath, Digest};
use zstd::zstd_safe;

use super::Fault;

/// The decoder holds a window in memory. It is also what the `zstd` program takes without `--long`.
const ZSTD_WINDOW_MIB_MAX: u32 = 128;
/// A few seconds of work, however well a file that is refused has been packed.
const REFUSED_BYTES_HASHED_MAX: u64 = 1 << 30;
/// What `pzstd` writes before each frame, followed by that frame's length.
const ANNOUNCEMENT: &[u8] = b"\x50\x2a\x4d\x18\x04\0\0\0";

/// Also says whether it was compressed. `magic` is what has been read of the file already.
pub fn inflate(magic: Vec<u8>, file: CheckedFile) -> io::Result<(Box<dyn Read + Send>, bool)> {
    let whole = BufReader::new(Cursor::new(magic.clone()).chain(file));
    Ok(match magic.as_slice() {
        [0x1f, 0x8b, ..] => (Box::new(GzipMembers(Some(GzDecoder::new(whole)))), true),
        // The second is a skippable frame, which parallel compressors put first.
        [0x28, 0xb5, 0x2f, 0xfd] | [0x50..=0x5f, 0x2a, 0x4d, 0x18] => {
            let mut decoder = zstd::Decoder::new(AnnouncedFrames { source: whole, last: Vec::new() })?;
            decoder.window_log_max((ZSTD_WINDOW_MIB_MAX << 20).ilog2())?;
            (Box::new(decoder), true)
        }
        _ => (Box::new(whole), false),
    })
}

/// The SHA-256 of a file's content, once all of that has been read.
pub type Unpacked = Arc<OnceLock<Digest>>;

pub fn hashing(source: Box<dyn Read + Send>, digest: Unpacked) -> Box<dyn Read + Send> {
    Box::new(Hashing { source, so_far: Context::new(&SHA256), digest })
}

impl crate::Table {
    /// [`crate::Reader::unpacked`] for a file that cannot be read as rows.
    pub fn unpacked_digest(path: &CheckedPath) -> Option<Digest> {
        let (mut file, mut magic, digest) = (path.open().ok()?, Vec::new(), Unpacked::default());
        file.by_ref().take(4).read_to_end(&mut magic).ok()?;
        let (content, _) = inflate(magic, file).ok().filter(|(_, is_compressed)| *is_compressed)?;
        io::copy(&mut hashing(content, digest.clone()).take(REFUSED_BYTES_HASHED_MAX), &mut io::sink()).ok()?;
        digest.get().copied()
    }
}

struct Hashing {
    source: Box<dyn Read + Send>,
    so_far: Context,
    digest: Unpacked,
}

impl Read for Hashing {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let count = self.source.read(out)?;
        self.so_far.update(&out[..count]);
        if count == 0 && !out.is_empty() {
            _ = self.digest.set(Digest(*self.so_far.clone().finish().as_ref().first_chunk().expect("it has 32 bytes")));
        }
        Ok(count)
    }
}

pub fn fault(error: &io::Error) -> Fault {
    let too_large = zstd_safe::zstd_sys::ZSTD_ErrorCode::ZSTD_error_frameParameter_windowTooLarge;
    if error.to_string() == zstd_safe::get_error_name((too_large as usize).wrapping_neg()) {
        let limit = ZSTD_WINDOW_MIB_MAX;
        return Fault::whole(format!("its zstd window is over the limit of {limit} MiB; compress it without --long"));
    }
    Fault::damaged("it cannot be decompressed")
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
