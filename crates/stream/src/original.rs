//! Tells a box's data folder from a copy of it. A copy may lack rows that the box answered for while it had no witness.
//!
//! One file holds its own time of birth, which no copy of its files keeps. An image of the whole disk does.

use std::io;
use std::time::SystemTime;

use xorcast_store::Disk;

use crate::journal::{frame, frames};

const FILE: &str = "stream-marks/original";

pub(crate) async fn is_copy(disk: &dyn Disk) -> bool {
    let noted = disk.read(FILE).await.ok().and_then(|bytes| frames::<SystemTime>(&bytes).0.pop());
    noted.is_some() && noted != disk.made_at(FILE).await
}

/// Any copy from before this is one, even if it is written over the files in place.
pub(crate) async fn renew(disk: &dyn Disk) -> io::Result<()> {
    disk.put(FILE, Default::default()).await?;
    let Some(made_at) = disk.made_at(FILE).await else { return Ok(()) };
    disk.append(FILE, frame(&made_at).into()).await?;
    disk.sync(FILE).await
}
