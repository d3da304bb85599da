//! Makes a table's rows from converted columns. The rules that need a whole row, or the rows before it, are here.

use arrow::array::{Array, BooleanArray, RecordBatch, UInt32Array};
use arrow::compute::{filter, take};
use arrow::datatypes::{DataType, Field, SchemaRef};
use arrow::util::display::array_value_to_string;
use itertools::Itertools;

use super::column::{BadCell, Cells, Column, Converted, Quoting};
use super::interval_end::IntervalEnd;
use super::interval_labels::Labels;
use super::local_time::LocalTimes;
use super::markers::Markers;
use super::number::Numbers;
use super::rows::Span;
use super::spring_ends::SpringEnds;
use super::{Fault, advice};
use crate::options::{Options, SkippedHour};
use crate::{Table, excerpt};

pub struct Assembler {
    schema: SchemaRef,
    /// What each column is converted to, and its null markers.
    columns: Vec<(Field, Markers)>,
    takes_null: Vec<bool>,
    labels: Vec<Labels>,
    /// Those that may tell one meter from another.
    meter_columns: Vec<usize>,
    local_times: Option<LocalTimes>,
    interval_end: Option<IntervalEnd>,
}

/// A bad cell, and the table's column that it is in.
pub struct BadValue {
    pub column: usize,
    pub cell: BadCell,
}

impl Assembler {
    pub fn new(table: &Table) -> Self {
        let (schema, options) = (table.schema(), &table.options);
        // NOT NULL does not bind a row that will be dropped.
        let drops_rows = matches!(options.skipped_hour, Some(SkippedHour::Filler | SkippedHour::Drop));
        let columns = schema.fields().iter().map(|field| {
            let is_nullable = table.takes_null(field) || drops_rows;
            (Field::clone(field).with_nullable(is_nullable), Markers::new(options, field.data_type()))
        });
        let names_meter = |&column: &usize| {
            let kind = schema.field(column).data_type();
            table.key().map_or(*kind == DataType::Utf8 || kind.is_integer(), |key| {
                key.columns.contains(&column) && !kind.is_temporal()
            })
        };
        Self {
            meter_columns: (0..schema.fields().len()).filter(names_meter).collect(),
            columns: columns.collect(),
            takes_null: schema.fields().iter().map(|field| table.takes_null(field)).collect(),
            labels: vec![Labels::default(); schema.fields().len()],
            local_times: LocalTimes::new(table),
            interval_end: IntervalEnd::new(table),
            schema,
        }
    }

    pub fn columns(&self) -> impl Iterator<Item = (&Field, &Markers)> {
        self.columns.iter().map(|(field, markers)| (field, markers))
    }

    pub fn column_name(&self, column: usize) -> String {
        format!("column {}", excerpt(self.schema.field(column).name().as_bytes()))
    }

    pub fn spring_ends(&mut self) -> Option<&mut SpringEnds> {
        self.local_times.as_mut()?.spring_ends.as_mut()
    }

    /// The first row that lacks a value which it needs, whatever the other rows are.
    pub fn check_nulls(&self, columns: &[Converted]) -> Result<(), BadValue> {
        let is_kept = |&row: &usize| !self.local_times.as_ref().is_some_and(|it| it.may_drop(columns, row));
        for (column, Converted { array, .. }) in columns.iter().enumerate() {
            self.check_column(column, array, is_kept)?;
        }
        Ok(())
    }

    fn check_column(&self, column: usize, array: &dyn Array, is_kept: impl Fn(&usize) -> bool) -> Result<(), BadValue> {
        let rows = 0..if self.takes_null[column] || array.null_count() == 0 { 0 } else { array.len() };
        let missing = rows.filter(|&row| array.is_null(row)).find(is_kept);
        missing.map_or(Ok(()), |row| Err(BadValue { column, cell: BadCell { row, problem: advice::MISSING.into() } }))
    }

    pub fn assemble(&mut self, columns: Vec<Converted>) -> Result<RecordBatch, BadValue> {
        self.assemble_without_fillers(columns).map(|(batch, _)| batch)
    }

    /// Also gives the rows that `skipped_hour` drops, in order.
    pub fn assemble_without_fillers(
        &mut self,
        mut columns: Vec<Converted>,
    ) -> Result<(RecordBatch, Vec<usize>), BadValue> {
        self.labels.iter_mut().zip(&mut columns).for_each(|(all, column)| all.add(std::mem::take(&mut column.labels)));
        let names = self.meter_columns.iter().map(|&column| &columns[column].array);
        let meter_of = |row| names.clone().map(|it| array_value_to_string(it, row).unwrap_or_default()).collect();
        self.labels.iter_mut().for_each(|labels| labels.compare_rows(meter_of));
        let was_local = self.interval_end.as_ref().map(|it| columns[it.column].is_local.clone());
        let (mut arrays, dropped) = match &mut self.local_times {
            Some(local_times) => local_times.settle(columns)?,
            None => (columns.into_iter().map(|column| column.array).collect(), Vec::new()),
        };
        let is_kept = |row: &usize| dropped.binary_search(row).is_err();
        arrays.iter().enumerate().try_for_each(|(column, array)| self.check_column(column, array, is_kept))?;
        if let Some((interval, was_local)) = self.interval_end.as_mut().zip(was_local) {
            let column = interval.column;
            arrays[column] = interval.starts(&arrays[column], &was_local).map_err(|cell| BadValue { column, cell })?;
        }
        if !dropped.is_empty() {
            let kept: BooleanArray = (0..arrays[0].len()).map(|row| Some(is_kept(&row))).collect();
            arrays = arrays.iter().map(|array| filter(array, &kept).expect("the lengths are equal")).collect();
        }
        Ok((
            RecordBatch::try_new(self.schema.clone(), arrays).expect("the columns were built for this schema"),
            dropped,
        ))
    }

    /// After the last batch.
    pub fn finish(&self) -> Result<(), Fault> {
        let labelled = self.labels.iter().enumerate().find_map(|(column, it)| Some((column, it.problem()?)));
        let unsettled = labelled.or_else(|| self.local_times.as_ref()?.unsettled());
        unsettled.map_or(Ok(()), |(column, problem)| Err(Fault::at(self.column_name(column), problem)))
    }
}

/// Every column, or the bad cell in the earliest row.
pub fn all_or_first_bad(columns: impl Iterator<Item = Result<Converted, BadCell>>) -> Result<Vec<Converted>, BadValue> {
    let (good, bad): (Vec<_>, Vec<_>) =
        columns.enumerate().map(|(column, it)| it.map_err(|cell| BadValue { column, cell })).partition_result();
    bad.into_iter().min_by_key(|bad: &BadValue| bad.cell.row).map_or(Ok(good), Err)
}

/// A column that has one value, from a folder's name, in every row.
pub fn constant(
    value: &str,
    row_count: usize,
    field: &Field,
    markers: &Markers,
    options: &Options,
) -> Result<Converted, BadCell> {
    let value = &if value.contains('"') { format!("\"{}\"", value.replace('"', "\"\"")) } else { value.to_owned() };
    let spans = &[Span { start: 0, end: value.len() as u32 }][..row_count.min(1)];
    let cells = Cells { text: value.as_bytes(), spans, position: 0, width: 1, quoting: Quoting::Csv };
    let one = Column { cells, field, options, numbers: Numbers::PLAIN, markers }.convert();
    let one = one.map_err(|bad| BadCell { problem: format!("in its folder's name, {}", bad.problem), ..bad })?;
    let array = take(&one.array, &UInt32Array::from(vec![0; row_count]), None).expect("the one row is there");
    Ok(Converted { array, is_local: one.is_local.repeat(row_count), labels: one.labels })
}
