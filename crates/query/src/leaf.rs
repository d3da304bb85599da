//! The leaves of a logical plan, which say where rows come from.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result, TableReference};
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan, TableSource};
use xorcast_codec::JoinKind;
use xorcast_model::engine::Source;

use crate::rewrite::only_columns;

#[derive(Clone, Debug)]
pub enum Origin {
    /// Chunks: one batch of them while mapping, and all of them anywhere else.
    Stored(Source),
    /// Rows that were shuffled to this port of the stage.
    Port(usize),
    /// The result of a plan over small sources, which each box works out once.
    Side(Arc<LogicalPlan>),
    /// Chunks as for `Stored`, to which each box adds a lookup's values as it reads them.
    Joined(Arc<Joined>),
}

#[derive(Debug)]
pub struct Joined {
    /// A leaf that is stored, or joined itself.
    pub rows: LogicalPlan,
    /// Over `rows`.
    pub key: Vec<Expr>,
    /// A plan over small sources. It gives a column for each part of the key, and then the values.
    pub lookup: LogicalPlan,
    pub kind: JoinKind,
}

#[derive(Clone, Debug)]
pub struct Leaf {
    pub origin: Origin,
    pub schema: SchemaRef,
    /// Of a table as the SQL names it, [`xorcast_table::Table::made_of_dates`].
    pub made_of_dates: Vec<usize>,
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
    scan_of(Leaf { origin, schema: stored_schema(columns), made_of_dates: Vec::new() }, None, columns)
}

fn scan_of(leaf: Leaf, projection: Option<Vec<usize>>, columns: &DFSchemaRef) -> LogicalPlan {
    let name = match &leaf.origin {
        Origin::Stored(source) => source_name(source),
        Origin::Port(port) => format!("shuffled rows {port}"),
        Origin::Side(_) => "side input".to_owned(),
        Origin::Joined(joined) => format!("{}, looked up", joined.rows.display()),
    };
    LogicalPlan::TableScan(TableScan {
        table_name: TableReference::bare(name),
        source: Arc::new(leaf),
        projection,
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

/// A leaf with those columns of the rows and of the lookup's values that are read.
pub fn joined(joined: Joined, is_read: impl Fn(&Column) -> bool) -> Result<LogicalPlan> {
    let (leaf, rows) = Leaf::of(&joined.rows).expect("a join is folded into a leaf");
    let values =
        only_columns(joined.lookup.schema(), &Vec::from_iter(joined.key.len()..joined.lookup.schema().fields().len()))?;
    let stored = Schema::new([&leaf.schema.fields()[..], &stored_schema(&values).fields()[..]].concat());
    let places = projection(leaf, rows).into_iter().chain(leaf.schema.fields().len()..).zip(0..);
    // A row that matches nothing may have NULLs for values.
    let columns = rows.projected_schema.join(&DFSchema::try_from(stored_schema(&values))?)?;
    let read = places.zip(columns.columns()).filter(|(_, column)| is_read(column));
    let (places, read): (Vec<_>, Vec<_>) = read.map(|(place, _)| place).unzip();
    let leaf = Leaf { origin: Origin::Joined(Arc::new(joined)), schema: Arc::new(stored), made_of_dates: Vec::new() };
    Ok(scan_of(leaf, Some(places), &Arc::new(only_columns(&columns, &read)?)))
}

/// The joins that are folded into the plan's own leaves.
pub fn joins(plan: &LogicalPlan) -> Vec<&Joined> {
    match Leaf::of(plan) {
        Some((Leaf { origin: Origin::Joined(joined), .. }, _)) => vec![joined],
        _ => plan.inputs().into_iter().flat_map(joins).collect(),
    }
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
            Some(Origin::Joined(joined)) => {
                collect_sources(&joined.rows, sides_only, sources);
                collect_sources(&joined.lookup, false, sources);
            }
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    });
    walk.expect("the visitor never fails");
}
