//! How far this box can be trusted to remember what it promised.
//!
//! Raft assumes that a voter never forgets a vote or an entry. A box that starts up cannot tell whether its disk is
//! the one that it last wrote, an old image or a new one. So every run starts *unproven*:
//!
//! 1. It takes entries from a leader only after that leader has *admitted* it. The leader first shows that it still
//!    leads, without this box's help, and names its last entry.
//! 2. It is proven once its log has reached that entry, and so holds all that it may have acknowledged before.
//! 3. Until then its vote counts only towards the larger quorum of [`super::election`].
//!
//! After a power cut, the election itself shows that its winner leads, for every run that had begun before it. A candidate
//! that has caught up with that leader holds all that those may have forgotten, and so takes their votes as proven.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};

use super::election::{Mandate, Support};
use super::{LeaderId, LogId, Vote, foreign};

/// Leave to win one election without a running majority.
#[derive(Clone, Copy, Debug)]
pub struct Clearance {
    pub term: u64,
    pub mandate: Mandate,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Admission {
    #[cbor(n(0), with = "foreign")]
    pub leader: Vote,
    #[cbor(n(1), with = "foreign")]
    pub last: Option<LogId>,
    /// Voters' runs that had begun before this leader stood. 0.6.0 does not say.
    #[n(2)]
    pub earlier_runs: Option<BTreeSet<u64>>,
}

#[derive(Debug)]
pub struct Standing {
    /// Tells this run of the voter from all others.
    pub run: u64,
    admission: Option<Admission>,
    is_proven: bool,
    clearance: Option<Clearance>,
    /// Voters' runs that this box had heard before it stood in some term.
    pub heard_before: Option<(u64, BTreeSet<u64>)>,
    /// The last leader that was found to have all that this box knows to be committed.
    pub checked_leader: Option<LeaderId>,
}

impl Standing {
    pub fn new(run: u64) -> Self {
        Self { run, admission: None, is_proven: false, clearance: None, heard_before: None, checked_leader: None }
    }

    pub fn is_proven(&self) -> bool {
        self.is_proven
    }

    pub fn support(&self) -> Support {
        let run = self.run;
        if self.is_proven { Support::Proven { run } } else { Support::Unproven { run } }
    }

    /// What another voter's support is worth to this box.
    pub fn weigh(&self, support: Support) -> Support {
        let runs = self.admission.as_ref().filter(|_| self.is_proven).and_then(|it| it.earlier_runs.as_ref());
        match support {
            Support::Unproven { run } if runs.is_some_and(|it| it.contains(&run)) => Support::Proven { run },
            _ => support,
        }
    }

    pub fn runs_heard_before(&self, term: u64) -> Option<BTreeSet<u64>> {
        self.heard_before.clone().filter(|it| it.0 == term).map(|it| it.1)
    }

    pub fn may_follow(&self, leader: &Vote) -> bool {
        self.is_proven || self.admission.as_ref().is_some_and(|admission| *leader >= admission.leader)
    }

    pub fn admit(&mut self, admission: Admission) {
        self.admission.get_or_insert(admission);
    }

    pub fn log_reached(&mut self, last: Option<LogId>) {
        self.is_proven |= self.admission.as_ref().is_some_and(|admission| last >= admission.last);
    }

    /// The winner of an election has every committed entry.
    pub fn won_election(&mut self) {
        self.is_proven = true;
    }

    pub fn clear(&mut self, clearance: Clearance) {
        self.clearance = Some(clearance);
    }

    pub fn mandate_in(&self, term: u64) -> Option<Mandate> {
        self.clearance.filter(|clearance| clearance.term == term).map(|clearance| clearance.mandate)
    }
}
