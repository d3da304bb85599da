//! Answers what tools ask of `pg_catalog` and `information_schema`, by translating it into a query without tables.
//!
//! Each relation of the catalog becomes a list of its rows, and PostgreSQL's own functions become plain SQL. Whatever is
//! not known here is left as it is, and the engine refuses it by name.

mod empty;
mod quotes;
mod relations;
mod search_path;
mod translate;

use futures::{StreamExt, TryStreamExt, stream};
use pgwire::error::PgWireResult;
use serde::{Deserialize, Serialize};
use sqlparser::ast::Statement;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;
use xorcast_model::engine::{Column, Engine, LATEST_PREFIX, RESULTS_PREFIX};
use xorcast_node::trial::Trial;
use xorcast_node::{ErrorKind, Node};

pub use self::search_path::Qualifying;
use crate::settings::Settings;
use crate::{code, error, refusal};

pub const DEFAULT_SCHEMA: &str = "public";
const TABLES_AT_ONCE_MAX: usize = 8;

#[derive(Serialize, Deserialize)]
struct Table {
    schema: String,
    name: String,
    columns: Vec<Column>,
}

/// SQL that does not read the catalog comes back as it was, but for the schemas of the search path.
pub async fn resolve(mut sql: String, settings: &Settings, node: &Node) -> PgWireResult<String> {
    let path = settings.schemas();
    if path.iter().any(|it| it != DEFAULT_SCHEMA) {
        let all = tables(node, false).await.map_err(refusal)?;
        let on_path = path.iter().flat_map(|schema| all.iter().filter(move |it| it.schema == *schema));
        let tables = on_path.map(|it| (it.schema.clone(), it.name.clone())).collect();
        let qualified = node.try_out(Qualifying { sql, tables }).await.map_err(refusal)?;
        sql = qualified.map_err(|problem| error(code::BAD_SQL, problem))?;
    }
    let lowercase = sql.to_lowercase();
    if !lowercase.contains("pg_") && !lowercase.contains("information_schema") {
        return Ok(sql);
    }
    let named = node.try_out(Survey(sql.clone())).await.map_err(refusal)?;
    if named.is_empty() {
        return Ok(sql);
    }
    let tables = tables(node, named.iter().any(|name| relations::lists_columns(name))).await.map_err(refusal)?;
    let translated = node.try_out(Translation { sql, tables, path }).await.map_err(refusal)?;
    translated.map_err(|problem| error(code::NOT_SUPPORTED, format!("this query of the catalog: {problem}")))
}

/// Finds the relations of the catalog that a statement reads.
#[derive(Serialize, Deserialize)]
pub struct Survey(String);

impl Trial for Survey {
    const NAME: &str = "survey of the catalog";
    type Finding = Vec<String>;

    /// The engine says what is wrong with a statement that cannot be parsed.
    fn run(self, _: &dyn Engine) -> xorcast_node::Result<Vec<String>> {
        Ok(quotes::parse(&self.0, whole_statement).map(|it| translate::relations_in(&it)).unwrap_or_default())
    }
}

#[derive(Serialize, Deserialize)]
pub struct Translation {
    sql: String,
    tables: Vec<Table>,
    path: Vec<String>,
}

impl Trial for Translation {
    const NAME: &str = "translation of the catalog";
    type Finding = Result<String, String>;

    fn run(self, _: &dyn Engine) -> xorcast_node::Result<Self::Finding> {
        Ok(translation(&self.sql, &self.tables, &self.path))
    }
}

fn translation(sql: &str, tables: &[Table], path: &[String]) -> Result<String, String> {
    quotes::check(sql)?;
    let mut statement = quotes::parse(sql, whole_statement).map_err(|problem| problem.to_string())?;
    translate::apply(&mut statement, tables, path).map(|()| quotes::print(&statement))
}

fn whole_statement(parser: &mut Parser) -> Result<Statement, ParserError> {
    let statement = parser.parse_statement()?;
    parser.expect_token(&Token::EOF).map(|_| statement)
}

async fn tables(node: &Node, with_columns: bool) -> xorcast_node::Result<Vec<Table>> {
    let (stored, schedules) = futures::try_join!(node.tables(), node.schedules())?;
    let stored = stored.into_iter().map(|table| (DEFAULT_SCHEMA, table.name));
    let results = result_schemas().flat_map(|schema| schedules.iter().map(move |it| (schema, it.name.clone())));
    let describe = |(schema, name): (&'static str, String)| async move {
        let prefix = if schema == DEFAULT_SCHEMA { String::new() } else { format!("{schema}.") };
        let all = format!("SELECT * FROM {prefix}\"{}\"", name.replace('"', "\"\""));
        let columns = match if with_columns { node.columns_of(&all).await } else { Ok(Vec::new()) } {
            // It has just been dropped, or cannot be told from another name. That must not hide the other tables.
            Err(error) if error.kind == ErrorKind::Invalid => Vec::new(),
            columns => columns?,
        };
        Ok(Table { schema: schema.to_owned(), name, columns })
    };
    let described: Vec<_> = stored.chain(results).map(describe).collect();
    stream::iter(described).buffered(TABLES_AT_ONCE_MAX).try_collect().await
}

pub fn result_schemas() -> impl Iterator<Item = &'static str> {
    [RESULTS_PREFIX, LATEST_PREFIX].into_iter().map(|prefix| prefix.trim_end_matches('.'))
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use sqlparser::dialect::GenericDialect;
    use sqlparser::tokenizer::Tokenizer;

    use super::*;
    use crate::parameters::quoted;

    #[test]
    fn texts_and_names_come_through_a_translation_as_they_were() {
        let texts =
            (1..=4).flat_map(|length| vec![["'", "\\", "\"", "x"]; length].into_iter().multi_cartesian_product());
        for text in texts.map(|parts| parts.concat()) {
            let (value, name) = (quoted(&format!("v{text}")), text.replace('"', "\"\""));
            let table = Table { schema: DEFAULT_SCHEMA.into(), name: format!("t{text}"), columns: Vec::new() };
            let sql = format!("SELECT {value} AS \"n{name}\", quote_ident({value}) FROM pg_tables");
            let tokens =
                Tokenizer::new(&GenericDialect, &translation(&sql, &[table], &[]).unwrap()).tokenize().unwrap();
            let count = |token: Token| tokens.iter().filter(|it| **it == token).count();
            assert_eq!(count(Token::SingleQuotedString(format!("v{text}"))), 4, "{text}");
            assert_eq!(count(Token::SingleQuotedString(format!("t{text}"))), 1, "{text}");
            assert_eq!(count(Token::make_word(&format!("n{text}"), Some('"'))), 1, "{text}");
        }
    }
}
