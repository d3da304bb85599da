//! Answers other boxes.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use openraft::raft::{AppendEntriesRequest, VoteRequest};
use openraft::{EntryPayload, ReadPolicy};
use xorcast_model::{NodeId, cbor};
use xorcast_net::{Class, Service};

use crate::context::{Context, Heeding};
use crate::gather::{self, Haste, Question};
use crate::message::{Appended, Ballot, Finding, Message, NoAnswer, Request, reply, unseal};
use crate::parts::Parts;
use crate::raft::ahead::{self, ShortAppend};
use crate::raft::election::Support;
use crate::raft::foreign::Coded;
use crate::raft::parcel::{Parcel, Part};
use crate::raft::standing::Admission;
use crate::raft::{GatheredCommand, Kind, LeaderId, LogId, Proposal, Snapshot, SnapshotMeta, Types, Vote};
use crate::tenure::Trouble;
use crate::voter::{Order, Voter};
use crate::witness::Way;
use crate::{ClusterVersion, campaign, crowding, finder, fitness, founding, leader, relief, witness};

type Answer<T> = Result<T, NoAnswer>;

/// Answers those requests of a service that are for this log, until it is shut down.
pub fn serve<M: Message, F>(context: &Context, answer: impl Fn(NodeId, M) -> F + Send + Sync + 'static)
where
    F: Future<Output = Bytes> + Send + 'static,
{
    let (config, version) = (Arc::new(context.config.clone()), context.version.subscribe());
    let (stop, answer) = (context.stop.clone(), Arc::new(answer));
    context.link.serve(M::SERVICE, move |from, request| {
        let (stop, answer, config, version) = (stop.clone(), answer.clone(), config.clone(), *version.borrow());
        async move {
            let answered = match unseal(&request, &config, version) {
                Ok(request) => stop.run_until_cancelled(answer(from, request)).await.ok_or(NoAnswer::NotVoting),
                Err(refusal) => Err(refusal),
            };
            answered.unwrap_or_else(|refusal| reply::<()>(Err(refusal)))
        }
    });
}

pub async fn answer(parts: Arc<Parts>, from: NodeId, request: Request) -> Bytes {
    let parts = &*parts;
    match request {
        Request::Append(request) => reply(append(parts, from, request).await),
        Request::Vote { request, wakes_blank } => reply(vote(parts, request, wakes_blank).await),
        Request::Canvass { last } => reply(campaign::answer_canvass(parts, from, last).await),
        Request::Campaigning(candidate) => {
            drop(heed(parts, candidate));
            reply(Ok(()))
        }
        Request::Support => reply(Ok(parts.context.standing.lock().support())),
        Request::Part(part) => reply(receive_part(parts, from, part).await),
        Request::AppendParcel { request, bytes } => reply(append_parcel(parts, from, request, bytes).await),
        Request::InstallSnapshot { vote, meta, bytes } => reply(install_snapshot(parts, from, vote, meta, bytes).await),
        Request::Offer { leader, to_beat } => reply(relief::consider(parts, leader, to_beat).await),
        Request::WatchSegment { calm, time } => reply(Ok(crowding::watch(&parts.context, from, calm, time).await)),
        Request::Recovered => reply(note_recovery(parts, Trouble::Slow)),
        Request::Thawed => reply(note_recovery(parts, Trouble::Frozen)),
        Request::Examine { segment } => reply(match parts.log.voter() {
            Some(voter) => Ok(fitness::answer(&parts.context, &voter, from, segment).await),
            None => Err(NoAnswer::NotVoting),
        }),
        Request::TransferLeader(request) => {
            let transfer = async { parts.log.voter()?.raft.handle_transfer_leader(request).await.ok()?.ok() };
            reply(transfer.await.ok_or(NoAnswer::NotVoting))
        }
        Request::Admit { run } => reply(admit(parts, from, run).await),
        Request::Report => reply(parts.report()),
        Request::Abstain => {
            *parts.context.abstained_at.lock() = Some(tokio::time::Instant::now());
            reply(Ok(()))
        }
        Request::Release => reply(Ok(parts.context.config.release.clone())),
        Request::RunsEngine(kind) => {
            reply(parts.leading.lock().as_ref().map(|it| it.note_engine(from, kind)).ok_or(NoAnswer::NotLeader))
        }
        Request::Upgrade(version) => reply(upgrade(parts, version).await),
        Request::Announce(info) => {
            finder::accept(&parts.context, info);
            reply(Ok(()))
        }
        Request::Force { after_term, nomination } => reply(founding::obey_force(parts, after_term, nomination)),
        Request::Propose(proposal) => reply(propose(parts, proposal).await),
        Request::Found { key } => reply(founding::obey_found(parts, key)),
        Request::Witness { entry, jobs } => reply(parts.witness.note(&parts.context, entry, jobs).await),
        Request::Testify { leader, entry, witness } => reply(leader::hear_witness(parts, witness, leader, entry)),
        Request::Gather { leader, errand } => gather::gather(&parts.context, from, leader, errand).await,
        Request::ProposeGathered { proposal, is_ahead, haste } => {
            reply(propose_gathered(parts, proposal, is_ahead, haste).await)
        }
        Request::AskGathered { questions, haste } => reply(answer_gathered(parts, &questions, haste).await),
        Request::Ahead { proposal, pass_on_for } => {
            pass_on_for.into_iter().for_each(|leader| _ = gather::send_ahead(&parts.context, leader, &proposal));
            parts.context.ahead.keep(proposal, parts.context.pace.stretch(ahead::USEFUL_FOR));
            reply(Ok(()))
        }
        Request::ShortAppend(short) => reply(append_short(parts, from, short).await),
    }
}

fn note_recovery(parts: &Parts, from: Trouble) -> Answer<()> {
    parts.log.voter().map(|voter| *voter.predecessor_recovered_from.lock() = Some(from)).ok_or(NoAnswer::NotVoting)
}

async fn upgrade(parts: &Parts, version: ClusterVersion) -> Answer<()> {
    let leadership = parts.leading.lock().clone().ok_or(NoAnswer::NotLeader)?;
    if version > *parts.context.config.release.cluster_versions.end() {
        return Err(NoAnswer::OtherVersion);
    }
    leadership.upgrade(version).await.map_err(|_| NoAnswer::NotLeader)
}

async fn propose(parts: &Parts, proposal: Proposal) -> Answer<(Coded<Bytes>, Coded<LogId>)> {
    if proposal.kind != Kind::Command {
        return Err(NoAnswer::Malformed);
    }
    let leadership = parts.serving.borrow().clone().ok_or(NoAnswer::NotLeader)?;
    let verdict = leadership.admit(vec![proposal.clone()]).await?.pop().ok_or(NoAnswer::NotLeader)?;
    parts.context.application.before_answer(&leadership, &proposal.command, &verdict).await?;
    Ok((Coded(verdict), Coded(leadership.applied())))
}

async fn propose_gathered(
    parts: &Parts,
    proposal: Proposal,
    is_ahead: bool,
    haste: Haste,
) -> Answer<(Coded<Bytes>, Coded<LogId>)> {
    let context = &parts.context;
    let batch = cbor::decode_compressed::<Vec<GatheredCommand>>(&proposal.command).ok();
    let batch = batch.filter(|_| proposal.kind == Kind::Gathered).ok_or(NoAnswer::Malformed)?;
    if is_ahead {
        context.ahead.keep(proposal.clone(), context.pace.stretch(ahead::USEFUL_FOR));
    }
    let bytes = proposal.command.len();
    let verdicts =
        parts.rounds.add(context.link.id(), proposal, bytes, haste.stretch(context.pace.round_interval)).await?;
    let verdicts: Coded<Vec<Bytes>> = cbor::decode(&verdicts).map_err(|_| NoAnswer::Malformed)?;
    let leadership = parts.serving.borrow().clone().ok_or(NoAnswer::NotLeader)?;
    let hooks = batch.iter().zip(&verdicts.0);
    try_join_all(hooks.map(|(it, verdict)| context.application.before_answer(&leadership, &it.command, verdict)))
        .await?;
    Ok((Coded(cbor::encode_compressed(&verdicts)), Coded(leadership.applied())))
}

pub async fn write_rounds(parts: &Parts) -> ! {
    let write = |_, proposals| {
        let leadership = parts.serving.borrow().clone().ok_or(NoAnswer::NotLeader);
        async move { leadership?.admit(proposals).await }
    };
    parts.rounds.run(write).await
}

/// Reads that begin together share one round of heartbeats.
async fn answer_gathered(parts: &Parts, questions: &[u8], haste: Haste) -> Answer<Coded<Bytes>> {
    let questions: Vec<Question> = cbor::decode_compressed(questions).map_err(|_| NoAnswer::Malformed)?;
    if haste == Haste::Unhurried {
        parts.poll_rounds.pass(parts.context.pace.poll_round_interval).await;
    }
    let link = &parts.context.link;
    let replies = questions.into_iter().map(|it| link.call(link.id(), Service(it.service), Class::Control, it.request));
    Ok(Coded(cbor::encode_compressed(&Coded(try_join_all(replies).await?))))
}

/// Before this box takes anything from a leader, that leader must have all that the box knows to be committed, and must
/// have admitted it if it has restarted.
/// If the leader is known to have `shared`, it need not be asked about what comes before that, in its term or in this box's log.
async fn follow(parts: &Parts, from: NodeId, leader: &Vote, shared: Option<LogId>) -> Answer<Arc<Voter>> {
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
        let is_in_doubt = |entry: &LogId| {
            let is_one_history =
                |it: LogId| it.leader_id == entry.leader_id || voter.contains(it) && voter.contains(*entry);
            !shared.is_some_and(|it| entry.index <= it.index && is_one_history(it))
        };
        let ask =
            |entry: Option<_>| witness::ask_about(context, leader.leader_id, entry.filter(is_in_doubt), Way::Direct);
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
    let earlier_runs = parts.context.standing.lock().runs_heard_before(leader.leader_id.term);
    (voter.log.vote() == Some(leader)).then_some(Admission { leader, last, earlier_runs }).ok_or(NoAnswer::NotLeader)
}

async fn append(parts: &Parts, from: NodeId, mut request: AppendEntriesRequest<Types>) -> Answer<Appended> {
    // Openraft would store a hole, and then search it entry by entry at every start.
    let indexes = request.entries.iter().map(|entry| entry.log_id.index);
    if !indexes.eq((request.prev_log_id.map_or(0, |prev| prev.index.saturating_add(1))..).take(request.entries.len())) {
        return Err(NoAnswer::Malformed);
    }
    let voter = follow(parts, from, &request.vote, request.prev_log_id).await?;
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

async fn append_short(parts: &Parts, from: NodeId, short: ShortAppend) -> Answer<Result<Appended, Vec<u64>>> {
    match parts.context.ahead.complete(short, parts.context.pace.heartbeat).await {
        Ok(request) => append(parts, from, request).await.map(Ok),
        Err(lacking) => Ok(Err(lacking)),
    }
}

async fn receive_part(parts: &Parts, from: NodeId, part: Part) -> Answer<usize> {
    let voter = follow(parts, from, &part.leader, None).await?;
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
) -> Answer<Coded<Vote>> {
    let voter = follow(parts, from, &vote, None).await?;
    let _heeding = heed(parts, vote.leader_id);
    let snapshot = take_parcel(parts, &Parcel::Snapshot(vote, meta.clone()), bytes)?;
    let installed = voter.raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await;
    installed.map(|response| Coded(response.vote)).map_err(|_| NoAnswer::NotVoting)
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
    if leader.is_some_and(|leader| {
        !parts.context.waits_for(leader.leader_id.node_id) || campaign::has_pledged(&parts.context, &voter)
    }) {
        request.leadership_transfer_from = leader;
    }
    let response = voter.raft.vote(request).await.map_err(|_| NoAnswer::NotVoting)?;
    Ok(Ballot { response: Some(response), support })
}
