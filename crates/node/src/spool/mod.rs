//! The spool: a folder for each table, whose files and receipts this box takes in.
//!
//! A file goes in this order: it is claimed, its rows are stored and listed, and it is removed or set aside. After a
//! crash at any step it is taken again, and the log counts its content once. The spool keeps no record of its own, so
//! it may be lost, or restored from any copy: only the collector's receipts say what a window should have.

mod disk;
mod feed;
mod folder;
mod history;
mod late_rows;
mod queue;
mod readiness;
mod renames;
mod roll_call;
mod take;
mod take_receipt;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

pub use self::disk::{FileKind, FileStatus, SpoolDisk};
use self::folder::Folder;
use crate::{Error, Node};

/// By folder.
#[derive(Default)]
pub(crate) struct SpoolErrors {
    /// Why its files cannot be taken now.
    errors: Mutex<BTreeMap<String, String>>,
    /// The leader does not know of these.
    asked_about: Mutex<BTreeSet<String>>,
}

impl SpoolErrors {
    pub fn all(&self) -> BTreeMap<String, String> {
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

    fn was_asked_about(&self, folder: &str) -> bool {
        self.asked_about.lock().remove(folder)
    }
}

impl Node {
    /// Feeds each table that has a folder of its name in `root`, from now on.
    pub fn watch_spool(&self, root: PathBuf) -> std::io::Result<()> {
        self.watch_spool_on(Arc::new(disk::RealDisk::open(&root)?), root);
        Ok(())
    }

    pub fn watch_spool_on(&self, disk: Arc<dyn SpoolDisk>, root: PathBuf) {
        self.spawn(roll_call::run(self.clone(), disk.clone(), root.clone()));
        self.spawn(watch(self.clone(), disk, root));
    }
}

/// The names of the folders in the spool, or of links to folders.
fn table_folders(disk: &dyn SpoolDisk, root: &std::path::Path) -> std::io::Result<BTreeSet<String>> {
    let names = disk.list(root)?.into_iter().filter_map(|name| name.into_string().ok());
    let is_folder = |name: &String| disk.status(&root.join(name)).is_ok_and(|it| it.kind != FileKind::File);
    Ok(names.filter(|name| !name.starts_with('.') && name != "lost+found" && is_folder(name)).collect())
}

async fn watch(node: Node, disk: Arc<dyn SpoolDisk>, root: PathBuf) {
    let (mut feeds, history_turn) = (BTreeMap::new(), Arc::<tokio::sync::Mutex<()>>::default());
    loop {
        let arrival = disk.arrival();
        let names = table_folders(&*disk, &root).unwrap_or_default();
        feeds.retain(|name, task: &mut AbortOnDropHandle<()>| names.contains(name) && !task.is_finished());
        node.spool_errors.errors.lock().retain(|name, _| names.contains(name));
        for name in names {
            let folder = Folder::of_table(disk.clone(), root.join(&name));
            let start = || {
                AbortOnDropHandle::new(tokio::spawn(feed::run(
                    node.clone(),
                    folder,
                    name.clone(),
                    history_turn.clone(),
                )))
            };
            feeds.entry(name.clone()).or_insert_with(start);
        }
        _ = timeout(feed::IDLE_POLL, arrival).await;
    }
}
