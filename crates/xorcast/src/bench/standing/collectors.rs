//! Hands the workload's files to the spools, unchanged, and sees when they have left.
//!
//! On the standing clock their rows have fixed times, which lets a large workload be used again without copying, and keep its
//! answer. So each window gets a table and a schedule of its own, whose first window runs from 1970 to the close.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::{fs, thread};

use anyhow::{Context, Result, bail};
use rayon::prelude::*;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use xorcast_model::Window;

use super::events::{Event, Events};
use crate::bench::Args;
use crate::bench::clock::Close;
use crate::cluster::Cluster;
use crate::files::name_of;
use crate::input::{InputFile, deal, receipt_for};

pub const WINDOW: Window = Window { start_unix_s: 0 };

/// That of one box of this machine.
pub struct Collector {
    pub node: String,
    pub files: Vec<InputFile>,
    receipt: String,
}

/// One window's files and receipts, as drafts in the spools. All that is left to do on time is to rename them.
pub struct Drafts {
    /// By box.
    folders: Vec<Folder>,
    changes: OwnedFd,
    box_by_watch: BTreeMap<i32, usize>,
}

#[derive(Clone)]
struct Folder {
    node: String,
    path: PathBuf,
    /// Names, each with when it lands.
    landings: Vec<(String, f64)>,
}

impl Collector {
    pub fn all(files: &[InputFile], cluster: &Cluster) -> Result<Vec<Self>> {
        let grid = cluster.config.network.grid();
        let dealt = deal(files, grid.members.len())?.into_iter().zip(grid.members.values());
        let here: Vec<_> = dealt.filter(|(_, member)| cluster.state.position(&member.name).is_ok()).collect();
        let collector =
            |files: Vec<_>, node: &str| Ok(Self { node: node.to_owned(), receipt: receipt_for(&files)?, files });
        here.into_par_iter().map(|(files, member)| collector(files, &member.name)).collect()
    }
}

/// When a file lands that has this many after it.
pub fn landing_s(args: &Args, files_after: usize) -> f64 {
    files_after.checked_sub(1).map_or(0.0, |gaps| -args.last_gap - gaps as f64 * args.file_gap)
}

impl Drafts {
    /// The boxes see nothing of them yet, so it does not matter how long this takes.
    pub fn write(
        args: &Args,
        collectors: &[Collector],
        cluster: &Cluster,
        table: &str,
        window: Window,
    ) -> Result<Self> {
        let changes = inotify::init(CreateFlags::CLOEXEC).context("cannot watch the spools")?;
        let (mut folders, mut box_by_watch) = (Vec::new(), BTreeMap::new());
        for Collector { node, files, receipt } in collectors {
            let path = cluster.config.spool_dir(node).join(table);
            let (hidden, mut landings) = (if path.exists() { path.clone() } else { draft_of(&path) }, Vec::new());
            fs::create_dir_all(&hidden)?;
            for (index, file) in files.iter().enumerate() {
                let name = name_of(&file.path);
                let draft = draft_of(&hidden.join(&name));
                // A link cannot cross file systems.
                let made = fs::hard_link(&file.path, &draft).or_else(|_| fs::copy(&file.path, &draft).map(drop));
                made.with_context(|| format!("cannot write {}", draft.display()))?;
                landings.push((name, landing_s(args, files.len() - 1 - index)));
            }
            let name = format!("{window}.receipt");
            fs::write(draft_of(&hidden.join(&name)), receipt)?;
            landings.push((name, 0.0));
            for (name, _) in &landings {
                // A removal changes the count of a file's links, and a refusal moves it.
                let (draft, flags) = (draft_of(&hidden.join(name)), WatchFlags::ATTRIB | WatchFlags::MOVE_SELF);
                let watch = inotify::add_watch(&changes, draft, flags).context("cannot watch the spools")?;
                box_by_watch.insert(watch, folders.len());
            }
            folders.push(Folder { node: node.clone(), path, landings });
        }
        Ok(Self { folders, changes, box_by_watch })
    }

    /// Makes every box a source of the table.
    pub fn show_folders(&self) -> Result<()> {
        Ok(self.folders.iter().try_for_each(|folder| fs::rename(draft_of(&folder.path), &folder.path))?)
    }

    /// Each box has a thread. One for all would lose its core at the close to the first boxes that it woke.
    pub fn deliver(self, close: Close, events: &Events) {
        for Folder { path, landings, .. } in self.folders.clone() {
            events.spawn(move |report| {
                for (name, at_s) in landings {
                    let file = path.join(name);
                    thread::sleep(close.time_until(at_s));
                    fs::rename(draft_of(&file), &file).with_context(|| format!("cannot deliver {}", file.display()))?;
                }
                report(Event::Landed { at_s: close.now_s() })
            });
        }
        events.spawn(move |report| self.watch(|node| report(Event::Acknowledged { node, at_s: close.now_s() })));
    }

    /// Tells of each box as its folder becomes empty. The drafts keep that from happening before the close.
    fn watch(self, tell: impl Fn(String) -> Result<()>) -> Result<()> {
        let mut buffer = vec![MaybeUninit::uninit(); 1 << 16];
        let mut changes = inotify::Reader::new(&self.changes, &mut buffer);
        let (mut waiting, mut changed) = (BTreeSet::from_iter(0..self.folders.len()), BTreeSet::<usize>::new());
        while !waiting.is_empty() {
            let watch = rustix::io::retry_on_intr(|| changes.next().map(|change| change.wd()))?;
            match self.box_by_watch.get(&watch) {
                Some(position) => changed.extend(waiting.get(position)),
                // The queue has overflowed.
                None => changed.extend(&waiting),
            }
            while let Some(position) = changes.is_buffer_empty().then(|| changed.pop_first()).flatten() {
                let Folder { node, path, .. } = &self.folders[position];
                let files = files_under(path);
                if let Some(reason) = files.iter().find(|file| file.extension().is_some_and(|it| it == "why")) {
                    bail!(
                        "{node} refused {}: {}",
                        name_of(&reason.with_extension("")),
                        fs::read_to_string(reason)?.trim()
                    );
                }
                if files.is_empty() {
                    waiting.remove(&position);
                    tell(node.clone())?;
                }
            }
        }
        Ok(())
    }
}

/// Files that have landed in a box's folder, and are not yet acknowledged.
pub fn backlog(folder: &Path) -> usize {
    files_under(folder).iter().filter(|file| !name_of(file).starts_with('.')).count()
}

/// A folder is read before those inside it, which is the way that a box moves files, so none is missed.
pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    // A box may remove a folder at any time.
    let entries: Vec<_> = fs::read_dir(folder).into_iter().flatten().flatten().collect();
    let files = |entry: fs::DirEntry| match entry.file_type() {
        Ok(kind) if kind.is_dir() => files_under(&entry.path()),
        _ => vec![entry.path()],
    };
    entries.into_iter().flat_map(files).collect()
}

fn draft_of(path: &Path) -> PathBuf {
    path.with_file_name(format!(".{}", name_of(path)))
}
