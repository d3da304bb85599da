//! One source's folder in the spool.
//!
//! ```text
//! NAME --claim--> .taking/NAME --acknowledged--> removed
//!                              --refused-------> refused/NAME~DIGEST, beside NAME~DIGEST.why
//! ```
//!
//! A claim keeps a collector that reuses a name from replacing a file between its reading and its removal. Neither a
//! claim nor a removal is synced: a file that comes back after a crash is recognised by its content, which is.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::{OsStr, OsString};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

pub(crate) use xorcast_catalog::input::Folder as Contents;
use xorcast_catalog::input::ONLY_ANNOUNCED;
use xorcast_catalog::{Label, Source};
use xorcast_model::Blob;

use crate::disk::{FileKind, FileStatus, SpoolDisk};
use crate::take_receipt::is_receipt;

pub(crate) const TAKING: &str = ".taking";
const REFUSED: &str = "refused";
const DRAFT_ENDINGS: [&str; 6] = [".tmp", ".part", ".partial", ".filepart", ".crdownload", "~"];
/// The folders of one `mkdir -p` are made within this time.
const AT_ONCE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Folder {
    pub disk: Arc<dyn SpoolDisk>,
    pub path: PathBuf,
    pub source: String,
}

#[derive(Clone)]
pub(crate) struct Entry {
    pub folder: Folder,
    pub name: OsString,
    pub is_claimed: bool,
    pub status: FileStatus,
}

/// What a table's folder holds.
#[derive(Default)]
pub(crate) struct Scan {
    /// Its own files, and those of the sources inside it.
    pub entries: Vec<Entry>,
    pub folders: BTreeMap<String, Contents>,
    /// Those of them that are links. They deliver nothing, since a link could have the box read and delete files that the
    /// collector may not. But results must wait for whoever writes there.
    pub links: Vec<String>,
    /// Whether the table's own folder has files, counting those that are still being written.
    pub holds_files: bool,
    /// How many were listed in folders that are no source.
    pub names_left_alone: usize,
    /// Of the table's own folder, and the sources inside it.
    pub ids: BTreeMap<String, u64>,
}

/// Of a folder that cannot be looked into.
const UNKNOWN: Contents = Contents { has_files: true, has_receipt: false };

pub(crate) fn is_draft(name: &OsStr) -> bool {
    let name = name.to_string_lossy();
    name.starts_with('.') || DRAFT_ENDINGS.iter().any(|ending| name.ends_with(ending))
}

/// Whether the table's own folder is among these sources.
pub(crate) fn takes_own(sources: &BTreeSet<String>) -> bool {
    !sources.contains(ONLY_ANNOUNCED) || sources.contains(Source::SPOOL)
}

fn is_reserved(name: &str) -> bool {
    name.starts_with('.') || name == REFUSED || name == "lost+found"
}

fn contents_of<'a>(mut names: impl Iterator<Item = &'a OsString> + Clone) -> Contents {
    let has_files = names.clone().any(|name| !is_reserved(&name.to_string_lossy()));
    Contents { has_files, has_receipt: names.any(|name| !is_draft(name) && is_receipt(name)) }
}

impl Folder {
    pub fn of_table(disk: Arc<dyn SpoolDisk>, path: PathBuf) -> Self {
        Self { disk, path, source: Source::SPOOL.to_owned() }
    }

    /// Takes the entries only of the folders that are `sources`. Any other is listed unless its contents are `known`.
    pub fn scan(&self, sources: &BTreeSet<String>, known: &BTreeMap<String, Contents>) -> io::Result<Scan> {
        let (mut scan, mut listed) = (Scan::default(), VecDeque::from(self.list()?));
        while let Some(entry) = listed.pop_front() {
            let is_nested = entry.folder.source != self.source;
            if entry.is_claimed || !matches!(entry.status.kind, FileKind::Folder | FileKind::LinkToFolder) {
                scan.holds_files |= !is_nested && entry.status.kind != FileKind::Folder;
                scan.entries.push(entry);
                continue;
            }
            let name = entry.name.to_string_lossy();
            let source = if is_nested { format!("{}/{name}", entry.folder.source) } else { name.into_owned() };
            let inner = Self { disk: self.disk.clone(), path: entry.path(), source: source.clone() };
            let contents = if entry.status.kind == FileKind::LinkToFolder {
                scan.links.push(source.clone());
                UNKNOWN
            } else if sources.contains(&source) {
                inner.list().map_or(UNKNOWN, |entries| {
                    let contents = contents_of(entries.iter().map(|entry| &entry.name));
                    listed.extend(entries);
                    contents
                })
            } else if let Some(&contents) = known.get(&source) {
                contents
            } else {
                let names = self.disk.list(&inner.path).inspect(|names| scan.names_left_alone += names.len());
                names.map_or(UNKNOWN, |names| contents_of(names.iter()))
            };
            // A collector may archive its receipts too, so only an operator makes a source of a folder inside its own.
            scan.folders.insert(source, Contents { has_receipt: contents.has_receipt && !is_nested, ..contents });
        }
        scan.entries.retain(|entry| entry.status.kind != FileKind::Folder && !is_draft(&entry.name));
        if !takes_own(sources) {
            scan.entries.retain(|entry| entry.folder.source != self.source);
        }
        // After the listing, so that no entry of a new folder passes for one of the old.
        for name in scan.folders.keys().filter(|it| sources.contains(*it) || !scan.links.contains(it)) {
            match self.id_of(&self.path.join(name)) {
                // What may be an archive must not hold up the sources.
                Err(_) if !sources.contains(name) => {}
                id => _ = scan.ids.insert(name.clone(), id?),
            }
        }
        scan.ids.insert(self.source.clone(), self.id_of(&self.path)?);
        Ok(scan)
    }

    /// No copy keeps a time of birth. An inode is second best, as it may be used again.
    fn id_of(&self, folder: &Path) -> io::Result<u64> {
        match self.disk.made_at(folder).and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok()) {
            Some(birth) => Ok(birth.as_nanos() as u64),
            None => Ok(self.disk.status(folder)?.inode),
        }
    }

    /// Whether this folder was there before any of those inside it. Only cluster versions 1 and 2 go by that.
    pub fn has_stood_alone(&self, inner: &[String]) -> bool {
        let Some(made_at) = self.disk.made_at(&self.path) else { return false };
        let mut others = inner.iter().filter_map(|name| self.disk.made_at(&self.path.join(name)));
        others.all(|it| it.duration_since(made_at).unwrap_or_else(|earlier| earlier.duration()) > AT_ONCE)
    }

    /// What is claimed comes first.
    fn list(&self) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for (folder, is_claimed) in [(self.path.join(TAKING), true), (self.path.clone(), false)] {
            let names = match self.disk.list(&folder) {
                Err(error) if is_claimed && error.kind() == io::ErrorKind::NotFound => continue,
                names => names?,
            };
            for name in names.into_iter().filter(|name| !is_reserved(&name.to_string_lossy())) {
                let Ok(status) = self.disk.status(&folder.join(&name)) else { continue };
                entries.push(Entry { folder: self.clone(), name, is_claimed, status });
            }
        }
        Ok(entries)
    }

    /// Returns once the rows are safe, so that the file they came from may go.
    pub fn set_aside(&self, label: &Label, pieces: &[Blob], reason: &str) -> io::Result<()> {
        self.disk.write(&self.explain(label, reason)?, &mut pieces.iter().map(Blob::read_all))?;
        self.sync_refused()
    }

    /// Removes the `.why` file of a refused file that has been moved back and taken.
    pub fn forget_reason(&self, name: &str) {
        _ = self.disk.remove(&self.path.join(REFUSED).join(format!("{name}.why")));
    }

    fn explain(&self, label: &Label, reason: &str) -> io::Result<PathBuf> {
        let folder = self.path.join(REFUSED);
        self.disk
            .write(&folder.join(format!("{label}.why")), &mut std::iter::once(Ok(format!("{reason}\n").into())))?;
        Ok(folder.join(label.to_string()))
    }

    /// The folder may itself be new.
    fn sync_refused(&self) -> io::Result<()> {
        [&self.path.join(REFUSED), &self.path].into_iter().try_for_each(|folder| self.disk.sync_folder(folder))
    }
}

impl Entry {
    pub fn path(&self) -> PathBuf {
        if self.is_claimed { self.claimed_path() } else { self.folder.path.join(&self.name) }
    }

    pub fn claimed_path(&self) -> PathBuf {
        self.folder.path.join(TAKING).join(&self.name)
    }

    /// `None` if it has changed since the scan, or if an earlier file of its name is still to be taken.
    pub fn claim(&self) -> io::Result<Option<Self>> {
        let (disk, claimed) = (&self.folder.disk, self.claimed_path());
        if !self.is_unchanged() || (!self.is_claimed && disk.status(&claimed).is_ok()) {
            return Ok(None);
        }
        if !self.is_claimed {
            disk.rename(&self.path(), &claimed)?;
        }
        Ok(Some(Self { is_claimed: true, status: disk.status(&claimed)?, ..self.clone() }))
    }

    /// Does nothing if it has changed since the scan.
    pub fn rename(&self, name: &str) -> io::Result<()> {
        if self.is_unchanged() {
            self.folder.disk.rename(&self.path(), &self.folder.path.join(name))?;
        }
        self.folder.disk.sync_folder(&self.folder.path)
    }

    pub fn is_unchanged(&self) -> bool {
        self.folder.disk.status(&self.path()).is_ok_and(|status| status == self.status)
    }

    pub fn refuse(&self, label: &Label, reason: &str) -> io::Result<()> {
        self.folder.disk.rename(&self.path(), &self.folder.explain(label, reason)?)?;
        // A rename onto another link to the same file leaves both.
        if self.folder.disk.status(&self.path()).is_ok_and(|status| status.inode == self.status.inode) {
            self.folder.disk.remove(&self.path())?;
        }
        self.folder.sync_refused()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RealDisk;

    #[tokio::test]
    async fn a_folder_has_stood_alone_if_those_inside_it_came_later() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::of_table(Arc::new(RealDisk::open(root.path()).unwrap()), root.path().into());
        let keeps_births = std::fs::metadata(root.path()).unwrap().created().is_ok();
        std::thread::sleep(AT_ONCE + AT_ONCE / 10);
        std::fs::create_dir(root.path().join("@x")).unwrap();
        assert_eq!(folder.has_stood_alone(&["@x".into()]), keeps_births);
        assert!(!folder.has_stood_alone(&["@x".into(), ".".into()]));
    }
}
