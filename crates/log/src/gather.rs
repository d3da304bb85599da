//! One box of each segment, its gatherer, takes the others' errands to the leader in batches.
//!
//! Any box will do, and it keeps nothing. So there is no election, and a rival only makes a second batch. A box whose
//! gatherer falls silent turns to another, and marks its command as a repeat, which voids the copy that it left behind.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use itertools::Itertools;
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xorcast_model::NodeId;
use xorcast_model::cbor::{self, Cbor};
use xorcast_net::{CallError, Class};

use crate::context::Context;
use crate::gatherers::{self, Silent};
use crate::lane::Lane;
use crate::message::{Message, NoAnswer, Request, seal};
use crate::pace::Pace;
use crate::raft::ahead::USEFUL_FOR;
use crate::raft::foreign::{self, Coded};
use crate::raft::{GatheredCommand, Kind, LogId, Proposal};

/// A longer command goes to the leader by itself, and from there in parts.
pub const COMMAND_BYTES_MAX: usize = 256 << 10;
/// A longer errand gains nothing from company, so its box is its own gatherer.
const SHARED_BYTES_MAX: usize = 16 << 10;
/// With one that answers pings, but may have a poor way to the leader.
const PATIENCE: Duration = Duration::from_millis(1_500);
/// And so many times [`Pace::search`]. Where the leader is slow because all boxes call it, a second copy makes it slower.
const PATIENT_SEARCHES: u32 = 4;
/// For a box that has said that more follows.
const EXPECTED_FOR: Duration = Duration::from_secs(5);
/// With fewer on other segments, the leader may as well send them its own segment's batches.
const FAR_VOTERS_MIN: usize = 4;
/// Longer than an election takes.
const SLOW_TRIP: Duration = Duration::from_millis(1_500);
const TRIES_TOLD_MAX: usize = 12;

/// How soon the leader's answer is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Haste {
    #[n(0)]
    Prompt,
    /// On a large grid, a command may then take half a second, and a read a few.
    #[n(1)]
    Unhurried,
    /// The box's next prompt command follows soon, and nothing can go on before that. So until it has come, the whole
    /// segment's commands are unhurried.
    #[n(2)]
    MoreFollows,
}

impl Haste {
    pub(crate) fn stretch(self, interval: Duration) -> Duration {
        if self == Self::Prompt { interval } else { interval * Pace::UNHURRIED_FACTOR }
    }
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
    Propose(#[n(0)] GatheredCommand, #[n(1)] Haste),
    /// What the leader replies.
    #[n(1)]
    Ask(#[n(0)] Question, #[n(1)] Haste),
}

#[derive(Default)]
pub struct Lanes {
    commands: Lane<(GatheredCommand, Haste), (Bytes, LogId)>,
    /// Since when each box has had more to follow.
    expected: Mutex<BTreeMap<NodeId, Instant>>,
    pub silent: Silent,
    questions: Lane<Question, Bytes>,
    polls: Lane<Question, Bytes>,
}

impl Errand {
    fn bytes(&self) -> usize {
        match self {
            Self::Propose(it, _) => it.command.len(),
            Self::Ask(it, _) => it.request.len(),
        }
    }

    pub fn ask<M: Message>(context: &Context, request: &M, haste: Haste) -> Self {
        Self::Ask(Question { service: M::SERVICE.0, request: seal(request, &context.config) }, haste)
    }
}

/// An errand, through all its tries and leaders.
pub struct Trip {
    errand: Errand,
    began: Instant,
    /// The first few, each with its time, its gatherer and its leader.
    tries: Vec<(Duration, NodeId, NodeId)>,
}

impl Trip {
    pub fn new(errand: Errand) -> Mutex<Self> {
        Mutex::new(Self { errand, began: Instant::now(), tries: Vec::new() })
    }

    /// A command is marked as a repeat once it has been sent. What was to follow it may then have gone ahead.
    fn next_try(&mut self, gatherer: NodeId, leader: NodeId) -> Request {
        let errand = self.errand.clone();
        if let Errand::Propose(command, haste) = &mut self.errand {
            command.is_repeat = true;
            *haste = if *haste == Haste::MoreFollows { Haste::Prompt } else { *haste };
        }
        if self.tries.len() < TRIES_TOLD_MAX {
            self.tries.push((self.began.elapsed(), gatherer, leader));
        }
        Request::Gather { leader, errand }
    }

    /// A result may have waited for it.
    pub fn tell_if_slow(&self, context: &Context) {
        let (took, grid) = (self.began.elapsed(), context.link.grid());
        if matches!(self.errand, Errand::Propose(_, Haste::Prompt | Haste::MoreFollows))
            && took >= context.pace.stretch(SLOW_TRIP)
        {
            let told = |&(at, gatherer, leader): &(Duration, _, _)| {
                format!("at {} through {} to {}", at.as_millis(), grid.name(gatherer), grid.name(leader))
            };
            let tries = self.tries.iter().map(told).join(", ");
            tracing::info!(ms = took.as_millis(), tries, "a listing or a receipt took long to reach the log");
        }
    }
}

/// Has a gatherer run the errand. Only the leader's own refusal comes back, or this box's own failure to reach it.
pub async fn send<T: Cbor>(context: &Context, leader: NodeId, trip: &Mutex<Trip>) -> Result<T, NoAnswer> {
    let (link, me) = (&context.link, context.link.id());
    let is_prompt = !matches!(trip.lock().errand, Errand::Ask(_, Haste::Unhurried));
    let unwatched = match trip.lock().errand {
        Errand::Ask(_, Haste::Unhurried) => 2 * context.pace.poll_interval,
        Errand::Propose(_, haste @ Haste::MoreFollows) => linger(context.pace, haste) + 3 * context.pace.heartbeat,
        Errand::Propose(_, haste @ Haste::Unhurried) => {
            haste.stretch(context.pace.gather_interval + context.pace.round_interval).max(context.pace.heartbeat)
        }
        _ => context.pace.heartbeat,
    };
    let is_shared = trip.lock().errand.bytes() <= SHARED_BYTES_MAX;
    let gatherers = if is_shared { gatherers::in_order(context, leader) } else { Vec::new() };
    let mut patience = (context.pace.stretch(PATIENCE) + context.pace.search * PATIENT_SEARCHES).max(2 * unwatched);
    let mut switches = 0;
    loop {
        let gatherer = gatherers.get(switches).copied().unwrap_or(me);
        let request = trip.lock().next_try(gatherer, leader);
        let call = context.call(gatherer, Class::Control, &request);
        if [me, leader].contains(&gatherer) {
            return call.await;
        }
        let silent = gatherers::until_silent(context, gatherer, &gatherers[switches + 1..], unwatched);
        tokio::select! { biased;
            answer = call => match answer {
                Err(NoAnswer::Link(_)) if !link.is_up(leader) => return answer,
                Err(NoAnswer::Link(_) | NoAnswer::OtherLog | NoAnswer::OtherVersion | NoAnswer::NotVoting) => {}
                answer => return answer,
            },
            () = silent => {}
            () = sleep(patience), if is_prompt => patience *= 2,
        }
        switches += 1;
    }
}

/// The gatherer's part. It gives the reply to a [`Request::Gather`].
pub async fn gather(context: &Context, from: NodeId, leader: NodeId, errand: Errand) -> Bytes {
    let (Lanes { commands, questions, polls, .. }, pace, bytes) = (&context.lanes, context.pace, errand.bytes());
    let reply = match errand {
        Errand::Propose(command, haste) => {
            let not_before = Instant::now() + linger(pace, haste);
            let (haste, interval) = haste_among_others(context, from, haste);
            let answer = commands.add_for(not_before, leader, (command, haste), bytes, interval).await;
            return crate::reply(answer.map(|(verdict, entry)| (Coded(verdict), Coded(entry))));
        }
        Errand::Ask(question, Haste::Prompt) => questions.add(leader, question, bytes, pace.gather_interval).await,
        Errand::Ask(question, _) => polls.add(leader, question, bytes, pace.poll_interval).await,
    };
    reply.unwrap_or_else(|cause| crate::reply::<()>(Err(cause)))
}

/// A command that more follows waits so long for that, since one batch of both is much shorter than two. On a large grid
/// the leader must have applied the receipts before the files come.
fn linger(pace: Pace, haste: Haste) -> Duration {
    if haste == Haste::MoreFollows { haste.stretch(pace.gather_interval) } else { Duration::ZERO }
}

/// And the interval since the last batch. The last command that a segment has expected needs none.
fn haste_among_others(context: &Context, from: NodeId, haste: Haste) -> (Haste, Duration) {
    let expected = &mut *context.lanes.expected.lock();
    let was_expected = haste == Haste::Prompt && expected.remove(&from).is_some();
    if haste == Haste::MoreFollows {
        expected.insert(from, Instant::now());
    }
    expected.retain(|&node, since| context.link.is_up(node) && since.elapsed() < EXPECTED_FOR);
    let haste = if expected.is_empty() { haste } else { Haste::Unhurried };
    let is_last = was_expected && expected.is_empty();
    (haste, if is_last { Duration::ZERO } else { haste.stretch(context.pace.gather_interval) })
}

pub async fn run(context: &Arc<Context>) {
    let Lanes { commands, questions, polls, .. } = &context.lanes;
    tokio::join!(biased;
        commands.run(|leader, batch| propose(context.clone(), leader, batch)),
        questions.run(|leader, batch| ask(context.clone(), leader, batch, Haste::Prompt)),
        polls.run(|leader, batch| ask(context.clone(), leader, batch, Haste::Unhurried)),
    );
}

async fn propose(
    context: Arc<Context>,
    leader: NodeId,
    batch: Vec<(GatheredCommand, Haste)>,
) -> Result<Vec<(Bytes, LogId)>, NoAnswer> {
    let (batch, hastes): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let haste = if hastes.contains(&Haste::Prompt) { Haste::Prompt } else { Haste::Unhurried };
    let proposal = Proposal::new(Kind::Gathered, cbor::encode_compressed(&batch), 0);
    let is_ahead = send_ahead(&context, leader, &proposal);
    let request = Request::ProposeGathered { proposal, is_ahead, haste };
    let (Coded::<Bytes>(verdicts), Coded(entry)) = context.call(leader, Class::Control, &request).await?;
    Ok(unpack(&verdicts)?.into_iter().map(|verdict| (verdict, entry)).collect())
}

/// Gives the other voters their copies. A box of the leader's segment has a far voter do that.
pub fn send_ahead(context: &Context, leader: NodeId, proposal: &Proposal) -> bool {
    let (link, grid) = (&context.link, context.link.grid());
    let Some(info) = context.last_leader.borrow().clone().filter(|it| it.leader == leader) else { return false };
    let mut voters = Vec::from_iter(info.voters.into_iter().filter(|&it| it != leader && link.is_up(it)));
    let is_far = |node| grid.segment_of(node) != grid.segment_of(leader);
    let pass_on_for = (!is_far(link.id())).then_some(leader);
    if pass_on_for.is_some() {
        voters.retain(|&it| is_far(it) && link.keeps_pace(it));
        if voters.len() < FAR_VOTERS_MIN {
            return false;
        }
        voters = vec![voters[proposal.id as usize % voters.len()]];
    }
    let request = Request::Ahead { proposal: proposal.clone(), pass_on_for };
    tokio::spawn(context.survey_by_segment::<()>(context.pace.stretch(USEFUL_FOR), &voters, &request).count());
    true
}

async fn ask(
    context: Arc<Context>,
    leader: NodeId,
    batch: Vec<Question>,
    haste: Haste,
) -> Result<Vec<Bytes>, NoAnswer> {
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
