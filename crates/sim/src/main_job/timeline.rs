//! When each step between the close and the result took place.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use tokio::time::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    Listed,
    Receipt,
    Struck,
    Elected,
    Pinned,
    Mapped,
    Coded,
    Plain,
    Reduced,
    Printed,
    Written,
    Ended,
    Heard,
}

impl Step {
    fn describe(self) -> &'static str {
        match self {
            Self::Listed => "a file is listed",
            Self::Receipt => "a receipt is in the log",
            Self::Struck => "the leader is struck",
            Self::Elected => "a new leader serves",
            Self::Pinned => "a job is pinned",
            Self::Mapped => "map, in rows",
            Self::Coded => "coded exchange, in bytes",
            Self::Plain => "plain exchange, in bytes",
            Self::Reduced => "reduce, in rows",
            Self::Printed => "print, in lines",
            Self::Written => "output is sent, in bytes",
            Self::Ended => "a job commits or ends",
            Self::Heard => "the client hears",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Timeline {
    close: Option<Instant>,
    /// How much of each step there was, by the time since the close.
    steps: BTreeMap<Step, BTreeMap<Duration, u64>>,
}

impl Timeline {
    pub fn begin(&mut self) {
        self.close = Some(Instant::now());
    }

    pub fn since_close(&self) -> Option<Duration> {
        self.close.map(|it| it.elapsed())
    }

    pub fn last_listing(&self) -> Option<Duration> {
        self.steps.get(&Step::Listed)?.keys().next_back().copied()
    }

    /// Of all rows that were reduced after the close.
    pub fn share_reduced_before_the_pin(&self) -> Option<f64> {
        let (pinned_at, reduced) = (self.steps.get(&Step::Pinned)?.keys().next()?, self.steps.get(&Step::Reduced)?);
        Some(reduced.range(..pinned_at).map(|it| it.1).sum::<u64>() as f64 / reduced.values().sum::<u64>() as f64)
    }

    pub fn add(&mut self, other: &Self) {
        for (&step, amounts) in &other.steps {
            amounts
                .iter()
                .for_each(|(&at, amount)| *self.steps.entry(step).or_default().entry(at).or_default() += amount);
        }
    }

    pub fn note(&mut self, step: Step, amount: u64) {
        if let Some(at) = self.since_close().filter(|_| amount > 0) {
            *self.steps.entry(step).or_default().entry(at).or_default() += amount;
        }
    }
}

impl fmt::Display for Timeline {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{:28} {:>6} {:>6} {:>6} {:>6} {:>11}",
            "seconds from the close", "first", "half", "95%", "last", "in all"
        )?;
        for (step, amounts) in &self.steps {
            let total: u64 = amounts.values().sum();
            write!(f, "{:28}", step.describe())?;
            for percent in [0, 50, 95, 100] {
                let mut sum = 0;
                let reached = amounts.iter().find(|&(_, amount)| {
                    sum += amount;
                    sum * 100 >= total * percent
                });
                write!(f, " {:6.2}", reached.map_or(0.0, |(at, _)| at.as_secs_f64()))?;
            }
            writeln!(f, " {total:11}")?;
        }
        Ok(())
    }
}
