//! The state as the log sees it: today's, and that of earlier releases until it is converted.

use std::io;

use bytes::Bytes;
use xorcast_log::{ClusterVersion, LogIdentity, Opening, Outcome, SnapshotMeta, StateMachine, Terms, Unversioned};
use xorcast_model::cbor;

use crate::{Applied, Applier, Refusal, Rules, State, entry};

pub type Verdict = Result<Applied, Refusal>;

pub struct Machine(pub State, pub Applier);

impl Machine {
    pub fn new(state: State) -> Self {
        Self(state, Applier::default())
    }
}

impl StateMachine for Machine {
    fn apply(&mut self, command: &[u8]) -> io::Result<Outcome> {
        let command = entry::decode(command)?;
        let is_idempotent = command.is_idempotent();
        let applied = self.1.apply(&mut self.0, command);
        let verdict = cbor::encode(&applied);
        // A job is looked up again, so that thousands are not kept twice.
        let memo = if matches!(applied, Ok(Applied::Job(_))) { Bytes::new() } else { verdict.clone() };
        Ok(Outcome { verdict, memo: (!is_idempotent).then_some(memo) })
    }

    fn repeat(&self, command: &[u8], memo: &Bytes) -> io::Result<Bytes> {
        if !memo.is_empty() {
            return Ok(memo.clone());
        }
        let job = entry::decode(command)?.job_id().and_then(|id| self.0.job(id));
        Ok(cbor::encode::<Verdict>(&Ok(job.map_or(Applied::Changed, |job| Applied::Job(Box::new(job))))))
    }

    fn begin_epoch(&mut self, epoch: u64) {
        self.0.begin_epoch(epoch);
        self.1 = Applier::default();
    }

    fn begin_version(&mut self, version: ClusterVersion) {
        self.0.set_rules(Rules::of(version));
        self.1 = Applier::default();
    }

    fn fork(&self) -> Box<dyn StateMachine> {
        Box::new(Self::new(self.0.clone()))
    }

    fn save(&self, snapshot: &mut Vec<u8>) {
        minicbor::encode(&self.0, snapshot).expect("writing to memory cannot fail");
    }
}

pub struct Legacy(pub xorcast_legacy::Replica);

impl Unversioned for Legacy {
    fn apply(&mut self, id: u64, command: &[u8]) -> io::Result<()> {
        self.0.apply(id, command)
    }

    fn opening(&self) -> Opening {
        Opening { identity: self.0.identity().map(LogIdentity), epoch: self.0.epoch(), halted_by: self.0.halted_by() }
    }

    fn origin(&self) -> (SnapshotMeta, Terms) {
        (self.0.meta.clone(), Terms(self.0.terms()))
    }

    fn fork(&self) -> Box<dyn Unversioned> {
        Box::new(Self(self.0.clone()))
    }

    fn save(&self, snapshot: &mut Vec<u8>) {
        snapshot.extend_from_slice(&self.0.to_snapshot());
    }

    fn convert(self: Box<Self>) -> Box<dyn StateMachine> {
        Box::new(Machine::new(self.0.convert()))
    }
}
