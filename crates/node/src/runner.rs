//! Runs the log's unfinished jobs, for as long as this box leads.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use xorcast_catalog::{Job, Leadership, Schedule, State};
use xorcast_job::Phase;
use xorcast_model::{Digest, Window, wire};
use xorcast_net::Class;

use crate::Node;
use crate::commit::{key_of, run_job};
use crate::services::PHASE;

/// Jobs share the boxes' memory and the segments' airtime, so more at once would only make each slower. Scheduled jobs
/// have this many places of their own.
const JOBS_AT_ONCE_MAX: usize = 2;
/// Jobs wait for a window's last files for this share of a window at most.
const CLOSING_DIVISOR: i64 = 15;
const CLOSE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const PHASE_WAIT_MAX: Duration = Duration::from_millis(500);

pub(crate) async fn run(node: Node) {
    loop {
        let lead = node.catalog.lead().await;
        tracing::info!(term = lead.term(), "leading");
        tokio::select! { biased;
            () = lead.lost() => tracing::info!("no longer leading"),
            () = node.record_zone_rules(&lead).then(|()| run_jobs(&node, lead.clone())) => {}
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
