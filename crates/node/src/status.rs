//! The grid as this box sees it, and the way out when it cannot mend itself.

use xorcast_catalog::Command;

use crate::{Node, Result, api};

impl Node {
    /// Succeeds if this box can reach a leader that has a majority.
    pub async fn ready(&self) -> Result<()> {
        self.tables().await.map(drop)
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
