//! Tells whether a closed window's backlog is still coming in. A job for each few files would only hold up the rest.
//!
//! All of this is guesswork. It decides when a job starts, and never what its result is called.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use xorcast_model::{NodeId, Window};

/// A backlog has stopped once nothing has come for so long.
const QUIET_MS: i64 = 5_000;
/// While more than s boxes owe files that they have named. They are not all at fault, so it is the grid that is slow.
const CROWDED_QUIET_MS: i64 = 30_000;
/// Boxes that come and go could keep it going for ever.
const WAIT_MS_MAX: i64 = 300_000;

struct Backlog {
    owed: u64,
    changed_unix_ms: i64,
    began_unix_ms: i64,
    asked_unix_ms: i64,
}

/// By schedule and window.
#[derive(Default)]
pub(crate) struct Backlogs(Mutex<BTreeMap<(String, Window), Backlog>>);

impl Backlogs {
    /// `owing` has the boxes that are up and owe something, each with the number of its named files. `has_changed` says
    /// whether that differs from what the window's last job lacked.
    pub fn is_coming_in(
        &self,
        (schedule, window): (&str, Window),
        owing: &BTreeMap<NodeId, u32>,
        has_changed: bool,
        faults_max: usize,
        now_unix_ms: i64,
    ) -> bool {
        let (backlogs, key) = (&mut *self.0.lock(), (schedule.to_owned(), window));
        if owing.is_empty() {
            backlogs.remove(&key);
            return false;
        } else if !backlogs.contains_key(&key) {
            backlogs.retain(|_, it| now_unix_ms - it.asked_unix_ms < WAIT_MS_MAX);
        }
        let owed = owing.values().map(|&files| u64::from(files) + 1).sum();
        let backlog = backlogs.entry(key).or_insert(Backlog {
            owed,
            changed_unix_ms: now_unix_ms - if has_changed { 0 } else { CROWDED_QUIET_MS },
            began_unix_ms: now_unix_ms,
            asked_unix_ms: now_unix_ms,
        });
        let is_within = |since_unix_ms: i64, ms: i64| (0..ms).contains(&(now_unix_ms - since_unix_ms));
        if std::mem::replace(&mut backlog.owed, owed) != owed {
            if !is_within(backlog.changed_unix_ms, CROWDED_QUIET_MS) {
                backlog.began_unix_ms = now_unix_ms;
            }
            backlog.changed_unix_ms = now_unix_ms;
        }
        backlog.asked_unix_ms = now_unix_ms;
        let is_crowded = owing.values().filter(|&&files| files > 0).count() > faults_max.max(1);
        is_within(backlog.changed_unix_ms, if is_crowded { CROWDED_QUIET_MS } else { QUIET_MS })
            && is_within(backlog.began_unix_ms, WAIT_MS_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which the wait ends, if so many boxes each owe `files(second)`.
    fn wait_s(boxes: u16, has_changed: bool, files: impl Fn(i64) -> Option<i64>) -> i64 {
        let backlogs = Backlogs::default();
        let has_ended = |&second: &i64| {
            let owing = (0..boxes).filter_map(|node| Some((NodeId(node), files(second)? as u32))).collect();
            !backlogs.is_coming_in(("s", Window::EARLIEST), &owing, has_changed, 2, second * 1000)
        };
        (0..).find(has_ended).unwrap()
    }

    #[test]
    fn a_window_waits_for_as_long_as_its_backlog_shrinks() {
        assert_eq!(wait_s(8, true, |second| Some(6 - second / 20).filter(|&it| it > 0)), 120);
        assert_eq!(wait_s(1, true, |second| Some((6 - second / 2).max(3))), 11, "three files never come");
        assert_eq!(wait_s(8, true, |_| Some(0)), 5, "collectors have stopped");
        assert_eq!(wait_s(8, false, |_| Some(3)), 0, "it lacks what it lacked before");
        assert_eq!(wait_s(8, true, |second| Some(1 + second % 2)), 300);
    }
}
