//! Follows the DOUBLEs that would be a `numeric` in PostgreSQL, and counts how often each has been rounded to a float.
//!
//! One in a stored result cannot be worked out again. It is rounded or compared by its first 15 digits while those are
//! sure, and otherwise that is refused.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{AsArray, Float64Array};
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, plan_err};
use datafusion::functions::math::expr_fn::round;
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{Cast, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, TryCast};
use xorcast_model::engine::Source;
use xorcast_table::Table;

use super::digits::{CUT_TO_FIT, FITTING, SURE_DIGITS, UNKNOWN_PLACES, by_first_digits, places};
use super::numeric::LEAST_PLACES;
use super::rounding::{compared, deciding, rounded};
use crate::leaf::{Leaf, Origin};
use crate::rewrite::keeping_names;
use crate::sql::kernel::Kernel;
use crate::sql::names::NAMED;
use crate::sql::repairs::calls_grouping;

/// `None` for any other value. 0 for a whole number.
pub type Roundings = Option<u8>;

/// Each is off by up to 1.2e-16 of the value, and half of the 15th digit is at least 5e-16 of it.
const SURE_ROUNDINGS_MAX: u8 = 4;
/// A sum or a difference may have cancelled every good digit.
const UNSURE: u8 = SURE_ROUNDINGS_MAX + 1;

/// They give one of their arguments.
const PICK_AN_ARGUMENT: [&str; 8] = [NAMED.name, "abs", "coalesce", "nvl", "nvl2", "nullif", "greatest", "least"];
/// They give the first argument of one of their rows.
const PICK_A_ROW: [&str; 12] = [
    "min",
    "max",
    "any_value",
    "arg_min",
    "arg_max",
    "mode",
    "percentile_disc",
    "first_value",
    "last_value",
    "nth_value",
    "lag",
    "lead",
];

const TO_SURE_DIGITS: Kernel = Kernel {
    name: "sure_digits",
    takes: "a number",
    types: |_| Some((vec![DataType::Float64], DataType::Float64)),
    compute: |args| {
        let floats = args.arrays[0].as_primitive::<Float64Type>();
        Ok(Arc::new(floats.unary(|it| by_first_digits(it, f64::DIGITS)) as Float64Array))
    },
};

pub fn of_outputs(plan: &LogicalPlan, tables: &[&Table]) -> Vec<Roundings> {
    Walk::new(tables).columns(plan)
}

/// Whether it works one out itself, and rounds, compares or groups by a float that is made from that in any way.
pub fn any_decides(plan: &LogicalPlan) -> Result<bool> {
    let mut walk = Walk { follows_any_use: true, ..Walk::new(&[]) };
    let end = plan.apply_with_subqueries(|node| {
        let row = walk.row(node);
        let decides = |it: &Expr| match it {
            Expr::ScalarSubquery(it) => {
                let fields = it.subquery.schema().fields().iter();
                fields.zip(walk.columns(&it.subquery)).any(|(field, own)| own.is_some() && has_float(field.data_type()))
            }
            _ => has_float(&row.type_of(it)) && walk.output(it, &row).is_some(),
        };
        Ok(if deciding(node, &row.schema)?.iter().any(decides) {
            TreeNodeRecursion::Stop
        } else {
            TreeNodeRecursion::Continue
        })
    })?;
    Ok(end == TreeNodeRecursion::Stop)
}

fn has_float(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item) => has_float(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|it| has_float(it.data_type())),
        other => other.is_floating(),
    }
}

pub fn mend_stored(plan: LogicalPlan, tables: &[&Table]) -> Result<LogicalPlan> {
    if tables.iter().all(|it| it.roundings().all(|it| it.is_none())) {
        return Ok(plan);
    }
    let mut walk = Walk::new(tables);
    let mended = plan.transform_down_with_subqueries(|node| {
        // `grouping` finds its keys by their text.
        let (row, may_change) = (walk.row(&node), !calls_grouping(&node));
        keeping_names(node, |expr| expr.transform_up(|expr| walk.mend(expr, &row, may_change)))
    });
    Ok(mended?.data)
}

/// What a node's expressions see.
struct Row {
    schema: DFSchema,
    known: HashMap<Column, Roundings>,
}

impl Row {
    fn type_of(&self, expr: &Expr) -> DataType {
        expr.get_type(&self.schema).unwrap_or(DataType::Null)
    }
}

struct Walk<'a> {
    tables: &'a [&'a Table],
    /// For subqueries: the latest columns of each name.
    outer: HashMap<Column, Roundings>,
    /// A column counts as one if anything in it is, and its number then means nothing.
    follows_any_use: bool,
}

impl<'a> Walk<'a> {
    fn new(tables: &'a [&'a Table]) -> Self {
        Self { tables, outer: HashMap::new(), follows_any_use: false }
    }

    fn output(&mut self, expr: &Expr, row: &Row) -> Roundings {
        match self.follows_any_use {
            true => expr.exists(|it| Ok(self.value(it, row).is_some())).unwrap_or(true).then_some(UNSURE),
            false => self.value(expr, row),
        }
    }

    fn row(&mut self, node: &LogicalPlan) -> Row {
        let (inputs, mut known) = (node.inputs(), HashMap::new());
        for input in &inputs {
            let own = Vec::from_iter(input.schema().columns().into_iter().zip(self.columns(input)));
            self.outer.extend(own.iter().cloned());
            known.extend(own);
        }
        Row { schema: merge_schema(&inputs), known }
    }

    fn columns(&mut self, node: &LogicalPlan) -> Vec<Roundings> {
        let width = node.schema().fields().len();
        if let Some((Leaf { origin: Origin::Stored(Source::Table(name)), .. }, _)) = Leaf::of(node) {
            let table = self.tables.iter().find(|it| it.name() == name);
            return table.map_or_else(|| vec![None; width], |it| it.roundings().collect());
        }
        if let LogicalPlan::Union(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Subquery(_)
        | LogicalPlan::RecursiveQuery(_) = node
        {
            let inputs = if let LogicalPlan::Subquery(it) = node { vec![&*it.subquery] } else { node.inputs() };
            let inputs = Vec::from_iter(inputs.into_iter().map(|it| self.columns(it)));
            return (0..width).map(|place| inputs.iter().filter_map(|it| *it.get(place)?).max()).collect();
        }
        let row = self.row(node);
        let (first, last): (Vec<&Expr>, &[Expr]) = match node {
            LogicalPlan::Projection(it) => (Vec::new(), &it.expr),
            LogicalPlan::Distinct(Distinct::On(it)) => (Vec::new(), &it.select_expr),
            LogicalPlan::Window(it) => (Vec::new(), &it.window_expr),
            LogicalPlan::Aggregate(it) => (grouping_set_to_exprlist(&it.group_expr).unwrap_or_default(), &it.aggr_expr),
            _ => (Vec::new(), &[]),
        };
        let mut all = Vec::from_iter(node.schema().columns().iter().map(|it| row.known.get(it).copied().flatten()));
        for (place, expr) in first.into_iter().enumerate().chain((width - last.len()..).zip(last)) {
            all[place] = self.output(expr, &row);
        }
        match node {
            LogicalPlan::Unnest(it) if self.follows_any_use => {
                let input = it.input.schema().columns();
                all = it.dependency_indices.iter().map(|&at| row.known[&input[at]]).collect();
            }
            LogicalPlan::Values(it) if self.follows_any_use => {
                all = (0..width).map(|at| it.values.iter().find_map(|cells| self.output(&cells[at], &row))).collect();
            }
            _ => {}
        }
        all
    }

    fn value(&mut self, expr: &Expr, row: &Row) -> Roundings {
        match expr {
            Expr::Column(column) => *row.known.get(&row.schema.qualified_field_from_column(column).ok()?.into())?,
            Expr::OuterReferenceColumn(_, column) => *self.outer.get(column)?,
            Expr::Alias(it) => self.value(&it.expr, row),
            Expr::Negative(it) => self.value(it, row),
            Expr::ScalarSubquery(it) => *self.columns(&it.subquery).first()?,
            Expr::Case(it) => self.worst(it.when_then_expr.iter().map(|it| &*it.1).chain(it.else_expr.as_deref()), row),
            Expr::BinaryExpr(it) => match (it.op, &*it.left, &*it.right) {
                (Operator::Divide, Expr::Cast(left), Expr::Cast(right)) if left.field.data_type().is_floating() => {
                    self.terms([&*left.expr, &*right.expr], row, true).map(product)
                }
                (Operator::Multiply, left, right) => self.terms([left, right], row, false).map(product),
                (Operator::Plus | Operator::Minus | Operator::Modulo, left, right) => {
                    self.terms([left, right], row, false).map(sum)
                }
                _ => None,
            },
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                (name, args) if PICK_AN_ARGUMENT.contains(&name) => self.worst(args, row),
                (name, [value]) if name == TO_SURE_DIGITS.name => self.value(value, row),
                ("round" | "trunc" | "floor" | "ceil", [value, places @ ..]) => {
                    self.value(value, row).map(|_| u8::from(!places.is_empty()))
                }
                (name, args) if let Some(signs) = name.strip_prefix("chain") => {
                    self.terms(args, row, signs.contains('/')).map(|_| UNSURE)
                }
                _ => None,
            },
            Expr::AggregateFunction(call) => self.of_rows(call.func.name(), call.params.args.first()?, row),
            Expr::WindowFunction(call) => self.of_rows(call.fun.name(), call.params.args.first()?, row),
            _ => None,
        }
    }

    fn of_rows(&mut self, function: &str, value: &Expr, row: &Row) -> Roundings {
        match (function, self.value(value, row)) {
            (name, own) if PICK_A_ROW.contains(&name) => own,
            ("sum", Some(own)) => Some(sum(own)),
            ("avg" | "mean", Some(0)) => Some(1),
            ("avg" | "mean", None) => {
                Some(row.type_of(value)).filter(|it| it.is_integer() || it.is_decimal()).map(|_| 1)
            }
            ("avg" | "mean" | "median" | "percentile_cont", Some(_)) => Some(UNSURE),
            _ => None,
        }
    }

    fn worst<'e>(&mut self, all: impl IntoIterator<Item = &'e Expr>, row: &Row) -> Roundings {
        all.into_iter().filter_map(|it| self.value(it, row)).max()
    }

    /// Of all together, once they are DOUBLEs. Beside a true float there is no `numeric`.
    fn terms<'e>(&mut self, all: impl IntoIterator<Item = &'e Expr>, row: &Row, divides: bool) -> Roundings {
        let all = Vec::from_iter(all.into_iter().map(|it| (it, self.value(it, row))));
        if !divides && all.iter().all(|(_, own)| own.is_none()) {
            return None;
        }
        all.into_iter().try_fold(0_u8, |total, (term, own)| {
            // A decimal beside a float has been given that cast already.
            let term = match term {
                Expr::Cast(it) if !divides && row.type_of(&it.expr).is_decimal() => &it.expr,
                _ => term,
            };
            let converted =
                || Some(row.type_of(term)).filter(|it| !it.is_floating()).map(|it| u8::from(!it.is_integer()));
            Some(total.saturating_add(own.or_else(converted)?))
        })
    }

    fn mend(&mut self, expr: Expr, row: &Row, may_change: bool) -> Result<Transformed<Expr>> {
        let sure = |value: Expr| TO_SURE_DIGITS.call(vec![value]);
        let (roundings, mended) = match &expr {
            Expr::Case(case) => (case.expr.as_ref().and_then(|it| self.value(it, row)), None),
            Expr::InSubquery(it) => (self.beside_rows(&it.expr, &it.subquery.subquery, row), None),
            Expr::SetComparison(it) => (self.beside_rows(&it.expr, &it.subquery.subquery, row), None),
            _ if let all @ [_, ..] = &compared(&expr)[..] => {
                let is_numeric = self.terms(all.iter().copied(), row, false).is_some();
                let Some(worst) = self.worst(all.iter().copied(), row).filter(|_| is_numeric) else {
                    return Ok(Transformed::no(expr));
                };
                (Some(worst), Some(expr.clone().map_children(|it| Ok(Transformed::yes(sure(it))))?.data))
            }
            _ if let Some(value) = made_numeric(&expr) => (self.value(value, row).filter(|&it| it >= UNSURE), None),
            Expr::ScalarFunction(call) if call.name() == SURE_DIGITS.name => (None, None),
            // With places, it goes by its digits even if it stays as it is.
            Expr::ScalarFunction(call) if let (Some(value), [_, places]) = (rounded(&expr), &call.args[..]) => {
                let own = self.value(value, row).filter(|&it| may_change || it >= UNSURE);
                (own, own.map(|_| call.func.call(vec![sure(value.clone()), places.clone()])))
            }
            _ if let Some(value) = rounded(&expr) => {
                let own = self.value(value, row);
                // A cast would round a float's half to even.
                let is_cast = matches!(expr, Expr::Cast(_) | Expr::TryCast(_));
                let step = |it| Ok(Transformed::yes(if is_cast { round(vec![sure(it)]) } else { sure(it) }));
                (own, own.map(|_| expr.clone().map_children(step)).transpose()?.map(|it| it.data))
            }
            _ => (None, None),
        };
        match (roundings, mended) {
            (None, _) | (Some(0), None) => Ok(Transformed::no(expr)),
            (Some(0), Some(_)) if !may_change => Ok(Transformed::no(expr)),
            (Some(..UNSURE), Some(mended)) if may_change => Ok(Transformed::yes(mended)),
            _ => plan_err!(
                "a stored result has its means and quotients as DOUBLEs, whose last digits could decide this rounding or \
                 comparison: cast the value first, as in (a - b)::numeric(38, 9), or (a - b)::float to accept that"
            ),
        }
    }

    fn beside_rows(&mut self, value: &Expr, rows: &LogicalPlan, row: &Row) -> Roundings {
        self.columns(rows).into_iter().fold(self.value(value, row), Ord::max)
    }
}

/// The float of a cast to `numeric`, unless that has the places which the refusal advises.
fn made_numeric(expr: &Expr) -> Option<&Expr> {
    let digits = match expr {
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) => {
            places(field.data_type()).filter(|it| !(LEAST_PLACES..UNKNOWN_PLACES).contains(it)).map(|_| &**expr)?
        }
        Expr::ScalarFunction(call) if [FITTING.name, CUT_TO_FIT.name].contains(&call.name()) => call.args.first()?,
        _ => return None,
    };
    let Expr::ScalarFunction(call) = digits else { return None };
    call.args.first().filter(|_| call.name() == SURE_DIGITS.name)
}

fn product(of_terms: u8) -> u8 {
    of_terms.saturating_add(1).min(UNSURE)
}

fn sum(of_terms: u8) -> u8 {
    if of_terms == 0 { 0 } else { UNSURE }
}
