//! The leader finds the results that have each key's highest count, and an operator says when a fall is no loss.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_catalog::{
    Command, Examination, Leadership, Normal, NormalChange, PEAKS_MAX, Peak, Rule, SCHEDULER, State, Submission,
};
use xorcast_live::{Highest, Origin, Tally};
use xorcast_model::engine::STAGE_SEMANTICS;
use xorcast_model::{Window, cbor};
use xorcast_vault::{Purpose, VaultError};

use super::no_schedule;
use crate::{Error, ErrorKind, Node, Result, api};

/// A new result's readers get the air first.
const INTERVAL: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(60);
const CHUNK_BYTES: usize = 64 << 10;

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
        let Some(mut examination) = lead.study(move |it| it.examination(&name)).await else { return Ok(()) };
        let further_precedent = examination.further_precedent.take();
        let mut outcome = self.compare_with_peaks(examination).await?;
        if let Some(submission) = further_precedent {
            let submission = Submission { engine: STAGE_SEMANTICS, by: self.stamp(SCHEDULER), ..submission };
            match self.propose_job(&submission).await {
                Ok(_) => outcome.precedents.get_or_insert_default().push(submission.id),
                Err(error) => tracing::debug!(schedule, %error, "cannot count an earlier window"),
            }
        }
        lead.propose(Command::Normal { schedule, change: NormalChange::Examined(outcome) }).await?;
        Ok(())
    }

    async fn compare_with_peaks(&self, examination: Examination) -> Result<Normal> {
        let Examination { coverage, mut outcome, results, after_correction, after_loss, .. } = examination;
        let columns = coverage.clone().unwrap_or_default();
        let stored = match &outcome.highest {
            Some(object) => self.highest_counts(object).await?.filter(|it| it.is_for(&columns)),
            None => Some(Arc::new(Highest::new(&columns))),
        };
        let Some(stored) = stored else { return Ok(after_loss) };
        let mut peaks = Peaks::new(Highest::clone(&stored));
        for (peak, job) in results {
            let tally = match &coverage {
                Some(coverage) => self.try_tally(&job, coverage).await,
                None => Ok(Arc::default()),
            };
            match tally {
                Ok(tally) => {
                    let total = if coverage.is_some() { tally.total() } else { peak.rows.unwrap_or(0) };
                    let counted = Counted { peak, origin: Origin::of(&job), tally, total };
                    peaks = self.cpu.brief(move || peaks.with(counted)).await;
                }
                Err(error) if error.kind == ErrorKind::Unavailable => return Err(error),
                // It lacks the columns, or has been given up. Its counts may have been the highest.
                Err(_) => peaks.has_forgotten = true,
            }
        }
        outcome.peaks = peaks.kept.iter().map(|it| it.peak).collect();
        outcome = if peaks.was_corrected { after_correction } else { outcome };
        outcome.has_forgotten |= peaks.has_forgotten;
        if peaks.rest != *stored {
            let bytes = self.cpu.brief(move || cbor::encode_compressed(&peaks.rest)).await;
            let chunks = bytes.chunks(CHUNK_BYTES).map(|it| bytes.slice_ref(it)).collect();
            match self.vault.put(chunks, Purpose::Result).await {
                Err(VaultError::TooLarge { .. }) => outcome.has_forgotten = true,
                stored => outcome.highest = Some(stored?),
            }
        }
        Ok(outcome)
    }
}

struct Counted {
    peak: Peak,
    origin: Origin,
    tally: Arc<Tally>,
    total: u64,
}

impl Counted {
    fn age(&self) -> (Window, u64) {
        (self.origin.window, self.peak.job)
    }
}

struct Peaks {
    /// Oldest first.
    kept: Vec<Counted>,
    /// The highest counts of those that had to make room.
    rest: Highest,
    has_forgotten: bool,
    /// A window's later result has lower counts than `rest` had of it.
    was_corrected: bool,
}

impl Peaks {
    fn new(rest: Highest) -> Self {
        Self { kept: Vec::new(), rest, has_forgotten: false, was_corrected: false }
    }

    /// Of equal ones the newest stays, which is read anyway.
    fn with(mut self, result: Counted) -> Self {
        self.was_corrected |= self.rest.correct(result.origin.window, &result.tally);
        self.kept.insert(self.kept.partition_point(|it| it.age() < result.age()), result);
        let mut place = 0;
        while place < self.kept.len() {
            if self.has_highest_total(place) || self.leads(place).next().is_some() {
                place += 1;
            } else {
                self.kept.remove(place);
            }
        }
        if self.kept.len() > PEAKS_MAX {
            let lead =
                |place| self.leads(place).map(|(_, own, most)| 1.0 - most as f64 / own as f64).fold(0.0, f64::max);
            let leads = (0..self.kept.len()).filter(|&it| !self.has_highest_total(it)).map(|it| (lead(it), it));
            let (_, least) = leads.min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are too many");
            let mut rest = self.rest.clone();
            self.has_forgotten |= !rest.add(self.leads(least).map(|(key, own, _)| (key, own)), self.kept[least].origin);
            self.rest = rest;
            self.kept.remove(least);
        }
        self
    }

    fn others(&self, place: usize) -> impl Iterator<Item = &Counted> {
        self.kept[..place].iter().chain(&self.kept[place + 1..])
    }

    fn has_highest_total(&self, place: usize) -> bool {
        self.kept[place].total > self.others(place).map(|it| it.total).max().unwrap_or(0)
    }

    /// Each key whose count is above those of all the others: with that, and the highest of theirs.
    fn leads(&self, place: usize) -> impl Iterator<Item = (&str, u64, u64)> {
        let most = move |key| self.others(place).filter_map(|it| it.tally.get(key)).max().unwrap_or(0);
        self.kept[place].tally.iter().map(move |(key, own)| (key, own, most(key))).filter(|it| it.1 > it.2)
    }
}

#[cfg(test)]
mod tests {
    use xorcast_catalog::Coverage;

    use super::*;

    fn counted(job: u64, start_unix_s: i64, counts: &[u64]) -> Counted {
        let tally: Tally = BTreeMap::from_iter(counts.iter().enumerate().map(|it| (it.0.to_string(), *it.1))).into();
        let origin = Origin { window: Window { start_unix_s }, sql: 0, lookups: 0 };
        Counted { peak: Peak { job, rows: None }, origin, total: tally.total(), tally: tally.into() }
    }

    fn after(results: impl IntoIterator<Item = Vec<u64>>) -> Peaks {
        let none = Peaks::new(Highest::new(&Coverage::default()));
        (0..).zip(results).fold(none, |peaks, (job, counts)| peaks.with(counted(job, job as i64, &counts)))
    }

    /// Gives the places of the peaks among the results.
    fn peaks(results: impl IntoIterator<Item = Vec<u64>>) -> (Vec<u64>, bool) {
        let peaks = after(results);
        (peaks.kept.iter().map(|it| it.peak.job).collect(), peaks.has_forgotten)
    }

    fn highest(peaks: &Peaks, key: usize) -> Option<u64> {
        let [rest, _] = peaks.rest.split(|_| true);
        peaks.kept.iter().map(|it| &*it.tally).chain([&rest]).filter_map(|it| it.get(&key.to_string())).max()
    }

    fn one_high(high: usize) -> Vec<u64> {
        Vec::from_iter((0..=PEAKS_MAX).map(|key| 100 + if key == high { 1 + high.abs_diff(3) as u64 } else { 0 }))
    }

    #[test]
    fn a_fall_is_kept_though_other_keys_grow_by_more() {
        assert_eq!(peaks([vec![10, 10], vec![10, 10], vec![4, 10], vec![4, 50], vec![4, 60]]), (vec![1, 4], false));
        assert_eq!(peaks([vec![10, 10], vec![4, 10], vec![10, 11]]), (vec![2], false));
    }

    #[test]
    fn of_too_many_peaks_the_slightest_leaves_its_counts() {
        assert_eq!(peaks((0..=PEAKS_MAX).map(one_high)), (vec![0, 1, 2, 4, 5, 6, 7, 8], false));
        assert_eq!(highest(&after((0..=PEAKS_MAX).map(one_high)), 3), Some(101));
    }

    #[test]
    fn every_highest_count_and_the_highest_total_outlast_any_noise() {
        let noise = |it: (u32, usize)| u64::from(xorcast_model::Digest::of(&cbor::encode(&it)).0[0]);
        let results = Vec::from_iter((0..200).map(|window| Vec::from_iter((0..60).map(|key| noise((window, key))))));
        let peaks = after(results.clone());
        assert!(peaks.kept.len() <= PEAKS_MAX && !peaks.has_forgotten);
        (0..60).for_each(|key| assert_eq!(highest(&peaks, key), results.iter().map(|it| it[key]).max(), "key {key}"));
        assert_eq!(peaks.kept.iter().map(|it| it.total).max(), results.iter().map(|it| it.iter().sum()).max());
    }

    #[test]
    fn a_stored_count_goes_when_its_window_is_revised_to_less() {
        let revised = |counts: &[u64]| after((0..=PEAKS_MAX).map(one_high)).with(counted(99, 3, counts));
        let [same, less] = [&one_high(3)[..], &[100; 9]].map(revised);
        assert_eq!([same, less].map(|it| (it.was_corrected, highest(&it, 3))), [(false, Some(101)), (true, Some(100))]);
    }
}
