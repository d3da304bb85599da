//! The join for `(a, b) IN (subquery)` and its `NOT IN`. DataFusion's pairs each row that has a NULL with all others.

use std::fmt;
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::SchemaRef;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties, execute_stream,
};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::partial_rows::{Keys, PARTS_MAX, PartialRows};

/// It runs before the sides of joins are swapped.
#[derive(Debug)]
pub struct RowsInRule;

impl PhysicalOptimizerRule for RowsInRule {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        let replaced = plan.transform_up(|node| match node.downcast_ref().and_then(RowsIn::in_place_of) {
            Some(ours) => Ok(Transformed::yes(Arc::new(ours) as _)),
            None => Ok(Transformed::no(node)),
        })?;
        Ok(replaced.data)
    }

    fn name(&self) -> &str {
        "rows in"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

#[derive(Clone, Debug)]
struct Side {
    input: Arc<dyn ExecutionPlan>,
    key: Vec<Arc<dyn PhysicalExpr>>,
}

#[derive(Clone, Debug)]
struct RowsIn {
    sought: Side,
    among: Side,
    /// How many parts of the key are the row. The others correlate the subquery.
    values: usize,
    /// It adds the outcome to each row as a column. Otherwise it keeps those for which NOT IN holds.
    marks: bool,
    properties: Arc<PlanProperties>,
}

impl RowsIn {
    fn in_place_of(join: &HashJoinExec) -> Option<Self> {
        let is_plain = join.null_aware
            && matches!(join.join_type(), JoinType::LeftAnti | JoinType::LeftMark)
            && (2..=PARTS_MAX).contains(&join.on().len())
            && join.null_equality() == NullEquality::NullEqualsNothing
            && join.filter().is_none()
            && !join.contains_projection();
        is_plain.then(|| {
            let (left, right) = join.on().iter().cloned().unzip();
            let (columns, whole) = (EquivalenceProperties::new(join.schema()), Partitioning::UnknownPartitioning(1));
            Self {
                sought: Side { input: join.left().clone(), key: left },
                among: Side { input: join.right().clone(), key: right },
                values: join.null_aware_value_keys,
                marks: *join.join_type() == JoinType::LeftMark,
                properties: Arc::new(PlanProperties::new(columns, whole, EmissionType::Final, Boundedness::Bounded)),
            }
        })
    }

    fn keys(&self, side: &Side, batch: &RecordBatch) -> Result<Keys> {
        let parts: Vec<_> =
            side.key.iter().map(|part| part.evaluate(batch)?.into_array(batch.num_rows())).try_collect()?;
        Keys::new(&parts, self.values)
    }

    fn held(&self, side: &Side, batches: &[RecordBatch]) -> Result<PartialRows> {
        let mut rows = PartialRows::default();
        batches.iter().try_for_each(|batch| self.keys(side, batch).map(|keys| rows.add(keys)))?;
        Ok(rows)
    }

    /// Reads the sides in step until one ends, and holds only that one.
    async fn run(
        self,
        mut sought: SendableRecordBatchStream,
        mut among: SendableRecordBatchStream,
    ) -> Result<impl Stream<Item = Result<RecordBatch>>> {
        let (mut firsts, mut rows) = ([Vec::new(), Vec::new()], [0, 0]);
        let is_sought_smaller = loop {
            let side = usize::from(rows[1] <= rows[0]);
            let Some(batch) = [&mut sought, &mut among][side].try_next().await? else { break side == 0 };
            rows[side] += batch.num_rows();
            firsts[side].push(batch);
        };
        let [first_sought, mut deciding] = firsts;
        if is_sought_smaller {
            let mut open = self.held(&self.sought, &first_sought)?;
            let mut all = stream::iter(std::mem::take(&mut deciding)).map(Ok).chain(among);
            while let Some(batch) = all.try_next().await? {
                let is_news = open.is_news(&self.keys(&self.among, &batch)?)?;
                if is_news.contains(&true) {
                    deciding.push(filter_record_batch(&batch, &is_news.into())?);
                }
            }
        }
        let (mut deciding, schema) = (self.held(&self.among, &deciding)?, self.schema());
        let rest = stream::iter((!is_sought_smaller).then_some(sought)).flatten();
        let all = stream::iter(first_sought).map(Ok).chain(rest);
        Ok(all.map(move |batch| self.decide(&batch?, &mut deciding, &schema)))
    }

    fn decide(&self, batch: &RecordBatch, among: &mut PartialRows, schema: &SchemaRef) -> Result<RecordBatch> {
        let found = BooleanArray::from(among.contains(&self.keys(&self.sought, batch)?)?);
        if self.marks {
            return Ok(RecordBatch::try_new(schema.clone(), [batch.columns(), &[Arc::new(found)]].concat())?);
        }
        Ok(filter_record_batch(batch, &arrow::compute::not(&found)?)?)
    }
}

impl DisplayAs for RowsIn {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for RowsIn {
    fn name(&self) -> &str {
        "RowsIn"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.sought.input, &self.among.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        let mut new = Arc::unwrap_or_clone(self);
        (new.sought.input, new.among.input) = (children[0].clone(), children[1].clone());
        Ok(Arc::new(new))
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let open = |side: &Side| execute_stream(side.input.clone(), context.clone());
        let rows = stream::once(self.clone().run(open(&self.sought)?, open(&self.among)?)).try_flatten();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), rows)))
    }
}
