//! The encoding of messages between boxes. The link's datagram header carries its version.

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zstd::bulk::{Compressor, Decompressor};

/// No message inflates to more than this.
const INFLATED_BYTES_MAX: u64 = 256 << 20;
/// A block of four bytes can stand for 128 KiB. A frame that states more is not given the memory.
const RATIO_MAX: u64 = 1 << 15;
const LEVEL: i32 = 1;
/// A context grows with its largest input, to half a megabyte, and stays so.
const KEPT_CONTEXT_INPUT_BYTES_MAX: usize = 8 << 10;

#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(String);

impl Malformed {
    pub fn because(reason: impl std::fmt::Display) -> Self {
        Self(reason.to_string())
    }
}

impl From<Malformed> for std::io::Error {
    fn from(error: Malformed) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}

pub fn encode<T: Serialize>(message: &T) -> Bytes {
    postcard::to_stdvec(message).expect("messages hold only types that postcard can write").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes).map_err(Malformed::because)
}

/// The first message, and what follows it.
pub fn decode_front<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(Malformed::because)
}

/// For long, repetitive messages, such as lists of objects.
pub fn encode_compressed<T: Serialize>(message: &T) -> Bytes {
    compress(&encode(message))
}

pub fn decode_compressed<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    decode(&inflate(bytes)?)
}

static COMPRESSOR: Spare<Compressor<'static>> = Spare(Mutex::new(None));
static DECOMPRESSOR: Spare<Decompressor<'static>> = Spare(Mutex::new(None));

/// Making a context takes longer than a short message does, as it asks for the processor's features. But one for each
/// thread is 0.1 MB more whenever another first meets a message. So one is kept, and nobody waits for it.
struct Spare<T>(Mutex<Option<T>>);

impl<T> Spare<T> {
    fn lend<R>(&self, make: impl FnOnce() -> T, work: impl FnOnce(&mut T) -> R) -> R {
        let spare = self.0.lock().take();
        let mut context = spare.unwrap_or_else(make);
        let outcome = work(&mut context);
        let _other = self.0.lock().replace(context);
        outcome
    }
}

pub(crate) fn compress(bytes: &[u8]) -> Bytes {
    let compressed = match bytes.len() <= KEPT_CONTEXT_INPUT_BYTES_MAX {
        true => COMPRESSOR.lend(|| Compressor::new(LEVEL).expect("the level exists"), |it| it.compress(bytes)),
        false => zstd::bulk::compress(bytes, LEVEL),
    };
    // It has room for the whole input, which whoever keeps it would keep too.
    compressed.expect("compressing in memory cannot fail").into_boxed_slice().into()
}

pub(crate) fn inflate(bytes: &[u8]) -> Result<Vec<u8>, Malformed> {
    let bytes_max = INFLATED_BYTES_MAX.min(bytes.len() as u64 * RATIO_MAX);
    let stated = zstd::zstd_safe::get_frame_content_size(bytes).ok().flatten().filter(|&it| it <= bytes_max);
    let mut inflated =
        Vec::with_capacity(stated.ok_or_else(|| Malformed::because("its size is unknown or too large"))? as usize);
    let outcome = DECOMPRESSOR.lend(Decompressor::default, |it| it.decompress_to_buffer(bytes, &mut inflated));
    outcome.map_err(Malformed::because)?;
    Ok(inflated)
}
