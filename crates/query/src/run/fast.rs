//! Gives a plan to the operators that work on runs, where they can take it.

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{LogicalPlan, Sort};
use xorcast_model::Blob;
use xorcast_model::engine::Result;
use xorcast_operators::{Cutoff, Limits as FastLimits, Pipeline, Scan, Streams};

use super::feed::Feed;
use super::map::Input;
use super::reduce::bind_ports;
use super::{Emit, Limits, execute};
use crate::error::{external, failed};
use crate::leaf::{self, Leaf, Origin};
use crate::rewrite;
use crate::sql::{SESSION, may_swell, relies_on_row_order};

/// Whether the plan's first leaf is the only one that is not yet bound to rows.
fn reads_only(plan: &LogicalPlan, first_leaf: &LogicalPlan) -> bool {
    let mut unbound = 0;
    let count = |node: &LogicalPlan| {
        unbound += usize::from(Leaf::of(node).is_some());
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(count).is_ok() && unbound == 1 && Leaf::of(first_leaf).is_some()
}

pub struct FastMap(Scan);

impl FastMap {
    pub fn new(plan: &LogicalPlan, cutoff: Option<Cutoff>) -> Option<Self> {
        let (plan, cutoff) = match (plan, cutoff) {
            // The reduce sorts them again, so the first rows need not come in order.
            (LogicalPlan::Sort(Sort { expr, input, fetch: Some(count @ 1..) }), None) => (
                &**input,
                Some(Cutoff { partition: Vec::new(), order: expr.clone(), count: *count, keeps_ties: false }),
            ),
            other => other,
        };
        Scan::new(plan, cutoff, SESSION.execution_props())
            .filter(|scan| reads_only(plan, scan.leaf()) && !may_swell(plan))
            .map(Self)
    }

    pub fn stored(&self) -> &SchemaRef {
        &Leaf::of(self.0.leaf()).expect("checked when it was made").0.schema
    }

    /// Returns how many rows the chunks have.
    pub fn map(&self, chunks: &[Bytes], emit: Emit<'_>) -> Result<usize> {
        let (leaf, scan) = Leaf::of(self.0.leaf()).expect("checked when it was made");
        let projection = leaf::projection(leaf, scan);
        self.0.run(&leaf.schema, chunks, &projection, &mut |batch| emit(batch).map_err(external)).map_err(failed)
    }
}

pub struct FastReduce(Pipeline);

impl FastReduce {
    pub fn new(plan: &LogicalPlan) -> Option<Self> {
        let pipeline = Pipeline::new(plan, SESSION.execution_props())?;
        (reads_only(plan, pipeline.leaf()) && !relies_on_row_order(plan) && !may_swell(plan)).then_some(Self(pipeline))
    }

    pub fn operator_names(&self) -> Vec<&'static str> {
        self.0.operator_names()
    }

    /// Returns the conflicting rows.
    pub fn reduce(&self, input: &Input, streams: &[Blob], limits: FastLimits, emit: Emit<'_>) -> Result<u64> {
        let emit = &mut |batch| emit(batch).map_err(external);
        self.0.run(&rows_of(input, streams), limits, &fallback(limits), emit).map_err(failed)
    }

    /// The same, with the result as streams of the first input.
    pub fn spool(&self, input: &Input, streams: &[Blob], limits: FastLimits) -> Result<(Vec<Blob>, u64)> {
        let spooled = self.0.spool(&rows_of(input, streams), limits, &fallback(limits));
        spooled.map(|(rows, conflicting_rows)| (rows.blobs, conflicting_rows)).map_err(failed)
    }
}

fn rows_of(input: &Input, streams: &[Blob]) -> Streams {
    Streams { input: input.index, schema: input.schema.clone(), blobs: streams.to_vec() }
}

fn fallback(
    FastLimits { resources, cancelled }: FastLimits,
) -> impl Fn(&[LogicalPlan], &Streams, xorcast_operators::Emit<'_>) -> datafusion::common::Result<()> {
    move |nodes, rows, emit| {
        let port = leaf::scan(Origin::Port(0), nodes[0].inputs()[0].schema());
        let plan = nodes.iter().try_fold(port, |input, node| rewrite::with_inputs(node, [input]))?;
        let (bytes, rows) = (rows.blobs.iter().map(Blob::len).sum(), rows.clone());
        let feed = Feed::of_stored(bytes, move || Box::new(rows.batches().map(|batch| batch.map_err(failed))));
        let plan = bind_ports(&plan, &|_| feed.clone()).map_err(external)?;
        let limits = Limits::of_task(resources, cancelled);
        execute(plan, limits, &mut |batch| emit(batch).map_err(failed)).map_err(external)
    }
}
