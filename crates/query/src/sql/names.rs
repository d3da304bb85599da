//! Makes names mean what they do in DuckDB, where DataFusion would take them otherwise or confuse two.
//!
//! The text does not say which columns a table has. So a doubtful name becomes a call of [`COLUMN`], which the planner
//! settles once it knows.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::{self as logical, ExprSchemable};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, Distinct, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr,
    Ident, JoinConstraint, OrderByKind, Query, Select, SelectItem, SetExpr, TableFactor, Value, VisitMut, VisitorMut,
    visit_expressions,
};
use itertools::Itertools;

use super::SESSION;
use super::clauses::{constraints, is_subquery};
use super::dialect::text;
use super::kernel::{IDENTITY, Kernel};
use super::spellings::{call_of, has_column, has_own, parser};

/// Takes a name, how many tables may share it, and what it means if they do not have it.
pub const COLUMN: Kernel = Kernel { name: "#column", ..IDENTITY };
/// Its second argument tells its first from others of the same name. DataFusion leaves casts and brackets out of names.
pub const NAMED: Kernel = Kernel { name: "#named", ..IDENTITY };

pub fn settle(mut args: Vec<logical::Expr>, schema: &DFSchema) -> logical::Expr {
    let other = args.pop().unwrap_or_default();
    let constants = args.iter().filter_map(logical::Expr::as_literal).collect_vec();
    let [name, ScalarValue::Int64(Some(most))] = constants[..] else { return other };
    let mut found = schema.qualified_fields_with_unqualified_name(&name.to_string());
    found.retain(|(table, _)| table.is_some());
    if !(1..=*most).contains(&(found.len() as i64)) {
        return other;
    }
    logical::Expr::Column(Column::from(found[0]))
}

/// How far to go in telling expressions apart.
#[derive(Clone, Copy, PartialEq)]
pub enum Marks {
    None,
    OnExpressions,
    /// Sort keys also become columns of their own.
    ForAClash,
    /// Only for the names of output columns that clash.
    AsWritten,
}

pub struct Names {
    marks: Marks,
    /// The text of each aggregate or window function that holds a subquery.
    calls: Vec<String>,
}

impl Names {
    pub fn new(marks: Marks) -> Self {
        Self { marks, calls: Vec::new() }
    }

    /// DataFusion leaves most of a subquery out of a name.
    fn mark_subqueries(&mut self, call: &mut Function) {
        let written = call.to_string();
        let place = self.calls.iter().position(|other| *other == written).unwrap_or(self.calls.len());
        self.calls.extend((place == self.calls.len()).then_some(written));
        let first = match &mut call.args {
            FunctionArguments::List(list) => list.args.first_mut(),
            _ => None,
        };
        let part = match first {
            Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(first))) => Some(first),
            _ => call.filter.as_deref_mut(),
        };
        if let Some(part) = part {
            *part = call_of(NAMED.name, [part.clone(), text(&place.to_string())]);
        }
    }
}

fn is_over_rows(expr: &Expr) -> bool {
    matches!(expr, Expr::Function(call)
        if call.over.is_some() || SESSION.aggregate_functions().contains_key(&call.name.to_string().to_lowercase()))
}

/// In HAVING, outside aggregates, a name means a group's column first and then an alias. DataFusion takes any column first.
fn spell_out_aliases_in_having(select: &mut Select) {
    let (mut keys, mut aliases) = (Vec::new(), BTreeMap::new());
    for item in &select.projection {
        match item {
            SelectItem::ExprWithAlias { expr, alias } => {
                keys.push(expr);
                aliases.insert(alias.value.to_lowercase(), expr);
            }
            SelectItem::UnnamedExpr(expr) => keys.push(expr),
            _ => return,
        }
    }
    if let GroupByExpr::Expressions(groups, _) = &select.group_by {
        keys.extend(groups);
    }
    let mut computed = BTreeSet::new();
    while let Some(key) = keys.pop() {
        match key {
            Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => keys.extend(sets.iter().flatten()),
            Expr::Nested(inner) => keys.push(inner),
            Expr::Identifier(name) => _ = aliases.remove(&name.value.to_lowercase()),
            Expr::CompoundIdentifier(path) => _ = path.last().map(|name| aliases.remove(&name.value.to_lowercase())),
            _ => _ = computed.insert(key.to_string().to_lowercase()),
        }
    }
    // `f(x)` beside `f(x) AS x` is that key, and not `f(f(x))`.
    let is_closed = |expr: &Expr| {
        is_over_rows(expr) || (!aliases.is_empty() && computed.contains(&expr.to_string().to_lowercase()))
    };
    replace_names_outside(&mut select.having, is_closed, |name, _| aliases.get(name).copied().cloned());
}

impl VisitorMut for Names {
    type Break = Infallible;

    /// A bare name in ORDER BY means an alias first. Inside an expression it means a table's column first.
    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        let (SetExpr::Select(select), Some(order)) = (&mut *query.body, &mut query.order_by) else {
            return ControlFlow::Continue(());
        };
        let OrderByKind::Expressions(keys) = &mut order.kind else { return ControlFlow::Continue(()) };
        let (shared, mut hidden) = (Shared::of(select), Vec::new());
        let alias = |item: &SelectItem| match item {
            SelectItem::ExprWithAlias { expr, alias } => Some((alias.value.to_lowercase(), expr.clone())),
            _ => None,
        };
        let aliases: BTreeMap<_, _> = select.projection.iter().filter_map(alias).collect();
        // One select list cannot hold both an alias and the column that it hides, so the key becomes a column.
        let hides = matches!(self.marks, Marks::ForAClash | Marks::AsWritten)
            && matches!(select.distinct, None | Some(Distinct::All));
        for key in keys.iter_mut().map(|key| &mut key.expr) {
            while let Expr::Nested(inner) = key {
                *key = *inner.clone();
            }
            match &*key {
                Expr::Identifier(name) if shared.is_unselected(name, select) => {}
                Expr::Identifier(_) | Expr::Value(_) => continue,
                _ => {}
            }
            let mut as_selected = key.clone();
            replace_names(&mut as_selected, |name, written| shared.replacement(name, written));
            if let Some((alias, _)) = aliases.iter().find(|(_, meaning)| **meaning == as_selected)
                && select.distinct == Some(Distinct::Distinct)
            {
                *key = Expr::Identifier(Ident::with_quote('"', alias));
                continue;
            }
            replace_names(key, |name, written| match aliases.get(name) {
                Some(meaning) => Some(shared.column(name, if hides { meaning } else { written })),
                None => shared.replacement(name, written),
            });
            if hides {
                let alias = Ident::with_quote('"', format!("#sort{}", hidden.len()));
                let expr = std::mem::replace(key, Expr::Identifier(alias.clone()));
                select.projection.push(SelectItem::ExprWithAlias { expr, alias: alias.clone() });
                hidden.push(alias);
            }
        }
        if !hidden.is_empty() {
            let sql = format!("SELECT * EXCLUDE ({}) FROM (SELECT 1) AS sorted", hidden.iter().join(", "));
            let inner = std::mem::replace(query, *parser(&sql).parse_query().expect("it is SQL"));
            if let SetExpr::Select(outer) = &mut *query.body
                && let TableFactor::Derived { subquery, .. } = &mut outer.from[0].relation
            {
                **subquery = inner;
            }
        }
        ControlFlow::Continue(())
    }

    /// DataFusion knows neither the type of a column of USING, nor in a WHERE which one is meant.
    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        spell_out_aliases_in_having(select);
        let shared = Shared::of(select);
        let replace = |name: &str, written: &Expr| shared.replacement(name, written);
        let items = select.projection.iter_mut().filter_map(|item| match item {
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
            _ => None,
        });
        let groups =
            if let GroupByExpr::Expressions(groups, _) = &mut select.group_by { &mut groups[..] } else { &mut [] };
        let tests = [&mut select.selection, &mut select.having, &mut select.qualify].into_iter().flatten();
        items.chain(groups).chain(tests).for_each(|expr| replace_names(expr, replace));
        replace_names(&mut select.from, replace);
        replace_names(&mut select.named_window, replace);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if self.marks == Marks::None {
            return ControlFlow::Continue(());
        }
        let stop_at_subquery =
            |part: &Expr| if is_subquery(part) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
        if is_over_rows(expr)
            && visit_expressions(&*expr, stop_at_subquery).is_break()
            && let Expr::Function(call) = expr
        {
            self.mark_subqueries(call);
        }
        if self.marks == Marks::AsWritten {
            mark_as_written(expr);
            return ControlFlow::Continue(());
        }
        match expr {
            Expr::BinaryOp { left, right, .. } => [left, right].into_iter().for_each(|side| mark_brackets(side)),
            Expr::UnaryOp { expr: operand, .. }
            | Expr::IsNull(operand)
            | Expr::IsNotNull(operand)
            | Expr::IsTrue(operand)
            | Expr::IsNotTrue(operand)
            | Expr::IsFalse(operand)
            | Expr::IsNotFalse(operand) => mark_brackets(operand),
            Expr::Nested(_) if self.marks == Marks::ForAClash => mark_brackets(expr),
            _ => {}
        }
        match expr {
            Expr::Cast { kind: CastKind::TryCast | CastKind::SafeCast, .. } => mark(expr, "#try"),
            Expr::Cast { .. } => mark(expr, "#as"),
            Expr::Function(call) if call.name.to_string() == super::postgres::NUMERIC.name => mark(expr, "#as"),
            Expr::BinaryOp { op: BinaryOperator::DuckIntegerDivide, .. } => mark(expr, "#//"),
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn mark_as_written(expr: &mut Expr) {
    let written = match &*expr {
        Expr::Cast { data_type, .. } => data_type.to_string(),
        Expr::Nested(inner) if matches!(**inner, Expr::BinaryOp { .. }) && has_column(inner) => "()".to_owned(),
        Expr::BinaryOp { op: BinaryOperator::DuckIntegerDivide, .. } => "//".to_owned(),
        _ => return,
    };
    mark(expr, &written);
}

fn mark_brackets(expr: &mut Expr) {
    let mut inner = &*expr;
    while let Expr::Nested(deeper) = inner {
        inner = deeper;
    }
    if matches!((&*expr, inner), (Expr::Nested(_), Expr::BinaryOp { .. })) {
        mark(expr, "#[]");
    }
}

fn mark(expr: &mut Expr, mark: &str) {
    // The planner looks into casts of constants, and around parameters.
    let is_parameter = |it: &Expr| matches!(it, Expr::Value(it) if matches!(it.value, Value::Placeholder(_)));
    if has_column(expr) || (matches!(expr, Expr::Nested(_)) && !has_own(expr, is_parameter)) {
        *expr = call_of(NAMED.name, [std::mem::replace(expr, text("")), text(mark)]);
    }
}

/// Adds the value's type to its mark, in one spelling however the cast was written.
pub fn with_type(args: &mut [logical::Expr], schema: &DFSchema) {
    if let [value, logical::Expr::Literal(ScalarValue::Utf8(Some(mark)), _)] = args
        && mark.starts_with('#')
    {
        let data_type = value.get_type(schema).map(|it| it.to_string()).unwrap_or_default();
        *mark = format!("{mark} {}", data_type.replace('"', ""));
    }
}

/// A name that DataFusion has made of an expression, as it would be without marks.
pub fn unmarked(name: &str) -> String {
    let name = name.replace(&format!("{}(", NAMED.name), "").replace(super::schemas::DOT, ".");
    let mut pieces = name.split(",Utf8(\"#");
    let first = pieces.next().unwrap_or_default().to_owned();
    pieces.fold(first, |all, piece| all + piece.split_once("\"))").map_or(piece, |(_, rest)| rest))
}

/// The columns that the joins of a SELECT merge.
struct Shared {
    using: Vec<String>,
    natural_joins: usize,
}

impl Shared {
    fn of(select: &Select) -> Self {
        let mut shared = Self { using: Vec::new(), natural_joins: 0 };
        for on in select.from.iter().flat_map(constraints) {
            match on {
                JoinConstraint::Using(names) => {
                    let names = names.iter().filter_map(|name| name.0.last()?.as_ident());
                    shared.using.extend(names.map(|name| name.value.to_lowercase()));
                }
                JoinConstraint::Natural => shared.natural_joins += 1,
                _ => {}
            }
        }
        shared
    }

    fn tables_with(&self, name: &str) -> usize {
        1 + self.natural_joins + self.using.iter().filter(|shared| *shared == name).count()
    }

    fn column(&self, name: &str, otherwise: &Expr) -> Expr {
        let tables = Expr::value(Value::Number(self.tables_with(name).to_string(), false));
        call_of(COLUMN.name, [text(name), tables, otherwise.clone()])
    }

    /// Whether it is a column that several joins merge, and that the select list may lack.
    fn is_unselected(&self, name: &Ident, select: &Select) -> bool {
        let is_named = |item: &SelectItem| match item {
            SelectItem::ExprWithAlias { alias: own, .. } => own.value.eq_ignore_ascii_case(&name.value),
            _ => false,
        };
        self.tables_with(&name.value.to_lowercase()) > 2 && !select.projection.iter().any(is_named)
    }

    fn replacement(&self, name: &str, written: &Expr) -> Option<Expr> {
        (self.tables_with(name) > 1).then(|| self.column(name, written))
    }
}

/// Replaces names that have no table before them, but not those in subqueries.
pub fn replace_names(node: &mut impl VisitMut, replace: impl Fn(&str, &Expr) -> Option<Expr>) {
    replace_names_outside(node, |_| false, replace);
}

fn replace_names_outside(
    node: &mut impl VisitMut,
    is_closed: impl Fn(&Expr) -> bool,
    replace: impl Fn(&str, &Expr) -> Option<Expr>,
) {
    struct Replacer<C, F> {
        depth: usize,
        is_closed: C,
        replace: F,
    }
    impl<C: Fn(&Expr) -> bool, F: Fn(&str, &Expr) -> Option<Expr>> VisitorMut for Replacer<C, F> {
        type Break = Infallible;

        fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
            self.depth += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
            self.depth -= 1;
            ControlFlow::Continue(())
        }

        fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
            self.depth += usize::from(self.depth > 0 || (self.is_closed)(expr));
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
            if self.depth > 0 {
                self.depth -= 1;
            } else if let Expr::Identifier(name) = &*expr
                && let Some(new) = (self.replace)(&name.value.to_lowercase(), expr)
            {
                *expr = new;
            }
            ControlFlow::Continue(())
        }
    }
    _ = node.visit(&mut Replacer { depth: 0, is_closed, replace });
}
