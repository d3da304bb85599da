//! Refuses a joined file whose parts differ. The other part would be skipped as titles or as a footer, or be read by the
//! wrong header.

use std::cell::LazyCell;

use arrow::datatypes::DataType;
use itertools::Itertools;

use super::CsvFile;
use crate::read::column::{Cells, Column, Quoting};
use crate::read::number::Numbers;
use crate::read::origin::Origin;
use crate::read::rows::{Span, content};
use crate::read::time::Times;
use crate::read::{Fault, header, sieve};

const OTHER_HEADER: &str = "it is a header that differs from the first; send the parts as separate files";
/// What meters write in place of a reading, in lower case.
const NO_READINGS: [&str; 12] =
    ["n/a", "#n/a", "na", "nan", "null", "none", "err", "error", "missing", "offline", "fault", "comm fail"];
/// In a table without times, so many like lines are rows.
const LIST_LINES_MIN: usize = 3;
/// `20270105` is a date.
const TIME_NUMBER_MIN: f64 = 1e7;

impl CsvFile {
    /// Whether a header could pass for a row. It fails to convert, unless every column is text or its name is a null marker.
    pub(super) fn may_convert_a_header(&self) -> bool {
        let is_marker = |key: &str| self.options.nulls.iter().any(|it| sieve::is_name(it.as_bytes(), key));
        self.typed_positions().next().is_none()
            || self.read_positions().iter().any(|&it| is_marker(&self.header.keys[it]))
    }

    /// Among the block's rows.
    pub(super) fn check_later_headers(&self) -> Result<(), Fault> {
        let (text, keys, read) = (&self.text.bytes, &self.header.keys, self.read_positions());
        // A single letter may be a value, as a phase is, and a number's name may be its unit.
        let is_number = |position| self.typed_positions().any(|it| it.0 == position && it.1.is_numeric());
        let telling = read.iter().copied().filter(|&it| keys[it].len() > 1 && !is_number(it)).collect_vec();
        let is_header = |row: &&[Span]| {
            telling.iter().any(|&it| sieve::is_name(row[it].of(text), &keys[it]))
                || match read[..] {
                    // One name may well be a value of another column.
                    [only] => {
                        sieve::is_name(row[only].of(text), &keys[only]) || keys.iter().all(|key| self.names(row, key))
                    }
                    _ => self.names_most(row, &read),
                }
        };
        let header = self.cells.chunks_exact(keys.len()).find(is_header);
        header.map_or(Ok(()), |row| Err(Fault::at(self.text.line_at(row[0].start), OTHER_HEADER)))
    }

    /// A row that cannot be read may be none, and change what the rows below it mean.
    pub(super) fn check_bad_row(&self, row: &[Span]) -> Result<(), Fault> {
        let cell = |position: usize| content(row[position].of(&self.text.bytes));
        let has_digit = |position: usize| cell(position).iter().any(u8::is_ascii_digit);
        let is_word = |position: usize| {
            cell(position).iter().find(|it| it.is_ascii_alphanumeric()).is_some_and(u8::is_ascii_alphabetic)
                && !NO_READINGS.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(cell(position)))
        };
        if self
            .typed_positions()
            .any(|(position, kind)| has_digit(position) && !(kind.is_numeric() && is_word(position)))
        {
            return Ok(());
        }
        let (read, typed) = (self.read_positions(), self.typed_positions().map(|it| it.0).collect_vec());
        let mut texts = read.iter().copied().filter(|position| !typed.contains(position));
        let has_times = self.typed_positions().any(|it| it.1.is_temporal());
        let names_no_meter = texts.all(|position| cell(position).is_empty() || (has_times && !has_digit(position)));
        let is_name = |&position: &usize| self.header.keys.iter().any(|key| self.names(&row[position..=position], key));
        let problem = if typed.iter().any(is_name) || self.names_most(row, &read) {
            OTHER_HEADER
        } else if read.len() > 1
            && names_no_meter
            && self.typed_positions().any(|it| it.1.is_numeric() && is_word(it.0))
        {
            "it has words in place of all its values; if this row gives units, remove it, and if it is a header, send \
             the parts as separate files"
        } else {
            return Ok(());
        };
        Err(Fault::at(self.text.line_at(row[0].start), problem))
    }

    /// The lines that begin at `starts` are to be skipped. Another part may have any width, order and delimiter.
    pub(super) fn check_skipped_lines(&self, starts: &[usize], place: &str) -> Result<(), Fault> {
        let (text, read) = (&self.text.bytes, self.read_positions());
        let filled = |row: &[Span]| row.iter().filter(|cell| !content(cell.of(text)).is_empty()).count();
        let has_digit = |cell: &Span| cell.of(text).iter().any(u8::is_ascii_digit);
        let has_clock = |text: &[u8]| text.windows(3).any(|it| matches!(it, [b'0'..=b'9', b':', b'0'..=b'9']));
        let rows_have_clocks = LazyCell::new(|| has_clock(text));
        let is_days_total = |row: &[Span]| {
            filled(row) < read.len() && !row.iter().any(|it| has_clock(it.of(text))) && *rows_have_clocks
        };
        for delimiter in [self.header.delimiter].into_iter().chain(*b",;\t|").unique() {
            let rows = starts.iter().filter_map(|&start| header::row_at(text, start, delimiter));
            let rows = rows.filter(|row| filled(row) > 1).collect_vec();
            let has_header = |run: &[Vec<Span>]| {
                // A block of the file's details may name its meter and give a date, but it has no column for the rows' times.
                let dated = || self.typed_positions().filter(|it| is_dated(it.1));
                let is_row = |names: &[Span], row: &[Span]| match self.has_any_time(row) {
                    Some(true) => dated().any(|it| self.names(names, &self.header.keys[it.0])),
                    has_time => has_time.is_none() && !self.names_most(row, &read),
                };
                run.windows(2).position(|pair| self.names_most(&pair[0], &read) && is_row(&pair[0], &pair[1]))
            };
            let has_rows = |run: &[Vec<Span>]| {
                // As in `Start,2027-01-05,Interval,15`. Rows would repeat some word.
                let names = || run.iter().flat_map(|row| row.iter().step_by(2)).filter(|it| it.end > it.start);
                let lacks_name = |pair: &[Span]| filled(&pair[..1]) < filled(&pair[1..]);
                let are_pairs = filled(&run[0]) >= 4
                    && !run.iter().flat_map(|row| row.chunks(2)).any(lacks_name)
                    && !names().any(has_digit)
                    && names().map(|it| it.of(text)).all_unique();
                let is_row = |row: &Vec<Span>| match self.has_any_time(row) {
                    Some(has_time) => has_time && self.has_time_and_number(row) && !is_days_total(row),
                    None => has_digit(&row[0]) && filled(row) * 2 > read.len(),
                };
                let rows = run.iter().positions(is_row).filter(|_| !are_pairs).collect_vec();
                // Two may be summaries, such as `Peak` and `Least`, each with its time.
                let are_timed = rows.iter().all(|&it| has_digit(&run[it][0]) && self.has_any_time(&run[it]).is_some());
                rows.first().copied().filter(|_| rows.len() >= if are_timed { 2 } else { LIST_LINES_MIN })
            };
            let mut runs = rows.chunk_by(|one, next| one.len() == next.len());
            if let Some(first) = runs.find_map(|run| Some(run[has_header(run).or_else(|| has_rows(run))?][0])) {
                let cure = "send the parts as separate files or, if these lines are no rows, declare comment";
                let problem = format!("a part with other columns stands {place}; {cure}");
                return Err(Fault::at(self.text.line_at(first.start), problem));
            }
        }
        Ok(())
    }

    pub(super) fn read_positions(&self) -> Vec<usize> {
        self.header.origins.iter().flat_map(Origin::positions).collect()
    }

    pub(super) fn typed_positions(&self) -> impl Iterator<Item = (usize, &DataType)> {
        let columns = self.assembler.columns().map(|it| it.0.data_type()).zip(&self.header.origins);
        let typed = columns.filter(|(kind, _)| **kind != DataType::Utf8);
        typed.flat_map(|(kind, origin)| origin.positions().into_iter().map(move |position| (position, kind)))
    }

    fn names(&self, row: &[Span], key: &str) -> bool {
        !key.is_empty() && row.iter().any(|cell| sieve::is_name(cell.of(&self.text.bytes), key))
    }

    /// Whether it has the names of half of these columns, and of two at least.
    fn names_most(&self, row: &[Span], positions: &[usize]) -> bool {
        let count = positions.iter().filter(|&&position| self.names(row, &self.header.keys[position])).count();
        count >= positions.len().div_ceil(2).max(2)
    }

    /// `None` if the file's rows have no date either.
    fn has_any_time(&self, row: &[Span]) -> Option<bool> {
        self.typed_positions().any(|it| is_dated(it.1)).then(|| row.iter().any(|&cell| self.is_time(cell)))
    }

    fn has_time_and_number(&self, row: &[Span]) -> bool {
        let time = row.iter().position(|&cell| self.is_time(cell));
        let is_number = |cell: &Span| {
            let marks = [Numbers::new(&self.options), Numbers::PLAIN, Numbers::WITH_COMMA];
            marks.iter().any(|it| it.float::<f64>(content(cell.of(&self.text.bytes))).is_ok())
        };
        row.iter().positions(is_number).any(|position| Some(position) != time)
    }

    fn is_time(&self, cell: Span) -> bool {
        let (text, options) = (&self.text.bytes, &self.options);
        let cells = Cells { text, spans: &[cell], position: 0, width: 1, quoting: Quoting::Csv };
        let mut dated = self.assembler.columns().filter(|it| is_dated(it.0.data_type()));
        let reads =
            |(field, markers)| Column { cells, field, options, numbers: Numbers::PLAIN, markers }.convert().is_ok();
        // Any number would read as a Unix time.
        let is_small = Numbers::PLAIN.float::<f64>(content(cell.of(text))).is_ok_and(|it| it < TIME_NUMBER_MIN);
        !is_small
            && cell.of(text).iter().any(u8::is_ascii_digit)
            && (dated.any(reads) || Times::new(options).date(content(cell.of(text))).is_ok())
    }
}

fn is_dated(kind: &DataType) -> bool {
    matches!(kind, DataType::Timestamp(..) | DataType::Date32)
}
