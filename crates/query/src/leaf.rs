//! The leaves of a logical plan, which say where rows come from.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, DFSchemaRef, TableReference};
use datafusion::logical_expr::{LogicalPlan, TableScan, TableSource};
use xorcast_model::engine::Source;

#[derive(Clone, Debug)]
pub enum Origin {
    /// Chunks: one batch of them while mapping, and all of them anywhere else.
    Stored(Source),
    /// Rows that were shuffled to this port of the stage.
    Port(usize),
    /// The result of a plan over small sources, which each box works out once.
    Side(Arc<LogicalPlan>),
}

#[derive(Clone, Debug)]
pub struct Leaf {
    pub origin: Origin,
    pub schema: SchemaRef,
}

impl TableSource for Leaf {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

impl Leaf {
    pub fn of(plan: &LogicalPlan) -> Option<(&Self, &TableScan)> {
        let LogicalPlan::TableScan(scan) = plan else { return None };
        Some((scan.source.downcast_ref()?, scan))
    }
}

/// A leaf that can stand in for any plan with these columns.
pub fn scan(origin: Origin, columns: &DFSchemaRef) -> LogicalPlan {
    let name = match &origin {
        Origin::Stored(source) => source_name(source),
        Origin::Port(port) => format!("shuffled rows {port}"),
        Origin::Side(_) => "side input".to_owned(),
    };
    LogicalPlan::TableScan(TableScan {
        table_name: TableReference::bare(name),
        source: Arc::new(Leaf { origin, schema: stored_schema(columns) }),
        projection: None,
        projected_schema: columns.clone(),
        filters: Vec::new(),
        fetch: None,
        skip: None,
        statistics_requests: Box::default(),
    })
}

pub fn side(plan: LogicalPlan) -> LogicalPlan {
    let columns = plan.schema().clone();
    scan(Origin::Side(Arc::new(plan)), &columns)
}

pub fn source_name(source: &Source) -> String {
    match source {
        Source::Table(name) => name.clone(),
        Source::Stage(id) => format!("stage {}", crate::cut::ordinal(*id) + 1),
    }
}

/// Logical and physical plans can disagree on which columns may be NULL, so rows are stored as if all could.
pub fn stored_schema(columns: &DFSchema) -> SchemaRef {
    let fields = columns.fields().iter().map(|field| Field::new(field.name(), field.data_type().clone(), true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

pub fn projection(leaf: &Leaf, scan: &TableScan) -> Vec<usize> {
    scan.projection.clone().unwrap_or_else(|| (0..leaf.schema.fields().len()).collect())
}

/// Adds the sources that `plan` reads. With `sides_only`, only those that it needs whole.
pub fn collect_sources(plan: &LogicalPlan, sides_only: bool, sources: &mut Vec<Source>) {
    let walk = plan.apply_with_subqueries(|node| {
        match Leaf::of(node).map(|(leaf, _)| &leaf.origin) {
            Some(Origin::Stored(source)) if !sides_only && !sources.contains(source) => sources.push(source.clone()),
            Some(Origin::Side(plan)) => collect_sources(plan, false, sources),
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    });
    walk.expect("the visitor never fails");
}
