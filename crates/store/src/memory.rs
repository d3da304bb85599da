//! A disk for simulation, with every fault that a real one is allowed.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::{Bytes, BytesMut};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::watch;

use crate::overdue::Deadlines;
use crate::{Disk, FileInfo, folder_of};

/// Clones share the files. After `crash`, `wipe` or `roll_back`, the `Disk`s that `mount` gave earlier fail every
/// call, so a task that outlives its box changes nothing.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<State>>);

/// What a disk held durably at some moment.
#[derive(Clone, Default)]
pub struct DiskImage(BTreeMap<String, Bytes>);

struct State {
    files: BTreeMap<String, MemoryFile>,
    /// By file, an offset that cannot be read until the file is replaced or cut before it.
    bad_sectors: BTreeMap<String, u64>,
    durable: DiskImage,
    boot: u64,
    capacity_bytes: u64,
    is_read_only: bool,
    /// While it hangs, with the time by which a call should have ended.
    hang: watch::Sender<Option<Deadlines>>,
    sync_latency: RangeInclusive<Duration>,
    rng: SmallRng,
}

#[derive(Default)]
struct MemoryFile {
    synced: Bytes,
    unsynced: Vec<u8>,
}

impl MemoryFile {
    fn of(synced: Bytes) -> Self {
        Self { synced, unsynced: Vec::new() }
    }

    fn bytes(&self) -> u64 {
        (self.synced.len() + self.unsynced.len()) as u64
    }

    fn content(&self) -> Bytes {
        if self.unsynced.is_empty() { self.synced.clone() } else { [&self.synced, &self.unsynced[..]].concat().into() }
    }
}

impl State {
    fn used_bytes(&self) -> u64 {
        self.files.values().map(MemoryFile::bytes).sum()
    }

    fn free_bytes(&self) -> u64 {
        if self.capacity_bytes == u64::MAX { u64::MAX } else { self.capacity_bytes.saturating_sub(self.used_bytes()) }
    }

    fn draw_sync_latency(&mut self) -> Duration {
        let (&least, &most) = (self.sync_latency.start(), self.sync_latency.end());
        if least < most { self.rng.random_range(least..=most) } else { least }
    }

    fn file(&mut self, name: &str) -> io::Result<&mut MemoryFile> {
        folder_of(name)?;
        self.files.get_mut(name).ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn settle(&mut self, name: &str, content: Bytes) {
        self.durable.0.insert(name.to_owned(), content.clone());
        self.files.insert(name.to_owned(), MemoryFile::of(content));
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        let MemoryFile { synced, unsynced } = std::mem::take(self.file(name)?);
        // With no other reference left, a long log grows in place.
        self.durable.0.remove(name);
        let mut content = BytesMut::from(synced);
        content.extend_from_slice(&unsynced);
        self.settle(name, content.freeze());
        Ok(())
    }

    fn boot_from(&mut self, image: DiskImage) {
        self.files = image.0.iter().map(|(name, content)| (name.clone(), MemoryFile::of(content.clone()))).collect();
        self.durable = image;
        self.boot += 1;
    }
}

/// How many removals a crash can undo. Older ones have reached the disk by themselves.
const REMOVALS_UNSYNCED_MAX: usize = 8;

impl MemoryDisk {
    /// The seed decides what a crash leaves.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            files: BTreeMap::new(),
            bad_sectors: BTreeMap::new(),
            durable: DiskImage::default(),
            boot: 0,
            capacity_bytes: u64::MAX,
            is_read_only: false,
            hang: watch::Sender::default(),
            sync_latency: Duration::ZERO..=Duration::ZERO,
            rng: SmallRng::seed_from_u64(seed),
        })))
    }

    /// The disk as one run of a box sees it.
    pub fn mount(&self) -> Arc<dyn Disk> {
        Arc::new(Mounted { disk: self.clone(), boot: self.0.lock().boot })
    }

    /// A power cut. Each unsynced change is lost, kept, cut short or garbled.
    pub fn crash(&self) {
        let state = &mut *self.0.lock();
        let mut image = state.durable.clone();
        image.0.retain(|name, _| state.files.contains_key(name) || state.rng.random());
        for (name, file) in state.files.iter().filter(|(_, file)| !file.unsynced.is_empty()) {
            let mut tail = file.unsynced.clone();
            let cut = state.rng.random_range(0..tail.len());
            match state.rng.random_range(0..4) {
                0 => continue,
                1 => tail.truncate(cut),
                2 => tail[cut..].fill(0),
                _ => {}
            }
            image.0.insert(name.clone(), [&file.synced, &tail[..]].concat().into());
        }
        state.boot_from(image);
    }

    pub fn wipe(&self) {
        self.roll_back(&DiskImage::default());
    }

    pub fn snapshot(&self) -> DiskImage {
        self.0.lock().durable.clone()
    }

    pub fn roll_back(&self, image: &DiskImage) {
        self.0.lock().boot_from(image.clone());
    }

    /// `Some(0)` fills the disk, and `None` lifts the limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity_bytes = bytes.unwrap_or(u64::MAX);
    }

    /// How long `put` and `sync` take.
    pub fn set_sync_latency(&self, latency: Duration) {
        self.set_sync_latencies(latency..=latency);
    }

    /// Each takes a time drawn from this range.
    pub fn set_sync_latencies(&self, latencies: RangeInclusive<Duration>) {
        self.0.lock().sync_latency = latencies;
    }

    pub fn make_unreadable(&self, name: &str, offset: u64) {
        self.0.lock().bad_sectors.insert(name.to_owned(), offset);
    }

    /// Flips one bit of a file's durable part, at `offset` or at random. False if there is no such byte.
    pub fn corrupt(&self, name: &str, offset: Option<usize>) -> bool {
        let state = &mut *self.0.lock();
        let Some(file) = state.files.get_mut(name).filter(|file| !file.synced.is_empty()) else { return false };
        let mut content = file.synced.to_vec();
        let Some(byte) = content.get_mut(offset.unwrap_or_else(|| state.rng.random_range(0..file.synced.len()))) else {
            return false;
        };
        *byte ^= 1 << state.rng.random_range(0..8);
        file.synced = content.into();
        state.durable.0.insert(name.to_owned(), file.synced.clone());
        true
    }

    /// As after an I/O error: files can be read, but not put, and listing a folder fails since that syncs it.
    pub fn set_read_only(&self, is_read_only: bool) {
        self.0.lock().is_read_only = is_read_only;
    }

    /// No call ends meanwhile, but for those that block, since a simulation has one thread.
    pub fn set_hung(&self, is_hung: bool) {
        let hang = is_hung.then(Deadlines::default).inspect(|it| _ = it.set(0));
        self.0.lock().hang.send_replace(hang);
    }

    pub fn files(&self) -> Vec<FileInfo> {
        self.0.lock().files.iter().map(|(name, file)| FileInfo { name: name.clone(), bytes: file.bytes() }).collect()
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }
}

struct Mounted {
    disk: MemoryDisk,
    boot: u64,
}

impl Mounted {
    fn state(&self) -> io::Result<MappedMutexGuard<'_, State>> {
        MutexGuard::try_map(self.disk.0.lock(), |state| (state.boot == self.boot).then_some(state))
            .map_err(|_| io::Error::other("the box has crashed"))
    }

    fn check_is_writable(&self) -> io::Result<()> {
        if self.state()?.is_read_only { Err(ErrorKind::ReadOnlyFilesystem.into()) } else { Ok(()) }
    }

    async fn outwait_hang(&self) {
        let mut hang = self.disk.0.lock().hang.subscribe();
        if hang.borrow().is_some() {
            _ = hang.wait_for(Option::is_none).await.map(drop);
        }
    }

    async fn wait_for_sync(&self) -> io::Result<()> {
        self.outwait_hang().await;
        self.check_is_writable()?;
        let latency = self.state()?.draw_sync_latency();
        if !latency.is_zero() {
            tokio::time::sleep(latency).await;
        }
        Ok(())
    }
}

#[async_trait]
impl Disk for Mounted {
    async fn put(&self, name: &str, content: Bytes) -> io::Result<()> {
        folder_of(name)?;
        self.wait_for_sync().await?;
        let mut state = self.state()?;
        if content.len() as u64 > state.free_bytes() {
            return Err(ErrorKind::StorageFull.into());
        }
        state.bad_sectors.remove(name);
        state.settle(name, content);
        Ok(())
    }

    async fn append(&self, name: &str, content: Bytes) -> io::Result<()> {
        folder_of(name)?;
        self.outwait_hang().await;
        let mut state = self.state()?;
        let fitting = state.free_bytes().min(content.len() as u64);
        state.files.entry(name.to_owned()).or_default().unsynced.extend_from_slice(&content[..fitting as usize]);
        if fitting == content.len() as u64 { Ok(()) } else { Err(ErrorKind::StorageFull.into()) }
    }

    async fn sync(&self, name: &str) -> io::Result<()> {
        self.wait_for_sync().await?;
        self.state()?.sync(name)
    }

    async fn keep_prefix(&self, name: &str, bytes: u64) -> io::Result<()> {
        self.wait_for_sync().await?;
        let mut state = self.state()?;
        let mut content = state.file(name)?.content();
        content.truncate(bytes as usize);
        state.bad_sectors.retain(|file, offset| file != name || *offset < bytes);
        state.settle(name, content);
        Ok(())
    }

    async fn read_at(&self, name: &str, offset: u64, bytes: usize) -> io::Result<Bytes> {
        self.outwait_hang().await;
        self.read_at_blocking(name, offset, bytes)
    }

    fn read_at_blocking(&self, name: &str, offset: u64, bytes: usize) -> io::Result<Bytes> {
        let content = self.state()?.file(name)?.content();
        if self.state()?.bad_sectors.get(name).is_some_and(|&bad| offset <= bad && bad - offset < bytes as u64) {
            return Err(rustix::io::Errno::IO.into());
        }
        let start = offset.min(content.len() as u64) as usize;
        Ok(content.slice(start..start.saturating_add(bytes).min(content.len())))
    }

    async fn list(&self, folder: &str) -> io::Result<Vec<FileInfo>> {
        self.outwait_hang().await;
        self.check_is_writable()?;
        let mut files = self.disk.files();
        files.retain(|file| folder_of(&file.name).is_ok_and(|found| found == folder));
        Ok(files)
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        folder_of(name)?;
        self.outwait_hang().await;
        let state = &mut *self.state()?;
        if state.durable.0.len() >= state.files.len() + REMOVALS_UNSYNCED_MAX {
            state.durable.0.retain(|name, _| state.files.contains_key(name));
        }
        state.files.remove(name);
        Ok(())
    }

    async fn free_bytes(&self) -> io::Result<u64> {
        self.outwait_hang().await;
        Ok(self.state()?.free_bytes())
    }

    fn is_stuck(&self) -> bool {
        self.disk.0.lock().hang.borrow().as_ref().is_some_and(Deadlines::is_one_missed)
    }
}
