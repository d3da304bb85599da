//! What a snapshot holds: the state, and the verdicts that retries may still ask for.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xorcast_model::wire;

use super::SnapshotMeta;
use crate::state::{Continuities, Verdict};
use crate::{Applied, Command, State};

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
    pub(super) fn to_snapshot(&self) -> Bytes {
        let mut content = Vec::from(wire::encode(self));
        content.extend(self.state.continuities.encode());
        content.into()
    }

    pub(super) fn from_snapshot(content: &[u8]) -> io::Result<Self> {
        let invalid = |error| io::Error::new(io::ErrorKind::InvalidData, error);
        let (mut replica, rest) = wire::decode_front::<Self>(content).map_err(invalid)?;
        if !rest.is_empty() {
            replica.state.continuities = Continuities::decode(rest).map_err(invalid)?;
        }
        Ok(replica)
    }

    /// A retry must not take effect twice: a late `Submit` would undo a `Cancel`.
    pub fn apply_once(&mut self, id: u64, command: Command) -> Verdict {
        let job = match &command {
            Command::AddFile { .. }
            | Command::AddSpooledFile { .. }
            | Command::NoteMarker { .. }
            | Command::Mark { .. }
            | Command::ReplaceObject { .. }
            | Command::Condemn { .. } => {
                return self.state.apply(command);
            }
            Command::Submit(submission) => Some(submission.id.clone()),
            Command::Commit { job, .. } | Command::Fail { job, .. } | Command::Cancel { job, .. } => Some(job.clone()),
            _ => None,
        };
        if !self.verdicts.contains_key(&id) {
            let verdict = self.state.apply(command);
            self.verdicts.insert(id, verdict.map(|it| if job.is_some() { Applied::Changed } else { it }));
            self.verdict_order.push_back(id);
        }
        let verdict = self.verdicts[&id].clone();
        if self.verdict_order.len() > REMEMBERED_PROPOSALS_MAX {
            self.verdict_order.pop_front().and_then(|oldest| self.verdicts.remove(&oldest));
        }
        verdict.map(|it| job.and_then(|id| self.state.job(&id)).map_or(it, |job| Applied::Job(Box::new(job))))
    }
}

#[cfg(test)]
mod tests {
    use xorcast_model::NodeId;

    use super::*;
    use crate::{SpoolLife, Stamp};

    #[test]
    fn a_snapshot_keeps_what_boxes_have_covered_and_one_without_that_still_opens() {
        let (mut replica, table, by) = (Replica::default(), String::from("t"), Stamp::default());
        let create = Command::CreateTable { name: table.clone(), definition: table.clone(), is_lookup: false, by };
        replica.apply_once(0, create).unwrap();
        assert_eq!(Replica::from_snapshot(&wire::encode(&replica)).unwrap().state, replica.state);
        let (life, by) = (SpoolLife::UNRECORDED, Stamp::default());
        replica.apply_once(1, Command::OpenSpool { table, node: NodeId(0), window_s: 900, life, by }).unwrap();
        assert_eq!(Replica::from_snapshot(&replica.to_snapshot()).unwrap().state, replica.state);
        assert_ne!(Replica::from_snapshot(&wire::encode(&replica)).unwrap().state, replica.state);
    }

    #[test]
    fn a_snapshot_is_as_0_2_0_wrote_it_until_it_has_doubts_and_then_0_2_0_refuses_it() {
        let (mut replica, table, by) = (Replica::default(), || String::from("t"), Stamp::default);
        let open = |node, id| {
            let life = SpoolLife { id, ..SpoolLife::UNRECORDED };
            Command::OpenSpool { table: table(), node: NodeId(node), window_s: 900, life, by: by() }
        };
        let create = Command::CreateTable { name: table(), definition: table(), is_lookup: false, by: by() };
        [create, open(0, 1), open(1, 1)].into_iter().for_each(|it| _ = replica.state.apply(it).unwrap());
        assert_eq!(replica.to_snapshot(), wire::encode(&(&replica, &replica.state.continuities)));
        [Command::AdoptDoubts, open(1, 2), open(2, 1)].into_iter().for_each(|it| _ = replica.state.apply(it).unwrap());
        assert_eq!(Replica::from_snapshot(&replica.to_snapshot()).unwrap().state, replica.state);
        assert!(wire::decode::<(Replica, Continuities)>(&replica.to_snapshot()).is_err());
    }
}
