//! Takes the relations that list nothing out of a query. What it would compute from them need not be understood.

use std::ops::ControlFlow;

use sqlparser::ast::*;

use super::translate::plain_name;

/// These list things that no table here has.
const EMPTY: [&str; 18] = [
    "pg_am",
    "pg_attrdef",
    "pg_constraint",
    "pg_description",
    "pg_enum",
    "pg_extension",
    "pg_get_keywords",
    "pg_index",
    "pg_inherits",
    "pg_opclass",
    "pg_policy",
    "pg_proc",
    "pg_publication",
    "pg_rewrite",
    "pg_sequence",
    "pg_statistic_ext",
    "pg_tablespace",
    "pg_trigger",
];
/// Those of their columns that clients name without their relation.
pub const BARE_COLUMNS: [&str; 2] = ["adbin", "adrelid"];
const AGGREGATES: [&str; 9] = ["array_agg", "avg", "bool_and", "bool_or", "count", "max", "min", "string_agg", "sum"];

pub fn is_empty(relation: &str) -> bool {
    EMPTY.contains(&relation)
}

/// The first SELECT of `body`, if none of them reads a row.
pub fn rowless(body: &SetExpr) -> Option<&Select> {
    match body {
        SetExpr::Select(select) => (reads_nothing(select) && !is_total(select)).then_some(select),
        SetExpr::SetOperation { left, right, .. } => rowless(right).and(rowless(left)),
        _ => None,
    }
}

pub fn reads_nothing(select: &Select) -> bool {
    select.from.iter().any(joins_nothing)
}

fn joins_nothing(TableWithJoins { relation, joins }: &TableWithJoins) -> bool {
    joins.iter().fold(has_no_rows(relation), |has_none, join| match join.join_operator {
        JoinOperator::Join(_) | JoinOperator::Inner(_) | JoinOperator::CrossJoin(_) => {
            has_none || has_no_rows(&join.relation)
        }
        _ => has_none && is_left(join),
    })
}

fn is_left(join: &Join) -> bool {
    matches!(join.join_operator, JoinOperator::Left(_) | JoinOperator::LeftOuter(_))
}

fn has_no_rows(factor: &TableFactor) -> bool {
    match factor {
        TableFactor::Table { name, .. } => is_empty(&plain_name(name)),
        TableFactor::Derived { subquery, .. } => rowless(&subquery.body).is_some(),
        TableFactor::NestedJoin { table_with_joins, .. } => joins_nothing(table_with_joins),
        _ => false,
    }
}

pub fn aggregate_of(expr: &Expr) -> Option<String> {
    let Expr::Function(call) = expr else { return None };
    Some(plain_name(&call.name)).filter(|name| call.over.is_none() && AGGREGATES.contains(&name.as_str()))
}

/// Without groups, an aggregate gives a row even from none.
fn is_total(select: &Select) -> bool {
    matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty())
        && Visit::visit(&select.projection, &mut OwnAggregates { depth: 0 }).is_break()
}

/// Finds those that are in no subquery.
struct OwnAggregates {
    depth: usize,
}

impl Visitor for OwnAggregates {
    type Break = String;

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<String> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<String> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<String> {
        aggregate_of(expr).filter(|_| self.depth == 0).map_or(ControlFlow::Continue(()), ControlFlow::Break)
    }
}

/// Drops the left joins that can only add NULL. Gives the name of each relation, and whether it has gone.
pub fn drop_joins(from: &mut TableWithJoins, names: &mut Vec<(String, bool)>) {
    let mut note = |factor: &mut TableFactor, is_left: bool| {
        let goes = is_left && has_no_rows(factor);
        match factor {
            TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. } => {
                names.push((alias.name.value.to_lowercase(), goes))
            }
            TableFactor::Table { name, .. } => names.push((plain_name(name), goes)),
            TableFactor::NestedJoin { table_with_joins, .. } => {
                drop_joins(table_with_joins, names);
                return true;
            }
            _ => return true,
        }
        !goes
    };
    note(&mut from.relation, false);
    from.joins.retain_mut(|join| {
        let is_left = is_left(join);
        note(&mut join.relation, is_left)
    });
}
