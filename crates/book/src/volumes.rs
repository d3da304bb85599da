//! Old outputs of a schedule move into *volumes*, and go when they have been kept for long enough.
//!
//! A window says which volume has each of its outputs. A volume is listed for as long as any window does.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use xorcast_input::{Position, Rule};
use xorcast_model::{Object, Window};

use crate::command::{Verdict, changed};
use crate::{Applied, Job, JobState, Moved, Place, State, schedule_behind, window_after};

/// One entry of the log lets so many expire.
const EXPIRING_WINDOWS_MAX: usize = 1_000;

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Volume {
    /// The position at which the log took it.
    #[n(0)]
    pub id: Position,
    #[n(1)]
    pub schedule: String,
    /// The window and the revision of each job, in the volume's own order.
    #[n(2)]
    pub members: Vec<(Window, u32)>,
    /// The memory that it took to write.
    #[n(3)]
    pub weight: u64,
    /// Their chunks, end to end, are the volume's.
    #[n(4)]
    pub objects: Vec<Object>,
}

impl Job {
    pub(crate) fn set_place(&mut self, place: Option<Place>) {
        if let JobState::Committed(committed) = &mut self.state
            && let Some(moved) = &mut committed.moved
        {
            moved.place = place;
        }
    }
}

impl State {
    /// Newest first.
    pub fn volumes(&self) -> impl Iterator<Item = Volume> {
        self.volumes.range(..).rev().map(|(_, volume)| volume.clone())
    }

    /// Those of the schedules, and of removed ones.
    pub fn series_names(&self) -> impl Iterator<Item = &str> {
        self.series.keys().map(String::as_str)
    }

    pub fn volume(&self, id: Position) -> Option<Volume> {
        self.volumes.get(&id).map(|volume| volume.clone())
    }

    /// The jobs whose outputs are stored by themselves, newest first and without their statistics.
    pub fn loose_jobs(&self) -> impl Iterator<Item = std::borrow::Cow<'_, Job>> {
        self.jobs.loose()
    }

    /// Those members that are still read from it, each with its number, and without its statistics.
    pub fn jobs_in<'a>(&'a self, volume: &'a Volume) -> impl Iterator<Item = (u32, Job)> {
        let members = (0..).zip(&volume.members);
        members.filter_map(|(member, &(window, revision))| {
            let slot = self.slot(&volume.schedule, window).filter(|it| it.volume_of(revision) == Some(volume.id))?;
            Some((member, self.jobs.at(slot.position_of(revision)?).into_owned()))
        })
    }

    pub(crate) fn has_expired(&self, schedule: &str, window: Window) -> bool {
        self.series.get(schedule).is_some_and(|series| series.has_expired(window))
    }

    /// No output of a schedule's has expired from this window on.
    pub fn kept_from(&self, schedule: &str) -> Window {
        self.series.get(schedule).and_then(|series| series.kept_from).unwrap_or(Window::EARLIEST)
    }

    /// For each schedule that has outputs which are due to expire, the first window that is to be kept.
    pub fn due_to_expire(&self, now_unix_ms: i64) -> BTreeMap<String, Window> {
        let due = |(name, keep_s, window_s): (&String, u64, u32)| {
            let now = Window { start_unix_s: now_unix_ms.div_euclid(1000) };
            let end = window_after(now, 1 - i64::from(window_s) - keep_s.min(u32::MAX.into()) as i64);
            let (first, _) = self.series[name].kept_slots_in(Window::EARLIEST..end).next()?;
            let end = self.first_awaited(name, first..end).unwrap_or(end);
            let end = self.first_in_use(name).map_or(end, |it| it.min(end));
            (first < end).then(|| (name.clone(), end))
        };
        let limited =
            self.schedules.iter().filter_map(|(name, it)| Some((name, it.schedule.keep_s?, it.schedule.window_s)));
        limited.filter(|it| !self.is_keep_unconfirmed(it.0)).filter_map(due).collect()
    }

    /// The first of a schedule's windows whose result a running job reads.
    fn first_in_use(&self, name: &str) -> Option<Window> {
        let pinned = self.running_jobs().flat_map(|job| &job.pin.results);
        let read = pinned.filter(|(table, _)| schedule_behind(table) == Some(name)).flat_map(|(_, it)| &it.read);
        read.map(|&(window, _)| window).min()
    }

    /// Whether the window's outputs are kept, or linger.
    pub(crate) fn stores_outputs_of(&self, schedule: &str, window: Window) -> bool {
        let lingering = self.series.get(schedule).and_then(|it| it.lingering.as_ref());
        !self.has_expired(schedule, window) || lingering.is_some_and(|it| it.contains(&window))
    }

    /// For readers, an output that lingers has gone.
    pub(crate) fn with_place(&self, mut job: Job) -> Job {
        if job.slot().is_none_or(|(name, window)| !self.has_expired(name, window)) {
            return self.with_stored_place(job);
        }
        if let (Some(bytes), JobState::Committed(committed)) = (job.output_bytes(), &mut job.state) {
            (committed.output.parts, committed.moved) = (Vec::new(), Some(Moved { bytes, place: None }));
        }
        job
    }

    pub(crate) fn with_stored_place(&self, mut job: Job) -> Job {
        let place = job.slot().and_then(|(name, window)| {
            let volume = self.volumes.get(&self.slot(name, window)?.volume_of(job.revision)?)?;
            let member = volume.members.iter().position(|&it| it == (window, job.revision))? as u32;
            Some(Place { volume: volume.id, member, objects: volume.objects.clone() })
        });
        job.set_place(place);
        job
    }

    /// A window that is running keeps its loose outputs, of which the next may list parts as its own.
    pub(crate) fn add_volume(&mut self, volume: Volume) -> Verdict {
        self.condemned.check(&volume.objects)?;
        let volume = Volume { id: self.position, ..volume };
        let is_idle = |&(window, revision): &(Window, u32)| {
            self.slot(&volume.schedule, window).is_some_and(|slot| {
                slot.volume_of(revision).is_some() || !slot.jobs.iter().any(|&(_, it)| self.jobs.is_running_at(it))
            })
        };
        let taken = Vec::from_iter(volume.members.iter().copied().filter(is_idle));
        Ok(if self.move_into(volume, taken) { Applied::Volume(self.position) } else { Applied::Unchanged })
    }

    /// Of two volumes that have a job, the later counts.
    pub(crate) fn move_into(&mut self, volume: Volume, members: Vec<(Window, u32)>) -> bool {
        let (name, mut left, mut has_moved) = (&volume.schedule, BTreeSet::new(), false);
        for (window, revision) in members {
            if self.would_move(name, window, revision, volume.id) {
                self.free_output(name, window, revision);
                let volumes = &mut self.series_mut(name).slots.get_or_default(window).volumes;
                left.extend(volumes.extract_if(.., |&mut (it, _)| it == revision).map(|(_, id)| id));
                volumes.push((revision, volume.id));
                has_moved = true;
            }
        }
        if has_moved && self.volumes.get(&volume.id).is_none() {
            self.outputs.list(&volume.objects);
            self.volumes.insert(volume.id, volume);
        }
        self.drop_unused(left);
        has_moved
    }

    pub(crate) fn would_move(&self, name: &str, window: Window, revision: u32, volume: Position) -> bool {
        let slot = self.slot(name, window).filter(|it| it.volume_of(revision) < Some(volume));
        let position = slot.filter(|_| self.stores_outputs_of(name, window)).and_then(|it| it.position_of(revision));
        position.is_some_and(|it| self.jobs.at(it).output().is_some())
    }

    /// It stops at a window that is running or being read, and after a thousand.
    pub(crate) fn expire_results(&mut self, name: &str, before: Window) -> Verdict {
        let is_held = self.rules().has(Rule::OrderedRecovery) && self.is_keep_unconfirmed(name);
        let Some(of) = self.schedules.get(name).filter(|it| it.schedule.keep_s.is_some() && !is_held) else {
            return changed(false);
        };
        let (series, from) = (self.series[&of.name].clone(), self.kept_from(name));
        let (mut has_changed, mut left, mut expired) =
            (false, BTreeSet::new(), series.lingering.clone().unwrap_or_default());
        let spares_earlier = self.rules().has(Rule::JudgedResults);
        let before = self
            .first_in_use(name)
            .filter(|_| self.rules().has(Rule::JudgedResults))
            .map_or(before, |it| it.min(before));
        self.series_mut(name).kept_from = Some(from);
        for (window, slot) in series.kept_slots_in(Window::EARLIEST..before).take(EXPIRING_WINDOWS_MAX) {
            if slot.jobs.iter().any(|&(_, it)| self.jobs.is_running_at(it)) {
                break;
            }
            expired.insert(window);
            self.series_mut(name).expire(window, spares_earlier);
            has_changed = true;
        }
        let lingering = self.judges_among(name, &expired);
        for &window in expired.difference(&lingering) {
            series.slot(window).jobs.iter().for_each(|&(revision, _)| self.free_output(name, window, revision));
            left.extend(self.series_mut(name).slots.get_or_default(window).volumes.drain(..).map(|(_, id)| id));
        }
        self.series_mut(name).lingering = Some(lingering).filter(|it| !it.is_empty());
        self.drop_unused(left);
        changed(has_changed)
    }

    /// Gives up the objects that a job has by itself.
    pub(crate) fn free_output(&mut self, name: &str, window: Window, revision: u32) {
        let Some(position) = self.slot(name, window).and_then(|it| it.position_of(revision)) else { return };
        let mut job = self.jobs.at(position).into_owned();
        let bytes = job.output_bytes().unwrap_or(0);
        if let JobState::Committed(committed) = &mut job.state
            && committed.moved.is_none()
        {
            self.outputs.unlist(committed.output.parts.iter().map(|part| &part.object));
            (committed.output.parts, committed.moved) = (Vec::new(), Some(Moved { bytes, place: None }));
            self.jobs.put(job, self.input.rules());
        }
    }

    fn drop_unused(&mut self, ids: BTreeSet<Position>) {
        for volume in Vec::from_iter(ids.iter().filter_map(|id| self.volumes.get(id))) {
            let is_read = |&(window, revision): &(Window, u32)| {
                self.slot(&volume.schedule, window).is_some_and(|it| it.volume_of(revision) == Some(volume.id))
            };
            if !volume.members.iter().rev().any(is_read) {
                self.outputs.unlist(&volume.objects);
                self.volumes.remove(&volume.id);
            }
        }
    }

    /// After a repair. Says whether anything has changed.
    pub(crate) fn move_volume(&mut self, id: Position, old: &Object, new: &Object) -> Option<bool> {
        let mut volume = self.volume(id)?;
        let earlier = std::mem::replace(volume.objects.iter_mut().find(|it| [old, new].contains(&&**it))?, new.clone());
        self.outputs.unlist([&earlier]);
        self.outputs.list([new]);
        self.volumes.insert(id, volume);
        Some(earlier != *new)
    }
}
