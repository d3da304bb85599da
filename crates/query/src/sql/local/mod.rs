//! Proves that a query needs no row from outside its window. What it does not understand is not proved.
//!
//! A row's time may be output, be aggregated as it is, be rounded to a bucket that divides the window, and be tested
//! against a bound inside the window. Rows may meet only if they agree in such a time or bucket.

mod conditions;
mod edge;
mod limits;
mod value;
mod walk;

use std::collections::BTreeMap;

use datafusion::logical_expr::LogicalPlan;
use xorcast_model::Window;
use xorcast_model::engine::{Feeder, Query, Result, Unproved};
use xorcast_table::Table;

use self::edge::SECOND_US;
use self::value::Kind;
use self::walk::Walk;
use super::{read, repairs};
use crate::error::invalid;

/// For each table of results, what the columns of its schedule's output hold.
type Outputs = BTreeMap<String, BTreeMap<String, Kind>>;

pub fn prove_local(query: &Query, feeders: &BTreeMap<String, Feeder>) -> Result<Option<Unproved>> {
    let Written { plan, tables, window_us, .. } = Written::of(query)?;
    let mut outputs = Outputs::new();
    add_outputs(&mut outputs, &tables, &mut feeders.clone(), window_us);
    let mut walk = Walk::new(&tables, &outputs, window_us);
    walk.columns(&plan);
    Ok(walk.finding())
}

/// A query's plan before it is optimized, and the tables that it reads.
struct Written {
    plan: LogicalPlan,
    header: Vec<String>,
    tables: Vec<Table>,
    window_us: i64,
}

impl Written {
    fn of(query: &Query) -> Result<Self> {
        let tables = query.tables.iter().map(|it| Table::parse(&it.definition)).collect::<Result<Vec<_>>>()?;
        let window = query.window.as_ref().and_then(|it| it.span(tables.iter().map(Table::info)));
        let window_s = window.map_or(1, |it| it.end.start_unix_s.saturating_sub(it.start.start_unix_s));
        // An edge then is its own offset. No other time is a constant yet, but a cast of its text.
        let window = Window { start_unix_s: 0 }..Window { start_unix_s: window_s };
        let (plan, header, read) = read(&query.sql, &tables, Some(window), |_| {}).map_err(invalid)?;
        Ok(Self {
            plan: repairs::apply(plan).map_err(invalid)?,
            header,
            tables: read.into_iter().cloned().collect(),
            window_us: window_s.saturating_mul(SECOND_US),
        })
    }
}

/// Follows each table of results to its SQL, and judges its columns by the reader's windows.
fn add_outputs(outputs: &mut Outputs, tables: &[Table], unseen: &mut BTreeMap<String, Feeder>, window_us: i64) {
    for table in tables {
        let Some(feeder) = unseen.remove(table.name()) else { continue };
        // SQL that only an earlier release accepted must not stop another schedule.
        let Ok(written) = Written::of(&feeder.query) else { continue };
        add_outputs(outputs, &written.tables, unseen, window_us);
        let mut walk = Walk::new(&written.tables, outputs, window_us);
        walk.edge_grain_us = written.window_us;
        let stored = |kind| match kind {
            Kind::Fixed | Kind::Reading => Kind::Reading,
            Kind::OwnTime if !feeder.reads_other_windows => Kind::OwnTime,
            Kind::Edge(edge) if (edge.earliest_us, edge.latest_us) == (0, 0) => Kind::OwnTime,
            _ => Kind::OtherTime,
        };
        let kinds = walk.columns(&written.plan).into_iter().map(|it| stored(it.kind));
        // Of two columns of one name, the first keeps it.
        outputs.insert(table.name().to_owned(), written.header.into_iter().zip(kinds).rev().collect());
    }
}

#[cfg(test)]
mod shipped_tests;
#[cfg(test)]
mod tests;
