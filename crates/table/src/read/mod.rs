//! From a file to batches of a table's rows, in bounded memory.

mod advice;
mod assemble;
mod blocks;
mod column;
mod csv;
mod ending;
mod header;
mod local_time;
mod markers;
mod number;
mod one_pass;
mod origin;
mod parquet;
mod parquet_column;
mod plain_rows;
mod rows;
mod sieve;
mod time;

use std::fmt::Display;
use std::fs::File;
use std::io::{self, Cursor, Read};
use std::path::Path;

use arrow::array::RecordBatch;
use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::read::MultiGzDecoder;
use xorcast_model::engine::{self, EngineError};

use crate::Table;
use crate::limits::FILE_BYTES_MAX;

/// A file's rows, in its order. An error ends them, and the batches before it must then be thrown away.
pub struct Reader {
    name: String,
    source: Option<Source>,
}

enum Source {
    Csv(Box<csv::CsvFile>),
    Parquet(Box<parquet::ParquetFile>),
}

impl Table {
    /// Opens CSV (plain, gzip or zstd) or Parquet, going by the content. Errors call the file `name`, and folders
    /// in that name such as `day=2027-01-05/` give the columns that the file lacks.
    pub fn read(&self, path: &Path, name: &str) -> engine::Result<Reader> {
        let source = open(self, path, name).map_err(|fault| fault.in_file(name))?;
        Ok(Reader { name: name.into(), source: Some(source) })
    }
}

impl Iterator for Reader {
    type Item = engine::Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        let batch = match self.source.as_mut()? {
            Source::Csv(file) => file.next_batch(),
            Source::Parquet(file) => file.next_batch(),
        };
        if !matches!(batch, Ok(Some(_))) {
            self.source = None;
        }
        batch.map_err(|fault| fault.in_file(&self.name)).transpose()
    }
}

fn open(table: &Table, path: &Path, name: &str) -> Result<Source, Fault> {
    let mut file = File::open(path)?;
    check_size(file.metadata()?.len())?;
    let mut magic = Vec::new();
    file.by_ref().take(4).read_to_end(&mut magic)?;
    let whole = |file| Cursor::new(magic.clone()).chain(file);
    let bytes: Box<dyn Read + Send> = match magic.as_slice() {
        b"PAR1" => return Ok(Source::Parquet(Box::new(parquet::ParquetFile::open(table, file, name)?))),
        b"PARE" => return Err(Fault::whole("it is encrypted Parquet; write it without encryption")),
        [0x1f, 0x8b, ..] => Box::new(MultiGzDecoder::new(whole(file))),
        // The second is a skippable frame, which parallel compressors put first.
        [0x28, 0xb5, 0x2f, 0xfd] | [0x50..=0x5f, 0x2a, 0x4d, 0x18] => Box::new(zstd::Decoder::new(whole(file))?),
        b"PK\x03\x04" | [0xd0, 0xcf, 0x11, 0xe0] => {
            return Err(Fault::whole("it is a spreadsheet or a zip archive; save or unpack it as CSV"));
        }
        _ => Box::new(whole(file)),
    };
    let text = DecodeReaderBytesBuilder::new()
        .encoding(table.options.encoding)
        .bom_override(true)
        .utf8_passthru(true)
        .strip_bom(true)
        .build(bytes);
    Ok(Source::Csv(Box::new(csv::CsvFile::open(table, Box::new(text), name)?)))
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
            io::ErrorKind::NotFound | io::ErrorKind::IsADirectory | io::ErrorKind::PermissionDenied => {
                Self::whole(error)
            }
            _ if error.raw_os_error().is_some() => Self::Disk(error),
            _ => Self::damaged("it cannot be decompressed"),
        }
    }
}
