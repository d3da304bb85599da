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
/// It is won by voters that all had granted before any of them was asked.
#[derive(Clone, Debug)]
pub struct Tally {
    /// Two while the voters are changing.
    configurations: Vec<BTreeSet<NodeId>>,
    mandate: Option<Mandate>,
    has_waited: bool,
    has_seen_newer_log: bool,
    refusals: usize,
    /// In the order in which they came. The first is the candidate's.
    grants: Vec<Grant>,
}

#[derive(Clone, Copy, Debug)]
struct Grant {
    voter: NodeId,
    support: Support,
    /// How many there were when the voter was asked to confirm it, if it has.
    confirmed_after: usize,
}

impl Tally {
    pub fn new(
        configurations: Vec<BTreeSet<NodeId>>,
        mandate: Option<Mandate>,
        candidate: NodeId,
        own: Support,
    ) -> Self {
        Self {
            configurations,
            mandate,
            has_waited: false,
            has_seen_newer_log: false,
            refusals: 0,
            grants: vec![Grant { voter: candidate, support: own, confirmed_after: usize::MAX }],
        }
    }

    pub fn grant(&mut self, voter: NodeId, support: Support) {
        if self.grants.iter().all(|it| it.voter != voter) {
            self.grants.push(Grant { voter, support, confirmed_after: 0 });
        }
    }

    pub fn grants(&self) -> usize {
        self.grants.len()
    }

    pub fn refuse(&mut self) {
        self.refusals += 1;
    }

    pub fn was_refused(&self) -> bool {
        self.refusals > 0
    }

    pub fn have_most_answered(&self) -> bool {
        self.configurations.iter().all(|voters| 2 * (self.grants.len() + self.refusals) > voters.len())
    }

    fn granted(&self) -> Supporters {
        self.grants.iter().map(|it| (it.voter, it.support)).collect()
    }

    /// The voters that are in reach have had time to answer.
    pub fn waited(&mut self) {
        self.has_waited = true;
    }

    pub fn saw_newer_log(&mut self) {
        self.has_seen_newer_log |= !self.is_granted();
    }

    /// The voter was asked when there were so many `grants`.
    pub fn confirm(&mut self, voter: NodeId, grants: usize) {
        self.grants.iter_mut().filter(|it| it.voter == voter).for_each(|it| it.confirmed_after = grants);
    }

    pub fn is_granted(&self) -> bool {
        self.suffices(&self.granted(), self.mandate)
    }

    pub fn is_won(&self) -> bool {
        self.winning_grants().is_some()
    }

    /// The most grants after which enough of them were confirmed.
    fn winning_grants(&self) -> Option<&[Grant]> {
        (1..=self.grants.len()).rev().map(|count| &self.grants[..count]).find(|grants| {
            let confirmed = grants.iter().filter(|it| it.confirmed_after >= grants.len());
            self.suffices(&confirmed.map(|it| (it.voter, it.support)).collect(), self.mandate)
        })
    }

    pub fn lacks_only_a_mandate(&self) -> bool {
        !self.is_granted() && self.suffices(&self.granted(), Some(Mandate::Witnesses))
    }

    /// Once it has waited.
    pub fn would_lack_only_a_mandate(&self) -> bool {
        Self { has_waited: true, ..self.clone() }.lacks_only_a_mandate()
    }

    /// Whether this very run of `voter` was among those that won the election.
    pub fn was_won_with(&self, voter: NodeId, run: u64) -> bool {
        self.winning_grants().into_iter().flatten().any(|it| it.voter == voter && it.support.run() == Some(run))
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

#[test]
fn a_late_grant_stands_in_only_beside_confirmations_that_were_asked_for_after_it() {
    let (proven, voters) = (|run| Support::Proven { run }, (0..5).map(NodeId).collect());
    let mut tally = Tally::new(vec![voters], None, NodeId(0), proven(0));
    (1..=3).for_each(|voter| tally.grant(NodeId(voter), proven(voter.into())));
    tally.confirm(NodeId(1), 3);
    tally.confirm(NodeId(3), 4);
    assert!(tally.is_granted() && !tally.is_won());
    let mut early = tally.clone();
    early.confirm(NodeId(2), 3);
    assert!(early.was_won_with(NodeId(2), 2) && !early.was_won_with(NodeId(3), 3));
    tally.confirm(NodeId(1), 4);
    assert!(tally.was_won_with(NodeId(3), 3) && !tally.was_won_with(NodeId(3), 9));
}
