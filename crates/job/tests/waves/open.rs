//! A window whose input grows, with its rounds and its job.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, timeout};
use xorcast_job::{JobSpec, Series};
use xorcast_model::*;
use xorcast_vault::Purpose;

use crate::cluster::*;

pub const ROWS_PER_FILE: usize = 4000;
pub const SETUP: Setup = Setup { rows_per_box: ROWS_PER_FILE, ..SMALL };

/// A window that is open. Box 0 leads.
pub struct Open {
    pub cluster: Cluster,
    pub verb: &'static str,
    pub rng: StdRng,
    pub always_overhears: bool,
    pub rows_per_file: usize,
    pub closes_at: Option<Instant>,
}

impl Open {
    pub async fn start(setup: Setup, verb: &'static str) -> Self {
        Self {
            cluster: Cluster::start(setup).await,
            verb,
            rng: StdRng::seed_from_u64(2),
            always_overhears: false,
            rows_per_file: ROWS_PER_FILE,
            closes_at: None,
        }
    }

    /// A file from each of these boxes, over as many keys.
    pub async fn deliver(&mut self, origins: impl IntoIterator<Item = usize>, keys: u32) {
        self.deliver_keys(origins, &Vec::from_iter(0..keys)).await;
    }

    pub async fn deliver_keys(&mut self, origins: impl IntoIterator<Item = usize>, keys: &[u32]) {
        for origin in origins {
            let rows: Vec<_> =
                (0..self.rows_per_file).map(|_| (*keys.choose(&mut self.rng).unwrap(), self.rng.random())).collect();
            let (chunks, purpose) = (xorcast_toy::chunks(&rows), Purpose::Input { window: Window { start_unix_s: 0 } });
            let put = self.cluster.boxes[origin].vault.put_by(chunks, purpose, None, Some(Digest::of(b"topic")), false);
            self.cluster.objects.push(put.await.unwrap());
            self.cluster.rows.extend(rows);
        }
    }

    pub fn spec(&mut self) -> JobSpec {
        let series = Series {
            name: Digest::of(b"series"),
            topics: [("t".to_owned(), Digest::of(b"topic"))].into(),
            origins: self.cluster.boxes.len(),
            always_overhears: self.always_overhears,
            lasts: Duration::from_secs(900),
            closes_in: self.closes_at.and_then(|at| at.checked_duration_since(Instant::now())),
            ..Default::default()
        };
        let key = Digest::of(&self.rng.random::<[u8; 8]>());
        JobSpec { key, series: Some(series), ..self.cluster.job(self.verb, Shuffle::Coded) }
    }

    /// Of a further schedule.
    pub fn later_spec(&mut self, verb: &str) -> JobSpec {
        let JobSpec { key, series, .. } = self.spec();
        let series = series.map(|it| Series { name: Digest::of(b"later"), ..it });
        JobSpec { key, series, ..self.cluster.job(verb, Shuffle::Coded) }
    }

    pub async fn later_round(&mut self, verb: &str) {
        let (spec, worker) = (self.later_spec(verb), self.cluster.boxes[0].worker.in_background());
        worker.round(spec.clone()).await.unwrap();
        worker.release(spec.key);
    }

    pub async fn later_job(&mut self, verb: &'static str) -> JobStats {
        let spec = self.later_spec(verb);
        self.cluster.check(0, verb, spec).await
    }

    pub async fn try_round(&mut self) -> Result<(), JobError> {
        let (spec, worker) = (self.spec(), &self.cluster.boxes[0].worker);
        let key = spec.key;
        let outcome = timeout(Duration::from_secs(120), worker.round(spec)).await.expect("the round hangs");
        worker.release(key);
        outcome
    }

    pub async fn round(&mut self) {
        self.try_round().await.unwrap();
    }

    /// Three rounds, and then one more file from each box.
    pub async fn fill(&mut self) {
        for _ in 0..3 {
            self.round().await;
            self.deliver(0..self.cluster.boxes.len(), 800).await;
        }
    }

    pub async fn job(&mut self) -> JobStats {
        let spec = self.spec();
        self.cluster.check(0, self.verb, spec).await
    }
}

/// Keys of these slots.
pub fn minutes(slots: &[usize]) -> Vec<u32> {
    let slot_of = |key: u32| xxhash_rust::xxh3::xxh3_64(&key.to_le_bytes()) as usize % engine::SLOTS;
    (0..3000).filter(|&key| slots.contains(&slot_of(key))).collect()
}

pub fn counted(stats: &JobStats, name: &str) -> u64 {
    stats.bytes.get(name).or(stats.counts.get(name)).copied().unwrap_or(0)
}
/// Enough cells, with so few rows for each other, that they import them.
pub const WIDE: Setup = Setup { segments: 5, per_segment: 6, s: 2, rows_per_box: 2000, keys_per_segment: 60, ..SMALL };

impl Open {
    pub async fn wide() -> Self {
        let mut open = Self { rows_per_file: 300, ..Self::start(WIDE, "group").await };
        for _ in 0..2 {
            open.round().await;
            open.deliver(0..30, 300).await;
        }
        open
    }
}
