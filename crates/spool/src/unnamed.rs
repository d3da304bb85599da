//! Holds a receipt back while its folder has earlier files that no receipt has named.
//!
//! A further receipt has the name of the first, and replaces it if that has not been taken. It may name only what is new.
//! Once the earlier files are listed, the log sees that nobody vouches for them, and the window is not final without them.
//! Names and times decide only how long a receipt waits. At an ordinary close it names all that is there, and does not.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use xorcast_ingest::Receipt;

use crate::folder::Entry;
use crate::take_receipt::is_receipt;

/// A claim changes none of these: the claimed path, the inode and the time of writing.
type Identity = (PathBuf, u64, i128);

/// Each file that is still to be taken, or `None` once a receipt has had its name.
#[derive(Default)]
pub(crate) struct UnnamedFiles(BTreeMap<Identity, Option<Entry>>);

impl UnnamedFiles {
    /// A scan can miss a file that is being claimed, so those that are `being_taken` stay.
    pub fn observe(&mut self, entries: &[Entry], being_taken: impl Fn(&Path) -> bool) {
        let mut before = std::mem::take(&mut self.0);
        for entry in entries.iter().filter(|entry| !is_receipt(&entry.name)) {
            let identity = (entry.claimed_path(), entry.status.inode, entry.status.modified_ns);
            let is_named = before.remove(&identity).is_some_and(|it| it.is_none());
            self.0.insert(identity, (!is_named).then(|| entry.clone()));
        }
        self.0.extend(before.into_iter().filter(|((path, ..), _)| being_taken(path)));
    }

    /// Notes the files that it names, and says whether it must wait for others. History holds nothing back, and neither
    /// does a file that its writer still has open.
    pub fn hold_back(&mut self, entry: &Entry, receipt: &Receipt, is_history: impl Fn(&Path) -> bool) -> bool {
        let names = BTreeSet::from_iter(receipt.0.iter().map(|(_, name)| OsStr::new(name)));
        let is_beside = |file: &Entry| file.folder.source == entry.folder.source;
        self.0.values_mut().for_each(|file| _ = file.take_if(|it| is_beside(it) && names.contains(&*it.name)));
        self.0.values().flatten().any(|file| {
            is_beside(file)
                && file.status.modified_ns <= entry.status.modified_ns
                && !is_history(&file.claimed_path())
                && file.folder.disk.is_open_for_writing(&file.path()) != Some(true)
        })
    }
}
