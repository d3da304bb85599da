//! Who is up, as every box sees it.
//!
//! One box of each segment, its monitor, calls the roll (see `monitor`). The others answer, and take their view of
//! the whole grid from it, so an idle box wakes five times a second whatever the size of the grid. When the monitor
//! falls silent, the others step in by rank. Of two monitors, the one with more followers stays.
//!
//! A follower answers other segments that seek its monitor. So a monitor that has lost its route darkens no segment.
//!
//! A box that hears no one marks its frames as isolated. They are no sign of life, so it is found down like any other.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use xorcast_model::NodeId;

use super::clock::Time;
use super::courier::{Arrival, Courier};
use super::findings::Findings;
use super::frame::{Frame, Pulse, Roll, Summary};
use super::header::Audience;
use super::monitor::{Monitor, ROLL_INTERVAL};
use super::summaries::own_summary;
use crate::{Class, Health};

/// The first in rank takes over after this long without a roll call.
const TAKEOVER_AFTER: Duration = Duration::from_millis(380);
const TAKEOVER_STAGGER: Duration = Duration::from_millis(10);
/// After this long without a roll call, we follow whoever else calls one.
const LOYALTY: Duration = Duration::from_millis(300);
/// A box that we have heard this recently is up, whatever others say.
const WITNESS_TIME: Duration = Duration::from_millis(400);
/// By then a monitor that began with this box has found out which of the others are down.
const SETTLED_AFTER: Duration = Duration::from_secs(1);
/// We are deaf when roll calls have come by unicast alone for this long.
const DEAF_AFTER: Duration = Duration::from_millis(900);

#[derive(Clone, Copy)]
pub struct Standing {
    pub monitor: NodeId,
    pub followers: u16,
    pub heard_at: Time,
}

impl Standing {
    /// Whether `self`, just heard, is to be believed rather than `other`.
    pub fn displaces(&self, other: &Self) -> bool {
        self.monitor == other.monitor
            || self.heard_at >= other.heard_at + LOYALTY
            || (self.followers, Reverse(self.monitor)) > (other.followers, Reverse(other.monitor))
    }
}

enum Role {
    Follower { leader: Option<Standing>, take_over_at: Time },
    Monitor(Box<Monitor>),
}

pub struct Watch {
    role: Role,
    findings: Findings,
    /// Since when they have come from a roll call.
    followed_since: Option<Time>,
    /// The findings, less the boxes that we hear ourselves.
    down: BTreeSet<NodeId>,
    stale: bool,
    /// Since when roll calls have come by unicast alone.
    unicast_only_since: Option<Time>,
    /// We have stepped down once, to see whether the packets that seemed lost everywhere were lost on our own cable.
    has_resigned: bool,
    /// A switch limits multicast on our segment (see `limit`).
    pub is_limited: bool,
}

impl Watch {
    pub fn new(courier: &Courier) -> Self {
        let findings = Findings::default();
        let role = Role::Follower { leader: None, take_over_at: takeover_time(&findings, None, courier) };
        Self {
            role,
            findings,
            followed_since: None,
            down: BTreeSet::new(),
            stale: false,
            unicast_only_since: None,
            has_resigned: false,
            is_limited: false,
        }
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.down.contains(&node)
    }

    pub fn is_deaf(&self, node: NodeId) -> bool {
        self.findings.deaf.contains(&node)
    }

    pub fn deaf(&self) -> &BTreeSet<NodeId> {
        &self.findings.deaf
    }

    pub fn needs_unicast(&self, node: NodeId) -> bool {
        self.is_limited || self.is_deaf(node)
    }

    pub fn is_lossy(&self, node: NodeId) -> bool {
        self.findings.lossy.contains(&node)
    }

    pub fn lossy(&self) -> &BTreeSet<NodeId> {
        &self.findings.lossy
    }

    /// Sends to all boxes of the segment: by multicast, and by unicast to those that it does not reach.
    pub fn broadcast(&self, frame: &Frame, may_wait: bool, courier: &mut Courier) {
        match self.is_limited {
            true => {}
            false if may_wait => courier.multicast_unhurried(Audience::EVERYONE, Class::Control, frame, &[]),
            false => _ = courier.multicast(Audience::EVERYONE, Class::Control, frame, [&[], &[]]),
        }
        for node in self.unreached(courier) {
            if node != courier.me {
                courier.send(node, Class::Control, frame);
            }
        }
    }

    /// The boxes that get a copy of their own of each broadcast.
    pub fn unreached(&self, courier: &Courier) -> Vec<NodeId> {
        match self.is_limited {
            true => courier.own_segment().members.iter().copied().filter(|&node| !self.is_down(node)).collect(),
            false => self.findings.deaf.iter().copied().collect(),
        }
    }

    /// A frame has come that cannot be a recording.
    pub fn witness(&mut self, node: NodeId) {
        self.stale |= self.down.contains(&node);
    }

    /// A box has a new incarnation, or has left the grid.
    pub fn note_change(&mut self, node: NodeId, courier: &Courier) {
        self.stale = true;
        if let Role::Monitor(monitor) = &mut self.role {
            monitor.note_change(node, courier);
        }
    }

    pub fn note_new_grid(&mut self, courier: &Courier) {
        self.findings.derive(courier);
        self.stale = true;
    }

    pub fn handle_roll(&mut self, roll: Roll, arrival: &Arrival, courier: &mut Courier) {
        let now = courier.now();
        let standing = Standing { monitor: arrival.from, followers: roll.followers, heard_at: now };
        // A monitor that can send but not receive finds everyone down, and would never fall silent.
        let hears_no_one = roll.followers == 0 && roll.own.down.iter().any(|node| node == courier.me.0);
        let following = match &mut self.role {
            _ if hears_no_one => false,
            // A successor's first roll call is isolated too, so only the present monitor is left for that.
            Role::Follower { leader: Some(leader), .. } if arrival.isolated && leader.monitor == arrival.from => false,
            Role::Follower { leader, .. } => leader.is_none_or(|leader| standing.displaces(&leader)),
            Role::Monitor(monitor) => monitor.yields_to(&standing, &self.findings, courier),
        };
        self.unicast_only_since = if arrival.multicast { None } else { self.unicast_only_since.or(Some(now)) };
        let deaf = self.unicast_only_since.is_some_and(|since| now >= since + DEAF_AFTER);
        let pulse = Pulse { following, deaf, answers_multicast: arrival.multicast };
        courier.send(arrival.from, Class::Control, &Frame::Pulse(pulse));
        // We are being chased for a roll call that never came.
        let has_missed = |it: Standing| it.monitor == arrival.from && now >= it.heard_at + ROLL_INTERVAL;
        if !arrival.multicast && matches!(self.role, Role::Follower { leader: Some(it), .. } if has_missed(it)) {
            courier.note_loss();
        }
        if following {
            roll.incarnations.iter().for_each(|&(node, incarnation)| courier.learn(node, incarnation));
            // A box that we heard ourselves may have fallen silent since.
            self.stale |= self.findings.follow(roll, courier) || self.down.len() != self.findings.down.len();
            self.followed_since.get_or_insert(now);
            self.has_resigned &= self.findings.lossy.contains(&courier.me);
            let take_over_at = takeover_time(&self.findings, Some(arrival.from), courier);
            self.role = Role::Follower { leader: Some(standing), take_over_at };
        }
    }

    pub fn handle_pulse(&mut self, from: NodeId, pulse: Pulse, courier: &mut Courier) {
        if let Role::Monitor(monitor) = &mut self.role {
            self.stale |= monitor.handle_pulse(from, pulse, &mut self.findings, courier);
        }
    }

    pub fn handle_summary(&mut self, from: NodeId, mut summary: Summary, courier: &mut Courier) {
        let is_settled = self.is_settled(courier);
        match &mut self.role {
            Role::Monitor(monitor) => self.stale |= monitor.handle_summary(summary, &mut self.findings, courier),
            // The other segment is looking for our monitor.
            Role::Follower { leader: Some(leader), .. } if from == summary.account.monitor => {
                if summary.wants_answer && is_settled && courier.now() < leader.heard_at + LOYALTY {
                    let mut answer = own_summary(leader.followers, &self.findings, courier);
                    (answer.account.monitor, summary.wants_answer) = (leader.monitor, false);
                    courier.send(from, Class::Control, &Frame::Summary(answer));
                }
                courier.send(leader.monitor, Class::Control, &Frame::Summary(summary));
            }
            Role::Follower { .. } => {}
        }
    }

    /// Whether the findings call no box of this segment up that nobody has heard.
    fn is_settled(&self, courier: &Courier) -> bool {
        self.followed_since.is_some_and(|since| courier.now() >= since + SETTLED_AFTER)
    }

    pub fn next_timer(&self) -> Time {
        match &self.role {
            Role::Follower { take_over_at, .. } => *take_over_at,
            Role::Monitor(monitor) => monitor.next_timer(),
        }
    }

    pub fn handle_timer(&mut self, courier: &mut Courier) {
        if courier.now() < self.next_timer() {
            return;
        }
        if let Role::Follower { .. } = &self.role {
            self.role = Role::Monitor(Box::new(Monitor::new(&self.findings, self.is_settled(courier), courier)));
        }
        if let Role::Monitor(monitor) = &mut self.role {
            monitor.tick(&mut self.findings, courier);
            self.stale = true;
            if !self.has_resigned && monitor.loses_much(courier) {
                let take_over_at = courier.now() + 2 * TAKEOVER_AFTER;
                self.role = Role::Follower { leader: None, take_over_at };
                self.has_resigned = true;
            }
        }
    }

    /// Returns the new view, if it has changed, and the boxes that have just gone down.
    pub fn take_change(&mut self, courier: &Courier) -> Option<(Health, BTreeSet<NodeId>)> {
        if !std::mem::take(&mut self.stale) {
            return None;
        }
        let witnessed =
            |node| node == courier.me || courier.heard_at(node).is_some_and(|at| courier.now() < at + WITNESS_TIME);
        let down: BTreeSet<_> =
            self.findings.down.iter().copied().filter(|&node| courier.is_member(node) && !witnessed(node)).collect();
        (down != self.down).then(|| {
            let fallen = &down - &self.down;
            self.down.clone_from(&down);
            (Health { down }, fallen)
        })
    }
}

fn takeover_time(findings: &Findings, monitor: Option<NodeId>, courier: &Courier) -> Time {
    let ahead = courier.own_segment().members.iter().take_while(|&&node| node < courier.me);
    let rank = ahead.filter(|&&node| Some(node) != monitor && !findings.down.contains(&node)).count() as u32;
    // Far down a long segment, smaller steps keep the wait short for a box that is cut off.
    courier.now() + TAKEOVER_AFTER + TAKEOVER_STAGGER * rank.min(16) + TAKEOVER_STAGGER / 10 * rank.saturating_sub(16)
}
