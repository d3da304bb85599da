//! Turns SQL into a logical plan whose result does not depend on the order of its input.

mod arithmetic;
mod catalog;
mod correlated;
mod dialect;
mod frames;
mod functions;
mod guards;
mod kernel;
mod order;
mod parameters;
mod picks;
mod planner;
mod repairs;
mod resort;
mod semantics;
mod shares;
mod spellings;
mod text;
mod ties;
mod time;
mod wording;

use std::sync::Arc;

use chrono::{DateTime, Utc};
use datafusion::common::Result;
use datafusion::common::alias::AliasGenerator;
use datafusion::common::config::ConfigOptions;
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::{LogicalPlan, SortExpr};
use datafusion::optimizer::{Optimizer, OptimizerConfig};
use datafusion::sql::planner::{ParserOptions, SqlToRel};
use xorcast_table::Table;

pub use arithmetic::checked;
pub use catalog::SESSION;
pub use functions::canonical_floats;
pub use guards::can_fail;
pub use order::{sort, total_order};
pub use parameters::numeric_parameters;
pub use ties::relies_on_row_order;
pub use wording::message;

/// The first would round a float sum twice. The second moves a LIMIT to where its rows have no order.
const RULES_LEFT_OUT: [&str; 2] = ["single_distinct_aggregation_to_group_by", "push_down_limit"];

#[derive(Clone)]
pub struct Compiled {
    /// Gives the output's columns, then any that only `order` needs. Its rows are in no order.
    pub plan: LogicalPlan,
    /// Rows that it does not tell apart print the same.
    pub order: Vec<SortExpr>,
    pub header: Vec<String>,
    /// All that it names, even if the plan turns out not to read them.
    pub tables: Vec<String>,
    /// Those of them that are loaded in versions.
    pub lookups: Vec<String>,
}

pub fn compile(sql: &str, tables: &[Table], now_unix_ms: i64) -> Result<Compiled> {
    let options = SESSION.config_options();
    let parsed = text::parse(sql)?;
    let catalog = catalog::Catalog::new(tables, parsed.is_recursive);
    let plan = SqlToRel::new_with_options(&catalog, ParserOptions::from(&options.sql_parser))
        .sql_statement_to_plan(parsed.statement)?;
    let tables = catalog.used();
    let header = plan.schema().fields().iter().map(|field| parsed.spellings.header(field.name(), &tables)).collect();

    // Rule by rule, as the analyzer's own check would refuse the subqueries that are about to become joins.
    let plan =
        SESSION.analyzer().rules.iter().try_fold(repairs::apply(plan)?, |plan, rule| rule.analyze(plan, options))?;
    let plan = semantics::apply(correlated::apply(time::microseconds::apply(plan)?)?)?;
    let now = DateTime::from_timestamp_millis(now_unix_ms).unwrap_or_default();
    let context = Context { now, aliases: Arc::default() };
    let rules = SESSION.optimizers().iter().filter(|rule| !RULES_LEFT_OUT.contains(&rule.name()));
    let plan = Optimizer::with_rules(rules.cloned().collect()).optimize(plan, &context, |_, _| {})?;

    let (plan, order) = order::of_output(guards::apply(plan)?)?;
    let lookups = tables.iter().map(|table| table.info()).filter(|it| it.is_lookup).map(|it| it.name).collect();
    Ok(Compiled { plan, order, header, tables: tables.iter().map(|table| table.name().to_owned()).collect(), lookups })
}

/// The shared session would number aliases across jobs, and boxes would then plan differently.
struct Context {
    now: DateTime<Utc>,
    aliases: Arc<AliasGenerator>,
}

impl OptimizerConfig for Context {
    fn query_execution_start_time(&self) -> Option<DateTime<Utc>> {
        Some(self.now)
    }

    fn alias_generator(&self) -> &Arc<AliasGenerator> {
        &self.aliases
    }

    fn options(&self) -> Arc<ConfigOptions> {
        SESSION.config_options().clone()
    }

    fn function_registry(&self) -> Option<&dyn FunctionRegistry> {
        Some(&*SESSION)
    }
}
