//! The grid as this box sees it, and the way out when it cannot mend itself.

use xorcast_catalog::{Command, Role};

use crate::{Error, Node, Result, api};

impl Node {
    /// Succeeds if this box can reach a leader that has a majority, and no longer counts among the faults itself.
    pub async fn ready(&self) -> Result<()> {
        self.tables().await?;
        let log = self.catalog.status();
        if log.role == Role::Recovering || log.voters.is_empty() {
            return Err(Error::unavailable("this box is catching up with the log"));
        }
        Ok(())
    }

    /// Takes an operator's word that no box that is away has a newer log. It does nothing while there is a leader.
    pub async fn recover(&self, who: &str) -> Result<()> {
        self.catalog.force_recovery().await?;
        self.propose(Command::Note { what: "asked for a forced recovery".into(), by: self.stamp(who) }).await.map(drop)
    }

    pub fn status(&self) -> api::Status {
        let (grid, log) = (self.link.grid(), self.catalog.status());
        let boxes = grid.members.iter().map(|(node, member)| api::BoxStatus {
            name: member.name.clone(),
            segment: member.segment.0,
            is_up: self.link.is_up(*node),
            is_voter: log.voters.contains(node),
        });
        api::Status {
            name: grid.name(self.link.id()),
            leader: self.catalog.leader().borrow().map(|leader| grid.name(leader)),
            faults_max: self.policy.faults_max,
            boxes: boxes.collect(),
        }
    }
}
