//! Which earlier windows a box that is back may still be delivering. It sends its newest window first.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_model::{NodeId, Window};

/// A box that has delivered nothing of its outage within so many windows is taken to have nothing.
const SILENT_WINDOWS_MAX: i64 = 2;

type Boxes = BTreeSet<NodeId>;

/// One earlier window, by the boxes that it lacks.
pub struct Past {
    pub window: Window,
    /// When the next window ran. If it had no result by then, these are all.
    pub lacked: Boxes,
    /// In what the reader had of it.
    pub unread: Boxes,
    /// Now.
    pub owing: Boxes,
    /// It has no readings, and none are owed, as after an expiry. That is no delivery, and none is to come.
    pub is_bare: bool,
}

/// One box's unbroken run of such windows.
struct Outage {
    windows_back: i64,
    is_delivered: bool,
    unread: Vec<Window>,
}

/// `past` goes back from the reader's own time, which the `away` boxes owe too. It is taken only as far as it can matter.
pub fn growing_windows(
    past: impl IntoIterator<Item = Past>,
    away: &Boxes,
    window_s: u32,
    stale_after_ms: i64,
) -> BTreeSet<Window> {
    let (mut outages, mut ended) = (BTreeMap::<NodeId, Outage>::new(), Vec::new());
    for (windows_back, Past { window, lacked, unread, owing, is_bare }) in (0..).zip(past) {
        let lacked = &(&lacked | &unread) - away;
        ended.extend(outages.extract_if(.., |node, _| !lacked.contains(node)).map(|it| it.1));
        if windows_back * i64::from(window_s) * 1000 < stale_after_ms {
            for &node in &lacked {
                outages.entry(node).or_insert(Outage { windows_back, is_delivered: false, unread: Vec::new() });
            }
        } else if outages.is_empty() {
            break;
        }
        for (node, outage) in outages.iter_mut().filter(|_| !is_bare) {
            outage.is_delivered |= !owing.contains(node);
            outage.unread.extend(unread.contains(node).then_some(window));
        }
    }
    let all = ended.into_iter().chain(outages.into_values());
    all.filter(|it| it.is_delivered || it.windows_back < SILENT_WINDOWS_MAX).flat_map(|it| it.unread).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Newest first: `.` was on time, `x` is owed, `+` has come and was read, `u` has come and was not, and `e` has expired.
    fn growing(history: &str, is_away: bool, stale_after_windows: i64) -> Vec<i64> {
        let boxes = |has: bool| Boxes::from_iter(has.then_some(NodeId(1)));
        let past = (0..).zip(history.chars()).map(|(back, it): (i64, _)| Past {
            window: Window { start_unix_s: back },
            lacked: boxes(it != '.'),
            unread: boxes("xue".contains(it)),
            owing: boxes(it == 'x'),
            is_bare: it == 'e',
        });
        growing_windows(past, &boxes(is_away), 1, stale_after_windows * 1000).iter().map(|it| it.start_unix_s).collect()
    }

    #[test]
    fn only_the_outage_that_has_just_ended_grows() {
        assert_eq!(growing("xxx..x", false, 2), [0, 1, 2]);
        assert_eq!(growing(".+ux.x", false, 2), [2, 3]);
        assert!(growing("xxx..x", true, 2).is_empty());
    }

    #[test]
    fn a_window_that_has_expired_neither_grows_nor_shows_a_delivery() {
        assert!(growing("..xee", false, 9).is_empty());
        assert_eq!(growing("..+xe", false, 9), [3]);
    }

    #[test]
    fn a_box_is_waited_for_only_while_it_delivers_and_never_beyond_the_limit() {
        assert!(growing("..xxx", false, 9).is_empty());
        assert_eq!(growing("..+xx", false, 9), [3, 4]);
        assert!(growing("..+xx", false, 2).is_empty());
    }
}
