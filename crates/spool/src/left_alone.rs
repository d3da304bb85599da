//! Release 0.3.0 ignored the folders in a table's folder, so collectors kept archives there. Those stay no sources.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use crate::folder::is_reserved;

const MARKS: &str = ".left-alone";

pub(crate) fn mark(table_folder: &Path, name: &OsStr) -> PathBuf {
    table_folder.join(MARKS).join(name)
}

pub(crate) fn advice(name: &str) -> String {
    format!(
        "folder {name:?} has a receipt, but is left alone, as it had files under release 0.3.0. If a collector writes \
         there, remove the file {MARKS}/{name} beside it. If it is an archive, move it out of the spool"
    )
}

/// For the first start after 0.3.0. It marks every such folder that has files.
pub fn leave_old_folders_alone(spool_root: &Path) -> io::Result<()> {
    let folders = |parent: &Path| {
        let entries = fs::read_dir(parent).into_iter().flatten().flatten();
        entries.filter(|it| it.path().is_dir() && !is_reserved(&it.file_name().to_string_lossy()))
    };
    for table in folders(spool_root).map(|entry| entry.path()) {
        for folder in folders(&table).filter(|it| fs::read_dir(it.path()).is_ok_and(|mut it| it.next().is_some())) {
            tracing::warn!(folder = %folder.path().display(), "this folder is from release 0.3.0, and is no source");
            fs::create_dir_all(table.join(MARKS))?;
            File::create(mark(&table, &folder.file_name()))?;
            [&table.join(MARKS), &table].into_iter().try_for_each(|it| File::open(it)?.sync_all())?;
        }
    }
    Ok(())
}
