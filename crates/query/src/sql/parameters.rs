//! Tells which parameters stand in a number's place. Some clients give theirs no types.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Value};
use xorcast_table::Table;

use super::planner::UNIFY_ARGUMENTS;
use super::{dialect, read};

pub fn numeric_parameters(sql: &str, tables: &[Table]) -> Result<BTreeSet<String>> {
    let (plan, ..) = read(sql, tables, without_joined_parameters)?;
    let mut found = Found::default();
    plan.apply_with_subqueries(|node| {
        let mut schema = merge_schema(&node.inputs());
        schema.merge(node.schema());
        found.in_node(node, &schema);
        node.apply_expressions(|expr| {
            expr.apply(|expr| {
                found.in_expr(expr, &schema);
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(found.0)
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

fn is_parameter(expr: &ast::Expr) -> bool {
    matches!(expr, ast::Expr::Value(it) if matches!(it.value, Value::Placeholder(_)))
}

#[derive(Default)]
struct Found(BTreeSet<String>);

impl Found {
    fn in_node(&mut self, node: &LogicalPlan, schema: &DFSchema) {
        match node {
            LogicalPlan::Limit(limit) => limit.skip.iter().chain(&limit.fetch).for_each(|it| self.add(it)),
            LogicalPlan::Values(values) => (0..values.schema.fields().len()).for_each(|column| {
                let uncast = values.values.iter().map(|row| match &row[column] {
                    Expr::Cast(cast) => &*cast.expr,
                    other => other,
                });
                self.among(uncast.collect(), schema)
            }),
            LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => {
                for column in 0..node.schema().fields().len() {
                    if node.inputs().iter().any(|side| side.schema().field(column).data_type().is_numeric()) {
                        self.add_column(node, column);
                    }
                }
            }
            _ => {}
        }
    }

    fn in_expr(&mut self, expr: &Expr, schema: &DFSchema) {
        match expr {
            Expr::BinaryExpr(binary) if binary.op != Operator::StringConcat => {
                self.among(vec![&binary.left, &binary.right], schema)
            }
            Expr::Negative(value) => self.add(value),
            Expr::Between(between) => self.among(vec![&between.expr, &between.low, &between.high], schema),
            Expr::InList(test) => self.among(test.list.iter().chain([&*test.expr]).collect(), schema),
            Expr::InSubquery(InSubquery { expr, subquery, .. })
            | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
                if subquery.subquery.schema().field(0).data_type().is_numeric() {
                    self.add(expr);
                } else if is_number(expr, schema) {
                    self.add_column(&subquery.subquery, 0);
                }
            }
            Expr::Case(case) => {
                let whens = case.when_then_expr.iter().map(|(when, _)| &**when);
                self.among(whens.chain(case.expr.as_deref()).collect(), schema);
            }
            _ => {}
        }
        self.among(outcomes(expr), schema);
    }

    /// These are brought to one type.
    fn among(&mut self, exprs: Vec<&Expr>, schema: &DFSchema) {
        if exprs.iter().any(|expr| is_number(expr, schema)) {
            exprs.into_iter().for_each(|expr| self.add(expr));
        }
    }

    fn add(&mut self, expr: &Expr) {
        match expr {
            Expr::Placeholder(parameter) => _ = self.0.insert(parameter.id.clone()),
            Expr::Alias(alias) => self.add(&alias.expr),
            Expr::ScalarSubquery(subquery) => self.add_column(&subquery.subquery, 0),
            _ => outcomes(expr).into_iter().for_each(|expr| self.add(expr)),
        }
    }

    fn add_column(&mut self, plan: &LogicalPlan, column: usize) {
        match plan {
            LogicalPlan::Projection(projection) => self.add(&projection.expr[column]),
            LogicalPlan::Values(values) => values.values.iter().for_each(|row| self.add(&row[column])),
            LogicalPlan::Union(_)
            | LogicalPlan::RecursiveQuery(_)
            | LogicalPlan::Distinct(_)
            | LogicalPlan::Limit(_)
            | LogicalPlan::Sort(_) => plan.inputs().into_iter().for_each(|input| self.add_column(input, column)),
            _ => {}
        }
    }
}

/// The parts of which one becomes the value of `expr`.
fn outcomes(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::Case(case) => case.when_then_expr.iter().map(|it| &*it.1).chain(case.else_expr.as_deref()).collect(),
        Expr::ScalarFunction(call) if UNIFY_ARGUMENTS.contains(&call.name()) => call.args.iter().collect(),
        _ => Vec::new(),
    }
}

fn is_number(expr: &Expr, schema: &DFSchema) -> bool {
    expr.get_type(schema).is_ok_and(|it| it.is_numeric())
}
