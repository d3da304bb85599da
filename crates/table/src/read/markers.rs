//! Knows a declared null marker by its value, however a file spells it: -999 is also -999.000 and -9.99e2.

use arrow::datatypes::DataType;

use super::number::{self, Numbers};
use super::time::{Reading, Times};
use crate::options::Options;

/// A table's markers, as values of one column's type.
pub struct Markers {
    texts: Vec<String>,
    values: Values,
}

enum Values {
    /// Text is compared as text, since 0 and 000 are different IDs.
    None,
    Numbers(Vec<Number>),
    Dates(Vec<i32>),
    Times(Vec<i64>),
    Timestamps(Vec<Reading>),
}

struct Number {
    value: f64,
    /// What it becomes if it is stored in 32 bits on its way.
    widened: Option<f64>,
    /// What a REAL column would hold for it.
    narrowed: Option<f32>,
    /// Doubles cannot tell large integers apart.
    integer: Option<i128>,
}

impl Markers {
    pub fn new(options: &Options, data_type: &DataType) -> Self {
        fn some<T>(values: impl Iterator<Item = Option<T>>, kind: fn(Vec<T>) -> Values) -> Values {
            Some(Vec::from_iter(values.flatten())).filter(|values| !values.is_empty()).map_or(Values::None, kind)
        }
        let (times, texts) = (Times::new(options), options.nulls.iter().map(String::as_bytes));
        let values = match data_type {
            DataType::Date32 => some(texts.map(|text| times.date(text).ok()), Values::Dates),
            // A marker such as 0 is meant for the readings, and not for each midnight.
            DataType::Time64(_) => {
                let clocks = texts.filter(|text| !text.iter().all(u8::is_ascii_digit));
                some(clocks.map(|text| times.time(text).ok()), Values::Times)
            }
            DataType::Timestamp(..) => {
                some(texts.map(|text| times.reading(text, &options.timestamp_format).ok()), Values::Timestamps)
            }
            _ if data_type.is_numeric() => {
                some(texts.map(|text| Number::parse(text, options, data_type)), Values::Numbers)
            }
            _ => Values::None,
        };
        Self { texts: options.nulls.iter().cloned().collect(), values }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.texts.is_empty()
    }

    /// Whether a marker can be a value of the column's type.
    pub fn has_values(&self) -> bool {
        !matches!(self.values, Values::None)
    }

    pub fn has_text(&self, cell: &[u8]) -> bool {
        self.texts.iter().any(|text| text.as_bytes() == cell)
    }

    /// `numbers` and `options` say how the cell is spelled.
    #[inline(never)]
    pub fn has(&self, cell: &[u8], numbers: Numbers, options: &Options) -> bool {
        let times = Times::new(options);
        self.has_text(cell)
            || match &self.values {
                Values::None => false,
                Values::Numbers(markers) => numbers
                    .float::<f64>(cell)
                    .is_ok_and(|value| markers.iter().any(|marker| marker.is(value, || numbers.integer(cell).ok()))),
                Values::Dates(days) => times.date(cell).is_ok_and(|day| days.contains(&day)),
                Values::Times(markers) => times.time(cell).is_ok_and(|time_us| markers.contains(&time_us)),
                Values::Timestamps(_) => {
                    times.reading(cell, &options.timestamp_format).is_ok_and(|reading| self.has_timestamp(reading))
                }
            }
    }

    /// Where either lacks an offset, it is the clock's reading that marks the value.
    pub fn has_timestamp(&self, reading: Reading) -> bool {
        let Values::Timestamps(markers) = &self.values else { return false };
        markers.iter().any(|marker| match marker.offset_s.and(reading.offset_s) {
            Some(_) => marker.instant_us() == reading.instant_us(),
            None => marker.clock_us == reading.clock_us,
        })
    }
}

impl Number {
    /// A marker may have the table's marks, a point, or a comma that cannot be grouping.
    fn parse(text: &[u8], options: &Options, data_type: &DataType) -> Option<Self> {
        let shows_comma = number::decimal_mark_shown([text].into_iter()) == Some(',');
        let spellings = [Numbers::new(options), if shows_comma { Numbers::WITH_COMMA } else { Numbers::PLAIN }];
        spellings.into_iter().find_map(|numbers| {
            let value: f64 = numbers.float(text).ok()?;
            let survives = (value as f32).to_string().parse() == Ok(value);
            Some(Self {
                value,
                widened: survives.then(|| f64::from(value as f32)),
                narrowed: Some(value as f32).filter(|it| *data_type == DataType::Float32 && it.is_normal()),
                integer: numbers.integer(text).ok(),
            })
        })
    }

    fn is(&self, value: f64, integer: impl Fn() -> Option<i128>) -> bool {
        let is_near = number::is_within_noise(value, self.value, f64::EPSILON);
        (is_near && self.integer.zip(integer()).is_none_or(|(marker, cell)| marker == cell))
            || (!is_near && self.widened == Some(value))
            || self.narrowed == Some(value as f32)
            || (value.is_nan() && self.value.is_nan())
    }
}
