//! Where a box keeps its roster. A full or hung disk must neither keep a stolen key alive nor bring it back at a restart.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::roster::Roster;
use crate::files::WholeFile;

const FILE: &str = "roster";
/// It holds room for the next roster.
const SPARE_FILE: &str = "roster.spare";
const SPARE_GROWTH_BYTES: usize = 64 << 10;
const SAVE_WAIT_MAX: Duration = Duration::from_secs(1);

pub struct RosterFile {
    path: PathBuf,
    /// The serial number that is there, and the right to write.
    saved: Arc<Mutex<u64>>,
}

impl RosterFile {
    pub fn in_folder(data_dir: &Path) -> Self {
        Self { path: data_dir.join(FILE), saved: Arc::default() }
    }

    pub fn read(&self) -> Option<Vec<u8>> {
        fs::read(&self.path).ok()
    }

    pub fn has(&self, roster: &Roster) -> bool {
        self.saved.try_lock().is_some_and(|saved| *saved >= roster.serial())
    }

    /// False while a write is under way, so that none pile up on a hung disk.
    pub fn lacks(&self, roster: &Roster) -> bool {
        self.saved.try_lock().is_some_and(|saved| *saved < roster.serial())
    }

    /// Waits only briefly. The write goes on.
    pub async fn save(&self, roster: Arc<Roster>) -> Result<()> {
        let (path, saved) = (self.path.clone(), self.saved.clone());
        let save = tokio::task::spawn_blocking(move || {
            let mut serial = saved.lock();
            if roster.serial() > *serial {
                write(&path, roster.bytes())?;
                *serial = roster.serial();
            }
            Ok(())
        });
        timeout(SAVE_WAIT_MAX, save).await??
    }
}

fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    let spare = path.with_file_name(SPARE_FILE);
    _ = fs::remove_file(&spare);
    let outcome = WholeFile::create(path).and_then(|file| file.finish_with(bytes));
    // As much of it as fits.
    _ = fs::write(spare, vec![0; bytes.len() + SPARE_GROWTH_BYTES]);
    outcome
}
