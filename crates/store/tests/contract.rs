//! Both disks keep one contract, so what holds in simulation holds on a box.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;

use xorcast_store::{Disk, FileInfo, MemoryDisk, RealDisk};

async fn keeps_the_contract(disk: &dyn Disk) {
    assert_eq!(disk.list("log").await.unwrap(), []);
    assert_eq!(disk.read("log/a").await.unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(disk.sync("log/a").await.unwrap_err().kind(), ErrorKind::NotFound);
    disk.put("log/b", "old".into()).await.unwrap();
    disk.put("log/b", "newer".into()).await.unwrap();
    disk.append("log/a", "one".into()).await.unwrap();
    disk.sync("log/a").await.unwrap();
    disk.append("log/a", "two".into()).await.unwrap();
    disk.put("logs/c", "".into()).await.unwrap();
    let info = |name: &str, bytes| FileInfo { name: name.into(), bytes };
    assert_eq!(disk.list("log").await.unwrap(), [info("log/a", 6), info("log/b", 5)]);
    assert_eq!(disk.read_at("log/a", 2, 3).await.unwrap(), "etw");
    assert_eq!(disk.read_at_blocking("log/a", 4, 100).unwrap(), "wo");
    assert_eq!(disk.read_at("log/a", 40, 1).await.unwrap(), "");
    disk.append("log/a", "!".into()).await.unwrap();
    assert_eq!(disk.read("log/a").await.unwrap(), "onetwo!");
    disk.keep_prefix("log/a", 100).await.unwrap();
    disk.keep_prefix("log/a", 3).await.unwrap();
    disk.append("log/a", "!".into()).await.unwrap();
    assert_eq!(disk.read("log/a").await.unwrap(), "one!");
    disk.remove("log/a").await.unwrap();
    disk.remove("log/a").await.unwrap();
    assert_eq!(disk.list("log").await.unwrap(), [info("log/b", 5)]);
    assert!(disk.free_bytes().await.unwrap() > 0);
    for name in ["bare", "../x", "a/b/c", "a/", "/a", "a/.."] {
        assert_eq!(disk.put(name, "x".into()).await.unwrap_err().kind(), ErrorKind::InvalidInput, "{name}");
    }
}

#[tokio::test]
async fn the_real_disk_keeps_the_contract_and_has_one_user() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("new/box");
    let disk = RealDisk::open(&root).unwrap();
    keeps_the_contract(&disk).await;
    assert!(RealDisk::open(&root).is_err_and(|error| error.to_string().contains("another process")));
    drop(disk);
    assert_eq!(RealDisk::open(&root).unwrap().read("log/b").await.unwrap(), "newer");
}

#[tokio::test]
async fn a_change_that_was_dropped_never_lands_after_the_next() {
    let directory = tempfile::tempdir().unwrap();
    let disk = RealDisk::open(directory.path()).unwrap();
    let slow = disk.put("log/a", vec![0; 64 << 20].into());
    tokio::select! { biased;
        _ = slow => {}
        () = std::future::ready(()) => {}
    }
    disk.put("log/a", "later".into()).await.unwrap();
    while std::fs::read_dir(directory.path().join(".staging")).unwrap().count() > 0 {
        std::thread::yield_now();
    }
    assert!(disk.read("log/a").await.unwrap() == "later");
}

#[tokio::test]
async fn a_folder_that_was_removed_is_made_again() {
    let directory = tempfile::tempdir().unwrap();
    let disk = RealDisk::open(directory.path()).unwrap();
    disk.put("log/a", "old".into()).await.unwrap();
    std::fs::remove_dir_all(directory.path().join("log")).unwrap();
    disk.put("log/a", "new".into()).await.unwrap();
}

#[test]
fn a_folder_is_emptied_without_being_made_anew() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("scratch");
    std::fs::create_dir_all(path.join("inner")).unwrap();
    ["file", "inner/file"].iter().for_each(|name| std::fs::write(path.join(name), "left over").unwrap());
    let held = std::fs::File::open(&path).unwrap();
    xorcast_store::make_empty_folder(&path).unwrap();
    assert_eq!(std::fs::read_dir(&path).unwrap().count(), 0);
    assert_ne!(std::os::unix::fs::MetadataExt::nlink(&held.metadata().unwrap()), 0, "a full disk would not allow it");
}

#[tokio::test]
async fn the_memory_disk_keeps_the_contract() {
    keeps_the_contract(&*MemoryDisk::new(0).mount()).await;
}

#[tokio::test]
async fn readers_read_alike_however_many_are_open() {
    let directory = tempfile::tempdir().unwrap();
    for disk in [Arc::new(RealDisk::open(directory.path()).unwrap()), MemoryDisk::new(0).mount()] {
        disk.put("packs/a", "onetwo".into()).await.unwrap();
        // More than a process may have open, as a rule.
        for read in Vec::from_iter((0..30_000).map(|_| disk.clone().reader("packs/a".into()).unwrap())) {
            assert_eq!([(2, 3), (4, 100), (40, 1)].map(|(at, bytes)| read(at, bytes).unwrap()), ["etw", "wo", ""]);
        }
    }
}

#[tokio::test]
async fn a_crash_keeps_what_was_synced_and_does_anything_to_the_rest() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..100 {
        let disk = MemoryDisk::new(seed);
        let before = disk.mount();
        before.append("log/a", "safe".into()).await.unwrap();
        before.sync("log/a").await.unwrap();
        before.append("log/a", "xy".into()).await.unwrap();
        disk.crash();
        assert!(before.put("log/late", "x".into()).await.is_err());
        outcomes.insert(disk.mount().read("log/a").await.unwrap());
    }
    assert_eq!(Vec::from_iter(outcomes), ["safe", "safe\0\0", "safex", "safex\0", "safexy"]);
}

#[tokio::test]
async fn the_memory_disk_fills_rots_and_goes_back_in_time() {
    let disk = MemoryDisk::new(0);
    disk.mount().put("log/a", "old".into()).await.unwrap();
    let image = disk.snapshot();
    disk.set_capacity(Some(5));
    assert_eq!(disk.mount().put("log/b", "long".into()).await.unwrap_err().kind(), ErrorKind::StorageFull);
    assert!(disk.corrupt("log/a", None));
    assert_ne!(disk.mount().read("log/a").await.unwrap(), "old");
    disk.wipe();
    assert_eq!(disk.files(), []);
    disk.roll_back(&image);
    assert_eq!(disk.mount().read("log/a").await.unwrap(), "old");
}

#[tokio::test]
async fn a_read_that_hangs_makes_the_disk_stuck_until_it_ends() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, pipe) = (RealDisk::open(dir.path()).unwrap(), dir.path().join("packs/pipe"));
    disk.put("packs/a", "one".into()).await.unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let watch = async {
        let became_stuck = becomes_stuck(&disk).await;
        std::fs::write(&pipe, "").unwrap();
        became_stuck
    };
    let (_, became_stuck) = tokio::join!(disk.read("packs/pipe"), watch);
    assert_eq!((became_stuck, disk.is_stuck()), (true, false));
}

async fn becomes_stuck(disk: &RealDisk) -> bool {
    let wait = async {
        while !disk.is_stuck() {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), wait).await.is_ok()
}

#[tokio::test]
async fn a_change_that_hangs_makes_the_disk_stuck_until_it_ends() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, pipe) = (RealDisk::open(dir.path()).unwrap(), dir.path().join("log/pipe"));
    disk.put("log/a", "one".into()).await.unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let watch = async {
        let was_stuck_at_once = disk.is_stuck();
        let became_stuck = becomes_stuck(&disk).await;
        std::fs::read(&pipe).unwrap();
        [was_stuck_at_once, became_stuck]
    };
    let (appended, seen) = tokio::join!(disk.append("log/pipe", "two".into()), watch);
    assert_eq!((appended.is_ok(), seen, disk.is_stuck()), (true, [false, true], false));
}
