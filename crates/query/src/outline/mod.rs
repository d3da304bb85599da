//! What a statement would read and give. `DESCRIBE` and `SHOW TABLES` become SELECTs, so that they run like any other.

mod bounds;
mod sample;

use std::collections::BTreeMap;

use arrow::datatypes::{FieldRef, Schema};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use itertools::Itertools;
use xorcast_model::engine::{Column, Outline, Query, Result};
use xorcast_table::{Table, type_name};

use crate::error::invalid;
use crate::plan::SqlPlan;
use crate::results::Uses;

pub fn of(query: &Query, all_tables: &[String]) -> Result<Outline> {
    let tables: Vec<Table> = query.tables.iter().map(|table| Table::parse(&table.definition)).try_collect()?;
    let plan = |sql: &str| {
        SqlPlan::new(&Query { sql: sql.to_owned(), ..query.clone() }, Default::default(), xorcast_codec::SORT_BYTES_MAX)
    };
    // The planner says what is wrong with text that has no tokens.
    let mut tokens = Tokenizer::new(&GenericDialect, query.sql.trim_start_matches('\u{feff}'))
        .with_unescape(false)
        .tokenize()
        .unwrap_or_default();
    let is_blank = |token: &Token| matches!(token, Token::Whitespace(_) | Token::SemiColon);
    tokens.drain(..tokens.iter().take_while(|token| is_blank(token)).count());
    let keyword = |token: &Token| if let Token::Word(word) = token { word.keyword } else { Keyword::NoKeyword };
    let sql = match tokens.iter().filter(|token| !is_blank(token)).map(keyword).collect_vec()[..] {
        [Keyword::SHOW, Keyword::TABLES] => values(&["name"], all_tables.iter().map(|name| vec![name.clone()])),
        [Keyword::DESCRIBE | Keyword::DESC, Keyword::SELECT | Keyword::WITH | Keyword::VALUES, ..] => {
            describe(&plan(&tokens[1..].iter().join(""))?.output)
        }
        [Keyword::DESCRIBE | Keyword::DESC, ..] => {
            let all = plan(&format!("SELECT * FROM {}", tokens[1..].iter().join("")))?;
            let is_nullable = all.query.plan.schema().fields().iter().map(|field| field.is_nullable());
            let fields =
                all.output.fields().iter().zip(is_nullable).map(|(it, null)| (**it).clone().with_nullable(null));
            describe(&Schema::new(fields.collect_vec()))
        }
        _ => query.sql.clone(),
    };
    let SqlPlan { query: compiled, output, .. } = plan(&sql)?;
    let column = |(field, planned): (&FieldRef, &FieldRef)| Column {
        name: field.name().clone(),
        sql_type: type_name(field.data_type()),
        is_nullable: planned.is_nullable(),
    };
    let named: BTreeMap<_, _> = query.tables.iter().map(|table| table.name.as_str()).zip(&tables).collect();
    let scans = bounds::scans(&compiled.plan, &named).map_err(invalid)?;
    let reads_one = scans.len() == 1 && compiled.tables.len() == 1;
    let is_unordered = tokens.iter().all(|token| keyword(token) != Keyword::ORDER);
    let is_sifted = |name: &&String| {
        named.get(name.as_str()).is_some_and(|it| !Uses::of(&compiled.plan, name).named_values(it).is_empty())
    };
    Ok(Outline {
        sql,
        sifted_tables: scans.iter().map(|it| &it.table).filter(is_sifted).cloned().collect(),
        columns: output.fields().iter().zip(compiled.plan.schema().fields()).map(column).collect(),
        any_rows: sample::rows_needed(&compiled.plan).filter(|_| is_unordered && reads_one),
        scans,
        tables: compiled.tables,
    })
}

fn describe(schema: &Schema) -> String {
    let row = |field: &FieldRef| {
        vec![field.name().clone(), type_name(field.data_type()), if field.is_nullable() { "YES" } else { "NO" }.into()]
    };
    values(&["column_name", "column_type", "null"], schema.fields().iter().map(row))
}

/// A SELECT that gives these rows, in this order.
fn values(header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let literal = |text: &String| format!("'{}'", text.replace('\'', "''"));
    let rows = rows.enumerate().map(|(at, row)| format!("({at}, {})", row.iter().map(literal).join(", "))).join(", ");
    let names = header.iter().map(|name| format!("\"{name}\""));
    if rows.is_empty() {
        return format!("SELECT {} WHERE false", names.map(|name| format!("'' AS {name}")).join(", "));
    }
    let names = names.collect_vec().join(", ");
    format!("SELECT {names} FROM (VALUES {rows}) AS listing (place, {names}) ORDER BY place")
}
