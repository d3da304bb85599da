//! Finds out whether a switch limits the multicast that this box sends, as storm control does.
//!
//! Roll calls pass such a limit, and lost multicalls or claims may have other causes. So they only start a
//! `trial`, and it takes two trials in a row to change our mind, either way. See journal/multicast-limits.md.
//!
//! A switch's ports are mostly set alike, and a box that only sprays sees no loss. So the finder warns its whole segment.

use std::ops::RangeInclusive;
use std::time::Duration;

use xorcast_model::NodeId;

use super::clock::Time;
use super::courier::Courier;
use super::frame::{FULL_FRAME_BYTES, Frame};
use super::health::Watch;
use super::schedule::{Schedule, Work};
use super::trial::{SAMPLES, Trial, WITNESSES_MAX};

/// While we avoid multicast, a trial must itself use up what the switch allows. Switches count over a second at most,
/// and a limit above half of the share does little harm.
const LOAD_AIRTIME: Duration = Duration::from_millis(500);
/// Between trials of a known limit. It is as long as the limit has lasted, within these.
const REST: RangeInclusive<Duration> = Duration::from_secs(10)..=Duration::from_secs(60);
/// On a busy segment our part of the air may be below the limit, so such a trial waits for a lull, up to this long.
const LULL_WAIT_MAX: Duration = Duration::from_secs(300);
/// After a false alarm, there is no trial for this many times its airtime.
const REST_PER_AIRTIME: f64 = 100.0;
/// A switch that we have tired passes roll calls again by then, and the monitor has said so.
const QUIET_TIME: Duration = Duration::from_millis(1500);
/// A mild limit shows only under load, which may come once in a window.
const DROPS_COUNT_FOR: Duration = Duration::from_secs(35 * 60);
const WARNING_INTERVAL: Duration = Duration::from_millis(350);
const WARNING_LASTS: Duration = Duration::from_secs(3);

/// Why the next trial follows at once.
#[derive(Clone, Copy)]
enum Doubt {
    /// As when the switch's count began anew during the last one.
    Unclear,
    Contradicted,
}

#[derive(Default)]
pub struct Limit {
    pub trial: Option<Trial>,
    found_at: Option<Time>,
    doubt: Option<Doubt>,
    tried_at: Time,
    rests_until: Time,
    warn_at: Option<Time>,
    warned_at: Option<Time>,
    /// By the last trial but one that did, and the last.
    drops_seen_at: [Option<Time>; 2],
}

impl Limit {
    /// Whether two recent trials have shown a limit, even one under which multicast still takes less air than unicast.
    pub fn drops_multicast(&self) -> bool {
        self.drops_seen_at[0].is_some()
    }

    /// The health service wakes us often enough to start a trial.
    pub fn advance(&mut self, is_suspected: bool, courier: &mut Courier, health: &mut Watch, schedule: &mut Schedule) {
        let now = courier.now();
        if let Some(trial) = &mut self.trial {
            trial.ask(courier);
        }
        if let Some(trial) = self.trial.take_if(|trial| trial.is_over()) {
            if trial.shows_drops() {
                self.drops_seen_at = [self.drops_seen_at[1], Some(now)];
            }
            self.conclude(trial.shows_limit(), courier);
        }
        let overdue = now.checked_sub(self.rests_until).filter(|_| self.trial.is_none());
        // Not even roll calls pass, though we have long sent nothing else. That is no limit, and they will see it end.
        if health.is_deaf(courier.me)
            && self.found_at.is_some()
            && self.trial.is_none()
            && now >= self.tried_at + QUIET_TIME
        {
            (self.found_at, self.rests_until) = (None, now);
        }
        if self.found_at.is_none() && self.warn_at.take().is_some() {
            health.broadcast(&Frame::Limited(false), false, courier);
        }
        self.drops_seen_at[0].take_if(|at| now >= *at + DROPS_COUNT_FOR || health.is_limited);
        self.warned_at.take_if(|at| now >= *at + WARNING_LASTS);
        health.is_limited = self.found_at.is_some() || self.warned_at.is_some();
        let is_due = overdue.is_some_and(|overdue| match self.found_at {
            None => is_suspected && !health.is_limited,
            Some(_) => !courier.segment_is_busy || overdue >= LULL_WAIT_MAX,
        });
        if is_due || self.doubt.is_some() && self.trial.is_none() {
            self.start(courier, health, schedule);
        }
        if self.found_at.is_some() && self.warn_at.is_none_or(|at| now >= at) {
            self.warn_at = Some(now + WARNING_INTERVAL);
            health.broadcast(&Frame::Limited(true), false, courier);
        }
    }

    /// Of several boxes that have found a limit, the first keeps watch on it.
    pub fn handle_warning(&mut self, from: NodeId, is_limited: bool, courier: &Courier) {
        if is_limited && from < courier.me {
            *self = Self::default();
        }
        self.warned_at = is_limited.then_some(courier.now());
    }

    fn start(&mut self, courier: &mut Courier, health: &Watch, schedule: &mut Schedule) {
        let members = courier.own_segment().members.iter().copied();
        let others = members.filter(|&node| node != courier.me && !health.is_down(node));
        let witnesses: Vec<_> = others.take(WITNESSES_MAX).collect();
        if witnesses.is_empty() {
            return self.conclude(None, courier);
        }
        let load = self.found_at.map_or(0.0, |_| LOAD_AIRTIME.div_duration_f64(frame_airtime(courier)));
        self.trial = Some(Trial::new(&witnesses, load as usize, courier));
        schedule.push(Trial::LANE, Work::Trial);
    }

    fn conclude(&mut self, shows_limit: Option<bool>, courier: &Courier) {
        let (now, contradicts) = (courier.now(), shows_limit == Some(self.found_at.is_none()));
        match self.doubt.take() {
            Some(Doubt::Contradicted) if contradicts => self.found_at = self.found_at.xor(Some(now)),
            _ if contradicts => self.doubt = Some(Doubt::Contradicted),
            None if shows_limit.is_none() && self.found_at.is_none() => self.doubt = Some(Doubt::Unclear),
            _ => {}
        }
        let rest = match self.found_at {
            Some(at) => (now - at).clamp(*REST.start(), *REST.end()),
            None => frame_airtime(courier).mul_f64(2.0 * SAMPLES as f64 * REST_PER_AIRTIME / courier.clock.slowness),
        };
        (self.tried_at, self.rests_until) = (now, now + rest);
    }
}

fn frame_airtime(courier: &Courier) -> Duration {
    Duration::from_secs(8 * FULL_FRAME_BYTES as u64).div_f64(courier.own_segment().share_bits_per_second as f64)
}
