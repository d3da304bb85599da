//! What a column of `results.NAME` keeps that no table's type can say. It is declared in a comment, which earlier
//! releases skip.

use std::fmt;

/// The zone of instants that have no one zone. RFC 3339 writes an unknown offset so.
pub const NO_ZONE: &str = "-00:00";
const START: &str = " COMMENT '";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ColumnNote {
    /// Of instants, if it is not UTC.
    Zone(String),
    /// A DOUBLE is a mean or quotient of exact numbers, or is made of such, and was rounded to a float so often.
    Roundings(u8),
    /// A TIMESTAMP such as `day + INTERVAL '1 day'`, which like that day is in no zone.
    MadeOfDates,
}

impl ColumnNote {
    pub fn parse(comment: &str) -> Option<Self> {
        match comment.split_once(' ')? {
            ("zone", name) => Some(Self::Zone(name.into())),
            ("roundings", count) => count.parse().ok().map(Self::Roundings),
            ("made", "of dates") => Some(Self::MadeOfDates),
            _ => None,
        }
    }

    /// Takes a column's declaration apart.
    pub fn split(column: &str) -> (&str, Option<Self>) {
        let parts = column.strip_suffix('\'').and_then(|it| it.rsplit_once(START));
        parts.map_or((column, None), |(plain, comment)| (plain, Self::parse(comment)))
    }

    /// A column's declaration with this note in place of its own.
    pub fn put_on(&self, column: &str) -> String {
        format!("{}{START}{self}'", Self::split(column).0)
    }
}

impl fmt::Display for ColumnNote {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Zone(name) => write!(out, "zone {name}"),
            Self::Roundings(count) => write!(out, "roundings {count}"),
            Self::MadeOfDates => write!(out, "made of dates"),
        }
    }
}
