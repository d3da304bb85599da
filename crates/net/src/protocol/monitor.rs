//! The duties of a segment's monitor: call the roll, chase those who do not answer, and trade summaries with the
//! monitors of other segments.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use xorcast_model::{NodeId, SegmentId};

use super::clock::Time;
use super::courier::Courier;
use super::frame::{Frame, Pulse, Roll, Runs, Summary};
use super::gossip::Gossip;
use super::header::Audience;
use super::health::{Findings, Standing};
use super::loss::{LOSSY_TRIES, Loss};
use crate::Class;

const ROLL_INTERVAL: Duration = Duration::from_millis(200);
/// A box that has not answered by then is asked by unicast, again and again.
const ANSWER_TIME: Duration = Duration::from_millis(60);
const CHASE_INTERVAL: Duration = Duration::from_millis(30);
/// It is down after this many, about 0.6 s after its last answer. At 10% loss, all fail once in a hundred million.
const CHASES_MAX: u32 = 11;
/// Boxes that are down are asked by unicast at one roll call in this many, in case multicast does not reach them.
const ROLLS_PER_RETRY: u32 = 5;
/// When another segment has been silent this long, we look for its monitor among its other boxes.
const SEARCH_AFTER: Duration = Duration::from_millis(300);
const SEGMENT_DOWN_AFTER: Duration = Duration::from_millis(1000);

const DOWN_BYTES_MAX: usize = 720;
const LIST_BYTES_MAX: usize = 150;
/// It passes an MTU of 1,280 whole, since no transfer would show that it is too long.
const ROLL_BYTES_MAX: usize = 1200;

#[derive(Default)]
struct Attendance {
    /// It has yet to answer the roll call of this time.
    called_at: Option<Time>,
    chases: u32,
    /// The real time of its last answer as our follower.
    followed_at: Option<Time>,
}

struct OtherSegment {
    standing: Standing,
    searches: usize,
}

pub struct Monitor {
    attendance: BTreeMap<NodeId, Attendance>,
    losses: BTreeMap<NodeId, Loss>,
    others: BTreeMap<SegmentId, OtherSegment>,
    for_followers: Gossip,
    for_monitors: Gossip,
    rolls: u32,
    roll_at: Time,
    summary_at: Time,
    tick_at: Time,
    ticked_at: Time,
}

impl Monitor {
    pub fn new(other_monitors: &Runs, findings: &Findings, courier: &Courier) -> Self {
        let now = courier.now();
        let other =
            |monitor: NodeId| Some((courier.topology.grid.segment_of(monitor)?, OtherSegment::new(monitor, now)));
        let mut for_monitors = Gossip::default();
        for_monitors.tell_once(courier.own_segment().members.iter().copied());
        // Our predecessor's silence counts towards the time that a box has to answer.
        let absent = || Attendance { chases: CHASES_MAX / 3, ..Attendance::default() };
        let loss = |&node: &NodeId| (node, Loss::inherited(findings.lossy.contains(&node)));
        Self {
            losses: courier.own_segment().members.iter().map(loss).collect(),
            attendance: courier.own_segment().members.iter().map(|&node| (node, absent())).collect(),
            others: other_monitors.iter().map(NodeId).filter_map(other).collect(),
            for_followers: Gossip::default(),
            for_monitors,
            rolls: 0,
            roll_at: now,
            summary_at: now,
            tick_at: now,
            ticked_at: now,
        }
    }

    pub fn next_timer(&self) -> Time {
        self.tick_at
    }

    /// None are left after a pause, so a monitor that wakes cannot push its stale view on the segment.
    fn followers(&self, courier: &Courier) -> u16 {
        let answers = self.attendance.values().filter_map(|attendance| attendance.followed_at);
        answers.filter(|&at| courier.clock.real < at + 2 * ROLL_INTERVAL).count() as u16
    }

    /// Whether most boxes of the segment seem to lose many packets, as they would if the fault were ours.
    pub fn loses_much(&self, courier: &Courier) -> bool {
        let severe = self.losses.values().filter(|loss| loss.is_severe()).count();
        severe > 1 && 2 * severe > self.followers(courier).into()
    }

    pub fn other_monitors(&self) -> Runs {
        let mut monitors: Vec<_> = self.others.values().map(|other| other.standing.monitor.0).collect();
        monitors.sort_unstable();
        Runs::new(monitors, LIST_BYTES_MAX)
    }

    /// If we do not yield, the rival is told why.
    pub fn yields_to(&mut self, rival: &Standing, findings: &Findings, courier: &mut Courier) -> bool {
        let ours = Standing { monitor: courier.me, followers: self.followers(courier), heard_at: courier.now() };
        let yields = rival.displaces(&ours);
        if !yields {
            let roll = Frame::Roll(self.roll(findings, courier));
            courier.send(rival.monitor, Class::Control, &roll);
        }
        yields
    }

    pub fn note_change(&mut self, node: NodeId, courier: &Courier) {
        self.for_followers.tell(node);
        if courier.is_local(node) {
            self.for_monitors.tell(node);
            self.for_followers.tell_once(courier.topology.grid.nodes());
        } else if self.others.values().any(|other| other.standing.monitor == node) {
            self.for_monitors.tell_once(courier.own_segment().members.iter().copied());
        }
    }

    /// Has news told without waiting for the next roll call.
    fn hasten(&mut self, also_other_segments: bool) {
        let soon = self.ticked_at + CHASE_INTERVAL;
        (self.roll_at, self.tick_at) = (self.roll_at.min(soon), self.tick_at.min(soon));
        if also_other_segments {
            self.summary_at = self.summary_at.min(soon);
        }
    }

    /// Returns whether the findings have changed.
    pub fn handle_pulse(
        &mut self,
        from: NodeId,
        Pulse { following, deaf, answers_multicast }: Pulse,
        findings: &mut Findings,
        courier: &Courier,
    ) -> bool {
        if !courier.is_local(from) {
            return false;
        }
        self.attendance.insert(
            from,
            Attendance { called_at: None, chases: 0, followed_at: following.then_some(courier.clock.real) },
        );
        if answers_multicast {
            self.losses.entry(from).or_default().note_answer();
        }
        _ = if deaf { findings.deaf.insert(from) } else { findings.deaf.remove(&from) };
        let returned = findings.down.remove(&from);
        if returned {
            self.hasten(true);
        }
        returned
    }

    /// Returns whether the findings have changed.
    pub fn handle_summary(&mut self, summary: &Summary, findings: &mut Findings, courier: &mut Courier) -> bool {
        let segment = courier.topology.grid.segment_of(summary.monitor);
        let Some(segment) = segment.filter(|&segment| segment != courier.segment) else { return false };
        if summary.wants_answer {
            courier.send(summary.monitor, Class::Control, &Frame::Summary(self.summary(findings, courier)));
        }
        let standing = Standing { monitor: summary.monitor, followers: summary.followers, heard_at: courier.now() };
        if self.others.get(&segment).is_some_and(|other| !standing.displaces(&other.standing)) {
            return false;
        }
        self.others.insert(segment, OtherSegment { standing, searches: 0 });
        summary.incarnations.iter().for_each(|&(node, incarnation)| courier.learn(node, incarnation));
        let (down, lossy) = (Vec::from_iter(summary.down.iter()), Vec::from_iter(summary.lossy.iter()));
        let mut changed = false;
        for &node in &courier.topology.segments[&segment].members {
            let is_down = down.binary_search(&node.0).is_ok();
            changed |= if is_down { findings.down.insert(node) } else { findings.down.remove(&node) };
            _ = if lossy.contains(&node.0) { findings.lossy.insert(node) } else { findings.lossy.remove(&node) };
        }
        if changed {
            self.hasten(false);
        }
        changed
    }

    pub fn tick(&mut self, findings: &mut Findings, courier: &mut Courier) {
        let now = courier.now();
        findings.down.remove(&courier.me);
        self.chase(findings, courier);
        let searching = self.trade_summaries(findings, courier);
        if now >= self.roll_at {
            self.call_roll(findings, courier);
        }
        let chase_at =
            self.attendance.values().filter_map(|attendance| attendance.called_at).min().map(|at| at + ANSWER_TIME);
        let soon = chase_at.into_iter().chain(searching.then_some(now)).min().map(|at| at.max(now + CHASE_INTERVAL));
        self.tick_at = soon.unwrap_or(Time::MAX).min(self.roll_at).min(self.summary_at);
        self.ticked_at = now;
    }

    fn roll(&self, findings: &Findings, courier: &Courier) -> Roll {
        Roll {
            followers: self.followers(courier),
            down: Runs::new(findings.down.iter().map(|node| node.0), DOWN_BYTES_MAX),
            deaf: Runs::new(findings.deaf.iter().map(|node| node.0), LIST_BYTES_MAX),
            lossy: Runs::new(findings.lossy.iter().map(|node| node.0), LIST_BYTES_MAX),
            monitors: self.other_monitors(),
            incarnations: Vec::new(),
        }
    }

    fn call_roll(&mut self, findings: &mut Findings, courier: &mut Courier) {
        let (now, me, topology) = (courier.now(), courier.me, courier.topology.clone());
        self.roll_at = now + ROLL_INTERVAL;
        self.rolls = self.rolls.wrapping_add(1);
        // No one tests our own hearing, so we assume that it is like most.
        findings.deaf.retain(|&node| node != me && courier.is_local(node) && !findings.down.contains(&node));
        if findings.deaf.len() * 2 > self.followers(courier).into() {
            findings.deaf.insert(me);
        }
        self.judge_losses(findings, courier);
        let mut roll = self.roll(findings, courier);
        let room = ROLL_BYTES_MAX - xorcast_model::wire::encode(&roll).len();
        roll.incarnations = self.for_followers.next(courier, false, room);
        let roll = Frame::Roll(roll);
        courier.multicast(Audience::EVERYONE, Class::Control, &roll, [&[], &[]]);
        for &node in topology.segments[&courier.segment].members.iter().filter(|&&node| node != me) {
            let is_down = findings.down.contains(&node);
            if !is_down {
                self.attendance.entry(node).or_default().called_at.get_or_insert(now);
            }
            if findings.deaf.contains(&node) || is_down && self.rolls.is_multiple_of(ROLLS_PER_RETRY) {
                courier.send(node, Class::Control, &roll);
            }
        }
    }

    fn judge_losses(&mut self, findings: &mut Findings, courier: &Courier) {
        let (mut called, mut lossy) = (0, 0);
        self.losses.retain(|&node, _| courier.is_local(node));
        findings.lossy.retain(|&node| node != courier.me && courier.is_member(node));
        for &node in courier.own_segment().members.iter().filter(|&&node| node != courier.me) {
            let loss = self.losses.entry(node).or_default();
            let is_lossy = loss.judge(findings.lossy.contains(&node));
            _ = if is_lossy { findings.lossy.insert(node) } else { findings.lossy.remove(&node) };
            if !findings.down.contains(&node) && !findings.deaf.contains(&node) {
                loss.note_call();
                (called, lossy) = (called + 1, lossy + u32::from(is_lossy));
            }
        }
        // Like our hearing, our own cable is taken to be like most.
        if 2 * lossy > called {
            findings.lossy.insert(courier.me);
        }
    }

    fn chase(&mut self, findings: &mut Findings, courier: &mut Courier) {
        let now = courier.now();
        // A monitor that is itself slow makes up for the turns that it has missed.
        let turns = (now - self.ticked_at).div_duration_f32(CHASE_INTERVAL).min(3.0) as u32;
        let roll = Frame::Roll(self.roll(findings, courier));
        self.attendance.retain(|&node, _| courier.is_local(node));
        for (&node, attendance) in &mut self.attendance {
            let Some(overdue) = attendance.called_at.and_then(|at| now.checked_sub(at + ANSWER_TIME)) else { continue };
            if courier.heard_at(node).is_some_and(|at| at > self.ticked_at) {
                attendance.chases = 0;
            }
            if attendance.chases >= CHASES_MAX * if findings.lossy.contains(&node) { LOSSY_TRIES } else { 1 } {
                *attendance = Attendance::default();
                findings.down.insert(node);
                (self.roll_at, self.summary_at) = (now, now);
                continue;
            }
            for _ in 0..if overdue < CHASE_INTERVAL { 1 } else { turns } {
                attendance.chases += 1;
                if attendance.followed_at.is_some() {
                    courier.note_loss();
                }
                courier.send(node, Class::Control, &roll);
            }
        }
    }

    fn summary(&self, findings: &Findings, courier: &Courier) -> Summary {
        let ours = |nodes: &BTreeSet<NodeId>, bytes_max| {
            Runs::new(nodes.iter().filter(|&&node| courier.is_local(node)).map(|node| node.0), bytes_max)
        };
        Summary {
            monitor: courier.me,
            wants_answer: false,
            followers: self.followers(courier),
            down: ours(&findings.down, DOWN_BYTES_MAX),
            lossy: ours(&findings.lossy, LIST_BYTES_MAX),
            incarnations: Vec::new(),
        }
    }

    /// Returns whether some segment is silent but not yet given up.
    fn trade_summaries(&mut self, findings: &mut Findings, courier: &mut Courier) -> bool {
        let (now, topology) = (courier.now(), courier.topology.clone());
        let is_due = now >= self.summary_at;
        let mut summary = self.summary(findings, courier);
        if is_due {
            self.summary_at = now + ROLL_INTERVAL;
            let room = ROLL_BYTES_MAX - xorcast_model::wire::encode(&summary).len();
            summary.incarnations = self.for_monitors.next(courier, true, room);
        }

        let mut searching = false;
        self.others.retain(|segment, _| topology.segments.contains_key(segment));
        let own_segment = courier.segment;
        for (&id, segment) in topology.segments.iter().filter(|&(&id, _)| id != own_segment) {
            let members = &segment.members;
            let other = self.others.entry(id).or_insert_with(|| OtherSegment::new(members[0], now));
            let silence = now - other.standing.heard_at;
            if silence >= SEGMENT_DOWN_AFTER && members.iter().any(|node| !findings.down.contains(node)) {
                findings.down.extend(members);
                self.roll_at = now;
            }
            let is_sought = (SEARCH_AFTER..SEGMENT_DOWN_AFTER).contains(&silence);
            searching |= is_sought;
            let summary = || Frame::Summary(Summary { wants_answer: is_sought, ..summary.clone() });
            if is_due || is_sought {
                courier.send(other.standing.monitor, Class::Control, &summary());
            }
            if silence >= SEARCH_AFTER && (is_due || is_sought) {
                // Each is tried twice, since the first frame may only bring a greeting. The last are least likely to
                // have gone the way of the monitor.
                let candidate = members[members.len() - 1 - other.searches / 2 % members.len()];
                other.searches += 1;
                courier.send(candidate, Class::Control, &summary());
            }
        }
        searching
    }
}

impl OtherSegment {
    fn new(monitor: NodeId, now: Time) -> Self {
        let heard_at = now.saturating_sub(SEARCH_AFTER);
        Self { standing: Standing { monitor, followers: 0, heard_at }, searches: 0 }
    }
}
