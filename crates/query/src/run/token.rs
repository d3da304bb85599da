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

/// A prime, so that keys of whole hours or days take all their tokens in turn too.
const NEIGHBOURING_MINUTES: i64 = 31;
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

    /// Keys that differ only in their minute get neighbouring tokens. They tend to lie on one segment, so a task can name
    /// them as one range, which stays theirs from window to window. A key that is only a time has no such home, and
    /// needs more tokens than those. This goes by values, as the sides of a join may spell their keys differently.
    fn hashes(&self, batch: &RecordBatch) -> engine::Result<Vec<Token>> {
        let mut columns = self.columns(batch)?;
        let (mut minutes, is_only_time) = (vec![None; batch.num_rows()], columns.len() == 1);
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
                let (_, (turn, minute_in_it)) = last;
                *minute = minute_in_it;
                Some(if minute_in_it.is_none() || is_only_time { turn } else { 0 })
            };
            let turns: Int64Array = ticks.as_primitive::<Int64Type>().iter().zip(&mut minutes).map(split).collect();
            *column = cast(&turns, column.data_type()).map_err(failed)?;
        }
        let rows = self.converter.convert_columns(&columns).map_err(failed)?;
        let token = |(row, minute): (Row<'_>, Option<Token>)| {
            let hash = xxh3_64(row.data()) as Token;
            minute.map_or(hash, |minute| hash & !MINUTE_BITS | minute)
        };
        Ok(rows.iter().zip(minutes).map(token).collect())
    }
}

/// The number of a whole minute's turn through its tokens, and its place there. Any other time stays as it is.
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

    fn tokens(keys: &[(&str, i64)], parts: &[&str]) -> Vec<Token> {
        let names: ArrayRef = Arc::new(StringArray::from_iter_values(keys.iter().map(|it| it.0)));
        let times: ArrayRef = Arc::new(TimestampSecondArray::from_iter_values(keys.iter().map(|it| it.1)));
        let batch = RecordBatch::try_from_iter([("name", names), ("time", times)]).unwrap();
        let (key, schema) =
            (Vec::from_iter(parts.iter().map(|&part| col(part).sort(true, true))), batch.schema().try_into().unwrap());
        Tokenizer::new(&key, None, &schema).unwrap().tokens(&batch).unwrap()
    }

    #[test]
    fn the_minutes_of_a_key_are_neighbours_at_all_times_and_all_keys_stay_apart() {
        let block = |token: &Token| token & !MINUTE_BITS;
        for step_s in [60, 900, 3600, 86_400] {
            let keys = Vec::from_iter((-3..28).map(|step| ("a", step * step_s)));
            let tokens = tokens(&keys, &["name", "time"]);
            assert!(tokens.iter().all_unique() && tokens.iter().map(block).all_equal(), "{step_s}");
        }
        let others = tokens(&[("a", 1800), ("b", 1800), ("a", 1801), ("a", 1802)], &["name", "time"]);
        assert!(others.iter().map(block).all_unique());
    }

    #[test]
    fn a_key_that_is_only_a_time_has_a_token_for_each_minute() {
        assert!(tokens(&Vec::from_iter((0..1440).map(|minute| ("a", minute * 60))), &["time"]).iter().all_unique());
    }
}
