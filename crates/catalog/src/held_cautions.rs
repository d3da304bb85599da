//! The cautions that this box keeps for the log. Each is one file, which is read only after a forced recovery.

use std::collections::BTreeSet;
use std::io;

use minicbor::{Decode, Encode};
use xorcast_log::record::{self, Content};
use xorcast_log::{LogId, foreign};
use xorcast_model::{Digest, cbor, wire};
use xorcast_store::Disk;

use crate::Caution;

const FOLDER: &str = "cautions";

/// A stored format.
#[derive(Clone, Encode, Decode)]
pub struct HeldCaution {
    /// A log that has this entry has the change.
    #[cbor(n(0), with = "foreign")]
    pub entry: LogId,
    #[n(1)]
    pub caution: Caution,
}

pub async fn keep(disk: &dyn Disk, held: &HeldCaution) -> io::Result<()> {
    let (digest, bytes) = (Digest::of(&cbor::encode(&held.caution)), record::frame(cbor::encode(held)));
    let Some((subject, position)) = held.caution.subject_and_position() else {
        return disk.put(&format!("{FOLDER}/{digest}"), bytes).await;
    };
    // A lookup table may be loaded for every window.
    let (first, own) = (format!("{FOLDER}/{subject}-"), format!("{FOLDER}/{subject}-{position:020}"));
    disk.put(&format!("{own}-{digest}"), bytes).await?;
    for earlier in names(disk).await?.range(first..own) {
        _ = disk.remove(earlier).await;
    }
    Ok(())
}

pub async fn names(disk: &dyn Disk) -> io::Result<BTreeSet<String>> {
    Ok(disk.list(FOLDER).await?.into_iter().map(|file| file.name).collect())
}

/// Each comes with the key under which it is taken back once. An earlier release's file may give several.
pub async fn read(disk: &dyn Disk, name: &str) -> io::Result<Vec<(Digest, HeldCaution)>> {
    match record::read_whole(disk, name).await? {
        Content::Cbor(content) => Ok(vec![(Digest::of(&content), cbor::decode(&content)?)]),
        Content::Postcard(content) => {
            let (entry, caution) = wire::decode_front(&content)?;
            let keys = std::iter::successors(Some(Digest::of(&content)), |key| Some(Digest::of(&key.0)));
            Ok(keys
                .zip(xorcast_legacy::caution(caution))
                .map(|(key, caution)| (key, HeldCaution { entry, caution }))
                .collect())
        }
    }
}
