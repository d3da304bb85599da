//! Splits an aggregate function into phases that pass its state between boxes as an ordinary column.

use std::any::Any;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, Expr, ExprSchemable, GroupsAccumulator, Signature, Volatility,
};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::expressions::Column;

use super::Function;

/// Their state does not grow with the rows, and merges to the same result in any order.
const COMBINE: [&str; 19] = [
    "count",
    "sum",
    "avg",
    "min",
    "max",
    "bool_and",
    "bool_or",
    "bit_and",
    "bit_or",
    "bit_xor",
    "var",
    "var_pop",
    "stddev",
    "stddev_pop",
    "covar_samp",
    "covar_pop",
    "corr",
    "first_in_order",
    "last_in_order",
];

pub struct Combinable {
    call: AggregateFunction,
    function: Arc<AggregateFunctionExpr>,
    state: FieldRef,
}

impl Combinable {
    pub fn new(expr: &Expr, input: &DFSchema) -> Option<Self> {
        let Expr::AggregateFunction(mut call) = expr.clone().unalias_nested().data else { return None };
        let name = call.func.name();
        let is_listed = COMBINE.contains(&name) || name.starts_with("regr_");
        if !is_listed || (call.params.distinct && !matches!(name, "min" | "max")) {
            return None;
        }
        call.params.distinct = false;
        call.params.order_by.clear();
        let (mut fields, mut args) = (Vec::new(), Vec::<Arc<dyn PhysicalExpr>>::new());
        for (index, arg) in call.params.args.iter().enumerate() {
            fields.push(Field::new(index.to_string(), arg.get_type(input).ok()?, true));
            args.push(Arc::new(Column::new(&index.to_string(), index)));
        }
        let builder = AggregateExprBuilder::new(call.func.clone(), args).schema(Arc::new(Schema::new(fields)));
        let function = Arc::new(builder.alias(expr.schema_name().to_string()).build().ok()?);
        let [state] = <[_; 1]>::try_from(function.state_fields().ok()?).ok()?;
        Some(Self { call, function, state })
    }

    /// From rows to a state.
    pub fn start(&self) -> Expr {
        let func = self.phase(Ends { takes_state: false, gives_state: true });
        Expr::AggregateFunction(AggregateFunction { func: Arc::new(func), params: self.call.params.clone() })
    }

    /// From states to a state.
    pub fn merge(&self, state: Expr) -> Expr {
        self.phase(Ends { takes_state: true, gives_state: true }).call(vec![state])
    }

    /// From states to the result.
    pub fn finish(&self, state: Expr) -> Expr {
        self.phase(Ends { takes_state: true, gives_state: false }).call(vec![state])
    }

    fn phase(&self, ends: Ends) -> AggregateUDF {
        let phase = match ends {
            Ends { takes_state: false, .. } => "start",
            Ends { gives_state: true, .. } => "merge",
            _ => "finish",
        };
        AggregateUDF::new_from_impl(Phase {
            name: format!("{phase}_{}", self.call.func.name()),
            function: self.function.clone(),
            state: self.state.clone(),
            ends,
            signature: Signature::variadic_any(Volatility::Immutable),
        })
    }
}

/// Whether it is the first phase of one of our own functions, and so reads whatever they do.
pub fn starts_ours(udf: &AggregateUDF) -> bool {
    let phase = (udf.inner().as_ref() as &dyn Any).downcast_ref::<Phase>();
    phase.is_some_and(|phase| !phase.ends.takes_state && Function::of(phase.function.fun()).is_some())
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Ends {
    takes_state: bool,
    gives_state: bool,
}

#[derive(Debug, PartialEq)]
struct Phase {
    name: String,
    function: Arc<AggregateFunctionExpr>,
    state: FieldRef,
    ends: Ends,
    signature: Signature,
}

impl Eq for Phase {}

impl Hash for Phase {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.name.hash(hasher);
    }
}

impl AggregateUDFImpl for Phase {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(if self.ends.gives_state { self.state.clone() } else { self.function.field() }.data_type().clone())
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Arc::new(Field::new(format!("{}[state]", args.name), self.state.data_type().clone(), true))])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Phased { inner: self.function.create_accumulator()?, ends: self.ends }))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        self.function.groups_accumulator_supported()
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Phased { inner: self.function.create_groups_accumulator()?, ends: self.ends }))
    }
}

#[derive(Debug)]
struct Phased<A> {
    inner: A,
    ends: Ends,
}

impl Accumulator for Phased<Box<dyn Accumulator>> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        if self.ends.takes_state { self.inner.merge_batch(values) } else { self.inner.update_batch(values) }
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        if self.ends.gives_state { Ok(self.inner.state()?.remove(0)) } else { self.inner.evaluate() }
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.inner.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.inner.merge_batch(states)
    }

    fn size(&self) -> usize {
        self.inner.size()
    }
}

impl GroupsAccumulator for Phased<Box<dyn GroupsAccumulator>> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        total: usize,
    ) -> Result<()> {
        if self.ends.takes_state {
            self.inner.merge_batch(values, groups, total)
        } else {
            self.inner.update_batch(values, groups, filter, total)
        }
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        if self.ends.gives_state { Ok(self.inner.state(emit)?.remove(0)) } else { self.inner.evaluate(emit) }
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        self.inner.state(emit)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], total: usize) -> Result<()> {
        self.inner.merge_batch(states, groups, total)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        if self.ends.takes_state { Ok(values.to_vec()) } else { self.inner.convert_to_state(values, filter) }
    }

    fn size(&self) -> usize {
        self.inner.size()
    }
}
