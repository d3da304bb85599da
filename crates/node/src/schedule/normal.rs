//! The leader finds the results that have each key's highest count, and an operator says when a fall is no loss.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_catalog::{Command, Examination, Leadership, NormalChange, PEAKS_MAX, Peak, Rule, State};
use xorcast_live::Tally;
use xorcast_model::Window;

use super::no_schedule;
use crate::{Error, ErrorKind, Node, Result, api};

/// A new result's readers get the air first.
const INTERVAL: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(60);

impl Node {
    /// Results from that window on are no longer compared with earlier ones.
    pub async fn accept_counts(&self, who: &str, request: api::AcceptCounts) -> Result<api::AcceptCounts> {
        let api::AcceptCounts { name, from } = request;
        let schedule = self.find_schedule(&name).await?.ok_or_else(|| no_schedule(&name))?.schedule;
        if !self.catalog.rules().has(Rule::KnownShares) {
            return Err(Error::new(ErrorKind::NotNow, "that needs the upgrade to be finalized"));
        }
        let from: Window = from.parse().map_err(Error::invalid)?;
        let from = Window::containing(from.start_unix_s, schedule.window_s);
        if from.start_unix_s > self.grid_unix_ms().await? / 1000 {
            return Err(Error::invalid(format!("window {from} has not begun")));
        }
        let change = NormalChange::Accept { from, by: self.stamp(who) };
        self.propose(Command::Normal { schedule: name.clone(), change }).await?;
        Ok(api::AcceptCounts { name, from: from.to_string() })
    }

    /// For as long as this box leads.
    pub(crate) async fn keep_examining(&self, lead: &Leadership) {
        let mut failed = BTreeMap::<String, Instant>::new();
        loop {
            sleep(INTERVAL).await;
            failed.retain(|_, at| at.elapsed() < RETRY_DELAY);
            for name in lead.state(State::unexamined_schedules) {
                if !failed.contains_key(&name)
                    && let Err(error) = self.examine(lead, name.clone()).await
                {
                    tracing::debug!(schedule = name, %error, "cannot examine a result's counts");
                    failed.insert(name, Instant::now());
                }
            }
        }
    }

    async fn examine(&self, lead: &Leadership, schedule: String) -> Result<()> {
        let name = schedule.clone();
        let Some(Examination { coverage, mut outcome, results }) = lead.study(move |it| it.examination(&name)).await
        else {
            return Ok(());
        };
        let mut peaks = Peaks::default();
        for (peak, job) in results {
            let tally = match &coverage {
                Some(coverage) => self.try_tally(&job, coverage).await,
                None => Ok(Arc::default()),
            };
            match tally {
                Ok(tally) => {
                    let total = if coverage.is_some() { tally.total() } else { peak.rows.unwrap_or(0) };
                    let counted = Counted { peak, age: (job.windows.last().copied(), peak.job), tally, total };
                    peaks = self.cpu.brief(move || peaks.with(counted)).await;
                }
                Err(error) if error.kind == ErrorKind::Unavailable => return Err(error),
                // It lacks the columns, or has been given up. Its counts may have been the highest.
                Err(_) => peaks.has_forgotten = true,
            }
        }
        outcome.peaks = peaks.kept.iter().map(|it| it.peak).collect();
        outcome.has_forgotten |= peaks.has_forgotten;
        lead.propose(Command::Normal { schedule, change: NormalChange::Examined(outcome) }).await?;
        Ok(())
    }
}

struct Counted {
    peak: Peak,
    age: (Option<Window>, u64),
    tally: Arc<Tally>,
    total: u64,
}

#[derive(Default)]
struct Peaks {
    /// Oldest first.
    kept: Vec<Counted>,
    has_forgotten: bool,
}

impl Peaks {
    /// Of equal ones the newest stays, which is read anyway.
    fn with(mut self, result: Counted) -> Self {
        self.kept.insert(self.kept.partition_point(|it| it.age < result.age), result);
        let mut place = 0;
        while place < self.kept.len() {
            if self.leads(place).next().is_some() {
                place += 1;
            } else {
                self.kept.remove(place);
            }
        }
        if self.kept.len() > PEAKS_MAX {
            let leads = (0..self.kept.len()).map(|place| (self.leads(place).fold(0.0, f64::max), place));
            let (_, least) = leads.min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are too many");
            self.kept.remove(least);
            self.has_forgotten = true;
        }
        self
    }

    /// For each count that is above those of all the others, the share by which it is.
    fn leads(&self, place: usize) -> impl Iterator<Item = f64> {
        let (own, others) = (&self.kept[place], move || self.kept[..place].iter().chain(&self.kept[place + 1..]));
        let of_keys =
            own.tally.iter().map(move |(key, count)| (count, others().filter_map(|it| it.tally.get(key)).max()));
        let counts = [(own.total, others().map(|it| it.total).max())].into_iter().chain(of_keys);
        counts.filter_map(|(own, most)| {
            Some(own.checked_sub(most.unwrap_or(0)).filter(|&it| it > 0)? as f64 / own as f64)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives the places of the peaks among the results.
    fn peaks(results: impl IntoIterator<Item = Vec<u64>>) -> (Vec<u64>, bool) {
        let peaks = (0..).zip(results).fold(Peaks::default(), |peaks, (job, counts)| {
            let tally: Tally =
                BTreeMap::from_iter(counts.into_iter().enumerate().map(|it| (it.0.to_string(), it.1))).into();
            peaks.with(Counted {
                peak: Peak { job, rows: None },
                age: (None, job),
                total: tally.total(),
                tally: tally.into(),
            })
        });
        (peaks.kept.iter().map(|it| it.peak.job).collect(), peaks.has_forgotten)
    }

    #[test]
    fn a_fall_is_kept_though_other_keys_grow_by_more() {
        assert_eq!(peaks([vec![10, 10], vec![10, 10], vec![4, 10], vec![4, 50], vec![4, 60]]), (vec![1, 4], false));
        assert_eq!(peaks([vec![10, 10], vec![4, 10], vec![10, 11]]), (vec![2], false));
    }

    #[test]
    fn of_too_many_peaks_the_slightest_is_forgotten_and_that_is_said() {
        let one_high = |high: usize| {
            Vec::from_iter((0..=PEAKS_MAX).map(|key| 100 + if key == high { 1 + high.abs_diff(3) as u64 } else { 0 }))
        };
        assert_eq!(peaks((0..=PEAKS_MAX).map(one_high)), (vec![0, 1, 2, 4, 5, 6, 7, 8], true));
    }
}
