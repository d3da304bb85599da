//! Where two kinds of time meet, DataFusion brings both to nanoseconds, which end in 2262. This puts microseconds there.
//! It also takes a TIMESTAMP beside an instant for a reading in that instant's zone. This makes it UTC.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, TimeUnit};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, TryCast, Union, cast};

use crate::rewrite::keeping_names;

/// It runs after types are coerced.
pub fn apply(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        let node = keeping_names(node, |expr| expr.transform_up(|expr| rewrite(expr, &schema).map(Transformed::yes)))?;
        Ok(Transformed::yes(match node.data {
            LogicalPlan::Union(Union { inputs, schema }) => {
                LogicalPlan::Union(Union { inputs, schema: of_schema(&schema)? })
            }
            LogicalPlan::Values(mut values) => {
                values.schema = of_schema(&values.schema)?;
                LogicalPlan::Values(values)
            }
            node => node.recompute_schema()?,
        }))
    })?;
    Ok(rewritten.data)
}

fn rewrite(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    match &mut expr {
        Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) => {
            *field = of_field(field);
            let (to, in_utc) = (field.data_type(), with_zone(field.data_type(), true));
            if matches!(to, DataType::Timestamp(..)) && value.get_type(schema)?.is_numeric() {
                return plan_err!(
                    "a number may count seconds or less: use to_timestamp or to_timestamp_micros, not a cast"
                );
            }
            if in_utc != *to && value.get_type(schema).is_ok_and(|from| with_zone(&from, false) != from) {
                **value = cast(std::mem::take(value), in_utc);
            }
        }
        Expr::OuterReferenceColumn(field, _) => *field = of_field(field),
        Expr::Literal(..) | Expr::ScalarFunction(_) => {
            if let Ok(data_type) = expr.get_type(schema)
                && of_type(&data_type) != data_type
            {
                return Ok(cast(expr, of_type(&data_type)));
            }
        }
        _ => {}
    }
    Ok(expr)
}

fn of_type(data_type: &DataType) -> DataType {
    use TimeUnit::{Microsecond, Nanosecond};
    with_leaves(data_type, &|leaf| match leaf {
        DataType::Timestamp(_, zone) => DataType::Timestamp(Microsecond, zone.clone()),
        DataType::Duration(Nanosecond) => DataType::Duration(Microsecond),
        DataType::Time64(Nanosecond) => DataType::Time64(Microsecond),
        other => other.clone(),
    })
}

/// Names UTC in the timestamps that have a zone, or in those that lack one.
fn with_zone(data_type: &DataType, are_zoned: bool) -> DataType {
    with_leaves(data_type, &|leaf| match leaf {
        DataType::Timestamp(_, zone) if zone.is_some() == are_zoned => super::timestamp_in_utc(),
        other => other.clone(),
    })
}

fn with_leaves(data_type: &DataType, change: &impl Fn(&DataType) -> DataType) -> DataType {
    let part =
        |field: &FieldRef| Arc::new(field.as_ref().clone().with_data_type(with_leaves(field.data_type(), change)));
    match data_type {
        DataType::List(item) => DataType::List(part(item)),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(part).collect()),
        leaf => change(leaf),
    }
}

fn of_field(field: &FieldRef) -> FieldRef {
    Arc::new(field.as_ref().clone().with_data_type(of_type(field.data_type())))
}

fn of_schema(schema: &DFSchema) -> Result<Arc<DFSchema>> {
    let fields = schema.iter().map(|(table, field)| (table.cloned(), of_field(field))).collect();
    let renewed = DFSchema::new_with_metadata(fields, schema.metadata().clone())?;
    Ok(Arc::new(renewed.with_functional_dependencies(schema.functional_dependencies().clone())?))
}
