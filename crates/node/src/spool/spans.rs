//! The stretches of time that one file's readings cover.

use xorcast_catalog::Span;
use xorcast_model::Window;

/// Readings are steady if this many of the steps between their times are alike, and three in four.
const STEADY_STEPS_MIN: usize = 9;
/// Steady readings may pause for two steps, or for this share of a window within these limits.
const PAUSE_DIVISOR: u32 = 30;
const PAUSE_S_MIN: u32 = 2;
const PAUSE_S_MAX: u32 = 30;

/// `seconds` ascend. No span crosses the end of a window, so that each can be listed together with its rows.
pub(super) fn of(seconds: &[i64], window_s: u32) -> impl Iterator<Item = (Window, Span)> {
    let silence_s = ordinary_silence_s(seconds, window_s);
    let window = move |&second: &i64| Window::containing(second, window_s);
    let runs = seconds.chunk_by(move |a, b| b - a - 1 <= silence_s.into() && window(a) == window(b));
    runs.map(move |run| {
        (window(&run[0]), Span { seconds: run[0]..run[run.len() - 1] + 1, silence_s_max: [silence_s; 2] })
    })
}

/// Of readings that are few or irregular, all that can be asked is that no whole window passes without one.
fn ordinary_silence_s(seconds: &[i64], window_s: u32) -> u32 {
    let mut steps: Vec<_> = seconds.windows(2).map(|pair| pair[1] - pair[0]).collect();
    steps.sort_unstable();
    let commonest = steps.chunk_by(i64::eq).max_by_key(|alike| alike.len()).unwrap_or_default();
    if commonest.len() < STEADY_STEPS_MIN || commonest.len() * 4 < steps.len() * 3 {
        return window_s - 1;
    }
    let two_steps_s = u32::try_from(2 * commonest[0]).unwrap_or(u32::MAX);
    two_steps_s.max((window_s / PAUSE_DIVISOR).clamp(PAUSE_S_MIN, PAUSE_S_MAX)).min(window_s - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spans(seconds: impl IntoIterator<Item = i64>) -> Vec<(i64, i64, u32)> {
        let seconds = Vec::from_iter(seconds);
        of(&seconds, 900).map(|(_, it)| (it.seconds.start, it.seconds.end, it.silence_s_max[0])).collect()
    }

    #[test]
    fn steady_readings_break_at_a_pause_and_at_a_close() {
        assert_eq!(spans((0..60).chain(80..100).chain(880..910)), [(0, 100, 30), (880, 900, 30), (900, 910, 30)]);
        assert_eq!(spans((0..900).step_by(60)), [(0, 841, 120)]);
    }

    #[test]
    fn few_or_irregular_readings_may_pause_for_less_than_a_window() {
        assert_eq!(spans([5, 6, 700]), [(5, 701, 899)]);
        assert_eq!(spans((0..30).map(|it| it * it)), [(0, 842, 899)]);
        assert_eq!(spans([]), []);
    }
}
