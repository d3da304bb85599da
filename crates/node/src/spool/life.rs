//! How a box tells that its spool folder has been wiped, replaced, or restored from an old disk.
//!
//! The record is the name of an empty folder, `.life_ID_MARK`. A rename changes it at once, and works on a full disk.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use xorcast_catalog::SpoolLife;
use xorcast_model::Window;

use super::folder::Folder;

const PREFIX: &str = ".life_";

pub(super) struct Life {
    folder: Folder,
    pub record: SpoolLife,
}

impl Life {
    /// A folder that was never used begins its life now.
    pub fn of(folder: &Folder, now_unix_ms: i64) -> io::Result<Self> {
        let records = fs::read_dir(&folder.0)?.flatten().filter_map(|it| parse(it.file_name().to_str()?));
        // An old disk's record may have been copied in beside ours, together with its files.
        if let Some(record) = records.max_by_key(|record| (record.id, record.marked_through)) {
            return Ok(Self { folder: folder.clone(), record });
        }
        let new = SpoolLife { id: now_unix_ms.unsigned_abs(), marked_through: Window::EARLIEST };
        let this = Self { folder: folder.clone(), record: if folder.was_used() { SpoolLife::UNRECORDED } else { new } };
        fs::create_dir(this.path(this.record))?;
        File::open(&folder.0)?.sync_all()?;
        Ok(this)
    }

    pub fn goes_on(&self) -> bool {
        self.path(self.record).exists()
    }

    /// Comes before the mark, so that the log is ahead only of a copy. If a power cut undoes it, the spool is doubted,
    /// and rightly: the collector's last files may have gone the same way.
    pub fn note_mark(&mut self, marked_through: Window) -> io::Result<()> {
        let record = after_mark(self.record, marked_through);
        fs::rename(self.path(self.record), self.path(record))?;
        self.record = record;
        Ok(())
    }

    fn path(&self, SpoolLife { id, marked_through }: SpoolLife) -> PathBuf {
        self.folder.0.join(format!("{PREFIX}{id}_{}", marked_through.start_unix_s))
    }
}

/// It never goes back: a mark that was on its way at a restart may yet be committed, and would make the folder seem old.
pub(super) fn after_mark(record: SpoolLife, mark: Window) -> SpoolLife {
    let marked_through = if record == SpoolLife::UNRECORDED { mark } else { mark.max(record.marked_through) };
    SpoolLife { marked_through, ..record }
}

fn parse(name: &str) -> Option<SpoolLife> {
    let (id, mark) = name.strip_prefix(PREFIX)?.split_once('_')?;
    Some(SpoolLife { id: id.parse().ok()?, marked_through: Window { start_unix_s: mark.parse().ok()? } })
}
