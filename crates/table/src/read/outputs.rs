//! A CSV output has the very bytes that a meter could send. Where the table would change its values, only its sender can tell.

use std::hash::{DefaultHasher, Hash, Hasher};

use arrow::array::AsArray;
use xorcast_model::CheckedPath;

use super::origin::Origin;
use super::{Source, open};
use crate::{Rereading, Table};

/// How an output spells a time.
#[derive(Clone, Copy, PartialEq)]
enum Spelling {
    WithZone,
    /// As `COPY ... TO` does.
    Bare,
}

impl Table {
    /// Whether the file is spelled as an output, and would not be read as one. Any fault shows when it is read.
    pub fn may_be_output(&self, path: impl Into<CheckedPath>, name: &str) -> bool {
        let (path, options) = (&path.into(), &self.options);
        let Some(spelling) = self.spelling_of_times(path, name) else { return false };
        let moves = |rereading| rereading != Rereading::LocalTime || spelling == Spelling::Bare;
        if self.schema().fields().iter().filter_map(|it| self.rereading(it.name())).any(moves) {
            return true;
        }
        let skips_lines = !options.comments.is_empty() || !options.footers.is_empty();
        (skips_lines || options.encoding.is_some() || options.header.is_some() || !options.nulls.is_empty())
            && self.for_outputs().strict().texts_in(path, name).is_some_and(|it| Some(it) != self.texts_in(path, name))
    }

    /// An output has no bad rows.
    fn strict(mut self) -> Self {
        self.options.bad_rows_ppm = 0;
        self
    }

    fn spelling_of_times(&self, path: &CheckedPath, name: &str) -> Option<Spelling> {
        // A comment may hide an output's header.
        let opened = open(self, path, name).or_else(|_| open(&self.for_outputs(), path, name));
        let Ok(Source::Csv(file)) = opened else { return None };
        let Origin::Column(position) = file.header.origins[self.time_column()?] else { return None };
        let cell = file.first_cell(position).filter(|_| file.header.span.start == 0)?;
        match &Vec::from_iter(cell.iter().map(|byte| if byte.is_ascii_digit() { b'0' } else { *byte }))[..] {
            b"0000-00-00T00:00:00Z" | b"0000-00-00T00:00:00.000000Z" if file.header.delimiter == b',' => {
                Some(Spelling::WithZone)
            }
            b"0000-00-00 00:00:00.000000+00" => Some(Spelling::WithZone),
            b"0000-00-00 00:00:00.000000" => Some(Spelling::Bare),
            _ => None,
        }
    }

    /// The number of rows, and a hash of each column's texts. A number that marks NULL is a reading of no such table,
    /// so it shows a meter's file.
    fn texts_in(&self, path: &CheckedPath, name: &str) -> Option<(usize, Vec<u64>)> {
        let (mut rows, mut hashers) = (0, vec![DefaultHasher::new(); self.schema().fields().len()]);
        for batch in self.read(path.clone(), name).ok()? {
            let batch = batch.ok()?;
            rows += batch.num_rows();
            for (column, hasher) in batch.columns().iter().zip(&mut hashers) {
                column.as_string_opt::<i32>().into_iter().flatten().for_each(|text| text.hash(hasher));
            }
        }
        Some((rows, hashers.iter().map(Hasher::finish).collect()))
    }
}
