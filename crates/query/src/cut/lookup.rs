//! Folds a join into the scan of its large side, which then has the small side's columns as if they were stored with it.
//!
//! All that can be done to stored runs still can: they are sieved, passed through, and reduced without DataFusion.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Column, ExprSchema, JoinType, NullEquality, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, ExprSchemable, Filter, Join, LogicalPlan, Projection, lit};
use itertools::Itertools;
use xorcast_codec::JoinKind;

use super::flow::Branch;
use super::key::{self, Lineage};
use crate::leaf::{self, Joined, Leaf, Origin};
use crate::rewrite::{self, named};
use crate::sql::can_fail;
use crate::sql::is_whole_minutes;

/// A join by equal keys, seen from the side whose rows stay where they are.
pub struct LookupJoin<'a> {
    join: &'a Join,
    kind: JoinKind,
    own_key: Vec<Expr>,
    other_key: Vec<Expr>,
    /// The join's columns that anything reads.
    needed: Vec<Column>,
}

impl<'a> LookupJoin<'a> {
    /// `above` is the projection that reads the join, if there is one.
    pub fn new(join: &'a Join, is_lookup_left: bool, above: Option<&Projection>) -> Option<Self> {
        use JoinType::{Inner, Left, LeftAnti, LeftSemi, Right, RightAnti, RightSemi};
        let kind = match (join.join_type, is_lookup_left) {
            (Inner, _) => JoinKind::Inner,
            _ if join.filter.is_some() => return None,
            (Left, false) | (Right, true) => JoinKind::Left,
            (LeftSemi, false) | (RightSemi, true) => JoinKind::Semi,
            (LeftAnti, false) | (RightAnti, true) => JoinKind::Anti,
            _ => return None,
        };
        // Keys are compared as bytes, and equal floats or intervals need not have the same.
        let is_plain = |(left, right): &(Expr, Expr)| {
            let types = left.get_type(join.left.schema()).ok().zip(right.get_type(join.right.schema()).ok());
            types.is_some_and(|(left, right)| {
                let is_exact = left.is_string() || left.is_integer() || left.is_decimal();
                left == right && (is_exact || matches!(left, DataType::Date32 | DataType::Timestamp(..)))
            })
        };
        if join.on.is_empty()
            || !join.on.iter().all(is_plain)
            || join.null_aware
            || join.null_equality != NullEquality::NullEqualsNothing
        {
            return None;
        }
        let (left, right) = join.on.iter().cloned().unzip();
        let (own_key, other_key) = if is_lookup_left { (right, left) } else { (left, right) };
        let mut needed = join.schema.columns();
        if let Some(above) = above {
            let read = above.expr.iter().flat_map(Expr::column_refs);
            let read: Vec<_> = read.map(|column| join.schema.index_of_column(column)).try_collect().ok()?;
            needed = read.into_iter().sorted().dedup().map(|index| needed[index].clone()).collect();
        }
        Some(Self { join, kind, own_key, other_key, needed })
    }

    /// `None` unless every branch is a scan with simple steps.
    pub fn fold(&self, rows: &[Branch], lookup: &LogicalPlan) -> Result<Option<Vec<Branch>>> {
        let fold = |Branch { source, plan }: &Branch| {
            let Some(steps) = source.as_ref().and(Steps::of(plan)) else { return Ok(None) };
            Ok(self.fold_into(steps, lookup)?.map(|plan| Branch { source: source.clone(), plan }))
        };
        rows.iter().map(fold).collect()
    }

    fn fold_into(&self, steps: Steps<'_>, lookup: &LogicalPlan) -> Result<Option<LogicalPlan>> {
        let Steps { scan, filter, mut lineage } = steps;
        let Some(key) = self.own_key.iter().map(|part| lineage.trace(part)).collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        // The filter now comes after the join. The key must not fail for a row that the filter drops, and a filter that
        // can fail must still see the rows that match nothing.
        let is_filter_risky = filter.is_some_and(|filter| !is_total(filter, scan));
        let needs_mark = is_filter_risky && self.kind != JoinKind::Left;
        if (filter.is_some() && !key.iter().all(|part| is_total(part, scan)))
            || (needs_mark && self.kind != JoinKind::Inner)
        {
            return Ok(None);
        }

        let (stored, _) = Leaf::of(scan).expect("steps start with a leaf");
        let mut values = Vec::new();
        let mut add_value = |value: Expr, name: &str| {
            let name = format!("{name}#{}", stored.schema.fields().len() + values.len());
            values.push(value.alias(&name));
            named(name)
        };
        let read = self.needed.iter().chain(self.join.filter.iter().flat_map(Expr::column_refs).sorted()).unique();
        let has_values = matches!(self.kind, JoinKind::Inner | JoinKind::Left);
        for column in read.filter(|column| has_values && lookup.schema().columns().contains(column)) {
            let value = match self.other_key.iter().position(|part| part.try_as_col() == Some(column)) {
                Some(part) if self.kind == JoinKind::Inner => key[part].clone(),
                _ => add_value(Expr::Column(column.clone()), &column.name),
            };
            lineage.add(column.clone(), value);
        }
        let mark = needs_mark.then(|| add_value(lit(true), "matched").is_not_null());
        let outputs = self.needed.iter().map(|column| lineage.trace(&Expr::Column(column.clone())));
        let Some(outputs) = outputs.collect::<Option<Vec<_>>>() else { return Ok(None) };
        let Ok(condition) = self.join.filter.as_ref().map(|it| lineage.trace(it).ok_or(())).transpose() else {
            return Ok(None);
        };
        let tests = filter.cloned().into_iter().chain(mark).chain(condition).collect_vec();

        let keys = self.other_key.iter().enumerate().map(|(index, part)| part.clone().alias(format!("#key{index}")));
        let joined = Joined {
            rows: scan.clone(),
            lookup: rewrite::project(lookup.clone(), keys.chain(values).collect())?,
            key,
            kind: if needs_mark { JoinKind::Left } else { self.kind },
        };
        let read = outputs.iter().chain(&tests).flat_map(Expr::column_refs).collect_vec();
        let scan = leaf::joined(joined, |column| read.contains(&column))?;
        // The parts of one filter may be tried in any order.
        let filters = match tests.iter().all(|test| is_total(test, &scan)) {
            true => conjunction(tests).into_iter().collect(),
            false => tests,
        };
        let keep = |rows, test| Filter::try_new(test, Arc::new(rows)).map(LogicalPlan::Filter);
        let name = |(expr, column): (Expr, &Column)| expr.alias_qualified(column.relation.clone(), &column.name);
        let outputs = outputs.into_iter().zip(&self.needed).map(name).collect();
        rewrite::project(filters.into_iter().try_fold(scan, keep)?, outputs).map(Some)
    }
}

/// A plan that is a scan, perhaps a filter, and projections that cannot fail.
struct Steps<'a> {
    scan: &'a LogicalPlan,
    filter: Option<&'a Expr>,
    /// The plan's columns, in terms of the scan's.
    lineage: Lineage,
}

impl<'a> Steps<'a> {
    fn of(plan: &'a LogicalPlan) -> Option<Self> {
        match plan {
            LogicalPlan::Projection(Projection { expr, input, .. }) => {
                let below = Self::of(input).filter(|_| expr.iter().all(|expr| is_total(expr, input)))?;
                Some(Self { lineage: below.lineage.through(plan), ..below })
            }
            LogicalPlan::Filter(filter) if Leaf::of(&filter.input).is_some() => {
                Some(Self { filter: Some(&filter.predicate), ..Self::of(&filter.input)? })
            }
            _ => {
                Leaf::of(plan).filter(|(leaf, _)| matches!(leaf.origin, Origin::Stored(_) | Origin::Joined(_)))?;
                let columns = plan.schema().columns().into_iter();
                Some(Self { scan: plan, filter: None, lineage: columns.map(|it| (it.clone(), it.into())).collect() })
            }
        }
    }
}

fn is_total(expr: &Expr, input: &LogicalPlan) -> bool {
    !can_fail(expr, input.schema()) || key::cannot_fail(&expr.clone().unalias(), input.schema())
}

/// Whether the keys of the plan's lookups are likely to be in the heads of runs. Otherwise every row is decoded, and
/// coded again.
pub fn looks_up_on_heads(plan: &LogicalPlan) -> bool {
    leaf::joins(plan).into_iter().all(|Joined { rows, key, .. }| {
        let is_name = |column: &Column| {
            let data_type = rows.schema().field_from_column(column).map(|field| field.data_type());
            data_type.is_ok_and(|it| it.is_string() || it.is_integer())
        };
        key.iter().all(|part| is_whole_minutes(part) || part.column_refs().into_iter().all(is_name))
            && looks_up_on_heads(rows)
    })
}
