//! The columns of `results.NAME`, `latest.NAME` and `first.NAME`, which are those of the schedule's present SQL.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use xorcast_catalog::{Job, RankedSchedule, Rule, results_definition, schedule_behind};
use xorcast_model::engine::{Query, QueryTable, RESULTS_PREFIX};
use xorcast_model::{Digest, cbor};
use xorcast_schedule::ResultColumns;

use super::result_notes;
use crate::{ErrorKind, Node, Result};

/// A chain of more schedules than this is planned anew for each request.
const KNOWN_MAX: usize = 512;

/// By the digest of all that they depend on. Each takes a plan to work out.
#[derive(Default)]
pub(crate) struct KnownColumns(Mutex<BTreeMap<Digest, Vec<String>>>);

impl KnownColumns {
    fn get(&self, key: Digest) -> Option<Vec<String>> {
        self.0.lock().get(&key).cloned()
    }

    fn put(&self, key: Digest, columns: Vec<String>) -> Vec<String> {
        let known = &mut *self.0.lock();
        if known.len() == KNOWN_MAX {
            known.clear();
        }
        known.entry(key).or_insert(columns).clone()
    }
}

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
                match self.columns_of_sql(schedule, schedules, query).await {
                    Ok(columns) => {
                        for table in prefixes.iter().map(|it| format!("{it}{}", schedule.name)) {
                            let columns = self.with_common_zones(&table, schedule, columns.clone()).await?;
                            offered.insert(table, columns);
                        }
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

    /// An instant keeps the zone of the present SQL only if every result in this table has it.
    async fn with_common_zones(
        &self,
        table: &str,
        of: &RankedSchedule,
        mut columns: Vec<String>,
    ) -> Result<Vec<String>> {
        if result_notes::has_zones(&columns) && self.catalog.rules().has(Rule::ZonesOfResults) {
            let is_present = |job: &Job| {
                job.sql == of.schedule.sql
                    && job.pin.results.values().map(|it| &it.columns).eq(of.reach.results.values())
            };
            for job in self.catalog.result_makers(table.to_owned(), self.deadline()).await? {
                if !is_present(&job) {
                    result_notes::allow_for(&mut columns, self.columns_of_job(&job).await?.as_deref());
                }
            }
        }
        Ok(columns)
    }

    /// Those of its present SQL, and none if this release refuses that.
    pub(super) async fn own_columns(&self, of: &RankedSchedule, all: &[RankedSchedule]) -> Result<Vec<String>> {
        unless_invalid(self.columns_of_sql(of, all, &self.query("", of.schedule.format).await?).await)
    }

    /// `tables` has all ordinary tables.
    pub(crate) async fn columns_of_sql(
        &self,
        of: &RankedSchedule,
        all: &[RankedSchedule],
        tables: &Query,
    ) -> Result<Vec<String>> {
        self.columns_knowing(of, all, tables, &mut BTreeMap::new()).await
    }

    /// Many paths may lead to one schedule, so `known` has the columns of those that were met.
    async fn columns_knowing(
        &self,
        of: &RankedSchedule,
        all: &[RankedSchedule],
        tables: &Query,
        known: &mut BTreeMap<String, Vec<String>>,
    ) -> Result<Vec<String>> {
        let mut results = of.reach.results.clone();
        for (table, kept) in &mut results {
            if let Some(below) = all.iter().find(|it| schedule_behind(table) == Some(&it.name)) {
                if !known.contains_key(&below.name) {
                    let present = unless_invalid(Box::pin(self.columns_knowing(below, all, tables, known)).await)?;
                    known.insert(below.name.clone(), present);
                }
                *kept = result_notes::with_roundings(kept, &known[&below.name]);
            }
        }
        let mut query = Query { sql: of.schedule.sql.clone(), format: of.schedule.format, ..tables.clone() };
        query.tables.extend(query_tables(&results));
        let key = Digest::of(&cbor::encode(&(&query.sql, query.format, &query.tables)));
        match self.result_columns.get(key) {
            Some(columns) => Ok(columns),
            None => Ok(self.result_columns.put(key, self.plan(query).await?.result_columns())),
        }
    }

    async fn columns_of_job(&self, job: &Job) -> Result<Option<Vec<String>>> {
        let key = Digest::of(&cbor::encode(&(&job.id, &job.sql, job.pin.position)));
        match self.result_columns.get(key) {
            Some(columns) => Ok(Some(columns)),
            None => Ok(self.plan_again(job).await?.map(|it| self.result_columns.put(key, it.result_columns()))),
        }
    }
}

fn unless_invalid(columns: Result<Vec<String>>) -> Result<Vec<String>> {
    columns.or_else(|error| if error.kind == ErrorKind::Invalid { Ok(Vec::new()) } else { Err(error) })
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
