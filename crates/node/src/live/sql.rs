//! `live.NAME`: a schedule's newest live result as a table. The box that is asked runs such a query alone, without the log.

use std::collections::BTreeSet;

use chrono::DateTime;
use futures::{StreamExt, stream};
use sqlparser::dialect::GenericDialect;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, Tokenizer};
use xorcast_catalog::results_definition;
use xorcast_live::Label;
use xorcast_model::engine::{LIVE_PREFIX, Outline, OutputFormat, Query, QueryTable};
use xorcast_schedule::ResultColumns;

use super::chain::{Inputs, Rows};
use crate::{Answer, Error, Node, OutputFile, Result, api};

/// In lower case. `live` may also be somebody's name for a table, so one of them must stand where only a table can.
fn named_schedules(sql: &str) -> BTreeSet<String> {
    // Its parser will say what is wrong with text that has no tokens.
    let mut tokens = Tokenizer::new(&GenericDialect, sql).tokenize().unwrap_or_default();
    tokens.retain(|it| !matches!(it, Token::Whitespace(_)));
    let name_at = |at: usize| {
        let (Token::Word(first), rest) = tokens[at..].split_first()? else { return None };
        let parts =
            rest.chunks(2).map_while(|it| if let [Token::Period, Token::Word(it)] = it { Some(it) } else { None });
        let name = Vec::from_iter([first].into_iter().chain(parts).map(|it| it.value.as_str())).join(".");
        name.to_lowercase().strip_prefix(LIVE_PREFIX).map(str::to_owned)
    };
    let is_table = |at: usize| {
        let before = tokens[..at].iter().rfind(|it| **it != Token::LParen);
        matches!(before, Some(Token::Word(it)) if matches!(it.keyword, Keyword::FROM | Keyword::JOIN | Keyword::DESCRIBE))
    };
    let starts = (0..tokens.len()).filter(|&at| tokens[..at].last() != Some(&Token::Period));
    let names = Vec::from_iter(starts.filter_map(|at| Some((at, name_at(at)?))));
    if names.iter().any(|(at, _)| is_table(*at)) { names.into_iter().map(|it| it.1).collect() } else { BTreeSet::new() }
}

impl Node {
    /// Over the live results that the SQL names, and the lookup tables of schedules. `None` if it names none.
    pub(crate) async fn query_of_live(
        &self,
        sql: &str,
        format: OutputFormat,
    ) -> Result<Option<(Query, ResultColumns)>> {
        let named = named_schedules(sql);
        if named.is_empty() {
            return Ok(None);
        }
        let (briefing, mut results) = (self.live.briefing(), ResultColumns::new());
        let (all, forecasts) = (briefing.all_schedules(), briefing.history.values().filter_map(|it| it.table.as_ref()));
        let forecasts = forecasts.filter(|it| !briefing.tables.contains_key(&it.name));
        let mut query =
            self.query_over(briefing.tables.values().chain(forecasts).cloned().collect(), sql, format).await?;
        for of in all.iter().filter(|it| named.contains(&it.name.to_lowercase())) {
            self.live_obstacle(of, &all).map_or(Ok(()), |reason| Err(Error::invalid(reason)))?;
            results.insert(format!("{LIVE_PREFIX}{}", of.name), self.columns_of_sql(of, &all, &query).await?);
        }
        query.tables.retain(|it| briefing.lookups.contains_key(&it.name));
        query.tables.extend(results.iter().map(|(name, columns)| QueryTable {
            name: name.clone(),
            definition: results_definition(name, columns),
            bytes: 0,
        }));
        Ok((!results.is_empty()).then_some((query, results)))
    }

    /// `query` has the tables that the `outline` was made on.
    pub(crate) async fn answer_live(&self, request: &api::Sql, outline: Outline, mut query: Query) -> Result<Answer> {
        if !request.windows.is_empty() || request.from.is_some() || request.to.is_some() {
            return Err(Error::invalid("a query of live results has their newest window, and takes no other"));
        }
        query.tables.retain(|it| outline.tables.contains(&it.name));
        let (mut inputs, mut notices, mut bytes) = (Inputs::new(), Vec::new(), 0);
        for (table, name) in query.tables.iter().filter_map(|it| Some((&it.name, it.name.strip_prefix(LIVE_PREFIX)?))) {
            let made = self.made_live(name, None).await?;
            notices.push(describe(table, &made.figures.label));
            bytes += made.sheet.csv.len() as u64;
            inputs.insert(table.clone(), [(made.figures.label.window, Some(Rows::Live(made)))].into());
        }
        let briefing = self.live.briefing();
        let lookups = query.tables.iter().filter_map(|it| briefing.lookups.get(&it.name)).flatten();
        bytes += lookups.flat_map(|it| &it.objects).map(|it| it.bytes).sum::<u64>();
        let _room = self.query_room.turn_for(bytes).await;
        let (tables, plan) = (query.tables.clone(), self.plan(Query { sql: outline.sql, ..query }).await?);
        let (pieces, _) = self.run_over(&briefing, plan, tables, &inputs, Default::default()).await?;
        let file = OutputFile {
            format: request.format,
            is_provisional: true,
            since_pin: Default::default(),
            bytes: pieces.iter().map(|it| it.len() as u64).sum(),
            pieces: stream::iter(pieces).map(|piece| Ok(piece.read_all()?)).boxed(),
        };
        Ok(Answer { columns: outline.columns, notices, file })
    }
}

fn describe(table: &str, Label { window, as_of_unix_ms, segments, is_of_island, .. }: &Label) -> String {
    let as_of = DateTime::from_timestamp_millis(*as_of_unix_ms).unwrap_or_default().format("%Y-%m-%dT%H:%M:%SZ");
    let segments = Vec::from_iter(segments.iter().map(|it| it.0.to_string())).join(",");
    let island = if *is_of_island { ", on an island" } else { "" };
    format!("{table} is not committed. It has window {window} as of {as_of}, from segments {segments}{island}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_that_is_called_live_keeps_its_columns() {
        let names = |sql| Vec::from_iter(named_schedules(sql));
        assert_eq!(names("SELECT * FROM\n LIVE.\"My-load\", live.b"), ["b", "my-load"]);
        assert_eq!(names("FROM (live . a JOIN \"live.b\" USING (k)), live.c.d"), ["a", "b", "c.d"]);
        assert!(names("SELECT a, live.load FROM readings live").is_empty());
    }

    #[test]
    fn neither_a_comment_nor_a_text_names_a_table() {
        let names = |sql| Vec::from_iter(named_schedules(sql));
        assert!(names("SELECT 'from live.a', $$from live.b$$\n-- FROM live.load\nFROM latest.load").is_empty());
        assert_eq!(names("SELECT * FROM /* not live.a */ live.load_15"), ["load_15"]);
    }
}
