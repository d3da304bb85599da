//! Alters and drops tables.

use serde::{Deserialize, Serialize};

use super::tables::TableData;
use super::{Applied, Position, Refusal, Stamp, State, Verdict};

/// Each says which table it was meant for, so that a late repeat does nothing to a later one of that name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TableChange {
    Alter { from: String, to: String, statement: String },
    Drop,
}

impl TableData {
    /// The definition with which a job that was pinned at this position reads the table.
    pub fn definition_at(&self, position: Position) -> &str {
        self.replaced_definitions.range(position..).next().map_or(&self.table.definition, |(_, definition)| definition)
    }

    /// A file that was read before this may have lost a column that the table now has.
    pub fn defined_at(&self) -> Position {
        self.replaced_definitions.keys().next_back().copied().unwrap_or(self.table.created_at)
    }
}

impl State {
    pub(super) fn change_table(
        &mut self,
        name: String,
        created_at: Position,
        change: TableChange,
        by: Stamp,
    ) -> Verdict {
        let data = self.tables.get_mut(&name).filter(|data| data.table.created_at == created_at);
        let what = match (change, data) {
            (TableChange::Drop, None) => return Ok(Applied::Unchanged),
            (TableChange::Drop, Some(_)) => {
                if let Some((schedule, _)) = self.schedules.iter().find(|(_, it)| it.tables.contains(&name)) {
                    return Err(Refusal::TableScheduled { table: name, schedule: schedule.clone() });
                }
                self.check_no_window_needs(&name)?;
                self.drop_table(name.clone())?;
                format!("dropped table {name:?}")
            }
            (TableChange::Alter { .. }, None) => return Err(Refusal::NoTable(name)),
            (TableChange::Alter { from, to, statement }, Some(data)) => {
                if data.table.definition == to {
                    return Ok(Applied::Unchanged);
                } else if data.table.definition != from {
                    return Err(Refusal::Invalid(format!("table {name:?} was altered meanwhile: try again")));
                }
                data.replaced_definitions.insert(self.position, std::mem::replace(&mut data.table.definition, to));
                format!("altered table {name:?} with {statement:?}")
            }
        };
        self.record(by, what);
        Ok(Applied::Changed)
    }
}
