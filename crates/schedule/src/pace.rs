//! Decides when an open window's next round is due. It owns no clock.

use std::time::Duration;

use xorcast_catalog::Position;

/// Collectors deliver at about the same time, and a round is cheapest after the last of them.
const QUIET: Duration = Duration::from_millis(400);
/// New files wait for at most this part of the window, unless time is plentiful.
const WAITS_PER_WINDOW: i64 = 15;
/// It is while half of the time to the close is at least so long, and so many times what the last round took.
const PLENTY_MS: i64 = 120_000;
const PLENTY_TIMES_ROUND: i64 = 30;
/// Otherwise a round follows each delivery, which is whatever adds this part of the input.
const DELIVERY_ONE_IN: u64 = 20;
/// A round is also due once this much has come for each box, which is enough for XOR to gain what it can.
const ROUND_BYTES_PER_BOX: u64 = 1 << 20;
/// While somebody waits for live results, a round follows new files at least this soon, and rests as long as it has worked.
const WATCHED_INTERVAL_MS: i64 = 3_000;

/// With their coded round and all control traffic, files take about twice the air of their stored bytes. So this leaves a third free.
const FILES_AIR_SHARE_MAX: f64 = 1.0 / 3.0;
/// A round that takes less delays no file much.
const HARMLESS_AIRTIME_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Pace {
    /// The input's last change, and since when it has been seen.
    seen: Option<(Position, i64)>,
    /// The change and the bytes that the last round had in full.
    covered: (Position, u64),
    /// The lender's generation at that round.
    followed: Option<u32>,
    next_unix_ms: i64,
    next_watched_unix_ms: i64,
    /// `None` while time is plentiful.
    next_delivery_unix_ms: Option<i64>,
    /// What the last round took, and how much was new to it.
    last_ms: i64,
    last_bytes: u64,
    /// The same of the round to which most was new.
    largest: Option<(i64, u64)>,
    /// Of all its rounds, which is the most that shuffling everything again would take.
    total_ms: i64,
    failures: u32,
    /// When the last round began, and the airtime of the busiest segment's files up to then.
    aired: Option<(i64, Duration)>,
}

pub(crate) struct Outlook {
    pub changed_at: Position,
    pub bytes: u64,
    pub boxes: u64,
    /// `None` unless it borrows another schedule's rows.
    pub lender_generation: Option<u32>,
    pub is_watched: bool,
    pub close_unix_ms: i64,
    pub window_ms: i64,
}

impl Pace {
    pub fn is_due(&mut self, outlook: &Outlook, now_unix_ms: i64) -> bool {
        if self.covered.0 == outlook.changed_at || outlook.bytes == 0 {
            self.next_watched_unix_ms = self.next_watched_unix_ms.max(now_unix_ms);
        }
        self.seen.take_if(|(changed_at, _)| *changed_at != outlook.changed_at);
        let (_, since_unix_ms) = *self.seen.get_or_insert((outlook.changed_at, now_unix_ms));
        if self.next_unix_ms == 0 && outlook.bytes > 0 {
            self.next_unix_ms = now_unix_ms;
        }
        let is_quiet = now_unix_ms - since_unix_ms >= QUIET.as_millis() as i64;
        // Files that never pause must not put a round off for ever.
        let has_waited =
            now_unix_ms >= self.next_unix_ms + if is_quiet { 0 } else { self.wait_ms(outlook, now_unix_ms) / 2 };
        let is_awaited = outlook.is_watched
            && now_unix_ms >= self.next_watched_unix_ms + if is_quiet { 0 } else { WATCHED_INTERVAL_MS };
        let new_bytes = outlook.bytes.saturating_sub(self.covered.1);
        let has_delivery = self.next_delivery_unix_ms.is_some_and(|it| now_unix_ms >= it)
            && new_bytes >= outlook.bytes / DELIVERY_ONE_IN;
        let has_much = has_delivery || new_bytes >= ROUND_BYTES_PER_BOX * outlook.boxes;
        let is_urgent = self.failures == 0 && has_much && is_quiet;
        let has_work = outlook.bytes > 0 && outlook.changed_at != self.covered.0;
        let is_wanted = match outlook.lender_generation.map(|it| self.followed != Some(it)) {
            Some(is_behind) => (is_behind && (self.failures == 0 || has_waited)) || (has_work && is_awaited),
            None => has_work && (has_waited || is_urgent || is_awaited),
        };
        is_wanted && outlook.close_unix_ms - now_unix_ms > self.expected_ms(outlook) / 2
    }

    pub fn has_had_rounds(&self) -> bool {
        self.covered.1 > 0
    }

    /// The change of input that the last round took in. `None` if it failed.
    pub fn covered(&self) -> Option<Position> {
        (self.failures == 0).then_some(self.covered.0)
    }

    /// Whether the close could cut short a round that shuffles all rows again.
    pub fn is_hurried(&self, outlook: &Outlook, now_unix_ms: i64) -> bool {
        outlook.close_unix_ms - now_unix_ms < 2 * self.total_ms
    }

    /// For a round that begins now: whether it had better leave the air to files. `airtime` is that of the busiest segment's so far.
    pub fn is_air_short(&mut self, airtime: Duration, now_unix_ms: i64) -> bool {
        let Some((since_unix_ms, before)) = self.aired.replace((now_unix_ms, airtime)) else { return false };
        let (new, passed_s) = (airtime.saturating_sub(before), (now_unix_ms - since_unix_ms) as f64 / 1e3);
        new > HARMLESS_AIRTIME_MAX && new.as_secs_f64() > passed_s * FILES_AIR_SHARE_MAX
    }

    /// A round goes on past the close, but then shares the air with the last files.
    fn expected_ms(&self, outlook: &Outlook) -> i64 {
        let scaled = |(ms, bytes): (i64, u64)| {
            let growth = outlook.bytes.saturating_sub(self.covered.1) as f64 / bytes.max(1) as f64;
            (ms as f64 * growth.clamp(0.25, 4.0)) as i64
        };
        // A small round is mostly fixed cost, and by itself would make a large one seem far too long.
        scaled((self.last_ms, self.last_bytes)).min(self.largest.map_or(i64::MAX, scaled))
    }

    fn wait_ms(&self, outlook: &Outlook, now_unix_ms: i64) -> i64 {
        (outlook.window_ms / WAITS_PER_WINDOW).min((outlook.close_unix_ms - now_unix_ms) / 2)
    }

    pub fn note(&mut self, outlook: &Outlook, began_unix_ms: i64, took: Duration, is_done: bool) {
        self.failures = if is_done { 0 } else { self.failures + 1 };
        // A first round also deals the tokens, and says little of the next.
        self.last_ms = took.as_millis() as i64 / if self.covered.1 == 0 { 2 } else { 1 };
        self.total_ms += took.as_millis() as i64;
        self.last_bytes = outlook.bytes.saturating_sub(self.covered.1);
        if is_done && self.largest.is_none_or(|(_, bytes)| bytes <= self.last_bytes) {
            self.largest = Some((self.last_ms, self.last_bytes));
        }
        if is_done {
            (self.covered, self.followed) = ((outlook.changed_at, outlook.bytes), outlook.lender_generation);
        }
        // XOR gains most in few, large rounds. Halving towards the close leaves the job little, whenever the last files come.
        let half_ms = (outlook.close_unix_ms - began_unix_ms) / 2;
        let has_plenty = is_done && half_ms >= PLENTY_MS.max(PLENTY_TIMES_ROUND * self.last_ms);
        let short_ms = self.wait_ms(outlook, began_unix_ms).max(2 * self.last_ms).min(half_ms);
        let pause_ms = if has_plenty { half_ms } else { short_ms };
        self.next_delivery_unix_ms = (!has_plenty).then_some(began_unix_ms + WATCHED_INTERVAL_MS);
        self.next_unix_ms = began_unix_ms + pause_ms;
        self.next_watched_unix_ms = began_unix_ms + pause_ms.min(WATCHED_INTERVAL_MS.max(2 * self.last_ms));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outlook(files: u64) -> Outlook {
        let (close_unix_ms, window_ms) = (900_000, 900_000);
        Outlook {
            changed_at: files,
            bytes: files << 20,
            boxes: 4,
            lender_generation: None,
            is_watched: false,
            close_unix_ms,
            window_ms,
        }
    }

    #[test]
    fn a_slow_round_over_a_few_files_does_not_cost_the_rest_theirs() {
        let mut pace = Pace::default();
        for (files, began_unix_ms, took_s) in [(100, 780_000, 16), (200, 810_000, 8), (210, 850_000, 11)] {
            pace.note(&outlook(files), began_unix_ms, Duration::from_secs(took_s), true);
        }
        assert_eq!([862_000, 875_000, 897_000].map(|now| pace.is_due(&outlook(300), now)), [false, true, false]);
    }

    #[test]
    fn a_slow_round_near_the_close_leaves_time_for_another_that_fits() {
        let mut pace = Pace::default();
        pace.note(&outlook(10), 800_000, Duration::from_secs(4), true);
        pace.note(&outlook(12), 886_000, Duration::from_secs(6), true);
        assert_eq!([892_000, 893_000, 899_800].map(|now| pace.is_due(&outlook(13), now)), [false, true, false]);
    }

    /// How many deliveries each round has, if they are listed 3 s after their time.
    fn rounds(gap_ms: i64, window_ms: i64, took_s: u64) -> Vec<u64> {
        let (mut pace, mut rounds, close_unix_ms) = (Pace::default(), Vec::new(), 15 * gap_ms);
        for now in (3000..close_unix_ms).step_by(500) {
            let outlook = Outlook { boxes: 25, close_unix_ms, window_ms, ..outlook(((now - 3000) / gap_ms) as u64) };
            if pace.is_due(&outlook, now) {
                pace.note(&outlook, now, Duration::from_secs(took_s), true);
                rounds.push(outlook.changed_at);
            }
        }
        rounds
    }

    #[test]
    fn rounds_are_few_while_time_is_plentiful_and_leave_the_job_only_the_last_files() {
        assert_eq!(rounds(60_000, 900_000, 2), [1, 7, 11, 12, 13, 14]);
    }

    #[test]
    fn a_round_follows_each_delivery_in_a_hurried_window_and_if_rounds_are_slow() {
        assert_eq!(rounds(10_000, i64::MAX / 2, 8), Vec::from_iter(1..15));
        assert_eq!(rounds(60_000, 900_000, 30), Vec::from_iter(1..15));
    }

    #[test]
    fn a_borrowers_rounds_follow_the_lenders_and_not_the_files() {
        let (mut pace, after) = (Pace::default(), |round| Outlook { lender_generation: Some(round), ..outlook(20) });
        pace.note(&Outlook { changed_at: 10, ..after(1) }, 100_000, Duration::from_secs(1), true);
        assert_eq!([1, 2].map(|round| pace.is_due(&after(round), 500_000)), [false, true]);
    }

    #[test]
    fn the_air_is_short_only_while_files_take_much_of_it() {
        let (mut pace, rounds) = (Pace::default(), [(10, 9), (70, 18), (130, 60), (190, 69), (191, 70)]);
        let verdicts = rounds.map(|(at_s, air_s)| pace.is_air_short(Duration::from_secs(air_s), at_s * 1000));
        assert_eq!(verdicts, [false, false, true, false, false]);
    }
}
