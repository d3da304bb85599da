//! Gives a plan to the operators that work on runs, where they can take it.

use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use xorcast_model::Blob;
use xorcast_model::engine::{Resources, Result};
use xorcast_operators::{Pipeline, Streams};

use super::feed::Feed;
use super::map::Input;
use super::reduce::bind_ports;
use super::{Emit, Limits, execute};
use crate::error::{external, failed};
use crate::leaf::{self, Leaf, Origin};
use crate::sql::{SESSION, relies_on_row_order};

pub struct Fast(Pipeline);

impl Fast {
    /// The plan's first leaf must be the only one that is not yet bound to rows.
    fn new(plan: &LogicalPlan) -> Option<Self> {
        let pipeline = Pipeline::new(plan, SESSION.execution_props())?;
        let mut unbound = 0;
        let count = |node: &LogicalPlan| {
            unbound += usize::from(Leaf::of(node).is_some());
            Ok(TreeNodeRecursion::Continue)
        };
        plan.apply_with_subqueries(count).ok()?;
        (unbound == 1 && Leaf::of(pipeline.leaf()).is_some()).then_some(Self(pipeline))
    }

    pub fn for_reduce(plan: &LogicalPlan) -> Option<Self> {
        Self::new(plan).filter(|_| !relies_on_row_order(plan))
    }

    pub fn operator_names(&self) -> Vec<&'static str> {
        self.0.operator_names()
    }

    pub fn for_map(plan: &LogicalPlan) -> Option<Self> {
        Self::new(plan).filter(|fast| fast.0.is_whole_plan())
    }

    pub fn map(&self, chunks: &[Bytes], emit: Emit<'_>) -> Result<()> {
        let (leaf, scan) = Leaf::of(self.0.leaf()).expect("checked when it was made");
        let projection = leaf::projection(leaf, scan);
        self.0.run_chunks(&leaf.schema, chunks, &projection, &mut |batch| emit(batch).map_err(external)).map_err(failed)
    }

    pub fn reduce(
        &self,
        input: &Input,
        streams: &[Blob],
        resources: &Resources,
        cancelled: &AtomicBool,
        emit: Emit<'_>,
    ) -> Result<()> {
        let fallback = |nodes: &[LogicalPlan], rows: &Streams, emit: xorcast_operators::Emit<'_>| {
            let port = leaf::scan(Origin::Port(0), nodes[0].inputs()[0].schema());
            let plan = nodes.iter().try_fold(port, |input, node| leaf::with_inputs(node, [input]))?;
            let (bytes, rows) = (rows.blobs.iter().map(Blob::len).sum(), rows.clone());
            let feed = Feed::of_stored(bytes, move || Box::new(rows.batches().map(|batch| batch.map_err(failed))));
            let plan = bind_ports(&plan, &|_| feed.clone()).map_err(external)?;
            let limits = Limits { resources: Some(resources), cancelled: Some(cancelled) };
            execute(plan, limits, &mut |batch| emit(batch).map_err(failed)).map_err(external)
        };
        let rows = Streams { input: input.index, schema: input.schema.clone(), blobs: streams.to_vec() };
        let limits = xorcast_operators::Limits { resources, cancelled };
        self.0.run(&rows, limits, &fallback, &mut |batch| emit(batch).map_err(external)).map_err(failed)
    }
}
