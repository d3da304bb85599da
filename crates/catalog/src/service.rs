//! Answers other boxes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use xorcast_log::foreign::Coded;
use xorcast_log::{LeaderId, LogId, NoAnswer, reply};
use xorcast_model::{Digest, NodeId, cbor};

use crate::catalog::Shared;
use crate::held_cautions::{self, HeldCaution};
use crate::message::{Reply, Request};
use crate::reads::Read;
use crate::{Holding, Job, Leadership, held_results, restoring};

/// After this long the caller is told that the job is still running, and asks again.
const WAIT_MAX: Duration = Duration::from_secs(10);
/// A long answer shares the air with other work.
const TURN_AIRTIMES: u32 = 2;

type Answer<T> = Result<T, NoAnswer>;

pub async fn answer(shared: Arc<Shared>, from: NodeId, request: Request) -> Bytes {
    let shared = &*shared;
    let opening = |log| Leadership {
        cpu: shared.log.context.cpu.in_background(),
        log,
        changed_results: shared.changed_results.clone(),
        interest: Arc::default(),
        manifests: shared.manifests.clone(),
    };
    match request {
        Request::Read(query) if query.may_be_long() => read_in_turn(shared, from, query).await,
        Request::Read(query) => reply(read(shared, query).await),
        Request::Unseal(ids) => reply(unseal(shared, &ids).await),
        Request::WaitForJob(id) => reply(wait_for_job(shared, &id).await),
        Request::ListResults { unless } => reply(list_results(shared, unless).await),
        Request::DigestOfResults => reply(digest_of_results(shared).await),
        Request::HoldResults { entry, keep, discard } => reply(hold_results(shared, entry, keep, discard).await),
        Request::HoldCompressed { entry, keep } => {
            reply(async { hold_results(shared, entry, holdings_of(&keep)?, BTreeSet::new()).await }.await)
        }
        // Many may wait for their turn, and do so compressed.
        Request::RestoreCompressed(committed) => {
            let restore = async |log| restoring::restore(opening(log), holdings_of(&committed)?, Vec::new()).await;
            reply(shared.log.take_back(restore).await)
        }
        Request::HoldCaution(held) => reply(hold_caution(shared, &held).await),
        Request::Restore { committed, started } => {
            reply(shared.log.take_back(|log| restoring::restore(opening(log), committed, started)).await)
        }
        Request::Recall { witnessed, cautions, first } => reply(
            shared
                .log
                .take_back(|log| restoring::recall(opening(log), &shared.amnesia, from, first, witnessed, cautions))
                .await,
        ),
    }
}

fn holdings_of(Coded(compressed): &Coded<Bytes>) -> Answer<Vec<Holding>> {
    cbor::decode_compressed(compressed).map_err(|_| NoAnswer::Malformed)
}

fn leadership(shared: &Shared) -> Answer<Leadership> {
    Ok(shared.serving(shared.log.leadership().ok_or(NoAnswer::NotLeader)?))
}

/// A client asks up to 16 boxes if the first is slow. If their answers shared the air, none would end in time.
async fn read_in_turn(shared: &Shared, from: NodeId, query: Read) -> Bytes {
    let (link, turn) = (&shared.log.context.link, shared.long_read.clone().lock_owned().await);
    let answer = reply(read(shared, query).await);
    let airtime = |node| link.airtime(link.grid().segment_of(node), answer.len() as u64);
    let time = if from == link.id() { Duration::ZERO } else { airtime(from).max(airtime(link.id())) * TURN_AIRTIMES };
    tokio::spawn(async move {
        tokio::time::sleep(time).await;
        drop(turn);
    });
    answer
}

async fn read(shared: &Shared, query: Read) -> Answer<(Reply, Coded<LeaderId>)> {
    let leadership = leadership(shared)?;
    if let Read::job { id } = &query {
        leadership.state(|state| leadership.interest.note(state, id));
    }
    leadership.confirm().await?;
    let leader = leadership.applied().leader_id;
    let at_once =
        query.is_one_lookup().then(|| leadership.state(|state| state.with_files(|it| query.clone().answer(it))));
    let answer = match at_once.filter(|(_, missed)| missed.is_empty()) {
        Some((answer, _)) => Ok(answer),
        None => {
            let leadership = if query.is_a_survey() { leadership.for_queries() } else { leadership };
            leadership.study_files(move |state| query.clone().answer(state)).await
        }
    };
    let reply = match answer {
        Ok(answer) => Ok(Ok(Coded(answer))),
        Err(crate::Error::Refused(refusal)) => Ok(Err(refusal)),
        Err(error) => Err(error.to_string()),
    };
    Ok((reply, Coded(leader)))
}

async fn unseal(shared: &Shared, ids: &[crate::Position]) -> Answer<Result<(), String>> {
    let leadership = leadership(shared)?;
    tokio::select! { biased;
        () = leadership.lost() => Err(NoAnswer::NotLeader),
        outcome = leadership.unseal(ids) => Ok(outcome.map_err(|error| error.to_string())),
    }
}

/// It compares each of the job's windows with what the job read.
async fn job_now(leadership: &Leadership, id: String) -> Option<Job> {
    leadership.study(move |state| state.job(&id)).await
}

async fn wait_for_job(shared: &Shared, id: &str) -> Answer<Option<Job>> {
    let mut leadership = leadership(shared)?;
    leadership.state(|state| leadership.interest.note(state, id));
    let lost = leadership.lost();
    let ended = async {
        while leadership.state(|state| state.is_running(id)) {
            leadership.changed().await;
        }
    };
    tokio::select! { biased;
        () = lost => return Err(NoAnswer::NotLeader),
        _ = tokio::time::timeout(WAIT_MAX, ended) => {}
    }
    // A commit is final, so even a leader that has been replaced may tell of it.
    let job = job_now(&leadership, id.to_owned()).await;
    if job.as_ref().is_some_and(|job| job.output().is_some()) {
        return Ok(job);
    }
    leadership.confirm().await?;
    Ok(job_now(&leadership, id.to_owned()).await)
}

async fn list_results(shared: &Shared, unless: Digest) -> Answer<Option<BTreeSet<String>>> {
    let names = held_results::names(&*shared.log.context.disk).await?;
    Ok((held_results::digest_of(&names) != unless).then_some(names))
}

async fn digest_of_results(shared: &Shared) -> Answer<Digest> {
    Ok(held_results::digest_of(&held_results::names(&*shared.log.context.disk).await?))
}

/// The entry goes first, so that a log that contains a witness's entry has all of its results.
async fn hold_results(shared: &Shared, entry: LogId, keep: Vec<Holding>, discard: BTreeSet<String>) -> Answer<()> {
    shared.log.witness(entry).await?;
    for holding in &keep {
        held_results::keep(&*shared.log.context.disk, holding).await?;
    }
    Ok(held_results::discard(&*shared.log.context.disk, &discard).await?)
}

async fn hold_caution(shared: &Shared, held: &HeldCaution) -> Answer<()> {
    shared.log.witness(held.entry).await?;
    Ok(held_cautions::keep(&*shared.log.context.disk, held).await?)
}
