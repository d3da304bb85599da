//! What `PRIMARY KEY` means: which rows are one row, and which of them counts.

use arrow::datatypes::Schema;
use itertools::Itertools;
use sqlparser::ast::{ColumnDef, ColumnOption, Expr, IndexColumn, TableConstraint};

use crate::definition::{identifier, match_key};
use crate::excerpt;
use crate::options::Options;

/// Places in the table's columns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Key {
    pub columns: Vec<usize>,
    /// Of the rows of one key, that with the highest value here counts, and then the greatest in the other columns.
    pub version: Option<usize>,
    /// The table says that two values under one key and version need no operator.
    pub takes_greatest: bool,
}

impl Key {
    pub(crate) fn of(schema: &Schema, options: &Options, time_column: Option<usize>) -> Result<Option<Self>, String> {
        if options.key.is_empty() {
            return options
                .version_column
                .as_ref()
                .map_or(Ok(None), |_| Err("version_column needs a PRIMARY KEY".into()));
        }
        let place = |clause: &str, name: &String| {
            let found = schema.fields().iter().position(|field| match_key(field.name()) == *name);
            found.ok_or_else(|| format!("{clause}: there is no column {}", excerpt(name.as_bytes())))
        };
        let columns: Vec<_> = options.key.iter().map(|name| place("PRIMARY KEY", name)).try_collect()?;
        let version = options.version_column.as_ref().map(|name| place("version_column", name)).transpose()?;
        let problem = match time_column {
            _ if options.is_lookup => "a lookup table is loaded whole, and takes no PRIMARY KEY".into(),
            None => "a PRIMARY KEY needs one TIMESTAMP column, or time_column".into(),
            Some(time) if !columns.contains(&time) => format!(
                "the PRIMARY KEY must include the time column {:?}, so that all copies of a row are in one window",
                schema.field(time).name()
            ),
            _ if !columns.iter().all_unique() => "the PRIMARY KEY names a column twice".into(),
            _ if options.key.iter().any(|name| options.optional.contains(name)) => {
                "a column that was added, or is optional, cannot be in the PRIMARY KEY".into()
            }
            _ if version.is_some_and(|it| columns.contains(&it)) => {
                "version_column cannot be in the PRIMARY KEY".into()
            }
            _ => return Ok(Some(Self { columns, version, takes_greatest: options.conflicts.is_some() })),
        };
        Err(problem)
    }
}

/// The match keys of the columns of the one key that these declare, if they declare any.
pub(crate) fn declared(columns: &[ColumnDef], constraints: &[TableConstraint]) -> Result<Vec<String>, String> {
    let is_key = |column: &&ColumnDef| column.options.iter().any(|it| matches!(it.option, ColumnOption::PrimaryKey(_)));
    let in_columns = columns.iter().filter(is_key).map(|column| Ok(vec![match_key(&identifier(&column.name))]));
    let keys = in_columns.chain(constraints.iter().map(of_constraint)).collect::<Result<Vec<_>, _>>()?;
    Ok(keys.into_iter().at_most_one().map_err(|_| "a table has one PRIMARY KEY at most")?.unwrap_or_default())
}

fn of_constraint(constraint: &TableConstraint) -> Result<Vec<String>, String> {
    let TableConstraint::PrimaryKey(key) = constraint else {
        let clause = excerpt(constraint.to_string().as_bytes());
        return Err(format!("{clause} would not be enforced; only PRIMARY KEY is supported"));
    };
    let name = |part: &IndexColumn| match &part.column.expr {
        Expr::Identifier(name) => Ok(match_key(&identifier(name))),
        _ => Err("a PRIMARY KEY is a list of columns".to_owned()),
    };
    key.columns.iter().map(name).collect()
}
