//! The leader writes the briefing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Coverage, Evidence, Job, Leadership, RankedSchedule};
use xorcast_model::{Object, cbor};

use crate::briefing::{Sealed, Stamp};
use crate::shares::{Counted, query_of};
use crate::{Briefing, Highest, Live, Origin, Tally, Usual, history};

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(10);
/// The history has thousands of windows, and its newest have live results too.
const LISTING_INTERVAL: Duration = Duration::from_secs(5);
/// A new result's readers get the air first.
const TALLY_INTERVAL: Duration = Duration::from_secs(2);
const TALLY_RETRY_DELAY: Duration = Duration::from_secs(60);

type Usuals = Mutex<BTreeMap<String, Arc<Usual>>>;

impl Live {
    /// Keeps the briefing up to date. `tally` counts the keys of a result, and `read` fetches stored counts. Drop it when the
    /// leadership is lost.
    pub async fn brief<F, G>(&self, lead: &Leadership, tally: impl Fn(Job, Coverage) -> F, read: impl Fn(Object) -> G)
    where
        G: Future<Output = Option<Arc<Highest>>>,
        F: Future<Output = Option<Arc<Tally>>>,
    {
        let usuals = Mutex::new(self.briefing().usual.clone());
        tokio::join!(biased; self.write(lead, &usuals), self.count(lead, &usuals, tally, read));
    }

    async fn write(&self, lead: &Leadership, usuals: &Usuals) {
        // An earlier leader may have given out editions that this box never got, so each term begins with a new one.
        let (mut written, mut confirmed_at) = (None::<Briefing>, Instant::now());
        let mut listed_at = None::<Instant>;
        loop {
            sleep(LOOK_INTERVAL).await;
            if self.briefing().all_schedules().is_empty() && lead.state(|state| state.schedules().is_empty()) {
                continue;
            }
            let (heard_unix_ms, usual, grid) = ((self.unix_ms)(), usuals.lock().clone(), self.link.grid());
            let known = written.as_ref().filter(|_| listed_at.is_some_and(|it| it.elapsed() < LISTING_INTERVAL));
            let known = known.map(|it| (it.wide_schedules.clone(), it.history.clone()));
            listed_at = listed_at.filter(|_| known.is_some()).or(Some(Instant::now()));
            let studied = lead.study_files(move |state| {
                let wide = Vec::from_iter(state.ranked_schedules().into_iter().filter(|it| !Briefing::covers(it)));
                let known = known.clone().filter(|it| it.0 == wide).map(|it| it.1);
                let history = known.unwrap_or_else(|| history::list(state, &grid, heard_unix_ms / 1000));
                (state.position(), Briefing::of(state, heard_unix_ms / 1000, &usual, history))
            });
            let Ok((position, briefing)) = studied.await else { continue };
            let is_new = written.as_ref() != Some(&briefing);
            if !(is_new || confirmed_at.elapsed() >= CONFIRMATION_INTERVAL) || lead.confirm().await.is_err() {
                continue;
            }
            confirmed_at = Instant::now();
            let mut sealed = Sealed { stamp: Stamp { heard_unix_ms, ..self.stamp() }, ..Sealed::default() };
            if is_new {
                sealed.stamp.edition = (position, sealed.stamp.edition.1 + 1);
                written = Some(briefing.clone());
                sealed.compressed = self.cpu.brief(move || cbor::encode_compressed(&briefing)).await;
            }
            self.adopt(sealed, async |_| ()).await;
        }
    }

    async fn count<F, G>(
        &self,
        lead: &Leadership,
        usuals: &Usuals,
        tally: impl Fn(Job, Coverage) -> F,
        read: impl Fn(Object) -> G,
    ) where
        G: Future<Output = Option<Arc<Highest>>>,
        F: Future<Output = Option<Arc<Tally>>>,
    {
        let mut failed = BTreeMap::<String, Instant>::new();
        // For each schedule, its stamp at the last look, the jobs behind its counts, and whether those are partial.
        let mut known = BTreeMap::<String, (_, Vec<String>, bool)>::new();
        loop {
            sleep(TALLY_INTERVAL).await;
            let schedules = Vec::from_iter(self.briefing().counted_schedules().cloned());
            usuals
                .lock()
                .retain(|name, usual| schedules.iter().any(|it| it.name == *name && usual.is_for(&it.schedule)));
            known.retain(|name, _| usuals.lock().contains_key(name));
            failed.retain(|_, at| at.elapsed() < TALLY_RETRY_DELAY);
            for RankedSchedule { name, schedule, .. } in schedules {
                let Some(mut coverage) = schedule.coverage.clone().filter(|_| !failed.contains_key(&name)) else {
                    continue;
                };
                let stamp = lead.state(|state| state.stamp_of_baselines(&name));
                if known.get(&name).is_some_and(|it| it.0 == stamp) {
                    continue;
                }
                let asked = name.clone();
                let baselines = lead.study(move |state| state.next_baselines(&asked)).await;
                let last =
                    baselines.earlier.iter().filter(|it| it.0.sql == schedule.sql).max_by_key(|it| it.0.windows.last());
                let is_made_whole = last.is_some_and(|(last, unseen)| {
                    let alike = Vec::from_iter(baselines.earlier.iter().filter(|it| it.0.has_query_of(last)));
                    Evidence::of(last, unseen, &alike) <= Evidence::Comparable
                });
                let last = last.map(|it| Origin::of(&it.0));
                let (mut earlier, is_partial) = (baselines.earlier.clone(), baselines.is_partial);
                if let Some(expected) = coverage.of_expected() {
                    let alike = earlier.into_iter().filter(|(job, _)| job.sql == schedule.sql);
                    earlier = Vec::from_iter(alike.max_by_key(|(job, _)| job.windows.last().copied()));
                    coverage = expected;
                }
                let stored = baselines.highest.iter().map(|it| it.digest.to_string());
                let ids = Vec::from_iter(earlier.iter().map(|(job, _)| job.id.clone()).chain(stored));
                let is_same = known.get(&name).is_some_and(|it| (&it.1, it.2) == (&ids, is_partial));
                known.insert(name.clone(), (stamp, ids, is_partial));
                if is_same {
                    continue;
                }
                let (mut results, mut lacks_one) = (Vec::new(), false);
                for (job, _) in earlier {
                    let (has_same_sql, window) = (job.sql == schedule.sql, Origin::of(&job).window);
                    // The others may have each box that the last one lacks.
                    let is_whole = (!job.is_provisional() && job.pin.given_up.is_empty())
                        || (is_made_whole && last == Some(Origin::of(&job)));
                    let lookups = Vec::from_iter(job.pin.versions.values().copied());
                    match tally(job, coverage.clone()).await {
                        Some(tally) => results.push(Counted { window, is_whole, has_same_sql, lookups, tally }),
                        // Other SQL may lack the columns.
                        None => lacks_one |= has_same_sql,
                    }
                }
                let highest = OptionFuture::from(baselines.highest.map(&read)).await;
                let highest = highest.map(|it| it.filter(|it| it.is_for(&coverage)));
                lacks_one |= matches!(highest, Some(None));
                if lacks_one {
                    known.remove(&name);
                    failed.insert(name.clone(), Instant::now());
                    // The counts so far may have what is now out of reach.
                    if usuals.lock().contains_key(&name) {
                        continue;
                    }
                }
                let count = move || {
                    let usual = Usual::new(query_of(&schedule), &results, is_partial || lacks_one)?;
                    Some(match highest.flatten().zip(last) {
                        Some((highest, last)) => usual.raised(highest.split(|it| it.has_query_of(last, false))),
                        None => usual,
                    })
                };
                match self.cpu.brief(count).await {
                    Some(usual) => usuals.lock().insert(name, Arc::new(usual)),
                    None => usuals.lock().remove(&name),
                };
            }
        }
    }
}
