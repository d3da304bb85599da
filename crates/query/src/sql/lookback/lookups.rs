//! Notes how rows pick a lookup table's rows. Rows that pick one by their time may meet by it, in any number of windows.

use std::collections::{BTreeMap, HashSet};

use datafusion::logical_expr::Operator;
use itertools::Itertools;

use super::flow::Scans;
use super::moment::{Moment, Reach};

/// By their scans.
#[derive(Default)]
pub struct Lookups(BTreeMap<Scans, Use>);

#[derive(Default)]
struct Use {
    table: String,
    /// The scans whose times pick its rows.
    timed_by: Scans,
    /// Its rows are also picked by something like a meter's name.
    is_named: bool,
    /// Each of its rows is picked in one window.
    is_pinned: bool,
    /// How each scan's time is held against its times.
    tests: BTreeMap<Scans, HashSet<(Operator, u64)>>,
}

impl Lookups {
    pub fn add(&mut self, scan: Scans, table: &str) {
        self.0.insert(scan, Use { table: table.to_owned(), ..Use::default() });
    }

    fn behind(&mut self, value: Moment) -> impl Iterator<Item = &mut Use> {
        self.0.iter_mut().filter(move |(scan, _)| **scan & value.lookups != 0).map(|(_, it)| it)
    }

    pub fn note_comparison(&mut self, left: Moment, op: Operator, right: Moment) {
        for (own, op, other) in [(left, op, right), (right, op.swap().unwrap_or(op), left)] {
            for it in self.behind(own).filter(|_| own.is_looked_up) {
                if other.rows != 0 {
                    it.tests.entry(other.rows).or_default().insert((op, own.form));
                }
            }
        }
    }

    /// Of a test that all rows must pass.
    pub fn note_required(&mut self, test: Moment) {
        self.behind(test).for_each(|it| it.timed_by |= test.labelled);
    }

    pub fn note_required_equality(&mut self, left: Moment, right: Moment) {
        for (own, other) in [(left, right), (right, left)] {
            for it in self.behind(own) {
                it.is_named |= !other.is_time() && other.labelled == 0;
                it.is_pinned |= other.rows != 0 && other.peers == Reach::None;
            }
        }
    }

    /// The scans for some period of whose times this value is a name.
    pub fn labelled_by(&self, value: Moment) -> Scans {
        let uses = self.0.iter().filter(|(scan, _)| **scan & value.lookups != 0).map(|(_, it)| it);
        let periods = uses.filter(|it| !it.is_pinned && (value.is_looked_up || !it.is_named));
        periods.fold(value.labelled, |all, it| all | it.timed_by)
    }

    /// Pairs of scans that are held against different instants of one table, or against one period.
    pub fn distant_pairs(&self) -> Vec<(Scans, Scans)> {
        let all = self.0.values().flat_map(|it| it.tests.iter().map(move |(&rows, tests)| (it, rows, tests)));
        let distant = all.tuple_combinations().filter(|((a, _, of_a), (b, _, of_b))| match std::ptr::eq(*a, *b) {
            true => of_a != of_b || !a.is_pinned,
            false => a.table == b.table && of_a != of_b && a.is_pinned && b.is_pinned,
        });
        distant.map(|((_, a, _), (_, b, _))| (a, b)).filter(|(a, b)| a & b == 0).collect()
    }
}
