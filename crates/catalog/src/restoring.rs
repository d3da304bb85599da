//! The leader takes in what a witness hands in: cautions and jobs that the log lacks, and places to which repair has moved their outputs.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use itertools::Itertools;
use xorcast_log::{LogId, NoAnswer, epoch_of};
use xorcast_model::{Digest, NodeId, Object, ObjectId, wire};
use xorcast_net::Link;

use crate::amnesia::Amnesia;
use crate::held_cautions::HeldCaution;
use crate::{Command, Error, Holding, Job, Leadership, Owner, RecoveryChange, Volume};

pub async fn recall(
    leadership: Leadership,
    amnesia: &Amnesia,
    from: NodeId,
    first: Option<LogId>,
    witnessed: Option<LogId>,
    cautions: Vec<(Digest, HeldCaution)>,
) -> Result<(), NoAnswer> {
    let take_back = async |entry, key, change| {
        let is_news = !leadership.contains(entry) && !leadership.state(|state| state.has_recalled(key));
        match is_news {
            // A refusal would only be repeated.
            true if matches!(leadership.record(change).await, Err(Error::Unavailable(_))) => Err(NoAnswer::NotVoting),
            _ => Ok(()),
        }
    };
    if first.is_none_or(|first| !leadership.has_history_until(first)) {
        amnesia.note_latecomer(&leadership, from);
    }
    if let Some(entry) = witnessed {
        let key = Digest::of(&wire::encode(&epoch_of(entry.leader_id.term)));
        let grid = leadership.context.boxes().into_iter().collect();
        if !leadership.contains(entry)
            && !leadership.state(|state| state.has_recalled(key))
            && let Some(distrust) = amnesia.distrust(&leadership, key, false).await
        {
            take_back(entry, key, distrust).await?;
        }
        take_back(entry, key, RecoveryChange::CallTheRoll { key, grid }).await?;
    }
    for (key, held) in cautions {
        take_back(held.entry, key, RecoveryChange::Recall { key, caution: held.caution }).await?;
    }
    Ok(())
}

pub async fn restore(leadership: Leadership, holdings: Vec<Holding>, mut started: Vec<String>) -> Result<(), NoAnswer> {
    let mut held = Vec::new();
    for holding in holdings {
        match holding {
            Holding::Output(job) => held.push(*job),
            Holding::Volume(volume, jobs) => restore_volume(&leadership, volume, jobs).await?,
        }
    }
    let committed = leadership.state(|state| {
        started.retain(|id| state.job(id).is_none());
        Vec::from_iter(held.iter().filter(|job| state.lacks_result(job)).cloned())
    });
    if !committed.is_empty() || !started.is_empty() {
        leadership.record(RecoveryChange::Restore { committed, started }).await.map_err(|_| NoAnswer::NotVoting)?;
    }
    for job in &held {
        list_keepers(&leadership, job).await?;
    }
    Ok(())
}

async fn restore_volume(leadership: &Leadership, held: Volume, jobs: Vec<Job>) -> Result<(), NoAnswer> {
    let volume = held.clone();
    let news = move |state: &crate::State| state.lacks_volume(&volume, &jobs).then_some((volume, jobs));
    if let Some((volume, jobs)) = leadership.study(news).await
        && let jobs = better_in(leadership, &volume, jobs).await
        && !jobs.is_empty()
    {
        leadership.record(RecoveryChange::RestoreVolume { volume, jobs }).await.map_err(|_| NoAnswer::NotVoting)?;
    }
    let listed = leadership.state(|state| state.volume(held.id)).into_iter().flat_map(|it| it.objects);
    relist(leadership, Owner::Volume { id: held.id }, listed.zip(held.objects).collect()).await
}

/// A job gives up its listed output for the volume. So one whose output can be read stays out of a volume that cannot.
async fn better_in(leadership: &Leadership, volume: &Volume, jobs: Vec<Job>) -> Vec<Job> {
    let mut verdicts = BTreeMap::new();
    let is_any_listed = leadership.state(|state| jobs.iter().any(|job| !state.lacks_result(job)));
    if !is_any_listed || can_read(leadership, volume.objects.clone(), &mut verdicts).await {
        return jobs;
    }
    let mut needy = Vec::new();
    for job in jobs {
        let known = leadership.state(|state| state.job(&job.id));
        let listed = known.iter().flat_map(Job::stored_objects).map(|it| it.whole().into_owned()).collect_vec();
        if listed.is_empty() || !can_read(leadership, listed, &mut verdicts).await {
            needy.push(job);
        }
    }
    needy
}

async fn can_read(leadership: &Leadership, objects: Vec<Object>, verdicts: &mut BTreeMap<ObjectId, bool>) -> bool {
    for object in objects {
        let is_readable = match verdicts.entry(object.id) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(place) => *place.insert(leadership.manifests.can_read(&object).await),
        };
        if !is_readable {
            return false;
        }
    }
    true
}

async fn list_keepers(leadership: &Leadership, held: &Job) -> Result<(), NoAnswer> {
    let listed = leadership.state(|state| state.job(&held.id).filter(|_| !state.lacks_result(held)));
    let pairs = listed.iter().flat_map(wholes).zip(wholes(held)).unique_by(|(listed, _)| listed.id);
    relist(leadership, Owner::Output { job: held.id.clone() }, pairs.collect()).await
}

/// Each pair is an object as it is listed, and as it was held.
async fn relist(leadership: &Leadership, owner: Owner, pairs: Vec<(Object, Object)>) -> Result<(), NoAnswer> {
    for (old, held_object) in pairs {
        // Repair has coded it anew, and the listed keepers have swept the old packs.
        let manifests = &leadership.manifests;
        let is_all_that_is_left =
            held_object.id != old.id && !manifests.can_read(&old).await && manifests.can_read(&held_object).await;
        let new = match is_all_that_is_left {
            true => Some(held_object),
            false => with_keepers_of(&old, held_object, &leadership.context.link),
        };
        let Some(new) = new else { continue };
        let owner = owner.clone();
        // A refusal means that repair has just moved it, and so has found it.
        if let Err(Error::Unavailable(_)) = leadership.propose(Command::ReplaceObject { owner, old, new }).await {
            return Err(NoAnswer::NotVoting);
        }
    }
    Ok(())
}

fn wholes(job: &Job) -> impl Iterator<Item = Object> {
    job.output().into_iter().flat_map(|output| &output.parts).map(|part| part.object.whole().into_owned())
}

/// Either may be the newer, so the keepers of both are listed, and repair drops those that lack their copies. Packs under
/// another ID cannot be listed beside them. `None` if `listed` should stay.
fn with_keepers_of(listed: &Object, mut held: Object, link: &Link) -> Option<Object> {
    let known = &listed.placement.keepers;
    if held.id != listed.id {
        return known.iter().all(|keeper| !link.is_up(keeper.node)).then_some(held);
    }
    held.placement.shards = held.placement.shards.max(listed.placement.shards);
    let (grid, keepers) = (link.grid(), &mut held.placement.keepers);
    keepers.retain(|keeper| grid.members.contains_key(&keeper.node) && known.iter().all(|it| it.node != keeper.node));
    if keepers.is_empty() {
        return None;
    }
    keepers.extend(known.iter().filter(|keeper| grid.members.contains_key(&keeper.node)));
    keepers.sort();
    Some(held)
}
