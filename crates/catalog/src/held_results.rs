//! The jobs whose outputs this box holds, so that their IDs and results outlive the log. Each is one file.

use std::collections::BTreeSet;
use std::io;

use xorcast_model::{Digest, wire};
use xorcast_store::Disk;

use crate::Job;
use crate::raft::record;

const FOLDER: &str = "results";
/// Raise it when `Job` changes. The names then change, and the leader has every file written anew.
const FORMAT: u8 = 1;

/// It changes when repair moves the output.
pub fn name_of(job: &Job) -> String {
    format!("{FOLDER}/{}", Digest::of(&wire::encode(&(FORMAT, &job.id, job.output()))))
}

pub fn digest_of(names: &BTreeSet<String>) -> Digest {
    Digest::of(&wire::encode(names))
}

pub async fn names(disk: &dyn Disk) -> io::Result<BTreeSet<String>> {
    Ok(disk.list(FOLDER).await?.into_iter().map(|file| file.name).collect())
}

pub async fn keep(disk: &dyn Disk, job: &Job) -> io::Result<()> {
    disk.put(&name_of(job), record::frame(wire::encode(&(FORMAT, job)))).await
}

pub async fn discard(disk: &dyn Disk, unwanted: &BTreeSet<String>) -> io::Result<()> {
    if !unwanted.is_empty() {
        for name in names(disk).await?.intersection(unwanted) {
            disk.remove(name).await?;
        }
    }
    Ok(())
}

/// `None` if it is damaged, or of another format.
pub async fn read(disk: &dyn Disk, name: &str) -> io::Result<Option<Job>> {
    let content = record::take(&mut record::read_or_empty(disk, name).await?)?;
    Ok(content.and_then(|content| wire::decode(content.strip_prefix(&[FORMAT])?).ok()))
}
