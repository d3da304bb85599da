//! Measures a Parquet footer before the library decodes it. That walks the schema recursively, and a stack overflow
//! cannot be caught. It also makes hundreds of bytes of a few.

use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::file::metadata::ParquetMetaDataReader;
use xorcast_model::CheckedFile;

use super::Fault;
use super::parquet::guarded;
use crate::limits::{PARQUET_DEPTH_MAX, PARQUET_FOOTER_BYTES_MAX};

/// About what the library makes of a column in a row group, and of one in the schema.
const CHUNK_BYTES: u64 = 512;
const ELEMENT_BYTES: u64 = 2 << 10;
/// And of each name in a column's path, or of any other record in a list, besides its text.
const ITEM_BYTES: u64 = 64;
const THRIFT_DEPTH_MAX: usize = 32;

// The types of Thrift's compact form.
const TRUE: u8 = 1;
const FALSE: u8 = 2;
const BYTE: u8 = 3;
const I16: u8 = 4;
const I32: u8 = 5;
const I64: u8 = 6;
const DOUBLE: u8 = 7;
const BINARY: u8 = 8;
const LIST: u8 = 9;
const STRUCT: u8 = 12;

/// Without the writer's Arrow schema, so that each Parquet type has one Arrow type.
pub fn load(file: &CheckedFile) -> Result<ArrowReaderMetadata, Fault> {
    const TAIL_BYTES: usize = 8;
    let damaged = || Fault::damaged("its footer cannot be read");
    let end = file.size().checked_sub(TAIL_BYTES as u64).ok_or_else(damaged)?;
    let tail = file.read_at(end, TAIL_BYTES)?;
    let Some((length, b"PAR1")) = tail.split_first_chunk() else { return Err(damaged()) };
    let length = u64::from(u32::from_le_bytes(*length));
    let start = end.checked_sub(length).ok_or_else(damaged)?;
    let footer = file.read_at(start, if 2 * length > PARQUET_FOOTER_BYTES_MAX { 0 } else { length as usize })?;
    let mut walk = Walk { rest: &footer, bytes: 2 * length, ..Walk::default() };
    let is_sound = walk.value(STRUCT).is_some();
    if walk.groups.len() > PARQUET_DEPTH_MAX {
        return Err(Fault::whole(format!("its columns are nested over the limit of {PARQUET_DEPTH_MAX} deep")));
    } else if walk.bytes > PARQUET_FOOTER_BYTES_MAX {
        let (limit, cure) = (PARQUET_FOOTER_BYTES_MAX >> 20, "write fewer columns or row groups in a file");
        return Err(Fault::whole(format!("its footer is over the limit of {limit} MiB, once decoded; {cure}")));
    } else if !is_sound {
        return Err(damaged());
    }
    guarded("its footer", || {
        // With the schema that was measured, the library skips any other in the footer.
        let options = ArrowReaderOptions::new().with_parquet_schema(ParquetMetaDataReader::decode_schema(&footer)?);
        drop(footer);
        ArrowReaderMetadata::load(&super::ParquetBytes(file.clone()), options.with_skip_arrow_metadata(true))
    })
}

#[derive(Default)]
struct Walk<'a> {
    rest: &'a [u8],
    /// The numbers of the fields that lead to the value. The schema is 2, and the row groups are 4.
    path: Vec<i16>,
    /// What the library would take so far.
    bytes: u64,
    /// The schema's open groups: how many children each still has, and the bytes of its path.
    groups: Vec<(u64, u64)>,
    /// Of the schema's element that is being read.
    children: u64,
    name_bytes: u64,
}

impl Walk<'_> {
    /// `None` if it is damaged, or over a limit.
    fn value(&mut self, kind: u8) -> Option<()> {
        match kind {
            BYTE => self.skip(1)?,
            DOUBLE => self.skip(8)?,
            I16 | I32 | I64 if self.path == [2, 5] => self.children = u32::try_from(self.number()? / 2).ok()?.into(),
            I16 | I32 | I64 => _ = self.number()?,
            BINARY => {
                let length = self.number()?;
                self.skip(length)?;
                self.name_bytes += if self.path == [2, 4] { length } else { 0 };
            }
            LIST => self.list()?,
            STRUCT => self.fields()?,
            _ => return None,
        }
        (self.bytes <= PARQUET_FOOTER_BYTES_MAX).then_some(())
    }

    fn list(&mut self) -> Option<()> {
        let head = *self.rest.split_off_first()?;
        for _ in 0..if head >> 4 == 15 { self.number()? } else { (head >> 4).into() } {
            match head & 15 {
                TRUE | FALSE => self.skip(1)?,
                LIST => return None,
                kind => self.value(kind)?,
            }
            match self.path[..] {
                [2] => self.end_element()?,
                [4] | [4, 1] => self.bytes += CHUNK_BYTES,
                [_] => self.bytes += ITEM_BYTES,
                _ => self.bytes += size_of::<u64>() as u64,
            }
        }
        Some(())
    }

    fn fields(&mut self) -> Option<()> {
        let mut field = 0_i16;
        while let head @ 1.. = *self.rest.split_off_first()? {
            field = match head >> 4 {
                0 => self.number().map(|it| (it >> 1) as i16 ^ -((it & 1) as i16))?,
                step => field.checked_add(step.into())?,
            };
            self.path.push(field);
            if self.path.len() > THRIFT_DEPTH_MAX || !is_expected(&self.path, head & 15) {
                return None;
            } else if !matches!(head & 15, TRUE | FALSE) {
                self.value(head & 15)?;
            }
            self.path.pop();
        }
        Some(())
    }

    fn end_element(&mut self) -> Option<()> {
        while self.groups.pop_if(|(children, _)| *children == 0).is_some() {}
        let mut path_bytes = ITEM_BYTES + std::mem::take(&mut self.name_bytes);
        if let Some((children, above_bytes)) = self.groups.last_mut() {
            (*children, path_bytes) = (*children - 1, path_bytes + *above_bytes);
        }
        self.bytes += ELEMENT_BYTES + path_bytes;
        self.groups.push((std::mem::take(&mut self.children), path_bytes));
        (self.groups.len() <= PARQUET_DEPTH_MAX).then_some(())
    }

    /// Seven bits to a byte.
    fn number(&mut self) -> Option<u64> {
        let length = self.rest.iter().take(10).position(|&byte| byte < 0x80)? + 1;
        Some(self.rest.split_off(..length)?.iter().rfold(0, |number, &byte| number << 7 | u64::from(byte & 0x7f)))
    }

    fn skip(&mut self, bytes: u64) -> Option<()> {
        self.rest.split_off(..usize::try_from(bytes).ok()?).map(drop)
    }
}

/// The library reads a field that it knows by the type that it expects, so with another it would see other bytes than we do.
fn is_expected(path: &[i16], kind: u8) -> bool {
    match path {
        [2 | 4 | 5] | [4, 1] => kind == LIST,
        [1 | 3] | [2, 1..=3 | 5..=9] | [2, 10, 5, 1 | 2] | [2, 10, 18, 2] => matches!(kind, I16 | I32 | I64),
        [6] | [2, 4] | [2, 10, 17 | 18, 1] => kind == BINARY,
        [2, 10] | [2, 10, _] | [2, 10, 7 | 8, 2] | [2, 10, 7 | 8, 2, _] => kind == STRUCT,
        [2, 10, 7 | 8, 1] | [2, 10, 10, 2] => matches!(kind, TRUE | FALSE),
        [2, 10, 10 | 16, 1] => kind == BYTE,
        _ => true,
    }
}
