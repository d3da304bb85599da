//! What a monitor has found, and its followers are told.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_model::{NodeId, SegmentId};

use super::courier::Courier;
use super::frame::{Account, Roll, Runs};

/// Any pattern of 390 boxes fits, and a sixth of 1,400. Two accounts then always fit a roll call.
const DOWN_BYTES_MAX: usize = 400;
pub const LIST_BYTES_MAX: usize = 60;

#[derive(Default)]
pub struct Findings {
    /// Of the whole grid, like `lossy`. Other segments' boxes follow from `accounts`.
    pub down: BTreeSet<NodeId>,
    pub lossy: BTreeSet<NodeId>,
    pub deaf: BTreeSet<NodeId>,
    accounts: BTreeMap<SegmentId, Account>,
}

impl Findings {
    pub fn account_of(&self, segment: SegmentId) -> Option<&Account> {
        self.accounts.get(&segment)
    }

    pub fn own_account(&self, courier: &Courier) -> Account {
        let ours = |nodes: &BTreeSet<NodeId>, bytes_max| {
            let members = courier.own_segment().members.iter();
            Runs::new(members.filter(|node| nodes.contains(node)).map(|node| node.0), bytes_max)
        };
        Account {
            monitor: courier.me,
            down: ours(&self.down, DOWN_BYTES_MAX),
            lossy: ours(&self.lossy, LIST_BYTES_MAX),
        }
    }

    /// Takes accounts of other segments in place of their last ones, and returns whether that changes anything.
    pub fn adopt(&mut self, accounts: impl IntoIterator<Item = Account>, courier: &Courier) -> bool {
        let mut has_changed = false;
        for account in accounts {
            if let Some(segment) = courier.topology.grid.segment_of(account.monitor)
                && segment != courier.segment
                && self.accounts.get(&segment) != Some(&account)
            {
                self.accounts.insert(segment, account);
                has_changed = true;
            }
        }
        if has_changed {
            self.derive(courier);
        }
        has_changed
    }

    /// Counts every box of a silent segment as down.
    pub fn give_up(&mut self, members: &[NodeId], monitor: NodeId, courier: &Courier) -> bool {
        let down = Runs::new(members.iter().map(|node| node.0), DOWN_BYTES_MAX);
        self.adopt([Account { monitor, down, lossy: Runs::default() }], courier)
    }

    /// Returns whether that changes anything.
    pub fn follow(&mut self, roll: Roll, courier: &Courier) -> bool {
        let local = |runs: &Runs| Vec::from_iter(runs.iter().map(NodeId).filter(|&node| courier.is_local(node)));
        let (members, mut has_changed) = (&courier.own_segment().members, false);
        for (nodes, runs) in [(&mut self.down, &roll.own.down), (&mut self.lossy, &roll.own.lossy)] {
            let before = nodes.extract_if(members[0]..=members[members.len() - 1], |&node| courier.is_local(node));
            let (before, now) = (Vec::from_iter(before), local(runs));
            has_changed |= before != now;
            nodes.extend(now);
        }
        self.deaf = BTreeSet::from_iter(local(&roll.deaf));
        self.adopt(roll.others, courier) || has_changed
    }

    /// Also after the grid has changed.
    pub fn derive(&mut self, courier: &Courier) {
        let grid = &courier.topology.grid;
        self.accounts.retain(|segment, _| courier.topology.segments.contains_key(segment));
        self.down.retain(|&node| courier.is_local(node));
        self.lossy.retain(|&node| courier.is_local(node));
        for (&segment, account) in &self.accounts {
            let is_its_own = |node: &NodeId| grid.segment_of(*node) == Some(segment);
            self.down.extend(account.down.iter().map(NodeId).filter(is_its_own));
            self.lossy.extend(account.lossy.iter().map(NodeId).filter(is_its_own));
        }
    }
}
