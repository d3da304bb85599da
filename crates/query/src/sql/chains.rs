//! A long `a + b - c ...` as one call, worked out from left to right. As a tree, it takes the cube of its length to plan.

use std::ops::ControlFlow;

use arrow::array::ArrayRef;
use arrow::compute::cast_with_options;
use arrow::datatypes::DataType;
use datafusion::common::format::DEFAULT_CAST_OPTIONS;
use datafusion::common::{DFSchema, Result, ScalarValue, exec_datafusion_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::planner::{PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::type_coercion::binary::BinaryTypeCoercer;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator};

use super::arithmetic::{check_precision, kernel_of, quotient};
use super::spellings::{has_own, is_aggregate};

const TREE_DEPTH_MAX: usize = 8;

#[derive(Debug, PartialEq, Eq, Hash)]
struct Chain {
    /// One for each argument after the first.
    operators: Vec<Operator>,
    name: String,
    signature: Signature,
}

/// Adds a term to a chain, or starts one.
pub fn extend(raw: RawBinaryExpr, schema: &DFSchema) -> PlannerResult<RawBinaryExpr> {
    let operator = match raw.op {
        BinaryOperator::Plus => Operator::Plus,
        BinaryOperator::Minus => Operator::Minus,
        BinaryOperator::Multiply => Operator::Multiply,
        BinaryOperator::Divide => Operator::Divide,
        _ => return PlannerResult::Original(raw),
    };
    let is_number = |expr: &Expr| expr.get_type(schema).is_ok_and(|it| it.is_numeric());
    let lefts = std::iter::successors(Some(&raw.left), |expr| match expr {
        Expr::BinaryExpr(binary) => Some(&*binary.left),
        Expr::Cast(cast) => Some(&*cast.expr),
        _ => None,
    });
    let is_deep = lefts.take(TREE_DEPTH_MAX).count() == TREE_DEPTH_MAX;
    let chain =
        if let Expr::ScalarFunction(call) = &raw.left { call.func.inner().downcast_ref::<Chain>() } else { None };
    let so_far = chain.map(|chain| chain.operators.clone());
    if !((so_far.is_some() || is_deep && is_number(&raw.left)) && is_number(&raw.right)) {
        return PlannerResult::Original(raw);
    }
    let (mut operators, mut args) = match (so_far, raw.left) {
        (Some(operators), Expr::ScalarFunction(ScalarFunction { args, .. })) => (operators, args),
        (_, left) => (Vec::new(), vec![left]),
    };
    operators.push(operator);
    args.push(raw.right);
    let name = operators.iter().fold("chain".to_owned(), |name, operator| name + sign(*operator));
    let chain = Chain { operators, name, signature: Signature::variadic_any(Volatility::Immutable) };
    PlannerResult::Planned(ScalarUDF::new_from_impl(chain).call(args))
}

/// Whether some SELECT with groups has a chain without aggregates. That may be a key, from which another goes on.
pub fn may_start_with_a_key(statement: &ast::Statement) -> bool {
    struct Search;
    impl ast::Visitor for Search {
        type Break = ();

        fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
            let has_groups = !matches!(&select.group_by, ast::GroupByExpr::Expressions(keys, _) if keys.is_empty());
            let may_be_key = |expr: &ast::Expr| is_long(expr) && !has_own(expr, is_aggregate);
            if has_groups && has_own(select, may_be_key) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        }
    }
    ast::Visit::visit(statement, &mut Search).is_break()
}

/// Each operator may add a cast to its left side.
fn is_long(expr: &ast::Expr) -> bool {
    let lefts = std::iter::successors(Some(expr), |expr| match expr {
        ast::Expr::BinaryOp { left: inner, .. } | ast::Expr::Nested(inner) | ast::Expr::Cast { expr: inner, .. } => {
            Some(inner)
        }
        _ => None,
    });
    lefts.take(TREE_DEPTH_MAX / 2).count() == TREE_DEPTH_MAX / 2
}

fn sign(operator: Operator) -> &'static str {
    match operator {
        Operator::Plus => "+",
        Operator::Minus => "-",
        Operator::Multiply => "*",
        _ => "/",
    }
}

/// The types of one step's operands, and of its result. As anywhere, a float wins over a decimal.
fn step(left: &DataType, operator: Operator, right: &DataType) -> Result<(DataType, DataType, DataType)> {
    if operator == Operator::Divide {
        return Ok((DataType::Float64, DataType::Float64, DataType::Float64));
    }
    let beside =
        |own: &DataType, other: &DataType| if own.is_decimal() && other.is_floating() { other } else { own }.clone();
    let (left, right) = (beside(left, right), beside(right, left));
    let coercer = BinaryTypeCoercer::new(&left, &operator, &right);
    let (left, right) = coercer.get_input_types()?;
    Ok((left, right, coercer.get_result_type()?))
}

impl Chain {
    fn compute(&self, args: &[ColumnarValue], rows: usize) -> Result<ArrayRef> {
        let mut total = args[0].to_array(rows)?;
        for (&operator, term) in self.operators.iter().zip(&args[1..]) {
            let (left, right, result) = step(total.data_type(), operator, &term.data_type())?;
            let left = cast_with_options(&total, &left, &DEFAULT_CAST_OPTIONS)?;
            let right = cast_with_options(&term.to_array(rows)?, &right, &DEFAULT_CAST_OPTIONS)?;
            let is_quotient = operator == Operator::Divide && !term.data_type().is_floating();
            total = if is_quotient { quotient(&left, &right)? } else { kernel_of(operator)(&left, &right)? };
            check_precision(&total)?;
            total = cast_with_options(&total, &result, &DEFAULT_CAST_OPTIONS)?;
        }
        Ok(total)
    }
}

impl ScalarUDFImpl for Chain {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, args: &[DataType]) -> Result<DataType> {
        let mut terms = self.operators.iter().zip(&args[1..]);
        terms.try_fold(args[0].clone(), |total, (&operator, term)| Ok(step(&total, operator, term)?.2))
    }

    fn is_strict(&self) -> bool {
        true
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let is_constant = call.args.iter().all(|arg| matches!(arg, ColumnarValue::Scalar(_)));
        let total = self.compute(&call.args, if is_constant { 1 } else { call.number_rows });
        let total = total.map_err(|error| exec_datafusion_err!("in a long sum or product: {}", error.message()))?;
        if is_constant { ScalarValue::try_from_array(&total, 0).map(ColumnarValue::Scalar) } else { Ok(total.into()) }
    }
}
