//! The cautions that this box keeps for the log. Each is one file, which is read only after a forced recovery.

use std::collections::BTreeSet;
use std::io;

use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, wire};
use xorcast_store::Disk;

use crate::Caution;
use crate::raft::{LogId, record};

const FOLDER: &str = "cautions";

/// A stored format.
#[derive(Clone, Serialize, Deserialize)]
pub struct HeldCaution {
    /// A log that has this entry has the change.
    pub entry: LogId,
    pub caution: Caution,
}

impl HeldCaution {
    pub fn key(&self) -> Digest {
        Digest::of(&wire::encode(self))
    }
}

pub async fn keep(disk: &dyn Disk, held: &HeldCaution) -> io::Result<()> {
    let name = format!("{FOLDER}/{}", Digest::of(&wire::encode(&held.caution)));
    disk.put(&name, record::frame(wire::encode(held))).await
}

pub async fn names(disk: &dyn Disk) -> io::Result<BTreeSet<String>> {
    Ok(disk.list(FOLDER).await?.into_iter().map(|file| file.name).collect())
}

pub async fn read(disk: &dyn Disk, name: &str) -> io::Result<HeldCaution> {
    record::read_whole(disk, name).await
}
