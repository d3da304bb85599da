//! What the tests that all rows must pass say about the times of each scan. Times count from the window's start.

use std::collections::BTreeMap;

use datafusion::logical_expr::Operator;

use super::value::{Kind, Value};

#[derive(Default)]
pub struct Limits {
    /// No row of the scan is needed from before this, and the SQL asks for those from then on.
    starts_us: BTreeMap<usize, i64>,
    /// The scan's time is at most that of another, or else the window's start, plus so many microseconds.
    ends: Vec<(usize, Option<usize>, i64)>,
}

impl Limits {
    /// Notes `time op bound`.
    pub fn note_end(&mut self, (scan, shift_us): (usize, i64), op: Operator, bound: Value) {
        let (other, latest_us) = match (bound.kind, bound.of_scan()) {
            (Kind::Edge(edge), _) => (None, edge.latest_us),
            (_, Some((other, offset_us))) => (Some(other), offset_us),
            _ => return,
        };
        if matches!(op, Operator::Eq | Operator::Lt | Operator::LtEq) {
            let latest_us = latest_us.saturating_sub(shift_us).saturating_sub((op == Operator::Lt).into());
            self.ends.push((scan, other, latest_us));
        }
    }

    /// This much also holds of a bucket.
    pub fn note_start(&mut self, (scan, shift_us): (usize, i64), op: Operator, bound: Value) {
        if let (Kind::Edge(edge), Operator::Eq | Operator::Gt | Operator::GtEq) = (bound.kind, op) {
            let start_us = self.starts_us.entry(scan).or_insert(i64::MIN);
            *start_us = edge.earliest_us.saturating_sub(shift_us).max(*start_us);
        }
    }

    pub fn earliest_start_us(&self) -> Option<i64> {
        self.starts_us.values().copied().min()
    }

    /// For the scans that have one, the latest time of which a row can matter.
    pub fn ends_us(&self, scans: usize) -> BTreeMap<usize, i64> {
        let mut ends_us = BTreeMap::<usize, i64>::new();
        for _ in 0..scans {
            for &(scan, other, offset_us) in &self.ends {
                let Some(base_us) = other.map_or(Some(0), |it| ends_us.get(&it).copied()) else { continue };
                let end_us = ends_us.entry(scan).or_insert(i64::MAX);
                *end_us = base_us.saturating_add(offset_us).min(*end_us);
            }
        }
        ends_us
    }
}
