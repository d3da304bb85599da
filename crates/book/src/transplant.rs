//! Fits a copy of the state, from a backup, to a new grid. It runs outside any log, and `restoring` takes its outcome in.

use std::collections::BTreeSet;
use std::mem::take;

use xorcast_input::{Stamp, Transplant};
use xorcast_model::{Grid, Member, NodeId, SegmentId};

use crate::changes::Review;
use crate::objects::Outputs;
use crate::ranges::ALL_TIME;
use crate::{Cancelled, Job, JobState, Pin, SCHEDULER, State};

impl State {
    /// For a backup, which lacks whatever rows of streams these boxes hold.
    pub fn without_holders(&self, boxes: &[NodeId], unix_ms: i64) -> Self {
        let mut copy = self.clone();
        copy.input.drop_holders(boxes, unix_ms);
        copy
    }

    /// Ends what was under way. The old grid may have finished it.
    pub fn wind_up(&mut self, unix_ms: i64) {
        for id in Vec::from_iter(self.running_jobs().map(|job| job.id.clone())) {
            self.position += 1;
            // Only what the scheduler has cancelled does it run again.
            let by = Stamp { who: SCHEDULER.into(), unix_ms };
            _ = self.end_job(&id, None, JobState::Cancelled(Cancelled { by }));
        }
        _ = self.forget_queries(&self.ended_queries());
    }

    /// For a backup without readings. Their windows expire, so each keeps its result and runs no more.
    pub fn shed_readings(&mut self, taken_unix_ms: Option<i64>) {
        self.position += 1;
        let touched = self.input.shed_readings(taken_unix_ms, self.position);
        self.note_touched(touched, Review::Current);
    }

    /// `old` is the grid that it is from. Nothing may be sealed.
    pub fn transplant(&mut self, to: &Transplant, old: &Grid, new: &Grid, unix_ms: i64) {
        self.position += 1;
        self.input.transplant(to, &new.nodes().collect(), unix_ms, self.position);
        self.outputs = Outputs::default();
        for job in self.jobs.clone().before(u64::MAX) {
            let mut moved = Job::clone(&job);
            renumber(&mut moved.pin, to);
            if let JobState::Committed(committed) = &mut moved.state {
                committed.output.parts.iter_mut().for_each(|part| to.object(&mut part.object));
            }
            self.outputs.list(moved.output_objects());
            if moved != *job {
                self.jobs.put(moved, self.input.rules());
            }
        }
        for mut volume in Vec::from_iter(self.volumes()) {
            volume.objects.iter_mut().for_each(|object| to.object(object));
            self.outputs.list(&volume.objects);
            self.volumes.insert(volume.id, volume);
        }
        for (name, series) in self.series.clone().iter() {
            let highest = self.highest_mut(name).map(|object| {
                to.object(object);
                object.clone()
            });
            self.outputs.list(&highest);
            let slots = series.slots_in(ALL_TIME);
            for (window, _) in slots.filter(|(_, slot)| slot.result.iter().any(|it| !it.given_up.is_empty())) {
                let result = &mut self.series_mut(name).slots.get_or_default(window).result;
                result.iter_mut().flat_map(|it| &mut it.given_up).for_each(|node| *node = to.node(*node));
            }
        }
        // The audit trail has boxes' numbers, and its reader puts in the names. One that has no successor keeps its own.
        let spelled = |node: NodeId| {
            let has_successor = new.members.contains_key(&to.node(node)) || !old.members.contains_key(&node);
            let is_mistaken = new.nodes().any(|it| it.to_string() == old.name(node));
            let name = if has_successor || is_mistaken { to.node(node).to_string() } else { old.name(node) };
            (node, Member { name, segment: SegmentId::default() })
        };
        let spelling = Grid { members: to.boxes.keys().copied().map(spelled).collect() };
        self.audit.iter_mut().for_each(|entry| entry.what = spelling.with_names(&entry.what));
    }
}

fn renumber(Pin { gaps, given_up, .. }: &mut Pin, to: &Transplant) {
    for boxes in [given_up, &mut gaps.missing_boxes] {
        *boxes = BTreeSet::from_iter(boxes.iter().map(|&node| to.node(node)));
    }
    gaps.refused_files.iter_mut().for_each(|file| file.node = to.node(file.node));
    for (source, shortfall) in gaps.shortfalls.iter_mut().flat_map(|it| &mut it.sources) {
        *source = to.source(take(source));
        to.shortfall(shortfall);
    }
    for files in gaps.left_out_files.values_mut() {
        *files = take(files).into_iter().map(|it| xorcast_input::ListedFile { node: to.node(it.node), ..it }).collect();
    }
}
