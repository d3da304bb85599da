//! The one rule by which a living leader's term ends. It has no socket and no clock.
//!
//! **A leader keeps the lead until it fails at its work, and another voter shows that it would not.** Being busy is no
//! failure: the work would follow the lead, and begin again. So the evidence comes from the link's own thread, from the
//! disk, and from [`crate::fitness`]. A full segment is no failure either, and nor is trouble that has followed the lead once.
//! See docs/internals/load.md.

use std::time::Duration;

use tokio::time::Instant;
use xorcast_model::{NodeId, SegmentId};

use crate::pace::Pace;
use crate::raft::silence::BUSY_MAX;
use crate::reach::ROUND_TRIPS;

const QUORUM_SILENCE_MAX: Duration = Duration::from_secs(2);
/// A candidate whose disk hangs holds the others back no longer, and nor does a leader whose voters' disks do.
pub const CAMPAIGN_MAX: Duration = Duration::from_secs(10);
/// Raft takes no writes once it has begun to hand over, even if nothing comes of that.
const HAND_OVER_MAX: Duration = Duration::from_secs(2);
/// For so long the other voters may commit what this box has yet to sync, while it syncs nothing.
const OUTRUN_MAX: Duration = Duration::from_secs(3);
/// Answers that are this much later than in calm times, or commits that take this much longer, make it time its reach.
const LAG_MAX: Duration = Duration::from_millis(200);
const STANDSTILL_MAX: Duration = Duration::from_millis(500);
/// What a sound reach may take, beyond its calm round trips.
const REACH_SLACK: Duration = Duration::from_millis(300);
/// One slow timing may be a pause.
const FAILED_TIMINGS_MIN: u32 = 2;
/// In sound reaches, for each timing in a row. A successor must take under half, so longer ones find one that is far.
const LIMITS: [u32; 5] = [1, 3, 3, 6, 12];
/// Offers get lost too. After so many, they become rarer.
const PROMPT_OFFERS: u32 = 4;
const REST: Duration = Duration::from_secs(1);
const DOUBLINGS_MAX: u32 = 3;
/// A box that was running on time, and freezes this soon after it took the lead, is frozen by the lead itself.
const PROBATION: Duration = Duration::from_secs(10);
/// For the load to leave a former leader, and for that to say so. Its successor waits for that word.
pub const RECOVERY_MAX: Duration = Duration::from_secs(4);
/// Once it has come, any slowness this soon is taken for that load, which may come only with the next files.
const LONG_PROBATION: Duration = Duration::from_secs(60);
/// A leader that commits nothing for so long has more trouble than its load.
const PERSEVERING_STANDSTILL_MAX: Duration = Duration::from_secs(3);
const PERSEVERANCE: Duration = Duration::from_secs(300);
/// A wish waits for running jobs, unless there are always some.
const WISH_WAIT_MAX: Duration = Duration::from_secs(30);

/// The application would rather have another voter lead, although this one is sound.
#[derive(Clone, Copy, Debug)]
pub struct Wish {
    pub successor: NodeId,
    pub has_running_job: bool,
    pub is_close_near: bool,
}

/// What the leader sees of itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct Signs {
    /// Since most voters' logs answered, if they have in this term.
    pub answer_age: Option<Duration>,
    /// Since most voters said that they follow, if only from their links' threads.
    pub pulse_age: Duration,
    pub most_voters_are_up: bool,
    /// How long a silence may be if other boxes stall as this one does.
    pub excusable_silence: Duration,
    /// Indexes in the log.
    pub last: Option<u64>,
    pub committed: Option<u64>,
    pub synced: Option<u64>,
    pub is_writing: bool,
    pub write_has_failed: bool,
    /// Even its link's thread is stopped most of the time.
    pub is_frozen: bool,
    /// That thread has had long stalls lately, so its timings say nothing of the network.
    pub is_starved: bool,
    /// The last leader still runs, so it may say whether its trouble has ended with its term.
    pub is_predecessor_up: bool,
    /// It has been sound since then.
    pub predecessor_recovered_from: Option<Trouble>,
    /// Most voters have just shown that they do not share it.
    pub ailment: Option<Ailment>,
    pub hand_over_age: Option<Duration>,
    pub wish: Option<Wish>,
}

/// What the lead itself may bring on a box.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    Slow,
    /// A box that freezes is slow too.
    Frozen,
}

/// What keeps a box from a leader's work, though its log goes on.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Ailment {
    #[error("this box fails at its jobs for a cause of its own")]
    Fails,
    #[error("this box's disk or threads hang")]
    Hangs,
    #[error("this box cannot reach segment {}, and other voters can", .0.0)]
    CannotReach(SegmentId),
}

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Fault {
    #[error(transparent)]
    Unfit(Ailment),
    #[error("this box's disk does not take the log")]
    Disk,
    #[error("this box hardly gets to run")]
    Frozen,
    /// By its port, or by its segment's uplink.
    #[error("this box takes {0:.1?} or more to reach most voters")]
    Reach(Duration),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// [`Tenure::note_reach`] must follow, unless an offer takes its place.
    TimeReach {
        limit: Duration,
    },
    /// Ask a few voters whether they would do better, and lead on meanwhile. [`Tenure::note_offer_in_vain`] follows if none would.
    Offer {
        fault: Fault,
        round: u32,
    },
    HandOver(NodeId),
    /// It can commit nothing, and its heartbeats would keep the voters that still hear it from electing anyone.
    Resign,
}

/// A value, and when it last changed or was as it should be.
struct Progress(Option<u64>, Instant);

impl Progress {
    fn standstill(&mut self, value: Option<u64>, is_awaited: bool, now: Instant) -> Duration {
        if value != self.0 || !is_awaited {
            *self = Self(value, now);
        }
        now - self.1
    }
}

pub struct Tenure {
    pace: Pace,
    began: Instant,
    has_relieved: bool,
    /// Though it is slow, and though it is frozen.
    perseveres_until: [Option<Instant>; 2],
    /// The least `answer_age`, which is about a round trip to the middle voter.
    calm: Option<Duration>,
    commits: Progress,
    syncs: Progress,
    /// In a row, and the latest until it has been used.
    failed_timings: u32,
    failed_timing: Option<Duration>,
    offers_in_vain: u32,
    is_offering: bool,
    /// Not even a refusal has come back.
    is_offer_unanswered: bool,
    /// Nothing while a timing or an offer is under way.
    rests_until: Option<Instant>,
    wished_since: Option<Instant>,
}

pub fn sound_reach(pace: Pace, calm: Duration) -> Duration {
    pace.stretch(REACH_SLACK) + calm * ROUND_TRIPS
}

impl Tenure {
    /// `has_relieved` says that it took the lead on an offer.
    pub fn new(pace: Pace, has_relieved: bool, now: Instant) -> Self {
        Self {
            pace,
            began: now,
            has_relieved,
            perseveres_until: [None; 2],
            calm: None,
            commits: Progress(None, now),
            syncs: Progress(None, now),
            failed_timings: 0,
            failed_timing: None,
            offers_in_vain: 0,
            is_offering: false,
            is_offer_unanswered: false,
            rests_until: Some(now),
            wished_since: None,
        }
    }

    pub fn next(&mut self, signs: &Signs, now: Instant) -> Option<Step> {
        self.calm = self.calm.into_iter().chain(signs.answer_age).min();
        let standstill = self.commits.standstill(signs.committed, signs.last > signs.committed, now);
        let (lags, fault) = (self.lags(signs, standstill), self.fault(signs, standstill, now));
        let is_cut_off =
            std::mem::take(&mut self.is_offer_unanswered) && standstill > self.pace.stretch(QUORUM_SILENCE_MAX);
        let wished = self.wished_successor(signs.wish, now);
        if is_cut_off
            || self.has_lost_voters(signs, now)
            || signs.hand_over_age > Some(self.pace.stretch(HAND_OVER_MAX))
        {
            return Some(Step::Resign);
        }
        // At a close the leader is always timing its reach, or resting from that. These faults need no timing.
        let is_news = !matches!(fault, None | Some(Fault::Reach(_))) && self.offers_in_vain == 0 && !self.is_offering;
        if signs.hand_over_age.is_some() || !is_news && self.rests_until.is_none_or(|at| now < at) {
            return wished.filter(|_| signs.hand_over_age.is_none()).map(Step::HandOver);
        }
        let step = match fault {
            Some(fault) => Step::Offer { fault, round: self.offers_in_vain },
            None if wished.is_some() => return wished.map(Step::HandOver),
            None if !signs.is_starved && (lags || self.failed_timings > 0) => Step::TimeReach {
                limit: self.sound_reach() * LIMITS[(self.failed_timings as usize).min(LIMITS.len() - 1)],
            },
            None => return None,
        };
        (self.rests_until, self.failed_timing, self.is_offering) = (None, None, fault.is_some());
        Some(step)
    }

    /// A timing in which the box itself has stalled, or its segment was full, has no time.
    pub fn note_reach(&mut self, took: Option<Duration>, now: Instant) {
        if took < Some(self.sound_reach()) {
            (self.failed_timings, self.offers_in_vain, self.rests_until) = (0, 0, Some(now + self.pace.stretch(REST)));
        } else {
            self.failed_timings = self.failed_timings.saturating_add(1);
            (self.failed_timing, self.rests_until) = (took, Some(now));
        }
    }

    pub fn note_offer_in_vain(&mut self, was_answered: bool, now: Instant) {
        self.is_offer_unanswered = !was_answered && self.failed_timings > 0;
        (self.offers_in_vain, self.is_offering) = (self.offers_in_vain.saturating_add(1), false);
        let doublings = self.offers_in_vain.checked_sub(PROMPT_OFFERS).map(|it| it.min(DOUBLINGS_MAX));
        self.rests_until = Some(now + self.pace.stretch(doublings.map_or(Duration::ZERO, |it| REST * (1 << it))));
    }

    pub fn sound_reach(&self) -> Duration {
        sound_reach(self.pace, self.calm.unwrap_or_default())
    }

    fn has_lost_voters(&self, signs: &Signs, now: Instant) -> bool {
        let (silence, most) = (signs.answer_age.unwrap_or(Duration::MAX).min(now - self.began), QUORUM_SILENCE_MAX);
        // A voter's first answer may have to wait for its disk.
        if signs.answer_age.is_none() && signs.most_voters_are_up {
            return silence > CAMPAIGN_MAX;
        }
        let limit = |time| self.pace.stretch(time).max(signs.excusable_silence);
        silence.min(signs.pulse_age) > limit(most) || silence > limit(most + BUSY_MAX)
    }

    /// This is only a reason to look. Heartbeats are short, and pass a port that loses every entry.
    fn lags(&self, signs: &Signs, standstill: Duration) -> bool {
        let calm = self.calm.unwrap_or_default();
        signs.answer_age > Some(calm + self.pace.stretch(LAG_MAX))
            || standstill > calm + self.pace.stretch(STANDSTILL_MAX)
    }

    fn fault(&mut self, signs: &Signs, standstill: Duration, now: Instant) -> Option<Fault> {
        let outrun = self.syncs.standstill(signs.synced, signs.is_writing && signs.synced < signs.committed, now);
        if signs.write_has_failed || outrun >= OUTRUN_MAX {
            return Some(Fault::Disk);
        }
        if let Some(ailment) = signs.ailment {
            return Some(Fault::Unfit(ailment));
        }
        let is_far = self.failed_timings >= FAILED_TIMINGS_MIN && !signs.is_starved;
        let fault = if signs.is_frozen { Fault::Frozen } else { Fault::Reach(self.failed_timing.filter(|_| is_far)?) };
        // A full queue at the last leader does not explain why this box should freeze.
        let probation = match (fault, signs.predecessor_recovered_from) {
            (_, Some(Trouble::Frozen)) | (Fault::Reach(_), Some(Trouble::Slow)) => LONG_PROBATION,
            (Fault::Frozen, _) if self.has_relieved => PROBATION,
            _ => Duration::ZERO,
        };
        if now < self.began + probation {
            self.perseveres_until[..=usize::from(fault == Fault::Frozen)].fill(Some(now + PERSEVERANCE));
        }
        let perseveres = self.perseveres_until[usize::from(fault == Fault::Frozen)].is_some_and(|at| now < at);
        let is_stuck = fault != Fault::Frozen && standstill > self.pace.stretch(PERSEVERING_STANDSTILL_MAX);
        // A queue can silence a leader so fast that the voters elect another before it has made an offer.
        let may_get_word = self.has_relieved || signs.is_predecessor_up && fault != Fault::Frozen;
        let awaits_word = may_get_word && now < self.began + self.pace.stretch(RECOVERY_MAX);
        if is_stuck || !awaits_word && !perseveres {
            return Some(fault);
        }
        if fault != Fault::Frozen && self.rests_until.is_some() {
            self.note_reach(None, now);
        }
        None
    }

    fn wished_successor(&mut self, wish: Option<Wish>, now: Instant) -> Option<NodeId> {
        self.wished_since = wish.map(|_| self.wished_since.unwrap_or(now));
        let is_overdue = self.wished_since.is_some_and(|since| now - since > WISH_WAIT_MAX);
        wish.filter(|it| !it.is_close_near && (is_overdue || !it.has_running_job)).map(|it| it.successor)
    }
}

#[cfg(test)]
mod tests {
    use xorcast_model::Grid;
    use xorcast_net::sim::Network;

    use super::*;

    const SOUND: Duration = Duration::from_millis(10);

    fn tenure(has_relieved: bool) -> (Tenure, Signs, impl Fn(u64) -> Instant) {
        let (link, began) = (Network::new(Grid::uniform(1, 3), 1).attach(NodeId(0)), Instant::now());
        let mut tenure = Tenure::new(Pace::of(&link, 3), has_relieved, began);
        let calm = Signs { answer_age: Some(Duration::ZERO), most_voters_are_up: true, ..Signs::default() };
        assert_eq!(tenure.next(&calm, began), None);
        (tenure, calm, move |s| began + Duration::from_secs(s))
    }

    #[tokio::test]
    async fn late_answers_end_no_term_while_the_link_is_sound() {
        let (mut tenure, calm, at) = tenure(false);
        let busy = Signs { answer_age: Some(Duration::from_secs(4)), last: Some(9), ..calm };
        for second in 10..100 {
            assert!(matches!(tenure.next(&busy, at(second)), Some(Step::TimeReach { .. })));
            // No two in a row are slow.
            tenure.note_reach(Some(if second % 2 == 0 { SOUND * 100 } else { SOUND }), at(second));
        }
        let unheard = Signs { pulse_age: Duration::from_secs(3), ..busy };
        assert_eq!(tenure.next(&unheard, at(100)), Some(Step::Resign));
    }

    #[tokio::test]
    async fn offers_that_are_declined_become_rare() {
        let ((mut tenure, calm, at), mut offers) = (tenure(false), 0);
        for second in 0..100 {
            if tenure.next(&Signs { write_has_failed: true, ..calm }, at(second)).is_some() {
                tenure.note_offer_in_vain(true, at(second));
                offers += 1;
            }
        }
        assert_eq!(offers, 18);
    }

    #[tokio::test]
    async fn a_box_that_the_lead_freezes_keeps_it() {
        let offers = |has_relieved, seconds: [u64; 2]| {
            let (mut tenure, calm, at) = tenure(has_relieved);
            seconds.iter().any(|&it| tenure.next(&Signs { is_frozen: true, ..calm }, at(it)).is_some())
        };
        assert_eq!([offers(false, [2, 3]), offers(true, [2, 200]), offers(true, [20, 21])], [true, false, true]);
    }

    #[tokio::test]
    async fn only_a_predecessor_that_froze_excuses_a_leader_that_freezes() {
        let offers = |predecessor_recovered_from| {
            let (mut tenure, calm, at) = tenure(false);
            tenure.next(&Signs { is_frozen: true, predecessor_recovered_from, ..calm }, at(20)).is_some()
        };
        assert_eq!([None, Some(Trouble::Slow), Some(Trouble::Frozen)].map(offers), [true, true, false]);
    }

    #[tokio::test]
    async fn a_leader_that_freezes_waits_for_no_timing_and_no_rest() {
        for has_ended in [false, true] {
            let (mut tenure, calm, at) = tenure(false);
            let busy = Signs { answer_age: Some(Duration::from_secs(1)), ..calm };
            assert!(matches!(tenure.next(&busy, at(10)), Some(Step::TimeReach { .. })));
            has_ended.then(|| tenure.note_reach(None, at(10)));
            let steps = [(); 2].map(|()| tenure.next(&Signs { is_frozen: true, ..busy }, at(10)));
            assert_eq!(steps, [Some(Step::Offer { fault: Fault::Frozen, round: 0 }), None]);
        }
    }

    #[tokio::test]
    async fn a_wish_waits_for_jobs_only_for_a_while() {
        let (mut tenure, calm, at) = tenure(false);
        let wish = Some(Wish { successor: NodeId(1), has_running_job: true, is_close_near: false });
        let steps = [1, 30, 32].map(|second| tenure.next(&Signs { wish, ..calm }, at(second)));
        assert_eq!(steps, [None, None, Some(Step::HandOver(NodeId(1)))]);
    }
}
