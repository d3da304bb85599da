//! For how long sources have been able to deliver, as far as this box can tell.
//!
//! Every box keeps count, and not only the leader, so that elections do not start it again.

use std::time::Duration;

use tokio::time::Instant;

/// An election takes less.
const LEADERLESS_MAX: Duration = Duration::from_secs(15);
const DATE_STEP_MS_MAX: u64 = 60_000;

#[derive(Default)]
pub(crate) struct Presence(Option<Stretch>);

struct Stretch {
    began: Instant,
    last: Instant,
    last_unix_ms: i64,
}

impl Presence {
    /// The log has a leader now. After an outage, a pause of this box or a jump of the date, a new stretch begins.
    pub fn note(&mut self, now: Instant, unix_ms: i64) -> Instant {
        let goes_on = |it: &&Stretch| {
            let gap = now - it.last;
            gap <= LEADERLESS_MAX && unix_ms.abs_diff(it.last_unix_ms + gap.as_millis() as i64) <= DATE_STEP_MS_MAX
        };
        let began = self.0.as_ref().filter(goes_on).map_or(now, |it| it.began);
        self.0 = Some(Stretch { began, last: now, last_unix_ms: unix_ms });
        began
    }
}

#[test]
fn a_stretch_outlasts_an_election_but_no_outage_or_jump_of_the_date() {
    let (mut presence, start) = (Presence::default(), Instant::now());
    let mut began =
        |(at_s, date_s): (u64, i64)| presence.note(start + Duration::from_secs(at_s), date_s * 1000) - start;
    let looks = [(0, 0), (10, 10), (40, 40), (41, 41), (42, 9_000), (43, 9_001), (44, 44)];
    assert_eq!(looks.map(|it| began(it).as_secs()), [0, 0, 40, 40, 42, 42, 44]);
}
