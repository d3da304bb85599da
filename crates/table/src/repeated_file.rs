//! Chooses the options for a file that comes again. Its stored values must stay, but an added column may need later options.

use ring::digest::{Context, SHA256};
use xorcast_model::CheckedPath;
use xorcast_model::engine::{Gain, Rereading, Result};

use crate::{Table, write_csv_rows};

/// A file's good rows, with a digest of the columns that have been stored and one of the others.
struct Values {
    rows: usize,
    stored: Vec<u8>,
    added: Vec<u8>,
}

impl Table {
    /// This table first read the file, which has since been stored with the columns of `stored`.
    pub fn plan_rereading(&self, stored: &Self, present: &Self, path: &CheckedPath, name: &str) -> Result<Rereading> {
        let (narrow, wide) = (self.with_columns_of(stored)?, self.with_columns_of(present)?);
        let by = |table: &Self, gain| Ok(Rereading { definition: table.definition().to_owned(), gain });
        let width = narrow.schema().fields().len();
        if wide.read(path, name).is_ok_and(|reader| reader.width <= width) {
            return by(&wide, Gain::Nothing);
        } else if wide.definition() == present.definition() {
            return by(&wide, Gain::Columns);
        }
        match [&narrow, &wide, present].map(|table| table.values(width, path, name)) {
            [Some(then), _, Some(now)] if then.stored == now.stored => by(present, Gain::ColumnsByPresentOptions),
            [_, Some(first), Some(now)] if first.rows == now.rows && first.added != now.added => {
                by(&wide, Gain::Ambiguous)
            }
            _ => by(&wide, Gain::Columns),
        }
    }

    fn values(&self, stored_width: usize, path: &CheckedPath, name: &str) -> Option<Values> {
        let mut reader = self.read(path, name).ok()?.setting_bad_rows_aside();
        let sides = [0..stored_width, stored_width..self.schema().fields().len()];
        let (mut sides, mut rows) = (sides.map(|columns| (Vec::from_iter(columns), Context::new(&SHA256))), 0);
        while let Some(batch) = reader.next().transpose().ok()? {
            reader.take_bad_rows();
            rows += batch.num_rows();
            for (columns, digest) in sides.iter_mut().filter(|(columns, _)| !columns.is_empty()) {
                let mut text = Vec::new();
                write_csv_rows(&batch.project(columns).ok()?, &mut text).ok()?;
                digest.update(&text);
            }
        }
        let [stored, added] = sides.map(|(_, digest)| digest.finish().as_ref().to_vec());
        Some(Values { rows, stored, added })
    }
}
