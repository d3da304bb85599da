//! A pin's lists of windows as runs. A job is kept for ever, so its size must not follow its reach.

use std::collections::BTreeSet;
use std::mem::take;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_model::Window;

use crate::{Pin, ResultGaps};

/// One for each list, in the order in which the pin has them.
#[derive(Default, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct PinRuns(#[n(0)] Vec<Runs>);

/// Values, each followed by how often it comes. Windows go by the step from the one before.
#[derive(Default, Encode, Decode)]
#[cbor(transparent)]
struct Runs(#[n(0)] Vec<i64>);

impl Runs {
    fn of(values: impl Iterator<Item = i64>) -> Self {
        Self(values.dedup_with_count().flat_map(|(count, value)| [value, count as i64]).collect())
    }

    fn of_windows(windows: impl Iterator<Item = Window>) -> Self {
        Self::of(
            windows.scan(0, |last, it| Some(it.start_unix_s.wrapping_sub(std::mem::replace(last, it.start_unix_s)))),
        )
    }

    fn values(self) -> impl Iterator<Item = i64> {
        self.0.into_iter().tuples().flat_map(|(value, count)| std::iter::repeat_n(value, count as usize))
    }

    fn windows(self) -> impl Iterator<Item = Window> {
        self.values().scan(0_i64, |last, step| {
            *last = last.wrapping_add(step);
            Some(Window { start_unix_s: *last })
        })
    }
}

fn sets_of(gaps: &mut ResultGaps) -> [&mut BTreeSet<Window>; 3] {
    let ResultGaps { provisional, missing, unreadable } = gaps;
    [provisional, missing, unreadable]
}

impl PinRuns {
    /// Leaves the lists empty. `None` if it reads no results.
    pub fn take_from(pin: &mut Pin) -> Option<Self> {
        let mut all = Vec::new();
        for read in pin.results.values_mut().map(|it| take(&mut it.read)) {
            all.push(Runs::of_windows(read.iter().map(|it| it.0)));
            all.push(Runs::of(read.iter().map(|it| it.1.into())));
        }
        all.extend(pin.gaps.results.values_mut().flat_map(sets_of).map(|it| Runs::of_windows(take(it).into_iter())));
        (!all.is_empty()).then_some(Self(all))
    }

    pub fn restore(self, pin: &mut Pin) {
        let mut all = self.0.into_iter();
        let mut next = || all.next().unwrap_or_default();
        for pinned in pin.results.values_mut() {
            pinned.read = next().windows().zip(next().values().map(|it| it as u32)).collect();
        }
        pin.gaps.results.values_mut().flat_map(sets_of).for_each(|set| *set = next().windows().collect());
    }
}
