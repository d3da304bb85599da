//! Which object is restored next, and when. Each segment has a lane, in which the least margin goes first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use xorcast_catalog::Owner;
use xorcast_model::{NodeId, Object, ObjectId, SegmentId};
use xorcast_vault::Far;

use super::urgency::Urgency;

/// The rest is found again by the survey that follows when a lane runs empty.
const TASKS_PER_LANE_MAX: usize = 1024;
/// So that one slow keeper does not hold up a segment.
const RUNNING_PER_LANE_MAX: usize = 4;
const RETRY_DELAY_MIN: Duration = Duration::from_secs(10);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(3600);

pub(super) struct Task {
    pub owner: Owner,
    pub object: Object,
    /// The keepers to do without. `None` if the object is a manifest, and it is its files that are short.
    pub lost: Option<BTreeSet<NodeId>>,
    pub far: Option<Far>,
    pub segment: Option<SegmentId>,
    /// What the restore costs its segment.
    pub airtime: Duration,
}

/// The last number keeps equals in the order in which they were found.
type Tasks = BTreeMap<(Urgency, i32, u64), Task>;

#[derive(Default)]
struct Lane {
    tasks: Tasks,
    /// What the survey that is under way has found. It replaces `tasks` when that ends.
    found: Tasks,
    running: BTreeSet<ObjectId>,
    /// When the last task began, and its airtime.
    last: Option<(Instant, Duration)>,
}

#[derive(Default)]
pub(super) struct Queue {
    lanes: BTreeMap<Option<SegmentId>, Lane>,
    found_count: u64,
    /// Objects that were restored since the last survey began, whose findings may therefore be out of date.
    ended: BTreeSet<ObjectId>,
    /// When each object last failed, and how long it is left alone.
    failed: BTreeMap<ObjectId, (Instant, Duration)>,
    has_run_dry: bool,
}

impl Queue {
    /// What failed is tried again at once if `have_boxes_changed`.
    pub fn begin_survey(&mut self, have_boxes_changed: bool, now: Instant) {
        self.ended.clear();
        self.has_run_dry = false;
        self.failed.retain(|_, (at, _)| !have_boxes_changed && now < *at + 2 * RETRY_DELAY_MAX);
    }

    pub fn add(&mut self, urgency: Urgency, margin: i32, task: Task, now: Instant) {
        if self.failed.get(&task.object.id).is_some_and(|&(at, delay)| now < at + delay) {
            return;
        }
        let found = &mut self.lanes.entry(task.segment).or_default().found;
        self.found_count += 1;
        // What is past saving must not crowd out what can be saved.
        found.insert((urgency, if margin < 0 { i32::MAX } else { margin }, self.found_count), task);
        if found.len() > TASKS_PER_LANE_MAX {
            found.pop_last();
        }
    }

    pub fn end_survey(&mut self) {
        for Lane { tasks, found, running, .. } in self.lanes.values_mut() {
            *tasks = std::mem::take(found);
            let found_count = tasks.len();
            tasks.retain(|_, task| !running.contains(&task.object.id) && !self.ended.contains(&task.object.id));
            self.has_run_dry |= tasks.is_empty() && running.is_empty() && found_count > 0;
        }
    }

    pub fn ask_for_survey(&mut self) {
        self.has_run_dry = true;
    }

    /// Whether a lane has done what it was given, so that a survey may find more for it, or better health.
    pub fn has_run_dry(&self) -> bool {
        self.has_run_dry
    }

    pub fn is_empty(&self) -> bool {
        self.lanes.values().all(|lane| lane.tasks.is_empty())
    }

    /// A task that may begin now, or else the time at which one may, if jobs and running tasks are not in its way.
    /// `busy` is how long jobs have been running without a break.
    pub fn take(&mut self, busy: Option<Duration>, now: Instant) -> Result<Task, Option<Instant>> {
        let due = |lane: &Lane| {
            let (&(urgency, ..), _) = lane.tasks.first_key_value()?;
            let divisor = urgency.share_divisor(busy).filter(|_| lane.running.len() < RUNNING_PER_LANE_MAX)?;
            Some(lane.last.map_or(now, |(began, airtime)| began + airtime * divisor))
        };
        let lanes = self.lanes.values_mut().filter_map(|lane| Some((due(lane)?, lane)));
        let (due, lane) = lanes.min_by_key(|&(due, _)| due).ok_or(None)?;
        if due > now {
            return Err(Some(due));
        }
        let (_, task) = lane.tasks.pop_first().expect("only a lane with tasks is due");
        lane.running.insert(task.object.id);
        lane.last = Some((now, task.airtime));
        Ok(task)
    }

    pub fn end(&mut self, task: &Task, has_failed: bool, now: Instant) {
        let (id, lane) = (task.object.id, self.lanes.entry(task.segment).or_default());
        lane.running.remove(&id);
        self.has_run_dry |= lane.tasks.is_empty();
        self.ended.insert(id);
        let delay = self.failed.remove(&id).map_or(RETRY_DELAY_MIN, |(_, delay)| RETRY_DELAY_MAX.min(2 * delay));
        self.failed.extend(has_failed.then_some((id, (now, delay))));
    }
}

#[cfg(test)]
mod tests {
    use xorcast_model::{Cell, Design, Digest, Placement};
    use xorcast_vault::Protection;

    use super::*;

    const AIRTIME: Duration = Duration::from_secs(1);

    /// A survey that finds objects with these margins, at s = 12. An object's ID is its place in the list.
    fn survey(queue: &mut Queue, margins: &[i32], now: Instant) {
        for (id, &margin) in (0..).zip(margins) {
            let cell = Cell { members: Vec::new(), design: Design::Subsets { r: 1 } };
            let placement = Placement { cell, first_slot: 0, k: 1, shards: 0, keepers: Vec::new() };
            let object =
                Object { id: ObjectId(id), digest: Digest::of(b""), chunks: 0, bytes: 0, placement, excerpt: None };
            let owner = Owner::Lookup { table: "t".into(), version: 0 };
            let task = Task { owner, object, lost: None, far: None, segment: None, airtime: AIRTIME };
            queue.add(Urgency::of_short(margin, Protection::Shards, 12), margin, task, now);
        }
        queue.end_survey();
    }

    #[test]
    fn the_least_margin_goes_first_and_only_most_of_a_margin_waits_for_jobs() {
        let (mut queue, start) = (Queue::default(), Instant::now());
        let margins = [vec![-1; TASKS_PER_LANE_MAX], vec![11, 5, 0, 0, 3]].concat();
        survey(&mut queue, &margins, start);
        let mut begun = Vec::new();
        for second in 0..35 {
            let now = start + Duration::from_secs(second);
            if let Ok(task) = queue.take(Some(now - start), now) {
                begun.push((margins[task.object.id.0 as usize], second));
                queue.end(&task, false, now);
            }
        }
        assert_eq!(begun, [(0, 0), (0, 2), (3, 12), (5, 22), (11, 32)]);
        survey(&mut queue, &[11], start);
        assert!(queue.take(Some(Duration::ZERO), start + 99 * AIRTIME).is_err());
    }

    #[test]
    fn an_object_that_fails_rests_until_its_delay_ends_or_the_boxes_change() {
        let (mut queue, mut now) = (Queue::default(), Instant::now());
        let mut is_tried_after = |seconds, have_boxes_changed| {
            now += Duration::from_secs(seconds);
            queue.begin_survey(have_boxes_changed, now);
            survey(&mut queue, &[0], now);
            queue.take(None, now).map(|task| queue.end(&task, true, now)).is_ok()
        };
        let steps = [(0, false), (9, false), (1, false), (19, false), (1, false), (2, true)];
        assert_eq!(steps.map(|(s, changed)| is_tried_after(s, changed)), [true, false, true, false, true, true]);
    }

    #[test]
    fn a_survey_does_not_repeat_what_was_restored_while_it_ran() {
        let (mut queue, now) = (Queue::default(), Instant::now());
        survey(&mut queue, &[0], now);
        let task = queue.take(None, now).ok().unwrap();
        queue.begin_survey(false, now);
        queue.end(&task, false, now);
        survey(&mut queue, &[0], now);
        assert!(queue.is_empty() && queue.has_run_dry());
    }
}
