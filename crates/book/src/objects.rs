//! Every stored object that the catalog lists: what repair looks after, and what a sweep must leave alone.

use std::collections::BTreeSet;
use std::iter::repeat_n;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use xorcast_input::{self as input, Position, Stamp};
use xorcast_model::{NodeId, Object, ObjectId, Window, cbor};

use crate::command::{Verdict, changed};
use crate::stored::{List, Map};
use crate::{Applied, Command, JobState, Refusal, State};

pub const WRITTEN_OFF_RESULTS: &str = "written-off results";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(flat)]
pub enum Owner {
    #[n(0)]
    File {
        #[n(0)]
        table: String,
        #[n(1)]
        window: Window,
        #[n(2)]
        node: NodeId,
        #[n(3)]
        name: String,
        /// It was withdrawn or read anew, so only earlier jobs need it.
        #[cbor(skip)]
        has_ended: bool,
    },
    #[n(1)]
    Lookup {
        #[n(0)]
        table: String,
        #[n(1)]
        version: Position,
    },
    #[n(2)]
    Output {
        #[n(0)]
        job: String,
    },
    #[n(3)]
    Volume {
        #[n(0)]
        id: Position,
    },
    #[n(9)]
    Manifest {
        #[n(0)]
        id: Position,
        #[n(1)]
        name: String,
    },
    /// See [`crate::Normal::highest`]. From cluster version 3 on.
    #[n(10)]
    Counts {
        #[n(0)]
        schedule: String,
    },
}

impl Owner {
    /// Whether no later job or download can need its object.
    pub fn has_ended(&self) -> bool {
        matches!(self, Self::File { has_ended: true, .. })
    }
}

impl From<input::Owner> for Owner {
    fn from(owner: input::Owner) -> Self {
        match owner {
            input::Owner::File { table, window, node, name, has_ended } => {
                Self::File { table, window, node, name, has_ended }
            }
            input::Owner::Lookup { table, version } => Self::Lookup { table, version },
            input::Owner::Manifest { id, name } => Self::Manifest { id, name },
        }
    }
}

/// Counts the parts of outputs that use each object. A revision shares most of its objects with the one before.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct Outputs(#[n(0)] Map<ObjectId, u32>);

impl Outputs {
    pub fn list<'a>(&mut self, objects: impl IntoIterator<Item = &'a Object>) {
        for object in objects {
            *self.0.entry(object.id).or_default() += 1;
        }
    }

    pub fn unlist<'a>(&mut self, objects: impl IntoIterator<Item = &'a Object>) {
        for object in objects {
            let count = self.0.get_mut(&object.id).expect("it was listed when its job committed");
            *count -= 1;
            if *count == 0 {
                self.0.remove(&object.id);
            }
        }
    }
}

/// The latest objects that were swept without being listed.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct Condemned {
    #[n(0)]
    ids: Map<ObjectId, ()>,
    #[n(1)]
    order: List<ObjectId>,
}

impl Condemned {
    const IDS_MAX: usize = 65_536;

    pub fn check<'a>(&self, objects: impl IntoIterator<Item = &'a Object>) -> Result<(), Refusal> {
        self.check_ids(objects.into_iter().map(|object| object.id))
    }

    pub fn check_ids(&self, mut ids: impl Iterator<Item = ObjectId>) -> Result<(), Refusal> {
        if ids.any(|id| self.ids.contains_key(&id)) { Err(Refusal::Swept) } else { Ok(()) }
    }

    pub fn add(&mut self, id: ObjectId) {
        if self.ids.insert(id, ()).is_none() {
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
        let ids = if self.is_being_restored() { &[] } else { ids };
        ids.iter().copied().filter(|&id| !self.outputs.0.contains_key(&id) && !self.input.lists(id)).collect()
    }

    /// Objects of results whose loss an operator has accepted. They stay listed, in case their disks come back.
    pub fn written_off_results(&self) -> BTreeSet<ObjectId> {
        self.settings.get(WRITTEN_OFF_RESULTS).and_then(|it| cbor::decode(&it.value).ok()).unwrap_or_default()
    }

    /// The command that adds these to them.
    pub fn writing_off_results(&self, ids: &BTreeSet<ObjectId>, by: Stamp) -> Command {
        self.setting_written_off_results(&self.written_off_results() | ids, by)
    }

    /// The command that leaves only these written off.
    pub fn setting_written_off_results(&self, all: BTreeSet<ObjectId>, by: Stamp) -> Command {
        let listed = Vec::from_iter(all.into_iter().filter(|id| self.outputs.0.contains_key(id)));
        let replaces_version = self.settings.get(WRITTEN_OFF_RESULTS).map_or(0, |it| it.version);
        Command::SetSetting {
            name: WRITTEN_OFF_RESULTS.into(),
            replaces_version,
            value: cbor::encode(&listed).into(),
            by,
        }
    }

    /// Whether this output or volume was made from tables with windows, and this one is not among them.
    pub fn is_result_of_other_tables(&self, owner: &Owner, table: &str) -> bool {
        let read: Option<Vec<String>> = match owner {
            Owner::Output { job } => self.jobs.get(job).map(|job| job.pin.tables.keys().cloned().collect()),
            Owner::Volume { id } => {
                let series = self.volume(*id).and_then(|volume| self.series.get(&volume.schedule));
                series.map(|series| series.tables.iter().cloned().collect())
            }
            Owner::Counts { schedule } => self.series.get(schedule).map(|it| it.tables.iter().cloned().collect()),
            _ => None,
        };
        read.is_some_and(|read| read.iter().all(|it| it != table) && read.iter().any(|it| self.input.window_s(it) > 0))
    }

    pub fn object_count(&self) -> usize {
        self.outputs.0.len() + self.input.object_count()
    }

    /// Outputs, volumes, and then input.
    pub fn objects(&self) -> impl Iterator<Item = (Owner, Object)> {
        self.objects_since(0)
    }

    /// The same, without the input that last changed before `since`.
    pub fn objects_since(&self, since: Position) -> impl Iterator<Item = (Owner, Object)> {
        self.result_objects().chain(self.input.objects_since(since).map(|(owner, object)| (owner.into(), object)))
    }

    /// Those of outputs, volumes and highest counts.
    pub fn result_objects(&self) -> impl Iterator<Item = (Owner, Object)> {
        let outputs = self.loose_jobs().flat_map(|job| {
            let wholes = job.output_objects().unique_by(|object| object.id).map(|object| object.whole().into_owned());
            wholes.map(|whole| (Owner::Output { job: job.id.clone() }, whole)).collect_vec()
        });
        let volumes = self
            .volumes()
            .flat_map(|it| it.objects.into_iter().map(move |object| (Owner::Volume { id: it.id }, object)));
        outputs.chain(volumes).chain(self.highest_objects())
    }

    pub(crate) fn condemn(&mut self, ids: &[ObjectId]) -> Applied {
        let unlisted = self.unlisted(ids);
        unlisted.iter().for_each(|&id| self.condemned.add(id));
        Applied::Condemned(unlisted)
    }

    pub(crate) fn replace_object(&mut self, owner: Owner, old: &Object, new: &Object) -> Verdict {
        self.condemned.check([new])?;
        if (old.digest, old.chunks, old.bytes) != (new.digest, new.chunks, new.bytes) {
            return Err(Refusal::Invalid("an object can be moved, but not changed".into()));
        }
        match owner {
            Owner::File { table, .. } | Owner::Lookup { table, .. } => {
                Ok(self.input.replace_object(&table, old, new, self.position)?.into())
            }
            Owner::Manifest { id, .. } => Ok(self.input.move_manifest(id, old, new, self.position)?.into()),
            Owner::Volume { id } => changed(self.move_volume(id, old, new).ok_or(Refusal::ObjectMoved)?),
            Owner::Counts { schedule } => changed(self.move_highest(&schedule, old, new).ok_or(Refusal::ObjectMoved)?),
            Owner::Output { job } => changed(self.move_output(&job, old, new).ok_or(Refusal::ObjectMoved)? > 0),
        }
    }

    /// Gives how many parts have moved: all that are excerpts of the same whole go together.
    fn move_output(&mut self, id: &str, old: &Object, new: &Object) -> Option<usize> {
        let (old, new, mut job) = (old.whole(), new.whole(), self.jobs.with_stats(self.jobs.position(id)?));
        let JobState::Committed(committed) = &mut job.state else { return None };
        let objects = committed.output.parts.iter_mut().map(|part| &mut part.object);
        let moves = |slot: &mut Object| usize::from(std::mem::replace(slot, slot.within(&new)) != *slot);
        let moved = objects.filter(|object| [&old, &new].contains(&&object.whole())).map(moves).sum1()?;
        self.outputs.unlist(repeat_n(&*old, moved));
        self.outputs.list(repeat_n(&*new, moved));
        self.jobs.put(job, self.input.rules());
        Some(moved)
    }
}
