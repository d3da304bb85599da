//! The leader writes the briefing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Coverage, Job, Leadership, RankedSchedule};
use xorcast_model::cbor;

use crate::briefing::{Sealed, Stamp};
use crate::{Briefing, Live, Tally, Usual};

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(10);
/// A new result's readers get the air first.
const TALLY_INTERVAL: Duration = Duration::from_secs(2);
const TALLY_RETRY_DELAY: Duration = Duration::from_secs(60);

type Usuals = Mutex<BTreeMap<String, Arc<Usual>>>;

impl Live {
    /// Keeps the briefing up to date. `tally` counts the keys of a result. Drop it when the leadership is lost.
    pub async fn brief<F>(&self, lead: &Leadership, tally: impl Fn(Job, Coverage) -> F)
    where
        F: Future<Output = Option<Arc<Tally>>>,
    {
        let usuals = Mutex::new(self.briefing().usual.clone());
        tokio::join!(biased; self.write(lead, &usuals), self.count(lead, &usuals, tally));
    }

    async fn write(&self, lead: &Leadership, usuals: &Usuals) {
        // An earlier leader may have given out editions that this box never got, so each term begins with a new one.
        let (mut written, mut confirmed_at) = (None::<Briefing>, Instant::now());
        loop {
            sleep(LOOK_INTERVAL).await;
            if self.briefing().schedules.is_empty() && lead.state(|state| state.schedules().is_empty()) {
                continue;
            }
            let (heard_unix_ms, usual) = ((self.unix_ms)(), usuals.lock().clone());
            let studied =
                lead.study_files(move |state| (state.position(), Briefing::of(state, heard_unix_ms / 1000, &usual)));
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

    async fn count<F>(&self, lead: &Leadership, usuals: &Usuals, tally: impl Fn(Job, Coverage) -> F)
    where
        F: Future<Output = Option<Arc<Tally>>>,
    {
        let mut failed = BTreeMap::<String, Instant>::new();
        loop {
            sleep(TALLY_INTERVAL).await;
            let schedules = self.briefing().schedules.clone();
            usuals
                .lock()
                .retain(|name, usual| schedules.iter().any(|it| it.name == *name && usual.is_for(&it.schedule)));
            failed.retain(|_, at| at.elapsed() < TALLY_RETRY_DELAY);
            for RankedSchedule { name, schedule, .. } in schedules {
                let Some(coverage) = schedule.coverage.clone().filter(|_| !failed.contains_key(&name)) else {
                    continue;
                };
                let asked = name.clone();
                let Some(job) = lead.study(move |state| state.results(&asked, None, false, 1).pop()).await else {
                    continue;
                };
                let is_whole = !job.is_provisional() && job.pin.given_up.is_empty();
                let usual = usuals.lock().get(&name).cloned().unwrap_or_else(|| Arc::new(Usual::new(&schedule)));
                let window = job.windows.last().copied().filter(|&window| usual.would_learn(window, is_whole));
                let Some(window) = window.filter(|_| job.sql == schedule.sql && !job.since_pin.is_void) else {
                    continue;
                };
                let lookups = Vec::from_iter(job.pin.versions.values().copied());
                match tally(job, coverage).await {
                    Some(tally) => {
                        let usual = self.cpu.brief(move || usual.with(window, is_whole, &tally, lookups)).await;
                        usuals.lock().insert(name, Arc::new(usual));
                    }
                    None => _ = failed.insert(name, Instant::now()),
                }
            }
        }
    }
}
