//! Takes tests apart into plain comparisons.

use datafusion::logical_expr::Operator::{And, Eq, Gt, GtEq, Lt, LtEq, Or};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

/// Each `left op right` that holds for every row that passes.
pub fn bounds_in(test: &Expr) -> Vec<(&Expr, Operator, &Expr)> {
    match test {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Eq | Lt | LtEq | Gt | GtEq), right }) => vec![(left, *op, right)],
        Expr::Between(it) if !it.negated => vec![(&it.expr, GtEq, &it.low), (&it.expr, LtEq, &it.high)],
        _ => Vec::new(),
    }
}

/// How its first part is compared with others, which are given by their places. Unless the test `is_required`, the rows
/// that fail it are picked too.
pub fn comparisons_in(expr: &Expr, is_required: bool) -> Vec<(Operator, usize)> {
    let (tests, is_negated) = match expr {
        Expr::BinaryExpr(it) if matches!(it.op, Lt | LtEq | Gt | GtEq) => (vec![(it.op, 1)], false),
        Expr::BinaryExpr(it) if it.op.negate().is_some() => return vec![(Eq, 1)],
        Expr::Between(it) => (vec![(GtEq, 1), (LtEq, 2)], it.negated),
        Expr::InList(it) => return (1..=it.list.len()).map(|place| (Eq, place)).collect(),
        Expr::Case(it) if it.expr.is_some() => {
            return (0..it.when_then_expr.len()).map(|at| (Eq, 2 * at + 1)).collect();
        }
        _ => return Vec::new(),
    };
    let opposites = tests.iter().filter_map(|&(op, place)| Some((op.negate()?, place)));
    opposites.filter(|_| is_negated || !is_required).chain(tests.iter().copied()).collect()
}

/// Whether the rows that fail this `part` of `whole` count for nothing.
pub fn requires(whole: &Expr, part: &Expr, is_required: bool) -> bool {
    let condition = match whole {
        Expr::Alias(_) | Expr::BinaryExpr(BinaryExpr { op: And | Or, .. }) => return is_required,
        Expr::AggregateFunction(_) if matches!(part, Expr::Case(_)) => return true,
        Expr::AggregateFunction(call) => call.params.filter.as_deref(),
        Expr::WindowFunction(call) => call.params.filter.as_deref(),
        Expr::Case(case) if is_required && case.expr.is_none() && case.else_expr.as_deref().is_none_or(is_nothing) => {
            case.when_then_expr.last().map(|(when, _)| &**when)
        }
        _ => None,
    };
    condition.is_some_and(|it| std::ptr::eq(it, part))
}

fn is_nothing(expr: &Expr) -> bool {
    expr.as_literal().is_some_and(|it| it.is_null() || *it == 0_i64.into())
}
