//! The columns of `results.NAME` and `latest.NAME`, which are those of the schedule's present SQL.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use xorcast_catalog::{RankedSchedule, results_definition, schedule_behind};
use xorcast_model::engine::{Query, QueryTable, RESULTS_PREFIX};
use xorcast_model::{Digest, cbor};
use xorcast_schedule::ResultColumns;

use crate::{ErrorKind, Node, Result};

const KNOWN_MAX: usize = 64;

/// By the digest of all that they depend on. Each takes a plan to work out.
#[derive(Default)]
pub(crate) struct KnownColumns(Mutex<BTreeMap<Digest, Vec<String>>>);

fn may_name(sql: &str, prefix: &str) -> bool {
    sql.contains(prefix.trim_end_matches('.'))
}

fn names_results_of(sql: &str, schedule: &str) -> bool {
    let is_in_name = |c: char| c.is_alphanumeric() || "-_.".contains(c);
    sql.replace('"', "").split(|c| !is_in_name(c)).any(|word| schedule_behind(word) == Some(schedule))
}

impl Node {
    /// Adds the tables `results.NAME` that the SQL may name, and returns their columns.
    pub(crate) async fn add_result_tables(&self, query: &mut Query) -> Result<ResultColumns> {
        if !may_name(&query.sql.to_lowercase(), RESULTS_PREFIX) {
            return Ok(ResultColumns::new());
        }
        self.add_tables_of(&self.catalog.ranked_schedules(self.deadline()).await?, &[RESULTS_PREFIX], query).await
    }

    /// The same for these prefixes.
    pub(crate) async fn add_tables_of(
        &self,
        schedules: &[RankedSchedule],
        prefixes: &[&str],
        query: &mut Query,
    ) -> Result<ResultColumns> {
        let (sql, mut offered) = (query.sql.to_lowercase(), ResultColumns::new());
        let prefixes = Vec::from_iter(prefixes.iter().filter(|it| may_name(&sql, it)));
        for schedule in schedules.iter().filter(|_| !prefixes.is_empty()) {
            // SQL does not tell names apart by their letter case.
            let name = schedule.name.to_lowercase();
            if sql.contains(&name) && schedules.iter().filter(|it| it.name.to_lowercase() == name).count() == 1 {
                match self.result_columns(schedule, query).await {
                    Ok(columns) => {
                        offered.extend(prefixes.iter().map(|it| (format!("{it}{}", schedule.name), columns.clone())))
                    }
                    // SQL that an earlier release accepted must not stop the queries that only have its name in a word.
                    Err(error) if error.kind == ErrorKind::Invalid && !names_results_of(&sql, &name) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        query.tables.extend(query_tables(&offered));
        Ok(offered)
    }

    /// `tables` has all ordinary tables.
    async fn result_columns(&self, of: &RankedSchedule, tables: &Query) -> Result<Vec<String>> {
        let mut query = Query { sql: of.schedule.sql.clone(), format: of.schedule.format, ..tables.clone() };
        query.tables.extend(query_tables(&of.reach.results));
        let key = Digest::of(&cbor::encode(&(&query.sql, query.format, &query.tables)));
        if let Some(columns) = self.result_columns.0.lock().get(&key) {
            return Ok(columns.clone());
        }
        let columns = self.plan(query).await?.result_columns();
        let known = &mut *self.result_columns.0.lock();
        if known.len() == KNOWN_MAX {
            known.clear();
        }
        Ok(known.entry(key).or_insert(columns).clone())
    }
}

pub(super) fn query_tables(columns: &ResultColumns) -> impl Iterator<Item = QueryTable> {
    columns.iter().map(|(name, columns)| QueryTable {
        name: name.clone(),
        definition: results_definition(name, columns),
        bytes: 0,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_schedule_is_named_only_by_its_table() {
        let texts =
            ["from results.roll, t", "from latest.\"roll\"", "from results.roll2", "select roll from results.x"];
        assert_eq!(texts.map(|sql| names_results_of(sql, "roll")), [true, true, false, false]);
    }
}
