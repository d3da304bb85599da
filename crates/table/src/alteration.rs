//! What an `ALTER TABLE` statement means. Columns can only be added, and only at the end.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use itertools::Itertools;
use sqlparser::ast::{AlterTableOperation, Statement};
use xorcast_model::engine::{EngineError, Result};

use crate::Table;
use crate::definition::{canonical, field, identifier, match_key, statements};

pub struct Alteration {
    pub table: String,
    added: Vec<Field>,
}

impl Alteration {
    pub fn parse(statement: &str) -> Result<Self> {
        parse(statement).map_err(EngineError::Invalid)
    }

    /// A column that the table has already, with that type, changes nothing.
    pub fn apply(&self, table: &Table) -> Result<Table> {
        let (mut fields, mut options) = (table.schema().fields().to_vec(), table.options.clone());
        for new in &self.added {
            match fields.iter().find(|old| match_key(old.name()) == match_key(new.name())) {
                Some(old) if old.data_type() == new.data_type() && old.is_nullable() => continue,
                Some(old) => {
                    return Err(EngineError::Invalid(format!("column {:?} exists, with another type", old.name())));
                }
                None => {}
            }
            // The only TIMESTAMP is the time column, and must stay so beside another.
            if let (DataType::Timestamp(..), Some(time)) = (new.data_type(), table.time_column()) {
                options.time_column = Some(match_key(fields[time].name()));
            }
            options.optional.push(match_key(new.name()));
            fields.push(Arc::new(new.clone()));
        }
        Table::parse(&canonical(table.name(), &fields, &options))
    }
}

impl Table {
    /// Whether this is that table, perhaps with columns added. Options only say how files are read, and do not count.
    pub(crate) fn descends_from(&self, definition: &str) -> bool {
        Self::parse(definition).is_ok_and(|earlier| {
            earlier.name() == self.name() && self.schema().fields().starts_with(earlier.schema().fields())
        })
    }
}

fn parse(text: &str) -> std::result::Result<Alteration, String> {
    let expected =
        || "expected ALTER TABLE name ADD COLUMN name TYPE: nothing else about a table can change".to_owned();
    let Ok(Statement::AlterTable(alter)) = statements(text)?.into_iter().exactly_one() else { return Err(expected()) };
    let name = alter.name.0.iter().exactly_one().ok().and_then(|part| part.as_ident()).ok_or_else(expected)?;
    let added = alter.operations.iter().map(|operation| match operation {
        AlterTableOperation::AddColumn { column_def, column_position: None, .. } => match field(column_def)? {
            new if new.is_nullable() => Ok(new),
            new => Err(format!("column {:?} cannot be NOT NULL, since earlier rows lack it", new.name())),
        },
        _ => Err(expected()),
    });
    Ok(Alteration { table: identifier(name), added: added.try_collect()? })
}
