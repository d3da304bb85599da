use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::common::Result;
use datafusion::datasource::MemTable;
use datafusion::execution::SessionStateBuilder;
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::Optimizer;
use datafusion::prelude::{SessionConfig, SessionContext};
use xorcast_operators::aggregate_functions;

/// A session whose table `t` holds these rows, in small batches dealt over this many partitions.
pub fn session(rows: &RecordBatch, partitions: usize) -> SessionContext {
    let mut rules = Optimizer::new().rules;
    rules.retain(|rule| rule.name() != "single_distinct_aggregation_to_group_by");
    let config = SessionConfig::new()
        .with_target_partitions(partitions)
        .set_bool("datafusion.execution.skip_physical_aggregate_schema_check", true);
    let state = SessionStateBuilder::new().with_config(config).with_default_features().with_optimizer_rules(rules);
    let session = SessionContext::new_with_state(state.build());
    aggregate_functions().into_iter().for_each(|function| session.register_udaf((*function).clone()));
    let mut parts = vec![vec![]; partitions];
    let batch_rows = rows.num_rows() / 50 + 1;
    for (index, start) in (0..rows.num_rows()).step_by(batch_rows).enumerate() {
        parts[index % partitions].push(rows.slice(start, batch_rows.min(rows.num_rows() - start)));
    }
    session.register_table("t", Arc::new(MemTable::try_new(rows.schema(), parts).unwrap())).unwrap();
    session
}

pub fn table<const N: usize>(columns: [(&str, ArrayRef); N]) -> RecordBatch {
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, column)| (name, column, true))).unwrap()
}

pub async fn plan(session: &SessionContext, sql: &str) -> Result<LogicalPlan> {
    session.sql(sql).await?.into_optimized_plan()
}

pub async fn query(session: &SessionContext, sql: &str) -> Result<Vec<String>> {
    Ok(lines(&session.sql(sql).await?.collect().await?))
}

pub fn lines(batches: &[RecordBatch]) -> Vec<String> {
    let options = FormatOptions::new().with_null("NULL");
    let mut lines = vec![];
    for batch in batches {
        let columns: Vec<_> =
            batch.columns().iter().map(|column| ArrayFormatter::try_new(column, &options).unwrap()).collect();
        let line = |row| columns.iter().map(|column| column.value(row).to_string()).collect::<Vec<_>>().join(" ");
        lines.extend((0..batch.num_rows()).map(line));
    }
    lines
}
