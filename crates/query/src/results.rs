//! Turns a schedule's result into chunks.

use arrow::array::RecordBatch;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use xorcast_codec::ChunkWriter;
use xorcast_model::engine::{Result, ResultFile, Sink, Source};
use xorcast_table::{Table, read_result};

use crate::leaf::{Leaf, Origin, projection};
use crate::{error, sql};

pub fn read(table: &Table, file: &ResultFile, chunks: Sink<'_>) -> Result<()> {
    let mut writer = ChunkWriter::new(table.schema());
    read_result(table, file, &mut |batch| {
        let columns = batch.columns().iter().map(sql::canonical_floats).collect();
        writer.push(&RecordBatch::try_new(batch.schema(), columns).map_err(error::failed)?, chunks)
    })?;
    writer.finish(chunks)
}

pub fn columns_read(plan: &LogicalPlan, table: &str) -> Option<Vec<usize>> {
    let mut columns = Vec::new();
    let walk = plan.apply_with_subqueries(|node| {
        match Leaf::of(node) {
            Some((leaf @ Leaf { origin: Origin::Stored(Source::Table(name)), .. }, scan)) if name == table => {
                columns.extend(projection(leaf, scan))
            }
            Some((Leaf { origin: Origin::Side(side), .. }, _)) => {
                columns.extend(columns_read(side, table).unwrap_or_default())
            }
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    });
    walk.ok().map(|_| columns)
}
