//! What a snapshot holds: the log's own state, what retries may still ask for, and the application's state.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use xorcast_model::cbor;

use super::{GatheredCommand, Kind, Proposal, SnapshotMeta, foreign};
use crate::lineage::{Lineage, Turn};
use crate::{Application, Outcome, StateMachine, Unversioned, version};

/// Retries come within seconds. The commands that come by the thousand leave no memo: they are idempotent anyway.
const MEMOS_MAX: usize = 4_096;

pub struct Replica {
    pub meta: SnapshotMeta,
    pub lineage: Lineage,
    memos: Memos,
    /// Apart, since they may come by the thousand.
    gathered_memos: Memos,
    pub state: Box<dyn StateMachine>,
    /// While there is one, `state` is empty and no one reads it.
    pub unversioned: Option<Box<dyn Unversioned>>,
}

#[derive(Clone, Default, Encode, Decode)]
struct Memos {
    #[cbor(n(0), with = "cbor::shared")]
    by_proposal: BTreeMap<u64, Bytes>,
    #[n(1)]
    order: VecDeque<u64>,
}

/// A snapshot is an optional head, and then the state. Without a head, what follows is a whole unversioned snapshot.
#[derive(Encode, Decode)]
struct Head {
    #[n(0)]
    lineage: Lineage,
    #[cbor(n(1), with = "foreign")]
    meta: SnapshotMeta,
    #[n(2)]
    memos: Memos,
    #[n(3)]
    is_unversioned: bool,
    #[cbor(n(4), default)]
    gathered_memos: Memos,
}

impl Memos {
    /// A retry must not take effect twice, since it could undo a later command.
    fn apply_once(
        &mut self,
        state: &mut dyn StateMachine,
        id: u64,
        command: &[u8],
        must_last: bool,
    ) -> io::Result<Bytes> {
        let Self { by_proposal, order } = self;
        if let Some(memo) = by_proposal.get(&id) {
            return state.repeat(command, memo);
        }
        let Outcome { verdict, memo } = state.apply(command)?;
        if let Some(memo) = memo.or_else(|| must_last.then(|| verdict.clone())) {
            by_proposal.insert(id, memo);
            order.push_back(id);
        }
        if order.len() > MEMOS_MAX {
            order.pop_front().and_then(|oldest| by_proposal.remove(&oldest));
        }
        Ok(verdict)
    }
}

impl Clone for Replica {
    fn clone(&self) -> Self {
        let (state, unversioned) = (self.state.fork(), self.unversioned.as_ref().map(|it| it.fork()));
        let (memos, gathered_memos) = (self.memos.clone(), self.gathered_memos.clone());
        Self { meta: self.meta.clone(), lineage: self.lineage.clone(), memos, gathered_memos, state, unversioned }
    }
}

impl Replica {
    pub fn new(application: &dyn Application) -> Self {
        let (meta, lineage, memos, gathered_memos) = Default::default();
        Self { meta, lineage, memos, gathered_memos, state: application.new_state(), unversioned: None }
    }

    pub(super) fn to_snapshot(&self) -> Bytes {
        let (lineage, meta, memos) = (self.lineage.clone(), self.meta.clone(), self.memos.clone());
        let (is_unversioned, gathered_memos) = (self.unversioned.is_some(), self.gathered_memos.clone());
        let head = Head { lineage, meta, memos, is_unversioned, gathered_memos };
        let mut snapshot = cbor::encode(&head).into();
        match &self.unversioned {
            Some(state) => state.save(&mut snapshot),
            None => self.state.save(&mut snapshot),
        }
        snapshot.into()
    }

    pub(super) fn wrap_unversioned(snapshot: &[u8]) -> Bytes {
        [&cbor::encode(&None::<Head>), snapshot].concat().into()
    }

    pub(super) fn from_snapshot(application: &dyn Application, content: &[u8]) -> io::Result<Self> {
        let (head, saved) = cbor::decode_front(content)?;
        let Some(Head { lineage, meta, memos, is_unversioned, gathered_memos }) = head else {
            let state = application.load_unversioned(Some(saved))?;
            let (meta, terms) = state.origin();
            let lineage = Lineage { opening: state.opening(), terms, ..Lineage::default() };
            return Ok(Self { meta, lineage, unversioned: Some(state), ..Self::new(application) });
        };
        version::check_is_known(lineage.version)?;
        let (mut state, unversioned) = match is_unversioned {
            true => (application.new_state(), Some(application.load_unversioned(Some(saved))?)),
            false => (application.load_state(saved)?, None),
        };
        state.begin_version(lineage.version);
        Ok(Self { meta, lineage, memos, gathered_memos, state, unversioned })
    }

    /// Returns the verdict. Only a command has one.
    pub fn apply(
        &mut self,
        application: &dyn Application,
        Proposal { id, command, kind }: &Proposal,
    ) -> io::Result<Bytes> {
        match kind {
            Kind::Command => return self.memos.apply_once(&mut *self.state, *id, command, false),
            Kind::Gathered => return self.apply_gathered(cbor::decode_compressed(command)?),
            Kind::Turn => self.turn(cbor::decode(command)?)?,
            Kind::Unversioned if self.lineage.version > 0 => {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "an unversioned entry follows an upgrade"));
            }
            Kind::Unversioned => {
                let state = match &mut self.unversioned {
                    Some(state) => state,
                    none => none.insert(application.load_unversioned(None)?),
                };
                state.apply(*id, command)?;
                self.lineage.opening = state.opening();
            }
        }
        Ok(Bytes::new())
    }

    fn apply_gathered(&mut self, batch: Vec<GatheredCommand>) -> io::Result<Bytes> {
        let apply = |GatheredCommand { nonce, is_repeat, command }| {
            let Proposal { id, command, .. } = Proposal::new(Kind::Command, command, u64::from(nonce));
            self.gathered_memos.apply_once(&mut *self.state, id, &command, is_repeat)
        };
        let verdicts = batch.into_iter().map(apply).collect::<io::Result<Vec<_>>>()?;
        Ok(cbor::encode(&foreign::Coded(verdicts)))
    }

    fn turn(&mut self, turn: Turn) -> io::Result<()> {
        let Lineage { version, opening, .. } = &mut self.lineage;
        match turn {
            Turn::Open { identity, epoch } => {
                if *opening.identity.get_or_insert(identity) == identity && epoch > opening.epoch {
                    (opening.epoch, opening.halted_by) = (epoch, None);
                    self.state.begin_epoch(epoch);
                }
            }
            Turn::Halt { witness, epoch } => (opening.epoch, opening.halted_by) = (epoch, Some(witness)),
            Turn::Upgrade(to) => {
                version::check_is_known(to)?;
                *version = to.max(*version);
                self.state.begin_version(*version);
            }
        }
        Ok(())
    }

    /// A copy of the state that must be converted at this entry, if any.
    pub(super) fn ended_by(&self, proposal: &Proposal) -> Option<Box<dyn Unversioned>> {
        let ends = || proposal.kind == Kind::Turn && matches!(cbor::decode(&proposal.command), Ok(Turn::Upgrade(1..)));
        self.unversioned.as_ref().filter(|_| ends()).map(|state| state.fork())
    }
}
