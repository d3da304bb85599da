//! Whether a query can give empty text, or NULL. A table has no empty text, so the query itself must make it.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use xorcast_model::engine::{EmptyCell, Source, schedule_behind};

use crate::leaf::{Leaf, Origin};

/// Their text is empty only if they were given some that is.
const KEEPING_TEXT: [&str; 10] =
    ["coalesce", "nvl", "nullif", "greatest", "least", "upper", "lower", "initcap", "reverse", "md5"];
/// The same, of the calls that planning puts in.
const PLANNED_KEEPING_TEXT: [&str; 8] = ["||", "as_text", "first_known", "apart", "copied", "identity", "keep", "key"];

/// For the plan's first column. It errs towards [`EmptyCell::Either`].
pub fn of(plan: &LogicalPlan) -> EmptyCell {
    let column = plan.schema().field(0);
    // A subquery without rows is NULL, whatever its column is marked as.
    let has_subquery = || plan.exists(|node| any_part(node, |part| matches!(part, Expr::ScalarSubquery(_))));
    if is_never_empty(column.data_type()) || rules_out_empty_text(plan, 0) || !makes_empty_text(plan).unwrap_or(true) {
        EmptyCell::Null
    } else if column.is_nullable() || has_subquery().unwrap_or(true) {
        EmptyCell::Either
    } else {
        EmptyCell::Text
    }
}

fn is_never_empty(data_type: &DataType) -> bool {
    data_type.is_primitive() || matches!(data_type, DataType::Boolean | DataType::Null)
}

fn is_empty_text(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(value, _) if value.try_as_str() == Some(Some("")))
}

/// By `nullif(..., '')`, around all else.
fn rules_out_empty_text(plan: &LogicalPlan, column: usize) -> bool {
    let [input] = plan.inputs()[..] else { return false };
    let expr = match plan {
        LogicalPlan::Projection(projection) => projection.expr.get(column),
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.get(column),
        LogicalPlan::Limit(_) | LogicalPlan::Sort(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
            return rules_out_empty_text(input, column);
        }
        _ => None,
    };
    match expr.cloned().map(|it| it.unalias_nested().data) {
        Some(Expr::Column(it)) => {
            input.schema().maybe_index_of_column(&it).is_some_and(|at| rules_out_empty_text(input, at))
        }
        Some(Expr::ScalarFunction(call)) => call.name() == "nullif" && is_empty_text(&call.args[1]),
        _ => false,
    }
}

fn makes_empty_text(plan: &LogicalPlan) -> Result<bool> {
    let walk = plan.apply_with_subqueries(|node| {
        let makes = match (node, Leaf::of(node)) {
            (LogicalPlan::Filter(_) | LogicalPlan::Sort(_) | LogicalPlan::Join(_), _) => false,
            (_, Some((Leaf { origin: Origin::Stored(Source::Table(name)), .. }, scan))) => {
                let mut types = scan.projected_schema.fields().iter().map(|field| field.data_type());
                schedule_behind(name).is_some() && !types.all(is_never_empty)
            }
            (_, Some(_)) => true,
            (_, None) => {
                let inputs = merge_schema(&node.inputs());
                any_part(node, |part| may_make_empty_text(part, &inputs))?
            }
        };
        Ok(if makes { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    Ok(walk? == TreeNodeRecursion::Stop)
}

fn may_make_empty_text(part: &Expr, inputs: &DFSchema) -> bool {
    let may_be_empty = || !part.get_type(inputs).is_ok_and(|it| is_never_empty(&it));
    match part {
        Expr::Literal(value, _) => {
            !value.is_null() && value.try_as_str().map_or_else(may_be_empty, |_| is_empty_text(part))
        }
        // That code writes nothing for a whole second.
        Expr::ScalarFunction(call) if matches!(call.name(), "strftime" | "to_char") => {
            let pattern = call.args[1].as_literal().and_then(|it| it.try_as_str()?);
            pattern.is_none_or(|it| it.replace("%.f", "").is_empty())
        }
        Expr::ScalarFunction(call) => {
            !KEEPING_TEXT.iter().chain(&PLANNED_KEEPING_TEXT).any(|&it| it == call.name()) && may_be_empty()
        }
        _ => false,
    }
}

fn any_part(node: &LogicalPlan, test: impl Fn(&Expr) -> bool) -> Result<bool> {
    node.expressions().iter().try_fold(false, |found, expr| Ok(found || expr.exists(|part| Ok(test(part)))?))
}

#[cfg(test)]
mod tests {
    use xorcast_model::engine::{Query, QueryTable};

    use super::*;

    fn meaning_in(sql: &str) -> EmptyCell {
        let table = |name: &str| {
            let definition = format!("CREATE TABLE \"{name}\" (k VARCHAR, id VARCHAR NOT NULL, v INT, ts TIMESTAMP)");
            QueryTable { name: name.into(), definition, bytes: 0 }
        };
        let query = Query { sql: sql.into(), tables: vec![table("t"), table("results.s")], ..Query::default() };
        crate::engine().plan(&query).unwrap().empty_cell()
    }

    /// `results.NAME` then refuses such a cell.
    #[test]
    fn known_issue_a_lone_empty_cell_may_be_null_or_empty_text() {
        assert_eq!(meaning_in("SELECT trim(k) FROM t"), EmptyCell::Either);
    }

    #[test]
    fn the_sql_tells_what_an_empty_cell_is() {
        let mut wrong = Vec::new();
        for (sql, meaning) in [
            ("SELECT k FROM t WHERE substr(k, 2) <> '' ORDER BY v", EmptyCell::Null),
            ("SELECT DISTINCT lower(k) || '-' || v FROM t", EmptyCell::Null),
            ("SELECT string_agg(k, ',' ORDER BY k) FROM t", EmptyCell::Null),
            ("SELECT arg_max(k, round(v)) FROM t GROUP BY date_trunc('hour', ts)", EmptyCell::Null),
            ("SELECT strftime(max(ts), '%H:%M') FROM t", EmptyCell::Null),
            ("SELECT CAST(max(ts) AS VARCHAR) FROM t", EmptyCell::Null),
            ("SELECT CASE WHEN max(v) > 5 THEN 'high' END FROM t", EmptyCell::Null),
            ("SELECT nullif(trim(k), '') FROM t", EmptyCell::Null),
            ("SELECT nullif(max(trim(k)), '') AS x FROM t GROUP BY v ORDER BY 1 LIMIT 3", EmptyCell::Null),
            ("SELECT DISTINCT nullif(trim(k), '') FROM t", EmptyCell::Null),
            ("SELECT length(trim(k)) FROM t", EmptyCell::Null),
            ("SELECT coalesce(max(k), '') FROM t", EmptyCell::Text),
            ("SELECT CASE WHEN v > 5 THEN 'high' ELSE '' END FROM t", EmptyCell::Text),
            ("SELECT strftime(ts, '%S%.f') FROM t", EmptyCell::Null),
            ("SELECT strftime(ts, '%.f') FROM t", EmptyCell::Either),
            ("SELECT to_char(max(ts), '%.f%.f') FROM t", EmptyCell::Either),
            ("SELECT trim(k) FROM t", EmptyCell::Either),
            ("SELECT max(trim(id)) FROM t", EmptyCell::Either),
            ("SELECT (SELECT '' FROM t WHERE v > 5 LIMIT 1)", EmptyCell::Either),
            ("SELECT b.e FROM t LEFT JOIN (SELECT id, '' AS e FROM t) b ON t.k = b.id", EmptyCell::Either),
            ("SELECT k FROM t UNION ALL SELECT ''", EmptyCell::Either),
            ("SELECT k FROM results.s", EmptyCell::Either),
        ] {
            let found = meaning_in(sql);
            wrong.extend((found != meaning).then_some((sql, found)));
        }
        assert_eq!(wrong, []);
    }
}
