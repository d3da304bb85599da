//! A file of records that grows by appends, and is made short again by a rewrite when the disk has room for one.

use std::io;

use bytes::Bytes;
use xorcast_store::{Disk, is_lack_of_room};

pub struct RecordFile {
    name: &'static str,
    /// How much of it is known to be sound records. `None` if a rewrite may or may not have happened.
    sound_bytes: Option<u64>,
    /// Whether it may go on in half a record, or have pages that never reached the disk.
    is_torn: bool,
}

impl RecordFile {
    /// As it was read. A process that was killed may have left it unsynced.
    pub fn found(name: &'static str, sound_bytes: usize) -> Self {
        Self { name, sound_bytes: Some(sound_bytes as u64), is_torn: true }
    }

    /// Adds `new` durably. With `whole`, which has all that the file should then hold, it first tries a rewrite.
    /// After an error, or if it is dropped, `new` must be given again.
    pub async fn write(&mut self, disk: &dyn Disk, new: Bytes, whole: Option<Bytes>) -> io::Result<()> {
        if let Some(whole) = whole {
            let (before, bytes) = (self.sound_bytes.take(), whole.len() as u64);
            // A try that is bound to fail would take, for a moment, the last room from every other writer.
            let fits = disk.free_bytes().await.is_ok_and(|free| free >= bytes);
            match if fits { disk.put(self.name, whole).await } else { Err(io::ErrorKind::StorageFull.into()) } {
                Ok(()) => {
                    (self.sound_bytes, self.is_torn) = (Some(bytes), false);
                    return Ok(());
                }
                Err(error) if is_lack_of_room(&error) && before.is_some() => self.sound_bytes = before,
                Err(error) => return Err(error),
            }
        }
        let sound_bytes = self.settle(disk).await?;
        if !new.is_empty() {
            self.is_torn = true;
            disk.append(self.name, new.clone()).await?;
            disk.sync(self.name).await?;
            (self.sound_bytes, self.is_torn) = (Some(sound_bytes + new.len() as u64), false);
        }
        Ok(())
    }

    /// Makes the sound records durable, and cuts off the rest. Returns their length.
    pub async fn settle(&mut self, disk: &dyn Disk) -> io::Result<u64> {
        let sound_bytes = self.sound_bytes.ok_or_else(|| io::Error::other("the file must be written anew"))?;
        if self.is_torn {
            match disk.keep_prefix(self.name, sound_bytes).await {
                Err(error) if error.kind() == io::ErrorKind::NotFound && sound_bytes == 0 => {}
                outcome => outcome?,
            }
            self.is_torn = false;
        }
        Ok(sound_bytes)
    }
}
