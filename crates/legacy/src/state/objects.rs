//! Every stored object that the catalog lists: what repair looks after, and what a sweep must leave alone.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::repeat_n;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::{NodeId, Object, ObjectId, Window};

use super::{Applied, JobState, Position, Refusal, State, Verdict};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Owner {
    File { table: String, window: Window, node: NodeId, name: String },
    Lookup { table: String, version: Position },
    Output { job: String },
}

/// Counts the places that list each object.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ObjectIndex(BTreeMap<ObjectId, u32>);

impl ObjectIndex {
    pub fn list<'a>(&mut self, objects: impl IntoIterator<Item = &'a Object>) {
        for object in objects {
            *self.0.entry(object.id).or_default() += 1;
        }
    }

    pub fn unlist<'a>(&mut self, objects: impl IntoIterator<Item = &'a Object>) {
        for object in objects {
            let count = self.0.get_mut(&object.id).expect("it was listed when it was added");
            *count -= 1;
            if *count == 0 {
                self.0.remove(&object.id);
            }
        }
    }
}

/// The latest objects that were swept without ever being listed, or that were of an expired lookup version.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Condemned {
    ids: BTreeSet<ObjectId>,
    pub(super) order: VecDeque<ObjectId>,
}

impl Condemned {
    const IDS_MAX: usize = 65_536;

    pub fn check<'a>(&self, objects: impl IntoIterator<Item = &'a Object>) -> Result<(), Refusal> {
        if objects.into_iter().any(|object| self.ids.contains(&object.id)) { Err(Refusal::Swept) } else { Ok(()) }
    }

    pub fn add(&mut self, id: ObjectId) {
        if self.ids.insert(id) {
            self.order.push_back(id);
        }
        if self.order.len() > Self::IDS_MAX
            && let Some(oldest) = self.order.pop_front()
        {
            self.ids.remove(&oldest);
        }
    }
}

impl State {
    /// Those of `ids` that no file or output uses.
    pub fn unlisted(&self, ids: &[ObjectId]) -> Vec<ObjectId> {
        ids.iter().copied().filter(|id| !self.objects.0.contains_key(id)).collect()
    }

    pub(super) fn condemn(&mut self, ids: &[ObjectId]) -> Applied {
        let unlisted = self.unlisted(ids);
        unlisted.iter().for_each(|&id| self.condemned.add(id));
        Applied::Condemned(unlisted)
    }

    pub(super) fn replace_object(&mut self, owner: Owner, old: Object, new: Object) -> Verdict {
        if (old.digest, old.chunks, old.bytes) != (new.digest, new.chunks, new.bytes) {
            return Err(Refusal::Invalid("an object can be moved, but not changed".into()));
        }
        let moved = self.swap(owner, &old, &new);
        self.pack_idle_windows();
        let moved = moved.ok_or(Refusal::ObjectMoved)?;
        self.objects.unlist(repeat_n(&old, moved));
        self.objects.list(repeat_n(&new, moved));
        Ok(if moved > 0 { Applied::Changed } else { Applied::Unchanged })
    }

    /// Gives how many of the owner's objects have moved: all that are excerpts of the same whole go together.
    fn swap(&mut self, owner: Owner, old: &Object, new: &Object) -> Option<usize> {
        let (old, new) = (old.whole(), new.whole());
        let swap = |objects: &mut dyn Iterator<Item = &mut Object>| {
            let slots = objects.filter(|object| [&old, &new].contains(&&object.whole()));
            let moves = |slot: &mut Object| usize::from(std::mem::replace(slot, slot.within(&new)) != *slot);
            slots.map(moves).sum1()
        };
        match owner {
            Owner::File { table, window, node, name } => {
                let data = self.tables.get_mut(&table)?;
                let Some(files) = data.windows.get_mut(&window).filter(|files| files.get(node, &name).is_some()) else {
                    return data.late.replace_object(node, &name, [&old, &new], self.position);
                };
                swap(&mut files.open(self.position).get_mut(&(node, name))?.file.objects.iter_mut())
            }
            Owner::Lookup { table, version } => {
                let files = &mut self.tables.get_mut(&table)?.versions.get_mut(&version)?.files;
                swap(&mut files.iter_mut().flat_map(|file| &mut file.objects))
            }
            Owner::Output { job } => {
                let mut job = self.job(&job)?;
                let JobState::Committed(committed) = &mut job.state else { return None };
                let moved = swap(&mut committed.output.parts.iter_mut().map(|part| &mut part.object));
                self.jobs.put(job);
                moved
            }
        }
    }
}
