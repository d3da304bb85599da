//! The leader sees to it that each box that holds an output or a volume also has its jobs, and that no other box has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use xorcast_log::{Context, NoAnswer};
use xorcast_model::{Digest, JobStats, NodeId, Object, cbor};
use xorcast_net::Class;

use crate::message::Request;
use crate::{Committed, Holding, JobState, Leadership, Owner, Rule, Rules, State, held_results};

/// A new leader has more urgent work.
const FIRST_CHECK_DELAY: Duration = Duration::from_secs(3);
/// A check walks every result, so checks thin out as results add up: to one in 12 minutes after a year's schedule.
const CHECK_INTERVAL_MIN: Duration = Duration::from_secs(30);
const CHECK_INTERVAL_PER_RESULT: Duration = Duration::from_millis(10);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const CALLS_AT_ONCE_MAX: usize = 16;
const OUTPUTS_PER_CALL_MAX: usize = 8;
const NAME_BYTES: usize = 48;

/// What a box should have, by its file's name.
type Wanted = BTreeMap<String, Owner>;
type Names = BTreeSet<String>;

/// `changed` names the jobs that are about to commit, new volumes, and those of either whose objects have moved.
pub async fn tend(context: &Context, leadership: &Leadership, changed: &mut mpsc::Receiver<Owner>) -> ! {
    let changed = stream::poll_fn(|waker| changed.poll_recv(waker));
    let tell =
        changed.for_each_concurrent(CALLS_AT_ONCE_MAX, |it| tell_holders(context, leadership.clone(), it)).boxed();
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

async fn tell_holders(context: &Context, mut leadership: Leadership, owner: Owner) {
    let ended = async {
        while leadership.state(|state| matches!(&owner, Owner::Output { job } if state.is_running(job))) {
            leadership.changed().await;
        }
    };
    _ = timeout(context.pace.stretch(CALL_TIMEOUT), ended).await;
    let write = move |state: &State| {
        let holding = holding_of(state, &owner)?;
        let holders = match &holding {
            Holding::Output(job) => holders_of(job.stored_objects()),
            Holding::Volume(volume, _) => holders_of(&volume.objects),
        };
        Some((holders, cbor::encode_compressed(&vec![holding])))
    };
    let Some((holders, keep)) = leadership.study(write).await else { return };
    let request = Request::to_hold(leadership.applied(), keep, Rules::of(context.cluster_version()));
    let limit = wait_for(context, cbor::encode(&request).len());
    context.survey_by_segment::<()>(limit, &holders, &request).count().await;
}

/// For a call of this size, while all the others are under way.
fn wait_for(context: &Context, bytes: usize) -> Duration {
    context.pace.stretch(CALL_TIMEOUT) + context.pace.transfer_time(bytes * CALLS_AT_ONCE_MAX)
}

fn holders_of<'a>(objects: impl IntoIterator<Item = &'a Object>) -> Vec<NodeId> {
    objects.into_iter().flat_map(|it| &it.placement.keepers).map(|keeper| keeper.node).sorted().dedup().collect()
}

fn holding_of(state: &State, owner: &Owner) -> Option<Holding> {
    match owner {
        Owner::Output { job } => {
            let mut job = state.job(job)?;
            let JobState::Committed(committed @ Committed { moved: None, .. }) = &mut job.state else { return None };
            committed.stats = JobStats::default();
            Some(Holding::Output(job.into()))
        }
        &Owner::Volume { id } => {
            let volume = state.volume(id)?;
            let jobs = state.jobs_in(&volume).map(|(_, job)| job).collect();
            Some(Holding::Volume(volume, jobs))
        }
        _ => None,
    }
}

/// Returns the number of outputs and volumes.
async fn check_all(context: &Context, leadership: &Leadership, unwanted: &mut BTreeMap<NodeId, Names>) -> u32 {
    let state = leadership.state(State::clone);
    let walk = move || {
        let outputs = state.loose_jobs().map(|job| {
            (held_results::name_of(&job), Owner::Output { job: job.id.clone() }, holders_of(job.stored_objects()))
        });
        let volumes = state.volumes().map(|volume| {
            (held_results::name_of_volume(&volume), Owner::Volume { id: volume.id }, holders_of(&volume.objects))
        });
        // Each has dozens of holders, so those get only its number.
        let (mut all, mut numbers) = (Vec::new(), BTreeMap::<NodeId, Vec<u32>>::new());
        for (name, owner, holders) in outputs.chain(volumes) {
            holders.into_iter().for_each(|node| numbers.entry(node).or_default().push(all.len() as u32));
            all.push((name, owner));
        }
        (all, numbers)
    };
    let (all, numbers) = context.cpu.heavy(walk).await;
    let wanted_of =
        |node| Wanted::from_iter(numbers.get(&node).into_iter().flatten().map(|&it| all[it as usize].clone()));
    let mut earlier = std::mem::take(unwanted);
    let mut doubtful = BTreeSet::from_iter(context.boxes_up());
    if Rules::of(context.cluster_version()).has(Rule::ShortPath) {
        let (limit, boxes) = (context.pace.survey, context.boxes_up());
        let mut digests = context.survey_by_segment::<Digest>(limit, &boxes, &Request::DigestOfResults);
        while let Some((node, digest)) = digests.next().await {
            if digest == held_results::digest_of(&wanted_of(node).into_keys().collect()) {
                doubtful.remove(&node);
            }
        }
    }
    for boxes in Vec::from_iter(doubtful).chunks(CALLS_AT_ONCE_MAX) {
        let mut checks = Vec::new();
        for &node in boxes {
            let (wanted, earlier) = (wanted_of(node), earlier.remove(&node).unwrap_or_default());
            checks.push(check(context, leadership, node, wanted, earlier));
        }
        let found = join_all(checks).await;
        unwanted.extend(boxes.iter().copied().zip(found.into_iter().map(Result::unwrap_or_default)));
    }
    all.len() as u32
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
    let send = |request: Request| async move {
        context.call_within::<()>(wait_for(context, cbor::encode(&request).len()), node, Class::Repair, &request).await
    };
    let missing = names.difference(&held).map(|name| wanted[name].clone());
    let (volumes, outputs): (Vec<_>, Vec<_>) = missing.partition(|it| matches!(it, Owner::Volume { .. }));
    for owners in Vec::from_iter(outputs.chunks(OUTPUTS_PER_CALL_MAX).chain(volumes.chunks(1)).map(<[_]>::to_vec)) {
        let write = move |state: &State| {
            cbor::encode_compressed(&Vec::from_iter(owners.iter().filter_map(|it| holding_of(state, it))))
        };
        let keep = leadership.study(write).await;
        send(Request::to_hold(leadership.applied(), keep, Rules::of(context.cluster_version()))).await?;
    }
    let unwanted = &held - &names;
    let discard = &unwanted & &earlier;
    send(Request::HoldResults { entry: leadership.applied(), keep: Vec::new(), discard }).await.map(|()| unwanted)
}
