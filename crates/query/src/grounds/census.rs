//! The times at which a table has values.

use std::collections::BTreeSet;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use itertools::Itertools;
use xorcast_table::Table;

use super::{quoted, scanned};

/// A series is named by the table's key, and by the text on which the query joins. Without a key, each further row of
/// one time is a series too, so a time with fewer rows than another has a hole.
pub fn sql(plan: &LogicalPlan, tables: &[&Table], name: &str) -> Option<String> {
    let (table, mut read, mut joined) = (tables.iter().find(|it| it.name() == name)?, None, BTreeSet::new());
    let walk = plan.apply_with_subqueries(|node| {
        if let Some((_, places)) = scanned(node, tables).filter(|it| it.0.name() == name) {
            read.get_or_insert_with(BTreeSet::new).extend(places);
        } else if let LogicalPlan::Join(join) = node {
            let columns = join.on.iter().flat_map(|(left, right)| [left, right]).flat_map(|it| it.column_refs());
            joined.extend(columns.map(|it| it.name.clone()));
        }
        Ok(TreeNodeRecursion::Continue)
    });
    walk.expect("the visitor never fails");
    let (fields, read) = (table.schema().fields().clone(), read?);
    let names_series = |&place: &usize| {
        let (field, is_key) = (&fields[place], table.key().is_some_and(|it| it.columns.contains(&place)));
        (is_key && !field.data_type().is_temporal())
            || (read.contains(&place) && field.data_type().is_string() && joined.contains(field.name()))
    };
    let time = format!("CAST(floor(extract(epoch FROM {})) AS BIGINT)", quoted(fields[table.time_column()?].name()));
    let series = (0..fields.len()).filter(names_series).map(|place| quoted(fields[place].name()));
    let has_values = read.iter().map(|&place| format!(" AND {} IS NOT NULL", quoted(fields[place].name()))).join("");
    let alike = [quoted(fields[table.time_column()?].name())].into_iter().chain(series.clone()).join(", ");
    let place =
        table.key().is_none().then(|| format!("row_number() OVER (PARTITION BY {alike} ORDER BY {alike}) AS \"#\""));
    let columns = [time].into_iter().chain(series).chain(place).join(", ");
    Some(format!("SELECT DISTINCT {columns} FROM {} WHERE true{has_values}", quoted(name)))
}
