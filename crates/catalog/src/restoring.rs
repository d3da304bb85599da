//! The leader takes in what a witness hands in: cautions and jobs that the log lacks, and places to which repair has moved their outputs.

use itertools::Itertools;
use xorcast_log::{LogId, NoAnswer, epoch_of};
use xorcast_model::{Digest, Object, wire};
use xorcast_net::Link;

use crate::held_cautions::HeldCaution;
use crate::{Command, Error, Job, Leadership, Owner, RecoveryChange};

pub async fn recall(
    leadership: Leadership,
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
    if let Some(entry) = witnessed {
        let key = Digest::of(&wire::encode(&epoch_of(entry.leader_id.term)));
        let grid = leadership.context.boxes().into_iter().collect();
        take_back(entry, key, RecoveryChange::CallTheRoll { key, grid }).await?;
    }
    for (key, held) in cautions {
        take_back(held.entry, key, RecoveryChange::Recall { key, caution: held.caution }).await?;
    }
    Ok(())
}

pub async fn restore(leadership: Leadership, held: Vec<Job>, mut started: Vec<String>) -> Result<(), NoAnswer> {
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

async fn list_keepers(leadership: &Leadership, held: &Job) -> Result<(), NoAnswer> {
    let listed = leadership.state(|state| state.job(&held.id).filter(|_| !state.lacks_result(held)));
    let pairs = listed.iter().flat_map(wholes).zip(wholes(held)).unique_by(|(listed, _)| listed.id);
    for (old, held_object) in Vec::from_iter(pairs) {
        let Some(new) = with_keepers_of(&old, held_object, &leadership.context.link) else { continue };
        let owner = Owner::Output { job: held.id.clone() };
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
    let (grid, keepers) = (link.grid(), &mut held.placement.keepers);
    keepers.retain(|keeper| grid.members.contains_key(&keeper.node) && known.iter().all(|it| it.node != keeper.node));
    if keepers.is_empty() {
        return None;
    }
    keepers.extend(known.iter().filter(|keeper| grid.members.contains_key(&keeper.node)));
    keepers.sort();
    Some(held)
}
