//! The encoding of messages between boxes. The link's datagram header carries its version.

use std::io::Read;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// No message inflates to more than this.
const INFLATED_BYTES_MAX: u64 = 256 << 20;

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

pub(crate) fn compress(bytes: &[u8]) -> Bytes {
    zstd::bulk::compress(bytes, 1).expect("compressing in memory cannot fail").into()
}

pub(crate) fn inflate(bytes: &[u8]) -> Result<Vec<u8>, Malformed> {
    let mut inflated = Vec::new();
    zstd::Decoder::with_buffer(bytes)
        .and_then(|decoder| decoder.take(INFLATED_BYTES_MAX).read_to_end(&mut inflated))
        .map_err(Malformed::because)?;
    Ok(inflated)
}
