//! Spells out a column that USING has merged, where DataFusion would not find it: in the WHERE of a subquery.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, JoinConstraint, JoinOperator, ObjectName, Select, TableFactor, TableWithJoins, VisitorMut,
};

use super::clauses::constraint;
use super::dialect::{name_of, text};
use super::kernel::{IDENTITY, Kernel};
use super::names::replace_names;
use super::spellings::call_of;
use super::using_joins::bracket;

/// Takes a name, what it means if the subquery's tables have it, and what it means if they do not.
pub const OWN_OR_OUTER: Kernel = Kernel { name: "#own_or_outer", ..IDENTITY };

/// It runs last, as `*` and the names of merged columns go by USING.
#[derive(Default)]
pub struct Merged {
    /// For each SELECT around the node: its merged columns, and in how many of its tables the node stands. Those do not
    /// see them.
    around: Vec<(BTreeMap<String, Expr>, usize)>,
}

impl VisitorMut for Merged {
    type Break = Infallible;

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        if let Some((outer, 0)) = self.around.last() {
            replace_names(&mut select.selection, |name, written| {
                Some(call_of(OWN_OR_OUTER.name, [text(name), written.clone(), outer.get(name)?.clone()]))
            });
        }
        self.around.push((select.from.iter().flat_map(merged_columns).rev().collect(), 0));
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        self.around.pop();
        select.from.iter_mut().for_each(bracket);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, _: &mut TableFactor) -> ControlFlow<Infallible> {
        self.around.last_mut().into_iter().for_each(|(_, open_tables)| *open_tables += 1);
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
        self.around.last_mut().into_iter().for_each(|(_, open_tables)| *open_tables -= 1);
        if let TableFactor::NestedJoin { table_with_joins, .. } = table {
            bracket(table_with_joins);
        }
        ControlFlow::Continue(())
    }
}

fn column_of(table: &ObjectName, name: &Ident) -> Expr {
    Expr::CompoundIdentifier(table.0.iter().filter_map(|part| part.as_ident()).chain([name]).cloned().collect())
}

fn shared_by(join: &JoinOperator) -> Vec<Ident> {
    let Some(JoinConstraint::Using(names)) = constraint(join) else { return Vec::new() };
    names.iter().filter_map(|name| name.0.last()?.as_ident().cloned()).collect()
}

/// Each as the column of a table that is sure to have it, and to have its value.
fn merged_columns(from: &TableWithJoins) -> Vec<(String, Expr)> {
    let mut columns = Vec::new();
    for (place, join) in from.joins.iter().enumerate() {
        let table = match join.join_operator {
            _ if place == 0 => name_of(&from.relation),
            JoinOperator::Join(_) | JoinOperator::Inner(_) => name_of(&join.relation),
            _ => None,
        };
        let of_table = |name: &Ident| Some((name.value.to_lowercase(), column_of(table.as_ref()?, name)));
        columns.extend(shared_by(&join.join_operator).iter().filter_map(of_table));
    }
    columns
}
