//! Runs the log's unfinished jobs, for as long as this box leads.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use xorcast_catalog::{Job, Leadership};
use xorcast_job::Phase;
use xorcast_model::{Digest, wire};
use xorcast_net::{Class, Urgency};
use xorcast_schedule::{Career, Queued, queue};

use crate::commit::{Turn, key_of, run_job};
use crate::services::PHASE;
use crate::{Node, abandoned};

const CLOSE_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const PHASE_WAIT_MAX: Duration = Duration::from_millis(500);

pub(crate) async fn run(node: Node) {
    loop {
        let lead = node.catalog.lead().await;
        tracing::info!(term = lead.term(), "leading");
        tokio::select! { biased;
            () = lead.lost() => tracing::info!("no longer leading"),
            () = node.record_releases(&lead).then(|()| run_jobs(&node, lead.clone())) => {}
        }
    }
}

struct Started {
    is_suspended: watch::Sender<bool>,
    is_waiting: watch::Receiver<bool>,
    is_background: bool,
    has_run: Duration,
    _task: AbortOnDropHandle<()>,
}

async fn run_jobs(node: &Node, mut lead: Leadership) {
    let (mut started, mut first_seen) = (BTreeMap::<Digest, Started>::new(), BTreeMap::<Digest, Instant>::new());
    let inherited = lead.state(|state| BTreeSet::from_iter(state.running_jobs().map(key_of)));
    let mut looked_at = Instant::now();
    loop {
        let (has_jobs, has_schedules) =
            lead.state(|state| (state.running_jobs().next().is_some(), !state.schedules().is_empty()));
        let now_unix_ms = if has_jobs && has_schedules { node.grid_unix_ms().await.ok() } else { None };
        let passed = std::mem::replace(&mut looked_at, Instant::now()).elapsed();
        started.values_mut().filter(|it| !*it.is_suspended.borrow()).for_each(|it| it.has_run += passed);
        lead.state(|state| {
            let running: BTreeSet<_> = state.running_jobs().map(key_of).collect();
            started.extract_if(.., |key, _| !running.contains(key)).for_each(|(key, _)| node.worker.release(key));
            first_seen.retain(|key, _| running.contains(key));
            running.into_iter().for_each(|key| _ = first_seen.entry(key).or_insert_with(Instant::now));
            let is_waiting = |job: &Job| started.get(&key_of(job)).is_some_and(|it| *it.is_waiting.borrow());
            let stuck = state.running_jobs().filter(|job| is_waiting(job)).map(|job| job.id.clone()).collect();
            *node.query_lines.stuck_jobs.lock() = stuck;
            let career = |job: &Job| Career {
                age: first_seen[&key_of(job)].elapsed(),
                has_run: started.get(&key_of(job)).map_or(Duration::ZERO, |it| it.has_run),
                is_waiting: is_waiting(job),
                is_behind: node.lookout.is_behind(&job.id),
            };
            for queued in queue(state, now_unix_ms, career) {
                let Queued { job, place, is_pressing, is_admitted, .. } = queued;
                let key = key_of(job);
                // A job that has been outranked since it began must get off the first schedule's threads. So must one that its
                // own schedule has left behind, or each close would throw its work away.
                let is_outranked = |it: &Started| place > 0 || is_admitted && !is_pressing && *it.is_suspended.borrow();
                if has_schedules && started.get(&key).is_some_and(|it| !it.is_background && is_outranked(it)) {
                    started.remove(&key);
                } else if let Some(it) = started.get(&key) {
                    it.is_suspended.send_if_modified(|it| std::mem::replace(it, !is_admitted) == is_admitted);
                } else if is_admitted {
                    let is_background = has_schedules && !(place == 0 && is_pressing);
                    let ahead = state.ranked_schedules().into_iter().take(if is_pressing { place } else { usize::MAX });
                    let turn = ahead.map(|it| Duration::from_secs(it.schedule.window_s.into())).min();
                    let (node, is_inherited) = (node.clone(), inherited.contains(&key));
                    let urgency = queued.urgency();
                    let it = start(node, lead.clone(), job.clone(), is_background, urgency, is_inherited, turn);
                    started.insert(key, it);
                }
            }
        });
        tokio::select! { biased;
            () = lead.changed() => {}
            () = sleep(CLOSE_CHECK_INTERVAL), if has_jobs => {}
        }
    }
}

fn start(
    node: Node,
    lead: Leadership,
    job: Job,
    is_background: bool,
    urgency: Urgency,
    is_inherited: bool,
    length_max: Option<Duration>,
) -> Started {
    let mut node = if is_background { node.in_background() } else { node.in_first_lane() };
    if is_background {
        node.worker = node.worker.in_background();
    }
    let lead = lead.on(node.cpu.clone());
    let ((is_suspended, watched), (waits, is_waiting)) = (watch::channel(false), watch::channel(false));
    let turn = Turn { is_suspended: watched, is_waiting: waits, length_max };
    let _task = AbortOnDropHandle::new(tokio::spawn(async move {
        abandoned::until_wanted(&node, &lead, &job, &turn).await;
        if is_inherited {
            node.worker.inherit(key_of(&job), &Vec::from_iter(lead.voters())).await;
        }
        urgency.scope(run_job(node, lead, job, turn)).await;
    }));
    Started { is_suspended, is_waiting, is_background, has_run: Duration::ZERO, _task }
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
