//! Where files wait to be ingested.
//!
//! A remote client uploads a file. A client on the same machine only puts a symbolic link here, so the right to write
//! to this folder, and no token, is what lets anyone name a path.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use axum::body::Body;
use futures::TryStreamExt;
use tempfile::NamedTempFile;
use tokio::io::AsyncWriteExt;
use tokio::task::spawn_blocking;
use xorcast_model::{Digest, DiskReserve};

use crate::{Error, Result};

pub const INBOX_FOLDER: &str = "inbox";
const KEY_BYTES_MAX: usize = 64;
/// What no ingest has claimed by then is removed.
const AGE_MAX: Duration = Duration::from_secs(3600);

#[derive(Clone)]
pub(super) struct Inbox(PathBuf);

/// Removes the file or link when dropped.
pub(super) struct Claimed(pub PathBuf);

impl Inbox {
    pub fn open(data_dir: &Path) -> io::Result<Self> {
        let inbox = Self(data_dir.join(INBOX_FOLDER));
        std::fs::create_dir_all(&inbox.0)?;
        inbox.remove_older_than(Duration::ZERO)?;
        Ok(inbox)
    }

    /// A restart empties the inbox, which is no fault of the file.
    pub fn claim(&self, who: &str, key: &str) -> Result<Claimed> {
        let (upload, link) = (self.path_of(who, key)?, self.0.join(key));
        let path = if !upload.exists() && link.is_symlink() { link } else { upload };
        let gone =
            |_| Error::unavailable(format!("this box has no upload {key}, perhaps after a restart: send it again"));
        path.symlink_metadata().map_err(gone).map(|_| Claimed(path))
    }

    /// Each token has keys of its own.
    fn path_of(&self, who: &str, key: &str) -> Result<PathBuf> {
        if !(1..=KEY_BYTES_MAX).contains(&key.len()) || !key.bytes().all(|c| c.is_ascii_alphanumeric() || c == b'-') {
            return Err(Error::invalid(format!("an upload's key is 1 to {KEY_BYTES_MAX} letters, digits and hyphens")));
        }
        Ok(self.0.join(format!("{key}.{}", Digest::of(who.as_bytes()))))
    }

    /// The file gets its key only once all of it has arrived.
    pub async fn receive(&self, who: &str, key: &str, body: Body, reserve: &DiskReserve) -> Result<()> {
        reserve.admit(0)?;
        let (inbox, path) = (self.clone(), self.path_of(who, key)?);
        let create = move || inbox.remove_older_than(AGE_MAX).and_then(|()| NamedTempFile::new_in(&inbox.0));
        let (file, draft) = spawn_blocking(create).await.map_err(Error::unavailable)??.into_parts();
        let mut file = tokio::fs::File::from_std(file);
        let mut pieces = body.into_data_stream();
        while let Some(piece) = pieces.try_next().await.map_err(Error::invalid)? {
            reserve.admit(piece.len())?;
            file.write_all(&piece).await?;
        }
        file.flush().await?;
        spawn_blocking(|| draft.persist(path)).await.map_err(Error::unavailable)?.map_err(Error::unavailable)
    }

    fn remove_older_than(&self, age: Duration) -> io::Result<()> {
        for entry in std::fs::read_dir(&self.0)?.flatten() {
            if entry.metadata().and_then(|it| it.modified()).is_ok_and(|at| at.elapsed().unwrap_or_default() >= age) {
                drop(Claimed(entry.path()));
            }
        }
        Ok(())
    }
}

impl Drop for Claimed {
    fn drop(&mut self) {
        _ = std::fs::remove_file(&self.0);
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

    #[test]
    fn an_upload_that_a_restart_removed_can_be_sent_again() {
        let dir = tempfile::tempdir().unwrap();
        let inbox = Inbox::open(dir.path()).unwrap();
        std::fs::write(inbox.path_of("me", "key").unwrap(), "rows").unwrap();
        let restarted = Inbox::open(dir.path()).unwrap();
        assert_eq!(restarted.claim("me", "key").err().map(|error| error.kind), Some(ErrorKind::Unavailable));
    }
}
