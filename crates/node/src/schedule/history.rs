//! One key's values over time, for those who may read results but not write SQL.

use xorcast_model::engine::{RESULTS_PREFIX, SHARE_COLUMN};

use super::no_schedule;
use crate::{Node, OutputFile, Result, api};

fn identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

impl Node {
    pub async fn history(&self, who: &str, request: api::History) -> Result<OutputFile> {
        let api::History { schedule, key_column, key, column, from, to } = request;
        let found = self.find_schedule(&schedule).await?.ok_or_else(|| no_schedule(&schedule))?;
        let key_column = match key_column.or(found.schedule.coverage.map(|it| it.key)) {
            Some(name) => name,
            None => {
                let all = format!("SELECT * FROM {RESULTS_PREFIX}{}", identifier(&schedule));
                self.columns_of(&all).await?.swap_remove(0).name
            }
        };
        let (table, key_column, column) = (identifier(&schedule), identifier(&key_column), identifier(&column));
        let is_wanted = match key.as_str() {
            "" => format!("coalesce(CAST(r.{key_column} AS VARCHAR), '') = ''"),
            _ => format!("r.{key_column} = '{}'", key.replace('\'', "''")),
        };
        let sql = format!(
            "SELECT window_start, max(r.{column}) AS highest, bool_or(provisional) AS provisional, \
             max({SHARE_COLUMN}) AS {SHARE_COLUMN} FROM {RESULTS_PREFIX}{table} r WHERE {is_wanted} GROUP BY 1 ORDER BY 1"
        );
        Ok(self.answer(who, api::Sql { sql, from, to, provisional: true, ..api::Sql::default() }).await?.file)
    }
}
