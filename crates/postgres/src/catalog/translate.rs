//! Rewrites a query of the catalog from PostgreSQL's dialect into the engine's.

use std::ops::ControlFlow;

use itertools::Itertools;
use sqlparser::ast::*;
use sqlparser::parser::{Parser, ParserError};
use xorcast_model::postgres::{ANY_NUMERIC, CUT_TEXT};

use super::{DEFAULT_SCHEMA, Table, empty, quotes, relations};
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
    names.retain(|name| empty::is_empty(name) || relations::select(name, &[]).is_some());
    names
}

pub(super) fn apply(statement: &mut Statement, tables: &[Table], path: &[String]) -> Result<(), String> {
    match statement.visit(&mut Translator { tables, path, scopes: Vec::new() }) {
        ControlFlow::Break(problem) => Err(problem),
        ControlFlow::Continue(()) => Ok(()),
    }
}

/// In lower case, and without `pg_catalog`.
pub(super) fn plain_name(name: &ObjectName) -> String {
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
    path: &'a [String],
    /// Of the queries around this place.
    scopes: Vec<Scope>,
}

#[derive(Default)]
struct Scope {
    /// Each with whether its join was dropped.
    relations: Vec<(String, bool)>,
    shows_schemas: bool,
}

impl Scope {
    fn enter(&mut self, body: &mut SetExpr) {
        match body {
            SetExpr::Select(select) => {
                select.from.iter_mut().for_each(|from| empty::drop_joins(from, &mut self.relations));
                self.shows_schemas |= select.projection.iter().any(|it| it.to_string().contains("nspname"));
                // A column keeps its name, whatever takes its place.
                for item in &mut select.projection {
                    if let (SelectItem::UnnamedExpr(expr), Some(alias)) = (&*item, name_of(item)) {
                        *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: alias.clone() };
                    }
                }
            }
            SetExpr::SetOperation { left, right, .. } => [left, right].into_iter().for_each(|it| self.enter(it)),
            _ => {}
        }
    }
}

impl VisitorMut for Translator<'_> {
    type Break = String;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<String> {
        let columns = |select: &Select, value: &dyn Fn(&SelectItem) -> Option<&'static str>| {
            let column =
                |item| Some(value(item)?.to_owned() + &name_of(item).map_or(String::new(), |it| format!(" AS {it}")));
            Some(select.projection.iter().map(column).collect::<Option<Vec<_>>>()?.join(", "))
        };
        let total = |item: &SelectItem| match item {
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
                empty::aggregate_of(expr).map(|name| if name == "count" { "0::BIGINT" } else { NO_TEXT })
            }
            _ => None,
        };
        let replacement = match (empty::rowless(&query.body), &*query.body) {
            (Some(select), _) => columns(select, &|_| Some(NO_TEXT)).map(|it| format!("SELECT {it} WHERE false")),
            (_, SetExpr::Select(select))
                if empty::reads_nothing(select) && select.having.is_none() && query.limit_clause.is_none() =>
            {
                columns(select, &total).map(|it| format!("SELECT {it}"))
            }
            _ => None,
        };
        if let Some(sql) = replacement {
            *query = *parsed(&sql, |it| it.parse_query())?;
        }
        let mut scope = Scope::default();
        scope.enter(&mut query.body);
        self.scopes.push(scope);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<String> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<String> {
        if let TableFactor::Table { name, alias, .. } = factor
            && let Some(select) = relations::select(&plain_name(name), self.tables)
        {
            let alias = alias.as_ref().map_or_else(|| name.0[name.0.len() - 1].to_string(), TableAlias::to_string);
            *factor = parsed(&format!("({select}) {alias}"), |it| it.parse_table_factor())?;
        } else if let TableFactor::NestedJoin { table_with_joins, alias: None } = factor
            && table_with_joins.joins.is_empty()
        {
            *factor = table_with_joins.relation.clone();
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
            Expr::Cast { data_type: DataType::Custom(name, _), .. }
                if [ANY_NUMERIC, CUT_TEXT].contains(&&*name.to_string()) =>
            {
                return None;
            }
            Expr::Cast { expr, data_type: data_type @ (DataType::Custom(..) | DataType::Regclass), .. } => {
                cast(expr, data_type)
            }
            Expr::Identifier(name) if empty::BARE_COLUMNS.contains(&name.value.as_str()) => "NULL".into(),
            Expr::CompoundIdentifier(parts) => match &parts[..] {
                [.., relation, _] if self.has_dropped(&relation.value.to_lowercase()) => "NULL".into(),
                [schema, relation, column] if schema.value == "pg_catalog" => format!("{relation}.{column}"),
                _ => return None,
            },
            Expr::Like { negated, any: false, expr, pattern, escape_char: Some(escape) } => {
                like(expr, pattern, &escape.to_string(), *negated)
            }
            // A function is both its name and a number.
            Expr::BinaryOp { .. } if matches!(&*expr.to_string(), "typreceive <> 0" | "typsend <> 0") => "true".into(),
            Expr::BinaryOp { left, op, right } => match op.to_string().as_str() {
                "=" | "<>" if left.to_string() == "(NULL)" => "NULL::BOOLEAN".into(),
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

    fn has_dropped(&self, relation: &str) -> bool {
        let mut relations = self.scopes.iter().rev().flat_map(|it| &it.relations);
        relations.find(|(name, _)| name == relation).is_some_and(|it| it.1)
    }

    fn call(&self, function: &str, arguments: &[String]) -> Option<String> {
        Some(match (function, arguments) {
            ("to_regtype", [name]) => relations::type_oid(name),
            // Beside their schemas, as in `\dt`, the tables of results are listed too.
            ("pg_table_is_visible", [_]) if self.scopes.last()?.shows_schemas => "true".into(),
            ("pg_table_is_visible", [oid]) => relations::is_visible(self.tables, self.path, oid),
            ("pg_type_is_visible" | "pg_collation_is_visible", [_]) => "true".into(),
            ("current_schemas", [with_own]) => {
                let own = with_own.eq_ignore_ascii_case("true").then_some("pg_catalog");
                format!("ARRAY[{}]", own.into_iter().chain(self.path.iter().map(String::as_str)).map(quoted).join(", "))
            }
            ("array_upper", [list, dimension]) => format!("array_length({list}, {dimension})"),
            // They describe only what no column here has: a default, a constraint or a collation of its own.
            ("pg_get_expr" | "pg_get_constraintdef" | "json_build_object", _) => NO_TEXT.into(),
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

/// As the answer would name its column.
fn name_of(item: &SelectItem) -> Option<&Ident> {
    match item {
        SelectItem::ExprWithAlias { alias: name, .. } | SelectItem::UnnamedExpr(Expr::Identifier(name)) => Some(name),
        SelectItem::UnnamedExpr(Expr::CompoundIdentifier(parts)) => parts.last(),
        _ => None,
    }
}

/// To one of the catalog's own types.
fn cast(expr: &Expr, data_type: &DataType) -> String {
    let is_oid = data_type.to_string().to_lowercase().ends_with("oid");
    format!("CAST({expr} AS {})", if is_oid { "BIGINT" } else { "VARCHAR" })
}

/// The engine's only escape is the backslash.
fn like(expr: &Expr, pattern: &Expr, escape: &str, negated: bool) -> String {
    let pattern = format!("replace(replace({pattern}, '\\', '\\\\'), {escape}, '\\')");
    format!("{expr} {} {pattern}", if negated { "NOT LIKE" } else { "LIKE" })
}
