//! How the log's files are framed on disk: length (4 bytes), digest (16), format version (1), content.

use std::io;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use xorcast_model::cbor::{self, Cbor};
use xorcast_model::{Digest, wire};
use xorcast_store::{Disk, is_damage};

/// The format of 0.5.0 and earlier. It is read where it lies, so one file may have records of both.
pub(crate) const POSTCARD: u8 = 1;
pub(crate) const CBOR: u8 = 2;
pub const HEADER_BYTES: usize = 21;
const SECTOR_BYTES: usize = 4096;

#[derive(Debug)]
pub enum Content {
    Postcard(Bytes),
    Cbor(Bytes),
}

impl Content {
    /// For a type whose `Deserialize` still reads what 0.5.0 wrote.
    pub fn decode<T: Cbor + DeserializeOwned>(&self) -> io::Result<T> {
        Ok(match self {
            Self::Postcard(bytes) => wire::decode(bytes)?,
            Self::Cbor(bytes) => cbor::decode(bytes)?,
        })
    }
}

/// Works in place if `content` is not shared, since a snapshot is tens of megabytes.
pub fn frame(content: Bytes) -> Bytes {
    frame_as(CBOR, content)
}

pub(crate) fn frame_as(version: u8, content: Bytes) -> Bytes {
    let mut record = Vec::from(content);
    let length = u32::try_from(record.len() + 1).expect("a record fits in a box's memory");
    record.reserve_exact(HEADER_BYTES);
    record.splice(..0, length.to_le_bytes().into_iter().chain([0; 16]).chain([version]));
    let digest = Digest::of(&record[HEADER_BYTES - 1..]);
    record[4..][..16].copy_from_slice(&digest.0);
    record.into()
}

/// Takes one record's content from the front of `bytes`, or gives `None` if it is torn or damaged. A sound record of
/// a later version is an error, so that an older program never throws away what a newer one wrote.
pub fn take(bytes: &mut Bytes) -> io::Result<Option<Content>> {
    let Some(body) = sound_body(bytes) else { return Ok(None) };
    let content = match body[0] {
        POSTCARD => Content::Postcard,
        CBOR => Content::Cbor,
        version => {
            let message =
                format!("the catalog's files have format version {version}, and this program reads up to {CBOR}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
    };
    let length = body.len();
    Ok(Some(content(bytes.split_to(HEADER_BYTES - 1 + length).slice(HEADER_BYTES..))))
}

fn sound_body(bytes: &[u8]) -> Option<&[u8]> {
    let (length, rest) = bytes.split_first_chunk::<4>()?;
    let (digest, rest) = rest.split_first_chunk::<16>()?;
    let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
    (!body.is_empty() && Digest::of(body).0 == *digest).then_some(body)
}

/// A file that is one record.
pub async fn read_whole(disk: &dyn Disk, name: &str) -> io::Result<Content> {
    let content = take(&mut read_or_empty(disk, name).await?)?;
    content.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "it is damaged"))
}

/// A bad sector is damage like any other: the file reads as ending before it.
pub async fn read_or_empty(disk: &dyn Disk, name: &str) -> io::Result<Bytes> {
    match disk.read(name).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Bytes::new()),
        Err(error) if is_damage(&error) => {
            tracing::error!(name, %error, "a part of this file cannot be read");
            let mut content = Vec::new();
            loop {
                match disk.read_at(name, content.len() as u64, SECTOR_BYTES).await {
                    Ok(piece) if piece.is_empty() => return Ok(content.into()),
                    Ok(piece) => content.extend_from_slice(&piece),
                    // So that it does not pass for a whole file, should a record end here.
                    Err(error) if is_damage(&error) => return Ok([&content[..], &[0]].concat().into()),
                    Err(error) => return Err(error),
                }
            }
        }
        read => read,
    }
}
