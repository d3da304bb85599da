//! Runs the log's unfinished jobs, for as long as this box leads.
//!
//! A commit goes in this order: the output is fsynced on max(2, s + 1) boxes, the log records it, the boxes free the
//! job's scratch space, and any box may answer. A leader that is lost before the second step leaves a running job, which
//! the next leader takes up on the same pinned input. A deposed leader's proposal is refused by its term.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::AssertUnwindSafe;
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use xorcast_catalog::{Command, Job, Leadership, Schedule, State};
use xorcast_job::{JobSpec, Phase};
use xorcast_model::{Digest, JobError, JobStats, Output, Window, wire};
use xorcast_net::Class;

use crate::Node;
use crate::services::PHASE;

/// Jobs share the boxes' memory and the segments' airtime, so more at once would only make each slower. Scheduled jobs
/// have this many places of their own.
const JOBS_AT_ONCE_MAX: usize = 2;
/// Jobs wait for a window's last files for this share of a window at most.
const CLOSING_DIVISOR: i64 = 15;
const CLOSE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY_MIN: Duration = Duration::from_millis(100);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(5);
const PHASE_WAIT_MAX: Duration = Duration::from_millis(500);

pub(crate) async fn run(node: Node) {
    loop {
        let lead = node.catalog.lead().await;
        tracing::info!(term = lead.term(), "leading");
        tokio::select! { biased;
            () = lead.lost() => tracing::info!("no longer leading"),
            () = run_jobs(&node, lead.clone()) => {}
        }
    }
}

struct Started {
    is_suspended: watch::Sender<bool>,
    _task: AbortOnDropHandle<()>,
}

async fn run_jobs(node: &Node, mut lead: Leadership) {
    let mut started = BTreeMap::<Digest, Started>::new();
    loop {
        let waiting = lead.state(|state| {
            let running: BTreeSet<_> = state.running_jobs().map(key_of).collect();
            started.extract_if(.., |key, _| !running.contains(key)).for_each(|(key, _)| node.worker.release(key));
            let mut admitted: BTreeMap<_, _> =
                admitted(state, (node.clock)()).into_iter().map(|job| (key_of(job), job)).collect();
            for (key, job) in &started {
                let is_suspended = admitted.remove(key).is_none();
                job.is_suspended.send_if_modified(|it| std::mem::replace(it, is_suspended) != is_suspended);
            }
            admitted.into_values().cloned().collect::<Vec<_>>()
        });
        for job in waiting {
            let (key, (is_suspended, watched)) = (key_of(&job), watch::channel(false));
            let _task = AbortOnDropHandle::new(tokio::spawn(run_job(node.clone(), lead.clone(), job, watched)));
            started.insert(key, Started { is_suspended, _task });
        }
        let has_jobs = lead.state(|state| state.running_jobs().next().is_some());
        tokio::select! { biased;
            () = lead.changed() => {}
            () = sleep(CLOSE_CHECK_INTERVAL), if has_jobs => {}
        }
    }
}

/// A window's last files and its first result have the grid to themselves. Other jobs are suspended meanwhile.
fn admitted(state: &State, now_unix_ms: i64) -> Vec<&Job> {
    let (scheduled, others): (Vec<_>, Vec<_>) = state.running_jobs().partition(|job| job.schedule.is_some());
    let urgent: Vec<_> =
        scheduled.iter().rev().filter(|job| state.is_urgent(job)).take(JOBS_AT_ONCE_MAX).copied().collect();
    if urgent.is_empty() && !is_window_closing(state, now_unix_ms) {
        [scheduled, others].into_iter().flat_map(|jobs| jobs.into_iter().take(JOBS_AT_ONCE_MAX)).collect()
    } else {
        urgent
    }
}

/// From a close until the window has its job, or its grace is over.
fn is_window_closing(state: &State, now_unix_ms: i64) -> bool {
    state.schedules().iter().any(|(name, Schedule { window_s, grace_ms, from, .. })| {
        let closed = Window::containing(now_unix_ms / 1000 - i64::from(*window_s), *window_s);
        let wait_ms = i64::from(*grace_ms).min(i64::from(*window_s) * 1000 / CLOSING_DIVISOR);
        let has_time =
            now_unix_ms - closed.close_unix_ms(*window_s) < wait_ms + CLOSE_CHECK_INTERVAL.as_millis() as i64;
        closed >= *from && has_time && state.revisions(name, closed).next().is_none()
    })
}

/// The same under every leader, so that the boxes' finished work is found again.
pub(crate) fn key_of(job: &Job) -> Digest {
    Digest::of(&wire::encode(&(&job.id, job.pin.position, job.submitted.unix_ms, job.attempt)))
}

/// Dropped once the job has ended, or the lead is lost.
async fn run_job(node: Node, lead: Leadership, job: Job, is_suspended: watch::Receiver<bool>) {
    loop {
        tracing::info!(job = ?job.id, attempt = job.attempt, "running");
        let outcome = AssertUnwindSafe(compute(&node, &lead, &job, &is_suspended)).catch_unwind().await;
        let outcome = outcome.unwrap_or_else(|_| Err(JobError::Query("the coordinator met a bug: see its log".into())));
        let (attempt, unix_ms) = (job.attempt, (node.clock)());
        let command = match outcome {
            Ok((output, stats)) => Command::Commit { job: job.id.clone(), attempt, output, stats, unix_ms },
            Err(error) => Command::Fail { job: job.id.clone(), attempt, error, unix_ms },
        };
        let refusal = loop {
            match lead.propose(command.clone()).await {
                Ok(_) => return,
                Err(xorcast_catalog::Error::Unavailable(_)) => sleep(RETRY_DELAY_MIN).await,
                Err(xorcast_catalog::Error::Refused(refusal)) => break refusal,
            }
        };
        // The sweep took the output while this box was paused. The boxes must forget it, and make it anew.
        tracing::warn!(job = ?job.id, %refusal, "the commit was refused");
        node.worker.release(key_of(&job));
        sleep(RETRY_DELAY_MAX).await;
    }
}

/// Tries until the job's deadline, which counts from the first failure, so that a long job gets its tries too. Each try
/// reads the placements anew, because repair may have moved objects.
async fn compute(
    node: &Node,
    lead: &Leadership,
    job: &Job,
    is_suspended: &watch::Receiver<bool>,
) -> Result<(Output, JobStats), JobError> {
    let (mut deadline, mut delay) = (None, RETRY_DELAY_MIN);
    loop {
        let input = lead.state(|state| state.pinned_input(&job.id));
        let input = input.map_err(|refusal| JobError::Query(refusal.to_string()))?;
        let objects = |(table, files): (String, Vec<xorcast_catalog::File>)| {
            (table, files.into_iter().flat_map(|file| file.objects).collect())
        };
        let tables = input.files.into_iter().map(objects).collect();
        let (shuffle, is_suspended) = (job.options.shuffle, is_suspended.clone());
        let spec = JobSpec { key: key_of(job), query: input.query, tables, shuffle, is_suspended };
        let outcome = node.worker.coordinate(spec).await;
        let deadline = *deadline.get_or_insert(Instant::now() + Duration::from_millis(job.options.deadline_ms));
        match outcome {
            Err(error @ JobError::Unavailable { .. }) if Instant::now() < deadline => {
                tracing::warn!(job = ?job.id, %error, "will try again");
                sleep(delay.min(deadline - Instant::now())).await;
                delay = (delay * 2).min(RETRY_DELAY_MAX);
            }
            outcome => return outcome,
        }
    }
}

pub(crate) fn serve_phases(node: &Node) {
    let worker = node.worker.clone();
    node.link.serve(PHASE, move |_, request| {
        std::future::ready(wire::encode(&wire::decode(&request).ok().and_then(|key| worker.phase(key))))
    });
}

pub(crate) async fn phase_of(node: &Node, job: &Job) -> Option<Phase> {
    let leader = (*node.catalog.leader().borrow())?;
    let call = node.link.call(leader, PHASE, Class::Control, wire::encode(&key_of(job)));
    wire::decode(&timeout(PHASE_WAIT_MAX, call).await.ok()?.ok()?).ok()?
}
