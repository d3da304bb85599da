//! From a file to batches of a table's rows, in bounded memory.

mod advice;
mod assemble;
mod bad_rows;
mod blocks;
mod column;
mod compression;
mod csv;
mod ending;
mod header;
mod infer;
mod interval_end;
mod interval_labels;
mod local_time;
mod markers;
mod number;
mod one_pass;
mod origin;
mod outputs;
mod parquet;
mod parquet_batches;
mod parquet_bytes;
mod parquet_column;
mod parquet_footer;
mod parquet_parts;
mod parquet_sizes;
mod plain_rows;
mod rows;
mod sieve;
mod spring_ends;
mod text;
mod thousands;
mod time;
mod titles;
mod writes;

use std::fmt::Display;
use std::io::{self, Read};
use std::ops::Range;

use arrow::array::RecordBatch;
use xorcast_model::checked::Mismatch;
use xorcast_model::engine::{self, EngineError, FileNotes};
use xorcast_model::writes::too_many_bad_rows;
use xorcast_model::{CheckedPath, Digest, IntakeRules};

pub use self::bad_rows::BadRows;
use self::compression::Unpacked;
pub use self::infer::infer;
pub use self::parquet_bytes::ParquetBytes;
pub use self::writes::{CsvAs, MESSAGE_END, MessageRow, garbled_lines, measurements, message_rows};
use crate::Table;
use crate::limits::FILE_BYTES_MAX;

/// A file's rows, in its order. An error ends them, and the batches before it must then be thrown away.
pub struct Reader {
    path: CheckedPath,
    name: String,
    source: Option<Source>,
    /// The later columns are all NULL, since the file lacks them.
    pub width: usize,
    pub unread_columns: Vec<String>,
    /// With this above them, the table reads the lines of [`BadRows`] as it did in the file.
    pub head: Vec<u8>,
    /// `None` if a bad row is an error.
    bad_rows: Option<BadRows>,
    /// Until the caller takes it on itself to judge how many may be bad.
    allowance: Option<IntakeRules>,
    good_rows: u64,
    unpacked: Unpacked,
    /// Its source leaves NaNs in.
    hides_nans: bool,
    with_nans: Option<RecordBatch>,
}

impl Reader {
    /// Rows with a value that cannot be read are then no error. Take them after each batch, and at the end.
    pub fn setting_bad_rows_aside(self) -> Self {
        Self { bad_rows: Some(BadRows::default()), allowance: None, ..self }
    }

    /// Likewise, and keeps the lines of rows whose time in `column` is not within `plausible_us`.
    pub fn setting_strays_aside(self, column: usize, plausible_us: Range<i64>) -> Self {
        let bad_rows = BadRows { plausible: Some((column, plausible_us)), ..BadRows::default() };
        Self { bad_rows: Some(bad_rows), allowance: None, ..self }
    }

    /// See [`engine::FileRead::unpacked`]. It is known at the end.
    pub fn unpacked(&self) -> Option<Digest> {
        self.unpacked.get().copied()
    }

    /// The last batch before its NaNs became NULL, in a table that minds equal files. 0.8.0 knew its rows so.
    pub fn with_nans(&mut self) -> Option<RecordBatch> {
        self.with_nans.take()
    }

    pub fn take_bad_rows(&mut self) -> BadRows {
        let take =
            |it: &mut BadRows| std::mem::replace(it, BadRows { plausible: it.plausible.clone(), ..BadRows::default() });
        let mut taken = self.bad_rows.as_mut().map(take).unwrap_or_default();
        taken.refusals.reasons.iter_mut().for_each(|reason| reason.insert_str(0, &self.name));
        taken
    }
}

enum Source {
    Csv(Box<csv::CsvFile>),
    Parquet(Box<parquet::ParquetFile>),
}

impl Source {
    fn next_batch(&mut self, bad_rows: Option<&mut BadRows>) -> Result<Option<RecordBatch>, Fault> {
        match self {
            Self::Csv(file) => file.next_batch(bad_rows),
            Self::Parquet(file) => file.next_batch(bad_rows),
        }
    }

    fn spring_ends(&mut self) -> Option<&mut spring_ends::SpringEnds> {
        match self {
            Self::Csv(file) => file.assembler.spring_ends(),
            Self::Parquet(file) => file.assembler.spring_ends(),
        }
    }
}

impl Table {
    /// Opens CSV (plain, gzip or zstd) or Parquet, going by the content. Errors call the file `name`, and folders
    /// in that name such as `day=2027-01-05/` give the columns that the file lacks.
    pub fn read(&self, path: impl Into<CheckedPath>, name: &str) -> engine::Result<Reader> {
        let (path, unpacked) = (path.into(), Unpacked::default());
        let hashed = Some(unpacked.clone());
        let (mut own, schema) = (self.clone(), self.schema());
        let floats = schema.fields().iter().filter(|it| it.data_type().is_floating() && it.is_nullable());
        own.options.keeps_nans_in = floats.filter(|_| self.minds_equal_files()).map(|it| it.name().clone()).collect();
        let mut source = outcome_of(open_hashing(&own, &path, name, hashed), &path, name)?;
        let hides_nans =
            !own.options.keeps_nans_in.is_empty() && !matches!(&source, Source::Parquet(it) if it.is_stored);
        if let Some(spring_ends) = source.spring_ends() {
            let (table, path, name) = (self.clone(), path.clone(), name.to_owned());
            spring_ends.look_ahead_with(move || {
                let mut again = open(&table, &path, &name).ok()?;
                again.spring_ends()?.is_looking_ahead = true;
                // The first reading will meet any fault too, and report it.
                while let Ok(Some(_)) = again.next_batch(Some(&mut BadRows::default())) {}
                again.spring_ends().map(std::mem::take)
            });
        }
        let (keys, origins, head) = match &source {
            Source::Parquet(file) => (&file.keys, &file.origins, file.head()),
            Source::Csv(file) => (&file.header.keys, &file.header.origins, file.head.clone()),
        };
        let (width, unread_columns) = (origin::width(self, origins), origin::unread(keys, origins));
        let allowance = Some(self.options.intake_rules()).filter(|it| it.bad_rows_ppm > 0);
        let bad_rows = allowance.map(|_| BadRows::default());
        Ok(Reader {
            path,
            name: name.into(),
            source: Some(source),
            width,
            unread_columns,
            head,
            bad_rows,
            allowance,
            good_rows: 0,
            unpacked,
            hides_nans,
            with_nans: None,
        })
    }

    /// Whether a line of CSV begins as the table's comments or footers do.
    pub fn is_remark(&self, line: &[u8]) -> bool {
        [&self.options.comments, &self.options.footers].iter().any(|starts| sieve::begins_with_any(line, starts))
    }

    /// [`FileNotes::doubtful_titles`] alone. A file that cannot be read has none: reading it will say why.
    pub fn doubtful_titles(&self, path: impl Into<CheckedPath>, name: &str) -> Option<String> {
        let Ok(Source::Csv(file)) = open(self, &path.into(), name) else { return None };
        file.doubtful_titles
    }

    /// Reads only the header, unless it is plain CSV whose last byte is no line end.
    pub fn examine(&self, path: impl Into<CheckedPath>, name: &str) -> engine::Result<FileNotes> {
        let path = &path.into();
        let examine = || {
            let source = open(self, path, name)?;
            let has_unnamed = matches!(&source, Source::Csv(file) if file.has_unnamed_values());
            let (keys, origins, open_last_line, doubtful_titles) = match source {
                Source::Parquet(file) => (file.keys, file.origins, None, None),
                Source::Csv(mut file) => {
                    if !file.is_compressed && !self.options.trusts_last_line && !ends_in_line_end(path)? {
                        while file.next_batch(Some(&mut BadRows::default()))?.is_some() {}
                    }
                    (file.header.keys, file.header.origins, file.open_last_line, file.doubtful_titles)
                }
            };
            let unread_columns = self.without_ignored(origin::unread(&keys, &origins));
            let misspelling =
                self.misspelling_in_file(&unread_columns, has_unnamed, &origins).map(|it| format!("{name}: {it}"));
            let has_optional_column = origin::has_optional(self, &origins);
            let folder_keys = origin::folder_keys(self, &origins, name);
            Ok(FileNotes {
                unread_columns,
                has_optional_column,
                folder_keys,
                open_last_line,
                doubtful_titles,
                misspelling,
            })
        };
        outcome_of(examine(), path, name)
    }
}

/// A read that failed its check comes first, whatever a decoder has made of it.
fn outcome_of<T>(outcome: Result<T, Fault>, path: &CheckedPath, name: &str) -> engine::Result<T> {
    path.check().map_err(Fault::Disk).and(outcome).map_err(|fault| fault.in_file(name))
}

fn ends_in_line_end(path: &CheckedPath) -> io::Result<bool> {
    let file = path.open()?;
    Ok(matches!(&file.read_at(file.size().saturating_sub(1), 1)?[..], b"\n" | b"\r"))
}

impl Iterator for Reader {
    type Item = engine::Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        let batch = self.source.as_mut()?.next_batch(self.bad_rows.as_mut());
        let batch = outcome_of(batch, &self.path, &self.name);
        match &batch {
            Ok(Some(batch)) => self.good_rows += batch.num_rows() as u64,
            _ => self.source = None,
        }
        if let Some((allowance, BadRows { refusals, csv, .. })) = self.allowance.zip(self.bad_rows.as_mut()) {
            csv.clear();
            if matches!(batch, Ok(None)) && !allowance.allows(refusals.rows, refusals.rows + self.good_rows) {
                let (bad, all) = (refusals.rows, refusals.rows + self.good_rows);
                let reason = format!("{}{}", self.name, refusals.reasons[0]);
                return Some(Err(EngineError::Invalid(too_many_bad_rows(&reason, bad, all))));
            }
        }
        let hide_nans = |batch: RecordBatch| {
            if !self.hides_nans {
                return batch;
            }
            let (schema, columns) = (batch.schema(), batch.columns().iter().map(column::nans_as_null).collect());
            self.with_nans = Some(batch);
            RecordBatch::try_new(schema, columns).expect("only columns that take NULL have kept a NaN")
        };
        Some(batch.transpose()?.map(hide_nans))
    }
}

fn open(table: &Table, path: &CheckedPath, name: &str) -> Result<Source, Fault> {
    open_hashing(table, path, name, None)
}

fn open_hashing(table: &Table, path: &CheckedPath, name: &str, unpacked: Option<Unpacked>) -> Result<Source, Fault> {
    let mut file = path.open()?;
    check_size(file.size())?;
    let mut magic = Vec::new();
    file.by_ref().take(4).read_to_end(&mut magic)?;
    match magic.as_slice() {
        b"PAR1" => Ok(Source::Parquet(Box::new(parquet::ParquetFile::open(table, file, name)?))),
        b"PARE" => Err(Fault::whole("it is encrypted Parquet; write it without encryption")),
        b"PK\x03\x04" | [0xd0, 0xcf, 0x11, 0xe0] => {
            Err(Fault::whole("it is a spreadsheet or a zip archive; save or unpack it as CSV"))
        }
        _ => {
            let decoded = text::decode(magic, file, table.options.encoding, unpacked)?;
            Ok(Source::Csv(Box::new(csv::CsvFile::open(table, decoded, name)?)))
        }
    }
}

fn check_size(bytes: u64) -> Result<(), Fault> {
    if bytes > FILE_BYTES_MAX {
        return Err(Fault::whole(format!("it is over the limit of {} GiB a file; split it", FILE_BYTES_MAX >> 30)));
    }
    Ok(())
}

/// An error that does not yet know its file's name.
enum Fault {
    /// The rest of the message, after the name.
    Refused(String),
    Disk(io::Error),
}

impl Fault {
    fn whole(problem: impl Display) -> Self {
        Self::Refused(format!(": {problem}"))
    }

    fn at(place: impl Display, problem: impl Display) -> Self {
        Self::Refused(format!(", {place}: {problem}"))
    }

    fn damaged(cause: impl Display) -> Self {
        Self::whole(format!("it is cut short or damaged: {cause}"))
    }

    fn in_file(self, name: &str) -> EngineError {
        match self {
            Self::Refused(rest) => EngineError::Invalid(format!("{name}{rest}")),
            Self::Disk(error) => EngineError::Local(format!("{name}: {error}")),
        }
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound
            | io::ErrorKind::IsADirectory
            | io::ErrorKind::PermissionDenied
            | io::ErrorKind::NotSeekable => Self::whole(error),
            _ if error.raw_os_error().is_some() || Mismatch::is_cause_of(&error) => Self::Disk(error),
            _ => text::undecodable(&error),
        }
    }
}
