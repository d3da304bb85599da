//! Takes one job to its commit.
//!
//! A commit goes in this order: the output is fsynced on max(2, s + 1) boxes and most boxes have witnessed the job, the
//! log records it, the boxes free the job's scratch space, and any box may answer. A leader that is lost before the
//! second step leaves a running job, which the next leader takes up on the same pinned input. A deposed leader's proposal
//! is refused by its term.

use std::panic::AssertUnwindSafe;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join3;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Command, Job, Leadership, PinnedInput, Refusal, SCHEDULER, Stamp, State, Yardstick};
use xorcast_model::{Digest, JobError, JobStats, Output, wire};

use crate::Node;
use crate::hindrance::Hindrance;
use crate::schedule::StoredResults;

const RETRY_DELAY_MIN: Duration = Duration::from_millis(100);
/// In a shorter pause, another job would hardly get going.
const YIELDED_DELAY_MIN: Duration = Duration::from_secs(1);
const WITNESS_RETRY_DELAY: Duration = Duration::from_millis(500);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(5);

/// The same under every leader, so that the boxes' finished work is found again.
pub(crate) fn key_of(job: &Job) -> Digest {
    Digest::of(&wire::encode(&(&job.id, job.pin.position, job.submitted.unix_ms, job.attempt)))
}

/// A job's standing in the queue.
pub(crate) struct Turn {
    pub is_suspended: watch::Receiver<bool>,
    /// Set in the longer pauses between two tries, when others may have the job's place.
    pub is_waiting: watch::Sender<bool>,
    /// The shortest window of the schedules whose closes suspend it.
    pub length_max: Option<Duration>,
}

/// Dropped once the job has ended, or the lead is lost.
pub(crate) async fn run_job(node: Node, lead: Leadership, job: Job, turn: Turn) {
    loop {
        tracing::info!(job = ?job.id, attempt = job.attempt, "running");
        let work = try_join3(compute(&node, &lead, &job, &turn), have_witnessed(&lead, &job), yardstick(&lead, &job));
        let outcome = AssertUnwindSafe(work).catch_unwind().await;
        let outcome = outcome.unwrap_or_else(|_| Err(JobError::Query("the coordinator met a bug: see its log".into())));
        if let Ok(((_, stats), ..)) = &outcome {
            tracing::info!(job = ?job.id, seconds = ?stats.seconds, "computed");
            end_overtaken_jobs(&node, &lead, &job).await;
        }
        let (attempt, unix_ms) = (job.attempt, node.best_unix_ms());
        let mut command = match outcome {
            Ok(((output, stats), (), yardstick)) => {
                Command::Commit { job: job.id.clone(), attempt, output, stats, unix_ms, yardstick }
            }
            Err(error) => Command::Fail { job: job.id.clone(), attempt, error, unix_ms },
        };
        let refusal = loop {
            match lead.propose(command.clone()).await {
                Ok(_) => return,
                Err(xorcast_catalog::Error::Unavailable(_)) => sleep(RETRY_DELAY_MIN).await,
                // The same output would be refused again, as when it has more parts than an entry can list.
                Err(xorcast_catalog::Error::Refused(Refusal::Invalid(reason)))
                    if matches!(command, Command::Commit { .. }) =>
                {
                    let error = JobError::Query(format!("the output cannot be committed: {reason}"));
                    command = Command::Fail { job: job.id.clone(), attempt, error, unix_ms };
                }
                Err(xorcast_catalog::Error::Refused(refusal)) => break refusal,
            }
        };
        // The sweep took the output while this box was paused. The boxes must forget it, and make it anew.
        tracing::warn!(job = ?job.id, %refusal, "the commit was refused");
        node.worker.release(key_of(&job));
        sleep(RETRY_DELAY_MAX).await;
    }
}

/// A final job may finish before its window's first. That one must not commit afterwards, so the log ends it beforehand.
async fn end_overtaken_jobs(node: &Node, lead: &Leadership, job: &Job) {
    let is_overtaken = |it: &&Job| job.slot().is_some() && it.slot() == job.slot() && it.revision < job.revision;
    while let Some(id) = lead.state(|state| state.running_jobs().find(is_overtaken).map(|it| it.id.clone())) {
        tracing::info!(job = ?id, by = ?job.id, "overtaken");
        let by = Stamp { who: SCHEDULER.to_owned(), unix_ms: node.best_unix_ms() };
        if lead.propose(Command::Cancel { job: id, by }).await.is_err() {
            sleep(RETRY_DELAY_MIN).await;
        }
    }
}

/// Beside the job too.
async fn yardstick(lead: &Leadership, job: &Job) -> Result<Option<Box<Yardstick>>, JobError> {
    let Some(id) = job.schedule.as_ref().map(|_| job.id.clone()) else { return Ok(None) };
    Ok(lead.study(move |state| state.yardstick(&id).map(Box::new)).await)
}

/// Beside the job, so that it adds nothing to the time before the commit.
async fn have_witnessed(lead: &Leadership, job: &Job) -> Result<(), JobError> {
    let mut deadline = None;
    while let Err(error) = lead.have_witnessed(&job.id).await {
        if deadline.is_none() {
            tracing::warn!(job = ?job.id, %error, "a job commits only once more than a quarter of all boxes have noted it");
        }
        if Instant::now() >= *deadline.get_or_insert(Instant::now() + Duration::from_millis(job.options.deadline_ms)) {
            return Err(JobError::Unavailable { reason: error.to_string(), nodes: Default::default() });
        }
        sleep(WITNESS_RETRY_DELAY).await;
    }
    Ok(())
}

/// The manifests that list old files may be out of reach for a while.
async fn input_of(node: &Node, lead: &Leadership, job: &Job) -> Result<PinnedInput, JobError> {
    let mut deadline = None;
    loop {
        let id = job.id.clone();
        let read = lead.study_files(move |state| state.pinned_input(&id)).map(|read| match read {
            Ok(Ok(input)) => Ok(input),
            Ok(Err(refusal)) | Err(xorcast_catalog::Error::Refused(refusal)) => {
                Err(JobError::Query(refusal.to_string()))
            }
            Err(error) => Err(JobError::Unavailable { reason: error.to_string(), nodes: Vec::new() }),
        });
        let hindrance = Hindrance { node, lead, job };
        let error = match hindrance.checking(read, |cause| hindrance.check_manifests(cause)).await {
            Err(error @ JobError::Unavailable { .. }) => error,
            outcome => return outcome,
        };
        if Instant::now() >= *deadline.get_or_insert(Instant::now() + Duration::from_millis(job.options.deadline_ms)) {
            return Err(error);
        }
        sleep(RETRY_DELAY_MAX).await;
    }
}

/// Tries until the job's deadline, which counts from the first failure, so that a long job gets its tries too. Each try
/// reads the placements anew, because repair may have moved objects.
async fn compute(node: &Node, lead: &Leadership, job: &Job, turn: &Turn) -> Result<(Output, JobStats), JobError> {
    let (mut deadline, mut delay, mut results) = (None, RETRY_DELAY_MIN, StoredResults::default());
    let (mut may_reuse_output, mut has_failed_here) = (true, false);
    loop {
        // On the job's own threads, so that the first schedule never waits behind a query over a day.
        let input = input_of(node, lead, job).await?;
        let scheduled = job.schedule.as_deref().zip(job.windows.last().copied()).filter(|_| job.pin.results.is_empty());
        let pinned_results = input.results.clone();
        let hindrance = Hindrance { node, lead, job };
        let shunned = hindrance.needless(&input);
        let mut spec = node.job_spec(key_of(job), input, scheduled, job.options.shuffle, turn.is_suspended.clone());
        (spec.shunned, spec.turn_max) = (shunned.clone(), turn.length_max);
        if let Some((schedule, window)) = job.schedule.as_deref().zip(job.windows.last()).filter(|_| may_reuse_output) {
            let newest = |state: &State| state.revisions(schedule, *window).find_map(|it| it.output().cloned());
            spec.earlier_output = lead.state(newest).map(|output| output.parts).unwrap_or_default();
        }
        let work = async {
            node.try_job(job, &spec.query).await?;
            results.add_to(&mut spec, node, &pinned_results).await?;
            node.worker.coordinate_for(spec, Vec::from_iter(lead.voters())).await
        };
        let Some(mut outcome) = hindrance.beside(work, &shunned).await else {
            results = StoredResults::default();
            continue;
        };
        if let Ok((output, _)) = &mut outcome
            && let Err(error) = node.vault.secure_output(output, job.options.s).await
        {
            // The boxes must forget the parts that they stored, and have time to do so before they are asked again.
            node.worker.release(key_of(job));
            (delay, results, may_reuse_output) = (RETRY_DELAY_MAX, StoredResults::default(), false);
            outcome = Err(JobError::Unavailable { reason: error.to_string(), nodes: Vec::new() });
        }
        // Only the leader coordinates, so no try can do without it. One failure may be chance.
        let fails_here = matches!(&outcome, Err(JobError::Unavailable { nodes, .. }) if *nodes == [node.link.id()]);
        if std::mem::replace(&mut has_failed_here, fails_here) && fails_here {
            lead.note_failure();
        }
        let deadline = *deadline.get_or_insert(Instant::now() + Duration::from_millis(job.options.deadline_ms));
        match outcome {
            Err(error @ JobError::Unavailable { .. }) if Instant::now() < deadline => {
                tracing::warn!(job = ?job.id, %error, "will try again");
                turn.is_waiting.send_replace(delay >= YIELDED_DELAY_MIN);
                sleep(delay.min(deadline - Instant::now())).await;
                turn.is_waiting.send_replace(false);
                delay = (delay * 2).min(RETRY_DELAY_MAX);
            }
            outcome => return outcome,
        }
    }
}
