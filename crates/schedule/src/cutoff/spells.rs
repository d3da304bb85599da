//! Tells trouble that lasts from trouble that passes. It reads no clock.
//!
//! A storm's damage stays where it is. An overload makes one segment after another look bad for a moment. So the more segments
//! have lately had such a false alarm, the longer another must look bad before anything is done about it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use xorcast_model::SegmentId;

/// A longer spell was no false alarm.
const BRIEF_MAX: Duration = Duration::from_secs(10);
const MEMORY: Duration = Duration::from_secs(60);
const FALSE_ALARMS_MAX: usize = 15;

#[derive(Default)]
pub(super) struct Spells {
    bad_since: BTreeMap<SegmentId, Instant>,
    false_alarm_at: BTreeMap<SegmentId, Instant>,
}

impl Spells {
    pub fn note(&mut self, bad: &BTreeSet<SegmentId>, now: Instant) {
        let ended = self.bad_since.extract_if(.., |segment, _| !bad.contains(segment));
        self.false_alarm_at.extend(ended.filter(|it| now - it.1 < BRIEF_MAX).map(|it| (it.0, now)));
        bad.iter().for_each(|&segment| _ = self.bad_since.entry(segment).or_insert(now));
    }

    pub fn bad(&self) -> BTreeSet<SegmentId> {
        self.bad_since.keys().copied().collect()
    }

    pub fn false_alarms(&self, now: Instant) -> impl Iterator<Item = SegmentId> {
        self.false_alarm_at.iter().filter(move |it| now - *it.1 < MEMORY).map(|it| *it.0)
    }

    /// Those that have looked bad for `patience`, and as long again for each other segment's false alarm.
    pub fn lasting(&self, patience: Duration, now: Instant) -> BTreeSet<SegmentId> {
        let has_lasted = |&(&segment, &since): &(&SegmentId, &Instant)| {
            let others = self.false_alarms(now).filter(|&it| it != segment).take(FALSE_ALARMS_MAX).count();
            now - since >= patience * (1 + others as u32)
        };
        self.bad_since.iter().filter(has_lasted).map(|it| *it.0).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// At which seconds some trouble has lasted, if these segments look bad at each.
    fn seconds_of_verdicts(bad: impl IntoIterator<Item = u16>) -> Vec<u64> {
        let (mut spells, began) = (Spells::default(), Instant::now());
        let has_verdict = |&(second, segment): &(u64, u16)| {
            let now = began + Duration::from_secs(second);
            spells.note(&[SegmentId(segment)].into(), now);
            !spells.lasting(Duration::from_secs(1), now).is_empty()
        };
        (0..).zip(bad).filter(has_verdict).map(|it| it.0).collect()
    }

    #[test]
    fn trouble_that_wanders_must_last_ever_longer() {
        assert_eq!(seconds_of_verdicts([1, 1, 1]), [1, 2]);
        assert_eq!(seconds_of_verdicts([1, 2, 2, 3, 3, 3, 4, 4, 4, 4, 4]), [10]);
    }
}
