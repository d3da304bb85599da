//! The IDs that have left a witness's notes. They stay on its disk for ever, and are read only after a forced recovery.

use std::collections::BTreeSet;
use std::io;

use xorcast_model::{Digest, cbor};
use xorcast_store::Disk;

use crate::raft::record;

const FOLDER: &str = "job-ids";

/// The file is named by its content, so a repeat after a crash adds nothing.
pub(crate) async fn keep(disk: &dyn Disk, ids: &[String]) -> io::Result<()> {
    let content = cbor::encode(&ids);
    disk.put(&format!("{FOLDER}/{}", Digest::of(&content)), record::frame(content)).await
}

pub async fn files(disk: &dyn Disk) -> io::Result<BTreeSet<String>> {
    Ok(disk.list(FOLDER).await?.into_iter().map(|file| file.name).collect())
}

pub async fn read(disk: &dyn Disk, file: &str) -> io::Result<Vec<String>> {
    record::read_whole(disk, file).await?.decode()
}
