//! Gives each row its token.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::{SortOptions, cast};
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use arrow::row::{Row, RowConverter, Rows, SortField};
use arrow::temporal_conversions::{MICROSECONDS, MILLISECONDS, NANOSECONDS};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{ExprSchemable, SortExpr};
use datafusion::physical_expr::PhysicalExpr;
use itertools::Itertools;
use xorcast_model::engine::{self, Token};
use xxhash_rust::xxh3::xxh3_64;

use super::rank::Splitters;
use crate::error::failed;
use crate::sql::SESSION;

const NEIGHBOURING_MINUTES: i64 = 30;
const MINUTE_BITS: Token = 31;

/// Turns each row's key into bytes that compare as the key does, on any processor.
pub struct KeyBytes {
    parts: Vec<Arc<dyn PhysicalExpr>>,
    converter: RowConverter,
}

impl KeyBytes {
    pub fn new(order: &[SortExpr], schema: &DFSchema) -> Result<Self> {
        let field = |key: &SortExpr| {
            let options = SortOptions { descending: !key.asc, nulls_first: key.nulls_first };
            key.expr.get_type(schema).map(|data_type| SortField::new_with_options(data_type, options))
        };
        let parts = order.iter().map(|key| SESSION.create_physical_expr(key.expr.clone(), schema)).try_collect()?;
        Ok(Self { parts, converter: RowConverter::new(order.iter().map(field).try_collect()?)? })
    }

    pub fn of(&self, batch: &RecordBatch) -> engine::Result<Rows> {
        self.converter.convert_columns(&self.columns(batch)?).map_err(failed)
    }

    fn columns(&self, batch: &RecordBatch) -> engine::Result<Vec<ArrayRef>> {
        let evaluate = |part: &Arc<dyn PhysicalExpr>| part.evaluate(batch)?.into_array(batch.num_rows());
        self.parts.iter().map(evaluate).try_collect().map_err(failed)
    }

    /// Keys that differ only in the minute of one half hour get neighbouring tokens. They tend to lie on one segment, so
    /// a task can name them as one range. This goes by values, as the sides of a join may spell their keys differently.
    fn hashes(&self, batch: &RecordBatch) -> engine::Result<Vec<Token>> {
        let mut columns = self.columns(batch)?;
        let mut minutes = vec![None; batch.num_rows()];
        let time = columns.iter_mut().find_map(|column| match *column.data_type() {
            DataType::Timestamp(unit, _) => Some((column, unit)),
            _ => None,
        });
        if let Some((column, unit)) = time {
            let ticks = cast(column, &DataType::Int64).map_err(failed)?;
            // Divisions are slow, and neighbouring runs mostly share their minute.
            let mut last = (0, split_time(0, unit));
            let split = |(ticks, minute): (Option<i64>, &mut Option<Token>)| {
                if ticks? != last.0 {
                    last = (ticks?, split_time(ticks?, unit));
                }
                let (_, (half_hour, minute_in_it)) = last;
                *minute = minute_in_it;
                Some(half_hour)
            };
            let half_hours: Int64Array =
                ticks.as_primitive::<Int64Type>().iter().zip(&mut minutes).map(split).collect();
            *column = cast(&half_hours, column.data_type()).map_err(failed)?;
        }
        let rows = self.converter.convert_columns(&columns).map_err(failed)?;
        let token = |(row, minute): (Row<'_>, Option<Token>)| {
            let hash = xxh3_64(row.data()) as Token;
            minute.map_or(hash, |minute| hash & !MINUTE_BITS | minute)
        };
        Ok(rows.iter().zip(minutes).map(token).collect())
    }
}

/// The number of a whole minute's half hour, and its place there. Any other time stays as it is.
fn split_time(ticks: i64, unit: TimeUnit) -> (i64, Option<Token>) {
    let minute = 60
        * match unit {
            TimeUnit::Second => 1,
            TimeUnit::Millisecond => MILLISECONDS,
            TimeUnit::Microsecond => MICROSECONDS,
            TimeUnit::Nanosecond => NANOSECONDS,
        };
    if ticks % minute != 0 {
        return (ticks, None);
    }
    (
        (ticks / minute).div_euclid(NEIGHBOURING_MINUTES),
        Some((ticks / minute).rem_euclid(NEIGHBOURING_MINUTES) as Token),
    )
}

/// Orders keys as their first 16 bytes do.
#[inline]
pub fn prefix(key: &[u8]) -> u128 {
    if let Some(&start) = key.first_chunk() {
        return u128::from_be_bytes(start);
    }
    let mut padded = [0; 16];
    padded[..key.len()].copy_from_slice(key);
    u128::from_be_bytes(padded)
}

pub enum Tokenizer {
    Zero,
    Hash(KeyBytes),
    Rank(KeyBytes, Arc<Splitters>),
}

impl Tokenizer {
    /// Without splitters, the key is hashed.
    pub fn new(key: &[SortExpr], splitters: Option<Arc<Splitters>>, schema: &DFSchema) -> Result<Self> {
        Ok(match splitters {
            _ if key.is_empty() => Self::Zero,
            Some(splitters) => Self::Rank(KeyBytes::new(key, schema)?, splitters),
            None => Self::Hash(KeyBytes::new(key, schema)?),
        })
    }

    pub fn tokens(&self, batch: &RecordBatch) -> engine::Result<Vec<Token>> {
        Ok(match self {
            Self::Zero => vec![0; batch.num_rows()],
            Self::Hash(key) => key.hashes(batch)?,
            Self::Rank(key, splitters) => splitters.tokens(&key.of(batch)?),
        })
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{StringArray, TimestampSecondArray};
    use datafusion::prelude::col;

    use super::*;

    #[test]
    fn the_minutes_of_a_key_are_neighbours_and_all_keys_stay_apart() {
        let keys = [("a", 1800), ("a", 1860), ("a", 3540), ("b", 1800), ("a", 3600), ("a", 1801), ("a", -60)];
        let names: ArrayRef = Arc::new(StringArray::from_iter_values(keys.map(|(name, _)| name)));
        let times: ArrayRef = Arc::new(TimestampSecondArray::from_iter_values(keys.map(|(_, time)| time)));
        let batch = RecordBatch::try_from_iter([("name", names), ("time", times)]).unwrap();
        let (key, schema) =
            (["name", "time"].map(|part| col(part).sort(true, true)), batch.schema().try_into().unwrap());
        let tokens = Tokenizer::new(&key, None, &schema).unwrap().tokens(&batch).unwrap();
        assert_eq!(tokens[1..3], [tokens[0] + 1, tokens[0] + 29]);
        assert!(tokens[2..].iter().map(|token| token & !MINUTE_BITS).all_unique());
    }
}
