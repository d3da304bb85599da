//! Why a log does not serve, and what an operator can do about it.

use std::collections::BTreeSet;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::{Grid, NodeId};

const NAMED_MAX: usize = 5;
const FORCE: &str = "`xorcast cluster recover --accept-loss`";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    /// There is no running majority, and too few witnesses answer to rule out that the voters have forgotten.
    TooFewBoxes { heard: usize, needed: usize },
    /// No box that answers has a log, or has heard of one.
    NotFounded,
    /// Every voter answers, but most have no log.
    TooFewLogs { logs: usize, voters: usize },
    /// These boxes remember commits that no log in reach contains.
    Forgotten { witnesses: BTreeSet<NodeId> },
    /// The log had gone on when this box came with a commit that it does not contain.
    Halted { witness: NodeId },
}

impl Obstacle {
    /// Whether it stays for as long as no further box returns and no operator acts.
    pub fn needs_operator(&self) -> bool {
        !matches!(self, Self::TooFewBoxes { .. })
    }

    pub fn describe(&self, grid: &Grid) -> String {
        let way_out =
            format!("Bring back a voter that has the newest log, or give up what it alone holds with {FORCE}");
        match self {
            Self::TooFewBoxes { heard, needed } => format!(
                "the log waits to hear from {needed} of the {} boxes, and hears {heard}. Bring boxes back. If they are \
                 gone for good, run {FORCE}",
                grid.members.len()
            ),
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
                let names = witnesses.iter().take(NAMED_MAX).map(|&node| grid.name(node)).join(", ");
                let more = if witnesses.len() > NAMED_MAX { " and others" } else { "" };
                format!("the log waits, because it lacks commits that {names}{more} witnessed. {way_out}")
            }
            Self::Halted { witness } => format!(
                "the log is halted, because it lacks commits that {} witnessed, and has gone on without them. Job IDs may \
                 have been used twice. To go on, and take back the results that boxes still hold, run {FORCE}",
                grid.name(*witness)
            ),
        }
    }
}
