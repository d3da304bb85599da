//! Tells what the place of each parameter calls for. Some clients give theirs no types.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Cast, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, TryCast, Window, lit,
};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Value};
use xorcast_table::Table;

use super::planner::UNIFY_ARGUMENTS;
use super::{dialect, read};

const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
/// Each try copies the call.
const ARGUMENTS_TRIED_MAX: usize = 8;
/// They give one of the values of their first argument.
const PICK_A_VALUE: [&str; 12] = [
    "min",
    "max",
    "any_value",
    "arg_min",
    "arg_max",
    "first_value",
    "last_value",
    "nth_value",
    "lag",
    "lead",
    "median",
    "percentile_disc",
];

/// They give some of the items of their lists.
const PICK_ITEMS: &str = "array_any_value array_append array_compact array_concat array_distinct array_element array_except \
                          array_intersect array_max array_min array_pop_back array_pop_front array_prepend array_remove \
                          array_remove_all array_repeat array_reverse array_slice array_sort array_union flatten";

type Family = fn(&DataType) -> bool;

/// A parameter with several uses takes the first that fits one, so the wider come first. A number that meets an integer
/// may still have a fraction: only a cast asks for an integer.
const TYPES: [(&str, Family, Clues); 13] = [
    ("VARCHAR", DataType::is_string, Clues::All),
    ("DOUBLE", DataType::is_floating, Clues::All),
    ("DECIMAL", DataType::is_decimal, Clues::Casts),
    ("DECIMAL", DataType::is_numeric, Clues::Neighbours),
    ("SMALLINT", |it| *it == DataType::Int16, Clues::Casts),
    ("INTEGER", |it| *it == DataType::Int32, Clues::Casts),
    ("BIGINT", DataType::is_integer, Clues::Casts),
    ("TIMESTAMP", |it| matches!(it, DataType::Timestamp(_, None)), Clues::All),
    ("TIMESTAMPTZ", |it| matches!(it, DataType::Timestamp(_, Some(_))), Clues::All),
    ("DATE", |it| *it == DataType::Date32, Clues::All),
    ("TIME", |it| matches!(it, DataType::Time64(_)), Clues::All),
    ("INTERVAL", |it| matches!(it, DataType::Interval(_) | DataType::Duration(_)), Clues::All),
    ("BOOLEAN", |it| *it == DataType::Boolean, Clues::All),
];

#[derive(Clone, Copy, PartialEq)]
enum Clues {
    Casts,
    Neighbours,
    All,
    /// Neighbours, for values that are known to spell numbers. So a sum with one is no sum of times.
    OfNumbers,
}

pub fn numeric_parameters(sql: &str, tables: &[Table]) -> Result<BTreeSet<String>> {
    let (plan, ..) = read(sql, tables, None, without_joined_parameters)?;
    search(&plan, DataType::is_numeric, Clues::OfNumbers)
}

pub fn parameter_types(sql: &str, tables: &[Table]) -> Result<BTreeMap<String, String>> {
    let read =
        read(sql, tables, None, without_joined_parameters).or_else(|_| read(sql, tables, None, with_sums_of_times));
    let ((plan, ..), mut types) = (read?, BTreeMap::new());
    for (sql_type, family, clues) in TYPES.into_iter().rev() {
        types.extend(search(&plan, family, clues)?.into_iter().map(|name| (name, sql_type.to_owned())));
    }
    Ok(types)
}

fn search(plan: &LogicalPlan, family: Family, clues: Clues) -> Result<BTreeSet<String>> {
    let mut found = Found { family, clues, names: BTreeSet::new(), followed: BTreeSet::new(), outer: Vec::new() };
    plan.apply_with_subqueries(|node| {
        let mut schema = merge_schema(&node.inputs());
        schema.merge(node.schema());
        let place = Place { node, schema };
        if clues != Clues::Casts {
            found.in_node(&place);
        }
        node.apply_expressions(|expr| {
            expr.apply(|expr| {
                if clues != Clues::Casts {
                    found.in_expr(expr, &place);
                }
                if matches!(clues, Clues::Casts | Clues::All) {
                    found.in_cast(expr, node);
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    // A column of an outer query may be that of any node around the subquery.
    while let Some(column) = found.outer.pop() {
        plan.apply_with_subqueries(|node| {
            found.add(&Expr::Column(column.clone()), node);
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    Ok(found.names)
}

/// DataFusion would give a parameter beside `||` the other side's type.
fn without_joined_parameters(statement: &mut ast::Statement) {
    _ = ast::visit_expressions_mut(statement, |expr| {
        if let ast::Expr::BinaryOp { left, op: BinaryOperator::StringConcat, right } = expr {
            [left, right].into_iter().filter(|it| is_parameter(it)).for_each(|it| **it = dialect::text(""));
        }
        ControlFlow::<()>::Continue(())
    });
}

/// DataFusion gives a parameter the type of the other side, which makes nonsense of `ts + $1`.
fn with_sums_of_times(statement: &mut ast::Statement) {
    without_joined_parameters(statement);
    _ = ast::visit_expressions_mut(statement, |expr| {
        if let ast::Expr::BinaryOp { left, op: BinaryOperator::Plus | BinaryOperator::Minus, right } = expr {
            let time = ast::DataType::Timestamp(None, ast::TimezoneInfo::None);
            let interval = ast::DataType::Interval { fields: None, precision: None };
            for (side, to) in [(left, time), (right, interval)].into_iter().filter(|(side, _)| is_parameter(side)) {
                **side = dialect::cast((**side).clone(), to);
            }
        }
        ControlFlow::<()>::Continue(())
    });
}

fn is_parameter(expr: &ast::Expr) -> bool {
    matches!(expr, ast::Expr::Value(it) if matches!(it.value, Value::Placeholder(_)))
}

struct Place<'a> {
    node: &'a LogicalPlan,
    schema: DFSchema,
}

impl Place<'_> {
    fn has(&self, expr: &Expr, family: Family) -> bool {
        expr.get_type(&self.schema).is_ok_and(|it| family(&it))
    }
}

/// The parameters whose place calls for a type of one family.
struct Found {
    family: Family,
    clues: Clues,
    names: BTreeSet<String>,
    /// There can be very many ways to one column.
    followed: BTreeSet<(*const LogicalPlan, usize)>,
    /// Columns of outer queries that are yet to be followed.
    outer: Vec<Column>,
}

impl Found {
    fn in_node(&mut self, place @ Place { node, .. }: &Place) {
        match node {
            LogicalPlan::Limit(limit) => {
                limit.skip.iter().chain(&limit.fetch).for_each(|it| self.expect(it, &DataType::Int64, node))
            }
            LogicalPlan::Filter(filter) => self.expect(&filter.predicate, &DataType::Boolean, node),
            LogicalPlan::Values(values) => (0..values.schema.fields().len())
                .for_each(|column| self.among(values.values.iter().map(|row| uncast(&row[column])).collect(), place)),
            LogicalPlan::Join(join) => join.on.iter().for_each(|(left, right)| self.in_key([left, right], node)),
            LogicalPlan::AsOfJoin(join) => {
                join.on.iter().for_each(|(left, right)| self.in_key([left, right], node));
                self.in_key([&join.match_condition.left, &join.match_condition.right], node);
            }
            LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => {
                for column in 0..node.schema().fields().len() {
                    if node.inputs().iter().any(|side| (self.family)(side.schema().field(column).data_type())) {
                        self.add_column(node, column);
                    }
                }
            }
            _ => {}
        }
    }

    fn in_key(&mut self, key: [&Expr; 2], join: &LogicalPlan) {
        let sides = Vec::from_iter(key.into_iter().zip(join.inputs()));
        if sides.iter().any(|(key, side)| key.get_type(side.schema()).is_ok_and(|it| (self.family)(&it))) {
            sides.into_iter().for_each(|(key, side)| self.add_over(key, &[side]));
        }
    }

    fn in_expr(&mut self, expr: &Expr, place: &Place) {
        match expr {
            Expr::BinaryExpr(binary) if binary.op.is_numerical_operators() => self.in_arithmetic(binary, place),
            Expr::BinaryExpr(binary) if binary.op != Operator::StringConcat => {
                self.among(vec![&binary.left, &binary.right], place)
            }
            Expr::Negative(value) => self.expect(value, &DataType::Int64, place.node),
            Expr::Not(value) => self.expect(value, &DataType::Boolean, place.node),
            Expr::Like(like) => self.expect(&like.pattern, &DataType::Utf8, place.node),
            Expr::ScalarFunction(call) if call.name() == "time_bucket" || call.name() == "date_bin" => {
                call.args.iter().take(1).for_each(|width| self.expect(width, &INTERVAL, place.node))
            }
            Expr::ScalarFunction(call) if call.name() == "to_timestamp" && call.args.len() == 1 => {
                self.expect(&call.args[0], &DataType::Float64, place.node)
            }
            Expr::Between(between) => self.among(vec![&between.expr, &between.low, &between.high], place),
            Expr::InList(test) => self.among(test.list.iter().chain([&*test.expr]).collect(), place),
            Expr::InSubquery(InSubquery { expr, subquery, .. })
            | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
                let fields = subquery.subquery.schema().fields();
                let values = parts_of_row(expr).filter(|_| fields.len() > 1).unwrap_or(std::slice::from_ref(expr));
                for (column, (value, field)) in values.iter().zip(fields).enumerate() {
                    if (self.family)(field.data_type()) {
                        self.add(value, place.node);
                    } else if place.has(value, self.family) {
                        self.add_column(&subquery.subquery, column);
                    }
                }
            }
            Expr::ScalarFunction(call) if call.name() == "any" || call.name() == "array_has" => {
                self.among(call.args.iter().take(2).collect(), place)
            }
            Expr::Case(case) => {
                let whens = case.when_then_expr.iter().map(|(when, _)| &**when);
                self.among(whens.chain(case.expr.as_deref()).collect(), place);
            }
            _ => {}
        }
        self.among(outcomes(expr), place);
        if (self.family)(&DataType::Int64) {
            self.in_call(expr, &place.schema);
        }
    }

    fn in_cast(&mut self, expr: &Expr, node: &LogicalPlan) {
        // The casts of `VALUES` are the planner's own.
        if let Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) = expr
            && matches!(**expr, Expr::Placeholder(_))
            && !matches!(node, LogicalPlan::Values(_))
        {
            self.expect(expr, field.data_type(), node);
        }
    }

    /// A number meets a number, and a time an interval.
    fn in_arithmetic(&mut self, BinaryExpr { left, op, right }: &BinaryExpr, place: &Place) {
        let is_sum = matches!(op, Operator::Plus | Operator::Minus);
        for (one, other) in [(left, right), (right, left)] {
            match other.get_type(&place.schema) {
                Ok(number) if number.is_numeric() => self.expect(one, &number, place.node),
                // The planner has given it the type of the first.
                _ if matches!(**other, Expr::Placeholder(_)) => {}
                Ok(DataType::Timestamp(..) | DataType::Time64(_)) if is_sum => self.expect(one, &INTERVAL, place.node),
                Ok(DataType::Interval(_) | DataType::Duration(_)) if is_sum && one == left => {
                    self.expect(one, &TIMESTAMP, place.node)
                }
                _ => {}
            }
        }
    }

    fn expect(&mut self, expr: &Expr, called_for: &DataType, node: &LogicalPlan) {
        if (self.family)(called_for) {
            self.add(expr, node);
        }
    }

    /// An argument is a number if the call takes no text there.
    fn in_call(&mut self, call: &Expr, schema: &DFSchema) {
        let arguments = match call {
            Expr::ScalarFunction(call) if call.args.len() <= ARGUMENTS_TRIED_MAX => call.args.iter().collect(),
            Expr::AggregateFunction(call) => call.params.args.iter().collect(),
            Expr::WindowFunction(call) => call.params.args.iter().collect(),
            Expr::BinaryExpr(binary) if self.clues == Clues::OfNumbers => vec![&*binary.left, &*binary.right],
            _ => Vec::new(),
        };
        for argument in arguments {
            let Expr::Placeholder(parameter) = argument else { continue };
            let takes = |value: Expr| {
                let put = |child| Ok(Transformed::yes(if child == *argument { value.clone() } else { child }));
                call.clone().map_children(put).is_ok_and(|call| call.data.get_type(schema).is_ok())
            };
            if !takes(lit("1")) && takes(lit(1_i64)) {
                self.names.insert(parameter.id.clone());
            }
        }
    }

    /// These are brought to one type.
    fn among(&mut self, exprs: Vec<&Expr>, place: &Place) {
        let rows = Vec::from_iter(exprs.iter().filter_map(|expr| parts_of_row(expr)));
        for part in 0..rows.first().map_or(0, |row| row.len()) {
            self.among(rows.iter().filter_map(|row| row.get(part)).collect(), place);
        }
        if exprs.iter().any(|expr| place.has(expr, self.family)) {
            exprs.into_iter().for_each(|expr| self.add(expr, place.node));
        }
    }

    fn add(&mut self, expr: &Expr, node: &LogicalPlan) {
        self.add_over(expr, &node.inputs());
    }

    /// Adds the parameters whose value `expr` may have.
    fn add_over(&mut self, expr: &Expr, inputs: &[&LogicalPlan]) {
        match expr {
            Expr::Placeholder(parameter) => _ = self.names.insert(parameter.id.clone()),
            Expr::Alias(alias) => self.add_over(&alias.expr, inputs),
            Expr::OuterReferenceColumn(_, column) => self.outer.push(column.clone()),
            Expr::ScalarSubquery(subquery) => self.add_column(&subquery.subquery, 0),
            Expr::Column(column) => {
                for input in inputs {
                    input.schema().maybe_index_of_column(column).into_iter().for_each(|at| self.add_column(input, at));
                }
            }
            Expr::ScalarFunction(call) if PICK_ITEMS.split(' ').any(|name| name == call.name()) => {
                call.args.iter().for_each(|arg| self.add_over(arg, inputs))
            }
            _ => outcomes(expr).into_iter().for_each(|expr| self.add_over(expr, inputs)),
        }
    }

    fn add_column(&mut self, plan: &LogicalPlan, column: usize) {
        if !self.followed.insert((plan, column)) {
            return;
        }
        match plan {
            LogicalPlan::Projection(projection) => self.add(&projection.expr[column], plan),
            LogicalPlan::Values(values) => values.values.iter().for_each(|row| self.add(&row[column], plan)),
            LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) | LogicalPlan::SubqueryAlias(_) => {
                plan.inputs().into_iter().for_each(|input| self.add_column(input, column))
            }
            LogicalPlan::Aggregate(Aggregate { aggr_expr: calls, .. })
            | LogicalPlan::Window(Window { window_expr: calls, .. })
                if column + calls.len() >= plan.schema().fields().len() =>
            {
                self.add(&calls[column + calls.len() - plan.schema().fields().len()], plan)
            }
            LogicalPlan::Aggregate(aggregate) => {
                let groups = grouping_set_to_exprlist(&aggregate.group_expr).unwrap_or_default();
                groups.get(column).into_iter().for_each(|group| self.add(group, plan))
            }
            LogicalPlan::Distinct(Distinct::On(distinct)) => self.add(&distinct.select_expr[column], plan),
            LogicalPlan::Unnest(unnest) => self.add_column(&unnest.input, unnest.dependency_indices[column]),
            _ => self.add(&Expr::from(plan.schema().qualified_field(column)), plan),
        }
    }
}

/// `VALUES` casts each value to its column's type.
fn uncast(expr: &Expr) -> &Expr {
    if let Expr::Cast(cast) = expr { &cast.expr } else { expr }
}

fn parts_of_row(expr: &Expr) -> Option<&[Expr]> {
    if let Expr::ScalarFunction(call) = expr { (call.name() == "struct").then_some(&call.args) } else { None }
}

/// The parts of which one becomes the value of `expr`.
fn outcomes(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::Case(case) => case.when_then_expr.iter().map(|it| &*it.1).chain(case.else_expr.as_deref()).collect(),
        Expr::ScalarFunction(call) if UNIFY_ARGUMENTS.contains(&call.name()) => call.args.iter().collect(),
        Expr::AggregateFunction(call) if PICK_A_VALUE.contains(&call.func.name()) => {
            call.params.args.iter().take(1).collect()
        }
        Expr::WindowFunction(call) if PICK_A_VALUE.contains(&call.fun.name()) => {
            call.params.args.iter().take(1).collect()
        }
        _ => Vec::new(),
    }
}
