//! Rewrites DuckDB's spellings into DataFusion's.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    CastKind, DataType, Distinct, ExactNumberInfo, Expr, Function, GroupByExpr, Ident, NamedWindowDefinition,
    NamedWindowExpr, ObjectName, Select, SelectItem, TableAlias, TableFactor, Value, VisitorMut, WindowFrameBound,
    WindowSpec, WindowType,
};

use super::clauses::Verdict;
use super::spellings::{call_of, has_column, has_own, is_aggregate, respell, respell_series};
use super::stars;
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
        for NamedWindowDefinition(_, window) in &mut select.named_window {
            if let NamedWindowExpr::WindowSpec(window) = window {
                bare_offsets(window);
            }
        }
        name_twins(&mut select.projection);
        spell_out_places(select)?;
        drop_group_of_constants(select);
        stars::respell(select)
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
        super::postgres::respell_cast(expr);
        if let Expr::Function(Function { over: Some(WindowType::WindowSpec(window)), .. }) = expr {
            bare_offsets(window);
        }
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

/// A frame takes only a bare number, and a parameter's value comes in brackets or in quotes.
fn bare_offsets(window: &mut WindowSpec) {
    let Some(frame) = &mut window.window_frame else { return };
    for bound in [&mut frame.start_bound].into_iter().chain(&mut frame.end_bound) {
        let (WindowFrameBound::Preceding(Some(offset)) | WindowFrameBound::Following(Some(offset))) = bound else {
            continue;
        };
        while let Expr::Nested(inner) = &**offset {
            *offset = inner.clone();
        }
        if let Expr::Value(it) = &mut **offset
            && let Value::SingleQuotedString(digits) = &it.value
            && digits.parse::<u64>().is_ok()
        {
            it.value = Value::Number(digits.clone(), false);
        }
    }
}

/// DataFusion refuses a select list that has one expression twice without an alias.
fn name_twins(items: &mut [SelectItem]) {
    let mut counts = HashMap::new();
    for item in items {
        let SelectItem::UnnamedExpr(expr) = item else { continue };
        let name = expr.to_string().to_lowercase();
        if let twins @ 1.. = *counts.entry(name.clone()).and_modify(|count| *count += 1).or_insert(0) {
            let alias = Ident::with_quote('"', format!("{name}_{twins}"));
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
        }
    }
}

/// `GROUP BY ALL` leaves constants out, so with no other key there is one group even of no rows.
fn drop_group_of_constants(select: &mut Select) {
    let is_no_key = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
            !(has_column(expr) || has_own(expr, super::clauses::is_subquery)) || has_own(expr, is_aggregate)
        }
        _ => false,
    };
    if matches!(select.group_by, GroupByExpr::All(_)) && select.projection.iter().all(is_no_key) {
        select.group_by = GroupByExpr::Expressions(Vec::new(), Vec::new());
    }
}

/// In grouping sets and in DISTINCT ON, DataFusion takes the place of a column for a constant.
fn spell_out_places(select: &mut Select) -> Verdict {
    let columns = Vec::from_iter(select.projection.iter().map_while(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }));
    let mut keys = Vec::new();
    if let Some(Distinct::On(on)) = &mut select.distinct {
        keys.extend(on);
    }
    if let GroupByExpr::Expressions(groups, _) = &mut select.group_by {
        for group in groups {
            if let Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) = group {
                keys.extend(sets.iter_mut().flatten());
            }
        }
    }
    for key in keys {
        while let Expr::Nested(inner) = key {
            *key = *inner.clone();
        }
        let Ok(place) = key.to_string().parse::<usize>() else { continue };
        match columns.get(place.wrapping_sub(1)) {
            Some(column) => *key = (*column).clone(),
            None => return ControlFlow::Break(format!("the select list names no column {place}: write the name here")),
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
