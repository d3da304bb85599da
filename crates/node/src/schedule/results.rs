//! Gives a schedule's newest result, or waits at the leader for the commit that makes one.

use std::time::Duration;

use minicbor::{Decode, Encode};
use tokio::time::{Instant, timeout, timeout_at};
use xorcast_catalog::{Job, Position, State};
use xorcast_model::Window;
use xorcast_net::Service;

use super::no_schedule;
use super::watch::Watch;
use crate::services::RESULT;
use crate::{Error, ErrorKind, Node, Result, api};

/// Unless they are asked for, a final result does not wait longer for the outputs from which its missing shares are estimated.
const SHARES_WAIT_MAX: Duration = Duration::from_secs(3);

#[derive(Encode, Decode)]
pub(super) struct Wanted {
    #[n(0)]
    schedule: String,
    #[n(1)]
    window: Option<Window>,
    #[n(2)]
    only_final: bool,
    #[n(3)]
    after: Option<Recency>,
}

/// A later window's result is newer, and so is a later result of the same window.
type Recency = (Option<Window>, u32);

fn recency(job: &Job) -> Recency {
    (job.windows.last().copied(), job.revision)
}

impl Wanted {
    fn is_met_by(&self, job: &Job) -> bool {
        self.window.is_none_or(|window| job.windows.contains(&window)) && Some(recency(job)) > self.after
    }
}

impl Watch for Wanted {
    const SERVICE: Service = RESULT;
    type Found = Job;
    type Memory = Option<Option<Position>>;

    fn has_news(&self, state: &State, last_ended: &mut Self::Memory) -> bool {
        last_ended.replace(state.last_ended()) != Some(state.last_ended())
    }

    fn look(&self, state: &State) -> Option<Job> {
        state.results(&self.schedule, self.window, self.only_final, 1).pop().filter(|job| self.is_met_by(job))
    }
}

impl Node {
    /// The last result of `window`, or of the newest window that has one.
    pub async fn result(
        &self,
        schedule: &str,
        window: Option<Window>,
        provisional: bool,
    ) -> Result<api::ScheduleResult> {
        let (schedule, window) = (schedule.to_owned(), window.map(|window| window.to_string()));
        self.await_result(&api::ResultQuery { schedule, window, provisional, ..Default::default() }).await
    }

    pub async fn await_result(&self, query: &api::ResultQuery) -> Result<api::ScheduleResult> {
        let deadline = Instant::now() + Duration::from_millis(query.wait_ms);
        let wanted = self.wanted(query).await?;
        let (name, only_final) = (&wanted.schedule, wanted.only_final);
        let newest = self.catalog.results(name.clone(), wanted.window, only_final, 1, self.deadline()).await?.pop();
        let job = match newest {
            Some(job) if wanted.is_met_by(&job) => job,
            older => {
                let exists = async { self.find_schedule(name).await?.ok_or_else(|| no_schedule(name)) };
                // The next result's shares need the outputs that this one's do, so those are fetched meanwhile.
                let wants_shares = query.wait_ms > 0 && query.shares.unwrap_or(!only_final);
                let prepare = async {
                    if let Some(older) = older.filter(|_| wants_shares) {
                        _ = self.missing_of(&older).await;
                    }
                    std::future::pending().await
                };
                let wait = async {
                    tokio::select! { biased;
                        job = timeout_at(deadline, self.watch_for(&wanted)) => Ok(job),
                        never = prepare => never,
                    }
                };
                tokio::try_join!(biased; exists, wait)?.1.map_err(|_| none_yet(query))?
            }
        };

        let missing = match (query.shares, job.is_provisional()) {
            (Some(false), _) => api::Missing::default(),
            (None, false) if query.wait_ms > 0 => api::Missing::default(),
            (None, false) => {
                timeout(SHARES_WAIT_MAX, self.missing_of(&job)).await.unwrap_or(Ok(api::Missing::default()))?
            }
            (Some(true), _) | (None, true) => self.missing_of(&job).await?,
        };
        // A reader who looks only at `provisional` must not take withdrawn rows for the window's result.
        let (is_void, job) = (job.since_pin.is_void, self.view(job));
        Ok(api::ScheduleResult { missing, job: api::Job { provisional: job.provisional || is_void, ..job } })
    }

    async fn wanted(&self, query: &api::ResultQuery) -> Result<Wanted> {
        let window = query.window.as_ref().map(|window| window.parse()).transpose().map_err(Error::invalid)?;
        let mut wanted =
            Wanted { schedule: query.schedule.clone(), window, only_final: !query.provisional, after: None };
        if let Some(id) = &query.after {
            let job = self.find_job(id).await?;
            if job.schedule.as_ref() != Some(&query.schedule) {
                return Err(Error::invalid(format!("job {id:?} is not one of schedule {:?}", query.schedule)));
            }
            wanted.after = Some(recency(&job));
        }
        Ok(wanted)
    }
}

fn none_yet(query: &api::ResultQuery) -> Error {
    let kind = if query.provisional { "result" } else { "final result" };
    let of = query.window.as_ref().map_or(String::new(), |window| format!(" for window {window}"));
    let after = query.after.as_ref().map_or(String::new(), |id| format!(" newer than {id:?}"));
    Error::new(ErrorKind::NotNow, format!("schedule {:?} has no {kind}{of}{after} yet", query.schedule))
}
