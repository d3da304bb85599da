//! Gives each row its token.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::SortOptions;
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{ExprSchemable, SortExpr};
use datafusion::physical_expr::PhysicalExpr;
use itertools::Itertools;
use xorcast_model::engine::{self, Token};
use xxhash_rust::xxh3::xxh3_64;

use super::rank::Splitters;
use crate::error::failed;
use crate::sql::SESSION;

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
        let evaluate = |part: &Arc<dyn PhysicalExpr>| part.evaluate(batch)?.into_array(batch.num_rows());
        let columns: Vec<ArrayRef> = self.parts.iter().map(evaluate).try_collect().map_err(failed)?;
        self.converter.convert_columns(&columns).map_err(failed)
    }
}

/// Orders keys as their first 16 bytes do.
pub fn prefix(key: &[u8]) -> u128 {
    let padded = || std::array::from_fn(|index| key.get(index).copied().unwrap_or(0));
    u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded))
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
            Self::Hash(key) => key.of(batch)?.iter().map(|row| xxh3_64(row.data()) as Token).collect(),
            Self::Rank(key, splitters) => key.of(batch)?.iter().map(|row| splitters.token(row.data())).collect(),
        })
    }
}
