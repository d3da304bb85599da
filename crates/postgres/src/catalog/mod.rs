//! Answers what tools ask of `pg_catalog` and `information_schema`, by translating it into a query without tables.
//!
//! Each relation of the catalog becomes a list of its rows, and PostgreSQL's own functions become plain SQL. Whatever is
//! not known here is left as it is, and the engine refuses it by name.

mod relations;
mod translate;

use futures::{StreamExt, TryStreamExt, stream};
use pgwire::error::PgWireResult;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;
use xorcast_model::engine::{Column, RESULTS_PREFIX};
use xorcast_node::{ErrorKind, Node};

use crate::refusal;

const DEFAULT_SCHEMA: &str = "public";
const TABLES_AT_ONCE_MAX: usize = 8;

struct Table {
    schema: &'static str,
    name: String,
    columns: Vec<Column>,
}

/// SQL that does not read the catalog comes back as it was.
pub async fn resolve(sql: String, node: &Node) -> PgWireResult<String> {
    let lowercase = sql.to_lowercase();
    if !lowercase.contains("pg_") && !lowercase.contains("information_schema") {
        return Ok(sql);
    }
    let Ok(mut statement) = Parser::new(&PostgreSqlDialect {}).try_with_sql(&sql).and_then(|mut parser| {
        let statement = parser.parse_statement()?;
        parser.expect_token(&sqlparser::tokenizer::Token::EOF).map(|_| statement)
    }) else {
        return Ok(sql);
    };
    let named = translate::relations_in(&statement);
    if named.is_empty() {
        return Ok(sql);
    }
    let tables = tables(node, named.iter().any(|name| relations::lists_columns(name))).await.map_err(refusal)?;
    translate::apply(&mut statement, &tables)?;
    Ok(statement.to_string())
}

async fn tables(node: &Node, with_columns: bool) -> xorcast_node::Result<Vec<Table>> {
    let (stored, schedules) = futures::try_join!(node.tables(), node.schedules())?;
    let stored = stored.into_iter().map(|table| (DEFAULT_SCHEMA, table.name));
    let results = schedules.into_iter().map(|schedule| (results_schema(), schedule.name));
    let describe = |(schema, name): (&'static str, String)| async move {
        let prefix = if schema == DEFAULT_SCHEMA { "" } else { RESULTS_PREFIX };
        let all = format!("SELECT * FROM {prefix}\"{}\"", name.replace('"', "\"\""));
        let columns = match if with_columns { node.columns_of(&all).await } else { Ok(Vec::new()) } {
            // It has just been dropped, or cannot be told from another name. That must not hide the other tables.
            Err(error) if error.kind == ErrorKind::Invalid => Vec::new(),
            columns => columns?,
        };
        Ok(Table { schema, name, columns })
    };
    let described: Vec<_> = stored.chain(results).map(describe).collect();
    stream::iter(described).buffered(TABLES_AT_ONCE_MAX).try_collect().await
}

fn results_schema() -> &'static str {
    RESULTS_PREFIX.trim_end_matches('.')
}
