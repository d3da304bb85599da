//! The spool: a folder for each table, whose files and receipts this box takes in.
//!
//! A file goes in this order: it is claimed, its rows are stored and listed, and it is removed or set aside. After a
//! crash at any step it is taken again, and the log counts its content once. The spool keeps no record of its own, so
//! it may be lost, or restored from any copy: only the collector's receipts say what a window should have. The log
//! is told when that has happened, since some of those may be gone.

mod adrift;
mod disk;
mod fast_clocks;
mod feed;
mod folder;
mod pace;
mod queue;
mod readiness;
mod renames;
mod roll_call;
mod sources;
mod take;
mod take_receipt;
mod unnamed;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;
use xorcast_ingest::{Error, Ingester, unread_columns_advice};
use xorcast_model::engine::FileNotes;

pub use crate::disk::{FileKind, FileStatus, RealDisk, SpoolDisk};
use crate::folder::Folder;
pub use crate::roll_call::{call_the_roll, tell_of_change, with_roll_called};

const UNREAD_COLUMNS_MAX: usize = 100;

/// How each folder is doing.
#[derive(Default)]
pub struct Status {
    /// Why its files cannot be taken now.
    errors: Mutex<BTreeMap<String, String>>,
    /// The leader has asked whether these exist, so their feeds must look their tables up and report again.
    asked_about: Mutex<BTreeSet<String>>,
    asked: watch::Sender<()>,
    /// The columns of its files that their table does not have, since the box started or the table last changed.
    unread_columns: Mutex<BTreeMap<String, BTreeSet<String>>>,
    /// The warning of its last file with a title that may be a row, since the box started.
    doubtful_titles: Mutex<BTreeMap<String, String>>,
}

impl Status {
    pub fn errors(&self) -> BTreeMap<String, String> {
        self.errors.lock().clone()
    }

    fn note(&self, folder: &str, error: Option<&Error>) {
        match error.map(Error::to_string) {
            Some(error) if self.errors.lock().insert(folder.to_owned(), error.clone()).as_ref() != Some(&error) => {
                tracing::warn!(table = folder, error, "the spool will try again");
            }
            Some(_) => {}
            None => _ = self.errors.lock().remove(folder),
        }
    }

    pub fn unread_columns(&self) -> BTreeMap<String, BTreeSet<String>> {
        self.unread_columns.lock().clone()
    }

    pub fn doubtful_titles(&self) -> BTreeMap<String, String> {
        self.doubtful_titles.lock().clone()
    }

    fn note_file(&self, folder: &str, name: &str, notes: FileNotes) {
        self.note_unread(folder, notes.unread_columns);
        if let Some(warning) = notes.doubtful_titles {
            tracing::warn!(table = folder, file = name, "{warning}");
            self.doubtful_titles.lock().insert(folder.to_owned(), format!("{name}: {warning}"));
        }
    }

    fn note_unread(&self, folder: &str, mut columns: Vec<String>) {
        if columns.is_empty() {
            return;
        }
        let mut all = self.unread_columns.lock();
        let known = all.entry(folder.to_owned()).or_default();
        columns.retain(|column| known.len() < UNREAD_COLUMNS_MAX && known.insert(column.clone()));
        if !columns.is_empty() {
            tracing::warn!(table = folder, "{}", unread_columns_advice(&columns));
        }
    }

    fn note_asked_about(&self, folders: &[String]) {
        self.asked_about.lock().extend(folders.iter().cloned());
        self.asked.send_replace(());
    }

    fn was_asked_about(&self, folder: &str) -> bool {
        self.asked_about.lock().remove(folder)
    }
}

#[derive(Clone)]
pub struct Spool {
    ingester: Ingester,
    disk: Arc<dyn SpoolDisk>,
    root: PathBuf,
    status: Arc<Status>,
}

impl Spool {
    pub fn new(ingester: Ingester, disk: Arc<dyn SpoolDisk>, root: PathBuf, status: Arc<Status>) -> Self {
        Self { ingester, disk, root, status }
    }

    /// Feeds each table that has a folder of its name in the root. Never returns.
    pub async fn run(self) {
        tokio::join!(roll_call::run(self.clone()), self.watch());
    }

    async fn watch(&self) {
        let mut feeds = BTreeMap::new();
        loop {
            let (arrival, stir) = (self.disk.arrival(), self.disk.stir());
            let names = self.table_folders().unwrap_or_default();
            feeds.retain(|name, task: &mut AbortOnDropHandle<()>| names.contains(name) && !task.is_finished());
            self.status.errors.lock().retain(|name, _| names.contains(name));
            for name in names {
                feeds.entry(name).or_insert_with_key(|name| {
                    let folder = Folder::of_table(self.disk.clone(), self.root.join(name));
                    let offers = adrift::run(self.ingester.clone(), folder.clone(), name.clone());
                    let feed = futures::future::join(feed::run(self.clone(), folder, name.clone()), offers);
                    AbortOnDropHandle::new(tokio::spawn(async { _ = feed.await }))
                });
            }
            pace::next_look(arrival, stir, (pace::IDLE_POLL, pace::STILL_POLL)).await;
        }
    }

    /// The names of the folders in the spool, or of links to folders.
    fn table_folders(&self) -> std::io::Result<BTreeSet<String>> {
        let names = self.disk.list(&self.root)?.into_iter().filter_map(|name| name.into_string().ok());
        let is_folder =
            |name: &String| self.disk.status(&self.root.join(name)).is_ok_and(|it| it.kind != FileKind::File);
        Ok(names.filter(|name| !name.starts_with('.') && name != "lost+found" && is_folder(name)).collect())
    }
}
