//! Which stored input can be read, and which only slowly.
//!
//! Three things count against a keeper: it is down, it has said that it lacks its pack, or its segment is *poor*, which means
//! badly joined to the others. When work is late, `lookout` asks the keepers for their `packs`, and all boxes which of their
//! messages are overdue. `poor` keeps those answers, and `cover` names the fewest segments that explain them.
//! Only trouble that lasts ends any work, and `spells` says how long that is.
//! All of this decides only what a job is asked to read. What its result is called follows from the log.

mod cover;
mod lookout;
mod older;
mod packs;
mod poor;
mod spells;
mod unrest;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use xorcast_catalog::File;
use xorcast_model::{Grid, NodeId, Object, ObjectId, SegmentId};
use xorcast_vault::{margin, may_be_readable};

pub use self::lookout::Lookout;
pub(crate) use self::lookout::{Alarm, Post};

/// What the leader has found beyond the boxes' health.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Findings {
    pub poor: BTreeSet<SegmentId>,
    /// The segment of the box that has asked, if all others wait for it.
    pub own_if_poor: Option<SegmentId>,
    /// Objects that could not be read, each with the keepers that have said that they lack it.
    pub unreadable: Arc<BTreeMap<ObjectId, Arc<BTreeSet<NodeId>>>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Access {
    #[default]
    Sound,
    /// It takes boxes of a poor segment.
    Slow,
    Unreadable,
}

#[derive(Clone, Default, PartialEq)]
pub struct Reach {
    grid: Arc<Grid>,
    down: BTreeSet<NodeId>,
    findings: Findings,
    has_trouble: bool,
    /// A job over what the first few boxes have whole would be short, and out of date at once.
    are_returning: bool,
    /// See [`Lookout::unsettled_segments`].
    pub(crate) unsettled: BTreeSet<SegmentId>,
}

fn cut_off_segments(grid: &Grid, down: &BTreeSet<NodeId>, faults_max: usize) -> BTreeSet<SegmentId> {
    let mut away = BTreeMap::<_, usize>::new();
    down.iter().filter_map(|&node| grid.segment_of(node)).for_each(|it| *away.entry(it).or_default() += 1);
    away.retain(|&segment, away| {
        *away > faults_max || (down.len() > faults_max && *away == grid.nodes_on(segment).count())
    });
    away.into_keys().collect()
}

impl Reach {
    /// `faults_max` is the least that any input was stored to survive.
    pub(crate) fn new(grid: Arc<Grid>, down: BTreeSet<NodeId>, findings: Findings, faults_max: usize) -> Self {
        let has_trouble = !cut_off_segments(&grid, &down, faults_max).is_empty() || findings != Findings::default();
        Self { has_trouble, grid, down, findings, are_returning: false, unsettled: BTreeSet::new() }
    }

    /// Nothing is known that would be worth a look at each file. If a job fails all the same, its packs are checked.
    pub(crate) fn is_clear(&self) -> bool {
        !self.has_trouble
    }

    pub fn is_on_poor_segment(&self, node: NodeId) -> bool {
        self.grid.segment_of(node).is_some_and(|it| self.findings.poor.contains(&it))
    }

    /// That of the worst of these objects.
    pub(crate) fn access<'a>(&self, objects: impl IntoIterator<Item = &'a Object>) -> Access {
        objects.into_iter().map(|object| self.access_to(object)).max().unwrap_or_default()
    }

    /// Then any excerpt of it is sound too.
    pub(crate) fn is_plainly_sound(&self, whole: &Object) -> bool {
        let is_in_doubt = |node| {
            self.down.contains(&node) || self.grid.segment_of(node).is_none_or(|it| self.findings.poor.contains(&it))
        };
        !self.findings.unreadable.contains_key(&whole.id) && margin(whole, is_in_doubt) >= 0
    }

    fn access_to(&self, object: &Object) -> Access {
        let lacking = self.findings.unreadable.get(&object.id);
        // A box that has left the grid is not among those that are down. Those of a poor segment seem to come and go.
        let is_lost = |node| {
            self.grid.segment_of(node).is_none()
                || (self.down.contains(&node) && !self.is_on_poor_segment(node))
                || lacking.is_some_and(|it| it.contains(&node))
        };
        let is_slow_or_lost = |node| is_lost(node) || self.is_on_poor_segment(node);
        if margin(object, is_slow_or_lost) >= 0 {
            Access::Sound
        } else if margin(object, is_lost) >= 0 {
            Access::Slow
        } else if lacking.is_none() && !self.are_returning && may_be_readable(object, is_slow_or_lost) {
            // If its whole copies are gone, the work is late or fails, and its keepers are asked.
            Access::Sound
        } else {
            Access::Unreadable
        }
    }

    /// The poor segments that a job over these files can do without, as others have enough shards of theirs.
    pub fn needless<'a>(&self, files: impl IntoIterator<Item = &'a File>) -> BTreeSet<SegmentId> {
        let mut needless = self.findings.poor.clone();
        for file in files {
            if needless.contains(&file.segment) && self.access(&file.objects) != Access::Sound {
                needless.remove(&file.segment);
            }
        }
        needless
    }

    /// The segments whose files a round should leave to the job. It must not make their boxes the owners of any keys.
    pub(crate) fn unfit_for_rounds<'a>(&self, files: impl IntoIterator<Item = &'a File>) -> BTreeSet<SegmentId> {
        let hindered = files.into_iter().filter(|it| self.has_trouble && self.access(&it.objects) != Access::Sound);
        hindered.map(|file| file.segment).chain(self.findings.poor.iter().copied()).collect()
    }
}
