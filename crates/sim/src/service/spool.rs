//! The file system of one box's spool. A crash undoes some of the renames and removals that were not synced, each file's
//! by itself, and cuts short what was being written in place.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::io::{self, Cursor, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::watch;
use tokio::time::Instant;
use xorcast_model::{CheckedPath, Digest};
use xorcast_node::{FileKind, FileStatus, SpoolDisk};

pub const ROOT: &str = "/spool";
/// The system syncs by itself after this long.
const WRITEBACK: Duration = Duration::from_secs(5);

pub type Inode = u64;

#[derive(Clone)]
pub struct Spool(Arc<Mutex<FileSystem>>);

/// What a backup holds.
#[derive(Clone, Default)]
pub struct Backup(Vec<(PathBuf, Vec<u8>)>);

/// A file that the box has deleted, or renamed another over.
pub struct Removal {
    pub path: PathBuf,
    pub bytes: Vec<u8>,
    pub at: Instant,
    /// The lines of it that were then in a `refused` folder, and would have stayed there through a crash.
    pub lines_set_aside: usize,
}

struct File {
    bytes: Vec<u8>,
    synced_bytes: usize,
    is_open: bool,
    was_renamed_in: bool,
    modified: i128,
    changed: i128,
    /// Where it has been since its name was last synced, and from when. The last is where it is.
    places: Vec<(Instant, Option<PathBuf>)>,
}

struct FileSystem {
    files: BTreeMap<Inode, File>,
    names: BTreeMap<PathBuf, Inode>,
    /// With when each was made.
    folders: BTreeMap<PathBuf, Instant>,
    /// Gives inodes and file times.
    counter: u64,
    boot: u64,
    has_leases: bool,
    has_notices: bool,
    /// Since it was last lost, when the box first finished with a file or receipt of each folder.
    back_at: Option<BTreeMap<PathBuf, Instant>>,
    arrivals: watch::Sender<()>,
    removals: Vec<Removal>,
    /// Whatever the box has read, whole or not, by its BLAKE3.
    read: BTreeMap<Digest, (PathBuf, Vec<u8>)>,
    rng: SmallRng,
}

impl FileSystem {
    fn tick(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    fn file(&self, path: &Path) -> io::Result<&File> {
        Ok(&self.files[self.names.get(path).ok_or(ErrorKind::NotFound)?])
    }

    fn make_folder(&mut self, folder: &Path) {
        folder.ancestors().for_each(|it| _ = self.folders.entry(it.to_owned()).or_insert_with(Instant::now));
    }

    /// Empties the file if there is one.
    fn create(&mut self, path: &Path) -> Inode {
        path.parent().into_iter().for_each(|it| self.make_folder(it));
        let (tick, now) = (self.tick(), Instant::now());
        let inode = *self.names.entry(path.to_owned()).or_insert(tick);
        let places = self.files.remove(&inode).map_or(vec![(now, None), (now, Some(path.to_owned()))], |it| it.places);
        let (modified, changed) = (tick.into(), tick.into());
        let file = File {
            bytes: Vec::new(),
            synced_bytes: 0,
            is_open: true,
            was_renamed_in: false,
            modified,
            changed,
            places,
        };
        self.files.insert(inode, file);
        inode
    }

    fn create_synced(&mut self, path: &Path, bytes: Vec<u8>) {
        let inode = self.create(path);
        let file = self.files.get_mut(&inode).expect("it was just made");
        (file.synced_bytes, file.bytes, file.is_open) = (bytes.len(), bytes, false);
    }

    /// Moves a file, or removes it.
    fn relink(&mut self, from: &Path, to: Option<&Path>) -> io::Result<()> {
        let inode = self.names.remove(from).ok_or(ErrorKind::NotFound)?;
        if let Some(to) = to {
            _ = self.relink(to, None);
            self.names.insert(to.to_owned(), inode);
        }
        let (tick, file) = (self.tick(), self.files.get_mut(&inode).expect("it has a name"));
        file.places.push((Instant::now(), to.map(Path::to_owned)));
        (file.changed, file.was_renamed_in) = (tick.into(), false);
        Ok(())
    }

    fn note_removal(&mut self, path: &Path) {
        let Ok(bytes) = self.file(path).map(|file| file.bytes.clone()) else { return };
        let is_safe = |file: &&File| {
            let is_refused = |place: &PathBuf| place.parent().is_some_and(|folder| folder.ends_with("refused"));
            file.places.iter().all(|(_, place)| place.as_ref().is_some_and(is_refused))
        };
        let lines = |bytes| <[u8]>::split(bytes, |&byte| byte == b'\n').filter(|line| !line.is_empty());
        let safe: BTreeSet<_> = self.files.values().filter(is_safe).flat_map(|file| lines(&file.bytes)).collect();
        let lines_set_aside = lines(&bytes).filter(|line| safe.contains(line)).count();
        let folder = path.parent().filter(|it| it.ends_with(".taking")).and_then(Path::parent);
        if let Some((back_at, folder)) = self.back_at.as_mut().zip(folder) {
            back_at.entry(folder.to_owned()).or_insert_with(Instant::now);
        }
        self.removals.push(Removal { path: path.to_owned(), bytes, at: Instant::now(), lines_set_aside });
    }

    /// As the real disk does, it makes one level only.
    fn make_parent(&mut self, path: &Path) -> io::Result<()> {
        let folder = path.parent().filter(|it| it.parent().is_some_and(|it| self.folders.contains_key(it)));
        self.make_folder(folder.ok_or(ErrorKind::NotFound)?);
        Ok(())
    }
}

impl Spool {
    pub fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (files, names, removals, read) = Default::default();
        Self(Arc::new(Mutex::new(FileSystem {
            files,
            names,
            folders: [(ROOT.into(), Instant::now())].into(),
            counter: 0,
            boot: 0,
            has_leases: rng.random_bool(0.9),
            has_notices: rng.random_bool(0.9),
            back_at: None,
            arrivals: watch::Sender::new(()),
            removals,
            read,
            rng,
        })))
    }

    /// As on NFS: the box cannot tell whether a file is open, or was renamed.
    pub fn blind(&self) {
        let mut system = self.0.lock();
        (system.has_leases, system.has_notices) = (false, false);
    }

    /// As on a local disk.
    pub fn let_see(&self) {
        self.0.lock().has_leases = true;
    }

    /// The same, with notices of arrivals.
    pub fn make_local(&self) {
        let mut system = self.0.lock();
        (system.has_leases, system.has_notices) = (true, true);
    }

    /// For the box, until the next crash.
    pub fn mount(&self) -> Arc<dyn SpoolDisk> {
        let mut system = self.0.lock();
        system.files.values_mut().for_each(|file| file.was_renamed_in = false);
        Arc::new(Mount { spool: self.clone(), boot: system.boot })
    }

    pub fn make_folder(&self, folder: &Path) {
        self.0.lock().make_folder(folder);
    }

    /// Writes a draft, syncs it and renames it, over any file of that name.
    pub fn put(&self, path: &Path, bytes: &[u8]) {
        let (mut system, draft) = (self.0.lock(), path.with_file_name(".draft"));
        system.create_synced(&draft, bytes.to_vec());
        system.relink(&draft, Some(path)).expect("it was just made");
        let inode = system.names[path];
        system.files.entry(inode).and_modify(|file| file.was_renamed_in = true);
        system.arrivals.send_replace(());
    }

    /// And syncs its folder.
    pub fn put_durably(&self, path: &Path, bytes: &[u8]) {
        self.put(path, bytes);
        let system = &mut *self.0.lock();
        system.files.entry(system.names[path]).and_modify(|file| _ = file.places.drain(..file.places.len() - 1));
    }

    /// Opens a file to be written in place, unless there is one of that name.
    pub fn open(&self, path: &Path) -> Option<Inode> {
        let mut system = self.0.lock();
        system.arrivals.send_replace(());
        (!system.names.contains_key(path)).then(|| system.create(path))
    }

    /// The bytes go wherever the file now is, or nowhere.
    pub fn append(&self, inode: Inode, bytes: &[u8]) {
        let mut system = self.0.lock();
        let tick = system.tick().into();
        if let Some(file) = system.files.get_mut(&inode).filter(|file| file.is_open) {
            file.bytes.extend(bytes);
            (file.modified, file.changed) = (tick, tick);
        }
    }

    pub fn close(&self, inode: Inode) {
        let mut system = self.0.lock();
        system.files.entry(inode).and_modify(|file| file.is_open = false);
        system.arrivals.send_replace(());
    }

    pub fn crash(&self) {
        let system = &mut *self.0.lock();
        system.boot += 1;
        system.names.clear();
        for (&inode, file) in &mut system.files {
            let oldest = file.places.iter().rposition(|(at, _)| at.elapsed() > WRITEBACK).unwrap_or(0);
            let place = file.places.swap_remove(system.rng.random_range(oldest..file.places.len()));
            if system.rng.random_bool(0.3) {
                file.bytes.truncate(system.rng.random_range(file.synced_bytes..=file.bytes.len()));
            }
            // Of two files with one name, the newer stays.
            system.names.extend(place.1.clone().map(|path| (path, inode)));
            (file.places, file.synced_bytes, file.is_open) = (vec![place], file.bytes.len(), false);
        }
        let named: BTreeSet<_> = system.names.values().collect();
        system.files.retain(|inode, _| named.contains(inode));
    }

    pub fn back_up(&self) -> Backup {
        let system = self.0.lock();
        Backup(system.names.iter().map(|(path, inode)| (path.clone(), system.files[inode].bytes.clone())).collect())
    }

    pub fn was_lost(&self) -> bool {
        self.0.lock().back_at.is_some()
    }

    /// When this folder first delivered something after the spool's last loss.
    pub fn back_at(&self, folder: &Path) -> Option<Instant> {
        self.0.lock().back_at.as_ref()?.get(folder).copied()
    }

    /// All else is lost, the folders too.
    pub fn restore(&self, backup: &Backup) {
        let mut system = self.0.lock();
        (system.files, system.names, system.back_at) = (BTreeMap::new(), BTreeMap::new(), Some(BTreeMap::new()));
        system.folders.retain(|path, _| path == Path::new(ROOT));
        backup.0.iter().for_each(|(path, bytes)| system.create_synced(path, bytes.clone()));
    }

    /// Whether the box, which gets no notice of renames, is waiting for any file to settle.
    pub fn is_settling(&self) -> bool {
        !self.waiting().is_empty() && !self.0.lock().has_notices
    }

    /// The same for one source's folder. Another copy of a file there would only start over.
    pub fn is_settling_in(&self, folder: &Path) -> bool {
        let is_inside = |path: &PathBuf| path.parent().is_some_and(|it| it == folder || it == folder.join(".taking"));
        self.is_settling() && self.waiting().iter().any(is_inside)
    }

    /// Whether the box can tell at once that a file is closed, and still has files to take.
    pub fn is_behind(&self) -> bool {
        !self.waiting().is_empty() && self.0.lock().has_leases
    }

    /// The files that the box has yet to take.
    pub fn waiting(&self) -> Vec<PathBuf> {
        self.0.lock().names.keys().filter(|path| is_delivery(path)).cloned().collect()
    }

    pub fn take_removals(&self) -> Vec<Removal> {
        std::mem::take(&mut self.0.lock().removals)
    }

    pub fn read_at(&self, blake3: Digest) -> Option<(PathBuf, Vec<u8>)> {
        self.0.lock().read.get(&blake3).cloned()
    }
}

fn is_delivery(path: &Path) -> bool {
    !path.ends_with(".draft") && !path.parent().is_some_and(|folder| folder.ends_with("refused"))
}

struct Mount {
    spool: Spool,
    boot: u64,
}

impl Mount {
    fn system(&self) -> io::Result<MutexGuard<'_, FileSystem>> {
        Some(self.spool.0.lock()).filter(|it| it.boot == self.boot).ok_or(io::Error::other("the box has crashed"))
    }
}

impl SpoolDisk for Mount {
    fn list(&self, folder: &Path) -> io::Result<Vec<OsString>> {
        let system = self.system()?;
        system.folders.get(folder).ok_or(ErrorKind::NotFound)?;
        // Comparing whole paths as bytes is several times as fast as by their components.
        let inside = |path: &PathBuf| {
            let name = path.to_str()?.strip_prefix(folder.to_str()?)?.strip_prefix('/')?;
            (!name.contains('/')).then(|| name.into())
        };
        Ok(system.folders.keys().chain(system.names.keys()).filter_map(inside).collect())
    }

    fn status(&self, path: &Path) -> io::Result<FileStatus> {
        let system = self.system()?;
        if system.folders.contains_key(path) {
            return Ok(FileStatus { kind: FileKind::Folder, inode: 0, bytes: 0, modified_ns: 0, changed_ns: 0 });
        }
        let File { bytes, modified, changed, .. } = system.file(path)?;
        let (inode, bytes) = (system.names[path], bytes.len() as u64);
        Ok(FileStatus { kind: FileKind::File, inode, bytes, modified_ns: *modified, changed_ns: *changed })
    }

    fn made_at(&self, path: &Path) -> Option<SystemTime> {
        let folders = &self.system().ok()?.folders;
        Some(SystemTime::UNIX_EPOCH + folders.get(path)?.duration_since(folders[Path::new(ROOT)]))
    }

    fn is_open_for_writing(&self, path: &Path) -> Option<bool> {
        let system = self.system().ok().filter(|system| system.has_leases)?;
        Some(system.file(path).ok()?.is_open)
    }

    fn was_renamed_in(&self, path: &Path) -> bool {
        self.system().is_ok_and(|system| system.has_notices && system.file(path).is_ok_and(|it| it.was_renamed_in))
    }

    fn arrival(&self) -> BoxFuture<'static, ()> {
        match self.system().ok().filter(|system| system.has_notices).map(|system| system.arrivals.subscribe()) {
            Some(mut arrivals) => Box::pin(async move { _ = arrivals.changed().await }),
            None => Box::pin(std::future::pending()),
        }
    }

    fn open(&self, path: &CheckedPath) -> io::Result<Box<dyn Read + Send>> {
        let (mut system, path) = (self.system()?, path.as_path());
        let bytes = system.file(path)?.bytes.clone();
        system.read.insert(Digest::of(&bytes), (path.to_owned(), bytes.clone()));
        Ok(Box::new(Cursor::new(bytes)))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut system = self.system()?;
        system.make_parent(to)?;
        if is_delivery(to) {
            system.note_removal(to);
        }
        system.relink(from, Some(to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let mut system = self.system()?;
        if is_delivery(path) {
            system.note_removal(path);
        }
        system.relink(path, None)
    }

    fn write(&self, path: &Path, pieces: &mut dyn Iterator<Item = io::Result<Bytes>>) -> io::Result<()> {
        let (bytes, mut system) = (pieces.collect::<io::Result<Vec<_>>>()?.concat(), self.system()?);
        system.make_parent(path)?;
        system.create_synced(path, bytes);
        Ok(())
    }

    fn sync_file(&self, path: &Path) -> BoxFuture<'static, io::Result<()>> {
        let synced = self.system().and_then(|mut system| {
            let inode = *system.names.get(path).ok_or(ErrorKind::NotFound)?;
            system.files.entry(inode).and_modify(|file| file.synced_bytes = file.bytes.len());
            Ok(())
        });
        Box::pin(std::future::ready(synced))
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        let system = &mut *self.system()?;
        for (_, inode) in system.names.iter().filter(|(path, _)| path.parent() == Some(folder)) {
            system.files.entry(*inode).and_modify(|file| _ = file.places.drain(..file.places.len() - 1));
        }
        Ok(())
    }
}
