//! A source's folder in the box's inbox. `stream/src/inbox.rs` says what its files mean.

use std::fs::{self, File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use bytes::Bytes;
use xorcast_node::stream::{
    INBOX_BEGINNING, INBOX_FILE_BYTES_MAX, INBOX_FOLDER, INBOX_LOSS, inbox_file_name, takes_whole_messages,
    twin_with_whole_messages,
};
use xorcast_table::{CsvAs, MESSAGE_END, MessageRow, message_rows};

use crate::exit::bad_file;
use crate::files::{WholeFile, name_of};
use crate::host::now_unix_ms;

/// It may grow to twice its size as a JSON string.
const MESSAGE_BYTES_MAX: usize = INBOX_FILE_BYTES_MAX / 2;
/// Its time of change is that of the last message or connection. Setting that takes no sync.
pub const SESSION_FILE: &str = ".session";
/// It is there from before a try to connect until the broker's answer has been noted.
const TRY_FILE: &str = ".connecting";
/// A file has more only if it is one row, or one message of CSV.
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
        remove_lone_twins(&path)?;
        Ok(Self { path, spool: spool.into(), table: table.into(), precision, serial, _lock })
    }

    pub fn path_of(&self, name: &str) -> PathBuf {
        self.path.join(name)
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

    /// Gives whether an earlier try got no answer.
    pub fn note_try(&mut self) -> Result<bool> {
        match self.read(TRY_FILE)? {
            Some(_) => Ok(true),
            None => self.write(TRY_FILE, b"").map(|()| false),
        }
    }

    pub fn note_answer(&mut self) -> Result<()> {
        let path = self.path.join(TRY_FILE);
        match fs::remove_file(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(bad_file(&path)(error)),
            _ => Ok(()),
        }
    }

    /// The last mark with which this folder began or returned, until the box has taken it.
    pub fn beginning(&self) -> Result<Option<PathBuf>> {
        let is_mark = |path: &PathBuf| path.extension().is_some_and(|it| it == INBOX_BEGINNING);
        Ok(fs::read_dir(&self.path)?.flatten().map(|it| it.path()).filter(is_mark).max())
    }

    /// Has the box hold back the windows that may lack rows. It keeps `evidence` in `refused/`.
    pub fn report_loss(&mut self, evidence: &[u8]) -> Result<()> {
        self.add(INBOX_LOSS, evidence)
    }

    /// Only the box can tell whether the source is new too.
    pub fn report_beginning(&mut self) -> Result<()> {
        self.add(INBOX_BEGINNING, b"")
    }

    /// Only the box can tell whether another collector has stood in meanwhile.
    pub fn report_return(&mut self) -> Result<()> {
        if let Ok(heard) = fs::metadata(self.path.join(SESSION_FILE)) {
            let unix_ms = heard.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
            self.add(&format!("{unix_ms}.{INBOX_BEGINNING}"), b"")?;
        }
        Ok(())
    }

    /// Syncs their rows, the good ones in order.
    pub fn keep(&mut self, messages: &[Bytes]) -> Result<()> {
        let mut drafts = Drafts::default();
        let takes_whole = takes_whole_messages(&self.spool);
        for message in messages {
            let (table, mut outcome) = (self.table.clone(), Ok(()));
            let mut cut_for_0_6_0 = Ok(());
            let mut take = |row: MessageRow| {
                let rows =
                    (matches!(row, MessageRow::WholeCsv(_)) && !takes_whole).then(|| csv_as_rows(&table, message));
                match rows.transpose() {
                    Ok(rows) if outcome.is_ok() => outcome = drafts.add(row, rows, self),
                    Ok(_) => {}
                    Err(problem) => cut_for_0_6_0 = Err(problem),
                }
            };
            let cut = match message.len() < MESSAGE_BYTES_MAX {
                true => message_rows(&table, message, CsvAs::Whole, &mut take),
                false => Err(format!("it is over the limit of {} MiB", MESSAGE_BYTES_MAX >> 20)),
            };
            outcome?;
            drafts.end_message();
            if let Err(problem) = cut.and(cut_for_0_6_0) {
                eprintln!("warning: a message was set aside, and its windows wait for an operator: {problem}");
                self.report_loss(message)?;
            }
        }
        drafts.flush(self)?;
        // An older time can only raise a needless doubt.
        _ = File::open(self.path.join(SESSION_FILE)).and_then(|it| it.set_modified(SystemTime::now()));
        Ok(())
    }

    fn add(&mut self, ending: &str, content: &[u8]) -> Result<()> {
        self.serial += 1;
        self.write(&format!("{:020}.{ending}", self.serial), content)
    }

    /// The box reads `whole`.
    fn add_rows(&mut self, ending: &str, rows: &str, whole: &str) -> Result<()> {
        self.serial += 1;
        let name = inbox_file_name(self.serial, whole.as_bytes(), ending);
        if whole != rows {
            self.write(&name_of(&twin_with_whole_messages(name.as_ref())), whole.as_bytes())?;
        }
        self.write(&name, rows.as_bytes())
    }
}

fn csv_as_rows(table: &str, message: &Bytes) -> Result<String, String> {
    let mut rows = String::new();
    message_rows(table, message, CsvAs::Rows, &mut |row| rows.extend([row.text(), "\n"])).map(|()| rows)
}

/// A crash leaves them, and so does a box with 0.6.0. A later file could get the same serial.
fn remove_lone_twins(folder: &Path) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let file = folder.join(name_of(&path).trim_start_matches('.')).with_extension("json");
        if twin_with_whole_messages(&file) == path && !file.try_exists()? {
            // The box may just have done so.
            _ = fs::remove_file(path);
        }
    }
    Ok(())
}

/// It fails for another user's folder, which is then as that user wants it.
fn share_with_group(file: &File, mode: u32) {
    _ = file.metadata().and_then(|it| file.set_permissions(Permissions::from_mode(it.permissions().mode() | mode)));
}

/// The next two files, in this order. A refused row has no place in the order of rows, so it ends no file.
#[derive(Default)]
struct Drafts {
    json: String,
    /// The same, but with every message of CSV whole.
    twin: String,
    lines: String,
}

impl Drafts {
    /// `cut` has the rows of a message of CSV, if the box may go back to 0.6.0.
    fn add(&mut self, row: MessageRow, cut: Option<String>, folder: &mut Folder) -> Result<()> {
        let text = cut.as_deref().map_or(row.text(), str::trim_end);
        let would_overtake = matches!(row, MessageRow::Json(_) | MessageRow::WholeCsv(_)) && !self.lines.is_empty();
        if would_overtake
            || (self.json.len() + text.len()).max(self.twin.len() + row.text().len()) + self.lines.len() >= FILE_BYTES
        {
            self.flush(folder)?;
        }
        if matches!(row, MessageRow::LineProtocol(_)) {
            self.lines.extend([text, "\n"]);
        } else {
            self.json.extend([text, "\n"]);
            self.twin.extend([row.text(), "\n"]);
        }
        Ok(())
    }

    fn end_message(&mut self) {
        for draft in [&mut self.json, &mut self.twin] {
            if !draft.ends_with(MESSAGE_END) && draft.pop().is_some() {
                draft.push_str(MESSAGE_END);
            }
        }
    }

    fn flush(&mut self, folder: &mut Folder) -> Result<()> {
        let Self { json, twin, lines } = std::mem::take(self);
        let drafts = [("json".to_owned(), &json, &twin), (folder.precision.clone(), &lines, &lines)];
        drafts
            .iter()
            .filter(|it| !it.1.is_empty())
            .try_for_each(|(ending, rows, whole)| folder.add_rows(ending, rows, whole))
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use xorcast_model::Window;
    use xorcast_model::writes::{Write, WriteFormat};
    use xorcast_table::Table;

    use super::*;

    fn files_of(folder: &Folder) -> Vec<PathBuf> {
        let all = fs::read_dir(&folder.path).unwrap().map(|it| it.unwrap().path());
        all.filter(|it| !name_of(it).starts_with('.')).sorted().collect()
    }

    #[test]
    fn a_garbled_line_stays_at_its_place_and_spoils_no_other() {
        let spool = tempfile::tempdir().unwrap();
        let mut folder = Folder::open(spool.path(), "t", "box", "s".into()).unwrap();
        folder.keep(&[Bytes::from_static(b"t kw=1 1\n#\n?? 2\nt a=\"x 3\nt,m=\xe9 kw=1 4\nt kw=5 5\n")]).unwrap();
        let [file] = &files_of(&folder)[..] else { panic!("{:?}", files_of(&folder)) };
        let body = fs::read_to_string(file).unwrap();
        assert!(body.starts_with("t kw=1 1\n?? 2\n") && body.ends_with("\nt kw=5 5\n"), "{body}");
        assert_eq!(xorcast_table::garbled_lines(body.as_bytes(), &[]), 3);
    }

    /// The rows that are stored, and those that are set aside.
    fn counts(rule: &str, messages: &[Bytes]) -> (usize, u64) {
        let spool = tempfile::tempdir().unwrap();
        let mut folder = Folder::open(spool.path(), "t", "box", "s".into()).unwrap();
        folder.keep(messages).unwrap();
        let file = files_of(&folder).remove(0);
        let body = fs::read(twin_with_whole_messages(&file)).or_else(|_| fs::read(file)).unwrap().into();
        let options = format!("time_zone = 'Europe/Paris', repeated_hour = {rule}");
        let table = Table::parse(&format!("CREATE TABLE t (m VARCHAR, ts TIMESTAMP, kw DOUBLE) WITH ({options})"));
        let write = Write {
            format: WriteFormat::Json,
            body,
            plausible: Window::ALL,
            folder: spool.path().into(),
            ignores_unknown_fields: false,
            old_backslashes_through_unix_ms: None,
        };
        table.unwrap().read_write(&write).map(|it| (it.sightings.len(), it.bad.rows)).unwrap()
    }

    #[test]
    fn no_message_gets_its_pass_of_a_repeated_hour_from_another() {
        let hour = "02:00 02:15 02:30 02:45";
        let both = &*format!("01:45 {hour} {hour} 03:00");
        for (head, row) in [("m,ts,kw\n", "M,2026-10-25 T,1"), ("", r#"{"m": "M", "ts": "2026-10-25 T", "kw": 1}"#)] {
            let message = |(meter, times): (&str, &str)| {
                let rows = times.split(' ').map(|time| row.replace('M', meter).replace('T', time));
                Bytes::from(format!("{head}{}", rows.format("\n")))
            };
            let twice = [("a", hour), ("a", hour), ("b", hour)].map(message);
            assert_eq!(counts("'earlier', single_pass = true", &twice), (12, 0));
            assert_eq!(counts("'in_order'", &twice[..2]), (0, 8));
            assert_eq!(counts("'in_order'", &[("a", both), ("b", "01:45 02:00")].map(message)), (11, 1));
        }
    }
}
