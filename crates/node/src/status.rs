//! The grid as this box sees it, and the way out when it cannot mend itself.

use tokio::sync::oneshot;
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
        if log.disk_is_failing {
            return Err(Error::unavailable("this box cannot write to its disk"));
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

    /// Takes an operator's word that what is out of reach may be given up. It does nothing while the log serves. A
    /// recovery that has much to take back goes on after this has returned, and the status says so.
    pub async fn recover(&self, who: &str) -> Result<()> {
        let (node, by, (done, outcome)) = (self.clone(), self.stamp(who), oneshot::channel());
        // A caller who has left may have been told that nothing was changed. Once it has begun, it goes on to its note.
        self.spawn(async move {
            if let Err(error) = node.catalog.force_recovery_if(|| !done.is_closed(), node.deadline()).await {
                _ = done.send(Err(xorcast_catalog::Error::from(error).into()));
                return;
            }
            let (note, mut done) = (Command::Note { what: "asked for a forced recovery".into(), by }, Some(done));
            loop {
                let noted = node.propose(note.clone()).await.map(drop);
                let goes_on =
                    noted.is_err() && matches!(node.catalog.status().obstacle, Some(Obstacle::Opening { .. }));
                if let Some(done) = done.take() {
                    _ = done.send(if goes_on { Ok(()) } else { noted });
                }
                if !goes_on {
                    return;
                }
            }
        });
        outcome.await.unwrap_or_else(|_| Err(Error::unavailable("this box is shutting down")))
    }

    /// Why the log does not serve, and what to do, if it is more than an election or absent voters.
    pub fn log_obstacle(&self) -> Option<String> {
        self.catalog.status().obstacle.map(|obstacle| obstacle.describe(&self.link.grid()))
    }

    pub(crate) fn dark_segments(&self) -> Vec<u16> {
        let grid = self.link.grid();
        let is_dark = |&segment: &_| !grid.nodes_on(segment).any(|node| self.link.is_up(node));
        grid.segments().into_iter().filter(is_dark).map(|segment| segment.0).collect()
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
            log_is_recovering: matches!(log.obstacle, Some(Obstacle::Opening { .. })),
            adrift_s: self.live.adrift_for().map(|it| it.as_secs()),
            dark_segments: self.dark_segments(),
            faults_max: self.policy.faults_max,
            boxes: boxes.collect(),
        }
    }
}
