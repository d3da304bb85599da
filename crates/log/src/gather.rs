//! One box of each segment, its gatherer, takes the others' errands to the leader in batches.
//!
//! Any box will do, and it keeps nothing. So there is no election, and a rival only makes a second batch. A box whose
//! gatherer fails or lags turns to another, and marks its command as a repeat, which voids the copy that it left behind.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use itertools::Itertools;
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use tokio::time::sleep;
use xorcast_model::cbor::{self, Cbor};
use xorcast_model::NodeId;
use xorcast_net::{CallError, Class};

use crate::context::Context;
use crate::lane::Lane;
use crate::message::{Message, NoAnswer, Request, seal};
use crate::raft::foreign::{self, Coded};
use crate::raft::{GatheredCommand, Kind, LogId, Proposal};

/// A longer one gains nothing from company, and would hold it up.
pub const ERRAND_BYTES_MAX: usize = 16 << 10;
/// Before a box is its own gatherer.
const GATHERERS_TRIED_MAX: usize = 2;
/// With one that answers pings, but may have a poor way to the leader.
const PATIENCE: Duration = Duration::from_millis(1_500);

/// How soon the leader's answer is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Haste {
    #[n(0)]
    Prompt,
    /// For what all boxes poll. On a large grid it may take a few seconds.
    #[n(1)]
    Unhurried,
}

/// A request to one of the leader's services. It may be answered twice, and equal ones share an answer.
#[derive(Clone, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Question {
    #[n(0)]
    pub service: u8,
    #[cbor(n(1), with = "foreign")]
    pub request: Bytes,
}

#[derive(Clone, Encode, Decode)]
#[cbor(flat)]
pub enum Errand {
    /// `(Bytes, LogId)`: the verdict, and a committed entry that is the command's or later.
    #[n(0)]
    Propose(#[n(0)] GatheredCommand),
    /// What the leader replies.
    #[n(1)]
    Ask(#[n(0)] Question, #[n(1)] Haste),
}

#[derive(Default)]
pub struct Lanes {
    commands: Lane<GatheredCommand, (Bytes, LogId)>,
    questions: Lane<Question, Bytes>,
    polls: Lane<Question, Bytes>,
}

impl Errand {
    pub fn ask<M: Message>(context: &Context, request: &M, haste: Haste) -> Self {
        Self::Ask(Question { service: M::SERVICE.0, request: seal(request, context.config.identity) }, haste)
    }
}

/// Has a gatherer run the errand. Only the leader's own refusal comes back, or this box's own failure to reach it. A
/// command is marked as a repeat once it has been sent.
pub async fn send<T: Cbor>(context: &Context, leader: NodeId, errand: &Mutex<Errand>) -> Result<T, NoAnswer> {
    let (link, grid, me) = (&context.link, context.link.grid(), context.link.id());
    let is_prompt = !matches!(*errand.lock(), Errand::Ask(_, Haste::Unhurried));
    let mut gatherers = Vec::from_iter(grid.segment_of(me).into_iter().flat_map(|segment| grid.nodes_on(segment)));
    // A segment's first boxes are its monitor and its voters.
    gatherers.retain(|&node| node >= me && link.keeps_pace(node));
    gatherers.extend((grid.segment_of(leader) == grid.segment_of(me)).then_some(leader));
    let (mut gatherers, mut patience) =
        (gatherers.into_iter().rev().take(GATHERERS_TRIED_MAX), context.pace.stretch(PATIENCE));
    loop {
        let (gatherer, request) = (gatherers.next().unwrap_or(me), Request::Gather { leader, errand: errand.lock().clone() });
        if let Errand::Propose(command) = &mut *errand.lock() {
            command.is_repeat = true;
        }
        let call = context.call(gatherer, Class::Control, &request);
        if [me, leader].contains(&gatherer) {
            return call.await;
        }
        let lags = async {
            sleep(if is_prompt { context.pace.heartbeat } else { 2 * context.pace.poll_interval }).await;
            link.straggles(gatherer).await
        };
        tokio::select! { biased;
            answer = call => match answer {
                Err(NoAnswer::Link(_) | NoAnswer::OtherLog | NoAnswer::OtherVersion | NoAnswer::NotVoting) => {}
                answer => return answer,
            },
            () = lags => {}
            () = sleep(patience), if is_prompt => patience *= 2,
        }
    }
}

/// The gatherer's part. It gives the reply to a [`Request::Gather`].
pub async fn gather(context: &Context, leader: NodeId, errand: Errand) -> Bytes {
    let Lanes { commands, questions, polls } = &context.lanes;
    match errand {
        Errand::Propose(command) => {
            let bytes = command.command.len();
            crate::reply(commands.add(leader, command, bytes).await.map(|(it, entry)| (Coded(it), Coded(entry))))
        }
        Errand::Ask(question, haste) => {
            let (lane, bytes) = (if haste == Haste::Prompt { questions } else { polls }, question.request.len());
            lane.add(leader, question, bytes).await.unwrap_or_else(|cause| crate::reply::<()>(Err(cause)))
        }
    }
}

pub async fn run(context: &Arc<Context>) {
    let (Lanes { commands, questions, polls }, pace) = (&context.lanes, context.pace);
    tokio::join!(biased;
        commands.run(pace.gather_interval, |leader, batch| propose(context.clone(), leader, batch)),
        questions.run(pace.gather_interval, |leader, batch| ask(context.clone(), leader, batch, Haste::Prompt)),
        polls.run(pace.poll_interval, |leader, batch| ask(context.clone(), leader, batch, Haste::Unhurried)),
    );
}

async fn propose(
    context: Arc<Context>,
    leader: NodeId,
    batch: Vec<GatheredCommand>,
) -> Result<Vec<(Bytes, LogId)>, NoAnswer> {
    let proposal = Proposal::new(Kind::Gathered, cbor::encode_compressed(&batch), 0);
    let is_ahead = send_ahead(&context, leader, &proposal);
    let request = Request::ProposeGathered { proposal, is_ahead };
    let (Coded::<Bytes>(verdicts), Coded(entry)) = context.call(leader, Class::Control, &request).await?;
    Ok(unpack(&verdicts)?.into_iter().map(|verdict| (verdict, entry)).collect())
}

/// Gives the other voters their copies, unless these would cross the leader's segment anyway.
fn send_ahead(context: &Context, leader: NodeId, proposal: &Proposal) -> bool {
    let (grid, info) = (context.link.grid(), context.last_leader.borrow().clone());
    let is_far = grid.segment_of(leader) != grid.segment_of(context.link.id());
    let Some(info) = info.filter(|it| it.leader == leader && is_far) else { return false };
    let voters = Vec::from_iter(info.voters.into_iter().filter(|&it| it != leader && context.link.is_up(it)));
    let wait = context.pace.stretch(crate::raft::ahead::USEFUL_FOR);
    tokio::spawn(context.survey_by_segment::<()>(wait, &voters, &Request::Ahead(proposal.clone())).count());
    true
}

async fn ask(context: Arc<Context>, leader: NodeId, batch: Vec<Question>, haste: Haste) -> Result<Vec<Bytes>, NoAnswer> {
    let distinct = Vec::from_iter(batch.iter().unique().cloned());
    let request = Request::AskGathered { questions: cbor::encode_compressed(&distinct), haste };
    let Coded::<Bytes>(replies) = context.call(leader, Class::Control, &request).await?;
    let replies = unpack(&replies)?;
    let reply = |question| replies.get(distinct.iter().position(|it| it == question)?).cloned();
    batch.iter().map(reply).collect::<Option<_>>().ok_or(NoAnswer::Link(CallError::NotServed))
}

fn unpack(packed: &[u8]) -> Result<Vec<Bytes>, NoAnswer> {
    cbor::decode_compressed(packed).map(|Coded(answers)| answers).map_err(|_| NoAnswer::Malformed)
}
