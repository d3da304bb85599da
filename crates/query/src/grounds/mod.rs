//! What the answer of a query rests on.
//!
//! | Module | Job |
//! |---|---|
//! | `needs` | Which times of a table can reach the answer, through filters and joins |
//! | `decided` | The keys that a query has judged, whether or not they pass |
//! | `switches` | The keys between which a lookup table has moved meters |
//! | `marks` | Which columns are made from which |
//! | `census` | The times at which a table has values |

mod census;
mod decided;
mod marks;
mod needs;
mod switches;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::logical_expr::{Expr, LogicalPlan};
use itertools::Itertools;
use xorcast_model::Window;
use xorcast_model::engine::{
    EngineError, Examiner, Need, OutputFormat, Plan, Query, QueryTable, Result, Source, Times,
};
use xorcast_table::Table;

use crate::error::{invalid, without_panic};
use crate::leaf::{self, Leaf, Origin};
use crate::plan::SqlPlan;
use crate::{SqlEngine, sql};

impl Examiner for SqlEngine {
    fn needs(&self, query: &Query, times: &Times) -> Result<BTreeMap<String, Vec<Need>>> {
        examine(query, |plan, tables| needs::of(plan, tables, times))
    }

    fn does_without_shares(&self, query: &Query, times: &Times) -> Result<bool> {
        examine(query, |plan, tables| needs::does_without_shares(plan, tables, times))
    }

    fn lacking_column(
        &self,
        table: &QueryTable,
        columns: &[usize],
        format: OutputFormat,
        output: Bytes,
    ) -> Result<Option<String>> {
        xorcast_table::lacking_column(&Table::parse(&table.definition)?, columns, format, output)
    }

    fn plan_decided_keys(&self, query: &Query, key: &str) -> Result<Arc<dyn Plan>> {
        let rewrite = |plan, header: &mut _, tables: &[&Table]| decided::keys(plan, header, tables, key);
        Ok(Arc::new(without_panic(EngineError::Invalid, || SqlPlan::rewritten(query, self.lookups.clone(), &rewrite))?))
    }

    fn switches_sql(&self, query: &Query, key: &str, span: Range<Window>) -> Result<Option<Vec<String>>> {
        examine(query, |plan, tables| {
            let own = query.window.as_ref()?.span(tables.iter().map(|it| it.info()))?;
            switches::sql(plan, tables, key, &own, &span)
        })
    }

    fn census_sql(&self, query: &Query, table: &str) -> Result<Option<String>> {
        examine(query, |plan, tables| census::sql(plan, tables, table))
    }
}

fn examine<T>(query: &Query, look: impl FnOnce(&LogicalPlan, &[&Table]) -> T) -> Result<T> {
    without_panic(EngineError::Invalid, || {
        let tables: Vec<Table> = query.tables.iter().map(|table| Table::parse(&table.definition)).try_collect()?;
        let sql::Optimized { plan, tables, .. } = sql::optimized(query, &tables, &sql::as_written).map_err(invalid)?;
        Ok(look(&plan, &tables))
    })
}

fn tests_in(node: &LogicalPlan) -> Vec<Expr> {
    match node {
        LogicalPlan::Filter(filter) => vec![filter.predicate.clone()],
        LogicalPlan::Join(join) => {
            join.on.iter().map(|(left, right)| left.clone().eq(right.clone())).chain(join.filter.clone()).collect()
        }
        _ => Vec::new(),
    }
}

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// The table that this plan only scans, and the places there of its columns.
fn scanned<'a>(plan: &LogicalPlan, tables: &[&'a Table]) -> Option<(&'a Table, Vec<usize>)> {
    let (own @ Leaf { origin: Origin::Stored(Source::Table(name)), .. }, scan) = Leaf::of(plan)? else { return None };
    Some((tables.iter().find(|it| it.name() == name)?, leaf::projection(own, scan)))
}

#[cfg(test)]
mod tests;
