//! Release 0.3.0 ignored the folders in a table's folder, so collectors kept archives there. Those stay no sources.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use crate::folder::{TAKING, is_reserved};
use crate::take_receipt::is_receipt;

const MARKS: &str = ".left-alone";

pub(crate) fn mark(table_folder: &Path, name: &OsStr) -> PathBuf {
    table_folder.join(MARKS).join(name)
}

pub(crate) fn advice(name: &str) -> String {
    format!(
        "folder {name:?} has a receipt, but is left alone, as it may be an archive from release 0.3.0. If a collector writes \
         there, remove the file {MARKS}/{name} beside it. If it is an archive, move it out of the spool"
    )
}

/// For the first start after 0.3.0.
pub fn leave_old_folders_alone(spool_root: &Path) -> io::Result<()> {
    mark_folders(spool_root, |_, _| true)
}

/// For a start on an empty data folder, which does not tell what release the spool is from. A folder was ignored if a box has
/// taken files beside it, and none of those in it.
pub fn leave_ignored_folders_alone(spool_root: &Path) -> io::Result<()> {
    mark_folders(spool_root, |table, folder| {
        let names = Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.file_name()));
        table.join(TAKING).exists() && !names.is_empty() && !names.iter().any(|it| it == TAKING || is_receipt(it))
    })
}

fn mark_folders(spool_root: &Path, is_old: impl Fn(&Path, &Path) -> bool) -> io::Result<()> {
    let folders = |parent: &Path| {
        let entries = fs::read_dir(parent).into_iter().flatten().flatten();
        entries.filter(|it| it.path().is_dir() && !is_reserved(&it.file_name().to_string_lossy()))
    };
    for table in folders(spool_root).map(|entry| entry.path()) {
        for folder in folders(&table).filter(|it| is_old(&table, &it.path())) {
            tracing::warn!(folder = %folder.path().display(), "this folder is from release 0.3.0, and is no source");
            fs::create_dir_all(table.join(MARKS))?;
            File::create(mark(&table, &folder.file_name()))?;
            [&table.join(MARKS), &table].into_iter().try_for_each(|it| File::open(it)?.sync_all())?;
        }
    }
    Ok(())
}
