//! The options by which a value, as a query spells it, is read as another.

use arrow::datatypes::DataType;

use crate::Table;
use crate::definition::canonical;
use crate::options::Options;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rereading {
    /// Unless it has an offset.
    LocalTime,
    IntervalEnd,
    /// Its point groups them.
    Thousands,
}

impl Table {
    pub fn rereading(&self, column: &str) -> Option<Rereading> {
        let schema = self.schema();
        let (place, field) = schema.column_with_name(column)?;
        if self.options.interval_end_s.is_some() && self.time_column() == Some(place) {
            return Some(Rereading::IntervalEnd);
        } else if self.options.thousands_mark == Some('.') && field.data_type().is_numeric() {
            return Some(Rereading::Thousands);
        }
        let is_local = self.options.time_zone.is_some() && matches!(field.data_type(), DataType::Timestamp(..));
        is_local.then_some(Rereading::LocalTime)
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
