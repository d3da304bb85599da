//! A mean or quotient of exact numbers is a DOUBLE here and a `numeric` in PostgreSQL, whose halves never round down.

use std::collections::HashSet;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan};

use super::flow::{Context, Flow, Traced};
use super::numeric::{by_sure_digits, is_rounding};
use crate::rewrite::keeping_names;
use crate::sql::planner::quoted;

pub fn apply(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut walk = Walk::default();
    walk.columns(&plan);
    // That call would no longer find its key.
    if walk.calls_grouping {
        return Ok(plan);
    }
    let mended = plan.transform_down_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        keeping_names(node, |expr| walk.mend(expr, &schema))
    });
    Ok(mended?.data)
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum MadeOf {
    ExactNumbers,
    Floats,
}

impl Traced for MadeOf {
    const UNRELATED: Self = Self::ExactNumbers;

    fn or(self, other: Self) -> Self {
        self.max(other)
    }
}

impl From<&DataType> for MadeOf {
    fn from(data_type: &DataType) -> Self {
        if data_type.is_floating() { Self::Floats } else { Self::ExactNumbers }
    }
}

#[derive(Default)]
struct Walk {
    context: Context<MadeOf>,
    exact_roundings: HashSet<Expr>,
    calls_grouping: bool,
}

impl Walk {
    fn mend(&self, expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
        let is_exact = is_rounding(&expr) && self.exact_roundings.contains(&expr);
        expr.map_children(|part| self.mend(part, schema))?.transform_data(|expr| {
            let mended = is_exact.then(|| by_sure_digits(&expr, schema)).flatten();
            Ok(mended.map_or(Transformed::no(expr), Transformed::yes))
        })
    }
}

impl Flow for Walk {
    type Value = MadeOf;

    fn context(&mut self) -> &mut Context<MadeOf> {
        &mut self.context
    }

    fn stored(&mut self, scan: &LogicalPlan) -> Option<Vec<MadeOf>> {
        Some(scan.schema().fields().iter().map(|it| it.data_type().into()).collect())
    }

    fn value(&mut self, expr: &Expr) -> MadeOf {
        self.calls_grouping |= matches!(expr, Expr::AggregateFunction(call) if call.func.name() == "grouping");
        let made_of = match expr {
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => self.column(column),
            Expr::ScalarSubquery(query) => self.subquery(query),
            Expr::Exists(Exists { subquery, .. })
            | Expr::InSubquery(InSubquery { subquery, .. })
            | Expr::SetComparison(SetComparison { subquery, .. }) => {
                _ = (self.parts(expr), self.subquery(subquery));
                MadeOf::UNRELATED
            }
            Expr::Literal(value, _) => (&value.data_type()).into(),
            Expr::Cast(cast) if quoted(&cast.expr).is_some() => cast.field.data_type().into(),
            _ => self.parts(expr).into_iter().fold(MadeOf::UNRELATED, MadeOf::or),
        };
        if made_of == MadeOf::ExactNumbers && is_rounding(expr) {
            self.exact_roundings.insert(expr.clone());
        }
        made_of
    }

    fn recursive(&mut self, inputs: &[MadeOf]) -> MadeOf {
        inputs.iter().copied().fold(MadeOf::UNRELATED, MadeOf::or)
    }
}
