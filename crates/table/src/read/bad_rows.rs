//! Takes the rows with a value that cannot be read out of a batch, so that one bad meter does not cost the others theirs.

use std::ops::Range;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::TimestampMicrosecondType;
use xorcast_model::writes::Refusals;

use super::assemble::{Assembler, BadValue};
use super::column::Converted;
use super::rows::Span;
use super::{Fault, blocks};
use crate::Table;

/// A conversion names one bad row and starts again, so the rows are searched a few at a time.
const SEARCHED_ROWS: usize = 16;

/// The rows that were set aside since the reader was last asked.
#[derive(Default)]
pub struct BadRows {
    pub refusals: Refusals,
    /// Their lines as the file has them, to stand below [`super::Reader::head`].
    pub csv: Vec<u8>,
    /// The same for the rows that have no plausible time. Those stay in their batches.
    pub stray_csv: Vec<u8>,
    /// The time column, and its plausible microseconds.
    pub(super) plausible: Option<(usize, Range<i64>)>,
}

/// The lines are kept in UTF-8, whose mark goes before the encoding that the table declares.
pub(super) fn head(table: &Table, header: Vec<u8>) -> Vec<u8> {
    if table.options.encoding.is_some() { [blocks::MARK, &header].concat() } else { header }
}

impl BadRows {
    pub(super) fn add(&mut self, line: impl AsRef<[u8]>, fault: impl FnOnce() -> Fault) {
        self.csv.extend(line.as_ref().iter().chain(b"\n"));
        self.refusals.add(|| fault().in_file("").to_string());
    }

    pub(super) fn note_strays<L: AsRef<[u8]>>(&mut self, batch: &RecordBatch, line_of: impl Fn(usize) -> L) {
        let Some((column, plausible)) = &self.plausible else { return };
        for (row, time_us) in batch.column(*column).as_primitive::<TimestampMicrosecondType>().iter().enumerate() {
            if !time_us.is_some_and(|it| plausible.contains(&it)) {
                self.stray_csv.extend(line_of(row).as_ref().iter().chain(b"\n"));
            }
        }
    }
}

/// A batch's good rows, and what is wrong with each of the others.
pub(super) struct Sifted {
    pub columns: Vec<Converted>,
    /// In order of row.
    pub bad: Vec<BadValue>,
    /// Where each good row was. It is empty if none is bad.
    kept: Vec<usize>,
    row_count: usize,
}

impl Sifted {
    /// `convert` is given the rows to take, or `None` for all.
    pub fn new(
        assembler: &Assembler,
        row_count: usize,
        convert: impl Fn(Option<&[usize]>) -> Result<Vec<Converted>, BadValue>,
    ) -> Result<Self, BadValue> {
        let convert = |rows: Option<&[usize]>| {
            convert(rows).and_then(|columns| assembler.check_nulls(&columns).map(|()| columns))
        };
        if let Ok(columns) = convert(None) {
            return Ok(Self { columns, bad: Vec::new(), kept: Vec::new(), row_count });
        }
        let (mut bad, mut kept) = (Vec::new(), Vec::new());
        for start in (0..row_count).step_by(SEARCHED_ROWS) {
            let mut rows = Vec::from_iter(start..row_count.min(start + SEARCHED_ROWS));
            while let Some(Err(mut value)) = (!rows.is_empty()).then(|| convert(Some(&rows))) {
                value.cell.row = rows.remove(value.cell.row);
                bad.push(value);
            }
            kept.extend(rows);
        }
        bad.sort_by_key(|value| value.cell.row);
        let columns = convert(Some(&kept)).map_err(|value| in_batch(&kept, value))?;
        Ok(Self { columns, bad, kept, row_count })
    }

    pub fn of_cells(
        assembler: &Assembler,
        cells: &[Span],
        width: usize,
        convert: impl Fn(&[Span]) -> Result<Vec<Converted>, BadValue>,
    ) -> Result<Self, BadValue> {
        Self::new(assembler, cells.len() / width, |rows| match rows {
            None => convert(cells),
            Some(rows) => convert(&Vec::from_iter(rows.iter().flat_map(|row| &cells[row * width..][..width]).copied())),
        })
    }

    /// What is wrong with the rows together, such as a local time that the clocks passed twice, is still the whole file's fault.
    /// Also gives where each row of the batch was before the sifting.
    pub fn assemble(
        self,
        assembler: &mut Assembler,
    ) -> Result<(RecordBatch, impl Fn(usize) -> usize + use<>), BadValue> {
        let Self { columns, bad, mut kept, row_count } = self;
        let (batch, fillers) = assembler.assemble_without_fillers(columns).map_err(|value| in_batch(&kept, value))?;
        assert_eq!(row_count, batch.num_rows() + bad.len() + fillers.len(), "every row is accounted for");
        if !fillers.is_empty() {
            let rows = (0..row_count - bad.len()).filter(|row| fillers.binary_search(row).is_err());
            kept = rows.map(|row| kept.get(row).copied().unwrap_or(row)).collect();
        }
        Ok((batch, move |row: usize| kept.get(row).copied().unwrap_or(row)))
    }
}

fn in_batch(kept: &[usize], mut value: BadValue) -> BadValue {
    value.cell.row = kept.get(value.cell.row).copied().unwrap_or(value.cell.row);
    value
}
