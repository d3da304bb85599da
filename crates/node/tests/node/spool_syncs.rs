//! A spooled file that a power cut could shorten must not be listed: its rest would come back as another file.

use std::ffi::OsString;
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::time::sleep;
use xorcast_spool::{FileStatus, RealDisk, SpoolDisk};

use crate::site::{Site, window};

struct Unsyncable {
    disk: RealDisk,
    is_mended: AtomicBool,
}

impl SpoolDisk for Unsyncable {
    fn sync_file(&self, _: &Path) -> BoxFuture<'static, io::Result<()>> {
        let is_mended = self.is_mended.load(Ordering::Relaxed);
        Box::pin(async move { is_mended.then_some(()).ok_or_else(|| io::Error::other("cannot sync")) })
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<OsString>> {
        self.disk.list(folder)
    }

    fn status(&self, path: &Path) -> io::Result<FileStatus> {
        self.disk.status(path)
    }

    fn is_open_for_writing(&self, _: &Path) -> Option<bool> {
        Some(false)
    }

    fn was_renamed_in(&self, _: &Path) -> bool {
        true
    }

    fn arrival(&self) -> BoxFuture<'static, ()> {
        Box::pin(std::future::pending())
    }

    fn open(&self, path: &Path) -> io::Result<Box<dyn Read + Send>> {
        self.disk.open(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.disk.remove(path)
    }

    fn write(&self, path: &Path, pieces: &mut dyn Iterator<Item = io::Result<Bytes>>) -> io::Result<()> {
        self.disk.write(path, pieces)
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        self.disk.sync_folder(folder)
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_is_listed_only_once_it_is_synced() {
    let (site, root) = (Site::small().await, tempfile::tempdir().unwrap());
    let disk = Arc::new(Unsyncable { disk: RealDisk::open(root.path()).unwrap(), is_mended: false.into() });
    std::fs::create_dir(root.path().join("t")).unwrap();
    std::fs::write(root.path().join("t/a"), xorcast_toy::timed_file(&[((1, 1), Some(window(0).start_unix_s))]))
        .unwrap();
    site.nodes[0].watch_spool_on(disk.clone(), root.path().into());
    for objects in [0, 1] {
        sleep(Duration::from_secs(10)).await;
        assert_eq!(site.nodes[0].redundancy().await.unwrap().objects, objects);
        disk.is_mended.store(true, Ordering::Relaxed);
    }
}
