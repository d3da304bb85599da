//! Deals a window's keys to the cells before its first round, by the last files of the window before.

use std::time::Duration;

use itertools::Itertools;
use xorcast_catalog::window_after;
use xorcast_job::JobSpec;
use xorcast_model::{Digest, Window, wire};

use crate::turn::Turn;

/// Of each box. The last alone may have only late rows.
const FILES_SAMPLED: usize = 2;
/// The last window's jobs have this part of the new one to themselves.
const PARTS_PER_WINDOW: i64 = 30;

/// At the latest when the first files are there, since a round may then be due.
pub(crate) async fn is_due(turn: &Turn<'_>, window: Window) -> bool {
    let schedule = &turn.ranked().schedule;
    let has_waited =
        turn.unix_ms() - window.start_unix_s * 1000 >= i64::from(schedule.window_s) * 1000 / PARTS_PER_WINDOW;
    let has_files = async |window| turn.basis.last_change(schedule, window).await.1 > 0;
    !turn.must_yield(window) && (has_waited || has_files(window).await) && has_files(window_before(turn, window)).await
}

pub(crate) fn window_before(turn: &Turn<'_>, window: Window) -> Window {
    window_after(window, -i64::from(turn.ranked().schedule.window_s))
}

/// False if it was broken off, and should begin again. If it fails, the first round counts its own files.
pub(crate) async fn deal_keys(turn: &Turn<'_>, window: Window) -> bool {
    let Some(mut input) = turn.input(window_before(turn, window), false).await else { return true };
    let readings = &input.gathered.files;
    for (_, files) in input.gathered.input.files.iter_mut().filter(|it| readings.contains_key(it.0)) {
        let mut left = files.iter().counts_by(|file| file.node);
        files.retain(|file| *left.entry(file.node).and_modify(|it| *it -= 1).or_default() < FILES_SAMPLED);
    }
    let series = turn.basis.series(&turn.ranked().name, window);
    let key = Digest::of(&wire::encode(&(series, turn.scheduler.link.id(), turn.unix_ms(), "sample")));
    let lasts = Duration::from_secs(turn.ranked().schedule.window_s.into());
    let round = |mut spec: JobSpec| {
        if let Some(series) = &mut spec.series {
            (series.is_sample, series.lasts, series.closes_in) = (true, lasts, turn.until_close(window));
        }
        turn.worker.round(spec)
    };
    let Some(outcome) = turn.work(key, window, &input, round).await else { return false };
    let is_done = outcome.is_ok();
    tracing::info!(schedule = turn.ranked().name, %window, is_done, "keys are dealt by the last window");
    true
}
