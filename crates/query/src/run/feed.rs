//! Connects the leaves of a plan to rows.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Result, Statistics};
use datafusion::datasource::provider_as_source;
use datafusion::datasource::source::{DataSource, DataSourceExec};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan, TableType};
use datafusion::physical_expr::projection::ProjectionExprs;
use datafusion::physical_expr::{EquivalenceProperties, Partitioning, PhysicalExpr};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayFormatType, ExecutionPlan};
use xorcast_model::engine;

use super::{decoded_bytes, relabel};
use crate::error::external;
use crate::leaf::{self, Leaf};

/// About what a stored byte becomes when it is decoded.
const DECODED_BYTES_PER_BYTE: usize = 20;
const ROW_BYTES: usize = 50;

pub type Batches = Box<dyn Iterator<Item = engine::Result<RecordBatch>> + Send>;

/// Rows that can be read more than once, as a recursive query does.
#[derive(Clone)]
pub struct Feed {
    open: Arc<dyn Fn() -> Batches + Send + Sync>,
    /// A guess, by which a join picks the side to hold in memory.
    bytes: usize,
}

impl Feed {
    pub fn of_stored(bytes: usize, open: impl Fn() -> Batches + Send + Sync + 'static) -> Self {
        Self { open: Arc::new(open), bytes: bytes.saturating_mul(DECODED_BYTES_PER_BYTE) }
    }

    pub fn of_batches(batches: Vec<RecordBatch>) -> Self {
        let bytes = batches.iter().map(decoded_bytes).sum();
        Self { open: Arc::new(move || Box::new(batches.clone().into_iter().map(Ok))), bytes }
    }

    pub fn weighing(self, decoded_bytes: usize) -> Self {
        Self { bytes: decoded_bytes, ..self }
    }

    pub fn open(&self) -> Batches {
        (self.open)()
    }
}

/// `rows` is given each leaf and the columns wanted of it. It may leave a leaf for later.
pub fn bind(plan: LogicalPlan, rows: &impl Fn(&Leaf, Vec<usize>) -> Result<Option<Feed>>) -> Result<LogicalPlan> {
    let bound = plan.transform_up_with_subqueries(|node| {
        let Some((leaf, scan)) = Leaf::of(&node) else { return Ok(Transformed::no(node)) };
        let Some(feed) = rows(leaf, leaf::projection(leaf, scan))? else { return Ok(Transformed::no(node)) };
        let source = provider_as_source(Arc::new(Bound { feed, schema: leaf::stored_schema(&scan.projected_schema) }));
        Ok(Transformed::yes(LogicalPlan::TableScan(TableScan { source, projection: None, ..scan.clone() })))
    })?;
    Ok(bound.data)
}

#[derive(Clone)]
struct Bound {
    feed: Feed,
    schema: SchemaRef,
}

impl fmt::Debug for Bound {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("rows")
    }
}

#[async_trait]
impl TableProvider for Bound {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(
        &self,
        _: &dyn Session,
        _: Option<&[usize]>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(DataSourceExec::from_data_source(self.clone()))
    }
}

impl DataSource for Bound {
    fn open(&self, _: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let schema = self.schema.clone();
        let batches = self.feed.open().map(move |batch| relabel(&batch.map_err(external)?, &schema).map_err(external));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), futures::stream::iter(batches))))
    }

    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }

    fn output_partitioning(&self) -> Partitioning {
        Partitioning::UnknownPartitioning(1)
    }

    fn eq_properties(&self) -> EquivalenceProperties {
        EquivalenceProperties::new(self.schema.clone())
    }

    fn partition_statistics(&self, _: Option<usize>) -> Result<Arc<Statistics>> {
        let (bytes, rows) = (Precision::Inexact(self.feed.bytes), Precision::Inexact(self.feed.bytes / ROW_BYTES + 1));
        Ok(Arc::new(Statistics::new_unknown(&self.schema).with_total_byte_size(bytes).with_num_rows(rows)))
    }

    fn with_fetch(&self, _: Option<usize>) -> Option<Arc<dyn DataSource>> {
        None
    }

    fn fetch(&self) -> Option<usize> {
        None
    }

    fn try_swapping_with_projection(&self, _: &ProjectionExprs) -> Result<Option<Arc<dyn DataSource>>> {
        Ok(None)
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }
}
