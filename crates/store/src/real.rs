//! A directory of the file system.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{RwLock, Semaphore};

use crate::overdue::Deadlines;
use crate::{Disk, FileInfo, Reader, folder_of, is_lack_of_room, reader_by_name};

/// Bounds threads and open files. Each folder has its own share, so that packs never hold up the log.
const OPERATIONS_PER_FOLDER_MAX: usize = 8;
/// Readers keep this many files open, or a quarter of what the process may have. Further ones open theirs for each read.
const OPEN_READERS_MAX: u64 = 4096;
/// The log and the witness's notes share a folder, and take turns.
const ENTERED_PER_FOLDER_MAX: usize = 4;
const REWRITE_PIECE_BYTES: usize = 1 << 20;
/// Where `put` prepares files. No caller's name can begin with a dot.
const STAGING: &str = ".staging";

pub struct RealDisk {
    files: Arc<Files>,
    turns: Mutex<BTreeMap<String, Arc<Semaphore>>>,
    /// By file. A thread cannot be cancelled, so it holds the lock for a caller that may have gone.
    in_use: Mutex<BTreeMap<String, Weak<RwLock<()>>>>,
    open_readers: Arc<Semaphore>,
}

struct Files {
    root: PathBuf,
    /// Folders known to be durable.
    folders: Mutex<BTreeSet<String>>,
    /// The files synced last in each folder. Their directory entries are known to be durable.
    entered: Mutex<BTreeMap<String, VecDeque<String>>>,
    staged: AtomicU64,
    deadlines: Deadlines,
    _lock: File,
}

impl RealDisk {
    /// Creates `root` if need be. Fails if another process has it open.
    pub fn open(root: impl AsRef<Path>) -> io::Result<Self> {
        let root = std::path::absolute(root)?;
        let created = root.ancestors().take_while(|directory| !directory.exists()).count();
        fs::create_dir_all(&root)?;
        root.ancestors().skip(1).take(created).try_for_each(sync_directory)?;
        let lock = File::create(root.join(".lock"))?;
        lock.try_lock().map_err(|error| match error {
            fs::TryLockError::WouldBlock => io::Error::other(format!("another process is using {}", root.display())),
            fs::TryLockError::Error(error) => error,
        })?;
        make_empty_folder(&root.join(STAGING))?;
        let files = Files {
            root,
            folders: Mutex::default(),
            entered: Mutex::default(),
            staged: AtomicU64::new(0),
            deadlines: Deadlines::default(),
            _lock: lock,
        };
        let readers = (getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4).min(OPEN_READERS_MAX);
        Ok(Self {
            files: Arc::new(files),
            turns: Mutex::default(),
            in_use: Mutex::default(),
            open_readers: Arc::new(Semaphore::new(readers as usize)),
        })
    }

    async fn in_folder<T: Send + 'static>(
        &self,
        folder: &str,
        work: impl FnOnce(&Files) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let new_turns = || Arc::new(Semaphore::new(OPERATIONS_PER_FOLDER_MAX));
        let turns = self.turns.lock().entry(folder.to_owned()).or_insert_with(new_turns).clone();
        let turn = turns.acquire_owned().await.map_err(io::Error::other)?;
        let files = self.files.clone();
        tokio::task::spawn_blocking(move || {
            let _turn = turn;
            work(&files)
        })
        .await?
    }

    fn lock_of(&self, name: &str) -> Arc<RwLock<()>> {
        let mut in_use = self.in_use.lock();
        in_use.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
            let lock = Arc::default();
            in_use.retain(|_, lock| lock.strong_count() > 0);
            in_use.insert(name.to_owned(), Arc::downgrade(&lock));
            lock
        })
    }

    async fn change(
        &self,
        name: &str,
        bytes: u64,
        work: impl FnOnce(&Files, &str) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let (owned, alone) = (name.to_owned(), self.lock_of(name).write_owned().await);
        let work = move |files: &Files| {
            let _alone = alone;
            files.timed(bytes, || work(files, &owned))
        };
        self.in_folder(folder_of(name)?, work).await
    }
}

impl Files {
    fn timed<T>(&self, bytes: u64, work: impl FnOnce() -> T) -> T {
        let due = self.deadlines.set(bytes);
        let outcome = work();
        self.deadlines.meet(due);
        outcome
    }

    /// With its length.
    fn open(&self, name: &str) -> io::Result<(File, u64)> {
        self.timed(0, || {
            let file = File::open(self.root.join(name))?;
            let bytes = file.metadata()?.len();
            Ok((file, bytes))
        })
    }

    fn read_from(&self, (file, file_bytes): &(File, u64), offset: u64, bytes: usize) -> io::Result<Bytes> {
        self.timed((*file_bytes).min(bytes as u64), || read_within(file, *file_bytes, offset, bytes))
    }

    fn make_folder(&self, name: &str) -> io::Result<PathBuf> {
        let folder = folder_of(name)?;
        let path = self.root.join(folder);
        if !self.folders.lock().contains(folder) || !path.exists() {
            fs::create_dir_all(&path)?;
            sync_directory(&self.root)?;
            self.folders.lock().insert(folder.to_owned());
        }
        Ok(path)
    }

    fn put(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let folder = self.make_folder(name)?;
        let staged = self.root.join(STAGING).join(self.staged.fetch_add(1, Ordering::Relaxed).to_string());
        let mut file = File::create(&staged)?;
        file.write_all(content)
            .and_then(|()| timed_sync(|| file.sync_data()))
            .and_then(|()| fs::rename(&staged, self.root.join(name)))
            .inspect_err(|_| drop(fs::remove_file(&staged)))?;
        sync_directory(&folder)
    }

    fn append(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let open = |create| OpenOptions::new().create(create).append(true).open(self.root.join(name));
        if let Some(mut file) = unless_missing(open(false))? {
            return file.write_all(content);
        }
        self.make_folder(name)?;
        self.forget_entry(name);
        open(true)?.write_all(content)
    }

    fn forget_entry(&self, name: &str) {
        self.entered.lock().values_mut().for_each(|latest| latest.retain(|it| it != name));
    }

    /// After a sync has failed, Linux takes its pages for written. So they are written again, in place.
    fn keep_prefix(&self, name: &str, bytes: u64) -> io::Result<()> {
        let file = OpenOptions::new().read(true).write(true).open(self.root.join(name))?;
        let bytes = bytes.min(file.metadata()?.len());
        file.set_len(bytes)?;
        let rewrite = |offset| file.write_all_at(&read_within(&file, bytes, offset, REWRITE_PIECE_BYTES)?, offset);
        match (0..bytes).step_by(REWRITE_PIECE_BYTES).try_for_each(rewrite) {
            // A file system that copies on write needs room even for that.
            Err(error) if !is_lack_of_room(&error) => Err(error),
            _ => self.sync(name),
        }
    }

    /// A log that is synced again and again pays for its directory entry only once.
    fn sync(&self, name: &str) -> io::Result<()> {
        timed_sync(|| File::open(self.root.join(name))?.sync_data())?;
        let folder = folder_of(name)?;
        if self.entered.lock().get(folder).is_none_or(|latest| !latest.iter().any(|it| it == name)) {
            sync_directory(&self.make_folder(name)?)?;
            let mut entered = self.entered.lock();
            let latest = entered.entry(folder.to_owned()).or_default();
            latest.truncate(ENTERED_PER_FOLDER_MAX - 1);
            latest.push_front(name.to_owned());
        }
        Ok(())
    }

    fn read_at(&self, name: &str, offset: u64, bytes: usize) -> io::Result<Bytes> {
        self.read_from(&self.open(name)?, offset, bytes)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<FileInfo>> {
        let mut files = Vec::new();
        for entry in unless_missing(fs::read_dir(self.root.join(folder)))?.into_iter().flatten() {
            let entry = entry?;
            let name = format!("{folder}/{}", entry.file_name().to_string_lossy());
            if let Some(metadata) = unless_missing(entry.metadata())?.filter(fs::Metadata::is_file) {
                files.push(FileInfo { name, bytes: metadata.len() });
            }
        }
        if !files.is_empty() {
            // A process that was killed within `put` may have renamed a file and not synced its folder.
            sync_directory(&self.root.join(folder))?;
        }
        files.sort();
        Ok(files)
    }
}

/// A folder that is there stays, because on a full disk it could not be made again.
pub fn make_empty_folder(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    fs::read_dir(path)?.try_for_each(|entry| match entry? {
        folder if folder.file_type()?.is_dir() => fs::remove_dir_all(folder.path()),
        file => fs::remove_file(file.path()),
    })
}

fn read_within(file: &File, file_bytes: u64, offset: u64, bytes: usize) -> io::Result<Bytes> {
    let mut content = vec![0; file_bytes.saturating_sub(offset).min(bytes as u64) as usize];
    file.read_exact_at(&mut content, offset)?;
    Ok(content.into())
}

fn sync_directory(path: &Path) -> io::Result<()> {
    timed_sync(|| File::open(path)?.sync_all())
}

static SYNC_TIMES: OnceLock<RangeInclusive<Duration>> = OnceLock::new();

/// Has each of this process's syncs take a time drawn from this range at least, to try out slow flash on a fast disk.
pub fn slow_down_syncs(times: RangeInclusive<Duration>) {
    _ = SYNC_TIMES.set(times);
}

/// Runs one fsync, and blocks for as long as [`slow_down_syncs`] says.
pub fn timed_sync(sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let began = Instant::now();
    sync()?;
    if let Some(times) = SYNC_TIMES.get() {
        std::thread::sleep(rand::random_range(times.clone()).saturating_sub(began.elapsed()));
    }
    Ok(())
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[async_trait]
impl Disk for RealDisk {
    async fn put(&self, name: &str, content: Bytes) -> io::Result<()> {
        self.change(name, content.len() as u64, move |files, name| files.put(name, &content)).await
    }

    async fn append(&self, name: &str, content: Bytes) -> io::Result<()> {
        self.change(name, content.len() as u64, move |files, name| files.append(name, &content)).await
    }

    async fn sync(&self, name: &str) -> io::Result<()> {
        self.change(name, 0, Files::sync).await
    }

    async fn keep_prefix(&self, name: &str, bytes: u64) -> io::Result<()> {
        self.change(name, bytes, move |files, name| files.keep_prefix(name, bytes)).await
    }

    async fn read_at(&self, name: &str, offset: u64, bytes: usize) -> io::Result<Bytes> {
        let (owned, _unchanging) = (name.to_owned(), self.lock_of(name).read_owned().await);
        self.in_folder(folder_of(name)?, move |files| files.read_at(&owned, offset, bytes)).await
    }

    fn read_at_blocking(&self, name: &str, offset: u64, bytes: usize) -> io::Result<Bytes> {
        folder_of(name)?;
        self.files.read_at(name, offset, bytes)
    }

    fn reader(self: Arc<Self>, name: String) -> io::Result<Reader> {
        folder_of(&name)?;
        let Ok(place) = self.open_readers.clone().try_acquire_owned() else { return Ok(reader_by_name(self, name)) };
        // A reader must not keep the folder locked.
        let (file, files) = (self.files.open(&name)?, Arc::downgrade(&self.files));
        Ok(Arc::new(move |offset, bytes| {
            let _place = &place;
            match files.upgrade() {
                Some(files) => files.read_from(&file, offset, bytes),
                None => read_within(&file.0, file.1, offset, bytes),
            }
        }))
    }

    async fn made_at(&self, name: &str) -> Option<std::time::SystemTime> {
        let path = self.files.root.join(name);
        self.in_folder(folder_of(name).ok()?, move |_| fs::metadata(path)?.created()).await.ok()
    }

    async fn list(&self, folder: &str) -> io::Result<Vec<FileInfo>> {
        let owned = folder.to_owned();
        self.in_folder(folder, move |files| files.list(&owned)).await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.change(name, 0, |files, name| {
            files.forget_entry(name);
            unless_missing(fs::remove_file(files.root.join(name))).map(drop)
        })
        .await
    }

    async fn free_bytes(&self) -> io::Result<u64> {
        let space = self.in_folder(STAGING, |files| Ok(rustix::fs::statvfs(&files.root)?)).await?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }

    fn is_stuck(&self) -> bool {
        self.files.deadlines.is_one_missed()
    }
}
