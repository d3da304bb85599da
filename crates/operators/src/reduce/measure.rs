//! One aggregate call, fed from frames into the accumulator that DataFusion would use.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{DistinctHandling, EmitTo, Expr, GroupsAccumulator, lit};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::{AggregateFunctionExpr, LoweredAggregateBuilder};
use itertools::Itertools;

use super::deferred::{Ledger, Meetings, Totals};
use super::expression::{Columns, Expression, Shape};
use super::frame::{Frame, truths};
use super::grouper::Groups;
use crate::aggregates::{Function, starts_ours};

#[derive(Debug)]
pub struct Measure {
    function: Arc<AggregateFunctionExpr>,
    args: Vec<Expression>,
    filter: Option<Expression>,
    reads_narrow: bool,
    ignores_repeats: bool,
}

impl Measure {
    pub fn compile(call: &AggregateFunction, name: &str, columns: &Columns) -> Result<Self> {
        let (mut call, ours) = (call.clone(), Function::of(&call.func));
        let mut args = columns.compile_all(&call.params.args)?;
        if args.is_empty() {
            return not_impl_err!("{name} has no argument");
        }
        args.truncate(ours.map_or(usize::MAX, Function::columns_read_max));
        // Which names there are makes no difference to how many, and numbers are quicker to count.
        if let ([arg], true, "count") = (&args[..], call.params.distinct, call.func.name())
            && let Some(numbers) = arg.numbers()
        {
            args = vec![numbers];
            call.params.args = vec![lit(0_i64)];
        }
        let (expr, context) = (Expr::AggregateFunction(call.clone()), PhysicalPlanningContext::default());
        let schema = &columns.schema;
        let builder = LoweredAggregateBuilder::new(&expr, schema, schema.inner(), columns.props, &context);
        let function = builder.with_name(name).build()?.aggregate;
        if function.order_sensitivity().hard_requires() {
            return not_impl_err!("{name} needs its rows sorted");
        }
        for sort in call.params.order_by.iter().take(function.order_bys().len()) {
            args.push(columns.compile(&sort.expr)?);
        }
        Ok(Self {
            reads_narrow: (ours.is_some() || starts_ours(&call.func)) && (args.len() == 1 || !call.params.distinct),
            ignores_repeats: call.params.distinct || call.func.distinct_handling() == DistinctHandling::Insensitive,
            filter: call.params.filter.as_ref().map(|filter| columns.compile(filter)).transpose()?,
            function,
            args,
        })
    }

    pub fn start(&self) -> Result<Measuring<'_>> {
        let function = self.function.clone();
        let accumulator = if function.groups_accumulator_supported() {
            function.create_groups_accumulator()?
        } else {
            Box::new(GroupsAccumulatorAdapter::new(move || function.create_accumulator()))
        };
        let totals = if let Shape::Deferred(totals) = &self.args[0].shape { Some(totals) } else { None };
        let deferred = totals
            .inspect(|totals| *totals.ledger.lock() = Ledger::default())
            .map(|totals| (totals, Meetings::default()));
        Ok(Measuring { measure: self, accumulator, deferred })
    }

    pub fn of_no_rows(&self) -> Result<ArrayRef> {
        self.function.create_accumulator()?.evaluate()?.to_array()
    }
}

pub struct Measuring<'a> {
    measure: &'a Measure,
    accumulator: Box<dyn GroupsAccumulator>,
    deferred: Option<(&'a Totals, Meetings)>,
}

impl Measuring<'_> {
    pub fn add(&mut self, frame: &Frame, groups: &Groups) -> Result<()> {
        let Measure { args, filter, reads_narrow, ignores_repeats, .. } = self.measure;
        if let Some((_, meetings)) = &mut self.deferred {
            meetings.add(&args[0].array(frame)?, &groups.of_rows);
            return Ok(());
        }
        if *ignores_repeats
            && filter.is_none()
            && let Some(of_runs) = &groups.of_runs
            && let Some(heads) = args.iter().map(Expression::as_head).collect::<Option<Vec<_>>>()
        {
            let args: Vec<_> = heads.iter().map(|head| head.of_runs(frame.run_ids())).try_collect()?;
            return self.accumulator.update_batch(&args, of_runs, None, groups.count);
        }
        let read = |arg: &Expression| if *reads_narrow { arg.array(frame) } else { arg.typed_array(frame) };
        let args: Vec<ArrayRef> = args.iter().map(read).try_collect()?;
        let filter = filter.as_ref().map(|filter| filter.typed_array(frame)).transpose()?;
        let filter = filter.map(|filter| BooleanArray::new(truths(&filter), None));
        self.accumulator.update_batch(&args, &groups.of_rows, filter.as_ref(), groups.count)
    }

    pub fn bytes(&self) -> usize {
        self.accumulator.size() + self.deferred.as_ref().map_or(0, |(_, meetings)| meetings.bytes())
    }

    pub fn finish(&mut self, group_count: usize) -> Result<ArrayRef> {
        if let Some((totals, meetings)) = &self.deferred {
            let (values, groups) = meetings.resolve(totals)?;
            self.accumulator.update_batch(&[values], &groups, None, group_count)?;
        }
        self.accumulator.evaluate(EmitTo::All)
    }
}
