//! The digest at the end of each scheduled stream.
//!
//! The link vouches for each packet, but XOR with the wrong side information gives wrong bytes from right packets. The
//! digest also covers the stream's name, so the right bytes of another stream fail too. It guards against accidents,
//! not against boxes that hold the cluster's key, so a fast hash serves.

use xorcast_model::engine::TokenRange;
use xorcast_model::{Digest, wire};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const DIGEST_BYTES: usize = 8;

/// Seals and opens the streams of one task.
#[derive(Clone, Copy)]
pub struct Seal(u64);

impl Seal {
    pub fn new(stage: Digest, cell: u16, ranges: &[TokenRange]) -> Self {
        Self(xxh3_64(&wire::encode(&(stage, cell, ranges))))
    }

    /// Seals `buffer[start..]`. An empty stream stays empty: its length says all there is to say.
    pub fn close(self, batch: u32, buffer: &mut Vec<u8>, start: usize) {
        if buffer.len() > start {
            buffer.extend(self.digest(batch, &buffer[start..]));
        }
    }

    pub fn open(self, batch: u32, sealed: &[u8]) -> Option<&[u8]> {
        if sealed.is_empty() {
            return Some(sealed);
        }
        let (stream, digest) = sealed.split_last_chunk()?;
        (self.digest(batch, stream) == *digest).then_some(stream)
    }

    fn digest(self, batch: u32, stream: &[u8]) -> [u8; DIGEST_BYTES] {
        xxh3_64_with_seed(stream, self.0.wrapping_add(batch.into())).to_le_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_bytes_under_the_same_name_open() {
        let seal = Seal::new(Digest::of(b"stage"), 0, &[TokenRange::ALL]);
        let mut sealed = b"rows".to_vec();
        seal.close(7, &mut sealed, 0);
        assert_eq!(seal.open(7, &sealed), Some(&b"rows"[..]));
        assert_eq!(seal.open(8, &sealed), None);
        assert_eq!(Seal::new(Digest::of(b"stage"), 0, &[]).open(7, &sealed), None);
        assert_eq!(seal.open(7, &[0; 12]), None);
        sealed[1] ^= 1;
        assert_eq!(seal.open(7, &sealed), None);
    }
}
