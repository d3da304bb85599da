//! A source's folder in the box's inbox. `stream/src/inbox.rs` says what its files mean.

use std::fs::{self, File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use bytes::Bytes;
use xorcast_node::stream::{INBOX_BEGINNING, INBOX_FILE_BYTES_MAX, INBOX_FOLDER, INBOX_LOSS, takes_whole_messages};
use xorcast_table::{CsvAs, MessageRow, message_rows};

use crate::exit::bad_file;
use crate::files::{WholeFile, name_of};
use crate::host::now_unix_ms;

/// It may grow to twice its size as a JSON string.
const MESSAGE_BYTES_MAX: usize = INBOX_FILE_BYTES_MAX / 2;
/// A file has more only if it is one row.
const FILE_BYTES: usize = 1 << 20;
/// The box is another user of the spool's group, and must remove what it has taken.
const GROUP_FOLDER_MODE: u32 = 0o2070;
const GROUP_FILE_MODE: u32 = 0o060;

pub struct Folder {
    path: PathBuf,
    spool: PathBuf,
    table: String,
    /// The ending of files of line protocol.
    precision: String,
    serial: i64,
    _lock: File,
}

impl Folder {
    pub fn open(spool: &Path, table: &str, source: &str, precision: String) -> Result<Self> {
        fs::read_dir(spool).map_err(bad_file(spool))?;
        let mut path = spool.to_owned();
        for name in [INBOX_FOLDER, table, source] {
            let above = File::open(&path)?;
            path.push(name);
            fs::create_dir_all(&path).map_err(bad_file(&path))?;
            share_with_group(&File::open(&path).map_err(bad_file(&path))?, GROUP_FOLDER_MODE);
            above.sync_all()?;
        }
        let _lock = File::open(&path)?;
        _lock.try_lock().map_err(|_| bad_file(&path)("another collector writes here: give this one a --source"))?;
        let serials =
            fs::read_dir(&path)?.flatten().filter_map(|it| name_of(&it.path()).split('.').next()?.parse().ok());
        let serial = serials.fold(now_unix_ms() * 1000, i64::max);
        Ok(Self { path, spool: spool.into(), table: table.into(), precision, serial, _lock })
    }

    pub fn read(&self, name: &str) -> Result<Option<String>> {
        match fs::read_to_string(self.path.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            text => Ok(Some(text.map_err(bad_file(&self.path.join(name)))?)),
        }
    }

    pub fn write(&self, name: &str, content: &[u8]) -> Result<()> {
        let file = WholeFile::create(&self.path.join(name))?;
        share_with_group(file.draft.as_file(), GROUP_FILE_MODE);
        file.finish_with(content)
    }

    /// Has the box hold back the windows that may lack rows. It keeps `evidence` in `refused/`.
    pub fn report_loss(&mut self, evidence: &[u8]) -> Result<()> {
        self.add(INBOX_LOSS, evidence)
    }

    /// Only the box can tell whether the source is new too.
    pub fn report_beginning(&mut self) -> Result<()> {
        self.add(INBOX_BEGINNING, b"")
    }

    /// Syncs their rows, the good ones in order.
    pub fn keep(&mut self, messages: &[Bytes]) -> Result<()> {
        let mut drafts = Drafts::default();
        let csv = if takes_whole_messages(&self.spool)? { CsvAs::Whole } else { CsvAs::Rows };
        for message in messages {
            let (table, mut outcome) = (self.table.clone(), Ok(()));
            let mut take = |row| {
                if outcome.is_ok() {
                    outcome = drafts.add(row, self);
                }
            };
            let cut = match message.len() < MESSAGE_BYTES_MAX {
                true => message_rows(&table, message, csv, &mut take),
                false => Err(format!("it is over the limit of {} MiB", MESSAGE_BYTES_MAX >> 20)),
            };
            outcome?;
            if let Err(problem) = cut {
                eprintln!("warning: a message was set aside, and its windows wait for an operator: {problem}");
                self.report_loss(message)?;
            }
        }
        drafts.flush(self)
    }

    fn add(&mut self, ending: &str, content: &[u8]) -> Result<()> {
        self.serial += 1;
        self.write(&format!("{:020}.{ending}", self.serial), content)
    }
}

/// It fails for another user's folder, which is then as that user wants it.
fn share_with_group(file: &File, mode: u32) {
    _ = file.metadata().and_then(|it| file.set_permissions(Permissions::from_mode(it.permissions().mode() | mode)));
}

/// The next two files, in this order. A refused row has no place in the order of rows, so it ends no file.
#[derive(Default)]
struct Drafts {
    json: String,
    lines: String,
}

impl Drafts {
    fn add(&mut self, row: MessageRow, folder: &mut Folder) -> Result<()> {
        let (MessageRow::Json(text) | MessageRow::LineProtocol(text) | MessageRow::Refused(text)) = &row;
        let would_overtake = matches!(row, MessageRow::Json(_)) && !self.lines.is_empty();
        if would_overtake || self.json.len() + self.lines.len() + text.len() >= FILE_BYTES {
            self.flush(folder)?;
        }
        let draft = if matches!(row, MessageRow::LineProtocol(_)) { &mut self.lines } else { &mut self.json };
        draft.extend([text, "\n"]);
        Ok(())
    }

    fn flush(&mut self, folder: &mut Folder) -> Result<()> {
        let Self { json, lines } = std::mem::take(self);
        let drafts = [("json".to_owned(), json), (folder.precision.clone(), lines)];
        drafts.iter().filter(|it| !it.1.is_empty()).try_for_each(|(ending, text)| folder.add(ending, text.as_bytes()))
    }
}
