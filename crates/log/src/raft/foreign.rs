//! Encodings of openraft's types and of `Bytes`. They are ours, so a new openraft changes nothing that is stored or sent.
//!
//! A field has `#[cbor(n(0), with = "foreign")]`. Anywhere else, the value is wrapped in [`Coded`].

use std::collections::BTreeSet;

use bytes::Bytes;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder};
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest, VoteResponse};
use openraft::{EmptyNode, EntryPayload, StoredMembership};
use xorcast_model::NodeId;
use xorcast_model::cbor::shared::Shared;

use super::{Entry, LeaderId, LogId, Proposal, SnapshotMeta, Types, Vote};

type Membership = openraft::Membership<NodeId, EmptyNode>;
type Written<W> = Result<(), minicbor::encode::Error<<W as Write>::Error>>;
type Read<T> = Result<T, minicbor::decode::Error>;

pub trait Foreign: Sized {
    fn write<W: Write>(&self, encoder: &mut Encoder<W>) -> Written<W>;
    fn read(decoder: &mut Decoder<'_>) -> Read<Self>;
}

pub fn encode<C, T: Foreign, W: Write>(value: &T, encoder: &mut Encoder<W>, _: &mut C) -> Written<W> {
    value.write(encoder)
}

pub fn decode<C, T: Foreign>(decoder: &mut Decoder<'_>, _: &mut C) -> Read<T> {
    T::read(decoder)
}

#[derive(Debug, PartialEq)]
pub struct Coded<T>(pub T);

impl<C, T: Foreign> Encode<C> for Coded<T> {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Written<W> {
        self.0.write(encoder)
    }
}

impl<C, T: Foreign> Decode<'_, C> for Coded<T> {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Read<Self> {
        T::read(decoder).map(Self)
    }
}

impl Foreign for Bytes {
    fn write<W: Write>(&self, encoder: &mut Encoder<W>) -> Written<W> {
        Shared::write(self, encoder)
    }

    fn read(decoder: &mut Decoder<'_>) -> Read<Self> {
        Shared::read(decoder)
    }
}

impl<T: Foreign + Clone> Foreign for Option<T> {
    fn write<W: Write>(&self, encoder: &mut Encoder<W>) -> Written<W> {
        encoder.encode(self.clone().map(Coded))?.ok()
    }

    fn read(decoder: &mut Decoder<'_>) -> Read<Self> {
        Ok(decoder.decode::<Option<_>>()?.map(|Coded(value)| value))
    }
}

impl<T: Foreign> Foreign for Vec<T> {
    fn write<W: Write>(&self, encoder: &mut Encoder<W>) -> Written<W> {
        encoder.array(self.len() as u64)?;
        self.iter().try_for_each(|item| item.write(encoder))
    }

    fn read(decoder: &mut Decoder<'_>) -> Read<Self> {
        decoder.array_iter()?.map(|item| item.map(|Coded(value)| value)).collect()
    }
}

/// For each type: its numbered fields, how to get each from a value, and how to make a value of them.
macro_rules! structs {
    ($($type:ty, |$it:ident| { $($n:tt $field:ident: $form:ty = $get:expr),* } => $make:expr;)*) => {$(
        const _: () = {
            #[derive(Encode, Decode)]
            struct Form {
                $(#[n($n)] $field: $form),*
            }

            impl Foreign for $type {
                fn write<W: Write>(&self, encoder: &mut Encoder<W>) -> Written<W> {
                    let $it = self;
                    encoder.encode(Form { $($field: $get),* })?.ok()
                }

                fn read(decoder: &mut Decoder<'_>) -> Read<Self> {
                    let Form { $($field),* } = decoder.decode()?;
                    Ok($make)
                }
            }
        };
    )*};
}

structs! {
    LeaderId, |it| {
        0 term: u64 = it.term,
        1 node_id: NodeId = it.node_id
    } => LeaderId { term, node_id };

    LogId, |it| {
        0 term: u64 = it.leader_id.term,
        1 node_id: NodeId = it.leader_id.node_id,
        2 index: u64 = it.index
    } => LogId::new(LeaderId { term, node_id }, index);

    Vote, |it| {
        0 term: u64 = it.leader_id.term,
        1 node_id: NodeId = it.leader_id.node_id,
        2 committed: bool = it.committed
    } => Vote { leader_id: LeaderId { term, node_id }, committed };

    (LogId, BTreeSet<NodeId>), |it| {
        0 entry: Coded<LogId> = Coded(it.0),
        1 voters: BTreeSet<NodeId> = it.1.clone()
    } => (entry.0, voters);

    Membership, |it| {
        0 voters: Vec<BTreeSet<NodeId>> = it.get_joint_config().clone(),
        1 learners: Vec<NodeId> = it.non_write_voter_ids().collect()
    } => Membership::new_with_defaults(voters, learners);

    SnapshotMeta, |it| {
        0 last: Coded<Option<LogId>> = Coded(it.last_log_id),
        1 members_since: Coded<Option<LogId>> = Coded(*it.last_membership.log_id()),
        2 members: Coded<Membership> = Coded(it.last_membership.membership().clone())
    } => SnapshotMeta { last_log_id: last.0, last_membership: StoredMembership::new(members_since.0, members.0) };

    Entry, |it| {
        0 id: Coded<LogId> = Coded(it.log_id),
        1 payload: Payload = it.payload.clone().into()
    } => Entry { log_id: id.0, payload: payload.into() };

    AppendEntriesRequest<Types>, |it| {
        0 vote: Coded<Vote> = Coded(it.vote),
        1 previous: Option<ShortId> = it.prev_log_id.map(|id| ShortId::of(id, &it.vote)),
        2 entries: Coded<Vec<Entry>> = Coded(it.entries.clone()),
        3 committed: Option<ShortId> = it.leader_commit.map(|id| ShortId::of(id, &it.vote))
    } => Self {
        vote: vote.0,
        prev_log_id: previous.map(|id| id.in_full(&vote.0)),
        entries: entries.0,
        leader_commit: committed.map(|id| id.in_full(&vote.0)),
    };

    VoteRequest<Types>, |it| {
        0 vote: Coded<Vote> = Coded(it.vote),
        1 last: Coded<Option<LogId>> = Coded(it.last_log_id),
        2 handed_by: Coded<Option<Vote>> = Coded(it.leadership_transfer_from)
    } => Self { vote: vote.0, last_log_id: last.0, leadership_transfer_from: handed_by.0 };

    VoteResponse<Types>, |it| {
        0 vote: Coded<Vote> = Coded(it.vote),
        1 vote_granted: bool = it.vote_granted,
        2 last: Coded<Option<LogId>> = Coded(it.last_log_id)
    } => Self { vote: vote.0, vote_granted, last_log_id: last.0 };

    TransferLeaderRequest<Types>, |it| {
        0 from: Coded<Vote> = Coded(*it.from_leader()),
        1 to: NodeId = *it.to_node_id(),
        2 last: Coded<Option<LogId>> = Coded(it.last_log_id().copied())
    } => Self::new(from.0, to, last.0);
}

/// An entry's name, without its leader if that is the sender. It saves a third of a heartbeat.
#[derive(Encode, Decode)]
struct ShortId {
    #[n(0)]
    index: u64,
    #[n(1)]
    leader: Option<Coded<LeaderId>>,
}

impl ShortId {
    fn of(LogId { leader_id, index }: LogId, sender: &Vote) -> Self {
        Self { index, leader: (leader_id != sender.leader_id).then_some(Coded(leader_id)) }
    }

    fn in_full(self, sender: &Vote) -> LogId {
        LogId::new(self.leader.map_or(sender.leader_id, |Coded(leader)| leader), self.index)
    }
}

#[derive(Encode, Decode)]
#[cbor(flat)]
enum Payload {
    #[n(0)]
    Blank,
    #[n(1)]
    Normal(#[n(0)] Proposal),
    #[n(2)]
    Members(#[n(0)] Coded<Membership>),
}

impl From<EntryPayload<Proposal, Membership>> for Payload {
    fn from(payload: EntryPayload<Proposal, Membership>) -> Self {
        match payload {
            EntryPayload::Blank => Self::Blank,
            EntryPayload::Normal(proposal) => Self::Normal(proposal),
            EntryPayload::Membership(members) => Self::Members(Coded(members)),
        }
    }
}

impl From<Payload> for EntryPayload<Proposal, Membership> {
    fn from(payload: Payload) -> Self {
        match payload {
            Payload::Blank => Self::Blank,
            Payload::Normal(proposal) => Self::Normal(proposal),
            Payload::Members(Coded(members)) => Self::Membership(members),
        }
    }
}
