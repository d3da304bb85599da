//! Rows whose values come with their names, as in JSON and the line protocol. They become cells, and are read as a file's are.

use std::fmt::Display;

use arrow::array::RecordBatch;
use arrow::compute::is_null;
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::{DataType, SchemaRef};
use rustc_hash::FxHashMap;
use xorcast_model::engine::{EngineError, Result};
use xorcast_model::writes::Refusals;

use crate::definition::match_key;
use crate::limits::PARQUET_ROW_BYTES_MAX;
use crate::options::Options;
use crate::read::assemble::{self, Assembler, BadValue};
use crate::read::bad_rows::Sifted;
use crate::read::column::{BadCell, Cells, Column, Converted, Quoting};
use crate::read::number::Numbers;
use crate::read::origin;
use crate::read::rows::{Span, content};
use crate::read::thousands::{self, Thousands};
use crate::{Table, excerpt};

const BATCH_CELLS: usize = 1 << 15;
const BATCH_BYTES: usize = 1 << 20;
const NAMES_KEPT_MAX: usize = 2_000;

/// Cuts some bytes into records. It converts nothing.
pub trait Format: Clone + Send + 'static {
    fn cut(&self, records: &mut Records) -> Result<()>;
}

/// What becomes of a time that only the other rows could settle, if they do not.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Doubts {
    /// It refuses every row.
    AsInFile,
    /// A row in an hour that the clocks repeat is bad.
    BadLocalTimes,
    /// So is one such as `09:00-10:00`.
    BadIntervalsToo,
}

/// Takes good rows, what says where each is, and whether they end a piece of the input.
pub type RowSink<'a> = &'a mut dyn FnMut(&RecordBatch, &dyn Fn(usize) -> String, bool) -> Result<()>;

pub struct LeftOut {
    pub bad: Refusals,
    pub unread_columns: Vec<String>,
    pub has_doubled_backslash: bool,
}

pub fn read(table: &Table, format: &impl Format, doubts: Doubts, sink: RowSink) -> Result<LeftOut> {
    let mut table = table.clone();
    table.options.repeated_hour.take_if(|_| doubts != Doubts::AsInFile);
    let mut records = Records::new(&table, doubts, sink);
    if let Some(spring_ends) = records.assembler.spring_ends() {
        let (table, format) = (table.clone(), format.clone());
        spring_ends.look_ahead_with(move || {
            let ignore: RowSink = &mut |_, _, _| Ok(());
            let mut again = Records::new(&table, doubts, ignore);
            again.assembler.spring_ends()?.is_looking_ahead = true;
            // The first reading will meet any fault too, and report it.
            _ = format.cut(&mut again).and_then(|()| again.convert(true));
            again.assembler.spring_ends().map(std::mem::take)
        });
    }
    format.cut(&mut records)?;
    records.convert(true)?;
    records.assembler.finish().map_err(|fault| fault.in_file(super::BODY))?;
    let mut unread = Vec::from_iter(records.columns.into_iter().filter(|it| it.1.is_none()).map(|it| it.0));
    unread.sort();
    Ok(LeftOut {
        bad: records.bad,
        unread_columns: origin::unread(&unread, &[]),
        has_doubled_backslash: records.has_doubled_backslash,
    })
}

pub struct Records<'a> {
    pub table: &'a Table,
    /// For the time column, which the line protocol does not spell as the table declares.
    pub time_options: Options,
    /// What a record's number counts.
    pub unit: &'static str,
    /// In a tag that is stored.
    pub has_doubled_backslash: bool,
    sink: RowSink<'a>,
    doubts: Doubts,
    assembler: Assembler,
    thousands: Thousands,
    schema: SchemaRef,
    /// The place of each match key among a record's cells.
    places: FxHashMap<String, usize>,
    /// The table's columns, and perhaps a date and a time.
    width: usize,
    columns: FxHashMap<String, Option<usize>>,
    text: Vec<u8>,
    /// Those of the whole records, and then of the one that is being made.
    spans: Vec<Span>,
    numbers: Vec<u64>,
    draft: Draft,
    bad: Refusals,
}

/// The record that is being made.
#[derive(Default)]
struct Draft {
    text_start: usize,
    has_unread_value: bool,
    names_reading: bool,
    readings_in_tags: usize,
    /// A name that may be a misspelling.
    suspect: Option<String>,
    /// In a table with a version: the columns that it names, though perhaps with a NULL.
    named: Vec<usize>,
    column_with_two_values: Option<usize>,
    /// A bare number says nothing of how texts are spelled.
    has_fraction_as_text: bool,
}

impl<'a> Records<'a> {
    fn new(table: &'a Table, doubts: Doubts, sink: RowSink<'a>) -> Self {
        let schema = table.schema();
        let places = FxHashMap::from_iter(schema.fields().iter().map(|field| match_key(field.name())).zip(0..));
        let (columns, text, numbers, draft, bad) = Default::default();
        let mut thousands = Thousands::default();
        thousands.small_texts = table.options.is_any_batch.then(Default::default);
        Self {
            table,
            time_options: table.options.clone(),
            unit: "line",
            has_doubled_backslash: false,
            sink,
            doubts,
            assembler: Assembler::new(table),
            thousands,
            places,
            width: schema.fields().len(),
            spans: vec![Span::default(); schema.fields().len()],
            schema,
            columns,
            text,
            numbers,
            draft,
            bad,
        }
    }

    /// Lets a record give its time by the table's `timestamp_columns`. Call it before the first.
    pub fn take_dates_and_times(&mut self) {
        for key in &self.table.options.timestamp_columns {
            self.places.entry(key.clone()).or_insert(self.width);
            self.width += 1;
        }
        self.spans.resize(self.width, Span::default());
    }

    /// The place for a value of this name. If there is none, the value is not stored.
    pub fn column(&mut self, name: &str) -> Option<usize> {
        let column = self.place(name);
        self.draft.has_unread_value |= column.is_none();
        if column.is_none() && self.draft.suspect.is_none() && self.table.suspects(name) {
            self.draft.suspect = Some(name.to_owned());
        }
        self.draft.names_reading |= column.is_some_and(|it| self.table.is_reading(it));
        column
    }

    /// The same for a tag, which only says whose the line's values are.
    pub fn tag_column(&mut self, name: &str) -> Option<usize> {
        let column = self.place(name);
        self.draft.readings_in_tags += usize::from(column.is_some_and(|it| self.table.is_reading(it)));
        column
    }

    fn place(&mut self, name: &str) -> Option<usize> {
        let column = self.columns.get(name).copied().unwrap_or_else(|| {
            let column = self.places.get(&match_key(name)).copied();
            if self.columns.len() < NAMES_KEPT_MAX {
                self.columns.insert(name.to_owned(), column);
            }
            column
        });
        self.draft.named.extend(column.filter(|_| self.table.key().is_some_and(|it| it.version.is_some())));
        column
    }

    /// A bare number always has a point. It is given the table's decimal mark, by which text is read too.
    pub fn set_number(&mut self, column: usize, number: &str) {
        let kind = self.schema.fields().get(column).map_or(&DataType::Utf8, |field| field.data_type());
        match self.table.options.decimal_mark {
            Some(mark) if kind.is_numeric() => {
                self.set_word(column, &number.replace('.', mark.encode_utf8(&mut [0; 4])))
            }
            // With two places it cannot pass for thousands.
            _ if thousands::is_doubtful(kind, number.as_bytes()) => self.set_word(column, &number[..number.len() - 1]),
            _ => self.set_word(column, number),
        }
    }

    /// For a whole number, or anything else that has no quotes or spaces.
    pub fn set_word(&mut self, column: usize, word: &str) {
        let (span, start) = (&mut self.spans[self.numbers.len() * self.width + column], self.text.len() as u32);
        if span.start == span.end {
            self.text.extend_from_slice(word.as_bytes());
            *span = Span { start, end: self.text.len() as u32 };
        } else if !word.is_empty() && span.of(&self.text) != word.as_bytes() {
            self.draft.column_with_two_values = Some(column);
        }
    }

    pub fn set_text(&mut self, column: usize, text: &str) {
        if let Some(columns) =
            self.thousands.small_texts.as_mut().filter(|_| thousands::is_first_group(text.trim().as_bytes()))
        {
            columns.insert(column);
        }
        self.draft.has_fraction_as_text |=
            self.schema.fields().get(column).is_some_and(|it| it.data_type().is_numeric())
                && thousands::is_fraction(text.trim().as_bytes());
        match text.contains('"') {
            true => self.set_word(column, &format!("\"{}\"", text.replace('"', "\"\""))),
            false => self.set_word(column, text),
        }
    }

    /// No point in this record groups thousands, whatever other records have.
    pub fn trust_points(&mut self) {
        let (options, cells) = (&self.table.options, &mut self.spans[self.numbers.len() * self.width..]);
        for (span, (field, markers)) in cells.iter_mut().zip(self.assembler.columns()) {
            let number = content(span.of(&self.text));
            if options.decimal_mark.is_none()
                && thousands::is_doubtful(field.data_type(), number)
                && !markers.has(number, Numbers::PLAIN, options)
            {
                let (start, two_places) = (self.text.len() as u32, number[..number.len() - 1].to_vec());
                self.text.extend(two_places);
                *span = Span { start, end: self.text.len() as u32 };
            }
        }
    }

    /// Ends the record, whose place in the body is `number`.
    pub fn keep(&mut self, number: u64) -> Result<()> {
        self.choose_time();
        if let Some(problem) = self.problem() {
            self.refuse(number, problem);
            return Ok(());
        }
        if self.table.options.is_any_batch && self.draft.has_fraction_as_text {
            self.trust_points();
        }
        self.numbers.push(number);
        if self.spans.len() >= BATCH_CELLS || self.text.len() >= BATCH_BYTES {
            self.convert(false)?;
        }
        self.spans.resize((self.numbers.len() + 1) * self.width, Span::default());
        self.draft = Draft { text_start: self.text.len(), ..Draft::default() };
        Ok(())
    }

    pub fn refuse(&mut self, number: u64, problem: impl Display) {
        self.spans[self.numbers.len() * self.width..].fill(Span::default());
        self.text.truncate(self.draft.text_start);
        self.draft = Draft { text_start: self.text.len(), ..Draft::default() };
        self.bad.add(|| format!("{} {number}: {problem}", self.unit));
    }

    /// Leaves the record's time either in its own cell, or in the last two.
    fn choose_time(&mut self) {
        let first = self.schema.fields().len();
        let Some(whole) = self.table.time_column().filter(|_| self.width > first) else { return };
        let cells = &mut self.spans[self.numbers.len() * self.width..];
        let [date, time] = [0, 1].map(|part| self.places[&self.table.options.timestamp_columns[part]]);
        let has = |place: usize| cells[place].end > cells[place].start;
        if has(date) && has(time) && (!has(whole) || [date, time].contains(&whole)) {
            (cells[first], cells[first + 1], cells[whole]) = (cells[date], cells[time], Span::default());
        } else {
            cells[first..].fill(Span::default());
        }
    }

    /// With the record as a whole.
    pub fn problem(&self) -> Option<String> {
        let columns = 0..self.schema.fields().len();
        let is_reading = |column: &usize| self.table.is_reading(*column);
        if self.table.options.minds_only_times {
            return None;
        } else if let Some(column) = self.draft.column_with_two_values {
            let name = self.places.iter().find(|it| *it.1 == column).map_or("", |it| it.0);
            return Some(format!("it has two values for {}; give one another name", excerpt(name.as_bytes())));
        } else if (self.text.len() - self.draft.text_start) as u64 > PARQUET_ROW_BYTES_MAX {
            return Some(format!("it is over the limit of {} MiB a row", PARQUET_ROW_BYTES_MAX >> 20));
        } else if self.draft.has_unread_value
            && !self.draft.names_reading
            && columns.clone().filter(is_reading).count() > self.draft.readings_in_tags
        {
            return Some(self.table.lack_of_readings());
        } else if let Some(unknown) = &self.draft.suspect
            && let Some(omitted) =
                columns.clone().filter(|&it| self.table.is_beyond_key(it)).find(|it| !self.draft.named.contains(it))
        {
            return Some(self.table.misspelling(unknown, omitted));
        }
        None
    }

    /// Hands on the whole records so far.
    pub fn convert(&mut self, ends_piece: bool) -> Result<()> {
        self.spans.truncate(self.numbers.len() * self.width);
        let (text, spans, numbers) =
            (std::mem::take(&mut self.text), std::mem::take(&mut self.spans), std::mem::take(&mut self.numbers));
        (self.spans, self.draft) = (vec![Span::default(); self.width], Draft::default());
        let all = Cells { text: &text, spans: &spans, position: 0, width: self.width, quoting: Quoting::Csv };
        let doubtful = self.thousands.doubtful_columns(
            &self.assembler,
            &self.table.options,
            spans.iter().map(|span| span.of(&text)),
            |position| Some(Cells { position, ..all }.iter()),
        );
        let convert = |spans: &[Span]| self.columns_of(Cells { spans, ..all }, &doubtful);
        let sifted = Sifted::of_cells(&self.assembler, &spans, self.width, convert);
        let unit = self.unit;
        let reason = |assembler: &Assembler, BadValue { column, cell }: &BadValue| {
            format!("{unit} {}, {}: {}", numbers[cell.row], assembler.column_name(*column), cell.problem)
        };
        let sifted = sifted.map_err(|value| EngineError::Invalid(reason(&self.assembler, &value)))?;
        sifted.bad.iter().for_each(|value| self.bad.add(|| reason(&self.assembler, value)));
        let assembled = sifted.assemble(&mut self.assembler);
        let (batch, place) = assembled.map_err(|value| EngineError::Invalid(reason(&self.assembler, &value)))?;
        (self.sink)(&batch, &|row| format!("{unit} {}", numbers[place(row)]), ends_piece)
    }

    fn columns_of(&self, cells: Cells, doubtful: &[usize]) -> std::result::Result<Vec<Converted>, BadValue> {
        let columns = self.assembler.columns().enumerate().map(|(position, (field, markers))| {
            let is_time = Some(position) == self.table.time_column();
            let options = if is_time { &self.time_options } else { &self.table.options };
            let cells = Cells { position, ..cells };
            if doubtful.contains(&position) {
                thousands::refuse(cells.iter(), field, markers, options)?;
            }
            let column = Column { cells, field, options, numbers: Numbers::new(options), markers };
            let has_parts = is_time && self.width > self.schema.fields().len();
            let converted = if has_parts { whole_or_in_parts(column) } else { column.convert() }?;
            match converted.labels.first().filter(|_| self.doubts == Doubts::BadIntervalsToo) {
                Some(label) => Err(label),
                None => Ok(converted),
            }
        });
        let columns = assemble::all_or_first_bad(columns)?;
        if self.doubts != Doubts::AsInFile {
            Assembler::new(self.table).assemble(columns.clone())?;
        }
        Ok(columns)
    }
}

/// Each row has its time in the column's own cell, or as a date and a time in its last two.
fn whole_or_in_parts(column: Column) -> std::result::Result<Converted, BadCell> {
    let (column, cells) = (Column { field: &column.field.clone().with_nullable(true), ..column }, column.cells);
    let [dates, times] = [2, 1].map(|back| Cells { position: cells.width - back, ..cells });
    let (mut whole, parts) = (column.convert()?, Column { cells: dates, ..column }.convert_with_times(times)?);
    let is_in_parts = is_null(&whole.array).expect("any array has a mask");
    for (row, is_local) in whole.is_local.iter_mut().enumerate().filter(|(row, _)| is_in_parts.value(*row)) {
        *is_local = parts.is_local[row];
    }
    whole.labels.add(parts.labels);
    Ok(Converted { array: zip(&is_in_parts, &parts.array, &whole.array).expect("they are alike"), ..whole })
}
