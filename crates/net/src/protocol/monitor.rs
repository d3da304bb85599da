//! The duties of a segment's monitor: call the roll, and chase those who do not answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use xorcast_model::{NodeId, wire};

use super::clock::Time;
use super::courier::Courier;
use super::findings::{Findings, LIST_BYTES_MAX};
use super::frame::{Account, Frame, Pulse, Roll, Runs, Summary};
use super::gossip::Gossip;
use super::header::Audience;
use super::health::Standing;
use super::loss::{LOSSY_TRIES, Loss};
use super::summaries::Summaries;
use crate::Class;

pub const ROLL_INTERVAL: Duration = Duration::from_millis(200);
/// A box that has not answered by then is asked by unicast, again and again.
const ANSWER_TIME: Duration = Duration::from_millis(60);
const CHASE_INTERVAL: Duration = Duration::from_millis(30);
/// It is down after this many, about 0.6 s after its last answer. At 10% loss, all fail once in a hundred million.
const CHASES_MAX: u32 = 11;
/// Boxes that are down are asked by unicast at one roll call in this many, in case multicast does not reach them.
const ROLLS_PER_RETRY: u64 = 5;
/// It passes an MTU of 1,280 whole, since no transfer would show that it is too long.
pub const ROLL_BYTES_MAX: usize = 1200;
/// The accounts of other segments leave this much of a roll call.
const INCARNATIONS_BYTES_MIN: usize = 200;

#[derive(Default)]
struct Attendance {
    /// It has yet to answer the roll call of this time.
    called_at: Option<Time>,
    chases: u32,
    /// The real time of its last answer as our follower.
    followed_at: Option<Time>,
}

pub struct Monitor {
    attendance: BTreeMap<NodeId, Attendance>,
    /// Nobody is known to have heard these, nor have they been found down. Meanwhile other segments are told nothing.
    unheard: BTreeSet<NodeId>,
    losses: BTreeMap<NodeId, Loss>,
    summaries: Summaries,
    /// Those that were news in the last roll call, for boxes that have missed it. Mostly a chased box is only slow.
    accounts: Vec<Account>,
    for_followers: Gossip,
    rolls: u64,
    roll_at: Time,
    tick_at: Time,
    ticked_at: Time,
}

impl Monitor {
    /// `is_settled` says that an earlier monitor has found out which boxes are down.
    pub fn new(findings: &Findings, is_settled: bool, courier: &Courier) -> Self {
        let now = courier.now();
        let unheard = courier.own_segment().members.iter().filter(|&&node| !is_settled && node != courier.me);
        // Our predecessor's silence counts towards the time that a box has to answer.
        let absent = || Attendance { chases: CHASES_MAX / 3, ..Attendance::default() };
        let loss = |&node: &NodeId| (node, Loss::inherited(findings.lossy.contains(&node)));
        Self {
            unheard: unheard.copied().collect(),
            losses: courier.own_segment().members.iter().map(loss).collect(),
            attendance: courier.own_segment().members.iter().map(|&node| (node, absent())).collect(),
            summaries: Summaries::new(courier),
            accounts: Vec::new(),
            for_followers: Gossip::default(),
            rolls: 0,
            roll_at: now,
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
            self.summaries.gossip.tell(node);
            self.for_followers.tell_once(courier.topology.grid.nodes());
        } else if self.summaries.is_monitor(node) {
            self.summaries.gossip.tell_once(courier.own_segment().members.iter().copied());
        }
    }

    /// Has news told without waiting for the next roll call.
    fn hasten(&mut self, also_other_segments: bool) {
        let soon = self.ticked_at + CHASE_INTERVAL;
        (self.roll_at, self.tick_at) = (self.roll_at.min(soon), self.tick_at.min(soon));
        if also_other_segments {
            self.summaries.due_at = self.summaries.due_at.min(soon);
        }
    }

    /// Returns whether the findings have changed.
    pub fn handle_pulse(
        &mut self,
        from: NodeId,
        Pulse { following, deaf, answers_multicast }: Pulse,
        findings: &mut Findings,
        courier: &mut Courier,
    ) -> bool {
        if !courier.is_local(from) {
            return false;
        }
        let present = Attendance { called_at: None, chases: 0, followed_at: following.then_some(courier.clock.real) };
        let before = self.attendance.insert(from, present);
        let has_heard_all = self.unheard.remove(&from) && self.unheard.is_empty();
        // A box that is only slow answers the multicast first.
        if !answers_multicast && before.is_some_and(|it| it.called_at.is_some() && it.followed_at.is_some()) {
            courier.note_loss();
        }
        if answers_multicast {
            self.losses.entry(from).or_default().note_answer();
        }
        _ = if deaf { findings.deaf.insert(from) } else { findings.deaf.remove(&from) };
        let returned = findings.down.remove(&from);
        if returned || has_heard_all {
            self.hasten(true);
        }
        returned
    }

    /// Returns whether the findings have changed.
    pub fn handle_summary(&mut self, summary: Summary, findings: &mut Findings, courier: &mut Courier) -> bool {
        let summary = Summary { wants_answer: summary.wants_answer && self.unheard.is_empty(), ..summary };
        let changed = self.summaries.handle(summary, self.followers(courier), findings, courier);
        if changed {
            self.hasten(false);
        }
        if self.summaries.is_searching(courier.now()) {
            self.tick_at = self.tick_at.min(self.ticked_at + CHASE_INTERVAL);
        }
        changed
    }

    pub fn tick(&mut self, findings: &mut Findings, courier: &mut Courier) {
        let now = courier.now();
        findings.down.remove(&courier.me);
        self.chase(findings, courier);
        self.unheard
            .retain(|&it| courier.is_local(it) && !findings.down.contains(&it) && courier.heard_at(it).is_none());
        let has_given_up = self.unheard.is_empty() && self.summaries.trade(self.followers(courier), findings, courier);
        if has_given_up || now >= self.roll_at {
            self.call_roll(findings, courier);
        }
        if !self.unheard.is_empty() {
            self.summaries.due_at = self.roll_at;
        }
        let chase_at =
            self.attendance.values().filter_map(|attendance| attendance.called_at).min().map(|at| at + ANSWER_TIME);
        let soon = chase_at
            .into_iter()
            .chain(self.summaries.is_searching(now).then_some(now))
            .min()
            .map(|at| at.max(now + CHASE_INTERVAL));
        self.tick_at = soon.unwrap_or(Time::MAX).min(self.roll_at).min(self.summaries.due_at);
        self.ticked_at = now;
    }

    fn roll(&self, findings: &Findings, courier: &Courier) -> Roll {
        Roll {
            followers: self.followers(courier),
            own: findings.own_account(courier),
            deaf: Runs::new(findings.deaf.iter().map(|node| node.0), LIST_BYTES_MAX),
            others: self.accounts.clone(),
            incarnations: Vec::new(),
        }
    }

    fn call_roll(&mut self, findings: &mut Findings, courier: &mut Courier) {
        let (now, me, topology) = (courier.now(), courier.me, courier.topology.clone());
        self.rolls += 1;
        // No one tests our own hearing, so we assume that it is like most.
        findings.deaf.retain(|&node| node != me && courier.is_local(node) && !findings.down.contains(&node));
        if findings.deaf.len() * 2 > self.followers(courier).into() {
            findings.deaf.insert(me);
        }
        self.judge_losses(findings, courier);
        self.accounts.clear();
        let room = ROLL_BYTES_MAX - INCARNATIONS_BYTES_MIN - wire::encode(&self.roll(findings, courier)).len();
        let untold = self.summaries.untold(findings);
        self.accounts = self.summaries.accounts(self.rolls, room, findings);
        self.roll_at = now + if self.summaries.untold(findings) > 0 { CHASE_INTERVAL } else { ROLL_INTERVAL };
        let mut roll = self.roll(findings, courier);
        self.accounts.truncate(untold);
        let room = ROLL_BYTES_MAX - wire::encode(&roll).len();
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
                (self.roll_at, self.summaries.due_at) = (now, now);
                continue;
            }
            for _ in 0..if overdue < CHASE_INTERVAL { 1 } else { turns } {
                attendance.chases += 1;
                courier.send(node, Class::Control, &roll);
            }
        }
    }
}
