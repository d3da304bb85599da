//! Rewrites a query of the catalog from PostgreSQL's dialect into the engine's.

use std::ops::ControlFlow;

use itertools::Itertools;
use sqlparser::ast::*;
use sqlparser::parser::{Parser, ParserError};

use super::{DEFAULT_SCHEMA, Table, quotes, relations};
use crate::parameters::quoted;

/// Some functions repeat their argument, so nesting them would otherwise grow without bound.
const EXPANSION_BYTES_MAX: usize = 16 << 10;
const NO_TEXT: &str = "NULL::VARCHAR";

pub fn relations_in(statement: &Statement) -> Vec<String> {
    let mut names = Vec::new();
    _ = visit_relations(statement, |name| {
        names.push(plain_name(name));
        ControlFlow::<()>::Continue(())
    });
    names.retain(|name| relations::is_empty(name) || relations::select(name, &[]).is_some());
    names
}

pub(super) fn apply(statement: &mut Statement, tables: &[Table]) -> Result<(), String> {
    match statement.visit(&mut Translator { tables }) {
        ControlFlow::Break(problem) => Err(problem),
        ControlFlow::Continue(()) => Ok(()),
    }
}

/// In lower case, and without `pg_catalog`.
fn plain_name(name: &ObjectName) -> String {
    let parts = name.0.iter().filter_map(ObjectNamePart::as_ident).map(|part| part.value.to_lowercase());
    parts.skip_while(|part| part == "pg_catalog").join(".")
}

fn parsed<T>(sql: &str, parse: impl FnOnce(&mut Parser) -> Result<T, ParserError>) -> ControlFlow<String, T> {
    match quotes::parse(sql, parse) {
        Ok(tree) => ControlFlow::Continue(tree),
        Err(problem) => ControlFlow::Break(problem.to_string()),
    }
}

struct Translator<'a> {
    tables: &'a [Table],
}

impl VisitorMut for Translator<'_> {
    type Break = String;

    /// What a query would compute from an empty relation need not be understood.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<String> {
        if let Some(select) = rowless(&query.body) {
            let column = |item: &SelectItem| match item {
                SelectItem::ExprWithAlias { alias: name, .. } | SelectItem::UnnamedExpr(Expr::Identifier(name)) => {
                    format!("{NO_TEXT} AS {name}")
                }
                _ => NO_TEXT.to_owned(),
            };
            let none = format!("SELECT {} WHERE false", select.projection.iter().map(column).join(", "));
            *query = *parsed(&none, |it| it.parse_query())?;
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<String> {
        if let TableFactor::Table { name, alias, .. } = factor
            && let Some(select) = relations::select(&plain_name(name), self.tables)
        {
            let alias = alias.as_ref().map_or_else(|| name.0[name.0.len() - 1].to_string(), TableAlias::to_string);
            *factor = parsed(&format!("({select}) {alias}"), |it| it.parse_table_factor())?;
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<String> {
        match self.plain_sql(expr) {
            Some(sql) if sql.len() > EXPANSION_BYTES_MAX => return ControlFlow::Break("it is too long".into()),
            Some(sql) => *expr = parsed(&format!("({sql})"), |it| it.parse_expr())?,
            None => {}
        }
        ControlFlow::Continue(())
    }
}

impl Translator<'_> {
    fn plain_sql(&self, expr: &Expr) -> Option<String> {
        Some(match expr {
            Expr::Collate { expr, .. } => expr.to_string(),
            Expr::Cast { expr, data_type: DataType::Custom(..) | DataType::Regclass, .. } => {
                format!("CAST({expr} AS VARCHAR)")
            }
            Expr::BinaryOp { left, op, right } => match op.to_string().as_str() {
                "~" | "OPERATOR(pg_catalog.~)" => format!("regexp_matches({left}, {right})"),
                "!~" | "OPERATOR(pg_catalog.!~)" => format!("NOT regexp_matches({left}, {right})"),
                _ => return None,
            },
            // Only a list of the search path's schemas has reason to spell `$user`.
            Expr::InSubquery { expr, subquery, negated } if subquery.to_string().contains("'\"$user\"'") => {
                format!("{expr} {} '{DEFAULT_SCHEMA}'", if *negated { "<>" } else { "=" })
            }
            Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) => {
                self.call(&plain_name(name), &list.args.iter().map(ToString::to_string).collect_vec())?
            }
            _ => return None,
        })
    }

    fn call(&self, function: &str, arguments: &[String]) -> Option<String> {
        Some(match (function, arguments) {
            ("to_regtype", [name]) => relations::type_oid(name),
            // So `\dt` lists the tables of results too.
            ("pg_table_is_visible", [_]) => "true".into(),
            ("pg_get_userbyid", [_]) => "'xorcast'".into(),
            ("obj_description" | "col_description" | "pg_table_size" | "pg_size_pretty", _) => NO_TEXT.into(),
            ("array_to_string", [list, _]) if list.contains("reloptions") || list.ends_with("acl") => NO_TEXT.into(),
            ("format_type", [oid, modifier]) => relations::format_type(self.tables, oid, modifier),
            ("quote_ident", [name]) => format!(
                r#"CASE WHEN regexp_matches({name}, '^[a-z_][a-z0-9_]*$') THEN {name}
                   ELSE '"' || replace({name}, '"', '""') || '"' END"#
            ),
            // Its only use is to compare the parts with those of `quote_ident`, so they keep their quotes.
            ("parse_ident", [literal]) => {
                let text = parsed(literal, |it| it.parse_literal_string()).continue_value()?;
                let name = parsed(&text, |it| it.parse_object_name(false)).continue_value()?;
                format!("ARRAY[{}]", name.0.iter().map(|part| quoted(&part.to_string())).join(", "))
            }
            _ => return None,
        })
    }
}

/// The first SELECT of `body`, if all of them lack rows because they read an empty relation.
fn rowless(body: &SetExpr) -> Option<&Select> {
    let is_empty = |factor: &TableFactor| matches!(factor, TableFactor::Table { name, .. } if relations::is_empty(&plain_name(name)));
    let keeps_unmatched = |join: &Join| {
        !matches!(join.join_operator, JoinOperator::Join(_) | JoinOperator::Inner(_) | JoinOperator::Left(_))
    };
    match body {
        SetExpr::Select(select) => {
            let mut from = select.from.iter();
            let has_none = from.any(|it| is_empty(&it.relation) && !it.joins.iter().any(keeps_unmatched));
            (has_none && !is_total(select)).then_some(select)
        }
        SetExpr::SetOperation { left, right, .. } => rowless(right).and(rowless(left)),
        _ => None,
    }
}

/// An aggregate gives a row even from none.
fn is_total(select: &Select) -> bool {
    let is_aggregate = |name: &str| ["count", "min", "max", "sum", "avg", "bool_or", "bool_and"].contains(&name);
    let find = |expr: &Expr| match expr {
        Expr::Function(call) if is_aggregate(&plain_name(&call.name)) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    visit_expressions(&select.projection, find).is_break()
}
