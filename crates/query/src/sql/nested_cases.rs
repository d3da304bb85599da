//! DataFusion finds the type of a CASE's parts twice, so its work doubles with each CASE that lies inside an operator or a
//! call inside another. It does not look into a TRY_CAST, so a deep part is given one, to the type that it already has.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::{Case, Expr, ExprSchemable, TryCast, lit};

const DOUBLINGS_MAX: usize = 3;
/// The name of such a cast's field.
const MARK: &str = "#same";

pub fn with_typed_parts(case: Expr, schema: &DFSchema) -> Result<Expr> {
    let typed = |part: Expr| {
        if matches!(part, Expr::Case(_)) || doublings(&part) <= DOUBLINGS_MAX {
            return Ok(Transformed::no(part));
        }
        let Ok(own) = part.get_type(schema) else { return Ok(Transformed::no(part)) };
        let field = Arc::new(Field::new(MARK, own, true));
        Ok(Transformed::yes(Expr::TryCast(TryCast { expr: Box::new(part), field })))
    };
    let mut typed = case.map_children(typed)?.data;
    // It would try the tests out, to learn whether the result can be NULL. It does not try values that are compared.
    if let Expr::Case(Case { expr: compared @ None, when_then_expr, .. }) = &mut typed
        && when_then_expr.iter().any(|(test, _)| doublings(test) > DOUBLINGS_MAX)
        && when_then_expr.iter().all(|(test, _)| matches!(test.get_type(schema), Ok(DataType::Boolean)))
    {
        *compared = Some(Box::new(lit(true)));
    }
    Ok(typed)
}

fn doublings(expr: &Expr) -> usize {
    let mut most = 0;
    _ = expr.apply_children(|part| {
        let doubles = matches!(part, Expr::Case(_)) && !matches!(expr, Expr::Case(_));
        most = most.max(usize::from(doubles) + doublings(part));
        Ok(TreeNodeRecursion::Continue)
    });
    most
}

/// It runs after types are coerced. Had that changed the part's type, the cast could change its value.
pub fn is_typed_part(expr: &Expr, schema: &DFSchema) -> Result<bool> {
    match expr {
        Expr::TryCast(it) if it.field.name() != MARK => Ok(false),
        Expr::TryCast(it) if it.expr.get_type(schema)? == *it.field.data_type() => Ok(true),
        Expr::TryCast(_) => plan_err!("a deeply nested CASE mixes types: cast its results to one"),
        _ => Ok(false),
    }
}
