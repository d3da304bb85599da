//! Finds the keys of joins with USING or NATURAL. DataFusion loses track of a column that two joins have merged.

use datafusion::common::{Column, Result, SchemaError, plan_err, schema_err};
use datafusion::logical_expr::planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning};
use datafusion::logical_expr::{self as logical, AsOfJoin, Join, LogicalPlan};
use datafusion::sql::sqlparser::ast::{
    Expr, JoinConstraint, JoinOperator, ObjectNamePart, TableFactor, TableWithJoins, Value,
};
use itertools::Itertools;
use xorcast_model::engine::SHARE_COLUMN;

use super::clauses::{constraint, merges};

/// Puts the joins up to each one that merges columns in brackets, which is the form that the planner is shown.
pub fn bracket(from: &mut TableWithJoins) {
    for join in std::mem::take(&mut from.joins) {
        let ends_brackets = constraint(&join.join_operator).is_some_and(merges);
        from.joins.push(join);
        if ends_brackets {
            let inner = TableWithJoins { relation: from.relation.clone(), joins: std::mem::take(&mut from.joins) };
            from.relation = TableFactor::NestedJoin { table_with_joins: Box::new(inner), alias: None };
        }
    }
}

#[derive(Debug)]
pub struct Planner;

impl RelationPlanner for Planner {
    fn plan_relation(
        &self,
        mut table: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        let Some(written) = take_constraint(&mut table) else { return Ok(RelationPlanning::Original(Box::new(table))) };
        let mut plan = context.plan(table)?;
        let (left, right, on, constraint) = match &mut plan {
            LogicalPlan::Join(Join { left, right, on, filter, join_constraint, .. }) => {
                *filter = None;
                (left, right, on, join_constraint)
            }
            LogicalPlan::AsOfJoin(AsOfJoin { left, right, on, join_constraint, .. }) => {
                (left, right, on, join_constraint)
            }
            _ => return plan_err!("not supported: USING or NATURAL in a join of this kind"),
        };
        let (left, right) = (visible(left), visible(right));
        let names = match written {
            JoinConstraint::Using(names) => names.iter().map(|name| name.0.iter().map(lower).join(".")).collect_vec(),
            _ => {
                let names = right.iter().map(|it| it.name.clone());
                let mut names = names.filter(|name| left.iter().any(|it| it.name == *name)).collect_vec();
                // A table of results ends in an estimate, often NULL, which says nothing of what a row is.
                if let Some(before) = names.windows(2).position(|it| it == ["provisional", SHARE_COLUMN]) {
                    names.remove(before + 1);
                }
                names
            }
        };
        if names.is_empty() {
            return plan_err!("the sides of a NATURAL JOIN have no column in common: write ON, or CROSS JOIN");
        }
        *on = names.iter().map(|name| Ok((only(name, &left)?, only(name, &right)?))).collect::<Result<_>>()?;
        *constraint = logical::JoinConstraint::Using;
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, None))))
    }
}

fn lower(part: &ObjectNamePart) -> String {
    part.as_ident().map_or_else(|| part.to_string(), |name| name.value.to_lowercase())
}

/// Leaves the last join in brackets without a test, if it merges columns.
fn take_constraint(table: &mut TableFactor) -> Option<JoinConstraint> {
    use JoinOperator::{AsOf, Inner, Join, Left, LeftAnti, LeftOuter, LeftSemi, RightAnti, RightSemi};
    let TableFactor::NestedJoin { table_with_joins, alias: None } = table else { return None };
    let always = JoinConstraint::On(Expr::value(Value::Boolean(true)));
    let (on, no_test) = match &mut table_with_joins.joins.last_mut()?.join_operator {
        Join(on) | Inner(on) | Left(on) | LeftOuter(on) => (on, always),
        LeftSemi(on) | LeftAnti(on) | RightSemi(on) | RightAnti(on) => (on, always),
        AsOf { constraint, .. } => (constraint, JoinConstraint::None),
        _ => return None,
    };
    merges(on).then(|| std::mem::replace(on, no_test))
}

/// The columns that a bare name may mean: of those that were merged, only the left one.
fn visible(plan: &LogicalPlan) -> Vec<Column> {
    let (on, constraint) = match plan {
        LogicalPlan::Join(Join { on, join_constraint, .. })
        | LogicalPlan::AsOfJoin(AsOfJoin { on, join_constraint, .. }) => (on, *join_constraint),
        table => return table.schema().columns(),
    };
    let is_merged = |column: &Column| {
        let is_pair = |(left, right): &(logical::Expr, logical::Expr)| {
            right.try_as_col() == Some(column) && left.try_as_col().is_some_and(|left| plan.schema().has_column(left))
        };
        constraint == logical::JoinConstraint::Using && on.iter().any(is_pair)
    };
    let columns = plan.inputs().into_iter().flat_map(visible);
    columns.filter(|column| plan.schema().has_column(column) && !is_merged(column)).collect()
}

fn only(name: &str, columns: &[Column]) -> Result<logical::Expr> {
    let field = Box::new(Column::new_unqualified(name));
    match columns.iter().filter(|column| column.name == name).at_most_one() {
        Ok(Some(column)) => Ok(logical::Expr::Column(column.clone())),
        Ok(None) => schema_err!(SchemaError::FieldNotFound { field, valid_fields: columns.to_vec() }),
        Err(_) => schema_err!(SchemaError::AmbiguousReference { field }),
    }
}
