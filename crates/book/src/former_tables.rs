//! A CSV result has no types. Its SQL gives them only on the tables that it read, so a schedule remembers those that were dropped.

use std::collections::BTreeMap;

use xorcast_input::{Rule, Table};

use crate::{Job, State};

/// For one schedule. The oldest go first.
const DEFINITIONS_BYTES_MAX: usize = 256 << 10;

impl State {
    pub(crate) fn note_dropped(&mut self, table: &Table) {
        let readers = self
            .series
            .iter()
            .filter(|(_, it)| self.rules().has(Rule::JudgedResults) && it.tables.contains(&table.name));
        for name in Vec::from_iter(readers.map(|(name, _)| name.clone())) {
            let former = self.series_mut(&name).former_tables.get_or_insert_default();
            former.push(table.clone());
            while former.iter().map(|it| it.definition.len()).sum::<usize>() > DEFINITIONS_BYTES_MAX {
                former.remove(0);
            }
        }
    }

    /// See [`Job::definitions_among`].
    pub fn definitions_read(&self, id: &str) -> Option<BTreeMap<String, String>> {
        let job = self.jobs.get(id)?;
        let former = job.schedule.as_ref().and_then(|name| self.series.get(name)?.former_tables.clone());
        job.definitions_among(&[former.unwrap_or_default(), self.input.tables()].concat())
    }
}

impl Job {
    /// Those of the tables that it read, by name, with any columns that they gained later. `None` if one is missing.
    pub fn definitions_among(&self, tables: &[Table]) -> Option<BTreeMap<String, String>> {
        let readings = self.pin.reads.iter().map(|(name, it)| (name, &it.table));
        let definition = |(name, &position): (&String, _)| {
            let made_by_then = tables.iter().filter(|it| it.name == *name && it.created_at <= position);
            Some((name.clone(), made_by_then.max_by_key(|it| it.created_at)?.definition.clone()))
        };
        readings.chain(&self.pin.versions).map(definition).collect()
    }
}
