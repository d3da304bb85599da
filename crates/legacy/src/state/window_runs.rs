//! Stores a list of windows as runs of equal steps, since a file of late rows has every window of a day.

use itertools::Itertools;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xorcast_model::Window;

pub fn serialize<S: Serializer>(windows: &[Window], serializer: S) -> Result<S::Ok, S::Error> {
    let starts = [0].into_iter().chain(windows.iter().map(|window| window.start_unix_s));
    let steps_s = starts.tuple_windows().map(|(before, start)| start.wrapping_sub(before));
    let runs = steps_s.map(|step_s| (1_u8, step_s)).coalesce(|run, next| match run.0.checked_add(1) {
        Some(count) if run.1 == next.1 => Ok((count, run.1)),
        _ => Err((run, next)),
    });
    runs.collect_vec().serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Window>, D::Error> {
    let runs = Vec::<(u8, i64)>::deserialize(deserializer)?;
    let steps_s = runs.into_iter().flat_map(|(count, step_s)| std::iter::repeat_n(step_s, count.into()));
    let window = |start_unix_s: &mut i64, step_s| {
        *start_unix_s = start_unix_s.wrapping_add(step_s);
        Some(Window { start_unix_s: *start_unix_s })
    };
    Ok(steps_s.scan(0, window).collect())
}
