//! What share of each key a result probably lacks.
//!
//! The schedule names two columns of its output: a key, and a count of input rows. A key's count is compared with the
//! highest that it had in the results just before, and in the last final one. That takes no further job, and a key
//! that is missing altogether shows up too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;
use tokio::time::Instant;
use xorcast_catalog::{Coverage, Job};
use xorcast_model::{NodeId, Window};

use crate::{Error, ErrorKind, Node, Result, api};

const EARLIER_WINDOWS: usize = 4;
const TALLIES_KEPT_MAX: usize = 2 * (EARLIER_WINDOWS + 2);
const OUTPUT_BYTES_MAX: u64 = 32 << 20;
const KEYS_MAX: usize = 20_000;

/// The count of each key.
type Tally = BTreeMap<String, u64>;

/// Those of the results that were asked about last. A result never changes.
#[derive(Default)]
pub(crate) struct Tallies(Mutex<VecDeque<KeptTally>>);

struct KeptTally {
    job_id: String,
    coverage: Coverage,
    tally: Arc<Tally>,
    used_at: Instant,
}

impl Tallies {
    /// Or every box that was once asked would keep them for ever.
    pub fn forget_unused(&self, unused_for: Duration) {
        self.0.lock().retain(|it| it.used_at.elapsed() <= unused_for);
    }
}

impl Node {
    pub async fn missing(&self, job_id: &str) -> Result<api::Missing> {
        self.missing_of(&self.find_job(job_id).await?).await
    }

    pub(super) async fn missing_of(&self, job: &Job) -> Result<api::Missing> {
        // Its sources have vouched for a final result, so nothing is missing from it that no comparison shows.
        let unknown = (!job.is_provisional()).then_some(0.0);
        let overall = |missing_share| api::Missing { missing_share, key_column: None, keys: Vec::new() };
        let (Some(name), Some(window)) = (&job.schedule, job.windows.last()) else { return Ok(overall(unknown)) };
        let before = Some(Window { start_unix_s: window.start_unix_s - 1 });
        let (schedules, recent, last_final) = tokio::try_join!(
            self.catalog.schedules(self.deadline()),
            self.catalog.results(name.clone(), before, false, EARLIER_WINDOWS, self.deadline()),
            self.catalog.results(name.clone(), before, true, 1, self.deadline()),
        )?;
        let mut earlier: Vec<_> = recent.into_iter().chain(last_final).collect();
        earlier.sort_by_key(|job| job.pin.position);
        earlier.dedup_by_key(|job| job.pin.position);
        earlier.retain(|it| windowed_tables(it).eq(windowed_tables(job)));
        let usual_rows = earlier.iter().map(|it| it.pin.window_rows()).max().filter(|_| can_judge(job, &earlier));
        let missing_share = share(job.pin.window_rows(), usual_rows).or(unknown);
        let Some(coverage) = schedules.get(name).and_then(|it| it.coverage.as_ref()) else {
            return Ok(overall(missing_share));
        };
        earlier.retain(|it| it.sql == job.sql && it.format == job.format);
        let tallies = try_join_all(earlier.iter().map(|job| self.tally_of(job, coverage)));
        let (own, tallies) = match try_join(self.tally_of(job, coverage), tallies).await {
            // The result itself must not be held back, and shares that are unknown mislead nobody.
            Err(error) if error.kind == ErrorKind::Invalid || !job.is_provisional() => {
                tracing::warn!(job = ?job.id, %error, "cannot judge the missing shares");
                return Ok(overall(missing_share));
            }
            outcome => outcome?,
        };
        let is_judged = can_judge(job, &earlier);
        let mut usual: BTreeMap<_, _> = own.keys().map(|key| (key, None)).collect();
        for (key, &count) in tallies.iter().flat_map(|tally| tally.iter()) {
            let most = usual.entry(key).or_default();
            *most = Some(count).max(*most);
        }
        let keys = usual.into_iter().map(|(key, usual)| api::KeyShare {
            key: key.clone(),
            missing_share: share(own.get(key).copied().unwrap_or(0), usual.filter(|_| is_judged)).or(unknown),
        });
        Ok(api::Missing { missing_share, key_column: Some(coverage.key.clone()), keys: keys.collect() })
    }

    async fn tally_of(&self, job: &Job, coverage: &Coverage) -> Result<Arc<Tally>> {
        if let Some(kept) = self.tallies.0.lock().iter_mut().find(|it| it.job_id == job.id && it.coverage == *coverage)
        {
            kept.used_at = Instant::now();
            return Ok(kept.tally.clone());
        }
        let file = self.output(&job.id, 0).await?;
        if file.bytes > OUTPUT_BYTES_MAX {
            return Err(Error::invalid(format!("the output is over the limit of {} MiB", OUTPUT_BYTES_MAX >> 20)));
        }
        let (pieces, columns) = (file.pieces.try_collect::<Vec<_>>().await?, coverage.clone());
        let tally = Arc::new(self.cpu.brief(move || tally(&pieces.concat(), &columns)).await?);
        let mut kept = self.tallies.0.lock();
        kept.truncate(TALLIES_KEPT_MAX - 1);
        let (job_id, coverage) = (job.id.clone(), coverage.clone());
        kept.push_front(KeptTally { job_id, coverage, tally: tally.clone(), used_at: Instant::now() });
        Ok(tally)
    }
}

fn windowed_tables(job: &Job) -> impl Iterator<Item = &String> {
    job.pin.tables.keys().filter(|table| !job.pin.versions.contains_key(*table))
}

/// Earlier windows say nothing about a box that they lacked too.
fn can_judge(job: &Job, earlier: &[Job]) -> bool {
    let earlier: Vec<_> = earlier.iter().map(short_boxes).collect();
    short_boxes(job).iter().all(|node| earlier.iter().any(|short| !short.contains(node)))
}

/// The boxes whose rows a job is known to lack. One that has delivered files, and only owes a receipt for them, is not
/// among them, or a grid without receipts would never have an estimate.
fn short_boxes(job: &Job) -> BTreeSet<NodeId> {
    let gaps = &job.pin.gaps;
    let sources = gaps.shortfalls.iter().flat_map(|it| &it.sources);
    let (delivering, short): (Vec<_>, Vec<_>) =
        sources.partition(|(_, it)| it.unnamed_files > 0 && it.awaited_files == 0 && gaps.left_out.is_empty());
    let delivering: BTreeSet<_> = delivering.into_iter().map(|(source, _)| source.node).collect();
    let short = short.into_iter().map(|(source, _)| source.node).chain(gaps.refused_files.iter().map(|it| it.node));
    gaps.missing_boxes.difference(&delivering).copied().chain(short).collect()
}

/// To a hundredth of a percent, rounded up.
fn share(count: u64, usual: Option<u64>) -> Option<f64> {
    let usual = u128::from(usual.filter(|&usual| usual > 0)?);
    Some((usual.saturating_sub(count.into()) * 10_000).div_ceil(usual) as f64 / 1e4)
}

pub(super) fn tally(output: &[u8], coverage: &Coverage) -> Result<Tally> {
    let mut reader = csv::Reader::from_reader(output);
    let header = reader.headers().map_err(Error::invalid)?;
    let column = |name: &String| {
        let position = header.iter().position(|column| column == name);
        position.ok_or_else(|| {
            Error::invalid(format!("the query has no column {name:?}: it has {:?}", Vec::from_iter(header)))
        })
    };
    let (key, count) = (column(&coverage.key)?, column(&coverage.count)?);
    let mut tally = Tally::new();
    for row in reader.records() {
        let row = row.map_err(Error::invalid)?;
        let rows = row[count].parse().map_err(|_| Error::invalid(format!("{:?} is not a count", coverage.count)))?;
        let sum = tally.entry(row[key].to_owned()).or_default();
        *sum = sum.saturating_add(rows);
        if tally.len() > KEYS_MAX {
            return Err(Error::invalid(format!("{:?} has over {KEYS_MAX} values", coverage.key)));
        }
    }
    Ok(tally)
}
