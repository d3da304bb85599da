//! Narrows an open stage's key to what it shares with the next operator's, so that one shuffle serves both.
//!
//! That is always right: rows that agreed on the whole key agree on any function of it. Whether it is quick depends on the
//! data, so each narrowing is a [bet](Bets) that the run may lose.

use arrow::datatypes::DataType;
use datafusion::logical_expr::{Expr, LogicalPlan, SortExpr};
use itertools::Itertools;
use xorcast_model::engine::{Bets, StageId};

use super::flow::Keyed;
use super::{BETS_FROM_BIT, Cutter, SHORT_ROWS_BET, key};

impl Cutter<'_> {
    /// Says whether rows that agree on `exprs` are now in one task. The key may be narrower even if they are not.
    pub(super) fn narrow(&mut self, keyed: &mut Keyed, exprs: &[Expr]) -> bool {
        if keyed.has_together(exprs) {
            return true;
        }
        let shared = keyed.shared_with(exprs);
        // A window has too few times for its boxes, and they come one after the other.
        if keyed.is_lent || shared.iter().all(|part| keyed.is_time(part)) {
            return false;
        }
        let times = keyed.times();
        if times.is_empty() || shared.iter().any(|part| keyed.is_time(part)) {
            return self.bet_on_key(keyed, shared);
        }
        if keyed.bets.small_results == 0 {
            keyed.bets.small_results = self.bet().unwrap_or(0);
        }
        if keyed.bets.small_results == 0 && self.bet_on_key(keyed, shared.clone()) {
            return true;
        }
        // The slots stay. The stage that follows then finds its rows on the segments that it would choose.
        let timed = shared.into_iter().chain(times).collect_vec();
        if timed.len() < keyed.key.len() {
            self.bet_on_key(keyed, timed);
        }
        false
    }

    /// Prepares the last stage for the output's order. Returns how many of the order's columns say which task has a row, if
    /// tasks can print their own results.
    pub(super) fn narrow_for_output(&mut self, keyed: &mut Keyed, order: &[SortExpr]) -> Option<usize> {
        let exprs = order.iter().map(|key| key.expr.clone()).collect_vec();
        let has_one_name = keyed.key.len() <= keyed.times().len() + 1;
        if !(has_one_name && has_one_row_for_each_key(keyed)) {
            self.narrow(keyed, &exprs[..exprs.len().min(1)]);
        }
        let columns = (1..=exprs.len()).find(|&columns| keyed.has_together(&exprs[..columns]))?;
        let is_plain = |expr: &Expr| key::type_of(expr, keyed.plan.schema()).is_some_and(|it| sorts_as_bytes(&it));
        if keyed.is_in_one_place() || has_one_row_for_each_key(keyed) || !exprs[..columns].iter().all(is_plain) {
            return None;
        }
        keyed.bets.prints = self.bet()?;
        Some(columns)
    }

    fn bet_on_key(&mut self, keyed: &mut Keyed, key: Vec<Expr>) -> bool {
        let Some(bet) = self.bet() else { return false };
        (keyed.key, keyed.bets) = (key, Bets { even_key: bet, ..keyed.bets });
        true
    }

    /// The bit that stands for the next bet, unless that is lost. So is any for which an id has no room.
    fn bet(&mut self) -> Option<StageId> {
        let bit = StageId::checked_shl(1, BETS_FROM_BIT + self.bets).filter(|&it| it != SHORT_ROWS_BET)?;
        self.bets += 1;
        self.answers |= self.sizes.behind & bit;
        (self.sizes.behind & bit == 0).then_some(bit)
    }
}

/// A guess, on which only speed depends.
fn has_one_row_for_each_key(keyed: &Keyed) -> bool {
    let mut node = &keyed.plan;
    while let LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::Window(_) = node {
        node = node.inputs()[0];
    }
    let LogicalPlan::Aggregate(last) = node else { return false };
    last.group_expr.len() == keyed.key.len() && !matches!(last.group_expr[..], [Expr::GroupingSet(_)])
}

/// Values are equal only if their bytes are, and SQL orders them as arrow's rows do.
fn sorts_as_bytes(data_type: &DataType) -> bool {
    data_type.is_string()
        || data_type.is_integer()
        || data_type.is_decimal()
        || matches!(data_type, DataType::Boolean | DataType::Date32 | DataType::Timestamp(..))
}
