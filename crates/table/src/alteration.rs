//! What an `ALTER TABLE` statement means. A table can gain columns at its end and a key, and read later files otherwise.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use itertools::Itertools;
use sqlparser::ast::{AlterTableOperation, SqlOption, Statement};
use xorcast_model::engine::{EngineError, Result};

use crate::definition::{canonical, field, identifier, match_key, statements};
use crate::options::Options;
use crate::{Table, key};

/// Stored rows and results depend on these. All others say how later files are read, or how long they are waited for.
const FIXED_OPTIONS: [&str; 5] = ["lookup", "time_column", "window_seconds", "version_column", "optional"];

pub struct Alteration {
    pub table: String,
    added: Vec<Field>,
    key: Vec<String>,
    version_column: Option<String>,
    settings: Vec<SqlOption>,
}

impl Alteration {
    pub fn parse(statement: &str) -> Result<Self> {
        parse(statement).map_err(EngineError::Invalid)
    }

    /// A column that the table has already, with that type, changes nothing. Nor does its own key.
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
        if options.key.is_empty() {
            (options.key, options.version_column) = (self.key.clone(), self.version_column.clone());
        } else if !self.key.is_empty() && (&self.key, &self.version_column) != (&options.key, &options.version_column) {
            return Err(EngineError::Invalid("the table has another PRIMARY KEY or version_column".into()));
        }
        let options = options.with(&self.settings).map_err(EngineError::Invalid)?;
        Table::parse(&canonical(table.name(), &fields, &options))
    }
}

impl Table {
    /// With the columns that the table has gained since, and none of its later options.
    pub fn with_columns_of(&self, later: &Self) -> Result<Self> {
        let added =
            later.schema().fields().iter().skip(self.schema().fields().len()).map(|it| Field::clone(it)).collect();
        Alteration { table: String::new(), added, key: Vec::new(), version_column: None, settings: Vec::new() }
            .apply(self)
    }

    /// Whether this is that table, perhaps with columns added. Options only say how files are read, and do not count.
    pub(crate) fn descends_from(&self, definition: &str) -> bool {
        Self::parse(definition).is_ok_and(|earlier| {
            earlier.name() == self.name() && self.schema().fields().starts_with(earlier.schema().fields())
        })
    }
}

fn parse(text: &str) -> std::result::Result<Alteration, String> {
    let expected = || {
        format!(
            "expected ALTER TABLE name ADD COLUMN name TYPE, ADD PRIMARY KEY (columns) [, SET (version_column = 'name')], \
             or SET (option = 'value') for any option but {}: nothing else about a table can change",
            FIXED_OPTIONS.join(", ")
        )
    };
    let Ok(Statement::AlterTable(alter)) = statements(text)?.into_iter().exactly_one() else { return Err(expected()) };
    let name = alter.name.0.iter().exactly_one().ok().and_then(|part| part.as_ident()).ok_or_else(expected)?;
    let (mut columns, mut constraints, mut settings) = (Vec::new(), Vec::new(), Vec::new());
    for operation in alter.operations {
        match operation {
            AlterTableOperation::AddColumn { column_def, column_position: None, .. } => columns.push(column_def),
            AlterTableOperation::AddConstraint { constraint, not_valid: false } => constraints.push(constraint),
            AlterTableOperation::SetOptionsParens { options } => settings.extend(options),
            _ => return Err(expected()),
        }
    }
    let key = key::declared(&columns, &constraints)?;
    let is_fixed = |it: &SqlOption| matches!(it, SqlOption::KeyValue { key, .. } if FIXED_OPTIONS.contains(&&*key.value.to_ascii_lowercase()));
    let (fixed, settings): (Vec<_>, Vec<_>) = settings.into_iter().partition(is_fixed);
    let version_column = Options::parse(&fixed)?.version_column.filter(|_| !key.is_empty());
    if fixed.len() > usize::from(version_column.is_some()) {
        return Err(expected());
    } else if !key.is_empty() && !columns.is_empty() {
        // A key changes every plan, and would hide what the columns do to a schedule's.
        return Err("add the columns in one statement, and the PRIMARY KEY in another".to_owned());
    }
    let added = columns.iter().map(|column| match field(column)? {
        new if new.is_nullable() => Ok(new),
        new => Err(format!("column {:?} cannot be NOT NULL, since earlier rows lack it", new.name())),
    });
    Ok(Alteration { table: identifier(name), added: added.try_collect()?, key, version_column, settings })
}
