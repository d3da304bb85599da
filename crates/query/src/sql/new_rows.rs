//! Drops the rows that a recursive `UNION` has had. DataFusion's own test loses others when two rows share a hash.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::StreamExt;
use parking_lot::Mutex;

use super::opaque::{Pass, opaque};

type Seen = Arc<Mutex<HashSet<Box<[u8]>>>>;

/// It runs once each term has been brought to one partition.
#[derive(Debug)]
pub struct OnlyNewRows;

impl PhysicalOptimizerRule for OnlyNewRows {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        let replaced = plan.transform_up(|node| match node.downcast_ref::<RecursiveQueryExec>() {
            Some(query) if query.is_distinct() => {
                let seen = Seen::default();
                let first = opaque(query.static_term().clone(), keep_new(seen.clone(), true));
                let further = opaque(query.recursive_term().clone(), keep_new(seen, false));
                let all = RecursiveQueryExec::try_new(query.name().to_owned(), node.schema(), first, further, false)?;
                Ok(Transformed::yes(Arc::new(all) as _))
            }
            _ => Ok(Transformed::no(node)),
        })?;
        Ok(replaced.data)
    }

    fn name(&self) -> &str {
        "only new rows"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn keep_new(seen: Seen, is_first_term: bool) -> Pass {
    Arc::new(move |batches| {
        // Inside another recursion, the query runs many times.
        if is_first_term {
            seen.lock().clear();
        }
        let seen = seen.clone();
        Box::pin(RecordBatchStreamAdapter::new(batches.schema(), batches.map(move |batch| new_rows(&batch?, &seen))))
    })
}

fn new_rows(batch: &RecordBatch, seen: &Seen) -> Result<RecordBatch> {
    let fields = batch.columns().iter().map(|column| SortField::new(column.data_type().clone())).collect();
    let (rows, mut seen) = (RowConverter::new(fields)?.convert_columns(batch.columns())?, seen.lock());
    let is_new = BooleanArray::from(Vec::from_iter(rows.iter().map(|row| seen.insert(row.data().into()))));
    Ok(filter_record_batch(batch, &is_new)?)
}
