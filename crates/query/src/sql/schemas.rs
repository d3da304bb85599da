//! Gives each table that is named with its schema an alias, and writes that wherever the table is meant.
//!
//! DataFusion takes `load` and `results.load` for one table in some places, and for two in others.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, ObjectName, Query, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, TableAlias,
    TableFactor, TableWithJoins, VisitorMut,
};
use itertools::Itertools;

use super::dialect::name_of;

/// It only looks like one. DataFusion would split an alias at a real dot.
pub const DOT: &str = "\u{2024}";

type Path = Vec<String>;

#[derive(Default)]
pub struct Schemas {
    /// The tables of each query and select around this place.
    scopes: Vec<Vec<Path>>,
}

fn path_of(name: &ObjectName) -> Path {
    name.0.iter().filter_map(|part| part.as_ident()).map(|it| it.value.to_lowercase()).collect()
}

fn alias_of(path: &[String]) -> Ident {
    Ident::with_quote('"', path.join(DOT))
}

fn each_table(from: &mut TableWithJoins, visit: &mut dyn FnMut(&mut TableFactor)) {
    for table in [&mut from.relation].into_iter().chain(from.joins.iter_mut().map(|join| &mut join.relation)) {
        match table {
            TableFactor::NestedJoin { table_with_joins, .. } => each_table(table_with_joins, visit),
            table => visit(table),
        }
    }
}

fn tables_of(select: &mut Select) -> Vec<Path> {
    let mut paths = Vec::new();
    for from in &mut select.from {
        each_table(from, &mut |table| paths.extend(name_of(table).as_ref().map(path_of)));
    }
    paths
}

impl Schemas {
    /// Of the innermost table that `written` may mean, if that has a schema.
    fn alias_for(&self, written: &[String]) -> Option<Ident> {
        let scope = self.scopes.iter().rfind(|scope| scope.iter().any(|path| path.ends_with(written)))?;
        let only = || scope.iter().filter(|path| path.ends_with(written)).exactly_one().ok();
        scope.iter().find(|path| *path == written).or_else(only).filter(|path| path.len() > 1).map(|it| alias_of(it))
    }
}

impl VisitorMut for Schemas {
    type Break = Infallible;

    /// Its `ORDER BY` is outside its select.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        self.scopes.push(if let SetExpr::Select(select) = &mut *query.body { tables_of(select) } else { Vec::new() });
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        self.scopes.push(tables_of(select));
        for from in &mut select.from {
            each_table(from, &mut |table| {
                if let TableFactor::Table { name, alias: alias @ None, .. } = table
                    && name.0.len() > 1
                {
                    *alias = Some(TableAlias {
                        explicit: true,
                        name: alias_of(&path_of(name)),
                        columns: Vec::new(),
                        at: None,
                    });
                }
            });
        }
        for item in &mut select.projection {
            if let SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) = item
                && let Some(alias) = self.alias_for(&path_of(table))
            {
                *table = alias.into();
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<Infallible> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if let Expr::CompoundIdentifier(names) = expr {
            let path = names.iter().map(|it| it.value.to_lowercase()).collect_vec();
            if let Some((end, alias)) = (1..path.len()).rev().find_map(|end| Some((end, self.alias_for(&path[..end])?)))
            {
                names.splice(..end, [alias]);
            }
        }
        ControlFlow::Continue(())
    }
}
