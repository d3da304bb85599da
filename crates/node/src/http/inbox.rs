//! Where files wait to be ingested.
//!
//! A remote client uploads a file. A client on the same machine only puts a symbolic link here, so the right to write
//! to this folder, and no token, is what lets anyone name a path.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use xorcast_model::{CheckedPath, CheckedWriter, DiskReserve};

use crate::{Error, Result};

pub const INBOX_FOLDER: &str = "inbox";
const KEY_BYTES_MAX: usize = 64;
/// What no ingest has claimed by then is removed.
const AGE_MAX: Duration = Duration::from_secs(3600);

/// A token's name, and one of its own keys.
type Name = (String, String);

#[derive(Clone)]
pub(super) struct Inbox {
    folder: PathBuf,
    uploads: Arc<Mutex<BTreeMap<Name, (Instant, CheckedPath)>>>,
}

/// Removes the upload or the link when dropped.
pub(super) struct Claimed {
    pub path: CheckedPath,
    upload: Option<(Inbox, Name)>,
}

impl Inbox {
    pub fn open(data_dir: &Path) -> io::Result<Self> {
        let inbox = Self { folder: data_dir.join(INBOX_FOLDER), uploads: Arc::default() };
        std::fs::create_dir_all(&inbox.folder)?;
        inbox.remove_older_than(Duration::ZERO)?;
        Ok(inbox)
    }

    /// A restart empties the inbox, which is no fault of the file.
    pub fn claim(&self, who: &str, key: &str) -> Result<Claimed> {
        let (name, link) = (name_of(who, key)?, self.folder.join(key));
        let upload = self.uploads.lock().get(&name).map(|it| it.1.clone());
        match upload {
            Some(path) => Ok(Claimed { path, upload: Some((self.clone(), name)) }),
            None if link.is_symlink() => Ok(Claimed { path: link.into(), upload: None }),
            None => {
                Err(Error::unavailable(format!("this box has no upload {key}, perhaps after a restart: send it again")))
            }
        }
    }

    /// The file gets its key only once all of it has arrived.
    pub async fn receive(&self, who: &str, key: &str, body: Body, reserve: &DiskReserve) -> Result<()> {
        let (inbox, name, reserve) = (self.clone(), name_of(who, key)?, reserve.clone());
        let create =
            move || inbox.remove_older_than(AGE_MAX).and_then(|()| CheckedWriter::new_in(&inbox.folder, reserve));
        let writer = spawn_blocking(create).await.map_err(Error::unavailable)??;
        let path = writer.write_stream(body.into_data_stream().map_err(Error::invalid)).await?;
        let _replaced = self.uploads.lock().insert(name, (Instant::now(), path));
        Ok(())
    }

    fn remove_older_than(&self, age: Duration) -> io::Result<()> {
        let _expired = Vec::from_iter(self.uploads.lock().extract_if(.., |_, (since, _)| since.elapsed() >= age));
        for entry in std::fs::read_dir(&self.folder)?.flatten() {
            if entry.metadata().and_then(|it| it.modified()).is_ok_and(|at| at.elapsed().unwrap_or_default() >= age) {
                _ = std::fs::remove_file(entry.path());
            }
        }
        Ok(())
    }
}

fn name_of(who: &str, key: &str) -> Result<Name> {
    if !(1..=KEY_BYTES_MAX).contains(&key.len()) || !key.bytes().all(|c| c.is_ascii_alphanumeric() || c == b'-') {
        return Err(Error::invalid(format!("an upload's key is 1 to {KEY_BYTES_MAX} letters, digits and hyphens")));
    }
    Ok((who.into(), key.into()))
}

impl Drop for Claimed {
    fn drop(&mut self) {
        match &self.upload {
            Some((inbox, name)) => _ = inbox.uploads.lock().remove(name),
            None => _ = std::fs::remove_file(self.path.as_path()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ErrorKind;

    #[tokio::test]
    async fn an_upload_leaves_the_log_its_room() {
        let dir = tempfile::tempdir().unwrap();
        let (inbox, reserve) = (Inbox::open(dir.path()).unwrap(), DiskReserve::on(dir.path().into()));
        inbox.receive("me", "a", "rows".into(), &reserve).await.unwrap();
        reserve.note_log_bytes(1 << 60);
        assert_eq!(inbox.receive("me", "b", "rows".into(), &reserve).await.unwrap_err().kind, ErrorKind::Unavailable);
    }

    #[tokio::test]
    async fn an_upload_that_a_restart_removed_can_be_sent_again() {
        let dir = tempfile::tempdir().unwrap();
        let inbox = Inbox::open(dir.path()).unwrap();
        inbox.receive("me", "key", "rows".into(), &DiskReserve::default()).await.unwrap();
        let restarted = Inbox::open(dir.path()).unwrap();
        assert_eq!(restarted.claim("me", "key").err().map(|error| error.kind), Some(ErrorKind::Unavailable));
    }
}
