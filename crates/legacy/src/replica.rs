//! What a snapshot holds: the state, and the verdicts that retries may still ask for.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xorcast_model::{NodeId, wire};

use crate::state::Verdict;
use crate::state::v1::StoredState;
use crate::state::{Applied, Command, ScheduleChange, State, Submission, v1};

openraft::declare_raft_types!(pub Types: NodeId = NodeId, Node = openraft::EmptyNode);

type SnapshotMeta = openraft::type_config::alias::SnapshotMetaOf<Types>;

/// Older snapshots start with 0 or 1, so neither program takes the other's for its own.
const VERSION_3: [u8; 2] = [0xff, 3];
/// The content of version 3, and then the state's additions.
const VERSION_4: [u8; 2] = [0xff, 4];
/// Retries come within seconds. The commands that come by the thousand are not counted: they are idempotent anyway.
const REMEMBERED_PROPOSALS_MAX: usize = 4_096;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Replica {
    pub meta: SnapshotMeta,
    pub state: State,
    verdicts: BTreeMap<u64, Verdict>,
    verdict_order: VecDeque<u64>,
}

impl Replica {
    pub fn to_snapshot(&self) -> Bytes {
        wire::encode(&(VERSION_4, self, self.state.additions()))
    }

    pub fn from_snapshot(content: &[u8]) -> io::Result<Self> {
        Self::decode(content).map_err(invalid)
    }

    fn decode(content: &[u8]) -> Result<Self, wire::Malformed> {
        if let Some(content) = content.strip_prefix(&VERSION_4) {
            let (mut replica, additions): (Self, Vec<_>) = wire::decode(content)?;
            additions.into_iter().for_each(|addition| replica.state.restore(addition));
            Ok(replica)
        } else if let Some(content) = content.strip_prefix(&VERSION_3) {
            wire::decode(content)
        } else {
            let ((meta, state, verdicts, verdict_order), tail) = wire::decode_front(content)?;
            Ok(Self { meta, state: StoredState::migrate(state, tail)?, verdicts, verdict_order })
        }
    }

    pub fn identity(&self) -> Option<[u8; 8]> {
        self.state.recovery.identity.map(|identity| identity.0)
    }

    pub fn epoch(&self) -> u64 {
        self.state.recovery.epoch
    }

    pub fn halted_by(&self) -> Option<NodeId> {
        self.state.recovery.halted_by
    }

    /// The index of the first entry of each term and leader, as far as the snapshot goes.
    pub fn terms(&self) -> VecDeque<(u64, (u64, NodeId))> {
        self.state.recovery.terms.clone()
    }

    pub fn apply(&mut self, id: u64, command: &[u8]) -> io::Result<()> {
        _ = self.apply_once(id, wire::decode(command).map_err(invalid)?);
        Ok(())
    }

    pub fn convert(self) -> xorcast_book::State {
        self.state.convert()
    }

    /// A retry must not take effect twice: a late `Submit` would undo a `Cancel`.
    pub fn apply_once(&mut self, id: u64, command: Command) -> Verdict {
        let job = match command.change() {
            Command::AddFile { .. }
            | Command::AddSpooledFile { .. }
            | Command::NoteMarker { .. }
            | Command::Mark { .. }
            | Command::ReplaceObject { .. }
            | Command::Age { .. }
            | Command::AgeSparing { .. }
            | Command::Condemn { .. } => {
                return self.state.apply(command);
            }
            Command::Intake { intake, .. } if intake.is_idempotent() => return self.state.apply(command),
            Command::Submit(Submission { id, .. }) | Command::SubmitV1(v1::Submission { id, .. }) => Some(id.clone()),
            Command::Schedules(ScheduleChange::Submit { submission, .. }) => Some(submission.id.clone()),
            Command::Commit { job, .. } | Command::Fail { job, .. } | Command::Cancel { job, .. } => Some(job.clone()),
            _ => None,
        };
        if !self.verdicts.contains_key(&id) {
            let verdict = self.state.apply(command);
            self.verdicts.insert(
                id,
                verdict.map(|it| if matches!(it, Applied::Job(_)) && job.is_some() { Applied::Changed } else { it }),
            );
            self.verdict_order.push_back(id);
        }
        let verdict = self.verdicts[&id].clone();
        if self.verdict_order.len() > REMEMBERED_PROPOSALS_MAX {
            self.verdict_order.pop_front().and_then(|oldest| self.verdicts.remove(&oldest));
        }
        // A job is looked up again, so that thousands are not kept twice.
        let job = job.filter(|_| verdict == Ok(Applied::Changed)).and_then(|id| self.state.job(&id));
        verdict.map(|it| job.map_or(it, |job| Applied::Job(Box::new(job))))
    }
}

fn invalid(error: wire::Malformed) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::{RecoveryChange, Rules, Table, TableChange};

    const COMMANDS: &[u8] = include_bytes!("../tests/fixtures/commands-0.4.0.bin");
    const SNAPSHOT: &[u8] = include_bytes!("../tests/fixtures/snapshot-0.4.0.bin");
    const LOGS_0_5_0: [&[u8]; 2] =
        [include_bytes!("../tests/fixtures/logs-0.5.0.bin"), include_bytes!("../tests/fixtures/logs-third-rules.bin")];

    fn replayed(commands: Vec<Command>) -> Replica {
        let mut replica = Replica::default();
        (0..).zip(commands).for_each(|(id, command)| _ = replica.apply_once(id, command));
        replica
    }

    /// Each log's commands, and the snapshot that they gave.
    fn logs_of_0_5_0() -> Vec<(Vec<Command>, Vec<u8>)> {
        LOGS_0_5_0.into_iter().flat_map(|logs| wire::decode_compressed::<Vec<_>>(logs).unwrap()).collect()
    }

    #[test]
    fn a_log_of_0_4_0_replays_to_the_state_and_the_verdicts_that_it_gave_then() {
        let replica = replayed(wire::decode_compressed(COMMANDS).unwrap());
        assert_eq!(replica.state, Replica::from_snapshot(SNAPSHOT).unwrap().state);
        assert!(wire::encode(&(VERSION_3, &replica)) == SNAPSHOT);
    }

    #[test]
    fn logs_of_0_5_0_replay_to_the_states_and_the_verdicts_that_they_gave_then() {
        for (commands, snapshot) in logs_of_0_5_0() {
            let (replayed, stored) = (replayed(commands), Replica::from_snapshot(&snapshot).unwrap());
            assert_eq!(replayed.state, stored.state);
            assert_eq!(replayed.verdicts, stored.verdicts);
        }
    }

    #[test]
    fn new_rules_give_one_state_after_a_replay_and_after_any_snapshot() {
        let log_of_0_4_0 = (wire::decode_compressed(COMMANDS).unwrap(), SNAPSHOT.to_vec());
        for (commands, snapshot) in logs_of_0_5_0().into_iter().chain([log_of_0_4_0]) {
            let [replayed, loaded] = [replayed(commands), Replica::from_snapshot(&snapshot).unwrap()].map(|mut it| {
                assert!(!it.state.follows(Rules::LATEST));
                it.apply_once(u64::MAX, Command::Recovery(RecoveryChange::Rules(Rules::LATEST))).unwrap();
                it
            });
            assert!(replayed.state.follows(Rules::LATEST));
            assert_eq!(replayed.state, loaded.state);
            assert_eq!(replayed.state, Replica::from_snapshot(&loaded.to_snapshot()).unwrap().state);
        }
    }

    #[test]
    fn a_snapshot_keeps_what_later_rules_know_of_tables_that_are_then_dropped() {
        for (commands, _) in logs_of_0_5_0() {
            let latest = Command::Recovery(RecoveryChange::Rules(Rules::LATEST));
            let mut replica = replayed([latest].into_iter().chain(commands).collect());
            for Table { name, created_at, .. } in replica.state.tables() {
                assert_eq!(replica.state, Replica::from_snapshot(&replica.to_snapshot()).unwrap().state);
                let (change, by) = (TableChange::Drop, Default::default());
                _ = replica.state.apply(Command::ChangeTable { name, created_at, change, by });
            }
            assert_eq!(replica.state, Replica::from_snapshot(&replica.to_snapshot()).unwrap().state);
        }
    }

    #[test]
    fn a_snapshot_with_state_that_this_program_does_not_know_is_refused() {
        let unknown = wire::encode(&(VERSION_4, Replica::default(), vec![(100_u8, 0_u8)]));
        assert!(Replica::from_snapshot(&unknown).is_err());
    }
}
