//! Spools on a disk that fails for a while.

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

const READ_ERROR: i32 = 5;
const TOO_MANY_OPEN_FILES: i32 = 24;

#[derive(PartialEq)]
enum Call {
    Sync,
    Open,
}

struct Ailing {
    failing: Call,
    error: i32,
    disk: RealDisk,
    is_mended: AtomicBool,
}

impl Ailing {
    fn check(&self, call: Call) -> io::Result<()> {
        let works = call != self.failing || self.is_mended.load(Ordering::Relaxed);
        works.then_some(()).ok_or_else(|| io::Error::from_raw_os_error(self.error))
    }
}

impl SpoolDisk for Ailing {
    fn sync_file(&self, _: &Path) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(std::future::ready(self.check(Call::Sync)))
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

    fn open(&self, path: &xorcast_model::CheckedPath) -> io::Result<Box<dyn Read + Send>> {
        self.check(Call::Open).and_then(|()| self.disk.open(path))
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

/// Otherwise a power cut could shorten it, and its rest would come back as another file.
#[tokio::test(start_paused = true)]
async fn a_file_is_listed_only_once_it_is_synced() {
    assert_taken_once_mended(Call::Sync, TOO_MANY_OPEN_FILES).await;
}

#[tokio::test(start_paused = true)]
async fn a_box_that_is_short_of_descriptors_refuses_no_file_or_receipt() {
    assert_taken_once_mended(Call::Open, TOO_MANY_OPEN_FILES).await;
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_fails_its_reads_for_a_while_refuses_no_file_or_receipt() {
    assert_taken_once_mended(Call::Open, READ_ERROR).await;
}

/// It would hold up the later receipts for ever.
#[tokio::test(start_paused = true)]
async fn a_file_that_the_disk_never_gives_back_is_set_aside_in_the_end() {
    let (_site, root, _) = watched(Call::Open, READ_ERROR).await;
    sleep(Duration::from_secs(150)).await;
    assert!(root.path().join("t/refused").exists() && !root.path().join("t/.taking/a").exists());
}

async fn watched(failing: Call, error: i32) -> (Site, tempfile::TempDir, Arc<Ailing>) {
    let (site, root) = (Site::small().await, tempfile::tempdir().unwrap());
    let disk = Arc::new(Ailing { failing, error, disk: RealDisk::open(root.path()).unwrap(), is_mended: false.into() });
    std::fs::create_dir(root.path().join("t")).unwrap();
    std::fs::write(root.path().join("t/a"), xorcast_toy::timed_file(&[((1, 1), Some(window(0).start_unix_s))]))
        .unwrap();
    std::fs::write(root.path().join(format!("t/{}.receipt", window(-1))), "none").unwrap();
    site.nodes[0].watch_spool_on(disk.clone(), root.path().into());
    (site, root, disk)
}

async fn assert_taken_once_mended(failing: Call, error: i32) {
    let (site, root, disk) = watched(failing, error).await;
    for objects in [0, 1] {
        sleep(Duration::from_secs(10)).await;
        assert_eq!(site.nodes[0].redundancy().await.unwrap().objects, objects);
        disk.is_mended.store(true, Ordering::Relaxed);
    }
    assert!(!root.path().join("t/refused").exists());
}

#[tokio::test(start_paused = true)]
async fn a_pushed_file_that_the_disk_fails_to_read_is_not_called_invalid() {
    // Its first page is never mapped, so a read gives EIO.
    let delivery = xorcast_ingest::Delivery { name: "a".into(), path: "/proc/self/mem".into(), content: None };
    let error = Site::small().await.nodes[0].ingester().digests_of(&delivery).await.unwrap_err();
    assert!(matches!(error, xorcast_ingest::Error::Unavailable(_)), "{error:?}");
}
