//! DataFusion cannot join with USING by a column that two joins have merged already. Such a join gets an ON instead.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Ident, JoinConstraint, JoinOperator, Select, TableFactor, TableWithJoins, VisitorMut,
};

use super::dialect::name_of;
use super::names::first_column;

/// It runs last, as `*` and the names of merged columns go by USING.
pub struct LongChains;

impl VisitorMut for LongChains {
    type Break = Infallible;

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        select.from.iter_mut().for_each(spell_out);
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::NestedJoin { table_with_joins, .. } = table {
            spell_out(table_with_joins);
        }
        ControlFlow::Continue(())
    }
}

fn spell_out(from: &mut TableWithJoins) {
    use JoinOperator::{Anti, AsOf, Inner, Join, Left, LeftAnti, LeftOuter, LeftSemi, Semi};
    let mut merged = Vec::new();
    for join in &mut from.joins {
        let (on, adds_columns) = match &mut join.join_operator {
            Join(on) | Inner(on) | Left(on) | LeftOuter(on) | AsOf { constraint: on, .. } => (on, true),
            Semi(on) | LeftSemi(on) | Anti(on) | LeftAnti(on) => (on, false),
            _ => continue,
        };
        let JoinConstraint::Using(names) = &*on else { continue };
        let names: Vec<Ident> = names.iter().filter_map(|name| name.0.last()?.as_ident().cloned()).collect();
        let merges = |name: &Ident| merged.iter().filter(|&other| *other == name.value.to_lowercase()).count();
        if let Some(table) = name_of(&join.relation).filter(|_| names.iter().any(|name| merges(name) > 1)) {
            let binary = |left, op, right| Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) };
            let equality = |name: &Ident| {
                let own = table.0.iter().filter_map(|part| part.as_ident()).chain([name]).cloned().collect();
                // If only the joined table has it, it must not be compared with itself.
                let first =
                    first_column(&name.value.to_lowercase(), 2..=merges(name) + 2, &Expr::Identifier(missing(name)));
                binary(first, BinaryOperator::Eq, Expr::CompoundIdentifier(own))
            };
            let all = names.iter().map(equality).reduce(|left, right| binary(left, BinaryOperator::And, right));
            *on = all.map_or(JoinConstraint::None, JoinConstraint::On);
        }
        merged.extend(names.iter().filter(|_| adds_columns).map(|name| name.value.to_lowercase()));
    }
}

fn missing(name: &Ident) -> Ident {
    Ident::with_quote('"', format!("{} that is in just one table on the left of USING", name.value))
}
