//! The leaves of a logical plan, which say where rows come from, and small helpers for building plans.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result, TableReference};
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, TableScan, TableSource};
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

/// Gives `node` new inputs that have the same columns as its old ones.
pub fn with_inputs(node: &LogicalPlan, inputs: impl IntoIterator<Item = LogicalPlan>) -> Result<LogicalPlan> {
    let mut inputs = inputs.into_iter();
    Ok(node.clone().map_children(|old| Ok(Transformed::yes(inputs.next().unwrap_or(old))))?.data)
}

pub fn columns(schema: &DFSchema) -> Vec<Expr> {
    schema.columns().into_iter().map(Expr::Column).collect()
}

pub fn named(name: impl Into<String>) -> Expr {
    Expr::Column(Column::new_unqualified(name))
}

pub fn project(input: LogicalPlan, exprs: Vec<Expr>) -> Result<LogicalPlan> {
    Ok(LogicalPlan::Projection(Projection::try_new(exprs, Arc::new(input))?))
}

/// Names each expression after the column of `schema` in its place.
pub fn aliased(exprs: Vec<Expr>, schema: &DFSchema) -> Vec<Expr> {
    let alias = |(expr, name): (Expr, Column)| match expr {
        Expr::Column(column) if column == name => Expr::Column(column),
        expr => expr.alias_qualified(name.relation, name.name),
    };
    exprs.into_iter().zip(schema.columns()).map(alias).collect()
}

/// The first columns of `input`, under the names of `schema`.
pub fn renamed(input: LogicalPlan, schema: &DFSchema) -> Result<LogicalPlan> {
    if input.schema().columns() == schema.columns() {
        return Ok(input);
    }
    let exprs = aliased(columns(input.schema()), schema);
    project(input, exprs)
}

pub fn only_columns(schema: &DFSchema, indices: &[usize]) -> Result<DFSchema> {
    let fields = indices.iter().map(|&index| schema.qualified_field(index));
    DFSchema::new_with_metadata(
        fields.map(|(table, field)| (table.cloned(), field.clone())).collect(),
        schema.metadata().clone(),
    )
}
