//! Answers other boxes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{AppendEntriesRequest, SnapshotResponse, VoteRequest};
use openraft::{EntryPayload, ReadPolicy};
use serde::Serialize;
use xorcast_model::{Digest, NodeId, wire};
use xorcast_net::Class;

use crate::context::Heeding;
use crate::held_cautions::{self, HeldCaution};
use crate::message::{Appended, Ballot, Finding, NoAnswer, Request};
use crate::parts::Parts;
use crate::raft::election::Support;
use crate::raft::parcel::{Parcel, Part};
use crate::raft::standing::Admission;
use crate::raft::{LeaderId, LogId, Proposal, Snapshot, SnapshotMeta, Types, Vote};
use crate::reads::Read;
use crate::state::Verdict;
use crate::voter::{Order, Voter};
use crate::{Caution, Job, Leadership, campaign, finder, fitness, founding, held_results, leader, restoring, witness};

/// After this long the caller is told that the job is still running, and asks again.
const WAIT_MAX: Duration = Duration::from_secs(10);
const KEEPER_WAIT_MAX: Duration = Duration::from_secs(1);

type Answer<T> = Result<T, NoAnswer>;

pub async fn handle(parts: Arc<Parts>, from: NodeId, request: Bytes) -> Bytes {
    let request = match Request::decode(&request, parts.context.config.identity) {
        Ok(request) => request,
        Err(refusal) => return reply::<()>(Err(refusal)),
    };
    let answer = parts.context.stop.run_until_cancelled(dispatch(&parts, from, request)).await;
    answer.unwrap_or_else(|| reply::<()>(Err(NoAnswer::NotVoting)))
}

fn reply<T: Serialize>(answer: Answer<T>) -> Bytes {
    wire::encode(&answer)
}

async fn dispatch(parts: &Parts, from: NodeId, request: Request) -> Bytes {
    match request {
        Request::Append(request) => reply(append(parts, from, request).await),
        Request::Vote { request, wakes_blank } => reply(vote(parts, request, wakes_blank).await),
        Request::Canvass { last } => reply(campaign::answer_canvass(parts, from, last)),
        Request::Campaigning(candidate) => {
            drop(heed(parts, candidate));
            reply(Ok(()))
        }
        Request::Support => reply(Ok(parts.context.standing.lock().support())),
        Request::Part(part) => reply(receive_part(parts, from, part).await),
        Request::AppendParcel { request, bytes } => reply(append_parcel(parts, from, request, bytes).await),
        Request::InstallSnapshot { vote, meta, bytes } => reply(install_snapshot(parts, from, vote, meta, bytes).await),
        Request::ComparePorts { neighbour } => reply(fitness::compare_ports(&parts.context, from, neighbour).await),
        Request::Echo(bytes) => reply(Ok(bytes)),
        Request::TransferLeader(request) => {
            let transfer = async { parts.log.voter()?.raft.handle_transfer_leader(request).await.ok() };
            reply(transfer.await.ok_or(NoAnswer::NotVoting))
        }
        Request::Admit { run } => reply(admit(parts, from, run).await),
        Request::Report => reply(parts.report()),
        Request::Announce(info) => {
            finder::accept(&parts.context, info);
            reply(Ok(()))
        }
        Request::Force { after_term, nomination } => reply(founding::obey_force(parts, after_term, nomination)),
        Request::Propose(proposal) => reply(propose(parts, proposal).await),
        Request::Read(query) => reply(read(parts, &query).await),
        Request::WaitForJob(id) => reply(wait_for_job(parts, &id).await),
        Request::Found { key } => reply(founding::obey_found(parts, key)),
        Request::Witness { entry, job } => reply(parts.witness.note(&parts.context, entry, job).await),
        Request::Testify { leader, entry } => reply(leader::hear_witness(parts, from, leader, entry)),
        Request::Restore { committed, started } => reply(restoring::restore(parts, committed, started).await),
        Request::ListResults { unless } => reply(list_results(parts, unless).await),
        Request::HoldResults { entry, keep, discard } => reply(hold_results(parts, entry, keep, discard).await),
        Request::HoldCaution(held) => reply(hold_caution(parts, &held).await),
        Request::Recall { witnessed, cautions } => reply(restoring::recall(parts, witnessed, cautions).await),
    }
}

fn leadership(parts: &Parts) -> Answer<Leadership> {
    parts.serving.borrow().clone().ok_or(NoAnswer::NotLeader)
}

async fn propose(parts: &Parts, proposal: Proposal) -> Answer<(Verdict, LogId)> {
    let leadership = leadership(parts)?;
    let verdict = leadership.write(proposal.clone()).await?;
    let applied = wire::decode(&proposal.command).ok().filter(|_| verdict.is_ok());
    if let Some(caution) = applied.and_then(|command| leadership.state(|state| state.caution_after(&command))) {
        have_caution_held(&leadership, caution).await?;
    }
    Ok((verdict, leadership.applied()))
}

async fn have_caution_held(leadership: &Leadership, caution: Caution) -> Answer<()> {
    let (context, only_keeper) = (&leadership.context, caution.only_keeper());
    let request = Request::HoldCaution(HeldCaution { entry: leadership.applied(), caution });
    let Some(keeper) = only_keeper else {
        return leadership.have_most_boxes_note(request).await.then_some(()).ok_or(NoAnswer::TimedOut);
    };
    // A box whose disk fails must still be able to deliver.
    _ = context.call_within::<()>(context.pace.stretch(KEEPER_WAIT_MAX), keeper, Class::Control, &request).await;
    Ok(())
}

async fn read(parts: &Parts, query: &[u8]) -> Answer<(Bytes, LeaderId)> {
    let query: Read = wire::decode(query).map_err(|_| NoAnswer::Malformed)?;
    if let Read::job { id } = &query {
        leadership(parts)?.note_interest(id);
    }
    let leadership = leadership(parts)?;
    leadership.confirm().await?;
    Ok((leadership.state(|state| query.answer(state)), leadership.applied().leader_id))
}

async fn wait_for_job(parts: &Parts, id: &str) -> Answer<Option<Job>> {
    let mut leadership = leadership(parts)?;
    leadership.note_interest(id);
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

async fn list_results(parts: &Parts, unless: Digest) -> Answer<Option<BTreeSet<String>>> {
    let names = held_results::names(&*parts.context.disk).await?;
    Ok((held_results::digest_of(&names) != unless).then_some(names))
}

/// The entry goes first, so that a log that contains a witness's entry has all of its results.
async fn hold_results(parts: &Parts, entry: LogId, keep: Vec<Job>, discard: BTreeSet<String>) -> Answer<()> {
    parts.witness.note(&parts.context, entry, None).await?;
    for job in &keep {
        held_results::keep(&*parts.context.disk, job).await?;
    }
    Ok(held_results::discard(&*parts.context.disk, &discard).await?)
}

async fn hold_caution(parts: &Parts, held: &HeldCaution) -> Answer<()> {
    parts.witness.note(&parts.context, held.entry, None).await?;
    Ok(held_cautions::keep(&*parts.context.disk, held).await?)
}

/// Before this box takes anything from a leader, that leader must have all that the box knows to be committed, and must
/// have admitted it if it has restarted.
async fn follow(parts: &Parts, from: NodeId, leader: &Vote) -> Answer<Arc<Voter>> {
    let context = &parts.context;
    if !context.standing.lock().may_follow(leader) {
        let run = context.standing.lock().run;
        let admission = context.call(from, Class::Control, &Request::Admit { run }).await?;
        let mut standing = context.standing.lock();
        if standing.run == run {
            standing.admit(admission);
        }
    }
    let voter = parts.log.join().await?;
    if context.standing.lock().checked_leader != Some(leader.leader_id) {
        let ask = |entry| witness::ask_about(context, leader.leader_id, entry);
        match tokio::try_join!(biased; ask(voter.committed()), ask(parts.witness.entry()))? {
            (Finding::Lacking, _) | (_, Finding::Lacking) => return Err(NoAnswer::Disputed),
            (Finding::GivenUp, _) => {
                // Another message may have had it set aside meanwhile.
                if parts.log.voter().is_some_and(|now| Arc::ptr_eq(&now, &voter)) {
                    parts.log.order(Order::SetAside);
                }
                return Err(NoAnswer::NotVoting);
            }
            (Finding::Contained, _) => context.standing.lock().checked_leader = Some(leader.leader_id),
        }
    }
    context.standing.lock().may_follow(leader).then_some(voter).ok_or(NoAnswer::NotVoting)
}

async fn admit(parts: &Parts, from: NodeId, run: u64) -> Answer<Admission> {
    let voter = parts.log.voter().ok_or(NoAnswer::NotLeader)?;
    let is_own = |vote: &Vote| vote.committed && vote.leader_id.node_id == parts.context.link.id();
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

async fn append(parts: &Parts, from: NodeId, mut request: AppendEntriesRequest<Types>) -> Answer<Appended> {
    // Openraft would store a hole, and then search it entry by entry at every start.
    let indexes = request.entries.iter().map(|entry| entry.log_id.index);
    if !indexes.eq((request.prev_log_id.map_or(0, |prev| prev.index.saturating_add(1))..).take(request.entries.len())) {
        return Err(NoAnswer::Malformed);
    }
    let voter = follow(parts, from, &request.vote).await?;
    let _heeding = heed(parts, request.vote.leader_id);
    // Openraft would remember a commit whose entries never arrive. If a forced recovery then gave those up, voters would
    // count their successors as applied. So it hears only of commits that this request puts in the log.
    let fits = request.prev_log_id.is_none_or(|prev| voter.log.has(prev));
    let last = request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id).filter(|_| fits);
    request.leader_commit =
        request.leader_commit.min(last).filter(|it| last.is_some_and(|last| it.index <= last.index));
    voter.tell_committed(request.leader_commit);
    let result = voter.raft.append_entries(request).await.map_err(|_| NoAnswer::NotVoting)?;
    parts.context.standing.lock().log_reached(voter.log.last());
    Ok(result.into())
}

async fn receive_part(parts: &Parts, from: NodeId, part: Part) -> Answer<usize> {
    let voter = follow(parts, from, &part.leader).await?;
    // A leader that has been replaced must not displace its successor's parcel.
    if voter.log.vote().is_some_and(|vote| vote.leader_id > part.leader.leader_id) {
        return Err(NoAnswer::NotVoting);
    }
    let _heeding = heed(parts, part.leader.leader_id);
    Ok(voter.arriving.lock().add(part))
}

fn take_parcel(parts: &Parts, parcel: &Parcel, bytes: usize) -> Answer<Bytes> {
    parts.log.voter().and_then(|voter| voter.arriving.lock().take(parcel, bytes)).ok_or(NoAnswer::NotVoting)
}

async fn append_parcel(
    parts: &Parts,
    from: NodeId,
    mut request: AppendEntriesRequest<Types>,
    bytes: usize,
) -> Answer<Appended> {
    let [entry] = &mut request.entries[..] else { return Err(NoAnswer::Malformed) };
    let EntryPayload::Normal(proposal) = &mut entry.payload else { return Err(NoAnswer::Malformed) };
    proposal.command = take_parcel(parts, &Parcel::Command(entry.log_id), bytes)?;
    append(parts, from, request).await
}

async fn install_snapshot(
    parts: &Parts,
    from: NodeId,
    vote: Vote,
    meta: SnapshotMeta,
    bytes: usize,
) -> Answer<SnapshotResponse<Types>> {
    let voter = follow(parts, from, &vote).await?;
    let _heeding = heed(parts, vote.leader_id);
    let snapshot = take_parcel(parts, &Parcel::Snapshot(vote, meta.clone()), bytes)?;
    voter.raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await.map_err(|_| NoAnswer::NotVoting)
}

/// Unless this box has voted for a later one.
fn heed(parts: &Parts, sender: LeaderId) -> Option<Heeding<'_>> {
    let own = parts.log.voter().and_then(|voter| voter.log.vote());
    own.is_none_or(|vote| vote.leader_id <= sender).then(|| parts.context.heed(sender.node_id)).flatten()
}

async fn vote(parts: &Parts, mut request: VoteRequest<Types>, wakes_blank: bool) -> Answer<Ballot> {
    if !wakes_blank && request.last_log_id < parts.witness.entry() {
        return Err(NoAnswer::NotVoting);
    }
    if !wakes_blank && parts.log.is_blank() {
        return Ok(Ballot { response: None, support: Support::Blank });
    }
    let voter = parts.log.join().await?;
    let support = parts.context.standing.lock().support();
    if voter.was_asked_before(request.vote) {
        // The candidate has forgotten that it stood in this term. If it won twice, two entries could share an ID.
        return Err(NoAnswer::NotVoting);
    }
    // Raft would stand by its last leader for a whole lease, unless that leader has handed over.
    let leader = voter.log.vote().filter(|vote| vote.committed && !voter.leads());
    if leader.is_some_and(|leader| !parts.context.waits_for(leader.leader_id.node_id)) {
        request.leadership_transfer_from = leader;
    }
    let response = voter.raft.vote(request).await.map_err(|_| NoAnswer::NotVoting)?;
    Ok(Ballot { response: Some(response), support })
}
