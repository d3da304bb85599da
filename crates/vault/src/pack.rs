//! The stored format: everything that one box keeps of one object.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, Object, ObjectId, wire};
use xxhash_rust::xxh3::xxh3_64;

use crate::shard::{Encoder, shard_bytes};
use crate::{OBJECT_CHUNKS_MAX, bytes_max};

const MAGIC_AND_VERSION: [u8; 4] = *b"XCP\x01";
/// The magic and version, the header's length and the header's checksum.
pub const PREFIX_BYTES: usize = 12;
const HEADER_BYTES_MAX: usize = 64 + 32 * OBJECT_CHUNKS_MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkInfo {
    pub bytes: u32,
    pub digest: Digest,
}

/// An object's chunks. Its hash is the object's digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest(pub Vec<ChunkInfo>);

impl Manifest {
    pub fn of(chunks: &[Bytes]) -> Self {
        Self(chunks.iter().map(|chunk| ChunkInfo { bytes: chunk.len() as u32, digest: Digest::of(chunk) }).collect())
    }

    pub fn digest(&self) -> Digest {
        Digest::of(&wire::encode(self))
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|chunk| u64::from(chunk.bytes)).sum()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Header {
    pub id: ObjectId,
    pub k: u8,
    pub shard: u8,
    pub manifest: Manifest,
    pub pieces: Vec<PieceInfo>,
}

/// What the pack has of one chunk.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PieceInfo {
    pub is_whole: bool,
    checksum: [u8; 4],
}

impl PieceInfo {
    pub fn matches(&self, piece: &[u8]) -> bool {
        self.checksum == checksum(piece)
    }
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    (xxh3_64(bytes) as u32).to_le_bytes()
}

/// A pack with some chunks whole, and one shard of each of the rest.
pub fn build(
    object: &Object,
    manifest: &Manifest,
    chunks: &[Bytes],
    shard: u8,
    is_whole: impl Fn(u32) -> bool,
) -> Bytes {
    let k = object.placement.k;
    let encoder = Encoder::new(k, shard);
    let (mut body, mut pieces) = (Vec::new(), Vec::with_capacity(chunks.len()));
    for (index, chunk) in (0..).zip(chunks) {
        let (start, is_whole) = (body.len(), is_whole(index));
        if is_whole {
            body.extend_from_slice(chunk)
        } else {
            encoder.append_shard(chunk, &mut body)
        }
        pieces.push(PieceInfo { is_whole, checksum: checksum(&body[start..]) });
    }
    assemble(&wire::encode(&Header { id: object.id, k, shard, manifest: manifest.clone(), pieces }), &body)
}

pub fn assemble(header: &[u8], body: &[u8]) -> Bytes {
    framed(MAGIC_AND_VERSION, header, &[body])
}

/// Packs and bundles begin alike.
pub fn framed(magic: [u8; 4], header: &[u8], body: &[&[u8]]) -> Bytes {
    [&[&magic, &(header.len() as u32).to_le_bytes(), &checksum(header), header], body].concat().concat().into()
}

pub fn header_end(magic: [u8; 4], file: &[u8]) -> Option<usize> {
    let header_bytes = u32::from_le_bytes(*file.strip_prefix(&magic)?.first_chunk()?) as usize;
    (header_bytes <= HEADER_BYTES_MAX).then(|| PREFIX_BYTES + header_bytes)
}

pub fn header_of(magic: [u8; 4], file: &[u8]) -> Option<&[u8]> {
    file.get(PREFIX_BYTES..header_end(magic, file)?).filter(|header| checksum(header) == file[8..PREFIX_BYTES])
}

/// A pack's header, checked, and where its pieces lie.
pub struct Index {
    pub header: Header,
    pub digest: Digest,
    /// One for each piece, and then the pack's length.
    offsets: Vec<u32>,
}

impl Index {
    /// How much of the pack `parse` needs, from its first `PREFIX_BYTES`.
    pub fn bytes_needed(pack: &[u8]) -> Option<usize> {
        header_end(MAGIC_AND_VERSION, pack)
    }

    pub fn parse(pack: &[u8]) -> Option<Self> {
        let encoded = header_of(MAGIC_AND_VERSION, pack)?;
        let header: Header = wire::decode(encoded).ok()?;
        let Header { k, manifest, pieces, .. } = &header;
        if *k == 0 || pieces.len() != manifest.0.len() || manifest.bytes() > bytes_max(pieces.len()) as u64 {
            return None;
        }
        let mut offsets = vec![(PREFIX_BYTES + encoded.len()) as u32];
        for (chunk, piece) in manifest.0.iter().zip(pieces) {
            let bytes = shard_bytes(chunk.bytes as usize, if piece.is_whole { 1 } else { *k });
            offsets.push(offsets[offsets.len() - 1] + bytes as u32);
        }
        Some(Self { digest: manifest.digest(), header, offsets })
    }

    pub fn pack_bytes(&self) -> u64 {
        self.offsets[self.header.pieces.len()].into()
    }

    pub fn piece(&self, chunk: u32) -> Option<(PieceInfo, std::ops::Range<usize>)> {
        let at = chunk as usize;
        Some((*self.header.pieces.get(at)?, self.offsets[at] as usize..self.offsets[at + 1] as usize))
    }

    /// Checks every byte of a pack.
    pub fn verify(pack: &[u8]) -> Option<Self> {
        let index = Self::parse(pack).filter(|index| index.pack_bytes() == pack.len() as u64)?;
        let is_intact = (0..).map_while(|chunk| index.piece(chunk)).all(|(piece, range)| piece.matches(&pack[range]));
        is_intact.then_some(index)
    }
}

#[cfg(test)]
mod tests {
    use xorcast_model::{Cell, Design, NodeId, Placement};

    use super::*;

    #[test]
    fn any_flipped_bit_or_cut_is_noticed() {
        let chunks = ["first chunk", "", "the third chunk", "4"].map(Bytes::from);
        let manifest = Manifest::of(&chunks);
        let cell = Cell { members: (0..3).map(NodeId).collect(), design: Design::Subsets { r: 1 } };
        let placement = Placement { cell, first_slot: 0, k: 2, shards: 3, keepers: Vec::new() };
        let object =
            Object { id: ObjectId(7), digest: manifest.digest(), chunks: 4, bytes: 27, placement, excerpt: None };
        let pack = build(&object, &manifest, &chunks, 2, |chunk| chunk == 2);
        assert_eq!(Index::verify(&pack).unwrap().digest, object.digest);
        for bit in 0..pack.len() * 8 {
            let mut damaged = pack.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Index::verify(&damaged).is_none() && Index::verify(&pack[..bit / 8]).is_none(), "bit {bit}");
        }
    }
}
