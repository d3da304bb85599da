//! Takes out of stored chunks the runs that a filter is sure to drop, so that the others may pass through undecoded.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use datafusion::common::ScalarValue;
use datafusion::functions::datetime::expr_fn::date_trunc;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Filter, Operator, binary_expr, lit};
use datafusion::physical_expr::PhysicalExpr;
use xorcast_codec::{HeadColumns, retain_runs};
use xorcast_model::engine::Result;

use super::pass::head_columns;
use crate::error::failed;
use crate::leaf::Leaf;
use crate::sql::{SESSION, can_fail};

const MINUTE_US: i64 = 60_000_000;

pub struct Sieve(Vec<(HeadColumns, Arc<dyn PhysicalExpr>)>);

impl Sieve {
    /// For a filter of a scan.
    pub fn new(filter: &Filter) -> datafusion::common::Result<Self> {
        let mut tests = Vec::new();
        let Some((leaf, scan)) = Leaf::of(&filter.input) else { return Ok(Self(tests)) };
        let schema = &scan.projected_schema;
        for test in split_conjunction(&filter.predicate).into_iter().filter(|test| !can_fail(test, schema)) {
            let is_time = |side: &Expr| matches!(side.get_type(schema), Ok(DataType::Timestamp(_, None)));
            let test = match test {
                Expr::BinaryExpr(comparison) if is_time(&comparison.left) => by_minutes(comparison),
                _ => None,
            }
            .unwrap_or_else(|| test.clone());
            let (columns, schema) = head_columns(leaf, scan, &[&test])?;
            // Measurements are seldom in heads, and looking would mean inflating each chunk twice.
            if !schema.fields().iter().any(|field| field.data_type().is_decimal() || field.data_type().is_floating()) {
                tests.push((columns, SESSION.create_physical_expr(test, &schema)?));
            }
        }
        Ok(Self(tests))
    }

    pub fn apply(&self, stored: &SchemaRef, chunks: &[Bytes]) -> Result<Vec<Bytes>> {
        if self.0.is_empty() {
            return Ok(chunks.to_vec());
        }
        let columns = Vec::from_iter(self.0.iter().map(|(columns, _)| columns));
        let passes = |test: usize, heads: &RecordBatch| {
            let verdicts = self.0[test].1.evaluate(heads).and_then(|it| it.into_array(heads.num_rows()));
            Ok(cast(&verdicts.map_err(failed)?, &DataType::Boolean).map_err(failed)?.as_boolean().clone())
        };
        chunks.iter().filter_map(|chunk| retain_runs(stored, chunk, &columns, &passes).transpose()).collect()
    }
}

/// What a time's minute must satisfy if the time satisfies `comparison`.
fn by_minutes(BinaryExpr { left: time, op, right: bound }: &BinaryExpr) -> Option<Expr> {
    let &ScalarValue::TimestampMicrosecond(Some(bound_us), None) = bound.as_literal()? else { return None };
    let start =
        lit(ScalarValue::TimestampMicrosecond(Some(bound_us.checked_sub(bound_us.rem_euclid(MINUTE_US))?), None));
    let minute = date_trunc(lit("minute"), *time.clone());
    match op {
        Operator::Lt | Operator::LtEq => Some(binary_expr(minute, *op, *bound.clone())),
        Operator::Gt | Operator::GtEq => Some(minute.gt_eq(start)),
        Operator::Eq => Some(minute.eq(start)),
        _ => None,
    }
}
