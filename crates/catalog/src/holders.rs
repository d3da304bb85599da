//! The leader sees to it that each box that holds an output also has its job, and that no other box has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use xorcast_log::{Context, NoAnswer};
use xorcast_model::{JobStats, NodeId, cbor};
use xorcast_net::Class;

use crate::message::Request;
use crate::{Job, JobState, Leadership, State, held_results};

/// A new leader has more urgent work.
const FIRST_CHECK_DELAY: Duration = Duration::from_secs(3);
/// A check walks every result, so checks thin out as results add up: to one in 12 minutes after a year's schedule.
const CHECK_INTERVAL_MIN: Duration = Duration::from_secs(30);
const CHECK_INTERVAL_PER_RESULT: Duration = Duration::from_millis(10);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const CALLS_AT_ONCE_MAX: usize = 16;
const RESULTS_PER_CALL_MAX: usize = 8;
const NAME_BYTES: usize = 48;

/// The ID of each job that a box should have, by its file's name.
type Wanted = BTreeMap<String, String>;
type Names = BTreeSet<String>;

/// `changed` names the jobs that are about to commit, or whose outputs have moved.
pub async fn tend(context: &Context, leadership: &Leadership, changed: &mut mpsc::Receiver<String>) -> ! {
    let changed = stream::poll_fn(|waker| changed.poll_recv(waker));
    let tell =
        changed.for_each_concurrent(CALLS_AT_ONCE_MAX, |id| tell_holders(context, leadership.clone(), id)).boxed();
    let check = async {
        sleep(FIRST_CHECK_DELAY).await;
        let mut unwanted = BTreeMap::new();
        loop {
            let results = check_all(context, leadership, &mut unwanted).await;
            sleep(CHECK_INTERVAL_MIN + CHECK_INTERVAL_PER_RESULT * results).await;
        }
    };
    tokio::join!(biased; tell, check).1
}

async fn tell_holders(context: &Context, mut leadership: Leadership, id: String) {
    let ended = async {
        while leadership.state(|state| state.is_running(&id)) {
            leadership.changed().await;
        }
    };
    _ = timeout(context.pace.stretch(CALL_TIMEOUT), ended).await;
    let Some(job) = leadership.state(|state| bare_job(state, &id)) else { return };
    let holders = Vec::from_iter(holders_of(&job));
    let request = Request::HoldResults { entry: leadership.applied(), keep: vec![job], discard: Names::new() };
    context.survey_within::<()>(wait_for(context, cbor::encode(&request).len()), &holders, &request).count().await;
}

/// For a call of this size, while all the others are under way.
fn wait_for(context: &Context, bytes: usize) -> Duration {
    context.pace.stretch(CALL_TIMEOUT) + context.pace.transfer_time(bytes * CALLS_AT_ONCE_MAX)
}

fn holders_of(job: &Job) -> BTreeSet<NodeId> {
    let parts = job.output().into_iter().flat_map(|output| &output.parts);
    parts.flat_map(|part| &part.object.placement.keepers).map(|keeper| keeper.node).collect()
}

/// A committed job without its statistics.
fn bare_job(state: &State, id: &str) -> Option<Job> {
    let mut job = state.job(id)?;
    let JobState::Committed(committed) = &mut job.state else { return None };
    committed.stats = JobStats::default();
    Some(job)
}

/// Returns the number of results.
async fn check_all(context: &Context, leadership: &Leadership, unwanted: &mut BTreeMap<NodeId, Names>) -> u32 {
    let state = leadership.state(State::clone);
    let walk = move || {
        let (mut wanted, mut results) = (BTreeMap::<NodeId, Wanted>::new(), 0);
        for job in state.committed_jobs() {
            let name = held_results::name_of(&job);
            holders_of(&job)
                .into_iter()
                .for_each(|node| _ = wanted.entry(node).or_default().insert(name.clone(), job.id.clone()));
            results += 1;
        }
        (wanted, results)
    };
    let (mut wanted, results) = context.cpu.heavy(walk).await;
    let mut earlier = std::mem::take(unwanted);
    for boxes in context.boxes_up().chunks(CALLS_AT_ONCE_MAX) {
        let mut checks = Vec::new();
        for &node in boxes {
            let (wanted, earlier) =
                (wanted.remove(&node).unwrap_or_default(), earlier.remove(&node).unwrap_or_default());
            checks.push(check(context, leadership, node, wanted, earlier));
        }
        let found = join_all(checks).await;
        unwanted.extend(boxes.iter().copied().zip(found.into_iter().map(Result::unwrap_or_default)));
    }
    results
}

/// Returns the names that the box should not have. A job may have committed since `wanted` was made, so a name goes
/// only if the `earlier` check found it unwanted too.
async fn check(
    context: &Context,
    leadership: &Leadership,
    node: NodeId,
    wanted: Wanted,
    earlier: Names,
) -> Result<Names, NoAnswer> {
    let names: Names = wanted.keys().cloned().collect();
    let ask = Request::ListResults { unless: held_results::digest_of(&names) };
    let limit = wait_for(context, names.len() * NAME_BYTES);
    let held: Option<Names> = context.call_within(limit, node, Class::Repair, &ask).await?;
    let Some(held) = held else { return Ok(Names::new()) };
    let send = |keep, discard| async move {
        let request = Request::HoldResults { entry: leadership.applied(), keep, discard };
        context.call_within::<()>(wait_for(context, cbor::encode(&request).len()), node, Class::Repair, &request).await
    };
    for missing in Vec::from_iter(&names - &held).chunks(RESULTS_PER_CALL_MAX) {
        let jobs = leadership.state(|state| missing.iter().filter_map(|name| bare_job(state, &wanted[name])).collect());
        send(jobs, Names::new()).await?;
    }
    let unwanted = &held - &names;
    send(Vec::new(), &unwanted & &earlier).await.map(|()| unwanted)
}
