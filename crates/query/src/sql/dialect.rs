//! Rewrites DuckDB's spellings into DataFusion's.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    CastKind, DataType, ExactNumberInfo, ExcludeSelectItem, Expr, Ident, JoinConstraint, JoinOperator, ObjectName,
    Select, SelectItem, SelectItemQualifiedWildcardKind, TableAlias, TableFactor, Value, VisitorMut,
    WildcardAdditionalOptions,
};

use super::clauses::{Verdict, constraint, merges_columns, refuse_if};
use super::spellings::{call_of, respell, respell_series};
use super::unify::TYPED;

/// DataFusion gives these no sign, which would make `row_number() - 1` a decimal.
const UNSIGNED: [&str; 4] = ["row_number", "rank", "dense_rank", "ntile"];

#[derive(Default)]
pub struct Dialect {
    unnamed_tables: usize,
}

impl Dialect {
    /// DataFusion confuses the columns of a subquery that has no name with those of others.
    fn name(&mut self, table: &mut TableFactor) {
        if let TableFactor::Derived { alias: alias @ None, .. } = table {
            self.unnamed_tables += 1;
            let name = Ident::with_quote('"', format!("subquery {}", self.unnamed_tables));
            *alias = Some(TableAlias { explicit: true, name, columns: Vec::new(), at: None });
        }
    }
}

impl VisitorMut for Dialect {
    type Break = String;

    fn pre_visit_select(&mut self, select: &mut Select) -> Verdict {
        for from in &mut select.from {
            self.name(&mut from.relation);
            from.joins.iter_mut().for_each(|join| self.name(&mut join.relation));
        }
        expand_star(select)
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> Verdict {
        if let TableFactor::NestedJoin { table_with_joins: from, .. } = factor {
            self.name(&mut from.relation);
            from.joins.iter_mut().for_each(|join| self.name(&mut join.relation));
        }
        respell_series(factor);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> Verdict {
        respell(expr)?;
        match expr {
            Expr::Function(call)
                if call.over.is_some() && UNSIGNED.contains(&call.name.to_string().to_lowercase().as_str()) =>
            {
                *expr = cast(expr.clone(), DataType::BigInt(None));
            }
            Expr::Case { .. } => *expr = call_of(TYPED.name, [std::mem::replace(expr, text(""))]),
            // 1.5 is a decimal, but 1.5e0 is a float.
            Expr::Value(value) => {
                if let Value::Number(digits, _) = &value.value
                    && digits.contains(['e', 'E'])
                {
                    *expr = cast(text(digits), DataType::Double(ExactNumberInfo::None));
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

pub fn cast(expr: Expr, data_type: DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: Box::new(expr), data_type, format: None }
}

pub fn text(text: &str) -> Expr {
    Expr::value(Value::SingleQuotedString(text.to_owned()))
}

/// Of two columns that USING joins, DataFusion's `*` keeps the one whose table comes first in the alphabet.
fn expand_star(select: &mut Select) -> Verdict {
    let has_star = select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_)));
    if !has_star || !select.from.iter().any(merges_columns) {
        return ControlFlow::Continue(());
    }
    let stars = select.from.iter().flat_map(|from| {
        // A semi or anti join gives no columns of its right side.
        let joins = from.joins.iter().filter(|join| {
            use JoinOperator::{Anti, LeftAnti, LeftSemi, Semi};
            !matches!(join.join_operator, Semi(_) | LeftSemi(_) | Anti(_) | LeftAnti(_))
        });
        let joined = joins.map(|join| star_of(&join.relation, constraint(&join.join_operator)));
        [star_of(&from.relation, None)].into_iter().chain(joined)
    });
    let stars: Option<Vec<SelectItem>> = stars.collect();
    for item in std::mem::take(&mut select.projection) {
        match (item, &stars) {
            (SelectItem::Wildcard(options), Some(stars)) if options.to_string().is_empty() => {
                select.projection.extend(stars.clone())
            }
            (SelectItem::Wildcard(_), _) => {
                return refuse_if(true, "this join cannot be read with *: list its columns");
            }
            (item, _) => select.projection.push(item),
        }
    }
    ControlFlow::Continue(())
}

pub fn name_of(table: &TableFactor) -> Option<ObjectName> {
    match table {
        TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. } => {
            Some(alias.name.clone().into())
        }
        TableFactor::Table { name, .. } => Some(name.clone()),
        _ => None,
    }
}

/// `table.*`, without the columns that it shares with the tables before it.
fn star_of(table: &TableFactor, on: Option<&JoinConstraint>) -> Option<SelectItem> {
    let name = name_of(table)?;
    let opt_exclude = match on {
        Some(JoinConstraint::Using(shared)) => Some(ExcludeSelectItem::Multiple(shared.clone())),
        Some(JoinConstraint::Natural) => return None,
        _ => None,
    };
    let options = WildcardAdditionalOptions { opt_exclude, ..WildcardAdditionalOptions::default() };
    Some(SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), options))
}
