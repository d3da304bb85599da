//! Decides when a candidate has enough votes. Openraft is shown no grant until then.
//!
//! A majority of proven voters is enough, as in plain Raft. Without one, as after a power cut, three quarters of the
//! voters must grant. Each grants only if the candidate's log is at least as new as its own, and any three quarters
//! share more than a quarter with the majority that committed an entry. So that many disks may be old. More may be,
//! if a voter with the newest log is in reach: such a candidate waits a moment for the rest, and yields to a newer log.
//! It also needs a [`Mandate`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use minicbor::{Decode, Encode};
use xorcast_model::NodeId;

/// How long a candidate without a proven majority waits for voters beyond those that it needs.
pub const PATIENCE: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Support {
    #[n(0)]
    Proven {
        #[n(0)]
        run: u64,
    },
    #[n(1)]
    Unproven {
        #[n(0)]
        run: u64,
    },
    /// It has no log, and does not vote.
    #[n(2)]
    Blank,
}

impl Support {
    pub fn run(self) -> Option<u64> {
        match self {
            Self::Proven { run } | Self::Unproven { run } => Some(run),
            Self::Blank => None,
        }
    }
}

/// Why a candidate may win without a running majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mandate {
    /// Three quarters of all boxes have answered, and its log contains all that they have witnessed.
    Witnesses,
    /// An operator founds the log, or forces its recovery. A majority will do, and blank voters count.
    Operator,
}

pub type Supporters = BTreeMap<NodeId, Support>;

pub fn three_quarters(count: usize) -> usize {
    (3 * count).div_ceil(4)
}

/// One campaign, in two rounds. A voter may grant, forget it and help another leader, all while the candidate is
/// still collecting. So once there are enough grants, those voters are asked whether they have restarted since.
#[derive(Clone, Debug)]
pub struct Tally {
    /// Two while the voters are changing.
    configurations: Vec<BTreeSet<NodeId>>,
    mandate: Option<Mandate>,
    has_waited: bool,
    has_seen_newer_log: bool,
    pub was_refused: bool,
    granted: Supporters,
    confirmed: Supporters,
}

impl Tally {
    pub fn new(
        configurations: Vec<BTreeSet<NodeId>>,
        mandate: Option<Mandate>,
        candidate: NodeId,
        own: Support,
    ) -> Self {
        let own = Supporters::from([(candidate, own)]);
        Self {
            configurations,
            mandate,
            has_waited: false,
            has_seen_newer_log: false,
            was_refused: false,
            granted: own.clone(),
            confirmed: own,
        }
    }

    pub fn grant(&mut self, voter: NodeId, support: Support) {
        if !self.is_granted() {
            self.granted.insert(voter, support);
        }
    }

    /// The voters that are in reach have had time to answer.
    pub fn waited(&mut self) {
        self.has_waited = true;
    }

    pub fn saw_newer_log(&mut self) {
        self.has_seen_newer_log |= !self.is_granted();
    }

    pub fn confirm(&mut self, voter: NodeId) {
        self.confirmed.extend(self.granted.get(&voter).map(|&support| (voter, support)));
    }

    pub fn is_granted(&self) -> bool {
        self.suffices(&self.granted, self.mandate)
    }

    pub fn is_won(&self) -> bool {
        self.suffices(&self.confirmed, self.mandate)
    }

    pub fn lacks_only_a_mandate(&self) -> bool {
        !self.is_granted() && self.suffices(&self.granted, Some(Mandate::Witnesses))
    }

    /// Once it has waited.
    pub fn would_lack_only_a_mandate(&self) -> bool {
        Self { has_waited: true, ..self.clone() }.lacks_only_a_mandate()
    }

    /// Whether this very run of `voter` was among those that won the election.
    pub fn was_won_with(&self, voter: NodeId, run: u64) -> bool {
        self.is_won() && self.granted.get(&voter).is_some_and(|support| support.run() == Some(run))
    }

    fn suffices(&self, supporters: &Supporters, mandate: Option<Mandate>) -> bool {
        let suffices = |voters: &BTreeSet<NodeId>| {
            let support = || voters.iter().filter_map(|voter| supporters.get(voter));
            let proven = support().filter(|support| matches!(support, Support::Proven { .. })).count();
            let granting = support().filter(|support| **support != Support::Blank).count();
            let is_everyone = support().count() == voters.len();
            // When every other voter is known to be blank, waiting would turn up no better log.
            let needed = if is_everyone || mandate == Some(Mandate::Operator) {
                voters.len() / 2 + 1
            } else {
                three_quarters(voters.len())
            };
            2 * proven > voters.len()
                || mandate.is_some()
                    && granting >= needed
                    && (is_everyone || self.has_waited)
                    && !self.has_seen_newer_log
        };
        !self.configurations.is_empty() && self.configurations.iter().all(suffices)
    }
}
