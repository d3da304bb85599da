//! The options by which a stored time differs from the one that its file has.

use arrow::datatypes::DataType;

use crate::Table;
use crate::definition::canonical;
use crate::options::Options;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MovedTimes {
    /// By `time_zone`.
    WithoutOffset,
    /// By `interval_end_seconds`.
    All,
}

impl Table {
    pub fn moved_times(&self, column: &str) -> Option<MovedTimes> {
        let schema = self.schema();
        let (place, field) = schema.column_with_name(column)?;
        if self.options.interval_end_s.is_some() && self.time_column() == Some(place) {
            return Some(MovedTimes::All);
        }
        let is_local = self.options.time_zone.is_some() && matches!(field.data_type(), DataType::Timestamp(..));
        is_local.then_some(MovedTimes::WithoutOffset)
    }

    /// That of the same table, if it read times as a query gives them.
    pub fn definition_for_stored_times(&self) -> String {
        let options = Options {
            time_zone: None,
            repeated_hour: None,
            skipped_hour: None,
            is_single_pass: false,
            is_only_file: false,
            series: Vec::new(),
            interval_end_s: None,
            ..self.options.clone()
        };
        canonical(self.name(), self.schema().fields(), &options)
    }
}
