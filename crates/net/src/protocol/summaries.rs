//! How a monitor knows the other segments: it trades summaries with their monitors.
//!
//! In a large grid only a few *close* segments trade at every turn. The others hear of a change at once, and otherwise
//! in rotation. Those close to a silent segment tell the rest, and each then looks for itself.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_model::{NodeId, SegmentId, wire};

use super::clock::Time;
use super::courier::Courier;
use super::findings::{Findings, LIST_BYTES_MAX};
use super::frame::{Account, Frame, Runs, Summary};
use super::gossip::{Gossip, TELLINGS};
use super::health::Standing;
use super::monitor::{ROLL_BYTES_MAX, ROLL_INTERVAL};
use crate::Class;

/// When another segment has been silent this long, we look for its monitor among its other boxes.
const SEARCH_AFTER: Duration = Duration::from_millis(300);
const RUMOUR_AFTER: Duration = Duration::from_millis(600);
const SEGMENT_DOWN_AFTER: Duration = Duration::from_millis(1000);
/// Up to this many other segments are all close. More are never sought between two turns, which would fill the air.
const FEW_SEGMENTS: usize = 16;
/// Of those that are not close, so many get a summary at each turn.
const ROTATING_SEGMENTS: usize = 8;

struct OtherSegment {
    /// Its `heard_at` is later by as long as the segment may be silent without cause for doubt.
    standing: Standing,
    heard_at: Time,
    searches: usize,
    /// The number of the last roll call with its account, or 0 if that has changed since.
    told_in: u64,
}

impl OtherSegment {
    fn silence(&self, now: Time) -> Duration {
        now.saturating_sub(self.standing.heard_at)
    }

    fn is_sought(&self, now: Time) -> bool {
        (SEARCH_AFTER..SEGMENT_DOWN_AFTER).contains(&self.silence(now))
    }

    fn doubt(&mut self, now: Time) {
        self.standing.heard_at = self.standing.heard_at.min(self.heard_at.max(now.saturating_sub(SEARCH_AFTER)));
    }
}

/// Our place in the ring of all segments.
struct Ring {
    len: usize,
    own: usize,
}

impl Ring {
    fn of(courier: &Courier) -> Self {
        Self { len: courier.topology.segments.len(), own: Self::place(courier.segment, courier) }
    }

    fn place(segment: SegmentId, courier: &Courier) -> usize {
        courier.topology.segments.range(..segment).count()
    }

    /// The turns from one summary to the next, in both directions. Neighbours fail together, so close ones lie at all distances.
    fn stride(&self, place: usize) -> usize {
        let distance = place.abs_diff(self.own).min(self.len - place.abs_diff(self.own));
        let is_close = self.len <= FEW_SEGMENTS + 1 || distance.is_power_of_two() && distance.ilog2().is_multiple_of(2);
        if is_close { 1 } else { self.len / ROTATING_SEGMENTS }
    }
}

pub struct Summaries {
    others: BTreeMap<SegmentId, OtherSegment>,
    pub gossip: Gossip,
    /// What we said last, and how many more times all segments are to hear it.
    said: Option<(Account, Runs)>,
    tellings: u8,
    turns: usize,
    /// A segment is back, so those that we have given up may be too.
    has_hope: bool,
    pub due_at: Time,
}

impl Summaries {
    pub fn new(courier: &Courier) -> Self {
        let mut gossip = Gossip::default();
        gossip.tell_once(courier.own_segment().members.iter().copied());
        Self {
            others: BTreeMap::new(),
            gossip,
            said: None,
            tellings: 0,
            turns: 0,
            has_hope: false,
            due_at: courier.now(),
        }
    }

    pub fn is_monitor(&self, node: NodeId) -> bool {
        self.others.values().any(|other| other.standing.monitor == node)
    }

    /// As many accounts as fit: those that have changed, and then those that have waited longest.
    pub fn accounts(&mut self, roll: u64, mut bytes_max: usize, findings: &Findings) -> Vec<Account> {
        let mut others = Vec::from_iter(&mut self.others);
        others.sort_by_key(|(_, other)| other.told_in);
        let known = others.into_iter().filter_map(|(&segment, other)| Some((findings.account_of(segment)?, other)));
        let fitting = known.map_while(|(account, other)| {
            bytes_max = bytes_max.checked_sub(wire::encode(account).len())?;
            other.told_in = roll;
            Some(account.clone())
        });
        fitting.collect()
    }

    /// How many changed accounts the followers have yet to hear.
    pub fn untold(&self, findings: &Findings) -> usize {
        self.others
            .iter()
            .filter(|&(&segment, other)| other.told_in == 0 && findings.account_of(segment).is_some())
            .count()
    }

    /// Returns whether the findings have changed.
    pub fn handle(&mut self, summary: Summary, followers: u16, findings: &mut Findings, courier: &mut Courier) -> bool {
        let (monitor, now) = (summary.account.monitor, courier.now());
        let segment = courier.topology.grid.segment_of(monitor);
        let Some(segment) = segment.filter(|&segment| segment != courier.segment) else { return false };
        if summary.wants_answer {
            courier.send(monitor, Class::Control, &Frame::Summary(own_summary(followers, findings, courier)));
        }
        let standing = Standing { monitor, followers: summary.followers, heard_at: now };
        let mut told_in = 0;
        if let Some(other) = self.others.get_mut(&segment) {
            if !standing.displaces(&other.standing) {
                other.doubt(now);
                return false;
            }
            self.has_hope |= other.silence(now) >= SEGMENT_DOWN_AFTER;
            told_in = other.told_in;
        }
        for silent in summary.silent.iter() {
            self.others.entry(SegmentId(silent)).and_modify(|other| other.doubt(now));
        }
        summary.incarnations.iter().for_each(|&(node, incarnation)| courier.learn(node, incarnation));
        let has_changed = findings.adopt([summary.account], courier);
        let slack = ROLL_INTERVAL * (Ring::of(courier).stride(Ring::place(segment, courier)) as u32 - 1);
        let (standing, told_in) =
            (Standing { heard_at: now + slack, ..standing }, if has_changed { 0 } else { told_in });
        self.others.insert(segment, OtherSegment { standing, heard_at: now, searches: 0, told_in });
        has_changed
    }

    /// Whether some segments are to be sought between the turns too.
    pub fn is_searching(&self, now: Time) -> bool {
        (1..=FEW_SEGMENTS).contains(&self.others.values().filter(|other| other.is_sought(now)).count())
    }

    /// Returns whether it has given a segment up.
    pub fn trade(&mut self, followers: u16, findings: &mut Findings, courier: &mut Courier) -> bool {
        let (now, topology, ring) = (courier.now(), courier.topology.clone(), Ring::of(courier));
        let others = || topology.segments.iter().enumerate().filter(|&(place, _)| place != ring.own);
        self.others.retain(|segment, _| topology.segments.contains_key(segment));
        for (_, (&id, segment)) in others() {
            self.others.entry(id).or_insert_with(|| {
                let monitor = findings.account_of(id).map_or(segment.members[0], |account| account.monitor);
                let heard_at = now.saturating_sub(SEARCH_AFTER);
                OtherSegment {
                    standing: Standing { monitor, followers: 0, heard_at },
                    heard_at,
                    searches: 0,
                    told_in: 0,
                }
            });
        }
        let is_due = now >= self.due_at;
        let mut summary = own_summary(followers, findings, courier);
        let is_for_all = is_due && self.take_turn(&mut summary, &ring, courier);
        let has_hope = is_due && std::mem::take(&mut self.has_hope);

        let (is_searching, mut has_given_up) = (self.is_searching(now), false);
        for ((place, (_, segment)), other) in others().zip(self.others.values_mut()) {
            let (members, is_silent) = (&segment.members, other.silence(now) >= SEARCH_AFTER);
            if other.silence(now) >= SEGMENT_DOWN_AFTER && findings.give_up(members, other.standing.monitor, courier) {
                (other.told_in, has_given_up) = (0, true);
            }
            let has_turn =
                is_for_all || has_hope && is_silent || (self.turns + place).is_multiple_of(ring.stride(place));
            if !(is_due && has_turn || other.is_sought(now) && (is_due || is_searching)) {
                continue;
            }
            let frame = Frame::Summary(Summary { wants_answer: is_silent, ..summary.clone() });
            courier.send(other.standing.monitor, Class::Control, &frame);
            if is_silent {
                // Each is tried twice, since the first frame may only bring a greeting. The last are least likely to
                // have gone the way of the monitor.
                courier.send(members[members.len() - 1 - other.searches / 2 % members.len()], Class::Control, &frame);
                other.searches += 1;
            }
        }
        has_given_up
    }

    /// Completes the summary, and returns whether it has news for all segments.
    fn take_turn(&mut self, summary: &mut Summary, ring: &Ring, courier: &Courier) -> bool {
        let now = courier.now();
        (self.due_at, self.turns) = (now + ROLL_INTERVAL, self.turns + 1);
        let places = (0..ring.len).filter(|&place| place != ring.own);
        let close = Vec::from_iter(places.zip(&self.others).filter(|it| ring.stride(it.0) == 1).map(|it| it.1));
        let is_suspect = |other: &OtherSegment| (RUMOUR_AFTER..SEGMENT_DOWN_AFTER).contains(&other.silence(now));
        let silent = Vec::from_iter(close.iter().filter(|it| is_suspect(it.1)).map(|it| it.0.0));
        // Rumours name only segments that are close to some that we still hear.
        let may_be_cut_off = silent.len() > 1;
        if close.len() < self.others.len() {
            summary.silent = Runs::new(silent, LIST_BYTES_MAX);
        }
        if may_be_cut_off {
            self.others.values_mut().for_each(|other| other.doubt(now));
        }
        let saying = Some((summary.account.clone(), summary.silent.clone()));
        self.tellings = if self.said == saying { self.tellings.saturating_sub(1) } else { TELLINGS };
        self.said = saying;
        let has_news = self.tellings > 0 || self.gossip.has_news();
        summary.incarnations = self.gossip.next(courier, true, ROLL_BYTES_MAX - wire::encode(summary).len());
        has_news
    }
}

pub fn own_summary(followers: u16, findings: &Findings, courier: &Courier) -> Summary {
    let account = findings.own_account(courier);
    Summary { account, wants_answer: false, followers, silent: Runs::default(), incarnations: Vec::new() }
}
