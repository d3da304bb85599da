//! Rows whose values come with their names, as in JSON and the line protocol. They become cells, and are read as a file's are.

use std::fmt::Display;

use arrow::datatypes::{DataType, SchemaRef};
use rustc_hash::FxHashMap;
use xorcast_model::engine::{EngineError, Result};

use super::Intake;
use crate::definition::match_key;
use crate::excerpt;
use crate::options::Options;
use crate::read::assemble::{self, Assembler, BadValue};
use crate::read::bad_rows::Sifted;
use crate::read::column::{Cells, Column, Quoting};
use crate::read::number::Numbers;
use crate::read::origin;
use crate::read::rows::Span;

const BATCH_CELLS: usize = 1 << 15;
const NAMES_KEPT_MAX: usize = 2_000;

pub struct Records<'a, 'b> {
    intake: &'a mut Intake<'b>,
    assembler: Assembler,
    schema: SchemaRef,
    /// For the time column, which the line protocol does not spell as the table declares.
    pub time_options: Options,
    /// What a record's number counts.
    unit: &'static str,
    keys: Vec<String>,
    columns: FxHashMap<String, Option<usize>>,
    text: Vec<u8>,
    /// Those of the whole records, and then of the one that is being made.
    spans: Vec<Span>,
    numbers: Vec<u64>,
    has_unread_value: bool,
}

impl<'a, 'b> Records<'a, 'b> {
    pub fn new(intake: &'a mut Intake<'b>, unit: &'static str) -> Self {
        let table = intake.table;
        let keys = Vec::from_iter(table.schema().fields().iter().map(|field| match_key(field.name())));
        let (columns, text, numbers, has_unread_value) = Default::default();
        let (assembler, time_options, spans) =
            (Assembler::new(table), table.options.clone(), vec![Span::default(); keys.len()]);
        Self {
            intake,
            assembler,
            schema: table.schema(),
            time_options,
            unit,
            keys,
            columns,
            text,
            spans,
            numbers,
            has_unread_value,
        }
    }

    /// The table's column for a value of this name. If there is none, the value is not stored.
    pub fn column(&mut self, name: &str) -> Option<usize> {
        let column = self.columns.get(name).copied().unwrap_or_else(|| {
            let key = match_key(name);
            let column = self.keys.iter().position(|it| *it == key);
            if self.columns.len() < NAMES_KEPT_MAX {
                self.columns.insert(name.to_owned(), column);
            }
            column
        });
        self.has_unread_value |= column.is_none();
        column
    }

    pub fn time_column(&self) -> usize {
        self.intake.time_column
    }

    pub fn data_type(&self, column: usize) -> &DataType {
        self.schema.field(column).data_type()
    }

    /// A bare number always has a point. It is given the table's decimal mark, by which text is read too.
    pub fn set_number(&mut self, column: usize, number: &str) {
        match self.intake.table.options.decimal_mark {
            Some(mark) if self.data_type(column).is_numeric() => {
                self.set_word(column, &number.replace('.', mark.encode_utf8(&mut [0; 4])))
            }
            _ => self.set_word(column, number),
        }
    }

    /// For a whole number, or anything else that has no quotes or spaces.
    pub fn set_word(&mut self, column: usize, word: &str) {
        let start = self.text.len() as u32;
        self.text.extend_from_slice(word.as_bytes());
        self.spans[self.numbers.len() * self.keys.len() + column] = Span { start, end: self.text.len() as u32 };
    }

    pub fn set_text(&mut self, column: usize, text: &str) {
        match text.contains('"') {
            true => self.set_word(column, &format!("\"{}\"", text.replace('"', "\"\""))),
            false => self.set_word(column, text),
        }
    }

    /// Ends the record, whose place in the body is `number`.
    pub fn keep(&mut self, number: u64) -> Result<()> {
        let cells = &self.spans[self.numbers.len() * self.keys.len()..];
        let is_key = |column| self.intake.table.key().is_some_and(|key| key.columns.contains(&column));
        let has_reading = || cells.iter().enumerate().any(|(column, span)| span.end > span.start && !is_key(column));
        // A misspelt name would otherwise store nothing but NULLs.
        if std::mem::take(&mut self.has_unread_value) && (0..cells.len()).any(|it| !is_key(it)) && !has_reading() {
            let table = excerpt(self.intake.table.name().as_bytes());
            self.refuse(number, format_args!("it has no value for any column of table {table}, beyond the key"));
            return Ok(());
        }
        self.numbers.push(number);
        if self.spans.len() >= BATCH_CELLS {
            self.convert()?;
        }
        self.spans.resize((self.numbers.len() + 1) * self.keys.len(), Span::default());
        Ok(())
    }

    pub fn refuse(&mut self, number: u64, problem: impl Display) {
        self.spans[self.numbers.len() * self.keys.len()..].fill(Span::default());
        self.has_unread_value = false;
        self.intake.written.bad.add(|| format!("{} {number}: {problem}", self.unit));
    }

    pub fn finish(mut self) -> Result<()> {
        self.spans.truncate(self.numbers.len() * self.keys.len());
        self.convert()?;
        self.assembler.finish().map_err(|fault| fault.in_file(super::BODY))?;
        let mut unread = Vec::from_iter(self.columns.into_iter().filter(|it| it.1.is_none()).map(|it| it.0));
        unread.sort();
        self.intake.written.unread_columns = origin::unread(&unread, &[]);
        Ok(())
    }

    fn convert(&mut self) -> Result<()> {
        let (text, spans, numbers) =
            (std::mem::take(&mut self.text), std::mem::take(&mut self.spans), std::mem::take(&mut self.numbers));
        let (width, unit) = (self.keys.len(), self.unit);
        let convert = |spans: &[Span]| {
            assemble::all_or_first_bad(self.assembler.columns().enumerate().map(|(position, (field, markers))| {
                let options =
                    if position == self.time_column() { &self.time_options } else { &self.intake.table.options };
                let cells = Cells { text: &text, spans, position, width, quoting: Quoting::Csv };
                Column { cells, field, options, numbers: Numbers::new(options), markers }.convert()
            }))
        };
        let sifted = Sifted::of_cells(&self.assembler, &spans, width, convert);
        let reason = |assembler: &Assembler, BadValue { column, cell }: &BadValue| {
            format!("{unit} {}, {}: {}", numbers[cell.row], assembler.column_name(*column), cell.problem)
        };
        let sifted = sifted.map_err(|value| EngineError::Invalid(reason(&self.assembler, &value)))?;
        sifted.bad.iter().for_each(|value| self.intake.written.bad.add(|| reason(&self.assembler, value)));
        let place = sifted.places();
        let batch = sifted.assemble(&mut self.assembler);
        let batch = batch.map_err(|value| EngineError::Invalid(reason(&self.assembler, &value)))?;
        self.intake.add(&batch, |row| format!("{unit} {}", numbers[place(row)]))
    }
}
