//! The stored format of a bundle: small packs that came together, in one file. It is never changed.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xorcast_model::{ObjectId, wire};

use super::{FOLDER, PackInfo};
use crate::pack::{PREFIX_BYTES, framed, header_end, header_of};

const MAGIC_AND_VERSION: [u8; 4] = *b"XCB\x01";
const SUFFIX: &str = ".bundle";

/// It is named after its first pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BundleId(pub ObjectId);

impl BundleId {
    pub fn name(self) -> String {
        format!("{FOLDER}/{:016x}{SUFFIX}", self.0.0)
    }

    pub fn parse(name: &str) -> Option<Self> {
        let digits = name.strip_suffix(SUFFIX)?.strip_prefix(FOLDER)?.strip_prefix('/')?;
        Some(Self(ObjectId(u64::from_str_radix(digits, 16).ok()?))).filter(|bundle| bundle.name() == name)
    }
}

#[derive(Serialize, Deserialize)]
struct Item {
    id: ObjectId,
    is_lean: bool,
    bytes: u32,
}

pub fn build(packs: &[(PackInfo, Bytes)]) -> Bytes {
    let items = packs.iter().map(|(info, pack)| Item { id: info.id, is_lean: info.is_lean, bytes: pack.len() as u32 });
    let body = Vec::from_iter(packs.iter().map(|(_, pack)| &pack[..]));
    framed(MAGIC_AND_VERSION, &wire::encode(&Vec::from_iter(items)), &body)
}

/// How much of the bundle `contents` needs, from its first [`PREFIX_BYTES`].
pub fn bytes_needed(bundle: &[u8]) -> Option<usize> {
    header_end(MAGIC_AND_VERSION, bundle)
}

/// Each pack, with its offset.
pub fn contents(bundle: &[u8]) -> Option<Vec<(PackInfo, u64)>> {
    let header = header_of(MAGIC_AND_VERSION, bundle)?;
    let mut end = (PREFIX_BYTES + header.len()) as u64;
    let place = |Item { id, is_lean, bytes }| {
        end += u64::from(bytes);
        (PackInfo { id, job: None, is_lean, bytes: bytes.into() }, end - u64::from(bytes))
    };
    Some(wire::decode::<Vec<Item>>(header).ok()?.into_iter().map(place).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bundle_keeps_its_bytes_and_a_damaged_header_is_noticed() {
        let pack = |id, text: &'static str| {
            (PackInfo { id: ObjectId(id), job: None, is_lean: id == 2, bytes: text.len() as u64 }, Bytes::from(text))
        };
        let packs = [pack(1, "one"), pack(2, "second")];
        let bundle = build(&packs);
        assert_eq!(
            (&bundle[..8], &bundle[12..]),
            (&b"XCB\x01\x07\0\0\0"[..], &b"\x02\x01\0\x03\x02\x01\x06onesecond"[..])
        );
        assert_eq!(contents(&bundle), Some(vec![(packs[0].0, 19), (packs[1].0, 22)]));
        for bit in 0..19 * 8 {
            let mut damaged = bundle.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(contents(&damaged), None, "bit {bit}");
        }
    }
}
