//! Answers other boxes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::ReadPolicy;
use openraft::raft::{AppendEntriesRequest, SnapshotResponse, VoteRequest};
use serde::Serialize;
use xorcast_model::{NodeId, wire};
use xorcast_net::Class;

use crate::message::{Appended, Ballot, NoAnswer, Request, SnapshotPart};
use crate::raft::election::Support;
use crate::raft::standing::Admission;
use crate::raft::{Snapshot, Types, Vote};
use crate::reads::Read;
use crate::seat::{self, Seat, Voter};
use crate::shared::Shared;
use crate::{Job, Leadership, finder, founding};

/// After this long the caller is told that the job is still running, and asks again.
const WAIT_MAX: Duration = Duration::from_secs(10);

type Answer<T> = Result<T, NoAnswer>;

pub async fn handle(shared: Arc<Shared>, from: NodeId, request: Bytes) -> Bytes {
    let Ok(request) = wire::decode(&request) else { return reply::<()>(Err(NoAnswer::Malformed)) };
    let answer = shared.stop.run_until_cancelled(dispatch(&shared, from, request)).await;
    answer.unwrap_or_else(|| reply::<()>(Err(NoAnswer::NotVoting)))
}

fn reply<T: Serialize>(answer: Answer<T>) -> Bytes {
    wire::encode(&answer)
}

async fn dispatch(shared: &Shared, from: NodeId, request: Request) -> Bytes {
    match request {
        Request::Append(request) => reply(append(shared, from, request).await),
        Request::Vote { request, is_binding, wakes_blank } => {
            reply(vote(shared, request, is_binding, wakes_blank).await)
        }
        Request::Support => reply(Ok(shared.support())),
        Request::Snapshot(part) => reply(receive_snapshot(shared, from, part).await),
        Request::TransferLeader(request) => {
            let transfer = async { shared.voter()?.raft.handle_transfer_leader(request).await.ok() };
            reply(transfer.await.ok_or(NoAnswer::NotVoting))
        }
        Request::Admit { run } => reply(admit(shared, from, run).await),
        Request::Report => reply(shared.report()),
        Request::Announce(reign) => {
            finder::accept(shared, reign);
            reply(Ok(()))
        }
        Request::Force => reply(founding::obey_force(shared).await),
        Request::Propose(proposal) => reply(async { leadership(shared)?.write(proposal).await }.await),
        Request::Read(query) => reply(read(shared, query).await),
        Request::WaitForJob(id) => reply(wait_for_job(shared, &id).await),
    }
}

fn leadership(shared: &Shared) -> Answer<Leadership> {
    shared.leadership.borrow().clone().ok_or(NoAnswer::NotLeader)
}

async fn read(shared: &Shared, query: Read) -> Answer<Bytes> {
    let leadership = leadership(shared)?;
    leadership.confirm().await?;
    Ok(leadership.state(|state| query.answer(state)))
}

async fn wait_for_job(shared: &Shared, id: &str) -> Answer<Option<Job>> {
    let mut leadership = leadership(shared)?;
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
    let job = leadership.state(|state| state.job(id));
    if job.as_ref().is_some_and(|job| job.output().is_some()) {
        return Ok(job);
    }
    leadership.confirm().await?;
    Ok(leadership.state(|state| state.job(id)))
}

/// Has this box admitted by the sender, if it must be, before it takes anything from it.
async fn follow(shared: &Shared, from: NodeId, leader: &Vote) -> Answer<Arc<Voter>> {
    if !shared.standing.lock().may_follow(leader) {
        let run = shared.standing.lock().run;
        let admission = shared.call(from, Class::Control, &Request::Admit { run }).await?;
        let mut standing = shared.standing.lock();
        if standing.run == run {
            standing.admit(admission);
        }
    }
    let voter = seat::take(shared).await?;
    shared.standing.lock().may_follow(leader).then_some(voter).ok_or(NoAnswer::NotVoting)
}

async fn admit(shared: &Shared, from: NodeId, run: u64) -> Answer<Admission> {
    let voter = shared.voter().ok_or(NoAnswer::NotLeader)?;
    let is_own = |vote: &Vote| vote.committed && vote.leader_id.node_id == shared.link.id();
    let leader = voter.log.vote().filter(is_own).ok_or(NoAnswer::NotLeader)?;
    // After a power cut no one can confirm the leader until it is admitted. But an election that this run of the box
    // took part in is proof enough.
    if !voter.peers.was_elected_with(&leader, from, run) {
        voter.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(|_| NoAnswer::TooFewVoters)?;
    }
    // Replication to a box that was away has backed off, and the box counts as a fault until it has caught up.
    _ = voter.raft.trigger().reset_backoff([from]).await;
    let last = voter.log.last();
    (voter.log.vote() == Some(leader)).then_some(Admission { leader, last }).ok_or(NoAnswer::NotLeader)
}

async fn append(shared: &Shared, from: NodeId, mut request: AppendEntriesRequest<Types>) -> Answer<Appended> {
    // Openraft would store a hole, and then search it entry by entry at every start.
    let indexes = request.entries.iter().map(|entry| entry.log_id.index);
    if !indexes.eq((request.prev_log_id.map_or(0, |prev| prev.index.saturating_add(1))..).take(request.entries.len())) {
        return Err(NoAnswer::Malformed);
    }
    let voter = follow(shared, from, &request.vote).await?;
    // Openraft would remember a commit whose entries never arrive. If a forced recovery then gave those up, voters would
    // count their successors as applied. So it hears only of commits that this request puts in the log.
    let fits = request.prev_log_id.is_none_or(|prev| voter.log.has(prev));
    let last = request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id).filter(|_| fits);
    request.leader_commit =
        request.leader_commit.min(last).filter(|it| last.is_some_and(|last| it.index <= last.index));
    let result = voter.raft.append_entries(request).await.map_err(|_| NoAnswer::NotVoting)?;
    shared.standing.lock().log_reached(voter.log.last());
    Ok(result.into())
}

async fn receive_snapshot(
    shared: &Shared,
    from: NodeId,
    part: SnapshotPart,
) -> Answer<Option<SnapshotResponse<Types>>> {
    let SnapshotPart { vote, meta, offset, bytes, is_last } = part;
    let voter = follow(shared, from, &vote).await?;
    let snapshot = {
        let arriving = &mut *voter.arriving_snapshot.lock();
        let earlier =
            arriving.take().filter(|(earlier, content)| *earlier == (vote, meta.clone()) && content.len() == offset);
        let mut content = earlier.map(|(_, content)| content).unwrap_or_default();
        if content.len() != offset {
            return Err(NoAnswer::Malformed);
        }
        content.extend_from_slice(&bytes);
        if !is_last {
            *arriving = Some(((vote, meta), content));
            return Ok(None);
        }
        Snapshot { meta, snapshot: content.into() }
    };
    voter.raft.install_full_snapshot(vote, snapshot).await.map(Some).map_err(|_| NoAnswer::NotVoting)
}

async fn vote(shared: &Shared, request: VoteRequest<Types>, is_binding: bool, wakes_blank: bool) -> Answer<Ballot> {
    if !wakes_blank && shared.is_outdated(request.last_log_id) {
        return Err(NoAnswer::NotVoting);
    }
    if !wakes_blank && matches!(*shared.seat.borrow(), Seat::Blank) {
        return Ok(Ballot { response: None, support: Support::Blank });
    }
    let voter = seat::take(shared).await?;
    let support = shared.support();
    let response = if !is_binding {
        voter.raft.pre_vote(request).await
    } else if voter.was_asked_before(request.vote) {
        // The candidate has forgotten that it stood in this term. If it won twice, two entries could share an ID.
        return Err(NoAnswer::NotVoting);
    } else {
        voter.raft.vote(request).await
    };
    Ok(Ballot { response: Some(response.map_err(|_| NoAnswer::NotVoting)?), support })
}
