//! The jobs whose outputs this box holds, so that their IDs and results outlive the log. Each output or volume is one file.

use std::collections::BTreeSet;
use std::io;

use xorcast_log::record::{self, Content};
use xorcast_model::{Digest, cbor};
use xorcast_store::Disk;

use crate::{Holding, Job, Volume};

const FOLDER: &str = "results";
const VOLUME_PREFIX: &str = "results/volume-";

/// It changes when repair moves the output. Earlier releases gave other names, so the leader has their files replaced.
pub fn name_of(job: &Job) -> String {
    format!("{FOLDER}/{}", Digest::of(&cbor::encode(&(&job.id, job.output()))))
}

pub fn name_of_volume(volume: &Volume) -> String {
    format!("{VOLUME_PREFIX}{}", Digest::of(&cbor::encode(&(volume.id, &volume.objects))))
}

pub fn digest_of(names: &BTreeSet<String>) -> Digest {
    Digest::of(&cbor::encode(names))
}

pub async fn names(disk: &dyn Disk) -> io::Result<BTreeSet<String>> {
    Ok(disk.list(FOLDER).await?.into_iter().map(|file| file.name).collect())
}

pub async fn keep(disk: &dyn Disk, holding: &Holding) -> io::Result<()> {
    match holding {
        Holding::Output(job) => disk.put(&name_of(job), record::frame(cbor::encode(job))).await,
        Holding::Volume(volume, _) => {
            disk.put(&name_of_volume(volume), record::frame(cbor::encode_compressed(holding))).await
        }
    }
}

pub async fn discard(disk: &dyn Disk, unwanted: &BTreeSet<String>) -> io::Result<()> {
    if !unwanted.is_empty() {
        for name in names(disk).await?.intersection(unwanted) {
            disk.remove(name).await?;
        }
    }
    Ok(())
}

/// `None` if an earlier release wrote it, and it cannot be read.
pub async fn read(disk: &dyn Disk, name: &str) -> io::Result<Option<Holding>> {
    Ok(match record::read_whole(disk, name).await? {
        Content::Postcard(content) => xorcast_legacy::held_result(&content).map(|job| Holding::Output(job.into())),
        Content::Cbor(content) if name.starts_with(VOLUME_PREFIX) => Some(cbor::decode_compressed(&content)?),
        Content::Cbor(content) => Some(Holding::Output(cbor::decode(&content)?)),
    })
}
