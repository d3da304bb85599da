//! How an engine reads a schedule's results as a table.

use std::collections::{BTreeMap, BTreeSet};

use super::OutputFormat;
use crate::{Blob, Window};

/// Before a schedule's name, it gives the table of that schedule's results.
pub const RESULTS_PREFIX: &str = "results.";

/// The same with only its newest result.
pub const LATEST_PREFIX: &str = "latest.";
/// The same with each window's first result.
pub const FIRST_PREFIX: &str = "first.";
/// The same with only its newest live result. The log never hears of it.
pub const LIVE_PREFIX: &str = "live.";
/// The last column of each, unless the results have one of that name.
pub const SHARE_COLUMN: &str = "missing_share";

/// The schedule whose results this table has, if it is such a table.
pub fn schedule_behind(table: &str) -> Option<&str> {
    [RESULTS_PREFIX, LATEST_PREFIX, FIRST_PREFIX, LIVE_PREFIX].into_iter().find_map(|prefix| table.strip_prefix(prefix))
}

/// The output of a schedule for one window.
#[derive(Clone)]
pub struct ResultFile {
    pub pieces: Vec<Blob>,
    pub format: OutputFormat,
    pub window: Window,
    pub is_provisional: bool,
    pub missing_share: Option<f64>,
    /// One for each row, or none. They count in place of the three above.
    pub row_notes: Vec<RowNote>,
    /// The table's other columns may be left NULL. `None` asks for all.
    pub wanted_columns: Option<Vec<usize>>,
    /// Columns that the schedule may no longer give. A result that lacks a wanted one is of later SQL, and is refused.
    pub dropped_columns: Vec<usize>,
    pub lone_empty_cell: EmptyCell,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RowNote {
    pub window: Window,
    pub is_provisional: bool,
    pub missing_share: Option<f64>,
}

/// All that a query needs of the CSV results that have one header. Columns go by their places in it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WantedCells {
    pub places: BTreeSet<usize>,
    /// A row matters only if it has one of these values in each of these places.
    pub values: BTreeMap<usize, WantedValues>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WantedValues {
    pub texts: BTreeSet<String>,
    /// Other texts may then stand for the same values.
    pub are_integers: bool,
}

/// What an empty cell means in a CSV output of one column, where NULL and empty text have the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EmptyCell {
    Null,
    Text,
    Either,
}

/// What decides under which value of an output column a reading is counted.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode, serde::Serialize, serde::Deserialize,
)]
#[cbor(index_only)]
pub enum KeyOrigin {
    #[n(0)]
    Readings,
    /// Meters may move with each version of the table.
    #[n(1)]
    Lookup,
    /// Meters may move at any time, as with `valid_from`.
    #[n(2)]
    TimedLookup,
}
