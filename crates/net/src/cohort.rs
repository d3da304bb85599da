//! The rule for when a box is late with its work. It owns no clock.
//!
//! A fixed timeout is wrong on some link or some flash. So a box is measured against the others that were given like
//! work at the same time, and nobody is late while most are still at it.

use std::time::Duration;

/// Once no more than `awaited_percent` of a cohort is unfinished, the rest may take `factor` times as long as that took,
/// and the grace. Giving up on a few is cheap and on many is not, so callers have a tolerance for each.
#[derive(Clone, Copy, Debug)]
pub struct Tolerance {
    pub awaited_percent: usize,
    pub factor: f64,
    /// For the scheduling of a healthy box, which does not shrink with the work.
    pub grace: Duration,
}

#[derive(Default)]
pub struct Cohort {
    awaited: usize,
    /// The time and the bytes of each, quickest first.
    finished: Vec<(Duration, u64)>,
}

impl Cohort {
    pub fn new(size: usize) -> Self {
        Self { awaited: size, finished: Vec::new() }
    }

    pub fn join(&mut self) {
        self.awaited += 1;
    }

    /// One has failed, which says nothing about how long the work takes.
    pub fn leave(&mut self) {
        self.awaited -= 1;
    }

    pub fn finish(&mut self, took: Duration, bytes: u64) {
        self.awaited -= 1;
        self.finished.insert(self.finished.partition_point(|&(other, _)| other <= took), (took, bytes));
    }

    pub fn size(&self) -> usize {
        self.finished.len() + self.awaited
    }

    /// Whether so few are left that it is worth the pings to [watch](crate::Watches) them.
    pub fn has_few_left(&self) -> bool {
        self.awaited <= (self.size() / 8).max(1)
    }

    /// How long one with `bytes` to do may take, if any tolerance applies yet.
    pub fn allowance(&self, bytes: u64, tolerances: &[Tolerance]) -> Option<Duration> {
        let mut sizes = Vec::from_iter(self.finished.iter().map(|&(_, bytes)| bytes));
        sizes.sort_unstable();
        let excess = (bytes as f64 / (*sizes.get(sizes.len() / 2)?).max(1) as f64).clamp(1.0, 1e6);
        let allowed = |tolerance: &Tolerance| {
            let enough = self.size() - self.size() * tolerance.awaited_percent / 100;
            let (took, _) = self.finished.get(enough.checked_sub(1)?)?;
            Some(took.mul_f64(tolerance.factor * excess) + tolerance.grace)
        };
        tolerances.iter().filter_map(allowed).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOLERANCES: &[Tolerance] = &[
        Tolerance { awaited_percent: 50, factor: 4.0, grace: Duration::from_millis(100) },
        Tolerance { awaited_percent: 25, factor: 1.5, grace: Duration::from_millis(10) },
    ];

    fn allowance_ms(cohort: &Cohort, bytes: u64) -> Option<u128> {
        cohort.allowance(bytes, TOLERANCES).map(|it| it.as_millis())
    }

    #[test]
    fn the_fewer_are_left_the_sooner_they_are_late_and_larger_work_gets_longer() {
        let mut cohort = Cohort::new(4);
        let mut finish = |ms| {
            cohort.finish(Duration::from_millis(ms), 10);
            allowance_ms(&cohort, 10)
        };
        assert_eq!([100, 200, 300].map(&mut finish), [None, Some(900), Some(460)]);
        assert_eq!([1, 20].map(|bytes| allowance_ms(&cohort, bytes)), [Some(460), Some(910)]);
    }

    #[test]
    fn failures_make_nobody_late() {
        let mut cohort = Cohort::new(4);
        (0..3).for_each(|_| cohort.leave());
        assert_eq!(allowance_ms(&cohort, 10), None);
    }
}
