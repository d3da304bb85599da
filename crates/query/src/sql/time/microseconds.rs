//! Where two kinds of time meet, DataFusion brings both to nanoseconds, which end in 2262. This puts microseconds there.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, TimeUnit};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Union, cast};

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
        // The number counts nanoseconds.
        Expr::Cast(to) if of_field(&to.field) != to.field && to.expr.get_type(schema)?.is_numeric() => {
            let data_type = of_type(to.field.data_type());
            return Ok(cast(expr, data_type));
        }
        Expr::Cast(cast) => cast.field = of_field(&cast.field),
        Expr::TryCast(cast) => cast.field = of_field(&cast.field),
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
    match data_type {
        DataType::Timestamp(Nanosecond, zone) => DataType::Timestamp(Microsecond, zone.clone()),
        DataType::Duration(Nanosecond) => DataType::Duration(Microsecond),
        DataType::Time64(Nanosecond) => DataType::Time64(Microsecond),
        DataType::List(item) => DataType::List(of_field(item)),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(of_field).collect()),
        other => other.clone(),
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
