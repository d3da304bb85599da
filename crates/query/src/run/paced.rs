//! Puts a [`Slicer`] after every operator of a plan.

use std::fmt;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{StreamExt, stream};

use super::slicer::{Pace, Reader, Slicer, gathered};

pub fn after_each_operator(plan: Arc<dyn ExecutionPlan>, pace: &Arc<Pace>) -> Result<Arc<dyn ExecutionPlan>> {
    let paced = |input, reader| Arc::new(Paced { input, pace: pace.clone(), reader }) as Arc<dyn ExecutionPlan>;
    let plan = plan.transform_up(|mut node| {
        // It would gather its rows by their number, however long they are.
        if let Some(filter) = node.downcast_ref::<FilterExec>() {
            node = Arc::new(filter.with_batch_size(1)?);
        }
        let reader = match node.downcast_ref::<UnnestExec>() {
            Some(unnest) => {
                Reader::Unnests(unnest.list_column_indices().iter().map(|it| it.index_in_input_schema).collect())
            }
            None if node.is::<SortExec>() => Reader::Sorts,
            None if node.children().len() > 1 && !node.is::<UnionExec>() => Reader::Joins,
            None => Reader::Other,
        };
        node.map_children(|input| Ok(Transformed::yes(paced(input, reader.clone()))))
    })?;
    Ok(paced(plan.data, Reader::Other))
}

/// The operator itself.
pub fn unpaced(node: &Arc<dyn ExecutionPlan>) -> &Arc<dyn ExecutionPlan> {
    node.downcast_ref::<Paced>().map_or(node, |paced| &paced.input)
}

#[derive(Debug)]
struct Paced {
    input: Arc<dyn ExecutionPlan>,
    reader: Reader,
    pace: Arc<Pace>,
}

impl DisplayAs for Paced {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for Paced {
    fn name(&self) -> &str {
        "Paced"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn maintains_input_order(&self) -> Vec<bool> {
        vec![true]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(Self { input: children.swap_remove(0), reader: self.reader.clone(), pace: self.pace.clone() }))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let mut input = self.input.execute(partition, context)?;
        // A merge of many tiny batches takes time with the square of their number.
        if self.reader == Reader::Sorts || self.input.is::<FilterExec>() {
            input = gathered(input);
        }
        let slicer = Slicer::new(input, self.reader.clone(), self.pace.clone());
        let slices = stream::try_unfold(slicer, |mut slicer| async { Ok(slicer.next().await?.map(|it| (it, slicer))) });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), slices.fuse())))
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{RecordBatch, StringArray};
    use datafusion::datasource::memory::MemorySourceConfig;
    use datafusion::logical_expr::LogicalPlanBuilder;
    use datafusion::physical_expr::expressions::{col as column, is_not_null};
    use futures::TryStreamExt;

    use super::*;

    #[tokio::test]
    async fn a_filter_gives_long_rows_before_it_has_read_thousands() {
        let long = Arc::new(StringArray::from(vec!["x".repeat(600_000)]));
        let batch = RecordBatch::try_from_iter([("s", long as _)]).unwrap();
        let rows = MemorySourceConfig::try_new_exec(&[vec![batch.clone(); 100]], batch.schema(), None).unwrap();
        let test = is_not_null(column("s", &batch.schema()).unwrap()).unwrap();
        let pace = Pace::new(&LogicalPlanBuilder::empty(false).build().unwrap());
        let plan = after_each_operator(Arc::new(FilterExec::try_new(test, rows).unwrap()), &pace).unwrap();
        plan.execute(0, Arc::default()).unwrap().try_next().await.unwrap();
        assert_eq!(unpaced(&plan).metrics().unwrap().output_rows(), Some(1));
    }
}
