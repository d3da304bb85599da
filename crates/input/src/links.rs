//! The empty stretches that a load speaks for. The windows at the ends of each name each other.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use xorcast_model::{Digest, Window};

use crate::coverage::{STEPS_COMPARED, key_of};
use crate::table::TableData;
use crate::{Delivery, window_after};

/// Rows that lie so many times their own extent away from the rest of their file may be late, or misdated.
const STRAY_DISTANCE_MIN: i64 = 3;
pub(crate) const DAY_S: i64 = 86_400;
/// Before a night, and after it.
const DAYS_COMPARED: i64 = 7;
/// Fewer do not show which are usual.
const STEPS_MIN: usize = 12;
const USUAL_STEP_S_MAX: i64 = 3_600;

/// From one window with rows to the next.
type Step = (Window, Window);

pub(crate) fn length_s((start, end): Step) -> i64 {
    end.start_unix_s.saturating_sub(start.start_unix_s).saturating_abs()
}

/// The windows that one file has rows of, or several.
#[derive(Default)]
struct Series(BTreeSet<Window>);

impl Series {
    fn steps(&self) -> impl Iterator<Item = Step> {
        self.0.iter().copied().tuple_windows()
    }

    /// Its first window, its last, and its shortest step.
    fn shape(&self) -> Option<(Window, Window, i64)> {
        Some((*self.0.first()?, *self.0.last()?, self.steps().map(length_s).min()?))
    }

    fn steps_without_strays(&self) -> impl Iterator<Item = Step> {
        self.shape().into_iter().flat_map(|(first, last, pace_s)| {
            self.steps().filter(move |&(start, end)| {
                let side_s = length_s((first, start)).min(length_s((end, last))).saturating_add(pace_s);
                length_s((start, end)) - pace_s < side_s.saturating_mul(STRAY_DISTANCE_MIN)
            })
        })
    }

    /// From each end outwards. Two that go on from each other, both at their closest pace, leave no room for a third.
    fn seams(&self) -> impl Iterator<Item = Step> {
        self.shape().into_iter().flat_map(|(first, last, pace_s)| {
            [(first, window_after(first, -pace_s)), (last, window_after(last, pace_s))]
        })
    }
}

/// The steps of a whole load that lie inside one of its files, that are no longer than a quarter of its others and one nearby,
/// or that come at the same time every day, as nights do.
fn inner_steps<'a>(load: &Series, files: impl Iterator<Item = &'a Series>) -> Vec<Step> {
    let mut inside_files = files.flat_map(Series::steps_without_strays).sorted().peekable();
    let mut reached = Window::EARLIEST;
    let between_files = BTreeMap::from_iter(load.steps().filter(|&(start, end)| {
        reached = inside_files.peeking_take_while(|it| it.0 <= start).map(|it| it.1).fold(reached, Window::max);
        reached < end
    }));
    let is_daily = |step: Step| {
        let days = (-DAYS_COMPARED..=DAYS_COMPARED).filter(|&day| day != 0);
        let around = |middle: Window| {
            Some((*load.0.range(..=middle).next_back()?, *load.0.range(window_after(middle, 1)..).next()?))
        };
        let others = days.filter_map(|day| around(window_after(step.0, length_s(step) / 2 + day * DAY_S)));
        // A few late evenings do not count.
        let others_s = Vec::from_iter(others.map(length_s).sorted());
        let short_s = others_s.get(others_s.len() / 4);
        (USUAL_STEP_S_MAX + 1..=DAY_S).contains(&length_s(step))
            && short_s.is_some_and(|it| (it - length_s(step)).abs() <= length_s(step) / 4)
    };
    let lengths_s = Vec::from_iter(load.steps().map(length_s).sorted());
    let usual_s =
        if lengths_s.len() < STEPS_MIN { 0 } else { lengths_s[lengths_s.len() * 3 / 4].min(USUAL_STEP_S_MAX) };
    let is_usual = |step: Step| {
        let earlier = load.0.range(..=step.0).rev().copied().tuple_windows().take(STEPS_COMPARED);
        let later = load.0.range(step.1..).copied().tuple_windows().take(STEPS_COMPARED);
        length_s(step) <= usual_s && earlier.chain(later).any(|other| length_s(other) >= length_s(step))
    };
    let is_own = |&step: &Step| !between_files.contains_key(&step.0) || is_usual(step) || is_daily(step);
    load.steps_without_strays().filter(is_own).collect()
}

impl TableData {
    /// Call it before the load's files are listed.
    pub fn link_windows(&mut self, load: &[Delivery]) {
        self.loaders.get_or_insert_default();
        let (mut keys, mut files) = (BTreeMap::<Window, Vec<Digest>>::new(), BTreeMap::<Digest, Series>::new());
        for Delivery { source, sha256, parts, .. } in load {
            let key = key_of(source, *sha256);
            parts.iter().for_each(|(window, _)| keys.entry(*window).or_default().push(key));
            files.entry(key).or_default().0.extend(parts.iter().map(|&(window, _)| window));
        }
        self.revive_results(keys.keys().copied().collect());
        let all = Series(keys.keys().copied().collect());
        let has_room = |step: &Step| length_s(*step) > self.table.window_s.into();
        let inner = inner_steps(&all, files.values()).into_iter().filter(has_room);
        let inner = inner.filter(|&step| !self.meets_another_load(step)).flat_map(|it| [it, (it.1, it.0)]);
        let inner = inner.flat_map(|step| keys[&step.0].iter().map(move |&key| (step, key)));
        let shows_pace = |file: &Series| {
            file.steps().min_set_by_key(|&it| length_s(it)).into_iter().any(|it| !self.meets_another_load(it))
        };
        let paced = files.iter().filter(|(_, file)| shows_pace(file));
        let seams = paced.flat_map(|(&key, file)| file.seams().filter(has_room).map(move |step| (step, key)));
        for ((own, other), key) in Vec::from_iter(inner.chain(seams)) {
            self.window_mut(own).links.get_or_insert_default().insert((other, key));
        }
    }

    /// The new load is then not all of that time: it has late rows, or corrections.
    fn meets_another_load(&self, (start, end): Step) -> bool {
        let expired = self.expiries.0.range(start..=end).map(|(&window, _)| window);
        self.windows.range(start..=end).map(|(&window, _)| window).chain(expired).any(|window| {
            let had_rows = || self.expiries.get(window).is_some_and(|it| it.known.totals.rows > 0);
            let steps_alike = |other| length_s((window, other)) == length_s((start, end));
            (self.load_stands(window) || had_rows()) && !self.linked_to(window).any(steps_alike)
        })
    }
}
