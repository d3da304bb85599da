//! Spells the rows that are set aside as CSV, so that the table reads the same values from that.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, TimestampMicrosecondType};
use arrow::util::display::array_value_to_string;
use chrono::{DateTime, NaiveDate, SecondsFormat};
use itertools::Itertools;

use super::ParquetFile;
use crate::SECOND_US;
use crate::definition::match_key;
use crate::read::bad_rows;
use crate::read::origin::Origin;
use crate::read::parquet_column::Target;
use crate::read::time::swaps_iso_dates;

impl ParquetFile {
    pub fn head(&self) -> Vec<u8> {
        let names = self.cells().into_iter().map(|(name, ..)| name);
        bad_rows::head(&self.declared, (self.joined(names) + "\n").into())
    }

    pub(super) fn line_of(&self, batch: &[ArrayRef], int96: Option<&[ArrayRef]>, row: usize) -> String {
        let one = |arrays: &[ArrayRef]| arrays.iter().map(|array| array.slice(row, 1)).collect_vec();
        let (batch, int96) = (one(batch), int96.map(one));
        self.joined(self.cells().into_iter().map(|(_, column, root)| match (root, &self.origins[column]) {
            (Some(root), _) => {
                self.array(&batch, int96.as_deref(), root).map(|value| self.spelled(&value, column)).unwrap_or_default()
            }
            (None, Origin::Folder(value)) => value.clone(),
            (None, _) => String::new(),
        }))
    }

    /// Of a line: each one's name, the table's column that it is for, and the file's that it is from.
    fn cells(&self) -> Vec<(String, usize, Option<usize>)> {
        let mut cells = Vec::new();
        for (column, ((field, _), origin)) in self.assembler.columns().zip(&self.origins).enumerate() {
            cells.extend(origin.positions().into_iter().map(|root| (self.keys[root].clone(), column, Some(root))));
            cells.extend(matches!(origin, Origin::Folder(_)).then(|| (match_key(field.name()), column, None)));
        }
        cells.into_iter().unique_by(|(name, ..)| name.clone()).collect()
    }

    fn spelled(&self, value: &ArrayRef, column: usize) -> String {
        let (field, markers) = self.assembler.columns().nth(column).expect("it is one of the table's");
        let (declared, options) = (&self.declared.options, &self.table.options);
        let target = Target { field, options, markers, is_stored: self.is_stored };
        let read = || target.convert(value).ok().map(|it| it.array).filter(|it| it.is_valid(0));
        // A float of 32 bits has more digits once it is widened.
        let widened = (field.data_type().is_floating() && value.data_type().is_floating()).then(read).flatten();
        let text = array_value_to_string(widened.as_ref().unwrap_or(value), 0).unwrap_or_default();
        let is_start = Some(column) == self.declared.time_column() && options.interval_end_s.is_none();
        let text = match (field.data_type(), declared.decimal_mark, declared.interval_end_s) {
            (DataType::Utf8, ..) => read().map_or(text, |it| it.as_string::<i32>().value(0).into()),
            (kind, Some(mark), _) if kind.is_numeric() && value.data_type().is_numeric() => {
                text.replace('.', &mark.to_string())
            }
            (.., Some(length_s)) if is_start => {
                let start_us = read().map(|it| it.as_primitive::<TimestampMicrosecondType>().value(0));
                let end = start_us.and_then(|it| DateTime::from_timestamp_micros(it + i64::from(length_s) * SECOND_US));
                end.map_or(text, |it| it.to_rfc3339_opts(SecondsFormat::AutoSi, true))
            }
            _ => value.as_binary_opt::<i32>().map_or(text, |it| String::from_utf8_lossy(it.value(0)).into()),
        };
        let formats = [&declared.timestamp_format, &declared.date_format];
        let would_be_swapped = value.data_type().is_temporal() && formats.into_iter().flatten().any(swaps_iso_dates);
        match NaiveDate::parse_and_remainder(&text, "%F")
            .ok()
            .filter(|_| would_be_swapped && field.data_type().is_temporal())
        {
            Some((date, time)) => format!("{}{}", date.format("%d %b %Y"), time.replace('T', " ")),
            None => text,
        }
    }

    fn joined(&self, cells: impl Iterator<Item = String>) -> String {
        let delimiter = char::from(self.declared.options.delimiter.unwrap_or(b','));
        let quoted = |cell: String| match cell.contains([delimiter, '"', '\n', '\r']) {
            true => format!("\"{}\"", cell.replace('"', "\"\"")),
            false => cell,
        };
        cells.map(quoted).join(&delimiter.to_string())
    }
}
