//! Where in a file each of a table's columns comes from.

use std::collections::BTreeSet;

use itertools::Itertools;
use percent_encoding::percent_decode_str;

use crate::definition::match_key;
use crate::{Table, excerpt, visible};

const UNREAD_NAMED_MAX: usize = 100;
const NAME_CHARS_MAX: usize = 100;
/// How Hive and Spark name the folder of rows that have no value.
const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

#[derive(Clone, Debug)]
pub enum Origin {
    Column(usize),
    DateAndTime(usize, usize),
    /// The value in the name of a folder above the file. It is empty, and so NULL, for an optional column that is absent.
    Folder(String),
}

impl Origin {
    /// The file's columns that it reads.
    pub fn positions(&self) -> Vec<usize> {
        match *self {
            Self::Column(position) => vec![position],
            Self::DateAndTime(date, time) => vec![date, time],
            Self::Folder(_) => Vec::new(),
        }
    }
}

/// The folders such as `day=2027-01-05` that stand directly above a file, from the innermost.
pub fn partition_folders(path: &str) -> impl Iterator<Item = &str> {
    path.rsplit('/').skip(1).take_while(|folder| folder.split_once('=').is_some_and(|(key, _)| !key.is_empty()))
}

fn partition_value(name: &str, key: &str) -> Option<String> {
    let mut partitions = partition_folders(name).filter_map(|folder| folder.split_once('='));
    let (_, value) =
        partitions.find(|(column, _)| match_key(&percent_decode_str(column).decode_utf8_lossy()) == key)?;
    Some(if value == NULL_PARTITION { String::new() } else { percent_decode_str(value).decode_utf8_lossy().into() })
}

/// See [`xorcast_model::engine::FileNotes::folder_keys`].
pub fn folder_keys(table: &Table, origins: &[Origin], name: &str) -> Vec<String> {
    let schema = table.schema();
    let given =
        schema.fields().iter().zip(origins).filter(|(_, it)| matches!(it, Origin::Folder(it) if !it.is_empty()));
    let given = given.map(|(field, _)| match_key(field.name())).collect_vec();
    let keys = partition_folders(name).filter_map(|folder| Some(folder.split_once('=')?.0));
    let column =
        |key: &&str| given.iter().position(|it| *it == match_key(&percent_decode_str(key).decode_utf8_lossy()));
    // Those of added columns come last.
    keys.filter(|key| column(key).is_some()).sorted_by_key(column).map_into().collect()
}

/// The match keys of a file that has the table's columns in order.
pub fn keys_in_order(table: &Table) -> Vec<String> {
    let parts = &table.options.timestamp_columns;
    let mut keys = table.schema().fields().iter().map(|field| match_key(field.name())).collect_vec();
    if let Some(time_column) = table.time_column().filter(|_| !parts.is_empty()) {
        keys.splice(time_column..=time_column, parts.iter().cloned());
    }
    keys.into_iter().unique().collect()
}

/// The names of the file's columns that the table does not read. One without a name is a data frame's index, or padding.
pub fn unread(keys: &[String], origins: &[Origin]) -> Vec<String> {
    let read = BTreeSet::from_iter(origins.iter().flat_map(Origin::positions));
    let unread = keys.iter().enumerate().filter(|(position, key)| !read.contains(position) && !key.is_empty());
    unread.map(|(_, key)| key.chars().take(NAME_CHARS_MAX).map(visible).collect()).take(UNREAD_NAMED_MAX).collect()
}

/// Whether the file gives a column that the table may have gained since the file first came.
pub fn has_optional(table: &Table, origins: &[Origin]) -> bool {
    let schema = table.schema();
    schema.fields().iter().zip(origins).any(|(field, origin)| {
        let is_absent = matches!(origin, Origin::Folder(value) if value.is_empty());
        !is_absent && table.options.optional.contains(&match_key(field.name()))
    })
}

/// The table's columns, but for the optional ones at its end that the file lacks.
pub fn width(table: &Table, origins: &[Origin]) -> usize {
    let schema = table.schema();
    let is_given = |(field, origin): (&arrow::datatypes::FieldRef, &Origin)| {
        !matches!(origin, Origin::Folder(value) if value.is_empty())
            || !table.options.optional.contains(&match_key(field.name()))
    };
    schema.fields().iter().zip(origins).rposition(is_given).map_or(schema.fields().len(), |last| last + 1)
}

/// Why a file's columns are not the table's.
pub struct Mismatch {
    /// Every column is there, but one of them twice.
    pub is_ambiguous: bool,
    pub problem: String,
}

/// `keys` are the match keys of the columns of the file `name`.
pub fn locate(table: &Table, keys: &[String], name: &str) -> Result<Vec<Origin>, Mismatch> {
    let position = |key: &String| keys.iter().position(|other| other == key);
    let (schema, mut origins, mut missing) = (table.schema(), Vec::new(), Vec::new());
    let mut advice = "";
    for (index, field) in schema.fields().iter().enumerate() {
        let key = match_key(field.name());
        let is_time_column = table.time_column() == Some(index);
        match &table.options.timestamp_columns[..] {
            parts @ [date, time] if is_time_column => match position(date).zip(position(time)) {
                Some((date, time)) => origins.push(Origin::DateAndTime(date, time)),
                None => match position(&key).filter(|_| !parts.contains(&key)) {
                    Some(whole) => origins.push(Origin::Column(whole)),
                    None => missing.extend(parts.iter().filter(|part| position(part).is_none())),
                },
            },
            _ => match position(&key).map(Origin::Column).or_else(|| partition_value(name, &key).map(Origin::Folder)) {
                Some(origin) => origins.push(origin),
                None if table.options.optional.contains(&key) => origins.push(Origin::Folder(String::new())),
                None => {
                    missing.push(field.name());
                    if is_time_column {
                        advice = " (for a date and a time in separate columns, declare timestamp_columns = \
                                  ('Date', 'Time') with their names)";
                    }
                }
            },
        }
    }
    let used = origins.iter().flat_map(Origin::positions).map(|position| &keys[position]).collect_vec();
    let twin = used.iter().find(|key| keys.iter().filter(|other| other == *key).count() > 1);
    let shown = |name: &String| excerpt(name.as_bytes());
    let problem = match (missing.len(), twin) {
        (0, None) if !used.is_empty() => return Ok(origins),
        (0, None) => "it has none of the table's columns".into(),
        (0, Some(twin)) => format!("two columns are named {}", shown(twin)),
        (1..=8, _) => format!("no column is named {}{advice}", missing.iter().map(|name| shown(name)).format(" or ")),
        (count, _) => format!("{count} columns are missing, the first being {}", shown(missing[0])),
    };
    Err(Mismatch { is_ambiguous: missing.is_empty() && twin.is_some(), problem })
}
