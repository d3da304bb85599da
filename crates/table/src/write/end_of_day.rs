//! Gives the time 24:00 a text inside lists and records too. Arrow has none for it.

use std::fmt::Write;

use arrow::array::{Array, AsArray, Time64MicrosecondArray};
use arrow::datatypes::Field;
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, ArrayFormatterFactory, DisplayIndex, FormatOptions, FormatResult};

use crate::DAY_US;

#[derive(Debug)]
pub struct EndOfDay;

struct Times<'a>(&'a Time64MicrosecondArray, ArrayFormatter<'a>);

impl ArrayFormatterFactory for EndOfDay {
    fn create_array_formatter<'a>(
        &self,
        array: &'a dyn Array,
        options: &FormatOptions<'a>,
        _: Option<&'a Field>,
    ) -> Result<Option<ArrayFormatter<'a>>, ArrowError> {
        let Some(times) = array.as_primitive_opt() else { return Ok(None) };
        Ok(Some(ArrayFormatter::new(Box::new(Times(times, ArrayFormatter::try_new(array, options)?)), false)))
    }
}

impl DisplayIndex for Times<'_> {
    fn write(&self, row: usize, out: &mut dyn Write) -> FormatResult {
        match self.0.is_valid(row) && self.0.value(row) == DAY_US {
            true => Ok(out.write_str("24:00:00")?),
            false => Ok(self.1.value(row).write(out)?),
        }
    }
}
