//! Decides when the rows that a box holds become a file, and how far the box may then say that it has listed. It owns no clock.
//!
//! Large files compress best, and small ones leave the least for after the close. So there is one for each minute of the
//! source's own time, and smaller ones towards the close.

use xorcast_catalog::input::Spans;
use xorcast_model::writes::Sighting;
use xorcast_model::{IntakeRules, Moment, Window};

use crate::front::Front;

const MINUTE_MS: i64 = 60_000;
const BEFORE_CLOSE_MS: [i64; 4] = [15_000, 5_000, 1_000, 0];
/// If the source's time stands still, as when it has stopped.
const HELD_MS_MAX: i64 = MINUTE_MS + 5_000;
/// Within a schedule's default grace, so that its first result has the rows of a source that runs behind.
const AFTER_CLOSE_MS: i64 = 1_000;
pub(crate) const FILE_ROWS_MAX: u64 = 2_000_000;
pub(crate) const FILE_BYTES_MAX: u64 = 16 << 20;

/// Where a file ends, if at this write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cut {
    No,
    /// The write shows that the file is whole, and has no rows for it.
    Before {
        through_unix_ms: i64,
    },
    After {
        through_unix_ms: i64,
    },
}

pub(crate) struct Cutter {
    pub window_s: u32,
    pub rules: IntakeRules,
    pub front: Front,
    /// The source is known to have come this far, as through another box.
    floor_unix_ms: i64,
    /// How far it had come at the last cut.
    cut_unix_ms: i64,
    held: Option<Held>,
    has_had_rows: bool,
    /// Some intervals reach across a close, so their ends do not show that a window is whole.
    has_odd_intervals: bool,
}

struct Held {
    since_unix_ms: i64,
    earliest_unix_ms: i64,
    rows: u64,
    bytes: u64,
}

impl Cutter {
    pub fn new(window_s: u32, rules: IntakeRules) -> Self {
        let (floor_unix_ms, cut_unix_ms) = (i64::MIN, i64::MIN);
        Self {
            window_s,
            rules,
            front: Front::default(),
            floor_unix_ms,
            cut_unix_ms,
            held: None,
            has_had_rows: false,
            has_odd_intervals: false,
        }
    }

    /// Also gives the times that the write covers. One that `is_awaited` ends its file.
    pub fn add(&mut self, sightings: &[Sighting], bytes: u64, is_awaited: bool, now_unix_ms: i64) -> (Cut, Spans) {
        let (interval_ms, window_ms) = (self.rules.sighting_lag_ms + 1, i64::from(self.window_s) * 1000);
        self.has_odd_intervals |= interval_ms.max(window_ms) % interval_ms.min(window_ms) != 0
            || sightings.iter().any(|it| (it.unix_ms + 1) % interval_ms != 0);
        let spans = self.front.observe(sightings, now_unix_ms, self.rules.patience, self.window_s);
        let earliest_unix_ms = self.earliest_unix_ms(sightings);
        let mark = self.crossed_mark(now_unix_ms);
        // A new stream's first rows show at once.
        let is_first = !std::mem::replace(&mut self.has_had_rows, true);
        let is_before = !is_awaited && self.cut_unix_ms > i64::MIN && mark.is_some_and(|it| it <= earliest_unix_ms);
        let before =
            is_before.then(|| self.cut(now_unix_ms).min(self.first_window(sightings).close_unix_ms(self.window_s) - 1));
        let held = self.held.get_or_insert(Held { since_unix_ms: now_unix_ms, earliest_unix_ms, rows: 0, bytes: 0 });
        held.earliest_unix_ms = held.earliest_unix_ms.min(earliest_unix_ms);
        (held.rows, held.bytes) = (held.rows + sightings.len() as u64, held.bytes + bytes);
        let is_full = held.rows >= FILE_ROWS_MAX / 2 || held.bytes >= FILE_BYTES_MAX / 2;
        let cut = match before {
            Some(through_unix_ms) => Cut::Before { through_unix_ms },
            None if is_awaited || is_first || is_full || mark.is_some() => {
                Cut::After { through_unix_ms: self.cut(now_unix_ms) }
            }
            None => Cut::No,
        };
        (cut, spans)
    }

    pub fn first_window(&self, sightings: &[Sighting]) -> Window {
        Window::containing(self.earliest_unix_ms(sightings).div_euclid(1000), self.window_s)
    }

    /// How far the source's rows have come. Those that end a long interval do not pass their own window, as more may follow.
    pub fn front_unix_ms(&self) -> Option<i64> {
        let unix_ms = self.front.unix_ms?;
        if self.has_odd_intervals {
            return Some(unix_ms - self.rules.sighting_lag_ms);
        }
        Some(self.due_unix_ms(unix_ms - self.rules.sighting_lag_ms).map_or(unix_ms, |due| unix_ms.min(due - 1)))
    }

    fn earliest_unix_ms(&self, sightings: &[Sighting]) -> i64 {
        sightings.iter().map(|it| it.unix_ms - self.rules.sighting_lag_ms).min().unwrap_or(i64::MAX)
    }

    fn due_unix_ms(&self, row_unix_ms: i64) -> Option<i64> {
        self.rules.patience.due_unix_ms(Window::containing(row_unix_ms.div_euclid(1000), self.window_s), self.window_s)
    }

    pub fn learn(&mut self, passed_unix_ms: i64) {
        self.floor_unix_ms = self.floor_unix_ms.max(passed_unix_ms);
    }

    /// Ends the file, and gives how far the box has listed once that is.
    pub fn cut(&mut self, now_unix_ms: i64) -> i64 {
        (self.held, self.cut_unix_ms) = (None, self.cut_unix_ms.max(self.reached(now_unix_ms)));
        self.reached(now_unix_ms)
    }

    /// Whether a file ends though no write has come.
    pub fn is_due(&self, now_unix_ms: i64) -> bool {
        self.crossed_mark(now_unix_ms).is_some() || self.held_until().is_some_and(|it| it <= now_unix_ms)
    }

    /// When that may next be so.
    pub fn wake_unix_ms(&self, now_unix_ms: i64) -> Option<i64> {
        let is_ahead = self.front_unix_ms() > Some(now_unix_ms);
        // Every mark is a whole second.
        self.held_until().into_iter().chain(is_ahead.then(|| now_unix_ms - now_unix_ms.rem_euclid(1000) + 1000)).min()
    }

    fn held_until(&self) -> Option<i64> {
        let Held { since_unix_ms, earliest_unix_ms, .. } = *self.held.as_ref()?;
        let open = Moment::new(since_unix_ms - AFTER_CLOSE_MS, self.window_s).open;
        let close_unix_ms = open.close_unix_ms(self.window_s);
        let after_close = (earliest_unix_ms < close_unix_ms).then_some(close_unix_ms + AFTER_CLOSE_MS);
        after_close.into_iter().chain([since_unix_ms + HELD_MS_MAX]).min()
    }

    /// By the source's rows and by the clock.
    fn reached(&self, now_unix_ms: i64) -> i64 {
        self.front_unix_ms().unwrap_or(i64::MIN).min(now_unix_ms).max(self.floor_unix_ms)
    }

    /// The latest time at which a file ends, if the source has passed one since the last cut.
    fn crossed_mark(&self, now_unix_ms: i64) -> Option<i64> {
        let reached = Some(self.reached(now_unix_ms)).filter(|&it| it > self.cut_unix_ms)?;
        let window_ms = i64::from(self.window_s) * 1000;
        let fitting = BEFORE_CLOSE_MS.into_iter().filter(|before_ms| before_ms * 4 <= window_ms);
        let near_close = fitting.map(|before_ms| reached - (reached + before_ms).rem_euclid(window_ms));
        // A backlog passes a minute with every write, and nobody waits for those.
        let live =
            near_close.chain([reached - reached.rem_euclid(MINUTE_MS)]).filter(|&it| it > now_unix_ms - MINUTE_MS);
        let marks = live.chain(self.rules.patience.last_due_unix_ms(reached, self.window_s));
        marks.max().filter(|&it| it > self.cut_unix_ms).or((self.cut_unix_ms == i64::MIN).then_some(reached))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cutter(lateness_s: u32) -> Cutter {
        let patience = xorcast_model::Patience { lateness_s: Some(lateness_s), silence_s: 90 };
        Cutter::new(900, IntakeRules { patience, ..IntakeRules::default() })
    }

    fn write(cutter: &mut Cutter, seconds: &[i64], now_unix_ms: i64) -> Cut {
        let sightings = Vec::from_iter(
            seconds.iter().flat_map(|second| [0, 1].map(|meter| Sighting { meter, unix_ms: second * 1000 })),
        );
        cutter.add(&sightings, 10, false, now_unix_ms).0
    }

    #[test]
    fn a_file_ends_with_each_minute_and_more_often_towards_the_close() {
        let cutter = &mut cutter(0);
        let cuts = (770..=961).map(|second| (second, write(cutter, &[second], second * 1000 + 20)));
        let cuts = Vec::from_iter(cuts.filter(|(_, cut)| *cut != Cut::No));
        assert_eq!(Vec::from_iter(cuts.iter().map(|it| it.0)), [770, 780, 840, 885, 895, 899, 900, 960]);
        assert_eq!(cuts[6].1, Cut::Before { through_unix_ms: 900_000 });
    }

    #[test]
    fn a_sole_meter_ends_the_same_files_once_it_has_come_twice() {
        let cutter = &mut cutter(0);
        let mut cut =
            |second: i64| cutter.add(&[Sighting { meter: 0, unix_ms: second * 1000 }], 10, false, second * 1000 + 20).0;
        assert_eq!(
            Vec::from_iter((770..=961).filter(|&it| cut(it) != Cut::No)),
            [770, 771, 780, 840, 885, 895, 899, 900, 960]
        );
    }

    #[test]
    fn a_write_with_rows_of_the_closed_window_goes_into_its_last_file() {
        let cutter = &mut cutter(30);
        write(cutter, &[920], 920_000);
        assert_eq!(write(cutter, &[930, 899], 930_000), Cut::After { through_unix_ms: 930_000 });
    }

    #[test]
    fn the_box_never_says_that_it_has_listed_a_window_of_which_it_holds_rows() {
        let cutter = &mut cutter(0);
        write(cutter, &[10], 9_000_000);
        assert_eq!(write(cutter, &[950, 1_810], 9_000_000), Cut::After { through_unix_ms: 1_810_000 });
        assert_eq!(write(cutter, &[2_700, 2_800], 9_000_000), Cut::Before { through_unix_ms: 2_800_000 });
    }

    #[test]
    fn nor_of_one_that_a_lower_lateness_would_make_due() {
        let cutter = &mut cutter(300);
        write(cutter, &[10], 9_000_000);
        assert_eq!(write(cutter, &[300, 1_000], 9_000_000), Cut::Before { through_unix_ms: 899_999 });
    }

    #[test]
    fn rows_that_are_ahead_wait_for_the_clock() {
        let cutter = &mut cutter(0);
        assert_eq!(write(cutter, &[899, 905], 899_400), Cut::After { through_unix_ms: 899_400 });
        assert_eq!((cutter.is_due(899_999), cutter.wake_unix_ms(899_400)), (false, Some(900_000)));
        assert_eq!((cutter.is_due(900_000), cutter.cut(900_000)), (true, 900_000));
    }

    #[test]
    fn a_source_that_stops_has_its_rows_listed_and_passes_nothing() {
        for (second, wake_unix_ms) in [(700, 765_000), (870, 901_000)] {
            let cutter = &mut cutter(0);
            [second - 1, second].into_iter().for_each(|it| _ = write(cutter, &[it], it * 1000));
            assert_eq!(cutter.wake_unix_ms(second * 1000), Some(wake_unix_ms));
            assert_eq!((cutter.is_due(wake_unix_ms), cutter.cut(wake_unix_ms)), (true, second * 1000));
            assert_eq!((cutter.is_due(9_000_000), cutter.wake_unix_ms(9_000_000)), (false, None));
        }
    }
}
