//! Takes the rows with a value that cannot be read out of a batch, so that one bad meter does not cost the others theirs.

use arrow::array::Array;
use itertools::Itertools;
use xorcast_model::writes::Refusals;

use super::assemble::{Assembler, BadValue};
use super::column::{BadCell, Converted};
use super::rows::Span;
use super::{Fault, advice};

/// A conversion names one bad row and starts again, so the rows are searched a few at a time.
const SEARCHED_ROWS: usize = 16;

/// The rows that were set aside since the reader was last asked.
#[derive(Default)]
pub struct BadRows {
    pub refusals: Refusals,
    /// Their cells as the file has them, in the table's order, and without a header.
    pub csv: Vec<u8>,
}

impl BadRows {
    pub(super) fn add(&mut self, cells: impl Iterator<Item = String>, fault: impl FnOnce() -> Fault) {
        let quoted = |cell: String| match cell.contains([',', '"', '\n', '\r']) {
            true => format!("\"{}\"", cell.replace('"', "\"\"")),
            false => cell,
        };
        self.csv.extend(cells.map(quoted).join(",").bytes().chain([b'\n']));
        self.refusals.add(|| fault().in_file("").to_string());
    }
}

/// A batch's good rows, and what is wrong with each of the others.
pub(super) struct Sifted {
    pub columns: Vec<Converted>,
    /// In order of row.
    pub bad: Vec<BadValue>,
    /// Where each good row was. It is empty if none is bad.
    kept: Vec<usize>,
}

impl Sifted {
    /// `convert` is given the rows to take, or `None` for all.
    pub fn new(
        assembler: &Assembler,
        row_count: usize,
        convert: impl Fn(Option<&[usize]>) -> Result<Vec<Converted>, BadValue>,
    ) -> Result<Self, BadValue> {
        let convert = |rows: Option<&[usize]>| convert(rows).and_then(|columns| check_nulls(assembler, columns));
        if let Ok(columns) = convert(None) {
            return Ok(Self { columns, bad: Vec::new(), kept: Vec::new() });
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
        Ok(Self { columns, bad, kept })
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
    pub fn assemble(self, assembler: &mut Assembler) -> Result<arrow::array::RecordBatch, BadValue> {
        assembler.assemble(self.columns).map_err(|value| in_batch(&self.kept, value))
    }

    /// Where a good row was before the sifting.
    pub fn places(&self) -> impl Fn(usize) -> usize + use<> {
        let kept = self.kept.clone();
        move |row| kept.get(row).copied().unwrap_or(row)
    }
}

fn in_batch(kept: &[usize], mut value: BadValue) -> BadValue {
    value.cell.row = kept.get(value.cell.row).copied().unwrap_or(value.cell.row);
    value
}

fn check_nulls(assembler: &Assembler, columns: Vec<Converted>) -> Result<Vec<Converted>, BadValue> {
    for (column, ((field, _), Converted { array, .. })) in assembler.columns().zip(&columns).enumerate() {
        if !field.is_nullable() && array.null_count() > 0 {
            let row = (0..array.len()).find(|&row| array.is_null(row)).unwrap_or_default();
            return Err(BadValue { column, cell: BadCell { row, problem: advice::MISSING.into() } });
        }
    }
    Ok(columns)
}
