//! Makes one row of all that share a table's key.
//!
//! The rows of the highest version are taken from the greatest down, and each column gets the first value that is not
//! NULL. A row that has another value somewhere is a *conflicting row*.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanBufferBuilder, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take};
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    Expr, PartitionEvaluator, Signature, Volatility, Window, WindowFrame, WindowFunctionDefinition, WindowUDF,
    WindowUDFImpl,
};
use itertools::Itertools;

use super::expression::Columns;
use super::frame::{Column, Frame, batch_of};
use super::order::{Order, RowOrder};

/// In a plan it is a window function that gives 1 for the merged row of each key. Only these operators can run it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TableKey {
    /// It is the first of the values.
    pub has_version: bool,
    pub counts_conflicts: bool,
}

impl TableKey {
    /// `values` are all the other columns.
    pub fn call(self, key: Vec<Expr>, values: Vec<Expr>) -> Expr {
        let function = WindowUDF::from(Marker { key: self, signature: Signature::nullary(Volatility::Immutable) });
        let mut call = WindowFunction::new(Arc::new(function), Vec::new());
        call.params.window_frame = WindowFrame::new((!values.is_empty()).then_some(true));
        call.params.partition_by = key;
        call.params.order_by = values.into_iter().map(|value| value.sort(false, false)).collect();
        call.into()
    }

    pub fn of(window: &Window) -> Option<(Self, &WindowFunction)> {
        let [Expr::Alias(alias)] = &window.window_expr[..] else { return None };
        let Expr::WindowFunction(call) = &*alias.expr else { return None };
        let WindowFunctionDefinition::WindowUDF(function) = &call.fun else { return None };
        function.inner().downcast_ref::<Marker>().map(|marker| (marker.key, &**call))
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Marker {
    key: TableKey,
    signature: Signature,
}

impl WindowUDFImpl for Marker {
    fn name(&self) -> &str {
        "merge_by_key"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn partition_evaluator(&self, _: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(Refusal))
    }

    fn field(&self, args: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(args.name(), DataType::UInt64, false).into())
    }
}

/// DataFusion may plan the step, as a check, but not run it.
#[derive(Debug)]
struct Refusal;

impl PartitionEvaluator for Refusal {
    fn evaluate_all(&mut self, _: &[ArrayRef], _: usize) -> Result<ArrayRef> {
        internal_err!("a table's key was left to DataFusion, which can neither merge rows nor count conflicts")
    }
}

/// A row that has the key and version of its key's greatest row, and differs from it.
#[derive(Clone, Copy)]
pub struct Rival {
    pub greatest: u32,
    pub row: u32,
}

#[derive(Debug)]
pub struct Merger {
    key: TableKey,
    /// The column of each part of the order.
    pub columns: Vec<usize>,
}

impl Merger {
    pub fn new(key: TableKey, call: &WindowFunction, input: &Columns) -> Result<Self> {
        let place = |expr: &Expr| match expr.try_as_col() {
            Some(column) => input.schema.index_of_column(column),
            None => internal_err!("{expr} is not a column of the table"),
        };
        Ok(Self { key, columns: call.params.order_by.iter().map(|sort| place(&sort.expr)).try_collect()? })
    }

    /// For two rows of one key.
    pub fn are_rivals(&self, order: &RowOrder, a: u32, b: u32) -> bool {
        order.first_difference(a, b) >= Some(self.key.has_version.into())
    }

    /// Fills each greatest row's NULLs, and gives the conflicting rows. `rivals` are distinct, and sorted by key and `order`.
    pub fn merge(&self, frame: &mut Frame, order: &RowOrder, rivals: &[Rival]) -> Result<u64> {
        let mut conflicts = vec![false; rivals.len()];
        for (part, &column) in self.columns.iter().enumerate() {
            let (mut sources, mut flags) = (None, conflicts.iter_mut());
            for rivals in rivals.chunk_by(|a, b| a.greatest == b.greatest) {
                let greatest = rivals[0].greatest;
                let mut source = Some(greatest).filter(|&row| !order.is_null(part, row));
                for (&Rival { row, .. }, conflicts) in rivals.iter().zip(&mut flags) {
                    match source {
                        _ if order.is_null(part, row) => {}
                        Some(source) => *conflicts |= order.differs(part, source, row),
                        None => {
                            source = Some(row);
                            let all = sources.get_or_insert_with(|| (0..frame.rows() as u32).collect_vec());
                            all[greatest as usize] = row;
                        }
                    }
                }
            }
            if let Some(sources) = sources {
                let (Column::Rows(array) | Column::Numbered(array, _)) = &mut frame.columns[column] else {
                    return internal_err!("a column that has one value for each run cannot be filled");
                };
                *array = take(array, &UInt32Array::from(sources), None)?;
            }
        }
        Ok(if self.key.counts_conflicts { conflicts.into_iter().filter(|&it| it).count() as u64 } else { 0 })
    }

    /// Gives each row a value of its own in the columns that may have to be filled. All of a task's frames change alike.
    pub fn spread_heads(&self, frame: &mut Frame) -> Result<()> {
        for &column in &self.columns {
            if matches!(&frame.columns[column], Column::Head(head) if head.is_partly_null()) {
                frame.columns[column] = Column::Rows(frame.array(&frame.columns[column])?);
            }
        }
        Ok(())
    }
}

/// For keys whose rows do not fit in memory. It takes them sorted by key and values, and holds two.
pub struct SortedMerger {
    merger: Merger,
    key: Order,
    values: Order,
    /// The last key's merged row so far, and the last row.
    carried: Vec<RecordBatch>,
    conflicting_rows: u64,
}

impl SortedMerger {
    pub fn new(key: TableKey, call: &WindowFunction, input: &Columns) -> Result<Self> {
        let partition = call.params.partition_by.iter().map(|part| part.clone().sort(true, true)).collect_vec();
        Ok(Self {
            merger: Merger::new(key, call, input)?,
            key: input.compile_order(&partition)?,
            values: input.compile_order(&call.params.order_by)?,
            carried: Vec::new(),
            conflicting_rows: 0,
        })
    }

    /// Gives the rows of the keys that have ended.
    pub fn push(&mut self, batch: RecordBatch) -> Result<RecordBatch> {
        if batch.num_rows() == 0 {
            return Ok(batch);
        }
        let (schema, carried_rows) = (batch.schema(), self.carried.len() as u32);
        let batch = concat_batches(&schema, self.carried.iter().chain([&batch]))?;
        let mut frame = Frame::of_arrays(batch.columns().to_vec(), batch.num_rows());
        let (key, values) = (self.key.over(&frame)?, self.values.over(&frame)?);
        let (mut keep, mut rivals, mut greatest) = (BooleanBufferBuilder::new(frame.rows()), Vec::new(), 0);
        for row in 0..frame.rows() as u32 {
            if key.compare(greatest, row).is_ne() {
                greatest = row;
            } else if row >= carried_rows
                && self.merger.are_rivals(&values, greatest, row)
                && values.compare(row - 1, row).is_ne()
            {
                rivals.push(Rival { greatest, row });
            }
            keep.append(row == greatest);
        }
        self.conflicting_rows += self.merger.merge(&mut frame, &values, &rivals)?;
        let merged = batch_of(&frame.filter(keep.finish())?, &schema)?;
        let ended = merged.num_rows() - 1;
        self.carried = vec![merged.slice(ended, 1), batch.slice(batch.num_rows() - 1, 1)];
        Ok(merged.slice(0, ended))
    }

    /// Gives the last key's row, and the conflicting rows of all.
    pub fn finish(self) -> (Option<RecordBatch>, u64) {
        (self.carried.into_iter().next(), self.conflicting_rows)
    }
}
