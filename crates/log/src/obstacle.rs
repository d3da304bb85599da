//! Why a log does not serve, and what an operator can do about it.

use std::collections::BTreeSet;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xorcast_model::{Grid, NodeId};

const NAMED_MAX: usize = 5;
const FORCE: &str = "`xorcast cluster recover --accept-loss`";
const OR_FORCE: &str = "To go on without those that are away, run";
const REPLACE: &str = "Put empty boxes in the place of any that are destroyed, or revoke those";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum Obstacle {
    /// There is no running majority, and too few witnesses answer to rule out that the voters have forgotten.
    #[n(0)]
    TooFewBoxes {
        #[n(0)]
        heard: usize,
        #[n(1)]
        needed: usize,
    },
    /// No box that answers has a log, or has heard of one.
    #[n(1)]
    NotFounded,
    /// Every voter answers, but most have no log.
    #[n(2)]
    TooFewLogs {
        #[n(0)]
        logs: usize,
        #[n(1)]
        voters: usize,
    },
    /// These boxes remember commits that no log in reach contains.
    #[n(3)]
    Forgotten {
        #[n(0)]
        witnesses: BTreeSet<NodeId>,
    },
    /// The log had gone on when this box came with a commit that it does not contain.
    #[n(4)]
    Halted {
        #[n(0)]
        witness: NodeId,
    },
    /// Most voters answer, but too few to start without a running majority.
    #[n(5)]
    VotersAway {
        #[n(0)]
        away: BTreeSet<NodeId>,
    },
    /// Half or more do not, so not even an operator can start the log.
    #[n(6)]
    MostVotersAway {
        #[n(0)]
        away: BTreeSet<NodeId>,
    },
    /// So many voters have left the grid that the rest cannot start the log.
    #[n(7)]
    VotersLeft {
        #[n(0)]
        left: usize,
        #[n(1)]
        voters: usize,
    },
    /// The box with the newest log cannot write.
    #[n(8)]
    DiskFails {
        #[n(0)]
        node: NodeId,
    },
    /// A forced recovery waits for these boxes to hand in their results.
    #[n(9)]
    Opening {
        #[n(0)]
        awaited: BTreeSet<NodeId>,
    },
}

impl Obstacle {
    /// Whether it stays for as long as no further box returns and no operator acts.
    pub fn needs_operator(&self) -> bool {
        !matches!(
            self,
            Self::TooFewBoxes { .. } | Self::VotersAway { .. } | Self::MostVotersAway { .. } | Self::Opening { .. }
        )
    }

    pub fn describe(&self, grid: &Grid) -> String {
        let way_out =
            format!("Bring back a voter that has the newest log, or give up what it alone holds with {FORCE}");
        let names = |nodes: &BTreeSet<NodeId>| {
            let more = if nodes.len() > NAMED_MAX { " and others" } else { "" };
            nodes.iter().take(NAMED_MAX).map(|&node| grid.name(node)).join(", ") + more
        };
        match self {
            Self::TooFewBoxes { heard, needed } => {
                let boxes = grid.members.len();
                let or_force = if 2 * heard > boxes { format!(". {OR_FORCE} {FORCE}") } else { String::new() };
                format!(
                    "the log waits to hear from {needed} of the {boxes} boxes, and hears {heard}. Bring boxes back, or mend \
                     the link. {REPLACE}{or_force}"
                )
            }
            Self::VotersAway { away } => format!(
                "the log waits for voters that are away: {}. The others have restarted, and may have old disks. Bring voters \
                 back. {OR_FORCE} {FORCE}",
                names(away)
            ),
            Self::MostVotersAway { away } => {
                format!(
                    "the log waits for voters that are away, or cannot write: {}. Bring them back. {REPLACE}",
                    names(away)
                )
            }
            Self::VotersLeft { left, voters } => {
                format!(
                    "the log waits, because {left} of its {voters} voters have left the grid. Choose others with {FORCE}"
                )
            }
            Self::DiskFails { node } => format!(
                "the log waits for {}, which has the newest log and cannot write its disk. Make room on it, or move its data \
                 folder to a sound disk",
                grid.name(*node)
            ),
            Self::Opening { awaited } if awaited.is_empty() => "a forced recovery is about to end".into(),
            Self::Opening { awaited } => {
                format!("a forced recovery goes on, and is taking back the results that {} hold", names(awaited))
            }
            Self::NotFounded => format!(
                "no box in reach has a log. For a new cluster, run `xorcast cluster found`. Otherwise bring back the \
                 boxes that have one, or start an empty log with {FORCE}"
            ),
            Self::TooFewLogs { logs, voters } => {
                format!(
                    "the log waits, because only {logs} of its {voters} voters still have it. Go on from those with {FORCE}"
                )
            }
            Self::Forgotten { witnesses } => {
                format!("the log waits, because it lacks commits that {} witnessed. {way_out}", names(witnesses))
            }
            Self::Halted { witness } => format!(
                "the log is halted, because it lacks commits that {} witnessed, and has gone on without them. Job IDs may \
                 have been used twice. To go on, and take back the results that boxes still hold, run {FORCE}",
                grid.name(*witness)
            ),
        }
    }
}
