//! What share of each key a result probably lacks.
//!
//! The schedule names two columns of its output: a key, and a count of input rows. A key's count is compared with the
//! highest that it had in earlier results. That takes no further job, and a key that is missing altogether shows up too.
//! A third column may say what is due instead.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{OptionFuture, join_all, join4, try_join};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xorcast_archive::place_of;
use xorcast_catalog::{Baseline, Baselines, COUNTED_BYTES_MAX, Coverage, Evidence, Job, Peers, Rule, Usual};
use xorcast_live::{Highest, Origin, Tally};
use xorcast_model::engine::{Engine, KeyOrigin, OutputFormat};
use xorcast_model::{Digest, Object, cbor};
use xorcast_net::Class;
use xorcast_vault::{Unread, margin};

use crate::{Error, ErrorKind, Node, Result, api};

const TALLIES_KEPT_MAX: usize = 64;
/// In all of them, which is about 60 MB.
const KEYS_KEPT_MAX: usize = 2_400_000;
const HIGHEST_KEPT_MAX: usize = 4;
/// How often the keepers of an output that is slow to come are asked whether they are there.
const REACH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Those of the results that were asked about last. A result never changes.
#[derive(Default)]
pub(crate) struct Tallies(Mutex<VecDeque<KeptTally>>, Mutex<VecDeque<(Digest, Arc<Highest>, Instant)>>);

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
        self.1.lock().retain(|(.., fetched_at)| fetched_at.elapsed() <= unused_for);
    }
}

impl Node {
    /// From the key, count and expected columns that a request names, or else those that its schedule has.
    pub(super) fn coverage(
        &self,
        named: [Option<String>; 3],
        kept: Option<Coverage>,
        header: &[u8],
        origins: &[KeyOrigin],
    ) -> Result<Option<Coverage>> {
        let knows_shares = self.catalog.rules().has(Rule::KnownShares);
        let check = |it: &Coverage| it.of_expected().iter().chain([it]).try_for_each(|it| tally(header, it).map(drop));
        let coverage = match named {
            [None, None, None] => kept.filter(|it| check(it).is_ok()),
            [_, _, Some(_)] if !knows_shares => {
                return Err(Error::new(ErrorKind::NotNow, "an expected column needs the upgrade to be finalized"));
            }
            [Some(key), Some(count), expected] => {
                let expected = expected.or(kept.filter(|it| check(it).is_ok()).and_then(|it| it.expected));
                Some(Coverage { key, count, expected: expected.filter(|it| !it.is_empty()), key_origin: None })
            }
            _ => return Err(Error::invalid("missing shares need a key column and a count column")),
        };
        let Some(coverage) = coverage else { return Ok(None) };
        check(&coverage)?;
        let origin = place_of(header, &coverage.key).and_then(|place| origins.get(place).copied());
        Ok(Some(Coverage { key_origin: origin.filter(|_| knows_shares), ..coverage }))
    }

    pub async fn missing(&self, job_id: &str) -> Result<api::Missing> {
        self.missing_of(&self.find_job(job_id).await?).await
    }

    pub(super) async fn missing_of(&self, job: &Job) -> Result<api::Missing> {
        let (schedules, baselines) =
            try_join(self.catalog.schedules(self.deadline()), self.catalog.baselines(job.id.clone(), self.deadline()))
                .await?;
        let coverage = job.schedule.as_ref().and_then(|name| schedules.get(name)?.coverage.as_ref());
        self.compare_counts(job, coverage, &baselines).await
    }

    async fn compare_counts(
        &self,
        job: &Job,
        coverage: Option<&Coverage>,
        baselines: &Baselines,
    ) -> Result<api::Missing> {
        let overall = |missing_share| api::Missing { missing_share, key_column: None, keys: Vec::new() };
        let missing_share = baselines.share_of_rows(job);
        let Some(coverage) = coverage else { return Ok(overall(missing_share)) };
        if let Some(expected) = coverage.of_expected() {
            return Ok(self.missing_as_stated(job, coverage, &expected, baselines).await.unwrap_or(overall(None)));
        }
        let peers = baselines.peers(job);
        let (moves, Peers { alike, others, span_lookups, .. }) = (baselines.moves(job, &peers, coverage), peers);
        // The result itself must not be held back, and shares that are unknown mislead nobody.
        let tally = async |job: &Job| self.tally_in_reach(job, coverage).await;
        let tally_all = |results: &[&'_ Baseline]| {
            join_all(Vec::from_iter(results.iter().map(|it| it.0.clone()).map(async |it| tally(&it).await)))
        };
        let stored = OptionFuture::from(baselines.highest.as_ref().map(async |it| {
            let highest = self.highest_in_reach(it).await.filter(|it| it.is_for(coverage))?;
            let own = Origin::of(job);
            Some(highest.split(|it| it.window < own.window && it.has_query_of(own, span_lookups)))
        }));
        let (own, tallies, other_tallies, stored) =
            join4(tally(job), tally_all(&alike), tally_all(&others), stored).await;
        let lacks_peak = matches!(stored, Some(None))
            || alike.iter().zip(&tallies).any(|((it, _), tally)| tally.is_none() && baselines.lasting.contains(&it.id));
        let has_all = tallies.iter().all(Option::is_some);
        let Some(own) = own.filter(|_| has_all || job.is_provisional()) else { return Ok(overall(missing_share)) };
        let (alike, mut tallies): (Vec<_>, Vec<_>) =
            alike.into_iter().zip(tallies).filter_map(|(it, tally)| Some((it, tally?))).unzip();
        // A provisional result is judged by those that are in reach.
        let counted = (vec![true; alike.len()], Vec::from_iter(other_tallies.iter().map(Option::is_some)));
        let evidence =
            baselines.evidence(job, &alike).unless_partial(lacks_peak).unless_uncounted(&counted.0, &counted.1);
        let mut other_tallies = Vec::from_iter(other_tallies.into_iter().flatten());
        // The query counts a corrected reading once, and the input has it twice.
        let total = |tally: &Arc<Tally>| tally.total();
        let usual_total =
            Usual { alike: tallies.iter().map(total).max(), other: other_tallies.iter().map(total).max(), moved: None };
        let missing_share =
            usual_total.alike.filter(|_| has_all).map_or(missing_share, |_| evidence.share(total(&own), usual_total));
        // They are of many results, so they have no total.
        if let Some([alike, others]) = stored.flatten() {
            tallies.push(alike.into());
            other_tallies.push(others.into());
        }
        let keys = BTreeSet::from_iter(tallies.iter().chain(&other_tallies).chain([&own]).flat_map(|it| it.keys()));
        let most = |tallies: &[Arc<Tally>], key| tallies.iter().filter_map(|it| it.get(key)).max();
        let (evidence, moved) = moves.map_or((evidence, None), |it| it.leave(evidence, own.total(), usual_total));
        let keys = keys.into_iter().map(|key| {
            let usual = Usual { alike: most(&tallies, key), other: most(&other_tallies, key), moved };
            api::KeyShare { key: key.to_owned(), missing_share: evidence.share(own.get(key).unwrap_or(0), usual) }
        });
        Ok(api::Missing { missing_share, key_column: Some(coverage.key.clone()), keys: keys.collect() })
    }

    /// Of a key that has no row any more, the query says nothing.
    async fn missing_as_stated(
        &self,
        job: &Job,
        coverage: &Coverage,
        expected: &Coverage,
        baselines: &Baselines,
    ) -> Option<api::Missing> {
        let (own, due) = (self.tally_in_reach(job, coverage).await?, self.tally_in_reach(job, expected).await?);
        let earlier = baselines.earlier.iter().filter(|(it, _)| it.sql == job.sql).map(|(it, _)| it.clone());
        let earlier = join_all(Vec::from_iter(earlier.map(async |it| self.tally_in_reach(&it, expected).await))).await;
        let keys = BTreeSet::from_iter(earlier.iter().flatten().chain([&due]).flat_map(|it| it.keys()));
        let share = |count, due| Evidence::of_stated(job).share(count, Usual::stated(due)?);
        let present = due.iter().map(|(key, due)| own.get(key).unwrap_or(0).min(due)).fold(0, u64::saturating_add);
        let missing_share =
            share(present, due.total()).filter(|&it| it > 0.0 || keys.iter().all(|it| due.get(it) > Some(0)));
        let keys = keys.into_iter().map(|key| api::KeyShare {
            key: key.to_owned(),
            missing_share: own.get(key).zip(due.get(key)).and_then(|(count, due)| share(count, due)),
        });
        Some(api::Missing { missing_share, key_column: Some(coverage.key.clone()), keys: keys.collect() })
    }

    pub(crate) async fn tally_in_reach(&self, job: &Job, coverage: &Coverage) -> Option<Arc<Tally>> {
        let tally = self.try_tally(job, coverage).await;
        tally.inspect_err(|error| tracing::debug!(job = ?job.id, %error, "cannot count a result's keys")).ok()
    }

    pub(super) async fn try_tally(&self, job: &Job, coverage: &Coverage) -> Result<Arc<Tally>> {
        tokio::select! { biased;
            tally = self.tally_of(job, coverage) => tally,
            () = self.until_out_of_reach(job.stored_objects().cloned().collect()) => {
                Err(Error::unavailable("its output is out of reach"))
            }
        }
    }

    async fn highest_in_reach(&self, object: &Object) -> Option<Arc<Highest>> {
        tokio::select! { biased;
            highest = self.highest_counts(object) => highest.ok().flatten(),
            () = self.until_out_of_reach(vec![object.clone()]) => None,
        }
    }

    /// `None` if they are lost for good.
    pub(crate) async fn highest_counts(&self, object: &Object) -> Result<Option<Arc<Highest>>> {
        if let Some((_, kept, _)) = self.tallies.1.lock().iter().find(|it| it.0 == object.digest) {
            return Ok(Some(kept.clone()));
        }
        let chunks = match self.vault.fetch_all(Class::Output, object).await {
            Ok(chunks) => chunks,
            Err(_) if self.vault.unreadable(vec![object]).await?.get(&object.id) == Some(&Unread::Lost) => {
                return Ok(None);
            }
            Err(error) => return Err(error.into()),
        };
        let read = self.cpu.brief(move || cbor::decode_compressed::<Highest>(&chunks.concat())).await;
        let Ok(highest) = read.map(Arc::new) else { return Ok(None) };
        let mut kept = self.tallies.1.lock();
        kept.truncate(HIGHEST_KEPT_MAX - 1);
        kept.push_front((object.digest, highest.clone(), Instant::now()));
        Ok(Some(highest))
    }

    async fn until_out_of_reach(&self, objects: Vec<Object>) {
        loop {
            sleep(REACH_CHECK_INTERVAL).await;
            let words = self.vault.words_of_keepers(&objects).await;
            if objects.iter().any(|it| margin(it, |node| words.get(&(it.id, node)) != Some(&true)) < 0) {
                return;
            }
        }
    }

    async fn tally_of(&self, job: &Job, coverage: &Coverage) -> Result<Arc<Tally>> {
        if let Some(kept) = self.tallies.0.lock().iter_mut().find(|it| it.job_id == job.id && it.coverage == *coverage)
        {
            kept.used_at = Instant::now();
            return Ok(kept.tally.clone());
        }
        let file = self.output_of(job, 0)?;
        if file.bytes > COUNTED_BYTES_MAX {
            return Err(Error::invalid(format!("the output is over the limit of {} MiB", COUNTED_BYTES_MAX >> 20)));
        }
        let (pieces, columns) = (file.pieces.try_collect::<Vec<_>>().await?, coverage.clone());
        let (engine, format) = (self.engine.clone(), file.format);
        let count = move || match format {
            OutputFormat::Csv => tally(&pieces.concat(), &columns),
            OutputFormat::Parquet => {
                let text = counts_as_csv(&*engine, pieces.concat().into(), &columns)?;
                tally(&text.ok_or_else(|| Error::invalid("its keys cannot be counted"))?, &columns)
            }
        };
        let tally = Arc::new(self.cpu.brief(count).await?);
        let mut kept = self.tallies.0.lock();
        kept.make_contiguous().sort_by_key(|it| std::cmp::Reverse(it.used_at));
        kept.truncate(TALLIES_KEPT_MAX - 1);
        let mut keys = tally.len();
        kept.retain(|it| {
            keys += it.tally.len();
            keys <= KEYS_KEPT_MAX
        });
        let (job_id, coverage) = (job.id.clone(), coverage.clone());
        kept.push_front(KeptTally { job_id, coverage, tally: tally.clone(), used_at: Instant::now() });
        Ok(tally)
    }
}

pub(super) fn counts_as_csv(engine: &dyn Engine, parquet: Bytes, coverage: &Coverage) -> Result<Option<Vec<u8>>> {
    Ok(engine.columns_as_csv(parquet, &[&coverage.key, &coverage.count], COUNTED_BYTES_MAX as usize)?)
}

pub(super) fn tally(output: &[u8], coverage: &Coverage) -> Result<Tally> {
    xorcast_live::tally(output, coverage).map_err(Error::invalid)
}
