//! Writes that a program on this box has synced to files, as `xorcast collect` does. It needs no token, and no running box.
//!
//! ```text
//! SPOOL/.streams/TABLE/SOURCE/SERIAL.json     an object on each line
//! SPOOL/.streams/TABLE/SOURCE/SERIAL.ns       line protocol, or .us, .ms or .s
//! SPOOL/.streams/TABLE/SOURCE/refused/        copies of those that had bad rows, each with its `.why`
//! ```
//!
//! They are written in order of name with `ack=box`, and then removed.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write as _};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use xorcast_ingest as ingest;
use xorcast_model::writes::WriteFormat;

use crate::{Ack, Error, Request, Streams, check_takes_writes};

pub const INBOX_FOLDER: &str = ".streams";
/// The folder of the source that is named after the box.
pub const OWN_SOURCE: &str = "box";
pub const INBOX_FILE_BYTES_MAX: usize = 8 << 20;
const PRECISIONS: [&str; 4] = ["ns", "us", "ms", "s"];
const IDLE_POLL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// Small files share a write.
const WRITE_BYTES: usize = 1 << 20;

/// The entries that are no drafts, and no links, which could have the box read and delete what their maker may not.
fn entries(folder: &Path, is_meant: fn(&fs::FileType) -> bool) -> Vec<PathBuf> {
    let all = fs::symlink_metadata(folder).ok().filter(|it| it.is_dir()).and_then(|_| fs::read_dir(folder).ok());
    let meant = all.into_iter().flatten().flatten().filter(|it| it.file_type().is_ok_and(|kind| is_meant(&kind)));
    let mut paths = Vec::from_iter(meant.map(|it| it.path()).filter(|it| !name(it).starts_with('.')));
    paths.sort();
    paths
}

fn name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

/// The first files that are of one kind, and their lines.
fn next_write(files: &[PathBuf]) -> io::Result<(Vec<PathBuf>, Bytes)> {
    let (mut taken, mut body) = (Vec::new(), Vec::new());
    for path in files.iter().take_while(|it| it.extension() == files[0].extension()) {
        if body.len() >= WRITE_BYTES {
            break;
        } else if fs::metadata(path)?.len() > INBOX_FILE_BYTES_MAX as u64 {
            return Err(io::Error::other(format!("{} is over {} MiB", path.display(), INBOX_FILE_BYTES_MAX >> 20)));
        }
        body.extend(fs::read(path)?);
        body.extend((body.last() != Some(&b'\n')).then_some(b'\n'));
        taken.push(path.clone());
    }
    Ok((taken, body.into()))
}

fn set_aside(first: &Path, body: &[u8], reason: &str) -> io::Result<()> {
    let folder = first.with_file_name("refused");
    fs::create_dir_all(&folder)?;
    if folder.is_symlink() {
        return Err(io::Error::other(format!("{} is a symbolic link", folder.display())));
    }
    for (name, content) in [(name(first), body), (name(first) + ".why", format!("{reason}\n").as_bytes())] {
        let mut file = tempfile::Builder::new().make_in(&folder, |path| fs::File::create_new(path))?;
        file.write_all(content)?;
        file.as_file().sync_data()?;
        file.persist(folder.join(name))?;
    }
    fs::File::open(folder)?.sync_all()
}

impl Streams {
    /// Never returns.
    pub async fn watch_inbox(self, spool: PathBuf) {
        let mut feeds = BTreeMap::new();
        loop {
            let root = spool.join(INBOX_FOLDER);
            let list = move || {
                entries(&root, fs::FileType::is_dir).iter().flat_map(|it| entries(it, fs::FileType::is_dir)).collect()
            };
            let folders: Vec<PathBuf> = self.0.ingester.cpu.brief(list).await;
            feeds.retain(|folder, _| folders.contains(folder));
            self.0.inbox_errors.lock().retain(|folder, _| folders.contains(folder));
            for folder in folders {
                let feed = |folder: &PathBuf| AbortOnDropHandle::new(tokio::spawn(self.clone().feed(folder.clone())));
                feeds.entry(folder).or_insert_with_key(feed);
            }
            sleep(4 * IDLE_POLL).await;
        }
    }

    async fn feed(self, folder: PathBuf) {
        let table = folder.parent().map(name).unwrap_or_default();
        loop {
            let outcome = self.take_files(&table, &folder).await;
            let trouble = outcome.as_ref().err().map(|error| (table.clone(), format!("{}: {error}", folder.display())));
            match trouble {
                Some(trouble) => _ = self.0.inbox_errors.lock().insert(folder.clone(), trouble),
                None => _ = self.0.inbox_errors.lock().remove(&folder),
            }
            sleep(if outcome.is_ok() { IDLE_POLL } else { RETRY_DELAY }).await;
        }
    }

    async fn take_files(&self, table: &str, folder: &Path) -> Result<(), Error> {
        let (ingester, own) = (&self.0.ingester, folder.to_owned());
        let source = match name(folder) {
            name if name == OWN_SOURCE => ingester.link.grid().name(ingester.link.id()),
            name => name.trim_start_matches('@').to_owned(),
        };
        // A listing may miss a file that is made meanwhile, and have a later one. A second listing has both.
        let list = move || {
            let last = entries(&own, fs::FileType::is_file).pop()?;
            Some(Vec::from_iter(entries(&own, fs::FileType::is_file).into_iter().filter(|it| *it <= last)))
        };
        let mut files = ingester.cpu.brief(list).await.unwrap_or_default();
        while !files.is_empty() {
            let known = self.0.tables.get(table).await?;
            check_takes_writes(&known.info)?;
            let (read, all) = ingester.cpu.brief(move || (next_write(&files), files)).await;
            let (taken, body) = read.map_err(ingest::Error::from)?;
            files = all[taken.len()..].to_vec();
            let request = Request { source: format!("@{source}"), ack: Ack::Box, body: body.clone() };
            let outcome = match PRECISIONS.iter().position(|it| taken[0].extension().is_some_and(|own| own == *it)) {
                Some(place) => self.write_lines(Some(&known.table.name), 1000_i64.pow(place as u32), request).await,
                None => self.take(vec![(known, WriteFormat::Json)], Default::default(), &request, |_, _| Ok(())).await,
            };
            let reason = match outcome {
                Ok(taken) => (taken.refused.rows > 0).then(|| taken.refused.describe(taken.rows + taken.refused.rows)),
                Err(error @ (Error::TooLarge(_) | Error::Other(ingest::Error::Invalid(_)))) => Some(error.to_string()),
                Err(error) => return Err(error),
            };
            reason.iter().for_each(|reason| tracing::warn!(table, source, reason, "set a stream's rows aside"));
            let finish = move || {
                reason.map_or(Ok(()), |reason| set_aside(&taken[0], &body, &reason))?;
                taken.iter().try_for_each(fs::remove_file)
            };
            ingester.cpu.brief(finish).await.map_err(ingest::Error::from)?;
        }
        Ok(())
    }
}
