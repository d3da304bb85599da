//! Refuses syntax that the parser takes, and that the planner would then pass over or misread.
//!
//! Each node is taken apart in full, so that a clause which a later parser adds does not compile until it is judged here.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArguments, GroupByExpr, JoinConstraint, JoinOperator, LimitClause, Query, Select, SetExpr, TableFactor,
    TableWithJoins, Value, Visitor,
};

use super::SESSION;

/// A CUBE of 12.
const GROUPING_SETS_MAX: usize = 4096;
/// DataFusion takes twice as long to plan each further level.
const NESTED_SUBQUERIES_MAX: usize = 16;

pub type Verdict = ControlFlow<String>;

pub fn refuse_if(condition: bool, refusal: &str) -> Verdict {
    if condition { ControlFlow::Break(refusal.to_owned()) } else { ControlFlow::Continue(()) }
}

fn lacks<const N: usize>(clauses: [(bool, &str); N]) -> Verdict {
    match clauses.into_iter().find(|(is_there, _)| *is_there) {
        Some((_, clause)) => ControlFlow::Break(format!("not supported: {clause}")),
        None => ControlFlow::Continue(()),
    }
}

#[derive(Default)]
pub struct Clauses {
    /// How many subqueries that are values or tests stand around the node.
    subqueries: usize,
}

pub fn is_subquery(expr: &Expr) -> bool {
    matches!(expr, Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. })
}

impl Visitor for Clauses {
    type Break = String;

    fn pre_visit_query(&mut self, query: &Query) -> Verdict {
        let Query {
            with,
            body,
            order_by,
            limit_clause,
            fetch,
            locks,
            for_clause,
            settings,
            format_clause,
            pipe_operators,
        } = query;
        let writes = matches!(**body, SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_) | SetExpr::Merge(_));
        refuse_if(writes, "a job is one SELECT statement")?;
        lacks([
            (with.iter().flat_map(|with| &with.cte_tables).any(|cte| cte.from.is_some()), "FROM after a CTE"),
            (order_by.as_ref().is_some_and(|order| order.interpolate.is_some()), "INTERPOLATE"),
            (
                matches!(limit_clause, Some(LimitClause::LimitOffset { limit_by, .. }) if !limit_by.is_empty()),
                "LIMIT BY",
            ),
            (fetch.is_some(), "FETCH: write LIMIT"),
            (!locks.is_empty() || for_clause.is_some(), "FOR"),
            (settings.is_some(), "SETTINGS"),
            (format_clause.is_some(), "FORMAT"),
            (!pipe_operators.is_empty(), "|>"),
        ])
    }

    fn pre_visit_select(&mut self, select: &Select) -> Verdict {
        #[rustfmt::skip]
        let Select {
            select_modifiers, top, projection, exclude, into, from, lateral_views, prewhere, connect_by, group_by,
            cluster_by, distribute_by, sort_by, value_table_mode,
            select_token: _, optimizer_hints: _, distinct: _, top_before_distinct: _, selection: _, having: _,
            named_window: _, qualify: _, window_before_qualify: _, flavor: _,
        } = select;
        refuse_if(into.is_some(), "SELECT INTO is not supported: a job cannot make a table")?;
        let (GroupByExpr::All(modifiers) | GroupByExpr::Expressions(_, modifiers)) = group_by;
        lacks([
            (select_modifiers.is_some() || value_table_mode.is_some(), "this modifier of SELECT"),
            (top.is_some(), "TOP: write LIMIT"),
            (projection.is_empty(), "a query with no columns: write SELECT *"),
            (exclude.is_some(), "EXCLUDE, other than after *"),
            (!lateral_views.is_empty(), "LATERAL VIEW"),
            (prewhere.is_some(), "PREWHERE: write WHERE"),
            (!connect_by.is_empty(), "CONNECT BY: write WITH RECURSIVE"),
            (!modifiers.is_empty(), "a modifier after GROUP BY: write GROUP BY ROLLUP (a, b)"),
            (
                !cluster_by.is_empty() || !distribute_by.is_empty() || !sort_by.is_empty(),
                "CLUSTER, DISTRIBUTE or SORT BY",
            ),
        ])?;
        if let GroupByExpr::Expressions(groups, _) = group_by
            && groups.iter().map(grouping_sets).fold(1, usize::saturating_mul) > GROUPING_SETS_MAX
        {
            return ControlFlow::Break(format!("the GROUP BY has more than {GROUPING_SETS_MAX} grouping sets"));
        }
        from.iter().try_for_each(check_joins)
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> Verdict {
        const ORDINALITY: &str = "WITH ORDINALITY: take list[n] for each n of generate_series";
        match factor {
            TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. } => {
                refuse_if(true, "TABLESAMPLE is refused, because it would not give the same answer twice")
            }
            #[rustfmt::skip]
            TableFactor::Table {
                with_hints, version, with_ordinality, partitions, json_path, index_hints, args, name: _, alias: _, sample: _,
            } => lacks([
                (*with_ordinality, ORDINALITY),
                (!with_hints.is_empty() || !index_hints.is_empty(), "a hint after a table"),
                (version.is_some() || !partitions.is_empty() || json_path.is_some(), "naming a part of a table"),
                (args.as_ref().is_some_and(|args| args.settings.is_some()), "SETTINGS"),
            ]),
            TableFactor::Function { with_ordinality, .. } => lacks([(*with_ordinality, ORDINALITY)]),
            TableFactor::UNNEST { with_ordinality, with_offset, .. } => {
                lacks([(*with_ordinality || *with_offset, ORDINALITY)])
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let hides_a_key = alias.is_some() && merges_columns(table_with_joins);
                lacks([(hides_a_key, "a name for a join with USING: write a subquery")])?;
                check_joins(table_with_joins)
            }
            TableFactor::Derived { .. } => ControlFlow::Continue(()),
            _ => lacks([(true, "a table of this form")]),
        }
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> Verdict {
        self.subqueries -= usize::from(is_subquery(expr));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> Verdict {
        self.subqueries += usize::from(is_subquery(expr));
        if self.subqueries > NESTED_SUBQUERIES_MAX {
            return ControlFlow::Break(format!(
                "subqueries in expressions nest more than {NESTED_SUBQUERIES_MAX} levels deep: write joins"
            ));
        }
        let differs = |what: &str, advice: &str| {
            ControlFlow::Break(format!("{what} means different things in different dialects: {advice}"))
        };
        match expr {
            Expr::Function(call) => check_call(call),
            Expr::SimilarTo { .. } => differs("SIMILAR TO", "use LIKE or ~"),
            Expr::Like { pattern, escape_char: None, .. } | Expr::ILike { pattern, escape_char: None, .. } if matches!(&**pattern, Expr::Value(it) if matches!(&it.value, Value::SingleQuotedString(text) if text.contains('\\'))) => {
                differs("\\ in a LIKE pattern", "add ESCAPE '\\', and write \\\\ for a plain one")
            }
            Expr::BinaryOp { left, op, right } if works_on_bits(op) => {
                let is_other =
                    |side: &Expr| matches!(side, Expr::BinaryOp { op: own, .. } if works_on_bits(own) && own != op);
                if is_other(left) || is_other(right) {
                    return differs("a mix of &, |, << and >>", "add brackets");
                }
                ControlFlow::Continue(())
            }
            Expr::Cast { format, .. } => lacks([(format.is_some(), "FORMAT in a cast")]),
            _ => ControlFlow::Continue(()),
        }
    }
}

fn works_on_bits(op: &BinaryOperator) -> bool {
    use BinaryOperator::{BitwiseAnd, BitwiseOr, PGBitwiseShiftLeft, PGBitwiseShiftRight};
    matches!(op, BitwiseAnd | BitwiseOr | PGBitwiseShiftLeft | PGBitwiseShiftRight)
}

fn grouping_sets(group: &Expr) -> usize {
    match group {
        Expr::Cube(parts) => 2_usize.saturating_pow(parts.len() as u32),
        Expr::Rollup(parts) => parts.len() + 1,
        Expr::GroupingSets(sets) => {
            let count = |set: &Vec<Expr>| set.iter().map(grouping_sets).fold(1, usize::saturating_mul);
            sets.iter().map(count).fold(0, usize::saturating_add)
        }
        _ => 1,
    }
}

fn check_call(call: &Function) -> Verdict {
    let Function { name, parameters, args, within_group, filter, null_treatment, over, uses_odbc_syntax: _ } = call;
    lacks([(*parameters != FunctionArguments::None, "a second list of arguments")])?;
    let FunctionArguments::List(list) = args else { return ControlFlow::Continue(()) };
    let is_scalar = SESSION.scalar_functions().contains_key(&name.to_string().to_lowercase());
    let is_for_groups = list.duplicate_treatment == Some(DuplicateTreatment::Distinct)
        || !(list.clauses.is_empty() && within_group.is_empty())
        || filter.is_some()
        || null_treatment.is_some()
        || over.is_some();
    let is_row = |arg: &FunctionArg| matches!(arg, FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(_)));
    let has_star = list.args.iter().any(|arg| matches!(arg, FunctionArg::Unnamed(FunctionArgExpr::Wildcard)));
    let counts_rows = name.to_string().eq_ignore_ascii_case("count")
        && list.duplicate_treatment != Some(DuplicateTreatment::Distinct);
    refuse_if(has_star && !counts_rows, "* is an argument only in count(*): name the columns")?;
    let is_order = |clause: &FunctionArgumentClause| matches!(clause, FunctionArgumentClause::OrderBy(_));
    lacks([
        (is_scalar && is_for_groups, "DISTINCT, ORDER BY, FILTER or OVER with a function that is no aggregate"),
        (list.args.iter().any(is_row), "table.* as an argument: name one of its columns"),
        (over.is_some() && list.clauses.iter().any(is_order), "ORDER BY among the arguments of a window function"),
    ])
}

pub fn constraint(join: &JoinOperator) -> Option<&JoinConstraint> {
    use JoinOperator::*;
    match join {
        Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on) | FullOuter(on) => Some(on),
        Semi(on) | LeftSemi(on) | RightSemi(on) | Anti(on) | LeftAnti(on) | RightAnti(on) | CrossJoin(on) => Some(on),
        AsOf { constraint, .. } | StraightJoin(constraint) => Some(constraint),
        CrossApply | OuterApply | ArrayJoin | LeftArrayJoin | InnerArrayJoin => None,
    }
}

/// Those of all its joins, also the ones in brackets.
pub fn constraints(from: &TableWithJoins) -> Vec<&JoinConstraint> {
    let tables = [&from.relation].into_iter().chain(from.joins.iter().map(|join| &join.relation));
    let nested = tables.flat_map(|table| match table {
        TableFactor::NestedJoin { table_with_joins, .. } => constraints(table_with_joins),
        _ => Vec::new(),
    });
    nested.chain(from.joins.iter().filter_map(|join| constraint(&join.join_operator))).collect()
}

pub fn merges_columns(from: &TableWithJoins) -> bool {
    constraints(from).into_iter().any(merges)
}

pub fn merges(on: &JoinConstraint) -> bool {
    matches!(on, JoinConstraint::Using(_) | JoinConstraint::Natural)
}

fn check_joins(from: &TableWithJoins) -> Verdict {
    use JoinConstraint::{Natural, Using};
    use JoinOperator::{AsOf, CrossJoin, FullOuter, Right, RightOuter};
    from.joins.iter().try_for_each(|join| match (&join.join_operator, constraint(&join.join_operator)) {
        // DataFusion would take the shared column from one side, and give NULL for the rows that only the other has.
        (FullOuter(_) | Right(_) | RightOuter(_), Some(Using(_) | Natural)) => refuse_if(
            true,
            "a FULL or RIGHT JOIN cannot use USING or NATURAL: write ON a.key = b.key, and select coalesce(a.key, b.key)",
        ),
        (CrossJoin(on), _) => lacks([(*on != JoinConstraint::None, "a CROSS JOIN with a condition")]),
        (AsOf { .. }, _) => ControlFlow::Continue(()),
        // A kind of join that the parser does not know becomes the name of the table before it.
        (_, on) => refuse_if(on == Some(&JoinConstraint::None), "a JOIN needs ON or USING: or write CROSS JOIN"),
    })
}
