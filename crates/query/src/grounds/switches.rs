//! When a lookup table that is joined by time, as with `valid_from`, moves meters from key to key. If the query only compares
//! its dates with the readings' times, that can happen only at those dates.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan};
use itertools::Itertools;
use xorcast_model::Window;
use xorcast_table::Table;

use super::marks::Marks;
use super::{quoted, scanned, tests_in};
use crate::outline::instant;

pub fn sql(
    plan: &LogicalPlan,
    tables: &[&Table],
    key: &str,
    own: &Range<Window>,
    span: &Range<Window>,
) -> Option<Vec<String>> {
    let is_date = |table: &Table, place: usize| table.schema().field(place).data_type().is_temporal();
    let lookups = Marks { tables, is_source: &|table, _| table.is_lookup(), is_generous: false };
    let dates = Marks { tables, is_source: &is_date, is_generous: false };
    let mut read = BTreeMap::<_, (_, BTreeSet<_>)>::new();
    let walk = plan.apply_with_subqueries(|node| {
        if let Some((table, places)) = scanned(node, tables).filter(|it| it.0.is_lookup()) {
            let own = places.into_iter().filter(|&it| is_date(table, it));
            read.entry(table.name()).or_insert((table, BTreeSet::new())).1.extend(own);
        }
        let (of_lookups, of_dates) = (lookups.of_inputs(node), dates.of_inputs(node));
        let is_timed = |it: &Expr| lookups.has_mark(it, &of_lookups) && dates.has_mark(it, &of_dates);
        let is_plain = match node {
            LogicalPlan::AsOfJoin(_) => false,
            LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_) => {
                made(node).all(|it| !is_timed(it) || is_column(it))
            }
            LogicalPlan::Filter(_) | LogicalPlan::Join(_) => {
                let timed = tests_in(node).into_iter().filter(is_timed).collect_vec();
                let compares = |it: &Expr| only_compares(it, &is_timed, node, own);
                timed.is_empty() || (timed.iter().all(compares) && keeps_times(node))
            }
            _ => true,
        };
        Ok(if is_plain { TreeNodeRecursion::Continue } else { TreeNodeRecursion::Stop })
    });
    let sql = |(table, places): (&Table, BTreeSet<usize>)| {
        let (schema, Range { start, end }) = (table.schema(), span);
        let key = schema.field_with_name(key).map_or("NULL".into(), |it| quoted(it.name()));
        let seconds = places.into_iter().map(|it| format!("extract(epoch FROM {})", quoted(schema.field(it).name())));
        let within = seconds.map(|it| format!(" OR ({it} > {} AND {it} < {})", start.start_unix_s, end.start_unix_s));
        format!("SELECT DISTINCT {key} AS switched, 1 FROM {} WHERE false{}", quoted(table.name()), within.format(""))
    };
    let dated = read.into_values().filter(|it| !it.1.is_empty());
    matches!(walk, Ok(TreeNodeRecursion::Continue)).then(|| dated.map(sql).collect())
}

fn made(node: &LogicalPlan) -> impl Iterator<Item = &Expr> {
    match node {
        LogicalPlan::Projection(projection) => projection.expr.iter(),
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.iter(),
        _ => [].iter(),
    }
}

fn is_column(expr: &Expr) -> bool {
    match expr {
        Expr::Alias(alias) => is_column(&alias.expr),
        Expr::Cast(cast) => matches!(cast.field.data_type(), DataType::Timestamp(_, None)) && is_column(&cast.expr),
        other => other.try_as_col().is_some(),
    }
}

fn only_compares(test: &Expr, is_timed: &dyn Fn(&Expr) -> bool, node: &LogicalPlan, own: &Range<Window>) -> bool {
    let is_time = |it: &Expr| match instant(it) {
        Some((second, _)) => (own.start.start_unix_s..=own.end.start_unix_s).contains(&second),
        None => is_column(it) && matches!(it.get_type(&merge_schema(&node.inputs())), Ok(DataType::Timestamp(..))),
    };
    match test {
        _ if !is_timed(test) => true,
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_logic_operator() => {
            [left, right].iter().all(|it| only_compares(it, is_timed, node, own))
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => op.negate().is_some() && is_time(left) && is_time(right),
        Expr::IsNull(it) | Expr::IsNotNull(it) => is_column(it),
        _ => false,
    }
}

/// Whether every time below this node is as its table has it.
fn keeps_times(node: &LogicalPlan) -> bool {
    let is_kept =
        |(expr, field): (&Expr, &arrow::datatypes::FieldRef)| is_column(expr) || !field.data_type().is_temporal();
    made(node).zip(node.schema().fields()).all(is_kept) && node.inputs().into_iter().all(keeps_times)
}
