//! Writes that a program on this box has synced to files, as `xorcast collect` does. It needs no token, and no running box.
//!
//! ```text
//! In SPOOL/.streams/TABLE/SOURCE/
//! SERIAL.DIGEST.json    an object on each line
//! SERIAL.DIGEST.ns      line protocol, or .us, .ms or .s
//! SERIAL.lost           rows are missing here, and nobody knows which
//! SERIAL.began          nothing earlier was kept for this folder: a loss, unless the source is new
//! SERIAL.MS.began       it was last sent a message then: a loss, if another has stood in since
//! .SERIAL.DIGEST.whole  read in place of SERIAL.DIGEST.json, whose CSV is cut into rows for 0.6.0
//! refused/              copies of those that had bad rows, each with its `.why`
//! ```
//!
//! They are written in order of name with `ack=box`, and then removed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Write as _};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use xorcast_catalog::input::{Hold, Stream, Word};
use xorcast_catalog::{Intake, Source};
use xorcast_ingest as ingest;
use xorcast_model::writes::WriteFormat;

use crate::request::Sender;
use crate::tables::Known;
use crate::{Ack, Error, Request, Streams, Taken, check_takes_writes, inbox_file, twin_with_whole_messages};

pub const INBOX_FOLDER: &str = ".streams";
/// The folder of the source that is named after the box.
pub const OWN_SOURCE: &str = "box";
pub const INBOX_FILE_BYTES_MAX: usize = 16 << 20;
/// The ending of a file that stands for rows that are missing.
pub const INBOX_LOSS: &str = "lost";
/// The ending of the file with which a collector begins.
pub const INBOX_BEGINNING: &str = "began";
const PRECISIONS: [&str; 4] = ["ns", "us", "ms", "s"];
const IDLE_POLL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// For a file that fails its digest, as while it is being copied here. Its rows then count as lost.
const WHOLE_WAIT_MAX: Duration = Duration::from_secs(120);
/// Small files share a write.
const WRITE_BYTES: usize = 1 << 20;

/// The entries that are no drafts, and no links, which could have the box read and delete what their maker may not.
fn entries(folder: &Path, is_meant: fn(&fs::FileType) -> bool) -> io::Result<Vec<PathBuf>> {
    let (is_folder, mut paths) = (fs::symlink_metadata(folder).map(|it| it.is_dir()), Vec::new());
    if !is_folder.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(false) } else { Err(error) })? {
        return Ok(paths);
    }
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if !name(&entry.path()).starts_with('.') && is_meant(&entry.file_type()?) {
            paths.push(entry.path());
        }
    }
    paths.sort();
    Ok(paths)
}

/// Each source's folder, and each folder above those that cannot be listed.
fn sources(root: &Path) -> Vec<(PathBuf, Option<io::Error>)> {
    let below = |(folder, error): (PathBuf, Option<io::Error>)| match error
        .map_or_else(|| entries(&folder, fs::FileType::is_dir), Err)
    {
        Ok(all) => Vec::from_iter(all.into_iter().map(|it| (it, None))),
        Err(error) => vec![(folder, Some(error))],
    };
    below((root.to_owned(), None)).into_iter().flat_map(below).collect()
}

fn name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

pub(crate) fn is_loss(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == INBOX_LOSS)
}

/// The files that stay in a source's folder for now.
#[derive(Default)]
struct Waiting {
    /// The last that failed its digest, and since when.
    unwhole: Option<(PathBuf, Instant)>,
    /// Their good rows have been taken. See [`Taken::awaits_clock`].
    for_the_clock: BTreeSet<PathBuf>,
}

enum Next {
    /// The first files that are of one kind, and their lines.
    Rows(Vec<PathBuf>, Bytes),
    /// The very first is a mark, or too large.
    NoWrite,
    NotWhole,
}

fn next_write(files: &[PathBuf]) -> io::Result<Next> {
    let (mut taken, mut body) = (Vec::new(), Vec::new());
    for path in files.iter().take_while(|it| it.extension() == files[0].extension()) {
        let is_mark = path.extension().is_some_and(|it| it == INBOX_LOSS || it == INBOX_BEGINNING);
        let twin = twin_with_whole_messages(path);
        let read = if fs::symlink_metadata(&twin).is_ok_and(|it| it.is_file()) { &twin } else { path };
        if body.len() >= WRITE_BYTES || is_mark || fs::metadata(read)?.len() > INBOX_FILE_BYTES_MAX as u64 {
            break;
        }
        match inbox_file::read(path, read)? {
            Some(content) => body.extend(content),
            None if taken.is_empty() => return Ok(Next::NotWhole),
            None => break,
        }
        body.extend((body.last() != Some(&b'\n')).then_some(b'\n'));
        taken.push(path.clone());
    }
    Ok(if taken.is_empty() { Next::NoWrite } else { Next::Rows(taken, body.into()) })
}

fn write_whole(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = tempfile::Builder::new().make_in(path.with_file_name(""), |path| fs::File::create_new(path))?;
    file.write_all(content)?;
    file.as_file().sync_data()?;
    Ok(file.persist(path).map(drop)?)
}

/// Without a body, the file itself is moved.
fn set_aside(first: &Path, body: Option<&[u8]>, reason: &str) -> io::Result<()> {
    tracing::warn!(file = %first.display(), reason, "set a stream's rows aside");
    let folder = first.with_file_name("refused");
    fs::create_dir_all(&folder)?;
    if folder.is_symlink() {
        return Err(io::Error::other(format!("{} is a symbolic link", folder.display())));
    }
    let copy = folder.join(name(first));
    write_whole(&folder.join(name(first) + ".why"), format!("{reason}\n").as_bytes())?;
    body.map_or_else(|| fs::rename(first, &copy), |body| write_whole(&copy, body))?;
    fs::File::open(folder)?.sync_all()
}

impl Streams {
    /// Never returns.
    pub async fn watch_inbox(self, spool: PathBuf) {
        let mut feeds = BTreeMap::new();
        loop {
            self.offer_to_take_whole_messages(&spool).await;
            let root = spool.join(INBOX_FOLDER);
            let found = self.0.ingester.cpu.brief(move || sources(&root)).await;
            let is_there = |folder: &PathBuf| found.iter().any(|it| it.0 == *folder);
            feeds.retain(|folder, _| is_there(folder));
            self.0.inbox_errors.lock().retain(|folder, _| is_there(folder));
            for (folder, error) in found {
                if let Some(error) = error {
                    // Which sources it has is not known, so the box's own stands for them.
                    let link = &self.0.ingester.link;
                    _ = self.owe(&name(&folder), &format!("@{}", link.grid().name(link.id()))).await;
                    let trouble = (name(&folder), format!("{}: {error}", folder.display()));
                    self.0.inbox_errors.lock().insert(folder, trouble);
                    continue;
                }
                let feed = |folder: &PathBuf| AbortOnDropHandle::new(tokio::spawn(self.clone().feed(folder.clone())));
                feeds.entry(folder).or_insert_with_key(feed);
            }
            sleep(4 * IDLE_POLL).await;
        }
    }

    async fn feed(self, folder: PathBuf) {
        let table = folder.parent().map(name).unwrap_or_default();
        let mut waiting = Waiting::default();
        loop {
            let outcome = self.take_files(&table, &folder, &mut waiting).await;
            let trouble = outcome.as_ref().err().map(|error| (table.clone(), format!("{}: {error}", folder.display())));
            match trouble {
                Some(trouble) => _ = self.0.inbox_errors.lock().insert(folder.clone(), trouble),
                None => _ = self.0.inbox_errors.lock().remove(&folder),
            }
            sleep(if outcome.is_ok() { IDLE_POLL } else { RETRY_DELAY }).await;
        }
    }

    async fn take_files(&self, table: &str, folder: &Path, waiting: &mut Waiting) -> Result<(), Error> {
        let Waiting { unwhole, for_the_clock } = waiting;
        let (ingester, own) = (&self.0.ingester, folder.to_owned());
        let source = match name(folder) {
            name if name == OWN_SOURCE => ingester.link.grid().name(ingester.link.id()),
            name => name.trim_start_matches('@').to_owned(),
        };
        let source = format!("@{source}");
        // A listing may miss a file that is made meanwhile, and have a later one. A second listing has both.
        let list = move || {
            let Some(last) = entries(&own, fs::FileType::is_file)?.pop() else { return Ok(Vec::new()) };
            // A box that could not remove the files would write them again and again.
            tempfile::tempfile_in(&own)?;
            let files = entries(&own, fs::FileType::is_file)?.into_iter().filter(|it| *it <= last);
            io::Result::Ok(files.collect())
        };
        let listed = ingester.cpu.brief(list).await;
        if listed.is_err() {
            _ = self.owe(table, &source).await;
        }
        let mut files: Vec<_> = listed.map_err(ingest::Error::from)?;
        if !for_the_clock.is_empty() && ingester.host.grid_unix_ms().await.is_ok() {
            for_the_clock.clear();
        }
        files.retain(|it| !for_the_clock.contains(it));
        while !files.is_empty() {
            let known = self.0.tables.get(table).await?;
            check_takes_writes(&known.info)?;
            let (read, all) = ingester.cpu.decoding(move || (next_write(&files), files)).await;
            let (next, first) = (read.map_err(ingest::Error::from)?, all[0].clone());
            let is_whole = !matches!(next, Next::NotWhole);
            let (taken, body) = if let Next::Rows(taken, body) = next { (taken, body) } else { Default::default() };
            files = all[taken.len().max(1)..].to_vec();
            let outcome = match taken.is_empty() {
                true if !is_whole => {
                    unwhole.take_if(|(path, _)| *path != first);
                    let why = format!("{} is cut short or damaged", name(&first));
                    if unwhole.get_or_insert((first.clone(), Instant::now())).1.elapsed() < WHOLE_WAIT_MAX {
                        _ = self.owe(table, &source).await;
                        return Err(ingest::Error::unavailable(why).into());
                    }
                    Err(ingest::Error::Invalid(why).into())
                }
                true if first.extension().is_some_and(|it| it == INBOX_BEGINNING) => {
                    let heard_unix_ms = name(&first).split('.').nth(1).and_then(|it| it.parse().ok());
                    if heard_unix_ms.is_some() && ingester.live.is_adrift() {
                        // It waits for the log, while the rows behind it go on to live results.
                        continue;
                    }
                    self.begin(table, &source, heard_unix_ms).await
                }
                // So does this. If those rows get to the log first, they tell of the loss themselves.
                true if is_loss(&first) && ingester.live.is_adrift() => continue,
                true => Err(Error::TooLarge("the broker has dropped messages, or this one is too large".into())),
                false => self.take_in_halves(&known, &source, &first, body.clone()).await,
            };
            let reason = match outcome {
                Ok(Taken { awaits_clock: true, .. }) => {
                    for_the_clock.extend(taken);
                    continue;
                }
                Ok(taken) => (taken.refused.rows > 0).then(|| taken.refused.describe(taken.rows + taken.refused.rows)),
                Err(error) if error.is_for_good() => {
                    self.report_loss(&known, &source).await?;
                    if first.extension().is_some_and(|it| it == INBOX_BEGINNING) {
                        self.owe(table, &source).await?;
                    }
                    Some(format!("{error}. Send the missing rows if you can, and run `xorcast table declare-lost`"))
                }
                Err(error) => return Err(error),
            };
            let finish = move || {
                match reason {
                    Some(reason) => set_aside(&first, (!taken.is_empty()).then_some(&body), &reason)?,
                    None if taken.is_empty() => fs::remove_file(&first)?,
                    None => {}
                }
                taken.iter().try_for_each(fs::remove_file)?;
                // Most have none.
                taken.iter().for_each(|it| _ = fs::remove_file(twin_with_whole_messages(it)));
                io::Result::Ok(())
            };
            ingester.cpu.decoding(finish).await.map_err(ingest::Error::from)?;
        }
        Ok(())
    }

    /// What the source sent between its last collector and this one has reached neither.
    async fn begin(&self, table: &str, source: &str, heard_unix_ms: Option<i64>) -> Result<Taken, Error> {
        let (catalog, own) = (&self.0.ingester.catalog, self.0.ingester.link.id());
        let stream = catalog.stream(table.into(), Source::named(source), catalog.deadline()).await;
        let had_another = |stream: &Stream| match heard_unix_ms {
            Some(unix_ms) => stream.began_anew_after(unix_ms) || stream.went_on_without(own, unix_ms),
            None => stream.was_fed_before(own),
        };
        match stream.map_err(ingest::Error::from)?.filter(had_another) {
            // The broker keeps its messages from now on, so no window may be final without it, even if it was stopped.
            None => Ok(self.owe(table, source).await.map(|()| Taken::default())?),
            Some(_) => Err(ingest::Error::Invalid(
                "this source had another collector before, and the broker may not have kept the messages since for this one".into(),
            )
            .into()),
        }
    }

    /// Lines that came in separate messages must not be refused for being together. The name of `first` gives their format.
    async fn take_in_halves(
        &self,
        known: &Arc<Known>,
        source: &str,
        first: &Path,
        body: Bytes,
    ) -> Result<Taken, Error> {
        let precision = PRECISIONS.iter().position(|it| first.extension().is_some_and(|own| own == *it));
        let (mut bodies, mut all) = (vec![body], Taken::default());
        while let Some(body) = bodies.pop() {
            let request = &Request { source: source.into(), ack: Ack::Box, body: body.clone() };
            let outcome = match precision.map(|place| 1000_i64.pow(place as u32)) {
                Some(tick_ns) => self.take_lines(Some(&known.table.name), tick_ns, request, Sender::Collector).await,
                None => {
                    let parts = vec![(known.clone(), WriteFormat::Json)];
                    self.take(parts, Taken::default(), request, Sender::Collector).await
                }
            };
            match outcome {
                Ok(taken) => {
                    all.rows += taken.rows;
                    all.awaits_clock |= taken.awaits_clock;
                    all.refused.join(taken.refused);
                }
                Err(error) => {
                    let starts = (1..body.len()).filter(|&at| error.is_for_good() && body[at - 1] == b'\n');
                    let middle = starts.min_by_key(|at| at.abs_diff(body.len() / 2)).ok_or(error)?;
                    bodies.extend([body.slice(middle..), body.slice(..middle)]);
                }
            }
        }
        Ok(all)
    }

    /// Leaves every window that has begun, and has no receipt, to an operator. Later rows wait for this, or they would vouch.
    async fn report_loss(&self, known: &Known, source: &str) -> ingest::Result<()> {
        let (ingester, known) = (&self.0.ingester, self.0.tables.refresh(&known.table.name).await?);
        // The log passes over the last word of a source that it has never heard of.
        if ingester
            .catalog
            .stream(known.table.name.clone(), Source::named(source), ingester.catalog.deadline())
            .await?
            .is_none()
        {
            self.owe(&known.table.name, source).await?;
        }
        let word = Word {
            patience: known.info.intake.patience,
            // Whatever the box holds, it has said so since.
            hold: Hold::Nothing { seen: known.table.created_at },
            run: self.0.run,
            spans: Default::default(),
            through_unix_ms: i64::MIN,
            has_lost_rows: true,
            now_unix_ms: ingester.host.grid_unix_ms().await?,
            lead_ms: 0,
            census: None,
            skips: None,
            marks: Default::default(),
        };
        let report =
            Intake::Stream { source: Source::named(source), via: ingester.link.id(), word, seen: known.position };
        ingester.take_in(&known.table.name, report).await.map(drop)
    }
}
