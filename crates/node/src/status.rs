//! The grid as this box sees it, and the way out when it cannot mend itself.

use xorcast_catalog::{Command, Obstacle, Role};

use crate::{Error, ErrorKind, Node, Result, api};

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

    /// Starts the log of a new cluster. It is refused if a box knows of one, unless the same `key` founded that.
    pub async fn found(&self, key: Option<u64>) -> Result<()> {
        self.catalog.found(key, self.deadline()).await.map_err(|error| match error {
            xorcast_catalog::Error::Refused(refusal) => Error::new(ErrorKind::NotNow, refusal),
            error => error.into(),
        })
    }

    /// Takes an operator's word that what is out of reach may be given up. It does nothing while the log serves.
    pub async fn recover(&self, who: &str) -> Result<()> {
        self.catalog.force_recovery(self.deadline()).await?;
        self.propose(Command::Note { what: "asked for a forced recovery".into(), by: self.stamp(who) }).await.map(drop)
    }

    /// Why the log does not serve, and what to do, if it is more than an election or absent voters.
    pub fn log_obstacle(&self) -> Option<String> {
        self.catalog.status().obstacle.map(|obstacle| obstacle.describe(&self.link.grid()))
    }

    pub fn status(&self) -> api::Status {
        let (grid, log, lossy) = (self.link.grid(), self.catalog.status(), self.link.lossy());
        let boxes = grid.members.iter().map(|(node, member)| api::BoxStatus {
            name: member.name.clone(),
            segment: member.segment.0,
            is_up: self.link.is_up(*node),
            is_voter: log.voters.contains(node),
            loses_packets: lossy.contains(node),
        });
        api::Status {
            name: grid.name(self.link.id()),
            leader: self.catalog.leader().borrow().map(|leader| grid.name(leader)),
            log_obstacle: self.log_obstacle(),
            log_needs_operator: log.obstacle.as_ref().is_some_and(Obstacle::needs_operator),
            faults_max: self.policy.faults_max,
            boxes: boxes.collect(),
        }
    }
}
