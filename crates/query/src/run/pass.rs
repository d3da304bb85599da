//! Moves stored runs without decoding more of them than their key.

use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan, SortExpr, TableScan};
use itertools::Itertools;
use xorcast_codec::{HeadColumns, Key, MapOutput, TimeGrain};
use xorcast_model::Scratch;
use xorcast_model::engine::Result;

use super::rank::Splitters;
use super::token::Tokenizer;
use crate::leaf::{self, Leaf};
use crate::rewrite::only_columns;
use crate::sql::is_whole_minutes;

pub struct PassThrough {
    pub stored: SchemaRef,
    projection: Vec<usize>,
    key: HeadColumns,
    /// Over the key's columns alone.
    tokenizer: Tokenizer,
}

impl PassThrough {
    pub fn new(
        plan: &LogicalPlan,
        key: &[SortExpr],
        splitters: Option<Arc<Splitters>>,
    ) -> datafusion::common::Result<Option<Self>> {
        let Some((leaf, scan)) = Leaf::of(plan) else { return Ok(None) };
        let (columns, schema) = head_columns(leaf, scan, &key.iter().map(|part| &part.expr).collect_vec())?;
        Ok(Some(Self {
            stored: leaf.schema.clone(),
            projection: leaf::projection(leaf, scan),
            key: columns,
            tokenizer: Tokenizer::new(key, splitters, &schema)?,
        }))
    }

    pub fn copies(&self, chunk: &Bytes) -> Result<bool> {
        MapOutput::copies(&self.stored, chunk, &self.key.columns, self.key.time_grain)
    }

    pub fn map(&self, input: usize, chunks: &[Bytes], scratch: &Scratch) -> Result<MapOutput> {
        let HeadColumns { columns, time_grain } = &self.key;
        let key = Key { columns, time_grain: *time_grain, tokens: &|batch| self.tokenizer.tokens(batch) };
        MapOutput::from_chunks(input, &self.stored, chunks, &self.projection, &key, scratch)
    }
}

/// The stored columns that `exprs` read, and a schema of those alone.
pub fn head_columns(
    leaf: &Leaf,
    scan: &TableScan,
    exprs: &[&Expr],
) -> datafusion::common::Result<(HeadColumns, DFSchema)> {
    let (projection, columns) = (leaf::projection(leaf, scan), &scan.projected_schema);
    let used = exprs.iter().flat_map(|expr| expr.column_refs()).map(|column| columns.index_of_column(column));
    let used = used.process_results(|used| used.sorted().dedup().collect_vec())?;
    let is_by_minute = |&&index: &&usize| {
        let column = Expr::from(columns.qualified_field(index));
        matches!(columns.field(index).data_type(), DataType::Timestamp(_, None))
            && exprs.iter().all(|expr| sees_only_minutes(expr, &column))
    };
    let time_grain = used.iter().find(is_by_minute).map(|&index| TimeGrain { column: projection[index], seconds: 60 });
    let stored = used.iter().map(|&index| projection[index]).collect();
    Ok((HeadColumns { columns: stored, time_grain }, only_columns(columns, &used)?))
}

/// Whether `expr` has one value for all instants of `time` in a minute.
fn sees_only_minutes(expr: &Expr, time: &Expr) -> bool {
    let walk = expr.apply(|part| {
        Ok(match part {
            Expr::ScalarFunction(call) if is_whole_minutes(part) && call.args[1] == *time => TreeNodeRecursion::Jump,
            _ if part == time => TreeNodeRecursion::Stop,
            _ => TreeNodeRecursion::Continue,
        })
    });
    walk.is_ok_and(|end| end != TreeNodeRecursion::Stop)
}
