//! The times to which filters hold each table that a plan reads.
//!
//! The optimizer has already moved every filter as near to its table as it safely can. So only the filters straight
//! above a table count. A bound that is too wide costs time, and one that is too narrow would lose rows: whatever is not
//! understood here bounds nothing.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator};
use xorcast_model::engine::{Scan, Source};
use xorcast_table::Table;

use crate::leaf::{self, Leaf, Origin};

const DAY_S: i64 = 86_400;
const ALL: Range<i64> = i64::MIN..i64::MAX;
const NONE: Range<i64> = Range { start: i64::MAX, end: i64::MIN };

type Tables<'a> = BTreeMap<&'a str, &'a Table>;

pub fn scans(plan: &LogicalPlan, tables: &Tables) -> Result<Vec<Scan>> {
    let mut found = Vec::new();
    collect(plan, tables, false, &mut found)?;
    Ok(found)
}

/// `is_counted` says that the plan is the lower part of a chain that has been counted.
fn collect(plan: &LogicalPlan, tables: &Tables, is_counted: bool, found: &mut Vec<Scan>) -> Result<()> {
    let chain = if is_counted { None } else { Chain::of(plan, tables) };
    if let Some(Chain { name, table, times, .. }) = chain.as_ref().filter(|chain| !chain.table.is_lookup()) {
        found.push(Scan {
            table: (*name).to_owned(),
            window_s: table.window_s(),
            time_column: table.time_column().map(|column| table.schema().field(column).name().clone()),
            times_unix_s: Some(times.clone()).filter(|times| *times != ALL),
        });
    }
    plan.apply_subqueries(|query| collect(query, tables, false, found).map(|()| TreeNodeRecursion::Continue))?;
    plan.inputs().into_iter().try_for_each(|input| collect(input, tables, is_counted || chain.is_some(), found))
}

/// A table, with the filters and projections above it.
struct Chain<'a> {
    name: &'a str,
    table: &'a Table,
    /// For each column that is the row's time, the seconds to which it may have been rounded down.
    grains: Vec<Option<i64>>,
    times: Range<i64>,
}

impl<'a> Chain<'a> {
    fn of(plan: &LogicalPlan, tables: &Tables<'a>) -> Option<Self> {
        let plan = crate::sql::with_copies(plan).unwrap_or(plan);
        match plan {
            LogicalPlan::SubqueryAlias(alias) => Self::of(&alias.input, tables),
            LogicalPlan::Projection(projection) => {
                let below = Self::of(&projection.input, tables)?;
                let grains = projection.expr.iter().map(|expr| below.grain(expr, projection.input.schema())).collect();
                Some(Self { grains, ..below })
            }
            LogicalPlan::Filter(filter) => {
                let below = Self::of(&filter.input, tables)?;
                let times = both(below.times_of(&filter.predicate, filter.input.schema()), below.times.clone());
                Some(Self { times, ..below })
            }
            _ => {
                let (leaf @ Leaf { origin: Origin::Stored(Source::Table(name)), .. }, scan) = Leaf::of(plan)? else {
                    return None;
                };
                let (&name, &table) = tables.get_key_value(name.as_str())?;
                let grains =
                    leaf::projection(leaf, scan).into_iter().map(|at| (table.time_column() == Some(at)).then_some(1));
                Some(Self { name, table, grains: grains.collect(), times: ALL })
            }
        }
    }

    fn grain(&self, expr: &Expr, schema: &DFSchema) -> Option<i64> {
        match expr {
            Expr::Alias(alias) => self.grain(&alias.expr, schema),
            Expr::Column(column) => self.grains[schema.maybe_index_of_column(column)?],
            Expr::Cast(cast) => match cast.field.data_type() {
                DataType::Date32 => self.grain(&cast.expr, schema).map(|_| DAY_S),
                DataType::Timestamp(TimeUnit::Microsecond | TimeUnit::Nanosecond, zone)
                    if zone.as_deref().is_none_or(|zone| matches!(zone, "UTC" | "+00:00")) =>
                {
                    self.grain(&cast.expr, schema)
                }
                _ => None,
            },
            _ => None,
        }
    }

    /// Every row for which `test` is true has a time in these seconds.
    fn times_of(&self, test: &Expr, schema: &DFSchema) -> Range<i64> {
        let compare = |time: &Expr, op, value: &Expr| Some(allowed(self.grain(time, schema)?, op, instant(value)?));
        match test {
            Expr::Alias(alias) => self.times_of(&alias.expr, schema),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
                Operator::And => both(self.times_of(left, schema), self.times_of(right, schema)),
                Operator::Or => either(self.times_of(left, schema), self.times_of(right, schema)),
                _ => compare(left, *op, right).or_else(|| compare(right, op.swap()?, left)).unwrap_or(ALL),
            },
            Expr::InList(test) if !test.negated => {
                let each = test.list.iter().map(|value| compare(&test.expr, Operator::Eq, value).unwrap_or(ALL));
                each.reduce(either).unwrap_or(ALL)
            }
            // A test that may fail has been put in a CASE, behind those that guard it.
            Expr::Case(case) => {
                let branches = case.when_then_expr.iter().map(|(when, then)| match (&case.expr, when.as_literal()) {
                    (Some(base), Some(ScalarValue::Boolean(Some(true)))) => {
                        both(self.times_of(base, schema), self.times_of(then, schema))
                    }
                    _ => self.times_of(then, schema),
                });
                branches.fold(case.else_expr.as_ref().map_or(NONE, |other| self.times_of(other, schema)), either)
            }
            Expr::Literal(ScalarValue::Boolean(Some(false) | None), _) => NONE,
            _ => ALL,
        }
    }
}

/// Whole seconds, and whether a fraction follows.
pub fn instant(value: &Expr) -> Option<(i64, bool)> {
    let (count, per_second) = match *value.as_literal()? {
        ScalarValue::Date32(days) => (i64::from(days?) * DAY_S, 1),
        ScalarValue::TimestampSecond(count, _) => (count?, 1),
        ScalarValue::TimestampMillisecond(count, _) => (count?, 1_000),
        ScalarValue::TimestampMicrosecond(count, _) => (count?, 1_000_000),
        ScalarValue::TimestampNanosecond(count, _) => (count?, 1_000_000_000),
        _ => return None,
    };
    Some((count.div_euclid(per_second), count.rem_euclid(per_second) != 0))
}

fn allowed(grain_s: i64, op: Operator, (second, has_fraction): (i64, bool)) -> Range<i64> {
    let is_round = !has_fraction && second % grain_s == 0;
    match op {
        Operator::Eq => second..second.saturating_add(grain_s),
        Operator::Gt | Operator::GtEq => second..ALL.end,
        Operator::Lt if is_round => ALL.start..second,
        Operator::Lt | Operator::LtEq => ALL.start..second.saturating_add(grain_s),
        _ => ALL,
    }
}

fn both(a: Range<i64>, b: Range<i64>) -> Range<i64> {
    a.start.max(b.start)..a.end.min(b.end)
}

fn either(a: Range<i64>, b: Range<i64>) -> Range<i64> {
    a.start.min(b.start)..a.end.max(b.end)
}
